//! The cells that a worker holds, grouped by view. This module hands each version out to them,
//! chooses which cell works next, and charges that work to its view. No I/O happens here.
//!
//! # Which views the cluster waits for
//!
//! Routers send only as much as workers have lately applied, so a slow cell would slow down every
//! view. A view whose oldest version has waited too long is therefore *left behind*, provided that
//! some other view is keeping up. It goes on at its own speed, and the version that the worker
//! reports as applied no longer counts it. If all views are waiting, the worker itself is slow, and
//! they all set the pace. Views that take whole strides count only if no view is critical, and then so
//! does a router that is slow to send their rows.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Address, CellId, Grid, Layout, Lifecycle, Stride, Takers, Version, ViewId, WorkerId, is_kept,
    timing,
};
use skewproof_hypercube::StoredCell;
use skewproof_join::{
    Allowance, Cell, MovedKeys, Page, Program, Shelf, has_paused_for_bytes, unless_absent,
};
use skewproof_net::{
    Caller, DeferredRows, DerivedFrame, Host, LateRows, Load, Section, Setback, ViewWork, Work,
};
use skewproof_query::ViewOptions;
use skewproof_serve::{Answering, Responder, WatchMemory};
use skewproof_slice::contain;
use skewproof_transfer::Loading;
use tokio::time::Instant;

use crate::assembly::VersionInput;
use crate::attachment::Attachment;
use crate::freezing::Limits;
use crate::hosted::{Contents, CutInfo, Done, Hosted, Input};
use crate::limits::{self, Footprint};
use crate::loan::{Loan, Progress};
use crate::reads::CellRead;
use crate::schedule::{FairQueue, Kind};
use crate::task::TaskCost;

/// A view's first cells are sampled once they take one part in this many of the memory limit.
const SAMPLED_IN_BACKFILL_DIVISOR: u64 = 4;
/// A worker that may freeze rows is over its memory limit for this long before it drops a view.
const FREEZING_AWAITED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Cells {
    cells: BTreeMap<CellId, Hosted>,
    views: BTreeMap<ViewId, HostedView>,
    /// The newest version that has been handed out to the cells.
    received: Version,
    /// By that version's cut, this version and all later ones are held whether or not they are pinned.
    held_from: Version,
    /// That version's stride, and the newest full version.
    stride: Arc<Stride>,
    last_full: Version,
    /// The partitions whose late rows each version lacks, and the cells that wait for them, ascending.
    late: BTreeMap<Version, (BTreeSet<u32>, Vec<CellId>)>,
    member: Option<WorkerId>,
    has_critical: bool,
    /// How far the views that take whole strides had got at the last review, if they hold the cluster back.
    striders_pace: Option<Version>,
    /// The cells that have work, for each kind of work.
    ready: [FairQueue; Kind::ALL.len()],
    /// The cells that were dropped to save memory, or after a panic. They must never be created again,
    /// since they would lack their rows.
    dropped: BTreeMap<CellId, Setback>,
    /// Whether there is no memory for more history.
    is_full: bool,
    /// Since when a view has had to go for want of memory.
    overfull_since: Option<Instant>,
    /// The cells whose tasks wait for a segment's bytes. They try again when any have come.
    stalled: BTreeSet<CellId>,
    /// Those whose shadows do.
    stalled_shadows: BTreeSet<CellId>,
    /// Those that are lent.
    lent: BTreeSet<CellId>,
    /// Bounds what all their readers' watches hold.
    pub watch_memory: WatchMemory,
}

/// What the worker knows about one view of the layout, which need not have a cell here.
#[derive(Default)]
struct HostedView {
    cells: Vec<CellId>,
    options: ViewOptions,
    /// Whether any worker has a cell of it, and it is no kept view, for which nothing waits.
    may_set_pace: bool,
    /// Whether it is rebuilding lost cells.
    is_recovering: bool,
    /// Whether it answers reads, and is building cells to replace those that do.
    is_migrating: bool,
    /// Whether none of its grids answers reads yet.
    has_first_cells: bool,
    may_suspend: bool,
    gives_way: bool,
    may_be_only_copy: bool,
    /// Whether it is critical, or is read by a view that is.
    is_urgent: bool,
    /// Set once it has had a cell here.
    upstream: Option<skewproof_control::Upstream>,
    work: ViewWork,
}

impl HostedView {
    fn kind(&self, input: Input) -> Kind {
        match (input, self.is_urgent) {
            (Input::Version, true) => Kind::CriticalVersion,
            (Input::Version, false) => Kind::Version,
            (Input::History, _) if !self.is_recovering => Kind::Migration,
            (Input::History, true) => Kind::CriticalRecovery,
            (Input::History, false) => Kind::Recovery,
        }
    }

    fn left_behind_after(&self) -> Duration {
        match self.options.is_critical() {
            true => timing::CRITICAL_LEFT_BEHIND_AFTER,
            false => timing::LEFT_BEHIND_AFTER,
        }
    }
}

/// The outcome of one slice of a cell's work.
pub struct Slice {
    pub cell: CellId,
    /// Whether it went on with a task that an earlier slice had started.
    pub was_resumed: bool,
    /// The time of that task's earlier slices.
    pub task_time: Duration,
    pub done: Option<Done>,
}

