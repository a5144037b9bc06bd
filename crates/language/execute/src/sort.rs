//! Sorting. Under a limit it keeps only about twice the rows that can still be returned.

use std::cmp::Ordering;

use skewproof_query::plan::{ColumnId, Plan, Query, Source};
use skewproof_query::{Row, SortKey, SqlError, Value};

use crate::memory::{Reservation, row_bytes};
use crate::{Consumer, Executor, Flow};

/// Rows beyond a limit are dropped only once there are at least this many.
const SURPLUS_ROWS: usize = 1_024;

/// A row that waits to be sorted.
pub(crate) struct Sorted {
    pub keys: Row,
    pub carried: Row,
}

/// Which of two lists of sort keys comes first.
pub(crate) fn compare(order: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    let terms = order.iter().zip(left.iter().zip(right));
    let mut orders = terms.map(|(key, (left, right))| key.compare(left, right));
    orders
        .find(|order| order.is_ne())
        .unwrap_or(Ordering::Equal)
}

/// Makes the answer of `query` a function of its inputs' rows, whatever their order. A view's rows
/// come in the order of a hash table, which differs from one read to the next.
pub fn order_inputs(query: &Query, inputs: &mut [(Source, Vec<Row>)]) {
    if !query.depends_on_order() {
        return;
    }
    for (source, rows) in inputs {
        let is_unordered = match source {
            Source::View(it) => it.order.is_empty() && it.limit.is_none() && it.offset == 0,
            Source::Aggregation(_) => true,
            Source::Table(_) => false,
        };
        if is_unordered {
            rows.sort_unstable_by(|a, b| a.cmp(b).then_with(|| compare_spellings(a, b)));
        }
    }
}

/// Orders rows that are equal but print differently, as 1.0 and 1.00 do.
fn compare_spellings(left: &[Value], right: &[Value]) -> Ordering {
    let differing = left.iter().zip(right).find(|(a, b)| !a.is_identical(b));
    differing.map_or(Ordering::Equal, |(a, b)| a.to_string().cmp(&b.to_string()))
}

impl Executor<'_> {
    pub(crate) fn sort(
        &self,
        input: &Plan,
        order: &[SortKey],
        keep: Option<usize>,
        carried: &[ColumnId],
        consume: Consumer,
    ) -> Flow {
        let mut memory = self.budget.reserve();
        for row in self.sorted(input, order, keep, carried, &mut memory)? {
            self.load(carried, &row.carried)?;
            consume()?;
        }
        Ok(())
    }

    /// The first `keep` rows of `input` in order, and perhaps more.
    pub(crate) fn sorted(
        &self,
        input: &Plan,
        order: &[SortKey],
        keep: Option<usize>,
        carried: &[ColumnId],
        memory: &mut Reservation,
    ) -> Result<Vec<Sorted>, SqlError> {
        let sort = |rows: &mut Vec<Sorted>| rows.sort_by(|a, b| compare(order, &a.keys, &b.keys));
        let mut rows = Vec::new();
        self.run_whole(input, &mut || {
            rows.push(Sorted {
                keys: self.eval_row(order.iter().map(|key| &key.expr), memory)?,
                carried: self.save(carried, memory)?,
            });
            if let Some(keep) = keep
                && rows.len().saturating_sub(keep) > keep.max(SURPLUS_ROWS)
            {
                sort(&mut rows);
                rows.truncate(keep);
                let bytes = |row: &Sorted| row_bytes(&row.keys) + row_bytes(&row.carried);
                memory.shrink_to(rows.iter().map(bytes).sum());
            }
            Ok(())
        })?;
        sort(&mut rows);
        Ok(rows)
    }
}
