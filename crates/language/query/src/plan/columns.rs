//! Removes the columns that nothing reads, and tells operators which columns to carry.
//!
//! The walk goes from the result down, with one growing set of needed columns. A column is read
//! only above where it is defined, or to its right in a join, so all its readers come first.

use std::collections::BTreeSet;
use std::mem::take;

use super::{ColumnId, Computation, ComputedColumns, Plan, Query, Source};
use crate::Expr;

pub(super) fn prune(query: &mut Query) {
    let mut pruner = Pruner {
        unread: take(&mut query.computed),
        read: ComputedColumns::new(),
        needed: BTreeSet::new(),
        tie_breakers: take(&mut query.tie_breakers),
    };
    query.outputs.iter().for_each(|output| pruner.need(output));
    pruner.prune(&mut query.plan);
    query.computed = pruner.read;
}

struct Pruner {
    /// Computed columns move from here to `read` when their first reader is met.
    unread: ComputedColumns,
    read: ComputedColumns,
    needed: BTreeSet<ColumnId>,
    tie_breakers: BTreeSet<ColumnId>,
}

impl Pruner {
    fn need(&mut self, expr: &Expr) {
        for id in expr.columns() {
            self.needed.insert(id);
            let Some(mut column) = self.unread.remove(&id) else {
                continue;
            };
            column.args.iter().for_each(|(_, arg)| self.need(arg));
            if let Computation::Subquery(plan, quantifier) = &mut column.kind {
                for expr in quantifier.expressions() {
                    self.need(expr);
                }
                self.prune(plan);
            }
            self.read.insert(id, column);
        }
    }

    fn needed_from(&self, plan: &Plan) -> Vec<ColumnId> {
        plan.defined().intersection(&self.needed).copied().collect()
    }

    fn prune(&mut self, plan: &mut Plan) {
        self.narrow(plan);
        for expr in plan.expressions() {
            self.need(expr);
        }
        // These operators read their own expressions from the rows that they have held back.
        match plan {
            Plan::Window { input, carried, .. } => *carried = self.needed_from(input),
            Plan::FullJoin { right, .. } => right.carried = self.needed_from(&right.input),
            _ => {}
        }
        for input in plan.inputs_mut().into_iter().rev() {
            self.prune(input);
        }
    }

    /// Fits an operator to what is needed above it.
    fn narrow(&self, plan: &mut Plan) {
        let is_needed = |id: &ColumnId| self.needed.contains(id);
        match plan {
            Plan::Scan {
                source: Source::View(selection),
                columns,
            } => {
                let is_fetched = |id| is_needed(id) || self.tie_breakers.contains(id);
                let kept: Vec<_> = columns.iter().map(is_fetched).collect();
                retain(columns, &kept);
                retain(&mut selection.outputs, &kept);
                retain(&mut selection.columns, &kept);
            }
            Plan::Map { columns, .. } => columns.retain(|(id, _)| is_needed(id)),
            Plan::Aggregate { measures, .. } => measures.retain(|(id, _)| is_needed(id)),
            Plan::Join { right, padded, .. } => *padded = self.needed_from(right),
            Plan::FullJoin { left, padded, .. } => *padded = self.needed_from(left),
            Plan::Lookup(index) => index.carried = self.needed_from(&index.input),
            Plan::Sort { input, carried, .. } => *carried = self.needed_from(input),
            _ => {}
        }
    }
}

fn retain<T>(items: &mut Vec<T>, kept: &[bool]) {
    let mut kept = kept.iter();
    items.retain(|_| kept.next() == Some(&true));
}
