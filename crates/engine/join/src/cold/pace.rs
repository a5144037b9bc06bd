//! Decides when a cell freezes rows, and how many, so that it stays within an allowance.
//!
//! A cell freezes at the end of its own tasks, at a pace that follows its growth, so a round fills most of the time
//! until the next. Readers see each frozen result move, so a round that hurried would delay them as much as the
//! versions. The pace rises only as the cell gets fuller. One that is well past its allowance does not end its task
//! until it is under, so fast input is slowed and never outruns it. What
//! cannot freeze, such as most of the side factors and the segments' own fences, is taken off the allowance first.

use std::sync::Arc;

use super::layout::can_freeze;
use super::{FrozenSize, Shelf, ThawLimit};
use crate::Cell;
use crate::storage::Factor;

/// Rows that can freeze get at least one part in this many of the allowance.
const LEAST_ROOM_DIVISOR: usize = 4;
/// A cell is taken to run well on one part in this many of those rows, or on this many bytes of them.
const WORKING_DIVISOR: usize = 4;
const WORKING_BYTES: usize = 1 << 20;
/// A cell notes which rows are written from this share of its allowance on.
const WATCHED_FROM: f64 = 0.5;
/// A round begins at this share, and aims for the next.
const ROUND_FROM: f64 = 0.85;
const ROUND_TO: f64 = 0.55;
/// A burst may leave a few rows on each of many pages. Once a calm cell holds this many times its
/// allowance, all its rows freeze, so that the pages can be given back. Those in use thaw side by side.
const SWEEP_FROM: f64 = 1.33;
/// That waits for this many tasks. If it does not help, it is tried again at longer and longer intervals.
const TASKS_BEFORE_SWEEP: usize = 16;
/// One part in this many of the allowance holds what has lately been read from segments.
const CACHE_DIVISOR: usize = 8;
/// After a round that froze next to nothing, the next waits until the cell has grown by this share.
const GROWTH_AFTER_FAILURE: f64 = 0.05;
/// A round advances by at least this much in each task of a cell that is at its allowance. That takes about a
/// millisecond. It is half as much for each such share by which the cell is under, and twice for each that it is over.
const EFFORT_WHEN_FULL: usize = 4096;
const DOUBLES_EVERY: f64 = 0.035;
const LEAST_EFFORT: usize = 128;
/// And by one more for this many bytes of growth, which is about twice what keeps up.
const BYTES_AN_EFFORT: usize = 8;
/// Memory grows in jumps, so under the allowance that effort is spread over about this many tasks.
const PAID_OVER_TASKS: usize = 16;
/// Past the allowance that part goes this many times as fast, and from this share on the task waits for its end.
const HASTE: usize = 4;
const WAITS_FROM: f64 = 1.1;
/// A version may thaw one part in this many of the allowance, or this many bytes, before rows freeze again.
const THAWED_DIVISOR: usize = 4;
const LEAST_THAWED_BYTES: usize = 16 << 20;

/// What one cell may hold, and where the rest goes.
#[derive(Clone)]
pub struct Allowance {
    /// A bound on its [hot bytes](Cell::hot_bytes).
    pub bytes: usize,
    /// It takes the segments.
    pub shelf: Arc<dyn Shelf>,
}

impl Allowance {
    /// What the cell may hold in the middle of a task.
    pub fn thaw_limit(&self) -> ThawLimit {
        ThawLimit {
            step_bytes: LEAST_THAWED_BYTES.max(self.bytes / THAWED_DIVISOR),
            hot_bytes: (self.bytes as f64 * WAITS_FROM) as usize,
        }
    }
}

/// A cell's memory in bytes, by what it is for. Each version needs these, so they are found in one pass.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    /// [`Cell::state_bytes`], of which each of the others is a part.
    pub all: usize,
    /// [`Cell::undo_bytes`].
    pub undo: usize,
    /// [`Cell::spare_bytes`].
    pub spare: usize,
    /// What the newest version needs. The rest is soon given back or used again.
    pub hot: usize,
    /// The part of that which no freezing would free.
    fixed: usize,
    /// [`Cell::frozen_size`].
    pub frozen: FrozenSize,
}

impl Sizes {
    /// About the part of the hot bytes that the cell could give up by freezing rows, and still run well.
    pub fn freezable(&self) -> usize {
        let rows = self.hot.saturating_sub(self.fixed);
        rows.saturating_sub(WORKING_BYTES.max(rows / WORKING_DIVISOR))
    }

    /// The part that no freezing would free, unless the cell is too small for that to matter.
    pub fn unfreezable(&self) -> usize {
        self.fixed * usize::from(self.hot > WORKING_BYTES)
    }
}

impl Cell {
    /// How much memory it holds, and for what.
    pub fn sizes(&self) -> Sizes {
        let (frozen, cold_undo, cold) = self.cold.as_ref().map(|it| it.sizes()).unwrap_or_default();
        let pinned: usize = self.pins().map(|(_, bytes)| bytes).sum();
        let (all, spare) = (self.bytes_beside_segments() + cold, self.spare_bytes());
        let undo = self.factors.iter().map(Factor::undo_bytes).sum::<usize>() + cold_undo;
        let hot = all.saturating_sub(pinned + undo + spare + frozen.unsaved_bytes);
        let fixed = match self.cold.is_some() || hot > WORKING_BYTES {
            true => {
                self.fixed_table_bytes() + cold.saturating_sub(cold_undo + frozen.unsaved_bytes)
            }
            false => 0,
        };
        Sizes {
            all,
            undo,
            spare,
            hot,
            fixed,
            frozen,
        }
    }

