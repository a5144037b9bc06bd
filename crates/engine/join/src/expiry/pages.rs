//! The snapshot of an alias that has a range, which is its panes with the keys of their rows.
//!
//! Expiry does not write to a page of panes. An unchanged page thus stays in an earlier checkpoint,
//! with some panes that have expired since, and the cell that restores it ignores those. A page
//! whose panes have all gone is left out, so checkpoints do not grow.

use std::sync::Arc;

use super::panes::{HEADER, expiry_of, row_of};
use super::{Panes, Ranges};
use crate::columns::Columns;
use crate::storage::{Block, PAGE_ROWS, Row, Rows};
use crate::word::{Word, of_int};

#[derive(Clone)]
pub(crate) struct PanePage {
    panes: Arc<Block>,
    keys: Keys,
    ranges: Ranges,
    /// The cell's time. A slot whose expiry is no later than this is free.
    now: i64,
}

/// Where the keys of a page's panes are.
#[derive(Clone)]
enum Keys {
    /// In any of these, which are all the pages of the alias's table.
    InTable(Arc<[Arc<Block>]>),
    /// In columns of their own, in the order of the live panes.
    Copied(Arc<[Vec<Word>]>),
}

impl Panes {
    /// What its pages are pages of.
    pub fn rows_mut(&mut self) -> &mut Rows {
        &mut self.slots.rows
    }

    /// Each page that has a pane, with its position and a version after which it has not changed.
    /// `table` has the rows that the panes belong to.
    pub fn pages(&mut self, table: &mut Rows, now: i64) -> Vec<(u32, u64, PanePage)> {
        let keys: Arc<[_]> = table.share().map(|(page, _)| page).collect();
        let (rows, calendar) = (&mut self.slots.rows, &self.slots.calendar);
        let (all, len) = ((0..).zip(rows.share()), PAGE_ROWS as u32);
        let in_use = all.filter(|(position, _)| calendar.any_in_use(position * len, len));
        let pages = in_use.map(|(position, (panes, changed_at))| {
            let (keys, ranges) = (Keys::InTable(Arc::clone(&keys)), self.ranges.clone());
            let page = PanePage {
                panes,
                keys,
                ranges,
                now,
            };
            (position, changed_at, page)
        });
        pages.collect()
    }
}

impl PanePage {
    /// Of panes whose rows are all in one page.
    pub fn of(panes: Block, rows: Block, ranges: Ranges, now: i64) -> Self {
        Self {
            panes: panes.into(),
            keys: Keys::InTable([rows.into()].into()),
            ranges,
            now,
        }
    }

    pub fn panes(&self) -> &Block {
        &self.panes
    }

    /// Keeps only some slots. It must not have been detached.
    pub fn narrow(&mut self, slots: &crate::PageSlots) {
        assert!(matches!(self.keys, Keys::InTable(_)));
        self.panes = slots.of(&self.panes).into();
    }

    pub fn live_slots(&self) -> Vec<usize> {
        // A slot that was never used, or whose weights have cancelled, holds only zeros.
        let is_live =
            |pane: Row<'_>| expiry_of(pane.words) > self.now && !pane.after(HEADER).is_zero();
        let slots = 0..self.panes.batch().len();
        slots.filter(|at| is_live(self.panes.row(*at))).collect()
    }

    fn live(&self) -> Vec<Row<'_>> {
        Vec::from_iter(self.live_slots().into_iter().map(|at| self.panes.row(at)))
    }

    /// The keys of the live panes' rows, by column. A row of input has `keys` columns before its
    /// payload.
    fn key_columns(&self, keys: usize) -> Arc<[Vec<Word>]> {
        let pages = match &self.keys {
            Keys::InTable(pages) => pages,
            Keys::Copied(columns) => return Arc::clone(columns),
        };
        let rows = Vec::from_iter(self.live().iter().map(|pane| {
            let row = row_of(pane.words) as usize;
            pages[row / PAGE_ROWS].row(row % PAGE_ROWS).words
        }));
        let column = |at: usize| rows.iter().map(|row| row[at]).collect();
        (0..keys - self.ranges.columns.len()).map(column).collect()
    }

    /// Whether a key column passes a test for some pane. It must be before the ranges' columns.
    pub fn has_key(&self, column: usize, test: impl Fn(Word) -> bool) -> bool {
        let keys = self.key_columns(column + 1 + self.ranges.columns.len());
        keys[column].iter().copied().any(test)
    }

    /// Copies its keys, and lets go of the table.
    pub fn detach(&mut self, keys: usize) {
        self.keys = Keys::Copied(self.key_columns(keys));
    }

    /// Fills empty `columns` with a row of input for each pane.
    pub fn write(&self, keys: usize, columns: &mut Columns) {
        let panes = self.live();
        let (key_columns, payload) = columns.words.split_at_mut(keys);
        let (before, rest) = key_columns.split_at_mut(self.ranges.columns.start);
        let (steps, after) = rest.split_at_mut(self.ranges.columns.len());
        for (column, words) in before.iter_mut().chain(after).zip(&*self.key_columns(keys)) {
            column.extend(words);
        }
        // Only the earliest of a record's expiries matters, so every range is given that one.
        for (column, range) in steps.iter_mut().zip(&self.ranges.ranges) {
            let step = |pane: &Row<'_>| of_int(range.rounded_time(expiry_of(pane.words)));
            column.extend(panes.iter().map(step));
        }
        for (column, at) in payload.iter_mut().zip(HEADER.words..) {
            column.extend(panes.iter().map(|pane| pane.words[at]));
        }
        for (at, column) in columns.sums.iter_mut().enumerate() {
            column.extend(panes.iter().map(|pane| pane.sums[at].clone()));
        }
    }
}
