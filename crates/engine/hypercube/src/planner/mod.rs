//! Decides when a view should change its plan, and to what.
//!
//! The planner keeps a few seconds of sampled rows ([`window`]). Every so often it *studies* the
//! plan in force:
//!
//! 1. It splits the values that overload a cell ([`hot_keys`], [`spread`]), giving extra weight to
//!    those that cause much join work for few rows, as foreseen ([`fan_out`]) or as measured
//!    ([`output_skew`]).
//! 2. It routes the sample by the old plan and by the new one, to predict the busiest cell's load
//!    under each ([`forecast`]).
//! 3. It proposes the new plan only once the gain has lasted long enough to pay for rebuilding
//!    cells ([`move_cost`]).
//!
//! Once a view is large, it first looks for a [`relief`], which rebuilds only the overloaded cells.
//! A change of [`shape`] is judged apart from all this, by the streams' rates and their warm values.
//!
//! A split is kept for a while after its value has cooled ([`split_history`]), so a key that keeps
//! turning hot and cold costs only one move.
//!
//! Traffic does not show what the cells already hold. Every plan is therefore also tried on a sample
//! of the stored rows ([`storage`]), so that none gathers a large, quiet value in one cell.
//!
//! The plan in force is always given to the planner, never assumed. So the caller may drop a
//! proposal, and a new planner may take over any plan.

mod bulky;
mod bursts;
mod fan_out;
mod forecast;
mod hot_keys;
mod move_cost;
mod output_skew;
mod relief;
mod shape;
mod split_history;
mod spread;
mod storage;
mod window;

use serde::{Deserialize, Serialize};

use self::{
    bulky::BulkyValues,
    forecast::Forecast,
    hot_keys::SplitScope,
    move_cost::MoveCost,
    output_skew::OutputSkew,
    split_history::SplitHistory,
    storage::{MemoryMoves, Storage},
    window::{REPORT_INTERVAL_MS, Sample, TrafficWindow},
};
use crate::{JoinGraph, Partitioning, Plan, Traffic, shares};

/// The time between studies, unless the newest reports look different or a pending plan is about to
/// repay its move.
const STUDY_INTERVAL_MS: u64 = 2000;
/// The newest reports look different if their imbalance is this many times the last study's.
const ALARM: f64 = 1.3;
/// The least time between two proposals, which also spaces retries of one that was dropped.
const COOLDOWN_MS: u64 = 2000;
/// The factor by which the busiest cell must improve for any move.
const MIN_GAIN: f64 = 1.05;
/// The factor by which new splits in the same shape must improve a large view, if a relief cannot.
/// Fitting them to the warm values of the moment always gains a little, but not for long.
const MIN_REFIT_GAIN: f64 = 1.2;
/// A gain of fewer rows a second than this is worth nothing.
const MIN_GAIN_ROWS_PER_SECOND: f64 = 100.0;
/// A relief that divides the busiest cell's rows by this much is urgent, and comes before any
/// output skew.
const HOT_KEY_GAIN: f64 = 1.5;

/// What a worker reports about one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    /// The part of recent time that went into joining its rows, from 0 to 1.
    pub busy_fraction: f64,
    /// The part of a core that its worker has lately used, for everything.
    pub cpu_fraction: f64,
    /// The rows that a rebuild would insert again.
    pub stored_rows: u64,
    /// Whether some of those are frozen.
    pub has_frozen_rows: bool,
    /// How long it has taken to join a row, on average.
    pub row_seconds: f64,
}

/// The current state of one view, which the caller gives to the planner.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The plan in force.
    pub plan: &'a Plan,
    /// How many workers may hold a cell.
    pub workers: usize,
    /// By cell. May be empty if nothing is known.
    pub cells: &'a [CellLoad],
}

/// A plan worth moving to.
#[derive(Clone, Debug, PartialEq)]
pub struct Proposal {
    /// The new plan.
    pub plan: Plan,
    /// Why, for an operator.
    pub reason: String,
}

/// A hot value that the plan spreads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeavyHitter {
    /// The variable's name.
    pub variable: String,
    /// The value as text.
    pub value: String,
    /// Its recent rate, after routers have combined records.
    pub records_per_second: f64,
    /// How many cells share it.
    pub cells: usize,
    /// The variable and the value's fingerprint, as [`Plan::cells_meeting`] takes them.
    pub key: (usize, u64),
}

