//! Window functions: sorts the input, and computes each call over one partition at a time.
//!
//! An aggregate is carried over from row to row while its frame only grows, and is otherwise computed
//! afresh. So a running total is linear, from either end, and a sliding frame costs its width a row.

use std::ops::Range;

use skewproof_query::plan::{
    ColumnId, Frame, FrameBound, Measure, Plan, Reducer, Window, WindowCall, WindowFunction,
};
use skewproof_query::{Expr, SortKey, SqlError, Value};

use crate::accumulator::Accumulator;

use crate::sort::Sorted;
use crate::stretch::Total;
use crate::{Consumer, Executor, Flow};

/// The rows of one partition, in order.
pub(crate) struct Partition<'p, 'a> {
    executor: &'p Executor<'a>,
    order: &'p [SortKey],
    carried: &'p [ColumnId],
    /// Each stands for one row, or for some copies of it.
    sorted: &'p [Sorted],
    /// How many rows there are up to the end of each of those. Empty if each stands for one.
    ends: &'p [usize],
    /// For each of them, the number of its group of peers.
    group_of: Vec<usize>,
    /// The first row of each group of peers, and then the number of rows.
    group_starts: Vec<usize>,
    /// How many rows and groups come before these, if they are only the end of a partition.
    pub earlier: (usize, usize),
}

/// Takes the result of a call for a row. It may pass an error on, and so end the call.
type Results<'r> = &'r mut dyn FnMut(usize, Result<Value, SqlError>) -> Result<(), SqlError>;

impl Executor<'_> {
    pub(crate) fn window(
        &self,
        input: &Plan,
        window: &Window,
        carried: &[ColumnId],
        consume: Consumer,
    ) -> Flow {
        let partition_keys = window.partition.iter().cloned().map(SortKey::ascending);
        let order: Vec<_> = partition_keys.chain(window.order.clone()).collect();
        let mut memory = self.budget.reserve();
        let rows = self.sorted(input, &order, None, carried, &mut memory)?;
        let width = window.partition.len();
        for rows in rows.chunk_by(|a, b| a.keys[..width] == b.keys[..width]) {
            let mut memory = self.budget.reserve();
            let partition = Partition::new(self, &window.order, carried, rows, &[]);
            let mut results = Vec::new();
            for (_, call) in &window.calls {
                let mut values = vec![Value::Null; rows.len()];
                partition.call(call, None, 0..rows.len(), &mut |row, value| {
                    values[row] = value?;
                    memory.add_value(&values[row])
                })?;
                results.push(values);
            }
            for (position, row) in rows.iter().enumerate() {
                self.load(carried, &row.carried)?;
                for ((id, _), values) in window.calls.iter().zip(&mut results) {
                    self.set(*id, std::mem::take(&mut values[position]));
                }
                consume()?;
            }
        }
        Ok(())
    }
}

impl<'p, 'a> Partition<'p, 'a> {
    pub fn new(
        executor: &'p Executor<'a>,
        order: &'p [SortKey],
        carried: &'p [ColumnId],
        sorted: &'p [Sorted],
        ends: &'p [usize],
    ) -> Self {
        let (mut group_of, mut group_starts) = (Vec::new(), vec![0]);
        for (number, peers) in sorted.chunk_by(|a, b| a.keys == b.keys).enumerate() {
            group_of.extend(std::iter::repeat_n(number, peers.len()));
            group_starts.push(*ends.get(group_of.len() - 1).unwrap_or(&group_of.len()));
        }
        Self {
            executor,
            order,
            carried,
            sorted,
            ends,
            group_of,
            group_starts,
            earlier: (0, 0),
        }
    }

    /// How many rows it has, and how many groups of peers.
    pub fn size(&self) -> (usize, usize) {
        (self.len(), self.group_starts.len() - 1)
    }

    fn len(&self) -> usize {
        *self.ends.last().unwrap_or(&self.sorted.len())
    }

    /// Which of the sorted ones stands for a row.
    fn place(&self, row: usize) -> usize {
        match self.ends {
            [] => row,
            ends => ends.partition_point(|end| *end <= row),
        }
    }

