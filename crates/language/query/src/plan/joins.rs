//! Orders the relations of an inner join, and gives each condition to the first that can test it.
//!
//! There are no statistics, so the written order is kept, except that a relation which an equality
//! ties to those already joined goes before one that would make a cross product.

use std::collections::{BTreeMap, BTreeSet};

use super::filters::Placer;
use super::{ColumnId, JoinKind, Plan, reads};
use crate::{Comparison, Expr, Operator};

/// One relation of the join.
struct Operand {
    plan: Plan,
    defined: BTreeSet<ColumnId>,
    outer: BTreeSet<ColumnId>,
}

/// A plan for the rows of the inner join `plan` that pass `above`.
pub(super) fn inner(placer: Placer, plan: Plan, above: Vec<Expr>, repeated: bool) -> Plan {
    let (mut plans, mut conditions) = (Vec::new(), Vec::new());
    flatten(plan, &mut plans, &mut conditions);
    conditions.extend(above);
    conditions.extend(implied_constants(&conditions));
    let operand = |plan: Plan| Operand {
        defined: plan.defined(),
        outer: plan.outer(placer.0),
        plan,
    };
    let mut operands: Vec<_> = plans.into_iter().map(operand).collect();
    let mut unjoined: BTreeSet<_> = (operands.iter().flat_map(|each| &each.defined))
        .copied()
        .collect();
    let mut joined: Option<Plan> = None;
    while !operands.is_empty() {
        let next = match joined {
            Some(_) => next_operand(placer, &operands, &unjoined, &conditions),
            None => 0,
        };
        let Operand { plan, defined, .. } = operands.remove(next);
        unjoined.retain(|id| !defined.contains(id));
        let ready;
        (ready, conditions) = placer.split(conditions, &unjoined);
        joined = Some(match joined {
            Some(left) => left.join(JoinKind::Inner, placer.place(plan, ready, true)),
            None => placer.place(plan, ready, repeated),
        });
    }
    joined.unwrap_or_default()
}

fn flatten(plan: Plan, operands: &mut Vec<Plan>, conditions: &mut Vec<Expr>) {
    match plan {
        Plan::Join {
            kind: JoinKind::Inner,
            left,
            right,
            ..
        } => {
            flatten(*left, operands, conditions);
            flatten(*right, operands, conditions);
        }
        Plan::Filter {
            input,
            conditions: more,
        } => {
            flatten(*input, operands, conditions);
            conditions.extend(more);
        }
        other => operands.push(other),
    }
}

/// The first operand that can be looked up from the joined ones, or else the first of all. That
/// one is always possible, because a lateral operand reads only those written before it.
fn next_operand(
    placer: Placer,
    operands: &[Operand],
    unjoined: &BTreeSet<ColumnId>,
    conditions: &[Expr],
) -> usize {
    let sides = conditions.iter().filter_map(Expr::equated);
    let mut keys = Vec::new();
    for (left, right) in sides {
        let (left, right) = (reads(left, placer.0), reads(right, placer.0));
        if !left.is_empty() && left.is_disjoint(unjoined) {
            keys.push(right);
        } else if !right.is_empty() && right.is_disjoint(unjoined) {
            keys.push(left);
        }
    }
    let is_tied = |operand: &Operand| {
        operand.outer.is_disjoint(unjoined)
            && keys.iter().any(|key| key.is_subset(&operand.defined))
    };
    operands.iter().position(is_tied).unwrap_or(0)
}

/// From `a = b` and `a = 5`, the condition `b = 5`, so that the workers can narrow both reads.
fn implied_constants(conditions: &[Expr]) -> Vec<Expr> {
    let equalities = conditions.iter().filter_map(|condition| {
        let ((Expr::Column(id, _), value) | (value, Expr::Column(id, _))) = condition.equated()?
        else {
            return None;
        };
        (condition.as_equality().is_some() || value.as_slot().is_some()).then_some((*id, value))
    });
    let mut constants: BTreeMap<_, _> = equalities.collect();
    let mut implied = Vec::new();
    for (left, right) in conditions.iter().filter_map(Expr::equated) {
        for (known, other) in [(left, right), (right, left)] {
            if let (Expr::Column(known, ty), Some(id)) = (known, other.as_column())
                && other.ty() == *ty
                && !constants.contains_key(&id)
                && let Some(&value) = constants.get(known)
            {
                constants.insert(id, value);
                let args = vec![other.clone(), value.clone()];
                implied.push(Expr::test(Operator::Compare(Comparison::Equal), args));
            }
        }
    }
    implied
}
