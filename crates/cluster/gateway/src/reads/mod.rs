//! Answers reads that are asked again and again, as dashboards that poll ask them, from results that
//! are kept up to date.
//!
//! A read is first answered *plainly*, by the cells, which say what that cost. If a costly one comes
//! again, it is kept: a selection as subscriptions of this gateway (`results.rs`), and an aggregate as
//! a hidden view that all gateways share (the `control` crate's `kept.rs`).
//!
//! **This is no cache.** What is kept is exact at each version, and a read takes from it only a version
//! that a plain read could have had: its transaction's, or one that is no older than its marker. If
//! that is not to be had soon, or is an error, the read is answered plainly. So no decision here can
//! change an answer.
//!
//! `binding.rs` says which versions suit a reader's names. `selections.rs` and `aggregates.rs` decide for each kind of read, and `history.rs` notices what repeats.
//! `coalescing.rs` runs equal plain reads once, `lookups.rs` reads single rows together, and `admission.rs`
//! keeps one user's scans from taking all the workers' time.

mod admission;
mod aggregates;
mod binding;
mod coalescing;
mod history;
mod listing;
mod lookups;
mod outlet;
mod results;
mod selections;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use skewproof_control::{ControlState, Keep, Version, is_kept, timing};
use skewproof_net::lock;
use skewproof_query::{Aggregation, Catalog, Row, Selection, SqlError};
use skewproof_serve::{ReadError, is_light, is_scan};
use skewproof_sql::with_rounded_bounds;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use self::admission::Admission;
use self::coalescing::Coalescing;
use self::history::History;
pub use self::listing::KeptRead;
use self::lookups::Lookups;
pub use self::outlet::Outlet;
use self::results::Results;
use crate::{Client, Cost, Fetched, Read, ReadMemory, Snapshot, Task, unavailable};

/// The default for [`Asker::keep_above`].
pub const KEEP_ABOVE: u64 = 10_000;
/// A selection is kept at this asking, and an aggregate, which is dearer to start, at the next.
const ASKINGS_TO_KEEP: u32 = 2;
/// Requests for kept views beyond this many are dropped. Their reads will come again.
const MAX_WAITING_REQUESTS: usize = 64;

/// Who asks a read.
#[derive(Clone)]
pub struct Asker {
    /// Whose share of the budgets the read takes.
    pub user: Arc<str>,
    /// A read is kept if it costs at least as much as reading this many rows. With `None`, nothing
    /// is kept for this asker, and nothing that is kept is used.
    pub keep_above: Option<u64>,
}

/// What a gateway knows and keeps for the sake of reads that repeat.
pub(crate) struct Polls {
    history: Mutex<History>,
    results: Results,
    coalescing: Coalescing,
    lookups: Lookups,
    admission: Admission,
    requests: mpsc::Sender<(Keep, Option<skewproof_query::View>)>,
}

impl Polls {
    /// Also returns what makes the tasks that drive it.
    pub fn new() -> (Self, impl FnOnce(&Client) -> [Task; 2]) {
        let (requests, waiting) = mpsc::channel(MAX_WAITING_REQUESTS);
        let polls = Self {
            history: Mutex::default(),
            results: Results::default(),
            coalescing: Coalescing::default(),
            lookups: Lookups::default(),
            admission: Admission::default(),
            requests,
        };
        let tasks = |client: &Client| {
            [
                client.clone().log_requests(waiting).map(Ok).boxed(),
                results::sweep_for_ever(client.clone()).map(Ok).boxed(),
            ]
        };
        (polls, tasks)
    }
}

/// A marker that has been read back. One serves a whole statement: both for binding it, and for reading.
pub struct Marker {
    pub(crate) client: Client,
    pub(crate) state: Arc<ControlState>,
}

impl Marker {
    /// The streams and views, with every definition that had returned before the marker.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.state.catalog.clone()
    }

    /// Like [`Client::read`], but uses what is kept, and keeps the read if it is worth that. `None` if its
    /// names may have come to mean something else, so that it must be bound again.
    pub async fn poll(&self, read: Read<'_>, asker: &Asker) -> Result<Option<Fetched>, SqlError> {
        let view = &read.rows().view;
        let answer = async {
            let poll = Poll {
                client: &self.client,
                asker,
                version: self.first_version(view).await?,
                snapshot: None,
                bound: Some(self),
            };
            poll.answer(read).await
        };
        let outcome = self.client.unless_lagging(view, answer.boxed()).await;
        // Rows that have flowed were checked as their version was chosen.
        let has_flowed = matches!(read, Read::Export(_, outlet) if outlet.is_open());
        let is_meant = has_flowed || self.holds_in(&self.client.catalog(), view);
        is_meant.then_some(outcome).transpose()
    }
}

impl Client {
    /// Appends a marker, and waits until it has been read back.
    pub async fn marker(&self) -> Result<Marker, SqlError> {
        Ok(Marker {
            client: self.clone(),
            state: self.fresh_state().await?,
        })
    }

    /// Whether an aggregate was last answered from what is kept, and so will probably take little work.
    pub fn keeps(&self, aggregation: &Aggregation) -> bool {
        self.0.polls.coalescing.is_kept(aggregation)
    }

    async fn log_requests(
        self,
        mut requests: mpsc::Receiver<(Keep, Option<skewproof_query::View>)>,
    ) {
        while let Some((request, view)) = requests.recv().await {
            if let Some(command) =
                skewproof_define::keeping(&self.0.control.state(), &request, view)
            {
                // If this fails, the read will come again.
                let _ = self.command(command).await;
            }
        }
    }
}

