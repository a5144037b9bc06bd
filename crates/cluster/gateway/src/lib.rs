//! A gateway's interface to the cluster. A [`Client`] defines streams and views, saves records,
//! reads views and subscribes to them.
//!
//! The HTTP, PostgreSQL and Kafka front ends are built on it. It depends on `follower` for the
//! control state, on `input` for appending records, on `serve` for combining the cells' answers,
//! and on `net`. Start with [`Client`] in this file. Then read `ingest.rs` for writes, and
//! `snapshot.rs` and `remote.rs` for reads. `polls` keeps the reads that repeat.
//!
//! # Why reads never go back in time
//!
//! Each read first appends a *marker* to the control log, and waits until this gateway has read it
//! back. The read is then served at the newest cut that the gateway knows, which is at least the
//! last cut before the marker.
//!
//! Suppose that an earlier read, on any gateway, returned version V before this read began. V's cut
//! was in the log by then, so it precedes the marker, and this read gets V or a later version. The
//! argument needs no clock and no leader. Reads that are waiting at the same time share one marker,
//! but a read never uses a marker that was appended before the read began.
//!
//! If the log can say for certain where it ends, that end serves as a marker does, and nothing is appended.

mod backlog;
mod backoff;
mod batches;
mod connections;
mod copies;
mod credit;
mod deciding;
mod defining;
mod distrust;
mod dropping;
mod duplicates;
mod ends;
mod errors;
mod falls;
mod fences;
mod hedging;
mod ingest;
mod lag;
mod lanes;
mod markers;
mod memory;
mod outcomes;
mod overload;
mod pins;
mod pools;
mod producers;
mod reads;
mod records;
mod remote;
mod renewing;
mod rereading;
mod sinks;
mod snapshot;
mod staleness;
mod streams;
mod submission;
mod subscriptions;
mod summary;
mod transaction;

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
pub use credit::Via;
pub use fences::{Epoch, Named, Names};
use futures::future::{BoxFuture, FutureExt};
pub use ingest::{Posted, Submitted};
pub use overload::Carried;
use skewproof_control::{Command, ControlState, Version, timing};
pub use skewproof_control::{OUTCOME_UNKNOWN, Owner, Proof, Reads};
use skewproof_follower::{Control, Follower};
use skewproof_input::{Appender, Stamp};
use skewproof_log::{Log, Topic};
use skewproof_net::{Call, Endpoint, Incoming, Reply, Status, lock};
use skewproof_query::{Catalog, Row, Selection, SqlError, View};
use skewproof_serve::{Backlogs, Pace, ReadError, Subscriber, Subscription, Unavailable};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::backlog::Backlog;
use crate::backoff::Backoff;
use crate::connections::Connections;
pub use crate::connections::{ConnectionList, Registration};
pub use crate::errors::ErrorSource;
pub use crate::lag::ViewHealth;
use crate::markers::Need;
pub use crate::memory::ReadMemory;
use crate::pins::{Pin, Pinned, Pins};
pub use crate::pools::{MAX_TREE_BYTES, Pools};
use crate::reads::Polls;
pub use crate::reads::{Asker, KEEP_ABOVE, KeptRead, Marker, Outlet};
use crate::remote::Remote;
pub use crate::sinks::{Alert, Pairs, Receivers, SinkChange, SinkProgress, Undelivered};
pub use crate::snapshot::{Cost, Fetched, Read, Snapshot};
use crate::streams::TopicCheck;
pub use crate::streams::{SourceHealth, SourceState, StreamHealth};
pub use crate::submission::{Caller, Submission};
use crate::subscriptions::Subscribe;
pub use crate::summary::{ClusterSummary, GridSummary, SharedBy, ViewSummary};
pub use crate::transaction::{
    Changes, Draft, Hold, OwnRecord, OwnRows, RowsRead, Savepoint, Turns, Unfinished, Writer,
    is_conflict,
};

const LOG_UNCONFIRMED: &str = "no coordinator has decided anything since this gateway started";
const MAX_WAITING: usize = 4096;
/// More than are on their way to the workers when the log stops.
const MANY_UNDELIVERED_VERSIONS: Version = 16;

