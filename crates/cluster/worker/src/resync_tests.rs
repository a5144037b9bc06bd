//! A cell that is far larger than its allowance is resynced with a source that has changed a little.

use std::ops::Range;

use arrow::array::{Int64Array, RecordBatch};
use skewproof_control::DerivedRows;
use skewproof_join::{Allowance, Freezer, Inputs, MemoryShelf};
use skewproof_query::Catalog;
use skewproof_sql::Define;

use super::*;

const SCRIPT: &str = "CREATE STREAM s (k BIGINT); CREATE MATERIALIZED VIEW source AS SELECT k FROM s; \
    CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM source GROUP BY k";
const KEYS: i64 = 1_000_000;
const KEYS_A_LOAD: i64 = 10_000;

fn batches(program: &Program, keys: Range<i64>) -> impl Iterator<Item = Inputs> {
    keys.step_by(KEYS_A_LOAD as usize).map(|first| {
        let keys = Arc::new(Int64Array::from_iter_values(first..first + KEYS_A_LOAD));
        let batch = RecordBatch::try_new(program.view().aliases[0].stream.schema(), vec![keys]);
        program.project_signed(0, &batch.unwrap(), &[1_i64; KEYS_A_LOAD as usize])
    })
}

#[test]
fn a_resync_of_frozen_rows_is_exact_and_holds_few_of_them_at_once() {
    let mut catalog = Catalog::default();
    catalog.apply_all(SCRIPT).unwrap();
    let program = Program::new(catalog.view("v").unwrap().clone());
    let (mut cell, mut freezer) = (Cell::new(program.clone()), Freezer::default());
    let allowance = Allowance {
        bytes: 4 << 20,
        shelf: Arc::new(MemoryShelf),
    };
    let mut freeze = |cell: &mut Cell| freezer.end_task(cell, Some(allowance.clone()));
    for inputs in batches(&program, 0..KEYS) {
        cell.insert(&inputs);
        freeze(&mut cell);
    }
    assert!(cell.frozen_size().rows > 0);

    let grid = Grid {
        id: 1,
        plan_id: 1,
        plan: Arc::default(),
        cells: Vec::new(),
        twins: BTreeMap::new(),
        born: 0,
        from: Version::MAX,
        until: Version::MAX,
        has_baseline: false,
        derived: DerivedRows::Resynced,
    };
    let (mut resync, now) = (
        Resync::new(program.clone(), &grid),
        KEYS_A_LOAD..KEYS + KEYS_A_LOAD,
    );
    resync.before_version(&mut cell, 1);
    for (number, inputs) in (0..).zip(batches(&program, now.clone())) {
        let mut rows = Vec::new();
        inputs.encode(&Vec::from_iter(0..inputs.len() as u32), &mut rows);
        let load = Load {
            cell: 1,
            repartition: Some(1),
            source: 0,
            number,
            attempt: None,
            pieces: vec![(0, rows.into())],
        };
        while let (Loading::Refused, _) = resync.load(&load).unwrap() {
            insert_netted(&mut cell, resync.early_part(1).unwrap(), &mut freeze);
        }
        assert!(resync.bytes() < 2 * LEAST_BOUND_BYTES, "{}", resync.bytes());
    }
    insert_netted(&mut cell, resync.finish(), &mut freeze);

    let mut wrong = Netting::new(program.clone());
    batches(&program, now).for_each(|it| wrong.add(&it));
    (cell.snapshot().iter()).for_each(|page| wrong.subtract(&page.inputs()));
    assert_eq!(wrong.rest().map(|it| it.len()).sum::<usize>(), 0);
}