/// Plans one view. Its output depends only on the calls made to it.
#[derive(Debug)]
pub struct Planner {
    graph: JoinGraph,
    partitioning: Partitioning,
    window: TrafficWindow,
    split_history: SplitHistory,
    output_skew: OutputSkew,
    /// `None` if nothing is known of the stored rows.
    storage: Option<Storage>,
    memory_moves: MemoryMoves,
    /// The time of the last call.
    now_ms: u64,
    /// The plan in force at the last call.
    plan: Plan,
    workers: usize,
    workers_since_ms: u64,
    studied: Option<Study>,
    proposed_at_ms: Option<u64>,
    pending: Option<PendingPlan>,
    /// Since when some other shape has been clearly better than the present one.
    misshapen_since_ms: Option<u64>,
    /// Whether the view's plan came from [`Planner::guess`], and no full sample has been seen
    /// since.
    is_guessing: bool,
    /// Whether cells can give up values of the group keys without being rebuilt.
    sheds: bool,
    bulky: BulkyValues,
}

/// A better plan that has not yet repaid a move.
#[derive(Debug)]
struct PendingPlan {
    plan: Plan,
    since_ms: u64,
}

/// A better plan, what it would give the cells, and what moving to it would cost.
struct Move {
    plan: Plan,
    forecast: Forecast,
    cost: MoveCost,
}

#[derive(Clone, Copy, Debug)]
struct Study {
    next_ms: u64,
    imbalance: f64,
}

impl Planner {
    /// A planner that has seen no traffic.
    pub fn new(graph: JoinGraph, partitioning: Partitioning) -> Planner {
        Planner {
            window: TrafficWindow::new(&graph),
            split_history: SplitHistory::default(),
            output_skew: OutputSkew::default(),
            storage: None,
            memory_moves: MemoryMoves::default(),
            now_ms: 0,
            plan: Plan::default(),
            workers: 0,
            workers_since_ms: 0,
            studied: None,
            proposed_at_ms: None,
            pending: None,
            misshapen_since_ms: None,
            is_guessing: false,
            sheds: false,
            bulky: BulkyValues::default(),
            graph,
            partitioning,
        }
    }

    /// Says whether cells can give up values of the group keys without being rebuilt.
    #[must_use]
    pub fn with_shedding(self, sheds: bool) -> Planner {
        Planner { sheds, ..self }
    }

    /// Learns that `plan` moves too many frozen rows to take over in place. Returns whether it should be
    /// dropped. If not, it was proposed at the full price of rebuilding cells.
    pub fn drops_as_too_large(&mut self, plan: &Plan) -> bool {
        let rates = split_history::split_rates(&self.graph, plan, &self.window.sample(self.now_ms));
        (self.bulky).blame((&self.plan, plan), &rates, self.now_ms)
    }

    /// A plan for a view that has none. It spreads no hot value, and may rest on no traffic at all.
    /// If the view has had cells, as one that was suspended has, the plan suits what they stored.
    pub fn guess(&mut self, workers: usize) -> Plan {
        let traffic = self.window.newest();
        let guess = self.best_shape(&self.workload(&traffic), workers);
        self.is_guessing = self.storage.is_none();
        let Some(storage) = &self.storage else {
            return guess;
        };
        self.workers = workers;
        self.roomiest(storage, vec![guess], &traffic)
    }

    pub(crate) fn graph(&self) -> &JoinGraph {
        &self.graph
    }

    /// Takes in a router's report, which should cover about a quarter of a second. A report that
    /// is malformed or about another view is ignored.
    pub fn observe(&mut self, now_ms: u64, traffic: &Traffic) {
        if traffic.matches(self.graph.aliases.iter()) && !traffic.is_empty() {
            self.window.push(now_ms, traffic);
        }
    }

    /// Whether `plan` is a [guess](Self::guess), and enough rows have now been sampled to do
    /// better.
    pub fn can_replace_guess(&self, plan: &Plan) -> bool {
        self.is_guessing && self.window.is_full(plan.cells())
    }

