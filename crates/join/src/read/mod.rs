//! A cell at one version. An entry is a row of the spine that has a row in every side; the product
//! of those rows is worked out only when a reader asks for it.

mod entry;
mod observe;
mod score;

use std::ops::ControlFlow;
use std::sync::Arc;

use skewproof_aggregate::Partial;
use skewproof_query::{SqlError, Type, Value, View};

pub use entry::Entry;
pub use observe::{Interest, Observer, Outline, Scorer};
pub use score::{Ranked, Ranking};

use crate::Cell;
use crate::plan::Relation;
use crate::storage::{Factor, LOOKAHEAD, Mark, Row};
use crate::word::{Word, fits};

/// A cell's share of the view at one version: a [`Partial`] for each value of [`View::keys`].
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

/// The words that some columns of the spine must hold.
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

    /// The least error of a filter or a binding, which spoils the whole view.
    pub fn failure(&self) -> Option<&'a SqlError> {
        let spoiled = self
            .cell
            .spoiled
            .iter()
            .rfind(|(version, _)| *version <= self.version());
        spoiled.map(|(_, error)| error)
    }

    /// The aggregates under one value of the view's keys.
    pub fn get(&self, key: &[Value]) -> Option<Partial> {
        let fixed = self
            .resolve(key.iter().enumerate())
            .filter(|_| key.len() == self.view().keys.len())?;
        let mut partial = None;
        self.visit(self.matching(&self.slice(&fixed), &fixed), |entry| {
            partial = Some(entry.partial());
            ControlFlow::Break(())
        });
        partial
    }

    /// Visits every entry.
    pub fn scan(&self, fixed: &[(usize, Value)], visit: impl FnMut(Entry<'_>) -> ControlFlow<()>) {
        if let Some(fixed) = self.resolve(pairs(fixed)) {
            self.visit(self.matching(&self.slice(&fixed), &fixed), visit);
        }
    }

    /// Visits the entries that are new or changed since `version`: all, if it cannot be read.
    pub fn changed_since(
        &self,
        version: u64,
        fixed: &[(usize, Value)],
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let Some(old) = self.earlier(version) else {
            return self.scan(fixed, visit);
        };
        let Some(fixed) = self.resolve(pairs(fixed)) else {
            return;
        };
        let rows = self
            .slice_within(&fixed, self.changes(old))
            .unwrap_or_else(|| {
                let spine = self.factor(0).changed(old.mark(0), self.mark(0));
                let mut rows: Vec<_> = spine
                    .chain(self.under_changed_sides(old, &fixed, |_, _, _| true))
                    .collect();
                rows.sort_unstable();
                rows.dedup();
                rows
            });
        self.visit(self.matching(&rows, &fixed), |entry| {
            if entry.is_newer_than(old) {
                visit(entry)
            } else {
                ControlFlow::Continue(())
            }
        });
    }

    /// Whether fixing these keys lets a read use an index.
    pub fn is_indexed(&self, keys: &[usize]) -> bool {
        let program = &self.cell.program;
        let is_fixed = |column: &usize| {
            keys.iter()
                .any(|&key| program.key_columns.get(key) == Some(column))
        };
        let spine = &program.factors[0];
        let lookups = spine
            .shape
            .lookups
            .iter()
            .map(|lookup| &lookup.columns)
            .filter(|columns| !columns.is_empty());
        lookups
            .chain([&spine.columns])
            .any(|columns| columns.iter().all(is_fixed))
    }

    fn earlier(&self, version: u64) -> Option<Reading<'a>> {
        self.cell.at(version).filter(|old| old.mark <= self.mark)
    }

    fn factor(&self, factor: usize) -> &'a Factor {
        &self.cell.factors[factor]
    }

    fn mark(&self, factor: usize) -> &'a Mark {
        &self.factor(factor).marks()[self.mark]
    }

    fn relation(&self, factor: usize) -> &'a Relation {
        let program = &self.cell.program;
        &program.relations[program.factors[factor].relation]
    }

    #[inline]
    fn row(&self, factor: usize, number: u32) -> Option<Row<'a>> {
        self.factor(factor).row_at(number, self.mark(factor))
    }

    /// `None` if no row could match.
    fn resolve<'v>(
        &self,
        fixed: impl Iterator<Item = (usize, &'v Value)>,
    ) -> Option<Vec<(usize, Word)>> {
        let word = |(key, value): (usize, &Value)| {
            let column = *self.cell.program.key_columns.get(key)?;
            Some((
                column,
                self.cell
                    .dictionary
                    .find(&as_type(value, self.relation(0).types[column])?)?,
            ))
        };
        fixed.map(word).collect()
    }

    /// Rows of the spine that include all that match.
    fn slice(&self, fixed: &Fixed) -> Vec<u32> {
        self.slice_within(fixed, usize::MAX)
            .unwrap_or_else(|| (0..self.mark(0).rows).collect())
    }

    /// The same, if an index finds no more than `limit`.
    fn slice_within(&self, fixed: &Fixed, limit: usize) -> Option<Vec<u32>> {
        let (spine, table) = (&self.cell.program.factors[0], &self.factor(0).table);
        let word = |column: &usize| Some(fixed.iter().find(|(known, _)| known == column)?.1);
        let key = |columns: &[usize]| columns.iter().map(word).collect::<Option<Vec<_>>>();
        if let Some(key) = key(&spine.columns) {
            return Some(table.find(&key).into_iter().collect());
        }
        let lookups = spine.shape.lookups.iter().enumerate();
        let usable = lookups.filter_map(|(number, lookup)| Some((number, key(&lookup.columns)?)));
        let (lookup, key) = usable
            .filter(|(_, key)| !key.is_empty())
            .max_by_key(|(_, key)| key.len())?;
        let rows: Vec<_> = table
            .walk(lookup, &key)
            .take(limit.saturating_add(1))
            .collect();
        (rows.len() <= limit).then_some(rows)
    }

    /// About how many rows of the factors changed since `old`.
    fn changes(&self, old: Self) -> usize {
        (0..self.cell.factors.len())
            .map(|factor| old.mark(factor).distance(self.mark(factor)))
            .sum()
    }

    /// The spine's rows under each side's row that is new since `old`, or whose change `matters`,
    /// given the side and the row's two payloads.
    fn under_changed_sides(
        self,
        old: Self,
        fixed: &Fixed,
        matters: impl Fn(usize, Row<'_>, Row<'_>) -> bool + Copy,
    ) -> impl Iterator<Item = u32> {
        let sides = self.cell.program.factors.iter().enumerate().skip(1);
        sides.flat_map(move |(side, plan)| {
            let place = self.relation(side).place;
            let changed = self.factor(side).changed(old.mark(side), self.mark(side));
            let keys = changed.filter_map(move |number| {
                let new = self.row(side, number)?;
                let mut key = plan.columns.iter().zip(new.words);
                let is_excluded = key.any(|(column, word)| {
                    fixed
                        .iter()
                        .any(|known| known.0 == *column && known.1 != *word)
                });
                let has_moved = |old: Row<'_>| matters(side, old.after(place), new.after(place));
                (!is_excluded && old.row(side, number).is_none_or(has_moved))
                    .then(|| &new.words[..place.words])
            });
            keys.flat_map(move |key| self.factor(0).table.walk(plan.lookup, key))
        })
    }

    /// Those of the spine's rows that exist at this version and match.
    fn matching(self, rows: &[u32], fixed: &Fixed) -> impl Iterator<Item = (u32, Row<'a>)> {
        let (spine, mark) = (self.factor(0), self.mark(0));
        let prefetch = move |&number: &u32| {
            if number < mark.rows {
                spine.table.rows.prefetch(number);
            }
        };
        rows.iter().take(LOOKAHEAD).for_each(prefetch);
        rows.iter().enumerate().filter_map(move |(index, &number)| {
            rows.get(index + LOOKAHEAD).map(prefetch);
            let row = spine.row_at(number, mark)?;
            fixed
                .iter()
                .all(|&(column, word)| row.words[column] == word)
                .then_some((number, row))
        })
    }

    /// Visits the entries that some rows of the spine make.
    fn visit(
        &self,
        rows: impl Iterator<Item = (u32, Row<'a>)>,
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let (mut parts, mut key) = (Vec::new(), Vec::new());
        'rows: for (number, row) in rows {
            parts.clear();
            parts.push((number, row));
            for (side, plan) in self.cell.program.factors.iter().enumerate().skip(1) {
                key.clear();
                key.extend(plan.columns.iter().map(|&column| row.words[column]));
                let number = self.factor(side).table.find(&key);
                match number.and_then(|number| Some((number, self.row(side, number)?))) {
                    Some(part) => parts.push(part),
                    None => continue 'rows,
                }
            }
            let entry = Entry {
                reading: *self,
                parts: &parts,
            };
            if visit(entry).is_break() {
                return;
            }
        }
    }
}

fn pairs(fixed: &[(usize, Value)]) -> impl Iterator<Item = (usize, &Value)> {
    fixed.iter().map(|(key, value)| (*key, value))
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
