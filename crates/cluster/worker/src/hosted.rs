//! One cell on a worker, with the versions and the history that are waiting for it.
//!
//! Every cell has its own queue of versions and its own applied version, so a cell that is slow
//! delays no other. Its work comes in *tasks*: applying one version, or inserting a little history.
//! A task runs in slices, and owns the cell's contents until it ends. So a reader never sees half a
//! version, and dropping the cell cancels the task.
//!
//! # Why a cell that is behind stays exact
//!
//! Everything about a version that depends on the layout is settled when the version is queued,
//! under a layout at least as new as the one that routed it: whether the cell takes the version,
//! and which rows of a repartition it gains there. Applying the version later needs only what is in
//! the queue, however the layout has changed since. Rows from other views are the exception. They
//! come later, and the cell stops waiting for them once a layout says that it will be resynced.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use skewproof_control::{
    CellId, CheckpointAttempt, DerivedRows, Grid, GridId, Hold, Version, ViewId, timing,
};
use skewproof_hypercube::{Plan, StoredRows};
use skewproof_join::{Allowance, Cell, Freezer, FrozenSize, Program, Shedding};
use skewproof_net::{Caller, Load, Part, Section};
use skewproof_serve::Responder;
use skewproof_slice::Sliced;
use skewproof_transfer::{Loader, Loading};
use tokio::time::Instant;

use crate::attachment::Attachment;
use crate::derived::DerivedInput;
use crate::loads::Loads;
use crate::repartition::Repartition;
use crate::resync::{Resync, insert_netted};
use crate::sampling::Sampling;
use crate::shadowing::{Missed, Shadowing};
use crate::speed::Speed;
use crate::task::TaskCost;

/// No row is expected to be inserted faster than this.
const MIN_SECONDS_A_ROW: f64 = 100e-9;
/// A cell sheds no more than one of its rows in so many, unless they are few.
const ROWS_A_SHED_ROW: usize = 4;
/// So many waste about 25 MB once they are blank.
const FEW_BLANK_ROWS: usize = 256 << 10;
/// So many may always be gained or thawed.
const FEW_SHED_ROWS: usize = 16 << 10;
/// Nor does it shed and gain more rows than fill half its allowance, at about this size each.
pub const ROW_BYTES: usize = 128;
/// About what it takes to thaw a row, and to pass over one in a block that is read.
const SECONDS_A_THAWED_ROW: f64 = 1e-6;
const SECONDS_A_PASSED_ROW: f64 = 100e-9;

/// What a version's cut tells every cell.
pub struct CutInfo {
    pub version: Version,
    pub time_micros: i64,
    pub hold: Hold,
    pub checkpoint_attempt: Option<CheckpointAttempt>,
}

/// One version's input for one cell.
struct Queued {
    cut: Rc<CutInfo>,
    received_at: Instant,
    sections: Vec<Section>,
    /// Their size. A long backlog has too many to add up at each review.
    section_bytes: usize,
    /// The size of the rows that a task has taken from `sections`.
    taken_bytes: usize,
    /// The partitions whose rows a router has deferred and has yet to deliver, each with its next part.
    awaited: BTreeMap<u32, usize>,
    /// Whether some partition's rows come in several parts.
    has_large_statement: bool,
    /// Whether the views that its view reads may have changed.
    is_stirred: bool,
    /// The repartitions that take over at this version, by plan.
    gained: BTreeMap<GridId, Repartition>,
}

impl Queued {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.section_bytes
    }
}

/// The two kinds of work that wait for a cell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Input {
    Version,
    History,
}

/// What a task has done.
pub enum Done {
    Version {
        cut: Rc<CutInfo>,
        rows: usize,
        bytes: usize,
    },
    /// A step of the oldest load, which stays the oldest until its sender is answered.
    Load { loading: Loading, bytes: usize },
}

pub struct Contents {
    pub cell: Cell,
    history: Loader,
    freezer: Freezer,
}

type Task = Sliced<(Rc<Contents>, anyhow::Result<Done>)>;

/// Each reader's cache, and when it was last used.
type Readers = BTreeMap<u64, (Responder, Instant)>;

