//! The tables of the `skewproof` schema: their columns and their rows.

use skewproof_gateway::{Changes, ErrorSource, KeptRead, Snapshot, StreamHealth};
use skewproof_net::{Activity, Status};
use skewproof_query::Type::{BigInt, Boolean, Double, Text, Timestamp};

pub(crate) use skewproof_query::plan::DATABASE;
use skewproof_query::{Column, Row, SqlError, Type, Value};
use skewproof_sql::{Accepted, accepted, named_views, why_outdated};

use crate::activity::{self, Oversight};
use crate::pg_catalog::PG_CATALOG;
use crate::read::Reading;

/// The schema of these tables.
pub(crate) const SCHEMA: &str = "skewproof";
/// The schema of streams and views.
pub(crate) const PUBLIC: &str = "public";

#[derive(Debug)]
pub(crate) struct SystemTable {
    pub name: &'static str,
    columns: &'static [(&'static str, Type)],
    source: RowSource,
}

#[derive(Debug)]
enum RowSource {
    /// The version being read.
    Producers,
    /// The streams of the version being read, and their health.
    Streams,
    /// Every view at the version being read.
    Errors,
    /// The views of the version being read, with those that are broken.
    Views,
    /// Those of them that this release would compile differently.
    OutdatedViews,
    /// The cluster's kept views, and this gateway's kept selections.
    KeptReads,
    /// What the sinks' gateways last said.
    Sinks,
    /// The binder's own tables.
    Functions,
    /// The coordinator's latest view, which belongs to no version.
    Status(fn(&Status) -> Vec<Row>),
    /// The SQL connections of every gateway.
    Connections(fn(&Activity, &Oversight) -> Row),
}

pub(crate) const PRODUCERS: SystemTable = SystemTable {
    name: "producers",
    columns: &[
        ("stream", Text),
        ("producer", Text),
        ("next_sequence", BigInt),
        ("beyond", Text),
        ("user_name", Text),
        ("duplicates", BigInt),
    ],
    source: RowSource::Producers,
};

/// The one table of `pg_catalog` whose rows come from the running cluster.
const PG_STAT_ACTIVITY: SystemTable = SystemTable {
    name: "pg_stat_activity",
    columns: activity::PG_STAT_ACTIVITY,
    source: RowSource::Connections(activity::pg_stat_activity_row),
};

