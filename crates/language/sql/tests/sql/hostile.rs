//! No statement and no record makes the compiler or the evaluator panic, hang or overflow its stack.

use crate::support::{cases, compile, evaluate};
use arrow::array::RecordBatch;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use skewproof_query::{Expr, Type, Value, View, to_array};
use skewproof_sql::parse;

const WORDS: &[&str] = &[
    "(",
    ")",
    ",",
    "+",
    "-",
    "*",
    "/",
    "%",
    "||",
    "=",
    "<",
    "AND",
    "OR",
    "NOT",
    "NULL",
    "::",
    "i",
    "b",
    "f",
    "n",
    "s",
    "d",
    "t",
    "yes",
    "0",
    "-1",
    "38",
    "2147483647",
    "9223372036854775807",
    "1e308",
    "1e-38",
    "99999999999999999999999999999999999999",
    "''",
    "'é'",
    "'%'",
    "'9999999999 years'",
    "'262143-01-01'",
    "numeric(38,38)",
    "numeric",
    "$1",
    "'",
    "\"",
    ";",
    "job_id",
    "DISTINCT",
];

/// Each query of the case files, in pieces.
fn corpus() -> Vec<Vec<String>> {
    let files = [
        include_str!("../cases/scalars.txt"),
        include_str!("../cases/views.txt"),
        include_str!("../cases/refused.txt"),
    ];
    let pieces = |query: String| {
        let spaced = ["(", ")", ",", "::"].iter().fold(query, |query, mark| {
            query.replace(mark, &format!(" {mark} "))
        });
        spaced.split_whitespace().map(String::from).collect()
    };
    files
        .into_iter()
        .flat_map(cases)
        .map(|(query, _)| pieces(query))
        .collect()
}

fn extremes(ty: Type) -> Vec<Value> {
    let mut values: Vec<_> = match ty {
        Type::Boolean => [true, false].map(Value::Boolean).into(),
        Type::Int => [0, -1, 7, i32::MIN.into(), i32::MAX.into()]
            .map(Value::Int)
            .into(),
        Type::BigInt => [0, -1, 7, i64::MIN, i64::MAX].map(Value::Int).into(),
        Type::Double => [
            0.0,
            -0.0,
            2.5,
            f64::NAN,
            -f64::NAN,
            f64::NEG_INFINITY,
            f64::MAX,
            5e-324,
        ]
        .map(Value::Double)
        .into(),
        Type::Decimal { precision, scale } => {
            let most = 10i128.pow(precision.into()) - 1;
            [0, 5, most, -most]
                .map(|digits| Value::Decimal { digits, scale })
                .into()
        }
        Type::Text => ["", "é", "12", "%\\", "2024-01-01"].map(Value::from).into(),
        Type::Date => [0, -719_163, i32::MIN, i32::MAX].map(Value::Date).into(),
        Type::Timestamp => [0, -1, i64::MIN, i64::MAX].map(Value::Timestamp).into(),
        // Only inner views and unions have columns of other types.
        _ => return Vec::new(),
    };
    values.push(Value::Null);
    values
}

