//! Finds a condition such as `WHERE n <= 10`, where `n` is a subquery's `row_number()`, so that the
//! subquery need compute no later rank.
//!
//! The condition stays where it was. It is never true of NULL, so the rows that an outer join makes in
//! place of those that the subquery no longer has are rejected too.
//!
//! So a bound may always be left unused, and it is wherever it could change an answer:
//!
//! - All the windows of a SELECT see the same rows, so only one of them may cut any.
//! - A bounded `row_number()` breaks ties in another way than an [ordered](super::ordered) window does. No
//!   other call of its window may show that, and nor may a [copy](Copies) of it that has no bound.

use std::collections::{BTreeMap, BTreeSet};

use super::bigint;
use super::windows::sees_ties;
use crate::bind::Copies;
use crate::plan::{ColumnId, JoinKind, Plan, WindowFunction};
use crate::{Comparison, Expr, Operator, Type, Value};

/// For the column of a window function, the greatest value that is wanted, and how many rows are skipped.
#[derive(Default)]
pub(super) struct RankBounds(pub BTreeMap<ColumnId, (u64, u64)>);

/// Numbers that some columns do not exceed in any row that is kept.
type Limits = BTreeMap<ColumnId, i64>;

impl RankBounds {
    /// The bounds to use in all the `plans` of one statement.
    pub fn of(plans: &[&Plan], copies: &Copies) -> Self {
        let (mut bounds, mut unbounded) = (Self::default(), BTreeSet::new());
        for plan in plans {
            bounds.descend(plan, Limits::new());
        }
        for node in plans.iter().flat_map(|plan| plan.nodes()) {
            if let Plan::Window { window, .. } = node {
                let numbers = (window.calls.iter())
                    .filter(|(_, call)| call.function == WindowFunction::RowNumber);
                unbounded.extend(
                    numbers
                        .map(|it| it.0)
                        .filter(|id| !bounds.0.contains_key(id)),
                );
            }
        }
        let unusable = copies.twins(&unbounded);
        bounds.0.retain(|id, _| !unusable.contains(id));
        bounds
    }

    fn descend(&mut self, plan: &Plan, mut limits: Limits) {
        match plan {
            Plan::Filter { conditions, .. } => narrow(&mut limits, conditions),
            Plan::Join {
                kind: JoinKind::Inner,
                right,
                ..
            } if let Plan::Filter { conditions, .. } = &**right => narrow(&mut limits, conditions),
            Plan::Map { columns, .. } => {
                for (id, expr) in columns {
                    limits.extend(expr.as_column().zip(limits.get(id).copied()));
                }
            }
            Plan::Window { input, window, .. } => {
                let is_alone = window.calls.iter().filter(|it| sees_ties(&it.1)).count() == 1;
                let bound = window.calls.iter().find_map(|(id, call)| {
                    let can_cut = match call.function {
                        WindowFunction::RowNumber => is_alone,
                        WindowFunction::Rank | WindowFunction::DenseRank => true,
                        _ => false,
                    };
                    let limit = *limits.get(id).filter(|_| can_cut)?;
                    Some((*id, (limit.max(0) as u64, 0)))
                });
                self.0.extend(bound);
                // A window sees all the rows of its SELECT.
                if bound.is_some() || !matches!(**input, Plan::Window { .. }) {
                    limits.clear();
                }
            }
            Plan::Join { .. } | Plan::FullJoin { .. } | Plan::Sort { .. } => {}
            _ => limits.clear(),
        }
        for input in plan.inputs() {
            self.descend(input, limits.clone());
        }
    }
}

fn narrow(limits: &mut Limits, conditions: &[Expr]) {
    for condition in conditions {
        for id in condition.columns() {
            if let Some(limit) = greatest(condition, id) {
                limits
                    .entry(id)
                    .and_modify(|known| *known = limit.min(*known))
                    .or_insert(limit);
            }
        }
    }
}

/// A number that the BIGINT column `rank` does not exceed wherever `condition` is true.
fn greatest(condition: &Expr, rank: ColumnId) -> Option<i64> {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual};
    let is_rank = |expr: &Expr| match expr {
        Expr::Call(Operator::Cast, args, ty) if ty.is_exact() || *ty == Type::Double => {
            args[0] == Expr::Column(rank, Type::BigInt)
        }
        _ => *expr == Expr::Column(rank, Type::BigInt),
    };
    let floor = |expr: &Expr| match expr {
        Expr::Literal(value, _)
            if let Ok(Value::Double(bound)) = value.cast(Type::Double)
                && bound.abs() < 1e15 =>
        {
            Some(bound.floor() as i64)
        }
        _ => None,
    };
    let Expr::Call(operator, args, _) = condition else {
        return None;
    };
    let whole = match (operator, &args[..]) {
        (Operator::And, _) => return args.iter().filter_map(|it| greatest(it, rank)).min(),
        (Operator::Or, _) => {
            return args
                .iter()
                .try_fold(0, |most, it| Some(greatest(it, rank)?.max(most)));
        }
        (Operator::In, [sought, items @ ..]) if is_rank(sought) => {
            return items
                .iter()
                .try_fold(0, |most, it| Some(floor(it)?.max(most)));
        }
        (Operator::Compare(Equal | Less | LessOrEqual), [own, bound]) if is_rank(own) => {
            floor(bound)?
        }
        (Operator::Compare(Equal | Greater | GreaterOrEqual), [bound, own]) if is_rank(own) => {
            floor(bound)?
        }
        _ => return None,
    };
    let at_whole = condition.substitute(&mut |_, _| bigint(whole)).eval(&[]);
    Some(whole - i64::from(at_whole == Ok(Value::Boolean(false))))
}
