//! Keeps the relations that can *shrink*: those of aliases that can lose rows, and every relation
//! above one of them. The rest of a tree only grows, and needs none of this.
//!
//! A minimum cannot be subtracted, and neither can a count that has saturated. So a change to a
//! shrinking relation is never a difference. It is a row, with its payload before and after.
//!
//! A row of a node's relation is a sum of *terms*. Each is the product of one row of every operand,
//! none of them empty. When an operand's row changes, the delta join finds the terms that the row is
//! in, and works out each as it was and as it is. `totals` then replaces one with the other: it
//! subtracts and adds counts and sums, and keeps the terms' extremes in a multiset. The rows that this
//! changes are in turn the change to the next node. A row therefore keeps only one value from each of
//! its terms, and an operand that only grows keeps no more than it would in any other view.
//!
//! # Why the order of weights does not matter
//!
//! A signed alias's row stores the plain sum of the weights that it has been given, which may be
//! negative until the rest arrive. Its payload is a function of that sum alone, and is empty unless
//! the weight is positive (`weights`). So nothing above an alias ever sees a negative count.
//!
//! **Invariant:** after [`Cell::propagate`], each row of a node's relation is the sum of the terms
//! that its operands' current payloads give. A term is a function of those payloads, and only one
//! operand changes at a time. So the term that is worked out from a row's old payload is exactly the
//! one that was last put in the sum, and replacing it restores the invariant. Every payload thus
//! depends only on the sums of the weights.
//!
//! `removal` frees the rows that hold nothing, and `collector` the boxed values that no row holds.
//! `leaders` takes the place of the last node's join in a ranked view.

mod candidates;
mod changes;
mod collector;
mod leaders;
mod removal;
mod target;
mod totals;
pub(crate) mod weights;

pub(crate) use collector::{Collector, Used};
pub(crate) use leaders::{Leaders, keeps_only_leaders};
pub(crate) use removal::remove_facts;
pub(crate) use target::Target;
pub(crate) use totals::{Step, Totals};

use self::changes::{Changes, Stride};
use crate::Cell;
use crate::cold::Owed;
use crate::delta::{Buffers, DeltaJoin, Output, Postponed, Replacement, StarJoin};
use crate::payload::with_form;
use crate::plan::{Home, Ledger, Node, Relation};
use crate::storage::{Batch, STRIDE, Table, Width};
use crate::word::Boxes;

/// What a cell keeps beside the rows of a relation that can shrink, or that feeds one.
pub(crate) struct Upkeep {
    changes: Changes,
    pub totals: Totals,
}