/// See the [module's documentation](self). Clones share everything.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    endpoint: Endpoint,
    control: Control,
    pins: Pins,
    polls: Polls,
    slow_readers: Arc<Backlogs>,
    staleness: staleness::Staleness,
    pools: Pools,
    batches: batches::Batches,
    connections: Connections,
    appender: Appender,
    backlog: Arc<Backlog>,
    markers: MarkerQueue,
    /// The same for saved records. It may be the same queue.
    confirmations: MarkerQueue,
    /// When the last marker that has served saved records was begun.
    confirmed_until: Mutex<Option<Instant>>,
    /// Takes the commits that have only records, and are ready to be decided.
    undecided: mpsc::UnboundedSender<deciding::Share>,
    /// Takes the numbers of the announcements that statements have waited for long enough.
    overdue: mpsc::UnboundedSender<Vec<u64>>,
    /// The decided stages that a reader has given up waiting for.
    stuck_stages: Mutex<Vec<skewproof_control::StageId>>,
    /// The commits whose stages have yet to be appended.
    appending: transaction::Line,
    /// The newest version that this gateway knows, and when it learnt of it.
    newest: Mutex<(Version, Instant)>,
    /// The same for the newest version that every worker has received.
    delivered: Mutex<(Version, Instant)>,
    awaited_fall: falls::AwaitedFall,
    subscribers: Vec<mpsc::UnboundedSender<Subscribe>>,
    crowds: lanes::Crowds,
    topic_check: OnceLock<TopicCheck>,
    rereadings: rereading::Rereadings,
    find_owner: OnceLock<Box<skewproof_define::FindOwner>>,
}

/// Takes the callers that wait for the next marker to be read back.
type MarkerQueue = mpsc::Sender<markers::Request>;

/// Something that must be polled for a [`Client`] to work. If one fails, the client is broken.
pub type Task = BoxFuture<'static, anyhow::Result<()>>;

/// Where a [`Task`] may be polled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    /// Beside other tasks.
    Shared,
    /// Beside those that receive records.
    Ingest,
    /// By itself, because one poll can take many seconds.
    Own,
}

fn halted(state: &ControlState) -> Result<(), SqlError> {
    let error = |why| SqlError::new("XX001", format!("the cluster has halted: {why}"));
    state.halted.as_ref().map(error).map_or(Ok(()), Err)
}

/// Fails if `view` cannot be read, and waiting a little would not help.
fn readable(state: &ControlState, view: &View) -> Result<(), SqlError> {
    halted(state)?;
    let dropped = || SqlError::new("42P01", format!("view \"{}\" has been dropped", view.name));
    let deployment = state.provider(view.id).ok_or_else(dropped)?;
    let message = match (deployment.lifecycle.failure(), deployment.suspension()) {
        (Some(why), _) => format!("view \"{}\" cannot be built: {why}", view.name),
        (_, Some(why)) => format!("view \"{}\" is suspended: {why}", view.name),
        _ => match state.layout.suspended_source(deployment) {
            Some((source, why)) => {
                format!(
                    "view \"{}\" reads \"{source}\", which is suspended: {why}",
                    view.name
                )
            }
            None => return lag::check_no_gap(state, view),
        },
    };
    Err(SqlError::new("55000", message))
}

fn unavailable(why: impl std::fmt::Display) -> SqlError {
    SqlError::new("57P03", format!("the cluster is unavailable: {why}"))
}

