//! Evaluates the expressions that span a node's operands, on each complete tuple.

use std::collections::BTreeMap;

use skewproof_aggregate::{ExactSum, Failure};
use skewproof_query::{Expr, SqlError, Value};

use super::contest::Contest;
use super::search::{DeltaJoin, keep};
use crate::payload::{FAILED, add_to_sum, argument};
use crate::plan::Expressions;
use crate::storage::{Block, RowMut};
use crate::word::{Dictionary, Word};

/// The least failure so far under each key of a node's relation, by that relation's number and the
/// key. Only a lesser one is put in the dictionary, which would otherwise grow with every failed
/// tuple.
pub(crate) type LeastFailures = BTreeMap<(usize, Vec<Word>), Word>;

impl DeltaJoin<'_, '_> {
    /// Drops the tuples that a condition rejects, fills in computed keys, and returns the payload
    /// that the expressions add to each tuple. A condition that fails rejects nothing, and a key
    /// that fails is NULL: the tuple goes on with a count of zero, and its failure.
    pub(super) fn evaluate(&mut self, own: &Expressions, tuples: &mut Vec<Word>) -> Block {
        let (view, width) = (&*self.program.view, self.width());
        let mut payloads = Block::new(own.layout.width());
        payloads.reset(tuples.len() / width);
        let mut variables = vec![Value::Null; view.variables.len()];
        let mut arguments = vec![Value::Null; view.aggregates.len()];
        let mut kept = 0;
        let only_grows = !self.output.can_shrink()
            && !self.program.relations[self.node.output].layout.can_fail();
        let mut contest = Contest::new(view, &own.aggregates).filter(|_| only_grows);
        keep(tuples, width, |_, tuple| {
            for &(variable, slot) in &own.reads {
                variables[variable] = self
                    .dictionary
                    .boxes()
                    .value(tuple[slot], self.program.types[variable]);
            }
            let mut errors = Vec::new();
            let mut eval = |expr: &Expr| expr.eval(&variables).map_err(|error| errors.push(error));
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
            for &index in &own.aggregates {
                let mut eval = |expr: &Expr| eval(expr).unwrap_or_default();
                arguments[index] = match (argument(view, index), &mut contest) {
                    (Some(row), Some(contest)) if contest.aggregate == index => {
                        let key = self.node.output_slots.iter().map(|&slot| tuple[slot]);
                        contest.enter(key, row, eval)
                    }
                    (expr, _) => expr.map(&mut eval).unwrap_or_default(),
                };
            }
            let payload = payloads.row_mut(kept);
            match errors.iter().min() {
                None => record(own, payload, &arguments, self.dictionary),
                Some(error) => record_failure(own, payload, self.failure(own, tuple, error)),
            }
            kept += 1;
            true
        });
        payloads
    }

    /// The word of a tuple's failure, or of a lesser one that its row of the output has had.
    #[cold]
    fn failure(&mut self, own: &Expressions, tuple: &[Word], error: &SqlError) -> Word {
        let (program, boxes) = (self.program, self.dictionary.boxes());
        let values = own.named.iter().map(|&(variable, slot)| {
            let name = program.view.variables[variable].name.as_str();
            (name, boxes.value(tuple[slot], program.types[variable]))
        });
        let failure = Failure::new(error, "combination", values).to_value();
        if self.output.can_shrink() {
            // Any failure may come to be the least, and must have the same word when it leaves.
            return self.dictionary.intern(&failure);
        }
        let key = self.node.output_slots.iter().map(|&slot| tuple[slot]);
        let least = self.least_failures.entry((self.node.output, key.collect()));
        let least = least.or_default();
        if boxes.get(*least).is_none_or(|held| failure < *held) {
            *least = self.dictionary.intern_extreme(&failure);
        }
        *least
    }
}

/// Writes the payload of one good combination over zeros.
fn record(
    own: &Expressions,
    payload: RowMut<'_>,
    arguments: &[Value],
    dictionary: &mut Dictionary,
) {
    payload.words[0] = 1;
    for (word, &index) in payload.words[1..].iter_mut().zip(&own.layout.counters) {
        *word = Word::from(index != FAILED && !arguments[index].is_null());
    }
    let extremes = payload.words[own.layout.extremes_at()..].iter_mut();
    for (word, extreme) in extremes.zip(&own.layout.extremes) {
        if let Some(index) = extreme.aggregate {
            *word = dictionary.intern_extreme(&arguments[index]);
        }
    }
    for (sum, &index) in payload.sums.iter_mut().zip(&own.layout.sums) {
        match own.layout.tallies.contains(&index) {
            true => *sum = ExactSum::tally_of(&arguments[index]),
            false => add_to_sum(sum, &arguments[index]),
        }
    }
}

/// Writes the payload of one failed combination over zeros. Its measures are the last of their
/// kinds.
fn record_failure(own: &Expressions, payload: RowMut<'_>, failure: Word) {
    let layout = &own.layout;
    debug_assert!(layout.can_fail(), "an expression that cannot fail did");
    if layout.counters.last() == Some(&FAILED) {
        payload.words[layout.counters.len()] = 1;
        payload.words[layout.width().words - 1] = failure;
    }
}
