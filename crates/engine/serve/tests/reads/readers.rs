//! What a subscriber sees: when it starts, when it is slow, and when something fails.

use std::sync::Arc;

use futures::FutureExt;
use skewproof_hypercube::Plan;
use skewproof_query::{SqlError, Value};
use skewproof_serve::{Publisher, ReadError, Subscriber, Subscription, Update};

use crate::support::fingerprint;
use crate::world::{World, record};

fn next(subscription: &mut Subscription) -> Option<Result<Update, SqlError>> {
    subscription.next().now_or_never()
}

fn code(result: Result<impl std::fmt::Debug, ReadError>) -> String {
    match result {
        Err(ReadError::Sql(error)) => error.code,
        other => panic!("expected an SQL error: {other:?}"),
    }
}

fn subscribe(publisher: &mut Publisher, not_before: u64) -> Subscription {
    let (subscriber, subscription) = Subscriber::new(None, not_before);
    publisher.admit(subscriber);
    subscription
}

#[test]
fn a_slow_reader_gets_one_net_change() {
    let row = |value| vec![Value::Int(value)];
    let mut publisher = Publisher::default();
    let mut subscription = subscribe(&mut publisher, 2);
    publisher.publish(1, vec![(row(1), 1)]);
    assert_eq!(next(&mut subscription), None);
    publisher.publish(2, vec![(row(1), -1), (row(2), 1), (row(0), 1)]);
    let changes = vec![(row(0), 1), (row(2), 1)];
    assert_eq!(
        next(&mut subscription),
        Some(Ok(Update {
            version: 2,
            changes
        }))
    );

    (3..=100).for_each(|n| publisher.publish(n as u64, vec![(row(n - 1), -1), (row(n), 1)]));
    let changes = vec![(row(2), -1), (row(100), 1)];
    assert_eq!(
        next(&mut subscription),
        Some(Ok(Update {
            version: 100,
            changes
        }))
    );
    assert_eq!(next(&mut subscription), None);
    drop(subscription);
    assert!(publisher.is_idle());
}

#[test]
fn closing_comes_after_the_last_update() {
    let mut world = World::new("SELECT count(*) FROM a");
    let mut reader = world.subscribe("SELECT * FROM v");
    world.publish();
    let dropped = SqlError::new("42P01", "dropped");
    world.standing.close(dropped.clone());
    assert_eq!(reader.read(), [[Value::Int(0)]]);
    assert_eq!(next(&mut reader.subscription), Some(Err(dropped)));
    assert!(world.standing.is_idle());
}

#[test]
fn a_failed_group_ends_only_the_reads_that_need_it() {
    let mut world =
        World::new("SELECT k, max(10 / x) AS most FROM a JOIN b ON a.t = b.t GROUP BY k");
    world.scatter_groups();
    world.insert("b", vec![record(1, 0, 0, 0)[..3].to_vec()]);
    world.insert("a", (1..50).map(|k| record(k, 0, 1, k)).collect());
    let mut top = world.subscribe("SELECT * FROM v ORDER BY most DESC LIMIT 1");
    let mut other = world.subscribe("SELECT most FROM v WHERE k = 2");
    world.publish();
    top.read();
    world.insert("a", vec![record(40, 0, 1, 0)]);
    world.publish();

    let ending = next(&mut top.subscription).expect("it has ended");
    assert_eq!(code(ending.map_err(ReadError::Sql)), "22012");
    assert_eq!(code(world.select("SELECT * FROM v")), "22012");
    assert_eq!(other.read(), [[Value::Int(5)]]);
}

#[test]
fn a_failed_filter_spoils_reads_of_every_cell() {
    let mut world = World::new("SELECT k, count(*) FROM a WHERE 10 / x > 0 GROUP BY k");
    let mut plans =
        (0..).map(|seed| skewproof_hypercube::Plan::arbitrary(&world.grid.graph, seed, 8, &[]));
    world.migrate(plans.find(|plan| plan.cells() > 1).expect("endless"));
    world.insert("a", vec![record(1, 0, 0, 0)]);
    world.grid.seal(0);
    for k in 0..20 {
        assert_eq!(
            code(world.select(&format!("SELECT * FROM v WHERE k = {k}"))),
            "22012"
        );
    }
}

#[test]
fn a_bag_too_large_to_list_is_refused_but_can_be_limited() {
    let mut world = World::new("SELECT k FROM a JOIN b ON a.t = b.t");
    world.insert("a", vec![record(1, 0, 1, 0); 10_000]);
    world.insert("b", vec![record(1, 0, 0, 0)[..3].to_vec(); 10_000]);
    world.grid.seal(0);
    assert_eq!(code(world.select("SELECT * FROM v")), "54000");
    let wide = format!("SELECT {} FROM v LIMIT 200000", ["k"; 600].join(", "));
    assert_eq!(code(world.select(&wide)), "54000");
    assert_eq!(
        world.select("SELECT * FROM v LIMIT 2 OFFSET 99999999"),
        Ok(vec![vec![Value::Int(1)]])
    );
}

#[test]
fn readers_that_keep_up_share_an_update_and_one_that_falls_behind_loses_nothing() {
    let row = |value| vec![Value::Int(value)];
    let mut publisher = Publisher::default();
    let [mut first, mut second, mut slow] = [(); 3].map(|()| subscribe(&mut publisher, 0));
    publisher.publish(1, vec![(row(1), 1)]);
    for reader in [&mut first, &mut second, &mut slow] {
        assert!(next(reader).is_some());
    }
    for version in [2, 3] {
        let rows = vec![(row(version - 1), -1), (row(version), 1)];
        publisher.publish(version as u64, rows);
        let [first, second] =
            [&mut first, &mut second].map(|reader| reader.next_shared().now_or_never());
        assert!(matches!((first, second), (Some(Ok(a)), Some(Ok(b))) if Arc::ptr_eq(&a, &b)));
    }
    let (version, changes) = (3, vec![(row(1), -1), (row(3), 1)]);
    assert_eq!(next(&mut slow), Some(Ok(Update { version, changes })));
}

#[test]
fn a_row_that_is_overtaken_and_returns_while_cells_are_asked_ahead_is_still_followed() {
    let mut world = World::new("SELECT k, sum(x) AS total FROM a JOIN b ON a.t = b.t GROUP BY k");
    let (graph, whole, spanning) = (&world.grid.graph, 1, 0);
    let span = |plan: &Plan, k: i64| plan.span(&[(graph.grouped[0], fingerprint(k))]);
    let mut plans =
        (0..10_000).map(|seed| Plan::arbitrary(graph, seed, 16, &[fingerprint(spanning)]));
    let plan = plans.find(|plan| span(plan, whole) == 1 && span(plan, spanning) > 1);
    world.migrate(plan.expect("some plan spreads one group alone"));
    world.insert("b", vec![record(0, 0, 0, 0)[..3].to_vec()]);
    world.insert("a", vec![record(whole, 0, 0, 100)]);
    let mut reader = world.subscribe("SELECT * FROM v ORDER BY total DESC LIMIT 1");
    world.publish();

    for (k, x) in [(spanning, 200), (whole, 200)] {
        world.insert("a", vec![record(k, 0, 0, x)]);
        world.grid.seal(2);
    }
    for lags in [true, false] {
        world.grid.lags = lags;
        world.grid.advance(&mut world.standing).expect("no faults");
    }
    assert_eq!(reader.read(), [[whole, 300].map(Value::Int)]);
    world.insert("a", vec![record(whole, 0, 0, -290)]);
    world.publish();
    assert_eq!(reader.read(), [[spanning, 200].map(Value::Int)]);
}