pub(crate) const TABLES: &[SystemTable] = &[
    PRODUCERS,
    SystemTable {
        name: "streams",
        columns: &[
            ("stream", Text),
            ("id", BigInt),
            ("definition", Text),
            ("records", BigInt),
            ("records_per_second", Double),
            ("last_record_age_seconds", Double),
            ("duplicates", BigInt),
            ("rejects", BigInt),
            ("rejected_requests", BigInt),
            ("source_state", Text),
            ("source_lag", BigInt),
            ("source_error", Text),
            ("column_slots", Text),
            ("undeclared", Text),
        ],
        source: RowSource::Streams,
    },
    SystemTable {
        name: "views",
        columns: &[
            ("view", Text),
            ("definition", Text),
            ("reason", Text),
            ("state", Text),
            ("version", BigInt),
            ("lag_seconds", Double),
            ("state_bytes", BigInt),
            ("cpu_seconds", Double),
            ("priority", Text),
            ("memory_limit", BigInt),
            ("owner", Text),
            ("shared_view", Text),
            ("history", Text),
            ("history_from", Type::TimestampTz),
            ("held_input_bytes", BigInt),
        ],
        source: RowSource::Views,
    },
    SystemTable {
        name: "outdated_views",
        columns: &[("view", Text), ("definition", Text), ("reason", Text)],
        source: RowSource::OutdatedViews,
    },
    SystemTable {
        name: "kept_reads",
        columns: &[
            ("view", Text),
            ("query", Text),
            ("hidden_view", Text),
            ("state", Text),
            ("reason", Text),
            ("state_bytes", BigInt),
            ("user_name", Text),
        ],
        source: RowSource::KeptReads,
    },
    SystemTable {
        name: "errors",
        columns: &[
            ("view", Text),
            ("error", Text),
            ("count", BigInt),
            ("example", Text),
            ("unit", Text),
            ("sqlstate", Text),
            ("on_error", Text),
        ],
        source: RowSource::Errors,
    },
    SystemTable {
        name: "functions",
        columns: &[
            ("kind", Text),
            ("name", Text),
            ("arguments", Text),
            ("result", Text),
        ],
        source: RowSource::Functions,
    },
    SystemTable {
        name: "workers",
        columns: &[
            ("worker", Text),
            ("view", Text),
            ("records_received", BigInt),
            ("state_bytes", BigInt),
            ("cells", BigInt),
            ("bytes_received", BigInt),
            ("busy_seconds", Double),
            ("frozen_bytes", BigInt),
        ],
        source: RowSource::Status(workers),
    },
    SystemTable {
        name: "heavy_hitters",
        columns: &[
            ("view", Text),
            ("variable", Text),
            ("value", Text),
            ("records_per_second", Double),
            ("workers", BigInt),
        ],
        source: RowSource::Status(heavy_hitters),
    },
    SystemTable {
        name: "migrations",
        columns: &[
            ("view", Text),
            ("started_at", Timestamp),
            ("finished_at", Timestamp),
            ("bytes", BigInt),
            ("reason", Text),
        ],
        source: RowSource::Status(migrations),
    },
    SystemTable {
        name: "checkpoints",
        columns: &[
            ("view", Text),
            ("version", BigInt),
            ("taken_at", Timestamp),
            ("bytes", BigInt),
            ("error", Text),
        ],
        source: RowSource::Status(checkpoints),
    },
    SystemTable {
        name: "nodes",
        columns: &[
            ("node", Text),
            ("role", Text),
            ("address", Text),
            ("state", Text),
            ("cpu_seconds", Double),
            ("memory_bytes", BigInt),
        ],
        source: RowSource::Status(nodes),
    },
    SystemTable {
        name: "sinks",
        columns: &[
            ("sink", Text),
            ("view", Text),
            ("destination", Text),
            ("state", Text),
            ("delivered", BigInt),
            ("backlog", BigInt),
            ("gateway", Text),
            ("error", Text),
            ("gaps", BigInt),
            ("version", BigInt),
            ("prompt", Boolean),
        ],
        source: RowSource::Sinks,
    },
    SystemTable {
        name: "log_damage",
        columns: &[
            ("holder", Text),
            ("log_partition", Text),
            ("entry", BigInt),
            ("has_good_copy", Boolean),
        ],
        source: RowSource::Status(log_damage),
    },
    SystemTable {
        name: "connections",
        columns: activity::CONNECTIONS,
        source: RowSource::Connections(activity::connections_row),
    },
];

/// The table that is called `schema.name`.
pub(crate) fn table(qualified: &str) -> Option<&'static SystemTable> {
    let name = qualified.split_once('.')?;
    if name == (PG_CATALOG, PG_STAT_ACTIVITY.name) {
        return Some(&PG_STAT_ACTIVITY);
    }
    TABLES.iter().find(|table| (SCHEMA, table.name) == name)
}

impl SystemTable {
    pub fn columns(&self) -> Vec<Column> {
        let column = |&(name, ty): &(&str, Type)| Column {
            name: name.into(),
            ty,
            nullable: true,
            declared: skewproof_query::Declared::Nothing,
        };
        self.columns.iter().map(column).collect()
    }

    /// Whether its rows would differ once `changes` are committed.
    pub fn would_show(&self, changes: &Changes) -> bool {
        match self.source {
            RowSource::Producers | RowSource::Streams | RowSource::Errors => !changes.is_empty(),
            RowSource::Views
            | RowSource::OutdatedViews
            | RowSource::Sinks
            | RowSource::KeptReads
            | RowSource::Status(_) => changes.has_definitions(),
            RowSource::Functions | RowSource::Connections(_) => false,
        }
    }

