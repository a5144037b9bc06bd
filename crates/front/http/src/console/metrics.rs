//! The whole cluster in Prometheus's text format.
//!
//! Labels name nodes, streams and views, and never data, so the number of series follows the cluster's size.
//! A name that ends in `_total` is a counter, and any other is a gauge.

use std::collections::BTreeMap;

use skewproof_control::{Migration, ViewState};
use skewproof_gateway::{SinkProgress, SourceState, StreamHealth, ViewSummary};
use skewproof_input::Meter;
use skewproof_net::{Admission, CheckpointStatus, NodeStatus, WorkerStatus};
use skewproof_query::{OnError, Sink};

use super::connections::LongRunning;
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
        |seen, ()| Some(seen.summary.trouble.is_none().into())),
    ("coordinator_up", "Whether the leading coordinator answered. If not, most series are absent.",
        |seen, ()| Some(seen.coordinated.into())),
    ("staleness_seconds", "How old a saved record can be and still be missing from a view, or from its subscribers' results.",
        |seen, ()| Some(seen.staleness_seconds())),
    ("version", "The newest version.",
        |seen, ()| Some(seen.summary.version as f64)),
    ("version_age_seconds", "The time since the newest version was logged.",
        |seen, ()| Some(seen.summary.version_age_seconds)),
    ("applied_version", "The newest version that is applied, apart from views that have been left behind.",
        |seen, ()| Some(seen.summary.applied_version as f64)),
    ("checkpoint_version", "The version of the newest checkpoint.",
        |seen, ()| Some(seen.summary.checkpoint_version as f64)),
    ("checkpoint_failing", "Whether any checkpoint has failed, or their store is slow or down.",
        |seen, ()| seen.coordinated.then(|| seen.status.checkpoints.iter().any(|it| it.error.is_some()).into())),
];

#[rustfmt::skip]
const DAMAGE: &[Metric<f64>] = &[
    ("log_damage", "1 for a damaged copy that is read from another, 2 if no good copy can be reached, and 0 if there is none.",
        |_, severity| Some(*severity)),
];

#[rustfmt::skip]
const CONNECTION: &[Metric<f64>] = &[
    ("connection_seconds", "The age of each of the longest SQL statements and transactions, and 0 if there are none.",
        |_, seconds| Some(*seconds)),
];

#[rustfmt::skip]
const VIEW: &[Metric<ViewSummary>] = &[
    ("view_cells", "The cells of the view's grid; 0 until it has been backfilled.",
        |_, view| Some(view.grid.as_ref().map_or(0, |grid| grid.workers.len()) as f64)),
    ("view_lost_cells", "Cells whose worker is gone. The view cannot be read while there are any.",
        |_, view| Some(view.grid.as_ref()?.workers.iter().filter(|at| at.is_none()).count() as f64)),
    ("view_lagging", "Whether the view is far behind, or is recovering lost cells.",
        |_, view| Some((view.state == ViewState::Lagging).into())),
    ("view_suspended", "Whether the view is suspended. It cannot be read until it has been built again.",
        |_, view| Some((view.state == ViewState::Suspended).into())),
    ("view_held_input_bytes", "Input that is kept for the view while it is suspended or behind.",
        |seen, view| Some(seen.view(view)?.held_input_bytes as f64)),
    ("view_held_input_limit_bytes", "At this much, the view's streams are refused, or it lets go.",
        |seen, view| Some(seen.view(view)?.held_input_limit_bytes as f64)),
    ("view_lag_seconds", "How long the view's next version has been waiting for it.",
        |seen, view| Some(seen.view(view)?.lag_seconds)),
    ("view_subscribers_staleness_seconds", "The age of the oldest results that the view's subscribers have, or 0 if there are none.",
        |seen, view| seen.coordinated.then(|| seen.subscribers_staleness_seconds(view))),
    ("view_cpu_seconds_total", "Time that the running workers and routers have spent on the view.",
        |seen, view| Some(seen.view(view)?.cpu_seconds)),
    ("view_state_bytes", "Memory held by the view's cells on all workers.",
        |seen, view| Some(seen.view(view)?.state_bytes as f64)),
    ("view_errors", "Records, combinations and groups on which an expression of the view fails.",
        |seen, view| Some(errors(seen, view))),
    ("view_skips_errors", "1 if the view leaves those out, and 0 if the reads that need them fail.",
        |_, view| Some((view.options.on_error == OnError::Skip).into())),
    ("view_hot_keys", "Values that are hot and that the plan spreads.",
        |seen, view| Some(seen.plan(&view.provider.name)?.heavy_hitters.len() as f64)),
    ("view_migration_start_time_seconds", "When the latest migration began, or 0.",
        |seen, view| latest_migration(seen, view, |latest| latest.started_at as f64 / 1e6)),
    ("view_checkpoint_version", "The version of the view's newest checkpoint, or 0.",
        |seen, view| Some(checkpoint(seen, view)?.saved.map_or(0, |(version, _)| version) as f64)),
    ("view_checkpoint_bytes", "The compressed size of that checkpoint, without parity.",
        |seen, view| Some(checkpoint(seen, view)?.bytes as f64)),
    ("view_checkpoint_failing", "Whether the view's last checkpoint failed, or the store is slow or down.",
        |seen, view| Some(checkpoint(seen, view)?.error.is_some().into())),
    ("view_migrating", "Whether the latest migration is still running.",
        |seen, view| latest_migration(seen, view, |latest| latest.finished_at.is_none().into())),
];

