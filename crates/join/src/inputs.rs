//! What routers send to cells, and what cells store: one alias's records, cut down and combined.

use std::sync::Arc;

use skewproof_query::{SqlError, Type, Value, Variable};

use crate::columns::Columns;
use crate::plan::Relation;
use crate::word::{Boxes, NULL, SIGN, are_plain};

/// Rows of one alias: values for its variables, with the count and aggregates of their records.
///
/// If the alias's filter or a binding failed on a record, one last row carries the least such
/// error. Its variables are NULL. It is routed like any other, and spoils each cell that it reaches.
pub struct Inputs {
    pub(crate) relation: Arc<Relation>,
    pub(crate) alias: usize,
    /// Each row is a key and a payload, with a count above zero.
    pub(crate) columns: Columns,
    pub(crate) boxes: Boxes,
    pub(crate) failure: Option<SqlError>,
}

impl Inputs {
    /// Empty, with room for this many rows.
    pub(crate) fn new(relation: &Arc<Relation>, alias: usize, rows: usize) -> Self {
        Self {
            relation: Arc::clone(relation),
            alias,
            columns: Columns::new(relation.delta_shape().width, rows),
            boxes: Boxes::default(),
            failure: None,
        }
    }

    /// An index into the view's aliases.
    pub fn alias(&self) -> usize {
        self.alias
    }

    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.columns.len() + usize::from(self.failure.is_some())
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether this is the row that carries a failure.
    pub fn is_failure(&self, row: usize) -> bool {
        row >= self.columns.len()
    }

    /// [`Value::fingerprint`] of [`Inputs::value`] for every row.
    pub fn fingerprints(&self, variable: Variable) -> Vec<u64> {
        let mut prints = Vec::with_capacity(self.len());
        if let Ok(column) = self.relation.keys.binary_search(&variable) {
            let ty = self.relation.types[column];
            let words = self.columns.words[column].iter().copied();
            let is_integer = matches!(ty, Type::Int | Type::BigInt | Type::Date | Type::Timestamp);
            if is_integer && are_plain(words.clone()) {
                // An integer is its own fingerprint.
                prints.extend(words.map(|word| word ^ SIGN));
            } else {
                prints.extend(words.map(|word| match self.boxes.get(word) {
                    Some(value) => value.fingerprint(),
                    None => self.boxes.value(word, ty).fingerprint(),
                }));
            }
        }
        prints.resize(self.len(), Value::Null.fingerprint());
        prints
    }

    /// A row's value for a variable, or NULL if the alias does not bind it.
    pub fn value(&self, row: usize, variable: Variable) -> Value {
        let Ok(column) = self.relation.keys.binary_search(&variable) else {
            return Value::Null;
        };
        let word = if self.is_failure(row) {
            NULL
        } else {
            self.columns.words[column][row]
        };
        self.boxes.value(word, self.relation.types[column])
    }
}

impl std::fmt::Debug for Inputs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Inputs")
            .field("alias", &self.alias)
            .field("len", &self.len())
            .finish()
    }
}
