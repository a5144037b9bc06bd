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
        let peak = mean + excess(&cells);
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

/// How far the busiest cell lies above the mean, after allowing for sampling noise. A single hot
/// value shows as one cell that chance cannot explain. Many warm values are within the noise in
/// each cell, but they raise the variance across cells.
fn excess(cells: &[Estimate]) -> f64 {
    let count = cells.len() as f64;
    let mean = cells.iter().map(|cell| cell.load).sum::<f64>() / count;
    // The largest of n draws lies a little under sqrt(2 ln n) deviations out.
    let reach = 2.0 * count.ln();
    let (mut highest, mut outlier, mut variance) = (0f64, 0f64, 0.0);
    for cell in cells {
        let deviation = cell.load - mean;
        highest = highest.max(deviation);
        outlier = outlier.max(deviation * deviation.abs() - (reach + 2.0) * cell.variance);
        variance += (deviation * deviation - cell.variance) / count;
    }
    outlier.max(reach * variance).sqrt().min(highest)
}

/// The copies of each row that splits add to those that the grid makes.
pub(super) fn copies_by_splits(graph: &JoinGraph, plan: &Plan, sample: &Sample) -> f64 {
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
