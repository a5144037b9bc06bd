//! Moves each condition as far down a plan as is safe, into the workers' reads where it can.
//!
//! A part of a plan is *repeated* if it runs once for each row of something else: the right side of
//! a join, or a correlated subquery. The largest subtrees of a repeated part that are not themselves
//! correlated are put behind a [`Plan::Lookup`], so they run once, and the equalities that tie them
//! to the outside become the keys of its hash table. Hence every scan runs at most once, and no
//! condition that reaches one is correlated.
//!
//! Conditions that end up together keep their order, so `x <> 0 AND 1 / x > 1` is safe.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use super::{
    ColumnId, Computation, ComputedColumns, Index, JoinKind, Plan, Query, Source, joins, reads,
};
use crate::{Expr, Operator, Selection, SortKey};

pub(super) fn place_all(query: &mut Query) {
    let ids: Vec<_> = query.computed.keys().copied().collect();
    for id in ids {
        let mut column = query.computed[&id].clone();
        if let Computation::Subquery(plan, quantifier) = &mut column.kind {
            let repeated =
                !column.outer.is_empty() || matches!(quantifier, super::Quantifier::Any(_));
            *plan = Placer(&query.computed).place(take(plan), Vec::new(), repeated);
        }
        query.computed.insert(id, column);
    }
    query.plan = Placer(&query.computed).place(take(&mut query.plan), Vec::new(), false);
}

#[derive(Clone, Copy)]
pub(super) struct Placer<'a>(pub &'a ComputedColumns);

