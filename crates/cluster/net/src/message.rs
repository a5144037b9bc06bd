//! All the messages that nodes exchange.
//!
//! Any message may be lost or repeated. Each one is therefore either safe to apply twice, or
//! carries a number by which the receiver drops a repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_control::{
    Address, CellId, CheckpointAttempt, ClusterId, Format, GridId, Hold, Layout, Node, Position,
    Saved, Subject, Version, ViewId, WorkerId,
};
use skewproof_hypercube::{StoredCell, Traffic};
use skewproof_input::{Progress, Tally};

use crate::{
    Activity, Admission, LinkTest, Patch, Signal, SilentPeer, Status, StreamReport, Usage,
};

/// What every process reads, whichever [version](crate::versions) is active.
pub(crate) const MESSAGES: Format = Format(crate::versions::OLDEST);

/// A message and its sender.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    /// `None` until the sender has read its log or, for a worker, been invited.
    pub cluster: Option<ClusterId>,
    pub from: Address,
    pub body: Body,
}

/// Makes a [`Notice::Hangup`] in the name of the node that sent `last`, the final message on a
/// connection that has closed.
pub fn hangup(last: &[u8]) -> Option<Bytes> {
    Some(MESSAGES.encode(&Envelope {
        body: Body::Notice(Notice::Hangup),
        ..crate::versions::decode(last).ok()?
    }))
}

/// Makes a [`Body::Pong`] in the name of the node that is sending the message which starts with `head`.
pub(crate) fn sign_of_life(head: &[u8]) -> Option<Bytes> {
    let head = crate::parcel::label(head).map_or(head, |(_, message)| message);
    let (cluster, from) = crate::versions::decode_head(head).ok()?;
    Some(MESSAGES.encode(&Envelope {
        cluster,
        from,
        body: Body::Pong,
    }))
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Notice(Notice),
    Call(u64, Call),
    Reply(u64, Reply),
    /// The caller is still waiting for this call. If the callee does not have it, then the call or
    /// its reply was lost.
    Inquiry(u64),
    /// The caller has stopped waiting, so this call need not be answered.
    Cancel(u64),
    /// The sender is waiting to hear from the receiver, whose endpoint answers with a pong.
    Ping,
    Pong,
    /// Each thread finds a call, with its number, in its part of the parcel.
    JointCall,
    /// The replies to several of those.
    Replies(Vec<(u64, Reply)>),
}

/// A message that needs no answer.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    /// Any process to every coordinator: one for each of its nodes.
    Heartbeats(Vec<Heartbeat>),
    /// Made by a coordinator's own transport, in the name of a node that has closed its connection.
    Hangup,
    /// Coordinator to worker: join my cluster. It answers a heartbeat that named no cluster or a
    /// different one, and carries that worker's incarnation. To a worker of its own cluster, it
    /// shows that the coordinator hears it.
    Invitation(u64),
    /// Router to coordinators: how far it has read its input partitions, which streams have records in
    /// what no version of it holds yet, and any traffic that it has sampled.
    Positions(
        Vec<(u32, Position)>,
        Vec<LastRecords>,
        Vec<(ViewId, Traffic)>,
    ),
    /// Router to leader: stages of entering commits, each with a prefix of its partition in which it has ended.
    Entered(Vec<(skewproof_control::StageId, Position)>),
    /// Coordinator to worker: the whole layout.
    Layout(Arc<Layout>),
    /// Coordinator to worker: the difference from the previous layout.
    Patch(Patch),
    /// Router to worker, which echoes it. A router that gets no echo knows that it is cut off from
    /// the workers.
    Probe,
    /// Router to worker: the rows of one version.
    Frame(Frame),
    /// Router to worker: the rows that one view gets from other views in one version.
    Derived(DerivedFrame),
    /// Worker to router: send again my derived frames for this view, from this version on.
    ResendDerived {
        /// The membership for which the frames were made.
        worker: WorkerId,
        /// The view that waits for them.
        view: ViewId,
        /// The first version that lacks one of the router's slices.
        version: Version,
    },
    /// Worker to router: a frame is overdue, so tell me which ones you have sent.
    AskSent {
        /// A number that increases with each such request from this worker.
        request_id: u64,
    },
    /// Router to worker: the answer to [`Notice::AskSent`]. It follows the frames that it lists on
    /// the same connection.
    Sent {
        /// The number of the request that this answers.
        request_id: u64,
        /// Each of the router's partitions, with the last version that it has sent for it.
        partitions: Vec<(u32, Version)>,
    },
    /// Worker to router: send again my frames after this version.
    Resend {
        /// The membership for which the frames were made.
        worker: WorkerId,
        /// The last version that the worker has received.
        after: Version,
    },
    /// Coordinator to a node whose links are in doubt. Its endpoint deals with this.
    LinkTest(LinkTest),
    /// Worker to coordinators: a sample of the rows that a cell of this view stores.
    Stored(ViewId, CellId, StoredCell),
    /// Gateway to router: the errand with this number is no longer wanted.
    EndErrand(u64),
    /// Leader to routers: route these views' rows again, since some that were deferred are lost.
    RouteAgain {
        /// Each view, with the first version that it lacks.
        views: BTreeMap<ViewId, Version>,
        /// The last version to route.
        through: Version,
    },
    /// Leader to router: the partitions to read. It stands by for those that the layout does not give it.
    Reading(BTreeSet<u32>),
}

