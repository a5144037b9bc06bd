//! The part of a star's join that concerns heavy keys. See [`crate::heavy`] for the invariant.

use super::star::{Pair, StarJoin, link_targets};
use super::{Output, Replacement};
use crate::heavy::{Part, Term};
use crate::plan::Home;
use crate::signed::Step;
use crate::storage::{Batch, Block, Chain, STRIDE, Width};

/// A coefficient starts with the number of its root row.
const KEY: Width = Width { words: 1, sums: 0 };

impl StarJoin<'_, '_> {
    /// Deals with the rows of a dimension's change that have many fact rows. A heavy key's change
    /// is deferred, and any other's chain is added to `chains`. Returns a row of the change for each
    /// key that should become heavy once those have been joined.
    pub(super) fn defer_heavy(
        &mut self,
        source: usize,
        rows: &[u32],
        long: impl Iterator<Item = usize>,
        chains: &mut Vec<(u32, Chain)>,
    ) -> Vec<u32> {
        let place = (self.change).place_of(self.program.relations[self.relation].layout.width());
        let mut promoted = Vec::new();
        for change in long {
            let (key, chain) = (
                (self.relation, rows[change]),
                self.table(source).chain(rows[change]),
            );
            let is_leaving =
                matches!(self.output, Output::Replace(it) if it.steps[change] == Step::Leave);
            match self.heavy.slot_of(key) {
                Some(_) if is_leaving || self.heavy.is_settling => {
                    let step = if is_leaving {
                        Step::Leave
                    } else {
                        Step::Update
                    };
                    self.demote(source, change as u32, rows[change], step);
                }
                Some(slot) => {
                    let (payload, policy) =
                        (self.change.row(change).after(place), self.heavy.policy);
                    (self.heavy.get_mut(slot)).defer(payload, chain.len, &policy, self.boxes);
                }
                None => {
                    chains.push((change as u32, chain));
                    let is_due = !is_leaving && self.heavy.note_fan_out(key, chain.len);
                    promoted.extend(is_due.then_some(change as u32));
                }
            }
        }
        promoted.sort_unstable_by_key(|&change| rows[change as usize]);
        promoted.dedup_by_key(|change| rows[*change as usize]);
        promoted
    }

    /// Shows `visit` the fact rows under a row of the changed dimension, a stride at a time, each
    /// paired with `change`.
    fn walk(&mut self, source: usize, change: u32, row: u32, visit: impl Fn(&mut Self, Vec<Pair>)) {
        let dimension = self.table(source);
        let facts = Vec::from_iter(dimension.chains.rows(dimension.chain(row)));
        for stride in facts.chunks(STRIDE) {
            let fact = &self.table(self.star.fact).rows;
            stride.iter().for_each(|&row| fact.prefetch(row));
            visit(
                self,
                stride.iter().map(|&fact| Pair::new(change, fact)).collect(),
            );
        }
    }

    /// Makes a key light where the root factor can shrink. Its placeholders give way to its terms
    /// after a row of the change.
    #[cold]
    fn demote(&mut self, source: usize, change: u32, row: u32, step: Step) {
        self.heavy.demote((self.relation, row));
        self.walk(source, change, row, |join, mut pairs| {
            join.keep_full(source, None, &mut pairs);
            join.replace_terms(&pairs, [None, Some(join.change)], |_| step);
        });
    }

    /// Makes a key of the changed operand heavy. All its changes must have been joined, and `change`
    /// is one of them.
    #[cold]
    pub(super) fn promote(&mut self, source: usize, change: u32, row: u32) {
        let dimension = &self.tables[self.node.sources[source].table];
        let key = (self.relation, row);
        (self.heavy).promote(self.program, key, dimension.rows.get(row), self.boxes);
        let Some(slot) = self.heavy.slot_of(key) else {
            unreachable!("the key has just become heavy");
        };
        self.walk(source, change, row, |join, mut pairs| {
            let (operand, change) = (join.relation, join.change);
            join.keep_full(source, Some(operand), &mut pairs);
            if join.output.can_shrink() {
                let roots = join.replace_terms(&pairs, [Some(change), None], |_| Step::Update);
                let changes = [None, Some(change)];
                join.replace_coefficients((operand, slot), &pairs, &roots, changes, |_| {
                    Step::Enter
                });
            } else {
                join.add_coefficients(operand, slot, &pairs);
            }
        });
    }

