//! The dashboards: subscribers, pollers, and one subscriber that never reads.
//!
//! They reconnect after any failure. They only note what came and when.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use skewproof_load::table::Table;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use super::Args;
use super::digest::Digest;
use super::paced;
use super::questions::{Kind, Question};
use super::sample::ShownKeys;
use super::staleness::histogram;
use super::subscription::{self, Event};
use super::trial::Trial;

const POLL_EVERY: Duration = Duration::from_millis(500);

/// A complete version, as one subscriber got it.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub version: u64,
    pub digest: Digest,
    pub at_ms: u32,
    /// An index into [`Notes::queries`].
    pub query: u32,
}

/// Everything that one subscriber saw.
pub struct Notes {
    pub view: &'static str,
    pub kind: Kind,
    /// One for each time that it chose to subscribe.
    pub queries: Vec<String>,
    pub receipts: Vec<Receipt>,
    /// Kept only if the run is checked from a sample.
    pub shown: ShownKeys,
}

/// What a subscriber watches, given the time as of which it knows the hot job.
type Watched = Box<dyn Fn(u64) -> String + Send + Sync>;

/// One subscriber's part in a run.
struct Subscriber {
    view: &'static str,
    kind: Kind,
    watched: Watched,
    /// The gateway that it tries first, unless it takes the next in turn.
    gateway: Option<usize>,
}

/// What the dashboards are told.
#[derive(Clone, Copy, Default)]
pub struct Cue {
    hot_as_of: u64,
    pub reconnections: u32,
    pub closed: bool,
}

pub struct Dashboards {
    cue: watch::Sender<Cue>,
    /// One more than each subscriber's latest version.
    progress: Vec<Arc<AtomicU64>>,
    subscribers: JoinSet<Notes>,
    paced: JoinSet<Vec<Notes>>,
    pollers: JoinSet<Histogram<u64>>,
    _never_reads: JoinSet<()>,
}

impl Dashboards {
    /// An eighth of them poll. Several views share them equally, and the crowd too.
    pub fn open(trial: &Arc<Trial>, args: &Args) -> Result<Self> {
        let (count, crowd) = (args.dashboards as usize, args.crowd);
        let mut random = SmallRng::seed_from_u64(trial.feed.settings().seed);
        let mut question = |number: usize| {
            let shape = trial.shapes[number % trial.shapes.len()];
            let keys = shape.draw_keys(&trial.feed, trial.warm_up, &mut random);
            (
                Question::new(shape, number / trial.shapes.len(), keys)
                    .limited_to(args.panel_limit),
                shape.single_row(keys),
            )
        };
        let cue = watch::Sender::new(Cue {
            hot_as_of: trial.feed.settings().live_from,
            ..Cue::default()
        });
        let (polling, subscribed) = (count / 8, count - count / 8);
        let (mut progress, mut subscribers) = (Vec::new(), JoinSet::new());
        let mut open = |view, kind, watched: Watched, gateway| {
            let (trial, reached) = (trial.clone(), Arc::<AtomicU64>::default());
            progress.push(reached.clone());
            let subscriber = Subscriber {
                view,
                kind,
                watched,
                gateway,
            };
            subscribers.spawn(subscribe(trial, subscriber, cue.subscribe(), reached));
        };
        for number in 0..subscribed {
            let (question, feed) = (question(number).0, trial.feed.clone());
            let (view, kind) = (question.shape.view, question.kind);
            open(
                view,
                kind,
                Box::new(move |at| question.sql(&feed, at)),
                None,
            );
        }
        let pollers = (0..polling).map(|number| {
            let phase = POLL_EVERY * number as u32 / polling as u32;
            poll(trial.clone(), question(number).1, cue.subscribe(), phase)
        });
        let pollers = pollers.collect();
        let _never_reads = JoinSet::from_iter([never_read(trial.clone(), question(0).0)]);
        let (gateways, run) = (trial.cluster.sql.len(), trial.warm_up..trial.micros);
        let views = (&*trial.feed, &trial.shapes[..]);
        let members = crowd.draw(gateways, views, run, &mut random)?;
        let (at_pace, plain): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|_| crowd.is_paced());
        for member in plain {
            let (view, kind, gateway) = (member.view, member.kind(), Some(member.gateway));
            open(view, kind, Box::new(move |_| member.sql.clone()), gateway);
        }
        let mut paced = JoinSet::new();
        for members in paced::connections(at_pace) {
            let reached = Arc::<AtomicU64>::default();
            progress.push(reached.clone());
            paced.spawn(paced::subscribe(
                trial.clone(),
                members,
                cue.subscribe(),
                reached,
            ));
        }
        Ok(Self {
            cue,
            paced,
            progress,
            subscribers,
            pollers,
            _never_reads,
        })
    }

    /// Whether every subscriber has this version or a later one.
    pub fn have_reached(&self, version: u64) -> bool {
        self.progress
            .iter()
            .all(|progress| progress.load(Relaxed) > version)
    }

    pub fn follow_hot_job(&self, micros: u64) {
        self.cue.send_modify(|cue| cue.hot_as_of = micros);
    }

    pub fn reconnect_all(&self) {
        self.cue.send_modify(|cue| cue.reconnections += 1);
    }

    /// Returns the subscribers' notes, and the milliseconds that the polls took.
    pub async fn close(self) -> Result<(Vec<Notes>, Histogram<u64>)> {
        self.cue.send_modify(|cue| cue.closed = true);
        let mut polls = histogram();
        for poller in self.pollers.join_all().await {
            polls.add(poller).ok().context("too slow a poll")?;
        }
        let mut notes = self.subscribers.join_all().await;
        notes.extend(self.paced.join_all().await.into_iter().flatten());
        Ok((notes, polls))
    }
}

