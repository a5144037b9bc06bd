//! `pg_catalog` and `information_schema`, which drivers and tools read to learn what exists.
//!
//! They are ordinary tables to the planner, so a client's query of them is answered exactly as it
//! was written. Streams are listed as tables, and views and system tables as views. Tables of things
//! that Skewproof lacks, such as sequences and triggers, have their columns and no rows.
//!
//! An `oid` is a bigint here, and `name` and `"char"` are text.

mod dependencies;
mod empty;
mod functions;
mod information_schema;
mod keys;
mod objects;
mod tables;
mod type_functions;
mod type_names;

use skewproof_query::{Catalog, Column, Declared, Element, Row, Type, Value};

pub(crate) use self::functions::functions;
use self::objects::Objects;
use crate::settings::Settings;
use crate::system::text;

pub(crate) const PG_CATALOG: &str = "pg_catalog";
/// The object id of the only database.
pub(crate) const DATABASE_OID: i64 = 5;

/// A row by the names of its columns. The others have their defaults.
type Entry = Vec<(&'static str, Value)>;

/// One table of the catalogs.
pub(crate) struct CatalogTable {
    /// With its schema.
    name: &'static str,
    /// Each column as `name:type` or `name:type=default`, with spaces between. Without a default, a
    /// boolean is false, an `oid` or `int2` is 0, and anything else is NULL.
    columns: &'static str,
    entries: fn(&Objects) -> Vec<Entry>,
}

fn all_tables() -> impl Iterator<Item = &'static CatalogTable> {
    [
        tables::TABLES,
        keys::TABLES,
        dependencies::TABLES,
        empty::TABLES,
        information_schema::TABLES,
    ]
    .into_iter()
    .flatten()
}

/// The table that is called `schema.name`.
pub(crate) fn table(qualified: &str) -> Option<&'static CatalogTable> {
    all_tables().find(|table| table.name == qualified)
}

impl CatalogTable {
    pub fn columns(&self) -> Vec<Column> {
        let column = |(index, (name, ty, _)): (usize, (&str, Type, Value))| Column {
            name: name.to_owned(),
            ty,
            nullable: true,
            declared: match self.written_type(index) {
                Some("name") => Declared::Name,
                Some("int2vector") => Declared::Vector,
                _ => Declared::Nothing,
            },
        };
        self.declarations().enumerate().map(column).collect()
    }

    /// The type of id in a column, if that is printed as a name.
    pub fn id_type(&self, column: usize) -> Option<&'static str> {
        self.written_type(column)
            .filter(|ty| ty.starts_with("reg") || ty.starts_with("oid") && *ty != "oidvector")
    }

    fn written_type(&self, column: usize) -> Option<&'static str> {
        Some(
            self.columns
                .split_whitespace()
                .nth(column)?
                .split_once(':')?
                .1,
        )
    }

    pub fn rows(&self, catalog: Option<&Catalog>, settings: &Settings) -> Vec<Row> {
        let declarations: Vec<_> = self.declarations().collect();
        let row = |entry: Entry| {
            let is_declared = |name| declarations.iter().any(|(known, ..)| *known == name);
            debug_assert!(entry.iter().all(|(name, _)| is_declared(*name)));
            let values = declarations.iter().map(|(column, _, default)| {
                let given = entry.iter().find(|(name, _)| name == column);
                given.map_or(default, |(_, value)| value).clone()
            });
            values.collect()
        };
        let objects = Objects::new(catalog, settings);
        (self.entries)(&objects).into_iter().map(row).collect()
    }

    /// Each column's name, type and default.
    fn declarations(&self) -> impl Iterator<Item = (&'static str, Type, Value)> {
        self.columns.split_whitespace().map(|declaration| {
            let (name, rest) = declaration.split_once(':').unwrap_or((declaration, "text"));
            let (ty, default) = rest
                .split_once('=')
                .map_or((rest, None), |(a, b)| (a, Some(b)));
            let (ty, zero) = match ty {
                "bool" => (Type::Boolean, Some("f")),
                "oid" | "regproc" => (Type::BigInt, Some("0")),
                "int2" => (Type::SmallInt, Some("0")),
                "int4" => (Type::Int, None),
                "int8" => (Type::BigInt, None),
                "float" => (Type::Double, None),
                "timestamptz" => (Type::TimestampTz, None),
                "oid[]" => (Type::Array(Element::BigInt), None),
                "name" => (Type::Text, None),
                "int2[]" | "int2vector" => (Type::Array(Element::SmallInt), None),
                "text[]" => (Type::Array(Element::Text), None),
                other => {
                    debug_assert_eq!(other, "text");
                    (Type::Text, None)
                }
            };
            let default = default
                .or(zero)
                .and_then(|text| Value::parse(text, ty).ok());
            (name, ty, default.unwrap_or_default())
        })
    }
}

fn number(number: impl Into<i64>) -> Value {
    Value::Int(number.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use skewproof_sql::Define;

    #[test]
    fn every_entry_fits_its_table() {
        let mut catalog = Catalog::default();
        let script = "CREATE STREAM s (n INT); CREATE MATERIALIZED VIEW v AS SELECT n FROM s;
            CREATE TABLE t (a INT, b TEXT, PRIMARY KEY (b, a))";
        catalog.apply_all(script).unwrap();
        for table in all_tables() {
            for row in table.rows(Some(&catalog), &Settings::default()) {
                for (value, column) in row.iter().zip(table.columns()) {
                    let fits = value.is_null()
                        || Value::parse(&value.to_string(), column.ty).as_ref() == Ok(value);
                    assert!(fits, "{}.{}: {value:?}", table.name, column.name);
                }
            }
        }
    }
}
