//! The answer by nested loops over every record, one row at a time.

use std::collections::BTreeMap;

use skewproof_aggregate::Partial;
use skewproof_query::{Argument, Expr, Row, SqlError, Value, View};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    pub entries: BTreeMap<Row, Partial>,
    pub failure: Option<SqlError>,
}

/// A record that passed its alias's filter, with the values that it binds.
struct Bound<'a> {
    record: &'a Row,
    values: Row,
}

/// `records` has one list for each alias.
pub fn answer(view: &View, records: &[Vec<Row>]) -> Answer {
    let mut errors = Vec::new();
    let mut bound: Vec<Vec<Bound<'_>>> = Vec::new();
    for (alias, records) in view.aliases.iter().zip(records) {
        bound.push(Vec::new());
        for record in records {
            if alias
                .filter
                .as_ref()
                .is_none_or(|filter| eval(filter, record, &mut errors).is_true())
            {
                let values = alias
                    .bindings
                    .iter()
                    .map(|(_, expr)| eval(expr, record, &mut errors))
                    .collect();
                bound
                    .last_mut()
                    .expect("just pushed")
                    .push(Bound { record, values });
            }
        }
    }
    let mut answer = Answer {
        entries: BTreeMap::new(),
        failure: errors.into_iter().min(),
    };
    let variables = vec![Value::Null; view.variables.len()];
    combine(view, &bound, &mut Vec::new(), &variables, &mut answer);
    answer
}

fn eval(expr: &Expr, row: &[Value], errors: &mut Vec<SqlError>) -> Value {
    expr.eval(row)
        .map_err(|error| errors.push(error))
        .unwrap_or_default()
}

fn combine<'a>(
    view: &View,
    bound: &[Vec<Bound<'a>>],
    chosen: &mut Vec<&'a Row>,
    variables: &Row,
    answer: &mut Answer,
) {
    let Some(alias) = view.aliases.get(chosen.len()) else {
        return count(view, chosen, variables, answer);
    };
    for Bound { record, values } in &bound[chosen.len()] {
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

fn count(view: &View, chosen: &[&Row], variables: &Row, answer: &mut Answer) {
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
    partial.count += 1;
    for (state, aggregate) in partial.states.iter_mut().zip(&view.aggregates) {
        match &aggregate.argument {
            Argument::Local { alias, expr } => {
                state.add(&eval(expr, chosen[*alias], &mut errors), 1)
            }
            Argument::Across(expr) => state.add(&eval(expr, variables, &mut errors), 1),
            Argument::Star | Argument::Distinct(_) => {}
        }
    }
    errors.iter().for_each(|error| partial.fail(error));
}
