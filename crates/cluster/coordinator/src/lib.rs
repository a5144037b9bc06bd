//! The coordinator role, which decides versions, membership, plans and checkpoints, and writes
//! those decisions to the control log.
//!
//! A coordinator sees no records, and reads of views do not pass through it. Any number of
//! coordinators may run. All of them receive every heartbeat and follow the log. The one with the
//! latest successful claim leads, and another claims the lead when the log has shown nothing from
//! the leader for a while. The `control` crate's `state.rs` explains why a deposed leader can do no
//! harm.
//!
//! The crate depends on `control` and `follower` for the log, on `hypercube` for planning, on `net`
//! for heartbeats, and on `checkpoint` and `transfer` for maintaining the store. This file has the
//! event loop and the I/O. Start with `decider.rs`, which chooses the next entry. It calls
//! `versions` for cuts, `nodes` for membership, `building` for each view's cells, `remedies` for
//! views in trouble, and `storage` for checkpoints. All of them go by what `detecting` has seen.

mod announcements;
mod building;
mod decider;
mod detecting;
mod nodes;
mod overview;
mod remedies;
mod storage;
mod versions;

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_checkpoint::Store;
use skewproof_control::{ControlState, Layout, Position, Role, Rules, Subject, Version, timing};
use skewproof_follower::{Control, shortened_input};
use skewproof_hypercube::{ByTraffic, Partitioning, Replanning};
use skewproof_log::{Log, LogError, Partition, Partitions, Topic};
use skewproof_net::{Call, Endpoint, Heartbeat, Incoming, Notice, Patch, Reply};
use skewproof_transfer::{Blobs, Jobs};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::decider::Decider;
use crate::nodes::routers::Reading;
use crate::storage::janitor::{Findings, Janitor};
use crate::storage::read_back;
use crate::storage::reservations::Reservations;
use crate::storage::snapshots::Snapshots;
use crate::storage::writers::{Strangers, Writers};
use crate::versions::clock::{Clock, OwnTime};

/// What an operator can choose about a cluster's decisions.
#[derive(Clone, Debug)]
pub struct Policy {
    /// How many input partitions the operator takes the log to have, if any number was given.
    pub input_partitions: Option<u32>,
    /// How views are partitioned.
    pub partitioning: Partitioning,
    /// The time between versions while input flows; by default it follows the cluster's size.
    pub cut_interval: Option<Duration>,
    /// The time between the versions that every view takes; by default it follows the load.
    pub stride: Option<Duration>,
    /// The time from the end of one checkpoint to the start of the next.
    pub checkpoint_interval: Duration,
    /// Whether checkpoints are as safe as the log, so that input which they cover may be trimmed.
    pub durable_checkpoints: bool,
    /// Whether the store lies beside the log, so that a clone of the log gets a store of its own.
    pub private_checkpoints: bool,
    /// The longest that an in-place repartition may delay a version. If it would take longer, the
    /// cells are rebuilt instead.
    pub longest_repartition: Duration,
    /// Hot keys are split in place once some cell stores this many rows. Smaller cells are as quickly rebuilt.
    pub sheds_from_rows: u64,
    /// Decides when a view changes its plan.
    pub replanning: Arc<dyn Replanning>,
    /// How often the control state is logged, so that the control log can be trimmed.
    pub entries_between_snapshots: u64,
    /// After a full outage, how long to wait for a node that may have seen a longer log.
    pub witness_timeout: Duration,
    /// The number of a halt that the operator knows to be mistaken.
    pub lift_halt: Option<u32>,
    /// A view is suspended once a version has waited this long for it.
    pub suspend_after: Duration,
    /// The most input that is kept for a view that is suspended or behind.
    pub hold_input_bytes: u64,
    /// What it logs for all nodes to go by, once it leads.
    pub rules: Rules,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            input_partitions: None,
            partitioning: Partitioning::SkewAware,
            cut_interval: None,
            stride: None,
            checkpoint_interval: Duration::from_secs(10),
            durable_checkpoints: true,
            private_checkpoints: false,
            longest_repartition: Duration::from_millis(400),
            sheds_from_rows: 50_000,
            replanning: Arc::new(ByTraffic),
            entries_between_snapshots: 2048,
            witness_timeout: Duration::from_secs(30),
            lift_halt: None,
            suspend_after: Duration::from_secs(60),
            hold_input_bytes: 200 << 30,
            rules: Rules::current(),
        }
    }
}

