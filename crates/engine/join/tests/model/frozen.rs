//! What freezing must save, what must not thaw, and what happens while a segment cannot be read.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::prelude::*;
use skewproof_join::{
    Cell, Inputs, MemoryShelf, Program, SegmentFile, Shelf, has_paused_for_bytes, unless_absent,
};
use skewproof_query::{Catalog, Value};
use skewproof_slice::Sliced;
use skewproof_sql::Define;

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
fn jobs_without_tasks_freeze_and_come_back_with_an_event_or_a_task() {
    const JOBS: i64 = 50_000;
    let [mut cold, mut hot] = twins(&Disk::default());
    let (tasks, size) = (cold.frozen_size().rows, cold.state_bytes());
    let jobs =
        Vec::from_iter((1000..1000 + JOBS).map(|job| inputs(&hot, 3, job * 500..job * 500 + 1)));
    for cell in [&mut cold, &mut hot] {
        jobs.iter().for_each(|job| cell.insert(job));
    }
    let grown = cold.state_bytes() - size;
    cold.begin_freezing(1.0);
    cold.freeze(usize::MAX);
    for version in 50..100 {
        cold.seal(version);
        cold.retain(version, &[]);
    }
    assert_eq!(cold.frozen_size().rows - tasks, JOBS as usize);
    assert!(cold.state_bytes().saturating_sub(size) * 5 < grown);
    let late = [
        (3, 2000, 1),
        (0, 2000, 0),
        (1, 2000, 0),
        (0, 3000, 0),
        (1, 3000, 1),
    ];
    for (version, (alias, job, thawed)) in (100..).zip(late) {
        let (before, late) = (
            cold.frozen_size().rows,
            inputs(&hot, alias, job * 500..job * 500 + 1),
        );
        cold.insert(&late);
        hot.insert(&late);
        assert_eq!(answer(&mut cold, version), answer(&mut hot, version));
        assert_eq!(before - cold.frozen_size().rows, thawed);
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
    // Only small values can pass to and from a computation's stack.
    let mut cold = Box::new(cold);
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

/// Forty segments of rows with these keys, the twin with none, and the blocks that some more new keys read.
fn reads_for_new_keys(key: fn(i64) -> [i64; 2]) -> usize {
    const EACH: i64 = 1000;
    let disk = Disk::default();
    let program = Program::new(draw::view("SELECT a, b, COUNT(*) FROM s0 GROUP BY 1, 2"));
    let [mut cold, mut hot] = [(); 2].map(|()| Cell::new(Arc::clone(&program)));
    let mut add = |cold: &mut Cell, numbers: &mut dyn Iterator<Item = i64>| {
        let records = Vec::from_iter(numbers.map(|number| {
            let mut record = vec![Value::Null; 7];
            record[..2].clone_from_slice(&key(number).map(Value::Int));
            record
        }));
        let inputs = program.project(
            0,
            &[draw::batch(&program.view().aliases[0].stream, &records)],
        );
        cold.insert(&inputs);
        hot.insert(&inputs);
    };
    cold.use_shelf(Arc::new(disk.clone()));
    for round in 0..40 {
        add(&mut cold, &mut (round * EACH..(round + 1) * EACH));
        cold.begin_freezing(1.0);
        cold.freeze(usize::MAX);
    }
    assert!(cold.frozen_size().segments >= 30);
    add(&mut cold, &mut (40 * EACH..55 * EACH));
    let before = disk.reads.load(Relaxed);
    add(&mut cold, &mut (55 * EACH..56 * EACH));
    let reads = disk.reads.load(Relaxed) - before;
    add(&mut cold, &mut (0..57 * EACH).rev().step_by(2));
    assert_eq!(answer(&mut cold, 1), answer(&mut hot, 1));
    reads
}

#[test]
fn new_keys_read_no_blocks_of_many_segments_and_old_ones_are_still_found() {
    let new_jobs = |number| [number / 50, number % 50];
    let old_jobs = |number| [number % 3, number];
    let scattered = |number: i64| [number.wrapping_mul(0x2545_f491_4f6c_dd1d); 2];
    for key in [new_jobs, old_jobs, scattered] {
        assert!(reads_for_new_keys(key) <= 2);
    }
}

#[test]
fn a_late_key_of_an_old_job_is_sought_only_in_the_segments_of_its_time() {
    let disk = Disk::default();
    let program = Program::new(draw::view("SELECT a, b, COUNT(*) FROM s0 GROUP BY 1, 2"));
    let [mut cold, mut hot] = [(); 2].map(|()| Cell::new(Arc::clone(&program)));
    let mut reads_for = |cold: &mut Cell, tasks: Range<i64>| {
        let records = Vec::from_iter(tasks.step_by(2).map(|task| {
            let mut record = vec![Value::Null; 7];
            record[..2].clone_from_slice(&[task % 3, task].map(Value::Int));
            record
        }));
        let batch = draw::batch(&program.view().aliases[0].stream, &records);
        let (inputs, before) = (program.project(0, &[batch]), disk.reads.load(Relaxed));
        cold.insert(&inputs);
        hot.insert(&inputs);
        disk.reads.load(Relaxed) - before
    };
    cold.use_shelf(Arc::new(disk.clone()));
    for round in 0..40 {
        reads_for(&mut cold, round * 4000..(round + 1) * 4000);
        cold.begin_freezing(1.0);
        cold.freeze(usize::MAX);
        reads_for(&mut cold, round * 4000 + 1..round * 4000 + 50);
    }
    for task in [1001, 80_999, 159_003] {
        assert!(reads_for(&mut cold, task..task + 1) <= 2);
    }
    reads_for(&mut cold, 0..160_000);
    reads_for(&mut cold, 1..160_000);
    assert_eq!(answer(&mut cold, 1), answer(&mut hot, 1));
}

#[test]
fn rows_that_freeze_under_a_pinned_version_no_longer_count_as_hot() {
    let [_, mut cell] = twins(&Disk::default());
    let (before, pinned) = (cell.hot_bytes(), answer(&mut cell, 50));
    cell.use_shelf(Arc::new(MemoryShelf));
    cell.begin_freezing(1.0);
    cell.freeze(usize::MAX);
    for version in 51..100 {
        cell.seal(version);
        cell.retain(version, &[50]);
    }
    assert!(cell.hot_bytes() * 10 < before);
    assert_eq!(cell.at(50).map(read_all), Some(pinned));
}

#[test]
fn frozen_deletions_take_no_memory_and_are_forgotten_as_hot_ones_are() {
    let sql = "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT) WITH (version_column = 'v')";
    let view = Catalog::default().apply(sql).unwrap().view.unwrap();
    let (program, rng) = (Program::new(view.clone()), &mut StdRng::seed_from_u64(0));
    let mut cells = [(); 2].map(|()| Cell::new(Arc::clone(&program)));
    cells[0].use_shelf(Arc::new(MemoryShelf));
    cells.iter_mut().for_each(Cell::end_history);
    for era in 1..10 {
        let records = Vec::from_iter((0..20_000).map(|_| {
            let [key, version] = [200_000, 100].map(|end| Value::Int(rng.random_range(0..end)));
            vec![key, version, Value::Boolean(rng.random_bool(0.9))]
        }));
        let (batch, version) = (draw::batch(&view.aliases[0].stream, &records), era as u64);
        let stamped = view.table().unwrap().stamp(&batch, version << 20, era);
        let inputs = program.project(0, &[stamped.unwrap()]);
        for cell in &mut cells {
            crate::deletions::forget_at_once(cell, era);
            cell.insert(&inputs);
            cell.begin_freezing(1.0);
            cell.freeze(usize::MAX);
            for later in 0..60 {
                cell.seal(100 * version + later);
                cell.retain(100 * version + later, &[600]);
            }
        }
        for version in [100 * version + 59, 600] {
            let [cold, hot] = cells.each_ref().map(|it| it.at(version).map(read_all));
            assert!(cold == hot);
        }
        assert!(era != 5 || cells[0].hot_bytes() < 12 * cells[0].frozen_size().rows);
    }
}

#[test]
fn a_block_is_bounded_by_the_counts_of_the_side_rows_that_its_segment_has() {
    let [mut cold, _] = twins(&Disk::default());
    let mut share_after = |version, tasks: Range<i64>, times| {
        (0..times).for_each(|_| cold.insert(&inputs(&cold, 3, tasks.clone())));
        cold.seal(version);
        let block = cold
            .at(version)?
            .block_at(skewproof_join::FIRST_FROZEN_ID)?;
        Some(block.1.share_of_sides(0))
    };
    assert_eq!(share_after(50, TASKS..TASKS + 500, 8), Some(0.125));
    assert_eq!(share_after(51, 0..500, 3), Some(0.5));
}

#[test]
fn a_cell_that_may_freeze_no_more_still_frees_its_sparse_segments() {
    let mut cells = twins(&Disk::default());
    let (before, mut freezer) = (cells[0].frozen_size(), skewproof_join::Freezer::default());
    for cell in &mut cells {
        cell.insert(&inputs(cell, 1, 1000..TASKS));
    }
    for version in 50..60 {
        freezer.end_task(&mut cells[0], None);
        cells[0].seal(version);
        cells[0].retain(version, &[]);
    }
    assert!(cells[0].frozen_size().bytes < before.bytes / 2);
    let [reclaimed, plain] = cells.map(|mut cell| answer(&mut cell, 60));
    assert!(reclaimed == plain);
}

#[test]
fn keys_that_only_rise_read_no_block_and_keep_under_a_byte_for_each_frozen_row() {
    let (disk, select) = (Disk::default(), "SELECT a, COUNT(*) FROM s0 GROUP BY a");
    let mut cell = Cell::new(Program::new(draw::view(select)));
    cell.use_shelf(Arc::new(disk.clone()));
    let (program, rng) = (cell.program().clone(), &mut StdRng::seed_from_u64(0));
    let (stream, mut version) = (&program.view().aliases[0].stream, 0);
    let mut sizes = Vec::new();
    for first in (0..10).map(|round| round * TASKS) {
        let records = Vec::from_iter((first..first + TASKS).map(|key| {
            let mut record = draw::record(rng, stream, 2);
            record[0] = Value::Int(key);
            record
        }));
        let reads = disk.reads.load(Relaxed);
        cell.insert(&program.project(0, &[draw::batch(stream, &records)]));
        assert_eq!(disk.reads.load(Relaxed), reads);
        cell.begin_freezing(1.0);
        cell.freeze(usize::MAX);
        for _ in 0..50 {
            version += 1;
            cell.seal(version);
            cell.retain(version, &[]);
        }
        sizes.push((cell.hot_bytes(), cell.frozen_size().rows));
    }
    let (bytes, rows) = (sizes[9].0 - sizes[1].0, sizes[9].1 - sizes[1].1);
    assert!(bytes < rows, "{sizes:?}");
}

#[test]
fn a_steady_feed_freezes_a_few_rows_at_each_version_and_stays_within_its_allowance() {
    const TASKS_A_VERSION: i64 = 20;
    let mut cell = Cell::new(Program::new(draw::view(SELECT)));
    let (mut freezer, mut most_frozen) = (skewproof_join::Freezer::default(), 0);
    let allowance = skewproof_join::Allowance {
        bytes: 8 << 20,
        shelf: Arc::new(MemoryShelf),
    };
    for version in 0..5000 {
        let first = version as i64 * TASKS_A_VERSION;
        (0..4).for_each(|alias| cell.insert(&inputs(&cell, alias, first..first + TASKS_A_VERSION)));
        let before = cell.frozen_size().rows;
        freezer.end_task(&mut cell, Some(allowance.clone()));
        most_frozen = most_frozen.max(cell.frozen_size().rows.saturating_sub(before));
        assert!(cell.hot_bytes() < allowance.bytes);
        cell.seal(version);
        cell.retain(version, &[]);
    }
    assert!(
        cell.frozen_size().rows > 150_000,
        "{:?}",
        cell.frozen_size()
    );
    assert!(
        most_frozen < 2500,
        "{most_frozen} rows froze at one version"
    );
}

#[test]
fn an_event_of_a_key_with_many_frozen_rows_thaws_only_a_few_at_a_time() {
    // The first is a star, and the second is searched.
    for keys in ["u.b", "u.b, j.c"] {
        check_event_of_a_large_key(&format!(
            "SELECT {keys}, COUNT(*), MAX(u.c) FROM s0 u, s1 j WHERE u.a = j.a GROUP BY {keys}"
        ));
    }
}

#[test]
fn so_does_one_in_a_search_of_three_sources() {
    check_event_of_a_large_key(
        "SELECT u.b, j.c, m.c AS mc, COUNT(*), MAX(u.c) FROM s0 u, s1 j, s2 m \
         WHERE u.a = j.a AND u.a = m.a GROUP BY u.b, j.c, m.c",
    );
}

/// Records of one key. If they have times, those are a second apart.
fn of_one_key(cell: &Cell, alias: usize, rows: i64) -> skewproof_join::Inputs {
    let (program, rng) = (cell.program(), &mut StdRng::seed_from_u64(0));
    let stream = &program.view().aliases[alias].stream;
    let records = Vec::from_iter((0..rows).map(|row| {
        let mut record = draw::record(rng, stream, 2);
        record[..3].clone_from_slice(&[0, row, row].map(Value::Int));
        record[7..].fill(Value::Int(row));
        record
    }));
    program.project(alias, &[draw::batch(stream, &records)])
}

fn freeze_everything(cell: &mut Cell) {
    cell.use_shelf(Arc::new(MemoryShelf));
    cell.begin_freezing(1.0);
    cell.freeze(usize::MAX);
    for version in 0..80 {
        cell.seal(version);
        cell.retain(version, &[]);
    }
}

fn check_event_of_a_large_key(select: &str) {
    let limit = skewproof_join::ThawLimit {
        step_bytes: 1 << 20,
        hot_bytes: 0,
    };
    let [limited, plain] = [Some(limit), None].map(|limit| {
        let mut cell = Cell::new(Program::new(draw::view(select)));
        cell.insert(&of_one_key(&cell, 0, 2 * TASKS));
        for alias in 1..cell.program().view().aliases.len() {
            cell.insert(&of_one_key(&cell, alias, 1));
        }
        freeze_everything(&mut cell);
        cell.limit_thawing(limit);
        cell.insert(&of_one_key(&cell, 1, 1));
        (
            cell.state_bytes(),
            answer(&mut cell, 80),
            cell.at(79).map(read_all),
        )
    });
    assert!(limited.0 * 4 < plain.0, "{} of {}", limited.0, plain.0);
    assert!(limited.1 == plain.1 && limited.2 == plain.2);
}

/// A known issue. See journal/bug-hot-key-thawed-all.md.
#[test]
#[should_panic(expected = "all partners have thawed")]
fn so_does_one_that_leaves_a_range() {
    let view = draw::timed_view(
        "SELECT u.b, COUNT(*), MAX(j.c) FROM s0 u, s1 j \
         WHERE u.a = j.a AND to_timestamp(j.ts) > now() - INTERVAL '10 s' GROUP BY u.b",
    );
    let limit = skewproof_join::ThawLimit {
        step_bytes: 1 << 20,
        hot_bytes: 0,
    };
    let [limited, plain] = [Some(limit), None].map(|limit| {
        let mut cell = Cell::new(Program::new(Arc::clone(&view)));
        cell.insert(&of_one_key(&cell, 0, 2 * TASKS));
        cell.insert(&of_one_key(&cell, 1, 2));
        freeze_everything(&mut cell);
        cell.limit_thawing(limit);
        cell.expire(10_500_000);
        (cell.state_bytes(), answer(&mut cell, 80))
    });
    assert!(limited.1 == plain.1);
    assert!(limited.0 * 4 < plain.0, "all partners have thawed");
}

#[test]
fn changes_that_follow_a_debt_still_meet_the_other_sources_frozen_rows() {
    let select = "SELECT u.b, j.c, m.c AS mc, COUNT(*) FROM s0 u, s1 j, s2 m \
                  WHERE u.a = j.a AND u.a = m.a GROUP BY u.b, j.c, m.c";
    let of_many_keys = |cell: &Cell, alias: usize, other: i64| {
        let stream = &cell.program().view().aliases[alias].stream;
        let records = Vec::from_iter((0..1000).map(|key| {
            let mut record = draw::record(&mut StdRng::seed_from_u64(0), stream, 2);
            record[..3].clone_from_slice(&[key, other, other].map(Value::Int));
            record
        }));
        (cell.program()).project(alias, &[draw::batch(stream, &records)])
    };
    let [limited, plain] = [Some(0), None].map(|step| {
        let mut cell = Cell::new(Program::new(draw::view(select)));
        for (alias, other) in [(0, 0), (0, 1), (0, 2), (2, 0)] {
            cell.insert(&of_many_keys(&cell, alias, other));
        }
        freeze_everything(&mut cell);
        let hot_bytes = usize::MAX;
        cell.limit_thawing(step.map(|step_bytes| skewproof_join::ThawLimit {
            step_bytes,
            hot_bytes,
        }));
        // With a limit, these are hot while the last source's rows stay frozen.
        cell.insert(&of_many_keys(&cell, 0, 3));
        cell.insert(&of_many_keys(&cell, 1, 0));
        answer(&mut cell, 80)
    });
    assert!(limited == plain);
}
