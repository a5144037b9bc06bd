//! Brings back the frozen rows that a write is about to need. The parent module has the invariants.
//!
//! Thawing joins nothing. A row comes back as it was, and whatever it added to is still there.

use std::sync::Arc;

use super::block::PackedBlock;
use super::directory::SLOTS;
use super::layout::{Layout, Role, links_to_output, shared_columns, table_number};
use super::record::{NEVER, RecordReader, due_of, terms_at};
use super::relief::THAWED_ROW_BYTES;
use super::search::{Address, Sought};
use crate::Cell;
use crate::delta::{IntersectionCache, link_facts};
use crate::storage::{Batch, Block, NO_ROW, STRIDE, Width};
use crate::word::{Word, is_boxed};

/// A row of a block, which may be live.
pub(super) type Found = (Address, Arc<PackedBlock>, usize);

/// About the memory that some rows take once they are hot.
pub(super) fn thawed_bytes(rows: &[Found]) -> usize {
    rows.iter()
        .map(|(_, block, row)| THAWED_ROW_BYTES + block.tail(*row).len())
        .sum()
}

impl Cell {
    /// Thaws a relation's rows that have the keys of some rows of input. Those have the variables of the
    /// alias's ranges too, if it has any.
    #[inline]
    pub(crate) fn thaw_keys_of(&mut self, relation: usize, batch: Batch<'_>) {
        let Some(table) = self.frozen_table_of(relation) else {
            return;
        };
        let stored = &self.program.relations[relation];
        let (width, variables) = (stored.keys.len(), stored.variables());
        let skipped = self.program.view.ranges_of(relation).count();
        for stride in batch.chunks(STRIDE) {
            let mut keys = Vec::with_capacity(stride.len() * width);
            for row in stride.words.chunks_exact(stride.width.words) {
                let columns = (0..variables).chain(variables + skipped..width + skipped);
                keys.extend(columns.map(|column| row[column]));
            }
            self.thaw_keys(table, &keys);
        }
    }

    /// The number of a relation's table, if that has any segment.
    #[inline]
    pub(crate) fn frozen_table_of(&self, relation: usize) -> Option<usize> {
        self.cold.as_ref()?;
        Some(table_number(&self.program, relation))
            .filter(|table| self.frozen_tier(*table).is_some())
    }

    /// Thaws the rows that have at most a stride of whole keys. Those that are hot count as written.
    pub(super) fn thaw_keys(&mut self, table: usize, keys: &[Word]) {
        let Some(tier) = &self.cold().tiers[table] else {
            return;
        };
        let (layout, hot) = (&*tier.layout, self.numbered(table));
        let (width, mut missed) = (layout.keys, Vec::new());
        let found = &mut [NO_ROW; STRIDE][..keys.len() / width];
        hot.find_all(keys, found);
        // A factor's row that has frozen leaves a vacant one, for as long as old versions need it.
        let may_be_left = matches!(layout.role, Role::Root | Role::Side { .. });
        let is_vacant = |row| {
            hot.rows.words(row)[width] == 0
                && hot
                    .rows
                    .get(row)
                    .first(layout.width)
                    .after(hot.key_width())
                    .is_zero()
        };
        for (&row, key) in found.iter().zip(keys.chunks_exact(width)) {
            if row == NO_ROW || (may_be_left && is_vacant(row)) {
                missed.reserve(keys.len() - missed.len());
                missed.extend_from_slice(key);
            }
        }
        self.numbered_mut(table).usage.note_writes(found);
        if missed.is_empty() {
            return;
        }
        let columns = Vec::from_iter(0..width);
        self.thaw_matching(table, &columns, &missed, missed.len() / width);
    }

