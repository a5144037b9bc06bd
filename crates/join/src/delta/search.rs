//! Joins a change by searching a node's tables, in the orders that `plan::order` offers. Tuples
//! move in strides and depth first.
//!
//! A tuple's words are the node's slots, a row number for each source, and a row of the change.

use super::{Buffers, Meetings, Output, meeting};
use crate::plan::{Choice, Node, Program, Relation, Step};
use crate::product::Product;
use crate::storage::{Batch, Chain, NO_ROW, STRIDE, Table, Width};
use crate::word::{Dictionary, Word};

pub(crate) struct DeltaJoin<'a, 'o> {
    pub program: &'a Program,
    pub node: &'a Node,
    pub tables: &'a [Table],
    pub dictionary: &'a mut Dictionary,
    pub meetings: &'a mut Meetings,
    /// The relation that changed, and at most a stride of the change.
    pub relation: usize,
    pub change: Batch<'a>,
    pub buffers: &'a mut Buffers,
    pub output: &'a mut Output<'o>,
}

impl<'a> DeltaJoin<'a, '_> {
    /// `rows` are where the change was stored in its source's table.
    pub fn run(&mut self, source: usize, rows: &[u32]) {
        let width = self.width();
        let mut tuples = self.buffers.spare.pop().unwrap_or_default();
        tuples.resize(rows.len() * width, 0);
        for (index, (tuple, &row)) in tuples.chunks_exact_mut(width).zip(rows).enumerate() {
            tuple[self.node.slots + source] = row.into();
            tuple[width - 1] = index as Word;
        }
        self.advance(source, &self.node.sources[source].entry, &mut tuples);
        self.buffers.spare.push(tuples);
    }

    pub(super) fn width(&self) -> usize {
        self.node.slots + self.node.sources.len() + 1
    }

    pub(super) fn table(&self, source: usize) -> &'a Table {
        &self.tables[self.node.sources[source].table]
    }

    /// Finishes, and so empties, tuples that have just been given a row of `taken`.
    fn advance(&mut self, taken: usize, step: &Step, tuples: &mut Vec<Word>) {
        let (rows, source) = (&self.table(taken).rows, &self.node.sources[taken]);
        let (width, at) = (self.width(), self.node.slots + taken);
        keep(tuples, width, |_, tuple| {
            let words = rows.words(tuple[at] as u32);
            for (&slot, &word) in source.slots.iter().zip(words) {
                tuple[slot] = word;
            }
            source.is_full(words)
        });
        for &other in &step.probes {
            let source = &self.node.sources[other];
            self.probe(other, tuples, |row| source.is_full(row));
        }
        match &self.node.stages[step.stage][..] {
            _ if tuples.is_empty() => {}
            [] => self.complete(tuples),
            _ => self.extend(step.stage, tuples),
        }
        tuples.clear();
    }

    /// Keeps the tuples for which a source has a row that passes the test.
    pub(super) fn probe(
        &mut self,
        source: usize,
        tuples: &mut Vec<Word>,
        test: impl Fn(&[Word]) -> bool,
    ) {
        let (width, table) = (self.width(), self.table(source));
        gather(
            &mut self.buffers.keys,
            tuples.chunks_exact(width),
            &self.node.sources[source].slots,
        );
        let found = &mut [NO_ROW; STRIDE][..tuples.len() / width];
        table.find_all(&self.buffers.keys, found);
        keep(tuples, width, |index, tuple| {
            tuple[self.node.slots + source] = found[index].into();
            found[index] != NO_ROW && test(table.rows.words(found[index]))
        });
    }

    /// Gives each tuple, in turn, every matching row of the source in which it has the fewest.
    fn extend(&mut self, stage: usize, tuples: &[Word]) {
        let (choices, width) = (&self.node.stages[stage][..], self.width());
        let tuple = |index: usize| &tuples[index * width..][..width];
        let mut best = self.shortest_chains(choices, tuples);
        let mut met = Vec::new();
        if meeting::is_intersection(choices) {
            for (index, (_, chain)) in best.iter_mut().enumerate() {
                if chain.len >= meeting::LONG {
                    met.push((index as u32, self.meet(stage, tuple(index))));
                    *chain = Chain::default();
                }
            }
        }
        let mut longer = self.buffers.spare.pop().unwrap_or_default();
        let mut chains = Vec::with_capacity(best.len());
        for (number, choice) in choices.iter().enumerate() {
            let table = self.table(choice.source);
            let mut pair = |index: u32, row: u32| {
                table.rows.prefetch(row);
                let start = longer.len();
                longer.extend_from_slice(tuple(index as usize));
                longer[start + self.node.slots + choice.source] = Word::from(row);
                if longer.len() == STRIDE * width {
                    self.advance(choice.source, &choice.then, &mut longer);
                }
            };
            // These are rows of the first choice, which leaves none for the others.
            for (index, rows) in met.drain(..) {
                rows.into_iter().for_each(|row| pair(index, row));
            }
            for (index, &(chosen, chain)) in (0..).zip(&best) {
                if chosen == number && chain.len > 0 {
                    chains.push((index, chain));
                }
            }
            while !chains.is_empty() {
                (table.lookup(choice.lookup).chains).advance(&mut chains, STRIDE, &mut pair);
            }
            if !longer.is_empty() {
                self.advance(choice.source, &choice.then, &mut longer);
            }
        }
        self.buffers.spare.push(longer);
    }

    /// For each tuple, a choice and its chain. A chain of one row is good enough to stop looking.
    fn shortest_chains(&mut self, choices: &[Choice], tuples: &[Word]) -> Vec<(usize, Chain)> {
        let width = self.width();
        let mut best = vec![(0, Chain::default()); tuples.len() / width];
        let mut undecided: Vec<_> = (0..best.len()).collect();
        for (number, choice) in choices.iter().enumerate() {
            let asking = undecided
                .iter()
                .map(|index| &tuples[index * width..][..width]);
            gather(&mut self.buffers.keys, asking, &choice.known);
            let found = &mut [NO_ROW; STRIDE][..undecided.len()];
            let lookup = self.table(choice.source).lookup(choice.lookup);
            lookup.find_all(&self.buffers.keys, found);
            for (&index, &row) in undecided.iter().zip(&*found) {
                let chain = lookup.chain(row);
                if number == 0 || chain.len < best[index].1.len {
                    best[index] = (number, chain);
                }
            }
            undecided.retain(|&index| best[index].1.len > 1);
        }
        best
    }

    /// Emits the product of each tuple's rows under the key of the node's relation.
    fn complete(&mut self, tuples: &mut Vec<Word>) {
        let (node, width) = (self.node, self.width());
        let own = node
            .expressions
            .as_ref()
            .map(|own| (&own.layout, self.evaluate(own, tuples)));
        let layout = &self.program.relations[node.output].layout;
        let key = Width::of_words(node.output_slots.len());
        let all = || tuples.chunks_exact(width);
        let mut product = Product::new(&mut self.buffers.output, all().map(|_| 1), key, layout);
        for (at, source) in (node.slots..).zip(&node.sources) {
            let stored = &self.tables[source.table].rows;
            for &number in &source.relations {
                let Relation {
                    layout,
                    place,
                    keys,
                    ..
                } = &*self.program.relations[number];
                if number == self.relation {
                    let (change, key) = (self.change, Width::of_words(keys.len()));
                    let rows = all().map(|tuple| change.row(tuple[width - 1] as usize));
                    product.multiply(layout, key, rows);
                } else {
                    let rows = all().map(|tuple| stored.get(tuple[at] as u32));
                    product.multiply(layout, *place, rows);
                }
            }
        }
        if let Some((layout, payloads)) = &own {
            let rows = (0..all().len()).map(|index| payloads.row(index));
            product.multiply(layout, Width::default(), rows);
        }
        let products = &mut self.buffers.output;
        for (column, &slot) in node.output_slots.iter().enumerate() {
            for (word, tuple) in products.column_mut(column).zip(all()) {
                *word = tuple[slot];
            }
        }
        (self.output).combine(products.batch(), layout, self.dictionary.boxes());
    }
}

/// Lays some slots of each tuple side by side.
#[inline]
pub(super) fn gather<'a>(
    keys: &mut Vec<Word>,
    tuples: impl Iterator<Item = &'a [Word]>,
    slots: &[usize],
) {
    keys.clear();
    for tuple in tuples {
        keys.extend(slots.iter().map(|&slot| tuple[slot]));
    }
}

/// `Vec::retain_mut` for tuples. The test also gets each one's position.
#[inline]
pub(super) fn keep(
    tuples: &mut Vec<Word>,
    width: usize,
    mut test: impl FnMut(usize, &mut [Word]) -> bool,
) {
    let mut end = 0;
    for (index, start) in (0..tuples.len()).step_by(width).enumerate() {
        if test(index, &mut tuples[start..start + width]) {
            if start != end {
                tuples.copy_within(start..start + width, end);
            }
            end += width;
        }
    }
    tuples.truncate(end);
}
