//! An aggregate over a view as a view of its own, which has no ORDER BY and no LIMIT.
//!
//! Two kinds of condition are left for the reader of that view to apply. One that reads only the
//! aggregate's keys, such as a range of times that moves, picks whole groups. So does
//! `expression = constant`, once that is one more key. Either way the groups that remain have
//! exactly the rows that they had, so they have the same values.

use std::sync::Arc;

use super::describe::describe;
use crate::bind::{BoundView, Named};
use crate::compile::compile;
use crate::lower::lower_plan;
use crate::plan::{Measure, Plan, Reducer, Source};
use crate::{
    Aggregation, Catalog, Expr, Function, GroupedCall, OnError, Operator, Row, Selection, SortKey,
    Type, Value, View, contain, is_liftable, quote_identifier,
};

/// An [`Aggregation`], divided into a view and a read of it.
pub struct KeptAggregate<'a> {
    asked: &'a Aggregation,
    /// What the view computes. Its first keys are those that were asked for.
    grouping: Grouping,
    /// The reader's conditions, over the keys of `grouping`.
    conditions: Vec<Expr>,
    /// A description of the view, as a SELECT. It is the same for all reads that can share the view.
    pub query: String,
}

/// An aggregation whose expressions are all over the columns of the view that it reads.
struct Grouping {
    conditions: Vec<Expr>,
    keys: Vec<Expr>,
    calls: Vec<GroupedCall>,
}

impl Grouping {
    fn of(aggregation: &Aggregation) -> Self {
        let rows = &aggregation.rows;
        let over_view = |expr: &Expr| expr.substitute(&mut |at, _| rows.outputs[at].clone());
        let call = |call: &GroupedCall| GroupedCall {
            argument: over_view(&call.argument),
            filter: call.filter.as_ref().map(over_view),
            ..call.clone()
        };
        let filter = rows.filter.clone();
        Self {
            conditions: filter.map_or_else(Vec::new, |it| it.flatten(Operator::And)),
            keys: aggregation.keys.iter().map(over_view).collect(),
            calls: aggregation.calls.iter().map(call).collect(),
        }
    }

    /// As the query of a view that reads `view`. That view's columns have their positions for ids.
    fn bound(&self, view: &Arc<View>) -> BoundView {
        let scan = Plan::Scan {
            columns: Vec::from_iter(0..view.columns.len()),
            source: Source::View(Box::new(Selection::all(view.clone()))),
        };
        let measure = |call: &GroupedCall| Measure {
            filter: call.filter.clone(),
            distinct: call.distinct,
            ..Measure::reducing(
                Reducer::Exact(call.aggregate.clone()),
                vec![call.argument.clone()],
                call.aggregate.ty,
            )
        };
        let types =
            (self.keys.iter().map(Expr::ty)).chain(self.calls.iter().map(|it| it.aggregate.ty));
        let (first, mut outputs) = (view.columns.len(), Vec::new());
        for (id, ty) in (first..).zip(types) {
            outputs.push(Named::new(
                format!("c{}", outputs.len() + 1),
                Expr::Column(id, ty),
            ));
        }
        let plan = Plan::Aggregate {
            input: Box::new(scan.filter(self.conditions.clone())),
            keys: (first..).zip(self.keys.iter().cloned()).collect(),
            measures: (first + self.keys.len()..)
                .zip(self.calls.iter().map(measure))
                .collect(),
        };
        BoundView {
            plan,
            width: first + outputs.len(),
            outputs,
            ..BoundView::default()
        }
    }

