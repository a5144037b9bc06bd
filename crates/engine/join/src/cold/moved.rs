//! Finds the frozen rows whose values a change of plan moves.
//!
//! A plan knows a value only by its fingerprint, while directories and fences need the value. A hot row nearly
//! always has it. If none does, every block must be read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOr;
use std::sync::Arc;

use skewproof_query::Variable;

use super::Tier;
use super::directory::Slots;
use super::pages::page_number;
use super::search::{Address, Sought};
use crate::storage::{PAGE_ROWS, STRIDE};
use crate::word::Word;
use crate::{Cell, MovedKeys, Page};

const SAMPLED_BLOCKS: usize = 24;

/// For each variable whose moved values have all been found in hot rows, their words.
type Known = BTreeMap<Variable, Vec<Word>>;

impl Cell {
    /// A [snapshot](Self::snapshot) without the frozen pages that surely have no moved value.
    pub fn snapshot_for(&mut self, moved: &MovedKeys) -> Vec<Page> {
        let (mut pages, known) = (self.snapshot(), self.words_of(moved));
        let mut wanted = BTreeSet::new();
        for alias in 0..self.program.inputs.len() {
            let Some(tier) = self.frozen_table_of(alias).map(|table| self.tier(table)) else {
                continue;
            };
            let columns = moved.columns(&tier.layout.relations[0].1);
            let blocks = columns.flat_map(|column| self.blocks_with(tier, column.at, &known));
            let mut stretches = Vec::from_iter(blocks.map(|it| {
                let segment = &tier.segments[it.segment];
                let first = || segment.first_id + segment.copies[0].rows_of(it.block).start;
                if it.order == 0 {
                    first()..first() + 1
                } else {
                    segment.ids()
                }
            }));
            stretches.dedup();
            let ids = stretches.into_iter().flat_map(|ids| ids.step_by(PAGE_ROWS));
            wanted.extend(ids.map(|id| (alias, page_number(id))));
        }
        pages.retain(|it| !it.is_frozen() || wanted.contains(&(it.alias(), it.number())));
        pages
    }

    /// About how many frozen rows have moved values, from a few blocks, and how many others lie in the
    /// blocks that would be read for them.
    pub(crate) fn estimate_moved(&self, moved: &MovedKeys) -> (usize, usize) {
        let (known, mut matching, mut read) = (self.words_of(moved), 0, 0);
        for tier in (self.tables_that_freeze()).filter_map(|table| self.frozen_tier(table)) {
            for column in moved.columns(&tier.layout.relations[0].1) {
                let blocks = self.blocks_with(tier, column.at, &known);
                let step = blocks.len().div_ceil(SAMPLED_BLOCKS).max(1);
                // A fixed stride could meet only each segment's first block, which has few of them.
                let sample = (blocks.chunks(step).enumerate()).map(|(at, it)| it[at % it.len()]);
                self.cold().prefetch(tier, sample.clone());
                for address in sample {
                    let block = self.cold().block(tier, address);
                    let liveness = &tier.segments[address.segment].liveness;
                    let rows = (0..block.rows).filter(|&row| {
                        column.may_have_moved(block.word(row, column.at))
                            && liveness.is_live(tier.position(address, &block, row))
                    });
                    (matching, read) = (matching + step * rows.count(), read + step * block.rows);
                }
            }
        }
        (matching, read - matching)
    }

    /// Thaws every row that has a moved value.
    pub(crate) fn thaw_moved(&mut self, moved: &MovedKeys) {
        let known = self.words_of(moved);
        for table in Vec::from_iter(self.tables_that_freeze()) {
            let layout = Arc::clone(&self.tier(table).layout);
            for column in moved.columns(&layout.relations[0].1) {
                for blocks in (self.blocks_with(self.tier(table), column.at, &known)).chunks(STRIDE)
                {
                    (self.cold()).prefetch(self.tier(table), blocks.iter().copied());
                    for &address in blocks {
                        self.thaw_block(table, address, |block, row| {
                            column.may_have_moved(block.word(row, column.at))
                        });
                    }
                }
            }
        }
    }

    /// Searches the smallest tables first, and the newest rows. It finds nothing if nothing is frozen.
    fn words_of(&self, moved: &MovedKeys) -> Known {
        let mut found = BTreeMap::<Variable, BTreeMap<u64, Word>>::new();
        let is_needed = self.frozen_size().segments > 0;
        let mut relations = Vec::from_iter((0..self.program.relations.len()).filter(|_| is_needed));
        relations.sort_by_key(|number| self.table(*number).rows.len());
        for (number, boxes) in relations
            .into_iter()
            .map(|it| (it, self.dictionary.boxes()))
        {
            let relation = &self.program.relations[number];
            let pages = Vec::from_iter(self.table(number).rows.batches());
            for column in moved.columns(relation) {
                let variable = relation.keys[column.at];
                let found = found.entry(variable).or_default();
                for page in pages.iter().rev() {
                    if found.len() == moved.values[&variable].len() {
                        break;
                    }
                    let rows = column.rows_in(*page, boxes);
                    let words = rows.map(|row| page.row(row).words[column.at]);
                    found.extend(words.filter_map(|it| Some((column.moved(it, boxes)?, it))));
                }
            }
        }
        found.retain(|variable, words| words.len() == moved.values[variable].len());
        Known::from_iter((found.into_iter()).map(|(it, words)| (it, words.into_values().collect())))
    }

    /// The blocks that may have a moved value in a key column. All are of one order, and they ascend.
    fn blocks_with(&self, tier: &Tier, column: usize, known: &Known) -> Vec<Address> {
        let (layout, mut segments) = (&*tier.layout, Vec::from_iter(0..tier.segments.len()));
        if let Some(words) = known.get(&layout.relations[0].1.keys[column]) {
            let ordinal = |word: &Word| layout.ordinal(*word, self.dictionary.boxes());
            let sought = Sought {
                columns: &[column],
                ordinals: &Vec::from_iter(words.iter().map(ordinal)),
                len: words.len(),
            };
            if layout.order_for(sought.columns).is_some() {
                let mut blocks = Vec::from_iter(tier.blocks_for(sought).iter().map(|it| it.0));
                blocks.dedup();
                return blocks;
            }
            let slots = tier.slots_for(sought).into_iter().map(|it| it.1);
            segments = Vec::from_iter(tier.segments_in(slots.fold(Slots::default(), Slots::bitor)));
            segments.sort_unstable();
        }
        let blocks = |segment: usize| {
            let all = 0..tier.segments[segment].copies[0].blocks();
            all.map(move |block| Address {
                segment,
                order: 0,
                block,
            })
        };
        segments.into_iter().flat_map(blocks).collect()
    }
}