pub struct Hosted {
    pub view: ViewId,
    pub program: Arc<Program>,
    /// The cell receives the versions after `born` up to `until`, and answers reads for those from
    /// `from` onwards.
    born: Version,
    pub from: Version,
    pub until: Version,
    pub applied: Version,
    /// Whether it is the second copy at its index.
    pub is_twin: bool,
    /// Whether its view is critical, or is read by one that is.
    pub is_urgent: bool,
    /// Exactly one of these two is set.
    contents: Option<Rc<Contents>>,
    task: Option<(Input, Task)>,
    /// Whether a reader has paused with the contents [on loan](crate::loan), and they have yet to be taken back.
    pub is_lent: bool,
    /// Oldest first. The version that is being applied stays here, without its rows.
    queue: VecDeque<Queued>,
    pub loads: Loads<Caller>,
    /// The plan whose rows have been queued, and what the cell will gain under each later one.
    plan: GridId,
    repartitions: BTreeMap<GridId, Repartition>,
    /// Those plans themselves.
    plans: BTreeMap<GridId, Arc<Plan>>,
    /// Whether the build that created the cell is still running.
    takes_history: bool,
    /// Set until a cell that is attached has taken the place of the empty one.
    pub attachment: Option<Box<Attachment>>,
    pub derived: DerivedInput,
    /// The resync that has yet to take effect, and the newest grid for which one was started.
    resync: Option<Box<Resync>>,
    resynced_by: GridId,
    /// The rows that frames have brought, and the time that inserting them took.
    pub inserted: (usize, Duration),
    pub speed: Speed,
    /// The bytes and the rows that the cell held when it was last measured.
    size: (usize, usize),
    /// The bytes of that which were undo records.
    pub undo_bytes: usize,
    /// The bytes of that which only each pinned version needs.
    pub pins: Vec<(Version, usize)>,
    /// The bytes of that which the newest version needs, and those which frozen rows have left free.
    pub hot_bytes: usize,
    pub spare_bytes: usize,
    /// Those that it could give up by freezing rows, and still run well.
    pub freezable_bytes: usize,
    /// Those that no freezing would free.
    pub fixed_bytes: usize,
    pub frozen: FrozenSize,
    /// `None` if no more of its rows may freeze.
    pub allowance: Option<Allowance>,
    pub shadowing: Shadowing,
    /// Whether it has a range and frozen rows.
    pub suits_shadow: bool,
    sampling: Sampling,
    pub task_cost: TaskCost,
    pub readers: Readers,
}

impl Hosted {
    /// An empty cell, which `first` is the oldest grid to contain.
    pub fn new(program: Arc<Program>, first: &Grid) -> Self {
        let contents = Contents {
            cell: Cell::new(program.clone()),
            history: Loader::default(),
            freezer: Freezer::default(),
        };
        Self {
            view: program.view().id,
            program,
            born: first.born,
            from: first.from,
            until: first.until,
            applied: first.born,
            is_twin: false,
            is_urgent: false,
            contents: Some(Rc::new(contents)),
            task: None,
            is_lent: false,
            queue: VecDeque::new(),
            loads: Loads::new(),
            plan: first.plan_id,
            plans: [(first.plan_id, first.plan.clone())].into(),
            repartitions: BTreeMap::new(),
            takes_history: true,
            attachment: None,
            derived: DerivedInput::default(),
            resync: None,
            resynced_by: 0,
            inserted: (0, Duration::ZERO),
            speed: Speed::default(),
            size: (0, 0),
            undo_bytes: 0,
            pins: Vec::new(),
            hot_bytes: 0,
            spare_bytes: 0,
            freezable_bytes: 0,
            fixed_bytes: 0,
            frozen: FrozenSize::default(),
            allowance: None,
            shadowing: Shadowing::default(),
            suits_shadow: false,
            sampling: Sampling::default(),
            task_cost: TaskCost::default(),
            readers: BTreeMap::new(),
        }
    }

    /// Follows a new layout. `grids` are all the grids that contain this cell, oldest first. It
    /// prepares a repartition for each later plan among them, and drops any other.
    pub fn adopt(&mut self, grids: &[&Grid]) {
        let readable = grids.iter().find(|grid| !grid.is_interrupted());
        self.from = readable.map_or(Version::MAX, |grid| grid.from);
        self.until = grids[grids.len() - 1].until;
        // A copy that is dropped may stay for an older grid. Nothing more comes for its later versions.
        let needed = (self.queue).partition_point(|it| it.cut.version <= self.until);
        let is_applying = self.running() == Some(Input::Version);
        self.queue.truncate(needed.max(usize::from(is_applying)));
        self.takes_history = grids[0].from == Version::MAX;
        self.sampling.adopt(grids);
        let mut before = std::mem::take(&mut self.repartitions);
        for grid in grids.iter().filter(|grid| grid.plan_id > self.plan) {
            let repartition = (self.repartitions.entry(grid.plan_id)).or_insert_with(|| {
                before
                    .remove(&grid.plan_id)
                    .unwrap_or_else(Repartition::new)
            });
            repartition.from = repartition.from.min(grid.from);
        }
    }

