//! Relieves the busiest cells of a large view, and rebuilds no other cell.
//!
//! Adding a split disturbs only the cells that held the value, but changing or ending one disturbs
//! every cell that it covers, which is usually all of them. A plan fitted afresh nearly always ends
//! some split, so moving to it rebuilds the whole view and holds back every version for seconds.
//!
//! **Invariant:** a relief has the shape and all the splits of the plan in force. It only adds
//! splits, and only for values that live in an overloaded cell.

use super::{
    forecast::Forecast,
    hot_keys::{self, MAX_SPLITS, MAX_SPLITS_WITH_ADDITIONS, SplitScope},
    split_history::split_rates,
    window::Sample,
};
use crate::{CellIndex, JoinGraph, Plan};

/// A plan whose predicted imbalance is below this needs no relief.
const TOLERATED_IMBALANCE: f64 = 1.15;
/// A cell is overloaded if its load exceeds the mean by this part of the mean...
const MIN_EXCESS: f64 = 0.12;
/// ...and by this part of the busiest cell's excess, so that a hot key's move stays small.
const MIN_PART_OF_WORST_EXCESS: f64 = 0.25;
/// A value is worth a split if it gives each of its cells this part of the mean load.
const WARM: f64 = 0.05;
/// A value that gives each of its cells this part of the mean load is never left for a later move.
const HOT: f64 = 0.5;
/// Values that are only warm may bring the rebuilt cells up to this part of all cells.
const MAX_REBUILT_PART: f64 = 0.1;
/// Values that are only warm get no split once a plan has this many, which leaves room for hot ones.
const MAX_SPLITS_FOR_WARM: usize = MAX_SPLITS_WITH_ADDITIONS - MAX_SPLITS;

/// A value that has no split, and would gain from one.
struct Candidate {
    variable: usize,
    value: u64,
    /// The cells that hold it now.
    home: Vec<CellIndex>,
    /// The rows a second that it gives to each of them.
    load: f64,
    /// The whole load of the busiest of them.
    busiest: f64,
}

/// `plan` with splits for the values that overload its busiest cells, if it has any such values.
/// `present` is the forecast for `plan` on `sample`.
pub(super) fn relieve(
    graph: &JoinGraph,
    plan: &Plan,
    sample: &Sample,
    present: &Forecast,
    is_barred: impl Fn((usize, u64)) -> bool,
) -> Option<Plan> {
    if present.imbalance() < TOLERATED_IMBALANCE {
        return None;
    }
    let mut relief = plan.clone();
    hot_keys::split_hot_keys(graph, &mut relief, sample, SplitScope::Additions);
    let mut candidates = added_values(graph, plan, &relief, sample, present);
    candidates.sort_by(|a, b| (b.busiest.total_cmp(&a.busiest)).then(b.load.total_cmp(&a.load)));

    let mean = present.mean;
    let overload = mean + (MIN_EXCESS * mean).max(MIN_PART_OF_WORST_EXCESS * (present.peak - mean));
    let budget = (MAX_REBUILT_PART * plan.cells() as f64) as usize;
    let has_room = plan.hot_values() < MAX_SPLITS_FOR_WARM;
    let (mut is_rebuilt, mut rebuilt) = (vec![false; plan.cells()], 0);
    for candidate in candidates {
        let more = candidate.home.iter().filter(|&&c| !is_rebuilt[c]).count();
        let is_needed = candidate.busiest > overload
            && candidate.load >= WARM * mean
            && !is_barred((candidate.variable, candidate.value));
        let is_affordable = has_room && (rebuilt == 0 || more == 0 || rebuilt + more <= budget);
        if is_needed && (is_affordable || candidate.load >= HOT * mean) {
            candidate.home.iter().for_each(|&c| is_rebuilt[c] = true);
            rebuilt += more;
        } else if let Some(axis) =
            (relief.axes.iter_mut()).find(|axis| axis.variable == candidate.variable)
        {
            axis.splits.remove(&candidate.value);
        }
    }
    debug_assert_eq!(plan.disturbed_by(&relief), is_rebuilt);
    (rebuilt > 0).then_some(relief)
}

/// The values that `next` splits and `plan` does not.
fn added_values(
    graph: &JoinGraph,
    plan: &Plan,
    next: &Plan,
    sample: &Sample,
    present: &Forecast,
) -> Vec<Candidate> {
    let mut rates = split_rates(graph, next, sample);
    rates.retain(|((variable, value), _)| {
        (plan.axis(*variable)).is_some_and(|axis| !axis.splits.contains_key(value))
    });
    let candidate = |((variable, value), rate): ((usize, u64), f64)| {
        let home = plan.cells_meeting(&[(variable, value)]);
        Candidate {
            variable,
            value,
            load: rate / home.len() as f64,
            busiest: home.iter().map(|&c| present.loads[c]).fold(0.0, f64::max),
            home,
        }
    };
    rates.into_iter().map(candidate).collect()
}