/// Runs a coordinator until it meets a control entry that it cannot read.
pub async fn run(
    endpoint: Endpoint,
    inbox: mpsc::Receiver<Bytes>,
    log: Arc<dyn Log>,
    store: Store,
    policy: Policy,
) -> anyhow::Result<()> {
    let (control, follower) = Control::new(log, endpoint.clone());
    let log = control.log();
    let contradicted = until_contradicted(control.clone(), policy.input_partitions);
    let lifting = storage::lifting::lift(control.clone(), store.clone(), policy.lift_halt);
    let writers = Writers::default();
    let blobs = Blobs::new(store, endpoint.clone());
    let janitor = Janitor::new(
        blobs.clone(),
        policy.durable_checkpoints,
        Strangers::new(writers.clone(), policy.checkpoint_interval),
        Reservations::new(
            endpoint.node().incarnation,
            writers.clone(),
            policy.private_checkpoints,
        ),
    );
    let coordinator = Coordinator {
        decider: Decider::new(
            endpoint.node().clone(),
            policy,
            log.partitions(Topic::Input),
        ),
        clock: Clock::default(),
        started: Instant::now(),
        janitor: Some(janitor),
        blobs,
        writers,
        last_pass: None,
        next_link_tests: Duration::ZERO,
        reading: Default::default(),
        endpoint,
        log,
        control,
        jobs: Jobs::default(),
        awaiting: None,
        encoded_layout: OnceCell::new(),
        snapshots: Snapshots::default(),
        has_input: Rc::default(),
    };
    let ends = coordinator.decider.backlog_ends.clone();
    let ends = ends.watch(
        coordinator.control.clone(),
        coordinator.endpoint.node().clone(),
    );
    tokio::select! {
        biased;
        result = follower.run() => result,
        error = contradicted => Err(error.into()),
        never = coordinator.run(inbox) => match never {},
        never = ends => match never {},
        refused = lifting => refused.map(|never| match never {}),
    }
}

/// Returns if the cluster was made with another number of input partitions than the one `asked` for.
/// The log's own count would not show that, since partitions that are added to Kafka's are ignored.
async fn until_contradicted(control: Control, asked: Option<u32>) -> LogError {
    let contradiction = |state: &ControlState| {
        let input = state.input_partitions()?;
        Partitions { input }.confirm(asked).err()
    };
    loop {
        if let Some(error) = contradiction(&*control.until(|it| contradiction(it).is_some()).await)
        {
            return error;
        }
    }
}

struct Coordinator {
    endpoint: Endpoint,
    log: Arc<dyn Log>,
    control: Control,
    decider: Decider,
    clock: Clock,
    started: Instant,
    jobs: Jobs<Job, Option<Ended>>,
    blobs: Blobs,
    /// The janitor, or `None` while it is making a pass.
    janitor: Option<Janitor>,
    writers: Writers,
    /// When the janitor's last pass began, and the newest checkpoint at that time.
    last_pass: Option<(Duration, [Option<Version>; 2])>,
    next_link_tests: Duration,
    /// What routers were last told to read, and when.
    reading: (Reading, Duration),
    /// Until when to wait for the last entry to be read back.
    awaiting: Option<Duration>,
    /// The newest layout, encoded once some worker needs all of it.
    encoded_layout: OnceCell<Bytes>,
    snapshots: Snapshots,
    /// Whether the input has been seen to reach the newest cut, since this node started or was halted.
    has_input: Rc<Cell<bool>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    CheckInput,
    Decide,
    Snapshot,
    TrimInput,
    TendStore,
    ReadBack,
}

/// What a job has to tell.
enum Ended {
    Pass(Box<(Janitor, Findings)>),
    ReadBack(read_back::Outcome),
}

