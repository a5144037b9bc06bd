//! The tables of `cases/`, and a view's meaning worked out by brute force.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use skewproof_query::{
    Aggregate, Argument, Arithmetic, Catalog, Expr, Function, Operator, Row, Shape, SqlError,
    Value, View,
};
use skewproof_sql::{Define, Statement, insert_rows, parse};

static TABLES: LazyLock<(Catalog, BTreeMap<u64, RecordBatch>)> = LazyLock::new(|| {
    let mut catalog = Catalog::default();
    catalog
        .apply_all(include_str!("../cases/schema.sql"))
        .expect("the schema is valid");
    let inserts = parse(include_str!("../cases/data.sql")).expect("the data parses");
    let batches = inserts.iter().map(|insert| {
        let Statement::Insert(insert) = insert else {
            panic!("not an INSERT")
        };
        let (stream, batch) = insert_rows(&catalog, insert).expect("the data is valid");
        (stream.id, batch)
    });
    let batches = batches.collect();
    (catalog, batches)
});

/// The lines of a case file, as a query and what is expected of it.
pub fn cases(file: &str) -> impl Iterator<Item = (String, &str)> {
    file.lines()
        .filter(|line| !line.is_empty() && !line.starts_with('#'))
        .map(|line| {
            let (case, expected) = line
                .split_once(" => ")
                .expect("every case has an expectation");
            let is_query = case.starts_with("SELECT") || case.starts_with("WITH");
            (
                if is_query {
                    case.into()
                } else {
                    format!("SELECT {case} AS v FROM one")
                },
                expected,
            )
        })
}

pub fn compile(query: &str) -> Result<Arc<View>, SqlError> {
    let defined = TABLES
        .0
        .clone()
        .apply(&format!("CREATE MATERIALIZED VIEW v AS {query}"))?;
    let view = defined.view.expect("a view was created");
    assert!(view.is_sound(), "{query}");
    Ok(view)
}

/// The results of `expr` for each row, after checking that batches and rows agree on them.
pub fn evaluate(expr: &Expr, batch: &RecordBatch) -> Vec<Result<Value, SqlError>> {
    let evaluated = expr.eval_batch(batch);
    assert_eq!(*evaluated.values.data_type(), expr.ty().arrow(), "{expr:?}");
    assert_eq!(evaluated.values.len(), batch.num_rows(), "{expr:?}");
    assert!(expr.can_fail() || evaluated.failures.is_empty(), "{expr:?}");
    let result = |index| {
        let row: Row = batch
            .columns()
            .iter()
            .map(|column| Value::from_array(column, index))
            .collect();
        let failure = evaluated
            .failures
            .iter()
            .find(|(failed, _)| *failed as usize == index);
        let result = failure.map_or_else(
            || Ok(Value::from_array(&evaluated.values, index)),
            |(_, error)| Err(error.clone()),
        );
        assert_eq!(result, expr.eval(&row), "{expr:?} of {row:?}");
        result
    };
    (0..batch.num_rows()).map(result).collect()
}

/// The values of the variables, and the record chosen from each alias.
#[derive(Clone)]
struct Combination {
    variables: Row,
    records: Vec<usize>,
}

fn combinations(view: &View) -> Result<Vec<Combination>, SqlError> {
    let mut combinations = vec![Combination {
        variables: vec![Value::Null; view.variables.len()],
        records: Vec::new(),
    }];
    for alias in &view.aliases {
        let batch = &TABLES.1[&alias.stream.id];
        let filter = alias.filter.as_ref().map(|filter| evaluate(filter, batch));
        let bindings: Vec<_> = alias
            .bindings
            .iter()
            .map(|(variable, expr)| (*variable, evaluate(expr, batch)))
            .collect();
        let mut longer = Vec::new();
        for record in 0..batch.num_rows() {
            if !filter
                .as_ref()
                .map_or(Ok(Value::Boolean(true)), |filter| filter[record].clone())?
                .is_true()
            {
                continue;
            }
            'combinations: for mut combination in combinations.iter().cloned() {
                for (variable, values) in &bindings {
                    let (value, bound) = (
                        values[record].clone()?,
                        &mut combination.variables[*variable],
                    );
                    let mut earlier = view.aliases[..combination.records.len()].iter();
                    let is_bound = earlier.any(|it| it.bindings.iter().any(|it| it.0 == *variable));
                    if (view.variables[*variable].rejects_null && value.is_null())
                        || (is_bound && *bound != value)
                    {
                        continue 'combinations;
                    }
                    *bound = value;
                }
                combination.records.push(record);
                longer.push(combination);
            }
        }
        combinations = longer;
    }
    for condition in &view.conditions {
        let verdicts: Row = combinations
            .iter()
            .map(|each| condition.eval(&each.variables))
            .collect::<Result<_, _>>()?;
        let mut verdicts = verdicts.iter();
        combinations.retain(|_| verdicts.next().is_some_and(Value::is_true));
    }
    Ok(combinations)
}

