//! How long a gain must have lasted before it is worth a move.
//!
//! A rebuilt cell joins each of its stored rows again, so a move is priced in rows, as its gain is.
//! The measured cost of a row then tells two kinds of move apart. A *quick* one is lost in the
//! workers' idle time, and is made on little evidence. A *slow* one holds back every version while
//! it lasts, and may well outlast the skew that it was to cure. It is made only when the plan in
//! force has already wasted nearly as much.

use super::CellLoad;

/// Even with no state, a move costs about this many seconds of a cell's input.
const FIXED_SECONDS: f64 = 0.25;
/// A gain is expected to last this many times as long as it has so far.
const HORIZON: f64 = 10.0;
/// A move is slow if some cell would take longer than this to rebuild.
const SLOW_SECONDS: f64 = 1.0;
/// A slow move counts on a gain for no longer than this beyond what has been seen of it.
const SLOW_HORIZON_SECONDS: f64 = 5.0;
/// During a slow move, old and new cells both take the input for about as much work again.
const SLOW_COST: f64 = 2.0;
/// A reshape sends nearly all state over the network; other moves mostly copy it in place.
const RESHAPE_COST: f64 = 4.0;
/// A view is young while its cells store less than this many seconds of their input.
const YOUNG_SECONDS: f64 = 1.5;

/// What a move would cost.
#[derive(Debug)]
pub(super) struct Price {
    /// The rows that the fullest rebuilt cell would insert again.
    rows: f64,
    /// The longest that a rebuilt cell would take over its rows.
    seconds: f64,
    factor: f64,
}

/// Whether a view has so little state that any move is cheap. Its cells get `rate` rows a second.
pub(super) fn is_young(cells: &[CellLoad], rate: f64) -> bool {
    let stored: f64 = cells.iter().map(|cell| cell.stored_rows as f64).sum();
    let seconds: f64 = cells.iter().map(rebuild_seconds).sum();
    let count = cells.len() as f64;
    stored < rate * YOUNG_SECONDS * count && seconds <= SLOW_SECONDS * count
}

fn rebuild_seconds(cell: &CellLoad) -> f64 {
    cell.stored_rows as f64 * cell.row_seconds
}

impl Price {
    /// `disturbed` says which of `cells` would be rebuilt.
    pub fn new(cells: &[CellLoad], disturbed: &[bool], reshapes: bool) -> Price {
        let rebuilt = (cells.iter().zip(disturbed)).filter_map(|(cell, &is)| is.then_some(cell));
        let rows = rebuilt.clone().map(|cell| cell.stored_rows).max();
        Price {
            rows: rows.unwrap_or(0) as f64,
            seconds: rebuilt.map(rebuild_seconds).fold(0.0, f64::max),
            factor: if reshapes { RESHAPE_COST } else { 1.0 },
        }
    }

    /// The seconds to wait, if the busiest cell would get `better` rows a second and not `present`.
    pub fn wait_seconds(&self, present: f64, better: f64) -> f64 {
        let repaying = |rows: f64| self.factor * rows / (present - better);
        let for_state = if self.seconds > SLOW_SECONDS {
            // A backlog is routed in bursts, faster than a cell can take it. However high the rates
            // look, a cell can be spared no more than a second of work in each second.
            let by_time = self.factor * self.seconds * present / (present - better);
            let payback = repaying(self.rows).max(by_time) * SLOW_COST;
            (payback / HORIZON).max(payback - SLOW_HORIZON_SECONDS)
        } else {
            repaying(self.rows) / HORIZON
        };
        for_state + repaying(better * FIXED_SECONDS)
    }
}
