//! TPC-H's Q3 and Q5, on made-up tables with its sizes and key distributions at scale factor 1.

use arrow::array::RecordBatch;
use rand::prelude::*;
use skewproof_query::{Stream, Value, to_array};

pub const SCHEMA: &str = "
CREATE STREAM region (r_regionkey BIGINT, r_name TEXT);
CREATE STREAM nation (n_nationkey BIGINT, n_name TEXT, n_regionkey BIGINT);
CREATE STREAM supplier (s_suppkey BIGINT, s_nationkey BIGINT);
CREATE STREAM customer (c_custkey BIGINT, c_nationkey BIGINT, c_mktsegment TEXT);
CREATE STREAM orders (o_orderkey BIGINT, o_custkey BIGINT, o_orderdate DATE, o_shippriority INT);
CREATE STREAM lineitem (
    l_orderkey BIGINT, l_suppkey BIGINT, l_extendedprice DECIMAL(15,2), l_discount DECIMAL(15,2), l_shipdate DATE
);

CREATE MATERIALIZED VIEW q3 AS
SELECT l_orderkey, SUM(l_extendedprice * (1 - l_discount)) AS revenue, o_orderdate, o_shippriority
FROM customer, orders, lineitem
WHERE c_mktsegment = 'segment 0' AND c_custkey = o_custkey AND l_orderkey = o_orderkey
  AND o_orderdate < DATE '1995-03-15' AND l_shipdate > DATE '1995-03-15'
GROUP BY l_orderkey, o_orderdate, o_shippriority;

CREATE MATERIALIZED VIEW q5 AS
SELECT n_name, SUM(l_extendedprice * (1 - l_discount)) AS revenue
FROM customer, orders, lineitem, supplier, nation, region
WHERE c_custkey = o_custkey AND l_orderkey = o_orderkey AND l_suppkey = s_suppkey
  AND c_nationkey = s_nationkey AND s_nationkey = n_nationkey AND n_regionkey = r_regionkey
  AND r_name = 'region 0' AND o_orderdate >= DATE '1994-01-01' AND o_orderdate < DATE '1995-01-01'
GROUP BY n_name;
";

/// The `step`th of `steps` equal parts of a table.
pub fn part(stream: &Stream, step: u64, steps: u64) -> anyhow::Result<RecordBatch> {
    let size = match stream.name.as_str() {
        "region" => 5,
        "nation" => 25,
        "supplier" => 10_000,
        "customer" => 150_000,
        "orders" => 1_500_000,
        _ => 6_000_000,
    };
    let rows = (size * step / steps) as i64..(size * (step + 1) / steps) as i64;
    let rng = &mut StdRng::seed_from_u64(stream.id * steps + step);
    let columns = stream.columns.iter().map(|column| {
        to_array(
            column.ty,
            rows.clone().map(|row| value(rng, &column.name, row)),
        )
    });
    Ok(RecordBatch::try_new(
        stream.schema(),
        columns.collect::<Result<_, _>>()?,
    )?)
}

fn value(rng: &mut StdRng, column: &str, row: i64) -> Value {
    let ordered = |order: i64| 8035 + (order * 7919 % 2406) as i32;
    let cents = |digits| Value::Decimal { digits, scale: 2 };
    match column {
        "r_name" => format!("region {row}").as_str().into(),
        "n_name" => format!("nation {row}").as_str().into(),
        "c_mktsegment" => format!("segment {}", rng.random_range(0..5))
            .as_str()
            .into(),
        "n_regionkey" => Value::Int(row % 5),
        "s_nationkey" | "c_nationkey" => Value::Int(rng.random_range(0..25)),
        "o_custkey" => Value::Int(rng.random_range(0..150_000)),
        "o_orderdate" => Value::Date(ordered(row)),
        "o_shippriority" => Value::Int(0),
        "l_orderkey" => Value::Int(row / 4),
        "l_suppkey" => Value::Int(rng.random_range(0..10_000)),
        "l_extendedprice" => cents(rng.random_range(90_000..10_000_000)),
        "l_discount" => cents(rng.random_range(0..=10)),
        "l_shipdate" => Value::Date(ordered(row / 4) + rng.random_range(1..=121)),
        _ => Value::Int(row),
    }
}
