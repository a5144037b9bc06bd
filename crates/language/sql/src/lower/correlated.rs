//! Turns a subquery that reads an outer row into one plan that answers for all outer rows.
//!
//! If the subquery only equates values of the outer row with its own, those equalities are dropped,
//! and its own sides of them become the keys. Otherwise it is joined with the *domain*: the distinct
//! values of the outer columns that it reads. Those are then the keys. The domain defines the very ids
//! of those columns, so no expression has to change. Either way the subquery groups, ranks and limits
//! its rows for each key separately.
//!
//! The first way computes answers that no outer row asks for. So a subquery that can fail is given a
//! domain, and an *exact* one, which has only the values of rows that do ask.

use std::collections::BTreeSet;
use std::mem::take;

use super::block::{Block, Select};
use super::{Lowering, Result, boolean, is_null, is_same, not};
use crate::bind::{NOW, Named};
use crate::plan::{ColumnId, Computation, JoinKind, Plan, Quantifier, SetCall, SetFunction};
use crate::{Expr, Operator, Statistic, Type};

/// What a subquery answers, for every outer row at once.
pub(super) struct Answers {
    /// It reads nothing from outside.
    pub plan: Plan,
    pub outputs: Vec<Named>,
    pub keys: Vec<Key>,
    /// Whether it reads the exact domain of its keys, with no guard.
    pub has_exact_domain: bool,
    /// The domain that it reads, if any, with the guards that the domain's rows have passed.
    pub asked_by: Option<(Select, Vec<Expr>)>,
}

/// An outer row's answers are those in which `inner` has the value of `outer`.
pub(super) struct Key {
    pub outer: Expr,
    pub inner: Expr,
    /// Whether no answer has NULL for it.
    pub rejects_null: bool,
}

