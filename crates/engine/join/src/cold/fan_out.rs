//! Joins a change to a star's dimension with more frozen fact rows than may thaw at once.
//!
//! The change is first joined with the hot fact rows alone, and is noted as *owed* to the frozen ones.
//! Those then thaw a few blocks at a time. Each part is joined, its result is carried up the tree, and
//! the cell is [relieved](super::relief). `borrowed` does the same for other nodes.
//!
//! # Why each fact row is joined once
//!
//! Once a change is owed, no fact row of the star thaws until the debt is settled. So the rows that
//! lack it are exactly those that are live in the segments which the table has at that time. Relief gives
//! up any round that was under way, and melts nothing, so no row enters those segments, and none leaves
//! them except here. Rows that freeze again go to new segments. No other operand of the star changes
//! meanwhile, and no key becomes heavy, since that needs all its fact rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::layout::shared_columns;
use super::relief::THAWED_ROW_BYTES;
use super::search::{Address, Sought};
use super::thaw::Found;
use crate::Cell;
use crate::delta::{Buffers, Output, StarJoin};
use crate::plan::{Home, Node};
use crate::signed::Step;
use crate::storage::{Batch, Block, RowSet, Table};
use crate::word::Word;

/// How many blocks are searched for one part.
const BLOCKS_A_PART: usize = 16;

/// Changes to some rows of an operand, which their frozen partners have yet to be joined with.
pub(crate) struct Owed {
    pub relation: usize,
    pub node: usize,
    pub source: usize,
    /// In a node that is no star, the one source whose frozen rows they lack.
    pub lender: Option<usize>,
    /// The operand's row for each change, until the cell is next relieved.
    pub rows: Vec<u32>,
    pub change: Block,
    /// Where the star's relation can shrink: what each change replaces, and how.
    pub before: Block,
    pub steps: Vec<Step>,
}

impl Owed {
    fn new(relation: usize, node: usize, source: usize, lender: Option<usize>) -> Self {
        Self {
            relation,
            node,
            source,
            lender,
            rows: Vec::new(),
            change: Block::default(),
            before: Block::default(),
            steps: Vec::new(),
        }
    }

    /// Only the `chosen` changes, which are now in these `rows`.
    pub(super) fn part(&self, chosen: &[usize], rows: Vec<u32>) -> Self {
        let mut part = Self::new(self.relation, self.node, self.source, self.lender);
        let replaced = (!self.steps.is_empty()).then(|| (self.before.batch(), &self.steps[..]));
        for (&at, row) in chosen.iter().zip(rows) {
            part.push((at, row), self.change.batch(), replaced);
        }
        part
    }

