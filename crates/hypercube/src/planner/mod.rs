//! Decides when a view should change its plan, and to what.
//!
//! The planner keeps a few seconds of sampled rows ([`window`]). To *study* a plan, it lends axes
//! to the values that need it ([`lending`]) and routes the sample by the old plan and the new
//! ([`forecast`]). Every change rebuilds cells, so it moves only once the same gain has lasted
//! long enough to pay for that ([`price`]). Loans outlive the heat that caused them ([`heat`]), so
//! a key that flaps costs one move.
//!
//! The plan in force is always given to the planner, never assumed. So a proposal may be dropped,
//! and a new planner may take over any plan.

mod forecast;
mod heat;
mod lending;
mod price;
mod spread;
mod strain;
mod window;

use serde::{Deserialize, Serialize};

use self::{
    forecast::Forecast,
    heat::Heat,
    lending::Reach,
    price::Price,
    strain::Strain,
    window::{REPORT_INTERVAL_MS, Sample, Window},
};
use crate::{JoinGraph, Partitioning, Plan, Traffic, shares};

/// The time between studies, unless the newest reports look different or a move falls due.
const STUDY_INTERVAL_MS: u64 = 2000;
/// The newest reports look different if their imbalance is this many times the last study's.
const ALARM: f64 = 1.3;
/// The least time between two proposals, which also spaces retries of one that was dropped.
const COOLDOWN_MS: u64 = 2000;
/// New workers are used once their number has held this long, as they often come in a bunch.
const SETTLE_MS: u64 = 1000;
/// The factor by which the busiest cell must improve for any move.
const MIN_GAIN: f64 = 1.05;
/// The factor by which another shape must promise to beat the present one.
const MIN_RESHAPE_GAIN: f64 = 1.1;
/// The same, for a young view that has to move anyway.
const MIN_YOUNG_RESHAPE_GAIN: f64 = 1.03;
/// A gain of fewer rows a second than this is worth nothing.
const MIN_GAIN_ROWS_PER_SECOND: f64 = 100.0;

/// What a worker reports about one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    /// The part of recent time that went into joining its rows, from 0 to 1.
    pub busy_fraction: f64,
    /// The part of a core that its worker has lately used, for everything.
    pub cpu_fraction: f64,
    /// The rows that a rebuild would insert again.
    pub stored_rows: u64,
    /// How long it has taken to join a row, on average.
    pub row_seconds: f64,
}

/// How things stand for one view.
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
    window: Window,
    heat: Heat,
    strain: Strain,
    /// The plan in force at the last call.
    plan: Plan,
    workers: usize,
    workers_since_ms: u64,
    studied: Option<Study>,
    proposed_at_ms: Option<u64>,
    prospect: Option<Prospect>,
}

