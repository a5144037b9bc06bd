//! The answer by brute force: list every combination, group them, filter, sort and slice.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use skewproof_aggregate::{Group, Partial};
use skewproof_query::{Argument, Expr, Row, Selection, Shape, SortKey, SqlError, Value, View};

pub type Tables = BTreeMap<String, Vec<Row>>;

pub fn groups(view: &View, tables: &Tables) -> BTreeMap<Row, Group> {
    let mut groups = BTreeMap::new();
    if view.shape == Shape::Total {
        groups.insert(Row::new(), Group::empty(view));
    }
    combine(
        view,
        tables,
        &[],
        &vec![None; view.variables.len()],
        &mut groups,
    );
    groups
}

fn combine(
    view: &View,
    tables: &Tables,
    chosen: &[&Row],
    bound: &[Option<Value>],
    groups: &mut BTreeMap<Row, Group>,
) {
    let Some(alias) = view.aliases.get(chosen.len()) else {
        let variables: Row = bound.iter().flatten().cloned().collect();
        let key: Row = view.keys.iter().map(|key| eval(key, &variables)).collect();
        let mut partial = Partial {
            count: 1,
            ..Partial::empty(view)
        };
        for (index, aggregate) in view.aggregates.iter().enumerate() {
            match &aggregate.argument {
                Argument::Local { alias, expr } => {
                    partial.states[index].add(&eval(expr, chosen[*alias]), 1)
                }
                Argument::Across(expr) => partial.states[index].add(&eval(expr, &variables), 1),
                Argument::Star | Argument::Distinct(_) => {}
            }
        }
        let (key, arguments) = key.split_at(view.group_keys);
        let group = groups
            .entry(key.to_vec())
            .or_insert_with(|| Group::empty(view));
        return group.merge(&Group::new(arguments, partial));
    };
    for record in tables.get(&alias.stream.name).into_iter().flatten() {
        let mut bound = bound.to_vec();
        let agrees = alias.bindings.iter().all(|(variable, expr)| {
            let value = eval(expr, record);
            !(value.is_null() && view.variables[*variable].joined)
                && *bound[*variable].get_or_insert(value.clone()) == value
        });
        if agrees {
            combine(view, tables, &[chosen, &[record]].concat(), &bound, groups);
        }
    }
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
