//! Subscriptions over frozen entries that come to life when a side factor gains a row.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use skewproof_join::{MemoryShelf, SegmentFile, Shelf};
use skewproof_query::Value;

use crate::world::{World, record, sorted};

const MACHINES: i64 = 8;
const SEGMENTS: i64 = 30;

/// Notes the address of each segment that is read.
#[derive(Clone, Default)]
struct Disk(Arc<Mutex<BTreeSet<usize>>>);

struct File(Arc<dyn SegmentFile>, Disk);

impl Shelf for Disk {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        Arc::new(File(MemoryShelf.put(bytes), self.clone()))
    }
}

impl SegmentFile for File {
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let address = std::ptr::from_ref(self).addr();
        self.1.0.lock().expect("no panic").insert(address);
        self.0.read(range)
    }

    fn reject(&self) {}

    fn memory_bytes(&self) -> usize {
        0
    }
}

/// Announces the machines one by one, and returns the segments read for the last. `g` is a machine, and `k` a job.
fn reads_for_a_new_machine(groups_span: bool) -> usize {
    let mut world = World::new(
        "SELECT g, k, max(x) AS most, sum(x) AS total FROM a JOIN b ON a.t = b.t \
         JOIN c ON g = c.cg JOIN c j ON k = j.cg GROUP BY g, k",
    );
    if groups_span {
        world.scatter_groups();
    }
    let (disk, ints) = (Disk::default(), |all: &[i64]| {
        Vec::from_iter(all.iter().copied().map(Value::Int))
    });
    world.insert("b", (0..4).map(|t| ints(&[t, 0, 0])).collect());
    for segment in 0..SEGMENTS {
        // One segment has all the high readings, and more of them than a search keeps.
        let (jobs, level) = if segment == 7 { (16, 100_000) } else { (3, 0) };
        for job in (200 * (1 + segment)..).take(jobs) {
            world.insert("c", vec![ints(&[job, 0])]);
            let reading = |machine| level * (1 + machine) + job;
            let task = |at: i64| record(job, at / 4, at % 4, reading(at / 4));
            world.insert("a", (0..4 * MACHINES).map(task).collect());
        }
        for cell in &mut world.grid.cells {
            cell.use_shelf(Arc::new(disk.clone()));
            cell.begin_freezing(1.0);
            cell.freeze(usize::MAX);
        }
    }
    let mut readers = [
        "ORDER BY most DESC LIMIT 3",
        "ORDER BY total DESC LIMIT 3",
        "WHERE k = 400 ORDER BY most DESC, g DESC LIMIT 3",
        "WHERE g = 5",
        "WHERE g = 6 AND k = 200",
    ]
    .map(|clauses| world.subscribe(&format!("SELECT * FROM v {clauses}")));
    for machine in 0..MACHINES {
        world.insert("c", vec![ints(&[machine, 0])]);
        disk.0.lock().expect("no panic").clear();
        world.publish();
        for reader in &mut readers {
            let expected = sorted(world.expected(&reader.sql));
            assert_eq!(reader.read(), expected, "{}", reader.sql);
        }
    }
    disk.0.lock().expect("no panic").len()
}

#[test]
fn a_new_machine_reads_only_the_segments_that_some_subscription_could_want() {
    let reads = reads_for_a_new_machine(false);
    assert!((1..SEGMENTS as usize / 2).contains(&reads), "{reads}");
    assert!(reads_for_a_new_machine(true) > 0);
}

/// Near ties get margins, so the gateway trusts their parts' ceilings however small those are.
#[test]
fn a_near_tie_takes_the_lead_by_small_parts_that_are_frozen() {
    const GROUPS: i64 = 400;
    const LEADERS: i64 = 100;
    let mut world = World::new(
        "SELECT g, k, sum(x) AS total FROM a JOIN b ON a.t = b.t JOIN c ON g = c.cg GROUP BY g, k",
    );
    world.scatter_groups();
    let ints = |all: &[i64]| Vec::from_iter(all.iter().copied().map(Value::Int));
    let events = || Vec::from_iter((0..GROUPS).map(|g| ints(&[g, 0])));
    world.insert("b", (0..=32).map(|t| ints(&[t, 0, 0])).collect());
    world.insert("c", events());
    for g in 0..GROUPS {
        let large = record(1, g, 0, 100_000 + if g < LEADERS { 50 } else { 0 });
        let small = (1..=32).map(|t| record(1, g, t, 10));
        world.insert("a", small.chain([large]).collect());
    }
    for cell in &mut world.grid.cells {
        cell.use_shelf(Arc::new(MemoryShelf));
        cell.begin_freezing(1.0);
        cell.freeze(usize::MAX);
    }
    let mut reader = world.subscribe("SELECT g, total FROM v ORDER BY total DESC, g LIMIT 1");
    (0..10).for_each(|_| world.publish());
    for round in 1..=8 {
        world.insert("c", events());
        world.publish();
        world.insert("a", vec![record(1, GROUPS - round, 0, 50 + round)]);
        world.publish();
        assert_eq!(reader.read(), world.expected(&reader.sql), "{round}");
    }
}
