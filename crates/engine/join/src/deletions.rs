//! Forgets a table's deleted keys.
//!
//! A deleted key keeps its row, which outranks any older record that comes late. Some *eras* later,
//! the row is emptied, and is then freed like any other empty row. The era of the deletion is part of
//! the row, so it survives moves and checkpoints, and the queue here is rebuilt as rows are loaded.
//!
//! An era's deletions are all forgotten at one version, but their rows are emptied over many, so that no
//! version waits for them. Meanwhile readers do not see such a row, and a record for its key empties it first.
//!
//! # History
//!
//! The records of one era can be merged in any order, but those of different eras cannot: a deletion
//! may have been forgotten in between. So while history arrives, a key's row takes only rows of its
//! own era, and the others are set aside. When all have come, such keys are put together again era by
//! era, which gives what a cell that was there all along has. A row from a snapshot or a checkpoint
//! stands for several eras, and names one of them, so it comes before the later input.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use skewproof_hash::Map;
use skewproof_query::{Type, Value, View};

use crate::Cell;
use crate::storage::{Batch, Block, Row, RowSet, STRIDE, Width};
use crate::word::Word;

/// A table's view has only this alias.
const ALIAS: usize = 0;
/// A version empties the forgotten rows of at most one place in this many of the queue, or one stride.
const PLACES_AN_EMPTIED_ROW: usize = 512;

/// The rows that were deletions when they were last written.
#[derive(Default)]
pub(crate) struct Deletions {
    /// By the era of the deletion, as it was when the row was queued.
    oldest_first: BinaryHeap<Reverse<(i64, u32)>>,
    queued: RowSet,
    /// How many queued rows have frozen since their places were last removed.
    released: usize,
    /// The era of the newest version.
    era: i64,
    /// The newest era whose deletions are forgotten, while some of those may still have rows.
    lingering: Option<i64>,
    /// Whether the cell has all its history. Until then it forgets nothing.
    is_whole: bool,
    /// The rows that were of another era than their key's stored row, by era.
    aside: BTreeMap<i64, Block>,
    /// Where in `aside` each stored row's key is, for each era. One row there stands for all the
    /// key's records of that era.
    places: Map<(u32, i64), usize>,
    /// The rows in `places`.
    contested: RowSet,
}

impl Deletions {
    fn push(&mut self, deleted_at: i64, row: u32) {
        if self.queued.insert(row) {
            self.oldest_first.push(Reverse((deleted_at, row)));
        }
    }

    fn pop_until(&mut self, era: i64) -> Option<u32> {
        let &Reverse((_, row)) = self.oldest_first.peek().filter(|next| next.0.0 <= era)?;
        self.oldest_first.pop();
        self.queued.remove(row);
        Some(row)
    }

    fn set_aside(&mut self, era: i64, row: Row<'_>) {
        let new = || Block::new(Width::of_words(row.words.len()));
        self.aside.entry(era).or_insert_with(new).push(row);
    }

    /// Lets the next key in a row that is freezing be queued under its own era. The row's old place in
    /// the queue does no harm, and stays until half the places are such.
    pub fn release(&mut self, row: u32) {
        self.released += usize::from(self.queued.contains(row));
        self.queued.remove(row);
        if self.released > self.oldest_first.len() / 2 {
            let mut places = std::mem::take(&mut self.oldest_first).into_vec();
            places.retain(|it| self.queued.contains(it.0.1));
            places.sort_unstable_by_key(|&Reverse((era, row))| (row, era));
            places.dedup_by_key(|it| it.0.1);
            places.shrink_to_fit();
            (self.oldest_first, self.released) = (places.into(), 0);
        }
    }

    /// Whether rows have been set aside under this one's number.
    pub fn is_contested(&self, row: u32) -> bool {
        self.contested.contains(row)
    }

    /// The words of the rows that are set aside: the key, and then the payload.
    pub fn rows_aside(&self) -> impl Iterator<Item = &[Word]> {
        let batches = self.aside.values().map(Block::batch);
        batches.flat_map(|rows| rows.words.chunks_exact(rows.width.words))
    }

    pub fn bytes(&self) -> usize {
        self.oldest_first.capacity() * size_of::<(i64, u32)>()
            + self.queued.bytes()
            + self.aside.values().map(Block::bytes).sum::<usize>()
            + self.places.allocation_size()
    }
}