#[rustfmt::skip]
const STREAM: &[Metric<StreamHealth>] = &[
    ("stream_records_total", "Records that the stream has taken in, without duplicates.",
        |_, stream| Some(stream.records? as f64)),
    ("stream_records_per_second", "Their rate over the last ten seconds.",
        |_, stream| stream.records_per_second),
    ("stream_last_record_age_seconds", "The time since the stream's last record was saved.",
        |_, stream| stream.last_record_age_seconds),
    ("stream_duplicates_total", "Records discarded because their producer had used their numbers before.",
        |_, stream| Some(stream.duplicates? as f64)),
    ("stream_rejects_total", "Messages of the stream's topic that were set aside as bad records.",
        |_, stream| Some(stream.rejects? as f64)),
    ("stream_source_up", "0 if the stream has a topic and not all of it is being copied.",
        |_, stream| Some((!source_is(stream, &[SourceState::Failing, SourceState::Unknown])).into())),
    ("stream_source_behind", "Whether messages have been waiting in the stream's topic for some seconds.",
        |_, stream| Some(source_is(stream, &[SourceState::Behind]).into())),
    ("stream_source_lag_records", "Offsets of the stream's topic that are yet to be copied; 0 without a topic.",
        |_, stream| Some(stream.source.as_ref().map_or(Some(0), |source| source.lag)? as f64)),
];

#[rustfmt::skip]
const GATEWAY_STREAM: &[Metric<u64>] = &[
    ("stream_rejected_requests_total", "HTTP requests for the stream that the gateway rejected as malformed.",
        |_, count| Some(*count as f64)),
];

#[rustfmt::skip]
const NODE: &[Metric<NodeStatus>] = &[
    ("node_up", "0 if the node is silent or cut off. A silent node is forgotten after 30 s.",
        |_, node| Some((!matches!(&*node.state, "silent" | "cut off")).into())),
    ("node_cpu_seconds_total", "CPU time used by the node.",
        |_, node| Some(node.cpu_seconds)),
    ("node_memory_bytes", "Resident memory that the node shares with no other process.",
        |_, node| Some(node.memory_bytes as f64)),
    ("node_checkpoint_repairs_total", "Damaged or missing checkpoint objects that the node has repaired.",
        |_, node| Some(node.checkpoint_repairs as f64)),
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
    ("worker_frozen_bytes", "Size of the segments that hold the view's frozen rows on the worker.",
        |_, work| Some(work.frozen_bytes as f64)),
    ("worker_prepared_steps_total", "Steps of the view's range that its cells on the worker took ahead of time.",
        |_, work| Some(work.prepared_steps as f64)),
];

fn checkpoint<'a>(seen: &'a Observation, view: &ViewSummary) -> Option<&'a CheckpointStatus> {
    let mut all = seen.status.checkpoints.iter();
    all.find(|it| it.view.as_ref() == Some(&view.provider.name))
}

fn source_is(stream: &StreamHealth, states: &[SourceState]) -> bool {
    (stream.source.as_ref()).is_some_and(|source| states.contains(&source.state))
}

