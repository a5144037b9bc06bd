//! Decides when a view changes its shape, which rebuilds every cell.
//!
//! Shapes are compared by the [`Workload`], and not by routing a sample, because splits can be
//! fitted to any one sample under any shape. A better shape has a clock of its own, which moves that
//! only change splits do not restart.

use super::{
    CellLoad, Planner, Proposal, Situation, fan_out, forecast::Forecast, hot_keys::SplitScope,
    move_cost, window::Sample,
};
use crate::{
    Partitioning, Plan,
    shares::{self, Workload},
};

/// New workers are used once their number has been steady for this long, because several often join
/// at once.
const SETTLE_MS: u64 = 1000;
/// The factor by which another shape must promise to beat the present one.
const MIN_RESHAPE_GAIN: f64 = 1.1;
/// A guessed shape that makes this many times the copies that it assumed has met a very unexpected mix.
const SURPRISING_LOAD: f64 = 4.0;

impl Planner {
    /// Whether to keep a guess for a little longer. If the first rows are far from what it assumed, they
    /// may be a [burst](super::bursts), after which the guessed shape would be right after all.
    pub(super) fn awaits_steady_mix(&self, now_ms: u64, situation: &Situation<'_>) -> bool {
        let Situation { plan, cells, .. } = situation;
        let load = |rates: &[f64]| {
            shares::even_load(&self.graph, rates, |v| plan.share(v)) / rates.iter().sum::<f64>()
        };
        self.is_guessing
            && self.window.may_be_a_burst(now_ms)
            && move_cost::stays_quick(cells)
            && load(&self.window.mix(&self.graph))
                >= SURPRISING_LOAD * load(&shares::guessed_rates(&self.graph))
    }

    /// The rates seen so far, or assumed ones if too few rows have been seen, and the tails in
    /// `sample`. The baselines know nothing of how values are distributed.
    pub(super) fn workload(&self, sample: &Sample) -> Workload {
        Workload {
            mix: self.window.mix(&self.graph),
            tails: match self.partitioning {
                Partitioning::SkewAware => sample.tails(&self.graph),
                Partitioning::Static | Partitioning::Hash(_) => Vec::new(),
            },
            groups_span: false,
        }
    }

    pub(super) fn best_shape(&self, workload: &Workload, workers: usize) -> Plan {
        shares::best_shape(&self.graph, &self.partitioning, workload, workers)
    }

    /// Whether the splits of `plan` make some groups span cells.
    fn splits_groups(&self, plan: &Plan) -> bool {
        plan.hot_values() > 0 && !plan.is_decided_by(&self.graph.grouped)
    }

    /// The best shape for the present workers, with the splits that `sample` needs.
    pub(super) fn best_plan(&self, sample: &Sample) -> Plan {
        let mut workload = self.workload(sample);
        let grid = self.best_shape(&workload, self.workers);
        let plan = self.fitted(grid, sample, SplitScope::All);
        workload.groups_span = self.splits_groups(&plan);
        match self.best_shape(&workload, self.workers) {
            grid if grid.has_shape_of(&plan) => plan,
            grid => self.fitted(grid, sample, SplitScope::All),
        }
    }

    pub(super) fn workers_have_settled(&self, now_ms: u64) -> bool {
        now_ms >= self.workers_since_ms + SETTLE_MS
    }

    /// A larger grid, if enough new workers have come, and stayed, to be worth one.
    pub(super) fn grow(&mut self, now_ms: u64) -> Option<Proposal> {
        let much_more = |cells: usize| cells as f64 >= self.plan.cells() as f64 * MIN_RESHAPE_GAIN;
        let best = || self.best_shape(&self.workload(&self.window.sample(now_ms)), self.workers);
        let can_grow = self.workers_have_settled(now_ms)
            && now_ms >= self.memory_moves.next_growth_ms
            && much_more(self.workers)
            && much_more(best().cells());
        can_grow.then(|| self.resize(now_ms))?
    }

    /// A plan for a changed number of workers. There is always one for fewer.
    pub(super) fn resize(&mut self, now_ms: u64) -> Option<Proposal> {
        let mut sample = self.window.sample(now_ms);
        self.split_history
            .track(now_ms, &self.graph, &self.plan, &sample);
        fan_out::reweigh(&self.graph, &mut sample);
        let plan = self.resized(self.best_plan(&sample), &sample)?;
        self.split_history.adopt(&self.graph, &plan, &sample);
        self.split_history.label(&self.window);
        let reason = format!(
            "there are now {} workers for it, so the grid goes from {} to {}",
            self.workers,
            self.plan.shape(&self.graph),
            plan.shape(&self.graph)
        );
        Some(Proposal { plan, reason })
    }

    /// A plan in another shape, once some shape has been clearly better for long enough. It is never
    /// one that would do worse on `sample` than the plan in force, whose forecast is `present`.
    pub(super) fn reshape(
        &mut self,
        now_ms: u64,
        present: &Forecast,
        sample: &Sample,
        cells: &[CellLoad],
    ) -> Option<Proposal> {
        let workload = Workload {
            groups_span: self.splits_groups(&self.plan),
            ..self.workload(sample)
        };
        let grid = self.best_shape(&workload, self.workers);
        let rate: f64 = sample.rates.iter().sum();
        let peak = |plan: &Plan| rate * workload.cost(&self.graph, |v| plan.share(v));
        let (now, then) = (peak(&self.plan), peak(&grid));
        if now < then * MIN_RESHAPE_GAIN || !super::clearly_beats(then, now) {
            self.misshapen_since_ms = None;
            return None;
        }
        let waited_ms = now_ms.saturating_sub(*self.misshapen_since_ms.get_or_insert(now_ms));
        if (waited_ms as f64) < 1000.0 * move_cost::seconds_before_reshaping(cells, now, then) {
            return None;
        }
        let plan = self.fitted(grid, sample, SplitScope::All);
        let gain = present.peak / Forecast::new(&self.graph, &plan, sample).peak;
        (gain > 1.0 && self.has_room_for(&plan)).then(|| self.recommend(plan, sample, gain))
    }
}