impl Cells {
    /// Creates and drops cells, so as to hold those that `layout` gives to `worker`. `earlier` must be the
    /// layout that was adopted last.
    pub fn adopt(&mut self, earlier: &Layout, layout: &Layout, worker: Option<WorkerId>) {
        let mut changed = layout.views.changed_since(&earlier.views);
        let is_new_member = std::mem::replace(&mut self.member, worker) != worker;
        if is_new_member {
            self.late.clear();
        }
        if is_new_member || !layout.has_priorities_of(earlier) {
            changed = Vec::from_iter(BTreeSet::from_iter(
                self.views.keys().chain(layout.views.keys()).copied(),
            ));
        }
        self.has_critical = layout.has_critical();
        let (mut before, mut dropped, mut dependents) =
            (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for id in &changed {
            let grids = earlier
                .views
                .get(id)
                .into_iter()
                .flat_map(|it| it.all_grids());
            for (_, cell) in grids.flat_map(Grid::copies) {
                before.extend(self.cells.remove_entry(&cell.id));
                dropped.extend(self.dropped.remove_entry(&cell.id));
            }
            if !layout.views.contains_key(id) {
                self.views.remove(id);
                self.ready.iter_mut().for_each(|queue| queue.forget(*id));
            }
        }
        for (id, deployment) in changed
            .into_iter()
            .filter_map(|id| Some((id, layout.views.get(&id)?)))
        {
            let mut own: BTreeMap<_, Vec<&Grid>> = BTreeMap::new();
            for grid in deployment.all_grids() {
                for (_, cell) in grid.copies().filter(|(_, it)| Some(it.worker) == worker) {
                    own.entry(cell.id).or_default().push(grid);
                }
            }
            let view = self.views.entry(id).or_default();
            (view.work.view, view.options) = (id, deployment.options);
            view.work.setback = None;
            own.retain(|cell, _| {
                let setback = dropped.get(cell).copied();
                self.dropped.extend(setback.map(|it| (*cell, it)));
                view.work.setback = view.work.setback.or(setback);
                setback.is_none()
            });
            view.may_suspend = layout.may_suspend(deployment);
            view.gives_way = deployment.gives_way();
            view.may_be_only_copy = deployment.may_be_only_copy();
            view.is_urgent = layout.is_urgent(deployment);
            view.cells = own.keys().copied().collect();
            view.may_set_pace = deployment.all_grids().next().is_some() && !is_kept(id);
            view.is_recovering = matches!(deployment.lifecycle, Lifecycle::Recovering(_));
            view.has_first_cells = deployment.serving().is_none();
            view.is_migrating = match deployment.lifecycle {
                Lifecycle::Migrating(_) => true,
                Lifecycle::Backfilling(_) => !view.has_first_cells,
                _ => false,
            };
            for (cell, grids) in own {
                let new = || {
                    let mut hosted = Hosted::new(Program::new(deployment.view.clone()), grids[0]);
                    hosted.attachment = Attachment::awaited_by(cell, deployment);
                    hosted
                };
                let old = before.remove(&cell).filter(|old| old.view == id);
                let mut hosted = old.unwrap_or_else(new);
                hosted.adopt(&grids);
                hosted.prepare_shedding(cell, &grids);
                if deployment.reads_views() {
                    hosted.adopt_derived(cell, &grids, layout.assignment.len() as u32);
                    dependents.push(cell);
                }
                hosted.is_urgent = view.is_urgent;
                hosted.is_twin = grids[0].twins.values().any(|twin| twin.id == cell);
                self.cells.insert(cell, hosted);
            }
        }
        // Those that have been interrupted no longer wait for anything.
        dependents.into_iter().for_each(|cell| self.wake(cell));
    }

    /// Tells each cell how much it may keep in memory.
    pub fn share_memory(&mut self, limits: Limits, shelf: Arc<dyn Shelf>) {
        let sizes = self.cells.values().map(|it| it.hot_bytes).collect();
        let frozen = self.cells.values().map(|it| it.frozen.bytes as u64).sum();
        let allowance = (limits.allowance(sizes, frozen)).map(|bytes| Allowance { bytes, shelf });
        (self.cells.values_mut()).for_each(|it| it.allowance.clone_from(&allowance));
    }

    /// The memory that the cells' newest rows take, and that together with the rest which is no
    /// [overhead](crate::headroom): their free rows, and the pinned versions, which are let go if they do not fit.
    pub fn hot_and_counted_bytes(&self) -> (u64, u64) {
        let (mut hot, mut rest) = (0, 0);
        for cell in self.cells.values() {
            hot += cell.hot_bytes;
            rest += cell.spare_bytes + cell.pins.iter().map(|(_, bytes)| bytes).sum::<usize>();
        }
        (hot as u64, (hot + rest) as u64)
    }

    /// Brings some reported `views` up to date with what repartitions would cost cells that have frozen rows.
    pub fn report_repartitions(&mut self, views: &mut [ViewWork]) {
        for hosted in self.cells.values_mut().filter(|it| it.frozen.rows > 0) {
            hosted.survey();
            if let Some(work) = views.iter_mut().find(|it| it.view == hosted.view) {
                work.repartition = work.repartition.max(hosted.newest_repartition());
            }
        }
    }

    pub fn can_freeze_more(&self) -> bool {
        (self.cells.values()).any(|it| it.frozen.rows > 0 && it.freezable_bytes > 0)
    }

    pub fn has_segments(&self, cell: CellId) -> bool {
        self.cells
            .get(&cell)
            .is_some_and(|it| it.frozen.segments > 0)
    }

    pub fn wake_stalled(&mut self) {
        let mut stalled = std::mem::take(&mut self.stalled);
        stalled.append(&mut self.stalled_shadows);
        for cell in stalled {
            (self.cells.get_mut(&cell).into_iter()).for_each(|it| it.shadowing.wake_stalled());
            self.wake(cell);
        }
    }

    /// The memory that frozen rows have left, and that new ones will take before any other. That includes
    /// the copies that recent versions keep of them, which go sooner if input flows than if it is refused.
    pub fn spare_bytes(&self) -> u64 {
        let freezing = self.cells.values().filter(|it| it.frozen.segments > 0);
        let copies: u64 = freezing.clone().map(|it| it.undo_bytes as u64).sum();
        freezing.map(|it| it.spare_bytes as u64).sum::<u64>()
            + copies.min(limits::FREEZING_SLACK_BYTES)
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn has(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    /// Whether the layout gives `cell` to this worker, even if it has since been dropped.
    pub fn knows(&self, cell: CellId) -> bool {
        self.has(cell) || self.dropped.contains_key(&cell)
    }

    /// The view that `cell` belongs to, and the last version that the cell has applied.
    pub fn applied_by(&self, cell: CellId) -> Option<(ViewId, Version)> {
        (self.cells.get(&cell)).map(|hosted| (hosted.view, hosted.applied))
    }

    /// Queues the next version for every cell that takes it.
    pub fn receive(
        &mut self,
        layout: &Layout,
        version: Version,
        input: VersionInput,
        now: Instant,
    ) -> anyhow::Result<()> {
        (self.held_from, self.stride) = (input.hold.from, input.hold.stride.clone());
        let cut = Rc::new(CutInfo {
            version,
            time_micros: input.time_micros,
            hold: input.hold,
            checkpoint_attempt: input.checkpoint_attempt,
        });
        let mut sections: Vec<Section> = input.partitions.into_values().flatten().collect();
        sections.sort_by_key(|section| section.cell);
        let (stride, mut awaiting) = (&cut.hold.stride, Vec::new());
        let partitions = 0..layout.assignment.len() as u32;
        let mut takers = match stride.is_full() {
            true => Vec::from_iter(self.cells.keys().copied()),
            false => stride
                .prompt
                .iter()
                .filter_map(|it| self.views.get(it))
                .flat_map(|it| &it.cells)
                .copied()
                .collect(),
        };
        takers.sort_unstable();
        for id in takers.into_iter().rev() {
            let own = take_last(&mut sections, id);
            let Some(hosted) = self.cells.get_mut(&id).filter(|it| it.takes(version)) else {
                continue;
            };
            let mut awaited = input
                .deferred
                .get(&hosted.view)
                .cloned()
                .unwrap_or_default();
            if !stride.frames(hosted.view)
                && layout.views[&hosted.view]
                    .logged_streams()
                    .iter()
                    .any(|it| stride.feeds(*it))
            {
                awaited = partitions.clone().collect();
                awaiting.push(id);
            }
            hosted.suits_shadow =
                hosted.frozen.rows > 0 && !hosted.program.view().ranges.is_empty();
            let (rows, bytes) = hosted.receive(cut.clone(), own, awaited, now)?;
            let view = self.views.entry(hosted.view).or_default();
            let upstream = || skewproof_control::Upstream::of(&layout.views[&hosted.view], layout);
            if !view
                .upstream
                .get_or_insert_with(upstream)
                .is_stirred(layout, version, stride)
            {
                hosted.expect_no_changes();
            }
            view.work.records += rows as u64;
            view.work.bytes += bytes as u64;
            if hosted.has(Input::Version) {
                self.ready[view.kind(Input::Version) as usize].push(hosted.view, id);
            }
        }
        if stride.takers == Takers::OthersLate {
            awaiting.reverse();
            self.late.insert(version, (partitions.collect(), awaiting));
        }
        self.received = version;
        self.last_full = version
            - if stride.is_full() {
                0
            } else {
                version.min(1 + stride.skipped)
            };
        Ok(())
    }

    /// Gives the cells their late rows, whose version must have been received.
    pub fn receive_late(&mut self, mut rows: LateRows) -> anyhow::Result<()> {
        let Some((missing, cells)) = self.late.get_mut(&rows.version) else {
            return Ok(());
        };
        rows.partitions
            .retain(|(partition, _)| missing.remove(partition));
        (rows.partitions.iter_mut()).for_each(|(_, sections)| sections.sort_by_key(|it| it.cell));
        for &id in cells.iter().rev() {
            let hosted = self.cells.get_mut(&id);
            let Some(hosted) = hosted.filter(|it| rows.deferred.binary_search(&it.view).is_err())
            else {
                continue;
            };
            let view = self.views.entry(hosted.view).or_default();
            for (partition, sections) in &mut rows.partitions {
                let whole = skewproof_net::Part {
                    index: 0,
                    is_last: true,
                };
                let (records, bytes) = hosted.receive_deferred(
                    rows.version,
                    *partition,
                    whole,
                    take_last(sections, id),
                )?;
                view.work.records += records as u64;
                view.work.bytes += bytes as u64;
            }
            if hosted.has(Input::Version) {
                self.ready[view.kind(Input::Version) as usize].push(hosted.view, id);
            }
        }
        if missing.is_empty() {
            self.late.remove(&rows.version);
        }
        Ok(())
    }

    /// The first version that lacks some late rows.
    pub fn awaits_late(&self) -> Option<Version> {
        self.late.keys().next().copied()
    }

    /// Whether `view` now takes whole strides.
    pub fn is_striding(&self, view: ViewId) -> bool {
        !self.stride.frames(view)
    }

    pub fn is_urgent(&self, view: ViewId) -> bool {
        self.views.get(&view).is_some_and(|it| it.is_urgent)
    }

    /// Whether `rows` can be taken now. A large statement must wait on its router until the view has
    /// applied every earlier version, so that no cell holds more than one.
    pub fn has_room_for(&self, view: ViewId, rows: &DeferredRows) -> bool {
        let is_behind = |cell: &Hosted| cell.next_version().is_some_and(|it| it < rows.version);
        !rows.part.announces_more()
            || (self.views.get(&view)).is_none_or(|view| !self.cells_of(view).any(is_behind))
    }

    /// Gives the cells of `views` their deferred rows, whose version must have been received.
    pub fn receive_deferred(
        &mut self,
        views: &[ViewId],
        mut rows: DeferredRows,
    ) -> anyhow::Result<()> {
        let cells = views
            .iter()
            .filter_map(|it| self.views.get(it))
            .flat_map(|it| &it.cells);
        rows.sections.sort_by_key(|section| section.cell);
        for id in BTreeSet::from_iter(cells.copied()).iter().rev() {
            let Some(hosted) = self.cells.get_mut(id) else {
                continue;
            };
            let (view, own) = (
                self.views.entry(hosted.view).or_default(),
                take_last(&mut rows.sections, *id),
            );
            let (records, bytes) =
                hosted.receive_deferred(rows.version, rows.partition, rows.part, own)?;
            view.work.records += records as u64;
            view.work.bytes += bytes as u64;
            self.ready[view.kind(Input::Version) as usize].push(hosted.view, *id);
        }
        Ok(())
    }

    /// Hands out a frame of derived rows, which was routed under no newer layout than the cells'.
    pub fn receive_derived(&mut self, mut frame: DerivedFrame) {
        let cells = self.views.get(&frame.view).map(|view| view.cells.clone());
        for cell in cells.unwrap_or_default() {
            let hosted = self.cells.get_mut(&cell);
            let version = frame.version;
            let Some(hosted) = hosted.filter(|it| it.takes(version) && it.applied < version) else {
                continue;
            };
            for (slice, sections) in &mut frame.slices {
                let own = sections.extract_if(.., |section| section.cell == cell);
                hosted.derived.add(version, *slice, own.collect());
            }
            self.wake(cell);
        }
    }

    /// The slices of derived rows that may have been lost, each with its view and its version. That
    /// is suspected when a later version has come first, or when the version has waited for long.
    pub fn overdue_slices(&self, now: Instant) -> Vec<(ViewId, Version, u32)> {
        let mut overdue = Vec::new();
        for hosted in self.cells.values() {
            let Some((version, since)) = hosted.next_version().zip(hosted.waiting_since()) else {
                continue;
            };
            let is_late = now > since + timing::FRAME_OVERDUE_AFTER;
            let missing = hosted.missing_slices();
            let lost = missing.filter(|it| is_late || hosted.derived.is_overtaken(version, *it));
            overdue.extend(lost.map(|slice| (hosted.view, version, slice)));
        }
        overdue
    }

    /// Queues a load for its cell, which must be here.
    pub fn receive_load(&mut self, caller: Caller, load: Load) {
        let cell = load.cell;
        if let Some(hosted) = self.cells.get_mut(&cell) {
            hosted.loads.add(caller, load);
            self.wake(cell);
        }
    }

    /// Gives a new cell the contents that it has been waiting for.
    pub fn attach(&mut self, cell: CellId, contents: Cell) {
        if let Some(attachment) = self
            .cells
            .get_mut(&cell)
            .and_then(|it| it.attachment.as_mut())
        {
            attachment.cell = Some(contents);
            self.wake(cell);
        }
    }

    /// A cell's contents, unless a task is changing them.
    pub fn idle(&mut self, cell: CellId) -> Option<&mut Cell> {
        Some(self.cells.get_mut(&cell)?.idle()?.0)
    }

    /// Has `cell` wait for its turn, if it has work.
    pub fn wake(&mut self, cell: CellId) {
        let Some(hosted) = self
            .cells
            .get(&cell)
            .filter(|_| !self.stalled.contains(&cell))
        else {
            return;
        };
        for input in [Input::Version, Input::History] {
            if hosted.has(input) {
                let kind = self.views[&hosted.view].kind(input);
                self.ready[kind as usize].push(hosted.view, cell);
            }
        }
    }

    pub fn has_work(&self, kind: Kind) -> bool {
        !self.ready[kind as usize].is_empty() && (kind.input() == Input::Version || !self.is_full)
    }

    /// Gives one slice of time to the next cell that has work of this kind. That cell gets no other
    /// until it is woken. Cells for which `must_wait` holds are passed over, and need waking too.
    pub fn run(
        &mut self,
        kind: Kind,
        host: &dyn Host,
        must_wait: impl Fn(CellId) -> bool,
    ) -> anyhow::Result<Option<Slice>> {
        let (input, queue) = (kind.input(), &mut self.ready[kind as usize]);
        let Some(cell) = queue.pop().filter(|cell| !must_wait(*cell)) else {
            return Ok(None);
        };
        let Some(hosted) = self.cells.get_mut(&cell).filter(|it| it.has(input)) else {
            return Ok(None);
        };
        if input == Input::History && !hosted.has_load() {
            return self.run_shadow(kind, cell, host);
        }
        let (running, started, timer) = (hosted.running(), host.now(), Instant::now());
        let received_at = hosted.waiting_since().unwrap_or(started);
        let (slice, task_time) = (hosted.task_cost.begin_slice(host), hosted.task_cost.time);
        let may_go_on = || {
            let is_stalled = has_paused_for_bytes();
            self.stalled.extend(is_stalled.then_some(cell));
            slice.may_go_on(host) && !is_stalled
        };
        let Some(done) = contain(|| hosted.run(input, may_go_on)) else {
            let view = hosted.view;
            self.drop_view(view, Setback::Panic);
            return Ok(None);
        };
        let done = done?;
        if done.is_none() {
            hosted.task_cost.end_slice(slice, host);
        }
        let work = &mut self.views.entry(hosted.view).or_default().work;
        if let Some(Done::Version { bytes, .. } | Done::Load { bytes, .. }) = done {
            host.note_work(Work::BytesInserted(bytes));
        }
        if let Some(Done::Version { rows, bytes, .. }) = done {
            work.records += rows as u64;
            work.bytes += bytes as u64;
            work.prepared_steps += std::mem::take(&mut hosted.shadowing.takeovers);
            hosted.inserted.0 += rows;
            hosted.speed.note(bytes, received_at, host.now());
        }
        let (time, is_version) = (timer.elapsed(), running.unwrap_or(input) == Input::Version);
        if is_version {
            hosted.inserted.1 += time;
        }
        match is_version && hosted.applied + u64::from(done.is_none()) >= hosted.from {
            true => {
                work.apply_seconds += time.as_secs_f64();
                work.twin_seconds += time.as_secs_f64() * f64::from(hosted.is_twin);
            }
            false => work.build_seconds += time.as_secs_f64(),
        }
        queue.charge(hosted.view, host.now() - started);
        Ok(Some(Slice {
            cell,
            was_resumed: running.is_some(),
            task_time,
            done,
        }))
    }

    /// Gives one slice to a cell's shadow. The cell itself may be in the middle of a task.
    fn run_shadow(
        &mut self,
        kind: Kind,
        cell: CellId,
        host: &dyn Host,
    ) -> anyhow::Result<Option<Slice>> {
        let hosted = self.cells.get_mut(&cell).expect("it has work");
        let (view, started, timer) = (hosted.view, host.now(), Instant::now());
        let slice = TaskCost::default().begin_slice(host);
        let Some(outcome) = contain(|| hosted.shadowing.run(|| slice.may_go_on(host))) else {
            self.drop_view(view, Setback::Panic);
            return Ok(None);
        };
        self.stalled_shadows.extend(outcome?.then_some(cell));
        self.views.entry(view).or_default().work.build_seconds += timer.elapsed().as_secs_f64();
        self.ready[kind as usize].charge(view, host.now() - started);
        Ok(Some(Slice {
            cell,
            was_resumed: false,
            task_time: Duration::ZERO,
            done: None,
        }))
    }

    /// Counts the history that a step has taken in, unless it came from this worker's `own` address.
    /// Returns who must be answered, if the step has ended the load.
    pub fn end_load_step(
        &mut self,
        cell: CellId,
        loading: &Loading,
        bytes: usize,
        own: &Address,
    ) -> Option<Caller> {
        let hosted = self.cells.get_mut(&cell)?;
        if hosted.loads.oldest_sender()?.address != *own {
            self.views.entry(hosted.view).or_default().work.bytes += bytes as u64;
        }
        match loading {
            Loading::Unfinished => None,
            _ => hosted.loads.finish(),
        }
    }

    fn cells_of<'a>(&'a self, view: &'a HostedView) -> impl Iterator<Item = &'a Hosted> {
        view.cells.iter().map(|cell| &self.cells[cell])
    }

    /// Whether a read of `cell` at `version` can be answered, or refused, without waiting. It waits
    /// for all the view's cells here, so that a reader's requests to them keep their order.
    pub fn can_answer(&self, cell: CellId, version: Version) -> bool {
        version <= self.received
            && self.cells.get(&cell).is_none_or(|hosted| {
                (self.cells_of(&self.views[&hosted.view])).all(|it| version <= it.readable())
            })
    }

    /// Starts on a request. A subscription's cache is taken out of the cell until the request has
    /// been answered, so dropping a request that is half answered drops that too. A one-off read has
    /// no `reader`. Returns `None` if `begin` panics, which costs only the read and that cache.
    pub fn begin_read(
        &mut self,
        cell: CellId,
        reader: Option<u64>,
        version: Version,
        begin: impl FnOnce(&mut Responder) -> Answering,
    ) -> Option<Box<CellRead>> {
        let cache = (self.cells.get_mut(&cell).zip(reader)).map(|(hosted, reader)| {
            let cache = hosted
                .readers
                .remove(&reader)
                .map(|(responder, _)| responder);
            let since = cache.as_ref().map_or(version, Responder::version);
            hosted.subscribed.note(reader, [since, version]);
            cache
        });
        let new = || Responder::default().within(&self.watch_memory);
        let mut responder = cache.flatten().unwrap_or_else(new);
        Some(Box::new(CellRead {
            cell,
            reader,
            version,
            answering: contain(|| begin(&mut responder))?,
            responder,
        }))
    }

    /// A cell's contents, for a loan, if it is here and idle, and answers for `version`.
    pub fn lend(&self, cell: CellId, version: Version) -> Option<Rc<Contents>> {
        let hosted = self.cells.get(&cell);
        (hosted.filter(|it| (it.from..=it.until).contains(&version)))?.lend()
    }

    /// Runs work that has `cell` on loan. If it pauses, the cell starts no task until it is taken back.
    pub fn run_loan<T: 'static>(&mut self, cell: CellId, loan: Loan<T>) -> Progress<T> {
        let progress = loan.run();
        if let (Progress::AwaitsDisk(_), Some(hosted)) = (&progress, self.cells.get_mut(&cell)) {
            hosted.is_lent = true;
            self.lent.insert(cell);
        }
        progress
    }

    /// Wakes the cells whose loans have all ended, and returns their views.
    pub fn take_back(&mut self) -> Vec<ViewId> {
        let is_back = |cell: &CellId| self.cells.get_mut(cell).is_none_or(Hosted::take_back);
        let back = Vec::from_iter(self.lent.extract_if(.., is_back));
        back.iter().for_each(|cell| self.wake(*cell));
        Vec::from_iter(
            back.iter()
                .filter_map(|cell| Some(self.cells.get(cell)?.view)),
        )
    }

    /// Keeps the cache of a subscription whose request has been answered.
    pub fn end_read(&mut self, read: CellRead) {
        if let Some((hosted, reader)) = self.cells.get_mut(&read.cell).zip(read.reader) {
            hosted.subscribed.note(reader, [read.version; 2]);
            (hosted.readers).insert(reader, (read.responder, Instant::now()));
        }
    }

    /// Has no cell [spare](crate::subscribed) this version, or an older one.
    pub fn give_up(&mut self, too_old: Version) {
        (self.cells.values_mut()).for_each(|it| it.subscribed.give_up(too_old));
    }

    /// Charges `view` for time that was spent reading it, or another view on its behalf.
    pub fn note_reading(&mut self, view: ViewId, time: Duration) {
        if let Some(view) = self.views.get_mut(&view) {
            view.work.read_seconds += time.as_secs_f64();
        }
    }

    /// Counts rows of other views that were compared for `view`.
    pub fn note_compared(&mut self, view: ViewId, rows: usize) {
        if let Some(view) = self.views.get_mut(&view) {
            view.work.compared_rows += rows as u64;
        }
    }

    /// A cell's stored inputs, or at least those that have `moved`, if it is at exactly `version`.
    pub fn snapshot(
        &mut self,
        cell: CellId,
        version: Version,
        moved: Option<&MovedKeys>,
    ) -> Option<(Arc<Program>, Vec<Page>)> {
        let hosted = self.cells.get_mut(&cell);
        let hosted = hosted.filter(|it| it.applied == version)?;
        // The export may end before the cell is next idle.
        if moved.is_some() && hosted.frozen.rows > 0 {
            hosted.survey();
        }
        let (view, (cell, _)) = (hosted.view, hosted.idle()?);
        // A build can start from a cell that has its history, but has yet to apply its first readable version.
        if unless_absent(|| cell.end_history()).is_none() {
            // It cannot wait here, and is now half changed.
            self.drop_view(view, Setback::Backlog(0));
            return None;
        }
        let pages = match moved {
            Some(moved) => cell.snapshot_for(moved),
            None => cell.snapshot(),
        };
        Some((cell.program().clone(), pages))
    }

    /// Readers of a view that is recovering or behind are waiting for it, and so do not count as
    /// idle.
    pub fn forget_idle_readers(&mut self, now: Instant) {
        for hosted in self.cells.values_mut() {
            let is_behind =
                (hosted.waiting_since()).is_some_and(|at| now > at + timing::LEFT_BEHIND_AFTER);
            if is_behind || self.views[&hosted.view].is_recovering {
                (hosted.readers.values_mut()).for_each(|(_, used)| *used = now);
            }
            hosted.forget_idle_readers(now);
        }
    }

    /// The last version that all of `view`'s cells here have applied, and how long the next one has
    /// been waiting.
    fn progress(&self, view: &HostedView, now: Instant) -> (Version, Duration) {
        let behind = self.cells_of(view);
        let behind = behind.filter_map(|it| Some((it.applied, now - it.waiting_since()?)));
        let newest = if self.stride.is_taken_by(view.work.view) {
            self.received
        } else {
            self.last_full
        };
        behind.min().unwrap_or((newest, Duration::ZERO))
    }

    /// How long the slowest cell of a critical `view` should take over the versions that wait.
    fn time_left(&self, view: &HostedView, now: Instant) -> Option<Duration> {
        let least = view.options.is_critical().then_some(Duration::ZERO)?;
        (self.cells_of(view)).try_fold(least, |most, it| Some(it.time_left(now)?.max(most)))
    }

    /// The last version that has been applied by every view that has not been left behind.
    pub fn applied(&self, now: Instant) -> Version {
        if self.stride.takers == Takers::All {
            return self.pace_of(self.views.values(), now);
        }
        let striders = self
            .awaits_late()
            .map(|version| version - 1)
            .into_iter()
            .chain(self.striders_pace);
        let prompt = self
            .stride
            .prompt
            .iter()
            .filter_map(|id| self.views.get(id));
        // Prompt views that have all been left behind must not stop the versions of the others.
        let (_, of_punctual) = self.paces_of(prompt, now);
        let pace = of_punctual.unwrap_or_else(|| self.pace_of(self.views.values(), now));
        striders
            .filter(|_| !self.has_critical)
            .fold(pace, Version::min)
    }

    fn pace_of<'a>(&'a self, views: impl Iterator<Item = &'a HostedView>, now: Instant) -> Version {
        let (of_all, of_punctual) = self.paces_of(views, now);
        of_punctual.unwrap_or(of_all)
    }

    /// The pace of all `views`, and of those that have not been left behind, unless all have been.
    fn paces_of<'a>(
        &'a self,
        views: impl Iterator<Item = &'a HostedView>,
        now: Instant,
    ) -> (Version, Option<Version>) {
        let (mut of_all, mut of_punctual) = (self.received, None);
        for view in views.filter(|view| view.may_set_pace) {
            let behind = self
                .cells_of(view)
                .filter_map(|it| Some((it.next_version()? - 1, now - it.waiting_since()?)));
            let (version, waited) = behind.min().unwrap_or((self.received, Duration::ZERO));
            of_all = of_all.min(version);
            if waited <= view.left_behind_after() {
                of_punctual = Some(version.min(of_punctual.unwrap_or(version)));
            }
        }
        let none_waits = (of_all == self.received).then_some(of_all);
        (of_all, of_punctual.or(none_waits))
    }

