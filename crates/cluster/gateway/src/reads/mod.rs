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
//! `history.rs` notices what repeats, `coalescing.rs` runs equal plain reads once, and `admission.rs`
//! keeps one user's scans from taking all the workers' time.

mod admission;
mod coalescing;
mod history;
mod listing;
mod outlet;
mod results;

use std::sync::{Arc, Mutex};

use futures::FutureExt;
use skewproof_control::{ControlState, Keep, Version, is_kept, timing};
use skewproof_net::lock;
use skewproof_query::{Aggregation, Catalog, Row, Selection, SqlError};
use skewproof_serve::{ReadError, is_light, is_scan};
use skewproof_sql::{KeptAggregate, KeptSelection, LeadingRows};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use self::admission::Admission;
use self::coalescing::Coalescing;
use self::history::{History, Topic};
pub use self::listing::KeptRead;
pub use self::outlet::Outlet;
use self::results::Results;
use crate::{Client, Cost, Fetched, Read, ReadMemory, Snapshot, Task, unavailable};

/// The default for [`Asker::keep_above`].
pub const KEEP_ABOVE: u64 = 10_000;
/// A hidden view costs the cluster more than a subscription, so its read must cost this many times more.
const HIDDEN_VIEW_FACTOR: u64 = 5;
/// How many of a view's first rows are searched for its first groups, in each further attempt.
const DEPTHS: [usize; 3] = [512, 2048, 8192];
/// A selection is kept at this asking, and an aggregate, which is dearer to start, at the next.
const ASKINGS_TO_KEEP: u32 = 2;
/// A view whose groups all span cells is copied into the routers for a kept view, if it has no more
/// entries than this.
const MAX_SPREAD_ENTRIES: u64 = 1 << 20;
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

    /// Like [`Client::read`], but uses what is kept, and keeps the read if it is worth that.
    pub async fn poll(&self, read: Read<'_>, asker: &Asker) -> Result<Fetched, SqlError> {
        let poll = Poll {
            client: &self.client,
            asker,
            version: self.state.head(),
            snapshot: None,
        };
        (self
            .client
            .unless_lagging(&read.rows().view, Box::pin(poll.answer(read))))
        .await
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
        let poll = Poll {
            client: &self.client,
            asker,
            version: self.version(),
            snapshot: Some(self),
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
}

impl Poll<'_> {
    fn polls(&self) -> &Polls {
        &self.client.0.polls
    }

    async fn answer(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        match read {
            Read::Rows(_) | Read::Export(..) => self.select(read).await,
            Read::Aggregate(aggregation) => {
                let answer = Box::pin(self.aggregate(aggregation));
                match self.snapshot.is_none() && self.asker.keep_above.is_some() {
                    true => (self.polls().coalescing.aggregate(self, aggregation, answer)).await,
                    false => answer.await,
                }
            }
        }
    }

    async fn select(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        let kept = (self.asker.keep_above).and_then(|_| KeptSelection::of(read.rows()));
        let Some(kept) = kept else {
            return self.plain(read).await;
        };
        let (topic, results) = (Topic::of(self.asker, &kept.pieces), &self.polls().results);
        if let Some((version, rows)) = self
            .unless_late(&topic, results.read(self, &kept.pieces))
            .await
            && let Ok(rows) = kept.finish(&rows)
        {
            return Ok(self.fetched(version, rows));
        }
        let (fetched, askings) = self.plain_and_noted(read, topic).await?;
        let has_flowed = matches!(read, Read::Export(_, outlet) if outlet.is_open());
        if askings >= ASKINGS_TO_KEEP && !has_flowed && results::is_small(&fetched.rows) {
            results.open(self, kept.pieces, fetched.cost);
        }
        Ok(fetched)
    }

    async fn aggregate(self, aggregation: &Aggregation) -> Result<Fetched, SqlError> {
        if let Some(fetched) = self.among_leading_rows(aggregation).await? {
            return Ok(fetched);
        }
        let kept = (self.asker.keep_above).and_then(|_| KeptAggregate::of(aggregation));
        let Some(kept) = kept else {
            return self.plain(Read::Aggregate(aggregation)).await;
        };
        let request = Keep {
            source: aggregation.rows.view.id,
            query: kept.query.clone(),
            user: self.asker.user.clone(),
        };
        let topic = Topic::of(self.asker, &(request.source, &request.query));
        if let Some(fetched) = self
            .unless_late(&topic, self.in_kept_view(&kept, &request))
            .await
        {
            let _ = self.polls().requests.try_send((request, None));
            return Ok(fetched);
        }
        let read = Read::Aggregate(aggregation);
        let (fetched, askings) = self.plain_and_noted(read, topic).await?;
        let state = self.client.0.control.state();
        let is_spread = (state.provider(request.source)).is_some_and(|it| it.spreads_every_group());
        if askings > ASKINGS_TO_KEEP
            && self.asker.keep_above <= Some(fetched.cost.rows / HIDDEN_VIEW_FACTOR)
            && (!is_spread || fetched.cost.entries <= MAX_SPREAD_ENTRIES)
            && let Some(view) = kept.compile(&state.catalog)
        {
            let _ = self.polls().requests.try_send((request, Some(view)));
        }
        Ok(fetched)
    }

    /// Awaits an answer from what is kept, but only for so long. The time counts from when the workers
    /// have the version. A plain read would wait for that too, and only add to their load.
    async fn unless_late<T>(
        self,
        topic: &Topic,
        kept: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let patience = lock(&self.polls().history).patience(topic);
        let giving_up = async {
            let applied = (self.client.0.control).until(|state| state.applied() >= self.version);
            let _ = timeout(*timing::KEPT_PATIENCE.end(), applied).await;
            sleep(patience).await;
        };
        tokio::select! {
            biased;
            answer = kept => answer,
            () = giving_up => None,
        }
    }

    /// The answer, if the view is not small and its first rows decide the answer.
    async fn among_leading_rows(
        self,
        aggregation: &Aggregation,
    ) -> Result<Option<Fetched>, SqlError> {
        let leading = LeadingRows::of(aggregation).filter(|_| !self.is_small(&aggregation.rows));
        let Some(leading) = leading.filter(|it| is_light(&it.selection(DEPTHS[0]))) else {
            return Ok(None);
        };
        let topic = Topic::of(self.asker, aggregation);
        let least = (lock(&self.polls().history).depth(&topic)).max(leading.wanted());
        for depth in DEPTHS.into_iter().filter(|depth| *depth > least) {
            let fetched = self.select(Read::Rows(&leading.selection(depth))).await?;
            if let Some(rows) = leading.groups(&fetched.rows, depth) {
                return Ok(Some(Fetched { rows, ..fetched }));
            }
            lock(&self.polls().history).note_too_shallow(topic.clone(), depth);
        }
        Ok(None)
    }

    /// The answer from the aggregate's kept view, if there is one that can give it.
    async fn in_kept_view(self, kept: &KeptAggregate<'_>, request: &Keep) -> Option<Fetched> {
        let state = (self.snapshot)
            .map_or_else(|| self.client.0.control.state(), |it| it.pin.state.clone());
        let view = state.readable_kept(state.find_kept(request.source, &request.query)?)?;
        let selection = (kept.selection(view)).filter(|_| kept.is_kept_in(view, &state.catalog))?;
        let mut fetched = self.select(Read::Rows(&selection)).await.ok()?;
        kept.complete(&mut fetched.rows);
        Some(fetched)
    }

    /// Also returns how often the asker has lately asked about `topic`, if that was costly.
    async fn plain_and_noted(
        self,
        read: Read<'_>,
        topic: Topic,
    ) -> Result<(Fetched, u32), SqlError> {
        let started = Instant::now();
        let fetched = self.plain(read).await?;
        let askings = match (self.asker.keep_above).is_some_and(|it| fetched.cost.rows >= it) {
            true => lock(&self.polls().history).note_costly(topic, started.elapsed()),
            false => 0,
        };
        Ok((fetched, askings))
    }

    /// Has the cells answer, once for all the equal reads that wait together.
    async fn plain(self, read: Read<'_>) -> Result<Fetched, SqlError> {
        let rows = read.rows();
        let is_bounded = rows.limit.is_some() || matches!(read, Read::Aggregate(_));
        // A transaction must not keep others waiting for an old version.
        if !is_bounded || self.snapshot.is_some() || is_kept(rows.view.id) || self.is_small(rows) {
            return self.ask_cells(read).await;
        }
        (self.polls().coalescing.read(self, read)).await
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
            None => self.client.read_newest(read).await?,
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
            memory: ReadMemory::new(self.client.0.memory.clone()),
        }
    }
}
