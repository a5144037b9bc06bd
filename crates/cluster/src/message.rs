//! Everything that one node says to another.
//!
//! Any message may be lost or repeated, so each is either safe to apply twice or carries a number
//! by which the receiver drops the repeat.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_hypercube::Traffic;
use skewproof_input::Progress;

use crate::checkpoint::Saved;
use crate::control::{CellId, GridId, Hold, Layout, Patch, Position, Round, ViewId, WorkerId};
use crate::node::{Address, ClusterId, Node};
use crate::{Admission, Status, Usage, Version, wire};

/// A message and its sender.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    /// `None` until the sender has read its log or, for a worker, been invited.
    pub cluster: Option<ClusterId>,
    pub from: Address,
    pub body: Body,
}

/// The message that tells a coordinator that a connection was closed after carrying `last`.
pub fn hangup(last: &[u8]) -> Option<Bytes> {
    Some(wire::encode(&Envelope {
        body: Body::Notice(Notice::Hangup),
        ..wire::decode(last).ok()?
    }))
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Notice(Notice),
    Call(u64, Call),
    Reply(u64, Reply),
    /// The caller is still waiting. If this call is not in hand, it or its reply was lost.
    Inquiry(u64),
}

/// A message that needs no answer.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    /// Any node to every coordinator.
    Heartbeat(Box<Heartbeat>),
    /// A coordinator's machine to it, in the sender's name: the sender has closed its connection.
    Hangup,
    /// Coordinator to the worker with this incarnation, whose heartbeat named no cluster or another.
    Invitation(u64),
    /// Router to coordinators: how far it has read its input partitions, and any traffic that it has
    /// sampled. They travel together, so that a view's first records are heard of before they can be cut.
    Positions(Vec<(u32, Position)>, Vec<(ViewId, Traffic)>),
    /// Coordinator to worker.
    Layout(Arc<Layout>),
    /// Coordinator to a worker that was sent the layout before.
    Patch(Patch),
    /// Router to worker and back, so that a router that has lost the workers knows it.
    Probe,
    /// Router to worker.
    Frame(Frame),
    /// Worker to router: a frame is overdue, so say which you have sent. Each asking has a number.
    Overdue { asking: u64 },
    /// Router to worker, behind those frames: the last version sent for each of its partitions.
    Sent {
        asking: u64,
        lanes: Vec<(u32, Version)>,
    },
    /// Worker to router: send again my frames after this version.
    Resend { worker: WorkerId, after: Version },
}

/// A message that is answered with a [`Reply`].
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// Gateway to worker: answer these at `version`, once it has been applied.
    Read {
        version: Version,
        /// Names the cache that cells keep for this reader.
        reader: u64,
        requests: Vec<(CellId, skewproof_serve::Request)>,
    },
    /// A source of history to a new cell's worker.
    Load(Load),
    /// Worker to router: append this to a checkpoint partition.
    Store { partition: u32, bytes: Bytes },
    /// Gateway to router: which records of this partition `version` holds. The answer may leave out
    /// the producers that stand as they did at `since`.
    Producers {
        version: Version,
        partition: u32,
        since: Option<Version>,
    },
    /// Gateway to the leading coordinator.
    Status,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Read(Vec<skewproof_serve::Response>),
    Loaded,
    Stored { offset: u64 },
    Producers(Vec<Progress>),
    Status(Status),
    Refused(String),
}

/// One router's records for one worker in one version.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    pub worker: WorkerId,
    pub version: Version,
    /// The layout that routed it. Under an older one, a missing section could mean a cell that has
    /// since been dropped, and not an empty one; so a worker waits until its own is as new.
    pub epoch: u64,
    pub hold: Hold,
    pub round: Option<Round>,
    /// The input partitions that it covers, each with all its sections for this worker.
    pub lanes: Vec<(u32, Vec<Section>)>,
}

/// Encoded [`Inputs`](skewproof_join::Inputs) for one cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct Section {
    pub cell: CellId,
    /// Set if the rows are not the cell's yet, but will be under this plan.
    pub amendment: Option<GridId>,
    pub alias: usize,
    pub rows: Bytes,
}

/// A piece of a cell's history. A source sends a cell one at a time, numbered from 0.
#[derive(Clone, Serialize, Deserialize)]
pub struct Load {
    pub cell: CellId,
    /// As in a [`Section`].
    pub amendment: Option<GridId>,
    pub source: usize,
    pub number: u64,
    /// Encoded inputs, each with its alias.
    pub pieces: Vec<(usize, Bytes)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: Node,
    /// Rises with each heartbeat, so that an overtaken one is ignored.
    pub beat: u64,
    pub usage: Usage,
    pub report: Report,
}

/// What a node has done. Each role fills in the parts that concern it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// A worker's last applied version; for other roles, the last cut that they have read.
    pub version: Version,
    /// Whether `version` is held back by work in hand and not by missing messages.
    pub busy: bool,
    /// Whether no worker has answered a router's probes for a while.
    pub deaf: bool,
    /// The membership that a worker's `version` belongs to.
    pub member: Option<WorkerId>,
    /// The newest layout that a worker has.
    pub epoch: u64,
    /// The versions that a gateway may still read.
    pub hold: Option<Hold>,
    /// What a node that follows the control log has found there.
    pub testimony: Option<Testimony>,
    /// Why the cluster should take no more input for now.
    pub strain: Option<String>,
    pub sources: Vec<SourceReport>,
    /// Parts of the latest checkpoint round that are in the log.
    pub saved: Vec<Saved>,
    pub views: Vec<ViewWork>,
    pub admission: Option<Admission>,
}

impl Report {
    /// Drops the news of builds that have ended.
    pub fn forget_ended_builds(&mut self, layout: &Layout) {
        self.sources.retain(|it| layout.is_building(it.grid));
    }
}

/// A node's word that the control log holds all that it remembers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Testimony {
    /// The checksum of the claims and decisions that it has read.
    pub chain: u32,
    /// Whether it was running when the last of them was made.
    pub is_first_hand: bool,
}

/// The end of one source's work for a build.
#[derive(Clone, Serialize, Deserialize)]
pub struct SourceReport {
    pub grid: GridId,
    pub source: usize,
    pub outcome: Outcome,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    /// Every piece has been applied by its cell. `bytes` of them left the node.
    Delivered { bytes: u64 },
    /// The checkpoint at this version cannot be read.
    Damaged { checkpoint: Version, why: String },
    /// The input that the view needs has been trimmed, so no build can succeed.
    Impossible(String),
    /// Something else went wrong; a new build may succeed.
    Failed(String),
}

/// A worker's counters for one view, since the worker started.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ViewWork {
    pub view: ViewId,
    pub records: u64,
    pub bytes: u64,
    /// Time spent applying frames: the part of the load that a plan can spread.
    pub apply_seconds: f64,
    pub read_seconds: f64,
    pub state_bytes: u64,
    pub stored_rows: u64,
    pub cells: u64,
    /// The newest amendment that is waiting here, and about how long it would take to add.
    pub amendment: Option<(GridId, Duration)>,
}
