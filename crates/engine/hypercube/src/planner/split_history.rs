//! Remembers how hot each split value has been, and decides which splits the next plan keeps.
//!
//! A cold value has no new rows to copy, so its split costs almost nothing, while removing the
//! split means moving state. A value that cools therefore never causes a change of plan. Its split
//! is only dropped from a later change that rebuilds most cells anyway, and even then it stays if
//! the value's stored rows would crowd one cell.

use std::collections::BTreeMap;

use super::{
    HeavyHitter,
    hot_keys::{HOT, MAX_SPLITS},
    window::{Sample, TrafficWindow},
};
use crate::{
    JoinGraph, Plan,
    hash::Map,
    plan::{Axis, HotKeySplit},
    shares,
};

/// Shown for a value that no report has named. Its fingerprint would give away the cluster's seed.
const UNLABELLED: &str = "(unknown)";
/// A value is warm above this fraction of a fair load, which is half of what it takes to get a
/// split.
const WARM: f64 = HOT / 2.0;
/// A value is listed as a heavy hitter for this long after it was last warm.
const LISTED_MS: u64 = 5000;
/// A split is kept for this long after its value was last warm.
const KEPT_MS: u64 = 60_000;
/// At most this many splits are carried over on an axis, to leave room for new ones.
const MAX_CARRIED: usize = MAX_SPLITS * 3 / 4;

#[derive(Debug, Default)]
pub(super) struct SplitHistory {
    /// By variable and fingerprint.
    values: BTreeMap<(usize, u64), Value>,
    now_ms: u64,
    /// The rows that a cell with a fair load has received.
    fair_rows: f64,
}

#[derive(Debug)]
struct Value {
    label: Option<String>,
    rate: f64,
    warm_at_ms: u64,
    /// The rows that it has had since its split began.
    rows: f64,
}

impl SplitHistory {
    /// Updates the values that the plan in force splits, and forgets all others. A split that this
    /// planner has not seen before counts as warm.
    pub fn track(&mut self, now_ms: u64, graph: &JoinGraph, plan: &Plan, sample: &Sample) {
        let seconds = now_ms.saturating_sub(self.now_ms).min(LISTED_MS) as f64 / 1000.0;
        let fair = shares::even_load(graph, &sample.rates, |variable| plan.share(variable));
        self.now_ms = now_ms;
        self.fair_rows += fair * seconds;
        let mut before = std::mem::take(&mut self.values);
        for (key, rate) in split_rates(graph, plan, sample) {
            let mut value = before.remove(&key).unwrap_or(Value::new(now_ms, rate));
            value.rate = rate;
            value.rows += rate * seconds;
            if rate > WARM * fair {
                value.warm_at_ms = now_ms;
            }
            self.values.insert(key, value);
        }
    }

    /// Starts to track the values that a proposed plan splits.
    pub fn adopt(&mut self, graph: &JoinGraph, plan: &Plan, sample: &Sample) {
        for (key, rate) in split_rates(graph, plan, sample) {
            (self.values.entry(key)).or_insert(Value::new(self.now_ms, rate));
        }
    }

    /// Finds out how to print the values that have no label yet.
    pub fn label(&mut self, window: &TrafficWindow) {
        for (&(variable, fingerprint), value) in &mut self.values {
            if value.label.is_none() && value.rate > 0.0 {
                value.label = window.label(variable, fingerprint).cloned();
            }
        }
    }

    /// Copies the splits worth keeping from `old` to `grid`, scaled to its shares.
    pub fn carry_over(&self, old: &Plan, grid: &mut Plan) {
        for axis in &mut grid.axes {
            let Some(from) = old.axis(axis.variable) else {
                continue;
            };
            let mut kept: Vec<(&Value, u64, &HotKeySplit)> = (from.splits.iter())
                .filter_map(|(&v, split)| Some((self.values.get(&(axis.variable, v))?, v, split)))
                .filter(|(value, ..)| {
                    self.warm_within(value, KEPT_MS) || value.rows > self.fair_rows
                })
                .collect();
            let worth = |value: &Value| value.rows + value.rate * KEPT_MS as f64 / 1000.0;
            kept.sort_by(|a, b| worth(b.0).total_cmp(&worth(a.0)));
            for (_, value, split) in kept.into_iter().take(MAX_CARRIED) {
                axis.splits.insert(value, scaled(split, from, axis.share));
            }
        }
    }

    pub fn heavy_hitters(&self, graph: &JoinGraph, plan: &Plan) -> Vec<HeavyHitter> {
        let mut hitters = Vec::new();
        for axis in &plan.axes {
            hitters.extend(axis.splits.keys().filter_map(|&fingerprint| {
                let key = (axis.variable, fingerprint);
                let value = self.values.get(&key)?;
                self.warm_within(value, LISTED_MS).then(|| HeavyHitter {
                    variable: graph.name(axis.variable).to_owned(),
                    value: (value.label.clone()).unwrap_or_else(|| UNLABELLED.into()),
                    records_per_second: value.rate,
                    cells: plan.span(&[key]),
                    key,
                })
            }));
        }
        hitters.sort_by(|a, b| b.records_per_second.total_cmp(&a.records_per_second));
        hitters
    }

    fn warm_within(&self, value: &Value, span_ms: u64) -> bool {
        self.now_ms.saturating_sub(value.warm_at_ms) <= span_ms
    }
}

impl Value {
    fn new(now_ms: u64, rate: f64) -> Value {
        Value {
            label: None,
            rate,
            warm_at_ms: now_ms,
            rows: 0.0,
        }
    }
}

/// The sampled rate of each value that `plan` splits, by variable and fingerprint.
pub(super) fn split_rates(
    graph: &JoinGraph,
    plan: &Plan,
    sample: &Sample,
) -> Vec<((usize, u64), f64)> {
    let mut all = Vec::new();
    for axis in plan.axes.iter().filter(|axis| !axis.splits.is_empty()) {
        let mut rates: Map<u64, f64> = axis.splits.keys().map(|&value| (value, 0.0)).collect();
        sample.visit(graph, axis.variable, |value, alias, row| {
            if let Some(rate) = rates.get_mut(&value) {
                *rate += sample.weight(alias, row);
            }
        });
        all.extend((rates.into_iter()).map(|(value, rate)| ((axis.variable, value), rate)));
    }
    all
}

/// The same split on an axis of `share` coordinates, covering about the same part of it.
fn scaled(split: &HotKeySplit, from: &Axis, share: usize) -> HotKeySplit {
    let mut split = split.clone();
    if share != from.share {
        let mut room = (split.width() * share / from.share).max(1);
        let growth = (share as f64 / from.share as f64).powf(1.0 / split.digits.len() as f64);
        if let Some((last, rest)) = split.digits.split_last_mut() {
            for digit in rest {
                digit.ways = ((digit.ways as f64 * growth).round() as usize).clamp(1, room);
                room /= digit.ways;
            }
            last.ways = room;
        }
        split.start = (split.start * share / from.share).min(share - split.width());
    }
    split
}
