//! Computes a window for some consecutive rows of a partition, which is how a view follows its changes.

use std::ops::Range;

use skewproof_query::plan::{FrameBound, Reducer, Window, WindowCall, WindowFunction};
use skewproof_query::{Row, SqlError, Value};

use crate::accumulator::Accumulator;
use crate::sort::Sorted;
use crate::window::Partition;
use crate::{Budget, Executor};

/// An aggregate of some rows. It lacks some of them if that is an error.
pub(crate) type Total = (Accumulator, Result<(), SqlError>);

/// Consecutive rows of one partition, in order, each with the number of its copies.
pub type CopiedRows<'a> = [(&'a Row, usize)];

/// What ranks and running totals need of a partition's first rows. Those end with a group of peers.
#[derive(Default)]
pub struct Prefix {
    pub(crate) rows: usize,
    pub(crate) groups: usize,
    /// For each of the window's calls that is a running total.
    totals: Vec<Option<Total>>,
}

impl Prefix {
    /// Whether `call` is a running total, whose state does not grow with its rows.
    pub fn serves(call: &WindowCall) -> bool {
        let WindowFunction::Aggregate(measure) = &call.function else {
            return false;
        };
        call.frame.start == FrameBound::Unbounded
            && !measure.distinct
            && matches!(measure.reducer, Reducer::Exact(_) | Reducer::Total { .. })
    }

    /// About the memory that it refers to.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.totals[..])
    }

    /// The prefix that also has the next `rows`.
    #[must_use]
    pub fn after(&self, window: &Window, rows: &CopiedRows) -> Self {
        with_partition(window, self, rows, |partition| {
            let total = |(at, (_, call)): (usize, &(_, WindowCall))| match &call.function {
                WindowFunction::Aggregate(measure) if Self::serves(call) => {
                    Some(partition.total(measure, self.total(at)))
                }
                _ => None,
            };
            let (rows, groups) = partition.size();
            Self {
                rows: self.rows + rows,
                groups: self.groups + groups,
                totals: window.calls.iter().enumerate().map(total).collect(),
            }
        })
    }

    fn total(&self, call: usize) -> Option<&Total> {
        self.totals.get(call)?.as_ref()
    }
}

/// Each of the `wanted` rows, followed by the results of the window's calls. Each copy counts as a row, and
/// `rows` follow those of `prefix`. An error spoils only the row whose result it is.
pub fn window_rows(
    window: &Window,
    prefix: &Prefix,
    rows: &CopiedRows,
    wanted: Range<usize>,
) -> Vec<Result<Row, SqlError>> {
    let with_room = |row: &[Value]| {
        skewproof_slice::spend(1);
        let mut result = Row::with_capacity(row.len() + window.calls.len());
        result.extend_from_slice(row);
        Ok(result)
    };
    with_partition(window, prefix, rows, |partition| {
        let mut results = Vec::from_iter(wanted.clone().map(|it| with_room(partition.fields(it))));
        for (at, (_, call)) in window.calls.iter().enumerate() {
            let ended =
                partition.call(call, prefix.total(at), wanted.clone(), &mut |row, value| {
                    match (&mut results[row - wanted.start], value) {
                        (Ok(row), Ok(value)) => row.push(value),
                        (result @ Ok(_), Err(error)) => *result = Err(error),
                        (Err(_), _) => {}
                    }
                    Ok(())
                });
            if let Err(error) = ended {
                results.fill(Err(error));
            }
        }
        results
    })
}

fn with_partition<T>(
    window: &Window,
    prefix: &Prefix,
    rows: &CopiedRows,
    work: impl FnOnce(&Partition) -> T,
) -> T {
    let carried = Vec::from_iter(0..rows.first().map_or(0, |(row, _)| row.len()));
    let sorted = |carried: Row| Sorted {
        keys: (window.order.iter())
            .map(|key| key.expr.eval(&carried).unwrap_or_default())
            .collect(),
        carried,
    };
    let mut ends = Vec::new();
    if rows.iter().any(|(_, copies)| *copies != 1) {
        ends.extend(rows.iter().scan(0, |end, (_, copies)| {
            *end += copies;
            Some(*end)
        }));
    }
    let rows = rows.iter().inspect(|_| skewproof_slice::spend(1));
    let rows = Vec::from_iter(rows.map(|(row, _)| sorted(Row::clone(row))));
    let budget = Budget::new(Box::new(|_| Ok(())));
    let pause = || {
        skewproof_slice::spend(crate::STEPS_PER_PAUSE as usize);
        Ok(())
    };
    let executor = Executor::new(&[], &budget, &pause, vec![None; carried.len()]);
    let mut partition = Partition::new(&executor, &window.order, &carried, &rows, &ends);
    partition.earlier = (prefix.rows, prefix.groups);
    work(&partition)
}
