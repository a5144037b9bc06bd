//! Removes rows from a table, and gives their memory to later keys.
//!
//! A row that may have become *vacant*, which means that it holds nothing, is only put in a queue.
//! The table's owner takes some rows from the queue at each seal, and removes those that are still
//! vacant. So row numbers never change in the middle of a join, a key that is replaced within a
//! version keeps its row, and the work of removing many rows is spread over several versions.
//!
//! A table that is steadily losing and gaining keys keeps its free rows. One that has shrunk gives
//! back the memory of each page in which all rows are free.

use std::collections::VecDeque;

use super::free::FreeRows;
use super::{Keys, Lookup, Table};
use crate::storage::{NO_ROW, PAGE_ROWS, RowSet, STRIDE, SelectionVector, prefetch};
use crate::word::Word;

/// A seal removes as many rows as have been added since the last one, so that removal keeps up with
/// any churn. Beyond that it removes this many, and this share of the queue.
const MIN_REMOVALS: usize = 16 * STRIDE;
const QUEUE_SHARE: usize = 16;

/// Pages are given back only while more than one row in this many is free.
const ROWS_A_FREE_ROW: usize = 4;

/// The rows of a table that are free, or may soon be.
#[derive(Default)]
pub(super) struct Spare {
    /// Removed rows, which hold only zeros.
    free: FreeRows,
    /// Rows that may be vacant, oldest first, each with the latest version when it was queued.
    queue: VecDeque<(u64, u32)>,
    /// The rows that are in the queue, or have been taken from it and not yet released.
    queued: RowSet,
    /// How many of those have been taken, and wait for a pinned version to go.
    pinned: usize,
    /// How many rows were in use after the last removals.
    used: usize,
    /// Whether a row has been removed since the last look for pages to give back.
    has_shrunk: bool,
}

impl Spare {
    pub fn bytes(&self) -> usize {
        self.free.bytes() + self.queue.capacity() * size_of::<(u64, u32)>() + self.queued.bytes()
    }
}

impl Table {
    /// How many rows have a key.
    pub fn used_rows(&self) -> usize {
        self.rows.len() as usize - self.spare.free.len()
    }

    #[inline]
    pub(super) fn has_free_rows(&self) -> bool {
        self.spare.free.len() > 0
    }

    /// The row that the next new key will get.
    #[inline]
    pub(super) fn next_row(&self) -> u32 {
        self.spare.free.lowest().unwrap_or(self.rows.len())
    }

    /// Writes a key in [`Table::next_row`], and returns that row.
    #[inline]
    pub(super) fn put_key(&mut self, key: &[Word]) -> u32 {
        let Some(row) = self.spare.free.take_lowest() else {
            self.rows.push_keys(std::iter::once(key));
            return self.rows.len() - 1;
        };
        let words = self.rows.get_mut(row).words.iter_mut();
        words.zip(key).for_each(|(word, key)| *word = *key);
        if self.is_child {
            self.unlinked.1.push(row);
        }
        row
    }

    /// Finishes [`Table::guess_or_put`] in a table that has free rows.
    #[inline(never)]
    pub(super) fn put_in_free_rows(
        &mut self,
        keys: Keys<'_>,
        missed: &SelectionVector,
        hashes: &[u32],
        found: &mut [u32],
    ) {
        let free = self.spare.free.iter().take(missed.iter().len());
        free.for_each(|row| self.rows.prefetch(row));
        for index in missed.iter() {
            let known = (self.index).find_or_put(hashes[index], self.next_row(), |_| true);
            found[index] = known.unwrap_or_else(|| self.put_key(keys.get(index, self.keys)));
        }
    }

    /// Queues a row that may have become vacant after `version`, unless it is queued already.
    #[inline]
    pub fn queue_vacancy(&mut self, row: u32, version: u64) {
        if self.spare.queued.insert(row) {
            self.spare.queue.push_back((version, row));
        }
    }

    /// The same for several rows, whose cache misses overlap.
    #[inline]
    pub fn queue_vacancies(&mut self, rows: impl Iterator<Item = u32> + Clone, version: u64) {
        rows.clone().for_each(|row| self.spare.queued.prefetch(row));
        rows.for_each(|row| self.queue_vacancy(row, version));
    }

    /// Asks for the memory that releasing or removing some queued rows needs first.
    pub fn prefetch_vacancies(&self, rows: &[u32]) {
        for &row in rows {
            self.rows.prefetch(row);
            self.spare.queued.prefetch(row);
            self.spare.free.prefetch(row);
        }
    }

    /// Whether a row is waiting to be removed if it proves vacant.
    #[inline]
    pub fn is_queued(&self, row: u32) -> bool {
        self.spare.queued.contains(row)
    }

    /// How many rows have a key, and are not waiting to be removed.
    pub fn kept_rows(&self) -> usize {
        self.used_rows() - self.vacancies() - self.spare.pinned
    }

    /// Says how many rows have been taken from the queue, and wait for pinned versions to go.
    pub fn set_pinned_vacancies(&mut self, rows: usize) {
        self.spare.pinned = rows;
    }