impl Cell {
    /// Gives a table the era of the next version. Like the next two, it does nothing to other views.
    pub fn begin_era(&mut self, era: i64) {
        self.deletions.era = era;
        let table = self.program.view.table();
        match table.filter(|_| self.deletions.is_whole) {
            Some(table) if table.is_ordered() => self.forget_deletions(era, usize::MAX),
            Some(_) => {
                self.forget_deletions(era - 1, usize::MAX);
                let share = self.deletions.oldest_first.len() / PLACES_AN_EMPTIED_ROW;
                self.forget_deletions(era, share);
            }
            None => {}
        }
    }

    /// Says that rows may come in any order of their eras, as they may in a new cell.
    pub fn begin_history(&mut self) {
        self.deletions.is_whole = false;
    }

    /// Says that every earlier row has come. A table is not exact before this.
    pub fn end_history(&mut self) {
        if std::mem::replace(&mut self.deletions.is_whole, true) {
            return;
        }
        self.set_contested_rows_aside();
        for (era, rows) in std::mem::take(&mut self.deletions.aside) {
            self.forget_deletions(era, usize::MAX);
            self.insert_in_table(rows.batch());
        }
        self.forget_deletions(self.deletions.era, usize::MAX);
    }

    fn set_contested_rows_aside(&mut self) {
        let places = std::mem::take(&mut self.deletions.places);
        self.deletions.contested = RowSet::default();
        let mut contested = Vec::from_iter(places.into_keys().map(|(row, _)| row));
        if contested.is_empty() {
            return;
        }
        contested.sort_unstable();
        contested.dedup();
        let keys = self.program.relations[ALIAS].keys.len();
        let mut words = Vec::new();
        for rows in contested.chunks(STRIDE) {
            skewproof_slice::spend(rows.len());
            for &row in rows {
                let payload = self.payload(row);
                let era = self.stamp(payload).map_or(0, i64::abs);
                words.clear();
                words.extend(&self.table(ALIAS).rows.words(row)[..keys]);
                words.extend(payload);
                let (words, sums) = (&words[..], &[][..]);
                self.deletions.set_aside(era, Row { words, sums });
                self.deletions.queued.remove(row);
            }
            self.empty(rows);
        }
        (self.deletions.oldest_first).retain(|it| contested.binary_search(&it.0.1).is_err());
        self.propagate(ALIAS);
    }

    /// Forgets the deletions that are not remembered in `era`, and stops emptying their rows after `most`.
    fn forget_deletions(&mut self, era: i64, most: usize) {
        let Some(table) = self.program.view.table() else {
            return;
        };
        let (limit, mut taken) = (table.forgotten_by(era), 0);
        self.deletions.lingering = Some(limit);
        while taken <= most {
            let due = std::iter::from_fn(|| self.deletions.pop_until(limit));
            let mut rows = Vec::from_iter(due.take(STRIDE));
            if rows.is_empty() && !self.thaw_some_due(limit) {
                self.deletions.lingering = None;
                break;
            }
            taken += rows.len();
            skewproof_slice::spend(rows.len());
            rows.iter()
                .for_each(|&row| self.table(ALIAS).rows.prefetch(row));
            // A key may have been put since, or deleted again.
            rows.retain(|&row| match self.deleted_at(row) {
                Some(era) if era > limit => {
                    self.deletions.push(era, row);
                    false
                }
                era => era.is_some(),
            });
            let vacancies = self.factors[0].table.vacancies();
            self.empty(&rows);
            // An era may have more deletions than fit in memory, and they thaw only to go.
            if self.frozen_table_of(ALIAS).is_some() {
                self.factors[0].remove_unseen(vacancies);
            }
        }
        self.propagate(ALIAS);
        let queue = &mut self.deletions.oldest_first;
        if queue.len() < queue.capacity() / 4 {
            queue.shrink_to(2 * queue.len());
        }
    }

    fn empty(&mut self, rows: &[u32]) {
        let payload = self.program.relations[ALIAS].layout.width().words;
        (self.target(ALIAS).0).edit(rows, |_, stored| stored.words[..payload].fill(0));
    }

