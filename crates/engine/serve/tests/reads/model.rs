//! The answer by brute force: list every combination, group them, filter, sort and slice.
//! Whatever an expression fails on is left out.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use skewproof_aggregate::{Group, Partial, State};
use skewproof_query::{
    Aggregation, Argument, Expr, OnError, Row, Selection, Shape, SortKey, SqlError, Value, View,
};
use skewproof_serve::Unit;

pub type Tables = BTreeMap<String, Vec<Row>>;

/// Some records that agree, one for each alias so far, and how many such combinations there are.
#[derive(Clone)]
struct Combination<'a> {
    records: Vec<&'a Row>,
    variables: Vec<Option<Value>>,
    copies: u128,
}

/// Whether a record of an alias can join, or the least error of its first step that fails.
fn admits(view: &View, index: usize, record: &Row) -> Result<bool, SqlError> {
    let alias = &view.aliases[index];
    if let Some(filter) = &alias.filter
        && !filter.eval(record)?.is_true()
    {
        return Ok(false);
    }
    check(alias.bindings.iter().map(|(_, expr)| expr), record)?;
    let is_null = |(at, expr): &(usize, Expr)| {
        view.variables[*at].rejects_null && eval(expr, record).is_null()
    };
    if alias.bindings.iter().any(is_null) {
        return Ok(false);
    }
    let arguments = view.aggregates.iter().filter_map(|of| match &of.argument {
        Argument::Local { alias, expr } if *alias == index => Some(expr),
        _ => None,
    });
    check(arguments, record).map(|()| true)
}

/// The same for a combination's variables.
fn passes(view: &View, variables: &Row) -> Result<bool, SqlError> {
    let rejects = |test: &Expr| test.eval(variables).is_ok_and(|is| !is.is_true());
    if view.conditions.iter().any(rejects) {
        return Ok(false);
    }
    let arguments = view.aggregates.iter().filter_map(|of| match &of.argument {
        Argument::Across(expr) => Some(expr),
        _ => None,
    });
    check(
        view.conditions.iter().chain(&view.keys).chain(arguments),
        variables,
    )
    .map(|()| true)
}

fn check<'a>(exprs: impl Iterator<Item = &'a Expr>, row: &Row) -> Result<(), SqlError> {
    let errors = exprs.filter_map(|expr| expr.eval(row).err());
    errors.min().map_or(Ok(()), Err)
}

/// How many records, combinations and groups fail, by SQLSTATE.
pub fn errors(view: &View, tables: &Tables) -> BTreeMap<(Unit, String), u128> {
    let mut counts = BTreeMap::new();
    let mut count = |unit, error: Option<SqlError>, copies| {
        if let Some(error) = error {
            *counts.entry((unit, error.code)).or_default() += copies;
        }
    };
    for (index, alias) in view.aliases.iter().enumerate() {
        for record in tables.get(&alias.stream.name).into_iter().flatten() {
            count(Unit::Record, admits(view, index, record).err(), 1);
        }
    }
    for Combination {
        variables, copies, ..
    } in combinations(view, tables)
    {
        let variables = variables.into_iter().flatten().collect();
        count(Unit::Combination, passes(view, &variables).err(), copies);
    }
    for (key, group) in groups(view, tables) {
        count(
            Unit::Group,
            match group.finish(view, &key, OnError::Fail) {
                Ok(row) => row.and_then(|row| row.check(|_| true).err().cloned()),
                Err(error) => Some(error),
            },
            1,
        );
    }
    counts
}

fn combinations<'a>(view: &View, tables: &'a Tables) -> Vec<Combination<'a>> {
    let variables = vec![None; view.variables.len()];
    let mut combinations = vec![Combination {
        records: Vec::new(),
        variables,
        copies: 1,
    }];
    for (index, alias) in view.aliases.iter().enumerate() {
        let mut records = BTreeMap::<&Row, u128>::new();
        for record in tables.get(&alias.stream.name).into_iter().flatten() {
            if admits(view, index, record) == Ok(true) {
                *records.entry(record).or_default() += 1;
            }
        }
        let extend = |old: &Combination<'a>, record: &'a Row, copies: u128| {
            let values = alias
                .bindings
                .iter()
                .map(|(variable, expr)| (*variable, eval(expr, record)));
            let agrees = |(variable, value): (usize, Value)| {
                !(value.is_null() && view.variables[variable].rejects_null)
                    && old.variables[variable]
                        .as_ref()
                        .is_none_or(|known| *known == value)
            };
            let mut new = values.clone().all(agrees).then(|| old.clone())?;
            values.for_each(|(variable, value)| new.variables[variable] = Some(value));
            new.records.push(record);
            new.copies *= copies;
            Some(new)
        };
        let pairs = combinations
            .iter()
            .flat_map(|old| records.iter().map(move |record| (old, record)));
        combinations = pairs
            .filter_map(|(old, (record, copies))| extend(old, record, *copies))
            .collect();
    }
    combinations
}