    /// Works out what the cell `id` loses in each repartition that [`Self::adopt`] has just added.
    pub fn prepare_shedding(&mut self, id: CellId, grids: &[&Grid]) {
        (self.plans).retain(|plan, _| *plan == self.plan || self.repartitions.contains_key(plan));
        for grid in grids {
            if let Some(repartition) = self.repartitions.get_mut(&grid.plan_id)
                && self.plans.insert(grid.plan_id, grid.plan.clone()).is_none()
                && let Some((_, old)) = self.plans.range(..grid.plan_id).next_back()
                && let Some((index, _)) = grid.copies().find(|(_, cell)| cell.id == id)
            {
                repartition.shedding = Shedding::new(self.program.view(), (old, &grid.plan), index);
            }
        }
    }

    /// The rest of [`Self::adopt`], for the cell `id` of a view that reads other views.
    pub fn adopt_derived(&mut self, id: CellId, grids: &[&Grid], slices: u32) {
        self.derived.adopt(grids, slices);
        // A cell that is older than a grid has been kept by it.
        let is_resync = |grid: &&&Grid| grid.derived == DerivedRows::Resynced && id < grid.id;
        let Some(grid) = grids.iter().find(is_resync) else {
            return self.resync = None;
        };
        if std::mem::replace(&mut self.resynced_by, grid.id) != grid.id {
            self.resync = Some(Box::new(Resync::new(self.program.clone(), grid)));
        }
        if let Some(resync) = &mut self.resync {
            resync.from = grid.from;
        }
    }

    pub fn takes(&self, version: Version) -> bool {
        self.born < version && version <= self.until
    }

    /// Queues the next version, which still lacks the rows of the `awaited` partitions. Returns what
    /// [`Self::add`] does.
    pub fn receive(
        &mut self,
        cut: Rc<CutInfo>,
        sections: Vec<Section>,
        awaited: Vec<u32>,
        now: Instant,
    ) -> anyhow::Result<(usize, usize)> {
        let mut gained = BTreeMap::new();
        while let Some(due) =
            (self.repartitions.first_entry()).filter(|next| next.get().from <= cut.version)
        {
            assert!(*due.key() > self.plan, "a cell gains a plan's rows once");
            self.plan = *due.key();
            gained.insert(self.plan, due.remove());
        }
        self.queue.push_back(Queued {
            cut,
            received_at: now,
            sections: Vec::with_capacity(sections.len()),
            section_bytes: 0,
            taken_bytes: 0,
            awaited: awaited.into_iter().map(|it| (it, 0)).collect(),
            has_large_statement: false,
            is_stirred: true,
            gained,
        });
        self.add(self.queue.len() - 1, sections)
    }

    /// Notes that no rows from other views will come for the version that was queued last.
    pub fn expect_no_changes(&mut self) {
        self.queue
            .back_mut()
            .into_iter()
            .for_each(|it| it.is_stirred = false);
    }

    /// The slices of rows from other views that the next version still waits for.
    pub fn missing_slices(&self) -> impl Iterator<Item = u32> {
        let next = self.queue.front().filter(|it| it.is_stirred);
        next.into_iter()
            .flat_map(|it| self.derived.missing(it.cut.version))
    }

    /// Takes the next part of the cell's deferred rows of one partition, and ignores any other. Returns
    /// what [`Self::add`] does.
    pub fn receive_deferred(
        &mut self,
        version: Version,
        partition: u32,
        part: Part,
        sections: Vec<Section>,
    ) -> anyhow::Result<(usize, usize)> {
        let place = self
            .queue
            .binary_search_by_key(&version, |it| it.cut.version);
        let Some(place) = place
            .ok()
            .filter(|at| self.queue[*at].awaited.get(&partition) == Some(&part.index))
        else {
            return Ok((0, 0));
        };
        let queued = &mut self.queue[place];
        queued.has_large_statement |= !part.is_last;
        match part.is_last {
            true => queued.awaited.remove(&partition),
            false => queued.awaited.insert(partition, part.index + 1),
        };
        self.add(place, sections)
    }

    /// Adds rows to the version at this place in the queue. Those that are for a repartition are set
    /// aside instead, and their number and their bytes are returned. Such a repartition takes over
    /// at a later version, which cannot have been started.
    fn add(&mut self, place: usize, sections: Vec<Section>) -> anyhow::Result<(usize, usize)> {
        let mut set_aside = (0, 0);
        for section in sections {
            let Some(plan) = section.repartition else {
                self.queue[place].section_bytes += size_of::<Section>() + section.rows.len();
                self.queue[place].sections.push(section);
                continue;
            };
            let inputs = self.program.decode(section.alias, &section.rows);
            let inputs = inputs.context("rows from another node")?;
            set_aside = (set_aside.0 + inputs.len(), set_aside.1 + section.rows.len());
            let mut queued = self.queue.range_mut(place..);
            let repartition = (self.repartitions.get_mut(&plan))
                .or_else(|| queued.find_map(|it| it.gained.get_mut(&plan)));
            // Rows for an unknown repartition belong to a build that has been aborted.
            if let Some(repartition) = repartition {
                repartition.add(inputs);
            }
        }
        Ok(set_aside)
    }