    pub async fn rows(
        &self,
        reading: &Reading,
        oversight: &Oversight,
    ) -> Result<Vec<Row>, SqlError> {
        Ok(match self.source {
            RowSource::Producers => reading.snapshot().await?.producers().await?,
            RowSource::Streams => {
                let streams = reading.snapshot().await?.streams().await;
                streams.iter().map(stream).collect()
            }
            RowSource::Errors => errors(reading.snapshot().await?).await?,
            RowSource::Views => views(reading.snapshot().await?).await,
            RowSource::OutdatedViews => outdated_views(reading.snapshot().await?).await?,
            RowSource::KeptReads => {
                let kept = reading.client.kept_reads().await;
                kept.iter().map(|it| kept_read(it, oversight)).collect()
            }
            RowSource::Sinks => {
                reading.client.fresh_catalog().await?;
                reading
                    .client
                    .sinks()
                    .await
                    .iter()
                    .map(|(it, progress)| sink(it, progress.as_ref()))
                    .collect()
            }
            RowSource::Functions => accepted().into_iter().map(function).collect(),
            RowSource::Status(rows) => rows(&reading.client.status().await?),
            RowSource::Connections(row) => {
                let connections = reading.client.connections().await;
                connections.iter().map(|it| row(it, oversight)).collect()
            }
        })
    }
}

pub(crate) fn text(text: &str) -> Value {
    text.into()
}

fn count(count: u64) -> Value {
    Value::Int(i64::try_from(count).unwrap_or(i64::MAX))
}

fn stream(health: &StreamHealth) -> Row {
    let known_count = |number: Option<u64>| number.map_or(Value::Null, count);
    let known_double = |number: Option<f64>| number.map_or(Value::Null, Value::Double);
    let source = health.source.as_ref();
    let slots = (0..health.stream.columns.len()).map(|at| health.stream.slot(at).to_string());
    vec![
        text(&health.stream.name),
        count(health.stream.id),
        text(&health.stream.sql),
        known_count(health.records),
        known_double(health.records_per_second),
        known_double(health.last_record_age_seconds),
        known_count(health.duplicates),
        known_count(health.rejects),
        known_count(health.rejected_requests),
        source.map_or(Value::Null, |source| text(source.state.into())),
        known_count(source.and_then(|source| source.lag)),
        (source.and_then(|source| source.error.as_deref())).map_or(Value::Null, text),
        text(&Vec::from_iter(slots).join(" ")),
        match Vec::from_iter(health.stream.undeclared().iter().map(|it| it.option)) {
            options if options.is_empty() => Value::Null,
            options => text(&options.join(", ")),
        },
    ]
}

fn sink(sink: &skewproof_query::Sink, progress: Option<&skewproof_gateway::SinkProgress>) -> Row {
    let error = progress.map(|it| it.error.as_deref());
    vec![
        text(&sink.name),
        text(&sink.view),
        text(&sink.destination.public()),
        text(match error {
            _ if sink.is_paused => "paused",
            None => "unknown",
            Some(None) => "live",
            Some(Some(_)) => "failing",
        }),
        progress.map_or(Value::Null, |it| count(it.delivered)),
        progress.map_or(Value::Null, |it| count(it.backlog)),
        (progress.and_then(|it| it.gateway.as_deref())).map_or(Value::Null, text),
        error.flatten().map_or(Value::Null, text),
        progress.map_or(Value::Null, |it| count(it.gaps)),
        progress.map_or(Value::Null, |it| count(it.version)),
        progress.map_or(Value::Null, |it| Value::Boolean(it.is_prompt)),
    ]
}

fn kept_read(kept: &KeptRead, oversight: &Oversight) -> Row {
    vec![
        text(&kept.view),
        oversight.query_of(&kept.user, &kept.query),
        kept.name.as_deref().map_or(Value::Null, text),
        text(kept.state),
        kept.reason.as_deref().map_or(Value::Null, text),
        kept.state_bytes.map_or(Value::Null, count),
        text(&kept.user),
    ]
}

/// This compiles every view again, one at a time, so that the statement can be cancelled.
async fn outdated_views(snapshot: &Snapshot) -> Result<Vec<Row>, SqlError> {
    let (catalog, mut rows) = (snapshot.catalog(), Vec::new());
    for view in Vec::from_iter(named_views(&catalog).cloned()) {
        let catalog = catalog.clone();
        let row = tokio::task::spawn_blocking(move || {
            let why = why_outdated(&catalog, &view)?;
            Some(vec![text(&view.name), text(&view.sql), text(&why)])
        });
        rows.extend(row.await.map_err(SqlError::internal)?);
    }
    Ok(rows)
}

