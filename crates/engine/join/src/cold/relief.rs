//! Bounds the memory of a version that thaws more rows than the cell may hold.
//!
//! The cell counts what it thaws. After each *step's* worth it frees what no version can see, and
//! freezes rows if it is over its limit. Rows then change their numbers, so that happens only between
//! two batches of input, and between two parts of a [fan-out](super::fan_out).

use crate::Cell;
use crate::storage::RowSet;

/// About what a thawed row takes with its links and indexes, without its boxed values.
pub(super) const THAWED_ROW_BYTES: usize = 128;

/// How much a cell may hold in the middle of a version.
#[derive(Clone, Copy)]
pub struct ThawLimit {
    /// It is checked each time that about this much has thawed.
    pub step_bytes: usize,
    /// Rows then freeze until the cell's [hot bytes](Cell::hot_bytes) are no more than this.
    pub hot_bytes: usize,
}

/// What a cell knows of its thawing.
#[derive(Default)]
pub(crate) struct Thawing {
    pub(super) limit: Option<ThawLimit>,
    /// Whether input is being inserted. Other work keeps row numbers while it joins.
    pub is_inserting: bool,
    /// How much has thawed since the last step or seal.
    pub(super) bytes: usize,
    /// How many steps there have been.
    pub(super) steps: u64,
}

impl Cell {
    /// Sets how much the cell may hold in the middle of a version. It changes no answer.
    pub fn limit_thawing(&mut self, limit: Option<ThawLimit>) {
        self.thawing.limit = limit;
    }

    pub(super) fn has_thawed_a_step(&self) -> bool {
        (self.thawing.limit).is_some_and(|limit| self.thawing.bytes > limit.step_bytes)
    }

    /// Ends a step, if one is due. The boxed words that the callers still hold must be in `kept`.
    pub(crate) fn relieve(&mut self, kept: &RowSet) {
        let Some(limit) = self.thawing.limit.filter(|_| self.has_thawed_a_step()) else {
            return;
        };
        (self.thawing.bytes, self.thawing.steps) = (0, self.thawing.steps + 1);
        let mut before = usize::MAX;
        loop {
            self.free_unseen(kept);
            let hot = self.hot_bytes();
            // What is left may be unable to freeze.
            if hot <= limit.hot_bytes || hot > before - before / 8 {
                return;
            }
            before = hot - 1;
            self.freeze_at_once();
        }
    }

    /// Frees the results that came and went within this version, and the values that nothing holds.
    fn free_unseen(&mut self, kept: &RowSet) {
        let queued = self.factors[0].table.vacancies();
        self.factors[0].remove_unseen(0);
        let unseen = queued - self.factors[0].table.vacancies();
        let frozen = std::mem::take(&mut self.cold_mut().removed);
        self.collect_values(Some(unseen + frozen), kept);
    }
}
