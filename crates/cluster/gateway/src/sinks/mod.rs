//! Runs this gateway's share of the sinks, each of which sends every version's changes of a view to a receiver.
//!
//! | module | what it does |
//! |---|---|
//! | `live` | steps through a view's versions in its cells, and notes those that the cells no longer have |
//! | `retrace` | has a router work those out again, and steps through them there |
//! | `round` | one such step, for all the sinks that read one provider |
//! | `feed` | puts the changes from both in the order of their versions |
//! | `runner` | numbers them, saves them in the sink's `journal`, and delivers only what that has |
//! | `courier` | decides what to send after each of the receiver's answers |
//! | `aside` | keeps the changes that the receiver has refused, to offer them again |
//! | `records` | what the journal stores |
//! | `alerts` | works out from the journal which alerts are firing, if the sink pages, by their `timing` and `labels` |
//! | `pager` | keeps Alertmanager told of those, in place of the `courier`, and remembers what it has `told` it |
//! | `touch` | knows whether this gateway may have been relieved of its sinks |
//! | `budget` | shares out the gateway's memory |
//! | `outbox` | the table that holds the journals |
//!
//! # Why nothing is lost, and a repeat can be recognised
//!
//! Only the first record with each number enters a journal, and a gateway goes on only from a journal that
//! it has read or written itself. So there is one sequence of changes, however many gateways take a sink for
//! theirs, and the choice among them needs no lease. Each delivers that sequence in order, from a point that
//! the receiver has confirmed.
//!
//! A gateway begins where the journal ends, or after the version up to which the control state says that it
//! is complete. From there every version is read, or retraced, or announced to the receiver as a *gap*.

mod alerts;
mod aside;
mod backlog;
mod budget;
mod courier;
mod feed;
mod journal;
mod labels;
mod live;
pub(crate) mod outbox;
mod pager;
mod records;
mod retrace;
mod round;
mod rows;
mod runner;
mod timing;
mod told;
mod touch;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, BoxFuture, FutureExt, abortable};
use futures::stream::FuturesUnordered;
use skewproof_control::{ClusterId, Command, ControlState, Definition, SinksReached, Version};
use skewproof_net::lock;
use skewproof_query::{Column, Row, Sink};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

pub use self::courier::Undelivered;
pub use self::labels::Pairs;
pub use self::outbox::SinkProgress;
pub use self::records::SinkChange;
use self::runner::Runner;
pub use self::told::Alert;
use self::told::Listing;
use crate::{Client, Submission};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_DEADLINE: Duration = Duration::from_secs(2);
const JOURNAL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// The control log is told how far the sinks are once in so many versions.
const VERSIONS_BETWEEN_REPORTS: Version = 8;

/// The world outside the cluster, as sinks see it.
#[async_trait::async_trait]
pub trait Receivers: Send + Sync + 'static {
    /// The text that stands for a row. Different rows must have different texts.
    fn encode(&self, columns: &[Column], row: &Row) -> Arc<str>;

    /// Returns once the receiver of a sink, which it knows by the given id, has confirmed `changes`, of which
    /// there may be none. However it ends, the receiver must get no change without those before it.
    async fn send(&self, sink: &Sink, id: &str, changes: &[SinkChange]) -> Result<(), Undelivered>;

    /// Returns once the Alertmanager at `url` has taken some of a sink's alerts, of which there may be none.
    /// It gives a time that Alertmanager's clock has passed, in milliseconds since 1970, if it said.
    async fn page(
        &self,
        _: &Sink,
        _id: &str,
        _url: &str,
        _: &[Alert],
    ) -> Result<Option<i64>, Undelivered> {
        Err(anyhow::anyhow!("this gateway cannot page").into())
    }

    /// The alerts that are firing there. If some `alertnames` are given, it may leave out those with others.
    async fn firing(
        &self,
        _: &Sink,
        _id: &str,
        _url: &str,
        _alertnames: &[&str],
    ) -> anyhow::Result<Listing> {
        anyhow::bail!("this gateway cannot page")
    }

    /// The partition that a sink should have, if it has a topic. That is its present one, if that exists.
    async fn partition(&self, _: &Sink) -> anyhow::Result<Option<i32>> {
        Ok(None)
    }
}

