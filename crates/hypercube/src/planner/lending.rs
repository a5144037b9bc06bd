//! Finds the values that overload a cell, and gives each the loan that suits it.
//!
//! Axes are treated one at a time, widest first, each given the loans on the others. A value is
//! hot if it has more than [`HOT`] of a fair load. That bar is low because the long tail matters:
//! a few values of a tenth of a load each are enough to make one cell the busiest.
//!
//! A hot value gets its loan even if the other axes thin it enough for now. The next value to
//! flare up is likely to be a busy one, and if it is spread already, nothing has to move.

use super::{spread::Spread, window::Sample};
use crate::{
    JoinGraph, Plan, Routes,
    hash::{self, Map},
    plan::{Axis, Loan, ordinary},
    shares,
};

/// The part of a fair load above which a value is worth spreading.
pub(super) const HOT: f64 = 0.03;
/// A value sampled fewer times than this may be there by chance.
pub(super) const MIN_SAMPLED: usize = 8;
/// No axis has more loans than this, which keeps a plan to a few kilobytes.
pub(super) const MAX_LOANS: usize = 512;
/// A loan is replaced only for a gain of this part of a fair load, since its rows must move.
const REPLACEMENT_GAIN: f64 = 0.25;

/// Which loans to make or change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Reach {
    All,
    /// Only those that gain [`REPLACEMENT_GAIN`], so that few cells are disturbed.
    Urgent,
}

/// A value that is frequent in the sample.
struct Candidate {
    value: u64,
    rate: f64,
    /// Its sampled rows, by alias.
    rows: Vec<Vec<usize>>,
}

/// Adds the loans that `sample` calls for, and changes those that no longer suit it.
pub(super) fn lend(graph: &JoinGraph, plan: &mut Plan, sample: &Sample, reach: Reach) {
    let fair = shares::even_load(graph, &sample.rates, |variable| plan.share(variable));
    let mut order: Vec<usize> = (0..plan.axes.len()).collect();
    order.sort_by_key(|&index| std::cmp::Reverse(plan.axes[index].share));
    for index in order {
        let cells = plan.cells();
        let mut axis = plan.axes.remove(index);
        let setting = Setting {
            graph,
            sample,
            other_axes: plan,
            other_routes: Routes::new(graph, plan),
            cells,
            fair,
        };
        lend_axis(&setting, &mut axis, reach);
        plan.axes.insert(index, axis);
    }
}

/// All that bears on the loans of one axis.
pub(super) struct Setting<'a> {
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

fn lend_axis(setting: &Setting<'_>, axis: &mut Axis, reach: Reach) {
    // The load that the values handled so far put on each coordinate.
    let mut taken = vec![0.0; axis.share];
    for Candidate { value, rate, rows } in candidates(setting, axis.variable) {
        let held = axis.loans.get(&value);
        if held.is_none() && axis.loans.len() >= MAX_LOANS {
            continue;
        }
        let spread = Spread::new(setting, axis, &rows, held);
        let bar = if held.is_some() || reach == Reach::Urgent {
            REPLACEMENT_GAIN * setting.fair
        } else {
            (HOT * setting.fair).min(spread.present() / 2.0)
        };
        if let Some(factors) = spread.improvement(bar) {
            let mut loan = Loan { start: 0, factors };
            if loan.factors.is_empty() {
                axis.loans.remove(&value);
            } else {
                loan.start = lightest_run(&taken, loan.width(), value);
                axis.loans.insert(value, loan);
            }
        }
        let (start, width) = match axis.loans.get(&value) {
            Some(loan) => (loan.start, loan.width()),
            None => (ordinary(hash::salt(axis.variable), value, axis.share), 1),
        };
        (taken[start..start + width].iter_mut()).for_each(|load| *load += rate / width as f64);
    }
}

/// The values whose whole rate passes the bar, hottest first.
fn candidates(setting: &Setting<'_>, variable: usize) -> Vec<Candidate> {
    let Setting { graph, sample, .. } = setting;
    let mut counts = Map::<u64, (usize, f64)>::default();
    sample.visit(graph, variable, |value, alias, row| {
        let (count, rate) = counts.entry(value).or_default();
        *count += 1;
        *rate += sample.weight(alias, row);
    });
    let mut found: Vec<Candidate> = (counts.into_iter())
        .filter(|&(_, (count, rate))| count >= MIN_SAMPLED && rate > HOT * setting.fair)
        .map(|(value, (_, rate))| Candidate {
            value,
            rate,
            rows: vec![Vec::new(); graph.aliases.len()],
        })
        .collect();
    found.sort_by(|a, b| b.rate.total_cmp(&a.rate).then(a.value.cmp(&b.value)));
    found.truncate(MAX_LOANS);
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
