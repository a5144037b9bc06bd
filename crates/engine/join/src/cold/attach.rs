//! Makes a saved cell again without joining anything, or reading any block of a segment.
//!
//! # Why an attached cell is exact
//!
//! A snapshot with its results has every row of every relation, hot or live in a segment, as of one moment.
//! Each is put back as it was, so every relation is still the join of its operands, and the parent module's
//! invariants hold. What is not saved is either a cache, or links that are made again here. A heavy key is made
//! light, which adds to the root rows what they lacked.
//!
//! An alias that is a side factor joins nothing. Its rows may be left out, and be inserted at any time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::layout::table_number;
use super::liveness::LiveBits;
use super::pages::page_number;
use super::results::Results;
use super::segment::Segment;
use crate::delta::link_facts;
use crate::page::Content;
use crate::plan::Home;
use crate::storage::{STRIDE, Width};
use crate::{Cell, Inputs, Kept, Malformed, Program, SegmentFile, Shelf};

const UNFIT: Malformed = Malformed("a saved page does not fit its cell");

/// A cell that is being put together from saved pages, which may come in any order.
pub struct Attaching {
    cell: Cell,
    /// By table and first id.
    segments: BTreeMap<(usize, u32), SavedSegment>,
    heavy_keys: Vec<Results>,
}

struct SavedSegment {
    file: Arc<dyn SegmentFile>,
    footer: Range<u64>,
    /// By their places in it.
    pages: BTreeMap<usize, LiveBits>,
}

impl Program {
    /// Whether a cell that is attached brings all its pages of an alias, or of some results.
    pub fn is_attached(&self, alias: usize) -> bool {
        alias >= self.inputs.len() || !matches!(self.relations[alias].home, Home::Factor(1..))
    }
}

impl Cell {
    /// The time by which it has [expired](Self::expire) its rows.
    pub fn time_micros(&self) -> i64 {
        self.now
    }
}

impl Attaching {
    /// `time_micros` is [that](Cell::time_micros) of the cell that was saved.
    pub fn new(mut empty: Cell, shelf: Arc<dyn Shelf>, time_micros: i64) -> Self {
        empty.use_shelf(shelf);
        empty.expire(time_micros);
        empty.is_attaching = true;
        Self {
            cell: empty,
            segments: BTreeMap::new(),
            heavy_keys: Vec::new(),
        }
    }

    /// Takes a hot page of an alias.
    pub fn add_inputs(&mut self, inputs: &Inputs) {
        self.cell.insert(inputs);
        self.link_rows();
    }

    /// Takes what [`Page::save_results`](crate::Page::save_results) wrote.
    pub fn add_results(&mut self, bytes: &[u8], kept: &mut Kept) -> Result<(), Malformed> {
        match self.cell.read_results(bytes, kept)? {
            results if results.is_heavy_key => self.heavy_keys.push(results),
            results => self.cell.store_results(results),
        }
        self.link_rows();
        Ok(())
    }

    /// Takes what [`Page::frozen`](crate::Page::frozen) gave for the page with this alias and number.
    pub fn add_frozen(
        &mut self,
        (alias, number): (usize, u32),
        file: Arc<dyn SegmentFile>,
        reference: &[u8],
    ) -> Result<(), Malformed> {
        let program = &self.cell.program;
        let Content::Frozen(page) = program.frozen_page(alias, file, reference)?.content else {
            unreachable!("a reference is to a frozen page");
        };
        let (file, saved) = (page.file, page.reference);
        let table = table_number(program, alias);
        let place = number
            .checked_sub(page_number(saved.first_id))
            .ok_or(UNFIT)?;
        if let Home::Factor(factor) = program.relations[alias].home {
            self.cell.factors[factor].note_count(saved.greatest_count);
        }
        let segment = self.segments.entry((table, saved.first_id));
        let segment = segment.or_insert_with(|| {
            file.prefetch(std::slice::from_ref(&saved.footer));
            SavedSegment {
                file,
                footer: saved.footer,
                pages: BTreeMap::new(),
            }
        });
        segment.pages.insert(place as usize, saved.live);
        Ok(())
    }

    /// Opens the segments, which may pause for their footers.
    pub fn finish(self) -> Result<Cell, Malformed> {
        let mut cell = self.cell;
        for ((table, first_id), saved) in self.segments {
            cell.cold_mut().segments_made += 1;
            let (layout, name) = (
                &cell.tier(table).layout,
                (cell.cold().segments_made, first_id),
            );
            let mut segment = Segment::open(layout, saved.file, saved.footer, name)?;
            (segment.liveness.restore(segment.rows, saved.pages)).ok_or(UNFIT)?;
            cell.tier_mut(table).add(segment);
            skewproof_slice::end_step();
        }
        cell.is_attaching = false;
        let placeholders = (self.heavy_keys.iter()).map(|key| cell.restore_heavy_key(key));
        let placeholders = Result::<Vec<_>, _>::from_iter(placeholders)?;
        cell.settle_heavy_keys(placeholders.into_iter().flatten().collect());
        cell.tick();
        Ok(cell)
    }

    fn link_rows(&mut self) {
        let (
            Cell {
                program, tables, ..
            },
            rows,
        ) = (&mut self.cell, &mut [0; STRIDE]);
        for (node, star) in (program.nodes.iter()).filter_map(|it| Some((it, it.star.as_ref()?))) {
            let facts = node.sources[star.fact].table;
            while tables[facts].unlinked_rows() > 0 {
                let rows = tables[facts].take_unlinked(rows);
                link_facts(node, star, tables, rows);
            }
        }
        tables.iter_mut().for_each(|table| table.update_lookups());
    }
}

impl Cell {
    /// Takes a key back to its base, and joins what was pending. If the root rows have placeholders instead,
    /// it makes the key heavy, and returns it to be made light.
    fn restore_heavy_key(&mut self, saved: &Results) -> Result<Option<(usize, u32)>, Malformed> {
        let (program, number) = (Arc::clone(&self.program), saved.relation);
        let (relation, base) = (&program.relations[number], saved.rows.row(0));
        let (key, table) = (
            Width::of_words(relation.keys.len()),
            table_number(&program, number),
        );
        let table = self.tables.get_mut(table).ok_or(UNFIT)?;
        let row = table.find(base.first(key).words).ok_or(UNFIT)?;
        if program.feeds_shrinking(number) {
            let (stored, boxes) = (table.rows.get(row), self.dictionary.boxes());
            self.heavy.promote(&program, (number, row), stored, boxes);
            return Ok(Some((number, row)));
        }
        let (stored, base) = (
            table.rows.get_mut(row).after(relation.place),
            base.after(key),
        );
        stored.words[..base.words.len()].copy_from_slice(base.words);
        stored.sums[..base.sums.len()].clone_from_slice(base.sums);
        let above = self.apply(number, saved.rows.batch().chunks(1).skip(1));
        assert!(
            above.is_none(),
            "a heavy key's star adds to the root factor"
        );
        Ok(None)
    }
}
