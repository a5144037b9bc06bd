//! Finds a condition such as `WHERE n <= 10`, where `n` is a subquery's `row_number()`, and tells the
//! subquery that it need compute no later rank. That is written as its QUALIFY clause.
//!
//! The condition stays where it was. It is never true of NULL, so the rows that an outer join makes in
//! place of those that the subquery no longer has are rejected too.

use std::convert::Infallible;
use std::ops::ControlFlow;

use sqlparser::ast::{
    self, BinaryOperator, JoinConstraint, JoinOperator, SetExpr, TableFactor, VisitorMut,
};

use super::split::{item_expr, item_name};
use super::windows::write_out_named_windows;
use crate::bind::Binder;
use crate::compile::rank_call;
use crate::{Type, Value, syntax, walk};

/// Does so throughout `query`.
pub(super) fn push_down(query: &mut ast::Query) {
    let ControlFlow::Continue(()) = walk::nodes_mut(query, &mut PushDown);
}

struct PushDown;

impl VisitorMut for PushDown {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        write_out_named_windows(select);
        for table in &mut select.from {
            bound_joined(table, &Vec::from_iter(&select.selection));
        }
        ControlFlow::Continue(())
    }
}

/// `conditions` hold of every row that is kept of this join.
fn bound_joined(table: &mut ast::TableWithJoins, conditions: &[&ast::Expr]) {
    let mut conditions = conditions.to_vec();
    for ast::Join {
        relation,
        join_operator,
        ..
    } in table.joins.iter_mut().rev()
    {
        use JoinOperator::{Inner, Join, Left, LeftOuter};
        let mut own = None;
        match &*join_operator {
            Join(JoinConstraint::On(on)) | Inner(JoinConstraint::On(on)) => conditions.push(on),
            Left(JoinConstraint::On(on)) | LeftOuter(JoinConstraint::On(on)) => own = Some(on),
            _ => {}
        }
        bound_factor(
            relation,
            &Vec::from_iter(conditions.iter().copied().chain(own)),
        );
    }
    bound_factor(&mut table.relation, &conditions);
}

fn bound_factor(factor: &mut TableFactor, conditions: &[&ast::Expr]) {
    match factor {
        TableFactor::NestedJoin {
            table_with_joins,
            alias: None,
        } => bound_joined(table_with_joins, conditions),
        TableFactor::Derived {
            subquery, alias, ..
        } if !syntax::is_limited(subquery) => {
            if let SetExpr::Select(select) = &mut *subquery.body
                && select.qualify.is_none()
                && matches!(select.distinct, None | Some(ast::Distinct::All))
            {
                select.qualify = qualify(select, alias.as_ref(), conditions);
            }
        }
        _ => {}
    }
}

/// The bound that `conditions` put on the first of a subquery's ranks that has one.
fn qualify(
    select: &ast::Select,
    alias: Option<&ast::TableAlias>,
    conditions: &[&ast::Expr],
) -> Option<ast::Expr> {
    let renamed = alias.map_or(&[][..], |alias| &alias.columns);
    select.projection.iter().enumerate().find_map(|(at, item)| {
        let call = syntax::unnested(item_expr(item)?);
        rank_call(call)?;
        let is_placed = select.projection[..at]
            .iter()
            .all(|it| item_expr(it).is_some());
        let name = match renamed.get(at) {
            // After a `*` its position, and so its new name, is not known.
            _ if !renamed.is_empty() && !is_placed => return None,
            Some(column) => syntax::name(&column.name),
            None => item_name(item)?,
        };
        let is_rank = |expr: &ast::Expr| match syntax::unnested(expr) {
            ast::Expr::Identifier(column) => syntax::name(column) == name,
            ast::Expr::CompoundIdentifier(parts) => matches!((&parts[..], alias),
                ([relation, column], Some(alias))
                    if syntax::name(relation) == syntax::name(&alias.name)
                        && syntax::name(column) == name),
            _ => false,
        };
        let limits = conditions.iter().filter_map(|it| greatest(it, &is_rank));
        let limit = limits.min()?.max(0).to_string();
        Some(ast::Expr::BinaryOp {
            left: Box::new(call.clone()),
            op: BinaryOperator::LtEq,
            right: Box::new(ast::Expr::value(ast::Value::Number(limit, false))),
        })
    })
}

/// Whether `whole` is at least `bound`, which may have more digits than a double.
fn is_reached(bound: &ast::Expr, whole: i64) -> bool {
    let test = ast::Expr::BinaryOp {
        left: Box::new(ast::Expr::value(ast::Value::Number(
            whole.max(0).to_string(),
            false,
        ))),
        op: BinaryOperator::GtEq,
        right: Box::new(bound.clone()),
    };
    matches!(
        Binder::constant(&test, Type::Boolean, "WHERE"),
        Ok(Value::Boolean(true))
    )
}

/// A number that the rank does not exceed wherever `condition` is true.
fn greatest(condition: &ast::Expr, is_rank: &dyn Fn(&ast::Expr) -> bool) -> Option<i64> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, Or};
    // The greatest whole number that is at most, or that is less than, a constant.
    let below = |expr, is_strict| match Binder::constant(expr, Type::Double, "WHERE") {
        Ok(Value::Double(bound)) if bound.abs() < 1e15 => {
            let whole = bound.floor() as i64;
            Some(whole - i64::from(is_strict && is_reached(expr, whole)))
        }
        _ => None,
    };
    match syntax::unnested(condition) {
        ast::Expr::BinaryOp { left, op, right } => match op {
            And => [left, right]
                .iter()
                .filter_map(|it| greatest(it, is_rank))
                .min(),
            Or => Some(greatest(left, is_rank)?.max(greatest(right, is_rank)?)),
            Eq | Lt | LtEq if is_rank(left) => below(right, *op == Lt),
            Eq | Gt | GtEq if is_rank(right) => below(left, *op == Gt),
            _ => None,
        },
        ast::Expr::Between {
            expr,
            negated: false,
            high,
            ..
        } if is_rank(expr) => below(high, false),
        ast::Expr::InList {
            expr,
            list,
            negated: false,
        } if is_rank(expr) => {
            let items = list.iter().map(|item| below(item, false));
            Option::<Vec<_>>::from_iter(items)?.into_iter().max()
        }
        _ => None,
    }
}