/// A message that is answered with a [`Reply`].
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// Gateway to worker: answer these at `version`, once it has been applied.
    Read {
        /// The version to read.
        version: Version,
        /// Identifies the reader. Cells keep a cache for each one.
        reader: u64,
        /// Each request, with the cell that must answer it.
        requests: Vec<(CellId, skewproof_serve::Request)>,
    },
    /// Router to worker: how a cell has changed, for a view that reads the cell's view.
    Changes(ChangesCall),
    /// A source of history to a new cell's worker.
    Load(Load),
    /// Router to worker: rows of this view that were left out of their frames.
    Deferred(Vec<ViewId>, Vec<DeferredRows>),
    /// Router to worker: a stride's rows for the views that are not prompt.
    Late(LateRows),
    /// Gateway to router: a question about the part of this input partition that `version` holds.
    Input {
        /// The version that the question is about.
        version: Version,
        /// The input partition.
        partition: u32,
        /// What the gateway wants to know.
        question: InputQuestion,
    },
    /// Gateway to the leading coordinator.
    Status,
    /// Gateway to gateway: list your SQL connections.
    Connections,
    /// Gateway to gateway: signal the SQL connection with this number.
    Signal(i32, Signal),
    /// Gateway to router: would a new view like this one be refused for want of trimmed input?
    Rebuildable {
        /// The view that is about to be dropped.
        view: ViewId,
        /// The call waits until the router has read this many entries of the control log.
        offset: u64,
    },
    /// Gateway to router: how many of a request's records were discarded as repeats?
    Duplicates {
        /// The input partition.
        partition: u32,
        /// The request is in the entry at this offset, or in an earlier one.
        offset: u64,
        /// Which request it is.
        request: skewproof_input::RequestId,
    },
    /// Gateway to router: about the replica that the gateway gives this number.
    Retrace(u64, crate::Retrace),
    /// Gateway to router: of the scan with this number, the page with that. The first call says what to scan.
    Records(u64, u64, Option<Box<crate::Scan>>),
    /// Any process to every coordinator, of which the leader answers: where does this node stand?
    Standing(Node),
    /// Gateway to router: would all these records be discarded as repeats? It is told how many, or else 0.
    Repeats {
        /// The input partition.
        partition: u32,
        /// The router must have read this many of its entries.
        read: u64,
        /// Their stream's id.
        stream: u64,
        /// Whose numbers they have.
        producer: skewproof_input::Producer,
        /// Those numbers.
        numbers: std::ops::Range<u64>,
    },
}

/// What a gateway can ask a router about the input in one version.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum InputQuestion {
    /// Which sequence numbers of each producer the version holds. The answer may leave out
    /// producers that have not changed since the version `since`.
    Producers {
        /// An earlier version whose answer the gateway still has.
        since: Option<Version>,
    },
    /// Each stream's counts.
    Tallies,
}

