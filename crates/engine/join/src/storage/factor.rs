//! A table that readers see, with the undo records that keep its past versions readable.
//!
//! Rows are updated in place, so the newest version costs nothing extra to read. The first change
//! to a row after a seal copies the old row to the end of an undo list. A row's last word is its
//! *stamp*, which is the length of the list just after the row's latest copy was made, or zero if
//! it has none. A copy keeps the stamp that the row had before, so the stamps link a row's copies
//! from newest to oldest. Each seal leaves a [`VersionMark`] with the number of rows and the length
//! of the list.
//!
//! # Why a read at a mark is exact
//!
//! The table never gets shorter, so a row existed at the mark exactly if its number is below the
//! mark's row count. If such a row has changed since, its first change made a copy beyond the mark's
//! length, so its stamp is greater than that length. If it has not changed, its stamp is at most
//! that length. The same holds for each copy. So the reader follows stamps until one is no greater
//! than the mark's length, and has then reached the row as it was at the mark.
//!
//! # Dropping old versions
//!
//! That walk visits only records beyond the mark's length. The records before the oldest retained
//! mark can therefore be dropped from the front of the list. A *pinned* mark may be older than
//! that. Before records are dropped, it takes its own copy of those that hold a row as it was at
//! the pin. There is at most one for each row, so a pin costs at most one copy of the table however
//! long it lasts.
//!
//! # Removing rows
//!
//! A row is removed only if it is vacant now and at every mark, pinned or not. Readers ignore a
//! vacant row whatever its key, so they cannot tell that it has left the index, nor that a new key
//! has taken it. It keeps its stamp, so the argument above still holds for its number. A stamp is lost
//! only with a whole page of removed rows, and only while nothing is pinned. Those rows are vacant at
//! every mark, so a stamp of zero says the same.

use std::ops::Range;

use skewproof_aggregate::Count;
use skewproof_hash::Map;

use super::undo::{Copies, Undo};
use super::{Batch, Row, RowMut, STRIDE, Table, TableShape, Width, prefetch};
use crate::payload::{PayloadLayout, with_form};
use crate::word::{Boxes, Word};

/// The table at one sealed version.
#[derive(Default)]
pub(crate) struct VersionMark {
    pub version: u64,
    /// Rows from this one on came later.
    pub rows: u32,
    /// How many undo records had ever been made.
    pub(super) records: u64,
    kept: Option<Box<Kept>>,
    /// The vacant rows that cannot be removed while this mark is pinned.
    vacancies: Vec<u32>,
}

impl VersionMark {
    /// Whether a row, as it was at a later version, has changed since this one.
    #[inline]
    pub fn predates(&self, number: u32, row: Row<'_>) -> bool {
        self.predates_stamp(number, stamp(row))
    }

    #[inline]
    pub fn predates_stamp(&self, number: u32, stamp: u64) -> bool {
        (number >= self.rows) | (stamp > self.records)
    }
}

/// The copies that a pinned mark still needs, out of the undo records that have been dropped.
struct Kept {
    copies: Copies,
    positions: Map<u32, u32>,
}

pub(crate) struct Factor {
    pub table: Table,
    width: Width,
    undo: Undo,
    greatest_count: Count,
    /// The latest seal, even if it is no longer readable.
    sealed: VersionMark,
    /// The readable versions, oldest first.
    marks: Vec<VersionMark>,
    /// How many of the first marks are kept only because they are pinned.
    pins: usize,
}

impl Factor {
    pub fn new(shape: &TableShape) -> Self {
        let width = shape.width + Width::of_words(1);
        Self {
            table: Table::new(&TableShape {
                width,
                ..shape.clone()
            }),
            width,
            undo: Undo::new(width),
            greatest_count: 0,
            sealed: VersionMark::default(),
            marks: Vec::new(),
            pins: 0,
        }
    }

    /// Adds at most a stride of rows.
    pub fn combine(&mut self, batch: Batch<'_>, layout: &PayloadLayout, boxes: &Boxes) {
        let found = &mut [0; STRIDE];
        let rows = self.table.locate(batch, found);
        self.add(rows, batch, layout, boxes);
    }

    /// Adds the payloads of `batch` to some rows. Its keys are not read.
    pub fn add(&mut self, rows: &[u32], batch: Batch<'_>, layout: &PayloadLayout, boxes: &Boxes) {
        let (key, mut greatest) = (self.table.key_width(), self.greatest_count);
        let mut totals = self.table.rows.write(rows.iter().copied());
        self.undo.save(&mut totals, rows, &self.sealed);
        with_form!(layout.form_under(boxes), |form| {
            let mut totals = totals.for_form(form);
            for (index, &number) in rows.iter().enumerate() {
                let (total, term) = (totals.get(number), batch.row(index));
                let count = layout.add(form, total.after(key), term.after(key), boxes);
                greatest = greatest.max(count);
            }
        });
        self.greatest_count = greatest;
    }

