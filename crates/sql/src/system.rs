//! The tables of the `skewproof` and `information_schema` schemas: their columns and their rows.

use skewproof_cluster::Status;
use skewproof_query::Type::{BigInt, Double, Int, Text, Timestamp};
use skewproof_query::{Catalog, Column, Row, SqlError, Type, Value};

use crate::read::Reading;

pub(crate) const DATABASE: &str = "skewproof";
/// The schema of streams and views.
pub(crate) const PUBLIC: &str = "public";
pub(crate) const SCHEMAS: [&str; 2] = ["skewproof", "information_schema"];

#[derive(Debug)]
pub(crate) struct SystemTable {
    pub schema: &'static str,
    pub name: &'static str,
    columns: &'static [(&'static str, Type)],
    source: Source,
}

#[derive(Debug)]
enum Source {
    /// The version being read.
    Producers,
    /// The coordinator's latest view, which belongs to no version.
    Status(fn(&Status) -> Vec<Row>),
    /// The catalog of the version being read.
    Definitions(fn(&Catalog) -> Vec<Row>),
    /// Each relation of the newest catalog.
    Catalog(fn(&Relation) -> Vec<Row>),
}

pub(crate) const PRODUCERS: SystemTable = SystemTable {
    schema: "skewproof",
    name: "producers",
    columns: &[
        ("stream", Text),
        ("producer", Text),
        ("next_sequence", BigInt),
        ("beyond", Text),
    ],
    source: Source::Producers,
};

pub(crate) const TABLES: &[SystemTable] = &[
    PRODUCERS,
    SystemTable {
        schema: "skewproof",
        name: "streams",
        columns: &[("stream", Text), ("id", BigInt), ("definition", Text)],
        source: Source::Definitions(|catalog| {
            catalog
                .streams()
                .map(|s| vec![text(&s.name), count(s.id), text(&s.sql)])
                .collect()
        }),
    },
    SystemTable {
        schema: "skewproof",
        name: "views",
        columns: &[("view", Text), ("definition", Text)],
        source: Source::Definitions(|catalog| {
            catalog
                .views()
                .map(|view| vec![text(&view.name), text(&view.sql)])
                .collect()
        }),
    },
    SystemTable {
        schema: "skewproof",
        name: "workers",
        columns: &[
            ("worker", Text),
            ("view", Text),
            ("records_received", BigInt),
            ("state_bytes", BigInt),
            ("cells", BigInt),
            ("bytes_received", BigInt),
            ("busy_seconds", Double),
        ],
        source: Source::Status(workers),
    },
    SystemTable {
        schema: "skewproof",
        name: "heavy_hitters",
        columns: &[
            ("view", Text),
            ("variable", Text),
            ("value", Text),
            ("records_per_second", Double),
            ("workers", BigInt),
        ],
        source: Source::Status(heavy_hitters),
    },
    SystemTable {
        schema: "skewproof",
        name: "migrations",
        columns: &[
            ("view", Text),
            ("started_at", Timestamp),
            ("finished_at", Timestamp),
            ("bytes", BigInt),
            ("reason", Text),
        ],
        source: Source::Status(migrations),
    },
    SystemTable {
        schema: "skewproof",
        name: "nodes",
        columns: &[
            ("node", Text),
            ("role", Text),
            ("address", Text),
            ("state", Text),
            ("cpu_seconds", Double),
            ("memory_bytes", BigInt),
        ],
        source: Source::Status(nodes),
    },
    SystemTable {
        schema: "information_schema",
        name: "tables",
        columns: &[
            ("table_catalog", Text),
            ("table_schema", Text),
            ("table_name", Text),
            ("table_type", Text),
        ],
        source: Source::Catalog(described_table),
    },
    SystemTable {
        schema: "information_schema",
        name: "columns",
        columns: &[
            ("table_catalog", Text),
            ("table_schema", Text),
            ("table_name", Text),
            ("column_name", Text),
            ("ordinal_position", Int),
            ("is_nullable", Text),
            ("data_type", Text),
        ],
        source: Source::Catalog(described_columns),
    },
];