impl Client {
    /// A client, and the tasks that drive it.
    pub fn new(
        endpoint: Endpoint,
        inbox: mpsc::Receiver<Bytes>,
        log: Arc<dyn Log>,
    ) -> (Self, Vec<(Thread, Task)>) {
        let (control, follower) = Control::new(log, endpoint.clone());
        let log = control.log();
        log.prepare(Topic::Input);
        let is_end_certain = log.is_end_certain();
        let backlog = Arc::new(Backlog::new(log));
        let (writer, agreed) = (endpoint.clone(), control.clone());
        let (appender, appending) = Appender::new(backlog.clone(), move || Stamp {
            id: writer.unique(),
            time_micros: agreed.state().believable(writer.host().wall_micros()),
        });
        let (markers, waiting) = mpsc::channel(MAX_WAITING);
        let mut queues = vec![waiting];
        // Where reads need markers too, records share them: two at once would take turns in Kafka's client.
        let mut confirmations = markers.clone();
        if is_end_certain {
            let (own, unconfirmed) = mpsc::channel(MAX_WAITING);
            confirmations = own;
            queues.push(unconfirmed);
        }
        let marking = queues
            .into_iter()
            .map(|it| markers::log(control.clone(), it));
        let marking = futures::future::join_all(marking);
        let (subscribers, requests): (_, Vec<_>) = (0..=lanes::PRODUCERS_TASK)
            .map(|_| mpsc::unbounded_channel())
            .unzip();
        let pins = Pins::new(endpoint.clone(), control.clone());
        let (polls, poll_tasks) = Polls::new();
        let pools = Pools::new();
        let (undecided, commits) = mpsc::unbounded_channel();
        let (overdue, announcements) = mpsc::unbounded_channel();
        let shared = Shared {
            endpoint,
            control,
            pins,
            polls,
            slow_readers: Backlogs::within(pools.common_claim("slow subscribers")).into(),
            staleness: staleness::Staleness::default(),
            pools,
            batches: batches::Batches::default(),
            connections: Connections::default(),
            appender,
            backlog,
            markers,
            confirmations,
            confirmed_until: Mutex::default(),
            newest: Mutex::new((0, Instant::now())),
            delivered: Mutex::new((0, Instant::now())),
            awaited_fall: falls::AwaitedFall::default(),
            subscribers,
            crowds: lanes::Crowds::default(),
            topic_check: OnceLock::new(),
            rereadings: rereading::Rereadings::default(),
            find_owner: OnceLock::new(),
            undecided,
            overdue,
            stuck_stages: Mutex::default(),
            appending: transaction::Line::default(),
        };
        let client = Self(Arc::new(shared));
        let tasks = [
            client.clone().listen(follower, inbox).boxed(),
            marking.map(|_| Ok(())).boxed(),
            client.clone().log_batches().map(Ok).boxed(),
            client.clone().decide_commits(commits).map(Ok).boxed(),
            client.clone().make_void(announcements).map(Ok).boxed(),
            client.clone().renew_views().map(Ok).boxed(),
            client.0.backlog.clone().forget_garbled().map(Ok).boxed(),
            client.0.pins.clone().log_if_unheard().map(Ok).boxed(),
        ];
        let advance = |requests| subscriptions::run(client.clone(), requests).map(Ok).boxed();
        let mut tasks = Vec::from(tasks.map(|task| (Thread::Shared, task)));
        tasks.push((Thread::Ingest, appending.map(Ok).boxed()));
        tasks.extend(
            (0..)
                .map(lanes::thread)
                .zip(requests.into_iter().map(advance)),
        );
        tasks.extend(poll_tasks(&client).map(|task| (Thread::Shared, task)));
        (client, tasks)
    }

    async fn listen(
        self,
        follower: Follower,
        mut inbox: mpsc::Receiver<Bytes>,
    ) -> anyhow::Result<()> {
        let mut following = std::pin::pin!(follower.run());
        let mut changes = self.0.control.clone();
        loop {
            tokio::select! {
                biased;
                result = &mut following => return result,
                state = changes.changed() => {
                    self.0.pins.report();
                    self.report_lag(&state);
                    let ages = self.0.staleness.by_view(self.0.endpoint.host().wall_micros());
                    self.0.endpoint.report().subscribers_staleness = ages;
                    self.note_versions(&state);
                }
                // Replies go straight to their callers, and only other gateways call a gateway.
                incoming = self.0.endpoint.receive(&mut inbox) => {
                    if let Incoming::Call(caller, call) = incoming {
                        self.0.endpoint.reply(&caller, self.0.connections.answer(&call));
                    }
                }
            }
        }
    }

