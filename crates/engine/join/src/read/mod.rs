//! A cell at one version.
//!
//! An *entry* is a row of the root factor that has a matching row in every side factor, where none of
//! them is [empty](FactorRow::is_empty). The product of those rows is computed only when a reader asks
//! for it. A read sees each factor as it was when the version was sealed, whatever has been inserted
//! since, by means of the undo records in `storage::factor`.

mod entry;
mod frozen;
mod heavy;
mod measure;
mod rows;
mod succession;
mod terms;

use std::ops::ControlFlow;
use std::sync::Arc;

use skewproof_query::{Type, Value, View};

pub use entry::Entry;
pub use frozen::{Bounds, Reach};
pub use heavy::{Effect, HeavyKey};
pub use measure::{Measure, as_double};
pub use rows::{FactorRow, RootRows};

use crate::plan::Relation;
use crate::storage::{Block, Factor, LOOKAHEAD, NO_ROW, Row, STRIDE, VersionMark};
use crate::word::{Boxes, Word, fits};
use crate::{Cell, FIRST_FROZEN_ID, FailedRecords};

/// A cell's share of the view at one version: an [`Entry`] for each value of [`View::keys`].
///
/// `fixed` narrows a read to the entries with these values for these keys, through an index where
/// there is one. NULL matches NULL, and a value of another type matches nothing. Entries come in
/// no useful order, each once, until `visit` breaks.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub(crate) cell: &'a Cell,
    /// An index into each factor's marks.
    pub(crate) mark: usize,
}

/// The words that some columns of the root factor must hold.
type Fixed = [(usize, Word)];

impl<'a> Reading<'a> {
    /// The version that is read.
    pub fn version(&self) -> u64 {
        self.mark(0).version
    }

