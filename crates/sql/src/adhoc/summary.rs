//! Groups the rows of an aggregate over one view, with the code that views use.
//!
//! Groups count against the memory pool, and the work can be cancelled between runs of rows.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};

use datafusion::execution::memory_pool::MemoryReservation;
use skewproof_aggregate::State;
use skewproof_query::{Expr, Row, SqlError, Summary, Value};
use tokio::task::yield_now;

use super::convert::sql_error;

const RUN_ROWS: usize = 8_192;

/// The result of `summary`, given the rows of its input.
pub(super) async fn rows(
    summary: &Summary,
    input: Vec<Row>,
    memory: MemoryReservation,
) -> Result<Vec<Row>, SqlError> {
    let mut groups = Groups::new(summary);
    for run in input.chunks(RUN_ROWS) {
        run.iter().try_for_each(|row| groups.add(row))?;
        memory.try_resize(groups.bytes()).map_err(sql_error)?;
        yield_now().await;
    }
    groups.finish()
}

struct Groups<'a> {
    summary: &'a Summary,
    /// Groups are numbered as they are first seen.
    numbers: HashMap<&'a [Value], usize>,
    /// Each group's keys, and a state for each measure.
    groups: Vec<(&'a [Value], Vec<State>)>,
    /// What DISTINCT measures have counted: the group, the measure and the value.
    counted: HashSet<(usize, usize, Value)>,
}

impl<'a> Groups<'a> {
    fn new(summary: &'a Summary) -> Self {
        let mut groups = Self {
            summary,
            numbers: HashMap::new(),
            groups: Vec::new(),
            counted: HashSet::new(),
        };
        if summary.keys == 0 {
            groups.number(&[]);
        }
        groups
    }

    fn number(&mut self, keys: &'a [Value]) -> usize {
        *self.numbers.entry(keys).or_insert_with(|| {
            let measures = self.summary.measures.iter();
            let states = measures.map(|measure| State::empty(&measure.aggregate));
            self.groups.push((keys, states.collect()));
            self.groups.len() - 1
        })
    }

    fn add(&mut self, row: &'a [Value]) -> Result<(), SqlError> {
        let group = self.number(&row[..self.summary.keys]);
        for (index, measure) in self.summary.measures.iter().enumerate() {
            let value = measure.argument.eval(row)?;
            if !measure.distinct || self.counted.insert((group, index, value.clone())) {
                self.groups[group].1[index].add(&value, 1);
            }
        }
        Ok(())
    }

    /// About what the groups take, with the rows that they will become.
    fn bytes(&self) -> usize {
        let Summary {
            measures,
            order,
            outputs,
            ..
        } = self.summary;
        let each = 4 * size_of::<Row>()
            + measures.len() * size_of::<State>()
            + (order.len() + outputs.len()) * size_of::<Value>();
        self.groups.len() * each + self.counted.capacity() * size_of::<(usize, usize, Value)>()
    }

    fn finish(self) -> Result<Vec<Row>, SqlError> {
        let summary = self.summary;
        let mut ranked = Vec::new();
        for (keys, states) in self.groups {
            let mut group = keys.to_vec();
            for (state, measure) in states.iter().zip(&summary.measures) {
                group.push(state.value(&measure.aggregate)?);
            }
            if let Some(having) = &summary.having
                && !having.eval(&group)?.is_true()
            {
                continue;
            }
            let rank = eval_all(summary.order.iter().map(|key| &key.expr), &group)?;
            ranked.push((rank, eval_all(&summary.outputs, &group)?));
        }
        ranked.sort_by(|(left, _), (right, _)| {
            let terms = summary.order.iter().zip(left.iter().zip(right));
            let mut orders = terms.map(|(key, (left, right))| key.compare(left, right));
            orders
                .find(|order| order.is_ne())
                .unwrap_or(Ordering::Equal)
        });
        let rows = ranked.into_iter().map(|(_, row)| row).skip(summary.offset);
        Ok(rows.take(summary.limit.unwrap_or(usize::MAX)).collect())
    }
}

fn eval_all<'e>(exprs: impl IntoIterator<Item = &'e Expr>, row: &[Value]) -> Result<Row, SqlError> {
    exprs.into_iter().map(|expr| expr.eval(row)).collect()
}
