//! Makes a record that fails in one part of a view fail in the others too.
//!
//! Some rules read their input twice, and compute an expression in only one of the copies. Under
//! `on_error = 'skip'` the other copy would keep the record. So it is given a condition that computes
//! the expression, and is true whatever its value.

use std::collections::BTreeSet;

use super::block::Select;
use super::{Lowering, is_null, not, when};
use crate::{Alias, Expr, Operator};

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
