//! The worker role, which holds cells, applies versions to each in order, and answers reads.
//!
//! A worker makes no decisions and never reads the log. It follows the layouts that coordinators
//! send, and writes only checkpoints. A worker that was paused or cut off does no harm when it
//! returns. Its cells are still exact at the versions that they have applied, no current layout
//! names them, and it drops them as soon as it receives one.
//!
//! Its one thread goes round in turns. Each turn takes in the messages that have come, answers the
//! routers' probes, and then does about [`timing::WORKER_TURN`] of the work that is waiting, in the
//! order and the shares that `schedule` gives. No backlog of one kind can keep it from the others.
//!
//! The crate depends on `join` for the state of a cell, on `serve` for answering reads, on
//! `transfer` for moving state, and on `net`. This file has the event loop. Read `assembly.rs`
//! next, which collects frames into versions, then `cells.rs`, which hands them out, and
//! `hosted.rs`, which applies them to one cell.

mod assembly;
mod attachment;
mod background;
mod cells;
mod changes;
mod derived;
mod freezing;
mod gate;
mod headroom;
mod hosted;
mod limits;
mod loads;
mod loan;
mod reads;
mod refusals;
mod repartition;
mod resync;
mod sampling;
mod schedule;
mod senders;
mod shadowing;
#[cfg(test)]
mod shadowing_tests;
mod speed;
mod subscribed;
mod task;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_checkpoint::Store;
use skewproof_control::{Address, CellId, Layout, Version, ViewId, WorkerId, timing};
use skewproof_net::{
    Call, Caller, DeferredRows, DerivedFrame, Endpoint, Incoming, Load, Notice, Patched, Reply,
    ViewWork,
};
use skewproof_query::View;
use skewproof_transfer::Loading;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::assembly::Assembly;
use crate::background::Background;
use crate::cells::Cells;
use crate::changes::Changes;
pub use crate::freezing::Limits;
use crate::gate::{Gate, MAX_DUE_READS};
use crate::headroom::{Headroom, Tenant};
use crate::hosted::{CutInfo, Done};
use crate::reads::Reads;
use crate::schedule::{Kind, Schedule};
use crate::senders::Senders;

const MAX_MESSAGES_AT_ONCE: usize = 256;
/// Bounds the memory of derived frames that wait for a layout. A dropped one is sent again.
const MAX_EARLY_FRAMES: usize = 4096;
/// A worker with this many cells, of which none works, reviews them only once in this many ticks.
const MANY_CELLS: usize = 128;
const QUIET_TICKS_A_REVIEW: u64 = 4;
/// A critical view's cell waits for ordinary readers for one part in this many of its last task's time.
const CRITICAL_REST_DIVISOR: u32 = 8;
/// Ends a turn even if the clock stands still.
const MAX_TASKS_IN_A_TURN: usize = 256;

