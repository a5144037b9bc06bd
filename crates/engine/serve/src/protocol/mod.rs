//! The messages between a gateway and a cell.
//!
//! A standing query is a *watch* that the cell remembers. The gateway sends only commands that
//! change its watches, and the cell reports only what has changed since the last request. In steady
//! state a request is therefore little more than two numbers.
//!
//! # Why lost, late and repeated requests are safe
//!
//! Both sides must agree on what has been said so far. The cell's memory is a function of the
//! sequence of requests that it has answered, and a *digest* names that sequence. Each request
//! carries a [`DigestChain`] with the digest before it and the digest after it. The latter is a
//! keyed hash of the former, of the cell's identity, and of the request's version and commands.
//!
//! A cell answers only if its own digest is the request's `before`. If a request was lost or
//! overtaken, or is a repeat, the two differ. The cell then changes nothing and refuses with
//! [`Refusal::OutOfSync`]. A cell that has restarted has no digest, and refuses in the same way.
//!
//! The gateway then discards its link to that cell, as it does all of them if a round is cancelled. Its
//! next request there has no `before`, which tells the cell to forget everything, and opens every watch
//! again. Should such a first request arrive late, it resets the cell, and the gateway's next
//! request is refused. So the gateway uses a report only if it has also received every earlier
//! report of that sequence, barring a collision of 64-bit digests.

pub(crate) mod aggregate;
pub(crate) mod error_rows;
pub(crate) mod group_table;
pub(crate) mod key_hash;
pub(crate) mod key_set;
pub(crate) mod packed_rows;
pub(crate) mod parts;
pub(crate) mod record_buckets;
pub(crate) mod row_page;
mod row_reader;
pub(crate) mod search;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_aggregate::FailureCount;
use skewproof_hypercube::Plan;
use skewproof_query::{OnError, Scope, SqlError, Value};

use crate::Key;
use crate::protocol::aggregate::{AggregatePage, AggregatePass};
use crate::protocol::packed_rows::PackedRows;
use crate::protocol::parts::PartList;
use crate::protocol::search::{Outcome, Search};
use crate::ranking::mirror::Formulas;
use crate::ranking::rank::Rank;
use crate::ranking::tally::{Announcements, Margin};

/// A watch's number, unique among the open watches of one gateway.
pub(crate) type WatchId = u32;

/// A gateway's message to one cell. Besides what its commands ask for, it gets a report from each
/// open watch on what has changed since the last request's version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Request {
    /// `None` for a one-off read, which neither uses nor changes what the cell remembers.
    pub(crate) chain: Option<DigestChain>,
    /// Sent with the first watch that must tell whole groups from spanning ones.
    pub(crate) plan: Option<Arc<Plan>>,
    pub(crate) commands: Vec<(WatchId, WatchCommand)>,
    /// These take effect after the commands.
    pub(crate) following: Vec<Arc<Following>>,
    pub(crate) page: ScanPage,
    /// Whether a failed filter or binding refuses the request.
    pub(crate) on_error: OnError,
    pub(crate) wants_failed_records: bool,
    /// Asks for a page of an ad hoc aggregate, instead of reports. It comes with the plan.
    pub(crate) aggregate: Option<AggregatePass>,
}

impl Request {
    /// Whether it is for a subscription, and so needs the responder that answered the one before.
    pub fn is_standing(&self) -> bool {
        self.chain.is_some()
    }
}

impl Request {
    /// Whether it asks for a later page of a scan. Another copy of the cell may keep its entries in
    /// another order, so only the copy that gave the earlier page can answer it.
    pub fn continues_scan(&self) -> bool {
        self.page.below.is_some()
    }
}