    /// The control state, at least as new as when this was called. No definition that had been given up by
    /// then takes effect later.
    async fn fresh_state(&self) -> Result<Arc<ControlState>, SqlError> {
        let state = self.after_marker(Need::Read, Instant::now()).await?;
        let state = self.after_announcements(state, |it| it.defines).await?;
        Ok(self.after_any_fall(state).await)
    }

    /// The control state after a marker that was begun no earlier than `since`.
    async fn after_marker(
        &self,
        need: Need,
        since: Instant,
    ) -> Result<Arc<ControlState>, SqlError> {
        let queue = match need {
            Need::Read => &self.0.markers,
            Need::Records => &self.0.confirmations,
        };
        let marked = async {
            if need == Need::Read || *lock(&self.0.confirmed_until) <= Some(since) {
                let (answer, begun) = oneshot::channel();
                let request = markers::Request {
                    need,
                    since,
                    answer,
                };
                queue.send(request).await.ok()?;
                let begun = begun.await.ok()?;
                if need == Need::Records {
                    *lock(&self.0.confirmed_until) = Some(begun);
                }
            }
            let has_ended = |state: &ControlState| self.is_usable(state) || state.halted.is_some();
            Some(self.0.control.until(has_ended).await)
        };
        halted(&self.0.control.state())?;
        let state = timeout(timing::LOG_DEADLINE, marked).await.ok().flatten();
        let state = state.ok_or_else(|| self.why_unmarked())?;
        halted(&state).map(|()| state)
    }

    /// The log may have been shortened while this gateway was down.
    fn is_usable(&self, state: &ControlState) -> bool {
        state.head() > 0 && self.0.control.is_log_confirmed(state)
    }

    fn why_unmarked(&self) -> SqlError {
        match self.0.control.is_log_confirmed(&self.0.control.state()) {
            true => unavailable("the control log does not answer"),
            false => unavailable(LOG_UNCONFIRMED),
        }
    }

    /// For an input entry that this gateway appends by itself.
    fn stamp(&self) -> Stamp {
        let now = self.0.endpoint.host().wall_micros();
        Stamp {
            id: self.0.endpoint.unique(),
            time_micros: self.0.control.state().believable(now),
        }
    }

    async fn command(&self, command: Command) -> Result<(), SqlError> {
        let unknown = "the control log does not answer, so the statement may yet take effect";
        timeout(timing::LOG_DEADLINE, self.0.control.command(command))
            .await
            .map_err(|_| SqlError::new(OUTCOME_UNKNOWN, unknown))?
    }

    fn remote<'a>(&'a self, pin: &'a Pin) -> Remote<'a> {
        Remote {
            endpoint: &self.0.endpoint,
            control: &self.0.control,
            pin,
        }
    }

