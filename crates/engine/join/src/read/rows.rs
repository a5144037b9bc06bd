//! The factors' rows at a version, for a reader that must avoid multiplying out most entries.
//!
//! Such a reader asks which rows have changed since an earlier version, looks at rows of the root
//! factor alone ([`RootRows`]), and asks for whole entries only where that leaves it in doubt.
//! Factor 0 is the root factor, and the number of one of its rows is the [`Entry::id`].

use std::ops::ControlFlow;

use skewproof_aggregate::Count;
use skewproof_query::Value;

use super::frozen::Fetched;
use super::measure::Shortcut;
use super::{Entry, Measure, Reading};
use crate::FIRST_FROZEN_ID;
use crate::plan::Relation;
use crate::storage::{Block, Row, STRIDE};
use crate::word::{Boxes, SIGN, Word, is_integer, is_plain};

/// One row of one factor, as it was at some version.
#[derive(Clone, Copy)]
pub struct FactorRow<'a> {
    pub(super) relation: &'a Relation,
    pub(super) boxes: &'a Boxes,
    pub(super) row: Row<'a>,
    /// The row's number in its factor. Another key may take it once the row is empty at every
    /// readable version.
    pub number: u32,
}

impl<'a> FactorRow<'a> {
    /// How many records or combinations it stands for. That falls only if rows can leave.
    #[inline]
    pub fn count(&self) -> Count {
        self.relation.layout.count(self.payload().words, 0)
    }

    /// Whether all its records or combinations have left, so that it is in no entry. Its key then
    /// means nothing, unless the row holds something at another readable version.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.relation.is_empty(self.payload().words)
    }

    /// Whether an expression failed on any of them.
    #[inline]
    pub fn has_failed(&self) -> bool {
        let mut failures = self.relation.layout.failures(self.payload().words);
        failures.next().is_some()
    }

    #[inline]
    pub(super) fn payload(&self) -> Row<'a> {
        self.row.after(self.relation.place)
    }
}

/// At most a [`STRIDE`] of rows of the root factor. A row has all the keys of its entry, but the
/// entry exists only once every side factor has a matching row. Methods take a position in `ids`.
pub struct RootRows<'a> {
    reading: Reading<'a>,
    words: &'a [&'a [Word]],
    /// The rows under heavy keys, with what is pending for them, and their ascending positions.
    completed: &'a Block,
    positions: &'a [usize],
    /// The same for the frozen rows.
    frozen: &'a Fetched,
    frozen_positions: &'a [usize],
    /// The [`Entry::id`] of each row.
    pub ids: &'a [u32],
}

impl<'a> Reading<'a> {
    /// How many factors there are: the root factor and the side factors.
    #[inline]
    pub fn factors(&self) -> usize {
        self.cell.factors.len()
    }

    /// The same cell at `version`, if that is retained and is no later than this one.
    pub fn earlier(&self, version: u64) -> Option<Self> {
        let is_comparable = |old: &Self| std::ptr::eq(old.cell, self.cell) && old.mark <= self.mark;
        self.cell.at(version).filter(is_comparable)
    }

    /// A bound on the count of every row of a factor, or `None` if its rows can hold failures.
    pub fn max_count(&self, factor: usize) -> Option<Count> {
        (!self.relation(factor).layout.can_fail()).then(|| self.factor(factor).greatest_count())
    }

