//! Predicts a plan's load by routing the sample through it.
//!
//! With a few dozen sampled rows in each of a thousand cells, some cell always looks half as busy
//! again as the mean. So a cell's excess counts only as far as chance cannot explain it.

use super::window::Sample;
use crate::{JoinGraph, Plan, Routes, routes::Footprint};

/// The rows a second that cells would receive.
#[derive(Debug)]
pub(super) struct Forecast {
    /// By cell, as sampled.
    pub loads: Vec<f64>,
    pub mean: f64,
    /// The busiest cell's, less what sampling noise explains.
    pub peak: f64,
}

/// A sum of sampled weights, and its variance.
#[derive(Clone, Copy, Default)]
struct Estimate {
    load: f64,
    variance: f64,
}

impl Forecast {
    pub fn new(graph: &JoinGraph, plan: &Plan, sample: &Sample) -> Forecast {
        let routes = Routes::new(graph, plan);
        let mut cells = vec![Estimate::default(); plan.cells()];
        let mut footprint = Footprint::default();
        let mut everywhere = 0.0;
        for (alias, rows) in sample.aliases.iter().enumerate() {
            let routes = routes.alias(alias);
            if routes.copies.len() == cells.len() {
                everywhere += sample.rates[alias];
                continue;
            }
            let mut anchors = vec![Estimate::default(); cells.len()];
            for (row, weight) in rows.weights.iter().enumerate() {
                routes.locate(&rows.columns, row, &mut footprint);
                footprint.visit(|anchor| {
                    anchors[anchor].load += weight;
                    anchors[anchor].variance += weight * weight;
                });
            }
            for (anchor, sum) in anchors.iter().enumerate().filter(|(_, sum)| sum.load > 0.0) {
                for copy in &routes.copies {
                    cells[anchor + copy].load += sum.load;
                    cells[anchor + copy].variance += sum.variance;
                }
            }
        }
        let loads: Vec<f64> = cells.iter().map(|cell| cell.load + everywhere).collect();
        let mean = loads.iter().sum::<f64>() / loads.len() as f64;
        // The largest of n draws lies about sqrt(2 ln n) deviations out; a margin covers small n.
        let chance = 2.0 * (loads.len() as f64).ln() + 2.0;
        let excess = |(load, cell): (&f64, &Estimate)| {
            let above = (load - mean).max(0.0);
            (above * above - chance * cell.variance).max(0.0).sqrt()
        };
        let peak = mean + loads.iter().zip(&cells).map(excess).fold(0.0, f64::max);
        Forecast { loads, mean, peak }
    }

    pub fn imbalance(&self) -> f64 {
        if self.mean > 0.0 {
            self.peak / self.mean
        } else {
            1.0
        }
    }
}

/// The copies of each row that loans add to those that the grid makes.
pub(super) fn copies_by_loans(graph: &JoinGraph, plan: &Plan, sample: &Sample) -> f64 {
    let routes = Routes::new(graph, plan);
    let mut footprint = Footprint::default();
    let mut added = 0.0;
    for (alias, rows) in sample.aliases.iter().enumerate() {
        let routes = routes.alias(alias);
        for (row, weight) in rows.weights.iter().enumerate() {
            routes.locate(&rows.columns, row, &mut footprint);
            added += weight * (routes.fan_out(&footprint) - routes.copies.len()) as f64;
        }
    }
    added / sample.rates.iter().sum::<f64>().max(1.0)
}