/// A better plan that has not yet repaid a move.
#[derive(Debug)]
struct Prospect {
    plan: Plan,
    since_ms: u64,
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
            window: Window::new(&graph),
            heat: Heat::default(),
            strain: Strain::default(),
            plan: Plan::default(),
            workers: 0,
            workers_since_ms: 0,
            studied: None,
            proposed_at_ms: None,
            prospect: None,
            graph,
            partitioning,
        }
    }

    /// The plan to start from: the best grid for the rates seen so far, or else for a guess.
    pub fn initial(&self, workers: usize) -> Plan {
        let mix = self.window.mix(&self.graph);
        shares::best_grid(&self.graph, &self.partitioning, &mix, workers)
    }

    /// Takes in a router's report, which should cover about a quarter of a second. A report that
    /// is malformed or about another view is ignored.
    pub fn observe(&mut self, now_ms: u64, traffic: &Traffic) {
        if traffic.matches(self.graph.aliases.iter()) && !traffic.is_empty() {
            self.window.push(now_ms, traffic);
        }
    }

    /// Whether enough rows have lately been sampled to make a lasting plan for this many cells.
    pub fn has_full_sample(&self, cells: usize) -> bool {
        self.window.is_full(cells)
    }

    /// A better plan than `plan`, for a view that stores next to nothing and so moves for free.
    pub fn propose_for_empty(
        &mut self,
        now_ms: u64,
        plan: &Plan,
        workers: usize,
    ) -> Option<Proposal> {
        if matches!(self.partitioning, Partitioning::Hash(_)) {
            return None;
        }
        self.take_stock(now_ms, plan, workers);
        let sample = self.window.sample(now_ms);
        self.heat.track(now_ms, &self.graph, &self.plan, &sample);
        let present = Forecast::new(&self.graph, &self.plan, &sample);
        let (plan, better) = self.improvement(&present, &sample, true)?;
        self.proposed_at_ms = Some(now_ms);
        Some(self.recommend(plan, &sample, present.peak / better.peak))
    }

    /// A better plan, if one repays the move. Call it a few times a second, except during a move.
    pub fn propose(&mut self, now_ms: u64, situation: &Situation<'_>) -> Option<Proposal> {
        self.take_stock(now_ms, situation.plan, situation.workers);
        self.strain.record(situation.cells);
        let rested = (self.proposed_at_ms).is_none_or(|at| now_ms >= at + COOLDOWN_MS);
        let proposal = if self.plan.cells() > self.workers.max(1) {
            self.resize(now_ms)
        } else if !rested {
            return None;
        } else if self.can_grow(now_ms) {
            self.resize(now_ms)
        } else if self.study_is_due(now_ms) {
            self.study(now_ms, situation.cells)?
        } else {
            return None;
        };
        (self.proposed_at_ms, self.prospect) = (Some(now_ms), None);
        Some(proposal)
    }

    /// The values that `plan` spreads and that are still hot, hottest first.
    pub fn heavy_hitters(&self, plan: &Plan) -> Vec<HeavyHitter> {
        self.heat.heavy_hitters(&self.graph, plan)
    }

    /// The rows that `plan` would deliver to cells for each row routed.
    pub fn expected_copies(&self, plan: &Plan) -> f64 {
        let mix = self.window.mix(&self.graph);
        let load = shares::even_load(&self.graph, &mix, |variable| plan.share(variable));
        let by_grid = load * plan.cells() as f64;
        by_grid + forecast::copies_by_loans(&self.graph, plan, &self.window.newest())
    }

    fn take_stock(&mut self, now_ms: u64, plan: &Plan, workers: usize) {
        self.window.expire(now_ms);
        if *plan != self.plan {
            self.plan = plan.clone();
            self.strain = Strain::default();
            (self.studied, self.prospect) = (None, None);
        }
        if workers != self.workers {
            (self.workers, self.workers_since_ms) = (workers, now_ms);
        }
    }

    fn can_grow(&self, now_ms: u64) -> bool {
        let much_more = |cells: usize| cells as f64 >= self.plan.cells() as f64 * MIN_RESHAPE_GAIN;
        now_ms >= self.workers_since_ms + SETTLE_MS
            && much_more(self.workers)
            && much_more(self.initial(self.workers).cells())
    }

    fn resize(&mut self, now_ms: u64) -> Proposal {
        let sample = self.window.sample(now_ms);
        self.heat.track(now_ms, &self.graph, &self.plan, &sample);
        let plan = self.fitted(self.initial(self.workers), &sample, Reach::All);
        self.heat.adopt(&self.graph, &plan, &sample);
        self.heat.label(&self.window);
        let reason = format!(
            "there are now {} workers, so the grid goes from {} to {}",
            self.workers,
            self.plan.shape(&self.graph),
            plan.shape(&self.graph)
        );
        Proposal { plan, reason }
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

    /// Looks for a better plan, and proposes it if it has been missed for long enough.
    fn study(&mut self, now_ms: u64, cells: &[CellLoad]) -> Option<Proposal> {
        let mut sample = self.window.sample(now_ms);
        self.heat.track(now_ms, &self.graph, &self.plan, &sample);
        self.heat.label(&self.window);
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
        if (self.strain).reweigh(&self.graph, &self.plan, &present, &mut sample) {
            present = Forecast::new(&self.graph, &self.plan, &sample);
        }
        let young = price::is_young(cells, present.mean);
        let earlier = self.prospect.take();
        let (plan, better) = self.improvement(&present, &sample, young)?;
        // Time counts only for as long as one plan would have helped: hot values that take turns
        // must not add up to a move that helps with none of them.
        let still_helps = |earlier: &Prospect| {
            let peak = Forecast::new(&self.graph, &earlier.plan, &sample).peak;
            peak <= present.peak.midpoint(better.peak)
        };
        let prospect = earlier.filter(still_helps).unwrap_or_else(|| Prospect {
            plan: plan.clone(),
            since_ms: now_ms.saturating_sub(REPORT_INTERVAL_MS),
        });
        let disturbed = self.plan.disturbed_by(&plan);
        let price = Price::new(cells, &disturbed, self.reshapes(&plan) && !young);
        let wait_ms = (price.wait_seconds(present.peak, better.peak) * 1000.0) as u64;
        let left_ms = wait_ms.saturating_sub(now_ms.saturating_sub(prospect.since_ms));
        if left_ms > 0 {
            (self.studied, self.prospect) = (Some(again_in(left_ms / 2)), Some(prospect));
            return None;
        }
        Some(self.recommend(plan, &sample, present.peak / better.peak))
    }

    fn recommend(&mut self, plan: Plan, sample: &Sample, gain: f64) -> Proposal {
        self.heat.adopt(&self.graph, &plan, sample);
        self.heat.label(&self.window);
        let why = self.describe(&plan);
        let reason = format!("{why}; the busiest cell's load should fall {gain:.1}-fold");
        Proposal { plan, reason }
    }

    /// The best plan in the present shape or in the best shape, if it gains enough. A `young` view
    /// that has to move anyway takes the best shape and every loan, while that is still cheap. An
    /// older one changes only the loans that matter, if that does about as well.
    fn improvement(
        &self,
        present: &Forecast,
        sample: &Sample,
        young: bool,
    ) -> Option<(Plan, Forecast)> {
        let beating = |rival: f64, grid: Plan, reach: Reach| {
            let plan = Some(self.fitted(grid, sample, reach)).filter(|plan| *plan != self.plan)?;
            let forecast = Forecast::new(&self.graph, &plan, sample);
            let needed = (forecast.peak * MIN_GAIN).max(forecast.peak + MIN_GAIN_ROWS_PER_SECOND);
            (needed <= rival).then_some((plan, forecast))
        };
        let mut same_shape = None;
        if present.imbalance() >= MIN_GAIN || self.plan.hot_values() > 0 {
            let shares: Vec<_> = self.variables().map(|v| self.plan.share(v)).collect();
            same_shape = beating(present.peak, Plan::grid(&shares), Reach::All);
        }
        if let Some((_, best)) = same_shape.as_ref().filter(|_| !young) {
            let close = (best.peak * MIN_GAIN * MIN_GAIN).min(present.peak);
            same_shape = beating(close, self.plan.clone(), Reach::Urgent).or(same_shape);
        }
        let (mix, best_grid) = (self.window.mix(&self.graph), self.initial(self.workers));
        let cost = |plan: &Plan| shares::cost(&self.graph, &mix, |v| plan.share(v));
        let promise = cost(&self.plan) / cost(&best_grid);
        let rival = same_shape
            .as_ref()
            .map_or(present.peak, |(_, best)| best.peak);
        let reshaped = if young && same_shape.is_some() && promise >= MIN_YOUNG_RESHAPE_GAIN {
            // It need not beat the other new plan, only come close.
            beating(
                (rival * MIN_GAIN * MIN_GAIN).min(present.peak),
                best_grid,
                Reach::All,
            )
        } else if promise >= MIN_RESHAPE_GAIN {
            beating(rival, best_grid, Reach::All)
        } else {
            None
        };
        reshaped.or(same_shape)
    }

    /// `grid` with the loans worth keeping from the plan in force, and those that `sample` needs.
    fn fitted(&self, mut grid: Plan, sample: &Sample, reach: Reach) -> Plan {
        if self.partitioning == Partitioning::SkewAware {
            self.heat.carry_over(&self.plan, &mut grid);
            lending::lend(&self.graph, &mut grid, sample, reach);
        }
        grid
    }

    fn variables(&self) -> impl Iterator<Item = usize> {
        0..self.graph.variables.len()
    }

    fn reshapes(&self, plan: &Plan) -> bool {
        self.variables()
            .any(|v| plan.share(v) != self.plan.share(v))
    }

    fn describe(&self, plan: &Plan) -> String {
        let mut reasons = Vec::new();
        let mut fresh = plan.clone();
        if self.reshapes(plan) {
            let (from, to) = (self.plan.shape(&self.graph), plan.shape(&self.graph));
            reasons.push(format!("the streams' rates favour {to} over {from}"));
        } else {
            for (axis, old) in fresh.axes.iter_mut().zip(&self.plan.axes) {
                (axis.loans).retain(|value, loan| old.loans.get(value) != Some(loan));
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