async fn errors(snapshot: &Snapshot) -> Result<Vec<Row>, SqlError> {
    let (catalog, mut rows) = (snapshot.catalog(), Vec::new());
    for view in catalog.views() {
        let on_error = catalog.options(view.id).on_error.to_string();
        let row = |error: &SqlError, count, example, unit| {
            let (name, code) = (text(&view.name), text(&error.code));
            vec![
                name,
                text(&error.message),
                count,
                example,
                text(unit),
                code,
                text(&on_error),
            ]
        };
        for source in [ErrorSource::Records, ErrorSource::Groups] {
            match snapshot.errors(view, source).await {
                Ok(errors) => rows.extend(errors.iter().map(|(unit, failures)| {
                    let (least, total) = (&failures.least, failures.count.try_into());
                    let total = count(total.unwrap_or(u64::MAX));
                    row(&least.error, total, text(&least.example), unit.name())
                })),
                // One view that is too large to check must not hide the others' errors.
                Err(error) if error.code == "54000" => {
                    let error = SqlError::new(error.code, "there are too many groups to check");
                    rows.push(row(&error, Value::Null, Value::Null, "group"));
                }
                // Nor must one that cannot be read at this version, or seem to have none.
                Err(error) if matches!(&*error.code, "53000" | "40001") => {
                    let why = format!("the view cannot be checked now: {}", error.message);
                    rows.push(row(
                        &SqlError::new(error.code, why),
                        Value::Null,
                        Value::Null,
                        "view",
                    ));
                    break;
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(rows)
}

async fn views(snapshot: &Snapshot) -> Vec<Row> {
    let (catalog, health) = (snapshot.catalog(), snapshot.views().await);
    let rows = catalog.views().filter_map(|view| {
        let (health, options) = (health.get(&view.id)?, catalog.options(view.id));
        let status = health.status;
        let row = [
            Some(text(&view.name)),
            Some(text(
                catalog
                    .stream(&view.name)
                    .map_or(&view.sql, |table| &table.sql),
            )),
            health.reason.as_deref().map(text),
            Some(text(health.state.name())),
            status.and_then(|it| it.version).map(count),
            status.map(|it| Value::Double(it.lag_seconds)),
            status.map(|it| count(it.state_bytes)),
            status.map(|it| Value::Double(it.cpu_seconds)),
            Some(text(&options.priority.to_string())),
            options.memory_limit.map(count),
            health.owner.as_deref().map(text),
            health.shared.as_deref().map(text),
            Some(text(&options.history.to_string())),
            health.history_from_micros.map(Value::TimestampTz),
            status.map(|it| count(it.held_input_bytes)),
        ];
        Some(row.map(Option::unwrap_or_default).to_vec())
    });
    rows.collect()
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
            count(part.frozen_bytes),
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

fn checkpoints(status: &Status) -> Vec<Row> {
    let rows = status.checkpoints.iter().map(|newest| {
        vec![
            newest.view.as_deref().map_or(Value::Null, text),
            (newest.saved).map_or(Value::Null, |(version, _)| count(version)),
            (newest.saved).map_or(Value::Null, |(_, time)| Value::Timestamp(time)),
            count(newest.bytes),
            newest.error.as_deref().map_or(Value::Null, text),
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

fn log_damage(status: &Status) -> Vec<Row> {
    let rows = status.damage.iter().map(|damage| {
        vec![
            text(&damage.holder()),
            text(&damage.partition.to_string()),
            count(damage.offset),
            Value::Boolean(damage.has_good_copy),
        ]
    });
    rows.collect()
}

fn function(Accepted { kind, name, types }: Accepted) -> Row {
    let [arguments, result] = types.map_or([Value::Null, Value::Null], |(takes, returns)| {
        let takes: Vec<_> = takes.iter().map(Type::to_string).collect();
        [text(&takes.join(", ")), text(&returns.to_string())]
    });
    vec![text(kind), text(name), arguments, result]
}