    /// The plan that should replace a guess. It is offered once, and without waiting for the gain
    /// to repay the move, but only if the view is still so small that every cell is quick to
    /// rebuild.
    pub fn replace_guess(&mut self, now_ms: u64, situation: &Situation<'_>) -> Option<Proposal> {
        if !self.can_replace_guess(situation.plan) || self.awaits_steady_mix(now_ms, situation) {
            return None;
        }
        self.is_guessing = false;
        if matches!(self.partitioning, Partitioning::Hash(_))
            || !move_cost::is_quick(situation.cells)
        {
            return None;
        }
        self.refresh(now_ms, situation.plan, situation.workers);
        let mut sample = self.window.sample(now_ms);
        self.split_history
            .track(now_ms, &self.graph, &self.plan, &sample);
        fan_out::reweigh(&self.graph, &mut sample);
        let present = Forecast::new(&self.graph, &self.plan, &sample);
        let (plan, better) = self.beating(present.peak, self.best_plan(&sample), &sample)?;
        self.proposed_at_ms = Some(now_ms);
        Some(self.recommend(plan, &sample, present.peak / better.peak))
    }

    /// A better plan, if one repays the move. Call it a few times a second, except during a move.
    pub fn propose(&mut self, now_ms: u64, situation: &Situation<'_>) -> Option<Proposal> {
        self.refresh(now_ms, situation.plan, situation.workers);
        self.output_skew.record(situation.cells);
        let has_cooled_down = (self.proposed_at_ms).is_none_or(|at| now_ms >= at + COOLDOWN_MS);
        let proposal = if self.plan.cells() > self.workers.max(1) {
            self.resize(now_ms)?
        } else if !has_cooled_down || self.awaits_steady_mix(now_ms, situation) {
            return None;
        } else if let Some(grown) = self.grow(now_ms) {
            grown
        } else if self.study_is_due(now_ms) {
            self.study(now_ms, situation.cells)?
        } else {
            return None;
        };
        (self.proposed_at_ms, self.pending) = (Some(now_ms), None);
        Some(proposal)
    }

    /// The values that `plan` spreads and that are still hot, hottest first.
    pub fn heavy_hitters(&self, plan: &Plan) -> Vec<HeavyHitter> {
        self.split_history.heavy_hitters(&self.graph, plan)
    }

    /// The rows that `plan` would deliver to cells for each row routed.
    pub fn expected_copies(&self, plan: &Plan) -> f64 {
        let mix = self.window.mix(&self.graph);
        let load = shares::even_load(&self.graph, &mix, |variable| plan.share(variable));
        let by_grid = load * plan.cells() as f64;
        by_grid + forecast::copies_by_splits(&self.graph, plan, &self.window.newest())
    }

    fn refresh(&mut self, now_ms: u64, plan: &Plan, workers: usize) {
        self.now_ms = now_ms;
        self.window.expire(now_ms);
        if *plan != self.plan {
            self.output_skew.change_plan(&self.plan, plan);
            if !self.plan.has_shape_of(plan) {
                self.misshapen_since_ms = None;
            }
            self.plan = plan.clone();
            (self.studied, self.pending) = (None, None);
        }
        if workers != self.workers {
            (self.workers, self.workers_since_ms) = (workers, now_ms);
            self.memory_moves.next_ms = 0;
        }
    }

    fn study_is_due(&mut self, now_ms: u64) -> bool {
        if matches!(self.partitioning, Partitioning::Hash(_))
            || self.window.is_filling(now_ms, self.plan.cells())
        {
            return false;
        }
        let Some(study) = self.studied else {
            return true;
        };
        let newest = Forecast::new(&self.graph, &self.plan, &self.window.newest());
        let alarmed = newest.imbalance() > study.imbalance * ALARM;
        if alarmed {
            self.window.note_change(now_ms);
        }
        alarmed || now_ms >= study.next_ms
    }

