//! Reads that fetch a table's rows by their keys.

use std::sync::Arc;

use crate::{Comparison, Expr, Operator, Row, Selection, Type, Value, View};

/// Few enough that each key is looked up, and the table is not scanned.
const KEYS_IN_A_READ: usize = 1024;

impl View {
    /// A table's view without the condition that hides the deletions which it remembers. Cells do not know
    /// of it, so it serves only for [`Selection::lookups`], whose rows the gateway finishes.
    pub fn with_deletions(&self) -> Arc<Self> {
        Arc::new(Self {
            having: None,
            ..self.clone()
        })
    }
}

impl Selection {
    /// The reads that together give the rows of `keys` from a table's view. Each row comes as its key
    /// and then `columns`.
    pub fn lookups(
        view: &Arc<View>,
        keys: &[&Row],
        columns: &[usize],
    ) -> impl Iterator<Item = Self> {
        let key_columns = match view.table() {
            Some(table) if table.key.is_empty() => vec![table.columns.len()],
            table => table.map(|it| it.key.clone()).unwrap_or_default(),
        };
        let wanted = Vec::from_iter(key_columns.iter().chain(columns).copied());
        keys.chunks(KEYS_IN_A_READ).map(move |keys| {
            let column = |at: usize| Expr::Column(at, view.columns[at].ty);
            let is_equal = |(&at, value): (&usize, &Value)| {
                let sides = vec![column(at), Expr::Literal(value.clone(), column(at).ty())];
                Expr::Call(Operator::Compare(Comparison::Equal), sides, Type::Boolean)
            };
            let has_key = |key: &&Row| {
                let parts = key_columns.iter().zip(*key).map(is_equal);
                connect(Operator::And, parts.collect())
            };
            Self {
                filter: Some(connect(Operator::Or, keys.iter().map(has_key).collect())),
                outputs: wanted.iter().map(|&at| column(at)).collect(),
                columns: wanted.iter().map(|&at| view.columns[at].clone()).collect(),
                ..Self::all(view.clone())
            }
        })
    }
}

fn connect(operator: Operator, mut args: Vec<Expr>) -> Expr {
    match args.len() {
        1 => args.swap_remove(0),
        _ => Expr::Call(operator, args, Type::Boolean),
    }
}
