//! What one dependent needs of one source, and what a group of the source contributes to it.
//!
//! Only the columns that the dependent reads are derived, so that a count which changes all the
//! time costs nothing to a dependent that reads only a maximum. HAVING and the outputs that can fail
//! are evaluated too, because they decide whether the group has a row at all. An aggregate that none
//! of these use is ignored, even if its value has outgrown its type.
//!
//! # Errors
//!
//! A group contributes the row of its good combinations, if that can be computed. If the source has
//! `on_error = 'fail'`, a group that fails contributes its error as well, unless that is an overflow
//! in a column that is not read. The dependent counts it as a failed record, until the group stops
//! failing.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_aggregate::{Failure, Group, GroupRow, Partial, State};
use skewproof_join::{Program, Weight};
use skewproof_query::{
    Aggregate, Argument, Expr, Input, OnError, Row, Shape, SqlError, Value, View,
};

/// One source as one dependent reads it, through any number of aliases.
pub struct Derivation {
    /// The source, with NULL in place of each output that need not be evaluated.
    pub(crate) source: View,
    pub(crate) dependent: Arc<Program>,
    /// The source's columns that the dependent reads, ascending.
    pub(crate) columns: Vec<usize>,
    /// Whether each of the source's aggregates is needed.
    pub(crate) needed: Vec<bool>,
    /// The keys and aggregates, numbered as in the outputs, from which those columns and HAVING follow.
    pub(crate) inputs: Vec<usize>,
    /// Whether it matters how many combinations a group has, and not only that it has some.
    pub(crate) needs_count: bool,
    /// How far a row of an ordered source sees before it, and after it.
    pub(crate) reach: Option<[crate::reach::Reach; 2]>,
    /// What a row must pass for the dependent to want it. See `interest.rs`.
    pub(crate) interest: crate::interest::Interest,
    is_cheap: bool,
}

/// What one complete group contributes.
#[derive(Default)]
pub(crate) struct Contribution {
    /// Each with how many copies of it there are. Only a ranked view's group can have several.
    pub rows: Vec<(Row, Weight)>,
    pub failure: Option<Failure>,
}

/// The ways in which `dependent` reads `source`.
pub(crate) fn inputs_from<'a>(
    source: &View,
    dependent: &'a Program,
) -> impl Iterator<Item = Input<'a>> {
    (dependent.view().inputs()).filter(|input| input.stream.view() == Some(source.id))
}

impl Derivation {
    /// How `dependent` reads `source`.
    pub fn new(source: &View, dependent: Arc<Program>) -> Self {
        let inputs = inputs_from(source, &dependent);
        let columns = BTreeSet::from_iter(inputs.flat_map(|it| dependent.columns_read_from(it)));

        let mut source = source.clone();
        for (column, output) in source.outputs.iter_mut().enumerate() {
            // An error's example names the group's keys by the columns that show them.
            let is_key =
                (output.for_comparing().as_column()).is_some_and(|key| key < source.group_keys);
            if !(columns.contains(&column) || output.can_fail() || is_key) {
                *output = Expr::Literal(Value::Null, output.ty());
            }
        }
        let evaluated = source.outputs.iter().chain(&source.having);
        let is_cheap = source.ordering.is_none()
            && evaluated.clone().all(Expr::is_cheap)
            && inputs_from(&source, &dependent).all(|input| dependent.is_cheap_input(input));
        let used = BTreeSet::from_iter(evaluated.flat_map(Expr::columns));
        let needed =
            (0..source.aggregates.len()).map(|at| used.contains(&(source.group_keys + at)));
        let needed = Vec::from_iter(needed);
        let read = columns
            .iter()
            .map(|at| &source.outputs[*at])
            .chain(&source.having);
        let inputs = BTreeSet::from_iter(read.flat_map(Expr::columns));
        let counts_copies =
            |it: &Aggregate| it.argument == Argument::Star || it.function.reads_values();
        let mut aggregates = source.aggregates.iter().zip(&needed);
        Self {
            needs_count: matches!(source.shape, Shape::Bag | Shape::Ranked(_) | Shape::Ordered)
                || aggregates.any(|(it, needed)| *needed && counts_copies(it)),
            interest: crate::interest::Interest::new(&source, &needed, &dependent),
            inputs: Vec::from_iter(inputs),
            needed,
            reach: source
                .ordering
                .as_ref()
                .map(|it| crate::reach::Reach::of(&it.window)),
            is_cheap,
            source,
            dependent,
            columns: Vec::from_iter(columns),
        }
    }

    /// The dependent's program.
    pub fn dependent(&self) -> &Arc<Program> {
        &self.dependent
    }

    /// Whether every expression that is evaluated for a change is [cheap](Expr::is_cheap). Otherwise a
    /// few changes can take any amount of time and memory.
    pub fn is_cheap(&self) -> bool {
        self.is_cheap
    }

    /// Whether a group has to be merged even if it lies in one cell. With a DISTINCT aggregate it
    /// has many entries there, and a total has a row although it has no entry.
    pub(crate) fn merges_every_group(&self) -> bool {
        self.source.keys.len() > self.source.group_keys || self.source.shape == Shape::Total
    }

    /// Removes what no contribution depends on, so that a change to that does not show.
    pub(crate) fn reduce(&self, mut partial: Partial) -> Partial {
        for (state, needed) in partial.states.iter_mut().zip(&self.needed) {
            if !needed {
                *state = State::Count(0);
            }
        }
        if !self.needs_count {
            partial.count = partial.count.min(1);
        }
        if let Some(failures) = &mut partial.failure {
            failures.combinations = 0;
        }
        partial
    }

    /// The contribution of a complete group, which is made of [reduced](Self::reduce) parts.
    pub(crate) fn finish(&self, key: &[Value], group: &Group, on_error: OnError) -> Contribution {
        let (source, fails) = (&self.source, on_error == OnError::Fail);
        // Under 'skip', the source has no row if any output that is evaluated here overflows.
        let is_needed = |column| !fails || self.columns.contains(&column);
        let weighed = |row, copies| (row, Weight::of_copies(copies));
        let checked = |row: GroupRow| {
            row.check(is_needed).map_err(SqlError::clone)?;
            Ok(weighed(row.values, row.copies))
        };
        let rows: Result<Vec<_>, SqlError> = match source.ranking() {
            Some(ranking) => (group.leaders(source, ranking, key))
                .map(|rows| rows.into_iter().map(|it| weighed(it.0, it.1)).collect()),
            None => (group.row(source, key)).and_then(|row| row.into_iter().map(checked).collect()),
        };
        let failures = group.partial.failure.as_ref().filter(|_| fails);
        let failure = failures.and_then(|failures| failures.least()).cloned();
        // A ranked group has many rows, and the good ones must not be skipped with a bad one.
        let own = (rows.as_ref().err()).filter(|_| fails || source.ranking().is_some());
        Contribution {
            failure: failure.or_else(|| Some(Failure::of_group(source, key, own?))),
            rows: rows.unwrap_or_default(),
        }
    }
}
