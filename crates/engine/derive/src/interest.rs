//! Passes over the entries whose rows the dependent's filter would drop, before they are read.
//!
//! Many views each want a few rows of one large view. Reading an entry and finishing its row costs
//! about a hundred times as much as testing one value of its root row. An entry is passed over only
//! if nothing about it can fail, since a source's errors reach the dependent whatever its filter.

use skewproof_join::{FactorRow, Measure, Program, Reading};
use skewproof_query::{ColumnTest, Expr, Shape, View};

/// Tests of the source's keys and aggregates, which are numbered as in its outputs.
pub(crate) fn tests_of(source: &View, needed: &[bool], dependent: &Program) -> Vec<ColumnTest> {
    let view = dependent.view();
    let inputs = Vec::from_iter(crate::derivation::inputs_from(source, dependent));
    let can_fail = source
        .outputs
        .iter()
        .chain(&source.having)
        .any(Expr::can_fail)
        || (source.aggregates.iter().zip(needed))
            .any(|(it, needed)| *needed && source.can_overflow(it));
    let ([input], false, Shape::Grouped | Shape::Bag) = (&inputs[..], can_fail, source.shape)
    else {
        return Vec::new();
    };
    let filter = (view.aliases[input.alias].filter.iter())
        .filter(|it| input.branch.is_none() && !it.can_fail());
    let tests = filter.flat_map(Expr::conjuncts).filter_map(ColumnTest::of);
    let stored = |test: ColumnTest| {
        let column = source
            .outputs
            .get(test.column)?
            .for_comparing()
            .as_column()?;
        Some(ColumnTest { column, ..test })
    };
    tests.filter_map(stored).collect()
}

/// Those tests that a cell can make on a root row, each with whether it is of a key.
pub(crate) struct Interest<'a>(Vec<(&'a ColumnTest, Measure, bool)>);

impl<'a> Interest<'a> {
    pub fn new(tests: &'a [ColumnTest], reading: Reading<'_>) -> Self {
        let keys = reading.view().group_keys;
        let measured = tests.iter().filter_map(|test| {
            let measure = match test.column.checked_sub(keys) {
                None => reading.key_measure(test.column),
                Some(aggregate) => reading.aggregate_measure(aggregate),
            };
            Some((
                test,
                measure.filter(|it| it.factor == 0 && it.is_exact())?,
                test.column < keys,
            ))
        });
        let cannot_fail = (0..reading.factors()).all(|it| reading.max_count(it).is_some());
        Self(measured.filter(|_| cannot_fail).collect())
    }

    /// Whether an entry may matter, given its root row before and after. Its aggregates say so only
    /// if those rows are all that there is of its group.
    pub fn covers<'r>(
        &self,
        rows: impl FnOnce() -> [Option<FactorRow<'r>>; 2],
        are_all: bool,
    ) -> bool {
        let passes = |row: FactorRow<'_>| {
            (self.0.iter()).all(|(test, measure, is_key)| {
                !(*is_key || are_all) || test.accepts(&row.value(measure))
            })
        };
        self.0.is_empty()
            || rows()
                .into_iter()
                .flatten()
                .filter(|row| !row.is_empty())
                .any(passes)
    }
}
