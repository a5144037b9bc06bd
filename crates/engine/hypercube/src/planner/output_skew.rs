//! Detects output skew: a value with few rows but much work, as when it is frequent on both sides
//! of a many-to-many join.
//!
//! Routers cannot see it. It shows only as a cell that is far busier than its input explains. The
//! extra time is attributed to that cell's most frequent join value, whose sampled rows are then
//! given proportionally more weight, so that it is split like any hot value.
//!
//! A worker that is throttled or waiting for a core looks busy too, and a move would only slow it
//! further. So the cell's processor time must be unusually high as well.
//!
//! The blame may be wrong: the costly value may be rare, or already split as far as it can be. So
//! a cell that is still skewed after [`MAX_ATTEMPTS`] rebuilds is left alone until it calms down.

use std::collections::BTreeMap;

use super::{CellLoad, forecast::Forecast, hot_keys::MIN_SAMPLED, window::Sample};
use crate::{JoinGraph, Plan, Routes, routes::Footprint};

/// The weight of the newest busy time in the running mean.
const SMOOTHING: f64 = 0.1;
/// A cell that is less busy than this is no problem, whatever the others do.
const MIN_BUSY: f64 = 0.2;
/// A cell is skewed if its rows cost this many times the usual.
const SKEW_RATIO: f64 = 1.75;
/// The usual row is taken to cost at least this many seconds, since idle cells report about zero.
const MIN_ROW_SECONDS: f64 = 50e-9;
/// A value is blamed only if it has this part of its cell's rows.
const MIN_PART: f64 = 0.02;
/// How often a skewed cell may be rebuilt before its values are no longer blamed.
const MAX_ATTEMPTS: u8 = 2;
/// After this many readings under one plan, the running means have settled.
const SETTLED_READINGS: usize = 40;

#[derive(Debug, Default)]
pub(super) struct OutputSkew {
    /// By cell. It starts from zero with each plan, so one busy moment counts for little.
    busy: Vec<f64>,
    cpu: Vec<f64>,
    /// How many readings the means hold.
    readings: usize,
    /// For each cell that has stayed busy, how often it has been rebuilt meanwhile.
    attempts: BTreeMap<usize, u8>,
}

impl OutputSkew {
    pub fn record(&mut self, cells: &[CellLoad]) {
        smooth(&mut self.busy, cells.iter().map(|cell| cell.busy_fraction));
        smooth(&mut self.cpu, cells.iter().map(|cell| cell.cpu_fraction));
        self.readings += 1;
        if self.readings >= SETTLED_READINGS {
            let is_busy = |cell: usize| self.busy.get(cell).is_some_and(|&busy| busy > MIN_BUSY);
            self.attempts.retain(|&cell, _| is_busy(cell));
        }
    }

    /// Starts the means again for a `new` plan, and counts an attempt for each busy cell it rebuilt.
    pub fn change_plan(&mut self, old: &Plan, new: &Plan) {
        let before = std::mem::take(self);
        if old.has_shape_of(new) {
            self.attempts = before.attempts;
            let cells = before.busy.iter().zip(old.disturbed_by(new)).enumerate();
            for (cell, _) in cells.filter(|&(_, (&busy, rebuilt))| rebuilt && busy > MIN_BUSY) {
                let attempts = self.attempts.entry(cell).or_default();
                *attempts = attempts.saturating_add(1);
            }
        }
    }

    /// Raises the weights of the rows to blame for skewed cells. False if there are none.
    pub fn reweigh(
        &self,
        graph: &JoinGraph,
        plan: &Plan,
        forecast: &Forecast,
        sample: &mut Sample,
    ) -> bool {
        let mut excess = self.excess(&forecast.loads);
        for (cell, rows) in excess.iter_mut().enumerate() {
            if self.attempts.get(&cell) >= Some(&MAX_ATTEMPTS) {
                *rows = 0.0;
            }
        }
        if excess.iter().all(|&rows| rows == 0.0) {
            return false;
        }
        let mut factors = BTreeMap::<(usize, u64), f64>::new();
        for (cell, (key, rate)) in suspects(graph, plan, sample, &excess) {
            if rate >= MIN_PART * forecast.loads[cell] {
                let factor = factors.entry(key).or_insert(1.0);
                *factor = factor.max(1.0 + excess[cell] / rate);
            }
        }
        for (&(variable, value), factor) in &factors {
            for (alias, rows) in sample.aliases.iter_mut().enumerate() {
                if let Some(column) = graph.column(alias, variable) {
                    let all = rows.weights.iter_mut().zip(&rows.columns[column]);
                    (all.filter(|&(_, &v)| v == value)).for_each(|(weight, _)| *weight *= factor);
                }
            }
        }
        !factors.is_empty()
    }

    /// By cell, the unexplained work in usual rows a second; zero unless it is skewed.
    fn excess(&self, loads: &[f64]) -> Vec<f64> {
        if self.busy.len() != loads.len() {
            return Vec::new();
        }
        let usual = |times: &[f64]| {
            let cost = |(time, load): (&f64, &f64)| time / load.max(1.0);
            let mut costs: Vec<f64> = times.iter().zip(loads).map(cost).collect();
            costs.sort_by(f64::total_cmp);
            costs[(costs.len() - 1) / 2].max(MIN_ROW_SECONDS)
        };
        let (usual_busy, usual_cpu) = (usual(&self.busy), usual(&self.cpu));
        let excess = |((&busy, &cpu), &load): ((&f64, &f64), &f64)| {
            let rows = (busy / usual_busy).min(cpu / usual_cpu);
            let skewed = busy > MIN_BUSY && rows > SKEW_RATIO * load;
            if skewed { rows - load } else { 0.0 }
        };
        let times = self.busy.iter().zip(&self.cpu);
        times.zip(loads).map(excess).collect()
    }
}

fn smooth(means: &mut Vec<f64>, fractions: impl ExactSizeIterator<Item = f64>) {
    means.resize(fractions.len(), 0.0);
    for (mean, fraction) in means.iter_mut().zip(fractions) {
        if fraction.is_finite() {
            *mean += (fraction.clamp(0.0, 1.0) - *mean) * SMOOTHING;
        }
    }
}

/// For each skewed cell, its most frequent join value that has no split, and its rate there.
fn suspects(
    graph: &JoinGraph,
    plan: &Plan,
    sample: &Sample,
    excess: &[f64],
) -> BTreeMap<usize, ((usize, u64), f64)> {
    let routes = Routes::new(graph, plan);
    let mut footprint = Footprint::default();
    let mut tallies = BTreeMap::<(usize, (usize, u64)), (usize, f64)>::new();
    let joins = plan
        .axes
        .iter()
        .filter(|axis| graph.binders(axis.variable).count() > 1);
    for axis in joins {
        sample.visit(graph, axis.variable, |value, alias, row| {
            if axis.splits.contains_key(&value) {
                return;
            }
            let routes = routes.alias(alias);
            routes.locate(&sample.aliases[alias].columns, row, &mut footprint);
            routes.visit_cells(&footprint, |cell| {
                if excess[cell] > 0.0 {
                    let (count, rate) = tallies.entry((cell, (axis.variable, value))).or_default();
                    *count += 1;
                    *rate += sample.weight(alias, row);
                }
            });
        });
    }
    let mut suspects = BTreeMap::new();
    for ((cell, key), (count, rate)) in tallies {
        if count >= MIN_SAMPLED && suspects.get(&cell).is_none_or(|&(_, most)| rate > most) {
            suspects.insert(cell, (key, rate));
        }
    }
    suspects
}
