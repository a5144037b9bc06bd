//! A piece of a cell's snapshot: the unit of checkpoints and of migration.

use std::sync::Arc;

use crate::cold::{FrozenPage, ResultsPage};
use crate::columns::Columns;
use crate::expiry::PanePage;
use crate::failed::FailedRow;
use crate::plan::Relation;
use crate::storage::{Batch, Block};
use crate::word::Boxes;
use crate::{Inputs, SegmentFile, unless_absent};

/// At most 4,096 stored rows of one alias, and possibly none. Inserting every page of a snapshot
/// in an empty cell reproduces the cell.
#[derive(Clone)]
pub struct Page {
    pub(crate) relation: Arc<Relation>,
    pub(crate) alias: usize,
    pub(crate) number: u32,
    pub(crate) changed_at: u64,
    pub(crate) content: Content,
}

#[derive(Clone)]
pub(crate) enum Content {
    Rows(Arc<Block>, Arc<Boxes>),
    Panes(PanePage, Arc<Boxes>),
    Failed(Arc<[FailedRow]>),
    Frozen(Box<FrozenPage>),
    Results(Box<ResultsPage>),
}

impl Page {
    /// The alias that its rows belong to.
    pub fn alias(&self) -> usize {
        self.alias
    }

    /// Its number among the alias's pages in this cell. A row stays in its page until it
    /// leaves, freezes or thaws, which changes the page. Rows start at
    /// page 1, and the counts of failed records go down from the greatest number.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// No later version changed it. `u64::MAX` if it changed after the last seal.
    pub fn changed_at(&self) -> u64 {
        self.changed_at
    }

    /// Makes it hold no more of the cell's memory than its own rows. Until then, a page of an alias
    /// with a range shares that alias's whole table, and the cell must copy every part that it writes.
    pub fn detach(&mut self) {
        if let Content::Panes(panes, _) = &mut self.content {
            panes.detach(self.relation.keys.len());
        }
    }

    /// Whether its rows lie in a segment.
    pub fn is_frozen(&self) -> bool {
        matches!(self.content, Content::Frozen(_))
    }

    /// The segment that holds its rows, if one does.
    pub fn segment(&self) -> Option<Arc<dyn SegmentFile>> {
        match &self.content {
            Content::Frozen(page) => Some(Arc::clone(&page.file)),
            _ => None,
        }
    }

    /// That segment, and a short reference to them. From those,
    /// [`Program::frozen_page`](crate::Program::frozen_page) makes the page again.
    pub fn frozen(&self) -> Option<(Arc<dyn SegmentFile>, Vec<u8>)> {
        match &self.content {
            Content::Frozen(page) => Some((Arc::clone(&page.file), page.reference())),
            _ => None,
        }
    }

    /// The bytes of a hot page of [results](crate::Cell::snapshot_results), if it has any rows.
    pub fn save_results(&self) -> Option<Vec<u8>> {
        match &self.content {
            Content::Results(page) => page.save(),
            _ => None,
        }
    }

    /// [`Self::inputs`] for a caller that cannot pause. `None` while a segment's bytes are absent.
    pub fn try_inputs(&self) -> Option<Inputs> {
        unless_absent(|| self.inputs())
    }

    /// A copy of its rows.
    pub fn inputs(&self) -> Inputs {
        let mut inputs = Inputs::new(&self.relation, self.alias, 0);
        let boxes = match &self.content {
            Content::Rows(stored, boxes) => {
                write(&self.relation, stored.batch(), &mut inputs.columns);
                boxes
            }
            Content::Panes(panes, boxes) => {
                panes.write(self.relation.keys.len(), &mut inputs.columns);
                boxes
            }
            Content::Frozen(page) => {
                let content = page.unpack(self.alias);
                return Self {
                    content,
                    ..self.clone()
                }
                .inputs();
            }
            Content::Results(_) => unreachable!("results are no alias's inputs"),
            Content::Failed(rows) => {
                inputs.failed = rows.to_vec();
                return inputs;
            }
        };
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

/// The numbers of those of some stored rows that hold something of a relation.
pub(crate) fn own_rows(relation: &Relation, stored: Batch<'_>) -> Vec<usize> {
    // A row may be vacant, or exist only for another alias that shares the table.
    let (place, width) = (relation.place, relation.layout.width());
    let is_own = |row: &usize| !stored.row(*row).after(place).first(width).is_zero();
    (0..stored.len()).filter(is_own).collect()
}

/// Fills empty `columns` with a relation's part of some stored rows.
fn write(relation: &Relation, stored: Batch<'_>, columns: &mut Columns) {
    let (place, rows) = (relation.place, own_rows(relation, stored));
    let rows = Vec::from_iter(rows.into_iter().map(|row| stored.row(row)));
    let places = (0..relation.keys.len()).chain(place.words..);
    for (column, at) in columns.words.iter_mut().zip(places) {
        column.extend(rows.iter().map(|row| row.words[at]));
    }
    for (column, at) in columns.sums.iter_mut().zip(place.sums..) {
        column.extend(rows.iter().map(|row| row.sums[at].clone()));
    }
}
