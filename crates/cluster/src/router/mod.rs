//! A router reads input partitions and, at each cut, sends every worker one frame.
//!
//! It keeps nothing that the log cannot give again, so any router can take over any partition, and
//! two that believe they own the same one do no harm. It is also the workers' way to the log: it
//! stores their checkpoints and replays history to their new cells.

mod errands;
mod frames;
mod history;
mod intake;
mod lane;
mod projection;
mod recent;
mod sampler;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use skewproof_input::Fresh;
use skewproof_log::Log;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use self::errands::Errands;
use self::frames::Framer;
use self::intake::{Arrival, Intake};
use self::lane::{Closed, Lane};
use self::window::Window;
use crate::control::{Control, ControlState, Cut, Position};
use crate::endpoint::{Caller, Incoming};
use crate::message::{Call, Notice, Reply};
use crate::{Endpoint, Version};

/// A router's reports of its positions are this far apart for each router there is. So the leader
/// gets at most 2,000 a second, however many there are.
const REPORT_SPACING: Duration = Duration::from_micros(500);
const LEAST_REPORT_SPACING: Duration = Duration::from_millis(2);
const TRAFFIC_INTERVAL: Duration = Duration::from_millis(250);
/// Counted in ticks and not in time, so that a router does not wake from a pause to think itself deaf.
const QUIET_TICKS_WHEN_DEAF: u32 = 6;
const PROBES_A_TICK: usize = 3;
const MOST_PARKED_CALLS: usize = 1024;

/// Runs a router until it meets something that it cannot read.
pub async fn run(
    endpoint: Endpoint,
    inbox: mpsc::Receiver<Bytes>,
    log: Arc<dyn Log>,
) -> anyhow::Result<()> {
    let (control, follower) = Control::new(log.clone(), endpoint.clone());
    let router = Router {
        state: control.state(),
        adopted_at: Instant::now(),
        errands: Errands::new(endpoint.clone(), log.clone(), control.clone()),
        endpoint,
        log,
        control,
        intake: Intake::default(),
        framer: Framer::default(),
        window: Window::default(),
        parked: VecDeque::new(),
        report_at: None,
        quiet_until: Instant::now(),
        quiet_ticks: 0,
    };
    tokio::select! {
        biased;
        result = follower.run() => result,
        result = router.run(inbox) => result,
    }
}

struct Router {
    endpoint: Endpoint,
    log: Arc<dyn Log>,
    control: Control,
    state: Arc<ControlState>,
    adopted_at: Instant,
    intake: Intake,
    framer: Framer,
    errands: Errands,
    window: Window,
    /// Questions about a version of a partition that its lane has not reached, each with the
    /// earlier version that its caller knows, if any.
    parked: VecDeque<(Caller, Version, u32, Option<Version>)>,
    /// When to report positions that have moved.
    report_at: Option<Instant>,
    /// The earliest time for the next such report.
    quiet_until: Instant,
    /// Ticks of the traffic timer since a worker answered a probe.
    quiet_ticks: u32,
}