impl Snapshot {
    /// Like [`Snapshot::read`], but uses what is kept, and keeps the read if it is worth that.
    pub async fn poll(&self, read: Read<'_>, asker: &Asker) -> Result<Fetched, SqlError> {
        self.check_not_in_doubt(&read.rows().view)?;
        if self.check_no_half_commit(&read.rows().view).is_err() {
            return Box::pin(self.read(read)).await;
        }
        let poll = Poll {
            client: &self.client,
            asker,
            version: self.version(),
            snapshot: Some(self),
            bound: None,
        };
        Box::pin(poll.answer(read)).await
    }
}

/// One asking of a read.
#[derive(Clone, Copy)]
struct Poll<'a> {
    client: &'a Client,
    asker: &'a Asker,
    /// The oldest version that will do.
    version: Version,
    /// Set if no later one will.
    snapshot: Option<&'a Snapshot>,
    /// Otherwise, where its names were found.
    bound: Option<&'a Marker>,
}

impl Poll<'_> {
    fn polls(&self) -> &Polls {
        &self.client.0.polls
    }

    async fn answer(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        let rounded = with_rounded_bounds(read.rows());
        let rows = rounded.as_ref().unwrap_or(read.rows());
        let read = match read {
            Read::Rows(_) => Read::Rows(rows),
            Read::Export(_, outlet) => Read::Export(rows, outlet),
            Read::Aggregate(asked) => {
                let rounded = rounded.map(|rows| Aggregation {
                    rows,
                    ..asked.clone()
                });
                return Box::pin(self.aggregate(rounded.as_ref().unwrap_or(asked))).await;
            }
        };
        self.select(read).await
    }

    /// Awaits an answer from what is kept, but only for so long. The time counts from when the workers
    /// have the version. A plain read would wait for that too, and only add to their load.
    async fn unless_late<T>(
        self,
        patience: impl FnOnce() -> Duration,
        kept: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let (least, most) = timing::KEPT_PATIENCE.into_inner();
        let giving_up = async {
            // Most answers come before this ends, and their readers are not woken by each cut meanwhile.
            sleep(least / 2).await;
            let applied = (self.client.0.control).until(|state| state.applied() >= self.version);
            let _ = timeout(most, applied).await;
            sleep(patience().saturating_sub(least / 2)).await;
        };
        tokio::select! {
            biased;
            answer = kept => answer,
            () = giving_up => None,
        }
    }

    /// Has the cells answer, together with the reads like it that wait at the same time.
    async fn plain(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        if let (Read::Rows(rows), None) = (read, self.snapshot)
            && let Some(fetched) = self.polls().lookups.read(self, rows).await
        {
            return Ok(fetched);
        }
        self.coalesced(read, Box::pin(self.ask_cells(read))).await
    }

    /// Awaits `answer`, once for all the equal reads that wait together.
    async fn coalesced(
        self,
        read: Read<'_>,
        answer: impl Future<Output = Result<Fetched, SqlError>>,
    ) -> Result<Fetched, SqlError> {
        let rows = read.rows();
        let is_bounded = rows.limit.is_some() || matches!(read, Read::Aggregate(_));
        // A transaction must not keep others waiting for an old version.
        if !is_bounded || self.snapshot.is_some() || is_kept(rows.view.id) || self.is_small(rows) {
            return answer.await;
        }
        (self.polls().coalescing.read(self, read, answer)).await
    }

    async fn ask_cells(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        let (rows, polls) = (read.rows(), self.polls());
        let entries = lock(&polls.history).entries(rows.view.id);
        let turn = match entries.is_some_and(admission::is_large) && is_scan(rows) {
            true => {
                let is_light = matches!(read, Read::Rows(rows) if is_light(rows));
                Some(polls.admission.admit(&self.asker.user, is_light).await)
            }
            false => None,
        };
        // From then on its client sets its pace, and a slow one must not keep the turn.
        let flowing = async {
            if let Read::Export(_, outlet) = read {
                outlet.opened.notified().await;
                drop(turn);
            }
            std::future::pending().await
        };
        let fetched = tokio::select! {
            biased;
            fetched = Box::pin(self.read_cells(read)) => fetched?,
            never = flowing => never,
        };
        lock(&polls.history).note_entries(rows.view.id, fetched.cost.entries);
        Ok(fetched)
    }

    async fn read_cells(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        Ok(match self.snapshot {
            // A kept view gets one attempt, since its reader has somewhere else to go.
            _ if is_kept(read.rows().view.id) => {
                let snapshot = match self.snapshot {
                    Some(snapshot) => snapshot.clone(),
                    None => self.client.pin_for(read).await?,
                };
                (snapshot.try_read(read).await).map_err(|error| match error {
                    ReadError::Sql(error) => error,
                    ReadError::Unavailable(why) => unavailable(why),
                })?
            }
            Some(snapshot) => snapshot.read(read).await?,
            None => self.client.read_newest(read, self.bound).await?,
        })
    }

    /// Whether all of the view is known to be cheap to read.
    fn is_small(&self, selection: &Selection) -> bool {
        let entries = lock(&self.polls().history).entries(selection.view.id);
        entries.is_some_and(|it| it < self.asker.keep_above.unwrap_or(KEEP_ABOVE))
    }

    /// Rows that are too few to count against the gateway's limit for reads.
    fn fetched(&self, version: Version, rows: Vec<Row>) -> Fetched {
        Fetched {
            rows,
            version,
            cost: Cost::default(),
            memory: ReadMemory::new(&self.client.0.pools.reads),
        }
    }
}