    /// Drops the cells of a view that takes too much memory, and returns each view's counters.
    pub fn review(&mut self, memory_limit: Option<u64>, now: Instant) -> Vec<ViewWork> {
        let counts = self.stride.takers != Takers::All && !self.has_critical;
        self.striders_pace = counts
            .then(|| self.pace_of(self.views.values(), now))
            .filter(|it| *it < self.received);
        let (work, pace) = (self.work(now), self.applied(now));
        let footprint = |work: &ViewWork| {
            let view = &self.views[&work.view];
            let behind = self
                .cells_of(view)
                .filter(|cell| cell.next_version().is_some_and(|it| it <= pace));
            let new = self.cells_of(view).filter(|cell| cell.from == Version::MAX);
            let staying_bytes = match view.is_migrating {
                true => new.map(Hosted::live_bytes).sum(),
                false => work.limited_bytes,
            };
            let statements = self.cells_of(view).map(Hosted::statement_bytes);
            let fixed = self.cells_of(view).map(|it| it.fixed_bytes);
            Footprint {
                statement_bytes: statements.sum::<usize>() as u64,
                view: work.view,
                state_bytes: work.limited_bytes,
                fixed_bytes: work.limited_bytes.min(fixed.sum::<usize>() as u64),
                leaving_bytes: work.limited_bytes.saturating_sub(staying_bytes),
                backlog_bytes: behind.map(|cell| cell.backlog_bytes() as u64).sum(),
                may_suspend: view.may_suspend,
                gives_way: view.gives_way,
                may_be_only_copy: view.may_be_only_copy,
                is_freezing: self.cells_of(view).any(|it| self.is_slowed_by_freezing(it)),
            }
        };
        let footprints = Vec::from_iter(work.iter().map(footprint));
        self.is_full = !limits::has_room_for_history(&footprints, memory_limit);
        // The time for freezing starts only once a cell that works through its frozen rows is done.
        let is_at_work = self.cells.values().any(Hosted::is_freezing_unmeasured);
        let overfull_since = (self.overfull_since.take().filter(|_| !is_at_work)).unwrap_or(now);
        let Some((view, setback)) = limits::setback(&footprints, memory_limit) else {
            return work;
        };
        // Cells freeze at the ends of their tasks, and learn only now that others have grown too.
        if matches!(setback, Setback::Memory(limit) if limits::may_freeze_back(&footprints, limit))
            && now < overfull_since + FREEZING_AWAITED_FOR
            && self.cells.values().any(|it| it.allowance.is_some())
        {
            self.overfull_since = Some(overfull_since);
            return work;
        }
        // Without a sample, the coordinator could not tell whether another plan would fit.
        if matches!(setback, Setback::Memory(limit) if limits::is_barely_over(&footprints, limit))
            && now < overfull_since + timing::LAST_SAMPLE_AWAITED_FOR
            && (self.cells_of(&self.views[&view])).any(Hosted::owes_first_sample)
        {
            self.overfull_since = Some(overfull_since);
            return work;
        }
        self.drop_view(view, setback);
        self.work(now)
    }

