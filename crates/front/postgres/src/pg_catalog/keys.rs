//! The catalog tables that describe primary keys. As in PostgreSQL, each key is both a constraint
//! and a unique index, which here share one name and one object id.

use skewproof_query::{Value, quote_identifier};

use super::objects::{Objects, RelationInfo, schema_oid};
use super::{CatalogTable, Entry, number, text};
use crate::system::DATABASE;

const BTREE: i64 = 403;

pub(super) const TABLES: &[CatalogTable] = &[
    CatalogTable {
        name: "pg_catalog.pg_am",
        columns: "oid:oid amname:text=btree amhandler:oid amtype:text=i",
        entries: |_| vec![vec![("oid", number(BTREE))]],
    },
    CatalogTable {
        name: "pg_catalog.pg_constraint",
        columns: "oid:oid conname connamespace:oid contype:text=p condeferrable:bool
            condeferred:bool convalidated:bool=t conrelid:oid contypid:oid conindid:oid
            conparentid:oid confrelid:oid confupdtype confdeltype confmatchtype conislocal:bool=t
            coninhcount:int4=0 connoinherit:bool=t conkey:int2[] confkey:int2[] conbin",
        entries: |objects| {
            each_key(objects, |key| {
                vec![
                    ("oid", number(key.oid())),
                    ("conname", text(&key.name())),
                    ("connamespace", key.schema_oid()),
                    ("conrelid", number(key.0.oid)),
                    ("conindid", number(key.oid())),
                    ("conkey", key.each_column(|at| at + 1)),
                ]
            })
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_index",
        columns: "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool=t
            indnullsnotdistinct:bool indisprimary:bool=t indisexclusion:bool indimmediate:bool=t
            indisclustered:bool indisvalid:bool=t indisready:bool=t indislive:bool=t
            indisreplident:bool indkey:int2vector indcollation:oid[] indclass:oid[] indoption:int2[]
            indexprs indpred",
        entries: |objects| {
            each_key(objects, |key| {
                vec![
                    ("indexrelid", number(key.oid())),
                    ("indrelid", number(key.0.oid)),
                    ("indnatts", key.width()),
                    ("indnkeyatts", key.width()),
                    ("indkey", key.each_column(|at| at + 1)),
                    ("indcollation", key.each_column(|_| 0)),
                    ("indclass", key.each_column(|_| 0)),
                    ("indoption", key.each_column(|_| 0)),
                ]
            })
        },
    },
    CatalogTable {
        name: "pg_catalog.pg_indexes",
        columns: "schemaname tablename indexname tablespace indexdef",
        entries: |objects| {
            each_key(objects, |key| {
                vec![
                    ("schemaname", text(key.0.schema)),
                    ("tablename", text(&key.0.name)),
                    ("indexname", text(&key.name())),
                    ("indexdef", text(&key.index_definition())),
                ]
            })
        },
    },
    CatalogTable {
        name: "information_schema.table_constraints",
        columns: "constraint_catalog constraint_schema constraint_name table_catalog table_schema
            table_name constraint_type is_deferrable:text=NO initially_deferred:text=NO",
        entries: |objects| {
            let kind = ("constraint_type", text("PRIMARY KEY"));
            each_key(objects, |key| [key.identity(), vec![kind.clone()]].concat())
        },
    },
    CatalogTable {
        name: "information_schema.key_column_usage",
        columns: "constraint_catalog constraint_schema constraint_name table_catalog table_schema
            table_name column_name ordinal_position:int4 position_in_unique_constraint:int4",
        entries: |objects| {
            let columns = keys(&objects.relations).flat_map(|key| {
                key.column_names().zip(1..).map(move |(name, position)| {
                    let own = vec![
                        ("column_name", text(name)),
                        ("ordinal_position", number(position)),
                    ];
                    [key.identity(), own].concat()
                })
            });
            columns.collect()
        },
    },
];

/// The primary key of this table.
#[derive(Clone, Copy)]
pub(super) struct Key<'a>(&'a RelationInfo);

pub(super) fn keys(relations: &[RelationInfo]) -> impl Iterator<Item = Key<'_>> {
    relations.iter().filter(|it| !it.key.is_empty()).map(Key)
}

fn each_key(objects: &Objects, entry: impl Fn(Key) -> Entry) -> Vec<Entry> {
    keys(&objects.relations).map(entry).collect()
}

impl<'a> Key<'a> {
    /// It takes the id of the table's own view, which is not listed.
    pub fn oid(self) -> i64 {
        self.0.oid + 1
    }

    pub fn name(self) -> String {
        format!("{}_pkey", self.0.name)
    }

    /// Its index's id, with its bare and its qualified name.
    pub fn spellings(self) -> [(i64, String); 2] {
        let bare = quote_identifier(&self.name());
        let qualified = format!("{}.{bare}", self.0.schema);
        [bare, qualified].map(|name| (self.oid(), name))
    }

    /// Its index's row of `pg_class`.
    pub fn class(self) -> Entry {
        vec![
            ("oid", number(self.oid())),
            ("relname", text(&self.name())),
            ("relnamespace", self.schema_oid()),
            ("relkind", text("i")),
            ("relam", number(BTREE)),
            ("relnatts", self.width()),
        ]
    }

    pub fn constraint_definition(self) -> String {
        format!("PRIMARY KEY ({})", self.listed())
    }

    pub fn index_definition(self) -> String {
        let [index, table] = [&self.name(), &self.0.name].map(|name| quote_identifier(name));
        let (schema, columns) = (self.0.schema, self.listed());
        format!("CREATE UNIQUE INDEX {index} ON {schema}.{table} USING btree ({columns})")
    }

    pub fn column_names(self) -> impl Iterator<Item = &'a str> {
        self.0
            .key
            .iter()
            .map(|&at| self.0.columns[at].name.as_str())
    }

    fn listed(self) -> String {
        Vec::from_iter(self.column_names().map(quote_identifier)).join(", ")
    }

    fn each_column(self, item: impl Fn(i64) -> i64) -> Value {
        let items = self.0.key.iter().map(|&at| number(item(at as i64)));
        Value::Array(items.collect())
    }

    fn width(self) -> Value {
        number(self.0.key.len() as i64)
    }

    fn schema_oid(self) -> Value {
        number(schema_oid(self.0.schema).unwrap_or(0))
    }

    fn identity(self) -> Entry {
        vec![
            ("constraint_catalog", text(DATABASE)),
            ("constraint_schema", text(self.0.schema)),
            ("constraint_name", text(&self.name())),
            ("table_catalog", text(DATABASE)),
            ("table_schema", text(self.0.schema)),
            ("table_name", text(&self.0.name)),
        ]
    }
}
