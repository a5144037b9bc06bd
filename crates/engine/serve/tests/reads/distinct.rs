//! What cells send for a subscription to a large COUNT(DISTINCT), and how much of it a gateway holds.

use futures::FutureExt;
use skewproof_hypercube::Plan;
use skewproof_serve::ReadError;

use crate::world::{World, record, sorted};

const VALUES: i64 = 20_000;
const JOINED: &str = "FROM a JOIN b ON a.t = b.t";

/// Fills the view with two groups, and follows `sql` through some additions and removals. Returns the
/// bytes that cells sent for the first version, and the most that they sent for a later one.
fn bytes_sent(mut world: World, sql: &str) -> (usize, usize) {
    let tasks = (0..16).map(|t| record(t, 0, 0, 0)[..3].to_vec());
    world.insert("b", tasks.collect());
    let records = (0..2 * VALUES).map(|i| record(i % 2, 0, i % 15, i / 4));
    world.insert("a", records.collect());
    let mut reader = world.subscribe(sql);
    let mut publish = |world: &mut World| {
        world.publish();
        assert_eq!(reader.read(), sorted(world.expected(sql)), "{sql}");
        world.grid.take_cost().response_bytes
    };
    let (first, mut most) = (publish(&mut world), 0);
    for step in 0..6 {
        world.insert("a", vec![record(0, 0, step, VALUES + step / 2)]);
        world.remove("a", |position, _| position < 3);
        most = most.max(publish(&mut world));
    }
    (first, most)
}

#[test]
fn values_that_lie_in_one_cell_are_only_counted() {
    let view = "SELECT count(DISTINCT x) AS n, min(x) AS least, sum(t) AS total FROM a";
    let mut world = World::with_signed(view, &["a"]);
    let mut plans = (0..10_000).map(|seed| Plan::arbitrary(&world.grid.graph, seed, 16, &[]));
    let divides_values = |plan: &Plan| plan.cells() >= 8 && plan.is_decided_by(&[0]);
    world.migrate(plans.find(divides_values).expect("some plan does"));
    let (first, later) = bytes_sent(world, "SELECT * FROM v");
    assert!(first < 2000 && later < 2000, "{first}, then {later} bytes");
}

#[test]
fn values_that_lie_in_several_cells_are_sent_once() {
    let total = format!("SELECT count(DISTINCT x) AS n, count(DISTINCT a.t) AS m {JOINED}");
    let grouped = format!("SELECT k, count(DISTINCT x) AS n, min(x) AS least {JOINED} GROUP BY k");
    for (view, sql) in [
        (&total, "SELECT * FROM v"),
        (&grouped, "SELECT * FROM v"),
        (&grouped, "SELECT * FROM v WHERE k = 0"),
        (&grouped, "SELECT * FROM v ORDER BY n DESC LIMIT 1"),
    ] {
        let mut world = World::with_signed(view, &["a"]);
        let mut plans = (0..10_000).map(|seed| Plan::arbitrary(&world.grid.graph, seed, 16, &[]));
        // The joined variable is the first.
        let divides_tasks = |plan: &Plan| plan.cells() >= 8 && plan.is_decided_by(&[0]);
        world.migrate(plans.find(divides_tasks).expect("some plan does"));
        let (first, later) = bytes_sent(world, sql);
        assert!(
            first > 20_000 && later < 2000,
            "{sql}: {first}, then {later} bytes"
        );
    }
}

#[test]
fn a_gateway_holds_only_so_many_values_however_many_have_come_and_gone() {
    const MOST: i64 = 5000;
    let sql = "SELECT * FROM v";
    let mut world = World::with_signed(&format!("SELECT count(DISTINCT x) AS n {JOINED}"), &["a"]);
    let mut plans = (0..10_000).map(|seed| Plan::arbitrary(&world.grid.graph, seed, 16, &[]));
    let divides_tasks = |plan: &Plan| plan.cells() >= 8 && plan.is_decided_by(&[0]);
    world.migrate(plans.find(divides_tasks).expect("some plan does"));
    world.grid.max_listed_values = MOST as usize;
    world.insert(
        "b",
        Vec::from_iter((0..4).map(|t| record(t, 0, 0, 0)[..3].to_vec())),
    );
    let records = |values: std::ops::Range<i64>| values.map(|x| record(0, 0, x % 4, x)).collect();
    let mut reader = world.subscribe(sql);
    for step in 0..4 {
        world.remove("a", |_, _| true);
        world.insert("a", records(step * MOST..(step + 1) * MOST));
        world.publish();
        assert_eq!(reader.read(), world.expected(sql));
        assert_eq!(world.select(sql), Ok(world.expected(sql)));
    }

    world.insert("a", vec![record(0, 0, 0, -1)]);
    world.publish();
    let ended = reader.subscription.next().now_or_never();
    assert!(
        matches!(&ended, Some(Err(error)) if error.code == "54000"),
        "{ended:?}"
    );
    let read = world.select(sql);
    assert!(
        matches!(&read, Err(ReadError::Sql(error)) if error.code == "54000"),
        "{read:?}"
    );

    world.remove("a", |position, _| position == 0);
    let mut reader = world.subscribe(sql);
    world.publish();
    assert_eq!(reader.read(), world.expected(sql));
}