    /// Lets `edit` rewrite what follows the key in each of at most a stride of rows, given its
    /// position. That must start with a payload of this layout, which may shrink.
    #[inline(always)]
    pub fn edit(
        &mut self,
        rows: &[u32],
        layout: &PayloadLayout,
        mut edit: impl FnMut(usize, RowMut<'_>),
    ) {
        let (key, form) = (self.table.key_width(), layout.form());
        let (mut stored, mut emptied) = (self.table.rows.write(rows.iter().copied()), Vec::new());
        self.undo.save(&mut stored, rows, &self.sealed);
        for (index, &number) in rows.iter().enumerate() {
            let mut payload = stored.get(number).after(key);
            edit(index, payload.reborrow());
            let count = form.count(payload.words, 0);
            self.greatest_count = self.greatest_count.max(count);
            if count == 0 {
                emptied.push(number);
            }
        }
        (self.table).queue_vacancies(emptied.iter().copied(), self.sealed.version);
    }

    /// Removes one seal's share of the rows that are vacant at every readable version. `removed` is
    /// shown each before it goes.
    pub fn remove_vacant(&mut self, mut removed: impl FnMut(Row<'_>)) {
        let key = self.table.key_width();
        let is_vacant = |row: Row<'_>| is_vacant(row, key);
        let oldest = self.marks.get(self.pins).unwrap_or(&self.sealed).version;
        for stride in self.table.take_vacancies(oldest).chunks(STRIDE) {
            self.table.prefetch_vacancies(stride);
            let mut vacant = Vec::with_capacity(stride.len());
            for &number in stride {
                let row = self.table.rows.get(number);
                let is_read = |pin| self.row_at(number, pin).is_some_and(|row| !is_vacant(row));
                if !is_vacant(row) {
                    self.table.release(number);
                } else if (self.marks.get(self.pins).unwrap_or(&self.sealed)).predates(number, row)
                {
                    self.table.release(number);
                    self.table.queue_vacancy(number, self.sealed.version);
                } else if let Some(pin) = self.marks[..self.pins].iter().position(is_read) {
                    self.marks[pin].vacancies.push(number);
                } else {
                    removed(row);
                    vacant.push(number);
                }
            }
            self.table.remove(&vacant);
        }
        if self.pins == 0 {
            self.table.give_back_pages();
        }
        self.count_pinned_vacancies();
    }

    fn count_pinned_vacancies(&mut self) {
        let held = self.marks[..self.pins].iter().map(|it| it.vacancies.len());
        self.table.set_pinned_vacancies(held.sum());
    }

    /// Removes at once the rows that came and went since the last seal, of those queued after the first
    /// `earlier`. No version has seen them, so a step that thaws many results needs room for only a few.
    pub fn remove_unseen(&mut self, earlier: usize) {
        let key = self.table.key_width();
        let is_unseen = |number: u32| {
            let before = |row: &Row<'_>| {
                (stamp(*row) > self.undo.start()).then(|| self.undo.get(stamp(*row) - 1).1)
            };
            let pins = self
                .marks
                .iter()
                .take_while(|it| it.records < self.undo.start());
            let pinned = pins.filter_map(|pin| self.row_at(number, pin));
            let recent = std::iter::successors(Some(self.table.rows.get(number)), before);
            recent.chain(pinned).all(|row| is_vacant(row, key))
        };
        let passes = Vec::from_iter(self.table.newest_vacancies(earlier).map(is_unseen));
        let unseen = self.table.take_newest_vacancies(earlier, &passes);
        unseen
            .chunks(STRIDE)
            .for_each(|rows| self.table.remove(rows));
    }

    /// The words of every row at every readable version, and of some others.
    pub fn all_rows(&self) -> impl Iterator<Item = &[Word]> {
        let kept = self.marks.iter().filter_map(|mark| mark.kept.as_ref());
        let batches = (self.table.rows.batches()).chain(kept.map(|kept| kept.copies.rows.batch()));
        let copies = (self.undo.start()..self.undo.end()).map(|at| self.undo.get(at).1.words);
        (batches.flat_map(|batch| batch.words.chunks_exact(batch.width.words))).chain(copies)
    }

    pub fn stamp_of(&self, number: u32) -> u64 {
        stamp(self.table.rows.get(number))
    }

    /// The size of a row, with its stamp.
    pub fn width(&self) -> Width {
        self.width
    }

    /// Notes the count of a row that is kept elsewhere.
    pub fn note_count(&mut self, count: Count) {
        self.greatest_count = self.greatest_count.max(count);
    }

    /// No row has ever had a count above this.
    pub fn greatest_count(&self) -> Count {
        self.greatest_count
    }

    /// The rows that have been added or changed since the last seal.
    pub fn unsealed(&self) -> Vec<u32> {
        let changed = self.undo.numbers(self.sealed.records..self.undo.end());
        Vec::from_iter((self.sealed.rows..self.table.rows.len()).chain(changed.flatten().copied()))
    }

    pub fn seal(&mut self, version: u64) {
        self.table.update_lookups();
        let mark = || VersionMark {
            version,
            rows: self.table.rows.len(),
            records: self.undo.end(),
            ..VersionMark::default()
        };
        let (sealed, readable) = (mark(), mark());
        self.sealed = sealed;
        let last = self.marks.len().saturating_sub(1)..self.marks.len();
        self.forget(last, |mark| mark.version == version);
        self.marks.push(readable);
        self.table.rows.seal(version);
    }

    /// Drops some marks, and queues again the rows that they kept from being removed.
    fn forget(&mut self, among: Range<usize>, is_dropped: impl Fn(&VersionMark) -> bool) {
        for mark in self.marks.extract_if(among, |mark| is_dropped(mark)) {
            for number in mark.vacancies {
                self.table.release(number);
                self.table.queue_vacancy(number, self.sealed.version);
            }
        }
        self.pins = self.pins.min(self.marks.len());
        self.count_pinned_vacancies();
    }

    pub fn retain(&mut self, from: u64, pinned: &[u64]) {
        let older = |marks: &[VersionMark]| marks.iter().take_while(|it| it.version < from).count();
        self.forget(0..older(&self.marks), |it| !pinned.contains(&it.version));
        let pins = older(&self.marks);
        self.pins = pins;
        let start = self
            .marks
            .get(pins)
            .unwrap_or(&self.sealed)
            .records
            .max(self.undo.start());
        for pin in &mut self.marks[..pins] {
            let mut kept = pin.kept.take();
            for (number, row) in self.undo.of(pin, start) {
                let kept = kept.get_or_insert_with(|| {
                    Box::new(Kept {
                        copies: Copies::new(self.width),
                        positions: Map::default(),
                    })
                });
                kept.positions
                    .insert(number, kept.copies.numbers.len() as u32);
                kept.copies.push(number, row);
            }
            pin.kept = kept;
        }
        self.undo.drop_before(start);
    }

    /// The readable versions. Every factor of a cell has the same ones.
    #[inline]
    pub fn marks(&self) -> &[VersionMark] {
        &self.marks
    }

    /// A row as it was at a mark, unless it came later.
    #[inline]
    pub fn row_at<'a>(&'a self, number: u32, mark: &'a VersionMark) -> Option<Row<'a>> {
        if number >= mark.rows {
            return None;
        }
        let mut row = self.table.rows.get(number);
        if stamp(row) > mark.records
            && let Some(kept) = &mark.kept
            && let Some(&position) = kept.positions.get(&number)
        {
            return Some(kept.copies.rows.row(position as usize));
        }
        while stamp(row) > mark.records {
            row = self.undo.get(stamp(row) - 1).1;
        }
        Some(row)
    }

    /// Fills `out` with the words of rows as they were at a mark, which must have had them all.
    pub fn words_at<'a>(&'a self, numbers: &[u32], mark: &'a VersionMark, out: &mut [&'a [Word]]) {
        for (words, &number) in out.iter_mut().zip(numbers) {
            *words = self.table.rows.words(number);
            prefetch(&words[0]);
            prefetch(&words[words.len() - 1]);
        }
        for (words, &number) in out.iter_mut().zip(numbers) {
            if words[words.len() - 1] > mark.records {
                *words = self.row_at(number, mark).map_or(words, |row| row.words);
            }
        }
    }

    /// The same rows as [`Factor::changed`], but some may be listed many times. It is faster,
    /// because it does not read their copies.
    pub fn touched(&self, old: &VersionMark, new: &VersionMark) -> Vec<u32> {
        let mut rows = Vec::from_iter(old.rows..new.rows);
        if let Some(kept) = &old.kept {
            rows.extend(&kept.copies.numbers);
        }
        for numbers in self.undo.numbers(old.records..new.records) {
            rows.extend(numbers);
        }
        rows
    }

    /// Once each, at least the rows that were added or changed between two marks.
    #[inline]
    pub fn changed<'a>(
        &'a self,
        old: &'a VersionMark,
        new: &VersionMark,
    ) -> impl Iterator<Item = u32> + use<'a> {
        let kept = old
            .kept
            .iter()
            .flat_map(|kept| &kept.copies.numbers)
            .copied();
        let recent = self.undo.of(old, new.records).map(|(number, _)| number);
        kept.chain(recent).chain(old.rows..new.rows)
    }

    /// Each pinned version that has copies of its own, with their size.
    pub fn pins(&self) -> impl Iterator<Item = (u64, usize)> {
        self.marks.iter().filter_map(|mark| {
            let Kept { copies, positions } = mark.kept.as_deref()?;
            Some((mark.version, copies.bytes() + positions.allocation_size()))
        })
    }

    pub fn undo_bytes(&self) -> usize {
        self.undo.further_bytes()
    }

    pub fn bytes(&self) -> usize {
        let pinned: usize = self.pins().map(|(_, bytes)| bytes).sum();
        self.table.bytes() + self.undo.bytes() + pinned
    }
}

#[inline]
fn is_vacant(row: Row<'_>, key: Width) -> bool {
    let words = &row.words[key.words..row.words.len() - 1];
    Row { words, ..row }.is_zero()
}

#[inline]
fn stamp(row: Row<'_>) -> u64 {
    row.words[row.words.len() - 1]
}
