//! Settles what is [owed](super::fan_out) to frozen rows, in a node that is no star.
//!
//! The lender's rows stay frozen, and any other source's thaw as usual. Each part of the former is copied to a table of its own, which stands in
//! for that source's hot table while the change is joined. So the search meets those rows and no others.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::fan_out::{Owed, parts};
use super::layout::shared_columns;
use super::record::RecordReader;
use super::search::Sought;
use super::thaw::{Found, thawed_bytes};
use crate::Cell;
use crate::delta::{Buffers, DeltaJoin, IntersectionCache, Output};
use crate::storage::{Block, NO_ROW, STRIDE, Table};
use crate::word::Word;

impl Cell {
    /// [`Cell::settle`] for a debt of such a node, and those `above` it.
    pub(super) fn settle_by_borrowing(&mut self, owed: &Owed, above: &[Owed]) {
        let program = Arc::clone(&self.program);
        let node = &program.nodes[owed.node];
        let other = owed.lender.expect("a debt outside a star has one");
        let (own, partners) = (node.sources[owed.source].table, node.sources[other].table);
        let (keys, key_width) = (
            self.keys_of(own, &owed.rows),
            self.tables[own].key_width().words,
        );
        let columns = shared_columns(node, other);
        let shared = self.columns_of(own, &owed.rows, &shared_columns(node, owed.source));
        // Values that share an ordinal are sought as one, so that no row is found twice.
        let (ordinals, mut changes) = (
            self.ordinals(partners, &shared),
            BTreeMap::<_, Vec<_>>::new(),
        );
        for (at, key) in ordinals.chunks_exact(columns.len()).enumerate() {
            changes.entry(key).or_default().push(at);
        }
        let (distinct, changes): (Vec<&[Word]>, Vec<Vec<usize>>) = changes.into_iter().unzip();
        let sought = Sought {
            columns: &columns,
            ordinals: &distinct.concat(),
            len: distinct.len(),
        };
        let mut blocks = self.blocks_to_search(partners, sought);
        let (serials, mut kept) = (self.serials(partners), None);
        self.settle(above);
        for part in parts(&mut blocks) {
            let found = self.rows_of_part(partners, sought, &serials, part);
            if found.is_empty() {
                continue;
            }
            let mut wanted = Vec::from_iter(part.iter().map(|(_, key)| *key));
            wanted.sort_unstable();
            wanted.dedup();
            let wanted = Vec::from_iter(wanted.iter().flat_map(|key| &changes[*key]).copied());
            for chosen in wanted.chunks(STRIDE) {
                // The changed rows may have frozen since, or have thawed under other numbers.
                let words = chosen
                    .iter()
                    .flat_map(|at| &keys[at * key_width..][..key_width]);
                let (keys, mut rows) = (Vec::from_iter(words.copied()), vec![NO_ROW; chosen.len()]);
                self.thaw_keys(own, &keys);
                self.tables[own].find_all(&keys, &mut rows);
                // These thaw again after each relief, so counting them would call for the next one at once.
                let counted = self.thawing.bytes;
                self.thaw_partners(owed.node, owed.source, &rows, owed.lender);
                self.thawing.bytes = counted;
                let stand_in = self.copy_of(partners, &found);
                self.join_borrowed(&owed.part(chosen, rows), partners, stand_in);
                self.relieve_amid_debts(&mut kept);
            }
        }
    }

    fn copy_of(&mut self, table: usize, found: &[Found]) -> Table {
        let layout = Arc::clone(&self.tier(table).layout);
        let mut copy = Table::new(&self.program.tables[table]);
        self.thawing.bytes += thawed_bytes(found);
        for stride in found.chunks(STRIDE) {
            skewproof_slice::spend(stride.len());
            let mut records = Block::new(layout.width);
            records.resize(stride.len());
            for (at, (_, block, row)) in stride.iter().enumerate() {
                let intern = |value| self.dictionary.intern(&value);
                RecordReader::new(&layout, block, *row, intern).fill(records.row_mut(at));
            }
            let rows = &mut [0; STRIDE];
            for (at, &row) in copy.locate(records.batch(), rows).iter().enumerate() {
                let (stored, record) = (copy.rows.get_mut(row), records.row(at));
                stored.words[..record.words.len()].copy_from_slice(record.words);
                stored.sums.clone_from_slice(record.sums);
            }
        }
        copy.update_lookups();
        copy
    }

    /// Joins at most a stride of changes with the rows of `stand_in` alone, and carries that up the tree.
    fn join_borrowed(&mut self, owed: &Owed, table: usize, mut stand_in: Table) {
        let program = &*Arc::clone(&self.program);
        let node = &program.nodes[owed.node];
        let shape = program.relations[node.output].delta_shape();
        let mut swap = |cell: &mut Self| {
            std::mem::swap(&mut cell.tables[table], &mut stand_in);
            cell.intersections[owed.node] = IntersectionCache::default();
        };
        swap(self);
        if program.feeds_shrinking(owed.relation) {
            self.replace_owed(owed, &[]);
            swap(self);
            return self.propagate(node.output);
        }
        let mut above = Table::new(&shape);
        DeltaJoin {
            program,
            node,
            tables: &self.tables,
            dictionary: &mut self.dictionary,
            intersections: &mut self.intersections[owed.node],
            least_failures: &mut self.least_failures,
            relation: owed.relation,
            change: owed.change.batch(),
            buffers: &mut Buffers::new(shape.width),
            output: &mut Output::Change(&mut above),
        }
        .run(owed.source, &owed.rows);
        swap(self);
        self.apply_upwards(node.output, above.rows.batches());
    }
}
