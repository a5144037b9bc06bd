//! The answer by brute force: list every combination, group them, filter, sort and slice.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use skewproof_aggregate::{Group, Partial};
use skewproof_query::{Argument, Expr, Row, Selection, Shape, SortKey, SqlError, Value, View};

pub type Tables = BTreeMap<String, Vec<Row>>;

/// Some records that agree, one for each alias so far, and how many such combinations there are.
#[derive(Clone)]
struct Combination<'a> {
    records: Vec<&'a Row>,
    variables: Vec<Option<Value>>,
    copies: u128,
}

fn combinations<'a>(view: &View, tables: &'a Tables) -> Vec<Combination<'a>> {
    let variables = vec![None; view.variables.len()];
    let mut combinations = vec![Combination {
        records: Vec::new(),
        variables,
        copies: 1,
    }];
    for alias in &view.aliases {
        let mut records = BTreeMap::<&Row, u128>::new();
        for record in tables.get(&alias.stream.name).into_iter().flatten() {
            *records.entry(record).or_default() += 1;
        }
        let extend = |old: &Combination<'a>, record: &'a Row, copies: u128| {
            let values = alias
                .bindings
                .iter()
                .map(|(variable, expr)| (*variable, eval(expr, record)));
            let agrees = |(variable, value): (usize, Value)| {
                !(value.is_null() && view.variables[variable].joined)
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
    expr.eval(row).expect("the model's expressions do not fail")
}

pub fn answer(selection: &Selection, groups: &BTreeMap<Row, Group>) -> Result<Vec<Row>, SqlError> {
    let mut rows = Vec::new();
    for (key, group) in groups {
        if let Some((row, copies)) = group.finish(&selection.view, key)? {
            rows.extend((0..copies).map(|_| row.clone()));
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

fn compare(key: &SortKey, a: &Row, b: &Row) -> Ordering {
    let (a, b) = (eval(&key.expr, a), eval(&key.expr, b));
    let (order, is_reversed) = match a.is_null() || b.is_null() {
        true => (a.is_null().cmp(&b.is_null()), key.nulls_first),
        false => (a.cmp(&b), key.descending),
    };
    if is_reversed { order.reverse() } else { order }
}
