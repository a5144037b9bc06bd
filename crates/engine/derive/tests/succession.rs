//! A dependent follows its source from a cell to the shadow that takes over from it, and while its rows freeze.

#![allow(clippy::unwrap_used, reason = "the helpers are test code")]

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rand::prelude::*;
use skewproof_derive::{Derivation, Request, Side, Slices, Surveys};
use skewproof_join::{Cell, MemoryShelf, Program};
use skewproof_query::{Catalog, OnError, Value};
use skewproof_sql::Define;

const SECOND: i64 = 1_000_000;
/// The records of the first 100 seconds leave then.
const STEP: i64 = 200;

/// Readings, with a side for their jobs and another for their machines.
fn catalog(ranged: &[&str], dependent: &str) -> Catalog {
    let recent = |alias| {
        format!(
            " AND to_timestamp({alias}.t) >= date_bin('100 s', now(), TIMESTAMP '1970-01-01') - INTERVAL '100 s'"
        )
    };
    let ranges = String::from_iter(ranged.iter().map(recent));
    let streams = ["u", "j", "m"]
        .map(|it| format!("CREATE STREAM {it} (job TEXT, machine BIGINT, t BIGINT);"));
    let mut catalog = Catalog::default();
    let script = format!(
        "{} CREATE MATERIALIZED VIEW source AS
            SELECT u.job, u.machine, count(*) AS n, max(u.t) AS used, max(m.job) AS name
            FROM u, j, m WHERE u.job = j.job AND u.machine = m.machine {ranges} GROUP BY 1, 2;
        CREATE MATERIALIZED VIEW dependent AS {dependent}",
        streams.concat()
    );
    catalog.apply_all(&script).unwrap();
    catalog
}

/// Gives each cell the same few records of that second.
fn insert(cells: &mut [&mut Cell], rng: &mut StdRng, second: i64, readings: usize) {
    let program = cells[0].program().clone();
    for (alias, rows) in [readings, readings / 12, readings / 12]
        .into_iter()
        .enumerate()
    {
        let jobs = (0..rows).map(|_| format!("job {}", rng.random_range(0..40)));
        let columns: [ArrayRef; 3] = [
            Arc::new(StringArray::from_iter_values(Vec::from_iter(jobs))),
            Arc::new(Int64Array::from_iter_values(
                (0..rows).map(|_| rng.random_range(0..40)),
            )),
            Arc::new(Int64Array::from_value(second, rows)),
        ];
        let schema = program.view().aliases[alias].stream.schema();
        let inputs = program.project(
            alias,
            &[RecordBatch::try_new(schema, columns.into()).unwrap()],
        );
        cells.iter_mut().for_each(|cell| cell.insert(&inputs));
    }
}

fn freeze(cell: &mut Cell, rng: &mut StdRng) {
    cell.begin_freezing(rng.random());
    cell.freeze(usize::MAX);
}

/// A cell whose version 5 was sealed by a shadow.
fn source(catalog: &Catalog, rng: &mut StdRng) -> Cell {
    let mut cell = Cell::new(Program::new(catalog.view("source").unwrap().clone()));
    cell.use_shelf(Arc::new(MemoryShelf));
    for (version, second) in [(1, 10), (2, 50), (3, 150)] {
        cell.expire(second * SECOND);
        insert(&mut [&mut cell], rng, second, 400);
        freeze(&mut cell, rng);
        cell.seal(version);
    }
    let mut shadow = cell.blueprint().unwrap().build().unwrap();
    shadow.expire(STEP * SECOND);
    insert(&mut [&mut cell, &mut shadow], rng, 160, 100);
    for cell in [&mut cell, &mut shadow] {
        freeze(cell, rng);
        cell.seal(4);
    }
    cell.give_way_to(shadow, 5);
    insert(&mut [&mut cell], rng, STEP, 60);
    cell.seal(5);
    insert(&mut [&mut cell], rng, STEP, 60);
    freeze(&mut cell, rng);
    cell.seal(6);
    cell
}

/// The dependent's entries, once it has had a snapshot of the first version and the changes to each other.
fn follow(catalog: &Catalog, source: &Cell, versions: &[u64], is_late: bool) -> Vec<String> {
    follow_counting(catalog, source, versions, is_late).0
}