    /// Whether a cell is freezing rows, or has a backlog while a table or a view that it reads is.
    fn is_slowed_by_freezing(&self, cell: &Hosted) -> bool {
        let freezes = |it: &Hosted| it.frozen.rows > 0 && it.allowance.is_some();
        let has_freezing_source = || {
            let sources = cell.program.view().sources();
            let mut views = sources.iter().filter_map(|id| self.views.get(id));
            views.any(|view| self.cells_of(view).any(freezes))
        };
        freezes(cell) || (cell.next_version().is_some() && has_freezing_source())
    }

    /// The samples of stored rows that are due. A view's first cells are still being filled, so
    /// they are sampled only if they threaten the limit. Other new cells wait until they answer reads.
    pub fn samples(
        &mut self,
        memory_limit: Option<u64>,
        now: Instant,
    ) -> Vec<(ViewId, CellId, StoredCell)> {
        if memory_limit.is_some() {
            // A cell may have passed the limit since it was last measured, and be about to be dropped.
            self.cells.values_mut().for_each(|cell| _ = cell.measure());
        }
        let counts = |cell: &Hosted| match self.views[&cell.view].has_first_cells {
            true => memory_limit
                .is_some_and(|limit| cell.live_bytes() >= limit / SAMPLED_IN_BACKFILL_DIVISOR),
            false => cell.from < Version::MAX && cell.until == Version::MAX,
        };
        let mut cells = Vec::from_iter(self.cells.iter_mut().filter(|(_, cell)| counts(cell)));
        let held: u64 = cells.iter().map(|(_, cell)| cell.live_bytes()).sum();
        let sample = |(id, hosted): &mut (&CellId, &mut Hosted)| {
            let (rows, bytes) = (hosted.sample(now)?, hosted.live_bytes());
            let sample = StoredCell {
                rows,
                bytes,
                // A cell that freezes fits in any room.
                room_bytes: (memory_limit
                    .filter(|_| hosted.allowance.is_none() || hosted.frozen.rows == 0))
                .map(|limit| limit.saturating_sub(held - bytes)),
            };
            Some((hosted.view, **id, sample))
        };
        cells.iter_mut().filter_map(sample).collect()
    }