/// By which its receiver knows `sink`, as `cluster` runs it.
fn id_of(cluster: ClusterId, sink: &Sink) -> String {
    format!("{cluster:08x}-{}", sink.id)
}

/// What all of a gateway's sinks share.
struct Sinks {
    client: Client,
    receivers: Arc<dyn Receivers>,
    tasks: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    /// The sinks that this gateway runs, by their ids.
    running: Mutex<BTreeMap<u64, (Arc<Runner>, AbortHandle)>>,
    followers: live::Followers,
    missed: retrace::Queue,
    budget: budget::Budget,
    touch: Mutex<touch::Touch>,
    /// When the number of working gateways last fell.
    lost_gateway_at: Mutex<Option<Instant>>,
    late_samples: Mutex<Vec<backlog::Late>>,
}

impl Client {
    /// Runs this gateway's share of the sinks. One poll can take long, so it wants a thread of its own.
    pub async fn run_sinks(self, receivers: Arc<dyn Receivers>) -> Infallible {
        let (tasks, mut started) = mpsc::unbounded_channel();
        let budget = budget::Budget::new(self.0.pools.common_claim("sinks"));
        let sinks = Arc::new(Sinks {
            client: self,
            receivers,
            tasks,
            running: Mutex::default(),
            followers: live::Followers::default(),
            missed: retrace::Queue::default(),
            budget,
            touch: touch::Touch::new().into(),
            lost_gateway_at: Mutex::default(),
            late_samples: Mutex::default(),
        });
        sinks.start(sinks.clone().share_out());
        sinks.start(sinks.clone().report_versions());
        sinks.start(sinks.clone().watch_outbox());
        sinks.start(sinks.clone().keep_in_touch());
        (0..retrace::AT_ONCE).for_each(|_| sinks.start(sinks.clone().retrace_missed()));
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(task) = started.recv() => running.push(task),
                Some(()) = running.next() => {}
            }
        }
    }
}

impl Sinks {
    fn start(&self, task: impl Future<Output = ()> + Send + 'static) {
        // The receiver goes only when all tasks do.
        let _ = self.tasks.send(task.boxed());
    }

    fn now_ms(&self) -> i64 {
        self.client.0.endpoint.host().wall_micros() / 1000
    }

    /// This gateway's place among the working ones, and their number. It also notes their late samples.
    async fn place(&self) -> Option<(u64, u64)> {
        let status = timeout(ANSWER_DEADLINE, self.client.status()).await;
        let (status, own) = (status.ok()?.ok()?, &*self.client.0.endpoint.node().name);
        *lock(&self.late_samples) = backlog::late_samples(&status);
        let working = (status.nodes.iter()).filter(|it| it.role == "gateway" && it.state == "up");
        let names = BTreeSet::from_iter(working.map(|it| it.node.as_str()).chain([own]));
        Some((
            names.iter().position(|it| *it == own)? as u64,
            names.len() as u64,
        ))
    }

    /// Starts and stops sinks as they and the gateways come and go.
    async fn share_out(self: Arc<Self>) {
        let (control, mut own, mut asked_at) =
            (&self.client.0.control, None::<(u64, u64)>, None::<Instant>);
        loop {
            let catalog = self.client.catalog();
            let is_due = asked_at.is_none_or(|it| it.elapsed() >= REVIEW_INTERVAL);
            if !catalog.sinks.is_empty() && is_due {
                // If no coordinator answers, the gateways keep their shares.
                let new = self.place().await.or(own);
                if new
                    .zip(own)
                    .is_some_and(|((_, now), (_, before))| now < before)
                {
                    *lock(&self.lost_gateway_at) = Some(Instant::now());
                }
                (own, asked_at) = (new, Some(Instant::now()));
            }
            // Ids often rise in equal steps.
            let mixed = |id: u64| id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let is_own = |id| own.is_some_and(|(place, count)| mixed(id) % count == place);
            self.run_only(catalog.sinks.values().filter(|it| is_own(it.id)));
            let changed = control.until(|it| !it.catalog.sinks.ptr_eq(&catalog.sinks));
            match catalog.sinks.is_empty() {
                true => drop(control.until(|it| !it.catalog.sinks.is_empty()).await),
                false => drop(timeout(REVIEW_INTERVAL, changed).await),
            }
        }
    }

