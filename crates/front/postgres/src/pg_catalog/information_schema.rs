//! The tables of `information_schema` that have rows.

use skewproof_query::{Column, Type};

use super::objects::{Objects, RelationInfo, SCHEMAS};
use super::{CatalogTable, Entry, number, text};
use crate::system::DATABASE;

pub(super) const TABLES: &[CatalogTable] = &[
    CatalogTable {
        name: "information_schema.schemata",
        columns: "catalog_name schema_name schema_owner",
        entries: |objects| {
            let entry = |(_, name)| {
                vec![
                    ("catalog_name", text(DATABASE)),
                    ("schema_name", text(name)),
                    ("schema_owner", text(objects.user())),
                ]
            };
            SCHEMAS.map(entry).into()
        },
    },
    CatalogTable {
        name: "information_schema.tables",
        columns: "table_catalog table_schema table_name table_type",
        entries: |objects| {
            let entries = objects.relations.iter().map(|relation| {
                let kind = if relation.is_stream {
                    "BASE TABLE"
                } else {
                    "VIEW"
                };
                [identity(relation), vec![("table_type", text(kind))]].concat()
            });
            entries.collect()
        },
    },
    CatalogTable {
        name: "information_schema.views",
        columns: "table_catalog table_schema table_name view_definition is_updatable:text=NO",
        entries: |objects| {
            let views = objects.relations.iter().filter(|each| !each.is_stream);
            let entries = views.map(|view| {
                let mut entry = identity(view);
                let definition = view.definition.as_deref();
                entry.extend(definition.map(|sql| ("view_definition", text(sql))));
                entry
            });
            entries.collect()
        },
    },
    CatalogTable {
        name: "information_schema.columns",
        columns: "table_catalog table_schema table_name column_name ordinal_position:int4
            column_default is_nullable data_type character_maximum_length:int4
            numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4
            datetime_precision:int4 collation_name udt_schema:text=pg_catalog udt_name
            is_identity:text=NO is_generated:text=NEVER",
        entries: columns,
    },
];

fn identity(relation: &RelationInfo) -> Entry {
    vec![
        ("table_catalog", text(DATABASE)),
        ("table_schema", text(relation.schema)),
        ("table_name", text(&relation.name)),
    ]
}

fn columns(objects: &Objects) -> Vec<Entry> {
    let entries = objects.columns().map(|(relation, column, position)| {
        let Column {
            name, ty, nullable, ..
        } = column;
        let data_type = ty.element().map_or(ty.full_name(), |_| "ARRAY".into());
        let described = vec![
            ("column_name", text(name)),
            ("ordinal_position", number(position)),
            ("is_nullable", text(if *nullable { "YES" } else { "NO" })),
            ("data_type", text(&data_type)),
            ("udt_name", text(&ty.internal_name())),
        ];
        [identity(relation), described, precision(*ty)].concat()
    });
    entries.collect()
}

fn precision(ty: Type) -> Entry {
    let (precision, radix, scale) = match ty {
        Type::SmallInt => (16, 2, Some(0)),
        Type::Int => (32, 2, Some(0)),
        Type::BigInt => (64, 2, Some(0)),
        Type::Real => (24, 2, None),
        Type::Char(length) => return vec![("character_maximum_length", number(length))],
        Type::Double => (53, 2, None),
        Type::Decimal { precision, scale } => (precision, 10, Some(scale)),
        Type::Date => return vec![("datetime_precision", number(0))],
        Type::Timestamp | Type::TimestampTz | Type::Interval => {
            return vec![("datetime_precision", number(6))];
        }
        _ => return Vec::new(),
    };
    let mut entry = vec![
        ("numeric_precision", number(precision)),
        ("numeric_precision_radix", number(radix)),
    ];
    entry.extend(scale.map(|scale| ("numeric_scale", number(scale))));
    entry
}
