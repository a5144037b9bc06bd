//! Hands DataFusion's filters to the workers, so that a filtered read ships only what matches.
//!
//! A filter goes back to SQL and through the same binder as a plain read. Only comparisons of
//! columns and constants go, because both engines give those one meaning.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use skewproof_query::{Catalog, Selection, SqlError, Value, View};

use super::convert;
use crate::rewrite;

/// Keeps a pushed filter far below the parser's limit on depth.
const DEPTH_LIMIT: usize = 12;

/// The rows of `view` that pass `filters`, each of which has a [`condition`].
pub(super) fn selection(
    catalog: &Catalog,
    view: &View,
    filters: &[Expr],
) -> Result<Selection, SqlError> {
    let unpushable = || SqlError::internal("a filter cannot be given to the workers");
    let mut sql = format!("SELECT * FROM {}", quoted(&view.name));
    for (position, filter) in filters.iter().enumerate() {
        sql += if position == 0 { " WHERE " } else { " AND " };
        sql += &condition(filter).ok_or_else(unpushable)?;
    }
    Selection::require(catalog, &*rewrite::query(&sql)?)
}

/// `filter` as SQL, if the workers can apply it.
pub(super) fn condition(filter: &Expr) -> Option<String> {
    sql(filter, DEPTH_LIMIT)
}

fn sql(expr: &Expr, depth: usize) -> Option<String> {
    use Operator::*;
    let inner = |expr: &Expr| sql(expr, depth.checked_sub(1)?);
    Some(match expr {
        Expr::Column(column) => quoted(&column.name),
        Expr::Literal(value, _) => constant(value)?,
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or),
            right,
        }) => format!("({} {op} {})", inner(left)?, inner(right)?),
        Expr::Not(operand) => format!("(NOT {})", inner(operand)?),
        Expr::IsNull(operand) => format!("({} IS NULL)", inner(operand)?),
        Expr::IsNotNull(operand) => format!("({} IS NOT NULL)", inner(operand)?),
        Expr::InList(list) if !list.list.is_empty() => {
            let items = list
                .list
                .iter()
                .map(inner)
                .collect::<Option<Vec<_>>>()?
                .join(", ");
            let not = if list.negated { "NOT " } else { "" };
            format!("({} {not}IN ({items}))", inner(&list.expr)?)
        }
        Expr::Like(like) if like.escape_char.is_none() && !like.case_insensitive => {
            let not = if like.negated { "NOT " } else { "" };
            format!(
                "({} {not}LIKE {})",
                inner(&like.expr)?,
                inner(&like.pattern)?
            )
        }
        _ => return None,
    })
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn constant(value: &ScalarValue) -> Option<String> {
    let ty = convert::nearest_type(&value.data_type());
    if ty.arrow() != value.data_type() {
        return None;
    }
    let text = match Value::from_array(&value.to_array().ok()?, 0) {
        Value::Null => "NULL".to_owned(),
        value => format!("'{}'", value.to_string().replace('\'', "''")),
    };
    Some(format!("CAST({text} AS {ty})"))
}