impl Placer<'_> {
    /// A plan for the rows of `plan` that pass `conditions`.
    pub fn place(self, plan: Plan, conditions: Vec<Expr>, repeated: bool) -> Plan {
        let is_constant = matches!(&plan, Plan::Values { rows, .. } if rows.len() == 1);
        if repeated && !is_constant && plan.outer(self.0).is_empty() {
            let defined = plan.defined();
            let (own, correlated) = conditions
                .into_iter()
                .partition(|condition| reads(condition, self.0).is_subset(&defined));
            let mut index = Index::of(self.place(plan, own, false));
            let rest = self.take_keys(&mut index, correlated);
            return Plan::Lookup(Box::new(index)).filter(rest);
        }
        match plan {
            Plan::Filter {
                input,
                conditions: first,
            } => self.place(*input, [first, conditions].concat(), repeated),
            Plan::Scan {
                source: Source::View(selection),
                columns,
            } => self.scan(selection, columns, conditions),
            Plan::Join {
                kind: JoinKind::Inner,
                ..
            } => joins::inner(self, plan, conditions, repeated),
            Plan::Join { left, right, .. } => {
                let (below, above) = self.split(conditions, &right.defined());
                let right = self.place(*right, Vec::new(), true);
                let left = self.place(*left, below, repeated);
                left.join(JoinKind::Left, right).filter(above)
            }
            plan => self.through(plan, conditions, repeated),
        }
    }

    /// Places conditions around an operator that does not take any into itself.
    fn through(self, mut plan: Plan, conditions: Vec<Expr>, repeated: bool) -> Plan {
        let is_transparent = match &plan {
            Plan::Map { .. } | Plan::Expand { .. } | Plan::Sort { .. } => true,
            Plan::Aggregate { keys, .. } => !keys.is_empty(),
            _ => false,
        };
        let (mut below, above) = match is_transparent {
            true => self.split(conditions, &plan.own_columns().into_iter().collect()),
            false => (Vec::new(), conditions),
        };
        for input in plan.inputs_mut() {
            *input = self.place(take(input), take(&mut below), repeated);
        }
        if let Plan::FullJoin {
            right, conditions, ..
        } = &mut plan
        {
            *conditions = self.take_keys(right, take(conditions));
        }
        self.fuse(plan).filter(above)
    }

    /// Gives the workers the conditions that they can evaluate.
    fn scan(
        self,
        mut selection: Box<Selection>,
        columns: Vec<ColumnId>,
        conditions: Vec<Expr>,
    ) -> Plan {
        let (mut pushed, mut kept) = (Vec::new(), Vec::new());
        let positions = positions(&columns);
        for condition in conditions {
            match over_view(&condition, &positions) {
                Some(condition) => pushed.push(condition),
                None => kept.push(condition),
            }
        }
        selection.filter = Expr::connect(Operator::And, pushed);
        let source = Source::View(selection);
        Plan::Scan { source, columns }.filter(kept)
    }

    /// Merges a sort or a limit into the read below it, and tells a sort of the limit above it.
    fn fuse(self, mut plan: Plan) -> Plan {
        match &mut plan {
            Plan::Sort { input, order, .. } => {
                if let Some((selection, columns)) = unlimited_read(input)
                    && let Some(order) = order_over_view(order, &positions(columns))
                {
                    selection.order = order;
                    return take(input);
                }
            }
            Plan::Limit {
                input,
                limit,
                offset,
                ..
            } => {
                if let Some((selection, _)) = unlimited_read(input) {
                    (selection.limit, selection.offset) = (*limit, *offset);
                    return take(input);
                }
                if let Plan::Sort { keep, .. } = &mut **input {
                    *keep = limit.map(|limit| limit.saturating_add(*offset));
                }
            }
            _ => {}
        }
        plan
    }

    /// The conditions that read none of `columns`, and those that read some.
    pub fn split(
        self,
        conditions: Vec<Expr>,
        columns: &BTreeSet<ColumnId>,
    ) -> (Vec<Expr>, Vec<Expr>) {
        conditions
            .into_iter()
            .partition(|condition| reads(condition, self.0).is_disjoint(columns))
    }

    /// Makes keys of the equalities between the index's rows and the outside, and returns the rest.
    fn take_keys(self, index: &mut Index, mut conditions: Vec<Expr>) -> Vec<Expr> {
        let defined = index.input.defined();
        conditions.retain(|condition| {
            let Some((key, probe)) = self.as_key(condition, &defined) else {
                return true;
            };
            index.keys.push(key.clone());
            index.probes.push(probe.clone());
            false
        });
        conditions
    }

    /// The sides of an equality, if the first reads only `columns` and the second none of them.
    pub fn as_key<'e>(
        self,
        condition: &'e Expr,
        columns: &BTreeSet<ColumnId>,
    ) -> Option<(&'e Expr, &'e Expr)> {
        let (left, right) = condition.equated()?;
        let suits = |&(key, probe): &(&Expr, &Expr)| {
            let inside = reads(key, self.0);
            !inside.is_empty()
                && inside.is_subset(columns)
                && reads(probe, self.0).is_disjoint(columns)
        };
        [(left, right), (right, left)].into_iter().find(suits)
    }
}

impl Index {
    /// An index in which every row matches.
    pub fn of(input: Plan) -> Self {
        Self {
            input,
            keys: Vec::new(),
            probes: Vec::new(),
            carried: Vec::new(),
        }
    }
}

fn unlimited_read(plan: &mut Plan) -> Option<(&mut Selection, &[ColumnId])> {
    match plan {
        Plan::Scan {
            source: Source::View(selection),
            columns,
        } if selection.limit.is_none() && selection.offset == 0 => Some((selection, columns)),
        _ => None,
    }
}

fn positions(columns: &[ColumnId]) -> BTreeMap<ColumnId, usize> {
    columns.iter().copied().zip(0..).collect()
}

/// `expr` over the view's own column numbers, if it reads nothing else.
fn over_view(expr: &Expr, positions: &BTreeMap<ColumnId, usize>) -> Option<Expr> {
    let is_local = expr.columns().iter().all(|id| positions.contains_key(id));
    is_local.then(|| expr.substitute(&mut |id, ty| Expr::Column(positions[&id], ty)))
}

fn order_over_view(
    order: &[SortKey],
    positions: &BTreeMap<ColumnId, usize>,
) -> Option<Vec<SortKey>> {
    let moved = |key: &SortKey| {
        let expr = over_view(&key.expr, positions)?;
        Some(SortKey { expr, ..*key })
    };
    order.iter().map(moved).collect()
}
