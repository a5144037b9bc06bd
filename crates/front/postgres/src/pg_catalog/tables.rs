//! The tables of `pg_catalog` that have rows.

use skewproof_query::{Type, Value};

use super::keys::{Key, keys};
use super::objects::{OWNER, Objects, RelationInfo, SCHEMAS, schema_oid, type_oid, types};
use super::{CatalogTable, Entry, number, text, type_functions};
use crate::system::DATABASE;
use crate::wire::{modifier_of, type_layout};

const DEFAULT_COLLATION: i64 = 100;
const C_COLLATION: i64 = 950;

pub(super) const TABLES: &[CatalogTable] = &[
    CatalogTable {
        name: "pg_catalog.pg_namespace",
        columns: "oid:oid nspname nspowner:oid=10 nspacl:text[]",
        entries: |_| {
            let entry = |(oid, name)| vec![("oid", number(oid)), ("nspname", text(name))];
            SCHEMAS.map(entry).into()
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_class",
        columns: "oid:oid relname relnamespace:oid reltype:oid reloftype:oid relowner:oid=10
            relam:oid relfilenode:oid reltablespace:oid relpages:int4=0 reltuples:float=-1
            relallvisible:int4=0 reltoastrelid:oid relhasindex:bool relisshared:bool
            relpersistence:text=p relkind relnatts:int2 relchecks:int2 relhasrules:bool
            relhastriggers:bool relhassubclass:bool relrowsecurity:bool relforcerowsecurity:bool
            relispopulated:bool=t relreplident:text=d relispartition:bool relrewrite:oid
            relacl:text[] reloptions:text[] relpartbound",
        entries: |objects| {
            let indexes = keys(&objects.relations).map(Key::class);
            objects.relations.iter().map(class).chain(indexes).collect()
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_attribute",
        columns:
            "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2 attnum:int2
            attndims:int4=0 attcacheoff:int4=-1 atttypmod:int4 attbyval:bool attalign:text=i
            attstorage:text=p attcompression:text= attnotnull:bool atthasdef:bool
            atthasmissing:bool attidentity:text= attgenerated:text= attisdropped:bool
            attislocal:bool=t attinhcount:int4=0 attcollation:oid attacl:text[] attoptions:text[]
            attfdwoptions:text[]",
        entries: attributes,
    },
    CatalogTable {
        name: "pg_catalog.pg_type",
        columns: "oid:oid typname typnamespace:oid=11 typowner:oid=10 typlen:int2=-1 typbyval:bool
            typtype:text=b typcategory:text=S typispreferred:bool typisdefined:bool=t
            typdelim:text=, typrelid:oid typelem:oid typarray:oid typinput:regproc typoutput:regproc
            typreceive:regproc typsend:regproc typalign:text=i typstorage:text=p typnotnull:bool
            typbasetype:oid typtypmod:int4=-1 typndims:int4=0 typcollation:oid typdefault
            typacl:text[]",
        entries: type_entries,
    },
    CatalogTable {
        name: "pg_catalog.pg_database",
        columns: "oid:oid datname datdba:oid=10 encoding:int4=6 datlocprovider:text=c
            datistemplate:bool datallowconn:bool=t datconnlimit:int4=-1 dattablespace:oid=1663
            datcollate:text=C datctype:text=C daticulocale daticurules datacl:text[]",
        entries: |_| {
            vec![vec![
                ("oid", number(super::DATABASE_OID)),
                ("datname", text(DATABASE)),
            ]]
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_tablespace",
        columns: "oid:oid=1663 spcname:text=pg_default spcowner:oid=10 spcacl:text[]
            spcoptions:text[]",
        entries: |_| vec![Vec::new()],
    },
    CatalogTable {
        name: "pg_catalog.pg_collation",
        columns: "oid:oid collname:text=default collnamespace:oid=11 collowner:oid=10
            collprovider:text=d collisdeterministic:bool=t collencoding:int4=-1 collcollate
            collctype",
        entries: |_| {
            let mut c = vec![("oid", number(C_COLLATION)), ("collprovider", text("c"))];
            c.extend(["collname", "collcollate", "collctype"].map(|name| (name, text("C"))));
            vec![vec![("oid", number(DEFAULT_COLLATION))], c]
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_roles",
        columns: "rolname rolsuper:bool rolinherit:bool=t rolcreaterole:bool rolcreatedb:bool
            rolcanlogin:bool=t rolreplication:bool rolconnlimit:int4=-1 rolpassword
            rolvaliduntil:timestamptz rolbypassrls:bool rolconfig:text[] oid:oid",
        entries: |objects| {
            vec![vec![
                ("rolname", text(objects.user())),
                ("oid", number(OWNER)),
            ]]
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_user",
        columns: "usename usesysid:oid=10 usecreatedb:bool usesuper:bool userepl:bool
            usebypassrls:bool passwd valuntil:timestamptz useconfig:text[]",
        entries: |objects| vec![vec![("usename", text(objects.user()))]],
    },
    CatalogTable {
        name: "pg_catalog.pg_settings",
        columns: "name setting unit category short_desc context:text=user vartype:text=string
            source:text=default",
        entries: |objects| {
            let entry = |(name, value)| vec![("name", text(name)), ("setting", text(value))];
            objects.settings.all().map(entry).collect()
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_cursors",
        columns: "name statement is_holdable:bool is_binary:bool is_scrollable:bool
            creation_time:timestamptz",
        entries: |objects| {
            objects.settings.cursors.each(|cursor| {
                vec![
                    ("name", text(&cursor.name)),
                    ("is_holdable", Value::Boolean(cursor.is_holdable)),
                    ("creation_time", Value::TimestampTz(cursor.created_micros)),
                ]
            })
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_tables",
        columns: "schemaname tablename tableowner tablespace hasindexes:bool hasrules:bool
            hastriggers:bool rowsecurity:bool",
        entries: |objects| listing(objects, ["tablename", "tableowner"], |each| each.is_stream),
    },
    CatalogTable {
        name: "pg_catalog.pg_views",
        columns: "schemaname viewname viewowner definition",
        entries: |objects| {
            let is_plain = |each: &RelationInfo| !each.is_stream && !each.is_materialized;
            listing(objects, ["viewname", "viewowner"], is_plain)
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_matviews",
        columns: "schemaname matviewname matviewowner tablespace hasindexes:bool
            ispopulated:bool=t definition",
        entries: |objects| {
            let columns = ["matviewname", "matviewowner"];
            listing(objects, columns, |each| each.is_materialized)
        },
    },
];

fn class(relation: &RelationInfo) -> Entry {
    vec![
        ("oid", number(relation.oid)),
        ("relname", text(&relation.name)),
        (
            "relnamespace",
            number(schema_oid(relation.schema).unwrap_or(0)),
        ),
        ("relkind", text(if relation.is_stream { "r" } else { "v" })),
        ("relhasindex", Value::Boolean(!relation.key.is_empty())),
        ("relnatts", number(relation.columns.len() as i64)),
    ]
}

/// The default is also C here, but postgres_fdw would take "default" for its own database's.
fn collation_of(ty: Type) -> Value {
    let is_text = matches!(ty.element().unwrap_or(ty), Type::Text | Type::Char(_));
    number(if is_text { C_COLLATION } else { 0 })
}

fn attributes(objects: &Objects) -> Vec<Entry> {
    let entries = objects.columns().map(|(relation, column, position)| {
        vec![
            ("attrelid", number(relation.oid)),
            ("attname", text(&column.name)),
            ("atttypid", number(type_oid(column.ty))),
            ("attlen", number(type_layout(column.ty).1)),
            ("attnum", number(position)),
            ("atttypmod", number(modifier_of(column.ty))),
            ("attnotnull", Value::Boolean(!column.nullable)),
            ("attcollation", collation_of(column.ty)),
        ]
    });
    entries.collect()
}

fn type_entries(_: &Objects) -> Vec<Entry> {
    let entries = types().map(|info| {
        let mut entry = vec![("oid", number(info.oid)), ("typname", text(&info.name))];
        let functions = type_functions::of(info.oid).map(|(oid, _)| number(oid));
        entry.extend(type_functions::COLUMNS.into_iter().zip(functions));
        let Some(ty) = info.ty else { return entry };
        let category = match ty {
            Type::Boolean => "B",
            Type::Text | Type::Char(_) => "S",
            Type::Uuid | Type::Jsonb => "U",
            Type::Interval => "T",
            Type::Array(_) => "A",
            _ if ty.is_number() => "N",
            _ => "D",
        };
        entry.extend([
            ("typlen", number(type_layout(ty).1)),
            ("typcategory", text(category)),
            ("typelem", number(ty.element().map_or(0, type_oid))),
            ("typarray", number(ty.array().map_or(0, type_oid))),
            ("typcollation", collation_of(ty)),
        ]);
        entry
    });
    entries.collect()
}

/// The relations that `is_listed` picks, under the given columns for the name and the owner.
fn listing(
    objects: &Objects,
    [name, owner]: [&'static str; 2],
    is_listed: impl Fn(&RelationInfo) -> bool,
) -> Vec<Entry> {
    let listed = objects.relations.iter().filter(|each| is_listed(each));
    let entries = listed.map(|relation| {
        let mut entry = vec![
            ("schemaname", text(relation.schema)),
            (name, text(&relation.name)),
            (owner, text(objects.user())),
        ];
        let definition = relation.definition.as_deref();
        entry.extend(definition.map(|sql| ("definition", text(sql))));
        entry
    });
    entries.collect()
}
