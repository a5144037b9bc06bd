//! The JSON of `GET /v1/status`: all that the console draws, except the views' rows.

use serde::Serialize;
use skewproof_cluster::{Migration, NodeStatus, ViewVitals, WorkerStatus};
use skewproof_query::{Shape, Type, View};

use super::observer::Observation;

const HOT_KEYS_SHOWN: usize = 6;
const MIGRATIONS_SHOWN: usize = 16;

#[derive(Serialize)]
pub struct Report<'a> {
    time: f64,
    version: u64,
    version_age_seconds: f64,
    applied_version: u64,
    staleness_seconds: f64,
    trouble: Option<&'a str>,
    coordinated: bool,
    nodes: &'a [NodeStatus],
    workers: &'a [WorkerStatus],
    views: Vec<ViewReport<'a>>,
}

#[derive(Serialize)]
struct ViewReport<'a> {
    id: u64,
    name: &'a str,
    columns: Vec<ColumnReport<'a>>,
    axes: &'a [(String, usize)],
    /// The worker of each cell. There are none while the view is being backfilled.
    cells: Vec<Option<&'a str>>,
    hot_key_count: usize,
    /// The hottest few.
    hot_keys: Vec<HotKey<'a>>,
    migrations: Vec<&'a Migration>,
}

#[derive(Serialize)]
struct ColumnReport<'a> {
    name: &'a str,
    part: Option<Part>,
}

/// What a column is good for in a dashboard. Workers can slice by keys and rank by measures.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Part {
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

impl<'a> Report<'a> {
    pub fn new(seen: &'a Observation) -> Self {
        let Observation { vitals, status, .. } = seen;
        Self {
            time: seen.time,
            version: vitals.version,
            version_age_seconds: vitals.version_age_seconds,
            applied_version: vitals.applied_version,
            staleness_seconds: seen.staleness_seconds(),
            trouble: vitals.trouble.as_deref(),
            coordinated: seen.coordinated,
            nodes: &status.nodes,
            workers: &status.workers,
            views: vitals
                .views
                .iter()
                .map(|view| ViewReport::new(seen, view))
                .collect(),
        }
    }
}

impl<'a> ViewReport<'a> {
    fn new(seen: &'a Observation, ViewVitals { view, grid }: &'a ViewVitals) -> Self {
        let hitters = seen
            .plan(&view.name)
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
            });
        let workers = grid.iter().flat_map(|grid| &grid.workers);
        Self {
            id: view.id,
            name: &view.name,
            columns: columns.collect(),
            axes: grid.as_ref().map_or(&[], |grid| &grid.axes),
            cells: workers.map(Option::as_deref).collect(),
            hot_key_count: hitters.len(),
            hot_keys: hot_keys.collect(),
            migrations: seen.migrations(&view.name).take(MIGRATIONS_SHOWN).collect(),
        }
    }
}

fn part(view: &View, column: usize, ty: Type) -> Option<Part> {
    let source = view.outputs.get(column)?.as_column()?;

    match view.shape {
        Shape::Grouped if source < view.group_keys => Some(Part::Key),
        Shape::Grouped if ty.is_number() => Some(Part::Measure),
        _ => None,
    }
}