/// The answer to a [`Call`].
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// One response for each request of a [`Call::Read`], in the same order.
    Read(Vec<skewproof_serve::Response>),
    /// The answer to [`Call::Changes`].
    Changes(skewproof_derive::Response),
    /// The cell has applied the [`Load`], or the worker has taken the deferred rows, now or earlier.
    Loaded,
    /// The cell has applied only a part of what an earlier node sent for the [`Load`]'s source, so
    /// it can never be completed.
    PartlyLoaded,
    /// The answer to [`InputQuestion::Producers`].
    Producers(Vec<Progress>),
    /// The answer to [`InputQuestion::Tallies`], by stream id.
    Tallies(Vec<(u64, Tally)>),
    /// The answer to [`Call::Status`].
    Status(Status),
    /// The answer to [`Call::Connections`], in the order of their numbers.
    Connections(Vec<Activity>),
    /// The answer to [`Call::Signal`]: whether the connection was open.
    Signalled(bool),
    /// The call failed for this reason, and may be tried again.
    Refused(String),
    /// The answer to [`Call::Rebuildable`]: why a build would be refused, if it would.
    Rebuildable(Result<(), String>),
    /// The answer to [`Call::Duplicates`] or [`Call::Repeats`], or `None` if the router will never know.
    Duplicates(Option<u64>),
    /// The call failed for this reason, and would again.
    Impossible(String),
    /// The answer to [`Call::Records`].
    Records(Result<crate::ScanPage, skewproof_query::SqlError>),
    /// The answer to [`Call::Standing`].
    Standing(crate::Standing),
}

/// One router's rows for one worker in one version.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    /// The membership for which the frame was made. A worker ignores frames for an earlier one.
    pub worker: WorkerId,
    /// The version that the rows belong to.
    pub version: Version,
    /// The epoch of the layout that routed the frame. A worker does not apply the frame until its
    /// own layout is at least this new. With an older layout, it could lack a cell that the frame
    /// has rows for, or mistake a dropped cell for one that got no rows.
    pub epoch: u64,
    /// The version's time, copied from the cut.
    pub time_micros: i64,
    /// The versions that must stay readable, copied from the cut.
    pub hold: Hold,
    /// The checkpoint to save at this version, copied from the cut.
    pub checkpoint_attempt: Option<CheckpointAttempt>,
    /// The input partitions that it covers, each with all its sections for this worker.
    pub partitions: Vec<(u32, Vec<Section>)>,
    /// The views whose rows from those partitions are left out, and follow in a [`Call::Deferred`].
    pub deferred: Vec<ViewId>,
}

/// Where the last records of a stream are in what has been read of a partition.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastRecords {
    /// The input partition.
    pub partition: u32,
    /// The stream's id.
    pub stream: u64,
    /// The offset just after their entry.
    pub end: u64,
}

/// What some partitions add, in one stride, to one worker's cells of the views that are not prompt.
#[derive(Clone, Serialize, Deserialize)]
pub struct LateRows {
    /// The membership for which they were routed.
    pub worker: WorkerId,
    /// The full version that ends the stride.
    pub version: Version,
    /// The input partitions, each with all its sections.
    pub partitions: Vec<(u32, Vec<Section>)>,
    /// The views whose rows are left out, and follow in a [`Call::Deferred`], ascending.
    pub deferred: Vec<ViewId>,
}

/// What one partition adds, in one version, to one view's cells on one worker. If that includes a
/// large statement, it comes in several parts, of which the first is empty.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeferredRows {
    /// The version that the rows belong to.
    pub version: Version,
    /// The input partition.
    pub partition: u32,
    /// Which part this is.
    pub part: Part,
    /// The rows, of which there may be none.
    pub sections: Vec<Section>,
}

/// The place of some [`DeferredRows`] among those of their version and partition.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Part {
    /// How many parts come before it.
    pub index: usize,
    /// Whether none comes after it.
    pub is_last: bool,
}

impl Part {
    /// Whether it is the empty part with which a router asks if it may send a large statement.
    pub fn announces_more(self) -> bool {
        self.index == 0 && !self.is_last
    }
}