/// Changes to the set of spanning groups whose parts a cell must send. Every cell that a group may
/// span is sent them, although few may hold any of the group. So they are flat lists, which are
/// cheap to decode and skip.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(crate) struct Following {
    /// Groups that are no longer followed, by the hash of their keys.
    pub ended: Vec<(WatchId, u64)>,
    /// The watch of each group whose part is wanted, now and whenever it changes.
    pub begun: Vec<WatchId>,
    /// The keys of those groups, one after another.
    pub keys: Vec<Value>,
    /// For each of them, the margin that it is given instead, if any. Its ceilings are announced afresh.
    pub margins: Vec<Option<Margin>>,
    /// Groups that lose their margins. This too comes before anything is begun.
    pub margins_ended: Vec<(WatchId, u64)>,
    /// The watch of each group that is [mirrored](crate::ranking::mirror) from now on, or that no longer is.
    pub mirrored: Vec<(WatchId, bool)>,
    /// The keys of those groups, one after another.
    pub mirrored_keys: Vec<Value>,
}

/// How much of a scan one request asks for. A cell scans from its newest entry down, and stops early
/// so that no answer is large or late. For a subscription it goes on with each later request. A
/// one-off read repeats its commands and says where to go on, since the cell has remembered nothing.
#[derive(Clone, Copy, Debug, Default, Hash, Serialize, Deserialize)]
pub(crate) struct ScanPage {
    /// The last answer's `rest`, if this request is for a one-off read and goes on from it.
    pub below: Option<u32>,
    /// The scan stops once the reports have about this many items.
    pub items: u32,
    pub length: PageLength,
}

/// How much work a scan may do for one request. Whatever else is in the answer waits for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum PageLength {
    /// No reader waits for anything else.
    #[default]
    Full,
    /// Some wait for the scan, and others do not.
    Short,
    /// None waits for the scan. It takes only what it can without waiting for a disk.
    Spare,
    /// The same, and this version's page has been had.
    Nothing,
}

/// Digests of the requests answered so far, without this one and with it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DigestChain {
    /// `None` tells the cell to forget everything first.
    pub before: Option<u64>,
    pub after: u64,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) enum WatchCommand {
    /// Start a watch, or start it again, and report on every group.
    Open {
        search: Arc<Search>,
        /// The most groups that one report may put forward for a limited search.
        depth: usize,
        threshold: Option<Arc<Rank>>,
    },
    Close,
    /// Nothing that ranks later than this is of interest any more.
    Tighten(Arc<Rank>),
    /// Take this later threshold and this depth, and report on every group that now matters.
    Loosen(Arc<Rank>, usize),
    /// Tally with this precision from now on. A finer one holds for all parts once the cell
    /// [says so](WatchReport::is_refined), and until then its reports are as complete as they were.
    Precision(u8),
    /// The gateway no longer holds this whole group's row.
    Release(Key),
}

impl WatchCommand {
    /// Whether the gateway can do nothing until the watch has been shown every entry.
    pub fn needs_scan(&self) -> bool {
        matches!(self, Self::Open { .. } | Self::Loosen(..))
    }
}

/// A cell's answer to one [`Request`].
///
/// It stays encoded until the read that asked for it opens it. A gateway receives all its replies on
/// one task, and decoding a large one there would delay every other read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    outcome: Result<Bytes, Refusal>,
    /// How many rows the cell visited in order to open watches or to aggregate.
    pub rows_read: u32,
    /// About how many entries the cell has.
    pub entries: u32,
    /// That of the page of a pass, so that the next can be asked for before this is opened.
    pub(crate) rest: Option<u32>,
}

impl Response {
    pub(crate) fn new(outcome: Result<Answer, Refusal>) -> Self {
        let encode = |answer: Answer| {
            let packed = answer.reports.iter().map(|it| it.1.packed.bytes() + 32);
            let room = Vec::with_capacity(packed.sum());
            postcard::to_io(&answer, room).expect("its lengths are all known")
        };
        Self {
            rows_read: 0,
            rest: (outcome.as_ref().ok()).and_then(|answer| answer.aggregated.as_ref()?.rest),
            entries: outcome.as_ref().map_or(0, |answer| answer.entries),
            outcome: outcome.map(|answer| encode(answer).into()),
        }
    }

    /// Stands in for the response of a cell that gave none, for this reason. The request may have
    /// arrived, or may still.
    pub fn missing(why: String) -> Self {
        Self::new(Err(Refusal::Missing(why)))
    }

