//! Random views and records. Domains are small so that joins match, and hold the awkward values.

use std::sync::Arc;

use arrow::array::RecordBatch;
use rand::prelude::*;
use skewproof_query::{Catalog, Row, Stream, Type, Value, View, to_array};
use skewproof_sql::Define;

const STREAMS: usize = 3;
const COLUMNS: &str =
    "a BIGINT, b BIGINT, c INT, t TEXT, d DOUBLE PRECISION, n DECIMAL(30,2), day DATE";

/// Compiles a query over the streams `s0`, `s1` and `s2`.
pub fn view(select: &str) -> Arc<View> {
    compile(COLUMNS, select)
}

/// The same, over streams that end with one more column, `ts`.
pub fn timed_view(select: &str) -> Arc<View> {
    compile(&format!("{COLUMNS}, ts BIGINT"), select)
}

fn compile(columns: &str, select: &str) -> Arc<View> {
    let mut catalog = Catalog::default();
    for stream in 0..STREAMS {
        catalog
            .apply(&format!("CREATE STREAM s{stream} ({columns})"))
            .expect("a valid stream");
    }
    let defined = catalog.apply(&format!("CREATE MATERIALIZED VIEW v AS {select}"));
    defined.unwrap_or_else(|error| panic!("{select}: {error}"));
    // A query that ranks rows is computed by its inner view.
    let view = catalog.view("v#1").or(catalog.view("v"));
    view.expect("a view").clone()
}

fn pick<'a>(rng: &mut StdRng, options: &[&'a str]) -> &'a str {
    options[rng.random_range(0..options.len())]
}

fn column(rng: &mut StdRng, aliases: usize, names: &[&str]) -> String {
    format!("x{}.{}", rng.random_range(0..aliases), pick(rng, names))
}

fn number(rng: &mut StdRng, aliases: usize) -> String {
    let (left, right) = (
        column(rng, aliases, &["c", "c", "b"]),
        column(rng, aliases, &["c"]),
    );
    match rng.random_range(0..12) {
        0 => format!("{left} / {right}"),
        1 | 2 => format!("{left} + {right}"),
        3 => format!("{} * {right}", column(rng, aliases, &["d", "n"])),
        _ => column(rng, aliases, &["a", "b", "c", "d", "n"]),
    }
}

fn any(rng: &mut StdRng, aliases: usize) -> String {
    match rng.random_range(0..12) {
        0 => format!(
            "{} || {}",
            column(rng, aliases, &["t"]),
            column(rng, aliases, &["t"])
        ),
        1 | 2 => number(rng, aliases),
        _ => column(
            rng,
            aliases,
            &["a", "a", "a", "b", "b", "c", "t", "d", "n", "day"],
        ),
    }
}

fn aggregate(rng: &mut StdRng, aliases: usize) -> String {
    match pick(
        rng,
        &[
            "*", "*", "DISTINCT", "COUNT", "SUM", "SUM", "AVG", "MIN", "MAX",
        ],
    ) {
        "*" => "COUNT(*)".into(),
        "DISTINCT" => format!("COUNT(DISTINCT {})", any(rng, aliases)),
        name @ ("SUM" | "AVG") => format!("{name}({})", number(rng, aliases)),
        name => format!("{name}({})", any(rng, aliases)),
    }
}

/// The FROM and WHERE clauses of a chain, star, cycle or product.
fn join(rng: &mut StdRng, aliases: usize) -> String {
    let mut edges: Vec<_> = (1..aliases)
        .map(|alias| (rng.random_range(0..alias), alias))
        .collect();
    edges.retain(|_| rng.random_bool(0.95));
    let mut conditions = vec!["TRUE".to_owned()];
    if aliases > 2 && rng.random_bool(0.3) {
        let length = rng.random_range(3..=aliases);
        conditions
            .extend((0..length).map(|alias| format!("x{alias}.b = x{}.a", (alias + 1) % length)));
        edges.retain(|&(_, alias)| alias >= length);
    }
    if !edges.is_empty() && rng.random_bool(0.4) {
        edges.push(edges[rng.random_range(0..edges.len())]);
    }
    for (left, right) in edges {
        let kind: &[_] = match rng.random_range(0..12) {
            0 => &["t"],
            1 => &["d"],
            2 => &["n"],
            _ => &["a", "a", "b", "c"],
        };
        conditions.push(format!(
            "x{left}.{} = x{right}.{}",
            pick(rng, kind),
            pick(rng, kind)
        ));
    }
    while rng.random_bool(0.3) {
        conditions.push(format!(
            "{} {} {}",
            number(rng, aliases),
            pick(rng, &["<=", "<>"]),
            number(rng, aliases)
        ));
    }
    let from: Vec<_> = (0..aliases)
        .map(|alias| format!("s{} x{alias}", rng.random_range(0..STREAMS)))
        .collect();
    format!(
        "FROM {} WHERE {}",
        from.join(", "),
        conditions.join(" AND ")
    )
}