async fn subscribe(
    trial: Arc<Trial>,
    Subscriber {
        view,
        kind,
        watched,
        gateway,
    }: Subscriber,
    mut cues: watch::Receiver<Cue>,
    progress: Arc<AtomicU64>,
) -> Notes {
    let mut notes = Notes {
        view,
        kind,
        queries: Vec::new(),
        receipts: Vec::new(),
        shown: ShownKeys::default(),
    };
    loop {
        let cue = *cues.borrow_and_update();
        if cue.closed {
            return notes;
        }
        let (sql, query) = (watched(cue.hot_as_of), notes.queries.len() as u32);
        notes.queries.push(sql.clone());
        let read = async {
            loop {
                let (mut digest, mut rows) = (Digest::default(), 0);
                notes.shown.clear();
                let note = |event: Event| match event {
                    Event::Change(row, copies) => {
                        rows += 1;
                        if trial.is_sampled {
                            notes.shown.change(row, copies);
                        }
                        digest.add_text(row, copies)
                    }
                    Event::Version(version) => {
                        notes.shown.end_version(version);
                        notes.receipts.push(Receipt {
                            version,
                            digest,
                            at_ms: trial.now_ms(),
                            query,
                        });
                        trial
                            .rows_delivered
                            .fetch_add(std::mem::take(&mut rows), Relaxed);
                        progress.store(version + 1, Relaxed);
                        Ok(())
                    }
                };
                let follow = async {
                    let connection = trial.connect_to(gateway).await?;
                    subscription::follow(&connection, &sql, note).await
                };
                let Err(error) = follow.await;
                trial.recover_from(&error).await;
            }
        };
        let is_outdated = |next: &Cue| {
            let reconnects = next.reconnections != cue.reconnections && kind != Kind::StayingCrowd;
            next.closed || reconnects || watched(next.hot_as_of) != sql
        };
        tokio::select! {
            () = read => {}
            abandoned = async { cues.wait_for(is_outdated).await.is_err() } => if abandoned {
                return notes;
            }
        }
    }
}

async fn poll(
    trial: Arc<Trial>,
    sql: String,
    mut cues: watch::Receiver<Cue>,
    phase: Duration,
) -> Histogram<u64> {
    let mut waits = histogram();
    let mut ticks = interval_at(Instant::now() + phase, POLL_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
    while !cues.borrow_and_update().closed {
        let reconnections = cues.borrow().reconnections;
        let ask = async {
            let connection = trial.connect().await?;
            loop {
                let due = ticks.tick().await;
                let rows = Table::read(&connection, &sql).await?.len();
                trial.rows_delivered.fetch_add(rows as u64, Relaxed);
                if u64::from(trial.now_ms()) * 1000 >= trial.warm_up {
                    waits.saturating_record(due.elapsed().as_micros().div_ceil(1000) as u64);
                }
            }
        };
        let is_outdated = |cue: &Cue| cue.closed || cue.reconnections != reconnections;
        let failure: Result<()> = tokio::select! {
            failure = ask => failure,
            _ = async { cues.wait_for(is_outdated).await.is_ok() } => Ok(()),
        };
        if let Err(error) = failure {
            trial.recover_from(&error).await;
        }
    }
    waits
}

/// Subscribes and leaves the rows in the socket, which fills up.
async fn never_read(trial: Arc<Trial>, question: Question) {
    let stall = async || -> Result<()> {
        let connection = trial.connect().await?;
        let _unread = subscription::open(&connection, &question.sql(&trial.feed, 0)).await?;
        sleep(Duration::MAX).await;
        Ok(())
    };
    while let Err(error) = stall().await {
        trial.recover_from(&error).await;
    }
}