    /// Looks for a better plan, and proposes it if it would have been better for long enough.
    fn study(&mut self, now_ms: u64, cells: &[CellLoad]) -> Option<Proposal> {
        let mut sample = self.window.sample(now_ms);
        self.split_history
            .track(now_ms, &self.graph, &self.plan, &sample);
        self.split_history.label(&self.window);
        let mut present = Forecast::new(&self.graph, &self.plan, &sample);
        let imbalance = present.imbalance();
        let again_in = |wait_ms: u64| Study {
            next_ms: now_ms + wait_ms.min(STUDY_INTERVAL_MS),
            imbalance,
        };
        self.studied = Some(again_in(match self.window.has_just_changed(now_ms) {
            true => REPORT_INTERVAL_MS,
            false => STUDY_INTERVAL_MS,
        }));
        let earlier = self.pending.take();
        // Values with many rows come first, so that the weight of a costly one cannot hide them.
        let mut found = self.relief(&present, &sample, cells, false);
        let is_hot = |found: &Move| present.peak >= HOT_KEY_GAIN * found.forecast.peak;
        if !found.as_ref().is_some_and(is_hot) {
            if let Some(proposal) = self.reshape(now_ms, &present, &sample, cells) {
                return Some(proposal);
            }
            let unweighted = sample.clone();
            let fans_out = fan_out::reweigh(&self.graph, &mut sample);
            let is_skewed =
                (self.output_skew).reweigh(&self.graph, &self.plan, &present, &mut sample);
            if fans_out || is_skewed {
                let weighted = Forecast::new(&self.graph, &self.plan, &sample);
                let has_costly_value = weighted.imbalance() >= MIN_GAIN * imbalance;
                match self.relief(&weighted, &sample, cells, has_costly_value) {
                    None if found.is_some() => sample = unweighted,
                    relief => (found, present) = (relief, weighted),
                }
            }
        }
        let Move {
            plan,
            forecast: better,
            cost,
        } = found.or_else(|| self.refit(&present, &sample, cells))?;
        // The wait restarts unless the earlier candidate would still give half of the gain.
        // Otherwise values that are hot in turn would add up to a move that helps with none of
        // them.
        let still_helps = |earlier: &PendingPlan| {
            let peak = Forecast::new(&self.graph, &earlier.plan, &sample).peak;
            peak <= present.peak.midpoint(better.peak)
        };
        let pending = earlier.filter(still_helps).unwrap_or_else(|| PendingPlan {
            plan: plan.clone(),
            since_ms: now_ms.saturating_sub(REPORT_INTERVAL_MS),
        });
        let wait_ms = (cost.wait_seconds(present.peak, better.peak) * 1000.0) as u64;
        let left_ms = wait_ms.saturating_sub(now_ms.saturating_sub(pending.since_ms));
        if left_ms > 0 {
            (self.studied, self.pending) = (
                Some(again_in(left_ms / 2)),
                (wait_ms < u64::MAX).then_some(pending),
            );
            return None;
        }
        self.bulky.underpriced = (!cost.has_frozen_rows).then(|| plan.clone());
        Some(self.recommend(plan, &sample, present.peak / better.peak))
    }

    /// A move that rebuilds only overloaded cells, if the view is large and that gains enough.
    /// One for a costly value is urgent whatever it gains, since that value's cost goes on growing.
    fn relief(
        &self,
        present: &Forecast,
        sample: &Sample,
        cells: &[CellLoad],
        has_costly_value: bool,
    ) -> Option<Move> {
        if self.partitioning != Partitioning::SkewAware || !move_cost::is_large(cells) {
            return None;
        }
        let is_bulky = |value| self.bulky.has(value, self.now_ms);
        let relieve = |is_barred: &dyn Fn(_) -> bool| {
            let plan = relief::relieve(&self.graph, &self.plan, sample, present, is_barred)?;
            self.priced_relief(plan, (present, sample), cells, has_costly_value)
        };
        relieve(&is_bulky).or_else(|| {
            self.bulky
                .has_any(self.now_ms)
                .then(|| relieve(&|_| false))?
        })
    }

    fn priced_relief(
        &self,
        plan: Plan,
        (present, sample): (&Forecast, &Sample),
        cells: &[CellLoad],
        has_costly_value: bool,
    ) -> Option<Move> {
        let forecast = Forecast::new(&self.graph, &plan, sample);
        let is_better = clearly_beats(forecast.peak, present.peak);
        let price = match has_costly_value || present.peak >= forecast.peak * HOT_KEY_GAIN {
            true => MoveCost::of_urgent_relief,
            false => MoveCost::new,
        };
        // A cell that sheds leaves its other frozen rows where they are.
        let is_shed = |value @ (variable, _)| {
            self.sheds
                && self.graph.grouped.contains(&variable)
                && !self.bulky.has(value, self.now_ms)
        };
        let (is_in_place, mut cells) = (self.plan.moved_by(&plan).all(is_shed), cells.to_vec());
        (cells.iter_mut()).for_each(|cell| cell.has_frozen_rows &= !is_in_place);
        (is_better && self.has_room_for_relief(&plan)).then(|| Move {
            cost: price(&cells, &self.plan.disturbed_by(&plan)),
            plan,
            forecast,
        })
    }