/// The same, and how many entries were compared for the changes.
fn follow_counting(
    catalog: &Catalog,
    source: &Cell,
    versions: &[u64],
    is_late: bool,
) -> (Vec<String>, usize) {
    let mut compared = 0;
    let program = Program::new(catalog.view("dependent").unwrap().clone());
    let derivation = Derivation::new(source.program().view(), program.clone());
    let (mut cell, mut surveys, mut old) = (Cell::new(program), Surveys::default(), None);
    for &version in versions {
        let has_failed_records = true;
        let (new, mut next) = (
            Some(Side {
                version,
                has_failed_records,
            }),
            Some(0),
        );
        while let Some(first_id) = next {
            let request = Request {
                old,
                new,
                wants_whole: true,
                slices: Slices {
                    count: 1,
                    chosen: vec![0],
                },
                on_error: OnError::Fail,
                first_id,
            };
            let page =
                derivation.read_page((source, (0, 0)), None, &request, &mut surveys, &|| is_late);
            let page = page.unwrap();
            compared += page.compared * usize::from(old.is_some());
            let page = page.answer(&derivation, || is_late).unwrap();
            for (alias, encoded) in &page.inputs {
                cell.insert_encoded(*alias, &[encoded]).unwrap();
            }
            next = page.next_id;
        }
        old = new;
    }
    cell.seal(1);
    let mut entries = Vec::<(Vec<Value>, String)>::new();
    cell.at(1).unwrap().scan(&[], |entry| {
        entries.push((entry.key(), format!("{:?}", entry.partial())));
        ControlFlow::Continue(())
    });
    entries.sort();
    (
        Vec::from_iter(entries.iter().map(|it| format!("{it:?}"))),
        compared,
    )
}

const DEPENDENTS: [&str; 3] = [
    "SELECT job, machine, sum(n), max(used) AS used, max(name), count(*) FROM source GROUP BY 1, 2",
    "SELECT job, machine, used, count(*) FROM source WHERE machine < 30 GROUP BY 1, 2, 3",
    "SELECT job, machine, regexp_replace(name, 'j(.)', '\\1') AS name, count(*) FROM source GROUP BY 1, 2, 3",
];

#[test]
fn rows_that_have_only_frozen_cost_a_dependent_nothing() {
    let (catalog, rng) = (catalog(&[], DEPENDENTS[0]), &mut StdRng::seed_from_u64(0));
    let mut cell = Cell::new(Program::new(catalog.view("source").unwrap().clone()));
    cell.use_shelf(Arc::new(MemoryShelf));
    insert(&mut [&mut cell], rng, 10, 2000);
    cell.seal(1);
    cell.begin_freezing(1.0);
    cell.freeze(usize::MAX);
    cell.seal(2);
    assert!(cell.at(2).unwrap().moved_ids(cell.at(1).unwrap()).count() > 500);
    let expected = follow(&catalog, &cell, &[2], false);
    assert_eq!(
        follow_counting(&catalog, &cell, &[1, 2], false),
        (expected, 0)
    );
}

#[test]
fn the_changes_are_exact_however_rows_freeze_change_and_thaw_between_two_versions() {
    for seed in 0..90 {
        let ranged = [&[][..], &["u"], &["u", "j"]][seed / 3 % 3];
        let catalog = catalog(ranged, DEPENDENTS[seed % 3]);
        let rng = &mut StdRng::seed_from_u64(seed as u64);
        let mut cell = Cell::new(Program::new(catalog.view("source").unwrap().clone()));
        cell.use_shelf(Arc::new(MemoryShelf));
        insert(&mut [&mut cell], rng, 0, 400);
        for version in 1..=12 {
            let second = version as i64 * 20;
            cell.expire(second * SECOND);
            // Under a dozen readings change no side.
            let readings = *[0, 11, 11, 40].choose(rng).unwrap();
            insert(&mut [&mut cell], rng, second, readings);
            cell.begin_freezing(rng.random());
            cell.freeze(rng.random_range(0..3000));
            cell.seal(version);
        }
        let versions = Vec::from_iter((1..=9).filter(|it| *it == 9 || rng.random_bool(0.6)));
        let expected = follow(&catalog, &cell, &[9], false);
        assert_eq!(
            follow(&catalog, &cell, &versions, seed % 2 == 0),
            expected,
            "seed {seed}"
        );
    }
}

#[test]
fn the_changes_from_a_cell_to_its_shadow_lead_to_the_shadows_rows() {
    for ranged in [&["u"][..], &["u", "j"], &["u", "j", "m"]] {
        for (catalog, seed) in (DEPENDENTS.iter().map(|it| catalog(ranged, it))).zip(0..) {
            for seed in 4 * seed..4 * seed + 4 {
                let source = source(&catalog, &mut StdRng::seed_from_u64(seed));
                for versions in [[4, 5], [3, 6]] {
                    let expected = follow(&catalog, &source, &versions[1..], false);
                    assert_ne!(follow(&catalog, &source, &versions[..1], false), expected);
                    let followed = follow(&catalog, &source, &versions, seed % 2 == 0);
                    assert_eq!(followed, expected, "{ranged:?}, seed {seed}");
                }
            }
        }
    }
}
