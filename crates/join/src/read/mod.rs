//! A cell at one version. An entry is a row of the spine that has a row in every side; the product
//! of those rows is worked out only when a reader asks for it.

mod entry;
mod rank;

use std::ops::ControlFlow;
use std::sync::Arc;

use skewproof_aggregate::Partial;
use skewproof_query::{SqlError, Type, Value, View};

pub use entry::Entry;
pub use rank::{Ranked, Ranking, Watch};

use crate::Cell;
use crate::plan::Relation;
use crate::storage::{Factor, Mark, Row};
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
type Fixed = Vec<(usize, Word)>;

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
        self.visit(self.indexed(&fixed)?, &fixed, |entry| {
            partial = Some(entry.partial());
            ControlFlow::Break(())
        });
        partial
    }

    /// Visits every entry.
    pub fn scan(&self, fixed: &[(usize, Value)], visit: impl FnMut(Entry<'_>) -> ControlFlow<()>) {
        let Some(fixed) = self.resolve(pairs(fixed)) else {
            return;
        };
        match self.indexed(&fixed) {
            Some(rows) => self.visit(rows, &fixed, visit),
            None => self.visit(0..self.mark(0).rows, &fixed, visit),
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
            .indexed(&fixed)
            .unwrap_or_else(|| self.touched(old, Vec::new(), |_, _, _| true));
        self.visit(rows, &fixed, |entry| {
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
    fn resolve<'v>(&self, fixed: impl Iterator<Item = (usize, &'v Value)>) -> Option<Fixed> {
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

    /// The fewest rows of the spine that an index shows to include all that match, if any helps.
    fn indexed(&self, fixed: &Fixed) -> Option<Vec<u32>> {
        let (spine, table) = (&self.cell.program.factors[0], &self.factor(0).table);
        let key = |columns: &[usize]| -> Option<Vec<Word>> {
            columns
                .iter()
                .map(|column| Some(fixed.iter().find(|(known, _)| known == column)?.1))
                .collect()
        };
        if let Some(key) = key(&spine.columns) {
            return Some(table.find(&key).into_iter().collect());
        }
        let lookups = spine
            .shape
            .lookups
            .iter()
            .enumerate()
            .filter(|(_, columns)| !columns.is_empty());
        let chains = lookups
            .filter_map(|(lookup, columns)| Some((lookup, table.chain(lookup, &key(columns)?))));
        let (lookup, chain) = chains.min_by_key(|(_, chain)| chain.len)?;
        Some(table.walk(lookup, chain).collect())
    }

    /// Adds to `rows` the spine's rows that changed since `old`, and those of each side's row that
    /// is new or whose change `matters`, given the side and the row's two payloads.
    fn touched(
        &self,
        old: Self,
        mut rows: Vec<u32>,
        matters: impl Fn(usize, Row<'_>, Row<'_>) -> bool,
    ) -> Vec<u32> {
        let spine = &self.factor(0).table;
        rows.extend(self.factor(0).changed(old.mark(0), self.mark(0)));
        for (side, plan) in self.cell.program.factors.iter().enumerate().skip(1) {
            let place = self.relation(side).place;
            for number in self.factor(side).changed(old.mark(side), self.mark(side)) {
                let Some(new) = self.row(side, number) else {
                    continue;
                };
                if old
                    .row(side, number)
                    .is_none_or(|old| matters(side, old.after(place), new.after(place)))
                {
                    rows.extend(spine.walk(
                        plan.lookup,
                        spine.chain(plan.lookup, &new.words[..place.words]),
                    ));
                }
            }
        }
        rows.sort_unstable();
        rows.dedup();
        rows
    }

    /// Visits those of the spine's rows that match and are entries at this version.
    fn visit(
        &self,
        rows: impl IntoIterator<Item = u32>,
        fixed: &Fixed,
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let (mut parts, mut key) = (Vec::new(), Vec::new());
        'rows: for number in rows {
            let Some(row) = self.row(0, number) else {
                continue;
            };
            if fixed
                .iter()
                .any(|&(column, word)| row.words[column] != word)
            {
                continue;
            }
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
            if visit(Entry {
                reading: *self,
                parts: &parts,
            })
            .is_break()
            {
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
