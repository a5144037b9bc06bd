//! The entries of the control log.
//!
//! An append that timed out may appear late or twice, so no entry has effect a second time.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hypercube::Plan;

use super::{ControlState, Source, ViewId, WorkerId};
use crate::checkpoint::Checkpoint;
use crate::{Node, Version};

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// A coordinator takes over, unless something has been decided since the state that it saw.
    Claim {
        node: Node,
        follows: u32,
    },
    Decision(Decision),
    /// Anybody's request. Its result is in the state under `id` once it has been read back.
    Order {
        id: u64,
        order: Order,
    },
    /// The state at an earlier offset, from which a reader can start once the log is trimmed.
    Snapshot(Box<ControlState>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    /// Changes nothing. Whoever reads its own marker has read all that was logged before it.
    Marker,
    /// A CREATE or DROP.
    Define(String),
    /// Moves all cells off the worker with this name.
    Drain(String),
    /// The log has lost data that a cut names. Nothing is decided or published after this.
    Halt(String),
    /// The versions that the gateway with this name may still read. Heartbeats usually say so.
    Hold(Arc<str>, Hold),
}

/// A coordinator's changes. They count only if it is the leader and saw everything decided so far.
#[derive(Serialize, Deserialize)]
pub struct Decision {
    /// The offset of the coordinator's claim.
    pub term: u64,
    /// The running checksum of the claims and decisions that counted before this one.
    pub follows: u32,
    pub time_micros: i64,
    /// Empty when the leader only shows that it is alive.
    pub changes: Vec<Change>,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Admit(Node),
    Evict(WorkerId),
    /// Names the router of each input partition.
    AssignLanes(Vec<Option<Node>>),
    /// Starts new cells at the latest version.
    StartBuild {
        view: ViewId,
        /// `None` keeps the plan in force.
        plan: Option<Arc<Plan>>,
        /// For each cell of the plan, its new worker; `None` keeps the cell that is serving,
        /// which a new plan must not disturb.
        workers: Vec<Option<WorkerId>>,
        sources: Vec<Source>,
        /// Whether the cells, which must all be new, are for the view's next span of time.
        steps: bool,
        reason: String,
    },
    /// All history has arrived: the new cells answer for every later version in their span.
    FinishBuild {
        view: ViewId,
        bytes: u64,
    },
    AbortBuild {
        view: ViewId,
        why: String,
    },
    /// The input that the view needs is gone.
    LoseView {
        view: ViewId,
        why: String,
    },
    Cut(Cut),
    Checkpointed(Checkpoint),
    DiscardCheckpoint(Version),
    /// Why gateways should refuse input, or that they need not any more.
    Strain(Option<String>),
    /// Names the nodes that note on their disks how far this log goes.
    Witnesses(BTreeSet<Arc<str>>),
}

/// A version: a prefix of every input partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cut {
    pub version: Version,
    /// Never falls. It is set as the cut is read back, from the decision's time and the views' spans.
    pub time_micros: i64,
    pub positions: Vec<Position>,
    /// Every worker has applied this version, so no frame up to it is needed again.
    pub floor: Version,
    pub hold: Hold,
    /// Set if every cell and partition is to be saved as of this version.
    pub round: Option<Round>,
}

impl Cut {
    pub fn position(&self, partition: u32) -> Position {
        self.positions
            .get(partition as usize)
            .copied()
            .unwrap_or_default()
    }
}

/// A prefix of a partition. The checksum tells it from another of the same length, which a log
/// that lost its tail could later hold.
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
        self.after_summed(crc32fast::hash(entry), entry.len())
    }

    /// The same for an entry with this CRC-32 and length, which need not be read again.
    #[must_use]
    pub fn after_summed(self, checksum: u32, length: usize) -> Self {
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

pub(super) fn extend_checksum(checksum: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(bytes);
    hasher.finalize()
}

/// The versions that must stay readable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hold {
    /// This one and all later ones.
    pub from: Version,
    /// And these, in rising order.
    pub pinned: Vec<Version>,
}

impl Hold {
    pub fn contains(&self, version: Version) -> bool {
        self.any_within(version, version)
    }

    pub fn any_within(&self, first: Version, last: Version) -> bool {
        last >= self.from || self.pinned.iter().any(|pin| (first..=last).contains(pin))
    }
}

/// How to take a checkpoint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Round {
    /// The checkpoint whose unchanged pages may be referred to and not written again.
    pub base: Option<Version>,
    /// Cells start writing at times spread over this long, so that the log sees no burst.
    pub spread_ms: u32,
    /// How many checkpoint partitions the log has.
    pub partitions: u32,
}
