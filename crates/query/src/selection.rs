//! A read of one view that the engine can answer without a general query processor.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sqlparser::ast;

use crate::bind::{Binder, Named, Scope, output_named, output_numbered};
use crate::{
    Catalog, Column, Expr, Operator, SqlError, Type, Value, View, position_or_push, syntax,
};

/// `SELECT outputs FROM view WHERE filter ORDER BY order LIMIT limit OFFSET offset`.
/// Every expression is over the view's columns.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    /// What is read.
    pub view: Arc<View>,
    /// Keeps the rows for which it is true.
    pub filter: Option<Expr>,
    /// Most significant first.
    pub order: Vec<SortKey>,
    /// The most rows to return.
    pub limit: Option<usize>,
    /// Rows to skip first.
    pub offset: usize,
    /// One for each of `columns`.
    pub outputs: Vec<Expr>,
    /// What the reader gets.
    pub columns: Vec<Column>,
}

/// One term of ORDER BY.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    /// What is compared.
    pub expr: Expr,
    /// Largest first.
    pub descending: bool,
    /// Whether NULL comes before every value, whatever the direction.
    pub nulls_first: bool,
}

impl Selection {
    /// `SELECT * FROM view`.
    pub fn all(view: Arc<View>) -> Self {
        let columns = view.columns.clone();
        let outputs = columns
            .iter()
            .enumerate()
            .map(|(index, column)| Expr::Column(index, column.ty))
            .collect();
        Self {
            view,
            filter: None,
            order: Vec::new(),
            limit: None,
            offset: 0,
            outputs,
            columns,
        }
    }

    /// Compiles `query`. It is `0A000` if that is not a plain read of one view.
    pub fn require(catalog: &Catalog, query: &ast::Query) -> Result<Self, SqlError> {
        let select = syntax::select(query)?;
        syntax::refuse([
            (syntax::is_distinct(select), "DISTINCT"),
            (!syntax::group_by(select)?.is_empty(), "GROUP BY"),
            (select.having.is_some(), "HAVING"),
        ])?;
        let (view, scope) = only_view(catalog, select)?;
        let mut binder = Binder::new(&scope);
        let items = binder.select_list(&select.projection)?;
        let order = order_by(&mut binder, query, &items)?;
        syntax::refuse([(!binder.aggregates().is_empty(), "an aggregate")])?;
        let filter = filter(&mut binder, select)?;
        let (limit, offset) = limit_and_offset(query)?;
        Ok(Self {
            view,
            filter,
            order,
            limit,
            offset: offset.unwrap_or(0),
            columns: items.iter().map(Named::column).collect(),
            outputs: items.into_iter().map(|item| item.expr).collect(),
        })
    }
}

impl SortKey {
    /// Which of two values of the term comes first.
    pub fn compare(&self, left: &Value, right: &Value) -> Ordering {
        let (order, is_reversed) = match left.is_null() || right.is_null() {
            true => (left.is_null().cmp(&right.is_null()), self.nulls_first),
            false => (left.cmp(right), self.descending),
        };
        if is_reversed { order.reverse() } else { order }
    }
}

/// The view that is the whole FROM clause, and the names that it provides.
pub(crate) fn only_view(
    catalog: &Catalog,
    select: &ast::Select,
) -> Result<(Arc<View>, Scope), SqlError> {
    let (name, alias) = match &select.from[..] {
        [from] if from.joins.is_empty() => syntax::table(&from.relation)?,
        _ => return Err(SqlError::unsupported("reading anything but one view")),
    };
    let view = catalog
        .view(&name)
        .ok_or_else(|| match catalog.stream(&name) {
            Some(_) => SqlError::unsupported(format_args!("reading the stream \"{name}\"")),
            None => SqlError::no_relation(&name),
        })?;
    let scope = Scope::of(name, alias, Named::columns(&view.columns, 0))?;
    Ok((view.clone(), scope))
}

pub(crate) fn filter(binder: &mut Binder, select: &ast::Select) -> Result<Option<Expr>, SqlError> {
    let Some(written) = &select.selection else {
        return Ok(None);
    };
    let conjuncts = binder.predicate(written, "WHERE")?.flatten(Operator::And);
    Ok(Expr::connect(Operator::And, conjuncts))
}

pub(crate) fn order_by(
    binder: &mut Binder,
    query: &ast::Query,
    items: &[Named],
) -> Result<Vec<SortKey>, SqlError> {
    let terms = match query.order_by.as_ref().map(|order| &order.kind) {
        None => return Ok(Vec::new()),
        Some(ast::OrderByKind::All(_)) => return Err(SqlError::unsupported("ORDER BY ALL")),
        Some(ast::OrderByKind::Expressions(terms)) => terms,
    };
    let mut keys = Vec::new();
    for term in terms {
        let expr = match output_numbered(&term.expr, items, "ORDER BY")?
            .or(output_named(&term.expr, items)?)
        {
            Some(output) => output.clone(),
            None => binder.scalar(&term.expr)?,
        };
        let descending = term.options.asc == Some(false);
        let nulls_first = term.options.nulls_first.unwrap_or(descending);
        position_or_push(
            &mut keys,
            SortKey {
                expr,
                descending,
                nulls_first,
            },
        );
    }
    Ok(keys)
}

pub(crate) fn limit_and_offset(
    query: &ast::Query,
) -> Result<(Option<usize>, Option<usize>), SqlError> {
    let count = |written: Option<&ast::Expr>, clause: &str, code: &str| {
        let Some(written) = written else {
            return Ok(None);
        };
        match Binder::constant(written, Type::BigInt, clause)? {
            Value::Int(count) => usize::try_from(count)
                .map(Some)
                .map_err(|_| SqlError::new(code, format!("{clause} must not be negative"))),
            _ => Ok(None),
        }
    };
    let (limit, offset) = match &query.limit_clause {
        None => (None, None),
        Some(ast::LimitClause::LimitOffset {
            limit,
            offset,
            limit_by,
        }) if limit_by.is_empty() => (limit.as_ref(), offset.as_ref().map(|offset| &offset.value)),
        Some(other) => return Err(SqlError::syntax(other.to_string().trim())),
    };
    let limit = match &query.fetch {
        None => count(limit, "LIMIT", "2201W")?,
        Some(_) if limit.is_some() => return Err(SqlError::syntax("both LIMIT and FETCH")),
        Some(fetch) if fetch.with_ties || fetch.percent => {
            return Err(SqlError::unsupported(fetch));
        }
        Some(ast::Fetch { quantity: None, .. }) => Some(1),
        Some(fetch) => count(fetch.quantity.as_ref(), "LIMIT", "2201W")?,
    };
    Ok((limit, count(offset, "OFFSET", "2201X")?))
}
