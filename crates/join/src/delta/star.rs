//! Joins a change to one operand of a star by following links. Once the change has been stored,
//! no key is hashed or compared again, except the first time that a row of the hub needs a link.

use skewproof_aggregate::Count;

use super::{Buffers, Output};
use crate::plan::{Node, Program, Relation, Star};
use crate::product::{Product, times};
use crate::storage::{Batch, Chain, NO_ROW, Picks, Rows, STRIDE, Table, Width};
use crate::word::{Boxes, Word};

pub(crate) struct StarJoin<'a, 'o> {
    pub program: &'a Program,
    pub node: &'a Node,
    pub star: &'a Star,
    pub tables: &'a mut [Table],
    pub boxes: &'a Boxes,
    /// The relation that changed, and at most a stride of the change.
    pub relation: usize,
    pub change: Batch<'a>,
    pub buffers: &'a mut Buffers,
    pub output: &'a mut Output<'o>,
}

/// A row of the change, and a row of the hub that it joins.
#[derive(Clone, Copy, Default)]
pub(super) struct Pair {
    change: u32,
    hub: u32,
    /// The hub's link to the output.
    target: u32,
    /// The product of the other operands that have nothing but a count.
    copies: Count,
}

impl Pair {
    fn new(change: u32, hub: u32) -> Self {
        Self {
            change,
            hub,
            target: NO_ROW,
            copies: 1,
        }
    }
}

impl StarJoin<'_, '_> {
    /// `rows` are where the change was stored in its source's table.
    pub fn run(&mut self, source: usize, rows: &[u32]) {
        let mut pairs = std::mem::take(&mut self.buffers.pairs);
        if source == self.star.hub {
            self.link_spokes();
            pairs.extend((0..).zip(rows).map(|(change, &hub)| Pair::new(change, hub)));
            self.join(source, &mut pairs);
        } else {
            let mut chains = self.start_chains(source, rows, &mut pairs);
            while !(pairs.is_empty() && chains.is_empty()) {
                let (spoke, room) = (self.table(source), STRIDE - pairs.len());
                let pair = |change, hub| pairs.push(Pair::new(change, hub));
                spoke.chains.advance(&mut chains, room, pair);
                let hub = &self.table(self.star.hub).rows;
                pairs.iter().for_each(|pair| hub.prefetch(pair.hub));
                self.join(source, &mut pairs);
            }
        }
        self.buffers.pairs = pairs;
    }

    /// Pairs each of a spoke's rows that is full with the first row of its chain. Most chains end
    /// there, and what is left of the others is returned, each with its row of the change.
    fn start_chains(
        &self,
        source: usize,
        rows: &[u32],
        pairs: &mut Vec<Pair>,
    ) -> Vec<(u32, Chain)> {
        let (spoke, source) = (self.table(source), &self.node.sources[source]);
        let (mut longer, mut len) = (Picks::new(), 0);
        pairs.resize(rows.len(), Pair::default());
        let (slots, is_alone) = (&mut pairs[..], source.relations.len() == 1);
        for (change, &row) in rows.iter().enumerate() {
            let row = spoke.rows.words(row);
            let (chain, is_full) = (Chain::under(row), is_alone || source.is_full(row));
            slots[len] = Pair::new(change as u32, chain.first);
            len += usize::from(is_full & (chain.len > 0));
            longer.push_if(change, is_full & (chain.len > 1));
        }
        pairs.truncate(len);
        let rest = |change: usize| (change as u32, spoke.chains.rest(spoke.chain(rows[change])));
        longer.iter().map(rest).collect()
    }

    fn table(&self, source: usize) -> &Table {
        &self.tables[self.node.sources[source].table]
    }

    /// Gives the hub's new rows a parent in every spoke, even if that holds no record yet.
    fn link_spokes(&mut self) {
        for spoke in &self.star.spokes {
            let tables =
                [self.star.hub, spoke.source].map(|source| self.node.sources[source].table);
            let Ok([hub, parent]) = self.tables.get_disjoint_mut(tables) else {
                unreachable!("each source has a table of its own");
            };
            let (first, found) = (parent.chains.len(), &mut [0; STRIDE]);
            for (row, &target) in (first..).zip(parent.adopt(&hub.rows, &spoke.columns, found)) {
                spoke.link.set(hub.rows.get_mut(row).words, target);
            }
        }
    }

    /// Finishes, and so empties, some pairs.
    fn join(&mut self, source: usize, pairs: &mut Vec<Pair>) {
        self.keep_full(source, pairs);
        let layout = &self.program.relations[self.node.output].layout;
        let columns = &self.star.output_columns;
        self.multiply(pairs, Width::of_words(columns.len()));
        let hub = &mut self.tables[self.node.sources[self.star.hub].table].rows;
        let products = &mut self.buffers.output;
        match self.output {
            Output::Factor(factor) => {
                let targets = &mut [0; STRIDE][..pairs.len()];
                link_targets(self.star, pairs, hub, &mut factor.table, targets);
                factor.add(targets, products.batch(), layout, self.boxes);
            }
            Output::Change(_) => {
                for (index, pair) in pairs.iter().enumerate() {
                    let (key, row) = (products.row_mut(index).words, hub.words(pair.hub));
                    for (word, &column) in key.iter_mut().zip(columns) {
                        *word = row[column];
                    }
                }
                self.output.combine(products.batch(), layout, self.boxes);
            }
        }
        pairs.clear();
    }

