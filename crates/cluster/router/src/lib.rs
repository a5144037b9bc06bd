//! The router role, which reads input partitions and sends every worker one frame for each version.
//!
//! A router keeps nothing that it cannot recompute from the log and the checkpoints. Any router can
//! therefore take over any partition, and two routers that both believe they own a partition do no
//! harm. Routers also replay history from the log into new cells, because workers never read the
//! log themselves.
//!
//! The crate depends on `follower` to read the log, on `hypercube` and `join` to route rows, on
//! `transfer` to send history, and on `net`. This file has the event loop. To follow a record, read
//! `intake.rs`, `partition_reader.rs`, `projection.rs` and `frames.rs` in that order. `credit.rs`
//! limits how far a router reads ahead of the workers, and `triage.rs` keeps a costly view from
//! delaying the others. `late` routes the views that take several versions at once, and
//! `derived` carries the changes of one view to another.

mod archiver;
#[cfg(test)]
mod archiver_tests;
mod background;
mod credit;
mod crew;
mod deferred;
mod derived;
mod errands;
mod filters;
mod frames;
mod history;
mod intake;
mod landmarks;
mod late;
mod origin;
mod padding;
mod partition_reader;
mod portions;
mod projection;
mod recent;
mod recheck;
mod rerouting;
mod retrace;
mod scans;
mod sifting;
mod stages;
mod tape;
mod triage;

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use skewproof_checkpoint::Store;
use skewproof_control::{ControlState, Cut, Position, Subject, Takers, Version, ViewId, timing};
use skewproof_follower::Control;
use skewproof_input::{Fresh, Seen};
use skewproof_log::Log;
use skewproof_net::{Call, Caller, Endpoint, Incoming, InputQuestion, Notice, Reply};
use skewproof_transfer::Blobs;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use crate::background::Background;
use crate::credit::Credit;
use crate::deferred::Deferred;
use crate::derived::DerivedStreams;
use crate::errands::Errands;
use crate::frames::Framer;
use crate::intake::{Arrival, Intake};
use crate::late::{Late, Pass};
use crate::partition_reader::{Closed, PartitionReader};

/// At each tick of the traffic timer, a router sends some workers a *probe*, which they echo. It
/// reports itself as isolated after this many ticks without an echo. It counts ticks instead of
/// time, so that a pause of its own process does not look like isolation.
const QUIET_TICKS_WHEN_ISOLATED: u32 = 6;
const PROBES_A_TICK: usize = 3;
const ENTRIES_BETWEEN_SLICES: usize = 32;
const MESSAGES_BETWEEN_SLICES: usize = 256;
const MAX_PARKED_CALLS: usize = 1024;

/// Runs a router. It returns only if the log holds an entry that it cannot decode.
pub async fn run(
    endpoint: Endpoint,
    inbox: mpsc::Receiver<Bytes>,
    log: Arc<dyn Log>,
    store: Store,
) -> anyhow::Result<()> {
    let (control, follower) = Control::new(log, endpoint.clone());
    let log = control.log();
    let blobs = Blobs::new(store, endpoint.clone());
    let follows = control.clone();
    let vouching = blobs.keep_vouching(move || follows.state().checkpoints.store_trouble.is_some());
    let rechecking = recheck::run(log.clone(), blobs.clone(), control.clone());
    let background = Background::new(
        endpoint.clone(),
        log.clone(),
        blobs.clone(),
        control.clone(),
    );
    let router = Router {
        state: control.state(),
        adopted_at: Instant::now(),
        deferred: Deferred::new(endpoint.clone(), control.clone(), background.pace.clone()),
        late: Late::new(
            endpoint.clone(),
            control.clone(),
            background.pace.clone(),
            background.crew.clone(),
        ),
        striders_time: Default::default(),
        derived: DerivedStreams::new(endpoint.clone(), control.clone(), background.pace.clone()),
        rerouting: rerouting::Rerouting::new(background.means()),
        stages: stages::Stages::new(endpoint.clone(), log.clone()),
        errands: Errands::new(background.means()),
        background,
        endpoint,
        log,
        blobs: blobs.clone(),
        control,
        intake: Intake::default(),
        framer: Framer::default(),
        credit: Credit::default(),
        parked: VecDeque::new(),
        report_at: None,
        quiet_until: Instant::now(),
        quiet_ticks: 0,
        frontier_at_last_tick: 0,
    };
    tokio::select! {
        biased;
        result = follower.run() => result,
        // Under tokio's budget for a task, hundreds of jobs would leave none for the messages and the input.
        result = tokio::task::unconstrained(router.run(inbox)) => result,
        never = rechecking => match never {},
        never = vouching => match never {},
        never = blobs.keep_watch() => match never {},
    }
}

