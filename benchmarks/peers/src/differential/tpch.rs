//! Q3 and Q5. Filters run before the dataflow, the most selective joins come first, and revenue
//! is the difference, in 64 bits.

use arrow::array::RecordBatch;
use timely::dataflow::Scope;

use super::Ends;
use crate::columns::{bigints, dates, decimals, ints, text};
use crate::compiled::word;

/// Days since 1970.
const MARCH_15_1995: i32 = 9204;
const YEAR_1994: std::ops::Range<i32> = 8766..9131;

fn revenue(items: &RecordBatch) -> impl Fn(usize) -> isize {
    let (prices, discounts) = (
        decimals(items, "l_extendedprice"),
        decimals(items, "l_discount"),
    );
    |row| prices[row] as isize * (100 - discounts[row] as isize)
}

pub fn q3(scope: Scope<'_, u64>, ends: &mut Ends) {
    let customers = ends.input(scope, "customer", |batch, input| {
        let (keys, segment) = (bigints(batch, "c_custkey"), text(batch, "c_mktsegment"));
        for row in (0..keys.len()).filter(|&row| segment(row) == "BUILDING") {
            input.insert(keys[row]);
        }
    });
    let orders = ends.input(scope, "orders", |batch, input| {
        let (keys, customers) = (bigints(batch, "o_orderkey"), bigints(batch, "o_custkey"));
        let (days, priorities) = (dates(batch, "o_orderdate"), ints(batch, "o_shippriority"));
        for row in (0..keys.len()).filter(|&row| days[row] < MARCH_15_1995) {
            input.insert((customers[row], (keys[row], (days[row], priorities[row]))));
        }
    });
    let items = ends.input(scope, "lineitem", |batch, input| {
        let (orders, days) = (bigints(batch, "l_orderkey"), dates(batch, "l_shipdate"));
        let revenue = revenue(batch);
        for row in (0..orders.len()).filter(|&row| days[row] > MARCH_15_1995) {
            input.update(orders[row], revenue(row));
        }
    });
    let revenues = orders
        .semijoin(customers)
        .map(|(_, order)| order)
        .semijoin(items);
    ends.output(revenues, |(order, (day, priority)), revenue| {
        vec![order, day.into(), priority.into(), revenue as i64]
    });
}

pub fn q5(scope: Scope<'_, u64>, ends: &mut Ends) {
    let regions = ends.input(scope, "region", |batch, input| {
        let (keys, name) = (bigints(batch, "r_regionkey"), text(batch, "r_name"));
        for row in (0..keys.len()).filter(|&row| name(row) == "ASIA") {
            input.insert(keys[row]);
        }
    });
    let nations = ends.input(scope, "nation", |batch, input| {
        let (keys, regions) = (bigints(batch, "n_nationkey"), bigints(batch, "n_regionkey"));
        let name = text(batch, "n_name");
        for row in 0..keys.len() {
            input.insert((regions[row], (keys[row], word(&name(row).into()))));
        }
    });
    let mut pairs = |stream, first, second| {
        ends.input(scope, stream, move |batch, input| {
            for (&first, &second) in bigints(batch, first).iter().zip(bigints(batch, second)) {
                input.insert((first, second));
            }
        })
    };
    let suppliers = pairs("supplier", "s_suppkey", "s_nationkey");
    let customers = pairs("customer", "c_nationkey", "c_custkey");
    let orders = ends.input(scope, "orders", |batch, input| {
        let (keys, customers) = (bigints(batch, "o_orderkey"), bigints(batch, "o_custkey"));
        let days = dates(batch, "o_orderdate");
        for row in (0..keys.len()).filter(|&row| YEAR_1994.contains(&days[row])) {
            input.insert((customers[row], keys[row]));
        }
    });
    let items = ends.input(scope, "lineitem", |batch, input| {
        let (orders, suppliers) = (bigints(batch, "l_orderkey"), bigints(batch, "l_suppkey"));
        let revenue = revenue(batch);
        for row in 0..orders.len() {
            input.update((orders[row], suppliers[row]), revenue(row));
        }
    });
    let revenues = (nations.semijoin(regions).map(|(_, nation)| nation))
        .join_map(customers, |&nation, &name, &customer| {
            (customer, (nation, name))
        })
        .join_map(orders, |_, &nation, &order| (order, nation))
        .join_map(items, |_, &(nation, name), &supplier| {
            ((supplier, nation), name)
        })
        .semijoin(suppliers)
        .map(|(_, name)| name);
    ends.output(revenues, |name, revenue| vec![name, revenue as i64]);
}