    /// Notes the changes to those of some `rows` of the dimension's table that may have frozen fact rows.
    pub fn add(
        &mut self,
        (table, rows): (&Table, &[u32]),
        change: Batch<'_>,
        replaced: Option<(Batch<'_>, &[Step])>,
    ) {
        for at in (0..rows.len()).filter(|at| !table.usage.has_all_children(rows[*at])) {
            self.push((at, rows[at]), change, replaced);
        }
    }

    fn push(
        &mut self,
        (at, row): (usize, u32),
        change: Batch<'_>,
        replaced: Option<(Batch<'_>, &[Step])>,
    ) {
        self.rows.push(row);
        self.change.width = change.width;
        self.change.push(change.row(at));
        if let Some((before, steps)) = replaced {
            self.before.width = before.width;
            self.before.push(before.row(at));
            self.steps.push(steps[at]);
        }
    }
}

/// Divides the blocks of a search into parts, each of one segment.
pub(super) fn parts(
    blocks: &mut [(Address, usize)],
) -> impl Iterator<Item = &mut [(Address, usize)]> {
    let of_segments = blocks.chunk_by_mut(|a, b| a.0.segment == b.0.segment);
    of_segments.flat_map(|it| it.chunks_mut(BLOCKS_A_PART))
}

/// A star's fact table and its columns that make the key of `source`, if that is a dimension.
fn facts_and_columns(node: &Node, source: usize) -> Option<(usize, &[usize])> {
    let star = node.star.as_ref()?;
    let dimension = star.dimensions.iter().find(|it| it.source == source)?;
    Some((node.sources[star.fact].table, &dimension.columns))
}

impl Cell {
    /// Thaws what at most a stride of changed rows of a relation are about to be joined with. If that is
    /// too much, it makes `owed` an empty debt instead, and thaws no more of the partners that this is to. The
    /// caller must then add all its further changes to the debt, and [settle](Self::settle) it.
    pub(crate) fn thaw_or_owe(&mut self, relation: usize, rows: &[u32], owed: &mut Option<Owed>) {
        match owed {
            None => *owed = self.thaw_unless_too_much(relation, rows),
            Some(debt) if debt.lender.is_some() => {
                self.thaw_partners(debt.node, debt.source, rows, debt.lender);
            }
            Some(_) => {}
        }
    }

    fn thaw_unless_too_much(&mut self, relation: usize, rows: &[u32]) -> Option<Owed> {
        let program = Arc::clone(&self.program);
        let Home::Operand { node, source } = program.relations[relation].home else {
            unreachable!("only an operand has partners");
        };
        let Some((facts, columns)) = facts_and_columns(&program.nodes[node], source) else {
            let lender = self.lender_for(&program.nodes[node], source, rows);
            self.thaw_partners(node, source, rows, lender);
            return lender.map(|_| Owed::new(relation, node, source, lender));
        };
        let own = program.nodes[node].sources[source].table;
        let (usage, mut unsure) = (&mut self.tables[own].usage, rows.to_vec());
        unsure.retain(|row| usage.note_all_children(*row));
        self.frozen_tier(facts).filter(|_| !unsure.is_empty())?;
        let ordinals = &self.ordinals(facts, &self.keys_of(own, &unsure));
        let sought = Sought {
            columns,
            ordinals,
            len: unsure.len(),
        };
        let blocks = self.blocks_to_search(facts, sought);
        if self.is_too_much(self.rows_in(facts, &blocks)) {
            (unsure.iter()).for_each(|row| self.tables[own].usage.doubt_children(*row));
            return Some(Owed::new(relation, node, source, None));
        }
        self.thaw(facts, self.live_rows(facts, sought, &blocks), |_| {});
        None
    }

    /// The source of a node that is no star with the most frozen partners for some rows, if those are too many.
    fn lender_for(&mut self, node: &Node, source: usize, rows: &[u32]) -> Option<usize> {
        let is_frozen = |at: &usize| self.frozen_tier(node.sources[*at].table).is_some();
        self.thawing.limit.filter(|_| node.star.is_none())?;
        let others = (0..node.sources.len()).filter(|other| *other != source);
        let others = Vec::from_iter(others.filter(is_frozen));
        let own_columns = shared_columns(node, source);
        if others.is_empty() || own_columns.is_empty() {
            return None;
        }
        let keys = self.columns_of(node.sources[source].table, rows, &own_columns);
        let mut distinct = Vec::from_iter(keys.chunks_exact(own_columns.len()));
        distinct.sort_unstable();
        distinct.dedup();
        let (keys, len) = (distinct.concat(), distinct.len());
        let frozen_rows = |other: usize| {
            let partners = node.sources[other].table;
            let sought = Sought {
                columns: &shared_columns(node, other),
                ordinals: &self.ordinals(partners, &keys),
                len,
            };
            let blocks = self.blocks_to_search(partners, sought);
            (self.rows_in(partners, &blocks), other)
        };
        let (rows, lender) = others.into_iter().map(frozen_rows).max()?;
        self.is_too_much(rows).then_some(lender)
    }

    pub(super) fn keys_of(&self, table: usize, rows: &[u32]) -> Vec<Word> {
        let columns = Vec::from_iter(0..self.tables[table].key_width().words);
        self.columns_of(table, rows, &columns)
    }

    pub(super) fn blocks_to_search(
        &mut self,
        table: usize,
        sought: Sought<'_>,
    ) -> Vec<(Address, usize)> {
        self.tier_mut(table).enter_wanted_listing();
        let mut keys = self.tier(table).slots_for(sought);
        self.narrow_by_spans(table, sought, &mut keys);
        self.tier(table).blocks_in(sought, &keys)
    }

    fn rows_in(&self, table: usize, blocks: &[(Address, usize)]) -> usize {
        let segments = &self.tier(table).segments;
        let rows_in = |it: Address| segments[it.segment].copies[it.order].rows_of(it.block);
        let distinct = blocks.chunk_by(|a, b| a.0 == b.0);
        distinct.map(|it| rows_in(it[0].0).len()).sum()
    }

    /// Whether thawing so many rows could take the cell past the end of its step.
    fn is_too_much(&self, rows: usize) -> bool {
        let limit = (self.thawing.limit).filter(|_| self.thawing.is_inserting && rows > 0);
        limit.is_some_and(|it| self.thawing.bytes + rows * THAWED_ROW_BYTES > it.step_bytes)
    }

    /// Joins what is owed, and carries the result all the way up. No edit may be waiting for
    /// [`Cell::propagate`], and the caller may keep no row's number. Lower nodes' debts come first.
    pub(crate) fn settle(&mut self, debts: &[Owed]) {
        let Some((owed, above)) = debts.split_first() else {
            return;
        };
        let program = Arc::clone(&self.program);
        let node = &program.nodes[owed.node];
        let Some((facts, columns)) = facts_and_columns(node, owed.source) else {
            return self.settle_by_borrowing(owed, above);
        };
        let (own, width) = (node.sources[owed.source].table, columns.len());
        let (keys, mut changes) = (self.keys_of(own, &owed.rows), BTreeMap::<_, Vec<_>>::new());
        for at in 0..owed.rows.len() {
            (changes.entry(&keys[at * width..][..width]).or_default()).push(at as u32);
        }
        let distinct = Vec::from_iter(changes.keys().copied()).concat();
        let sought = Sought {
            columns,
            ordinals: &self.ordinals(facts, &distinct),
            len: changes.len(),
        };
        let mut blocks = self.blocks_to_search(facts, sought);
        let serials = self.serials(facts);
        let (steps, mut kept) = (self.thawing.steps, None::<RowSet>);
        // This debt changes an operand of the nodes above, so theirs must be settled before it.
        self.settle(above);
        for part in parts(&mut blocks) {
            let (found, mut thawed) =
                (self.rows_of_part(facts, sought, &serials, part), Vec::new());
            self.thaw(facts, found, |rows| thawed.extend_from_slice(rows));
            let (keys, mut pairs) = (self.columns_of(facts, &thawed, sought.columns), Vec::new());
            for (at, &fact) in thawed.iter().enumerate() {
                // It has none if only its ordinal matched.
                let own = changes.get(&keys[at * width..][..width]).into_iter();
                pairs.extend(own.flatten().map(|&change| (change, fact)));
            }
            if program.feeds_shrinking(owed.relation) {
                self.replace_owed(owed, &pairs);
                self.propagate(node.output);
            } else {
                self.add_owed(owed, &pairs);
            }
            self.relieve_amid_debts(&mut kept);
        }
        for &row in owed.rows.iter().filter(|_| steps == self.thawing.steps) {
            self.tables[own].usage.note_all_children(row);
        }
    }

    pub(super) fn serials(&self, table: usize) -> Vec<u64> {
        self.tier(table)
            .segments
            .iter()
            .map(|it| it.serial)
            .collect()
    }

    /// The live rows of one part of a search, which was made when the table's segments had these `serials`.
    pub(super) fn rows_of_part(
        &self,
        table: usize,
        sought: Sought<'_>,
        serials: &[u64],
        part: &mut [(Address, usize)],
    ) -> Vec<Found> {
        let mut segments = self.tier(table).segments.iter();
        let segment = segments.position(|it| it.serial == serials[part[0].0.segment]);
        let segment = segment.expect("segments are dropped only between versions");
        part.iter_mut().for_each(|it| it.0.segment = segment);
        self.live_rows(table, sought, part)
    }

    /// Relieves the cell. The boxed values that it has the first time are `kept`, since callers may hold any of them.
    pub(super) fn relieve_amid_debts(&mut self, kept: &mut Option<RowSet>) {
        if self.has_thawed_a_step() {
            let kept = kept.get_or_insert_with(|| self.dictionary.words());
            self.relieve(kept);
        }
    }

    /// Joins some pairs of an owed change and a fact row, where the star's relation only grows.
    fn add_owed(&mut self, owed: &Owed, pairs: &[(u32, u32)]) {
        let program = &*Arc::clone(&self.program);
        let node = &program.nodes[owed.node];
        let shape = program.relations[node.output].delta_shape();
        let mut above = Table::new(&shape);
        StarJoin {
            program,
            node,
            star: node.star.as_ref().expect("only a star has debts"),
            tables: &mut self.tables,
            heavy: &mut self.heavy,
            boxes: self.dictionary.boxes(),
            relation: owed.relation,
            change: owed.change.batch(),
            buffers: &mut Buffers::new(shape.width),
            output: &mut match program.relations[node.output].home {
                Home::Factor(factor) => Output::Factor(&mut self.factors[factor]),
                Home::Operand { .. } => Output::Change(&mut above),
            },
        }
        .run_pairs(owed.source, pairs);
        self.apply_upwards(node.output, above.rows.batches());
    }
}
