//! The values that a change of plan moves, and which cells can shed them.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_hash::{Seed, Set};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{Type, Value, Variable, View};

use crate::page::Content;
use crate::plan::Relation;
use crate::storage::Batch;
use crate::word::{Boxes, SIGN, Word, is_boxed, is_integer, is_plain};
use crate::{Inputs, Page, join_graph};

/// Whether the view's cells can shed values of its group keys. A table's deletions, a ranking's leaders and
/// readers' distinct values are kept beside the rows, and would be left behind.
pub fn can_shed(view: &View) -> bool {
    view.table().is_none() && view.ranking().is_none() && view.keys.len() == view.group_keys
}

/// For each cell of `old`, whether it must be replaced for `new`. The others change in place.
pub fn cells_to_rebuild(view: &View, old: &Plan, new: &Plan) -> Vec<bool> {
    if !(can_shed(view) && old.has_shape_of(new)) {
        return old.disturbed_by(new);
    }
    // Failed records go where NULL does.
    let (grouped, null) = (
        join_graph(view).grouped,
        Value::Null.fingerprint(&view.seed),
    );
    let mut is_rebuilt = vec![false; old.cells()];
    for moved @ (variable, value) in old.moved_by(new) {
        if value == null || !grouped.contains(&variable) {
            (old.cells_meeting(&[moved]).into_iter()).for_each(|cell| is_rebuilt[cell] = true);
        }
    }
    is_rebuilt
}

/// The fingerprints of the moved values that one cell may have, by variable.
pub struct MovedKeys {
    pub(crate) values: BTreeMap<Variable, Set<u64>>,
    seed: Seed,
}

/// A key column of some relation, whose variable has moved values.
pub(crate) struct MovedColumn<'a> {
    pub at: usize,
    ty: Type,
    values: &'a Set<u64>,
    seed: &'a Seed,
}

impl MovedKeys {
    /// `None` if the cell at `index` of `old` can have none.
    pub fn new(view: &View, (old, new): (&Plan, &Plan), index: CellIndex) -> Option<Self> {
        let mut values = BTreeMap::<_, Set<u64>>::new();
        for moved @ (variable, value) in old.moved_by(new) {
            if old.cells_meeting(&[moved]).binary_search(&index).is_ok() {
                values.entry(variable).or_default().insert(value);
            }
        }
        let seed = view.seed;
        (!values.is_empty()).then_some(Self { values, seed })
    }

    /// Whether a page may have a row with one. This is much quicker than reading its rows.
    pub fn may_be_in(&self, page: &Page) -> bool {
        let mut columns = self.columns(&page.relation);
        match &page.content {
            Content::Failed(_) | Content::Results(_) => false,
            Content::Frozen(_) => columns.next().is_some(),
            Content::Rows(rows, boxes) => {
                columns.any(|column| column.rows_in(rows.batch(), boxes).next().is_some())
            }
            Content::Panes(panes, boxes) => columns
                .any(|column| panes.has_key(column.at, |word| column.moved(word, boxes).is_some())),
        }
    }

    /// Those that some inputs have, each with its variable.
    pub fn among(&self, inputs: &Inputs) -> BTreeSet<(Variable, u64)> {
        let mut found = BTreeSet::new();
        for column in self.columns(&inputs.relation) {
            let words = inputs.columns.words[column.at].iter();
            let values = words.filter_map(|word| column.moved(*word, &inputs.boxes));
            found.extend(values.map(|value| (inputs.relation.keys[column.at], value)));
        }
        found
    }

    pub(crate) fn columns<'a>(
        &'a self,
        relation: &'a Relation,
    ) -> impl Iterator<Item = MovedColumn<'a>> {
        (relation.keys.iter().enumerate()).filter_map(|(at, variable)| {
            Some(MovedColumn {
                at,
                ty: relation.types[at],
                values: self.values.get(variable)?,
                seed: &self.seed,
            })
        })
    }
}

impl MovedColumn<'_> {
    /// The fingerprint of the word's value, if that has moved.
    #[inline]
    pub fn moved(&self, word: Word, boxes: &Boxes) -> Option<u64> {
        let fingerprint = match is_integer(self.ty) && is_plain(word) {
            true => self.seed.scramble(word ^ SIGN),
            false => self.fingerprint(word, boxes),
        };
        self.values.contains(&fingerprint).then_some(fingerprint)
    }

    /// The same for a key's word as a segment has it, which for a boxed value is a part of its fingerprint.
    pub fn may_have_moved(&self, ordinal: Word) -> bool {
        match is_boxed(ordinal) {
            true => (self.values.iter()).any(|it| Word::from(*it as u32).max(1) == ordinal),
            false => self.moved(ordinal, &Boxes::default()).is_some(),
        }
    }

    fn fingerprint(&self, word: Word, boxes: &Boxes) -> u64 {
        match boxes.get(word) {
            Some(value) => value.fingerprint(self.seed),
            None => boxes.value(word, self.ty).fingerprint(self.seed),
        }
    }

    /// The positions of the rows that have a moved value here.
    pub fn rows_in(&self, rows: Batch<'_>, boxes: &Boxes) -> impl Iterator<Item = usize> {
        let words = rows.words.iter().skip(self.at).step_by(rows.width.words);
        (words.enumerate()).filter_map(move |(row, word)| self.moved(*word, boxes).map(|_| row))
    }
}
