//! The whole cluster in Prometheus's text format.
//!
//! Labels name nodes and views, and never data, so the number of series follows the cluster's size.
//! A name that ends in `_total` is a counter, and any other is a gauge.

use std::collections::BTreeMap;

use skewproof_cluster::{Admission, Migration, NodeStatus, ViewVitals, WorkerStatus};

use super::observer::Observation;

pub const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// A name, its help, and how to read it from a `T` that has it.
type Metric<T> = (
    &'static str,
    &'static str,
    fn(&Observation, &T) -> Option<f64>,
);

#[rustfmt::skip]
const CLUSTER: &[Metric<()>] = &[
    ("ready", "Whether the cluster takes input and answers for every view.",
        |seen, ()| Some(seen.vitals.trouble.is_none().into())),
    ("coordinator_up", "Whether the leading coordinator answered. If not, most series are absent.",
        |seen, ()| Some(seen.coordinated.into())),
    ("staleness_seconds", "How old a saved record can be and still be unapplied by some worker.",
        |seen, ()| Some(seen.staleness_seconds())),
    ("version", "The newest version.",
        |seen, ()| Some(seen.vitals.version as f64)),
    ("version_age_seconds", "The time since the newest version was logged.",
        |seen, ()| Some(seen.vitals.version_age_seconds)),
    ("applied_version", "The newest version that every worker has applied.",
        |seen, ()| Some(seen.vitals.applied_version as f64)),
    ("checkpoint_version", "The version of the newest checkpoint.",
        |seen, ()| Some(seen.vitals.checkpoint_version as f64)),
];

#[rustfmt::skip]
const VIEW: &[Metric<ViewVitals>] = &[
    ("view_cells", "The cells of the view's grid; 0 until it has been backfilled.",
        |_, view| Some(view.grid.as_ref().map_or(0, |grid| grid.workers.len()) as f64)),
    ("view_lost_cells", "Cells whose worker is gone. The view cannot be read while there are any.",
        |_, view| Some(view.grid.as_ref()?.workers.iter().filter(|at| at.is_none()).count() as f64)),
    ("view_hot_keys", "Values that are hot and that the plan spreads.",
        |seen, view| Some(seen.plan(&view.view.name)?.heavy_hitters.len() as f64)),
    ("view_migration_start_time_seconds", "When the latest migration began, or 0.",
        |seen, view| latest_migration(seen, view, |latest| latest.started_at as f64 / 1e6)),
    ("view_migrating", "Whether the latest migration is still running.",
        |seen, view| latest_migration(seen, view, |latest| latest.finished_at.is_none().into())),
];

#[rustfmt::skip]
const NODE: &[Metric<NodeStatus>] = &[
    ("node_up", "0 if the node is silent or cut off. A silent node is forgotten after 30 s.",
        |_, node| Some((!matches!(&*node.state, "silent" | "cut off")).into())),
    ("node_cpu_seconds_total", "CPU time used by the node.",
        |_, node| Some(node.cpu_seconds)),
    ("node_memory_bytes", "Resident memory that the node shares with no other process.",
        |_, node| Some(node.memory_bytes as f64)),
];

#[rustfmt::skip]
const GATEWAY: &[Metric<Admission>] = &[
    ("ingest_saved_records_total", "Records acknowledged, duplicates included.",
        |_, gateway| Some(gateway.saved as f64)),
    ("ingest_refused_records_total", "Records refused because the cluster was behind or short of room.",
        |_, gateway| Some(gateway.refused as f64)),
    ("ingest_unconfirmed_records_total", "Records that the log did not confirm.",
        |_, gateway| Some(gateway.unconfirmed as f64)),
    ("ingest_lag_seconds", "The age of the gateway's oldest saved record that some worker lacks.",
        |_, gateway| Some(gateway.lag_seconds)),
];

#[rustfmt::skip]
const WORKER: &[Metric<WorkerStatus>] = &[
    ("worker_records_total", "Combined records delivered to the worker, copies included.",
        |_, work| Some(work.records_received as f64)),
    ("worker_received_bytes_total", "Bytes of records and of migrated state delivered to the worker.",
        |_, work| Some(work.bytes_received as f64)),
    ("worker_busy_seconds_total", "Time spent applying records and answering reads.",
        |_, work| Some(work.busy_seconds)),
    ("worker_state_bytes", "Memory held by the view's cells on the worker.",
        |_, work| Some(work.state_bytes as f64)),
];

fn latest_migration(
    seen: &Observation,
    view: &ViewVitals,
    read: fn(&Migration) -> f64,
) -> Option<f64> {
    let latest = seen.migrations(&view.view.name).next();
    seen.coordinated.then(|| latest.map_or(0.0, read))
}

pub fn render(seen: &Observation) -> String {
    let Observation { vitals, status, .. } = seen;
    let views = vitals
        .views
        .iter()
        .map(|view| (labels(&[("view", &view.view.name)]), view));
    let nodes = status
        .nodes
        .iter()
        .map(|node| (labels(&[("node", &node.node), ("role", &node.role)]), node));
    let gateways = status
        .nodes
        .iter()
        .filter_map(|node| Some((labels(&[("node", &node.node)]), node.admission.as_ref()?)));
    let workers = status.workers.iter().map(|work| {
        (
            labels(&[("node", &work.worker), ("view", &work.view)]),
            work,
        )
    });
    [
        families(seen, CLUSTER, [(String::new(), &())]),
        families(seen, VIEW, views),
        families(seen, NODE, nodes),
        families(seen, GATEWAY, gateways),
        families(seen, WORKER, workers),
    ]
    .concat()
}

fn families<'a, T: 'a>(
    seen: &Observation,
    metrics: &[Metric<T>],
    subjects: impl IntoIterator<Item = (String, &'a T)>,
) -> String {
    // Two runs of one node can be listed for a moment, and a series may appear only once.
    let subjects = BTreeMap::from_iter(subjects);
    let mut text = String::new();
    for (name, help, read) in metrics {
        let kind = if name.ends_with("_total") {
            "counter"
        } else {
            "gauge"
        };
        text += &format!("# HELP skewproof_{name} {help}\n# TYPE skewproof_{name} {kind}\n");
        for (labels, subject) in &subjects {
            if let Some(value) = read(seen, subject) {
                text += &format!("skewproof_{name}{labels} {value}\n");
            }
        }
    }
    text
}

fn labels(pairs: &[(&str, &str)]) -> String {
    let label = |(name, value): &(&str, &str)| {
        let value = value
            .replace('\\', r"\\")
            .replace('"', "\\\"")
            .replace('\n', r"\n");
        format!("{name}=\"{value}\"")
    };
    format!("{{{}}}", Vec::from_iter(pairs.iter().map(label)).join(","))
}
