//! The entries of the control log.
//!
//! An append that timed out may still appear in the log, late or more than once. Every kind of
//! entry is therefore safe to repeat. Claims and decisions name the state that they follow, and
//! definitions and drains carry an id by which a repeat is recognised.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hash::Seed;
use skewproof_hypercube::{CellIndex, Plan};

use crate::{
    CheckpointChange, ControlState, Definitions, HistorySource, LagChange, Loss, NewKept, Node,
    Purpose, SnapshotPiece, TimeChange, Version, ViewId, WorkerId,
};

/// One entry of the control log. `format.rs` says how it, and all that it holds, may be changed.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// A coordinator takes the lead. The claim is ignored if another claim or a decision has taken
    /// effect since the state that the coordinator saw.
    Claim {
        /// The coordinator that wants to lead.
        node: Node,
        /// The value of [`ControlState::chain`] that the coordinator saw.
        follows: u32,
    },
    /// Changes that the leader has decided.
    Decision(Decision),
    /// A request from any node. The node learns the result when it reads the entry back.
    Command {
        /// A number that identifies the command, and stays the same when it is appended again.
        id: u64,
        /// What is requested.
        command: Command,
    },
    /// A part of a decision or a command that is too large for the log.
    Piece(crate::Piece),
    /// The state at an earlier offset, from which a reader can start once the log is trimmed.
    Snapshot(Box<ControlState>),
    /// The first entry of a log into which a backup is restored. The state is in the snapshot that follows.
    Restore {
        /// The prefix of the original log that the backup stands for.
        of: Mark,
        /// Random, so that each restored cluster has an id of its own.
        salt: u64,
    },
    /// A part of a snapshot that is too large for one entry.
    SnapshotPiece(SnapshotPiece),
}

impl Entry {
    /// Decodes an entry that follows a state of the current format. If it has an earlier one, an old
    /// node has appended it after the upgrade, and could never read it back. So it changes nothing.
    pub fn decode(bytes: &[u8]) -> Result<Self, crate::Unreadable> {
        let (id, command) = (0, Command::Marker);
        match crate::STORED.earlier_format(bytes) {
            Some(_) => Ok(Self::Command { id, command }),
            None => Self::decode_current(bytes),
        }
    }

    /// Decodes an entry that must have the current format. An entry's decoder is megabytes of code. Calling
    /// this, and not the generic function, keeps other crates from compiling it again.
    pub fn decode_current(bytes: &[u8]) -> Result<Self, crate::Unreadable> {
        crate::STORED.decode(bytes)
    }
}

/// A request that any node may log. Unlike a decision, it needs no leader.
#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    /// Changes nothing. A node that reads back its own marker knows that it has read everything
    /// that was logged before it appended the marker.
    Marker,
    /// The marker that a node logs when it starts, carrying a random secret. The first one in the
    /// log becomes the cluster's hash seed. A node defines nothing before it has read its own, so
    /// the seed is always set before the first definition.
    Seed(Seed),
    /// CREATE, ALTER and DROP statements, as a gateway has compiled them.
    Define(Definitions),
    /// Keeps all that the state now needs, for the backup that has this command's id. A repeat renews that.
    KeepForBackup,
    /// Lets go of what was kept for the backup that has this command's id.
    EndBackup,
    /// Moves all cells off the worker with this name.
    Drain(String),
    /// Reports that the log has lost data that a node has acted on. Nothing is decided or published
    /// until the data is restored.
    Halt(Loss),
    /// Reports that a loss has been repaired. The mark is the prefix that ends with the loss's
    /// `Halt` entry.
    Resume(Mark),
    /// The versions that the named gateway may still read. This is logged only when the gateway's
    /// heartbeats, which normally carry them, do not reach the leader.
    Hold(Arc<str>, Hold),
    /// Stops the reads of a relation whose rows are wrong.
    Distrust(crate::Proof),
    /// Keeps a view for an aggregate that is read again and again.
    Keep(Box<NewKept>),
    /// Notes that the kept view with this id is still in use.
    KeepLonger(ViewId),
    /// A part of a copy of an input partition's duplicate filter.
    LogFilter(crate::FilterPiece),
    /// Says how far a gateway's sinks have got.
    SinksReached(Vec<crate::SinksReached>),
    /// Says what a gateway is about to [define](Self::Define) or commit.
    Announce(crate::Announcement),
    /// Closes the announcements with these numbers, so that what they have yet to decide never takes effect.
    Void(Vec<u64>),
    /// Moves the deadline of a stage, which was staged with this one, unless it has passed.
    RenewStage(crate::StageId, i64),
}