    /// Keeps the pairs for which every operand has a record. Their targets are read and prefetched.
    fn keep_full(&self, changed: usize, pairs: &mut Vec<Pair>) {
        let (star, hub) = (self.star, &self.table(self.star.hub).rows);
        let mut operands = self.others(star.hub).peekable();
        if operands.peek().is_none() {
            (pairs.iter_mut()).for_each(|pair| pair.target = star.output.get(hub.words(pair.hub)));
        }
        for operand in operands {
            keep_counted(pairs, operand, |pair| {
                let row = hub.words(pair.hub);
                pair.target = star.output.get(row);
                row
            });
        }
        for spoke in &star.spokes {
            let rows = &self.table(spoke.source).rows;
            let parent = |pair: &Pair| spoke.link.get(hub.words(pair.hub));
            if spoke.source != changed {
                pairs.iter().for_each(|pair| rows.prefetch(parent(pair)));
            }
            for operand in self.others(spoke.source) {
                keep_counted(pairs, operand, |pair| rows.words(parent(pair)));
            }
        }
        if let Output::Factor(factor) = &self.output {
            (pairs.iter()).for_each(|pair| factor.table.rows.prefetch(pair.target));
        }
    }

    /// The operands in a source's rows, except the one that changed.
    fn others(&self, source: usize) -> impl Iterator<Item = &Relation> {
        let relations = self.node.sources[source].relations.iter();
        let others = relations.filter(|&&relation| relation != self.relation);
        others.map(|&relation| &*self.program.relations[relation])
    }

    /// Fills the output buffer with each pair's payload, after room for a key.
    fn multiply(&mut self, pairs: &[Pair], key: Width) {
        let Self { program, node, .. } = *self;
        let stored = |source: usize| &self.tables[node.sources[source].table].rows;
        let (hub, change) = (stored(self.star.hub), self.change);
        let layout = &program.relations[node.output].layout;
        let counts = pairs.iter().map(|pair| pair.copies);
        let mut product = Product::new(&mut self.buffers.output, counts, key, layout);
        for (number, source) in node.sources.iter().enumerate() {
            let spoke = self.star.spokes.iter().find(|spoke| spoke.source == number);
            for &relation in &source.relations {
                let (operand, pairs) = (&*program.relations[relation], pairs.iter());
                let (layout, place) = (&operand.layout, operand.place);
                if relation == self.relation {
                    let rows = pairs.map(|pair| change.row(pair.change as usize));
                    product.multiply(layout, Width::of_words(operand.keys.len()), rows);
                } else if layout.is_only_a_count() {
                    // It is in the pairs' copies.
                } else if let Some(spoke) = spoke {
                    let parents = pairs.map(|pair| spoke.link.get(hub.words(pair.hub)));
                    let stored = stored(number);
                    product.multiply(layout, place, parents.map(|row| stored.get(row)));
                } else {
                    product.multiply(layout, place, pairs.map(|pair| hub.get(pair.hub)));
                }
            }
        }
    }
}

/// Fills in each pair's row of a factor, and links the rows of the hub that have none yet.
fn link_targets(
    star: &Star,
    pairs: &[Pair],
    hub: &mut Rows,
    factor: &mut Table,
    targets: &mut [u32],
) {
    let mut unlinked = Picks::new();
    for (index, (pair, target)) in pairs.iter().zip(&mut *targets).enumerate() {
        *target = pair.target;
        unlinked.push_if(index, pair.target == NO_ROW);
    }
    let mut found = Vec::from_iter(unlinked.iter().map(|index| pairs[index].hub));
    if !found.is_empty() {
        factor.locate_parents(hub, &star.output_columns, &mut found);
    }
    for (index, row) in unlinked.iter().zip(found) {
        targets[index] = row;
        star.output.set(hub.get_mut(pairs[index].hub).words, row);
    }
}

/// Keeps the pairs whose row has a record of an operand, and multiplies in a lone count.
#[inline(always)]
fn keep_counted<'r>(
    pairs: &mut Vec<Pair>,
    operand: &Relation,
    row: impl Fn(&mut Pair) -> &'r [Word],
) {
    let (form, place) = (operand.layout.form(), operand.place.words);
    let is_only_a_count = operand.layout.is_only_a_count();
    keep(pairs, |pair| {
        let count = form.count(&row(pair)[place..], 0);
        if is_only_a_count {
            pair.copies = times(pair.copies, count);
        }
        count > 0
    });
}

/// `Vec::retain_mut` without a branch.
#[inline(always)]
fn keep<T: Copy>(all: &mut Vec<T>, mut test: impl FnMut(&mut T) -> bool) {
    let (items, mut kept) = (&mut all[..], 0);
    for index in 0..items.len() {
        let mut item = items[index];
        let passes = test(&mut item);
        items[kept] = item;
        kept += usize::from(passes);
    }
    all.truncate(kept);
}