    fn fixed_table_bytes(&self) -> usize {
        let stays = |table: &usize| match &self.cold {
            Some(cold) => cold.tiers[*table].is_none(),
            None => !can_freeze(&self.program, *table),
        };
        let staying = (0..=self.tables.len())
            .filter(stays)
            .map(|it| self.numbered(it));
        staying
            .map(|it| it.bytes() - it.spare_bytes())
            .sum::<usize>()
            + self.fixed_side_bytes()
            + self.leaders.bytes()
    }

    /// The memory that it needs for its newest version.
    pub fn hot_bytes(&self) -> usize {
        self.sizes().hot
    }
}

/// Paces one cell's rounds of freezing.
#[derive(Default)]
pub struct Freezer {
    /// Its hot bytes that can freeze, at the end of the last task.
    bytes: usize,
    /// Its frozen rows when the last round began.
    rows_before_round: usize,
    /// No round begins until it is this large, or has ended this many more tasks.
    rests_until: (usize, u32),
    /// The tasks of the last rest. Rests begin short, since a cell whose input is refused gets few tasks.
    last_rest: u32,
    /// How many calm tasks have ended since it began to hold far more than it needs.
    wasteful_tasks: usize,
    is_sweeping: bool,
    /// The effort that growth has called for, and that has yet to be made.
    owed: usize,
}

impl Freezer {
    /// Does this task's share of the freezing.
    pub fn end_task(&mut self, cell: &mut Cell, allowance: Option<Allowance>) {
        let Some(Allowance {
            bytes: allowed,
            shelf,
        }) = allowance
        else {
            cell.reclaim();
            return cell.freeze(EFFORT_WHEN_FULL);
        };
        let mut sizes = cell.sizes();
        let (bytes, fixed) = (sizes.hot, sizes.fixed);
        let rows = bytes.saturating_sub(fixed);
        let grown = rows.saturating_sub(std::mem::replace(&mut self.bytes, rows));
        if cell.cold.is_none() && (bytes as f64) < allowed as f64 * WATCHED_FROM {
            return;
        }
        cell.use_shelf(shelf);
        let room = allowed
            .saturating_sub(fixed)
            .max(allowed.div_ceil(LEAST_ROOM_DIVISOR));
        let fullness = rows as f64 / room as f64;
        cell.set_cache_bytes(allowed / CACHE_DIVISOR);
        self.rests_until.1 = self.rests_until.1.saturating_sub(1);
        let has_rested = bytes >= self.rests_until.0 || self.rests_until.1 == 0;
        let sweeps =
            fullness < 1.0 && !cell.is_freezing() && self.takes_sweep(cell, &sizes, allowed);
        if sweeps || (fullness >= ROUND_FROM && has_rested && !cell.is_freezing()) {
            (self.rows_before_round, self.is_sweeping) = (sizes.frozen.rows, sweeps);
            cell.begin_freezing(if sweeps {
                1.0
            } else {
                1.0 - ROUND_TO / fullness
            });
        }
        if !cell.is_freezing() {
            return;
        }
        // A sweep has all the rows to get through, however few there are.
        let fullness = fullness.max(if self.is_sweeping { 1.0 } else { 0.0 });
        tracing::trace!(target: "freezing", fullness, grown, allowed, fixed);
        cell.freeze(self.effort(fullness, grown));
        if !cell.is_freezing() || cell.cold().live_rows() != sizes.frozen.rows {
            sizes = cell.sizes();
            self.bytes = sizes.hot.saturating_sub(sizes.fixed);
        }
        if !cell.is_freezing() {
            self.end_round(cell, &sizes);
        }
    }

    /// One task's share of a round.
    fn effort(&mut self, fullness: f64, grown_bytes: usize) -> usize {
        let least = EFFORT_WHEN_FULL as f64 * ((fullness - 1.0) / DOUBLES_EVERY).exp2();
        let least = LEAST_EFFORT.max(least as usize);
        self.owed += grown_bytes / BYTES_AN_EFFORT;
        let paid = self.owed / if fullness < 1.0 { PAID_OVER_TASKS } else { 1 };
        self.owed -= paid;
        match fullness {
            ..1.0 => least + paid,
            ..WAITS_FROM => least + HASTE * paid,
            _ => usize::MAX,
        }
    }

    fn takes_sweep(&mut self, cell: &Cell, sizes: &Sizes, allowed: usize) -> bool {
        if (sizes.all - sizes.frozen.unsaved_bytes) as f64 <= SWEEP_FROM * allowed as f64 {
            self.wasteful_tasks = 0;
            return false;
        }
        let is_calm = sizes.undo <= allowed / CACHE_DIVISOR && cell.pins().next().is_none();
        self.wasteful_tasks += usize::from(is_calm);
        is_calm
            && self.wasteful_tasks >= TASKS_BEFORE_SWEEP
            && self.wasteful_tasks.is_power_of_two()
    }

    fn end_round(&mut self, cell: &Cell, sizes: &Sizes) {
        /// About what a hot row takes at most, and what looking one over is worth in tasks.
        const ROW_BYTES: usize = 256;
        const BYTES_A_TASK: usize = 256 << 10;
        let Sizes {
            hot, fixed, frozen, ..
        } = *sizes;
        tracing::debug!(
            view = cell.program().view().id,
            hot,
            fixed,
            ?frozen,
            "froze"
        );
        let growth = (hot as f64 * GROWTH_AFTER_FAILURE) as usize;
        if frozen.rows.saturating_sub(self.rows_before_round) * ROW_BYTES < growth {
            self.last_rest = (2 * self.last_rest + 1).min((hot / BYTES_A_TASK) as u32);
            self.rests_until = (hot + growth, self.last_rest);
        } else {
            self.last_rest = 0;
        }
    }
}
