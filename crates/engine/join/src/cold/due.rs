//! Meets the [deadlines](Deadlines) of frozen rows.
//!
//! A range's step may concern more frozen rows than fit in memory. So they thaw a few at a time, and the
//! caller has those expire before it asks for more.

use std::sync::Arc;

use super::record::{Deadlines, NEVER, due_of};
use super::search::Address;
use crate::Cell;

const BLOCKS_AT_ONCE: usize = 16;

impl Cell {
    /// Thaws some rows that are due by a time or, in a table, by an era, and drops some that are gone.
    /// Returns `false` if none of either is left.
    pub(crate) fn thaw_some_due(&mut self, now: i64) -> bool {
        let now = now.min(NEVER - 1);
        let first = self.tables_that_freeze().find_map(|table| {
            let mut segments = self.tier(table).segments.iter();
            Some((table, segments.position(|it| it.next_deadline <= now)?))
        });
        let Some((table, segment)) = first else {
            return false;
        };
        let held = &self.tier(table).segments[segment];
        let blocks = (0..held.deadlines.len()).filter(|it| held.deadlines[*it].first() <= now);
        let address = |block| Address {
            segment,
            order: 0,
            block,
        };
        let (mut blocks, to_read): (Vec<_>, Vec<_>) =
            (blocks.map(address)).partition(|it| held.deadlines[it.block].gone <= now);
        blocks.extend(to_read.into_iter().take(BLOCKS_AT_ONCE));
        let read = blocks
            .iter()
            .filter(|it| held.deadlines[it.block].due <= now);
        self.cold().prefetch(self.tier(table), read.copied());
        (blocks.into_iter()).for_each(|address| self.meet_deadlines(table, address, now));
        let held = &mut self.tier_mut(table).segments[segment];
        held.next_deadline = held
            .deadlines
            .iter()
            .map(Deadlines::first)
            .min()
            .unwrap_or(NEVER);
        true
    }

    /// A row that is due and has yet to enter is still hot. It changes there, and so never enters.
    fn meet_deadlines(&mut self, table: usize, address: Address, now: i64) {
        let layout = Arc::clone(&self.tier(table).layout);
        let held = &mut self.tier_mut(table).segments[address.segment];
        let (mut gone, mut due) = (held.deadlines[address.block].gone, NEVER);
        if gone <= now {
            (held.liveness).leave_all(held.copies[0].rows_of(address.block));
            skewproof_slice::spend(BLOCKS_AT_ONCE);
            gone = NEVER;
        } else {
            self.thaw_block(table, address, |block, row| {
                let own = due_of(&layout, block, row);
                due = if own > now { due.min(own) } else { due };
                own <= now
            });
        }
        self.tier_mut(table).segments[address.segment].deadlines[address.block] =
            Deadlines { due, gone };
    }
}
