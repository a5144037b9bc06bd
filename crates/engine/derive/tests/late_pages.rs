//! Pages that run out of time still bring every change, once.

use std::sync::Arc;

use arrow::array::{Int32Array, RecordBatch};
use skewproof_derive::{Derivation, Request, Side, Slices, Surveys};
use skewproof_join::{Cell, Program};
use skewproof_query::{Catalog, OnError};
use skewproof_sql::Define;

#[test]
fn late_pages_are_shorter_and_bring_the_same_rows() {
    let mut catalog = Catalog::default();
    let schema = "CREATE STREAM s (k INT);
        CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) AS n FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW most AS SELECT k, n FROM counts WHERE k >= 500";
    catalog.apply_all(schema).unwrap();
    let [source, dependent] = ["counts", "most"].map(|it| catalog.view(it).unwrap().clone());
    let (dependent, mut cell) = (
        Program::new(dependent),
        Cell::new(Program::new(source.clone())),
    );
    for (version, keys) in [(1, 0..2000), (2, 0..3000)] {
        let keys = Arc::new(Int32Array::from_iter_values(keys));
        let batch = RecordBatch::try_new(catalog.stream("s").unwrap().schema(), vec![keys]);
        cell.insert(&cell.program().project(0, &[batch.unwrap()]));
        cell.seal(version);
    }
    let derivation = Derivation::new(&source, dependent.clone());
    let side = |version| {
        Some(Side {
            version,
            has_failed_records: true,
        })
    };
    let read = |surveys: &mut Surveys, is_late: bool| {
        let (mut pages, mut rows, mut next) = (0, 0, Some(0));
        while let Some(first_id) = next {
            let request = Request {
                old: side(1),
                new: side(2),
                wants_whole: true,
                slices: Slices {
                    count: 1,
                    chosen: vec![0],
                },
                on_error: OnError::Fail,
                first_id,
            };
            let page = derivation.read_page((&cell, (0, 0)), None, &request, surveys, &|| is_late);
            let page = page.unwrap().answer(&derivation, || false).unwrap();
            for (alias, encoded) in &page.inputs {
                rows += dependent.decode(*alias, encoded).unwrap().len();
            }
            (pages, next) = (pages + 1, page.next_id);
        }
        (pages, rows)
    };
    // 1,500 rows are replaced, and 1,000 are new.
    assert_eq!(read(&mut Surveys::default(), false), (1, 4000));
    let surveys = &mut Surveys::default();
    assert_eq!(read(surveys, true), (12, 4000));
    assert_eq!(read(surveys, false), (1, 4000));
    let surveys = &mut Surveys::default();
    read(surveys, false);
    assert_eq!(read(surveys, true), (10, 4000));
}
