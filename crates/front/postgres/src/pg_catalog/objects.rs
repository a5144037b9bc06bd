//! The schemas, relations and types that the catalogs describe, with their object ids.
//!
//! A stream's or view's id follows from its id in the log, so every gateway gives the same one.

use skewproof_query::{Catalog, Column, Element, Type};

use super::{PG_CATALOG, all_tables};
use crate::search_path::SearchPath;
use crate::settings::Settings;
use crate::system::{self, PUBLIC};
use crate::wire::type_layout;

/// The one role, which stands for whoever is connected.
pub(super) const OWNER: i64 = 10;
pub(super) const SCHEMAS: [(i64, &str); 4] = [
    (11, PG_CATALOG),
    (2200, PUBLIC),
    (13_000, "information_schema"),
    (16_384, system::SCHEMA),
];
const FIRST_SYSTEM_RELATION: i64 = 13_001;
const FIRST_USER_RELATION: i64 = 20_000;

/// Types that no column has, but which a client may give to a parameter: id and name.
const PARAMETER_TYPES: [(i64, &str); 4] =
    [(18, "char"), (19, "name"), (26, "oid"), (1043, "varchar")];

/// Everything that one statement's catalog tables are made from.
pub(super) struct Objects<'a> {
    pub catalog: Option<&'a Catalog>,
    pub relations: Vec<RelationInfo>,
    pub settings: &'a Settings,
}

impl<'a> Objects<'a> {
    pub fn new(catalog: Option<&'a Catalog>, settings: &'a Settings) -> Self {
        Self {
            catalog,
            relations: catalog.map_or_else(Vec::new, relations),
            settings,
        }
    }

    pub fn user(&self) -> &str {
        (self.settings.get("session_authorization")).unwrap_or_default()
    }

    /// Each column of each relation, with its position from 1.
    pub fn columns(&self) -> impl Iterator<Item = (&RelationInfo, &Column, i64)> {
        self.relations.iter().flat_map(|relation| {
            let columns = relation.columns.iter().zip(1..);
            columns.map(move |(column, position)| (relation, column, position))
        })
    }
}

/// A stream, a table, a view or a system table.
pub(super) struct RelationInfo {
    pub oid: i64,
    pub schema: &'static str,
    pub name: String,
    pub is_stream: bool,
    pub is_materialized: bool,
    pub columns: Vec<Column>,
    /// The indexes of the columns of a table's primary key.
    pub key: Vec<usize>,
    /// The statement that created a view.
    pub definition: Option<String>,
}

impl RelationInfo {
    /// Whether its name needs no schema.
    pub fn is_visible(&self, path: &SearchPath) -> bool {
        path.reaches(self.schema, &self.name)
    }
}

pub(super) fn relations(catalog: &Catalog) -> Vec<RelationInfo> {
    let user = |id: u64, name: &str, columns: &[Column], definition: Option<&str>| RelationInfo {
        oid: FIRST_USER_RELATION.saturating_add_unsigned(id),
        schema: PUBLIC,
        name: name.to_owned(),
        is_stream: definition.is_none(),
        is_materialized: definition.is_some(),
        columns: columns.to_vec(),
        key: Vec::new(),
        definition: definition.map(str::to_owned),
    };
    let streams = catalog.listed_streams().map(|stream| RelationInfo {
        key: (stream.table.as_ref()).map_or_else(Vec::new, |table| table.key.clone()),
        ..user(stream.id, &stream.name, stream.declared_columns(), None)
    });
    let views = catalog.views().filter(|view| view.table().is_none());
    let views = views.map(|view| user(view.id, &view.name, &view.columns, Some(&view.sql)));
    let plain = catalog.plain_views().map(|view| RelationInfo {
        is_materialized: false,
        ..user(view.id, &view.name, &view.columns, Some(&view.sql))
    });
    let own = (system::TABLES.iter()).map(|table| (system::SCHEMA, table.name, table.columns()));
    let catalogs = all_tables().filter_map(|table| {
        let (schema, name) = table.name.split_once('.')?;
        Some((schema, name, table.columns()))
    });
    let system = (FIRST_SYSTEM_RELATION..).zip(own.chain(catalogs));
    let system = system.map(|(oid, (schema, name, columns))| RelationInfo {
        oid,
        schema,
        name: name.to_owned(),
        is_stream: false,
        is_materialized: false,
        columns,
        key: Vec::new(),
        definition: None,
    });
    streams.chain(views).chain(plain).chain(system).collect()
}

pub(super) fn schema_oid(name: &str) -> Option<i64> {
    let found = SCHEMAS.iter().find(|(_, known)| *known == name);
    found.map(|(oid, _)| *oid)
}

/// A row of `pg_type`.
pub(super) struct TypeInfo {
    pub oid: i64,
    pub name: String,
    /// `None` for a type that only parameters can have.
    pub ty: Option<Type>,
}

pub(super) fn types() -> impl Iterator<Item = TypeInfo> {
    let with_arrays = (Element::ALL.into_iter()).flat_map(|each| [each.ty(), Type::Array(each)]);
    let others = [Type::Real, Type::Char(1), Type::Jsonb];
    let own = with_arrays.chain(others).map(|ty| TypeInfo {
        oid: type_oid(ty),
        name: ty.internal_name(),
        ty: Some(ty),
    });
    own.chain(PARAMETER_TYPES.map(|(oid, name)| TypeInfo {
        oid,
        name: name.to_owned(),
        ty: None,
    }))
}

pub(super) fn type_oid(ty: Type) -> i64 {
    type_layout(ty).0.into()
}