/// Some slices of the changes that one view's sources have in one version, for one worker.
#[derive(Serialize, Deserialize)]
pub struct DerivedFrame {
    /// The membership for which the frame was made.
    pub worker: WorkerId,
    /// The view that gets the rows.
    pub view: ViewId,
    /// The version that the rows belong to.
    pub version: Version,
    /// This has the same meaning as [`Frame::epoch`].
    pub epoch: u64,
    /// The slices that it covers, each with all its sections for this worker.
    pub slices: Vec<(u32, Vec<Section>)>,
}

/// Asks for one page of a cell's changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChangesCall {
    /// The view that the changes are for.
    pub dependent: ViewId,
    /// The grid whose plan says which of the cell's groups are whole.
    pub grid: GridId,
    /// The cell that must answer.
    pub cell: CellId,
    /// The call waits until the cell has applied this version, which it must answer for.
    pub version: Version,
    /// What is asked.
    pub request: skewproof_derive::Request,
}

/// Encoded rows of one alias for one cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct Section<Rows = Bytes> {
    /// The cell that gets the rows.
    pub cell: CellId,
    /// Set if the cell will gain these rows only when this plan takes over. The worker sets them
    /// aside until then.
    pub repartition: Option<GridId>,
    /// The index of the view's alias that the rows belong to.
    pub alias: usize,
    /// The encoded rows.
    pub rows: Rows,
}

/// One numbered message of a cell's history. A source sends a cell the next load only after the cell
/// has confirmed the previous one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Load {
    /// The cell that gets the rows.
    pub cell: CellId,
    /// Set if the cell is kept by the build of this grid. It sets the rows aside until the grid takes
    /// over, as for [`Section::repartition`].
    pub repartition: Option<GridId>,
    /// The sender's index among the build's sources.
    pub source: usize,
    /// The load's sequence number, counted separately for each source and cell.
    pub number: u64,
    /// Set if the source could be taken over while the cell lives on.
    pub attempt: Option<SourceAttempt>,
    /// Encoded inputs, each with its alias.
    pub pieces: Vec<(usize, Bytes)>,
}

/// Which of the nodes that have delivered a source sent a [`Load`]. Each numbers its loads from zero.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SourceAttempt {
    /// How many nodes had the source before this one.
    pub takeovers: u32,
    /// Whether the source has nothing more for the cell.
    pub is_last: bool,
}

/// A node's periodic message to the coordinators. Each one is complete, so a lost one needs no
/// repair.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender.
    pub node: Node,
    /// A sequence number, by which a heartbeat that arrives out of order is ignored.
    pub beat: u64,
    /// Its share of the resources that its process has used.
    pub usage: Usage,
    /// The state of its role.
    pub report: NodeReport,
}

