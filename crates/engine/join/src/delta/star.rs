//! Joins a change to one operand of a star join by following links. Once the change has been
//! stored, no key is hashed or compared again, except the first time that a fact row needs a link.
//!
//! A row is *full* if every relation that shares it has at least one record there. Only full rows
//! join.

use skewproof_aggregate::Count;

use super::{Buffers, Output, Replacement};
use crate::heavy::HeavyKeys;
use crate::plan::{Node, Program, Relation, Star};
use crate::product::{Product, times};
use crate::signed::Step;
use crate::storage::{Batch, Block, Chain, NO_ROW, Rows, STRIDE, SelectionVector, Table, Width};
use crate::word::{Boxes, Word};

pub(crate) struct StarJoin<'a, 'o> {
    pub program: &'a Program,
    pub node: &'a Node,
    pub star: &'a Star,
    pub tables: &'a mut [Table],
    pub heavy: &'a mut HeavyKeys,
    pub boxes: &'a Boxes,
    /// The relation that changed, and at most a stride of the change.
    pub relation: usize,
    pub change: Batch<'a>,
    pub buffers: &'a mut Buffers,
    pub output: &'a mut Output<'o>,
}

/// A row of the change, and a row of the fact table that it joins.
#[derive(Clone, Copy, Default)]
pub(super) struct Pair {
    pub change: u32,
    pub fact: u32,
    /// The fact table's link to the output.
    target: u32,
    /// The product of the other operands that have nothing but a count.
    copies: Count,
}

impl Pair {
    pub fn new(change: u32, fact: u32) -> Self {
        Self {
            change,
            fact,
            target: NO_ROW,
            copies: 1,
        }
    }
}

impl StarJoin<'_, '_> {
    /// `rows` are where the change was stored in its source's table.
    pub fn run(&mut self, source: usize, rows: &[u32]) {
        let mut pairs = std::mem::take(&mut self.buffers.pairs);
        if source == self.star.fact {
            self.link_dimensions();
            pairs.extend(
                (0..)
                    .zip(rows)
                    .map(|(change, &fact)| Pair::new(change, fact)),
            );
            self.join(source, &mut pairs);
        } else {
            let (mut chains, long) = self.start_chains(source, rows, &mut pairs);
            let promoted = self.defer_heavy(source, rows, long.iter(), &mut chains);
            while !(pairs.is_empty() && chains.is_empty()) {
                let (dimension, room) = (self.table(source), STRIDE - pairs.len());
                let pair = |change, fact| pairs.push(Pair::new(change, fact));
                dimension.chains.advance(&mut chains, room, pair);
                let fact = &self.table(self.star.fact).rows;
                pairs.iter().for_each(|pair| fact.prefetch(pair.fact));
                self.join(source, &mut pairs);
            }
            for change in promoted {
                self.promote(source, change, rows[change as usize]);
            }
        }
        self.buffers.pairs = pairs;
    }

    /// Joins only these pairs, each of a row of a dimension's change and a fact row that has its key.
    pub fn run_pairs(&mut self, source: usize, pairs: &[(u32, u32)]) {
        for stride in pairs.chunks(STRIDE) {
            let stride = stride.iter().map(|&(change, fact)| Pair::new(change, fact));
            self.join(source, &mut stride.collect());
        }
    }

    /// Pairs each of a dimension's rows that is full with the first row of its chain. Most chains
    /// end there, and what is left of the others is returned, each with its row of the change.
    /// Rows whose chains are long enough for a heavy key are only selected.
    fn start_chains(
        &self,
        source: usize,
        rows: &[u32],
        pairs: &mut Vec<Pair>,
    ) -> (Vec<(u32, Chain)>, SelectionVector) {
        let (dimension, source) = (self.table(source), &self.node.sources[source]);
        let (mut longer, mut len) = (SelectionVector::new(), 0);
        let mut long = SelectionVector::new();
        let min_long = match self.makes_root() {
            true if self.heavy.is_settling => 0,
            true => self.heavy.policy.min_fan_out.max(1),
            false => u32::MAX,
        };
        pairs.resize(rows.len(), Pair::default());
        // Replaced rows were chosen for being full before or after their change.
        let is_alone = source.relations.len() == 1 || self.output.can_shrink();
        let slots = &mut pairs[..];
        for (change, &row) in rows.iter().enumerate() {
            let row = dimension.rows.words(row);
            let (chain, is_full) = (Chain::under(row), is_alone || source.is_full(row));
            if is_full & (chain.len >= min_long) {
                long.push_if(change, true);
                continue;
            }
            slots[len] = Pair::new(change as u32, chain.first);
            len += usize::from(is_full & (chain.len > 0));
            longer.push_if(change, is_full & (chain.len > 1));
        }
        pairs.truncate(len);
        let rest = |change: usize| {
            (
                change as u32,
                dimension.chains.rest(dimension.chain(rows[change])),
            )
        };
        (longer.iter().map(rest).collect(), long)
    }

