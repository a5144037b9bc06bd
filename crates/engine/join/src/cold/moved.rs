//! Finds the frozen rows whose values a change of plan moves.
//!
//! A plan knows a value only by its fingerprint, while filters and fences need the value. A hot row nearly
//! always has it. If none does, every block must be read.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_query::Variable;

use super::Tier;
use super::filter::Probe;
use super::search::{Address, Sought};
use crate::word::{Word, is_boxed};
use crate::{Cell, MovedKeys, Page};

/// For each variable whose moved values have all been found in hot rows, their words.
type Known = BTreeMap<Variable, Vec<Word>>;

impl Cell {
    /// A [snapshot](Self::snapshot) without the segments that surely have no moved value.
    pub fn snapshot_for(&mut self, moved: &MovedKeys) -> Vec<Page> {
        let (mut pages, known) = (self.snapshot(), self.words_of(moved));
        let mut files = Vec::new();
        for tier in (self.tables_that_freeze()).filter_map(|table| self.frozen_tier(table)) {
            for column in moved.columns(&tier.layout.relations[0].1) {
                let segments = self.segments_with(tier, column.at, &known).into_iter();
                files.extend(segments.map(|at| Arc::clone(&tier.segments[at].file)));
            }
        }
        let is_wanted = |file| files.iter().any(|it| Arc::ptr_eq(it, &file));
        pages.retain(|page| page.segment().is_none_or(is_wanted));
        pages
    }

    /// Thaws every row that has a moved value.
    pub(crate) fn thaw_moved(&mut self, moved: &MovedKeys) {
        let known = self.words_of(moved);
        for table in Vec::from_iter(self.tables_that_freeze()) {
            let layout = Arc::clone(&self.tier(table).layout);
            let relation = &layout.relations[0].1;
            for column in moved.columns(relation) {
                let variable = relation.keys[column.at];
                let is_indexed = layout.order_for(&[column.at]).is_some();
                if let Some(words) = known.get(&variable).filter(|_| is_indexed) {
                    self.thaw_matching(table, &[column.at], words, words.len());
                    continue;
                }
                // The ordinal of a boxed value is a part of its fingerprint.
                let (values, no_boxes) = (&moved.values[&variable], Default::default());
                let may_have_moved = |ordinal: Word| match is_boxed(ordinal) {
                    true => (values.iter()).any(|it| Word::from(*it as u32).max(1) == ordinal),
                    false => column.moved(ordinal, &no_boxes).is_some(),
                };
                for segment in self.segments_with(self.tier(table), column.at, &known) {
                    for block in 0..self.tier(table).segments[segment].copies[0].blocks() {
                        let order = 0;
                        let address = Address {
                            segment,
                            order,
                            block,
                        };
                        self.thaw_block(table, address, |block, row| {
                            may_have_moved(block.word(row, column.at))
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

    /// The segments that may have a moved value in a key column.
    fn segments_with(&self, tier: &Tier, column: usize, known: &Known) -> Vec<usize> {
        let (layout, mut segments) = (&*tier.layout, Vec::from_iter(0..tier.segments.len()));
        let Some(words) = known.get(&layout.relations[0].1.keys[column]) else {
            return segments;
        };
        let ordinal = |word: &Word| layout.ordinal(*word, self.dictionary.boxes());
        let (ordinals, len) = (&Vec::from_iter(words.iter().map(ordinal)), words.len());
        if layout.order_for(&[column]).is_some() {
            let columns = &[column];
            let blocks = tier.blocks_for(Sought {
                columns,
                ordinals,
                len,
            });
            segments = Vec::from_iter(blocks.iter().map(|(address, _)| address.segment));
            segments.dedup();
            return segments;
        }
        let hashes = Vec::from_iter(
            ordinals
                .iter()
                .map(|it| Probe::new(layout.hash([*it].into_iter()))),
        );
        segments.retain(|segment| {
            let (filters, mut keys) = (&tier.segments[*segment].filters, Vec::from_iter(0..len));
            let own = (filters.iter()).filter(|it| layout.filters[it.set].0 == [column]);
            own.for_each(|filter| filter.narrow(&hashes, &mut keys));
            !keys.is_empty()
        });
        segments
    }
}
