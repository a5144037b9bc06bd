//! An aggregate over a view as a view of its own, which has no ORDER BY and no LIMIT.
//!
//! Two kinds of condition are left for the reader of that view to apply. One that reads only the
//! aggregate's keys, such as a range of times that moves, picks whole groups. So does
//! `column = constant`, once the column is one more key. Either way the groups that remain have
//! exactly the rows that they had, so they have the same values.

use std::sync::Arc;

use super::text::sql;
use crate::is_liftable;
use crate::plan::Source;
use crate::{
    Aggregation, Catalog, Expr, Function, GroupedCall, OnError, Operator, Row, Selection, SortKey,
    Statement, Type, Value, View, parse, quote_identifier,
};

/// An [`Aggregation`], divided into a view and a read of it.
pub struct KeptAggregate<'a> {
    asked: &'a Aggregation,
    /// What the view computes. Its first keys are those that were asked for.
    grouping: Grouping,
    /// The reader's conditions, over the keys of `grouping`.
    conditions: Vec<Expr>,
    /// The view's SELECT. It is the same for all reads that can share the view.
    pub query: String,
}

/// An aggregation whose expressions are all over the columns of the view that it reads.
#[derive(PartialEq)]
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

    fn sql(&self, view: &View) -> Option<String> {
        let text = |expr: &Expr| sql(expr, &view.columns);
        let call = |call: &GroupedCall| {
            let name = format!("{:?}", call.aggregate.function).to_lowercase();
            let argument = match (call.distinct, is_count_of_rows(call)) {
                (true, _) => format!("DISTINCT {}", text(&call.argument)?),
                (false, true) => "*".to_owned(),
                (false, false) => text(&call.argument)?,
            };
            let written = match &call.filter {
                Some(filter) => format!("{name}({argument}) FILTER (WHERE {})", text(filter)?),
                None => format!("{name}({argument})"),
            };
            Some(match (call.aggregate.function, call.aggregate.ty) {
                (Function::Count, Type::Decimal { .. }) => format!("CAST({written} AS numeric)"),
                _ => written,
            })
        };
        let items = (self.keys.iter().map(text)).chain(self.calls.iter().map(call));
        let items = (items.zip(1..)).map(|(item, number)| Some(format!("{} AS c{number}", item?)));
        let items = Option::<Vec<_>>::from_iter(items)?.join(", ");
        let mut query = format!("SELECT {items} FROM {}", quote_identifier(&view.name));
        if !self.conditions.is_empty() {
            let conditions = Option::<Vec<_>>::from_iter(self.conditions.iter().map(text))?;
            query += &format!(" WHERE {}", conditions.join(" AND "));
        }
        if !self.keys.is_empty() {
            let positions = Vec::from_iter((1..=self.keys.len()).map(|it| it.to_string()));
            query += &format!(" GROUP BY {}", positions.join(", "));
        }
        Some(query)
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
    /// `None` if the aggregation cannot be written as SQL.
    pub fn of(asked: &'a Aggregation) -> Option<Self> {
        let (view, mut grouping) = (&asked.rows.view, Grouping::of(asked));
        let fixed = grouping.conditions.iter().filter_map(Expr::as_equality);
        let mut fixed = Vec::from_iter(fixed.map(|(column, _)| column));
        fixed.sort_unstable();
        for column in fixed {
            let key = Expr::Column(column, view.columns[column].ty);
            if is_liftable(key.ty()) && !grouping.keys.contains(&key) {
                grouping.keys.push(key);
            }
        }
        let mut conditions = Vec::new();
        grouping.conditions.retain(|condition| {
            let is_lifted = condition.as_equality().is_some();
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
            query: grouping.sql(view)?,
            grouping,
            conditions,
        })
    }

    /// Whether [`query`](Self::query) means in `catalog` just what it was written from. Nothing may
    /// be read from its view otherwise.
    pub fn is_faithful(&self, catalog: &Catalog) -> bool {
        let bound = || {
            let Statement::Other(statement) = parse(&self.query).ok()?.pop()? else {
                return None;
            };
            let crate::ast::Statement::Query(query) = *statement else {
                return None;
            };
            match &crate::plan_read(catalog, &query).ok()?.sources()[..] {
                [Source::Aggregation(it)] if it.rows.view.id == self.asked.rows.view.id => {
                    Some(Grouping::of(it))
                }
                _ => None,
            }
        };
        !self.may_count_skipped_groups(catalog) && bound().is_some_and(|it| it == self.grouping)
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

    /// The read of `view`, which was compiled from [`query`](Self::query), that gives the groups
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
                Function::Count => Value::Int(0),
                _ => Value::Null,
            };
            rows.push(self.asked.calls.iter().map(over_nothing).collect());
        }
    }
}