    fn makes_root(&self) -> bool {
        self.node.output == self.program.factors[0].relation
    }

    pub(super) fn table(&self, source: usize) -> &Table {
        &self.tables[self.node.sources[source].table]
    }

    fn link_dimensions(&mut self) {
        let (fact, rows) = (self.node.sources[self.star.fact].table, &mut [0; STRIDE]);
        while self.tables[fact].unlinked_rows() > 0 {
            let rows = self.tables[fact].take_unlinked(rows);
            link_facts(self.node, self.star, self.tables, rows);
        }
    }

    /// Finishes, and so empties, some pairs.
    fn join(&mut self, source: usize, pairs: &mut Vec<Pair>) {
        if let Some(operand) = self.heavy.relation()
            && operand != self.relation
            && self.makes_root()
        {
            self.join_under_heavy(source, operand, pairs);
        }
        self.keep_full(source, None, pairs);
        if let Output::Replace(Replacement { before, steps, .. }) = *self.output {
            let step = |pair: &Pair| steps[pair.change as usize];
            self.replace_terms(pairs, [Some(before), Some(self.change)], step);
            return pairs.clear();
        }
        let layout = &self.program.relations[self.node.output].layout;
        let columns = &self.star.output_columns;
        let mut products = std::mem::take(&mut self.buffers.output);
        let key = Width::of_words(columns.len());
        self.multiply(pairs, self.change, None, key, &mut products);
        let fact = &mut self.tables[self.node.sources[self.star.fact].table].rows;
        match self.output {
            Output::Factor(factor) => {
                let targets = &mut [0; STRIDE][..pairs.len()];
                link_targets(self.star, pairs, fact, &mut factor.table, targets);
                factor.add(targets, products.batch(), layout, self.boxes);
            }
            _ => {
                for (index, pair) in pairs.iter().enumerate() {
                    let (key, row) = (products.row_mut(index).words, fact.words(pair.fact));
                    for (word, &column) in key.iter_mut().zip(columns) {
                        *word = row[column];
                    }
                }
                self.output.combine(products.batch(), layout, self.boxes);
            }
        }
        self.buffers.output = products;
        pairs.clear();
    }

