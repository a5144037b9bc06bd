//! A gateway's handle on the cluster: define, save, read and subscribe.
//!
//! Reads never go backward, on any gateway. Each starts by appending a marker to the control log and
//! reading it back, and is then served at a version no older than the last cut before the marker.
//! Any version that an earlier read returned had been logged by then. Reads that wait together share
//! one marker.

mod backlog;
mod convoy;
mod ingest;
mod pins;
mod producers;
mod remote;
mod snapshot;
mod subscriptions;
mod vitals;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use skewproof_input::Appender;
use skewproof_log::{Log, Topic};
use skewproof_query::{Catalog, Defined, Row, Selection, SqlError, View};
use skewproof_serve::{ReadError, Subscription, Unavailable};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use self::backlog::Backlog;
use self::convoy::Convoy;
use self::pins::{Pin, Pins};
use self::remote::Remote;
pub use self::snapshot::Snapshot;
use self::subscriptions::Subscribe;
pub use self::vitals::{GridVitals, ViewVitals, Vitals};
use crate::control::{Control, ControlState, Follower, Order};
use crate::endpoint::lock;
use crate::message::{Call, Reply};
use crate::{Endpoint, Status};

const LOG_DEADLINE: Duration = Duration::from_secs(15);
const NOT_VOUCHED_FOR: &str = "no coordinator has decided anything since this gateway started";
/// A gateway acknowledges records only by a catalog that was the newest at most this long ago.
const CATALOG_TRUSTED_FOR: Duration = Duration::from_millis(250);
const READ_DEADLINE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Each version held costs the workers up to another copy of a view's rows.
const MOST_PINNED_VERSIONS: usize = 256;
const MOST_WAITING: usize = 4096;
/// Views' subscriptions are shared among this many tasks, so that a heavy view seldom delays
/// another. Those to `skewproof.producers` have one more to themselves.
const VIEW_TASKS: u64 = 4;

/// See the [module's documentation](self). Clones share everything.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    endpoint: Endpoint,
    control: Control,
    pins: Pins,
    convoy: Arc<Convoy>,
    appender: Appender,
    backlog: Arc<Backlog>,
    markers: mpsc::Sender<oneshot::Sender<()>>,
    /// When the last marker that has been read back was started.
    marked_at: Mutex<Option<Instant>>,
    subscribers: Vec<mpsc::Sender<Subscribe>>,
    /// The next sequence number of this process's INSERTs, by stream.
    inserted: Mutex<BTreeMap<u64, u64>>,
}

/// Something that must be polled for a [`Client`] to work. If one fails, the client is broken.
pub type Task = BoxFuture<'static, anyhow::Result<()>>;

fn halted(state: &ControlState) -> Result<(), SqlError> {
    let error = |why| SqlError::new("XX001", format!("the cluster has halted: {why}"));
    state.halted.as_ref().map(error).map_or(Ok(()), Err)
}