/// A set of changes from a coordinator. They take effect together, and only if the coordinator is
/// the leader and had seen every earlier decision.
#[derive(Serialize, Deserialize)]
pub struct Decision {
    /// The coordinator's term, which is the log offset of its claim.
    pub term: u64,
    /// The value of [`ControlState::chain`] on which the decision was based.
    pub follows: u32,
    /// The time on which most nodes agree, in microseconds since the Unix epoch.
    pub time_micros: i64,
    /// The changes, in order. There are none when the leader only shows that it is alive.
    pub changes: Vec<Change>,
}

/// One change within a [`Decision`].
#[derive(Serialize, Deserialize)]
pub enum Change {
    /// Makes a worker a member, under a new [`WorkerId`].
    Admit(Node),
    /// Removes a worker, and aborts the builds that depend on it.
    Evict(WorkerId),
    /// Leaves a slow worker out of a view. Its cells that have a second copy are removed, and the
    /// other copies go on alone.
    DropCopies {
        /// The view that loses the copies.
        view: ViewId,
        /// The worker that held them, which stays a member.
        worker: WorkerId,
    },
    /// Names the router of each input partition.
    AssignRouters(Vec<Option<Node>>),
    /// Starts a build, whose new cells receive every version after the newest one.
    StartBuild {
        /// The view that gets the cells.
        view: ViewId,
        /// The new plan, or `None` to keep the current one.
        plan: Option<Arc<Plan>>,
        /// For each cell of the plan, the worker that gets a new cell there. `None` keeps the
        /// serving cell, which is allowed only if the new plan takes no row away from it.
        workers: Vec<Option<WorkerId>>,
        /// The same for second copies. An index that is not listed has none in the new grid.
        twins: BTreeMap<CellIndex, Option<WorkerId>>,
        /// Where the new cells' history comes from.
        sources: Vec<HistorySource>,
        /// Why the build is started.
        purpose: Purpose,
        /// An explanation for the operator.
        reason: String,
    },
    /// Gives one source of a recovery to another node, because its own has been lost.
    TakeOverSource {
        /// The view that is recovering.
        view: ViewId,
        /// The source's index in the build.
        index: usize,
        /// The source with its new node. It must hold the same rows for the cells that remain.
        source: HistorySource,
    },
    /// All history has arrived. The new cells take over at the next version.
    FinishBuild {
        /// The view whose build has finished.
        view: ViewId,
        /// The bytes of history that were sent between nodes.
        bytes: u64,
    },
    /// Drops the new cells of a build. The serving cells are not affected.
    AbortBuild {
        /// The view whose build is aborted.
        view: ViewId,
        /// An explanation for the operator.
        why: String,
    },
    /// Marks a view as failed, because the input that it needs is gone.
    LoseView {
        /// The view that has failed.
        view: ViewId,
        /// The error that its readers get.
        why: String,
    },
    /// Deals with a view that cannot keep up, or notes that it has caught up.
    Lag(ViewId, LagChange),
    /// The cut that follows holds all the records of the commits that were [entering](crate::Commits::entering).
    CommitsEntered,
    /// The cut that follows holds the records of these stages, whose commits [end alone](crate::Commit::ends_alone).
    EnteredAlone(Vec<crate::StageId>),
    /// Defines the next version.
    Cut(Cut),
    /// Ends the replacement with this id. Its views take over at the version that this decision has
    /// just cut, or it is given up for the reason given.
    EndReplacement(ViewId, Result<(), String>),
    /// Drops the kept view with this id.
    DropKept(ViewId),
    /// Activates this version of the messages between nodes.
    Messages(u8),
    /// Later entries are applied by these rules.
    Rules(crate::Rules),
    /// Completes a checkpoint, or records something about the kept ones.
    Checkpoints(CheckpointChange),
    /// Sets the views whose input is refused for lack of memory, each with the reason.
    Backpressure(BTreeMap<ViewId, String>),
    /// Names the witnesses, which are the nodes that record on their own disks how far this log
    /// reaches.
    Witnesses(BTreeSet<Arc<str>>),
    /// Sets the views whose streams are refused because too much input is kept for them, each with the
    /// reason.
    HoldingTooMuch(BTreeMap<ViewId, String>),
    /// Undoes or accepts a jump of the clocks.
    Time(TimeChange),
    /// Admits a worker that was evicted while it was draining, and that goes on doing so.
    AdmitDraining(Node),
    /// Drains a worker that has been told to stop.
    Drain(WorkerId),
}