impl Router {
    async fn run(mut self, mut inbox: mpsc::Receiver<Bytes>) -> anyhow::Result<()> {
        let mut changes = self.control.clone();
        let mut traffic = interval(TRAFFIC_INTERVAL);
        traffic.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let uncut: usize = self.intake.lanes.values().map(Lane::uncut_records).sum();
            let uncut = uncut.saturating_sub(self.framer.previewed());
            let read_ahead =
                self.window
                    .has_room(uncut, self.state.layout.routers(), Instant::now());
            let report_at = self.report_at.unwrap_or_else(Instant::now);
            tokio::select! {
                biased;
                state = changes.changed() => self.adopt(state),
                () = self.errands.run() => {}
                () = sleep_until(report_at), if self.report_at.is_some() => self.report_positions(),
                _ = traffic.tick() => {
                    self.probe_workers();
                    self.report_traffic();
                }
                incoming = self.endpoint.receive(&mut inbox) => self.handle(incoming),
                (partition, arrival) = poll_fn(|cx| self.intake.poll(cx, &self.state, read_ahead)) => {
                    self.take(partition, arrival)?;
                    // A long backlog must not keep cuts and sockets waiting.
                    tokio::task::yield_now().await;
                }
            }
            let started = Instant::now();
            while self.close_next_version()? {
                self.errands.pace.earn(started.elapsed());
                self.answer_parked();
                tokio::task::yield_now().await;
            }
            // Only now, so that a build's last version is among the recent ones.
            self.errands.adopt(&self.state.layout, &self.framer.recent);
            if let Some(saved) = self.state.checkpoints.last() {
                self.framer.recent.forget_through(saved.version);
            }
        }
    }

    fn adopt(&mut self, state: Arc<ControlState>) {
        let previous = std::mem::replace(&mut self.state, state.clone());
        self.endpoint.report().version = state.head();
        let now = Instant::now();
        let quiet_since = std::mem::replace(&mut self.adopted_at, now);
        self.window.skip_outage(quiet_since, now);
        self.window.advance(state.floor(), now);
        if previous.layout.epoch != state.layout.epoch {
            self.window.makes_way = state.layout.builds().any(|(view, build)| {
                view.serving()
                    .is_some_and(|old| old.plan_id != build.grid.plan_id)
            });
            self.framer.adopt(&state.layout);
            self.intake
                .adopt(&state, self.endpoint.node(), &self.log, &self.control);
        }
    }

    fn take(&mut self, partition: u32, arrival: Arrival) -> anyhow::Result<()> {
        match (arrival, self.intake.lanes.get_mut(&partition)) {
            (Arrival::Start(version, state), _) => {
                self.intake
                    .lanes
                    .insert(partition, Lane::new(partition, version, state));
            }
            (Arrival::Entry(entry), Some(lane)) => {
                let offset = lane.position().offset;
                let place = || format!("entry {offset} of input partition {partition}");
                lane.read(entry, &self.state).with_context(place)?;
                if let Some(fresh) = lane.newest_records() {
                    self.framer.preview(fresh).with_context(place)?;
                }
                self.report_at = Some(self.quiet_until);
            }
            (Arrival::Entry(_), None) => {}
            (Arrival::Lost(why), _) => self.errands.halt(why),
        }
        Ok(())
    }

    /// Probes a few workers, moving on to others while none answers, and reports whether any has answered lately.
    fn probe_workers(&mut self) {
        let workers = &self.state.layout.workers;
        self.quiet_ticks = if workers.is_empty() {
            0
        } else {
            self.quiet_ticks.saturating_add(1)
        };
        self.endpoint.report().deaf = self.quiet_ticks > QUIET_TICKS_WHEN_DEAF;
        let probe = self.endpoint.seal(Notice::Probe);
        let first = self.quiet_ticks as usize * PROBES_A_TICK % workers.len().max(1);
        for member in workers.values().cycle().skip(first).take(PROBES_A_TICK) {
            self.endpoint
                .host()
                .send(&member.node.address, probe.clone());
        }
    }

    /// Tells only the leader. The others hear with each report of traffic.
    fn report_positions(&mut self) {
        let routers: BTreeSet<_> = self.state.layout.lanes.iter().flatten().collect();
        let spacing = LEAST_REPORT_SPACING.max(REPORT_SPACING * routers.len() as u32);
        (self.report_at, self.quiet_until) = (None, Instant::now() + spacing);
        if self.framer.has_urgent_traffic() {
            self.report_traffic();
        } else if let Some((leader, _)) = &self.state.leader {
            let report = Notice::Positions(self.positions(), Vec::new());
            let report = self.endpoint.seal(report);
            self.endpoint.host().send(&leader.address, report);
        }
    }

    fn positions(&self) -> Vec<(u32, Position)> {
        let lanes = self.intake.lanes.iter();
        Vec::from_iter(lanes.map(|(index, lane)| (*index, lane.position())))
    }

    /// Closes the oldest version that any lane is ready for, and sends its frames.
    fn close_next_version(&mut self) -> anyhow::Result<bool> {
        let state = self.state.clone();
        let ready = self
            .intake
            .lanes
            .values()
            .filter_map(|lane| lane.ready_cut(&state));
        let Some(cut) = ready.min_by_key(|cut| cut.version) else {
            return Ok(false);
        };
        if state.halted.is_some() || self.errands.is_halting() {
            return Ok(false);
        }
        let mut closed = Vec::new();
        for (partition, lane) in &mut self.intake.lanes {
            if lane
                .ready_cut(&state)
                .is_none_or(|ready| ready.version != cut.version)
            {
                continue;
            }
            match lane.close(cut) {
                Ok(records) => closed.push(records),
                Err(diverged) => {
                    self.errands.halt(diverged.to_string());
                    return Ok(false);
                }
            }
            if cut.round.is_some() {
                self.errands.save_lane(*partition, lane);
            }
        }
        if cut.version > state.floor() {
            (self.send_frames(cut, &closed))
                .with_context(|| format!("the input of version {}", cut.version))?;
        }
        Ok(true)
    }

    fn send_frames(&mut self, cut: &Cut, lanes: &[Closed]) -> anyhow::Result<()> {
        let layout = &self.state.layout;
        let mut sent = BTreeMap::new();
        for frame in self.framer.frames(layout, cut, lanes)? {
            let worker = frame.worker;
            let bytes = self.endpoint.seal(Notice::Frame(frame));
            self.endpoint
                .host()
                .send(&layout.workers[&worker].node.address, bytes.clone());
            sent.insert(worker, bytes);
        }
        let entries = lanes.iter().flat_map(|lane| &lane.entries);
        let records = entries.map(Fresh::records).sum();
        self.window.send(cut.version, records, sent, Instant::now());
        if self.framer.has_urgent_traffic() {
            self.report_traffic();
        }
        Ok(())
    }

    fn report_traffic(&mut self) {
        let report = Notice::Positions(self.positions(), self.framer.take_traffic());
        self.endpoint.tell_coordinators(report);
    }

    fn handle(&mut self, incoming: Incoming) {
        match incoming {
            Incoming::Notice(_, Notice::Probe) => self.quiet_ticks = 0,
            Incoming::Notice(from, Notice::Overdue { asking }) => {
                let lanes = self.intake.lanes.iter();
                let lanes = lanes.map(|(at, lane)| (*at, lane.version())).collect();
                let sent = self.endpoint.seal(Notice::Sent { asking, lanes });
                self.endpoint.host().send(&from, sent);
            }
            Incoming::Notice(from, Notice::Resend { worker, after }) => {
                for frame in self.window.frames_after(worker, after) {
                    self.endpoint.host().send(&from, frame.clone());
                }
            }
            Incoming::Call(caller, Call::Store { partition, bytes }) => {
                self.errands.store(caller, partition, bytes);
            }
            Incoming::Call(
                caller,
                Call::Producers {
                    version,
                    partition,
                    since,
                },
            ) => {
                if self.parked.len() == MOST_PARKED_CALLS {
                    self.parked.pop_front();
                }
                self.parked.push_back((caller, version, partition, since));
                self.answer_parked();
            }
            Incoming::Notice(..) | Incoming::Call(..) => {}
        }
    }

    fn answer_parked(&mut self) {
        self.parked.retain(|(caller, version, partition, since)| {
            let lane = self.intake.lanes.get(partition);
            let Some(lane) = lane.filter(|lane| lane.version() >= *version) else {
                return true;
            };
            let earlier = since.and_then(|since| lane.seen_at(since));
            let reply = match (lane.seen_at(*version), earlier) {
                (Some(seen), Some(earlier)) => Reply::Producers(seen.producers_since(earlier)),
                (Some(seen), None) => Reply::Producers(seen.producers()),
                (None, _) => Reply::Refused(format!("version {version} is no longer held")),
            };
            self.endpoint.reply(caller, reply);
            false
        });
    }
}
