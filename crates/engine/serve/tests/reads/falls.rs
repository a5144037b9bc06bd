//! What it costs a top-N when its leaders leave, or when all its groups fall at once.

use skewproof_query::Value;

use crate::costs::{heavy_tail, signed_world};
use crate::world::{Reader, World, record, sorted};

fn top_tens(world: &mut World) -> [Reader; 2] {
    let sql = |by| format!("SELECT * FROM v ORDER BY {by} DESC LIMIT 10");
    let readers = ["most", "total"].map(|by| world.subscribe(&sql(by)));
    world.publish();
    readers
}

/// Publishes a version, checks it, and returns how many rows were scanned for it.
fn rows_scanned(world: &mut World, readers: &mut [Reader]) -> usize {
    world.grid.take_cost();
    world.publish();
    for reader in readers {
        assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    }
    world.grid.take_cost().rows_visited
}

#[test]
fn spare_rows_replace_leaders_that_vanish() {
    let mut world = signed_world(heavy_tail, &["a"]);
    let mut readers = top_tens(&mut world);
    let mut scans = 0;
    for _ in 0..8 {
        let leaders = world.expected("SELECT k FROM v ORDER BY most DESC LIMIT 10");
        world.remove("a", |_, row| leaders.contains(&vec![row[0].clone()]));
        scans += usize::from(rows_scanned(&mut world, &mut readers) > 0);
    }
    // The sum's threshold is first lowered to the groups that were followed beneath it.
    assert!((1..=2).contains(&scans), "{scans} scans for 80 leaders");
}

#[test]
fn a_step_that_lowers_every_group_needs_no_scan() {
    let mut world = signed_world(heavy_tail, &["b"]);
    let copies = || Vec::from_iter((0..16).map(|t| record(t, 0, 0, 0)[..3].to_vec()));
    world.insert("b", [copies(), copies()].concat());
    let mut readers = top_tens(&mut world);
    for _ in 0..3 {
        world.remove("b", |position, _| position < 16);
        assert_eq!(rows_scanned(&mut world, &mut readers), 0);
        world.insert("b", copies());
        assert_eq!(rows_scanned(&mut world, &mut readers), 0);
    }
}

#[test]
fn a_group_that_takes_over_a_freed_id_gets_a_ceiling_of_its_own() {
    let mut world = signed_world(|i| if i < 200 { 1000 } else { 1 }, &["a"]);
    let mut readers = top_tens(&mut world);
    world.remove("a", |_, row| {
        (Value::Int(60)..Value::Int(100)).contains(&row[0])
    });
    for _ in 0..4 {
        rows_scanned(&mut world, &mut readers);
    }
    // None of these parts is above the ceilings that the removed parts had.
    world.insert("a", (0..15).map(|t| record(-1, 0, t, 400)).collect());
    assert_eq!(rows_scanned(&mut world, &mut readers), 0);
}

#[test]
fn a_step_that_takes_all_the_spares_below_the_threshold_keeps_the_tally() {
    let mut world = signed_world(|i| if i < 400 { 100_000 - i } else { 20_000 }, &["b"]);
    let copies = Vec::from_iter((0..16 * 9).map(|t| record(t % 16, 0, 0, 0)[..3].to_vec()));
    world.insert("b", copies);
    let mut readers = top_tens(&mut world);
    let opening = world.grid.take_cost().response_bytes;
    world.remove("b", |position, _| position < 16);
    world.publish();
    let refilling = world.grid.take_cost();
    assert!(
        refilling.rows_visited > 0 && refilling.response_bytes * 10 < opening,
        "{refilling:?}, {opening}"
    );
    rows_scanned(&mut world, &mut readers);
}
