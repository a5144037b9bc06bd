//! Subscriptions over frozen entries that come to life when a side factor gains a row.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use skewproof_join::{MemoryShelf, SegmentFile, Shelf};
use skewproof_query::Value;
use skewproof_serve::{Cells, PageLimits};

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

/// A disk that has a block ready only at the version after the one in which it was first asked for it.
#[derive(Clone, Default)]
struct SlowDisk(Arc<Mutex<Requests>>);

#[derive(Default)]
struct Requests {
    /// Each by its segment's address and its place there.
    asked: BTreeSet<(usize, u64)>,
    ready: BTreeSet<(usize, u64)>,
    /// How many reads have had to wait.
    waits: usize,
}

struct SlowFile(Arc<dyn SegmentFile>, SlowDisk);

impl SlowDisk {
    fn requests(&self) -> MutexGuard<'_, Requests> {
        self.0.lock().expect("no panic")
    }

    /// Ends a version, and returns how many reads waited in it.
    fn catch_up(&self) -> usize {
        let requests = &mut *self.requests();
        requests.ready.append(&mut requests.asked);
        std::mem::take(&mut requests.waits)
    }
}

impl Shelf for SlowDisk {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        Arc::new(SlowFile(MemoryShelf.put(bytes), self.clone()))
    }
}

impl SegmentFile for SlowFile {
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let is_ready = self.read_at_once(range.clone()).is_some();
        self.1.requests().waits += usize::from(!is_ready);
        self.0.read(range)
    }

    fn read_at_once(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let (block, mut requests) = (
            (std::ptr::from_ref(self).addr(), range.start),
            self.1.requests(),
        );
        requests.asked.insert(block);
        self.0
            .read(range)
            .filter(|_| requests.ready.contains(&block))
    }

    fn reject(&self) {}

    fn memory_bytes(&self) -> usize {
        0
    }
}

/// One cell with 20 segments, each of which has a job on all of 400 machines. A later version is always waiting.
fn frozen_fleet(disk: &SlowDisk) -> World {
    let mut world = World::new(
        "SELECT g, k, max(x) AS most FROM a JOIN c ON g = c.cg JOIN c j ON k = j.cg GROUP BY g, k",
    );
    world.insert("c", (0..420).map(|id| vec![Value::Int(id); 2]).collect());
    for job in 400..420 {
        world.insert(
            "a",
            (0..400).map(|g| record(job, g, 0, g * job % 997)).collect(),
        );
        let cell = &mut world.grid.cells[0];
        cell.use_shelf(Arc::new(disk.clone()));
        cell.set_cache_bytes(0);
        cell.begin_freezing(1.0);
        cell.freeze(usize::MAX);
    }
    world.grid.seal(2);
    world.grid.seal(2);
    world.grid.lags = true;
    *disk.requests() = Requests::default();
    world
}

#[test]
fn no_reader_waits_for_the_disk_because_of_a_scan_for_another() {
    let disk = SlowDisk::default();
    let mut world = frozen_fleet(&disk);
    let mut other = world.subscribe("SELECT * FROM v WHERE g = -1 AND k = -1");
    world.grid.advance(&mut world.standing).expect("no faults");
    let mut scanned = world.subscribe("SELECT * FROM v WHERE most % 500 = 7");
    disk.catch_up();
    for version in 0.. {
        assert!(version < 10, "nothing is read ahead");
        world.grid.seal(2);
        world.grid.advance(&mut world.standing).expect("no faults");
        assert_eq!(disk.catch_up(), 0);
        other.read();
        assert_eq!(other.version, world.grid.version());
        if !scanned.read().is_empty() {
            break;
        }
    }
    assert_eq!(scanned.read(), sorted(world.expected(&scanned.sql)));
}

#[test]
fn many_frozen_slices_are_opened_over_several_versions() {
    let disk = SlowDisk::default();
    let mut world = frozen_fleet(&disk);
    world.grid.limits = PageLimits {
        rows_scanned: 12_000,
        ..PageLimits::default()
    };
    let sql = |g| format!("SELECT * FROM v WHERE g = {}", g * 40);
    let mut panels = Vec::from_iter((0..10).map(|g| world.subscribe(&sql(g))));
    let mut open = 0;
    while open < panels.len() {
        world.insert(
            "a",
            (0..10)
                .map(|g| record(400 + open as i64, g * 40, 0, 5000))
                .collect(),
        );
        world.grid.seal(2);
        world.grid.advance(&mut world.standing).expect("no faults");
        let now = panels
            .iter_mut()
            .map(|it| it.read())
            .filter(|it| !it.is_empty())
            .count();
        assert!((1..=5).contains(&(now - open)), "{open} and then {now}");
        open = now;
    }
    world.grid.lags = false;
    world.publish();
    for panel in &mut panels {
        assert_eq!(panel.read(), sorted(world.expected(&panel.sql)));
    }
}

#[test]
fn rows_that_no_subscription_has_seen_are_not_read_back_when_they_freeze() {
    let mut world = World::new("SELECT g, k, max(x) AS most FROM a JOIN c ON g = cg GROUP BY g, k");
    let disk = Disk::default();
    world.grid.cells[0].use_shelf(Arc::new(disk.clone()));
    world.insert("c", (0..10).map(|g| vec![Value::Int(g); 2]).collect());
    world.insert("a", (0..2000).map(|k| record(k, k % 10, 0, k)).collect());
    let mut panel = world.subscribe("SELECT * FROM v WHERE g = 10");
    world.publish();
    let cell = &mut world.grid.cells[0];
    cell.set_cache_bytes(0);
    cell.begin_freezing(1.0);
    cell.freeze(usize::MAX);
    assert!(cell.frozen_size().rows >= 2000);
    world.grid.seal(1);
    disk.0.lock().expect("no panic").clear();
    world.grid.advance(&mut world.standing).expect("no faults");
    assert!(disk.0.lock().expect("no panic").is_empty());
    assert!(panel.read().is_empty());
}
