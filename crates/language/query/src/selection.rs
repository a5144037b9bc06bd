//! A read of one view that the engine can answer without a general query processor.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Column, Expr, SortKey, View};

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
}
