//! A read of one view that the engine can answer without a general query processor.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Column, Expr, SortKey, View};

/// `SELECT outputs FROM view WHERE filter ORDER BY order LIMIT limit OFFSET offset`.
/// Every expression is over the view's columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// A view is hashed by its id, since the whole of it would take longer than a small read does.
impl Hash for Selection {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.view.id, &self.filter, &self.order).hash(state);
        (self.limit, self.offset, &self.outputs, &self.columns).hash(state);
    }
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
