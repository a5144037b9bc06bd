//! What freezing must save, what must not thaw, and what happens while a segment cannot be read.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::prelude::*;
use skewproof_join::{
    Cell, Inputs, MemoryShelf, Program, SegmentFile, Shelf, has_paused_for_bytes, unless_absent,
};
use skewproof_query::Value;
use skewproof_slice::Sliced;

use crate::naive::Answer;
use crate::{collect, draw, read_all};

/// Shaped like `task_peaks`, with `a` for the job, `b` for the task and `c` for the machine.
const SELECT: &str = "SELECT m.c, t.a, COUNT(*), MAX(u.c) FROM s0 t, s1 u, s2 m, s2 j \
                      WHERE t.a = u.a AND t.b = u.b AND t.c = m.c AND t.a = j.a GROUP BY 1, 2";
const TASKS: i64 = 60_000;

/// Counts reads, and spoils the next few.
#[derive(Clone, Default)]
struct Disk {
    reads: Arc<AtomicUsize>,
    faults: Arc<AtomicUsize>,
}

struct File(Arc<dyn SegmentFile>, Disk);

impl Shelf for Disk {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        Arc::new(File(MemoryShelf.put(bytes), self.clone()))
    }
}

impl SegmentFile for File {
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let (mut bytes, faults) = (self.0.read(range)?, self.1.faults.load(Relaxed));
        self.1.reads.fetch_add(1, Relaxed);
        self.1.faults.store(faults.saturating_sub(1), Relaxed);
        match faults {
            0 => {}
            1 => bytes[7] ^= 1,
            2 => bytes.truncate(2),
            3 => bytes.fill(0),
            _ => return None,
        }
        Some(bytes)
    }

    fn reject(&self) {}

    fn memory_bytes(&self) -> usize {
        0
    }
}

fn inputs(cell: &Cell, alias: usize, tasks: Range<i64>) -> Inputs {
    let (program, rng) = (cell.program(), &mut StdRng::seed_from_u64(0));
    let stream = &program.view().aliases[alias].stream;
    let records = Vec::from_iter(tasks.map(|task| {
        let mut record = draw::record(rng, stream, 2);
        record[..3].clone_from_slice(&[task / 500, task % 500, task % 997].map(Value::Int));
        record
    }));
    program.project(alias, &[draw::batch(stream, &records)])
}

fn answer(cell: &mut Cell, version: u64) -> Answer {
    cell.seal(version);
    read_all(cell.at(version).expect("just sealed"))
}

/// A cell with every row frozen that can be, and its twin with none.
fn twins(disk: &Disk) -> [Cell; 2] {
    [true, false].map(|freezes| {
        let mut cell = Cell::new(Program::new(draw::view(SELECT)));
        (0..4).for_each(|alias| cell.insert(&inputs(&cell, alias, 0..TASKS)));
        if freezes {
            cell.use_shelf(Arc::new(disk.clone()));

            cell.begin_freezing(1.0);
            cell.freeze(usize::MAX);
        }
        for version in 0..50 {
            cell.seal(version);
            cell.retain(version, &[]);
        }
        cell
    })
}

#[test]
fn frozen_rows_give_back_their_memory_and_are_read_by_key_in_few_blocks() {
    let disk = Disk::default();
    let [mut cold, hot] = twins(&disk);
    assert_eq!(cold.frozen_size().rows, 3 * TASKS as usize);
    assert!(cold.state_bytes() * 10 < hot.state_bytes());
    assert!(cold.frozen_size().bytes * 7 < hot.state_bytes());
    cold.set_cache_bytes(1 << 20);
    for key in 0..2 {
        let (fixed, before) = ([(key, Value::Int(7))], disk.reads.load(Relaxed));
        let read = |cell: &Cell| collect(|visit| cell.at(49).expect("sealed").scan(&fixed, visit));
        assert!(read(&hot).len() > 50 && read(&cold) == read(&hot));
        assert!(disk.reads.load(Relaxed) - before <= 3);
    }
}

#[test]
fn a_late_record_thaws_only_its_own_rows_and_a_side_thaws_none() {
    let [mut cold, mut hot] = twins(&Disk::default());
    for (version, (alias, tasks, thawed)) in
        (50..).zip([(2, 0..997, 0), (1, 5..6, 3), (0, 9..10, 3)])
    {
        let (before, late) = (cold.frozen_size().rows, inputs(&hot, alias, tasks));
        cold.insert(&late);
        hot.insert(&late);
        assert_eq!(before - cold.frozen_size().rows, thawed);
        assert_eq!(answer(&mut cold, version), answer(&mut hot, version));
    }
}

#[test]
fn damaged_or_absent_bytes_delay_a_write_and_abandon_a_read() {
    let disk = Disk::default();
    let [mut cold, mut hot] = twins(&disk);
    let page = cold.snapshot().into_iter().find(|page| page.is_frozen());
    for fault in 1..=4 {
        disk.faults.store(fault, Relaxed);
        assert!(unless_absent(|| read_all(cold.at(49).expect("sealed"))).is_none());
        disk.faults.store(fault, Relaxed);
        assert!(page.as_ref().is_some_and(|it| it.try_inputs().is_none()));
    }
    let late = inputs(&hot, 1, 100..110);
    hot.insert(&late);
    disk.faults.store(6, Relaxed);
    let mut writing = Sliced::new(move || {
        cold.insert(&late);
        cold
    });
    let mut pauses = 0;
    let done = writing.run_while(|| {
        pauses += usize::from(has_paused_for_bytes());
        true
    });
    assert_eq!(pauses, 6);
    assert_eq!(
        done.map(|mut it| answer(&mut it, 50)),
        Some(answer(&mut hot, 50))
    );
}
