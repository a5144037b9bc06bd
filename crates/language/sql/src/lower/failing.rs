//! Makes a record that fails in one part of a view fail in the others too.
//!
//! Some rules read their input twice, and compute an expression in only one of the copies. Under
//! `on_error = 'skip'` the other copy would keep the record. So it is given a condition that computes
//! the expression, and is true whatever its value.

use std::collections::BTreeSet;

use super::block::{Block, Select};
use super::subqueries::Place;
use super::{Lowering, Result, is_null, not, when};
use crate::Refinement::SharedFailures;
use crate::bind::Named;
use crate::plan::{ColumnId, JoinKind, Plan, Window, WindowFunction};
use crate::{Alias, Expr, Operator, position_or_push};

/// A condition that is true unless one of `values` fails.
pub(super) fn computes(values: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    let tests = values.into_iter().map(|it| is_null(is_null(it)));
    // As one test, it cannot be split into filters that rows meet before they have joined.
    Expr::connect(Operator::Or, tests.collect()).map(not)
}

/// `value`, computed only where `guard` is true, if there is one.
pub(super) fn guarded(guard: Option<&Expr>, value: Expr) -> Expr {
    match guard {
        Some(guard) => when(guard.clone(), value),
        None => value,
    }
}

impl Lowering<'_> {
    /// The largest parts of `expr` that read only `columns`, can fail, and are computed whenever it is.
    fn fallible_parts(&self, expr: &Expr, columns: &BTreeSet<ColumnId>) -> Vec<Expr> {
        use Operator::{And, Case, Coalesce, In, Or, Try};
        let Expr::Call(operator, args, _) = expr else {
            return Vec::new();
        };
        let read = expr.columns();
        if !self.needs_lookup(expr) && read.iter().all(|id| columns.contains(id)) {
            return Vec::from_iter((!read.is_empty() && self.may_fail(expr)).then(|| expr.clone()));
        }
        let always = match operator {
            Try => 0,
            And | Or | Case | Coalesce => 1,
            In => 2,
            _ => args.len(),
        };
        let args = args.iter().take(always);
        Vec::from_iter(args.flat_map(|it| self.fallible_parts(it, columns)))
    }

    /// Conditions that fail for an outer row if the subquery `plan` fails on that row's own values.
    ///
    /// The subquery computes those for each pair of an outer row and one of its own, and only the pair
    /// would be left out. An outer row that is in no pair does not fail.
    pub(super) fn failures_of_outer_row(&mut self, plan: &Plan, outputs: &[Named]) -> Vec<Expr> {
        if !SharedFailures.is_on() {
            return Vec::new();
        }
        let outer = self.outer(plan, outputs);
        let of_values = |rows: &Plan, values: Vec<&Expr>| {
            let parts = values.iter().flat_map(|it| self.fallible_parts(it, &outer));
            computes(parts).map(|test| (rows.clone(), test))
        };
        let of_conditions = |rows: &dyn Fn(Vec<Expr>) -> Plan, conditions: &[Expr]| {
            let (mut others, mut parts) = (Vec::new(), Vec::new());
            for condition in conditions
                .iter()
                .flat_map(|it| it.clone().flatten(Operator::And))
            {
                let own = self.fallible_parts(&condition, &outer);
                match own.is_empty() || self.as_key(condition.clone(), &outer).is_some() {
                    true => others.push(condition),
                    false => parts.extend(own),
                }
            }
            computes(parts).map(|test| (rows(others), test))
        };
        let mut found =
            Vec::from_iter(of_values(plan, outputs.iter().map(|it| &it.expr).collect()));
        for node in plan.nodes() {
            found.extend(match node {
                Plan::Filter { input, conditions } => {
                    of_conditions(&|it| Plan::clone(input).filter(it), conditions)
                }
                Plan::Join { left, right, .. }
                    if let Plan::Filter { input, conditions } = &**right =>
                {
                    let matches = |it| Plan::clone(input).filter(it);
                    let pairs = |it| Plan::clone(left).join(JoinKind::Inner, matches(it));
                    of_conditions(&pairs, conditions)
                }
                Plan::Map { input, columns } => {
                    let read = columns.iter().filter(|it| self.types.contains_key(&it.0));
                    of_values(input, read.map(|it| &it.1).collect())
                }
                Plan::Aggregate {
                    input,
                    keys,
                    measures,
                } => {
                    let unfiltered = measures.iter().filter(|it| it.1.filter.is_none());
                    let args = unfiltered.flat_map(|it| &it.1.args);
                    of_values(input, args.chain(keys.iter().map(|it| &it.1)).collect())
                }
                _ => None,
            });
        }
        found.retain(|(pairs, _)| self.outer(pairs, &[]).is_subset(&outer));
        let tests = found.into_iter().map(|(pairs, test)| {
            let always = super::boolean(true);
            let args = vec![self.has_any(pairs), test, always];
            Expr::test(Operator::Case, args)
        });
        tests.collect()
    }

    /// Adds such `conditions` to the block, for the rows that pass `guards`.
    pub(super) fn share_failures(
        &mut self,
        block: &mut Block,
        conditions: Vec<Expr>,
        guards: &[Expr],
    ) -> Result<()> {
        let guard = Expr::connect(Operator::And, guards.to_vec());
        for condition in conditions {
            let lowered = self.lower(block, &block.inline(&condition)?, Place::Value, guards)?;
            block
                .conditions
                .extend(computes([guarded(guard.as_ref(), lowered)]));
        }
        Ok(())
    }

    /// The rows of a join's `side`, as far as the conditions `on` see them. A record that fails in one of
    /// the `needed` columns is not among them.
    pub(super) fn without_failing(
        &self,
        side: &Plan,
        on: &[Expr],
        needed: &BTreeSet<ColumnId>,
    ) -> Plan {
        let maps = side.nodes().flat_map(|node| match node {
            Plan::Map { columns, .. } => columns.iter().map(|(id, expr)| (id, expr)).collect(),
            Plan::Set {
                branches, columns, ..
            } => Vec::from_iter(
                branches
                    .iter()
                    .flat_map(|it| columns.iter().zip(&it.outputs)),
            ),
            _ => Vec::new(),
        });
        let mut fallible = BTreeSet::new();
        for (id, expr) in Vec::from_iter(maps).into_iter().rev() {
            if self.may_fail(expr) || !self.reads([expr]).is_disjoint(&fallible) {
                fallible.insert(*id);
            }
        }
        let (fallible, compared) = (&fallible & needed, &self.reads(on) & &side.defined());
        if !SharedFailures.is_on() || fallible.is_subset(&compared) {
            return side.clone();
        }
        let tests = fallible.iter().map(|id| is_null(self.column(*id)));
        Plan::Distinct {
            input: Box::new(side.clone()),
            keys: (compared.iter().map(|id| self.column(*id)).chain(tests)).collect(),
        }
    }

    /// Notes what the `windows` and `outputs` of one SELECT compute from each row of its `input`.
    pub(super) fn survey_windows(&mut self, input: &Plan, windows: &[Window], outputs: &[Named]) {
        let calls = Vec::from_iter(windows.iter().flat_map(|it| &it.calls));
        if !SharedFailures.is_on()
            || calls
                .iter()
                .any(|it| self.beside_windows.contains_key(&it.0))
        {
            return;
        }
        let mut values = Vec::from_iter(outputs.iter().map(|it| it.expr.clone()));
        let read = self.reads(&values);
        for window in windows {
            let mut window = window.clone();
            window.calls.retain(|it| read.contains(&it.0));
            for (_, call) in &mut window.calls {
                if let WindowFunction::Aggregate(measure) = &mut call.function {
                    for arg in &mut measure.args {
                        *arg = guarded(measure.filter.as_ref(), arg.clone());
                    }
                }
            }
            if !window.calls.is_empty() {
                values.extend(window.expressions().into_iter().cloned());
            }
        }
        let (columns, mut parts) = (input.defined(), Vec::new());
        for part in values
            .iter()
            .flat_map(|it| self.fallible_parts(it, &columns))
        {
            position_or_push(&mut parts, part);
        }
        (self.beside_windows).extend(calls.iter().map(|it| (it.0, parts.clone())));
    }

    /// What else `window` must compute from each row, so as not to count one that fails elsewhere.
    pub(super) fn failures_beside(&self, window: &Window) -> Vec<Expr> {
        let noted = (window.calls.iter()).find_map(|(id, _)| self.beside_windows.get(id));
        let is_own = |it: &&Expr| window.expressions().into_iter().any(|own| own == *it);
        Vec::from_iter(
            noted
                .into_iter()
                .flatten()
                .filter(|it| !is_own(it))
                .cloned(),
        )
    }

    /// What can fail in `answers` for a row of their `domain` alone, written over the `keys` of an answer.
    pub(super) fn failures_of_keys(
        &self,
        answers: &Select,
        domain: &Select,
        keys: &[Expr],
    ) -> Vec<Expr> {
        let source = &domain.block.sources.0[0];
        let mut key = |at: usize, ty| {
            let is_it = |it: &Expr| it.as_column() == Some(source.first_column + at);
            let place = domain.outputs.iter().position(|it| is_it(&it.expr));
            place.map_or_else(|| super::null(ty), |it| keys[it].clone())
        };
        let streams = answers.block.sources.0.iter().map(|it| &it.stream);
        let streams = streams.flat_map(|it| it.branches.iter().map(|it| &it.stream).chain([it]));
        let (mut read, mut failures) = (BTreeSet::from_iter(streams.map(|it| it.id)), Vec::new());
        for (view, _) in self.inner.iter().rev() {
            if read.contains(&view.id) {
                read.extend(view.sources());
                let readers = view
                    .aliases
                    .iter()
                    .filter(|it| it.stream.id == source.stream.id);
                failures.extend(readers.flat_map(deciding).map(|it| it.substitute(&mut key)));
            }
        }
        failures.retain(|it| self.may_fail(it));
        failures
    }
}

/// The filter of `alias`, and each binding as far as that lets it be computed.
fn deciding(alias: &Alias) -> impl Iterator<Item = Expr> {
    let bindings = alias.bindings.iter().filter(|(_, it)| it.can_fail());
    let bindings = bindings.map(|(_, it)| guarded(alias.filter.as_ref(), it.clone()));
    alias.filter.iter().cloned().chain(bindings)
}
