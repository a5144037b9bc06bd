//! How long a gain must have lasted before it is worth a change of plan, which is called a *move*.
//!
//! A rebuilt cell joins each of its stored rows again, so the cost of a move is counted in rows, as
//! its gain is. The measured time for a row then separates two kinds of move. A *quick* move fits
//! in the workers' idle time, so it is made on little evidence. A *slow* move delays every version
//! while it lasts, and the skew may be gone before it ends. It is made only when the plan in force
//! has already wasted nearly as much work as the move would take, as in the ski-rental problem.
//!
//! A [relief](super::relief) rebuilds only overloaded cells, in the background. The price of an
//! urgent one stops growing at [`SMALL_CELL_ROWS`], so that no amount of state keeps a hot key
//! waiting. Rows that are costly to join can still make it slow. One that gains little has its real
//! price, since warm values come and go, and workers without spare time pay for each in staleness.
//! So has any that rebuilds a cell with frozen rows, which could take longer than the key stays hot.
//! If that is slow, it is not made at all while every cell keeps up with ease.

use super::CellLoad;

/// Even with no state, a move costs about this many seconds of a cell's input.
const FIXED_SECONDS: f64 = 0.25;
/// A gain is expected to last this many times as long as it has so far.
const HORIZON: f64 = 10.0;
/// A move is slow if some cell would take longer than this to rebuild.
const SLOW_SECONDS: f64 = 1.0;
/// For a slow move, a gain is assumed to last at most this much longer than it already has.
const SLOW_HORIZON_SECONDS: f64 = 5.0;
/// The factor on a slow move's cost, because old and new cells both process the input while it
/// lasts.
const SLOW_COST: f64 = 2.0;
/// A reshape sends nearly all state over the network; other moves mostly copy it in place.
const RESHAPE_COST: f64 = 4.0;
/// A reshape is quick only up to this many rows in a cell, since the cells may share cores and links.
const QUICK_RESHAPE_ROWS: f64 = 450_000.0;
/// A quick reshape waits at most this long, which is until the next study.
const QUICK_RESHAPE_WAIT_SECONDS: f64 = 1.5;
/// All of a view's cells can be rebuilt at once, without readers noticing, up to this many rows each.
const SMALL_CELL_ROWS: u64 = 50_000;
/// A cell that is busy for less than this part of the time keeps up with ease.
const AT_EASE: f64 = 0.7;

/// What a move would cost.
#[derive(Debug)]
pub(super) struct MoveCost {
    /// The rows that the fullest rebuilt cell would insert again.
    rows: f64,
    /// The longest that a rebuilt cell would take over its rows.
    seconds: f64,
    factor: f64,
    /// Whether it counts any frozen rows, and whether every cell keeps up with ease.
    pub has_frozen_rows: bool,
    is_at_ease: bool,
}

/// Whether rebuilding all of `cells` would be a quick move.
pub(super) fn is_quick(cells: &[CellLoad]) -> bool {
    (cells.iter()).all(|cell| rebuild_seconds(cell) <= SLOW_SECONDS)
}

/// Whether that would still be so if they doubled first.
pub(super) fn stays_quick(cells: &[CellLoad]) -> bool {
    (cells.iter()).all(|cell| 2.0 * rebuild_seconds(cell) <= SLOW_SECONDS)
}

/// Whether `cells` hold too much to rebuild them all for the sake of a few values.
pub(super) fn is_large(cells: &[CellLoad]) -> bool {
    cells.iter().any(|cell| cell.stored_rows > SMALL_CELL_ROWS)
}

/// The seconds for which another shape must have been better for `cells`, if it would give the
/// busiest `better` rows a second and not `present`. A view that grows may never repay a reshape,
/// whose cost then grows as fast as its gain adds up. So while it is quick, it is made soon.
pub(super) fn seconds_before_reshaping(cells: &[CellLoad], present: f64, better: f64) -> f64 {
    let cost = MoveCost {
        factor: RESHAPE_COST,
        ..MoveCost::new(cells, &vec![true; cells.len()])
    };
    let repaid = cost.wait_seconds(present, better);
    match cost.seconds <= SLOW_SECONDS && cost.rows <= QUICK_RESHAPE_ROWS {
        true => repaid.min(QUICK_RESHAPE_WAIT_SECONDS),
        false => repaid,
    }
}

fn rebuild_seconds(cell: &CellLoad) -> f64 {
    cell.stored_rows as f64 * cell.row_seconds
}

impl MoveCost {
    /// The price of an urgent relief that rebuilds the `disturbed` ones of `cells`.
    pub fn of_urgent_relief(cells: &[CellLoad], disturbed: &[bool]) -> MoveCost {
        let capped = |cell: &CellLoad| CellLoad {
            stored_rows: match cell.has_frozen_rows {
                true => cell.stored_rows,
                false => cell.stored_rows.min(SMALL_CELL_ROWS),
            },
            ..*cell
        };
        MoveCost::new(&Vec::from_iter(cells.iter().map(capped)), disturbed)
    }

    /// `disturbed` says which of `cells` would be rebuilt.
    pub fn new(cells: &[CellLoad], disturbed: &[bool]) -> MoveCost {
        let rebuilt = (cells.iter().zip(disturbed)).filter_map(|(cell, &is)| is.then_some(cell));
        let rows = rebuilt.clone().map(|cell| cell.stored_rows).max();
        MoveCost {
            rows: rows.unwrap_or(0) as f64,
            has_frozen_rows: rebuilt.clone().any(|cell| cell.has_frozen_rows),
            is_at_ease: cells.iter().all(|cell| cell.busy_fraction < AT_EASE),
            seconds: rebuilt.map(rebuild_seconds).fold(0.0, f64::max),
            factor: 1.0,
        }
    }

    /// The seconds to wait, if the busiest cell would get `better` rows a second and not `present`.
    pub fn wait_seconds(&self, present: f64, better: f64) -> f64 {
        if self.has_frozen_rows && self.is_at_ease && self.seconds > SLOW_SECONDS {
            return f64::INFINITY;
        }
        let repaying = |rows: f64| self.factor * rows / (present - better);
        let for_state = if self.seconds > SLOW_SECONDS {
            // A backlog is routed in bursts, which makes the sampled rates higher than a cell can
            // process. Whatever the rates say, a move cannot save a cell more than a second of work
            // in each second.
            let by_time = self.factor * self.seconds * present / (present - better);
            let payback = repaying(self.rows).max(by_time) * SLOW_COST;
            (payback / HORIZON).max(payback - SLOW_HORIZON_SECONDS)
        } else {
            repaying(self.rows) / HORIZON
        };
        for_state + repaying(better * FIXED_SECONDS)
    }
}
