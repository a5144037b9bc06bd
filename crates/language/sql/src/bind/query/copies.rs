//! The parts of a statement that are bound more than once: a WITH query at each use, and the FROM of
//! each grouping set.
//!
//! SQL computes such a part once, so all its copies must have the same rows. Ties are broken by the
//! values that a plan reads, so nothing may narrow one copy by what only its own reader needs. Each
//! copy gets its column ids in the same order, which is how a column's *twins* are found.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Planner;
use crate::Expr;
use crate::plan::{ColumnId, Computation, Computed, ComputedColumns, Plan, Reducer};

/// The column ids of each copy, by a number that the copies of one part share.
#[derive(Default)]
pub(crate) struct Copies(BTreeMap<usize, Vec<Range<ColumnId>>>);

impl Planner<'_> {
    /// The number of a new part.
    pub(super) fn new_part(&mut self) -> usize {
        self.parts += 1;
        self.parts
    }

    /// Notes that `plan`, which has all the columns from `first` on, is a copy of `part`. One in which
    /// no tie can matter is left out.
    pub(super) fn note_copy(&mut self, part: usize, first: ColumnId, plan: &Plan) {
        let breaks_ties = |node: &Plan| match node {
            Plan::Limit { .. } | Plan::Distinct { .. } | Plan::Window { .. } => true,
            Plan::Aggregate { measures, .. } => (measures.iter())
                .any(|(_, it)| matches!(it.reducer, Reducer::StringAgg | Reducer::ArrayAgg)),
            _ => false,
        };
        if plan.nodes().any(breaks_ties) {
            let copies = self.copies.0.entry(part).or_default();
            copies.push(first..self.next_column);
        }
    }

    /// The copies that `plan` has. The others were bound only to be checked.
    pub(super) fn take_copies(&mut self, plan: &Plan) -> Copies {
        let mut copies = std::mem::take(&mut self.copies);
        if !copies.0.is_empty() {
            let plans = self.computed.values().filter_map(Computed::plan);
            let defined = BTreeSet::from_iter(plans.chain([plan]).flat_map(Plan::defined));
            copies.0.retain(|_, all| {
                all.retain(|ids| defined.range(ids.clone()).next().is_some());
                all.len() > 1
            });
        }
        copies
    }
}

impl Copies {
    /// Those of `columns` that are in a copy, and all their twins.
    pub fn twins(&self, columns: &BTreeSet<ColumnId>) -> BTreeSet<ColumnId> {
        let mut twins = BTreeSet::new();
        loop {
            let known = twins.len();
            for copies in self.0.values() {
                let mut places = BTreeSet::new();
                for ids in copies {
                    let found = columns.range(ids.clone()).chain(twins.range(ids.clone()));
                    places.extend(found.map(|id| id - ids.start));
                }
                for ids in copies {
                    twins.extend(places.iter().filter_map(|at| ids.clone().nth(*at)));
                }
            }
            // Parts nest, so a twin in one may have further twins in another.
            if twins.len() == known {
                return twins;
            }
        }
    }

    /// The columns of each copy that a query reads in any copy.
    pub fn read_in_any<'e>(
        &self,
        plan: &'e Plan,
        outputs: impl Iterator<Item = &'e Expr>,
        computed: &'e ComputedColumns,
    ) -> BTreeSet<ColumnId> {
        if self.0.is_empty() {
            return BTreeSet::new();
        }
        let all = outputs.chain(all_expressions(plan, computed));
        self.twins(&all.flat_map(Expr::columns).collect())
    }
}

/// Every expression of a plan and of its statement's computed columns.
pub(crate) fn all_expressions<'e>(plan: &'e Plan, computed: &'e ComputedColumns) -> Vec<&'e Expr> {
    let plans = computed.values().filter_map(Computed::plan).chain([plan]);
    let mut all = Vec::from_iter(plans.flat_map(Plan::nodes).flat_map(Plan::expressions));
    for column in computed.values() {
        all.extend(column.args.iter().map(|(_, arg)| arg));
        if let Computation::Subquery(_, quantifier) = &column.kind {
            all.extend(quantifier.expressions());
        }
    }
    all
}