struct Router {
    endpoint: Endpoint,
    log: Arc<dyn Log>,
    blobs: Blobs,
    control: Control,
    state: Arc<ControlState>,
    adopted_at: Instant,
    intake: Intake,
    framer: Framer,
    background: Background,
    errands: Errands,
    stages: stages::Stages,
    deferred: Deferred,
    rerouting: rerouting::Rerouting,
    late: Late,
    /// The time that frames and deferred rows have taken for views that are not prompt.
    striders_time: std::time::Duration,
    derived: DerivedStreams,
    credit: Credit,
    /// Gateways' questions that are waiting for a partition reader to reach their version.
    parked: VecDeque<(Caller, Version, u32, InputQuestion)>,
    /// When to report positions that have moved.
    report_at: Option<Instant>,
    /// The earliest time for the next such report.
    quiet_until: Instant,
    /// Ticks of the traffic timer since a worker answered a probe.
    quiet_ticks: u32,
    frontier_at_last_tick: Version,
}

impl Router {
    async fn run(mut self, mut inbox: mpsc::Receiver<Bytes>) -> anyhow::Result<()> {
        let mut changes = self.control.clone();
        let mut traffic = interval(timing::TRAFFIC_INTERVAL);
        traffic.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let read_ahead = self.may_read_ahead();
            let report_at = self.report_at.unwrap_or_else(Instant::now);
            tokio::select! {
                biased;
                state = changes.changed() => self.adopt(state),
                never = self.derived.run() => match never {},
                () = self.background.run() => {}
                () = self.errands.run() => {}
                () = self.stages.run() => self.stages.review(&self.state, &self.intake),
                () = sleep_until(report_at), if self.report_at.is_some() => self.report_positions(),
                _ = traffic.tick() => {
                    self.probe_workers();
                    self.watch_workers_if_stalled();
                    self.report_traffic();
                    self.pad_partitions();
                    self.stages.review(&self.state, &self.intake);
                    self.stages.report(&self.state, &self.intake);
                    self.errands.end_abandoned();
                    self.review_views();
                }
                done = self.deferred.run() => {
                    let (view, time, records) = done.context("the input of a deferred view")?;
                    self.framer.triage.note_work(view, time, records);
                    self.striders_time += time * u32::from(!self.state.layout.is_prompt(view));
                }
                reread = self.rerouting.next() => self.deferred.add_reread(reread, &self.state.layout)?,
                done = self.late.run() => {
                    let (pass, left_out) = done.context("the input of a stride")?;
                    if !left_out.is_empty() {
                        self.deferred.add(&left_out, &pass.cut, &pass.layout, pass.partitions.clone())?;
                    }
                }
                incoming = self.endpoint.receive(&mut inbox) => {
                    let endpoint = self.endpoint.clone();
                    let more = std::iter::from_fn(|| endpoint.try_receive(&mut inbox));
                    self.handle(incoming);
                    more.take(MESSAGES_BETWEEN_SLICES).for_each(|it| self.handle(it));
                }
                (partition, arrival) = poll_fn(|cx| self.intake.poll(cx, &self.state, read_ahead)) => {
                    self.take(partition, arrival)?;
                    if self.late.is_routing() || !self.deferred.is_empty() || self.background.is_busy() || self.derived.is_busy() {
                        self.take_ready().await?;
                    }
                    // Yield, so that reading a long backlog does not delay cuts and network
                    // messages.
                    tokio::task::yield_now().await;
                }
            }
            let started = Instant::now();
            while self.close_next_version()? {
                self.background.pace.note_live_work(started.elapsed());
                self.answer_parked();
                // Nothing is written before the yield, so the questions about this version's
                // changes share the writes of its frames.
                self.derived.run().now_or_never();
                if started.elapsed() > timing::HASTY_TRIAGE_AFTER {
                    self.review_views();
                }
                tokio::task::yield_now().await;
            }
            self.intake.close_delivered(&self.state);
            self.intake.report(&self.state, &mut self.endpoint.report());
            // Start history sources only after closing versions, so that a build's last version of
            // history is already in the cache of recent rows.
            self.background
                .adopt(&self.state.layout, &self.framer.recent);
            self.background.archive(&self.state);
            for (partition, reader) in &mut self.intake.readers {
                self.background.log_filter(*partition, reader, &self.state);
            }
            if let Some(version) = self.state.checkpoints.newest_version(Subject::Partitions) {
                self.framer.recent.forget_through(version);
            }
        }
    }

    fn may_read_ahead(&self) -> bool {
        let uncut = self
            .intake
            .readers
            .values()
            .map(PartitionReader::uncut_records);
        (self.credit).has_room(uncut.sum(), self.state.layout.routers(), Instant::now())
    }

    /// Takes some more of the entries that have already been fetched. Costly views get a slice of
    /// time whenever the router yields, and must not get one for every entry.
    async fn take_ready(&mut self) -> anyhow::Result<()> {
        for _ in 0..ENTRIES_BETWEEN_SLICES {
            let read_ahead = self.may_read_ahead();
            let poll = poll_fn(|cx| Poll::Ready(self.intake.poll(cx, &self.state, read_ahead)));
            let Poll::Ready((partition, arrival)) = poll.await else {
                break;
            };
            self.take(partition, arrival)?;
        }
        Ok(())
    }

    fn adopt(&mut self, state: Arc<ControlState>) {
        let previous = std::mem::replace(&mut self.state, state.clone());
        self.endpoint.report().version = state.head();
        let now = Instant::now();
        let quiet_since = std::mem::replace(&mut self.adopted_at, now);
        self.credit.skip_outage(quiet_since, now);
        self.credit.advance(state.applied(), now);
        self.credit.forget_frames(state.frontier());
        if previous.layout.epoch != state.layout.epoch {
            self.credit.is_migrating = state.layout.builds().any(|(view, build)| {
                // Among thousands of ordinary views, some are always moving.
                (state.layout.is_urgent(view) || !state.layout.has_critical())
                    && (view.serving()).is_some_and(|old| old.plan_id != build.grid.plan_id)
            });
            self.framer.adopt(&state.layout);
            self.deferred.adopt(&state.layout);
            self.late.adopt(&state.layout);
        }
        self.derived.adopt(&state);
        self.stages.review(&state, &self.intake);
        self.adopt_partitions();
    }

    fn adopt_partitions(&mut self) {
        if self.state.halted.is_some() || self.background.is_halting() {
            self.intake = Intake::default();
        } else {
            self.intake.adopt(
                &self.state,
                self.endpoint.node(),
                &self.log,
                &self.blobs,
                &self.control,
            );
        }
    }

    /// Halts the cluster and stops reading all partitions. They restart from a checkpoint when the
    /// halt ends.
    fn halt(&mut self, partition: u32, read: Position, why: String) {
        self.background.halt(partition, read, why);
        self.intake = Intake::default();
    }

    fn take(&mut self, partition: u32, arrival: Arrival) -> anyhow::Result<()> {
        if !self.intake.is_own(partition) {
            self.intake.stand_by(partition, arrival, &self.state);
            return Ok(());
        }
        match (arrival, self.intake.readers.get_mut(&partition)) {
            (Arrival::Start(version, state), _) => {
                let reader = PartitionReader::new(partition, version, *state);
                self.intake.readers.insert(partition, reader);
            }
            (Arrival::Entry(entry), Some(reader)) => {
                let offset = reader.position().offset;
                let place = || format!("entry {offset} of input partition {partition}");
                reader.read(entry, &self.state).with_context(place)?;
                self.report_at = Some(self.quiet_until);
            }
            (Arrival::Entry(_), None) => {}
            (Arrival::Lost(why), reader) => {
                // Entries that no cut names yet may have been acknowledged, so they must come back too.
                let cut = self.state.newest_position(partition);
                let uncut = (reader.map(|reader| reader.position()))
                    .filter(|read| read.offset > cut.offset);
                self.halt(partition, uncut.unwrap_or_default(), why);
            }
        }
        Ok(())
    }

    /// A reader that is behind may yet find the missing pieces, or would not read the padding.
    fn pad_partitions(&mut self) {
        let is_reading = self.may_read_ahead();
        for (partition, reader) in &mut self.intake.readers {
            if reader.needs_padding() && is_reading && !reader.is_behind(&self.state) {
                self.background.pad(*partition);
            }
        }
    }

    /// Probes a few workers, moving on to others while none answers, and reports whether any has answered lately.
    fn probe_workers(&mut self) {
        let workers = &self.state.layout.workers;
        self.quiet_ticks = if workers.is_empty() {
            0
        } else {
            self.quiet_ticks.saturating_add(1)
        };
        self.endpoint.report().isolated = self.quiet_ticks > QUIET_TICKS_WHEN_ISOLATED;
        let probe = self.endpoint.encode_notice(Notice::Probe);
        // Workers that joined together are likely to share a machine, so those probed are far apart.
        let first = self.quiet_ticks as usize % workers.len().max(1);
        let stride = workers.len().div_ceil(PROBES_A_TICK).max(1);
        let probed = workers.values().cycle().skip(first).step_by(stride);
        for member in probed.take(PROBES_A_TICK) {
            self.endpoint
                .host()
                .send(&member.node.address, probe.clone());
        }
    }

    /// Frames get no answer. But if versions have stopped arriving, a broken link may be the cause.
    fn watch_workers_if_stalled(&mut self) {
        let frontier = self.state.frontier();
        if std::mem::replace(&mut self.frontier_at_last_tick, frontier) == frontier {
            for member in self.state.layout.workers.values() {
                self.endpoint.watch(&member.node.address);
            }
        }
    }

    /// Reports the read positions to the leader. Standby coordinators get them with the less
    /// frequent traffic reports.
    fn report_positions(&mut self) {
        let spacing = timing::MIN_POSITION_REPORT_SPACING
            .max(timing::POSITION_REPORT_SPACING * self.state.layout.routers() as u32);
        (self.report_at, self.quiet_until) = (None, Instant::now() + spacing);
        self.stages.report(&self.state, &self.intake);
        if let Some((leader, _)) = &self.state.leader {
            let report = self.positions(Vec::new());
            let report = self.endpoint.encode_notice(report);
            self.endpoint.host().send(&leader.address, report);
        }
    }

    fn positions(&self, traffic: Vec<(ViewId, skewproof_hypercube::Traffic)>) -> Notice {
        let readers = &self.intake.readers;
        let positions = readers
            .iter()
            .map(|(index, reader)| (*index, reader.position()));
        let last_records = readers.values().flat_map(PartitionReader::last_records);
        Notice::Positions(positions.collect(), last_records.collect(), traffic)
    }

    /// Closes the oldest version that any reader is ready for, and sends its frames.
    fn close_next_version(&mut self) -> anyhow::Result<bool> {
        let state = self.state.clone();
        let ready = self
            .intake
            .readers
            .values()
            .filter_map(|reader| reader.ready_cut(&state));
        let Some(cut) = ready.min_by_key(|cut| cut.version) else {
            return Ok(false);
        };
        let (mut closed, mut strides) = (Vec::new(), Vec::new());
        let has_late_rows =
            cut.hold.stride.takers == Takers::OthersLate && cut.version > state.delivered();
        for (partition, reader) in &mut self.intake.readers {
            if reader
                .ready_cut(&state)
                .is_none_or(|ready| ready.version != cut.version)
            {
                continue;
            }
            match reader.close(cut) {
                Ok(records) => closed.push(records),
                Err(diverged) => {
                    let partition = *partition;
                    self.halt(partition, Position::default(), diverged.to_string());
                    return Ok(false);
                }
            }
            if has_late_rows {
                strides.push(
                    reader
                        .take_stride(cut)
                        .context("a stride lacks its beginning")?,
                );
            }
            reader.forget_dropped_streams(&state);
            if cut.checkpoint_attempt.is_some() {
                self.background.save_partition(*partition, reader);
                self.errands.landmarks.note(*partition, reader.closed());
            }
        }
        if has_late_rows {
            self.late.add(Pass {
                cut: cut.clone(),
                layout: state.layout.clone(),
                partitions: strides,
                ended_at: Instant::now(),
            });
        }
        if cut.version > state.frontier() {
            (self.send_frames(cut, closed))
                .with_context(|| format!("the input of version {}", cut.version))?;
        }
        Ok(true)
    }

    fn route_again(&mut self, mut views: BTreeMap<ViewId, Version>, through: Version) {
        // The leader may not have heard yet that this has begun.
        let queued = self.deferred.oldest().into_iter();
        for (view, oldest) in queued.chain(self.rerouting.owed()) {
            if views.get(&view) >= Some(&oldest) {
                views.remove(&view);
            }
        }
        self.rerouting.start(self.state.clone(), views, through);
    }

    fn send_frames(&mut self, cut: &Cut, partitions: Vec<Closed>) -> anyhow::Result<()> {
        let layout = &self.state.layout;
        let is_behind = |view| self.deferred.has(view);
        let age_us = || (self.endpoint.host().wall_micros()).saturating_sub(cut.time_micros);
        tracing::trace!(target: "stages", version = cut.version, age_us = age_us(), "closed");
        let logged = || (partitions.iter().flat_map(|it| &it.entries)).map(Fresh::logged_micros);
        let oldest_us = || logged().min().map(|at| cut.time_micros.saturating_sub(at));
        let newest_us = || logged().max().map(|at| cut.time_micros.saturating_sub(at));
        tracing::trace!(target: "stages", oldest_us = oldest_us(), newest_us = newest_us(), "entries");
        let (frames, deferred) = self.framer.frames(layout, cut, &partitions, is_behind)?;
        let sent = skewproof_net::send_frames(&self.endpoint, layout, frames.0, &frames.1);
        tracing::trace!(target: "stages", version = cut.version, age_us = age_us(), "routed");
        let entries = partitions.iter().flat_map(|reader| &reader.entries);
        let records = entries.map(Fresh::records).sum();
        self.credit.send(cut.version, records, sent, Instant::now());
        Ok(self.deferred.add(&deferred, cut, layout, partitions)?)
    }

    /// Sends every coordinator the sampled rows from which it plans, in a report of positions.
    fn report_traffic(&mut self) {
        let mut traffic = self.framer.take_traffic();
        traffic.extend(self.deferred.take_traffic());
        traffic.extend(self.late.take_traffic());
        traffic.extend(self.derived.take_traffic());
        (self.endpoint).tell_coordinators(self.positions(traffic));
    }

    /// Chooses again which views to defer, and reports what each has cost.
    fn review_views(&mut self) {
        let (layout, pace) = (&self.state.layout, &self.background.pace);
        for (view, time) in self.framer.triage.review(layout, Instant::now()) {
            pace.charge(view, time);
            self.striders_time += time * u32::from(!layout.is_prompt(view));
        }
        let mut report = self.endpoint.report();
        (report.view_seconds, report.deferred) = (pace.charges(layout), self.deferred.oldest());
        for (view, version) in self.late.owed().chain(self.rerouting.owed()) {
            report
                .deferred
                .entry(view)
                .and_modify(|it| *it = version.min(*it))
                .or_insert(version);
        }
        let footprints = pace.footprints();
        (report.view_bytes, report.given_up) = (footprints.state_bytes(), footprints.given_up());
        report.is_short_of_memory =
            !report.view_bytes.is_empty() && self.endpoint.host().is_short_of_memory();
        report.striders_seconds =
            (self.striders_time + self.late.time + self.derived.time()).as_secs_f64();
        report.views_epoch = layout.epoch;
    }

    fn handle(&mut self, incoming: Incoming) {
        match incoming {
            Incoming::Notice(_, Notice::Probe) => self.quiet_ticks = 0,
            Incoming::Notice(from, Notice::AskSent { request_id }) => {
                let partitions = self.intake.readers.iter();
                let partitions = partitions
                    .map(|(at, reader)| (*at, reader.version()))
                    .collect();
                let sent = self.endpoint.encode_notice(Notice::Sent {
                    request_id,
                    partitions,
                });
                self.endpoint.host().send(&from, sent);
            }
            Incoming::Notice(from, Notice::Resend { worker, after }) => {
                let parcels = self.credit.frames_after(worker, after);
                for frame in parcels.filter_map(|parcel| skewproof_net::only_for(&from, parcel)) {
                    self.endpoint.host().send(&from, frame);
                }
            }
            Incoming::Notice(
                from,
                Notice::ResendDerived {
                    worker,
                    view,
                    version,
                },
            ) => self.derived.resend(view, worker, version, &from),
            Incoming::Call(
                caller,
                Call::Input {
                    version,
                    partition,
                    question,
                },
            ) => {
                if self.parked.len() == MAX_PARKED_CALLS {
                    self.parked.pop_front();
                }
                self.parked
                    .push_back((caller, version, partition, question));
                self.answer_parked();
            }
            Incoming::Call(caller, Call::Rebuildable { view, offset }) => {
                self.background.check_rebuildable(caller, view, offset);
            }
            Incoming::Call(caller, call @ (Call::Duplicates { .. } | Call::Repeats { .. })) => {
                let refusal = || Reply::Refused("this router has not read so far".into());
                let reply = self.intake.count_repeats(call).unwrap_or_else(refusal);
                self.endpoint.reply(&caller, reply);
            }
            Incoming::Call(caller, Call::Retrace(errand, call)) => {
                self.errands.retrace(errand, caller, call)
            }
            Incoming::Call(caller, Call::Records(errand, page, scan)) => {
                self.errands.scan(errand, caller, page, scan)
            }
            Incoming::Notice(_, Notice::RouteAgain { views, through }) => {
                self.route_again(views, through)
            }
            Incoming::Notice(from, Notice::Reading(partitions)) => {
                if (self.state.leader.as_ref()).is_some_and(|(leader, _)| leader.address == from) {
                    self.intake.want(partitions);
                    self.adopt_partitions();
                }
            }
            Incoming::Notice(_, Notice::EndErrand(errand)) => self.errands.end(errand),
            Incoming::Notice(..) | Incoming::Call(..) => {}
        }
    }

    fn answer_parked(&mut self) {
        self.parked
            .retain(|(caller, version, partition, question)| {
                let reader = self.intake.readers.get(partition);
                let Some(reader) = reader.filter(|reader| reader.version() >= *version) else {
                    return true;
                };
                let reply = match (reader.seen_at(*version), question) {
                    (Some(seen), InputQuestion::Producers { since }) => {
                        let earlier = since.and_then(|since| reader.seen_at(since));
                        let mut moved = seen.producers_since(earlier.unwrap_or(&Seen::default()));
                        skewproof_follower::retain_residents(
                            &mut moved,
                            &self.state,
                            *partition,
                            *version,
                        );
                        Reply::Producers(moved)
                    }
                    (Some(seen), InputQuestion::Tallies) => Reply::Tallies(seen.tallies()),
                    (None, _) => Reply::Refused(format!("version {version} is no longer held")),
                };
                self.endpoint.reply(caller, reply);
                false
            });
    }
}
