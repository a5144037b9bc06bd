//! Keeps a plan from crowding a view's stored rows into one cell.
//!
//! Plans are fitted to traffic, which says nothing of a large value that has gone quiet. So the
//! planner also has a sample of the stored rows, and routes it through each candidate to predict the
//! *fullest* cell. That has four uses:
//!
//! - A candidate that would make the fullest cell fuller gets splits for the values that crowd it.
//! - A candidate that would still make it much fuller, or bring it near its worker's memory limit, is
//!   not proposed. The exception is a plan for fewer workers, of which there must be one.
//! - While a full worker has the view's input refused, a plan is sought from the stored rows alone.
//! - A view that has lost its cells for filling a worker is built again if some plan would fit.
//!
//! **Why plans do not flap.** Stored rows cause a move only at the memory limit, and only to a
//! clearly emptier cell. Traffic never causes a move that is predicted to come near that limit. In
//! case that prediction is wrong, traffic may not fill the fullest cell at all for a while after a
//! move for memory, except to relieve a hot value well below the limit.

use super::{
    Planner, Proposal, Situation,
    forecast::Forecast,
    hot_keys::{self, SplitScope},
    window::{self, Rows, Sample},
};
use crate::{
    JoinGraph, Partitioning, Plan, Routes, StoredCell, routes::Footprint, shares::Workload,
};

/// Predictions that differ by less than this factor count as equal.
const TOLERANCE: f64 = 1.05;
/// The factor by which a move may fill the fullest cell, if there is memory for that.
const MAX_GROWTH: f64 = 1.5;
/// A cell of this many rows is too small to worry about, if there is memory for it.
const FEW_ROWS: f64 = 50_000.0;
/// The part of a cell's room that a plan may fill.
const USABLE_ROOM: f64 = 0.8;
/// The factor by which a move for memory must empty the fullest cell, unless it adds cells.
const MIN_GAIN: f64 = 1.1;
/// The same for building a view anew, which costs far more.
const MIN_REBUILD_GAIN: f64 = 1.25;
/// After a move for memory, traffic may not make the fullest cell fuller for this long.
const CAUTION_MS: u64 = 600_000;
/// Even then, a relief may fill the fullest cell up to this part of its capacity.
const AMPLE_CAPACITY: f64 = 0.75;
/// The time before a search that found no plan is repeated.
const RETRY_MS: u64 = 2000;
/// The least time between two moves for memory, unless the number of workers changes. It doubles
/// with each move of a period of caution.
const FIRST_PAUSE_MS: u64 = 5000;

/// What the cells of the plan in force store. A row's weight is the number of the view's distinct
/// rows that it stands for, so a [`Forecast`] gives stored rows where it would give rows a second.
#[derive(Debug)]
pub(super) struct Storage {
    sample: Sample,
    /// The rows of the fullest cell.
    fullest: f64,
    /// The rows that a cell can be given without coming near a memory limit. May be infinite.
    capacity: f64,
    /// Whether some cell is near its limit.
    is_tight: bool,
}

/// When the planner may next act on the stored rows.
#[derive(Debug, Default)]
pub(super) struct MemoryMoves {
    /// Until these times, no plan is sought for memory, and none for new workers.
    pub next_ms: u64,
    pub next_growth_ms: u64,
    pause_ms: u64,
    cautious_until_ms: u64,
}

impl Storage {
    /// `None` if no rows have been sampled. A malformed sample is ignored.
    fn new(graph: &JoinGraph, plan: &Plan, cells: &[&StoredCell]) -> Option<Storage> {
        let (routes, mut footprint) = (Routes::new(graph, plan), Footprint::default());
        let empty = |bound: &Vec<usize>| Rows {
            columns: vec![Vec::new(); bound.len()],
            weights: Vec::new(),
        };
        let mut aliases = Vec::from_iter(graph.aliases.iter().map(empty));
        let (mut stored_rows, mut bytes) = (0.0, 0.0);
        for cell in cells.iter().filter(|cell| is_well_formed(graph, cell)) {
            let step = cell.rows.step as f64;
            bytes += cell.bytes as f64;
            for (alias, columns) in cell.rows.aliases.iter().enumerate() {
                let (routes, all) = (routes.alias(alias), &mut aliases[alias]);
                for row in 0..columns.first().map_or(0, Vec::len) {
                    // A row that the plan copies could have been sampled in any of its cells.
                    routes.locate(columns, row, &mut footprint);
                    all.weights.push(step / routes.fan_out(&footprint) as f64);
                    stored_rows += step;
                }
                (all.columns.iter_mut().zip(columns)).for_each(|(all, more)| all.extend(more));
            }
        }
        if stored_rows == 0.0 || bytes == 0.0 {
            return None;
        }
        let rates = aliases.iter().map(|it| it.weights.iter().sum()).collect();
        let sample = Sample { aliases, rates };
        let usable = |cell: &&StoredCell| {
            (cell.room_bytes).map_or(f64::INFINITY, |room| room as f64 * USABLE_ROOM)
        };
        let least_room = cells.iter().map(usable).fold(f64::INFINITY, f64::min);
        Some(Storage {
            fullest: Forecast::new(graph, plan, &sample).peak,
            capacity: least_room * stored_rows / bytes,
            is_tight: cells.iter().any(|cell| cell.bytes as f64 >= usable(cell)),
            sample,
        })
    }