/// Runs a worker.
pub async fn run(
    endpoint: Endpoint,
    mut inbox: mpsc::Receiver<Bytes>,
    store: Store,
    limits: Limits,
) -> anyhow::Result<()> {
    let mut worker = Worker {
        background: Background::new(endpoint.clone(), store),
        endpoint,
        limits,
        headroom: (limits.hot.is_none()).then(|| (Tenant::new(), Headroom::default())),
        layout: Arc::default(),
        patched: Patched::new(&Layout::default()),
        member: None,
        invited_since: None,
        ticked_at: Instant::now(),
        busy_until: Instant::now(),
        quiet_ticks: 0,
        senders: Senders::default(),
        assembly: Assembly::default(),
        cells: reads::cells_within(limits.memory),
        schedule: Schedule::default(),
        gate: Gate::default(),
        late: Vec::new(),
        reads: Reads::default(),
        changes: Changes::default(),
        derived_frames: Vec::new(),
        loads: Vec::new(),
        deferred: Vec::new(),
        resting: BTreeMap::new(),
    };
    let mut ticks = interval(timing::HEARTBEAT_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let shelf = worker.background.shelf();
    let mut watching = std::pin::pin!(worker.background.keep_watch());
    loop {
        let has_work = Kind::ALL.into_iter().any(|kind| worker.is_ready(kind));
        let mut ticked = false;
        tokio::select! {
            biased;
            never = &mut watching => match never {},
            // A build may end with this report, so it cannot wait for a tick to learn that it is too large.
            () = worker.background.run() => {
                (worker.cells).report_repartitions(&mut worker.endpoint.report().views);
            }
            () = shelf.arrival() => worker.wake_stalled(),
            _ = ticks.tick() => ticked = true,
            () = tokio::task::yield_now(), if has_work => {}
            incoming = worker.endpoint.receive(&mut inbox), if !has_work => worker.handle(incoming),
        }
        for _ in 0..MAX_MESSAGES_AT_ONCE {
            let Some(incoming) = worker.endpoint.try_receive(&mut inbox) else {
                break;
            };
            worker.handle(incoming);
        }
        anyhow::ensure!(
            (worker.invited_since)
                .is_none_or(|(first, last)| last < first + timing::ORPHANED_AFTER),
            "this worker's cluster is silent, and its coordinators now serve another: restart it"
        );
        worker.adopt_newest_layout();
        worker.hand_out_input()?;
        worker.take_turn()?;
        if ticked {
            worker.tick();
        }
    }
}

struct Worker {
    endpoint: Endpoint,
    limits: Limits,
    /// Present if [`Limits::hot`] was not given, and so is found by measuring.
    headroom: Option<(Tenant, Headroom)>,
    layout: Arc<Layout>,
    /// The newest layout that has arrived, still encoded, to which the leader's patches are applied.
    patched: Patched,
    member: Option<WorkerId>,
    /// The times of the first and the latest invitation from another cluster, since this worker's
    /// own cluster last sent anything. An *invitation* is a coordinator's answer to a heartbeat that
    /// does not name its cluster.
    invited_since: Option<(Instant, Instant)>,
    ticked_at: Instant,
    /// Frames wait unread during a long turn, so until just after one it is no sign of a bad link to lack them.
    busy_until: Instant,
    /// The ticks since a cell last worked.
    quiet_ticks: u64,
    senders: Senders,
    assembly: Assembly,
    cells: Cells,
    schedule: Schedule,
    gate: Gate,
    /// The late rows whose frames had not been received when they were last looked at.
    late: Vec<(Caller, skewproof_net::LateRows)>,
    reads: Reads,
    changes: Changes,
    /// The derived frames that have come in this turn, or that wait for the layout that routed them.
    derived_frames: Vec<(Address, DerivedFrame)>,
    /// The loads that have come in this turn. They may be for cells of a layout that came with them.
    loads: Vec<(Caller, Load)>,
    /// The deferred rows whose frames had not been received when they were last looked at.
    deferred: Vec<(Caller, Vec<ViewId>, Vec<DeferredRows>)>,
    /// The cells that start no task for now, and until when. No read is answered during a task, so
    /// a cell that is never idle would otherwise answer none.
    resting: BTreeMap<CellId, Rest>,
    background: Background,
}

/// Until when a cell waits for its urgent readers, and for the others. Critical work puts off the second.
struct Rest {
    for_urgent: Instant,
    for_others: Instant,
}

impl Worker {
    fn received(&self) -> Version {
        self.assembly.received(self.member)
    }

    fn is_ready(&self, kind: Kind) -> bool {
        match kind {
            Kind::CriticalRead => self.reads.has_due(true, &self.cells),
            Kind::Read => self.reads.has_due(false, &self.cells),
            Kind::CriticalChanges => self.changes.has_due(true, &self.cells),
            Kind::Changes => self.changes.has_due(false, &self.cells),
            _ => self.cells.has_work(kind),
        }
    }

    /// Lets the work that found a segment's bytes absent try again.
    fn wake_stalled(&mut self) {
        self.reads.wake_stalled();
        self.changes.wake_stalled();
        self.cells.wake_stalled();
    }

    fn tell(&self, node: &str, notice: Notice) {
        self.endpoint
            .host()
            .send(node, self.endpoint.encode_notice(notice));
    }

    fn handle(&mut self, incoming: Incoming) {
        let invited_since = self.invited_since.take();
        match incoming {
            Incoming::Notice(_, Notice::Invitation(_)) => {
                let now = Instant::now();
                self.invited_since = Some((invited_since.map_or(now, |(first, _)| first), now));
            }
            Incoming::Notice(router, Notice::Frame(frame)) => {
                if let Some(frame) = self.senders.admit(router, frame, &self.layout) {
                    self.assembly.add(frame, Instant::now());
                }
            }
            Incoming::Notice(router, Notice::Derived(frame)) => {
                self.derived_frames.push((router, frame));
            }
            Incoming::Notice(router, Notice::Probe) => self.tell(&router, Notice::Probe),
            Incoming::Notice(
                router,
                Notice::Sent {
                    request_id,
                    partitions,
                },
            ) => {
                if let Some(worker) = self.member
                    && self.assembly.has_lost(request_id, &partitions)
                {
                    let after = self.received();
                    self.tell(&router, Notice::Resend { worker, after });
                }
            }
            Incoming::Notice(_, Notice::Layout(layout)) if layout.epoch > self.patched.epoch() => {
                self.patched = Patched::new(&layout);
            }
            Incoming::Notice(_, Notice::Patch(patch)) => {
                if let Err(error) = self.patched.apply(&patch) {
                    tracing::warn!("dropped a change of layout: {error}");
                }
            }
            Incoming::Call(caller, call @ (Call::Read { .. } | Call::Changes(_))) => {
                if let Some((caller, call)) = self.gate.admit(caller, call, &self.cells) {
                    self.let_in(caller, call);
                }
            }
            Incoming::Call(caller, Call::Late(rows)) => self.late.push((caller, rows)),
            Incoming::Call(caller, Call::Load(load)) => self.loads.push((caller, load)),
            Incoming::Call(caller, Call::Deferred(views, rows)) => {
                self.deferred.push((caller, views, rows))
            }
            Incoming::Notice(..) | Incoming::Call(..) => {}
        }
    }

    fn let_in(&mut self, caller: Caller, call: Call) {
        match call {
            Call::Read {
                version,
                reader,
                requests,
            } => self
                .reads
                .add(caller, version, reader, requests, &self.cells),
            Call::Changes(call) => self.changes.add(&self.layout, caller, call),
            _ => {}
        }
    }

    /// Lets in what has become due. One read may come in however many others there are, if it `is_owed`.
    fn open_gate(&mut self, mut is_owed: bool) {
        while let Some((caller, call)) = self.gate.next(|| {
            std::mem::take(&mut is_owed) || self.reads.short_and_due(&self.cells) < MAX_DUE_READS
        }) {
            self.let_in(caller, call);
        }
    }

    /// Adopts the newest layout that has arrived, or discards it if it is inconsistent.
    fn adopt_newest_layout(&mut self) {
        let epoch = self.patched.epoch();
        if epoch == self.layout.epoch {
            return;
        }
        let is_next = |layout: &Layout| {
            layout.epoch == epoch && epoch > self.layout.epoch && layout.is_sound(&self.layout)
        };
        match Some(self.patched.layout()).filter(is_next) {
            Some(layout) => self.adopt(Arc::new(layout)),
            None => self.patched = Patched::new(&self.layout),
        }
    }

    fn adopt(&mut self, layout: Arc<Layout>) {
        let member = layout.member(self.endpoint.node());
        self.member = member.map(|(id, _)| id);
        if self.member.is_none() {
            self.endpoint.hurry_report();
        }
        if let Some((id, member)) = member {
            self.assembly.join(id, member.joined);
        }
        for frame in self.senders.adopt(&layout) {
            self.assembly.add(frame, Instant::now());
        }
        self.cells.adopt(&self.layout, &layout, self.member);
        (self.cells).share_memory(self.limits, self.background.shelf());
        self.changes.adopt(&layout);
        self.background.stop_cancelled_saves(&self.layout, &layout);
        self.background.adopt(&layout, &self.cells);
        self.background.start_restores(&layout, self.member);
        for (deployment, _) in layout.builds() {
            (self.background).start_exports(&layout, &mut self.cells, deployment.view.id);
        }
        self.layout = layout;
    }

    /// Queues the complete versions, the deferred rows and the loads that have come, for their cells.
    fn hand_out_input(&mut self) -> anyhow::Result<()> {
        while let Some((version, input)) = self.assembly.take(&self.layout, self.member) {
            if let Some(cell) = input.stray_cell(&self.layout, |cell| self.cells.knows(cell)) {
                anyhow::bail!(
                    "version {version} has rows for cell {cell}, which this worker's layout lacks \
                     though it has the same number as the router's: they follow different logs"
                );
            }
            if input.checkpoint_attempt.is_some() {
                self.background.begin_attempt(version);
            }
            let is_full = input.hold.stride.is_full();
            (self.cells).receive(&self.layout, version, input, self.endpoint.host().now())?;
            if is_full {
                self.gate.review_all(&self.cells);
            }
        }
        let received = self.received();
        for (caller, rows) in self
            .late
            .extract_if(.., |(_, rows)| rows.version <= received)
        {
            if Some(rows.worker) == self.member && self.senders.is_router(&caller.address) {
                self.cells.receive_late(rows)?;
                self.endpoint.reply(&caller, Reply::Loaded);
            } else {
                self.endpoint.reply(
                    &caller,
                    Reply::Refused("no layout here names the sender".into()),
                );
            }
        }
        let is_due = |(_, _, all): &mut (_, _, Vec<DeferredRows>)| {
            all.iter().all(|it| it.version <= received)
        };
        for (caller, views, all) in self.deferred.extract_if(.., is_due) {
            if !self.senders.is_router(&caller.address) {
                let refusal = Reply::Refused("no layout here names the sender".into());
                self.endpoint.reply(&caller, refusal);
                continue;
            }
            if !all.iter().all(|rows| {
                views
                    .iter()
                    .all(|view| self.cells.has_room_for(*view, rows))
            }) {
                let refusal = Reply::Refused("the view has earlier versions to apply".into());
                self.endpoint.reply(&caller, refusal);
                continue;
            }
            for rows in all {
                self.cells.receive_deferred(&views, rows)?;
            }
            self.endpoint.reply(&caller, Reply::Loaded);
        }
        let is_routable = |(_, frame): &mut (_, DerivedFrame)| frame.epoch <= self.layout.epoch;
        for (router, frame) in self.derived_frames.extract_if(.., is_routable) {
            if Some(frame.worker) == self.member && self.senders.is_router(&router) {
                self.cells.receive_derived(frame);
            }
        }
        self.derived_frames.truncate(MAX_EARLY_FRAMES);
        self.background.hand_over_attached(&mut self.cells);
        for (caller, load) in std::mem::take(&mut self.loads) {
            match self.cells.has(load.cell) && self.senders.is_source(&caller.address, &self.layout)
            {
                true => self.cells.receive_load(caller, load),
                false => self.answer_load(&caller, Loading::Refused),
            }
        }
        Ok(())
    }

    /// Runs slices in the [`Schedule`]'s order, until it is time to look at the messages again.
    fn take_turn(&mut self) -> anyhow::Result<()> {
        let (started, mut live) = (self.endpoint.host().now(), Duration::ZERO);
        let mut now = started;
        self.end_rests(now);
        self.open_gate(true);
        for _ in 0..MAX_TASKS_IN_A_TURN {
            self.take_back_cells();
            let ready = Kind::ALL.map(|kind| self.is_ready(kind));
            let Some(kind) = self.schedule.next(|kind| ready[kind as usize]) else {
                break;
            };
            self.endpoint.report().busy = true;
            match kind {
                Kind::CriticalRead | Kind::Read => (self.reads).advance(
                    kind == Kind::CriticalRead,
                    &mut self.cells,
                    &self.endpoint,
                ),
                Kind::CriticalChanges | Kind::Changes => {
                    let is_urgent = kind == Kind::CriticalChanges;
                    (self.changes).advance(is_urgent, &self.layout, &mut self.cells, &self.endpoint)
                }
                _ => self.run_cell(kind)?,
            }
            let before = std::mem::replace(&mut now, self.endpoint.host().now());
            self.schedule.charge(kind, now - before);
            if kind.is_critical() {
                (self.resting.values_mut()).for_each(|rest| rest.for_others += now - before);
            }
            self.end_rests(now);
            self.open_gate(false);
            // Replies leave only between turns, so history does not prolong one for long.
            let length = match kind {
                Kind::CriticalVersion
                | Kind::CriticalChanges
                | Kind::CriticalRead
                | Kind::Version
                | Kind::Changes
                | Kind::Read => {
                    live += now - before;
                    timing::WORKER_TURN
                }
                _ => timing::MIN_BACKGROUND_SLICE,
            };
            if now >= started + length {
                break;
            }
        }
        self.take_back_cells();
        if !live.is_zero() {
            self.background.pace.note_live_work(live);
        }
        if now > started + timing::FRAME_OVERDUE_AFTER {
            self.busy_until = now + timing::HEARTBEAT_INTERVAL;
        }
        self.report_progress();
        Ok(())
    }

    /// Has the cells whose loans have ended go on. First come the snapshots that could not be taken meanwhile.
    fn take_back_cells(&mut self) {
        for view in self.cells.take_back() {
            (self.background).start_exports(&self.layout, &mut self.cells, view);
            self.gate.review(view, &self.cells);
        }
    }

    /// Runs one slice of some cell's work, and acts on its outcome.
    fn run_cell(&mut self, kind: Kind) -> anyhow::Result<()> {
        let is_resting = |cell| self.resting.contains_key(&cell);
        let Some(slice) = self.cells.run(kind, self.endpoint.host(), is_resting)? else {
            return Ok(());
        };
        self.quiet_ticks = 0;
        if slice.was_resumed && slice.done.is_some() {
            let now = self.endpoint.host().now();
            let for_others = match kind {
                Kind::CriticalVersion => slice.task_time / CRITICAL_REST_DIVISOR,
                _ => timing::WORKER_TURN,
            };
            let rest = Rest {
                for_urgent: now + timing::WORKER_TURN,
                for_others: now + for_others,
            };
            self.resting.insert(slice.cell, rest);
        }
        if let Some((view, _)) = self
            .cells
            .applied_by(slice.cell)
            .filter(|_| slice.done.is_some())
        {
            self.gate.review(view, &self.cells);
            self.open_gate(false);
        }
        match slice.done {
            Some(Done::Version { cut, .. }) => self.after_version(slice.cell, &cut),
            Some(Done::Load { loading, bytes }) => {
                let own = &self.endpoint.node().address;
                if let Some(caller) = self.cells.end_load_step(slice.cell, &loading, bytes, own) {
                    self.answer_load(&caller, loading);
                }
            }
            None => {}
        }
        self.cells.wake(slice.cell);
        Ok(())
    }

    /// Takes the snapshots that are due at the version that `cell` has just applied.
    fn after_version(&mut self, cell: CellId, cut: &CutInfo) {
        let age_us = || (self.endpoint.host().wall_micros()).saturating_sub(cut.time_micros);
        tracing::trace!(target: "stages", version = cut.version, age_us = age_us(), "applied");
        if let Some((view, _)) = self.cells.applied_by(cell) {
            (self.background).start_exports(&self.layout, &mut self.cells, view);
        }
        if let Some(attempt) = &cut.checkpoint_attempt {
            (self.background).start_save(&self.layout, &mut self.cells, cell, attempt);
        }
    }

    fn answer_load(&self, caller: &Caller, loading: Loading) {
        let reply = match loading {
            Loading::Unfinished => return,
            Loading::Finished => Reply::Loaded,
            Loading::Impossible => Reply::PartlyLoaded,
            Loading::Refused => Reply::Refused("the cell is not here".into()),
        };
        self.endpoint.reply(caller, reply);
    }

    /// Wakes the cells that have rested for long enough, or that no read is waiting for.
    fn end_rests(&mut self, now: Instant) {
        self.resting.retain(|cell, rest| {
            let only_urgent = now >= rest.for_others;
            let goes_on = now < rest.for_urgent
                && (self.reads.has_due_for(*cell, only_urgent, &self.cells)
                    || self.changes.has_due_for(*cell, only_urgent, &self.cells));
            if !goes_on {
                self.cells.wake(*cell);
            }
            goes_on
        });
    }

    fn report_progress(&self) {
        let busy = self.assembly.is_receiving(Instant::now()) || Instant::now() < self.busy_until;
        let (received, applied) = (
            self.received(),
            self.cells.applied(self.endpoint.host().now()),
        );
        let mut report = self.endpoint.report();
        (report.member, report.epoch, report.busy) = (self.member, self.layout.epoch, busy);
        report.awaits_late = self.cells.awaits_late();
        (report.version, report.applied) = (received, applied.min(received));
    }

    fn ask_for_overdue_slices(&self) {
        let overdue = self.cells.overdue_slices(self.endpoint.host().now());
        let requests = overdue.into_iter().filter_map(|(view, version, slice)| {
            let router = self.layout.assignment.get(slice as usize)?.as_ref()?;
            Some((&router.address, self.member?, view, version))
        });
        for (router, worker, view, version) in BTreeSet::from_iter(requests) {
            let request = Notice::ResendDerived {
                worker,
                view,
                version,
            };
            self.tell(router, request);
        }
    }

    fn held_bytes(&self, views: &[ViewWork]) -> u64 {
        let all: u64 = views.iter().map(|view| view.state_bytes).sum();
        all.saturating_sub(self.cells.spare_bytes())
    }

    /// The views whose input must be refused to keep this worker near its memory limit, and why.
    fn backpressure(&self, views: &[ViewWork]) -> BTreeMap<ViewId, String> {
        let held = self.held_bytes(views);
        let Some(limit) = self.limits.memory.filter(|limit| held >= *limit) else {
            return BTreeMap::new();
        };
        let node = &self.endpoint.node().name;
        let explain = |view: &Arc<View>| {
            let kind = view.table().map_or("view", |_| "table");
            let why = format!("is large, and {node} has reached its memory limit of {limit} bytes");
            (view.id, format!("{kind} \"{}\" {why}", view.name))
        };
        let sizes = (views.iter())
            .filter_map(|work| Some((self.layout.views.get(&work.view)?, work.state_bytes)));
        let refused = refusals::refused(&self.layout, sizes.collect(), limit);
        refused.map(|it| explain(&it.view)).collect()
    }

    /// Sets the cells' budget by what the process holds. They must just have been measured.
    fn leave_headroom(&mut self, pinned: u64) {
        if let Some(((tenant, headroom), limit)) = self.headroom.as_mut().zip(self.limits.memory) {
            let (hot, counted) = self.cells.hot_and_counted_bytes();
            let overhead = tenant.overhead(self.endpoint.host().usage().memory_bytes, counted);
            let sizes = (hot, pinned, overhead);
            let budget = headroom.budget(limit, sizes, timing::HEARTBEAT_INTERVAL);
            tracing::trace!(target: "headroom", hot, counted, pinned, overhead, budget);
            self.limits.hot = Some(budget);
        }
    }

    fn tick(&mut self) {
        let now = Instant::now();
        // A caller's inquiries cannot have been read during one long task.
        let since_tick = now - std::mem::replace(&mut self.ticked_at, now);
        (self.endpoint).age_calls(since_tick.min(timing::INQUIRY_INTERVAL));
        self.reads.drop_unwanted();
        self.take_back_cells();
        self.wake_stalled();
        (self.deferred).retain(|(caller, ..)| caller.is_waiting(timing::READ_ABANDONED_AFTER));
        (self.late).retain(|(caller, _)| caller.is_waiting(timing::READ_ABANDONED_AFTER));
        self.gate.review_all(&self.cells);
        self.open_gate(false);
        self.changes.drop_unwanted();
        self.ask_for_overdue_slices();
        if self.member.is_some() {
            let (request_id, overdue) = self.assembly.overdue(&self.layout, now);
            let routers = overdue
                .iter()
                .filter_map(|partition| self.layout.assignment[*partition as usize].as_ref());
            for router in BTreeSet::from_iter(routers.map(|router| &router.address)) {
                self.tell(router, Notice::AskSent { request_id });
                self.endpoint.watch(router);
            }
        }
        self.quiet_ticks += 1;
        if self.cells.len() >= MANY_CELLS && self.quiet_ticks % QUIET_TICKS_A_REVIEW != 1 {
            self.endpoint.report().ticks += 1;
            return;
        }
        self.cells.forget_idle_readers(now);
        // This comes before the review, which may drop the very cell that is too large.
        for (view, cell, sample) in self.cells.samples(self.limits.memory, now) {
            (self.endpoint).tell_coordinators(Notice::Stored(view, cell, sample));
        }
        let views = (self.cells).review(self.limits.memory, self.endpoint.host().now());
        let pinned = self.cells.held_bytes();
        self.leave_headroom(pinned.values().sum());
        (self.cells).share_memory(self.limits, self.background.shelf());
        let is_short_of_memory = self.endpoint.host().is_short_of_memory();
        let held = self.held_bytes(&views);
        let limit = if is_short_of_memory {
            Some(0)
        } else {
            self.limits.memory
        };
        let is_cramped = limit
            .or(self.limits.hot)
            .is_some_and(|it| held >= it - it / 8);
        let is_store_failing = || self.layout.views.values().any(|it| it.may_be_only_copy());
        (self.background.shelf()).set_cramped(is_cramped && !is_store_failing());
        let too_old = limits::too_old(&pinned, held, limit, self.cells.can_freeze_more());
        let mut report = self.endpoint.report();
        if too_old > report.too_old {
            tracing::debug!(too_old, held, ?pinned, "pinned versions no longer fit");
        }
        report.too_old = too_old;
        report.memory_limit = self.limits.memory;
        report.backpressure = self.backpressure(&views);
        (report.views, report.views_epoch) = (views, self.layout.epoch);
        report.view_seconds = self.background.pace.charges(&self.layout);
        report.given_up = self.background.pace.footprints().given_up();
        report.given_up.extend(self.changes.given_up());
        report.is_short_of_memory = is_short_of_memory;
        report.thread_seconds = self.endpoint.host().thread_seconds();
        report.ticks += 1;
        self.cells.give_up(too_old);
    }
}