    /// Whether there is work of this kind that can be done now.
    pub fn has(&self, input: Input) -> bool {
        !self.is_lent
            && match input {
                Input::Version => self.has_version(),
                Input::History => self.has_load() || self.shadowing.has_work(),
            }
    }

    /// The contents, for a [loan](crate::loan), unless a task is changing them.
    pub fn lend(&self) -> Option<Rc<Contents>> {
        self.contents.clone()
    }

    /// Ends the lending if no reader has the contents any longer, and says whether it did.
    pub fn take_back(&mut self) -> bool {
        self.is_lent = (self.contents.as_ref()).is_some_and(|it| Rc::strong_count(it) > 1);
        !self.is_lent
    }

    pub fn has_load(&self) -> bool {
        self.loads.oldest().is_some() && self.attachment.as_ref().is_none_or(|it| it.cell.is_some())
    }

    /// Whether it may have a shadow, which gets only the input that comes in versions.
    fn may_have_shadow(&self) -> bool {
        let is_filled = !self.takes_history && self.applied >= self.from && self.resync.is_none();
        is_filled && self.until == Version::MAX && self.suits_shadow
    }

    fn review_shadowing(&mut self) {
        let allowance = self.allowance.as_ref().filter(|_| self.may_have_shadow());
        match self.contents.as_mut().and_then(Rc::get_mut).zip(allowance) {
            Some((it, allowance)) => self.shadowing.review(&mut it.cell, self.applied, allowance),
            None => self.shadowing.cancel(),
        }
    }

    /// Whether the next version's input is complete.
    fn has_version(&self) -> bool {
        self.queue
            .front()
            .is_some_and(|next| next.awaited.is_empty() && self.missing_slices().next().is_none())
    }

    /// Whether the next version lacks deferred rows.
    pub fn awaits_rows(&self) -> bool {
        self.queue.front().is_some_and(|it| !it.awaited.is_empty())
    }

    /// The oldest version that has been received and has not been applied.
    pub fn next_version(&self) -> Option<Version> {
        self.queue.front().map(|queued| queued.cut.version)
    }

    /// The encoded size of the rows that it is in the middle of applying.
    pub fn applying_bytes(&self) -> usize {
        self.queue.front().map_or(0, |queued| queued.taken_bytes)
    }

