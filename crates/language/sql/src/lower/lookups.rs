//! Looks up a subquery's rows for each row of a join, by making that join wider.
//!
//! The subquery is first [decorrelated](super::correlated): its answers for all outer rows become one
//! relation, with *keys* that say whose each row is. If an outer row is of no use without an answer,
//! that relation is simply joined on its keys. Otherwise it is first *padded*, with a row of NULLs for
//! each key that some outer row has and no answer does. So every outer row finds a partner, the join
//! is an inner one, and the engine balances it and aggregates over it like any other.
//!
//! Only keys are copied from the outer side, however many rows have them.

use super::block::{Block, Select, is_over};
use super::correlated::{Answers, Key};
use super::failing::{computes, guarded};
use super::{Lowering, Result, bigint, boolean, compare, is_same, null};
use crate::bind::Named;
use crate::compile::Sources;
use crate::plan::Plan;
use crate::{Comparison, Expr, Function, Operator, Type, Value};

/// What a row of the join needs from a lookup, or else is dropped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Nothing. If the subquery has no row, its columns are NULL.
    Nothing,
    /// A row.
    Row,
    /// A row whose columns are not NULL. The caller still tests for that.
    Value,
}

#[derive(Clone, Copy)]
pub(super) struct Lookup<'a> {
    /// What EXPLAIN and errors call it.
    pub name: &'a str,
    pub need: Need,
    /// Whether the subquery must not fail on behalf of a row that never asks for it.
    pub is_lazy: bool,
    /// The answer is read only for rows of which all these are true. They are lowered.
    pub guards: &'a [Expr],
}

impl Lowering<'_> {
    /// Joins the rows that `plan` has for each row of the block. Returns its `outputs`, lowered.
    pub(super) fn look_up(
        &mut self,
        block: &mut Block,
        plan: Plan,
        outputs: Vec<Named>,
        lookup: Lookup,
    ) -> Result<Vec<Expr>> {
        let total = self.as_total(&plan);
        let failures = match total.is_some() || lookup.need == Need::Nothing {
            true => self.failures_of_outer_row(&plan, &outputs),
            false => Vec::new(),
        };
        let values = match total {
            Some(total) => self.look_up_total(block, &total, &outputs, lookup)?,
            None => self.look_up_rows(block, plan, outputs, lookup)?,
        };
        self.share_failures(block, failures, lookup.guards)?;
        Ok(values)
    }

    fn look_up_rows(
        &mut self,
        block: &mut Block,
        plan: Plan,
        outputs: Vec<Named>,
        lookup: Lookup,
    ) -> Result<Vec<Expr>> {
        let is_exact = lookup.is_lazy
            && (self.plan_may_fail(&plan) || outputs.iter().any(|it| self.may_fail(&it.expr)));
        let mut answers = self.decorrelate(block, plan, outputs, is_exact, lookup.guards)?;
        let is_padded = lookup.need == Need::Nothing;
        if is_padded && answers.keys.is_empty() {
            answers.keys.push(Key {
                outer: boolean(true),
                inner: boolean(true),
                rejects_null: true,
            });
        }
        self.join_answers(block, answers, lookup.name, is_padded)
    }

    /// Adds the answers to the block, and returns their outputs.
    pub(super) fn join_answers(
        &mut self,
        block: &mut Block,
        answers: Answers,
        name: &str,
        is_padded: bool,
    ) -> Result<Vec<Expr>> {
        let Answers {
            plan,
            mut outputs,
            keys,
            has_exact_domain,
            asked_by,
        } = answers;
        let width = outputs.len();
        outputs.extend(keys.iter().map(|key| self.named(key.inner.clone())));
        let asked = match is_padded {
            true => {
                let values = Vec::from_iter(keys.iter().map(|key| key.outer.clone()));
                Some(self.domain(block, &values, has_exact_domain, &[])?)
            }
            false => None,
        };
        let mut rows = self.select(&plan, outputs)?;
        if let Some(asked) = asked {
            rows = self.padded(rows, asked)?;
        }
        let mut names = (1..).map(|number| format!("{name}#{number}"));
        let name = names.find(|name| block.sources.0.iter().all(|it| it.name != *name));
        let answered = rows.clone();
        let mut columns = self.add_select(block, &name.unwrap_or_default(), rows)?;
        // A key on which the subquery fails has no answer either, and must not pass for one that has none.
        if let Some((domain, guards)) = asked_by.filter(|_| is_padded) {
            let guard = Expr::connect(Operator::And, guards);
            let failures = self.failures_of_keys(&answered, &domain, &columns[width..]);
            let failures = failures.into_iter().map(|it| guarded(guard.as_ref(), it));
            block.conditions.extend(computes(failures));
        }
        for (key, column) in keys.into_iter().zip(columns.split_off(width)) {
            block.conditions.push(match key.rejects_null && !is_padded {
                true => compare(key.outer, Comparison::Equal, column),
                false => is_same(key.outer, column),
            });
        }
        Ok(columns)
    }

    /// The answers, whose last outputs are their keys, and a row of NULLs for each key that is `asked`
    /// and has none.
    fn padded(&mut self, answers: Select, mut asked: Select) -> Result<Select> {
        let answered = self.stored(answers)?;
        let (values, keys) = answered
            .outputs
            .split_at(answered.outputs.len() - asked.outputs.len());
        let mut found = Select::bag(answered.block.clone(), keys.to_vec());
        let matches = |count| Named::new("matches", Expr::Literal(Value::Int(count), Type::Int));
        found.outputs.push(matches(1));
        asked.outputs.push(matches(0));
        let mut unmatched = self.union("keys", vec![found, asked])?;
        let matches = unmatched.outputs.remove(keys.len());
        unmatched.group_by(&unmatched.values());
        let matches = unmatched.call(Function::Sum, matches.expr);
        unmatched.having = Some(compare(matches, Comparison::Equal, bigint(0)));
        unmatched.outputs.splice(
            ..0,
            values
                .iter()
                .map(|it| Named::new(&it.name, null(it.expr.ty()))),
        );
        self.union("answers", vec![answered, unmatched])
    }

    /// An inner view of the distinct `values` that the block's rows have, among those that pass `guards`.
    /// Unless it must be exact it may have more, since that often spares it the block's join.
    pub(super) fn domain(
        &mut self,
        block: &mut Block,
        values: &[Expr],
        is_exact: bool,
        guards: &[Expr],
    ) -> Result<Select> {
        self.ensure_source(block)?;
        let mut alone = block.sources.0.chunks(1).filter(|_| !is_exact);
        let sources = alone.find(|source| values.iter().all(|it| is_over(source, it)));
        let sources = sources.unwrap_or(&block.sources.0);
        let conditions = self
            .known_conditions(block)?
            .into_iter()
            .chain(guards.iter().cloned());
        let rows = Block {
            conditions: conditions.filter(|it| is_over(sources, it)).collect(),
            sources: Sources(sources.to_vec()),
            ..Block::default()
        };
        let mut select = Select::bag(
            rows,
            values.iter().map(|it| self.named(it.clone())).collect(),
        );
        select.group_by(values);
        self.stored(select)
    }
}
