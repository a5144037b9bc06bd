//! Pins the bytes of segments, and of the references to them that checkpoints hold.
//!
//! A released encoding must stay readable. So its file in `tests/segments` is never made again: a new
//! encoding gets another, from `NEW_SEGMENTS=tests/segments/N.bin cargo test --test model saved_segments`.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use skewproof_join::{Attaching, Cell, MemoryShelf, Program, SegmentFile, Shelf};
use skewproof_query::{Row, Value};

use crate::{draw, read_all};

const SAVED: [&[u8]; 1] = [include_bytes!("../segments/2.bin")];
/// Between them: a star, a side factor, boxed keys and extremes, sums, terms, and lists of panes.
const SELECTS: [&str; 2] = [
    "SELECT x.t, x.c, COUNT(*), SUM(y.d), MAX(y.d), MIN(y.t) FROM s0 x, s1 y, s2 z \
     WHERE x.a = y.a AND x.b = y.b AND x.c = z.c GROUP BY 1, 2",
    "SELECT x.a, MAX(y.t), MIN(y.d), SUM(y.c) FROM s0 x, s1 y WHERE x.a = y.a AND x.b = y.b \
     AND to_timestamp(y.ts) >= now() - INTERVAL '1 s' GROUP BY 1",
];

/// A cell's files, and for each page its name, its file and its reference.
type SavedCell = (Vec<Vec<u8>>, Vec<((usize, u32), usize, Vec<u8>)>);
type File = (Arc<dyn SegmentFile>, Vec<u8>);

#[derive(Default)]
struct Recorder(Mutex<Vec<File>>);

impl Shelf for Recorder {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        let file = MemoryShelf.put(bytes.clone());
        (self.0.lock().expect("no test has failed")).push((Arc::clone(&file), bytes));
        file
    }
}

fn record(number: i64) -> Row {
    let (task, mut record) = (number % 300, vec![Value::Null; 8]);
    let integers = [(task / 40) << 40, task % 40, task % 7, number / 200];
    [record[0], record[1], record[2], record[7]] = integers.map(Value::Int);
    record[3] = format!("a longer text, {}", number % 11).as_str().into();
    if number % 9 > 0 {
        record[4] = Value::Double((number * 37 % 1000) as f64 / 100.0);
    }
    record
}

fn insert(cell: &mut Cell, numbers: Range<i64>, is_wanted: impl Fn(usize) -> bool) {
    let (program, records) = (
        Arc::clone(cell.program()),
        Vec::from_iter(numbers.map(record)),
    );
    for (alias, it) in program
        .view()
        .aliases
        .iter()
        .enumerate()
        .filter(|it| is_wanted(it.0))
    {
        cell.insert(&program.project(alias, &[draw::batch(&it.stream, &records)]));
    }
}

fn filled(select: &str) -> Cell {
    let mut cell = Cell::new(Program::new(draw::timed_view(select)));
    insert(&mut cell, 0..500, |_| true);
    cell
}

fn save(select: &str) -> SavedCell {
    let (mut cell, shelf) = (filled(select), Arc::new(Recorder::default()));
    cell.use_shelf(shelf.clone());
    cell.begin_freezing(1.0);
    cell.freeze(usize::MAX);
    cell.seal(1);
    let results = cell.snapshot_results().expect("it has segments");
    let files = shelf.0.lock().expect("no test has failed");
    let pages = cell
        .snapshot()
        .into_iter()
        .chain(results)
        .filter_map(|page| {
            let (file, reference) = page.frozen()?;
            let place = files.iter().position(|it| Arc::ptr_eq(&it.0, &file))?;
            Some(((page.alias(), page.number()), place, reference))
        });
    (
        files.iter().map(|it| it.1.clone()).collect(),
        pages.collect(),
    )
}

#[test]
fn segments_of_every_encoding_are_read_searched_thawed_and_expired() {
    if let Ok(path) = std::env::var("NEW_SEGMENTS") {
        std::fs::write(path, postcard::to_stdvec(&SELECTS.map(save)).unwrap()).unwrap();
    }
    let saved = SAVED.map(|bytes| postcard::from_bytes::<[SavedCell; 2]>(bytes).unwrap());
    for ((files, pages), select) in saved.into_iter().flat_map(|it| it.into_iter().zip(SELECTS)) {
        let hot = filled(select);
        let program = Arc::clone(hot.program());
        let mut attaching = Attaching::new(Cell::new(program.clone()), Arc::new(MemoryShelf), 0);
        for (name, file, reference) in pages {
            (attaching.add_frozen(name, MemoryShelf.put(files[file].clone()), &reference)).unwrap();
        }
        let mut cells = [attaching.finish().unwrap(), hot];
        insert(&mut cells[0], 0..500, |alias| !program.is_attached(alias));
        for (version, late, seconds) in [
            (1, 0..0, 0),
            (2, 550..560, 0),
            (3, 0..0, 2),
            (4, 600..900, 2),
        ] {
            let [read, expected] = cells.each_mut().map(|cell| {
                cell.expire(seconds * 1_000_000);
                insert(cell, late.clone(), |_| true);
                cell.seal(version);
                read_all(cell.at(version).unwrap())
            });
            assert!(!read.entries.is_empty());
            assert_eq!(read, expected);
        }
    }
}
