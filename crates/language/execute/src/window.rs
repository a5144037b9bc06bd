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
use crate::memory::Reservation;
use crate::sort::Sorted;
use crate::{Consumer, Executor, Flow};

/// The rows of one partition, in order.
struct Partition<'p, 'a> {
    executor: &'p Executor<'a>,
    order: &'p [SortKey],
    carried: &'p [ColumnId],
    rows: &'p [Sorted],
    /// For each row, the number of its group of peers.
    group_of: Vec<usize>,
    /// The first row of each group of peers, and then the number of rows.
    group_starts: Vec<usize>,
}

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
            let (mut group_of, mut group_starts) = (Vec::new(), vec![0]);
            for (number, peers) in rows.chunk_by(|a, b| a.keys == b.keys).enumerate() {
                group_of.extend(std::iter::repeat_n(number, peers.len()));
                group_starts.push(group_of.len());
            }
            let partition = Partition {
                executor: self,
                order: &window.order,
                carried,
                rows,
                group_of,
                group_starts,
            };
            let results = (window.calls.iter()).map(|(_, call)| partition.call(call, &mut memory));
            let mut results: Vec<_> = results.collect::<Result<_, _>>()?;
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

impl Partition<'_, '_> {
    /// The call's result for each row.
    fn call(&self, call: &WindowCall, memory: &mut Reservation) -> Result<Vec<Value>, SqlError> {
        if let WindowFunction::Aggregate(measure) = &call.function {
            return self.aggregate(measure, &call.frame, memory);
        }
        let values = (0..self.rows.len()).map(|row| {
            self.executor.step()?;
            let value = self.value(call, row)?;
            memory.add_value(&value)?;
            Ok(value)
        });
        values.collect()
    }

    fn value(&self, call: &WindowCall, row: usize) -> Result<Value, SqlError> {
        let (rows, group) = (self.rows.len(), self.group_of[row]);
        let peers = self.group_starts[group]..self.group_starts[group + 1];
        let count = |count: usize| Value::Int(count as i64);
        let at = |expr, row: Option<usize>| row.map_or(Ok(Value::Null), |row| self.eval(expr, row));
        Ok(match &call.function {
            WindowFunction::RowNumber => count(row + 1),
            WindowFunction::Rank => count(peers.start + 1),
            WindowFunction::DenseRank => count(group + 1),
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
            WindowFunction::Aggregate(_) => Value::Null,
        })
    }

    fn aggregate(
        &self,
        measure: &Measure,
        frame: &Frame,
        memory: &mut Reservation,
    ) -> Result<Vec<Value>, SqlError> {
        // Frames that end with the partition grow when they are visited from its last row.
        let is_backwards =
            frame.end == FrameBound::Unbounded && matches!(measure.reducer, Reducer::Exact(_));
        let (count, mut values) = (self.rows.len(), Vec::<Value>::new());
        let (mut accumulator, mut covered) = (Accumulator::new(measure), 0..0);
        let mut held = self.executor.budget.reserve();
        for visited in 0..count {
            self.executor.step()?;
            let frame = self.frame(
                frame,
                if is_backwards {
                    count - 1 - visited
                } else {
                    visited
                },
            )?;
            let value = match values.last() {
                Some(previous) if frame == covered => previous.clone(),
                _ => {
                    if frame.start > covered.start || frame.end < covered.end {
                        accumulator = Accumulator::new(measure);
                        covered = frame.start..frame.start;
                        held.shrink_to(0);
                    }
                    for added in (frame.start..covered.start).chain(covered.end..frame.end) {
                        self.executor
                            .load(self.carried, &self.rows[added].carried)?;
                        (self.executor).accumulate(&mut accumulator, measure, &mut held)?;
                    }
                    covered = frame;
                    accumulator.value(measure)?
                }
            };
            memory.add_value(&value)?;
            values.push(value);
        }
        if is_backwards {
            values.reverse();
        }
        Ok(values)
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
            self.group_starts[moved(self.group_of[row], distance, self.group_starts.len() - 1)]
        };
        let (key, limit) = match bound {
            FrameBound::Unbounded => return Ok(if is_end { self.rows.len() } else { 0 }),
            FrameBound::Rows(distance) => return Ok(moved(row, *distance, self.rows.len())),
            FrameBound::Groups(distance) => return Ok(by_groups(*distance)),
            FrameBound::Range { key, limit } => (key, self.eval(limit, row)?),
        };
        let (mut low, mut high) = (0, self.rows.len());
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
        self.executor.load(self.carried, &self.rows[row].carried)?;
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

/// The bucket of `row` when `rows` are dealt into buckets as evenly as can be, the larger first.
fn bucket_of(row: usize, rows: usize, buckets: usize) -> usize {
    let (size, larger) = (rows / buckets, rows % buckets);
    match row.checked_sub(larger * (size + 1)) {
        Some(rest) => larger + rest / size,
        None => row / (size + 1),
    }
}