impl Coordinator {
    async fn run(mut self, mut inbox: mpsc::Receiver<Bytes>) -> std::convert::Infallible {
        // Until the coordinator has read the log, it does not know its cluster's id, so the
        // endpoint drops every message.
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
                ended = &mut self.jobs => match ended {
                    Some(Ended::Pass(pass)) => self.end_pass(*pass),
                    Some(Ended::ReadBack(outcome)) => {
                        self.jobs.stop(&Job::ReadBack);
                        self.decider.views.drains.farewells.note_read_back(outcome);
                    }
                    None => {}
                },
                () = &mut wake => {}
                received = self.endpoint.receive(&mut inbox) => incoming = Some(received),
            }
            let now = Instant::now();
            self.decider.liveness.now += (now - ticked_at).min(timing::MAX_CLOCK_TICK);
            ticked_at = now;
            if let Some(state) = state {
                self.adopt(state);
            }
            // A heartbeat does not trigger a decision. There are many of them, and the next
            // periodic review comes soon.
            if incoming.is_none_or(|incoming| self.handle(incoming)) {
                self.decide();
                self.tend_store();
                self.read_back();
                self.request_link_tests();
                self.tell_routers_what_to_read();
                wake.as_mut().reset(now + self.decider.time_limit());
            }
        }
    }

    /// Handles one message, and returns whether it may have made a cut due.
    fn handle(&mut self, incoming: Incoming) -> bool {
        let decider = &mut self.decider;
        match incoming {
            Incoming::Notice(_, Notice::Positions(positions, last_records, views)) => {
                decider.striding.note(&last_records);
                for (view, traffic) in &views {
                    decider.views.observe(*view, decider.liveness.now, traffic);
                }
                // If input was waiting already, the timer has been set for its cut.
                let was_waiting = decider.awaits_cut();
                decider.note_positions(&positions);
                return !was_waiting;
            }
            Incoming::Notice(_, Notice::Entered(stages)) => {
                for (stage, position) in stages {
                    decider.entered.note(stage, position.offset);
                }
            }
            Incoming::Notice(_, Notice::Stored(view, cell, sample)) => {
                (decider.views).observe_stored(view, decider.liveness.now, cell, sample);
            }
            Incoming::Notice(_, Notice::Heartbeats(heartbeats)) => self.hear(heartbeats),
            Incoming::Notice(address, Notice::Hangup) => decider.liveness.note_hangup(&address),
            Incoming::Call(caller, Call::Status) => {
                let status = overview::status(
                    &decider.state,
                    &decider.liveness,
                    &decider.views,
                    &decider.policy,
                );
                self.endpoint.reply(&caller, Reply::Status(status));
            }
            Incoming::Call(caller, Call::Standing(node)) => {
                let unknown = || Reply::Refused("this coordinator does not lead it".into());
                let reply = decider
                    .standing(&node)
                    .map_or_else(unknown, Reply::Standing);
                self.endpoint.reply(&caller, reply);
            }
            Incoming::Notice(..) | Incoming::Call(..) => {}
        }
        false
    }

    /// Records a process's heartbeats. If they come from workers that seem to have missed a layout,
    /// sends the whole layout, even if this coordinator is a standby.
    fn hear(&mut self, heartbeats: Vec<Heartbeat>) {
        let (now, mut behind) = (self.decider.liveness.now, Vec::new());
        for heartbeat in heartbeats {
            // It could read nothing that it was sent. The invitation makes it say so.
            if heartbeat.report.newest_messages < self.decider.state.messages {
                self.endpoint.invite(&heartbeat.node);
                continue;
            }
            let (node, is_worker) = (&heartbeat.node, heartbeat.node.role == Role::Worker);
            if self.decider.liveness.heard(node).is_none() {
                self.writers.add(node);
                if is_worker && node.thread() == 0 {
                    self.endpoint.invite(node);
                }
            }
            let is_behind = is_worker && heartbeat.report.epoch < self.decider.state.layout.epoch;
            let node = is_behind.then(|| node.clone());
            if let Some(heard) = self.decider.liveness.hear(heartbeat)
                && (!is_behind || now >= heard.layout_sent_at + timing::RESEND_LAYOUT_AFTER)
            {
                heard.layout_sent_at = now;
                behind.extend(node);
            }
        }
        if let Some(worker) = behind.first() {
            // It may have refused the layout because the first invitation was lost.
            self.endpoint.invite(worker);
            self.endpoint.tell_all(&behind, self.whole_layout());
        }
    }

    fn adopt(&mut self, state: Arc<ControlState>) {
        let old = self.decider.state.clone();
        self.decider.adopt(state.clone());
        self.endpoint.report().version = state.head();
        if old.chain != state.chain {
            self.awaiting = None;
        }
        if state.halted.is_some() {
            self.has_input.set(false);
            self.jobs.retain(|job| *job != Job::CheckInput);
        } else if !self.jobs.has(&Job::CheckInput) {
            self.check_input();
        }
        // The log is not trimmed during a halt, because nodes need its earlier entries to check
        // what it has lost.
        let leads = self.decider.term().is_some() && state.halted.is_none();
        if leads {
            for line in announcements::news(&old, &state, &self.decider.liveness) {
                tracing::info!("{line}");
            }
            for line in announcements::warnings(&old, &state) {
                tracing::warn!("{line}");
            }
        }
        if old.layout.epoch != state.layout.epoch {
            self.encoded_layout.take();
            if leads {
                self.send_layout(&old.layout, &state.layout);
            }
        }
        let newest = |state: &ControlState| state.checkpoints.newest_version(Subject::Partitions);
        let has_moved = (0..self.log.partitions(Topic::Input))
            .any(|index| old.may_trim_before(index) != state.may_trim_before(index));
        if leads && (has_moved || newest(&old) != newest(&state)) {
            self.trim_input(&state);
        }
        let interval = self.decider.policy.entries_between_snapshots;
        if leads && let Some(saving) = self.snapshots.start(&state, interval, &self.log) {
            self.jobs.start(Job::Snapshot, async {
                saving.await;
                None
            });
        }
    }

    fn whole_layout(&self) -> &Bytes {
        let notice = || Notice::Layout(self.decider.state.layout.clone());
        (self.encoded_layout).get_or_init(|| self.endpoint.encode_notice(notice()))
    }

    /// Sends each member what has changed, or the whole of `new` if it has only just joined.
    fn send_layout(&self, old: &Layout, new: &Layout) {
        let patch =
            Patch::between(old, new).map(|it| self.endpoint.encode_notice(Notice::Patch(it)));
        let patch = patch.as_ref().unwrap_or_else(|_| self.whole_layout());
        tracing::debug!(new.epoch, patch = patch.len(), "a layout");
        // A copy of the log lists its original's workers, which know their coordinators only by
        // address. A member of this cluster is sent the layout once it is heard.
        let liveness = &self.decider.liveness;
        let heard = (new.workers.iter()).filter(|(_, it)| liveness.heard(&it.node).is_some());
        let those = |were_members| {
            let those = heard
                .clone()
                .filter(move |(id, _)| old.workers.contains_key(id) == were_members);
            those.map(|(_, member)| &member.node)
        };
        self.endpoint.tell_all(those(true), patch);
        if those(false).next().is_some() {
            self.endpoint.tell_all(those(false), self.whole_layout());
        }
    }

    /// Halts the cluster if input was lost while the cluster was down. Routers would detect that
    /// too, but only after new decisions had been logged. An older backup of the whole log could
    /// then no longer be restored, because it would lack those decisions.
    fn check_input(&mut self) {
        let (log, control) = (self.log.clone(), self.control.clone());
        let has_input = self.has_input.clone();
        self.jobs.start(Job::CheckInput, async move {
            while let Some((partition, error)) = shortened_input(&*log, &control.state()).await {
                if !control.was_trimmed(&error).await {
                    (control.halt(partition, Position::default(), error.to_string())).await;
                }
            }
            has_input.set(true);
            None
        });
    }

    fn decide(&mut self) {
        let now = self.decider.liveness.now;
        let own = OwnTime {
            wall_micros: self.endpoint.host().wall_micros(),
            steady: self.started.elapsed(),
        };
        let time_micros = (self.clock).read(own, &self.decider.state, &self.decider.liveness);
        self.decider.clocks_behind_for = self.clock.behind_for(now);
        if self.awaiting.is_some_and(|until| now < until) {
            return;
        }
        let is_log_confirmed = self.control.is_log_confirmed(&self.decider.state);
        if !is_log_confirmed && !self.has_input.get() {
            return;
        }
        let entry = self.decider.decide(time_micros, is_log_confirmed);
        if let Some(notice) = self.decider.lag.lost_rows.take_notice() {
            let routers = self.decider.state.layout.assignment.iter().flatten();
            let routers = std::collections::BTreeSet::from_iter(routers);
            (self.endpoint).tell_all(routers, &self.endpoint.encode_notice(notice));
        }
        let Some(entry) = entry else {
            return;
        };
        self.awaiting = Some(now + timing::DECISION_TIMEOUT);
        let control = self.control.clone();
        self.jobs.start(Job::Decide, async move {
            if let Err(error) = control.append(&entry).await {
                tracing::warn!("a decision may not have been logged: {error}");
            }
            None
        });
    }

    /// Has the ends of doubtful and broken links test them.
    fn request_link_tests(&mut self) {
        let liveness = &self.decider.liveness;
        if self.decider.term().is_some() && liveness.now >= self.next_link_tests {
            self.next_link_tests = liveness.now + timing::LINK_ROUND;
            for (address, test) in liveness.links.tests(liveness) {
                let request = self.endpoint.encode_notice(Notice::LinkTest(test));
                self.endpoint.host().send(&address, request);
            }
        }
    }

    fn tell_routers_what_to_read(&mut self) {
        let (now, reading) = (self.decider.liveness.now, &self.decider.routers.reading);
        let is_due = now >= self.reading.1 + timing::READING_REPEATED_EVERY;
        if self.decider.term().is_some() && (is_due || *reading != self.reading.0) {
            for (router, partitions) in reading {
                let notice = (self.endpoint).encode_notice(Notice::Reading(partitions.clone()));
                self.endpoint.host().send(&router.address, notice);
            }
            self.reading = (reading.clone(), now);
        }
    }

    /// Has the janitor make a pass after each checkpoint and each archiving, and at intervals.
    fn tend_store(&mut self) {
        let (state, now) = (&self.decider.state, self.decider.liveness.now);
        let archived = &self.decider.schedule.archived;
        let newest = state.checkpoints.newest_version(Subject::Partitions);
        let newest = [newest, archived.as_ref().map(|(version, _)| *version)];
        let is_due = (self.last_pass)
            .is_none_or(|(at, seen)| seen != newest || now >= at + timing::STORE_SWEEP_INTERVAL);
        let may_act = self.decider.term().is_some() && state.halted.is_none();
        if let Some(janitor) = self.janitor.take_if(|_| is_due && may_act) {
            self.last_pass = Some((now, newest));
            let pass = janitor.pass(self.log.clone(), state.clone(), archived.clone());
            self.jobs.start(Job::TendStore, async {
                Some(Ended::Pass(Box::new(pass.await)))
            });
        }
    }

    /// Reads back the checkpoints on which a stopping worker's cells will depend.
    fn read_back(&mut self) {
        let Decider { views, state, .. } = &self.decider;
        if self.decider.term().is_some()
            && !self.jobs.has(&Job::ReadBack)
            && let Some(request) = views.drains.farewells.request(state)
        {
            let reading = request.run(self.blobs.store());
            (self.jobs).start(Job::ReadBack, async {
                Some(Ended::ReadBack(reading.await))
            });
        }
    }

    fn end_pass(&mut self, (janitor, findings): (Janitor, Findings)) {
        self.janitor = Some(janitor);
        let (began, _) = self.last_pass.unwrap_or_default();
        let liveness = &mut self.decider.liveness;
        (liveness.store_access).note_pass(began, liveness.now, findings.trouble.is_none());
        self.decider.schedule.note_findings(findings);
    }

    /// Trims the input that `state`, which has been read back, no longer needs.
    fn trim_input(&mut self, state: &ControlState) {
        let log = self.log.clone();
        let garbage: Vec<_> = (0..log.partitions(Topic::Input))
            .map(|index| (Partition::input(index), state.may_trim_before(index)))
            .filter(|(_, before)| *before > 0)
            .collect();
        self.jobs.start(Job::TrimInput, async move {
            for (partition, before) in garbage {
                if let Err(error) = log.trim(partition, before).await {
                    tracing::warn!("{partition} stays untrimmed for now: {error}");
                }
            }
            None
        });
    }
}
