//! Finds the values that overload a cell, and gives each a suitable hot-key split.
//!
//! The *fair load* is what each cell would receive if no value were hot. A value is hot if its rate
//! is more than [`HOT`] times that. The limit is low because the long tail matters: a few values of
//! a tenth of a fair load each can land in one cell and make it the busiest. Axes are treated one
//! at a time, widest first, and each takes the splits on the others as given.
//!
//! A hot value is split even if the other axes spread it well enough for now. The next value to
//! surge is likely to be a busy one already, and if it has a split then no state has to move.

use super::{spread::Spread, window::Sample};
use crate::{
    JoinGraph, Plan, Routes,
    hash::{self, Map},
    plan::{Axis, HotKeySplit, ordinary},
    shares,
};

/// The part of a fair load above which a value is worth spreading.
pub(super) const HOT: f64 = 0.03;
/// A value sampled fewer times than this may be there by chance.
pub(super) const MIN_SAMPLED: usize = 8;
/// A plan that is fitted afresh has at most this many splits on an axis, so it is a few kilobytes.
pub(super) const MAX_SPLITS: usize = 512;
/// Additions may bring an axis to this many, because making room would rebuild every cell.
pub(super) const MAX_SPLITS_WITH_ADDITIONS: usize = 8 * MAX_SPLITS;
/// A split is replaced only for a gain of this part of a fair load, since its rows must move.
const REPLACEMENT_GAIN: f64 = 0.25;

/// Which splits to make or change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SplitScope {
    All,
    /// Only those that gain [`REPLACEMENT_GAIN`], so that few cells are disturbed.
    Urgent,
    /// Only new ones. Every existing split stays as it is.
    Additions,
}

/// A value that is frequent in the sample.
struct Candidate {
    value: u64,
    rate: f64,
    /// Its sampled rows, by alias.
    rows: Vec<Vec<usize>>,
}

/// Adds the splits that `sample` calls for, and changes those that no longer suit it.
pub(super) fn split_hot_keys(
    graph: &JoinGraph,
    plan: &mut Plan,
    sample: &Sample,
    scope: SplitScope,
) {
    let fair = shares::even_load(graph, &sample.rates, |variable| plan.share(variable));
    let mut order: Vec<usize> = (0..plan.axes.len()).collect();
    order.sort_by_key(|&index| std::cmp::Reverse(plan.axes[index].share));
    for index in order {
        let cells = plan.cells();
        let mut axis = plan.axes.remove(index);
        let context = AxisContext {
            graph,
            sample,
            other_axes: plan,
            other_routes: Routes::new(graph, plan),
            cells,
            fair,
        };
        split_axis(&context, &mut axis, scope);
        plan.axes.insert(index, axis);
    }
}

/// Everything that the choice of splits on one axis depends on.
pub(super) struct AxisContext<'a> {
    pub graph: &'a JoinGraph,
    pub sample: &'a Sample,
    /// The plan without this axis.
    pub other_axes: &'a Plan,
    pub other_routes: Routes,
    /// The cells of the whole plan.
    pub cells: usize,
    /// What a cell would receive if no value were hot, in rows a second.
    pub fair: f64,
}

fn split_axis(context: &AxisContext<'_>, axis: &mut Axis, scope: SplitScope) {
    // The load that the values handled so far put on each coordinate.
    let mut taken = vec![0.0; axis.share];
    for Candidate { value, rate, rows } in candidates(context, axis.variable) {
        let held = axis.splits.get(&value);
        let may_change = match scope {
            SplitScope::Additions => {
                held.is_none() && axis.splits.len() < MAX_SPLITS_WITH_ADDITIONS
            }
            SplitScope::All | SplitScope::Urgent => {
                held.is_some() || axis.splits.len() < MAX_SPLITS
            }
        };
        if !may_change {
            continue;
        }
        let spread = Spread::new(context, axis, &rows, held);
        let bar = if held.is_some() || scope == SplitScope::Urgent {
            REPLACEMENT_GAIN * context.fair
        } else {
            (HOT * context.fair).min(spread.present() / 2.0)
        };
        if let Some(digits) = spread.improvement(bar) {
            let mut split = HotKeySplit { start: 0, digits };
            if split.digits.is_empty() {
                axis.splits.remove(&value);
            } else {
                split.start = lightest_run(&taken, split.width(), value);
                axis.splits.insert(value, split);
            }
        }
        let (start, width) = match axis.splits.get(&value) {
            Some(split) => (split.start, split.width()),
            None => (ordinary(hash::salt(axis.variable), value, axis.share), 1),
        };
        (taken[start..start + width].iter_mut()).for_each(|load| *load += rate / width as f64);
    }
}

/// The values that are hot by their total rate, hottest first.
fn candidates(context: &AxisContext<'_>, variable: usize) -> Vec<Candidate> {
    let AxisContext { graph, sample, .. } = context;
    let mut counts = Map::<u64, (usize, f64)>::default();
    sample.visit(graph, variable, |value, alias, row| {
        let (count, rate) = counts.entry(value).or_default();
        *count += 1;
        *rate += sample.weight(alias, row);
    });
    let mut found: Vec<Candidate> = (counts.into_iter())
        .filter(|&(_, (count, rate))| count >= MIN_SAMPLED && rate > HOT * context.fair)
        .map(|(value, (_, rate))| Candidate {
            value,
            rate,
            rows: vec![Vec::new(); graph.aliases.len()],
        })
        .collect();
    found.sort_by(|a, b| b.rate.total_cmp(&a.rate).then(a.value.cmp(&b.value)));
    found.truncate(MAX_SPLITS);
    let places: Map<u64, usize> = found.iter().map(|c| c.value).zip(0..).collect();
    sample.visit(graph, variable, |value, alias, row| {
        if let Some(&place) = places.get(&value) {
            found[place].rows[alias].push(row);
        }
    });
    found
}

/// The start of the least loaded `width` coordinates in a row. Ties go by the value's hash.
fn lightest_run(taken: &[f64], width: usize, value: u64) -> usize {
    let starts = taken.len() - width + 1;
    let mut before = vec![0.0];
    for load in taken {
        before.push(before[before.len() - 1] + load);
    }
    // Whole rows a second, so that rounding does not break ties.
    let load = |start: &usize| (before[start + width] - before[*start]).round() as u64;
    let first = hash::bucket(hash::mix(1, value), starts);
    (first..starts)
        .chain(0..first)
        .min_by_key(load)
        .unwrap_or(0)
}
