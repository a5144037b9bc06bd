//! Joins a change to one operand of a star by following links. Once the change has been stored,
//! no key is hashed or compared again, except the first time that a row of the hub needs a link.

use super::{Buffers, Output};
use crate::plan::{Node, Program, Star};
use crate::product::Product;
use crate::storage::{Batch, NO_ROW, Rows, STRIDE, Table, Width};
use crate::word::Boxes;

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

/// A row of the change, a row of the hub that it joins, and that row's link to the output.
#[derive(Clone, Copy, Default)]
struct Pair {
    change: u32,
    hub: u32,
    target: u32,
}

impl StarJoin<'_, '_> {
    /// `rows` are where the change was stored in its source's table.
    pub fn run(&mut self, source: usize, rows: &[u32]) {
        let pairs = &mut [Pair::default(); STRIDE];
        if source == self.star.hub {
            self.link_spokes();
            for ((pair, &hub), change) in pairs.iter_mut().zip(rows).zip(0..) {
                (pair.change, pair.hub) = (change, hub);
            }
            return self.join(source, &mut pairs[..rows.len()]);
        }
        let (changed, mut chains) = (&self.node.sources[source], Vec::new());
        let (spoke, mut len) = (&self.tables[changed.table], 0);
        chains.resize(rows.len(), Default::default());
        for (change, &row) in (0..).zip(rows) {
            let chain = spoke.chain(row);
            let is_full = changed.counts.len() == 1 || changed.is_full(spoke.rows.words(row));
            chains[len] = (change, chain);
            len += usize::from(is_full & (chain.len > 0));
        }
        chains.truncate(len);
        while !chains.is_empty() {
            let (hub, mut len) = (self.rows(self.star.hub), 0);
            (self.tables[changed.table].chains).advance(&mut chains, |change, row| {
                (pairs[len].change, pairs[len].hub) = (change, row);
                len += 1;
            });
            hub.prefetch_all(pairs[..len].iter().map(|pair| pair.hub));
            self.join(source, &mut pairs[..len]);
        }
    }

    fn rows(&self, source: usize) -> &Rows {
        &self.tables[self.node.sources[source].table].rows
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

    fn join(&mut self, source: usize, pairs: &mut [Pair]) {
        let pairs = self.keep_full(source, pairs);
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
            Output::Change(above) => {
                for (index, pair) in pairs.iter().enumerate() {
                    let (key, row) = (products.row_mut(index).words, hub.words(pair.hub));
                    for (word, &column) in key.iter_mut().zip(columns) {
                        *word = row[column];
                    }
                }
                above.combine(products.batch(), layout, self.boxes);
            }
        }
    }

    /// The pairs for which every operand has a record. Their targets are read and prefetched.
    fn keep_full<'p>(&self, changed: usize, pairs: &'p mut [Pair]) -> &'p mut [Pair] {
        let (star, hub) = (self.star, self.rows(self.star.hub));
        let source = &self.node.sources[star.hub];
        let mut pairs = keep(pairs, |pair| {
            let row = hub.words(pair.hub);
            pair.target = star.output.get(row);
            source.is_full(row)
        });
        if let Output::Factor(factor) = &self.output {
            factor
                .table
                .rows
                .prefetch_all(pairs.iter().map(|pair| pair.target));
        }
        for spoke in star.spokes.iter().filter(|spoke| spoke.source != changed) {
            let (source, rows) = (&self.node.sources[spoke.source], self.rows(spoke.source));
            let parent = |pair: &Pair| spoke.link.get(hub.words(pair.hub));
            rows.prefetch_all(pairs.iter().map(parent));
            pairs = keep(pairs, |pair| source.is_full(rows.words(parent(pair))));
        }
        pairs
    }

    /// Fills the output buffer with each pair's payload, after room for a key.
    fn multiply(&mut self, pairs: &[Pair], key: Width) {
        let Self { program, node, .. } = *self;
        let stored = |source: usize| &self.tables[node.sources[source].table].rows;
        let (hub, change) = (stored(self.star.hub), self.change);
        let layout = &program.relations[node.output].layout;
        let mut product = Product::new(&mut self.buffers.output, pairs.len(), key, layout);
        for (number, source) in node.sources.iter().enumerate() {
            let spoke = self.star.spokes.iter().find(|spoke| spoke.source == number);
            for &relation in &source.relations {
                let (operand, pairs) = (&*program.relations[relation], pairs.iter());
                let (layout, place) = (&operand.layout, operand.place);
                if relation == self.relation {
                    let rows = pairs.map(|pair| change.row(pair.change as usize));
                    product.multiply(layout, Width::of_words(operand.keys.len()), rows);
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
    let (unlinked, found, mut len) = (&mut [0; STRIDE], &mut [0; STRIDE], 0);
    for (index, (pair, target)) in pairs.iter().zip(&mut *targets).enumerate() {
        (*target, unlinked[len], found[len]) = (pair.target, index as u16, pair.hub);
        len += usize::from(pair.target == NO_ROW);
    }
    if len > 0 {
        factor.locate_parents(hub, &star.output_columns, &mut found[..len]);
    }
    for (&index, &row) in unlinked.iter().zip(&found[..len]) {
        let index = usize::from(index);
        targets[index] = row;
        star.output.set(hub.get_mut(pairs[index].hub).words, row);
    }
}

/// Moves the pairs that pass a test to the front, without a branch, and returns them.
#[inline(always)]
fn keep(pairs: &mut [Pair], mut test: impl FnMut(&mut Pair) -> bool) -> &mut [Pair] {
    let mut kept = 0;
    for index in 0..pairs.len() {
        let mut pair = pairs[index];
        let passes = test(&mut pair);
        pairs[kept] = pair;
        kept += usize::from(passes);
    }
    &mut pairs[..kept]
}