    /// Thaws all the rows that have one of `len` keys in some of their columns.
    pub(super) fn thaw_matching(
        &mut self,
        table: usize,
        columns: &[usize],
        keys: &[Word],
        len: usize,
    ) {
        let Some(tier) = self.frozen_tier(table).filter(|_| len > 0) else {
            return;
        };
        let ordinals = &self.ordinals(table, keys);
        let (sought, mut found) = (
            Sought {
                columns,
                ordinals,
                len,
            },
            Vec::new(),
        );
        let mut keys = tier.slots_for(sought);
        self.narrow_by_spans(table, sought, &mut keys);
        self.tier_mut(table).enter_wanted_listing();
        if keys.is_empty() {
            return;
        }
        let tier = self.tier(table);
        // A key that has often thawed is dead in many segments, and live at most in the newest of them.
        let is_whole = columns.len() == tier.layout.keys;
        let mut at_once = if is_whole { 1 } else { SLOTS };
        while !keys.is_empty() {
            let newest = keys
                .iter_mut()
                .map(|(key, slots)| (*key, tier.take_newest(slots, at_once)));
            let (blocks, mut is_found) = (
                tier.blocks_in(sought, &Vec::from_iter(newest)),
                vec![false; len],
            );
            self.visit_live(table, sought, &blocks, |key, row| {
                found.push(row);
                // Other boxed values may have the same ordinal.
                let mut words = ordinals[key * columns.len()..][..columns.len()].iter();
                is_found[key] = is_whole && !words.any(|it| is_boxed(*it));
            });
            keys.retain(|(key, slots)| !is_found[*key] && !slots.is_empty());
            at_once *= 4;
        }
        self.thaw(table, found, |_| {});
    }

    pub(super) fn ordinals(&self, table: usize, keys: &[Word]) -> Vec<Word> {
        let (layout, boxes) = (&self.tier(table).layout, self.dictionary.boxes());
        keys.iter()
            .map(|word| layout.ordinal(*word, boxes))
            .collect()
    }

    /// Shows `visit` each live row of some blocks that has a sought key, with the number of that key.
    fn visit_live(
        &self,
        table: usize,
        sought: Sought<'_>,
        blocks: &[(Address, usize)],
        mut visit: impl FnMut(usize, Found),
    ) {
        let tier = self.tier(table);
        self.cold().search(tier, sought, blocks, |it| {
            let liveness = &tier.segments[it.address.segment].liveness;
            let is_live = |row: &usize| liveness.is_live(tier.position(it.address, it.block, *row));
            for row in it.rows.clone().filter(is_live) {
                visit(it.key, (it.address, Arc::clone(it.block), row));
            }
        });
    }

    /// All those rows.
    pub(super) fn live_rows(
        &self,
        table: usize,
        sought: Sought<'_>,
        blocks: &[(Address, usize)],
    ) -> Vec<Found> {
        let mut found = Vec::new();
        self.visit_live(table, sought, blocks, |_, row| found.push(row));
        found
    }

    /// Thaws what some changed rows of a node's source are about to be joined with, unless it is a dimension.
    pub(super) fn thaw_partners(
        &mut self,
        number: usize,
        source: usize,
        rows: &[u32],
        except: Option<usize>,
    ) {
        let program = Arc::clone(&self.program);
        let node = &program.nodes[number];
        let own = node.sources[source].table;
        if node.star.is_some() {
            return self.link_new_facts(number);
        }
        let columns = shared_columns(node, source);
        let keys = self.columns_of(own, rows, &columns);
        let mut distinct = Vec::from_iter(keys.chunks_exact(columns.len().max(1)));
        distinct.sort_unstable();
        distinct.dedup();
        for other in (0..node.sources.len()).filter(|it| *it != source && Some(*it) != except) {
            let (table, columns) = (node.sources[other].table, shared_columns(node, other));
            self.thaw_matching(table, &columns, &distinct.concat(), distinct.len());
        }
    }

    pub(super) fn columns_of(&self, table: usize, rows: &[u32], columns: &[usize]) -> Vec<Word> {
        let mut words = Vec::with_capacity(rows.len() * columns.len());
        for row in rows.iter().map(|&row| self.tables[table].rows.words(row)) {
            words.extend(columns.iter().map(|&column| row[column]));
        }
        words
    }

    /// Thaws the dimensions' and the output's rows for a star's new fact rows, and links those.
    fn link_new_facts(&mut self, node: usize) {
        let program = Arc::clone(&self.program);
        let (node, rows) = (&program.nodes[node], &mut [0; STRIDE]);
        let Some(star) = &node.star else {
            return;
        };
        let facts = node.sources[star.fact].table;
        let output = links_to_output(&program, node).then(|| table_number(&program, node.output));
        while self.tables[facts].unlinked_rows() > 0 {
            let rows = self.tables[facts].take_unlinked(rows);
            let dimensions = star.dimensions.iter();
            let dimensions = dimensions.map(|it| (node.sources[it.source].table, &it.columns));
            for (table, columns) in dimensions.chain(output.map(|it| (it, &star.output_columns))) {
                self.thaw_keys(table, &self.columns_of(facts, rows, columns));
            }
            link_facts(node, star, &mut self.tables, rows);
        }
    }

