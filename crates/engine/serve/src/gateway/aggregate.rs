//! Runs an ad hoc aggregate over one view. `protocol::aggregate` has the method.
//!
//! The gateway holds the buckets, and the spanning groups of one pass. There are as many passes as
//! it takes to keep the latter few, so its memory does not grow with the view.

use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_query::{
    Aggregation, Expr, Function, GroupedCall, OnError, Row, Shape, SqlError, View,
};

use crate::gateway::compile::{compile, needs_only_keys, unfold};
use crate::gateway::errors::expressions_can_fail;
use crate::gateway::passes::Passes;
use crate::protocol::aggregate::{AggregatePage, Bucketing, Buckets, ITEM_BYTES, rows_of};
use crate::protocol::group_table::GroupTable;
use crate::protocol::search::Search;
use crate::{Cells, Memory, ReadError, RecordGrouping, groups_can_fail, records_can_fail};

/// A row for each bucket, with its keys and then the value of each call, in no particular order.
/// If the aggregation has a `top`, buckets that are not among the first may be missing.
pub async fn aggregate(
    aggregation: &Aggregation,
    cells: &impl Cells,
    memory: &impl Memory,
) -> Result<Vec<Row>, ReadError> {
    let view = &*aggregation.rows.view;
    if !Aggregation::is_possible_over(view) {
        let why = format!("view \"{}\" has just been replaced; try again", view.name);
        return Err(SqlError::new("40001", why).into());
    }
    let bucketing = Arc::new(bucketing(aggregation, cells.on_error()));
    let mut buckets = Buckets::new(bucketing.clone());
    let mut passes = Passes::new(cells, &aggregation.rows, bucketing.clone());
    while let Some(pages) = passes.next().await? {
        for page in pages {
            if !buckets.table.merge(&page.buckets) {
                return Err(SqlError::internal("a cell sent buckets of another kind").into());
            }
            memory.set(buckets.table.items * ITEM_BYTES)?;
        }
    }
    while passes.begin_parts() {
        let mut groups = SpanningGroups::new(view, &bucketing);
        while let Some(pages) = passes.next().await? {
            for page in pages {
                groups.add(page, &mut buckets)?;
                memory.set((buckets.table.items + groups.items()) * ITEM_BYTES)?;
            }
        }
        groups.finish(&mut buckets)?;
    }
    memory.set(2 * buckets.table.items * ITEM_BYTES)?;
    Ok(rows_of(
        &bucketing.calls,
        bucketing.top.as_ref(),
        buckets.table,
    )?)
}

/// The spanning groups of one pass.
struct SpanningGroups<'a> {
    view: &'a View,
    /// Without any states if keys alone make a group's row, which is then added at its first part.
    table: GroupTable<Group>,
    needs_states: bool,
}

impl<'a> SpanningGroups<'a> {
    fn new(view: &'a View, bucketing: &Bucketing) -> Self {
        let needs_states = bucketing.key_columns.is_none();
        let empty = Vec::from_iter(needs_states.then(|| Group::empty(view)));
        Self {
            view,
            table: GroupTable::new(view.group_keys, empty),
            needs_states,
        }
    }

    fn items(&self) -> usize {
        let states = usize::from(self.needs_states) * self.view.aggregates.len();
        self.table.len() * (1 + states)
    }

    fn add(&mut self, page: AggregatePage, buckets: &mut Buckets) -> Result<(), SqlError> {
        let mut outcome = Ok(());
        page.parts
            .unpack(self.view, |key, part| match self.table.entry(key) {
                ([group], _) => group.merge(part),
                (_, true) if outcome.is_ok() => {
                    outcome = buckets.add_group(self.view, key, || &*part).map(drop);
                }
                _ => {}
            });
        outcome
    }

    fn finish(self, buckets: &mut Buckets) -> Result<(), SqlError> {
        for (key, states) in self.table.into_list().iter() {
            if let [group] = states {
                buckets.add_group(self.view, key, || group)?;
            }
        }
        Ok(())
    }
}

/// If not, a part cannot tell whether its group has a row.
pub(super) fn all_have_rows(view: &View, on_error: OnError) -> bool {
    // An overflow takes a group's row away only if it is skipped.
    let can_lose_row = match on_error {
        OnError::Fail => expressions_can_fail(view),
        OnError::Skip => groups_can_fail(view),
    };
    view.having.is_none() && !can_lose_row && !records_can_fail(view)
}

fn bucketing(aggregation: &Aggregation, on_error: OnError) -> Bucketing {
    let (rows, view) = (&aggregation.rows, &*aggregation.rows.view);
    let search = Search {
        outputs: None,
        ..compile(rows).0
    };
    let RecordGrouping { keys, calls } = RecordGrouping::of(aggregation);
    let of_calls = (calls.iter()).flat_map(|it| std::iter::once(&it.argument).chain(&it.filter));
    let read = || (search.filter.iter().chain(&keys)).chain(of_calls.clone());
    let order = aggregation.top.iter().flat_map(|(order, _)| order);
    let is_cheap = search.is_cheap && (read().chain(order.map(|it| &it.expr))).all(Expr::is_cheap);
    let all_have_rows = all_have_rows(view, on_error);
    let on_keys = |expr: &Expr| needs_only_keys(view, &unfold(view, expr));
    let mut columns = Vec::from_iter(read().flat_map(Expr::columns));
    columns.sort_unstable();
    columns.dedup();
    let call_composes =
        |call: &GroupedCall| call.filter.iter().all(on_keys) && composes(view, call);
    let groups_compose =
        (search.filter.iter().chain(&keys)).all(on_keys) && calls.iter().all(call_composes);
    Bucketing {
        lists_rows: false,
        top: aggregation.top.clone(),
        key_columns: (all_have_rows && view.shape == Shape::Grouped && read().all(on_keys))
            .then_some(columns),
        parts_compose: all_have_rows && (view.shape == Shape::Bag || groups_compose),
        search: Search {
            on_error,
            is_cheap,
            ..search
        },
        keys,
        calls,
    }
}

/// Whether a call gives the same over the rows that a group's parts would make as over its own row.
fn composes(view: &View, call: &GroupedCall) -> bool {
    let (argument, outer) = (unfold(view, &call.argument), call.aggregate.function);
    if needs_only_keys(view, &argument) {
        return call.distinct || matches!(outer, Function::Min | Function::Max);
    }
    let inner = argument.as_column().map(|at| at - view.group_keys);
    let inner = inner.map(|index| view.aggregates[index].function);
    match (outer, inner) {
        (Function::Sum, Some(Function::Count)) => !call.distinct,
        (Function::Min | Function::Max, _) => inner == Some(outer),
        _ => false,
    }
}