fn errors(seen: &Observation, view: &ViewSummary) -> f64 {
    let errors = seen.errors.get(&view.view.id).into_iter().flatten();
    errors.fold(0.0, |sum, (_, failures)| sum + failures.count as f64)
}

fn latest_migration(
    seen: &Observation,
    view: &ViewSummary,
    read: fn(&Migration) -> f64,
) -> Option<f64> {
    let latest = seen.migrations(&view.provider.name).next();
    seen.coordinated.then(|| latest.map_or(0.0, read))
}

#[rustfmt::skip]
const SINK: &[Metric<Option<SinkProgress>>] = &[
    ("sink_up", "0 if the sink is failing, or nothing is known of it.",
        |_, sink| Some(sink.as_ref().is_some_and(|it| it.error.is_none()).into())),
    ("sink_backlog_changes", "Changes that the sink has yet to deliver.",
        |_, sink| Some(sink.as_ref()?.backlog as f64)),
    ("sink_gaps_total", "Times that the sink has told its receiver that versions were left out.",
        |_, sink| Some(sink.as_ref()?.gaps as f64)),
];

pub fn render(
    seen: &Observation,
    sinks: &[(std::sync::Arc<Sink>, Option<SinkProgress>)],
) -> String {
    let Observation {
        summary, status, ..
    } = seen;
    let views = summary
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
    let streams = (seen.streams.iter()).map(|it| (labels(&[("stream", &it.stream.name)]), it));
    // Series start at 0, so that Prometheus sees the first rejection as an increase.
    let mut rejections = Vec::new();
    for node in (status.nodes.iter()).filter(|node| node.role == "gateway" && node.state == "up") {
        for StreamHealth { stream, .. } in &seen.streams {
            let labels = labels(&[("node", &node.node), ("stream", &stream.name)]);
            let requests = node.streams.get(&stream.id).map(|it| &it.rejected_requests);
            rejections.push((labels, requests.map_or(0, Meter::total)));
        }
    }
    let rejections = (rejections.iter()).map(|(labels, count)| (labels.clone(), count));
    let damage = seen.damage();
    let damaged = damage.iter().map(|damage| {
        let (holder, partition) = (damage.holder(), damage.partition.to_string());
        let severity = if damage.has_good_copy { &1.0 } else { &2.0 };
        (
            labels(&[("holder", &holder), ("partition", &partition)]),
            severity,
        )
    });
    // A healthy cluster has the series too, so that its absence is never mistaken for health.
    let damage = damaged.chain(damage.is_empty().then(|| (String::new(), &0.0)));
    let idle = Some(SinkProgress::default());
    let none = sinks.is_empty().then(|| (String::new(), &idle));
    let sinks = sinks
        .iter()
        .map(|(it, progress)| (labels(&[("sink", &it.name)]), progress));
    [
        families(seen, CLUSTER, [(String::new(), &())]),
        families(seen, DAMAGE, damage),
        families(seen, CONNECTION, connection_ages(&seen.connections)),
        families(seen, VIEW, views),
        families(seen, STREAM, streams),
        families(seen, SINK, sinks.chain(none)),
        families(seen, GATEWAY_STREAM, rejections),
        families(seen, NODE, nodes),
        families(seen, GATEWAY, gateways),
        families(seen, WORKER, workers),
    ]
    .concat()
}

fn connection_ages(connections: &[LongRunning]) -> impl Iterator<Item = (String, &f64)> {
    let ages = connections.iter().map(|it| {
        let pid = it.pid.to_string();
        let (node, user) = (("node", &*it.gateway), ("user", &*it.user));
        (
            labels(&[node, user, ("pid", &pid), ("kind", it.kind)]),
            &it.seconds,
        )
    });
    ages.chain(connections.is_empty().then(|| (String::new(), &0.0)))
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

pub fn labels(pairs: &[(&str, &str)]) -> String {
    let label = |(name, value): &(&str, &str)| {
        let value = value
            .replace('\\', r"\\")
            .replace('"', "\\\"")
            .replace('\n', r"\n");
        format!("{name}=\"{value}\"")
    };
    format!("{{{}}}", Vec::from_iter(pairs.iter().map(label)).join(","))
}
