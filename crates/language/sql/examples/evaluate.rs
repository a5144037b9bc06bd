//! Times expressions by batch and a row at a time: `cargo run --release -p skewproof-sql --example evaluate`.

use std::hint::black_box;
use std::time::Instant;

use arrow::array::RecordBatch;
use skewproof_query::{Catalog, Column, Row, Type, Value, to_array};
use skewproof_sql::Define;

const ROWS: i64 = 8192;
const ROUNDS: usize = 200;
const EXPRESSIONS: [&str; 11] = [
    "id",
    "kind::bigint",
    "kind = 1 AND cpu > 0.5",
    "kind IN (1, 3, 5)",
    "id / 1000",
    "price * (1 - price)",
    "CASE WHEN kind = 1 THEN cpu ELSE 0 END",
    "owner LIKE 'user1%'",
    "CASE WHEN kind <> 0 THEN id / kind END",
    "to_timestamp(id / 1e6)",
    "(price / 3)::float8",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut catalog = Catalog::default();
    let sql = "CREATE STREAM s (id BIGINT, kind INT, cpu DOUBLE PRECISION, price DECIMAL(15,2), owner TEXT)";
    let stream = catalog.apply(sql)?.stream.ok_or("no stream")?;
    let array = |column: &Column| to_array(column.ty, (0..ROWS).map(|row| sample(column.ty, row)));
    let batch = RecordBatch::try_new(
        stream.schema(),
        stream.columns.iter().map(array).collect::<Result<_, _>>()?,
    )?;
    println!(
        "{:<42}{:>14}{:>14}",
        "ns a row, best of 200 batches", "by batch", "by row"
    );
    for text in EXPRESSIONS {
        let view = catalog
            .clone()
            .apply(&format!(
                "CREATE MATERIALIZED VIEW v AS SELECT {text} FROM s"
            ))?
            .view
            .ok_or("no view")?;
        let (_, expr) = &view.aliases[0].bindings[0];
        let by_batch = best(|| drop(black_box(expr.eval_batch(&batch))));
        let (read, mut row): (_, Row) = (expr.columns(), vec![Value::Null; batch.num_columns()]);
        let by_row = best(|| {
            for number in 0..batch.num_rows() {
                read.iter().for_each(|&column| {
                    row[column] = Value::from_array(batch.column(column), number)
                });
                drop(black_box(expr.eval(&row)));
            }
        });
        println!("{text:<42}{by_batch:>14.2}{by_row:>14.2}");
    }
    Ok(())
}

fn sample(ty: Type, row: i64) -> Value {
    let scattered = row * 7919 % 10_007;
    match ty {
        Type::Int => Value::Int(scattered % 8),
        Type::Double => Value::Double(scattered as f64 / 10_007.0),
        Type::Decimal { scale, .. } => Value::Decimal {
            digits: scattered.into(),
            scale,
        },
        Type::Text => format!("user{scattered}").as_str().into(),
        _ => Value::Int(scattered),
    }
}

fn best(mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e9 / ROWS as f64
    };
    (0..ROUNDS).map(time).fold(f64::INFINITY, f64::min)
}