    /// When the oldest version that has not been applied was received.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.queue.front().map(|queued| queued.received_at)
    }

    /// How long the versions that wait should take. That cannot be told while some of their rows are elsewhere.
    pub fn time_left(&self, now: Instant) -> Option<Duration> {
        let size = |it: &Queued| {
            let rows = it.section_bytes - it.sections.len() * size_of::<Section>();
            it.awaited.is_empty().then_some(rows + it.taken_bytes)
        };
        match (
            self.queue.iter().map(size).sum::<Option<usize>>()?,
            self.waiting_since(),
        ) {
            (_, None) => Some(Duration::ZERO),
            (bytes, Some(since)) => self.speed.time_for(bytes, since, now),
        }
    }

    /// The kind of the task that has been started and has not ended, if there is one.
    pub fn running(&self) -> Option<Input> {
        self.task.as_ref().map(|(input, _)| *input)
    }

    /// Whether it has frozen rows, and is in a task so long that it has not been measured lately.
    pub fn is_freezing_unmeasured(&self) -> bool {
        self.allowance.is_some()
            && self.frozen.segments > 0
            && self.task_cost.time > timing::LOAD_SAMPLE_INTERVAL
    }

    /// Runs one slice of the running task or, if there is none, of a new one for `input`. The slice
    /// lasts for as long as `may_go_on` says so. An error leaves the cell incomplete, so it must
    /// stop the worker.
    pub fn run(
        &mut self,
        input: Input,
        may_go_on: impl FnMut() -> bool,
    ) -> anyhow::Result<Option<Done>> {
        let was_resumed = self.task.is_some();
        if !was_resumed {
            let task = match input {
                Input::Version => self.start_version()?,
                Input::History => match self.set_load_aside()? {
                    Some(done) => return Ok(Some(done)),
                    None => self.start_load(),
                },
            };
            self.task = task.map(|task| (input, task));
        }
        let task = self.task.as_mut();
        let Some((contents, done)) = task.and_then(|(_, task)| task.run_while(may_go_on)) else {
            return Ok(None);
        };
        (self.contents, self.task) = (Some(contents), None);
        self.task_cost = TaskCost::default();
        if was_resumed {
            self.measure();
        }
        let done = done?;
        if let Done::Version { cut, .. } = &done {
            assert!(cut.version > self.applied, "a version is applied once");
            self.applied = cut.version;
            self.queue.pop_front();
            self.survey();
            self.review_shadowing();
        }
        Ok(Some(done))
    }

    /// Looks for more of the rows that the next repartition sheds.
    pub fn survey(&mut self) {
        let shedding = (self.repartitions.values_mut()).find_map(|it| it.shedding.as_mut());
        if let Some((shedding, contents)) =
            shedding.zip(self.contents.as_mut().and_then(Rc::get_mut))
        {
            contents.cell.survey(shedding);
        }
    }

    fn start_version(&mut self) -> anyhow::Result<Option<Task>> {
        let Some(version) = self.next_version().filter(|_| self.contents.is_some()) else {
            return Ok(None);
        };
        let derived = self.derived.take(version);
        // A cell that is behind keeps only what readers still need, as it would if it had kept up.
        let newest = self.queue[self.queue.len() - 1].cut.clone();
        self.add(0, derived)?;
        let (Some(next), Some(mut contents)) = (self.queue.front_mut(), self.contents.take())
        else {
            return Ok(None);
        };
        let (from, is_urgent, cut) = (self.from, self.is_urgent, next.cut.clone());
        let mut sections = std::mem::take(&mut next.sections);
        next.section_bytes = 0;
        next.taken_bytes = sections.iter().map(|it| it.rows.len()).sum();
        if let Some(attachment) = &mut self.attachment {
            assert!(version < from, "a cell is attached before it answers");
            attachment.hold_back(&mut sections);
        }
        sections.sort_by_key(|section| section.alias);
        let gained = Rc::new(Vec::from_iter(
            std::mem::take(&mut next.gained).into_values(),
        ));
        let sections = Rc::new(sections);
        if !self.may_have_shadow() {
            self.shadowing.cancel();
        }
        let missed = Missed {
            version,
            sections: sections.clone(),
            gained: gained.clone(),
        };
        let shadow = self.shadowing.begin_version(cut.time_micros, missed);
        let early = self.resync.as_mut().and_then(|resync| {
            resync.before_version(&mut own(&mut contents).cell, version);
            resync.early_part(version)
        });
        let resync = self.resync.take_if(|resync| resync.from <= version);
        let allowance = (self.allowance.clone()).map(|it| self.shadowing.share(it, &contents.cell));
        Ok(Some(Sliced::new(move || {
            let Contents { cell, freezer, .. } = own(&mut contents);
            let may_reseal = shadow.is_none() && resync.is_none();
            match shadow.map(|it| it.finish()) {
                Some(Ok(shadow)) => {
                    cell.give_way_to(shadow.cell, version);
                    *freezer = shadow.freezer;
                }
                Some(Err(error)) => return (contents, Err(error)),
                None => {}
            }
            cell.limit_thawing(allowance.as_ref().map(Allowance::thaw_limit));
            let mut freeze = |cell: &mut Cell| freezer.end_task(cell, allowance.clone());
            if let Some(part) = early {
                insert_netted(cell, part, &mut freeze);
            }
            let done = apply(
                cell,
                (from, is_urgent, may_reseal),
                (cut, &newest.hold),
                &sections,
                &gained,
                resync,
                freeze,
            );
            (contents, done)
        })))
    }

    fn start_load(&mut self) -> Option<Task> {
        let load = self.loads.oldest()?.clone();
        let mut contents = self.contents.take()?;
        let Contents { cell, history, .. } = own(&mut contents);
        let time_micros = (self.attachment.take()).map(|it| it.take_over(cell, history));
        let allowance = self.allowance.clone();
        Some(Sliced::new(move || {
            let Contents {
                cell,
                history,
                freezer,
            } = own(&mut contents);
            cell.limit_thawing(allowance.as_ref().map(Allowance::thaw_limit));
            time_micros.into_iter().for_each(|it| cell.expire(it));
            let done = (history.advance(cell, &load))
                .map(|(loading, bytes)| Done::Load { loading, bytes });
            freezer.end_task(cell, allowance);
            (contents, done)
        }))
    }

    /// Sets the oldest load aside, if it is for a repartition or a resync. Refuses it if it is for a
    /// build that has ended without waiting for it.
    fn set_load_aside(&mut self) -> anyhow::Result<Option<Done>> {
        let is_history = |load: &Load| load.repartition.is_none() && self.takes_history;
        let Some(load) = self.loads.oldest().filter(|it| !is_history(it)) else {
            return Ok(None);
        };
        let repartition = (load.repartition).and_then(|plan| self.repartitions.get_mut(&plan));
        let resync = (self.resync.as_mut()).filter(|it| load.repartition == Some(it.grid));
        let (loading, bytes) = match (repartition, resync) {
            (Some(repartition), _) => repartition.load(&self.program, load)?,
            (None, Some(resync)) => resync.load(load)?,
            (None, None) => (Loading::Refused, 0),
        };
        Ok(Some(Done::Load { loading, bytes }))
    }

    /// The cell and its readers' caches, unless a task is changing it or it is on loan.
    pub fn idle(&mut self) -> Option<(&mut Cell, &mut Readers)> {
        let contents = Rc::get_mut(self.contents.as_mut()?)?;
        Some((&mut contents.cell, &mut self.readers))
    }

    /// Drops the caches of the subscriptions that have gone. One whose gateway still holds the version
    /// that it last asked about is only busy with that answer, and would have to start again.
    pub fn forget_idle_readers(&mut self, now: Instant) {
        if let Some((cell, readers)) = self.idle() {
            readers.retain(|_, (responder, used)| {
                now < *used + timing::READER_LIFETIME || cell.at(responder.version()).is_some()
            });
        }
    }

    /// The newest version whose reads need not wait for this cell.
    pub fn readable(&self) -> Version {
        let before_first = self.from.saturating_sub(1);
        match self.running() {
            Some(_) => before_first,
            // Otherwise loans that overlap could keep it from its work for ever.
            None if self.is_lent && (self.has_version() || self.has_load()) => before_first,
            None if self.applied >= self.until => Version::MAX,
            None => self.applied.max(before_first),
        }
    }

    /// The bytes and the rows that the cell holds. A cell cannot be measured during a task, so
    /// what the process has gained in that task is added to its last size.
    pub fn measure(&mut self) -> (usize, usize) {
        if let Some(Contents { cell, .. }) = self.contents.as_deref() {
            self.size = (cell.state_bytes(), cell.stored_rows());
            self.undo_bytes = cell.undo_bytes();
            self.pins = cell.pins().collect();
            (self.hot_bytes, self.frozen) = (cell.hot_bytes(), cell.frozen_size());
            self.hot_bytes += self.shadowing.bytes();
            self.freezable_bytes = (self.allowance.as_ref()).map_or(0, |_| cell.freezable_bytes());
            self.fixed_bytes = match self.allowance {
                Some(_) => cell.unfreezable_bytes(),
                None => self.hot_bytes,
            };
            self.spare_bytes = cell.spare_bytes() * usize::from(self.frozen.segments > 0);
            self.sampling.take_from(cell);
        }
        let passing = self.netting_bytes() + self.task_cost.bytes() + self.shadowing.bytes();
        let held_back = self.attachment.as_ref().map_or(0, |it| it.bytes);
        (self.size.0 + passing + held_back, self.size.1)
    }

    /// What a resync holds for a while. Like a migration's second copy, it counts against no limit.
    pub fn netting_bytes(&self) -> usize {
        self.resync.as_ref().map_or(0, |resync| resync.bytes())
    }

    /// The bytes that the cell held when it was last measured, without those that only pins need.
    pub fn live_bytes(&self) -> u64 {
        let pinned: usize = self.pins.iter().map(|(_, bytes)| bytes).sum();
        self.size.0.saturating_sub(pinned) as u64
    }

    /// A sample of the stored rows, if one is due. If a task is running, a later call returns it.
    pub fn sample(&mut self, now: Instant) -> Option<StoredRows> {
        (self.sampling).review(self.applied, self.live_bytes(), self.size.1, now);
        if let Some(contents) = &self.contents {
            self.sampling.take_from(&contents.cell);
        }
        self.sampling.has_sent |= self.sampling.taken.is_some();
        self.sampling.taken.take()
    }

    /// Whether the cell has never been sampled, and cannot be until its task ends.
    pub fn owes_first_sample(&self) -> bool {
        !self.sampling.has_sent && self.task.is_some()
    }

    /// The size of the versions that are waiting, but for one with a large statement.
    pub fn backlog_bytes(&self) -> usize {
        let ordinary = self.queue.iter().filter(|it| !it.has_large_statement);
        ordinary.map(Queued::bytes).sum::<usize>() + self.derived.bytes()
    }

    /// The size of the version with a large statement, which can only be the next one.
    pub fn statement_bytes(&self) -> usize {
        let next = self.queue.front().filter(|it| it.has_large_statement);
        next.map_or(0, Queued::bytes)
    }

    /// The newest repartition, and how long it would take to add at the cell's usual pace.
    pub fn newest_repartition(&self) -> Option<(GridId, Duration)> {
        let (plan, repartition) = self.repartitions.last_key_value()?;
        let (rows, time) = self.inserted;
        let each = (time.as_secs_f64() / rows.max(1) as f64).max(MIN_SECONDS_A_ROW);
        let (shed, (thawed, passed)) = (repartition.shedding.as_ref())
            .map_or((0, (0, 0)), |it| (it.rows_found(), it.frozen_rows()));
        let moved = repartition.rows + shed + thawed;
        let allowance = self.allowance.as_ref().filter(|_| self.frozen.rows > 0);
        let room = allowance.map_or(usize::MAX, |it| it.bytes / 2 / ROW_BYTES);
        // Blank rows may never be freed, so a cell that would lose much of itself is better rebuilt.
        let is_too_much = shed > FEW_BLANK_ROWS.max(self.size.1 / ROWS_A_SHED_ROW)
            || repartition.rows + thawed > FEW_SHED_ROWS.max(room);
        let reading = thawed as f64 * SECONDS_A_THAWED_ROW + passed as f64 * SECONDS_A_PASSED_ROW;
        let time = match is_too_much {
            true => Duration::MAX,
            false => Duration::from_secs_f64(each * moved as f64 + reading),
        };
        Some((*plan, time))
    }
}

