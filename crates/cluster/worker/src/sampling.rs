//! Decides when a cell's stored rows are sampled for the coordinators' planners.
//!
//! A sample is sent when the cell's plan or its size has changed. It is also repeated every few
//! seconds, because it may have been lost, or a coordinator may have started since.

use skewproof_control::{Grid, GridId, Version, timing};
use skewproof_hypercube::{StoredCell, StoredRows};
use skewproof_join::Cell;
use tokio::time::Instant;

/// About how many rows all the cells of a plan sample together, within these bounds for each.
const ROWS_FOR_A_PLAN: usize = 32_768;
const MIN_ROWS: usize = 128;
const MAX_ROWS: usize = 1024;
/// Within those bounds, no more than one row in this many is sampled.
const MIN_STEP: usize = 16;
/// A cell is sampled again once its size has changed by one part in this many.
const CHANGE_DIVISOR: u64 = 8;

#[derive(Default)]
pub struct Sampling {
    /// The cell's newest plan that answers reads, or else the one that it is being built for, with its first version and its number of cells.
    plan: Option<(GridId, Version, usize)>,
    /// When the last sample was asked for, under which plan, and the cell's bytes at that time.
    last: Option<(Instant, GridId, u64)>,
    /// How many rows to sample when the cell is next between two tasks.
    wanted: Option<usize>,
    /// The sample that has yet to be sent.
    pub taken: Option<StoredRows>,
    /// Whether any has been.
    pub has_sent: bool,
}

impl Sampling {
    /// Follows a new layout. `grids` are those that contain the cell, oldest first.
    pub fn adopt(&mut self, grids: &[&Grid]) {
        let serving = grids.iter().rfind(|grid| grid.from < Version::MAX);
        self.plan =
            (serving.or(grids.last())).map(|grid| (grid.plan_id, grid.from, grid.cells.len()));
    }

    /// Asks for a sample if one is due. The cell has applied `applied`, and holds this much.
    pub fn review(&mut self, applied: Version, bytes: u64, rows: usize, now: Instant) {
        let Some((plan, from, cells)) = self.plan else {
            return;
        };
        // A cell that is repartitioned in place gains its rows only at the plan's first version.
        let plan = if applied >= from { plan } else { 0 };
        let is_due = match self.last {
            None => bytes >= StoredCell::MIN_BYTES,
            Some((at, last_plan, last_bytes)) => {
                let has_changed = bytes.abs_diff(last_bytes) > last_bytes / CHANGE_DIVISOR;
                plan != last_plan
                    || now >= at + timing::STORED_SAMPLE_INTERVAL
                    || (has_changed && now >= at + timing::MIN_STORED_SAMPLE_SPACING)
            }
        };
        if is_due {
            self.last = Some((now, plan, bytes));
            let wanted = (ROWS_FOR_A_PLAN / cells.max(1)).min(rows / MIN_STEP);
            self.wanted = Some(wanted.clamp(MIN_ROWS, MAX_ROWS));
        }
    }

    /// Takes the sample that has been asked for, if any.
    pub fn take_from(&mut self, cell: &Cell) {
        if let Some(rows) = self.wanted.take() {
            self.taken = Some(cell.sample(rows));
        }
    }
}
