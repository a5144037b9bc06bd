//! A coordinator logs cuts and layouts. It sees no records, and is on no read's path.
//!
//! Any number may run. All hear every heartbeat and follow the log; the one whose claim is the
//! latest leads, and another claims when the log has shown nothing from it for a while.

mod builds;
mod chronicle;
mod cuts;
mod debut;
mod decider;
mod gauges;
mod membership;
mod overview;
mod placement;
mod roster;
mod rounds;
mod shortfall;
mod suspects;
mod views;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_hypercube::Partitioning;
use skewproof_log::{Log, Partition, Topic};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use self::decider::Decider;
use crate::control::{Control, ControlState, Entry, Layout, Patch};
use crate::endpoint::Incoming;
use crate::message::{Call, Heartbeat, Notice, Reply};
use crate::pace::Jobs;
use crate::{Endpoint, Role};

/// The waking clock moves at most this much at a time.
const LONGEST_TICK: Duration = Duration::from_millis(100);
/// A decision that has not been read back by now is made again. At most one of the two will count.
const DECISION_PATIENCE: Duration = Duration::from_millis(500);
const REBRIEF_AFTER: Duration = Duration::from_millis(400);

/// What an operator can choose about a cluster's decisions.
#[derive(Clone, Debug)]
pub struct Policy {
    /// How views are partitioned.
    pub partitioning: Partitioning,
    /// The time between versions while input flows; by default it follows the cluster's size.
    pub cut_interval: Option<Duration>,
    /// The time from the end of one checkpoint to the start of the next.
    pub checkpoint_interval: Duration,
    /// The longest that a version may wait for a cell to add the rows that a new plan gains it.
    pub longest_amendment: Duration,
    /// For tests: move every view to an arbitrary plan this often.
    pub shuffle_plans: Option<Duration>,
    /// How often the control state is logged, so that the control log can be trimmed.
    pub entries_between_snapshots: u64,
    /// After a full outage, how long to wait for a node that may have seen a longer log.
    pub witness_patience: Duration,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            partitioning: Partitioning::SkewAware,
            cut_interval: None,
            checkpoint_interval: Duration::from_secs(10),
            longest_amendment: Duration::from_millis(400),
            shuffle_plans: None,
            entries_between_snapshots: 2048,
            witness_patience: Duration::from_secs(30),
        }
    }
}

/// Runs a coordinator until it meets a control entry that it cannot read.
pub async fn run(
    endpoint: Endpoint,
    inbox: mpsc::Receiver<Bytes>,
    log: Arc<dyn Log>,
    policy: Policy,
) -> anyhow::Result<()> {
    let (control, follower) = Control::new(log.clone(), endpoint.clone());
    let (inputs, checkpoints) = (
        log.partitions(Topic::Input),
        log.partitions(Topic::Checkpoints),
    );
    let coordinator = Coordinator {
        decider: Decider::new(endpoint.node().clone(), policy, inputs, checkpoints),
        endpoint,
        log,
        control,
        jobs: Jobs::default(),
        awaiting: None,
        briefing: Bytes::new(),
        snapshot_offset: 0,
    };
    tokio::select! {
        biased;
        result = follower.run() => result,
        never = coordinator.run(inbox) => match never {},
    }
}

struct Coordinator {
    endpoint: Endpoint,
    log: Arc<dyn Log>,
    control: Control,
    decider: Decider,
    jobs: Jobs<Job, ()>,
    /// Until when to wait for the last entry to be read back.
    awaiting: Option<Duration>,
    /// The newest layout, encoded.
    briefing: Bytes,
    snapshot_offset: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Decide,
    Snapshot,
    Collect,
}

impl Coordinator {
    async fn run(mut self, mut inbox: mpsc::Receiver<Bytes>) -> std::convert::Infallible {
        // Until it has read the log it cannot tell its cluster's nodes from others, and hears none.
        tokio::select! {
            biased;
            _ = self.control.until(|state| state.mark.offset > 0) => {}
            _ = self.endpoint.receive(&mut inbox) => {}
        }
        let mut changes = self.control.clone();
        let mut ticked_at = Instant::now();
        let mut wake = std::pin::pin!(sleep_until(ticked_at));
        loop {
            let (mut state, mut incoming) = (None, None);
            tokio::select! {
                biased;
                changed = changes.changed() => state = Some(changed),
                () = &mut self.jobs => {}
                () = &mut wake => {}
                received = self.endpoint.receive(&mut inbox) => incoming = Some(received),
            }
            let now = Instant::now();
            self.decider.roster.now += (now - ticked_at).min(LONGEST_TICK);
            ticked_at = now;
            if let Some(state) = state {
                self.adopt(state);
            }
            // Heartbeats are many, and the next review is never far off.
            if incoming.is_none_or(|incoming| self.handle(incoming)) {
                self.decide();
                wake.as_mut().reset(now + self.decider.patience());
            }
        }
    }

