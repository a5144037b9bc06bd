//! Runs an ad hoc aggregate over one view. `protocol::aggregate` has the method.
//!
//! The gateway holds the buckets, and the spanning groups of one pass. There are as many passes as
//! it takes to keep the latter few, so its memory does not grow with the view.

use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{
    Aggregation, Expr, Function, GroupedCall, OnError, Row, Shape, SqlError, View,
};

use crate::gateway::compile::{compile, fixed_keys, needs_only_keys, unfold};
use crate::gateway::errors::expressions_can_fail;
use crate::gateway::links::{any_cell_can_fail, cell_of_failed_records};
use crate::protocol::aggregate::{AggregatePage, AggregatePass, Bucketing, Buckets, Leaders};
use crate::protocol::group_table::GroupTable;
use crate::protocol::key_set::Fixed;
use crate::protocol::search::Search;
use crate::protocol::{Answer, Refusal, Request, ScanPage};
use crate::{Cells, Memory, ReadError, Unavailable, groups_can_fail, records_can_fail};

/// About the most parts in one pass.
const PARTS_PER_PASS: u64 = 512 << 10;
/// About the most parts that one round trip brings from all its cells together.
const PARTS_PER_TRIP: usize = 128 << 10;
/// The same for the items of buckets. It is larger, since rows are combined only within a page.
const ITEMS_PER_TRIP: usize = 1 << 20;
/// No cell's page is larger than this.
const MAX_PAGE_ITEMS: usize = 64 << 10;
/// The memory that an item of a bucket takes, with its share of the tables' spare room.
const BYTES_PER_ITEM: usize = 80;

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
    let fixed = fixed_keys(&aggregation.rows);
    let plan = Arc::new(cells.plan().clone());
    let mut asked = match any_cell_can_fail(view, cells.on_error()) {
        true => Vec::from_iter(0..plan.cells()),
        false => bucketing.search.keys.cells(view, &plan),
    };
    let failed = cell_of_failed_records(view, &plan, cells.on_error());
    asked.extend(failed.filter(|cell| !asked.contains(cell)));
    let pass = |share| AggregatePass {
        bucketing: bucketing.clone(),
        share,
    };
    let mut buckets = Buckets::new(bucketing.clone());
    let (mut parts, mut with_parts) = (0_u64, Vec::new());
    run_pass(cells, &plan, &fixed, &asked, pass(None), |cell, page| {
        parts = parts.saturating_add(page.parts_left);
        with_parts.extend((page.parts_left > 0).then_some(cell));
        if !buckets.merge(&page.buckets) {
            return Err(SqlError::internal("a cell sent buckets of another kind"));
        }
        memory.set(buckets.items * BYTES_PER_ITEM)
    })
    .await?;
    with_parts.sort_unstable();
    with_parts.dedup();
    let passes = parts.div_ceil(PARTS_PER_PASS);
    for share in 0..passes {
        let mut groups = SpanningGroups::new(view, &bucketing);
        let pass = pass(Some((share, passes)));
        run_pass(cells, &plan, &fixed, &with_parts, pass, |_, page| {
            groups.add(page, &mut buckets)?;
            memory.set((buckets.items + groups.items()) * BYTES_PER_ITEM)
        })
        .await?;
        groups.finish(&mut buckets)?;
    }
    memory.set(2 * buckets.items * BYTES_PER_ITEM)?;
    Ok(rows_of(&bucketing, buckets)?)
}

