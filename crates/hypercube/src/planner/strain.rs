//! Output skew: a value with few rows but much work, as on both sides of a many-to-many join.
//!
//! It shows only as a cell that is far busier than its input explains. The extra time is blamed on
//! the cell's most frequent join value, whose sampled rows then weigh that much more.
//!
//! A worker that is throttled, or waits for a core, looks busy too, and a move would only slow it
//! further. So its processor time must stand out as well.

use std::collections::BTreeMap;

use super::{CellLoad, forecast::Forecast, lending::MIN_SAMPLED, window::Sample};
use crate::{JoinGraph, Plan, Routes, routes::Footprint};

/// The weight of the newest busy time in the running mean.
const SMOOTHING: f64 = 0.1;
/// A cell that is less busy than this is no problem, whatever the others do.
const MIN_BUSY: f64 = 0.2;
/// A cell is strained if its rows cost this many times the usual.
const STRAINED: f64 = 1.75;
/// The usual row is taken to cost at least this many seconds, since idle cells report about zero.
const MIN_ROW_SECONDS: f64 = 50e-9;
/// A value is blamed only if it has this part of its cell's rows.
const MIN_PART: f64 = 0.02;

#[derive(Debug, Default)]
pub(super) struct Strain {
    /// By cell. It starts from zero with each plan, so one busy moment counts for little.
    busy: Vec<f64>,
    cpu: Vec<f64>,
}

impl Strain {
    pub fn record(&mut self, cells: &[CellLoad]) {
        smooth(&mut self.busy, cells.iter().map(|cell| cell.busy_fraction));
        smooth(&mut self.cpu, cells.iter().map(|cell| cell.cpu_fraction));
    }

    /// Raises the weights of the rows to blame for strained cells. False if there are none.
    pub fn reweigh(
        &self,
        graph: &JoinGraph,
        plan: &Plan,
        forecast: &Forecast,
        sample: &mut Sample,
    ) -> bool {
        let excess = self.excess(&forecast.loads);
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

    /// By cell, the unexplained work in usual rows a second; zero unless it is strained.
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
            let strained = busy > MIN_BUSY && rows > STRAINED * load;
            if strained { rows - load } else { 0.0 }
        };
        self.busy
            .iter()
            .zip(&self.cpu)
            .zip(loads)
            .map(excess)
            .collect()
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

/// For each strained cell, its most frequent join value that has no loan, and its rate there.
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
            if axis.loans.contains_key(&value) {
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
