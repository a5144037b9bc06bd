//! A piece of a cell's snapshot: the unit of checkpoints and of migration.

use std::sync::Arc;

use skewproof_query::SqlError;

use crate::Inputs;
use crate::plan::Relation;
use crate::storage::{Block, Rows};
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
        let mut inputs = Inputs::new(
            &self.relation,
            self.alias,
            Rows::new(self.relation.delta_shape().width),
        );
        let (stored, boxes) = match &self.content {
            Content::Rows(stored, boxes) => (stored.batch(), boxes),
            Content::Failure(error) => {
                return Inputs {
                    failure: Some(error.clone()),
                    ..inputs
                };
            }
        };
        let width = layout.width();
        for index in 0..stored.len() {
            let (row, payload) = (stored.row(index), stored.row(index).after(*place));
            // The row may exist only for another alias that shares the table.
            if layout.count(payload.words, 0) == 0 {
                continue;
            }
            inputs
                .rows
                .push_keys(std::iter::once(&row.words[..keys.len()]));
            let copy = inputs.rows.get_mut(inputs.rows.len() - 1);
            copy.words[keys.len()..].copy_from_slice(&payload.words[..width.words]);
            copy.sums.clone_from_slice(&payload.sums[..width.sums]);
            if boxes.len() > 0 {
                for (column, _) in self.relation.value_columns() {
                    if let Some(value) = boxes.get(copy.words[column]) {
                        copy.words[column] = inputs.boxes.push(value.clone());
                    }
                }
            }
        }
        inputs
    }
}
