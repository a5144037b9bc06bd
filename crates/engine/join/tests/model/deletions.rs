//! A table's forgotten deletions leave over many versions, and nothing else shows that.

use std::sync::Arc;

use rand::prelude::*;
use skewproof_join::{Cell, Inputs, MemoryShelf, Program};
use skewproof_query::{Catalog, Value};
use skewproof_sql::Define;

use crate::{draw, read_all};

const RECORDS: usize = 20_000;

fn program() -> Arc<Program> {
    let sql = "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT) WITH (version_column = 'v')";
    let defined = Catalog::default().apply(sql).expect("it is valid");
    Program::new(defined.view.expect("a table has a view"))
}

/// Mostly deletions. Their versions are in no order, so it matters whether a key's last one is remembered.
fn records(program: &Program, era: i64, rng: &mut StdRng) -> Inputs {
    let records = Vec::from_iter((0..RECORDS).map(|_| {
        let [key, version] = [200_000, 100].map(|end| Value::Int(rng.random_range(0..end)));
        vec![key, version, Value::Boolean(rng.random_bool(0.9))]
    }));
    let batch = draw::batch(&program.view().aliases[0].stream, &records);
    let table = program.view().table().expect("it is a table's view");
    program.project(0, &[table.stamp(&batch, 0, era).expect("its own records")])
}

/// A cell that has been given all its history has no row of a forgotten deletion.
pub fn forget_at_once(cell: &mut Cell, era: i64) {
    cell.begin_history();
    cell.begin_era(era);
    cell.end_history();
}

#[test]
fn records_and_snapshots_that_meet_a_forgotten_deletion_take_no_notice_of_it() {
    let (program, rng) = (program(), &mut StdRng::seed_from_u64(0));
    let [mut eager, mut hot, mut cold] = [(); 3].map(|()| Cell::new(Arc::clone(&program)));
    cold.use_shelf(Arc::new(MemoryShelf));
    hot.end_history();
    cold.end_history();
    for era in 1..10 {
        let (inputs, first) = (records(&program, era, rng), 1000 * era as u64);
        forget_at_once(&mut eager, era);
        eager.insert(&inputs);
        eager.seal(first);
        let expected = eager.at(first).map(read_all);

        for cell in [&mut hot, &mut cold] {
            cell.begin_era(era);
            let mut moved = Cell::new(Arc::clone(&program));
            moved.insert(&inputs);
            (cell.snapshot().iter()).for_each(|page| moved.insert(&page.inputs()));
            forget_at_once(&mut moved, era);
            moved.seal(first);
            assert!(moved.at(first).map(read_all) == expected);

            cell.insert(&inputs);
            cell.begin_freezing(1.0);
            cell.freeze(usize::MAX);
            for version in first..=first + 200 {
                cell.begin_era(era);
                cell.seal(version);
                cell.retain(version, &[]);
            }
            assert!(cell.at(first + 200).map(read_all) == expected);
        }
    }
}

#[test]
fn a_version_empties_few_rows_but_none_outlasts_the_next_era() {
    let (program, rng) = (program(), &mut StdRng::seed_from_u64(0));
    let mut cell = Cell::new(Arc::clone(&program));
    cell.end_history();
    cell.insert(&records(&program, 1, rng));
    let [all, first_version, next_era] = [5, 6, 7].map(|era| {
        cell.begin_era(era);
        cell.seal(era as u64);
        read_all(cell.at(era as u64).unwrap()).entries.len()
    });
    assert!((1..=RECORDS / 50).contains(&(all - first_version)));
    assert!(next_era < RECORDS / 8);
}