impl SystemTable {
    pub fn columns(&self) -> Vec<Column> {
        let column = |&(name, ty): &(&str, Type)| Column {
            name: name.into(),
            ty,
            nullable: true,
        };
        self.columns.iter().map(column).collect()
    }

    pub async fn rows(&self, reading: &Reading) -> Result<Vec<Row>, SqlError> {
        Ok(match self.source {
            Source::Producers => reading.snapshot().await?.producers().await?,
            Source::Definitions(rows) => rows(&reading.snapshot().await?.catalog()),
            Source::Status(rows) => rows(&reading.client.status().await?),
            Source::Catalog(rows) => relations(&*reading.client.fresh_catalog().await?)
                .iter()
                .flat_map(rows)
                .collect(),
        })
    }
}

/// A stream, a view or a system table, as catalogs list it.
pub(crate) struct Relation {
    pub schema: &'static str,
    pub name: String,
    pub is_stream: bool,
    pub columns: Vec<Column>,
}

pub(crate) fn relations(catalog: &Catalog) -> Vec<Relation> {
    let relation = |schema, name: &str, is_stream, columns| Relation {
        schema,
        name: name.to_owned(),
        is_stream,
        columns,
    };
    let streams = catalog
        .streams()
        .map(|s| relation(PUBLIC, &s.name, true, s.columns.clone()));
    let views = catalog
        .views()
        .map(|v| relation(PUBLIC, &v.name, false, v.columns.clone()));
    let system = TABLES
        .iter()
        .map(|table| relation(table.schema, table.name, false, table.columns()));
    streams.chain(views).chain(system).collect()
}

fn text(text: &str) -> Value {
    text.into()
}

fn count(count: u64) -> Value {
    Value::Int(i64::try_from(count).unwrap_or(i64::MAX))
}

fn workers(status: &Status) -> Vec<Row> {
    let rows = status.workers.iter().map(|part| {
        vec![
            text(&part.worker),
            text(&part.view),
            count(part.records_received),
            count(part.state_bytes),
            count(part.cells),
            count(part.bytes_received),
            Value::Double(part.busy_seconds),
        ]
    });
    rows.collect()
}

fn heavy_hitters(status: &Status) -> Vec<Row> {
    let rows = status.plans.iter().flat_map(|plan| {
        plan.heavy_hitters.iter().map(|hot| {
            vec![
                text(&plan.view),
                text(&hot.variable),
                text(&hot.value),
                Value::Double(hot.records_per_second),
                count(hot.cells as u64),
            ]
        })
    });
    rows.collect()
}

fn migrations(status: &Status) -> Vec<Row> {
    let rows = status.migrations.iter().map(|migration| {
        vec![
            text(&migration.view),
            Value::Timestamp(migration.started_at),
            migration.finished_at.map_or(Value::Null, Value::Timestamp),
            count(migration.bytes),
            text(&migration.reason),
        ]
    });
    rows.collect()
}

fn nodes(status: &Status) -> Vec<Row> {
    let rows = status.nodes.iter().map(|node| {
        vec![
            text(&node.node),
            text(&node.role),
            text(&node.address),
            text(&node.state),
            Value::Double(node.cpu_seconds),
            count(node.memory_bytes),
        ]
    });
    rows.collect()
}

fn described_table(relation: &Relation) -> Vec<Row> {
    let kind = if relation.is_stream {
        "BASE TABLE"
    } else {
        "VIEW"
    };
    vec![
        [DATABASE, relation.schema, &relation.name, kind]
            .map(text)
            .into(),
    ]
}

fn described_columns(relation: &Relation) -> Vec<Row> {
    let rows = relation.columns.iter().zip(1..).map(|(column, position)| {
        let ty = match column.ty {
            Type::Decimal { .. } => "numeric".to_owned(),
            Timestamp => "timestamp without time zone".to_owned(),
            other => other.to_string(),
        };
        let mut row: Row = [DATABASE, relation.schema, &relation.name, &column.name]
            .map(text)
            .into();
        row.extend([
            count(position),
            text(if column.nullable { "YES" } else { "NO" }),
            text(&ty),
        ]);
        row
    });
    rows.collect()
}
