//! Reads the parts of set operations out of the parser's tree.

use sqlparser::ast::{self, SelectItem, SetExpr, SetOperator, SetQuantifier, TableFactor};

use super::{is_limited, refuse_foreign_clauses, unnested};
use crate::SqlError;

/// The alias under which `generate_series(1, n)` only repeats the rows of the relation before it.
pub(crate) const COPIES: &str = "#copies";

/// The query that has this body and no other clause.
pub(crate) fn query_of(body: SetExpr) -> ast::Query {
    ast::Query {
        with: None,
        body: Box::new(body),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }
}

/// Whether a query has no clause beside its body.
pub(crate) fn is_bare(query: &ast::Query) -> bool {
    query.with.is_none()
        && query.order_by.is_none()
        && !is_limited(query)
        && refuse_foreign_clauses(query).is_ok()
}

/// The operands of a nest of UNION ALL, in order. Anything else is its own only operand.
pub(crate) fn union_operands(body: &SetExpr) -> Vec<&SetExpr> {
    let (mut operands, mut pending) = (Vec::new(), vec![body]);
    while let Some(body) = pending.pop() {
        match body {
            SetExpr::SetOperation {
                op: SetOperator::Union,
                set_quantifier: SetQuantifier::All,
                left,
                right,
            } => pending.extend([&**right, &**left]),
            SetExpr::Query(inner) if is_set_operation(body) => pending.push(&inner.body),
            _ => operands.push(body),
        }
    }
    operands
}

/// The NULLs and quoted literals among the `width` outputs of an operand, each with its position.
/// They take their types from the other operands. One that stands between two `*` is not found.
pub(crate) fn untyped_outputs(body: &SetExpr, width: usize) -> Vec<(usize, &ast::Expr)> {
    let items = match body {
        SetExpr::Query(inner) if inner.order_by.is_none() => {
            return untyped_outputs(&inner.body, width);
        }
        SetExpr::Select(select) if select.distinct.is_none() => &select.projection,
        _ => return Vec::new(),
    };
    fn placed((item, position): (&SelectItem, usize)) -> Option<(usize, &ast::Expr)> {
        match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                Some((position, expr))
            }
            _ => None,
        }
    }
    let mut outputs = Vec::from_iter(items.iter().zip(0..width).map_while(placed));
    let rest = items[outputs.len()..].iter().rev();
    outputs.extend(rest.zip((0..width).rev()).map_while(placed));
    outputs.retain(|(_, expr)| {
        matches!(unnested(expr), ast::Expr::Value(literal)
            if literal.value == ast::Value::Null || literal.value.clone().into_string().is_some())
    });
    outputs
}

/// The `n` of a FROM item `generate_series(1, n)` whose alias is [`COPIES`].
pub(crate) fn copies(table: &ast::TableWithJoins) -> Option<&ast::Expr> {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr::Expr};
    match &table.relation {
        TableFactor::Table {
            name,
            alias: Some(alias),
            args: Some(list),
            ..
        } if alias.name.value == COPIES
            && name.to_string() == "generate_series"
            && table.joins.is_empty()
            && let [Unnamed(Expr(first)), Unnamed(Expr(count))] = &list.args[..]
            && first.to_string() == "1" =>
        {
            Some(count)
        }
        _ => None,
    }
}

/// Whether a body is a set operation, in any parentheses that add no clause.
pub(crate) fn is_set_operation(body: &SetExpr) -> bool {
    match body {
        SetExpr::Query(inner) => is_bare(inner) && is_set_operation(&inner.body),
        other => matches!(other, SetExpr::SetOperation { .. }),
    }
}

/// `SELECT * FROM (query)`.
pub(crate) fn select_all(query: ast::Query) -> Result<ast::Query, SqlError> {
    let mut outer = crate::lower::parse("SELECT * FROM (SELECT 1) AS \"#all\"")?;
    if let SetExpr::Select(select) = &mut *outer.body
        && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
    {
        **subquery = query;
    }
    Ok(outer)
}

/// The UNION ALL of at least one operand.
pub(crate) fn union_all(operands: impl Iterator<Item = SetExpr>) -> Result<SetExpr, SqlError> {
    let unite = |left, right| SetExpr::SetOperation {
        op: SetOperator::Union,
        set_quantifier: SetQuantifier::All,
        left: Box::new(left),
        right: Box::new(right),
    };
    (operands.reduce(unite)).ok_or_else(|| SqlError::internal("a union has no operand"))
}
