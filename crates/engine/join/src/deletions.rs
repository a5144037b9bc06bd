//! Forgets a table's deleted keys.
//!
//! A deleted key keeps its row, which outranks any older record that comes late. Once the table's
//! `remember_deletions` has passed, the row is emptied, and is then freed like any other empty row.
//! The time of the deletion is part of the row, so it survives moves and checkpoints, and the queue
//! here is rebuilt as rows are loaded.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use skewproof_query::{Type, Value, View};

use crate::Cell;
use crate::storage::{Batch, RowSet, STRIDE};

/// A table's view has only this alias.
const ALIAS: usize = 0;

/// The rows that were deletions when they were last written, each at most once.
#[derive(Default)]
pub(crate) struct Deletions {
    /// By the time of the deletion, as it was when the row was queued.
    oldest_first: BinaryHeap<Reverse<(i64, u32)>>,
    queued: RowSet,
}

impl Deletions {
    fn push(&mut self, deleted_at: i64, row: u32) {
        if self.queued.insert(row) {
            self.oldest_first.push(Reverse((deleted_at, row)));
        }
    }

    fn pop_until(&mut self, time: i64) -> Option<u32> {
        let &Reverse((_, row)) = self.oldest_first.peek().filter(|next| next.0.0 <= time)?;
        self.oldest_first.pop();
        self.queued.remove(row);
        Some(row)
    }

    pub fn bytes(&self) -> usize {
        self.oldest_first.capacity() * size_of::<(i64, u32)>() + self.queued.bytes()
    }
}

impl Cell {
    /// Forgets the deletions that a table need not remember at this time. It does nothing to any
    /// other view. The cell must have all its earlier records, or one of them could revive a key.
    pub fn forget_deletions(&mut self, time_micros: i64) {
        let Some(table) = self.program.view.table() else {
            return;
        };
        let limit = time_micros.saturating_sub(table.remember_deletions_micros);
        loop {
            let due = std::iter::from_fn(|| self.deletions.pop_until(limit));
            let mut rows = Vec::from_iter(due.take(STRIDE));
            if rows.is_empty() {
                break;
            }
            skewproof_slice::spend(rows.len());
            rows.iter()
                .for_each(|&row| self.table(ALIAS).rows.prefetch(row));
            // A key may have been put since, or deleted again.
            rows.retain(|&row| match self.deleted_at(row) {
                Some(time) if time > limit => {
                    self.deletions.push(time, row);
                    false
                }
                time => time.is_some(),
            });
            let payload = self.program.relations[ALIAS].layout.width().words;
            (self.target(ALIAS).0).edit(&rows, |_, stored| stored.words[..payload].fill(0));
        }
        self.propagate(ALIAS);
        let queue = &mut self.deletions.oldest_first;
        if queue.len() < queue.capacity() / 4 {
            queue.shrink_to(2 * queue.len());
        }
    }

    /// Inserts records of a table, and queues the rows that are left deleted.
    pub(crate) fn insert_in_table(&mut self, batch: Batch<'_>) {
        for rows in batch.chunks(STRIDE) {
            let found = &mut [0; STRIDE];
            let found = self.target(ALIAS).0.table_mut().locate(rows, found);
            self.add_at(ALIAS, found, rows);
            for &row in found.iter() {
                if let Some(time) = self.deleted_at(row) {
                    self.deletions.push(time, row);
                }
            }
        }
        self.propagate(ALIAS);
    }

    /// When a row's key was last deleted, if the winning record is a deletion.
    fn deleted_at(&self, row: u32) -> Option<i64> {
        let relation = &self.program.relations[ALIAS];
        let first = relation.place.words + relation.layout.extremes_at();
        let aggregates = &self.table(ALIAS).rows.words(row)[first..];
        let value = |at: usize, ty| self.dictionary.boxes().value(aggregates[at], ty);
        if value(View::TABLE_DELETED, Type::Boolean) != Value::Boolean(true) {
            return None;
        }
        match value(relation.layout.latest, Type::BigInt) {
            Value::Int(time) => Some(time),
            _ => None,
        }
    }
}
