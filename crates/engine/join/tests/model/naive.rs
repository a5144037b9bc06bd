//! The answer by nested loops over every record, one row at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_aggregate::{Failure, FailureCount, GroupFailures, Partial};
use skewproof_join::{Entry, FailedRecords, Program};
use skewproof_query::{Argument, Expr, Row, SqlError, Value, View};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    pub entries: BTreeMap<Row, Partial>,
    pub failed: FailedRecords,
}

/// An entry's partial, less the example of a failed combination. That names the variables of the node
/// that found it, and nested loops have no nodes.
pub fn comparable(entry: Entry<'_>) -> Partial {
    let mut partial = entry.partial();
    let failures = partial.failure.as_mut();
    if let Some(failure) = failures.and_then(|failures| failures.combination.as_mut()) {
        failure.example.clear();
    }
    partial
}

/// A record that passed its alias's filter, with the values that it binds.
struct Bound<'a> {
    record: &'a Row,
    values: Row,
    /// The least failure of an aggregate's argument on it.
    failure: Option<Failure>,
}

/// `records` has one list for each alias.
pub fn answer(view: &Arc<View>, records: &[Vec<Row>]) -> Answer {
    let (program, mut answer) = (Program::new(view.clone()), Answer::default());
    let mut bound: Vec<Vec<Bound<'_>>> = Vec::new();
    for (alias, records) in records.iter().enumerate() {
        let bind = |record| bind(&program, alias, record, &mut answer.failed);
        bound.push(records.iter().filter_map(bind).collect());
    }
    let variables = vec![Value::Null; view.variables.len()];
    combine(view, &bound, &mut Vec::new(), &variables, &mut answer);
    crate::ranked::keep_leaders(view, &mut answer.entries);
    answer
}

fn bind<'a>(
    program: &Program,
    index: usize,
    record: &'a Row,
    failed: &mut FailedRecords,
) -> Option<Bound<'a>> {
    let (view, mut errors) = (program.view(), Vec::new());
    let alias = &view.aliases[index];
    let mut count = |errors: &[SqlError]| {
        let columns = BTreeSet::from_iter(program.columns_read(index)).into_iter();
        let values = columns.map(|at| (alias.stream.columns[at].name.as_str(), record[at].clone()));
        let subject = format!("record of {}", alias.stream.name);
        let least = Failure::new(errors.iter().min()?, &subject, values);
        let one = FailureCount { count: 1, least };
        (failed.by_code.entry(one.least.error.code.clone()))
            .and_modify(|held| held.merge(&one))
            .or_insert_with(|| one.clone());
        Some(one.least)
    };
    let passes = (alias.filter.iter()).all(|filter| eval(filter, record, &mut errors).is_true());
    let bindings = alias.bindings.iter().filter(|_| passes);
    let values = Row::from_iter(bindings.map(|(_, expr)| eval(expr, record, &mut errors)));
    if let Some(failure) = count(&errors) {
        failed.view_failure = failed
            .view_failure
            .take()
            .into_iter()
            .chain([failure])
            .min();
        return None;
    }
    let mut bindings = alias.bindings.iter().zip(&values);
    if !passes
        || bindings.any(|((at, _), value)| view.variables[*at].rejects_null && value.is_null())
    {
        return None;
    }
    for aggregate in &view.aggregates {
        match &aggregate.argument {
            Argument::Local { alias, expr } if *alias == index => {
                drop(eval(expr, record, &mut errors))
            }
            _ => {}
        }
    }
    Some(Bound {
        record,
        values,
        failure: count(&errors),
    })
}

fn eval(expr: &Expr, row: &[Value], errors: &mut Vec<SqlError>) -> Value {
    expr.eval(row)
        .map_err(|error| errors.push(error))
        .unwrap_or_default()
}

fn combine<'a>(
    view: &View,
    bound: &'a [Vec<Bound<'a>>],
    chosen: &mut Vec<&'a Bound<'a>>,
    variables: &Row,
    answer: &mut Answer,
) {
    let Some(alias) = view.aliases.get(chosen.len()) else {
        return count(view, chosen, variables, answer);
    };
    for record @ Bound { values, .. } in &bound[chosen.len()] {
        let bindings = || {
            alias
                .bindings
                .iter()
                .map(|(variable, _)| *variable)
                .zip(values)
        };
        let joins = bindings()
            .filter(|(variable, _)| view.variables[*variable].joined)
            .all(|(variable, value)| {
                !value.is_null() && (variables[variable].is_null() || variables[variable] == *value)
            });
        if joins {
            let mut variables = variables.clone();
            bindings().for_each(|(variable, value)| variables[variable] = value.clone());
            chosen.push(record);
            combine(view, bound, chosen, &variables, answer);
            chosen.pop();
        }
    }
}

fn count(view: &View, chosen: &[&Bound<'_>], variables: &Row, answer: &mut Answer) {
    let mut errors = Vec::new();
    for condition in &view.conditions {
        match condition.eval(variables) {
            Ok(value) if !value.is_true() => return,
            Ok(_) => {}
            Err(error) => errors.push(error),
        }
    }
    let key = view
        .keys
        .iter()
        .map(|key| eval(key, variables, &mut errors))
        .collect();
    let partial = answer
        .entries
        .entry(key)
        .or_insert_with(|| Partial::empty(view));
    let arguments = view
        .aggregates
        .iter()
        .map(|aggregate| match &aggregate.argument {
            Argument::Local { alias, expr } => expr.eval(chosen[*alias].record).unwrap_or_default(),
            Argument::Across(expr) => eval(expr, variables, &mut errors),
            Argument::Star | Argument::Distinct(_) => Value::Null,
        });
    let arguments = Vec::from_iter(arguments);
    let record = chosen
        .iter()
        .filter_map(|bound| bound.failure.clone())
        .min();
    let example = String::new();
    let combination = errors
        .into_iter()
        .min()
        .map(|error| Failure { error, example });
    if record.is_some() || combination.is_some() {
        return partial.fail(&GroupFailures {
            combinations: record.is_none().into(),
            record,
            combination,
        });
    }
    partial.count += 1;
    for (state, value) in partial.states.iter_mut().zip(&arguments) {
        state.add(value, 1);
    }
}
