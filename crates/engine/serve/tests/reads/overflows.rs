//! A count that outgrows a BIGINT, in a group that is whole and in one that spans cells.

use futures::FutureExt;
use futures::executor::block_on;
use skewproof_query::{OnError, Row, Selection, Value};
use skewproof_serve::{ReadError, aggregate, group_errors};

use crate::world::{World, record, sorted};

/// The group with `k = 0` has this many records for each of 16 values of `t`. That makes 16 times the
/// sixth power combinations, which a BIGINT cannot count, though it can count half of them.
const COPIES: usize = 950;
const HUGE: i128 = 16 * (COPIES as i128).pow(6);

fn world(count: &str, is_scattered: bool) -> World {
    let joins = (1..6).map(|it| format!(" JOIN a a{it} ON (a{it}.k, a{it}.t) = (a.k, a.t)"));
    let mut world = World::new(&format!(
        "SELECT a.k, max(a.x) AS most, min(a.g) AS tied, {count} AS n FROM a {} GROUP BY a.k",
        String::from_iter(joins)
    ));
    let hot = (0..16).flat_map(|t| vec![record(0, 0, t, 1000); COPIES]);
    let others = (1..200).map(|k| record(k, 0, k % 16, k));
    world.insert("a", hot.chain(others).collect());
    if is_scattered {
        world.scatter_groups();
    }
    world.publish();
    world
}

fn ints(rows: &[&[i64]]) -> Vec<Row> {
    let row = |row: &&[i64]| row.iter().copied().map(Value::Int).collect();
    rows.iter().map(row).collect()
}

fn read(world: &World, sql: &str) -> Result<Vec<Row>, ReadError> {
    match world.aggregation(sql) {
        Some(aggregation) => block_on(aggregate(&aggregation, &world.grid, &())),
        None => world.select(sql),
    }
}

#[test]
fn an_overflow_fails_only_the_reads_that_need_the_value() {
    let answered: [(&str, &[&[i64]]); 8] = [
        ("k FROM v ORDER BY most DESC LIMIT 2", &[&[0], &[199]]),
        ("k, n FROM v ORDER BY most LIMIT 1", &[&[1, 1]]),
        ("k FROM v ORDER BY n LIMIT 2", &[&[1], &[2]]),
        ("k FROM v ORDER BY tied, n LIMIT 1", &[&[1]]),
        ("k FROM v ORDER BY most, n DESC LIMIT 1", &[&[1]]),
        ("k FROM v WHERE n > 0 ORDER BY most + 1 LIMIT 1", &[&[1]]),
        ("k FROM v WHERE n > 0 AND most + 1 < 3", &[&[1]]),
        ("most FROM v WHERE k = 0", &[&[1000]]),
    ];
    let refused = [
        "* FROM v",
        "n FROM v WHERE k = 0",
        "k FROM v WHERE n > 5",
        "k FROM v ORDER BY n DESC LIMIT 1",
        "k FROM v ORDER BY tied, n DESC LIMIT 1 OFFSET 1",
        "k FROM v WHERE n < 5 ORDER BY most DESC LIMIT 1",
        "k, n FROM v ORDER BY most DESC LIMIT 1",
    ];
    for is_scattered in [false, true] {
        let mut world = world("count(*)", is_scattered);
        for (sql, rows) in answered.map(|(it, rows)| (format!("SELECT {it}"), ints(rows))) {
            assert_eq!(read(&world, &sql).expect(&sql), rows, "{sql}");
            let mut reader = world.subscribe(&sql);
            world.publish();
            assert_eq!(reader.read(), rows, "{sql}");
        }
        for sql in refused.map(|it| format!("SELECT {it}")) {
            let outcome = read(&world, &sql);
            let is_named = matches!(&outcome, Err(ReadError::Sql(it)) if it.code == "22003");
            assert!(is_named, "{sql}: {outcome:?}");
            let mut reader = world.subscribe(&sql);
            world.publish();
            let update = reader.subscription.next().now_or_never();
            assert!(matches!(update, Some(Err(_))), "{sql}");
        }
        let totals = "SELECT count(*), max(most), max(n) FILTER (WHERE k > 0) FROM v";
        assert_eq!(read(&world, totals).unwrap(), ints(&[&[200, 1000, 1]]));
        assert!(read(&world, "SELECT max(n) FROM v").is_err());
    }
}

#[test]
fn a_group_whose_count_overflows_is_listed_and_can_be_skipped() {
    for is_scattered in [false, true] {
        let mut world = world("count(*)", is_scattered);
        let all = Selection::all(world.view.clone());
        let errors = block_on(group_errors(&all, &world.grid)).unwrap();
        let listed = (errors.iter()).map(|(_, it)| (it.count, it.least.example.as_str()));
        assert_eq!(Vec::from_iter(listed), [(1, "group (k = 0)")]);

        world.grid.on_error = OnError::Skip;
        let top = read(&world, "SELECT k, n FROM v ORDER BY n DESC LIMIT 1");
        assert_eq!(top.unwrap(), ints(&[&[1, 1]]));
        for (call, value) in [("count(*)", 199), ("max(most)", 199), ("min(k)", 1)] {
            let total = read(&world, &format!("SELECT {call} FROM v"));
            assert_eq!(total.unwrap(), ints(&[&[value]]), "{call}");
        }
    }
}

#[test]
fn a_decimal_count_is_exact() {
    for is_scattered in [false, true] {
        let world = world("count(*)::numeric", is_scattered);
        let top = read(&world, "SELECT n FROM v ORDER BY n DESC LIMIT 2").unwrap();
        let decimal = |digits| vec![Value::Decimal { digits, scale: 0 }];
        assert_eq!(top, [HUGE, 1].map(decimal));
        let all = Selection::all(world.view.clone());
        assert_eq!(block_on(group_errors(&all, &world.grid)).unwrap(), []);
    }
}

#[test]
fn cells_send_as_little_for_a_decimal_count_as_for_a_bigint() {
    let bytes = |count: &str, sql: &str| {
        let view = format!("SELECT k, {count} AS n FROM a JOIN b USING (t) GROUP BY k");
        let mut world = World::new(&view);
        let copies = |k| (0..1 + 2000 / k).map(move |t| record(k, 0, t % 16, 0));
        world.insert("a", (1..5000).flat_map(copies).collect());
        let partners = (0..16).map(|t| record(t, 0, 0, 0)[..3].to_vec());
        world.insert("b", partners.collect());
        world.scatter_groups();
        world.publish();
        world.grid.take_cost();
        assert_eq!(
            sorted(world.select(sql).unwrap()),
            sorted(world.expected(sql))
        );
        world.grid.take_cost().response_bytes
    };
    for clauses in ["ORDER BY n DESC LIMIT 5", "WHERE n > 400"] {
        let sql = format!("SELECT * FROM v {clauses}");
        let [bigint, decimal] = ["count(*)", "count(*)::numeric"].map(|it| bytes(it, &sql));
        assert!(decimal < 2 * bigint, "{sql}: {decimal} against {bigint}");
    }
}