impl Upkeep {
    pub fn new(relation: &Relation) -> Self {
        Self {
            changes: Changes::new(relation.layout.width()),
            totals: Totals::default(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.changes.bytes() + self.totals.bytes()
    }
}

impl Cell {
    /// The stored rows of a relation that [feeds a shrinking one](crate::Program::feeds_shrinking).
    /// Whoever edits them must then call [`Cell::propagate`], before any other relation is changed.
    pub(crate) fn target(&mut self, relation: usize) -> (Target<'_>, &Boxes) {
        let (tables, upkeep) = ((0, &mut self.tables[..]), &mut self.upkeep[relation]);
        let target = Target::new(&self.program, relation, tables, &mut self.factors, upkeep);
        (target, self.dictionary.boxes())
    }

    /// Adds at most a stride of rows to such a relation: weights if it is a signed alias's, and
    /// otherwise payloads.
    pub(crate) fn add_to(&mut self, number: usize, rows: Batch<'_>) {
        self.thaw_keys_of(number, rows);
        let found = &mut [0; STRIDE];
        let found = self.target(number).0.table_mut().locate(rows, found);
        self.add_at(number, found, rows);
    }

    /// The same, given the stored row that has each one's key.
    pub(crate) fn add_at(&mut self, number: usize, found: &[u32], rows: Batch<'_>) {
        let (tables, upkeep) = ((0, &mut self.tables[..]), &mut self.upkeep[number]);
        let mut target = Target::new(&self.program, number, tables, &mut self.factors, upkeep);
        let (relation, boxes) = (&*self.program.relations[number], self.dictionary.boxes());
        let (layout, key) = (&relation.layout, Width::of_words(relation.keys.len()));
        skewproof_slice::spend(rows.len());
        with_form!(layout.form_under(boxes), |form| match relation.ledger {
            Ledger::Weights { .. } => target.edit(
                found,
                #[inline(always)]
                |index, stored| {
                    weights::add(layout, form, stored, rows.row(index), key);
                }
            ),
            _ => target.edit(
                found,
                #[inline(always)]
                |index, stored| {
                    layout.add(form, stored, rows.row(index).after(key), boxes);
                }
            ),
        });
    }

    /// Carries the edits to a relation all the way up the tree.
    pub(crate) fn propagate(&mut self, mut relation: usize) {
        let mut debts = Vec::new();
        while let Home::Operand { node, source } = self.program.relations[relation].home
            && self.upkeep[relation].changes.len() > 0
        {
            match self.program.view.ranking() {
                _ if self.is_attaching => drop(self.upkeep[relation].changes.take()),
                Some(ranking) if node + 1 == self.program.nodes.len() => {
                    self.rank_changes(ranking, relation, node);
                }
                _ if self.cold.is_some() => {
                    debts.extend(self.thaw_and_join_changes(relation, node, source))
                }
                _ => self.join_changes(relation, node, source, None, None),
            }
            relation = self.program.nodes[node].output;
        }
        self.settle(&debts);
    }

    /// Returns what is still owed to frozen rows.
    fn thaw_and_join_changes(
        &mut self,
        relation: usize,
        node: usize,
        source: usize,
    ) -> Option<Owed> {
        let rows = self.upkeep[relation].changes.rows().to_vec();
        let mut owed = None;
        (rows.chunks(STRIDE)).for_each(|rows| self.thaw_or_owe(relation, rows, &mut owed));
        let (output, mut postponed) = (self.program.nodes[node].output, Vec::new());
        let may_postpone = self.frozen_table_of(output).map(|_| &mut postponed);
        self.heavy.lacks_facts = owed.is_some();
        self.join_changes(relation, node, source, may_postpone, owed.as_mut());
        self.heavy.lacks_facts = false;
        self.replace_postponed(output, postponed);
        owed
    }

    fn replace_postponed(&mut self, output: usize, postponed: Vec<Postponed>) {
        for Postponed {
            before,
            after,
            steps,
        } in postponed
        {
            self.thaw_keys_of(output, after.batch());
            let ((mut target, boxes), found) = (self.target(output), &mut [0; STRIDE]);
            let rows = target.table_mut().locate(after.batch(), found);
            target.replace(rows, &steps, before.batch(), after.batch(), boxes);
        }
    }

    /// Replaces the terms of an owed change. In a star those are of some `pairs` of a change and a fact row.
    pub(crate) fn replace_owed(&mut self, owed: &Owed, pairs: &[(u32, u32)]) {
        let (program, node) = (&*self.program, &self.program.nodes[owed.node]);
        let (number, mut postponed) = (node.output, Vec::new());
        let may_postpone = self.frozen_table_of(number).map(|_| &mut postponed);
        let (tables, later) = split_after(node, &mut self.tables);
        let (later, above) = ((tables.len(), later), &mut self.upkeep[number]);
        let (relation, change) = (owed.relation, owed.change.batch());
        let buffers = &mut Buffers::new(program.relations[number].delta_shape().width);
        let output = &mut Output::Replace(Replacement {
            target: Target::new(program, number, later, &mut self.factors, above),
            before: owed.before.batch(),
            steps: &owed.steps,
            postponed: may_postpone,
        });
        match &node.star {
            Some(star) => StarJoin {
                program,
                node,
                star,
                tables,
                heavy: &mut self.heavy,
                boxes: self.dictionary.boxes(),
                relation,
                change,
                buffers,
                output,
            }
            .run_pairs(owed.source, pairs),
            None => DeltaJoin {
                program,
                node,
                tables,
                dictionary: &mut self.dictionary,
                intersections: &mut self.intersections[owed.node],
                least_failures: &mut self.least_failures,
                relation,
                change,
                buffers,
                output,
            }
            .run(owed.source, &owed.rows),
        }
        self.replace_postponed(number, postponed);
    }

    /// Replaces, in a node's relation, every term that an edited row of one operand is in.
    fn join_changes(
        &mut self,
        relation: usize,
        node: usize,
        source: usize,
        mut postponed: Option<&mut Vec<Postponed>>,
        mut owed: Option<&mut Owed>,
    ) {
        let (program, intersections) = (&*self.program, &mut self.intersections[node]);
        let node = &program.nodes[node];
        let Ok([own, above]) = self.upkeep.get_disjoint_mut([relation, node.output]) else {
            unreachable!("no relation is its own operand");
        };
        let (tables, later) = split_after(node, &mut self.tables);
        let table = node.sources[source].table;
        let buffers = &mut Buffers::new(program.relations[node.output].delta_shape().width);
        let mut stride = Stride::new(program, relation, &node.sources[source]);
        for first in (0..own.changes.len()).step_by(STRIDE) {
            let is_heavy = |row| self.heavy.slot_of((relation, row)).is_some();
            let is_heavy = (self.heavy.relation() == Some(relation)).then_some(is_heavy);
            stride.fill(&mut own.changes, first, &mut tables[table], is_heavy);
            let ([before, change], steps) = (stride.payloads(), stride.steps());
            if let Some(owed) = &mut owed {
                owed.add(
                    (&tables[table], stride.rows()),
                    change,
                    Some((before, steps)),
                );
            }
            let later = (tables.len(), &mut *later);
            let output = &mut Output::Replace(Replacement {
                target: Target::new(program, node.output, later, &mut self.factors, above),
                before,
                steps,
                postponed: postponed.as_deref_mut(),
            });
            match &node.star {
                Some(star) => StarJoin {
                    program,
                    node,
                    star,
                    tables,
                    heavy: &mut self.heavy,
                    boxes: self.dictionary.boxes(),
                    relation,
                    change,
                    buffers,
                    output,
                }
                .run(source, stride.rows()),
                None => DeltaJoin {
                    program,
                    node,
                    tables,
                    dictionary: &mut self.dictionary,
                    intersections,
                    least_failures: &mut self.least_failures,
                    relation,
                    change,
                    buffers,
                    output,
                }
                .run(source, stride.rows()),
            }
        }
        own.changes.clear();
        tables[table].update_lookups();
    }
}

/// A node's tables and all before them, and the rest. Those of the nodes above it are among the rest.
fn split_after<'a>(node: &Node, tables: &'a mut [Table]) -> (&'a mut [Table], &'a mut [Table]) {
    let end = node.sources.iter().map(|source| source.table + 1).max();
    tables.split_at_mut(end.unwrap_or(0))
}
