//! Write access to the stored rows of a relation that can shrink, or that feeds one.
//!
//! Every write remembers what the row held. A factor does that in its undo records, for readers. An
//! operand does it in its [`Changes`], for the node above.

use super::changes::Changes;
use super::{Step, Totals, Upkeep};
use crate::payload::{PayloadLayout, with_form};
use crate::plan::{Home, Program};
use crate::storage::{Batch, Factor, RowMut, Table, Width};
use crate::word::Boxes;

pub(crate) struct Target<'a> {
    store: Store<'a>,
    totals: &'a mut Totals,
}

struct Store<'a> {
    rows: Rows<'a>,
    layout: &'a PayloadLayout,
    /// Where the payload starts in a row.
    place: Width,
}

enum Rows<'a> {
    Factor(&'a mut Factor),
    Operand(&'a mut Table, &'a mut Changes),
}

impl<'a> Target<'a> {
    /// `tables` are the cell's from some number on, which must include the relation's if it has one.
    pub(super) fn new(
        program: &'a Program,
        relation: usize,
        (first, tables): (usize, &'a mut [Table]),
        factors: &'a mut [Factor],
        Upkeep { changes, totals }: &'a mut Upkeep,
    ) -> Self {
        let relation = &program.relations[relation];
        let rows = match relation.home {
            Home::Factor(factor) => Rows::Factor(&mut factors[factor]),
            Home::Operand { node, source } => {
                let table = program.nodes[node].sources[source].table;
                Rows::Operand(&mut tables[table - first], changes)
            }
        };
        let (layout, place) = (&relation.layout, relation.place);
        let store = Store {
            rows,
            layout,
            place,
        };
        Self { store, totals }
    }

    /// For a factor that is no relation's, and whose payloads follow its keys.
    pub fn of_factor(
        factor: &'a mut Factor,
        layout: &'a PayloadLayout,
        totals: &'a mut Totals,
    ) -> Self {
        let store = Store {
            place: factor.table.key_width(),
            rows: Rows::Factor(factor),
            layout,
        };
        Self { store, totals }
    }

    pub fn table(&self) -> &Table {
        match &self.store.rows {
            Rows::Factor(factor) => &factor.table,
            Rows::Operand(table, _) => table,
        }
    }

    /// Whether the key of each of these rows already has a sum of some terms here.
    pub fn has_terms_for(&self, batch: Batch<'_>) -> bool {
        let (table, Store { place, layout, .. }) = (self.table(), &self.store);
        let has_terms = |row| table.rows.words(row)[place.words + layout.width().words] != 0;
        let key = |at| batch.row(at).first(table.key_width()).words;
        (0..batch.len()).all(|at| table.find(key(at)).is_some_and(has_terms))
    }

    /// The table, in which to find or add keys. Each new row must then be edited.
    pub fn table_mut(&mut self) -> &mut Table {
        match &mut self.store.rows {
            Rows::Factor(factor) => &mut factor.table,
            Rows::Operand(table, _) => table,
        }
    }

    /// Lets `edit` rewrite the payload and the ledger of each of at most a stride of rows, given its
    /// position. A row is removed some time after both have become all zeros.
    #[inline(always)]
    pub fn edit(&mut self, rows: &[u32], edit: impl FnMut(usize, RowMut<'_>)) {
        self.store.edit(rows, edit);
    }

    /// In each of at most a stride of rows of a node's relation, replaces one term. The terms are the
    /// payloads that end the rows of `before` and `after`.
    pub fn replace(
        &mut self,
        rows: &[u32],
        steps: &[Step],
        before: Batch<'_>,
        after: Batch<'_>,
        boxes: &Boxes,
    ) {
        skewproof_slice::spend(rows.len());
        let layout = self.store.layout;
        let places = [before, after].map(|terms| terms.place_of(layout.width()));
        if self.totals.has_candidates() {
            let (stored, terms_at) = (
                &self.table().rows,
                self.store.place.words + layout.width().words,
            );
            self.totals
                .prefetch(rows.iter().map(|&row| stored.words(row)[terms_at]));
        }
        with_form!(layout.form_under(boxes), |form| {
            self.store.edit(
                rows,
                #[inline(always)]
                |index, total| {
                    let terms = [
                        before.row(index).after(places[0]),
                        after.row(index).after(places[1]),
                    ];
                    let total = (rows[index], total);
                    (self.totals).replace(layout, form, total, steps[index], terms, boxes);
                },
            );
        });
    }
}

impl Store<'_> {
    #[inline(always)]
    fn edit(&mut self, rows: &[u32], mut edit: impl FnMut(usize, RowMut<'_>)) {
        match &mut self.rows {
            Rows::Factor(factor) => factor.edit(rows, self.layout, edit),
            Rows::Operand(table, changes) => {
                changes.note(rows, &table.rows, self.place);
                let mut stored = table.rows.write(rows.iter().copied());
                for (index, &row) in rows.iter().enumerate() {
                    edit(index, stored.get(row).after(self.place));
                }
            }
        }
    }
}
