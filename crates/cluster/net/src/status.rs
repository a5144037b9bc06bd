//! What an operator can see of a running cluster: the rows of the system tables.
//!
//! These come from heartbeats, so they are a fraction of a second old and belong to no version.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skewproof_control::{Migration, Version, ViewId};
use skewproof_hypercube::HeavyHitter;
use skewproof_input::Meter;
use skewproof_log::Damage;

/// The cluster as its leading coordinator sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Every node that has been heard from lately.
    pub nodes: Vec<NodeStatus>,
    /// The others that were heard from in the last day, unless they were drained.
    pub gone: Vec<GoneNode>,
    /// One entry for each worker and view.
    pub workers: Vec<WorkerStatus>,
    /// One entry for each view, by its id.
    pub views: BTreeMap<ViewId, ViewStatus>,
    /// Recent and running changes of plan or placement, oldest first.
    pub migrations: Vec<Migration>,
    /// One entry for each view that has a plan.
    pub plans: Vec<PlanStatus>,
    /// The damaged copies of the log that any node has met.
    pub damage: Vec<Damage>,
    /// One entry for the duplicate filters, and one for each view.
    pub checkpoints: Vec<CheckpointStatus>,
}

/// A node that has long been silent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GoneNode {
    /// Its name.
    pub node: String,
    /// The time since it was heard.
    pub seconds: f64,
}

/// The newest checkpoint of a view, or of the input partitions' duplicate filters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointStatus {
    /// The view's name, or `None` for the duplicate filters.
    pub view: Option<String>,
    /// Its version, and that version's time in microseconds since the Unix epoch, if there is one.
    pub saved: Option<(Version, i64)>,
    /// Its compressed size, without parity.
    pub bytes: u64,
    /// What has gone wrong with the last attempt, or with the store.
    pub error: Option<String>,
}

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's name.
    pub node: String,
    /// `worker`, `router`, `gateway` or `coordinator`.
    pub role: String,
    /// Where other nodes reach it.
    pub address: String,
    /// `up`, `joining`, `standby`, `draining`, `drained`, `slow`, `cut off` or `silent`.
    pub state: String,
    /// The time since it took the place of an earlier node of its name, if that was in the last day.
    pub seconds_since_restart: Option<f64>,
    /// CPU time used since the process started.
    pub cpu_seconds: f64,
    /// Resident memory that it shares with no other process.
    pub memory_bytes: u64,
    /// A worker's last applied version; for other roles, the last that they have heard of.
    pub version: Version,
    /// How many damaged objects of checkpoints it has repaired.
    pub checkpoint_repairs: u64,
    /// What a gateway has taken in.
    pub admission: Option<Admission>,
    /// The age in seconds of the results that a gateway's subscribers have, for its stalest views.
    pub subscribers_staleness: BTreeMap<ViewId, f64>,
    /// What a gateway has to say about streams, by their ids. A silent gateway says nothing.
    pub streams: BTreeMap<u64, StreamReport>,
}

/// What only one gateway knows about a stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamReport {
    /// HTTP requests that it has rejected as malformed since it started.
    pub rejected_requests: Meter,
    /// Its progress in copying its share of the stream's Kafka topic, once that is known.
    pub copying: Option<Copying>,
    /// The rough times of the samples that it has lately taken in too late for a rate, each with the running time
    /// at which it last did. Both are in milliseconds.
    pub late_samples: BTreeMap<i64, i64>,
}

/// One gateway's progress with its share of a topic, or why it can make none.
pub type Copying = Result<CopyProgress, String>;

/// How far one gateway has copied its share of a topic.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyProgress {
    /// The partitions in its share.
    pub partitions: u32,
    /// The partitions of the whole topic.
    pub all_partitions: u32,
    /// The offsets in its share that it has yet to save.
    pub lag: u64,
    /// Whether some of those were already in the topic a few seconds ago.
    pub is_behind: bool,
}

/// One gateway's ingest. Counters run from its start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Admission {
    /// Records acknowledged, duplicates included.
    pub saved: u64,
    /// Records refused because of overload.
    pub refused: u64,
    /// Records that the log did not confirm.
    pub unconfirmed: u64,
    /// The age of its oldest saved record that not every worker is known to have applied.
    pub lag_seconds: f64,
    /// Whether its last append failed because the log had no room.
    pub is_log_full: bool,
}

/// One view's progress and costs, over the whole cluster.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ViewStatus {
    /// The newest version that all its cells have applied, if it can be read.
    pub version: Option<Version>,
    /// How long the next version has been waiting, or the time since the view was detached.
    pub lag_seconds: f64,
    /// The memory that its cells hold.
    pub state_bytes: u64,
    /// The time that the running workers and routers have spent on it.
    pub cpu_seconds: f64,
    /// The input that is kept for it, while it is suspended or behind.
    pub held_input_bytes: u64,
    /// The most that may be.
    pub held_input_limit_bytes: u64,
}

/// One worker's part in one view. Counters run from the worker's start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// The worker's name.
    pub worker: String,
    /// The view's name.
    pub view: String,
    /// Records and combined records that routers delivered, copies included.
    pub records_received: u64,
    /// Their size on the wire, plus that of state that came from other nodes.
    pub bytes_received: u64,
    /// Time spent applying records and answering reads.
    pub busy_seconds: f64,
    /// The rows that the view's cells store.
    pub stored_rows: u64,
    /// Memory held by the view's cells.
    pub state_bytes: u64,
    /// The size of their segments.
    pub frozen_bytes: u64,
    /// How many steps of the view's range those cells have taken ahead of time.
    pub prepared_steps: u64,
    /// Cells held, including those being built and those kept for old versions.
    pub cells: u64,
}

/// A view's plan in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanStatus {
    /// The view's name.
    pub view: String,
    /// The plan in words: variables, shares, hot values and expected copies.
    pub explanation: Vec<String>,
    /// The hot values that the plan splits over several cells.
    pub heavy_hitters: Vec<HeavyHitter>,
}