    /// Inserts records of a table, and queues the rows that are left deleted.
    pub(crate) fn insert_in_table(&mut self, batch: Batch<'_>) {
        for rows in batch.chunks(STRIDE) {
            self.thaw_keys_of(ALIAS, rows);
            let found = &mut [0; STRIDE];
            let found = self.target(ALIAS).0.table_mut().locate(rows, found);
            if self.deletions.is_whole {
                self.empty_forgotten(found);
                self.merge_records(found, rows);
            } else {
                self.merge_history(found, rows);
            }
        }
        self.propagate(ALIAS);
    }

    /// Empties those of `rows` whose deletions are forgotten. They keep their places in the queue.
    fn empty_forgotten(&mut self, rows: &[u32]) {
        if let Some(limit) = self.deletions.lingering {
            let is_forgotten = |row: &u32| self.deleted_at(*row).is_some_and(|era| era <= limit);
            self.empty(&Vec::from_iter(rows.iter().copied().filter(is_forgotten)));
        }
    }

    /// Queues the deletions among rows that have just thawed.
    pub(crate) fn queue_thawed_deletions(&mut self, rows: &[u32]) {
        for &row in rows {
            if let Some(era) = self.deleted_at(row) {
                self.deletions.push(era, row);
            }
        }
    }

    fn merge_records(&mut self, found: &[u32], rows: Batch<'_>) {
        self.add_at(ALIAS, found, rows);
        for &row in found {
            if let Some(era) = self.deleted_at(row) {
                self.deletions.push(era, row);
            }
        }
    }

    /// Merges the rows that are of their key's era, or the first of their key, and sets the rest aside.
    fn merge_history(&mut self, found: &[u32], rows: Batch<'_>) {
        let keys = self.program.relations[ALIAS].keys.len();
        let (mut targets, mut eras) = (Vec::new(), Vec::new());
        let mut merged = Block::new(rows.width);
        for (index, &target) in found.iter().enumerate() {
            let row = rows.row(index);
            let era = self.stamp(&row.words[keys..]).map_or(0, i64::abs);
            let earlier = || Some(eras[targets.iter().position(|it| *it == target)?]);
            let held = self
                .stamp(self.payload(target))
                .map(i64::abs)
                .or_else(earlier);
            if held.is_none_or(|held| held == era) {
                targets.push(target);
                eras.push(era);
                merged.push(row);
            } else {
                self.merge_aside(target, era, row);
            }
        }
        self.merge_records(&targets, merged.batch());
    }

    /// Merges a row with what is set aside for its key and era. `target` is the key's stored row.
    fn merge_aside(&mut self, target: u32, era: i64, row: Row<'_>) {
        let (relation, boxes) = (&self.program.relations[ALIAS], self.dictionary.boxes());
        let (layout, key) = (&relation.layout, Width::of_words(relation.keys.len()));
        let new = || Block::new(Width::of_words(row.words.len()));
        let rows = self.deletions.aside.entry(era).or_insert_with(new);
        let end = rows.batch().len();
        self.deletions.contested.insert(target);
        let place = *self.deletions.places.entry((target, era)).or_insert(end);
        if place == end {
            rows.push(row);
        } else {
            let held = rows.row_mut(place).after(key);
            layout.add(layout.form_under(boxes), held, row.after(key), boxes);
        }
        skewproof_slice::spend(1);
    }

    fn payload(&self, row: u32) -> &[Word] {
        let relation = &self.program.relations[ALIAS];
        &self.table(ALIAS).rows.words(row)[relation.place.words..][..relation.layout.width().words]
    }

    /// The era that [`skewproof_query::Table::stamp`] gave a payload, unless it is empty.
    fn stamp(&self, payload: &[Word]) -> Option<i64> {
        let layout = &self.program.relations[ALIAS].layout;
        let word = payload[layout.extremes_at() + layout.latest];
        match self.dictionary.boxes().value(word, Type::BigInt) {
            Value::Int(era) => Some(era),
            _ => None,
        }
    }

    /// In which era a row's key was last deleted, if the winning record is a deletion.
    pub(crate) fn deleted_at(&self, row: u32) -> Option<i64> {
        let (payload, layout) = (self.payload(row), &self.program.relations[ALIAS].layout);
        let word = payload[layout.extremes_at() + View::TABLE_DELETED];
        let is_deleted = self.dictionary.boxes().value(word, Type::Boolean) == Value::Boolean(true);
        self.stamp(payload).filter(|_| is_deleted)
    }
}
