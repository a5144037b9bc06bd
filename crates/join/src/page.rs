//! A piece of a cell's snapshot: the unit of checkpoints and of migration.

use std::sync::Arc;

use skewproof_query::SqlError;

use crate::Inputs;
use crate::plan::Relation;
use crate::storage::Block;
use crate::word::Boxes;

/// At most 4,096 stored rows of one alias, and possibly none. Inserting every page of a snapshot
/// in an empty cell reproduces the cell.
#[derive(Clone)]
pub struct Page {
    relation: Arc<Relation>,
    alias: usize,
    number: u32,
    changed_at: u64,
    content: Content,
}

#[derive(Clone)]
enum Content {
    Rows(Arc<Block>, Arc<Boxes>),
    Failure(SqlError),
}

impl Page {
    pub(crate) fn of_rows(
        relation: &Arc<Relation>,
        alias: usize,
        number: u32,
        changed_at: u64,
        rows: Arc<Block>,
        boxes: &Arc<Boxes>,
    ) -> Self {
        let content = Content::Rows(rows, Arc::clone(boxes));
        Self {
            relation: Arc::clone(relation),
            alias,
            number,
            changed_at,
            content,
        }
    }

    pub(crate) fn of_failure(
        relation: &Arc<Relation>,
        alias: usize,
        error: &SqlError,
        changed_at: u64,
    ) -> Self {
        let content = Content::Failure(error.clone());
        Self {
            relation: Arc::clone(relation),
            alias,
            number: 0,
            changed_at,
            content,
        }
    }

    /// The alias that its rows belong to.
    pub fn alias(&self) -> usize {
        self.alias
    }

    /// Its number among the alias's pages in this cell. A row stays in its page. Rows start at
    /// page 1; page 0 exists only to carry a failure that spoils the view.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// No later version changed it. `u64::MAX` if it changed after the last seal.
    pub fn changed_at(&self) -> u64 {
        self.changed_at
    }

    /// A copy of its rows.
    pub fn inputs(&self) -> Inputs {
        let Relation {
            keys,
            layout,
            place,
            ..
        } = &*self.relation;
        let mut inputs = Inputs::new(&self.relation, self.alias, 0);
        let (stored, boxes) = match &self.content {
            Content::Rows(stored, boxes) => (stored.batch(), boxes),
            Content::Failure(error) => {
                return Inputs {
                    failure: Some(error.clone()),
                    ..inputs
                };
            }
        };
        // A row may exist only for another alias that shares the table.
        let is_own = |row: &usize| layout.count(stored.row(*row).after(*place).words, 0) > 0;
        let rows = Vec::from_iter((0..stored.len()).filter(is_own).map(|row| stored.row(row)));
        let places = (0..keys.len()).chain(place.words..);
        for (column, at) in inputs.columns.words.iter_mut().zip(places) {
            column.extend(rows.iter().map(|row| row.words[at]));
        }
        for (column, at) in inputs.columns.sums.iter_mut().zip(place.sums..) {
            column.extend(rows.iter().map(|row| row.sums[at].clone()));
        }
        for (column, _) in self.relation.value_columns().filter(|_| boxes.len() > 0) {
            for word in &mut inputs.columns.words[column] {
                if let Some(value) = boxes.get(*word) {
                    *word = inputs.boxes.push(value.clone());
                }
            }
        }
        inputs
    }
}