    /// Thaws the live rows of a block that pass a test, which is shown every row.
    pub(super) fn thaw_block(
        &mut self,
        table: usize,
        address: Address,
        mut test: impl FnMut(&PackedBlock, usize) -> bool,
    ) {
        let tier = self.tier(table);
        let (block, segment) = (
            self.cold().block(tier, address),
            &tier.segments[address.segment],
        );
        let is_live = |row| {
            segment
                .liveness
                .is_live(tier.position(address, &block, row))
        };
        let rows = (0..block.rows).filter(|&row| test(&block, row) && is_live(row));
        let found = Vec::from_iter(rows.map(|row| (address, Arc::clone(&block), row)));
        self.thaw(table, found, |_| {});
    }

    /// Thaws those of some rows that are still live, and shows `note` their hot rows.
    pub(super) fn thaw(
        &mut self,
        table: usize,
        mut found: Vec<Found>,
        mut note: impl FnMut(&[u32]),
    ) {
        let (seal, tier) = (self.next_seal_for(table), self.tier_mut(table));
        found.retain(|(address, block, row)| {
            let position = tier.position(*address, block, *row);
            tier.segments[address.segment]
                .liveness
                .leave(position, seal)
        });
        let layout = Arc::clone(&tier.layout);
        for stride in found.chunks(STRIDE) {
            skewproof_slice::spend(stride.len());
            self.thawing.bytes += thawed_bytes(stride);
            let rows = &mut [0; STRIDE];
            self.restore(table, &layout, stride, rows);
            note(&rows[..stride.len()]);
            self.numbered_mut(table).update_lookups();
            match layout.role {
                Role::Fact { node } => self.link_new_facts(node),
                Role::Searched { node } => self.intersections[node] = IntersectionCache::default(),
                Role::Root | Role::Side { .. } | Role::Dimension { .. } => {}
            }
        }
    }

    /// Makes hot rows of at most a stride of records, and notes their numbers in `rows`.
    fn restore(
        &mut self,
        table: usize,
        layout: &Layout,
        found: &[Found],
        rows: &mut [u32; STRIDE],
    ) {
        let mut records = Block::new(layout.width);
        records.resize(found.len());
        let mut panes = vec![Block::default(); layout.relations.len()];
        for (at, (_, block, row)) in found.iter().enumerate() {
            let intern = |value| self.dictionary.intern(&value);
            let mut reader = RecordReader::new(layout, block, *row, intern);
            reader.fill(records.row_mut(at));
            let mut terms = Vec::new();
            for ((number, relation), panes) in layout.relations.iter().zip(&mut panes) {
                let extremes = reader.terms(relation, records.row(at));
                terms.extend((!extremes.is_empty()).then_some((*number, relation, extremes)));
                reader.panes(relation, records.row(at), at as u32, panes);
            }
            for (number, relation, extremes) in terms {
                let (totals, boxes) = (&mut self.upkeep[number].totals, self.dictionary.boxes());
                records.row_mut(at).words[terms_at(relation)] =
                    totals.restore(extremes, &relation.layout, boxes);
            }
        }
        let key = Width::of_words(layout.keys);
        let rows = self.numbered_mut(table).locate(records.batch(), rows);
        for ((alias, relation), panes) in layout.relations.iter().zip(&panes) {
            if relation.has_slices {
                let is_never_due = |at: usize| due_of(layout, &found[at].1, found[at].2) == NEVER;
                self.restore_panes(*alias, panes.batch(), &mut records, rows, is_never_due);
            }
        }
        self.edit_numbered(table, rows, |at, stored| {
            let record = records.row(at).after(key);
            debug_assert!(
                stored.words[..record.words.len()]
                    .iter()
                    .all(|word| *word == 0)
            );
            stored.words[..record.words.len()].copy_from_slice(record.words);
            stored.sums.clone_from_slice(record.sums);
        });
        let emptied = (0..rows.len()).filter(|&at| records.row(at).after(key).is_zero());
        (self.numbered_mut(table)).queue_vacancies(emptied.map(|at| rows[at]), 0);
        if self.program.view.table().is_some() && layout.relations[0].0 == 0 {
            self.queue_thawed_deletions(rows);
        }
    }
}
