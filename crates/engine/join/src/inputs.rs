//! What routers send to cells, and what cells store: one alias's records, reduced to the values
//! that the view needs and pre-aggregated by key.

use std::sync::Arc;

use skewproof_hash::Seed;
use skewproof_query::{Value, Variable};

use crate::columns::Columns;
use crate::failed::FailedRow;
use crate::plan::Relation;
use crate::word::{Boxes, SIGN, are_plain, is_integer};

/// Rows of one alias: values for its variables, with the count and aggregates of their records.
///
/// The last rows count the records on which an expression failed. Their variables are NULL, except
/// those of ranges, and they are routed like any others.
pub struct Inputs {
    pub(crate) relation: Arc<Relation>,
    pub(crate) alias: usize,
    /// Each row is a key and a payload, with a count above zero or a failure. For a signed alias it
    /// is a key and weights, which may be negative.
    pub(crate) columns: Columns,
    pub(crate) boxes: Boxes,
    pub(crate) failed: Vec<FailedRow>,
}

impl Inputs {
    /// Empty, with room for this many rows.
    pub(crate) fn new(relation: &Arc<Relation>, alias: usize, rows: usize) -> Self {
        Self {
            relation: Arc::clone(relation),
            alias,
            columns: Columns::new(relation.delta_shape().width, rows),
            boxes: Boxes::default(),
            failed: Vec::new(),
        }
    }

    /// An index into the view's aliases.
    pub fn alias(&self) -> usize {
        self.alias
    }

    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.columns.len() + self.failed.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether this is a row that counts failed records.
    pub fn is_failure(&self, row: usize) -> bool {
        row >= self.columns.len()
    }

    /// [`Value::fingerprint`] of [`Inputs::value`] for every row, for a variable that is routed by.
    pub fn fingerprints(&self, variable: Variable, seed: &Seed) -> Vec<u64> {
        let mut prints = Vec::with_capacity(self.len());
        if let Ok(column) = self.relation.keys.binary_search(&variable) {
            let ty = self.relation.types[column];
            let words = self.columns.words[column].iter().copied();
            if is_integer(ty) && are_plain(words.clone()) {
                prints.extend(words.map(|word| seed.scramble(word ^ SIGN)));
            } else {
                prints.extend(words.map(|word| match self.boxes.get(word) {
                    Some(value) => value.fingerprint(seed),
                    None => self.boxes.value(word, ty).fingerprint(seed),
                }));
            }
        }
        prints.resize(self.len(), Value::Null.fingerprint(seed));
        prints
    }

    /// A row's value for a variable, or NULL if the alias does not bind it.
    pub fn value(&self, row: usize, variable: Variable) -> Value {
        let Ok(column) = self.relation.keys.binary_search(&variable) else {
            return Value::Null;
        };
        let Some(position) = row.checked_sub(self.columns.len()) else {
            let word = self.columns.words[column][row];
            return self.boxes.value(word, self.relation.types[column]);
        };
        // The variables of ranges are an alias's last.
        let kind = &self.failed[position].kind;
        let from_end = self.relation.variables() - 1 - column;
        let step = kind.steps.iter().nth_back(from_end).copied().flatten();
        step.map_or(Value::Null, Value::Timestamp)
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
