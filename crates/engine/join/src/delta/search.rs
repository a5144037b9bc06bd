//! Joins a change by searching a node's tables, in the orders that `plan::order` offers. Tuples
//! move in strides and depth first.
//!
//! A tuple's words are the node's slots, a row number for each source, and a row of the change.

use super::{
    Buffers, IntersectionCache, LeastFailures, Output, Postponed, Replacement, intersection,
};
use crate::payload::PayloadLayout;
use crate::plan::{Choice, JoinStep, Node, Program};
use crate::product::Product;
use crate::storage::{Batch, Block, Chain, NO_ROW, STRIDE, Table, Width};
use crate::word::{Dictionary, Word};

pub(crate) struct DeltaJoin<'a, 'o> {
    pub program: &'a Program,
    pub node: &'a Node,
    pub tables: &'a [Table],
    pub dictionary: &'a mut Dictionary,
    pub intersections: &'a mut IntersectionCache,
    pub least_failures: &'a mut LeastFailures,
    /// The relation that changed, and at most a stride of the change.
    pub relation: usize,
    pub change: Batch<'a>,
    pub buffers: &'a mut Buffers,
    pub output: &'a mut Output<'o>,
}

impl<'a> DeltaJoin<'a, '_> {
    /// `rows` are where the change was stored in its source's table.
    pub fn run(&mut self, source: usize, rows: &[u32]) {
        self.extend_runs(source);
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

    /// Completes the join of tuples that have just been given a row of source `taken`, and leaves
    /// `tuples` empty.
    fn advance(&mut self, taken: usize, step: &JoinStep, tuples: &mut Vec<Word>) {
        let (rows, source) = (&self.table(taken).rows, &self.node.sources[taken]);
        let (width, at) = (self.width(), self.node.slots + taken);
        skewproof_slice::spend(tuples.len() / width);
        // A row that has just been emptied must be joined too, so that its terms can leave.
        let is_replaced = self.output.can_shrink() && source.relations.contains(&self.relation);
        keep(tuples, width, |_, tuple| {
            let words = rows.words(tuple[at] as u32);
            for (&slot, &word) in source.slots.iter().zip(words) {
                tuple[slot] = word;
            }
            is_replaced || source.is_full(words)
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
        self.join_long_chains(&choices[0], tuples, &mut best);
        let mut met = Vec::new();
        if intersection::is_intersection(choices) {
            for (index, (_, chain)) in best.iter_mut().enumerate() {
                if chain.len >= intersection::LONG {
                    met.push((index as u32, self.intersect(stage, tuple(index))));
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
            // Cached intersections hold rows of the first choice, and its turn of this loop drains
            // them all.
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
        let (layout, own) = (&self.program.relations[node.output].layout, own.as_ref());
        let all = || tuples.chunks_exact(width);
        let mut products = std::mem::take(&mut self.buffers.output);
        self.multiply(tuples, self.change, own, &mut products);
        for (column, &slot) in node.output_slots.iter().enumerate() {
            for (word, tuple) in products.column_mut(column).zip(all()) {
                *word = tuple[slot];
            }
        }
        let mut replaced = std::mem::take(&mut self.buffers.replaced);
        if let Output::Replace(replacement) = &self.output {
            self.multiply(tuples, replacement.before, own, &mut replaced);
        }
        let (products_batch, boxes) = (products.batch(), self.dictionary.boxes());
        match self.output {
            Output::Replace(Replacement {
                target,
                steps,
                postponed,
                ..
            }) => {
                let (own_steps, found) = (&mut self.buffers.steps, &mut [0; STRIDE]);
                own_steps.clear();
                own_steps.extend(all().map(|tuple| steps[tuple[width - 1] as usize]));
                if let Some(postponed) = postponed
                    .as_mut()
                    .filter(|_| !target.has_terms_for(products_batch))
                {
                    postponed.push(Postponed {
                        before: replaced.clone(),
                        after: products.clone(),
                        steps: own_steps.clone(),
                    });
                } else {
                    let rows = target.table_mut().locate(products_batch, found);
                    target.replace(rows, own_steps, replaced.batch(), products_batch, boxes);
                }
            }
            _ => self.output.combine(products_batch, layout, boxes),
        }
        (self.buffers.output, self.buffers.replaced) = (products, replaced);
    }

    /// Fills `out` with each tuple's payload, after room for a key. The changed operand's is taken
    /// from `change`, and `own` is what the node's expressions add.
    fn multiply(
        &self,
        tuples: &[Word],
        change: Batch<'_>,
        own: Option<&(&PayloadLayout, Block)>,
        out: &mut Block,
    ) {
        let (node, width) = (self.node, self.width());
        let layout = &self.program.relations[node.output].layout;
        let key = Width::of_words(node.output_slots.len());
        let all = || tuples.chunks_exact(width);
        let mut product = Product::new(out, all().map(|_| 1), key, layout);
        for (at, source) in (node.slots..).zip(&node.sources) {
            let stored = &self.tables[source.table].rows;
            for &number in &source.relations {
                let operand = &*self.program.relations[number];
                if number == self.relation {
                    let rows = all().map(|tuple| change.row(tuple[width - 1] as usize));
                    product.multiply(
                        &operand.layout,
                        change.place_of(operand.layout.width()),
                        rows,
                    );
                } else {
                    let rows = all().map(|tuple| stored.get(tuple[at] as u32));
                    product.multiply(&operand.layout, operand.place, rows);
                }
            }
        }
        if let Some((layout, payloads)) = own {
            let rows = (0..all().len()).map(|index| payloads.row(index));
            product.multiply(layout, Width::default(), rows);
        }
        product.finish();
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