fn own(contents: &mut Rc<Contents>) -> &mut Contents {
    Rc::get_mut(contents).expect("no task starts during a loan")
}

/// Applies one version to a cell that answers reads from version `from` onwards. It then keeps the versions in `hold`.
fn apply(
    cell: &mut Cell,
    (from, is_urgent, may_reseal): (Version, bool, bool),
    (cut, hold): (Rc<CutInfo>, &Hold),
    sections: &[Section],
    gained: &[Repartition],
    resync: Option<Box<Resync>>,
    mut freeze: impl FnMut(&mut Cell),
) -> anyhow::Result<Done> {
    // All history has arrived by `from`. Sealing the version before again makes it exact, so the views
    // that read this one can be told what has changed since. But a cell that is resynced may have
    // answered for that version, and its subscriptions will ask what has changed since that answer.
    // And a shadow is already past that version's time.
    let baseline = from.saturating_sub(1);
    let view = cell.program().view().id;
    let needs_baseline = cut.hold.stride.before(cut.version, view) == baseline && may_reseal;
    if let Some(resync) = resync {
        insert_netted(cell, resync.finish(), &mut freeze);
    }
    if cut.version >= from {
        cell.end_history();
    }
    if needs_baseline {
        cell.seal(baseline);
    }
    cell.expire(cut.time_micros);
    gained.iter().for_each(|it| it.take_over(cell));
    cell.begin_era(cut.hold.era_of(view));
    let rows = insert_sections(cell, sections)?;
    freeze(cell);
    cell.seal(cut.version);
    let pinned = &Vec::from_iter(hold.pins_of(view, is_urgent).filter(|pin| *pin >= from));
    let held_from = hold.start_for(view);
    cell.retain(held_from.max(baseline).min(cut.version), pinned);
    let bytes = sections.iter().map(|section| section.rows.len()).sum();
    Ok(Done::Version { cut, rows, bytes })
}