/// The first rows of each group of a join of up to `most_aliases`.
pub fn ranked_select(rng: &mut StdRng, most_aliases: usize) -> String {
    let aliases = rng.random_range(1..=most_aliases);
    let join = join(rng, aliases);
    let mut list = |words: &str, suffixes: &[&str]| {
        let terms = (0..rng.random_range(0..3)).map(|_| any(rng, aliases) + pick(rng, suffixes));
        let terms = Vec::from_iter(terms).join(", ");
        if terms.is_empty() {
            terms
        } else {
            format!("{words} {terms}")
        }
    };
    let partition = list("PARTITION BY", &[""]);
    let order = list("ORDER BY", &["", " DESC", " NULLS FIRST"]);
    format!(
        "SELECT * FROM (SELECT {} AS o, {}() OVER ({partition} {order}) AS n {join}) r WHERE n <= {}",
        any(rng, aliases),
        pick(rng, &["row_number", "rank", "dense_rank"]),
        rng.random_range(1..6)
    )
}

/// A join of up to `most_aliases`, with any kind of output.
pub fn select(rng: &mut StdRng, most_aliases: usize) -> String {
    let aliases = rng.random_range(1..=most_aliases);
    let join = join(rng, aliases);
    let keys: Vec<_> = (0..rng.random_range(0..4))
        .map(|_| any(rng, aliases))
        .collect();
    let least = usize::from(keys.is_empty());
    let aggregates: Vec<_> = (0..rng.random_range(least..4))
        .map(|_| aggregate(rng, aliases))
        .collect();
    let outputs: Vec<_> = keys
        .iter()
        .chain(&aggregates)
        .zip(0..)
        .map(|(expr, n)| format!("{expr} AS o{n}"))
        .collect();
    let is_grouped = !keys.is_empty() && !aggregates.is_empty();
    let group = if is_grouped {
        format!("GROUP BY {}", keys.join(", "))
    } else {
        String::new()
    };
    format!("SELECT {} {join} {group}", outputs.join(", "))
}

fn value(rng: &mut StdRng, ty: Type, domain: i64) -> Value {
    if rng.random_bool(0.05) {
        return Value::Null;
    }
    let small = rng.random_range(0..domain);
    let is_odd = rng.random_bool(0.08);
    match ty {
        Type::BigInt if is_odd => Value::Int([i64::MIN + 1, i64::MAX][small as usize % 2]),
        Type::Int if is_odd => Value::Int(-small),
        Type::Int | Type::BigInt => Value::Int(small + 1),
        Type::Double if is_odd => {
            Value::Double([-0.0, f64::NAN, 1e100, -1e-100][rng.random_range(0..4)])
        }
        Type::Double => Value::Double(small as f64 * 0.1),
        Type::Decimal { scale, .. } => Value::Decimal {
            digits: i128::from(small - 1) * if is_odd { 1 << 70 } else { 150 },
            scale,
        },
        Type::Date => Value::Date(small as i32 - 1),
        _ => "é".repeat(small as usize % 40).as_str().into(),
    }
}

pub fn record(rng: &mut StdRng, stream: &Stream, domain: i64) -> Row {
    stream
        .columns
        .iter()
        .map(|column| value(rng, column.ty, domain))
        .collect()
}

pub fn batch(stream: &Stream, records: &[Row]) -> RecordBatch {
    let columns = stream.columns.iter().enumerate().map(|(index, column)| {
        to_array(column.ty, records.iter().map(|record| &record[index]))
            .expect("values of the column's type")
    });
    RecordBatch::try_new(stream.schema(), columns.collect()).expect("columns of the stream")
}