    /// The streams and views as this gateway last saw them.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.0.control.state().catalog.clone()
    }

    /// Whether `user` owns the view or sink with this id.
    pub fn is_owned_by(&self, id: u64, user: &str) -> bool {
        let state = self.0.control.state();
        state.owners.of(id).is_some_and(|it| *it.name == *user)
    }

    /// The streams and views, with every definition that has returned on any gateway.
    pub async fn fresh_catalog(&self) -> Result<Arc<Catalog>, SqlError> {
        Ok(self.fresh_state().await?.catalog.clone())
    }

    /// Starts moving all cells off a worker. `skewproof.nodes` shows it as `drained` when that is done.
    pub async fn drain(&self, worker: &str, submission: &Submission) -> Result<(), SqlError> {
        // A command that is read while catching up gets no answer.
        self.fresh_state().await?;
        submission.begin();
        self.command(Command::Drain(worker.into())).await
    }

    /// Holds the newest version of every view, or the next if some of them skip that.
    pub async fn snapshot(&self) -> Result<Snapshot, SqlError> {
        let awaited = self.await_all_commits(self.fresh_state().await?).await?;
        let snapshot = self.pin_current(|_| Pinned::Everything).await?;
        Ok(snapshot.without_relations_of(awaited))
    }

    /// A version of what `choose` finds that is no older than the newest which this gateway knows.
    async fn pin_current(
        &self,
        choose: impl Fn(&ControlState) -> Pinned,
    ) -> Result<Snapshot, SqlError> {
        loop {
            let epoch = self.0.control.state().catalog_epoch;
            if !self.0.control.state().commits.is_empty() {
                Box::pin(self.until_rows_match_catalog(&choose)).await?;
            }
            let head = self.0.control.state().head();
            let is_due =
                |state: &ControlState| state.halted.is_some() || choose(state).head(state) >= head;
            let state = timeout(timing::READ_DEADLINE, self.0.control.until(is_due)).await;
            halted(&*state.map_err(|_| unavailable("no new version is being made"))?)?;
            let snapshot = self.pin_newest(&choose);
            // A commit may have changed the catalog meanwhile, and have its rows in a later version.
            let state = &snapshot.pin.state;
            if state.catalog_epoch == epoch || snapshot.version() == state.head() {
                return Ok(snapshot);
            }
        }
    }

    /// The newest version that this gateway knows, which may be older than another gateway's.
    fn pin_newest(&self, choose: impl FnOnce(&ControlState) -> Pinned) -> Snapshot {
        Snapshot {
            client: self.clone(),
            pin: Arc::new(self.0.pins.pin_newest(choose)),
            in_doubt: Vec::new(),
        }
    }

    /// The memory that its users share.
    pub fn pools(&self) -> &Pools {
        &self.0.pools
    }

    /// The rows of `selection`, as [`Client::read`] gives them.
    pub async fn select(&self, selection: &Selection) -> Result<Vec<Row>, SqlError> {
        Ok(self.read(Read::Rows(selection)).await?.rows)
    }

    /// Reads at the newest version or, if a fault ends that one, at a later one.
    pub async fn read(&self, read: Read<'_>) -> Result<Fetched, SqlError> {
        (self.after_commits(self.fresh_state().await?, &read.rows().view)).await?;
        (self.unless_lagging(&read.rows().view, self.read_newest(read, None))).await
    }

    /// The caller has read back a marker. If it says that `read` was `bound` there, this fails rather than read
    /// under other names.
    async fn read_newest(
        &self,
        read: Read<'_>,
        bound: Option<&Marker>,
    ) -> Result<Fetched, SqlError> {
        let deadline = Instant::now() + timing::READ_DEADLINE;
        // A read that outlasts so many versions for want of memory would outlast the next too.
        const MAX_VERSIONS_GIVEN_UP: u32 = 3;
        let (mut backoff, mut given_up) = (Backoff::default(), 0);
        loop {
            let snapshot = self.pin_for(read).await?;
            if bound.is_some_and(|it| !it.holds_in(&snapshot.pin.state.catalog, &read.rows().view))
            {
                return Err(unavailable(
                    "a name has changed since the statement was bound",
                ));
            }
            match snapshot.try_read(read).await {
                Ok(rows) => return Ok(rows),
                Err(ReadError::Sql(error)) => return Err(error),
                Err(ReadError::Unavailable(Unavailable(why))) if Instant::now() > deadline => {
                    return Err(unavailable(why));
                }
                Err(ReadError::Unavailable(_)) => {}
            }
            if let Err(error) = snapshot.check_not_given_up() {
                given_up += 1;
                if given_up == MAX_VERSIONS_GIVEN_UP {
                    return Err(error);
                }
            }
            drop(snapshot);
            backoff.pause().await;
            self.fresh_state().await?;
        }
    }

    /// The rows of `selection` now, and then their changes. What that takes counts as `user`'s memory.
    pub async fn subscribe(
        &self,
        selection: Selection,
        user: &str,
    ) -> Result<Subscription, SqlError> {
        let marker = self.marker().await?;
        (marker.subscribe(selection, Vec::new(), user, &Pace::default())).await
    }

    /// The rows of `skewproof.producers` now, and then their changes.
    pub async fn subscribe_producers(&self) -> Result<Subscription, SqlError> {
        let not_before = self.fresh_state().await?.head();
        let (subscriber, subscription) =
            Subscriber::counted(None, not_before, &self.0.slow_readers);
        self.place(subscriber);
        Ok(subscription)
    }

    /// About the memory of its subscribers' backlogs, and of their largest update since the last call.
    pub fn take_subscribers_load(&self) -> usize {
        self.0.slow_readers.take_load()
    }

    /// The nodes, their loads and the plans, from the leading coordinator.
    pub async fn status(&self) -> Result<Status, SqlError> {
        let deadline = Instant::now() + timing::LOG_DEADLINE;
        loop {
            let reply = match &self.0.control.state().leader {
                Some((leader, _)) => {
                    self.0
                        .endpoint
                        .call(&leader.address, Call::Status, Duration::from_secs(1))
                        .await
                }
                None => Reply::Refused("no coordinator has taken the lead".into()),
            };
            match reply {
                Reply::Status(status) => return Ok(status),
                other if Instant::now() > deadline => return Err(unavailable(other.into_error())),
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    }

    fn note_versions(&self, state: &ControlState) {
        let (newest, delivered) = (&self.0.newest, &self.0.delivered);
        for (known, version) in [(newest, state.head()), (delivered, state.frontier())] {
            let mut known = lock(known);
            if known.0 != version {
                *known = (version, Instant::now());
            }
        }
    }

    /// For how long this gateway has seen no new version. Even an idle cluster cuts several a second.
    pub fn standstill(&self) -> std::time::Duration {
        lock(&self.0.newest).1.elapsed()
    }

    /// If this gateway has been told to stop, how much has passed of the time that it stays, from 0 to 1.
    pub fn departure(&self) -> Option<f64> {
        let passed = self.0.endpoint.leaving_for()?;
        Some(passed.div_duration_f64(timing::CLIENTS_SENT_AWAY_OVER))
    }

    /// Whether the cluster is taking input and answering for every view, and if not, why.
    pub fn health(&self) -> Result<(), String> {
        let state = self.0.control.state();
        halted(&state).map_err(|error| error.message)?;
        let damage = self.0.endpoint.report().damage.clone();
        if let Some(damage) = damage.iter().find(|damage| !damage.has_good_copy) {
            return Err(damage.to_string());
        }
        let layout = &state.layout;
        // A view that reads a suspended one is waiting for its owner, and not for the cluster. One that
        // resyncs has lost nothing itself.
        let mut views = (layout.named()).filter(|view| layout.suspended_source(view).is_none());
        let broken = views.find(|view| view.serving().is_some_and(|grid| !layout.is_whole(grid)));
        let standstill = self.standstill();
        // The only router keeps its partitions even if it is stuck.
        let is_undelivered = lock(&self.0.delivered).1.elapsed() > timing::UNDELIVERED_AFTER
            && state.head() >= state.frontier() + MANY_UNDELIVERED_VERSIONS;
        if self.departure().is_some() {
            Err("this gateway is stopping".into())
        } else if state.head() == 0 {
            Err("there is no version yet".into())
        } else if !self.0.control.is_log_confirmed(&state) {
            Err(LOG_UNCONFIRMED.into())
        } else if layout.assignment.iter().any(Option::is_none) {
            Err("no router is reading the input".into())
        } else if let Some(peer) = self.0.endpoint.unreachable_peer() {
            Err(format!("this gateway's link to {peer} is broken"))
        } else if let Some(broker) = self.0.backlog.lost_leader() {
            Err(format!("this gateway gets no answer from broker {broker}"))
        } else if let Some(deployment) = broken {
            Err(format!(
                "view \"{}\" is recovering lost cells",
                deployment.view.name
            ))
        } else if standstill > timing::LOG_DEADLINE {
            let seconds = standstill.as_secs();
            Err(format!(
                "no version has come through the control log for {seconds} s"
            ))
        } else {
            let full = state.backpressure.values().next().cloned();
            let stuck = || is_undelivered.then(|| "versions are not reaching the workers".into());
            let why = full
                .or_else(|| self.overload(&state, Via::Request))
                .or_else(stuck);
            why.map_or(Ok(()), Err)
        }
    }
}
