//! Gives the workers each aggregate or DISTINCT that is directly over one view, so that the view's
//! rows are not fetched. It runs last, when conditions are in place and unread columns are gone.

use std::collections::BTreeMap;

use super::{ColumnId, Computation, Measure, Plan, Query, Reducer, Source};
use crate::{Aggregation, Expr, GroupedCall, Selection, SortKey, Type};

pub(super) fn push_down_all(query: &mut Query) {
    for column in query.computed.values_mut() {
        if let Computation::Subquery(plan, _) = &mut column.kind {
            push_down(plan);
        }
    }
    push_down(&mut query.plan);
}

fn push_down(plan: &mut Plan) {
    plan.inputs_mut().into_iter().for_each(push_down);
    let pushed = match plan {
        Plan::Aggregate {
            input,
            keys,
            measures,
        } => aggregate(input, keys, measures),
        Plan::Distinct { input, keys } => distinct(input, keys),
        Plan::Sort {
            input,
            order,
            keep: Some(keep),
            ..
        } => return note_top(input, order, *keep),
        _ => None,
    };
    if let Some(pushed) = pushed {
        *plan = pushed;
    }
}

/// A read of all the rows of a view that pass a filter, with the position of each of its columns.
struct Rows<'a> {
    selection: &'a Selection,
    columns: BTreeMap<ColumnId, Expr>,
}

impl<'a> Rows<'a> {
    fn of(plan: &'a Plan) -> Option<Self> {
        let Plan::Scan {
            source: Source::View(selection),
            columns,
        } = plan
        else {
            return None;
        };
        let is_suitable = selection.order.is_empty()
            && (selection.limit, selection.offset) == (None, 0)
            && Aggregation::is_possible_over(&selection.view);
        let columns = positions(columns, selection.outputs.iter().map(Expr::ty));
        is_suitable.then_some(Self { selection, columns })
    }

    fn call(&self, measure: &Measure) -> Option<GroupedCall> {
        let (Reducer::Exact(aggregate), [argument], []) =
            (&measure.reducer, &measure.args[..], &measure.order[..])
        else {
            return None;
        };
        Some(GroupedCall {
            aggregate: aggregate.clone(),
            argument: rewrite(argument, &self.columns)?,
            filter: match &measure.filter {
                Some(filter) => Some(rewrite(filter, &self.columns)?),
                None => None,
            },
            distinct: measure.distinct,
        })
    }

    fn grouped(&self, keys: Vec<Expr>, calls: Vec<GroupedCall>, columns: Vec<ColumnId>) -> Plan {
        let source = Source::Aggregation(Box::new(Aggregation {
            rows: self.selection.clone(),
            keys,
            calls,
            top: None,
        }));
        Plan::Scan { source, columns }
    }
}

fn positions(ids: &[ColumnId], types: impl Iterator<Item = Type>) -> BTreeMap<ColumnId, Expr> {
    let columns = types.enumerate().map(|(at, ty)| Expr::Column(at, ty));
    ids.iter().copied().zip(columns).collect()
}

/// `expr` with each column replaced, if it reads no other columns than these.
fn rewrite(expr: &Expr, columns: &BTreeMap<ColumnId, Expr>) -> Option<Expr> {
    let is_local = expr.columns().iter().all(|id| columns.contains_key(id));
    is_local.then(|| expr.substitute(&mut |id, _| columns[&id].clone()))
}

fn aggregate(
    input: &Plan,
    keys: &[(ColumnId, Expr)],
    measures: &[(ColumnId, Measure)],
) -> Option<Plan> {
    let rows = Rows::of(input)?;
    let ids = (keys.iter().map(|it| it.0)).chain(measures.iter().map(|it| it.0));
    let keys = keys.iter().map(|(_, key)| rewrite(key, &rows.columns));
    let calls = measures.iter().map(|(_, measure)| rows.call(measure));
    Some(rows.grouped(
        keys.collect::<Option<_>>()?,
        calls.collect::<Option<_>>()?,
        ids.collect(),
    ))
}

/// A DISTINCT is a grouping if its keys are exactly the columns that are fetched.
fn distinct(input: &Plan, keys: &[Expr]) -> Option<Plan> {
    let rows = Rows::of(input)?;
    let mut ids = Option::<Vec<_>>::from_iter(keys.iter().map(Expr::as_column))?;
    ids.sort_unstable();
    ids.dedup();
    let keys = rows.columns.values().cloned().collect();
    (!ids.is_empty() && rows.columns.keys().eq(&ids)).then(|| rows.grouped(keys, Vec::new(), ids))
}

fn note_top(input: &mut Plan, order: &[SortKey], keep: usize) {
    let Plan::Scan {
        source: Source::Aggregation(aggregation),
        columns,
    } = input
    else {
        return;
    };
    let key_types = aggregation.keys.iter().map(Expr::ty);
    let types = key_types.chain(aggregation.calls.iter().map(|call| call.aggregate.ty));
    let positions = positions(columns, types);
    let moved = |key: &SortKey| {
        let expr = rewrite(&key.expr, &positions)?;
        Some(SortKey { expr, ..*key })
    };
    aggregation.top = Option::from_iter(order.iter().map(moved)).map(|order| (order, keep));
}
