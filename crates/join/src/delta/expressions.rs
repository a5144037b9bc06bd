//! Evaluates the expressions that span a node's operands, on each complete tuple.

use skewproof_query::{Expr, SqlError, Value, View};

use super::search::{DeltaJoin, keep};
use crate::payload::{add_to_sum, argument, failure_value, keep_least};
use crate::plan::Expressions;
use crate::storage::{Block, RowMut};
use crate::word::{Dictionary, NULL, Word};

impl DeltaJoin<'_, '_> {
    /// Drops the tuples that a condition rejects, fills in computed keys, and returns the payload
    /// that the expressions add to each tuple. A condition that fails rejects nothing, and a key
    /// that fails is NULL: the failure goes on in the payload.
    pub(super) fn evaluate(&mut self, own: &Expressions, tuples: &mut Vec<Word>) -> Block {
        let (view, width) = (&*self.program.view, self.width());
        let mut payloads = Block::new(own.layout.width());
        payloads.reset(tuples.len() / width);
        let mut variables = vec![Value::Null; view.variables.len()];
        let mut arguments = vec![Value::Null; view.aggregates.len()];
        let mut kept = 0;
        keep(tuples, width, |_, tuple| {
            for &(variable, slot) in &own.reads {
                variables[variable] = self
                    .dictionary
                    .boxes()
                    .value(tuple[slot], self.program.types[variable]);
            }
            let mut failure = None;
            let mut eval = |expr: &Expr| {
                expr.eval(&variables)
                    .map_err(|error| keep_least(&mut failure, &error))
            };
            if own
                .conditions
                .iter()
                .any(|&index| eval(&view.conditions[index]).is_ok_and(|is| !is.is_true()))
            {
                return false;
            }
            for &(index, slot) in &own.keys {
                tuple[slot] = self
                    .dictionary
                    .intern(&eval(&view.keys[index]).unwrap_or_default());
            }
            evaluate_arguments(view, &own.aggregates, &mut arguments, |expr| {
                eval(expr).unwrap_or_default()
            });
            record(
                own,
                payloads.row_mut(kept),
                &arguments,
                failure.as_ref(),
                self.dictionary,
            );
            kept += 1;
            true
        });
        payloads
    }
}

fn evaluate_arguments(
    view: &View,
    aggregates: &[usize],
    values: &mut [Value],
    mut eval: impl FnMut(&Expr) -> Value,
) {
    for &index in aggregates {
        values[index] = argument(view, index).map(&mut eval).unwrap_or_default();
    }
}

/// Writes the payload of one combination.
fn record(
    own: &Expressions,
    payload: RowMut<'_>,
    arguments: &[Value],
    failure: Option<&SqlError>,
    dictionary: &mut Dictionary,
) {
    payload.words[0] = 1;
    for (word, &index) in payload.words[1..].iter_mut().zip(&own.layout.counters) {
        *word = Word::from(!arguments[index].is_null());
    }
    for (word, extreme) in payload.words[own.layout.extremes_at()..]
        .iter_mut()
        .zip(&own.layout.extremes)
    {
        *word = match extreme.aggregate {
            Some(index) => dictionary.intern(&arguments[index]),
            None => failure.map_or(NULL, |error| dictionary.intern(&failure_value(error))),
        };
    }
    for (sum, &index) in payload.sums.iter_mut().zip(&own.layout.sums) {
        add_to_sum(sum, &arguments[index]);
    }
}
