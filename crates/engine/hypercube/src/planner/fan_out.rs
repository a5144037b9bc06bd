//! Sees in a sample that some rows will each change many groups, before any cell is busy.
//!
//! Take a view that groups by machine and job, and joins a task's readings to every machine that
//! the task has been placed on. If a job's tasks keep moving, then its placements agree on the task
//! far more often than on the task and the machine. The ratio of those two counts of pairs estimates
//! how many groups one of its readings changes, which is its *fan-out*. That work is done wherever
//! the placements are stored, so it is added to their weights. The job then looks hot, and a split
//! by machine looks best, since a split by task would leave each task's groups in one cell.
//!
//! In general, one alias's rows fan out over another's when the two share a variable that the view
//! sums away, and the other has group keys that the first lacks. An alias that shares only group
//! keys is multiplied in on reading, and so costs nothing however many groups it touches.

use super::{spread::pairs, window::Sample};
use crate::{
    JoinGraph,
    hash::{self, Map},
};

/// A smaller estimate may be chance, and its rows cost little anyway.
const MIN_FAN_OUT: f64 = 4.0;
/// A row is taken to cost no more than this many others, because a cell applies the changes to a
/// key that fans out far only on reading.
const MAX_FAN_OUT: f64 = 32.0;
/// Added to both counts of pairs, so that a few chance collisions make no large ratio.
const PRIOR_PAIRS: f64 = 2.0;

/// A sampled row of the alias that is fanned out over, as hashes of some of its values.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Target {
    /// The group keys that it joins on, such as the job. One estimate is made for each pool.
    pool: u64,
    /// All the values that it joins on.
    key: u64,
    /// Its other group keys.
    group: u64,
    row: usize,
}

/// Adds to the weights in `sample` the work that fan-out will cause. False if there is none.
pub(super) fn reweigh(graph: &JoinGraph, sample: &mut Sample) -> bool {
    let mut added = Vec::new();
    for target in 0..graph.aliases.len() {
        for source in 0..graph.aliases.len() {
            let work = work_by_row(graph, sample, source, target);
            added.extend(work.into_iter().map(|(row, work)| (target, row, work)));
        }
    }
    for &(alias, row, work) in &added {
        sample.aliases[alias].weights[row] += work;
    }
    !added.is_empty()
}

/// The rows of `target` that those of `source` fan out over, each with its part of that work, in rows
/// a second.
fn work_by_row(
    graph: &JoinGraph,
    sample: &Sample,
    source: usize,
    target: usize,
) -> Vec<(usize, f64)> {
    let (shared, mut opened): (Vec<usize>, Vec<usize>) =
        (graph.aliases[target].iter()).partition(|&&v| graph.column(source, v).is_some());
    opened.retain(|&variable| graph.is_grouped(variable));
    let pooled = Vec::from_iter(shared.iter().copied().filter(|&v| graph.is_grouped(v)));
    if opened.is_empty() || pooled == shared {
        return Vec::new();
    }
    let pooled = if pooled.is_empty() { &shared } else { &pooled };
    let hash_of = |alias: usize, row: usize, variables: &[usize]| {
        let columns = variables.iter().filter_map(|&v| graph.column(alias, v));
        let values = columns.map(|column| sample.aliases[alias].columns[column][row]);
        values.fold(0, hash::mix)
    };
    let rows = |alias: usize| 0..sample.aliases[alias].weights.len();
    let mut targets = Vec::from_iter(rows(target).map(|row| Target {
        pool: hash_of(target, row, pooled),
        key: hash_of(target, row, &shared),
        group: hash_of(target, row, &opened),
        row,
    }));
    targets.sort_unstable();

    // The keys that lead to several groups, in pools that fan out, each with the fan-out and its rows.
    let mut fanning = Map::<u64, (f64, &[Target])>::default();
    for pool in targets.chunk_by(|a, b| a.pool == b.pool) {
        let agreeing = |is_alike: fn(&Target, &Target) -> bool| {
            let equal = pool.chunk_by(is_alike).map(|run| pairs(run.len()));
            equal.sum::<usize>() as f64 + PRIOR_PAIRS
        };
        let fan_out =
            agreeing(|a, b| a.key == b.key) / agreeing(|a, b| (a.key, a.group) == (b.key, b.group));
        if fan_out >= MIN_FAN_OUT {
            let runs = pool.chunk_by(|a, b| a.key == b.key);
            let runs = runs.filter(|run| run[0].group != run[run.len() - 1].group);
            fanning.extend(runs.map(|run| (run[0].key, (fan_out.min(MAX_FAN_OUT), run))));
        }
    }
    let mut rates = Map::<u64, f64>::default();
    for row in rows(source).filter(|_| !fanning.is_empty()) {
        let key = hash_of(source, row, &shared);
        if fanning.contains_key(&key) {
            *rates.entry(key).or_default() += sample.weight(source, row);
        }
    }
    let shares = |(key, rate): (u64, f64)| {
        let (fan_out, run) = fanning[&key];
        (run.iter()).map(move |it| (it.row, rate * fan_out / run.len() as f64))
    };
    rates.into_iter().flat_map(shares).collect()
}