    fn run_only<'a>(self: &Arc<Self>, sinks: impl Iterator<Item = &'a Arc<Sink>>) {
        let mut running = lock(&self.running);
        let mut earlier = std::mem::take(&mut *running);
        for sink in sinks {
            let start = || {
                let runner = Arc::new(Runner::new(sink.clone()));
                let (task, handle) = abortable(runner.clone().run(self.clone()));
                self.start(task.map(drop));
                (runner, handle)
            };
            let (runner, task) = earlier.remove(&sink.id).unwrap_or_else(start);
            runner.redefine(sink);
            running.insert(sink.id, (runner, task));
        }
        earlier.values().for_each(|(_, task)| task.abort());
    }

    /// Succeeds if `sink` has the partition that it should. Otherwise it has the catalog record that one, and
    /// waits to be cancelled, as all deliveries are when their sink changes.
    async fn place_in_topic(&self, sink: &Sink) -> anyhow::Result<()> {
        let partition = self.receivers.partition(sink).await?;
        if partition == sink.partition {
            return Ok(());
        }
        let (client, sink) = (self.client.clone(), sink.clone());
        let attempt = move |state: &ControlState| {
            let mut next = (*state.catalog).clone();
            let Some(known) = next.sinks.get_mut(&sink.name).filter(|it| ***it == sink) else {
                return Ok((None, ()));
            };
            Arc::make_mut(known).partition = partition;
            let definition = Definition {
                sql: format!("-- sink {} takes its partition", sink.id),
                epoch: state.catalog_epoch,
                change: state.catalog.change_to(&next),
                ..Definition::default()
            };
            Ok((Some(definition), ()))
        };
        // Users' statements may share its batch, so it must not be cancelled with the caller.
        let logging =
            async move { (client.log_definition(None, &Submission::default(), attempt)).await };
        let (done, outcome) = oneshot::channel();
        self.start(logging.map(|it| drop(done.send(it))));
        outcome.await??;
        sleep(ANSWER_DEADLINE + 2 * REVIEW_INTERVAL).await;
        anyhow::bail!("it has yet to be given a partition")
    }

    /// Tells the control log how far the sinks are, so that nothing older is kept for them.
    async fn report_versions(self: Arc<Self>) {
        let (control, mut due) = (&self.client.0.control, 0);
        loop {
            let state = control.until(|it| it.head() >= due && !it.catalog.sinks.is_empty());
            let (state, mut alike) = (state.await, BTreeMap::<_, Vec<u64>>::new());
            for (id, (runner, _)) in lock(&self.running).iter() {
                if let Some(versions) = runner.reached(state.last_full()) {
                    alike.entry(versions).or_default().push(*id);
                }
            }
            (self.budget).recount(lock(&self.running).values().map(|(it, _)| it.bytes()));
            let report = |((saved, read), sinks)| SinksReached { sinks, saved, read };
            let reports = Vec::from_iter(alike.into_iter().map(report));
            if !reports.is_empty() {
                // It is never refused.
                let _ = control.command(Command::SinksReached(reports)).await;
            }
            due = state.head() + VERSIONS_BETWEEN_REPORTS;
        }
    }

    /// Tells the sinks what the outbox has for them, since another gateway may have written there. Now and
    /// then it deletes the journals of those that have been dropped.
    async fn watch_outbox(self: Arc<Self>) {
        let (client, mut swept_at) = (&self.client, Instant::now());
        loop {
            client
                .0
                .control
                .until(|it| !it.catalog.sinks.is_empty())
                .await;
            sleep(JOURNAL_CHECK_INTERVAL).await;
            for (sink, end) in client.journal_ends().await.unwrap_or_default() {
                (lock(&self.running).get(&sink)).inspect(|(it, _)| it.note_journal_end(end));
            }
            for (sink, saved) in client.saved_progress().await.unwrap_or_default() {
                (lock(&self.running).get(&sink))
                    .inspect(|(it, _)| it.check_progress(client, &saved));
            }
            if swept_at.elapsed() > SWEEP_INTERVAL {
                // What this fails to delete is left for the next time.
                let _ = timeout(SWEEP_INTERVAL, client.sweep_outbox()).await;
                swept_at = Instant::now();
            }
        }
    }
}