pub fn groups(view: &View, tables: &Tables) -> BTreeMap<Row, Group> {
    let mut groups = BTreeMap::new();
    if view.shape == Shape::Total {
        groups.insert(Row::new(), Group::empty(view));
    }
    for Combination {
        records,
        variables,
        copies,
    } in combinations(view, tables)
    {
        let variables: Row = variables.into_iter().flatten().collect();
        if passes(view, &variables) != Ok(true) {
            continue;
        }
        let mut partial = Partial {
            count: copies,
            ..Partial::empty(view)
        };
        for (aggregate, state) in view.aggregates.iter().zip(&mut partial.states) {
            match &aggregate.argument {
                Argument::Local { alias, expr } => state.add(&eval(expr, records[*alias]), copies),
                Argument::Across(expr) => state.add(&eval(expr, &variables), copies),
                Argument::Star | Argument::Distinct(_) => {}
            }
        }
        let key: Row = view.keys.iter().map(|key| eval(key, &variables)).collect();
        let (key, arguments) = key.split_at(view.group_keys);
        let group = groups
            .entry(key.to_vec())
            .or_insert_with(|| Group::empty(view));
        group.merge(&Group::new(arguments, partial));
    }
    groups
}

fn eval(expr: &Expr, row: &[Value]) -> Value {
    expr.eval(row).expect("what fails has been left out")
}

pub fn answer(selection: &Selection, groups: &BTreeMap<Row, Group>) -> Result<Vec<Row>, SqlError> {
    let mut rows = Vec::new();
    for (key, group) in groups {
        if let Some(row) = group.finish(&selection.view, key, OnError::Skip)? {
            rows.extend((0..row.copies).map(|_| row.values.clone()));
        }
    }
    rows.retain(|row| {
        selection
            .filter
            .as_ref()
            .is_none_or(|filter| eval(filter, row).is_true())
    });
    // The sort is stable, so ties stay in key order.
    rows.sort_by(|a, b| {
        selection.order.iter().fold(Ordering::Equal, |so_far, key| {
            so_far.then_with(|| compare(key, a, b))
        })
    });
    let window = rows
        .iter()
        .skip(selection.offset)
        .take(selection.limit.unwrap_or(usize::MAX));
    Ok(window
        .map(|row| {
            selection
                .outputs
                .iter()
                .map(|output| eval(output, row))
                .collect()
        })
        .collect())
}

/// The rows of an aggregation, as [`first_buckets`] leaves them.
pub fn buckets(aggregation: &Aggregation, groups: &BTreeMap<Row, Group>) -> Vec<Row> {
    let mut buckets = BTreeMap::<Row, Vec<Row>>::new();
    if aggregation.keys.is_empty() {
        buckets.insert(Row::new(), Vec::new());
    }
    for row in answer(&aggregation.rows, groups).expect("nothing fails") {
        let key = aggregation.keys.iter().map(|key| eval(key, &row));
        buckets.entry(key.collect()).or_default().push(row);
    }
    let finish = |(mut key, rows): (Row, Vec<Row>)| {
        for call in &aggregation.calls {
            let counts = |row: &&Row| call.filter.iter().all(|it| eval(it, row).is_true());
            let mut values = Vec::from_iter(
                rows.iter()
                    .filter(counts)
                    .map(|it| eval(&call.argument, it)),
            );
            if call.distinct {
                values.sort();
                values.dedup();
            }
            let mut state = State::empty(&call.aggregate);
            values.iter().for_each(|value| state.add(value, 1));
            key.push(state.value(&call.aggregate).expect("nothing overflows"));
        }
        key
    };
    first_buckets(aggregation, buckets.into_iter().map(finish).collect())
}

/// Those of an aggregation's rows that its query goes on to read, in order.
pub fn first_buckets(aggregation: &Aggregation, mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    if let Some((order, wanted)) = &aggregation.top {
        rows.sort_by(|a, b| {
            order.iter().fold(Ordering::Equal, |so_far, key| {
                so_far.then(compare(key, a, b))
            })
        });
        rows.truncate(*wanted);
    }
    rows
}

fn compare(key: &SortKey, a: &Row, b: &Row) -> Ordering {
    let (a, b) = (eval(&key.expr, a), eval(&key.expr, b));
    let (order, is_reversed) = match a.is_null() || b.is_null() {
        true => (a.is_null().cmp(&b.is_null()), key.nulls_first),
        false => (a.cmp(&b), key.descending),
    };
    if is_reversed { order.reverse() } else { order }
}