/// The definition of one version, as a prefix of every input partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cut {
    /// One more than the previous cut's version.
    pub version: Version,
    /// The version's time, which falls only after [`TimeChange::Fall`]. The leader's value is
    /// ignored: a node that applies the cut takes [`ControlState::next_time_micros`].
    pub time_micros: i64,
    /// For each input partition, the prefix that belongs to this version or an earlier one.
    pub positions: Vec<Position>,
    /// Every worker has received this version, so no frame up to it is needed again.
    pub frontier: Version,
    /// The views that set the cluster's pace have applied this version. A view that has been left
    /// behind has an applied version of its own.
    pub applied: Version,
    /// How many versions up to the frontier some worker may lack the late rows of.
    #[serde(default)]
    pub undelivered: u64,
    /// If it is set, a view may lack deferred rows of any version after this. What it takes to route them
    /// again is then kept (see `trail.rs`).
    #[serde(default)]
    pub owed_after: Option<Version>,
    /// For views that read other views, the version that all their cells have applied.
    pub dependents: BTreeMap<ViewId, Version>,
    /// If it is not zero, a full version that all such views which are not listed have applied.
    #[serde(default)]
    pub other_dependents: Version,
    /// The versions that workers and routers must keep readable.
    pub hold: Hold,
    /// Set if cells and partitions are to be saved as of this version.
    pub checkpoint_attempt: Option<CheckpointAttempt>,
}

impl Cut {
    /// The newest version that has been both received and applied.
    pub fn settled(&self) -> Version {
        self.frontier.min(self.applied)
    }

    /// The prefix of `partition` that this version holds.
    pub fn position(&self, partition: u32) -> Position {
        self.positions
            .get(partition as usize)
            .copied()
            .unwrap_or_default()
    }
}

/// A prefix of a log partition. If a log loses its tail and grows again, it can hold a different
/// prefix of the same length, and the checksum tells the two apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The number of entries in the prefix.
    pub offset: u64,
    /// The CRC-32 of all their bytes.
    pub checksum: u32,
}

/// A prefix of the control log that a node has seen.
pub type Mark = Position;

impl Position {
    /// The prefix that is longer by `entry`.
    #[must_use]
    pub fn after(self, entry: &[u8]) -> Self {
        self.after_checksummed(crc32fast::hash(entry), entry.len())
    }

    /// Like [`Self::after`], for an entry whose CRC-32 and length are already known.
    #[must_use]
    pub fn after_checksummed(self, checksum: u32, length: usize) -> Self {
        let mut whole = crc32fast::Hasher::new_with_initial(self.checksum);
        whole.combine(&crc32fast::Hasher::new_with_initial_len(
            checksum,
            length as u64,
        ));
        Self {
            offset: self.offset + 1,
            checksum: whole.finalize(),
        }
    }
}

pub(crate) fn extend_checksum(checksum: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(bytes);
    hasher.finalize()
}

/// The versions that must stay readable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hold {
    /// This version and all later ones are held.
    pub from: Version,
    /// Individual versions that are also held, in ascending order.
    pub pinned: Vec<Version>,
    /// The pins up to this version have been given up on purpose, to free memory.
    pub too_old: Version,
    /// The views that are held from an earlier version than `from`, because a view that reads them
    /// is behind. Each node fills this in when it applies a cut.
    pub views: BTreeMap<ViewId, Version>,
    /// The [era](crate::Eras) of each table that has a version column. Like the time, this is filled
    /// in when a cut is applied.
    pub eras: BTreeMap<ViewId, i64>,
    /// If it is set, the views that are not prompt are held from this version at the latest.
    #[serde(default)]
    pub ordinary_from: Option<Version>,
    /// The pinned versions that only some views need.
    #[serde(default)]
    pub pinned_for: BTreeMap<Version, PinnedFor>,
    /// Which views take the cut's version.
    #[serde(default)]
    pub stride: Arc<crate::Stride>,
}