    /// A move to splits fitted afresh, which may rebuild every cell, if that gains enough. A plan
    /// that changes only the most important splits is preferred if it does about as well, because it
    /// rebuilds fewer cells.
    fn refit(&self, present: &Forecast, sample: &Sample, cells: &[CellLoad]) -> Option<Move> {
        let least_gain = match move_cost::is_large(cells) {
            true => MIN_REFIT_GAIN,
            false => MIN_GAIN,
        };
        // Only ending a split that copies rows can lower the mean.
        let copies = forecast::copies_by_splits(&self.graph, &self.plan, &self.window.newest());
        if present.imbalance() * (1.0 + copies) < least_gain {
            return None;
        }
        let shares = Vec::from_iter((0..self.graph.variables.len()).map(|v| self.plan.share(v)));
        let beating =
            |rival, grid, scope| self.beating(rival, self.fitted(grid, sample, scope), sample);
        let best = beating(present.peak, Plan::grid(&shares), SplitScope::All)?;
        let close = (best.1.peak * MIN_GAIN * MIN_GAIN).min(present.peak);
        let (plan, forecast) =
            beating(close, self.plan.clone(), SplitScope::Urgent).unwrap_or(best);
        (present.peak >= forecast.peak * least_gain).then(|| Move {
            cost: MoveCost::new(cells, &self.plan.disturbed_by(&plan)),
            plan,
            forecast,
        })
    }

    fn recommend(&mut self, plan: Plan, sample: &Sample, gain: f64) -> Proposal {
        self.split_history.adopt(&self.graph, &plan, sample);
        self.split_history.label(&self.window);
        let why = self.describe(&plan);
        let reason = format!("{why}; the busiest cell's load should fall {gain:.1}-fold");
        Proposal { plan, reason }
    }

    /// `plan`, if it is new, its busiest cell would get clearly fewer rows a second than `rival`, and
    /// the stored rows allow it.
    fn beating(&self, rival: f64, plan: Plan, sample: &Sample) -> Option<(Plan, Forecast)> {
        let forecast = Forecast::new(&self.graph, &plan, sample);
        (plan != self.plan && clearly_beats(forecast.peak, rival) && self.has_room_for(&plan))
            .then_some((plan, forecast))
    }

    /// `grid` with the splits worth keeping from the plan in force, and those that `sample` and the
    /// stored rows need.
    fn fitted(&self, mut grid: Plan, sample: &Sample, scope: SplitScope) -> Plan {
        if self.partitioning == Partitioning::SkewAware {
            self.split_history.carry_over(&self.plan, &mut grid);
            hot_keys::split_hot_keys(&self.graph, &mut grid, sample, scope);
            self.spread_stored(&mut grid);
        }
        debug_assert!(grid.suits(&self.graph) || !self.plan.suits(&self.graph));
        grid
    }

    fn describe(&self, plan: &Plan) -> String {
        let mut reasons = Vec::new();
        let mut fresh = plan.clone();
        if !self.plan.has_shape_of(plan) {
            let (from, to) = (self.plan.shape(&self.graph), plan.shape(&self.graph));
            reasons.push(format!("the traffic favours {to} over {from}"));
        } else {
            for (axis, old) in fresh.axes.iter_mut().zip(&self.plan.axes) {
                (axis.splits).retain(|value, split| old.splits.get(value) != Some(split));
            }
        }
        if let [top, rest @ ..] = &self.heavy_hitters(&fresh)[..] {
            let (name, value) = (&top.variable, &top.value);
            reasons.push(match rest.len() {
                0 => format!("{name} = {value} is hot"),
                more => format!("{name} = {value} and {more} more are hot"),
            });
        }
        if reasons.is_empty() {
            return "some values no longer gain from being spread".to_owned();
        }
        reasons.join("; ")
    }
}

/// Whether `peak` is clearly fewer rows a second than `rival`.
fn clearly_beats(peak: f64, rival: f64) -> bool {
    (peak * MIN_GAIN).max(peak + MIN_GAIN_ROWS_PER_SECOND) <= rival
}