    fn describe(&self, view: &View) -> String {
        let text = |expr: &Expr| describe(expr, &view.columns);
        let call = |call: &GroupedCall| {
            let name = format!("{:?}", call.aggregate.function).to_lowercase();
            let argument = match (call.distinct, is_count_of_rows(call)) {
                (true, _) => format!("DISTINCT {}", text(&call.argument)),
                (false, true) => "*".to_owned(),
                (false, false) => text(&call.argument),
            };
            let written = match &call.filter {
                Some(filter) => format!("{name}({argument}) FILTER (WHERE {})", text(filter)),
                None => format!("{name}({argument})"),
            };
            match (call.aggregate.function, call.aggregate.ty) {
                (Function::Count, Type::Decimal { .. }) => format!("CAST({written} AS numeric)"),
                _ => written,
            }
        };
        let items = (self.keys.iter().map(text)).chain(self.calls.iter().map(call));
        let items = (items.zip(1..)).map(|(item, number)| format!("{item} AS c{number}"));
        let mut query = format!(
            "SELECT {} FROM {}",
            Vec::from_iter(items).join(", "),
            quote_identifier(&view.name)
        );
        if !self.conditions.is_empty() {
            query += &format!(
                " WHERE {}",
                Vec::from_iter(self.conditions.iter().map(text)).join(" AND ")
            );
        }
        if !self.keys.is_empty() {
            let positions = Vec::from_iter((1..=self.keys.len()).map(|it| it.to_string()));
            query += &format!(" GROUP BY {}", positions.join(", "));
        }
        query
    }
}

/// Whether it is what `COUNT(*)` is bound to.
fn is_count_of_rows(call: &GroupedCall) -> bool {
    call.aggregate.function == Function::Count
        && matches!(call.argument, Expr::Literal(Value::Boolean(true), _))
}

/// Whether values of this type can be equal without being [identical](Value::is_identical).
fn has_loose_equality(ty: Type) -> bool {
    ty.is_float()
        || matches!(
            ty,
            Type::Numeric | Type::Interval | Type::Array(_) | Type::Jsonb
        )
}

/// What a condition sets equal to a constant, if that is harmless to compute for every row.
fn fixed_by(condition: &Expr) -> Option<&Expr> {
    match condition.equated()? {
        (fixed, Expr::Literal(value, ty)) | (Expr::Literal(value, ty), fixed) => {
            let is_harmless = fixed.is_cheap() && !fixed.can_fail();
            (fixed.ty() == *ty && !value.is_null() && is_harmless).then_some(fixed)
        }
        _ => None,
    }
}

/// `expr` over `keys`, if it reads no column except through them, and is the same for all of a group's rows.
fn over_keys(expr: &Expr, keys: &[Expr]) -> Option<Expr> {
    match (keys.iter().position(|key| key == expr), expr) {
        (_, Expr::Literal(..)) => Some(expr.clone()),
        (Some(key), _) => Some(Expr::Column(key, expr.ty())),
        (None, Expr::Column(..)) => None,
        (None, Expr::Call(operator, args, ty)) => {
            let compares = matches!(
                operator,
                Operator::Compare(_) | Operator::In | Operator::IsNull
            );
            let is_safe =
                |arg: &Expr| compares || !(keys.contains(arg) && has_loose_equality(arg.ty()));
            let args = args
                .iter()
                .map(|arg| over_keys(arg, keys).filter(|_| is_safe(arg)));
            let args = Option::from_iter(args)?;
            Some(Expr::Call(*operator, args, *ty))
        }
    }
}

impl<'a> KeptAggregate<'a> {
    /// `None` if the aggregation reads a column that no view can, as the hidden key of a table is.
    pub fn of(asked: &'a Aggregation) -> Option<Self> {
        let (view, mut grouping) = (&asked.rows.view, Grouping::of(asked));
        if asked
            .rows
            .outputs
            .iter()
            .chain(&asked.rows.filter)
            .flat_map(Expr::columns)
            .any(|at| at >= view.visible_columns().len())
        {
            return None;
        }
        let mut fixed = Vec::from_iter(grouping.conditions.iter().filter_map(fixed_by));
        fixed.sort_by_key(|key| key.columns());
        for key in fixed {
            if is_liftable(key.ty()) && !grouping.keys.contains(key) {
                grouping.keys.push(key.clone());
            }
        }
        let mut conditions = Vec::new();
        grouping.conditions.retain(|condition| {
            let is_lifted = fixed_by(condition).is_some();
            // Without a key of its own, a reader could be left with several groups to add up.
            let keys = match is_lifted {
                true => &grouping.keys[..],
                false => &grouping.keys[..asked.keys.len()],
            };
            let moved = over_keys(condition, keys).filter(|it| !it.can_fail());
            moved.map(|it| conditions.push(it)).is_none()
        });
        Some(Self {
            asked,
            query: grouping.describe(view),
            grouping,
            conditions,
        })
    }