    /// Returns whether a cut may have become due.
    fn handle(&mut self, incoming: Incoming) -> bool {
        let decider = &mut self.decider;
        match incoming {
            Incoming::Notice(_, Notice::Positions(positions, views)) => {
                for (view, traffic) in &views {
                    decider.views.observe(*view, decider.roster.now, traffic);
                }
                decider.note_positions(&positions);
                return true;
            }
            Incoming::Notice(_, Notice::Heartbeat(heartbeat)) => self.hear(*heartbeat),
            Incoming::Notice(address, Notice::Hangup) => decider.roster.note_hangup(&address),
            Incoming::Call(caller, Call::Status) => {
                let status = overview::status(&decider.state, &decider.roster, &decider.views);
                self.endpoint.reply(&caller, Reply::Status(status));
            }
            Incoming::Notice(..) | Incoming::Call(..) => {}
        }
        false
    }

    /// Any coordinator sends the layout to a worker that seems to have missed it.
    fn hear(&mut self, heartbeat: Heartbeat) {
        let (now, address) = (self.decider.roster.now, heartbeat.node.address.clone());
        let is_behind = heartbeat.node.role == Role::Worker
            && heartbeat.report.epoch < self.decider.state.layout.epoch;
        if let Some(heard) = self.decider.roster.hear(heartbeat) {
            if !is_behind {
                heard.briefed_at = now;
            } else if now >= heard.briefed_at + REBRIEF_AFTER {
                heard.briefed_at = now;
                self.endpoint.host().send(&address, self.briefing.clone());
            }
        }
    }

    fn adopt(&mut self, state: Arc<ControlState>) {
        let old = self.decider.state.clone();
        self.decider.adopt(state.clone());
        self.endpoint.report().version = state.head();
        if old.chain != state.chain {
            self.awaiting = None;
        }
        let leads = self.decider.term().is_some();
        if leads {
            for line in chronicle::news(&old, &state, &self.decider.roster) {
                tracing::info!("{line}");
            }
        }
        if old.layout.epoch != state.layout.epoch {
            self.briefing = self.endpoint.seal(Notice::Layout(state.layout.clone()));
            if leads {
                self.brief(&old.layout, &state.layout);
            }
        }
        let newest = |state: &ControlState| state.checkpoints.last().map(|saved| saved.version);
        let has_moved = old.retention.origin_version() != state.retention.origin_version();
        if leads && (has_moved || newest(&old) != newest(&state)) {
            self.collect(&state);
        }
        let interval = self.decider.policy.entries_between_snapshots;
        if leads && state.mark.offset >= self.snapshot_offset + interval {
            self.snapshot(&state);
        }
    }

    /// Sends each member what has changed, or the whole of `new` if it has only just joined.
    fn brief(&self, old: &Layout, new: &Layout) {
        let patch = Patch::between(old, new).map(|it| self.endpoint.seal(Notice::Patch(it)));
        let (whole, patch) = (&self.briefing, patch.as_ref().unwrap_or(&self.briefing));
        tracing::debug!(
            new.epoch,
            whole = whole.len(),
            patch = patch.len(),
            "a layout"
        );
        for (id, member) in &new.workers {
            let news = if old.workers.contains_key(id) {
                patch
            } else {
                whole
            };
            self.endpoint
                .host()
                .send(&member.node.address, news.clone());
        }
    }

    fn decide(&mut self) {
        let now = self.decider.roster.now;
        if self.awaiting.is_some_and(|until| now < until) {
            return;
        }
        let is_vouched_for = self.control.is_vouched_for(&self.decider.state);
        let Some(entry) = self
            .decider
            .decide(self.endpoint.host().wall_micros(), is_vouched_for)
        else {
            return;
        };
        self.awaiting = Some(now + DECISION_PATIENCE);
        let control = self.control.clone();
        self.jobs.start(Job::Decide, async move {
            if let Err(error) = control.append(&entry).await {
                tracing::warn!("a decision may not have been logged: {error}");
            }
        });
    }

    /// Trims the checkpoints and the input that `state`, which has been read back, no longer needs.
    fn collect(&mut self, state: &ControlState) {
        let log = self.log.clone();
        let checkpoints = rounds::garbage(state).into_iter();
        let checkpoints =
            checkpoints.map(|(index, before)| (Partition::checkpoints(index), before));
        let input = (0..log.partitions(Topic::Input))
            .map(|index| (Partition::input(index), state.retention.first_kept(index)))
            .filter(|(_, before)| *before > 0);
        let garbage: Vec<_> = checkpoints.chain(input).collect();
        self.jobs.start(Job::Collect, async move {
            for (partition, before) in garbage {
                if let Err(error) = log.trim(partition, before).await {
                    tracing::warn!("{partition} stays untrimmed for now: {error}");
                }
            }
        });
    }

    /// Logs the state, and once that is saved trims the log up to the snapshot before. A snapshot is
    /// true whoever logs it, so this needs no fencing.
    fn snapshot(&mut self, state: &ControlState) {
        let before = std::mem::replace(&mut self.snapshot_offset, state.mark.offset);
        let (log, control) = (self.log.clone(), self.control.clone());
        let snapshot = Entry::Snapshot(Box::new(state.clone()));
        self.jobs.start(Job::Snapshot, async move {
            let trimmed = match control.append(&snapshot).await {
                Ok(()) => log.trim(Partition::CONTROL, before).await,
                failed => failed,
            };
            if let Err(error) = trimmed {
                tracing::warn!("the control log stays untrimmed for now: {error}");
            }
        });
    }
}