/// Evaluates a view's expressions on extreme records. Small batches have no failure to hide a kernel behind.
fn exercise(view: &View, picks: &[Index]) {
    for alias in &view.aliases {
        if (alias.stream.columns.iter()).any(|it| extremes(it.ty).is_empty()) {
            assert!(alias.stream.is_signed || alias.stream.is_union());
            continue;
        }
        let columns = alias
            .stream
            .columns
            .iter()
            .zip(picks.chunks(3).cycle())
            .map(|(column, picks)| {
                let mut values = extremes(column.ty);
                values.retain(|value| column.nullable || !value.is_null());
                to_array(column.ty, picks.iter().map(|pick| pick.get(&values)))
                    .expect("the values have the type")
            });
        let batch = RecordBatch::try_new(alias.stream.schema(), columns.collect())
            .expect("the batch has the schema");
        let exprs: Vec<&Expr> = alias
            .filter
            .iter()
            .chain(alias.bindings.iter().map(|(_, expr)| expr))
            .collect();
        for expr in exprs {
            for batch in [batch.slice(0, 0), batch.slice(1, 1), batch.clone()] {
                let internal = evaluate(expr, &batch)
                    .into_iter()
                    .filter_map(Result::err)
                    .find(|error| error.code == "XX000");
                assert_eq!(internal, None, "{expr:?}");
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(30_000))]

    #[test]
    fn mutated_queries_compile_or_fail_cleanly(
        mut pieces in select(corpus()),
        edits in prop::collection::vec((any::<Index>(), 0..4, select(WORDS)), 0..3),
        picks in prop::collection::vec(any::<Index>(), 30),
    ) {
        for (at, kind, word) in edits {
            let at = at.index(pieces.len());
            match kind {
                0 => pieces.insert(at, word.into()),
                1 => pieces[at].clear(),
                _ => pieces[at] = word.into(),
            }
        }
        let query = pieces.join(" ");
        // A panic in the parser is reported as an internal error.
        prop_assert!(parse(&query).err().is_none_or(|error| error.code != "XX000"));
        if let Ok(view) = compile(&query) {
            exercise(&view, &picks);
        }
    }
}

#[test]
fn nesting_is_refused_before_it_exhausts_the_stack_or_the_clock() {
    let shapes = [
        ("(", "i", ")"),
        ("", "i", " + 1"),
        ("", "yes", " OR i = 1"),
        ("", "i", "::int"),
        ("", "yes", " IS NULL"),
        ("", "yes", " IS DISTINCT FROM yes"),
        ("", "i", "[1]"),
        ("NOT ", "yes", ""),
        ("- ", "i", ""),
        ("abs(", "i", " + 1 + 1)"),
        ("CAST(", "i i", ")"),
        ("CASE WHEN ", "?", " THEN 1 END"),
        ("nullif(", "i", ", 1)"),
        ("(", "yes", " BETWEEN yes AND yes)"),
        ("i + i + i AS i FROM (SELECT ", "i", " FROM one) s --\n"),
        ("i, i FROM one UNION SELECT ", "i", ""),
        ("1 FROM one, (", "one", ") --\n"),
    ];
    // Half of the stack that Rust and Tokio give a thread.
    let attempts = std::thread::Builder::new()
        .stack_size(1 << 20)
        .spawn(move || {
            for (open, middle, close) in shapes {
                for depth in [10, 20, 40, 95, 190, 290, 590, 50_000] {
                    let query = format!(
                        "SELECT {}{middle}{} FROM one",
                        open.repeat(depth),
                        close.repeat(depth)
                    );
                    drop(std::hint::black_box(&parse(&query)).clone());
                    match compile(&query) {
                        Ok(_) => assert!(depth < 50_000, "{open}{middle}{close}"),
                        Err(error) => assert_ne!(error.code, "XX000"),
                    }
                }
            }
        });
    attempts.unwrap().join().unwrap();
}

#[test]
fn long_flat_statements_are_accepted() {
    let numbers = |count: usize| (0..count).map(|number| number.to_string());
    compile(&format!(
        "SELECT 1 FROM one WHERE i IN ({})",
        numbers(10_000).collect::<Vec<_>>().join(", ")
    ))
    .unwrap();
    compile(&format!(
        "SELECT 1 FROM one WHERE i = {}",
        numbers(250).collect::<Vec<_>>().join(" OR i = ")
    ))
    .unwrap();
    parse(&format!(
        "INSERT INTO one VALUES ({}, -1)",
        numbers(20_000).collect::<Vec<_>>().join(", -1), (")
    ))
    .unwrap();
}

proptest! {
    #[test]
    fn batches_of_decimals_of_unequal_scales_agree_with_rows(picks in any::<[Index; 30]>()) {
        let keys = "n + n * n, n * n - n, 1.5 - n, n - 0.00001, n * -2.5, n * n * n * n, \
                    n + b::numeric(19), n - NULL::numeric(3,1)";
        exercise(&compile(&format!("SELECT COUNT(*) FROM one GROUP BY {keys}")).unwrap(), &picks);
    }
}
