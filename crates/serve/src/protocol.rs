//! What a gateway and a cell say to each other.
//!
//! A standing query is a *watch* that the cell remembers, so a request in steady state is little
//! more than two numbers. What the cell remembers depends only on the requests it has answered,
//! and a [`Thread`] names that history by a digest. A request that is lost, late or repeated
//! leaves the two sides with different digests, and then the gateway starts again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hypercube::Plan;
use skewproof_query::{SqlError, Value};

use crate::parts::PartList;
use crate::rank::Rank;
use crate::search::{Outcome, Search};

/// A group's GROUP BY keys.
pub(crate) type Key = Arc<[Value]>;

/// A watch's number, unique among the open watches of one gateway.
pub(crate) type WatchId = u32;

/// A gateway's message to one cell. Besides what its orders ask for, it gets a report from each
/// open watch on what has changed since the last request's version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// `None` for a one-off read, which neither uses nor changes what the cell remembers.
    pub(crate) thread: Option<Thread>,
    /// Sent with the first watch that must tell whole groups from spanning ones.
    pub(crate) plan: Option<Arc<Plan>>,
    pub(crate) orders: Vec<(WatchId, Order)>,
    /// These take effect after the orders.
    pub(crate) following: Vec<Arc<Following>>,
    pub(crate) page: Page,
}

/// Changes to the spanning groups whose parts a cell must send. Every cell that a group may span
/// hears of it and few have any of it, so these are flat lists that cost little to pass over.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(crate) struct Following {
    /// Groups that are no longer followed, by digest.
    pub ended: Vec<(WatchId, u64)>,
    /// The watch of each group whose part is wanted, now and whenever it changes.
    pub begun: Vec<WatchId>,
    /// The keys of those groups, one after another.
    pub keys: Vec<Value>,
}

/// How much of a scan one request asks for. A cell scans from its newest entry down, and stops
/// early rather than keep its worker from the next version. The gateway then asks for the rest: a
/// standing reader with no orders, and a one-off reader with the same ones again.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Page {
    /// The last answer's `rest`, if this request goes on from it.
    pub below: Option<u32>,
    /// The scan stops once the reports have about this many items.
    pub items: u32,
}

/// Digests of the requests answered so far, without this one and with it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Thread {
    /// `None` tells the cell to forget everything first.
    pub before: Option<u64>,
    pub after: u64,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Start a watch, or start it again, and report on every group.
    Open {
        search: Arc<Search>,
        /// The most groups that one report may put forward for a limited search.
        depth: usize,
        cut: Option<Arc<Rank>>,
    },
    Close,
    /// Nothing that ranks later than this is of interest any more.
    Tighten(Arc<Rank>),
    /// The gateway no longer holds this whole group's row.
    Release(Key),
}

/// A cell's answer to one [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response(pub(crate) Result<Answer, Refusal>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub reports: Vec<(WatchId, Report)>,
    /// The entries with ids under this have yet to be scanned.
    pub rest: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// The cell's digest is not the request's.
    LostThread,
    VersionGone,
    /// The request is for another view.
    Unsuitable,
    /// An expression failed in a way that no row of the view can be trusted after.
    Spoiled(SqlError),
}

/// One watch's news from one cell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// Whole groups. The cell follows those that may have to be withdrawn.
    pub rows: Vec<(Key, Outcome)>,
    /// Parts that are streamed or followed, or that share a digest with one that is followed.
    pub parts: PartList,
    /// Spanning groups whose part makes the cut, with that part's rank.
    pub nominees: Vec<(Key, Rank)>,
    /// How far the ceilings of tallied parts have risen.
    pub rises: Vec<(Key, f64)>,
    /// The cell had more to put forward than the depth allows, and tightened its cut to this.
    pub cut: Option<Rank>,
}

impl Report {
    /// How many groups it speaks of.
    pub fn len(&self) -> usize {
        self.rows.len() + self.parts.len() + self.nominees.len() + self.rises.len()
    }
}