    /// Joins, and removes, those of some pairs whose fact row is under a heavy key of `operand`,
    /// which is not the one that changed.
    pub(super) fn join_under_heavy(
        &mut self,
        changed: usize,
        operand: usize,
        pairs: &mut Vec<Pair>,
    ) {
        let Home::Operand { source, .. } = self.program.relations[operand].home else {
            unreachable!("a heavy key belongs to an operand");
        };
        let dimensions = self.star.dimensions.iter();
        let Some(dimension) = dimensions
            .into_iter()
            .find(|dimension| dimension.source == source)
        else {
            unreachable!("a heavy key belongs to a dimension");
        };
        let (fact, mut under_heavy) = (&self.table(self.star.fact).rows, Vec::new());
        pairs.retain(|pair| {
            let slot = (self.heavy).slot_of((operand, dimension.link.get(fact.words(pair.fact))));
            under_heavy.extend(slot.map(|slot| (slot, Pair::new(pair.change, pair.fact))));
            slot.is_none()
        });
        under_heavy.sort_unstable_by_key(|(slot, _)| *slot);
        for pairs in under_heavy.chunk_by(|a, b| a.0 == b.0) {
            let slot = pairs[0].0;
            let mut pairs = Vec::from_iter(pairs.iter().map(|(_, pair)| *pair));
            self.keep_full(changed, Some(operand), &mut pairs);
            if let Output::Replace(Replacement { before, steps, .. }) = *self.output {
                let step = |pair: &Pair| steps[pair.change as usize];
                let roots = self.replace_terms(&pairs, [None, None], step);
                let changes = [Some(before), Some(self.change)];
                self.replace_coefficients((operand, slot), &pairs, &roots, changes, step);
                continue;
            }
            let added = self.add_coefficients(operand, slot, &pairs);
            if let Output::Factor(root) = self.output {
                (self.heavy.get(slot)).add_to_root(Part::Base, added.batch(), root, self.boxes);
            }
        }
    }

    /// Replaces a term of a heavy key's coefficients for each of at most a stride of full pairs under
    /// it, which add to `roots`. The terms are products of all but the key's `operand`. The changed
    /// operand's payloads before and after are in `changes`, unless no term has one.
    fn replace_coefficients(
        &mut self,
        (operand, slot): (usize, u32),
        pairs: &[Pair],
        roots: &[u32],
        changes: [Option<Batch<'_>>; 2],
        step: impl Fn(&Pair) -> Step,
    ) {
        let layout = &self.program.relations[self.node.output].layout;
        let [before, mut after] = changes.map(|change| {
            let mut terms = Block::new(KEY + layout.width());
            match change {
                Some(change) => self.multiply(pairs, change, Some(operand), KEY, &mut terms),
                None => terms.resize(pairs.len()),
            }
            terms
        });
        (after.column_mut(0).zip(roots)).for_each(|(word, &root)| *word = root.into());
        let (steps, found) = (Vec::from_iter(pairs.iter().map(step)), &mut [0; STRIDE]);
        let mut target = self.heavy.get_mut(slot).target();
        let rows = target.table_mut().locate(after.batch(), found);
        target.replace(rows, &steps, before.batch(), after.batch(), self.boxes);
        for index in (0..pairs.len()).filter(|&index| steps[index] == Step::Enter) {
            let row = rows[index];
            self.heavy.index_term(roots[index], Term { slot, row });
        }
    }

    /// Adds to a heavy key's coefficients the product of all but its `operand`, for each of at most a
    /// stride of full pairs under it. Returns what was added.
    fn add_coefficients(&mut self, operand: usize, slot: u32, pairs: &[Pair]) -> Block {
        let layout = &self.program.relations[self.node.output].layout;
        let mut added = Block::new(KEY + layout.width());
        self.multiply(pairs, self.change, Some(operand), KEY, &mut added);
        let Output::Factor(root) = self.output else {
            unreachable!("only the star that makes the root factor has heavy keys");
        };
        let fact = &mut self.tables[self.node.sources[self.star.fact].table].rows;
        let targets = &mut [0; STRIDE][..pairs.len()];
        link_targets(self.star, pairs, fact, &mut root.table, targets);
        for (word, &target) in added.column_mut(0).zip(&*targets) {
            *word = target.into();
        }
        let coefficients = &mut self.heavy.get_mut(slot).coefficients;
        let known = coefficients.table.rows.len();
        coefficients.combine(added.batch(), layout, self.boxes);
        self.heavy.index_terms(slot, known);
        added
    }
}
