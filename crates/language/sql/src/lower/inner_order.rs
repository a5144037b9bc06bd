//! Refuses a view whose first rows would depend on the order of a subquery.
//!
//! In `SELECT * FROM (SELECT ... ORDER BY a) s LIMIT 1`, PostgreSQL and our reads keep the inner order.
//! A view's subqueries have none, so the view would keep other rows.

use sqlparser::ast::{self, Distinct, Expr, NamedWindowExpr, SetExpr, TableFactor, WindowType};

use super::first_rows::remove_parentheses;
use super::tree;
use crate::{SqlError, syntax};

/// Checks a query that has no WITH, and those within it.
pub(super) fn check(query: &ast::Query) -> Result<(), SqlError> {
    let in_expression = |expr: &Expr| match expr {
        Expr::Subquery(subquery) | Expr::InSubquery { subquery, .. } => any_relies(subquery),
        _ => false,
    };
    let what = "in a view, a LIMIT, DISTINCT ON or row_number() that has no ORDER BY of its own, \
        over a query that has one,";
    syntax::refuse([(
        any_relies(query) || tree::contains(query, in_expression),
        what,
    )])
}

/// Whether `query` relies on an inner order, or any of its branches or subqueries in FROM does.
fn any_relies(query: &ast::Query) -> bool {
    fn within(body: &SetExpr) -> bool {
        match body {
            SetExpr::Query(inner) => any_relies(inner),
            SetExpr::SetOperation { left, right, .. } => within(left) || within(right),
            SetExpr::Select(select) => (select.from.iter().flat_map(tree::factors)).any(
                |it| matches!(it, TableFactor::Derived { subquery, .. } if any_relies(subquery)),
            ),
            _ => false,
        }
    }
    relies(query) || within(&query.body)
}

fn relies(query: &ast::Query) -> bool {
    let mut query = query.clone();
    if remove_parentheses(&mut query).is_err() {
        return false;
    }
    let selects = tree::selects(&query.body);
    if (selects.into_iter()).any(|it| reads_in_order(it) && numbers_rows(it)) {
        return true;
    }
    let terms = syntax::order_by(&query).map_or(0, <[_]>::len);
    keeps_an_order(&query.body)
        && !tree::is_grouped(&query)
        && match query.body.as_select().and_then(|it| it.distinct.as_ref()) {
            Some(Distinct::On(keys)) => terms <= keys.len(),
            _ => terms == 0 && syntax::is_limited(&query),
        }
}

/// Whether `select` reads a subquery whose rows come in an order. A join may keep that.
fn reads_in_order(select: &ast::Select) -> bool {
    (select.from.iter().flat_map(tree::factors))
        .any(|it| matches!(it, TableFactor::Derived { subquery, .. } if is_sorted(subquery)))
}

fn is_sorted(query: &ast::Query) -> bool {
    query.order_by.is_some() || (keeps_an_order(&query.body) && !tree::is_grouped(query))
}

fn keeps_an_order(body: &SetExpr) -> bool {
    match body {
        SetExpr::Query(inner) => is_sorted(inner),
        SetExpr::Select(select) => reads_in_order(select),
        SetExpr::SetOperation { left, right, .. } => keeps_an_order(left) || keeps_an_order(right),
        _ => false,
    }
}

/// Whether `select` calls `row_number()` over a window that has no order.
fn numbers_rows(select: &ast::Select) -> bool {
    let has_order = |name: &ast::Ident| {
        select.named_window.iter().any(|it| match &it.1 {
            NamedWindowExpr::WindowSpec(spec) if syntax::name(&it.0) == syntax::name(name) => {
                !spec.order_by.is_empty() || spec.window_name.is_some()
            }
            _ => false,
        })
    };
    let is_unordered = |expr: &Expr| match expr {
        Expr::Function(call) if tree::is_call_of(expr, "row_number") => match &call.over {
            Some(WindowType::WindowSpec(spec)) => {
                spec.order_by.is_empty() && !spec.window_name.as_ref().is_some_and(has_order)
            }
            Some(WindowType::NamedWindow(name)) => !has_order(name),
            None => false,
        },
        _ => false,
    };
    tree::contains(&select.projection, is_unordered)
        || tree::contains(&select.qualify, is_unordered)
}