/// Inserts sections that are sorted by alias, and returns how many rows they had.
pub fn insert_sections(cell: &mut Cell, sections: &[Section]) -> anyhow::Result<usize> {
    let mut rows = 0;
    // The sections of one alias are inserted as one batch, so that their cache misses overlap.
    for batch in sections.chunk_by(|a, b| a.alias == b.alias) {
        let encoded = Vec::from_iter(batch.iter().map(|section| &section.rows[..]));
        rows +=
            (cell.insert_encoded(batch[0].alias, &encoded)).context("rows from another node")?;
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use skewproof_aggregate::Failure;
    use skewproof_query::{Catalog, SqlError};
    use skewproof_sql::Define;

    use super::*;

    fn grid(until: Version) -> Grid {
        Grid {
            id: 1,
            plan_id: 1,
            plan: Arc::default(),
            cells: Vec::new(),
            twins: BTreeMap::new(),
            born: 0,
            from: 1,
            until,
            has_baseline: false,
            derived: DerivedRows::Complete,
        }
    }

    fn hosted() -> Hosted {
        let mut catalog = Catalog::default();
        let script = "CREATE STREAM s (a INT); CREATE MATERIALIZED VIEW v AS SELECT a FROM s";
        catalog.apply_all(script).unwrap();
        let program = Program::new(catalog.view("v").unwrap().clone());
        Hosted::new(program, &grid(Version::MAX))
    }

    #[test]
    fn a_subscription_is_remembered_for_as_long_as_its_version_is_held() {
        let (mut hosted, start) = (hosted(), Instant::now());
        let apply = |hosted: &mut Hosted, version, pinned: &[Version]| {
            let cut = Rc::new(CutInfo {
                version,
                time_micros: 0,
                hold: Hold {
                    from: version,
                    pinned: pinned.to_vec(),
                    ..Hold::default()
                },
                checkpoint_attempt: None,
            });
            hosted.receive(cut, Vec::new(), Vec::new(), start).unwrap();
            hosted.run(Input::Version, || true).unwrap();
        };
        apply(&mut hosted, 1, &[]);
        let (mut responder, (cell, readers)) = (Responder::default(), hosted.idle().unwrap());
        let mut answering = responder.begin(1, skewproof_serve::Request::default());
        responder.resume(&mut answering, cell, |_| true).unwrap();
        readers.insert(7, (responder, start));
        for (version, pinned) in [(2, &[1][..]), (3, &[])] {
            apply(&mut hosted, version, pinned);
            hosted.forget_idle_readers(start + 10 * timing::READER_LIFETIME);
            assert_eq!(hosted.readers.len(), pinned.len());
        }
    }

    #[test]
    fn a_cell_that_is_behind_keeps_only_the_versions_that_are_still_held() {
        let mut hosted = hosted();
        for (version, from, pinned) in [(1, 0, None), (2, 0, None), (3, 0, None), (4, 4, Some(1))] {
            let cut = Rc::new(CutInfo {
                version,
                time_micros: 0,
                hold: Hold {
                    from,
                    pinned: Vec::from_iter(pinned),
                    ..Hold::default()
                },
                checkpoint_attempt: None,
            });
            (hosted.receive(cut, Vec::new(), Vec::new(), Instant::now())).unwrap();
        }
        (0..3).for_each(|_| assert!(hosted.run(Input::Version, || true).unwrap().is_some()));
        let (cell, _) = hosted.idle().unwrap();
        assert_eq!(
            [1, 2, 3].map(|it| cell.at(it).is_some()),
            [true, false, true]
        );
    }

    #[test]
    fn a_cell_that_is_left_only_in_an_older_grid_waits_for_no_later_version() {
        let mut hosted = hosted();
        for version in 1..=3 {
            let cut = Rc::new(CutInfo {
                version,
                time_micros: 0,
                hold: Hold::default(),
                checkpoint_attempt: None,
            });
            // Only the first version has all its rows.
            let awaited = Vec::from_iter((version > 1).then_some(0));
            (hosted.receive(cut, Vec::new(), awaited, Instant::now())).unwrap();
        }
        hosted.adopt(&[&grid(1)]);
        assert!(hosted.run(Input::Version, || true).unwrap().is_some());
        assert_eq!((hosted.applied, hosted.waiting_since()), (1, None));
    }

    #[test]
    fn a_resync_leaves_the_version_before_it_as_subscriptions_saw_it() {
        let mut catalog = Catalog::default();
        let script = "CREATE STREAM s (a INT); CREATE MATERIALIZED VIEW v AS SELECT a FROM s; \
                      CREATE MATERIALIZED VIEW below AS SELECT max(a) FROM v";
        catalog.apply_all(script).unwrap();
        let program = Program::new(catalog.view("below").unwrap().clone());
        let mut hosted = Hosted::new(program.clone(), &grid(Version::MAX));
        let apply = |hosted: &mut Hosted, version| {
            let cut = Rc::new(CutInfo {
                version,
                time_micros: 0,
                hold: Hold::default(),
                checkpoint_attempt: None,
            });
            (hosted.receive(cut, Vec::new(), Vec::new(), Instant::now())).unwrap();
            hosted.run(Input::Version, || true).unwrap();
        };
        let failure = Failure::new(&SqlError::out_of_range("bigint"), "v", std::iter::empty());
        let inherited = program.failed_inputs(0, [(failure, 1)].into_iter());
        hosted.idle().unwrap().0.insert(&inherited);
        apply(&mut hosted, 1);

        // The snapshot is empty, so the resync takes the error away.
        let interrupted = Grid {
            derived: DerivedRows::Interrupted,
            ..grid(1)
        };
        let resynced = Grid {
            id: 3,
            born: 1,
            from: 2,
            derived: DerivedRows::Resynced,
            ..grid(Version::MAX)
        };
        hosted.adopt(&[&interrupted, &resynced]);
        hosted.adopt_derived(2, &[&interrupted, &resynced], 0);
        apply(&mut hosted, 2);
        let (cell, _) = hosted.idle().unwrap();
        let has_failed = |version| cell.at(version).unwrap().failed_records().is_some();
        assert_eq!([1, 2].map(has_failed), [true, false]);
    }
}
