//! Decides how much each cell keeps in memory. The cell itself chooses which rows freeze.
//!
//! The worker's budget is divided so that the largest cells give way: every cell has the same
//! *allowance*, which is what each of those would have if they shared all that the others leave. A cell
//! freezes at the end of its own tasks, at a pace that follows its growth. One that has passed its
//! allowance does not end its task until it is well under, so fast input is slowed and never outruns it.

use std::sync::Arc;

use skewproof_join::{Cell, Shelf};

/// A cell notes which rows are written from this share of its allowance on.
const WATCHED_FROM: f64 = 0.5;
/// A round begins at this share, and aims for the next.
const ROUND_FROM: f64 = 0.8;
const ROUND_TO: f64 = 0.62;
/// A burst may leave a few rows on each of many pages. Once a calm cell holds this many times its
/// allowance, all its rows freeze, so that the pages can be given back. Those in use thaw side by side.
const SWEEP_FROM: f64 = 1.33;
/// That waits for this many tasks. If it does not help, it is tried again at longer and longer intervals.
const TASKS_BEFORE_SWEEP: usize = 16;
/// One part in this many of the allowance holds what has lately been read from segments.
const CACHE_DIVISOR: usize = 8;
/// After a round that froze next to nothing, the next waits until the cell has grown by this share.
const GROWTH_AFTER_FAILURE: f64 = 0.05;
/// A round advances by at least this much in each task, which takes about a millisecond.
const LEAST_EFFORT: usize = 4096;
/// And by one more for this many bytes of growth, which is about twice what keeps up.
const BYTES_AN_EFFORT: usize = 8;

/// How much a worker may hold, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// At this size in memory, a view is suspended or, if none can be, the large ones' input is refused.
    pub memory: Option<u64>,
    /// Rows freeze to keep the cells' memory under this. By default it is three quarters of `memory`.
    pub hot: Option<u64>,
    /// No more rows freeze once the segments are this large.
    pub frozen: Option<u64>,
}

/// What one cell may hold, and where the rest goes.
#[derive(Clone)]
pub struct Allowance {
    pub bytes: usize,
    pub shelf: Arc<dyn Shelf>,
}

impl Limits {
    /// The bytes of each cell's allowance, given the [`hot_bytes`] of all. `None` if none may freeze.
    pub(crate) fn allowance(self, mut sizes: Vec<usize>, frozen_bytes: u64) -> Option<usize> {
        let budget = self.hot.or(self.memory.map(|limit| limit - limit / 4))?;
        let (mut left, mut cells) = (budget as usize, sizes.len().max(1));
        sizes.sort_unstable();
        sizes.pop();
        for size in sizes {
            if size < left / cells {
                (left, cells) = (left - size, cells - 1);
            }
        }
        (self.frozen.is_none_or(|limit| frozen_bytes < limit)).then_some(left / cells)
    }
}

/// The memory that a cell needs for its newest version. The rest is soon given back or used again.
pub fn hot_bytes(cell: &Cell) -> usize {
    let pinned: usize = cell.pins().map(|(_, bytes)| bytes).sum();
    let passing = cell.undo_bytes() + cell.spare_bytes() + cell.frozen_size().unsaved_bytes;
    cell.state_bytes().saturating_sub(pinned + passing)
}

/// Paces one cell's rounds of freezing.
#[derive(Default)]
pub struct Freezer {
    /// Its hot bytes at the end of the last task.
    bytes: usize,
    /// Its frozen rows when the last round began.
    rows_before_round: usize,
    /// No round begins until it is this large, or has ended this many more tasks.
    rests_until: (usize, u32),
    /// How many calm tasks have ended since it began to hold far more than it needs.
    wasteful_tasks: usize,
}

impl Freezer {
    /// Does this task's share of the freezing.
    pub fn end_task(&mut self, cell: &mut Cell, allowance: Option<Allowance>) {
        let Some(Allowance {
            bytes: allowed,
            shelf,
        }) = allowance
        else {
            return cell.freeze(LEAST_EFFORT);
        };
        let bytes = hot_bytes(cell);
        let fullness = bytes as f64 / allowed as f64;
        if fullness >= WATCHED_FROM {
            cell.use_shelf(shelf);
        }
        cell.set_cache_bytes(allowed / CACHE_DIVISOR);
        self.rests_until.1 = self.rests_until.1.saturating_sub(1);
        let has_rested = bytes >= self.rests_until.0 || self.rests_until.1 == 0;
        let sweeps = fullness < 1.0 && !cell.is_freezing() && self.takes_sweep(cell, allowed);
        if sweeps || (fullness >= ROUND_FROM && has_rested && !cell.is_freezing()) {
            self.rows_before_round = cell.frozen_size().rows;
            cell.begin_freezing(if sweeps {
                1.0
            } else {
                1.0 - ROUND_TO / fullness
            });
        }
        let grown = bytes.saturating_sub(std::mem::replace(&mut self.bytes, bytes));
        if !cell.is_freezing() {
            return;
        }
        cell.freeze(match fullness < 1.0 {
            true => LEAST_EFFORT + grown / BYTES_AN_EFFORT,
            false => usize::MAX,
        });
        self.bytes = hot_bytes(cell);
        if !cell.is_freezing() {
            self.end_round(cell);
        }
    }

    fn takes_sweep(&mut self, cell: &Cell, allowed: usize) -> bool {
        let held = cell.state_bytes() - cell.frozen_size().unsaved_bytes;
        let is_calm = cell.undo_bytes() <= allowed / CACHE_DIVISOR && cell.pins().next().is_none();
        if held as f64 <= SWEEP_FROM * allowed as f64 {
            self.wasteful_tasks = 0;
            return false;
        }
        self.wasteful_tasks += usize::from(is_calm);
        is_calm
            && self.wasteful_tasks >= TASKS_BEFORE_SWEEP
            && self.wasteful_tasks.is_power_of_two()
    }

    fn end_round(&mut self, cell: &Cell) {
        /// About what a hot row takes at most, and what looking one over is worth in tasks.
        const ROW_BYTES: usize = 256;
        const BYTES_A_TASK: usize = 256 << 10;
        let frozen = cell.frozen_size();
        tracing::debug!(
            view = cell.program().view().id,
            self.bytes,
            ?frozen,
            "froze"
        );
        let growth = (self.bytes as f64 * GROWTH_AFTER_FAILURE) as usize;
        if frozen.rows.saturating_sub(self.rows_before_round) * ROW_BYTES < growth {
            self.rests_until = (self.bytes + growth, (self.bytes / BYTES_A_TASK) as u32);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_cells_share_what_the_others_leave_until_the_segments_are_too_large() {
        let limits = Limits {
            memory: Some(133),
            hot: None,
            frozen: Some(1000),
        };
        let allowance = |sizes: &[usize]| limits.allowance(sizes.to_vec(), 999);
        assert_eq!(allowance(&[]), Some(100));
        assert_eq!(allowance(&[500, 4, 6]), Some(90));
        assert_eq!(allowance(&[500, 10, 60]), Some(45));
        assert_eq!(limits.allowance(vec![500], 1000), None);
        assert_eq!(Limits::default().allowance(vec![500], 0), None);
    }
}