/// What a node has done. Each role fills in the parts that concern it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// The newest [version of the messages](crate::versions) that it speaks. Each heartbeat fills it in.
    pub newest_messages: u8,
    /// The sender's time of day, in microseconds since the Unix epoch. Each heartbeat fills it in.
    pub wall_micros: i64,
    /// Whether that time has jumped too recently to be believed. Each heartbeat fills it in too.
    pub has_clock_jumped: bool,
    /// The last version that a worker has received in full; for other roles, the last cut that they
    /// have read.
    pub version: Version,
    /// The last version that a worker has applied, in all the views that it has not left behind.
    pub applied: Version,
    /// The first version that a worker has received, and lacks some [`LateRows`] of.
    pub awaits_late: Option<Version>,
    /// Whether the worker is busy applying or receiving versions. A worker that is behind but not
    /// busy is missing messages.
    pub busy: bool,
    /// Rises while a worker's thread comes round to its messages. Heartbeats have a thread of their
    /// own, so they do not show that.
    pub ticks: u64,
    /// A worker's own CPU time, if its process has other workers too.
    pub thread_seconds: f64,
    /// Whether no worker has answered a router's probes for a while.
    pub isolated: bool,
    /// The last version that a router has routed in all its partitions.
    pub routed: Version,
    /// The partitions that a router stands by for, each with the last version whose input it has read,
    /// once it has found where to start.
    pub standing_by: BTreeMap<u32, Option<Version>>,
    /// Whether its process has been told to stop. Each heartbeat fills it in.
    pub is_leaving: bool,
    /// Rises, a few times a second, while the role reads all its messages.
    pub round: u64,
    /// The peers from which the node has been waiting in vain to hear, as of that round.
    pub silent_peers: Vec<SilentPeer>,
    /// The most memory that a worker's views may take.
    pub memory_limit: Option<u64>,
    /// The membership that a worker's `version` belongs to.
    pub member: Option<WorkerId>,
    /// The newest layout that a worker has.
    pub epoch: u64,
    /// The versions that a gateway may still read.
    pub hold: Option<Hold>,
    /// The newest version that a worker can no longer afford to keep pinned, or 0.
    pub too_old: Version,
    /// What a node that follows the control log has found there.
    pub witness_report: Option<WitnessReport>,
    /// The views that should get no more input for now, because they fill a worker and cannot be
    /// suspended. Each has its reason.
    pub backpressure: BTreeMap<ViewId, String>,
    /// The outcomes of this node's history sources in running builds.
    pub sources: Vec<SourceReport>,
    /// Parts of the latest checkpoint attempt that have been saved, or have failed.
    pub saved: Vec<Saved>,
    /// How many segments of its cells a worker can no longer get. If any, those cells must be recovered.
    pub lost_segments: u32,
    /// That attempt's version, and the cells that are as they were in their bases, with their saved sizes.
    pub unchanged: (Version, Vec<(CellId, u64)>),
    /// How many damaged objects of checkpoints it has repaired.
    pub repairs: u64,
    /// Rises while some read of the checkpoint store keeps failing, long after it began.
    pub failed_reads: u64,
    /// The error of the last of those.
    pub read_error: String,
    /// Whether it was the store's marker that could not be read.
    pub lacks_marker: bool,
    /// Rises each time that a router has read that marker, as it does while the leader has trouble with the store.
    pub marker_reads: u64,
    /// A worker's counters for each view that it has worked for, in order of id.
    pub views: Vec<ViewWork>,
    /// The layout under which the node last looked at its views.
    pub views_epoch: u64,
    /// The time that a router has spent on each view, or that a worker's background jobs have.
    pub view_seconds: BTreeMap<ViewId, f64>,
    /// The time that a router has spent on the versions of views that are not prompt.
    pub striders_seconds: f64,
    /// For each view, the oldest version whose deferred rows a router has yet to deliver.
    pub deferred: BTreeMap<ViewId, Version>,
    /// The memory that a router keeps for each view that reads other views.
    pub view_bytes: BTreeMap<ViewId, u64>,
    /// The views for which the node has given up some work other than that of their cells.
    pub given_up: BTreeMap<ViewId, Setback>,
    /// The newest version in which a router has met a large statement, or 0.
    pub large_statement: Version,
    /// Whether the node's machine, or its container, has almost no memory left.
    pub is_short_of_memory: bool,
    /// A gateway's ingest counters.
    pub admission: Option<Admission>,
    /// The age in seconds of the results that a gateway's subscribers have, for its stalest views.
    pub subscribers_staleness: BTreeMap<ViewId, f64>,
    /// What a gateway has to say about streams, by their ids.
    pub streams: BTreeMap<u64, StreamReport>,
    /// The damaged copies of the log that this node has met, and that are damaged still.
    pub damage: Vec<skewproof_log::Damage>,
}

impl NodeReport {
    /// Removes the source reports of builds that have ended.
    pub fn forget_ended_builds(&mut self, layout: &Layout) {
        self.sources
            .retain(|it| it.grid >= SourceReport::DISK || layout.is_building(it.grid));
    }
}

/// A node's confirmation that the control log still holds the prefix that is recorded on its disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WitnessReport {
    /// The checksum of the claims and decisions that it has read.
    pub chain: u32,
    /// Whether the node was already running when the last of those was logged.
    pub is_first_hand: bool,
}

/// The outcome of one source's work for a build.
#[derive(Clone, Serialize, Deserialize)]
pub struct SourceReport {
    /// The grid that is being built.
    pub grid: GridId,
    /// The source's index among the build's sources.
    pub source: usize,
    /// What happened.
    pub outcome: Outcome,
}