    /// The view to keep, which has no id or name yet. `None` if no view would give the read's answer.
    pub fn compile(&self, catalog: &Catalog) -> Option<View> {
        if self.may_count_skipped_groups(catalog) {
            return None;
        }
        let query = self.grouping.bound(&self.asked.rows.view);
        contain(|| {
            compile(
                lower_plan(catalog, "kept", query, true)?.own,
                catalog.seed(),
            )
        })
        .ok()
    }

    /// Whether `view` is that view. Nothing may be read from it otherwise.
    pub fn is_kept_in(&self, view: &View, catalog: &Catalog) -> bool {
        self.compile(catalog)
            .is_some_and(|wanted| wanted.has_plan_of(view))
    }

    /// A view on a view does not look at an aggregate that it does not read. So it would count a group
    /// that a plain read skips because that aggregate has outgrown its type.
    fn may_count_skipped_groups(&self, catalog: &Catalog) -> bool {
        let (
            view,
            Grouping {
                conditions,
                keys,
                calls,
            },
        ) = (&self.asked.rows.view, &self.grouping);
        let of_calls = (calls.iter()).flat_map(|it| it.filter.iter().chain([&it.argument]));
        let read = (conditions.iter().chain(keys).chain(of_calls)).flat_map(Expr::columns);
        let used = Vec::from_iter(read.flat_map(|at| view.outputs[at].columns()));
        let mut aggregates = view.aggregates.iter().zip(view.group_keys..);
        catalog.options(view.id).on_error == OnError::Skip
            && aggregates.any(|(it, at)| view.can_overflow(it) && !used.contains(&at))
    }

    /// The read of `view`, in which it [is kept](Self::is_kept_in), that gives the groups
    /// that were asked for. `None` if the view holds them as other types.
    pub fn selection(&self, view: &Arc<View>) -> Option<Selection> {
        let Grouping { keys, calls, .. } = &self.grouping;
        let types = (keys.iter().map(Expr::ty)).chain(calls.iter().map(|it| it.aggregate.ty));
        if !types.eq(view.columns.iter().map(|column| column.ty)) {
            return None;
        }
        let (mut selection, lifted) = (
            Selection::all(view.clone()),
            self.asked.keys.len()..keys.len(),
        );
        selection.outputs.drain(lifted.clone());
        selection.columns.drain(lifted);
        selection.filter = Expr::connect(Operator::And, self.conditions.clone());
        if let Some((order, wanted)) = self.asked.top.as_ref().filter(|_| self.has_keys()) {
            let term = |key: &SortKey| SortKey {
                expr: (key.expr).substitute(&mut |at, _| selection.outputs[at].clone()),
                ..*key
            };
            selection.order = order.iter().map(term).collect();
            selection.limit = Some(*wanted);
        }
        Some(selection)
    }

    fn has_keys(&self) -> bool {
        !self.asked.keys.is_empty()
    }

    /// Completes the rows of the [`selection`](Self::selection). An aggregate without keys has a row
    /// even if its constants pick no group.
    pub fn complete(&self, rows: &mut Vec<Row>) {
        if rows.is_empty() && !self.has_keys() {
            let over_nothing = |call: &GroupedCall| match call.aggregate.function {
                Function::Count => {
                    (Value::Int(0).cast(call.aggregate.ty)).expect("every type of count has a zero")
                }
                _ => Value::Null,
            };
            rows.push(self.asked.calls.iter().map(over_nothing).collect());
        }
    }
}