fn rows_of(bucketing: &Bucketing, buckets: Buckets) -> Result<Vec<Row>, SqlError> {
    let buckets = buckets.into_list();
    let rows = (buckets.iter()).map(|(key, states)| bucketing.finish(key, states));
    let Some(top) = &bucketing.top else {
        return rows.collect();
    };
    let mut leaders = Leaders::new(top.clone());
    for row in rows {
        leaders.offer(row?, 0)?;
    }
    Ok(leaders.take().map(|(row, _)| row).collect())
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

/// Asks these cells for every page of a pass. Each round trip is sent before the pages of the last
/// are taken, so that the cells and the gateway work at the same time.
async fn run_pass(
    cells: &impl Cells,
    plan: &Arc<Plan>,
    fixed: &Fixed,
    asked: &[CellIndex],
    pass: AggregatePass,
    mut take: impl FnMut(CellIndex, AggregatePage) -> Result<(), SqlError>,
) -> Result<(), ReadError> {
    let mut unfinished = Vec::from_iter(asked.iter().map(|&cell| (cell, None)));
    let mut pages = Vec::new();
    while !unfinished.is_empty() {
        let all = pass.share.map_or(ITEMS_PER_TRIP, |_| PARTS_PER_TRIP);
        let items = (all / unfinished.len()).clamp(1, MAX_PAGE_ITEMS) as u32;
        let request = |below| Request {
            plan: Some(plan.clone()),
            page: ScanPage { below, items },
            on_error: cells.on_error(),
            aggregate: Some(pass.clone()),
            ..Request::default()
        };
        let requests = unfinished.iter().map(|&(cell, at)| (cell, request(at)));
        let responses = cells.ask(cells.version(), requests.collect());
        (pages.drain(..)).try_for_each(|(cell, page)| take(cell, page))?;
        let responses = responses.await?;
        let unavailable = || Unavailable("a cell did not answer at this version".to_owned());
        if responses.len() != unfinished.len() {
            return Err(unavailable().into());
        }
        let mut errors = Vec::new();
        for ((cell, below), response) in std::mem::take(&mut unfinished).into_iter().zip(responses)
        {
            let mut page = match response.open().and_then(|answer| page_in(answer, fixed)) {
                Ok(Some(page)) if page.rest.zip(below).is_none_or(|(now, was)| now < was) => page,
                Err(Refusal::ViewFailed(error)) => {
                    errors.push(error);
                    continue;
                }
                Err(Refusal::Missing(why)) => return Err(Unavailable(why).into()),
                _ => return Err(unavailable().into()),
            };
            errors.extend(page.error.take());
            unfinished.extend(page.rest.map(|rest| (cell, Some(rest))));
            pages.push((cell, page));
        }
        if let Some(error) = errors.into_iter().min() {
            return Err(error.into());
        }
    }
    Ok((pages.into_iter()).try_for_each(|(cell, page)| take(cell, page))?)
}

/// Fails if a record has failed that concerns the reader of a shared view who has `fixed` these keys.
fn page_in(answer: Answer, fixed: &Fixed) -> Result<Option<AggregatePage>, Refusal> {
    let failures = answer.scoped_failures.into_iter();
    let errors = failures.filter_map(|(scope, error)| scope.concerns(fixed).then_some(error));
    (errors.min()).map_or(Ok(answer.aggregated), |it| Err(Refusal::ViewFailed(it)))
}

fn bucketing(aggregation: &Aggregation, on_error: OnError) -> Bucketing {
    let (rows, view) = (&aggregation.rows, &*aggregation.rows.view);
    let search = Search {
        outputs: None,
        ..compile(rows).0
    };
    let over_view = |expr: &Expr| expr.substitute(&mut |column, _| rows.outputs[column].clone());
    let keys = Vec::from_iter(aggregation.keys.iter().map(over_view));
    let calls = Vec::from_iter(aggregation.calls.iter().map(|call| GroupedCall {
        argument: over_view(&call.argument),
        filter: call.filter.as_ref().map(over_view),
        ..call.clone()
    }));
    let of_calls = (calls.iter()).flat_map(|it| std::iter::once(&it.argument).chain(&it.filter));
    let read = || (search.filter.iter().chain(&keys)).chain(of_calls.clone());
    let order = aggregation.top.iter().flat_map(|(order, _)| order);
    let is_cheap = search.is_cheap && (read().chain(order.map(|it| &it.expr))).all(Expr::is_cheap);
    // An overflow takes a group's row away only if it is skipped.
    let can_lose_row = match on_error {
        OnError::Fail => expressions_can_fail(view),
        OnError::Skip => groups_can_fail(view),
    };
    // Otherwise a part cannot tell whether its group has a row.
    let all_have_rows = view.having.is_none() && !can_lose_row && !records_can_fail(view);
    let on_keys = |expr: &Expr| needs_only_keys(view, &unfold(view, expr));
    let mut columns = Vec::from_iter(read().flat_map(Expr::columns));
    columns.sort_unstable();
    columns.dedup();
    let call_composes =
        |call: &GroupedCall| call.filter.iter().all(on_keys) && composes(view, call);
    let groups_compose =
        (search.filter.iter().chain(&keys)).all(on_keys) && calls.iter().all(call_composes);
    Bucketing {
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