    pub(crate) fn open(self) -> Result<Answer, Refusal> {
        let malformed = |error| Refusal::Missing(format!("a cell's answer is malformed: {error}"));
        postcard::from_bytes(&self.outcome?).map_err(malformed)
    }
}

/// The `rest` of a subscription's answer if some watch has put off groups. No scan stops there.
pub(crate) const BEHIND: u32 = 0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub reports: Vec<(WatchId, WatchReport)>,
    /// The entries with ids under this have yet to be scanned. If groups have many entries, it is a group's place.
    pub rest: Option<u32>,
    /// About how many entries the cell has. It only guides the choice of how parts are reported.
    pub entries: u32,
    /// Whether its groups may share side rows or heavy keys, and can be mirrored.
    pub has_shared_factors: bool,
    /// For each scope, one count for each SQLSTATE, if they were asked for.
    pub failed_records: Vec<(Scope, Vec<FailureCount>)>,
    /// The errors that fail only some of the views that are read from this shared one.
    pub scoped_failures: Vec<(Scope, SqlError)>,
    pub aggregated: Option<AggregatePage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// The cell's digest is not the request's, or it cannot tell what has changed since then.
    OutOfSync,
    VersionGone,
    /// See [`Response::missing`].
    Missing(String),
    /// The request is for another view.
    Unsuitable,
    /// An expression failed in a way that no row of the view can be trusted after.
    ViewFailed(SqlError),
}

/// What one cell has to tell the gateway about one watch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WatchReport {
    /// Whole groups. The cell follows those that may have to be withdrawn.
    pub rows: Vec<(Key, Outcome)>,
    /// Those of them that have not failed come here instead, if the search [packs rows](Search::packs_rows).
    pub packed: PackedRows,
    /// Parts that are streamed or followed, or that share a hash with one that is followed. An
    /// empty part replaces one that has vanished.
    pub parts: PartList,
    /// Spanning groups whose part is within the threshold, with that part's rank.
    pub nominees: Vec<(Key, Rank)>,
    /// Changes to the ceilings of tallied parts.
    pub ceilings: Announcements,
    /// Changes to the formulas of mirrored parts.
    pub formulas: Formulas,
    /// The cell had more candidates than the depth allows, and tightened its own threshold to this.
    pub threshold: Option<Rank>,
    /// Whether a subscription's watch is waiting for a scan or has put off groups, if that has changed.
    /// Meanwhile the reports may lack any group, and any change to a group that was put off.
    pub is_scanning: Option<bool>,
    /// Whether every part has now been judged by the finer [precision](WatchCommand::Precision).
    pub is_refined: bool,
}

impl WatchReport {
    /// About the memory that a gateway needs for its contents.
    pub fn bytes_to_hold(&self) -> usize {
        /// A group's entry in a hash table, with the allocations for its key and its row or parts.
        const GROUP_BYTES: usize = 192;
        const CEILING_BYTES: usize = 64;
        let rows = self.rows.iter().map(|(key, outcome)| {
            let found = outcome.iter().flatten();
            let row = found.map(|it| values_bytes(&it.values) + size_of_val(&it.rank[..]));
            values_bytes(key) + row.sum::<usize>()
        });
        let groups = self.rows.len() + self.parts.len() + self.nominees.len();
        let fixed = groups * GROUP_BYTES + self.ceilings.len() * CEILING_BYTES;
        fixed + rows.sum::<usize>() + self.parts.bytes()
    }

    /// How many groups it mentions.
    pub fn len(&self) -> usize {
        let groups = self.rows.len() + self.packed.len() + self.parts.len();
        groups + self.nominees.len() + self.ceilings.len() + self.formulas.len()
    }
}

/// About the memory that some values take.
pub fn values_bytes(values: &[Value]) -> usize {
    let beyond = |value: &Value| match value {
        Value::Text(text) => text.len(),
        Value::Array(items) => values_bytes(items),
        _ => 0,
    };
    size_of_val(values) + values.iter().map(beyond).sum::<usize>()
}