    /// Drops all the cells of `view`. The coordinator hears of it, and detaches or suspends the view.
    fn drop_view(&mut self, view: ViewId, why: Setback) {
        let view = self.views.entry(view).or_default();
        view.work.setback = Some(why);
        for cell in view.cells.drain(..) {
            self.cells.remove(&cell);
            self.dropped.insert(cell, why);
        }
    }

    /// The memory that only pinned versions need, under the newest version that needs each part of it.
    pub fn held_bytes(&mut self) -> BTreeMap<Version, u64> {
        let mut held = BTreeMap::new();
        for hosted in self.cells.values_mut() {
            let replaced = [(hosted.until, hosted.measure().0)];
            let is_replaced = hosted.until < self.held_from;
            for (version, bytes) in if is_replaced {
                &replaced[..]
            } else {
                &hosted.pins
            } {
                *held.entry(*version).or_default() += *bytes as u64;
            }
        }
        held
    }

    fn work(&mut self, now: Instant) -> Vec<ViewWork> {
        let report = |(id, view): (&ViewId, &HostedView)| {
            let (version, waited) = self.progress(view, now);
            let work = ViewWork {
                version,
                waited,
                time_left: self.time_left(view, now),
                awaited: (self
                    .cells_of(view)
                    .filter(|it| it.applied == version && it.awaits_rows()))
                .filter_map(Hosted::next_version)
                .find(|next| !self.late.contains_key(next)),
                ..view.work
            };
            (*id, work)
        };
        let has_worked = |(_, it): &(&ViewId, &HostedView)| {
            !it.cells.is_empty()
                || it.work.setback.is_some()
                || it.work.apply_seconds + it.work.build_seconds + it.work.read_seconds > 0.0
                || it.work.bytes > 0
        };
        let mut work = BTreeMap::from_iter(self.views.iter().filter(has_worked).map(report));
        // The bytes of each view's newest cells, by whether they are still being built.
        let mut newest: BTreeMap<(ViewId, bool), u64> = BTreeMap::new();
        for hosted in self.cells.values_mut() {
            let (work, (bytes, rows)) = (work.entry(hosted.view).or_default(), hosted.measure());
            work.cells += 1;
            work.applying_bytes += hosted.applying_bytes() as u64;
            work.repartition = work.repartition.max(hosted.newest_repartition());
            work.state_bytes += bytes as u64;
            work.undo_bytes += hosted.undo_bytes as u64;
            work.stored_rows += rows as u64;
            work.frozen_bytes += hosted.frozen.bytes as u64;
            if hosted.until == Version::MAX {
                let total = (newest.entry((hosted.view, hosted.from == Version::MAX))).or_default();
                let pinned: usize = hosted.pins.iter().map(|(_, bytes)| bytes).sum();
                // Old versions are kept for others, so the coordinator takes them from those instead.
                let passing = pinned + hosted.undo_bytes + hosted.netting_bytes();
                let passing = passing + hosted.spare_bytes + hosted.frozen.unsaved_bytes;
                *total += bytes.saturating_sub(passing) as u64;
                work.limited_bytes = work.limited_bytes.max(*total);
                work.freezable_bytes +=
                    hosted.freezable_bytes as u64 * u64::from(hosted.from < Version::MAX);
            }
        }
        work.into_values().collect()
    }
}

/// Takes the sections of `cell` from some that are sorted by their cells, and drops those after them.
fn take_last(sections: &mut Vec<Section>, cell: CellId) -> Vec<Section> {
    sections.truncate(sections.partition_point(|section| section.cell <= cell));
    sections.split_off(sections.partition_point(|section| section.cell < cell))
}