    /// The view that is read.
    pub fn view(&self) -> &'a Arc<View> {
        &self.cell.program.view
    }

    /// The failed records that this cell has been told of, if there are any.
    pub fn failed_records(&self) -> Option<&'a FailedRecords> {
        self.cell.failed.at(self.version())
    }

    /// Visits every entry.
    pub fn scan(
        &self,
        fixed: &[(usize, Value)],
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let mut flow = ControlFlow::Continue(());
        let mut visit = |entry: Entry<'_>| {
            flow = if flow.is_break() { flow } else { visit(entry) };
            flow
        };
        if let Some(fixed) = self.resolve(fixed) {
            let (slice, boxes) = (self.slice(&fixed), self.cell.dictionary.boxes());
            self.visit(self.matching(&slice, &fixed), boxes, &[], &mut visit);
        }
        let all = || self.stretches().skip(1).flatten().collect();
        let ids = self
            .lookup_frozen(fixed, usize::MAX)
            .map_or_else(all, |found| found.0);
        for ids in ids.chunks(STRIDE) {
            self.entries(ids, |entry| {
                if fixed
                    .iter()
                    .all(|(key, value)| entry.key_value(*key) == *value)
                {
                    _ = visit(entry);
                }
            });
        }
    }

    /// For each of these values of the view's first keys, `false` if it surely has no entry.
    /// It looks for them all at once, so that their cache misses overlap.
    pub fn may_have(&self, keys: &[&[Value]]) -> Vec<bool> {
        let program = &self.cell.program;
        let source = |column: &usize| program.key_columns.iter().position(|held| held == column);
        let sources = Option::<Vec<_>>::from_iter(program.factors[0].columns.iter().map(source));
        let is_given = |source: &usize| keys.iter().all(|key| *source < key.len());
        let Some(sources) = sources.filter(|it| it.iter().all(is_given)) else {
            return vec![true; keys.len()];
        };
        let (mut words, mut found) = (Vec::new(), vec![NO_ROW; keys.len()]);
        for (keys, found) in keys.chunks(STRIDE).zip(found.chunks_mut(STRIDE)) {
            words.clear();
            for key in keys {
                // Any word will do for a value that the cell has never seen.
                let word = |&at: &usize| self.word(at, &key[at]).map_or(0, |(_, word)| word);
                words.extend(sources.iter().map(word));
            }
            self.factor(0).table.find_all(&words, found);
        }
        let mut found = Vec::from_iter(found.into_iter().map(|row| row != NO_ROW));
        self.note_frozen_keys(keys, &mut found);
        found
    }

    /// The [`Entry::id`] of every hot entry is under this. See [`Self::stretches`] for the others.
    #[inline]
    pub fn ids(&self) -> u32 {
        self.mark(0).rows
    }

    /// Whether fixing these keys lets a read use an index.
    pub fn is_indexed(&self, keys: &[usize]) -> bool {
        let program = &self.cell.program;
        let is_fixed = |column: &usize| {
            keys.iter()
                .any(|&key| program.key_columns.get(key) == Some(column))
        };
        let root = &program.factors[0];
        let lookups = root
            .shape
            .lookups
            .iter()
            .filter(|columns| !columns.is_empty());
        lookups
            .chain([&root.columns])
            .any(|columns| columns.iter().all(is_fixed))
    }

    #[inline]
    fn factor(&self, factor: usize) -> &'a Factor {
        &self.cell.factors[factor]
    }

    #[inline]
    fn mark(&self, factor: usize) -> &'a VersionMark {
        &self.factor(factor).marks()[self.mark]
    }

    #[inline]
    fn relation(&self, factor: usize) -> &'a Relation {
        let program = &self.cell.program;
        &program.relations[program.factors[factor].relation]
    }

    #[inline]
    fn row(&self, factor: usize, number: u32) -> Option<Row<'a>> {
        self.factor(factor).row_at(number, self.mark(factor))
    }

    /// Whether a row of a factor has lost everything that it held.
    #[inline]
    fn is_empty(&self, factor: usize, row: Row<'_>) -> bool {
        let relation = self.relation(factor);
        relation.is_empty(&row.words[relation.place.words..])
    }

    /// `None` if no row could match.
    fn resolve(&self, fixed: &[(usize, Value)]) -> Option<Vec<(usize, Word)>> {
        (fixed.iter().map(|(key, value)| self.word(*key, value))).collect()
    }

    /// The value of one of the view's keys in a row of the root factor.
    #[inline]
    fn key_value(&self, words: &[Word], boxes: &Boxes, key: usize) -> Value {
        let column = self.cell.program.key_columns[key];
        boxes.value(words[column], self.relation(0).types[column])
    }

    /// A key's column in the root factor, and the word that stands for `value` there.
    fn word(&self, key: usize, value: &Value) -> Option<(usize, Word)> {
        let column = *self.cell.program.key_columns.get(key)?;
        let value = as_type(value, self.relation(0).types[column])?;
        Some((column, self.cell.dictionary.find(&value)?))
    }

    /// Rows of the root factor that include all that match.
    fn slice(&self, fixed: &Fixed) -> Vec<u32> {
        self.slice_within(fixed, usize::MAX)
            .unwrap_or_else(|| (0..self.mark(0).rows).collect())
    }

    /// The same, if an index finds no more than `limit`.
    fn slice_within(&self, fixed: &Fixed, limit: usize) -> Option<Vec<u32>> {
        let (root, table) = (&self.cell.program.factors[0], &self.factor(0).table);
        let word = |column: &usize| Some(fixed.iter().find(|(known, _)| known == column)?.1);
        let key = |columns: &[usize]| columns.iter().map(word).collect::<Option<Vec<_>>>();
        if let Some(key) = key(&root.columns) {
            return Some(table.find(&key).into_iter().collect());
        }
        let lookups = root.shape.lookups.iter().enumerate();
        let usable = lookups.filter_map(|(number, lookup)| Some((number, key(lookup)?)));
        let (lookup, key) = usable
            .filter(|(_, key)| !key.is_empty())
            .max_by_key(|(_, key)| key.len())?;
        (table.count_under(lookup, &key) <= limit).then(|| table.walk(lookup, &key).collect())
    }

    /// Those of the root factor's rows that exist at this version and match.
    fn matching(self, rows: &[u32], fixed: &Fixed) -> impl Iterator<Item = (u32, Row<'a>)> {
        let (root, mark) = (self.factor(0), self.mark(0));
        let prefetch = move |&number: &u32| {
            if number < mark.rows {
                root.table.rows.prefetch(number);
            }
        };
        rows.iter().take(LOOKAHEAD).for_each(prefetch);
        rows.iter().enumerate().filter_map(move |(index, &number)| {
            rows.get(index + LOOKAHEAD).map(prefetch);
            let row = (root.row_at(number, mark)).filter(|row| !self.is_empty(0, *row))?;
            fixed
                .iter()
                .all(|&(column, word)| row.words[column] == word)
                .then_some((number, row))
        })
    }

    /// The row of a side factor that has the key in a root row.
    fn find_side(
        &self,
        side: usize,
        (number, row): (u32, Row<'_>),
        root_boxes: &Boxes,
        key: &mut Vec<Word>,
    ) -> Option<u32> {
        let columns = self.cell.program.factors[side].columns.iter();
        key.clear();
        key.extend(columns.map(|&column| row.words[column]));
        for word in key.iter_mut().filter(|_| number >= FIRST_FROZEN_ID) {
            if let Some(value) = root_boxes.get(*word) {
                *word = self.cell.dictionary.find(value)?;
            }
        }
        self.factor(side).table.find(key)
    }

    /// Visits the entries that some rows of the root factor make, whose boxed values are in `root_boxes`.
    /// `sides` is empty, or what [`Self::find_sides`] gave for them.
    fn visit(
        &self,
        rows: impl Iterator<Item = (u32, Row<'a>)>,
        root_boxes: &Boxes,
        sides: &[u32],
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let (mut parts, mut key) = (Vec::new(), Vec::new());
        let mut completed = Block::new(self.factor(0).width());
        let len = sides.len() / (self.factors() - 1).max(1);
        'rows: for (at, (number, row)) in rows.enumerate() {
            parts.clear();
            parts.push((number, row));
            for side in 1..self.factors() {
                let found = (sides.get((side - 1) * len + at).copied())
                    .or_else(|| self.find_side(side, (number, row), root_boxes, &mut key));
                match found.and_then(|number| Some((number, self.row(side, number)?))) {
                    Some(part) if !self.is_empty(side, part.1) => parts.push(part),
                    _ => continue 'rows,
                }
            }
            let with_pending;
            let parts = if self.is_under_heavy_key(number) {
                completed.reset(0);
                self.complete(number, row, &mut completed);
                with_pending = [&[(number, completed.row(0))], &parts[1..]].concat();
                &with_pending
            } else {
                &parts
            };
            let entry = Entry {
                reading: *self,
                parts,
                root_boxes,
            };
            if visit(entry).is_break() {
                return;
            }
        }
    }
}

/// The equal value that a column of type `ty` would hold, if there is one.
fn as_type(value: &Value, ty: Type) -> Option<Value> {
    match (value, ty) {
        (
            &Value::Decimal {
                digits,
                scale: from,
            },
            Type::Decimal { scale, .. },
        ) => {
            let power = 10_i128.checked_pow(from.abs_diff(scale).into())?;
            let digits = if from < scale {
                digits.checked_mul(power)?
            } else {
                digits / power
            };
            Some(Value::Decimal { digits, scale }).filter(|rescaled| rescaled == value)
        }
        _ => fits(value, ty).then(|| value.clone()),
    }
}