    /// The most rows that a plan may give a cell, if the fullest may grow by this factor.
    fn ceiling(&self, growth: f64) -> f64 {
        let wanted = (self.fullest * growth).max(FEW_ROWS);
        wanted.min(self.capacity.max(self.fullest * TOLERANCE))
    }
}

fn is_well_formed(graph: &JoinGraph, cell: &StoredCell) -> bool {
    let aliases = &cell.rows.aliases;
    let is_even = |columns: &Vec<Vec<u64>>| columns.iter().all(|it| it.len() == columns[0].len());
    (aliases.iter().map(Vec::len)).eq(graph.aliases.iter().map(Vec::len))
        && aliases.iter().all(is_even)
}

impl Planner {
    /// Replaces what is known of the stored rows with the samples of some or all of the cells of
    /// `plan`, which is in force. The baselines plan from traffic alone.
    pub fn observe_stored(&mut self, plan: &Plan, cells: &[&StoredCell]) {
        if self.partitioning == Partitioning::SkewAware {
            self.storage = Storage::new(&self.graph, plan, cells);
        }
    }

    /// The fewest workers that have memory for the stored rows, as far as is known.
    pub fn workers_for_memory(&self) -> usize {
        (self.storage.as_ref()).map_or(0, |storage| {
            let rows: f64 = storage.sample.rates.iter().sum();
            (rows / storage.capacity).ceil() as usize
        })
    }

    /// A plan with an emptier fullest cell, for a view whose input is refused because a worker is at
    /// its memory limit. It needs no traffic, and does not wait for the move to be repaid.
    pub fn propose_for_memory(
        &mut self,
        now_ms: u64,
        situation: &Situation<'_>,
    ) -> Option<Proposal> {
        self.refresh(now_ms, situation.plan, situation.workers);
        if now_ms < self.memory_moves.next_ms || !self.workers_have_settled(now_ms) {
            return None;
        }
        let storage = self.storage.as_ref().filter(|it| it.is_tight)?;
        let traffic = self.window.sample(now_ms);
        // Only adding splits comes first, because it rebuilds the fewest cells.
        let mut relief = self.plan.clone();
        self.split_stored(storage, &mut relief, SplitScope::Additions);
        let candidates = [relief, self.best_plan(&traffic)];
        let plan = self.roomiest(storage, candidates.into(), &traffic);
        let gain = storage.fullest / self.fullest(storage, &plan);
        let adds_cells = plan.cells() > self.plan.cells();
        if plan == self.plan || gain <= if adds_cells { 1.0 } else { MIN_GAIN } {
            self.memory_moves.next_ms = now_ms + RETRY_MS;
            return None;
        }
        let moves = &mut self.memory_moves;
        moves.pause_ms = match now_ms < moves.cautious_until_ms {
            true => (2 * moves.pause_ms).min(CAUTION_MS),
            false => FIRST_PAUSE_MS,
        };
        (moves.next_ms, moves.cautious_until_ms) = (now_ms + moves.pause_ms, now_ms + CAUTION_MS);
        (self.proposed_at_ms, self.pending) = (Some(now_ms), None);
        self.is_guessing = false;
        let reason = format!(
            "a worker is at its memory limit; under {}, the fullest cell should shrink {gain:.1}-fold",
            plan.shape(&self.graph)
        );
        Some(Proposal { plan, reason })
    }

    /// Whether a view whose cells have overfilled a worker would fit under its next [guess](Self::guess).
    pub fn would_fit_if_rebuilt(&mut self, workers: usize) -> bool {
        let plan = self.guess(workers);
        self.storage.as_ref().is_some_and(|storage| {
            let (fullest, room) = (self.fullest(storage, &plan), storage.capacity / USABLE_ROOM);
            fullest < room && fullest * MIN_REBUILD_GAIN <= storage.fullest
        })
    }

