//! A table that readers see, with the undo records that keep its past versions readable.
//!
//! The first change to a row in each version copies the row to an undo list. A row's last word is
//! its *stamp*: how long the list was just after its latest copy, or zero. The copy has the stamp
//! before that, so stamps lead back through time. A [`Mark`] notes the list's length at a seal. So
//! a row is as it was at a mark exactly when its stamp is not beyond the mark.
//!
//! Old records are dropped from the front. A pinned mark first takes those that it still needs,
//! which are at most one for each row.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use skewproof_aggregate::Count;

use super::undo::{Copies, Undo};
use super::{Batch, Row, STRIDE, Table, TableShape, Width, prefetch};
use crate::payload::{Layout, with_form};
use crate::word::{Boxes, Word};

/// The table at one sealed version.
pub(crate) struct Mark {
    pub version: u64,
    /// Rows from this one on came later.
    pub rows: u32,
    /// How many undo records had ever been made.
    pub(super) records: u64,
    kept: Option<Box<Kept>>,
}

impl Mark {
    /// Whether a row, as it was at a later version, has changed since this one.
    #[inline]
    pub fn predates(&self, number: u32, row: Row<'_>) -> bool {
        (number >= self.rows) | (stamp(row) > self.records)
    }
}

/// What a pin took from the undo list.
struct Kept {
    copies: Copies,
    positions: HashMap<u32, u32, FixedState>,
}

pub(crate) struct Factor {
    pub table: Table,
    width: Width,
    undo: Undo,
    greatest_count: Count,
    /// The latest seal, even if it is no longer readable.
    sealed: Mark,
    /// The readable versions, oldest first.
    marks: Vec<Mark>,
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
            sealed: Mark {
                version: 0,
                rows: 0,
                records: 0,
                kept: None,
            },
            marks: Vec::new(),
        }
    }

    /// Adds at most a stride of rows.
    pub fn combine(&mut self, batch: Batch<'_>, layout: &Layout, boxes: &Boxes) {
        let found = &mut [0; STRIDE];
        let rows = self.table.locate(batch, found);
        self.add(rows, batch, layout, boxes);
    }

    /// Adds the payloads of `batch` to some rows. Its keys are not read.
    pub fn add(&mut self, rows: &[u32], batch: Batch<'_>, layout: &Layout, boxes: &Boxes) {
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

    /// No row has ever had a count above this.
    pub fn greatest_count(&self) -> Count {
        self.greatest_count
    }

    pub fn seal(&mut self, version: u64) {
        self.table.update_lookups();
        let records = self.undo.end();
        self.sealed = Mark {
            version,
            rows: self.table.rows.len(),
            records,
            kept: None,
        };
        self.marks.pop_if(|last| last.version == version);
        self.marks.push(Mark {
            kept: None,
            ..self.sealed
        });
        self.table.rows.seal(version);
    }

    pub fn retain(&mut self, from: u64, pinned: &[u64]) {
        self.marks
            .retain(|mark| mark.version >= from || pinned.contains(&mark.version));
        let pins = self.marks.partition_point(|mark| mark.version < from);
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
                        positions: HashMap::default(),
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
    pub fn marks(&self) -> &[Mark] {
        &self.marks
    }

    /// A row as it was at a mark, unless it came later.
    #[inline]
    pub fn row_at<'a>(&'a self, number: u32, mark: &'a Mark) -> Option<Row<'a>> {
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
    pub fn words_at<'a>(&'a self, numbers: &[u32], mark: &'a Mark, out: &mut [&'a [Word]]) {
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

    /// The rows of [`Factor::changed`], some perhaps many times. It reads none of their copies.
    pub fn touched(&self, old: &Mark, new: &Mark) -> Vec<u32> {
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
    pub fn changed<'a>(&'a self, old: &'a Mark, new: &Mark) -> impl Iterator<Item = u32> + use<'a> {
        let kept = old
            .kept
            .iter()
            .flat_map(|kept| &kept.copies.numbers)
            .copied();
        let recent = self.undo.of(old, new.records).map(|(number, _)| number);
        kept.chain(recent).chain(old.rows..new.rows)
    }

    pub fn bytes(&self) -> usize {
        let pins = self.marks.iter().filter_map(|mark| mark.kept.as_ref());
        let pinned: usize = pins
            .map(|kept| kept.copies.bytes() + kept.positions.allocation_size())
            .sum();
        self.table.bytes() + self.undo.bytes() + pinned
    }
}

#[inline]
fn stamp(row: Row<'_>) -> u64 {
    row.words[row.words.len() - 1]
}
