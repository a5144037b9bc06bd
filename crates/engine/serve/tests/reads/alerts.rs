//! Subscriptions that differ only in a threshold, and subscriptions that do not change.

use futures::FutureExt;
use skewproof_serve::{Cells, Recording};

use crate::costs::{GROUPS, signed_world, world};
use crate::world::{Reader, World, record, sorted};

fn alert(world: &mut World, least: i64) -> Reader {
    world.subscribe(&format!("SELECT k FROM v WHERE most > {least}"))
}

fn check(world: &World, readers: &mut [Reader]) {
    let all = world.expected("SELECT most, k FROM v");
    for reader in readers {
        let least = reader.sql.rsplit(' ').next().and_then(|it| it.parse().ok());
        let passing = all
            .iter()
            .filter(|row| Some(&row[0]) > least.map(skewproof_query::Value::Int).as_ref());
        assert_eq!(
            reader.read(),
            sorted(passing.map(|row| row[1..].to_vec()).collect()),
            "{}",
            reader.sql
        );
        assert_eq!(reader.version, world.grid.version());
    }
}

#[test]
fn a_thousand_alerts_cost_the_cells_what_one_does() {
    let mut world = signed_world(|i| i % 1000, &["a"]);
    let mut costs = Vec::new();
    for count in [1, 1000] {
        let mut readers = Vec::from_iter((0..count).rev().map(|at| alert(&mut world, 1000 + at)));
        world.grid.take_cost();
        world.publish();
        world.insert("a", vec![record(1, 1, 0, 1500), record(2, 1, 0, 3000)]);
        world.publish();
        check(&world, &mut readers);
        world.remove("a", |position, _| position >= 2 * GROUPS as usize);
        world.publish();
        check(&world, &mut readers);
        let cost = world.grid.take_cost();
        costs.push(cost.request_bytes + cost.response_bytes);
    }
    assert!(costs[1] < 2 * costs[0], "{costs:?}");
}

#[test]
fn alerts_that_come_one_by_one_from_the_tightest_end_up_on_one_search() {
    let (mut world, mut readers) = (world(|i| i % 1000), Vec::new());
    world.insert("a", vec![record(1, 0, 0, 1010)]);
    let mut costs = Vec::new();
    for least in (1000..1020).rev() {
        readers.push(alert(&mut world, least));
        (0..2).for_each(|_| world.publish());
        world.insert("a", vec![record(least, 0, 0, 2000)]);
        world.grid.take_cost();
        world.publish();
        costs.push(world.grid.take_cost().response_bytes);
        readers.iter_mut().for_each(|it| drop(it.read()));
    }
    check(&world, &mut readers);
    assert!(costs[19] < 2 * costs[0], "{costs:?}");
}

#[test]
fn riders_leave_a_host_that_has_grown_large() {
    let mut world = world(|i| i);
    let mut readers = Vec::from_iter((1..=40).map(|at| alert(&mut world, GROUPS * 2 * at)));
    world.publish();
    world.insert("a", (0..GROUPS).map(|k| record(k, 0, 0, k * 10)).collect());
    (0..4).for_each(|_| world.publish());
    check(&world, &mut readers);
    // Once the loosest have gone, their rows are no longer sent.
    readers.drain(..5);
    (0..2).for_each(|_| world.publish());
    world.insert("a", (0..GROUPS / 2).map(|k| record(k, 0, 0, 1)).collect());
    world.grid.take_cost();
    world.publish();
    assert!(world.grid.take_cost().response_bytes < 1000);
    check(&world, &mut readers);
}

#[test]
fn a_rider_outlives_a_host_that_fails_on_a_row_of_its_own() {
    let mut world = world(|_| 1);
    let mut readers =
        [10, 20].map(|least| world.subscribe(&format!("SELECT 6 / k FROM v WHERE most > {least}")));
    world.insert("a", vec![record(2, 0, 0, 25)]);
    world.publish();
    readers
        .iter_mut()
        .for_each(|it| assert_eq!(it.read().len(), 1));
    world.insert("a", vec![record(0, 0, 0, 15), record(3, 0, 0, 25)]);
    (0..2).for_each(|_| world.publish());
    let [host, rider] = &mut readers;
    assert!(matches!(host.subscription.next().now_or_never(), Some(Err(it)) if it.code == "22012"));
    assert_eq!(rider.read(), sorted(world.expected(&rider.sql)));
}

#[test]
fn a_recording_gives_only_the_versions_that_its_lane_has_seen() {
    let (mut world, sql) = (world(|_| 1), "SELECT * FROM v WHERE k = 1");
    let (subscriber, recording) = Recording::new(world.selection(sql), 0);
    world.standing.admit(world.selection(sql), subscriber);
    let mut expected = Vec::new();
    for step in 0..8 {
        if step % 3 == 1 {
            world.insert("a", vec![record(1, 0, 0, step)]);
        }
        let is_seen = step != 4 && step != 5;
        match is_seen {
            true => world.publish(),
            false => world.grid.seal(4),
        }
        expected.push((
            world.grid.version(),
            is_seen.then(|| vec![(world.expected(sql).remove(0), 1)]),
        ));
    }
    for (version, rows) in expected {
        assert_eq!(rows_at(&recording, version), rows, "{version}");
    }
    assert_eq!(rows_at(&recording, world.grid.version() + 1), None);
}

fn rows_at(recording: &Recording, version: u64) -> Option<Vec<(skewproof_query::Row, i64)>> {
    let mut rows = Vec::new();
    recording.visit_at(version, |row, copies| rows.push((row.to_vec(), copies)))?;
    Some(rows)
}