    /// A row's carried values.
    pub fn fields(&self, row: usize) -> &'p [Value] {
        &self.sorted[self.place(row)].carried
    }

    /// The aggregate of the `earlier` rows and all of its own.
    pub fn total(&self, measure: &Measure, earlier: Option<&Total>) -> Total {
        let ((mut accumulator, added), mut held) =
            (start(measure, earlier), self.executor.budget.reserve());
        let add = |row| {
            self.executor.load(self.carried, self.fields(row))?;
            (self.executor).accumulate(&mut accumulator, measure, &mut held)
        };
        let added = added.and_then(|()| (0..self.len()).try_for_each(add));
        (accumulator, added)
    }

    /// Computes the call for each of the `wanted` rows. An aggregate starts from that of the `earlier` ones.
    pub fn call(
        &self,
        call: &WindowCall,
        earlier: Option<&Total>,
        mut wanted: Range<usize>,
        results: Results,
    ) -> Result<(), SqlError> {
        match &call.function {
            WindowFunction::Aggregate(measure) => {
                self.aggregate(measure, earlier, &call.frame, wanted, results)
            }
            WindowFunction::LastMarked { value, marker } => {
                let mut last = Value::Null;
                for row in 0..wanted.end {
                    if self.eval(marker, row)?.is_true() {
                        last = self.eval(value, row)?;
                    }
                    if wanted.contains(&row) {
                        results(row, Ok(last.clone()))?;
                    }
                }
                Ok(())
            }
            _ => wanted.try_for_each(|row| {
                self.executor.step()?;
                results(row, self.value(call, row))
            }),
        }
    }

    fn value(&self, call: &WindowCall, row: usize) -> Result<Value, SqlError> {
        let (rows, group) = (self.len(), self.group_of[self.place(row)]);
        let peers = self.group_starts[group]..self.group_starts[group + 1];
        let count = |count: usize| Value::Int(count as i64);
        let at = |expr, row: Option<usize>| row.map_or(Ok(Value::Null), |row| self.eval(expr, row));
        Ok(match &call.function {
            WindowFunction::RowNumber => count(self.earlier.0 + row + 1),
            WindowFunction::Rank => count(self.earlier.0 + peers.start + 1),
            WindowFunction::DenseRank => count(self.earlier.1 + group + 1),
            WindowFunction::PercentRank => {
                Value::Double(peers.start as f64 / (rows - 1).max(1) as f64)
            }
            WindowFunction::CumeDist => Value::Double(peers.end as f64 / rows as f64),
            WindowFunction::Ntile(buckets) => match self.positive(buckets, 0, "ntile", "22014")? {
                Some(buckets) => count(bucket_of(row, rows, buckets) + 1),
                None if self.eval(buckets, row)?.is_null() => Value::Null,
                None => {
                    return Err(SqlError::unsupported(
                        "ntile of an argument that is NULL only in some rows",
                    ));
                }
            },
            WindowFunction::Shift {
                value,
                offset,
                default,
                backwards,
            } => match self.eval(offset, row)? {
                Value::Int(offset) => {
                    let offset = if *backwards { -offset } else { offset };
                    match row.checked_add_signed(offset as isize) {
                        Some(other) if other < rows => self.eval(value, other)?,
                        _ => self.eval(default, row)?,
                    }
                }
                _ => Value::Null,
            },
            WindowFunction::NthValue(value, nth) => {
                let nth = self.positive(nth, row, "nth_value", "22016")?;
                let mut frame = self.frame(&call.frame, row)?;
                at(value, nth.and_then(|nth| frame.nth(nth - 1)))?
            }
            WindowFunction::LastValue(value) => {
                at(value, self.frame(&call.frame, row)?.next_back())?
            }
            WindowFunction::Aggregate(_) | WindowFunction::LastMarked { .. } => Value::Null,
        })
    }

    fn aggregate(
        &self,
        measure: &Measure,
        earlier: Option<&Total>,
        frame: &Frame,
        wanted: Range<usize>,
        results: Results,
    ) -> Result<(), SqlError> {
        // Frames that end with the partition grow when they are visited from its last row.
        let is_backwards =
            frame.end == FrameBound::Unbounded && matches!(measure.reducer, Reducer::Exact(_));
        let (mut accumulator, mut covered) = (Accumulator::new(measure), 0..0);
        let (mut held, mut previous) = (self.executor.budget.reserve(), None);
        // The accumulator lacks some of the rows that it covers if this is an error.
        let mut added = Ok(());
        for visited in 0..wanted.len() {
            self.executor.step()?;
            let row = if is_backwards {
                wanted.end - 1 - visited
            } else {
                wanted.start + visited
            };
            let frame = self.frame(frame, row)?;
            let value = match previous.take() {
                Some(previous) if frame == covered => previous,
                _ => {
                    if visited == 0 || frame.start > covered.start || frame.end < covered.end {
                        (accumulator, added) = start(measure, earlier);
                        covered = frame.start..frame.start;
                        held.shrink_to(0);
                    }
                    let mut more = (frame.start..covered.start).chain(covered.end..frame.end);
                    added = added.and_then(|()| {
                        more.try_for_each(|row| {
                            self.executor.load(self.carried, self.fields(row))?;
                            (self.executor).accumulate(&mut accumulator, measure, &mut held)
                        })
                    });
                    covered = frame;
                    added.clone().and_then(|()| accumulator.value(measure))
                }
            };
            results(row, previous.insert(value).clone())?;
        }
        Ok(())
    }

    fn frame(&self, frame: &Frame, row: usize) -> Result<Range<usize>, SqlError> {
        let start = self.edge(&frame.start, row, false)?;
        Ok(start..self.edge(&frame.end, row, true)?.max(start))
    }

    /// The first row of a frame, or with `is_end` the first row after it.
    fn edge(&self, bound: &FrameBound, row: usize, is_end: bool) -> Result<usize, SqlError> {
        let moved = |from: usize, distance: i64, most: usize| {
            let from = from + usize::from(is_end);
            from.saturating_add_signed(distance as isize).min(most)
        };
        let by_groups = |distance| {
            self.group_starts[moved(
                self.group_of[self.place(row)],
                distance,
                self.group_starts.len() - 1,
            )]
        };
        let (key, limit) = match bound {
            FrameBound::Unbounded => return Ok(if is_end { self.len() } else { 0 }),
            FrameBound::Rows(distance) => return Ok(moved(row, *distance, self.len())),
            FrameBound::Groups(distance) => return Ok(by_groups(*distance)),
            FrameBound::Range { key, limit } => (key, self.eval(limit, row)?),
        };
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            let order = self.order[0].compare(&self.eval(key, middle)?, &limit);
            if order.is_lt() || (is_end && order.is_eq()) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    fn eval(&self, expr: &Expr, row: usize) -> Result<Value, SqlError> {
        self.executor.load(self.carried, self.fields(row))?;
        self.executor.eval(expr)
    }

    /// The argument of `function` that must be above zero, unless it is NULL.
    fn positive(
        &self,
        expr: &Expr,
        row: usize,
        function: &str,
        code: &str,
    ) -> Result<Option<usize>, SqlError> {
        match self.eval(expr, row)? {
            Value::Int(count @ 1..) => Ok(Some(count as usize)),
            Value::Null => Ok(None),
            _ => {
                let message = format!("argument of {function} must be greater than zero");
                Err(SqlError::new(code, message))
            }
        }
    }
}

fn start(measure: &Measure, earlier: Option<&Total>) -> Total {
    (earlier.cloned()).unwrap_or_else(|| (Accumulator::new(measure), Ok(())))
}

/// The bucket of `row` when `rows` are dealt into buckets as evenly as can be, the larger first.
fn bucket_of(row: usize, rows: usize, buckets: usize) -> usize {
    let (size, larger) = (rows / buckets, rows % buckets);
    match row.checked_sub(larger * (size + 1)) {
        Some(rest) => larger + rest / size,
        None => row / (size + 1),
    }
}