/// Fails if `view` will never have another version.
fn readable(state: &ControlState, view: &View) -> Result<(), SqlError> {
    halted(state)?;
    let dropped = || SqlError::new("42P01", format!("view \"{}\" has been dropped", view.name));
    let deployment = state.layout.views.get(&view.id).ok_or_else(dropped)?;
    let lost = |why| {
        SqlError::new(
            "55000",
            format!("view \"{}\" cannot be built: {why}", view.name),
        )
    };
    deployment.lost.as_ref().map(lost).map_or(Ok(()), Err)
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
    ) -> (Self, Vec<Task>) {
        let (control, follower) = Control::new(log.clone(), endpoint.clone());
        log.prepare(Topic::Input);
        let backlog = Arc::new(Backlog::new(log));
        let (appender, appending) = Appender::new(backlog.clone());
        let (markers, waiting) = mpsc::channel(MOST_WAITING);
        let (subscribers, requests): (_, Vec<_>) = (0..=VIEW_TASKS)
            .map(|_| mpsc::channel(MOST_WAITING))
            .unzip();
        let pins = Pins::new(endpoint.clone(), control.clone());
        let inserted = Mutex::default();
        let shared = Shared {
            endpoint,
            control,
            pins,
            convoy: Arc::default(),
            appender,
            backlog,
            markers,
            marked_at: Mutex::default(),
            subscribers,
            inserted,
        };
        let client = Self(Arc::new(shared));
        let mut tasks = vec![
            client.clone().listen(follower, inbox).boxed(),
            client.clone().log_markers(waiting).map(Ok).boxed(),
            appending.map(Ok).boxed(),
            client.0.pins.clone().log_if_unheard().map(Ok).boxed(),
        ];
        let advance = |requests| subscriptions::run(client.clone(), requests).map(Ok).boxed();
        tasks.extend(requests.into_iter().map(advance));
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
                }
                // A gateway is sent only replies, which go straight to their callers.
                _ = self.0.endpoint.receive(&mut inbox) => {}
            }
        }
    }

    async fn log_markers(self, mut requests: mpsc::Receiver<oneshot::Sender<()>>) {
        // The log may have been shortened while this gateway was down.
        let control = &self.0.control;
        (control.until(|state| control.is_vouched_for(state) || state.halted.is_some())).await;
        let mut waiting = Vec::new();
        while requests.recv_many(&mut waiting, MOST_WAITING).await > 0 {
            let started = Instant::now();
            // A marker is never refused, and a reader that has given up needs no answer.
            let _ = self.0.control.order(Order::Marker).await;
            *lock(&self.0.marked_at) = Some(started);
            for reader in waiting.drain(..) {
                let _ = reader.send(());
            }
        }
    }

    /// The control state, at least as new as when this was called.
    async fn fresh_state(&self) -> Result<Arc<ControlState>, SqlError> {
        let marked = async {
            let (sender, receiver) = oneshot::channel();
            self.0.markers.send(sender).await.ok()?;
            receiver.await.ok()?;
            Some(
                self.0
                    .control
                    .until(|state| state.head() > 0 || state.halted.is_some())
                    .await,
            )
        };
        halted(&self.0.control.state())?;
        let state = timeout(LOG_DEADLINE, marked).await.ok().flatten();
        let state =
            state.ok_or_else(
                || match self.0.control.is_vouched_for(&self.0.control.state()) {
                    true => unavailable("the control log does not answer"),
                    false => unavailable(NOT_VOUCHED_FOR),
                },
            )?;
        halted(&state).map(|()| state)
    }

    async fn order(&self, order: Order) -> Result<Option<Defined>, SqlError> {
        let unknown = "the control log does not answer, so the statement may yet take effect";
        timeout(LOG_DEADLINE, self.0.control.order(order))
            .await
            .map_err(|_| unavailable(unknown))?
    }

    fn remote<'a>(&'a self, pin: &'a Pin) -> Remote<'a> {
        Remote {
            endpoint: &self.0.endpoint,
            control: &self.0.control,
            convoy: &self.0.convoy,
            pin,
        }
    }

    /// The streams and views as this gateway last saw them.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.0.control.state().catalog.clone()
    }

    /// The streams and views, with every definition that has returned on any gateway.
    pub async fn fresh_catalog(&self) -> Result<Arc<Catalog>, SqlError> {
        Ok(self.fresh_state().await?.catalog.clone())
    }

    /// Runs one CREATE or DROP. For a new view, returns once it has been backfilled; one that
    /// turns out to need trimmed input is dropped again.
    pub async fn define(&self, sql: &str) -> Result<Defined, SqlError> {
        // Trying it here first keeps mistakes out of the log.
        Catalog::clone(&*self.fresh_catalog().await?).apply(sql)?;
        let defined = self
            .order(Order::Define(sql.into()))
            .await?
            .unwrap_or_default();
        if defined.tag == "CREATE STREAM" && self.catalog().has_dropped() {
            // Until then a gateway may take the name for a dropped stream's. Clocks' rates differ a little.
            sleep(CATALOG_TRUSTED_FOR + CATALOG_TRUSTED_FOR / 10).await;
        }
        if let Some(view) = defined.view.as_ref().or(defined.existing_view.as_ref()) {
            self.fresh_state().await?;
            let settled = |state: &ControlState| {
                let deployment = state.layout.views.get(&view.id);
                state.halted.is_some()
                    || deployment
                        .is_none_or(|d| d.lost.is_some() || d.grid_at(state.head()).is_some())
            };
            let state = self.0.control.until(settled).await;
            halted(&state)?;
            if state.layout.views.contains_key(&view.id)
                && let Err(refusal) = readable(&state, view)
            {
                let name = view.name.replace('"', "\"\"");
                let removal = format!("DROP MATERIALIZED VIEW IF EXISTS \"{name}\"");
                if defined.view.is_some() {
                    self.order(Order::Define(removal)).await?;
                }
                return Err(refusal);
            }
        }
        Ok(defined)
    }

    /// Starts moving all cells off a worker. `skewproof.nodes` shows it as `drained` when that is done.
    pub async fn drain(&self, worker: &str) -> Result<(), SqlError> {
        // An order that is read while catching up gets no answer.
        self.fresh_state().await?;
        self.order(Order::Drain(worker.into())).await.map(drop)
    }

    /// Holds the newest version.
    pub async fn snapshot(&self) -> Result<Snapshot, SqlError> {
        self.fresh_state().await?;
        if self.0.pins.versions() >= MOST_PINNED_VERSIONS {
            let why = format!(
                "this gateway already holds {MOST_PINNED_VERSIONS} versions for its readers"
            );
            return Err(SqlError::new("53400", why));
        }
        Ok(Snapshot {
            client: self.clone(),
            pin: Arc::new(self.0.pins.pin_newest()),
        })
    }

    /// Reads `selection` at the newest version or, if a fault ends that one, at a later one.
    pub async fn select(&self, selection: &Selection) -> Result<Vec<Row>, SqlError> {
        let deadline = Instant::now() + READ_DEADLINE;
        loop {
            match self.snapshot().await?.try_select(selection).await {
                Ok(rows) => return Ok(rows),
                Err(ReadError::Sql(error)) => return Err(error),
                Err(ReadError::Unavailable(Unavailable(why))) if Instant::now() > deadline => {
                    return Err(unavailable(why));
                }
                Err(ReadError::Unavailable(_)) => {}
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The rows of `selection` now, and then their changes.
    pub async fn subscribe(&self, selection: Selection) -> Result<Subscription, SqlError> {
        self.subscribe_to(Some(selection)).await
    }

    /// The rows of `skewproof.producers` now, and then their changes.
    pub async fn subscribe_producers(&self) -> Result<Subscription, SqlError> {
        self.subscribe_to(None).await
    }

    async fn subscribe_to(&self, selection: Option<Selection>) -> Result<Subscription, SqlError> {
        let not_before = self.fresh_state().await?.head();
        let (reply, subscription) = oneshot::channel();
        let task = selection
            .as_ref()
            .map_or(VIEW_TASKS, |selection| selection.view.id % VIEW_TASKS);
        // If the request is dropped, so is `reply`, and the next line says so.
        let _ = self.0.subscribers[task as usize]
            .send(Subscribe {
                selection,
                not_before,
                reply,
            })
            .await;
        subscription
            .await
            .map_err(|_| unavailable("the subscription could not be started"))
    }

    /// The nodes, their loads and the plans, from the leading coordinator.
    pub async fn status(&self) -> Result<Status, SqlError> {
        let deadline = Instant::now() + LOG_DEADLINE;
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
                other if Instant::now() > deadline => return Err(unavailable(other.complaint())),
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// Whether the cluster is taking input and answering for every view, and if not, why.
    pub fn health(&self) -> Result<(), String> {
        let state = self.0.control.state();
        halted(&state).map_err(|error| error.message)?;
        let layout = &state.layout;
        let mut views = layout.views.values();
        let broken = views.find(|view| view.serving().is_some_and(|grid| !layout.is_whole(grid)));
        if state.head() == 0 {
            Err("there is no version yet".into())
        } else if !self.0.control.is_vouched_for(&state) {
            Err(NOT_VOUCHED_FOR.into())
        } else if let Some(deployment) = broken {
            Err(format!(
                "view \"{}\" is recovering lost cells",
                deployment.view.name
            ))
        } else {
            self.overload(&state).map_or(Ok(()), Err)
        }
    }
}
