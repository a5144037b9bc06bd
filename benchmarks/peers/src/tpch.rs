//! TPC-H's tables as streams. Each arrives in its generator's order, an equal part in each version.

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use skewproof_query::Value::{self, Date, Int};
use skewproof_query::{Catalog, to_array};
use skewproof_sql::Define;
use tpchgen::decimal::TPCHDecimal;
use tpchgen::generators::{
    CustomerGenerator, LineItemGenerator, NationGenerator, OrderGenerator, RegionGenerator,
    SupplierGenerator,
};

use crate::workload::Version;

/// That makes about 80,000 records a version, as in the feed.
const VERSIONS_AT_SCALE_ONE: f64 = 96.0;

pub fn versions(catalog: &mut Catalog, scale: f64) -> Result<Vec<Version>> {
    catalog.apply_all(include_str!("../sql/tpch.sql"))?;
    let cents = |TPCHDecimal(cents)| Value::Decimal {
        digits: cents.into(),
        scale: 2,
    };
    let regions = RegionGenerator::new(scale, 1, 1).into_iter();
    let nations = NationGenerator::new(scale, 1, 1).into_iter();
    let suppliers = SupplierGenerator::new(scale, 1, 1).into_iter();
    let customers = CustomerGenerator::new(scale, 1, 1).into_iter();
    let orders = OrderGenerator::new(scale, 1, 1).into_iter();
    let items = LineItemGenerator::new(scale, 1, 1).into_iter();
    let tables = [
        table(catalog, "region", regions, |r| {
            [Int(r.r_regionkey), r.r_name.into()]
        })?,
        table(catalog, "nation", nations, |n| {
            [Int(n.n_nationkey), n.n_name.into(), Int(n.n_regionkey)]
        })?,
        table(catalog, "supplier", suppliers, |s| {
            [Int(s.s_suppkey), Int(s.s_nationkey)]
        })?,
        table(catalog, "customer", customers, |c| {
            [Int(c.c_custkey), Int(c.c_nationkey), c.c_mktsegment.into()]
        })?,
        table(catalog, "orders", orders, |o| {
            let (date, priority) = (o.o_orderdate.to_unix_epoch(), o.o_shippriority.into());
            [
                Int(o.o_orderkey),
                Int(o.o_custkey),
                Date(date),
                Int(priority),
            ]
        })?,
        table(catalog, "lineitem", items, |l| {
            let (price, discount) = (cents(l.l_extendedprice), cents(l.l_discount));
            let shipped = Date(l.l_shipdate.to_unix_epoch());
            [
                Int(l.l_orderkey),
                Int(l.l_suppkey),
                price,
                discount,
                shipped,
            ]
        })?,
    ];
    let parts = (VERSIONS_AT_SCALE_ONE * scale).ceil() as usize;
    let version = |part: usize| {
        let slices = tables.iter().map(|(name, batch)| {
            let [start, end] = [part, part + 1].map(|part| batch.num_rows() * part / parts);
            (*name, batch.slice(start, end - start))
        });
        Version(slices.collect())
    };
    Ok((0..parts).map(version).collect())
}

fn table<T, const N: usize>(
    catalog: &Catalog,
    name: &'static str,
    records: impl Iterator<Item = T>,
    values: impl Fn(T) -> [Value; N],
) -> Result<(&'static str, RecordBatch)> {
    let stream = catalog.stream(name).context("no such stream")?;
    let rows: Vec<_> = records.map(values).collect();
    let columns = (stream.columns.iter().enumerate())
        .map(|(index, column)| to_array(column.ty, rows.iter().map(|row| row[index].clone())));
    let columns = columns.collect::<Result<_, _>>()?;
    Ok((name, RecordBatch::try_new(stream.schema(), columns)?))
}