    /// Replaces each full pair's term in an output that can shrink, and returns the rows that hold
    /// them. The changed operand's payloads before and after are in `changes`, where `None` stands
    /// for a [placeholder](crate::heavy).
    pub(super) fn replace_terms(
        &mut self,
        pairs: &[Pair],
        changes: [Option<Batch<'_>>; 2],
        step: impl Fn(&Pair) -> Step,
    ) -> [u32; STRIDE] {
        let key = Width::of_words(self.star.output_columns.len());
        let mut terms = [&mut self.buffers.replaced, &mut self.buffers.output].map(std::mem::take);
        for (terms, change) in terms.iter_mut().zip(changes) {
            match change {
                Some(change) => self.multiply(pairs, change, None, key, terms),
                None => terms.reset(pairs.len()),
            }
        }
        let Output::Replace(Replacement { target, .. }) = self.output else {
            unreachable!("only an output that can shrink has terms to replace");
        };
        let fact = &mut self.tables[self.node.sources[self.star.fact].table].rows;
        let (mut found, steps) = ([0; STRIDE], &mut self.buffers.steps);
        let rows = &mut found[..pairs.len()];
        link_targets(self.star, pairs, fact, target.table_mut(), rows);
        steps.clear();
        steps.extend(pairs.iter().map(step));
        target.replace(rows, steps, terms[0].batch(), terms[1].batch(), self.boxes);
        // A row of the output may be removed once its terms have left, so no link may lead to it.
        for (pair, _) in (pairs.iter().zip(steps)).filter(|(_, step)| **step == Step::Leave) {
            self.star.output.clear(fact.get_mut(pair.fact).words);
        }
        [self.buffers.replaced, self.buffers.output] = terms;
        found
    }

    /// Keeps the pairs for which every operand has a record. Their targets are read and prefetched.
    /// The operand that is `left_out` is taken to have exactly one.
    pub(super) fn keep_full(&self, changed: usize, left_out: Option<usize>, pairs: &mut Vec<Pair>) {
        let (star, fact) = (self.star, &self.table(self.star.fact).rows);
        let mut operands = self.others(star.fact, left_out).peekable();
        if operands.peek().is_none() {
            (pairs.iter_mut())
                .for_each(|pair| pair.target = star.output.get(fact.words(pair.fact)));
        }
        for operand in operands {
            keep_counted(pairs, operand, |pair| {
                let row = fact.words(pair.fact);
                pair.target = star.output.get(row);
                row
            });
        }
        for dimension in &star.dimensions {
            let rows = &self.table(dimension.source).rows;
            let parent = |pair: &Pair| dimension.link.get(fact.words(pair.fact));
            if dimension.source != changed {
                pairs.iter().for_each(|pair| rows.prefetch(parent(pair)));
            }
            for operand in self.others(dimension.source, left_out) {
                keep_counted(pairs, operand, |pair| rows.words(parent(pair)));
            }
        }
        let targets = match &self.output {
            Output::Factor(factor) => &factor.table.rows,
            Output::Replace(replacement) => &replacement.target.table().rows,
            Output::Change(_) => return,
        };
        pairs.iter().for_each(|pair| targets.prefetch(pair.target));
    }

    /// The operands in a source's rows, except the one that changed and the one left out.
    fn others(&self, source: usize, left_out: Option<usize>) -> impl Iterator<Item = &Relation> {
        let relations = self.node.sources[source].relations.iter();
        let others = relations
            .filter(move |&&relation| relation != self.relation && Some(relation) != left_out);
        others.map(|&relation| &*self.program.relations[relation])
    }

    /// Fills `out` with each pair's payload, after room for a key. The changed operand's is taken from
    /// `change`. The operand that is `left_out` is taken to have one record with no values.
    ///
    /// Lone counts are multiplied first, whichever operand changed. So even a product that saturates
    /// is the same when it leaves a sum as when it entered.
    pub(super) fn multiply(
        &self,
        pairs: &[Pair],
        change: Batch<'_>,
        left_out: Option<usize>,
        key: Width,
        out: &mut Block,
    ) {
        let Self { program, node, .. } = *self;
        let stored = |source: usize| &self.tables[node.sources[source].table].rows;
        let (fact, layout) = (
            stored(self.star.fact),
            &program.relations[node.output].layout,
        );
        let changed = &program.relations[self.relation].layout;
        let (form, in_change) = (changed.form(), change.place_of(changed.width()));
        let mut product = if changed.is_only_a_count() && left_out != Some(self.relation) {
            let payload = |pair: &Pair| &change.row(pair.change as usize).words[in_change.words..];
            let count = |pair: &Pair| times(pair.copies, form.count(payload(pair), 0));
            Product::new(out, pairs.iter().map(count), key, layout)
        } else {
            Product::new(out, pairs.iter().map(|pair| pair.copies), key, layout)
        };
        for (number, source) in node.sources.iter().enumerate() {
            let dimension = self
                .star
                .dimensions
                .iter()
                .find(|dimension| dimension.source == number);
            for &relation in &source.relations {
                let (operand, pairs) = (&*program.relations[relation], pairs.iter());
                let (layout, place) = (&operand.layout, operand.place);
                if Some(relation) == left_out {
                    let mut one = Block::new(layout.width());
                    one.resize(1);
                    one.words[0] = 1;
                    product.multiply(layout, Width::default(), pairs.map(|_| one.row(0)));
                } else if layout.is_only_a_count() {
                    // The product started with this count.
                } else if relation == self.relation {
                    let rows = pairs.map(|pair| change.row(pair.change as usize));
                    product.multiply(layout, in_change, rows);
                } else if let Some(dimension) = dimension {
                    let parents = pairs.map(|pair| dimension.link.get(fact.words(pair.fact)));
                    let stored = stored(number);
                    product.multiply(layout, place, parents.map(|row| stored.get(row)));
                } else {
                    product.multiply(layout, place, pairs.map(|pair| fact.get(pair.fact)));
                }
            }
        }
        product.finish();
    }
}

/// Gives at most a stride of new fact rows a parent in every dimension, even if that holds no record yet.
pub(crate) fn link_facts(node: &Node, star: &Star, tables: &mut [Table], rows: &[u32]) {
    for dimension in &star.dimensions {
        let both = [star.fact, dimension.source].map(|source| node.sources[source].table);
        let Ok([fact, parent]) = tables.get_disjoint_mut(both) else {
            unreachable!("each source has a table of its own");
        };
        let found = &mut [0; STRIDE];
        let parents = parent.link_children(fact, &dimension.columns, rows, found);
        for (&row, &target) in rows.iter().zip(parents) {
            dimension.link.set(fact.rows.get_mut(row).words, target);
        }
    }
}

/// Fills in each pair's row of the output, and links the rows of the fact table that have none yet.
pub(super) fn link_targets(
    star: &Star,
    pairs: &[Pair],
    fact: &mut Rows,
    factor: &mut Table,
    targets: &mut [u32],
) {
    let mut unlinked = SelectionVector::new();
    for (index, (pair, target)) in pairs.iter().zip(&mut *targets).enumerate() {
        *target = pair.target;
        unlinked.push_if(index, pair.target == NO_ROW);
    }
    let mut found = Vec::from_iter(unlinked.iter().map(|index| pairs[index].fact));
    if !found.is_empty() {
        factor.locate_parents(fact, &star.output_columns, &mut found);
        factor.usage.note_writes(&found);
    }
    for (index, row) in unlinked.iter().zip(found) {
        targets[index] = row;
        star.output.set(fact.get_mut(pairs[index].fact).words, row);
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
    if operand.layout.can_fail() {
        return keep(pairs, |pair| operand.layout.holds_any(&row(pair)[place..]));
    }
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