fn aggregate(view: &View, aggregate: &Aggregate, group: &[Combination]) -> Result<Value, SqlError> {
    let value = |each: &Combination| match &aggregate.argument {
        Argument::Star => Ok(Value::Boolean(true)),
        Argument::Local { alias, expr } => {
            evaluate(expr, &TABLES.1[&view.aliases[*alias].stream.id])
                .swap_remove(each.records[*alias])
        }
        Argument::Across(expr) => expr.eval(&each.variables),
        Argument::Distinct(key) => view.keys[*key].eval(&each.variables),
    };
    let mut values: Row = group.iter().map(value).collect::<Result<_, _>>()?;
    values.retain(|value| !value.is_null());
    if matches!(aggregate.argument, Argument::Distinct(_)) && aggregate.function == Function::Count
    {
        values = BTreeSet::from_iter(values).into_iter().collect();
    }
    let (ty, count) = (aggregate.ty, Value::Int(values.len() as i64));
    let apply = |operator, left: &Value, right: &Value| {
        let args = vec![
            Expr::Literal(left.cast(ty)?, ty),
            Expr::Literal(right.cast(ty)?, ty),
        ];
        Expr::Call(Operator::Arithmetic(operator), args, ty).eval(&[])
    };
    let sum = || {
        values.iter().try_fold(Value::Int(0), |sum, value| {
            apply(Arithmetic::Add, &sum, value)
        })
    };
    match aggregate.function {
        Function::Count => Ok(count),
        _ if values.is_empty() => Ok(Value::Null),
        Function::Sum => sum(),
        Function::Avg => apply(Arithmetic::Divide, &sum()?, &count),
        Function::Percentile(bits) => {
            let position = (f64::from_bits(bits) * values.len() as f64).ceil() as usize;
            Ok(values.select_nth_unstable(position.max(1) - 1).1.clone())
        }
        Function::OfValues(_) | Function::Tally => unreachable!("no case has such an aggregate"),
        Function::Min => Ok(values.into_iter().min().unwrap_or_default()),
        Function::Max | Function::Latest => Ok(values.into_iter().max().unwrap_or_default()),
    }
}

pub fn rows(view: &View) -> Result<Vec<Row>, SqlError> {
    let eval_all = |exprs: &[Expr], row: &[Value]| {
        exprs
            .iter()
            .map(|expr| expr.eval(row))
            .collect::<Result<Row, _>>()
    };
    let mut groups: BTreeMap<Row, Vec<Combination>> = BTreeMap::new();
    if view.shape == Shape::Total {
        groups.insert(Vec::new(), Vec::new());
    }
    for combination in combinations(view)? {
        groups
            .entry(eval_all(
                &view.keys[..view.group_keys],
                &combination.variables,
            )?)
            .or_default()
            .push(combination);
    }
    let mut rows = Vec::new();
    for (mut row, group) in groups {
        for each in &view.aggregates {
            row.push(aggregate(view, each, &group)?);
        }
        if view
            .having
            .as_ref()
            .map_or(Ok(Value::Boolean(true)), |having| having.eval(&row))?
            .is_true()
        {
            let copies = if view.shape == Shape::Bag {
                group.len()
            } else {
                1
            };
            rows.extend(std::iter::repeat_n(eval_all(&view.outputs, &row)?, copies));
        }
    }
    Ok(rows)
}