    /// Adds to a plan that was fitted to traffic the splits that the stored rows need. The splits
    /// that traffic chose are changed only if the plan could not be proposed otherwise.
    pub(super) fn spread_stored(&self, plan: &mut Plan) {
        let Some(storage) = &self.storage else {
            return;
        };
        let dilution = self.plan.cells() as f64 / plan.cells() as f64;
        if self.fullest(storage, plan) > storage.ceiling(dilution * TOLERANCE) {
            self.split_stored(storage, plan, SplitScope::Additions);
        }
        if !self.has_room_for(plan) {
            self.split_stored(storage, plan, SplitScope::Urgent);
        }
    }

    /// Whether `plan` would neither make the fullest cell much fuller, nor bring it near its limit.
    pub(super) fn has_room_for(&self, plan: &Plan) -> bool {
        self.stays_within(plan, MAX_GROWTH)
    }

    /// The same for a relief. A hot value must be spread even if that copies many of its rows, so
    /// only the memory limit counts. Caution does not hold it back far from that limit.
    pub(super) fn has_room_for_relief(&self, plan: &Plan) -> bool {
        let is_ample = |it: &Storage| self.fullest(it, plan) <= it.capacity * AMPLE_CAPACITY;
        self.stays_within(plan, f64::INFINITY) || self.storage.as_ref().is_some_and(is_ample)
    }

    fn stays_within(&self, plan: &Plan, growth: f64) -> bool {
        let growth = match self.now_ms < self.memory_moves.cautious_until_ms {
            true => TOLERANCE,
            false => growth,
        };
        (self.storage.as_ref()).is_none_or(|it| self.fullest(it, plan) <= it.ceiling(growth))
    }

    /// The plan for a changed number of workers. It is `by_traffic`, unless that would crowd a cell.
    /// `None` if there are more workers, but every plan for them would.
    pub(super) fn resized(&mut self, by_traffic: Plan, traffic: &Sample) -> Option<Plan> {
        let Some(storage) = &self.storage else {
            return Some(by_traffic);
        };
        let must_shrink = self.plan.cells() > self.workers;
        let growth = (TOLERANCE * self.plan.cells() as f64 / by_traffic.cells() as f64).max(1.0);
        if self.fullest(storage, &by_traffic) <= storage.ceiling(growth).min(storage.capacity) {
            return Some(by_traffic);
        }
        let plan = self.roomiest(storage, vec![by_traffic], traffic);
        if must_shrink || (plan.cells() > self.plan.cells() && self.has_room_for(&plan)) {
            return Some(plan);
        }
        self.memory_moves.next_growth_ms = self.now_ms + RETRY_MS;
        None
    }

    /// The first plan whose fullest cell is about as empty as any, among `candidates` and then some
    /// whose shapes and splits owe more and more to the stored rows.
    pub(super) fn roomiest(
        &self,
        storage: &Storage,
        mut candidates: Vec<Plan>,
        traffic: &Sample,
    ) -> Plan {
        for stored_weight in [0.5, 1.0] {
            let workload = Workload {
                mix: window::blend(
                    &self.window.mix(&self.graph),
                    &storage.sample.rates,
                    stored_weight,
                ),
                tails: storage.sample.tails(&self.graph),
                groups_span: false,
            };
            let grid = self.best_shape(&workload, self.workers);
            let mut plan = self.fitted(grid, traffic, SplitScope::All);
            for scope in [SplitScope::Additions, SplitScope::All] {
                self.split_stored(storage, &mut plan, scope);
                candidates.push(plan.clone());
            }
        }
        candidates.retain(|plan| plan.cells() <= self.workers.max(1));
        let sizes = Vec::from_iter(candidates.iter().map(|plan| self.fullest(storage, plan)));
        let least = sizes.iter().copied().fold(f64::INFINITY, f64::min);
        let first = sizes.iter().position(|size| *size <= least * TOLERANCE);
        candidates.swap_remove(first.unwrap_or(0))
    }

    fn split_stored(&self, storage: &Storage, plan: &mut Plan, scope: SplitScope) {
        let mut split = plan.clone();
        hot_keys::split_hot_keys(&self.graph, &mut split, &storage.sample, scope);
        if self.fullest(storage, &split) < self.fullest(storage, plan) {
            *plan = split;
        }
    }

    /// The rows that `plan` would give to its fullest cell.
    fn fullest(&self, storage: &Storage, plan: &Plan) -> f64 {
        Forecast::new(&self.graph, plan, &storage.sample).peak
    }
}