/// The views for which a version is pinned.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PinnedFor {
    /// These deployments.
    pub views: std::collections::BTreeSet<ViewId>,
    /// Empty, or if too many would be listed, a filter with a bit for each that is not urgent.
    #[serde(default)]
    pub ordinary: Vec<u64>,
}

impl PinnedFor {
    /// Every frame repeats the list, so it names at most this many views that are not urgent.
    const MAX_LISTED: usize = 16;
    const FILTER_WORDS: usize = 64;

    /// Adds the views of `more`.
    pub fn add(&mut self, more: &Self, layout: &crate::Layout) {
        self.views.extend(&more.views);
        if self.views.len() <= Self::MAX_LISTED && more.ordinary.is_empty() {
            return;
        }
        self.ordinary.resize(Self::FILTER_WORDS, 0);
        (self.ordinary.iter_mut().zip(&more.ordinary)).for_each(|(own, more)| *own |= more);
        let is_ordinary =
            |id: &ViewId| !layout.views.get(id).is_some_and(|it| layout.is_urgent(it));
        for (word, bit) in self.views.extract_if(.., is_ordinary).map(Self::bit_of) {
            self.ordinary[word] |= bit;
        }
    }

    /// It may be true of some other views too, but of no urgent one.
    fn includes(&self, view: ViewId, is_urgent: bool) -> bool {
        let (word, bit) = Self::bit_of(view);
        self.views.contains(&view)
            || (!is_urgent && self.ordinary.get(word).is_some_and(|it| it & bit != 0))
    }

    fn bit_of(view: ViewId) -> (usize, u64) {
        ((view / 64) as usize % Self::FILTER_WORDS, 1 << (view % 64))
    }
}

impl Hold {
    /// Pins `version` for some more views, or for all.
    pub fn pin(&mut self, version: Version, views: Option<&PinnedFor>, layout: &crate::Layout) {
        if let Err(place) = self.pinned.binary_search(&version) {
            self.pinned.insert(place, version);
            self.pinned_for.insert(version, PinnedFor::default());
        }
        match (self.pinned_for.get_mut(&version), views) {
            (Some(known), Some(more)) => known.add(more, layout),
            _ => drop(self.pinned_for.remove(&version)),
        }
    }

    /// The versions that are pinned for `view`, ascending.
    pub fn pins_of(&self, view: ViewId, is_urgent: bool) -> impl Iterator<Item = Version> {
        let is_for_it = move |it: &PinnedFor| it.includes(view, is_urgent);
        (self.pinned.iter().copied())
            .filter(move |pin| self.pinned_for.get(pin).is_none_or(is_for_it))
    }

    /// The era of this version's records, if `view` is a table's.
    pub fn era_of(&self, view: ViewId) -> i64 {
        let era = self.eras.get(&view).copied();
        era.unwrap_or(skewproof_query::Table::FIRST_ERA)
    }

    /// The version from which all of `view`'s are held.
    pub fn start_for(&self, view: ViewId) -> Version {
        let own = self.views.get(&view).copied().unwrap_or(self.from);
        own.min(
            self.ordinary_from
                .filter(|_| !self.stride.frames(view))
                .unwrap_or(own),
        )
    }

    /// Whether `version` must stay readable.
    pub fn contains(&self, version: Version) -> bool {
        self.any_within(version, version)
    }

    /// Whether any version from `first` to `last`, inclusive, must stay readable.
    pub(crate) fn any_within(&self, first: Version, last: Version) -> bool {
        last >= self.from || self.pinned.iter().any(|pin| (first..=last).contains(pin))
    }
}

/// The instruction, carried by a cut, to save a checkpoint at that version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointAttempt {
    /// The views to save. Each has the version of its base checkpoint, whose unchanged pages need
    /// not be written again, or `None` if it must be saved in full.
    pub bases: Arc<crate::Bases>,
    /// Cells spread their writing over this long, so that the store sees no burst.
    pub spread_ms: u32,
}
