//! What an operator can see of a running cluster: the rows of the system tables.
//!
//! These come from heartbeats, so they are a fraction of a second old and belong to no version.

use serde::{Deserialize, Serialize};
use skewproof_hypercube::HeavyHitter;

use crate::Version;

/// The cluster as its leading coordinator sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Every node that has been heard from lately.
    pub nodes: Vec<NodeStatus>,
    /// One entry for each worker and view.
    pub workers: Vec<WorkerStatus>,
    /// Recent and running changes of plan or placement, oldest first.
    pub migrations: Vec<Migration>,
    /// One entry for each view that has a plan.
    pub plans: Vec<PlanStatus>,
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
    /// `up`, `joining`, `standby`, `draining`, `drained`, `cut off` or `silent`.
    pub state: String,
    /// CPU time used since the process started.
    pub cpu_seconds: f64,
    /// Resident memory that it shares with no other process.
    pub memory_bytes: u64,
    /// A worker's last applied version; for other roles, the last that they have heard of.
    pub version: Version,
    /// What a gateway has taken in.
    pub admission: Option<Admission>,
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
    /// Memory held by the view's cells.
    pub state_bytes: u64,
    /// Cells held, including those being built and those kept for old versions.
    pub cells: u64,
}

/// One move of state: a change of plan, a change of placement, or a recovery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// The view's name.
    pub view: String,
    /// Microseconds since the Unix epoch.
    pub started_at: i64,
    /// When the new cells took over or were given up; `None` while it runs.
    pub finished_at: Option<i64>,
    /// State that crossed from one node to another.
    pub bytes: u64,
    /// Why it was started, and why it was given up if it was.
    pub reason: String,
}

/// A view's plan in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanStatus {
    /// The view's name.
    pub view: String,
    /// The plan in words: variables, shares, hot values and expected copies.
    pub explanation: Vec<String>,
    /// The values that it spreads.
    pub heavy_hitters: Vec<HeavyHitter>,
}