    /// About the memory that the kept rows do not need.
    pub fn spare_bytes(&self) -> usize {
        let rows = (self.rows.bytes()).saturating_sub(self.kept_rows() * self.rows.row_bytes());
        let parents = || self.lookups.iter().map(|it| &it.parent);
        let beside = self.usage.bytes() + parents().map(|it| it.chains.bytes()).sum::<usize>();
        let kept = self.kept_rows() as f64 / f64::from(self.rows.len().max(1));
        rows + (beside as f64 * (1.0 - kept)) as usize
            + parents().map(|it| it.spare_bytes()).sum::<usize>()
            + self.index.spare_bytes(self.kept_rows())
            + self.spare.bytes()
    }

    /// How many rows are in the queue.
    pub fn vacancies(&self) -> usize {
        self.spare.queue.len()
    }

    /// One seal's share of the rows that were queued before `version`. Each must be given to
    /// [`Table::release`] or [`Table::remove`] before it can be queued again.
    pub fn take_vacancies(&mut self, version: u64) -> Vec<u32> {
        let added = self.used_rows().saturating_sub(self.spare.used);
        self.spare.used = self.used_rows();
        let queue = &mut self.spare.queue;
        let share = MIN_REMOVALS + added + queue.len() / QUEUE_SHARE;
        let due = queue.partition_point(|(queued, _)| *queued < version);
        let rows = queue.drain(..due.min(share)).map(|(_, row)| row).collect();
        if queue.len() < queue.capacity() / 8 {
            queue.shrink_to(MIN_REMOVALS.max(queue.capacity() / 2));
        }
        rows
    }

    /// Takes from the end of the queue, beyond its first `earlier` rows, those that pass a test.
    pub fn take_newest_vacancies(&mut self, earlier: usize, passes: &[bool]) -> Vec<u32> {
        let newest = self.spare.queue.drain(earlier..).zip(passes);
        let (taken, left): (Vec<_>, Vec<_>) = newest.partition(|it| *it.1);
        self.spare.queue.extend(left.into_iter().map(|it| it.0));
        Vec::from_iter(taken.into_iter().map(|((_, row), _)| row))
    }

    /// The rows in the queue, beyond its first `earlier`.
    pub fn newest_vacancies(&self, earlier: usize) -> impl Iterator<Item = u32> {
        self.spare.queue.range(earlier..).map(|it| it.1)
    }

    /// Keeps a row that was taken from the queue.
    #[inline]
    pub fn release(&mut self, row: u32) {
        self.spare.queued.remove(row);
    }

    /// Removes at most a stride of distinct rows, which must be in no chain of a parent other than
    /// the lookups. It zeroes their keys, and a new key will inherit their other words.
    pub fn remove(&mut self, rows: &[u32]) {
        skewproof_slice::spend(rows.len());
        self.update_lookups();
        let hashes = &mut [0; STRIDE][..rows.len()];
        for (hash, &row) in hashes.iter_mut().zip(rows) {
            *hash = self.index.hash(&self.rows.words(row)[..self.keys]);
            prefetch(self.index.home(*hash));
        }
        (hashes.iter()).for_each(|&hash| self.index.home(hash).prefetch_spill());
        let mut keys = Vec::new();
        for Lookup { columns, parent } in &mut self.lookups {
            keys.clear();
            for words in rows.iter().map(|&row| self.rows.words(row)) {
                keys.extend(columns.iter().map(|&column| words[column]));
            }
            let parents = &mut [NO_ROW; STRIDE][..rows.len()];
            parent.find_all(&keys, parents);
            let childless = parent.unlink_children(rows, parents);
            parent.remove(&childless);
        }
        for (&hash, &row) in hashes.iter().zip(rows) {
            self.index.remove(hash, row);
            self.rows.get_mut(row).words[..self.keys].fill(0);
            self.release(row);
            self.spare.free.insert(row);
            self.usage.doubt_children(row);
        }
        self.spare.has_shrunk |= !rows.is_empty();
        self.spare.used = self.spare.used.saturating_sub(rows.len());
    }

    /// Gives back the memory of free pages, here and in the lookups, and returns this table's pages.
    /// Every word of their rows then reads as zero.
    pub fn give_back_pages(&mut self) -> Vec<usize> {
        let (mut given, len) = (Vec::new(), self.rows.len() as usize);
        if !std::mem::take(&mut self.spare.has_shrunk) {
            return given;
        }
        if self.spare.free.len() * ROWS_A_FREE_ROW > len {
            for page in 0..len.div_ceil(PAGE_ROWS) {
                let rows = (page * PAGE_ROWS) as u32..len.min((page + 1) * PAGE_ROWS) as u32;
                let is_worth_it = rows.len() >= STRIDE && !self.rows.is_given_back(page);
                if is_worth_it && self.spare.free.has_all(rows) {
                    skewproof_slice::spend(STRIDE);
                    self.rows.give_back(page);
                    given.push(page);
                }
            }
        }
        for Lookup { parent, .. } in &mut self.lookups {
            parent.chains.give_back(&given);
            parent.give_back_pages();
        }
        given
    }
}