impl SourceReport {
    /// Stands for the grid of a build that may have ended. The source is then the id of a cell that was attached, and
    /// the outcome is that of copying one of its segments from the store, if that is overdue or has failed.
    pub const ATTACHED: GridId = GridId::MAX;
    /// Stands for no grid. A worker has a report under it while its disk refuses segments.
    pub const DISK: GridId = GridId::MAX - 1;
}

/// The result of delivering one source of a build's history.
#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    /// The cells have confirmed every piece.
    Delivered {
        /// The bytes that were sent to other nodes.
        bytes: u64,
    },
    /// The source has waited a long time for the checkpoint store, and is still waiting. This
    /// outcome is not final.
    AwaitingStore,
    /// This part of the checkpoint at this version is damaged beyond repair.
    Damaged {
        /// The part of the checkpoint that is damaged.
        subject: Subject,
        /// The checkpoint's version.
        checkpoint: Version,
        /// An explanation for the operator.
        why: String,
    },
    /// The input that the view needs has been trimmed, so no build can succeed.
    Impossible(String),
    /// That input is in the log's origin or its archive, which read wrongly. They may read well later.
    Misread(String),
    /// Something else went wrong; a new build may succeed.
    Failed(String),
}

/// Why a node has dropped its cells of a view, or its other work for it, without being told to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    /// The versions that were waiting for the view had reached this many bytes.
    Backlog(u64),
    /// The worker had reached its memory limit of this many bytes.
    Memory(u64),
    /// Evaluating the view's expressions took too much memory.
    Expressions,
    /// The work met a bug, and panicked.
    Panic,
}

/// A worker's counters for one view, since the worker started.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ViewWork {
    /// The view's id.
    pub view: ViewId,
    /// The rows that frames have delivered.
    pub records: u64,
    /// The encoded size of those rows, and of history from other nodes.
    pub bytes: u64,
    /// Time spent applying frames: the part of the load that a plan can spread.
    pub apply_seconds: f64,
    /// The part of that time which went to second copies.
    pub twin_seconds: f64,
    /// Time spent filling cells that do not answer yet.
    pub build_seconds: f64,
    /// The last version that all the view's cells on this worker have applied.
    pub version: Version,
    /// How long the next version has been waiting there.
    pub waited: Duration,
    /// How long the versions that wait there should take, if that can be told.
    pub time_left: Option<Duration>,
    /// The encoded size of the rows that the cells are in the middle of applying.
    pub applying_bytes: u64,
    /// The next version, if that lacks rows which a router has deferred.
    pub awaited: Option<Version>,
    /// Time spent answering reads.
    pub read_seconds: f64,
    /// The rows of other views that have been compared in order to find its input.
    pub compared_rows: u64,
    /// The memory that the view's cells now use.
    pub state_bytes: u64,
    /// The part of that which counts towards limits. A copy made by a migration does not.
    pub limited_bytes: u64,
    /// The part that undo records take, which does not count either.
    pub undo_bytes: u64,
    /// The part of `limited_bytes` that the cells would give up, by freezing rows, if others needed it.
    pub freezable_bytes: u64,
    /// Set while the layout names cells that the worker has dropped.
    pub setback: Option<Setback>,
    /// The rows that those cells now store.
    pub stored_rows: u64,
    /// The size of the segments that hold its frozen rows.
    pub frozen_bytes: u64,
    /// How many steps of its range its cells have taken ahead of time.
    pub prepared_steps: u64,
    /// The number of those cells.
    pub cells: u64,
    /// The plan of the newest pending in-place repartition, and an estimate of the time needed to
    /// insert its rows.
    pub repartition: Option<(GridId, Duration)>,
}

impl ViewWork {
    /// A worker may pass its memory limit by this much for rows that are about to freeze, or for the copies that
    /// recent versions keep of frozen ones.
    pub const FREEZING_SLACK_BYTES: u64 = 256 << 20;

    /// The memory that the cells cannot do without.
    pub fn needed_bytes(&self) -> u64 {
        self.limited_bytes.saturating_sub(self.freezable_bytes)
    }
}
