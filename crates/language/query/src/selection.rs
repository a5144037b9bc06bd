//! A read of one view that the engine can answer without a general query processor.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sqlparser::ast;

use crate::plan::Query;
use crate::{Catalog, Column, Expr, SqlError, Value, View};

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
        let plan = Query::new(catalog, query)?;
        plan.as_selection().map_err(SqlError::unsupported)
    }
}

impl SortKey {
    /// The default order: smallest first, and NULL last.
    pub fn ascending(expr: Expr) -> Self {
        Self {
            expr,
            descending: false,
            nulls_first: false,
        }
    }

    /// Which of two values of the term comes first.
    pub fn compare(&self, left: &Value, right: &Value) -> Ordering {
        let (order, is_reversed) = match left.is_null() || right.is_null() {
            true => (left.is_null().cmp(&right.is_null()), self.nulls_first),
            false => (left.cmp(right), self.descending),
        };
        if is_reversed { order.reverse() } else { order }
    }
}
