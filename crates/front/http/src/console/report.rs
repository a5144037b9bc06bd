//! The JSON of `GET /v1/status`: all that the console draws, except the views' rows.

use std::collections::BTreeSet;

use serde::Serialize;
use skewproof_control::Migration;
use skewproof_gateway::{StreamHealth, ViewSummary};
use skewproof_net::{GoneNode, NodeStatus, ViewStatus, WorkerStatus};
use skewproof_query::{Shape, Type, View};

use super::connections::LongRunning;
use super::observer::Observation;

const HOT_KEYS_SHOWN: usize = 6;
const MIGRATIONS_SHOWN: usize = 16;

#[derive(Serialize)]
pub struct ConsoleReport<'a> {
    time: f64,
    version: u64,
    version_age_seconds: f64,
    applied_version: u64,
    staleness_seconds: f64,
    trouble: Option<&'a str>,
    coordinated: bool,
    nodes: &'a [NodeStatus],
    gone: &'a [GoneNode],
    workers: &'a [WorkerStatus],
    views: Vec<ViewReport<'a>>,
    streams: Vec<NamedStream<'a>>,
    connections: &'a [LongRunning],
}

#[derive(Serialize)]
struct NamedStream<'a> {
    name: &'a str,
    #[serde(flatten)]
    health: &'a StreamHealth,
}

#[derive(Serialize)]
struct ViewReport<'a> {
    id: u64,
    name: &'a str,
    /// The name under which workers report its cells. It differs if the view is read from a shared view.
    provider: &'a str,
    state: &'static str,
    reason: Option<&'a str>,
    is_critical: bool,
    is_table: bool,
    /// Whether it is only a part of another view.
    is_inner: bool,
    /// Its lag and its costs, unless no coordinator answered.
    status: Option<&'a ViewStatus>,
    subscribers_staleness_seconds: f64,
    columns: Vec<ColumnReport<'a>>,
    axes: &'a [(String, usize)],
    /// The worker of each cell. There are none while the view is being backfilled.
    cells: Vec<Option<&'a str>>,
    hot_key_count: usize,
    /// The hottest few.
    hot_keys: Vec<HotKey<'a>>,
    migrations: Vec<&'a Migration>,
    on_error: String,
    errors: Vec<ErrorReport<'a>>,
}

#[derive(Serialize)]
struct ErrorReport<'a> {
    error: &'a str,
    count: f64,
    unit: &'static str,
    example: &'a str,
}

#[derive(Serialize)]
struct ColumnReport<'a> {
    name: &'a str,
    part: Option<ColumnRole>,
    is_nested: bool,
}

/// What a column is good for in a dashboard. Workers can slice by keys and rank by measures.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum ColumnRole {
    Key,
    Measure,
}

#[derive(Serialize)]
struct HotKey<'a> {
    variable: &'a str,
    value: &'a str,
    records_per_second: f64,
    cells: Vec<usize>,
}

impl<'a> ConsoleReport<'a> {
    pub fn new(seen: &'a Observation) -> Self {
        let Observation {
            summary, status, ..
        } = seen;
        let inner = summary
            .views
            .iter()
            .flat_map(|it| it.view.inner_views())
            .collect();
        Self {
            time: seen.time,
            version: summary.version,
            version_age_seconds: summary.version_age_seconds,
            applied_version: summary.applied_version,
            staleness_seconds: seen.staleness_seconds(),
            trouble: summary.trouble.as_deref(),
            coordinated: seen.coordinated,
            connections: &seen.connections,
            nodes: &status.nodes,
            gone: &status.gone,
            workers: &status.workers,
            views: summary
                .views
                .iter()
                .map(|view| ViewReport::new(seen, view, &inner))
                .collect(),
            streams: (seen.streams.iter())
                .map(|health| NamedStream {
                    name: &health.stream.name,
                    health,
                })
                .collect(),
        }
    }
}

impl<'a> ViewReport<'a> {
    fn new(seen: &'a Observation, summary: &'a ViewSummary, inner: &BTreeSet<&String>) -> Self {
        let ViewSummary {
            view,
            provider,
            grid,
            ..
        } = summary;
        let hitters = seen
            .plan(&provider.name)
            .map_or(&[][..], |plan| &plan.heavy_hitters);
        let hot_keys = grid.iter().flat_map(|grid| {
            hitters.iter().take(HOT_KEYS_SHOWN).map(|hot| HotKey {
                variable: &hot.variable,
                value: &hot.value,
                records_per_second: hot.records_per_second,
                cells: grid.plan.cells_meeting(&[hot.key]),
            })
        });
        let columns = view
            .columns
            .iter()
            .enumerate()
            .map(|(index, column)| ColumnReport {
                name: &column.name,
                part: part(view, index, column.ty),
                is_nested: matches!(column.ty, Type::Jsonb | Type::Array(_)),
            });
        let errors = seen.errors.get(&view.id).into_iter().flatten();
        let errors = errors.map(|(unit, failures)| ErrorReport {
            error: &failures.least.error.message,
            count: failures.count as f64,
            unit: unit.name(),
            example: &failures.least.example,
        });
        let workers = grid.iter().flat_map(|grid| &grid.workers);
        Self {
            id: view.id,
            name: &view.name,
            provider: &provider.name,
            state: summary.state.name(),
            reason: summary.reason.as_deref(),
            is_critical: summary.options.is_critical(),
            is_table: view.table().is_some(),
            is_inner: inner.contains(&view.name),
            status: seen.view(summary),
            subscribers_staleness_seconds: seen.subscribers_staleness_seconds(summary),
            columns: columns.collect(),
            axes: grid.as_ref().map_or(&[], |grid| &grid.axes),
            cells: workers.map(Option::as_deref).collect(),
            hot_key_count: hitters.len(),
            hot_keys: hot_keys.collect(),
            migrations: seen
                .migrations(&provider.name)
                .take(MIGRATIONS_SHOWN)
                .collect(),
            on_error: summary.options.on_error.to_string(),
            errors: errors.collect(),
        }
    }
}

fn part(view: &View, column: usize, ty: Type) -> Option<ColumnRole> {
    if let Some(table) = view.table() {
        return table.key.contains(&column).then_some(ColumnRole::Key);
    }
    let output = view.outputs.get(column)?;
    // The sum of a NUMERIC without a precision is put together from several aggregates.
    let source = match ty {
        Type::Numeric => output
            .columns()
            .into_iter()
            .min()
            .filter(|it| *it >= view.group_keys),
        _ => None,
    };
    let source = source.or(output.as_column())?;
    match view.shape {
        Shape::Grouped if source < view.group_keys => Some(ColumnRole::Key),
        Shape::Grouped if ty.is_number() => Some(ColumnRole::Measure),
        _ => None,
    }
}