    /// A row of a factor, unless it was added after this version. A row of the root factor lacks
    /// the pending changes of [heavy keys](Self::heavy_keys), which [`RootRows`] and entries have.
    #[inline]
    pub fn factor_row(&self, factor: usize, number: u32) -> Option<FactorRow<'a>> {
        Some(self.wrap(factor, (number, self.row(factor, number)?)))
    }

    #[inline]
    pub(super) fn wrap(&self, factor: usize, (number, row): (u32, Row<'a>)) -> FactorRow<'a> {
        FactorRow {
            relation: self.relation(factor),
            boxes: self.cell.dictionary.boxes(),
            row,
            number,
        }
    }

    /// The ids with these values for these keys, and how many rows it took to find them. `None` if
    /// no index finds them within `max_rows`.
    pub fn lookup(&self, fixed: &[(usize, Value)], max_rows: usize) -> Option<(Vec<u32>, usize)> {
        let (mut ids, mut rows) = (Vec::new(), 0);
        if let Some(fixed) = self.resolve(fixed) {
            let slice = self.slice_within(&fixed, max_rows)?;
            ids.extend(self.matching(&slice, &fixed).map(|(id, _)| id));
            rows = slice.len();
        }
        let (frozen, more) = self.lookup_frozen(fixed, max_rows.saturating_sub(rows))?;
        ids.extend(frozen);
        Some((ids, rows + more))
    }

    /// The rows of the root factor that were added, changed or moved since `old`. They may repeat.
    pub fn changed_ids(&self, old: Self) -> Vec<u32> {
        let mut ids = self.factor(0).touched(old.mark(0), self.mark(0));
        ids.extend(self.moved_ids(old));
        ids
    }

    /// Once each, at least the rows of a factor that were added or changed since `old`.
    #[inline]
    pub fn changed_rows(self, factor: usize, old: Self) -> impl Iterator<Item = FactorRow<'a>> {
        let changed = (self.factor(factor)).changed(old.mark(factor), self.mark(factor));
        changed.filter_map(move |number| self.factor_row(factor, number))
    }

    /// Visits the hot ids that match each of these rows of a side factor, with the position of the row.
    pub fn ids_under(
        &self,
        side: usize,
        rows: &[FactorRow<'_>],
        mut visit: impl FnMut(usize, u32),
    ) {
        let (width, ids) = (self.relation(side).place.words, self.ids());
        let mut keys = Vec::with_capacity(rows.len() * width);
        (rows.iter()).for_each(|held| keys.extend_from_slice(&held.row.words[..width]));
        let lookup = (self.factor(0).table).lookup(self.cell.program.factors[side].lookup);
        lookup.walk_all(&keys, rows.len(), |position, id| {
            if id < ids {
                visit(position, id);
            }
        });
    }

    /// Fetches at most a [`STRIDE`] of rows of the root factor, each frozen or under [`Reading::ids`].
    #[inline]
    pub fn with_root_rows(&self, ids: &[u32], read: impl FnOnce(&RootRows<'_>)) {
        let (mut completed, mut positions) = (Block::new(self.factor(0).width()), Vec::new());
        let (reading, words) = (*self, &mut [&[][..]; STRIDE][..ids.len()]);
        let (mut frozen, mut frozen_positions) = (Fetched::default(), Vec::new());
        if self.cell.cold.is_some() && ids.iter().any(|id| *id >= FIRST_FROZEN_ID) {
            let hot: Vec<usize>;
            (frozen_positions, hot) = (0..ids.len()).partition(|at| ids[*at] >= FIRST_FROZEN_ID);
            frozen = self.fetch(&Vec::from_iter(frozen_positions.iter().map(|at| ids[*at])));
            for at in hot {
                words[at] = self.row(0, ids[at]).map_or(&[], |row| row.words);
            }
        } else {
            self.factor(0).words_at(ids, self.mark(0), words);
        }
        for (index, &position) in frozen_positions.iter().enumerate() {
            words[position] = frozen.rows.row(index).words;
        }
        if !self.cell.heavy.is_unused() {
            positions = self.complete_all(ids, &mut completed);
            for (index, &position) in positions.iter().enumerate() {
                words[position] = completed.row(index).words;
            }
        }
        read(&RootRows {
            reading,
            words,
            completed: &completed,
            positions: &positions,
            frozen: &frozen,
            frozen_positions: &frozen_positions,
            ids,
        });
    }

    /// Completes those of some root rows that are under heavy keys, and returns their positions.
    fn complete_all(&self, ids: &[u32], completed: &mut Block) -> Vec<usize> {
        let under_heavy = (0..ids.len()).filter(|&at| self.is_under_heavy_key(ids[at]));
        let mut positions = Vec::from_iter(under_heavy);
        (positions.iter()).for_each(|&at| self.prefetch_terms(ids[at]));
        positions.retain(|&at| {
            let stored = self.row(0, ids[at]);
            (stored.map(|stored| self.complete(ids[at], stored, completed))).is_some()
        });
        positions
    }

    /// Visits the entries of those of at most a [`STRIDE`] of ids that have one.
    pub fn entries(&self, ids: &[u32], mut visit: impl FnMut(Entry<'_>)) {
        for ids in ids.chunk_by(|a, b| (*a < FIRST_FROZEN_ID) == (*b < FIRST_FROZEN_ID)) {
            if ids[0] < FIRST_FROZEN_ID {
                let rows = Vec::from_iter(self.matching(ids, &[]));
                self.visit_all(rows, self.cell.dictionary.boxes(), &mut visit);
                continue;
            }
            let Fetched { rows, boxes } = &self.fetch(ids);
            let rows = ids.iter().enumerate().map(|(at, id)| (*id, rows.row(at)));
            let rows = rows.filter(|(_, row)| !self.is_empty(0, *row));
            self.visit_all(rows.collect(), boxes, &mut visit);
        }
    }

    fn visit_all(
        &self,
        rows: Vec<(u32, Row<'a>)>,
        boxes: &Boxes,
        mut visit: impl FnMut(Entry<'_>),
    ) {
        let sides = self.find_sides(&rows);
        // A frozen row's boxed words are not the cell's, so for those the search has only warmed the cache.
        let are_hot = rows.first().is_some_and(|(id, _)| *id < FIRST_FROZEN_ID);
        let sides = if are_hot || boxes.len() == 0 {
            &sides[..]
        } else {
            &[]
        };
        self.visit(rows.into_iter(), boxes, sides, |entry| {
            visit(entry);
            ControlFlow::Continue(())
        });
    }

    /// Visits the side factors' rows of those of at most a [`STRIDE`] of hot ids that have an entry.
    pub fn sides_of(&self, ids: &[u32], mut visit: impl FnMut(u32, &[FactorRow<'a>])) {
        let (rows, mut parts) = (Vec::from_iter(self.matching(ids, &[])), Vec::new());
        let sides = self.find_sides(&rows);
        for (at, (id, _)) in rows.iter().enumerate() {
            let part = |side| self.factor_row(side, sides[(side - 1) * rows.len() + at]);
            parts.clear();
            parts.extend(
                (1..self.factors())
                    .filter_map(part)
                    .filter(|it| !it.is_empty()),
            );
            if parts.len() + 1 == self.factors() {
                visit(*id, &parts);
            }
        }
    }

    /// For each side factor in turn, the number of its row for each of these, which may be beyond its
    /// last. They are probed all at once, so that their cache misses overlap.
    fn find_sides(&self, rows: &[(u32, Row<'_>)]) -> Vec<u32> {
        let (mut keys, mut found) = (Vec::new(), vec![0; rows.len() * (self.factors() - 1)]);
        for (side, found) in (1..).zip(found.chunks_mut(rows.len().max(1))) {
            let columns = &self.cell.program.factors[side].columns;
            keys.clear();
            keys.reserve(rows.len() * columns.len());
            for (_, row) in rows {
                keys.extend(columns.iter().map(|&column| row.words[column]));
            }
            self.factor(side).table.find_all(&keys, found);
        }
        found
    }
}

impl<'a> RootRows<'a> {
    /// The whole of one row.
    pub fn row(&self, position: usize) -> Option<FactorRow<'a>> {
        let id = self.ids[position];
        match self.positions.binary_search(&position) {
            Ok(index) => Some(self.reading.wrap(0, (id, self.completed.row(index)))),
            Err(_) if id < FIRST_FROZEN_ID => self.reading.factor_row(0, id),
            Err(_) => {
                let index = self.frozen_positions.binary_search(&position).ok()?;
                let row = self.reading.wrap(0, (id, self.frozen.rows.row(index)));
                Some(FactorRow {
                    boxes: &self.frozen.boxes,
                    ..row
                })
            }
        }
    }

    /// Visits the position of each frozen row that has an entry, with its rows in the side factors.
    pub fn sides_of_frozen(
        &self,
        mut visit: impl FnMut(usize, &mut dyn Iterator<Item = FactorRow<'_>>),
    ) {
        let Fetched { rows, boxes } = self.frozen;
        let all = (self.frozen_positions.iter().enumerate())
            .map(|(index, &at)| (self.ids[at], rows.row(index)));
        let live = Vec::from_iter(all.filter(|(_, row)| !self.reading.is_empty(0, *row)));
        let mut positions = self.frozen_positions.iter().copied();
        self.reading.visit_all(live, boxes, |entry| {
            if let Some(at) = positions.find(|at| self.ids[*at] == entry.id()) {
                visit(at, &mut entry.rows().skip(1));
            }
        });
    }

    /// The positions of the rows that are [empty](FactorRow::is_empty).
    #[inline]
    pub fn empty_positions(&self) -> impl Iterator<Item = usize> {
        let root = self.reading.relation(0);
        let is_empty = move |at: &usize| root.is_empty(&self.words[*at][root.place.words..]);
        (0..self.words.len()).filter(is_empty)
    }

    /// Each position whose row may have a [drift](Reading::drift), with that drift.
    pub fn drifts(&self, measure: &Measure) -> impl Iterator<Item = (usize, f64)> {
        (self.positions.iter()).map(|&position| (position, self.drift(position, measure)))
    }

    /// [`Reading::drift`] of one row.
    #[inline]
    pub fn drift(&self, position: usize, measure: &Measure) -> f64 {
        match self.positions {
            [] => 0.0,
            _ => (self.row(position)).map_or(0.0, |row| self.reading.drift(row, measure)),
        }
    }

    /// The value of one of the view's keys.
    pub fn key_value(&self, position: usize, key: usize) -> Value {
        let boxes = match self.ids[position] < FIRST_FROZEN_ID {
            true => self.reading.cell.dictionary.boxes(),
            false => &self.frozen.boxes,
        };
        self.reading.key_value(self.words[position], boxes, key)
    }

    /// Makes `out` the [`Value::fingerprint`] of one of the view's keys in each row.
    pub fn fingerprints(&self, key: usize, out: &mut Vec<u64>) {
        let column = self.reading.cell.program.key_columns[key];
        let is_integer = is_integer(self.reading.relation(0).types[column]);
        let seed = self.reading.view().seed;
        out.resize(self.words.len(), 0);
        for (position, (out, row)) in out.iter_mut().zip(self.words).enumerate() {
            *out = match row[column] {
                word if is_integer && is_plain(word) => seed.scramble(word ^ SIGN),
                _ => self.key_value(position, key).fingerprint(&seed),
            };
        }
    }

    /// [`FactorRow::value`] as a number, if the row has not failed and a word or two give it.
    /// Otherwise the caller must read the [row](Self::row). It is never NaN.
    #[inline(always)]
    pub fn number(&self, position: usize, measure: &Measure) -> Option<f64> {
        measure.shortcut.read(self.words[position])
    }

    /// Sets each of `out` to `map` of a position and its [`RootRows::number`].
    #[inline]
    pub fn map_numbers(
        &self,
        of: &Measure,
        out: &mut [f64],
        map: impl Fn(usize, Option<f64>) -> f64,
    ) {
        // Each arm is compiled to a loop of its own, which does not test the kind of shortcut.
        match of.shortcut {
            known @ Shortcut::Double(_) => known.map(self.words, out, map),
            known @ Shortcut::Integer(_) => known.map(self.words, out, map),
            known @ Shortcut::Count(..) => known.map(self.words, out, map),
            known @ Shortcut::None => known.map(self.words, out, map),
        }
    }
}