impl Lowering<'_> {
    /// If `plan` is an aggregate without GROUP BY, a key with no input has no row.
    pub(super) fn decorrelate(
        &mut self,
        block: &mut Block,
        mut plan: Plan,
        outputs: Vec<Named>,
        is_exact: bool,
        guards: &[Expr],
    ) -> Result<Answers> {
        let outer = self.outer(&plan, &outputs);
        if !is_exact
            && self
                .reads(outputs.iter().map(|it| &it.expr))
                .is_disjoint(&outer)
        {
            let mut plan = plan.clone();
            if let Some(mut keys) = self.take_equalities(&mut plan, &outer) {
                for key in &mut keys {
                    key.outer = self.value(block, &key.outer)?;
                }
                return Ok(Answers {
                    plan,
                    outputs,
                    keys,
                    has_exact_domain: false,
                    asked_by: None,
                });
            }
        }
        let (mut ids, mut values) = (Vec::new(), Vec::new());
        for id in outer {
            let value = self.value(block, &self.column(id))?;
            // Values that are equal, such as 1.0 and 1.00, may still have different answers.
            let text = (value.ty().is_float() || !value.ty().is_stored())
                .then(|| value.clone().cast(Type::Text));
            ids.push(id);
            ids.extend(text.iter().map(|_| self.new_column(Type::Text)));
            values.push(value);
            values.extend(text);
        }
        if ids.is_empty() {
            ids.push(self.new_column(Type::Boolean));
            values.push(boolean(true));
        }
        let guards = if is_exact { guards } else { &[] };
        let stored = self.domain(block, &values, is_exact, guards)?;
        let domain = self
            .scan_of(&stored)?
            .map(ids.iter().copied().zip(stored.values()).collect());
        self.join_domain(&mut plan, &domain, &ids);
        let key = |(outer, id)| Key {
            outer,
            inner: self.column(id),
            rejects_null: false,
        };
        let keys = values.into_iter().zip(ids).map(key).collect();
        Ok(Answers {
            plan,
            outputs,
            keys,
            has_exact_domain: is_exact && guards.is_empty(),
            asked_by: (is_exact || crate::Refinement::SharedFailures.is_on())
                .then(|| (stored, guards.to_vec())),
        })
    }

    fn reads_any(&self, plan: &Plan, columns: &BTreeSet<ColumnId>) -> bool {
        !self.outer(plan, &[]).is_disjoint(columns)
    }

    /// Removes the conditions by which `plan` reads the `outer` columns, and returns them as keys. `None`
    /// unless all are equalities or conditions on the outer row alone. The plan is then spoiled.
    fn take_equalities(&mut self, plan: &mut Plan, outer: &BTreeSet<ColumnId>) -> Option<Vec<Key>> {
        let mut keys = Vec::new();
        if !self.reads_any(plan, outer) {
            return Some(keys);
        }
        let is_possible = match &*plan {
            Plan::Filter { .. } => true,
            Plan::Join {
                kind: JoinKind::Left,
                right,
                ..
            } => !self.reads_any(right, outer),
            Plan::FullJoin { .. } | Plan::Set { .. } => false,
            other => self.reads(other.expressions()).is_disjoint(outer),
        };
        if !is_possible {
            return None;
        }
        for input in plan.inputs_mut() {
            if is_total(input) && self.reads_any(input, outer) {
                return None;
            }
            keys.extend(self.take_equalities(input, outer)?);
        }
        if let Plan::Filter { conditions, .. } = plan {
            let taken = Vec::from_iter(
                conditions.extract_if(.., |it| !self.reads([&*it]).is_disjoint(outer)),
            );
            for condition in taken {
                let key = self.as_key(condition, outer)?;
                conditions.push(not(is_null(key.inner.clone())));
                keys.push(key);
            }
        }
        self.for_each_key(
            plan,
            &mut Vec::from_iter(keys.iter_mut().map(|key| &mut key.inner)),
            false,
        );
        Some(keys)
    }

    pub(super) fn as_key(&self, condition: Expr, columns: &BTreeSet<ColumnId>) -> Option<Key> {
        let is_outer = |expr: &Expr| self.reads([expr]).is_subset(columns);
        let is_inner = |expr: &Expr| self.reads([expr]).is_disjoint(columns);
        let (outer, inner) = if self.needs_lookup(&condition) {
            return None;
        } else if is_outer(&condition) {
            (is_same(condition, boolean(true)), boolean(true))
        } else {
            let (left, right) = condition.equated()?;
            let (outer, inner) = [(left, right), (right, left)]
                .into_iter()
                .find(|(outer, inner)| is_outer(outer) && is_inner(inner))?;
            // Decimals of different scales are compared as they are.
            let ty = match outer.ty() == inner.ty() {
                true => outer.ty(),
                false => outer.ty().covering(inner.ty()).unwrap_or(Type::Numeric),
            };
            (outer.clone().cast(ty), inner.clone().cast(ty))
        };
        Some(Key {
            outer,
            inner,
            rejects_null: true,
        })
    }

    /// Has `plan` give its rows for each row of `domain`, whose columns are the `keys`.
    fn join_domain(&mut self, plan: &mut Plan, domain: &Plan, keys: &[ColumnId]) {
        let beside = |plan: &mut Plan| *plan = domain.clone().join(JoinKind::Inner, take(plan));
        if let Plan::FullJoin {
            left,
            right,
            conditions,
            ..
        } = &*plan
        {
            let input =
                Box::new(self.full_join(left, &right.input, conditions, &self.visible(plan)));
            // The filter keeps it a part of FROM, so that a map above it hides none of its columns.
            *plan = Plan::Filter {
                input,
                conditions: Vec::new(),
            };
        }
        // The right side of a join can read the left.
        let sides = if matches!(plan, Plan::Join { .. }) {
            1
        } else {
            usize::MAX
        };
        let mut inputs = plan.inputs_mut();
        if inputs.is_empty() {
            return beside(plan);
        }
        for input in inputs.iter_mut().take(sides) {
            // These belong to the operator above them.
            let is_clause = matches!(
                input,
                Plan::Sort { .. }
                    | Plan::Window { .. }
                    | Plan::Distinct { .. }
                    | Plan::Limit { .. }
            );
            match is_clause
                || (!is_total(input) && self.reads_any(input, &keys.iter().copied().collect()))
            {
                true => self.join_domain(input, domain, keys),
                false => beside(input),
            }
        }
        let mut keys = Vec::from_iter(keys.iter().map(|id| self.column(*id)));
        self.for_each_key(plan, &mut Vec::from_iter(&mut keys), true);
    }

    /// Has one operator treat the rows of each value of `keys` separately, and pass those on. If it gives
    /// them new columns, `keys` become those. The columns of a domain keep their ids.
    fn for_each_key(&mut self, plan: &mut Plan, keys: &mut [&mut Expr], keep_ids: bool) {
        let values = Vec::from_iter(keys.iter().map(|key| Expr::clone(key)));
        match plan {
            Plan::Map { columns, .. } | Plan::Aggregate { keys: columns, .. } => {
                for key in keys {
                    let id = key
                        .as_column()
                        .filter(|_| keep_ids)
                        .unwrap_or_else(|| self.new_column(key.ty()));
                    let label = key
                        .columns()
                        .iter()
                        .find_map(|it| self.labels.get(it))
                        .cloned();
                    self.labels.extend(label.map(|label| (id, label)));
                    columns.push((id, std::mem::replace(key, self.column(id))));
                }
            }
            Plan::Distinct { keys, .. } => keys.extend(values),
            Plan::Window { window, .. } => drop(window.partition.splice(..0, values)),
            Plan::Limit { .. } => self.limit_each(plan, values),
            Plan::Set {
                branches, columns, ..
            } => {
                columns.extend(values.iter().filter_map(Expr::as_column));
                branches
                    .iter_mut()
                    .for_each(|it| it.outputs.extend_from_slice(&values));
            }
            _ => {}
        }
    }

    pub(super) fn plan_may_fail(&self, plan: &Plan) -> bool {
        let is_series = |call: &SetCall| matches!(call.function, SetFunction::Series { .. });
        (plan.nodes())
            .any(|it| matches!(it, Plan::Expand { calls, .. } if calls.iter().any(is_series)))
            || (plan.nodes().flat_map(Plan::expressions)).any(|it| self.may_fail(it))
    }

    /// Whether a row can make `expr` fail. This overlooks the clock, a sum that outgrows 38 digits, and
    /// the casts that only give both sides of a comparison one type.
    pub(super) fn may_fail(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Literal(..) => false,
            Expr::Column(id, _) => self
                .computed
                .get(id)
                .is_some_and(|column| match &column.kind {
                    Computation::Call(_) | Computation::Subquery(_, Quantifier::Scalar(_)) => true,
                    Computation::Subquery(plan, quantifier) => {
                        let args = column.args.iter().map(|(_, arg)| arg);
                        self.plan_may_fail(plan)
                            || args
                                .chain(quantifier.expressions())
                                .any(|it| self.may_fail(it))
                    }
                }),
            Expr::Call(..) if expr.columns() == [NOW] => false,
            Expr::Call(operator, args, ty) => {
                let is_overlooked = match operator {
                    Operator::Cast => args[0].ty().common(*ty) == Some(*ty),
                    Operator::Statistic(Statistic::Coarse) => true,
                    _ => false,
                };
                (!is_overlooked && operator.can_fail(args, *ty))
                    || args.iter().any(|it| self.may_fail(it))
            }
        }
    }
}

fn is_total(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate { keys, .. } if keys.is_empty())
}
