//! Weights beyond 64 bits, and the memory of extremes that keep changing.

use std::sync::Arc;

use skewproof_aggregate::{Count, State};
use skewproof_join::{Cell, Inputs, Netting, Program, Weight};
use skewproof_query::{Catalog, Value};
use skewproof_sql::Define;

use crate::draw;
use crate::signed_edges::only_entry;

/// A cell of a view with a continuous range of 100 s, whose only alias is signed.
fn ranged_cell() -> Cell {
    let mut view = draw::timed_view(
        "SELECT MAX(b), SUM(b) FROM s0 WHERE to_timestamp(ts) > now() - INTERVAL '100 seconds'",
    );
    Arc::make_mut(&mut Arc::make_mut(&mut view).aliases[0].stream).is_signed = true;
    Cell::new(Program::new(view))
}

/// A record with `b = 7` for each of these seconds, as it comes off the wire.
fn sevens(cell: &Cell, seconds: impl Iterator<Item = i64>, weight: Weight) -> Inputs {
    let records = Vec::from_iter(seconds.map(|second| {
        let mut record = vec![Value::Null; 8];
        (record[1], record[7]) = (Value::Int(7), Value::Int(second));
        record
    }));
    let (program, mut bytes) = (cell.program(), Vec::new());
    let batch = draw::batch(&program.view().aliases[0].stream, &records);
    let inputs = program.project_signed(0, &batch, &vec![weight; records.len()]);
    inputs.encode(&Vec::from_iter(0..inputs.len() as u32), &mut bytes);
    program.decode(0, &bytes).expect("they were just encoded")
}

fn assert_has_sevens(cell: &mut Cell, version: u64, count: Count) {
    cell.seal(version);
    let partial = only_entry(cell, version).expect("an entry");
    assert_eq!(partial.count, count);
    let [State::Max(most), State::Sum { total, values }] = &partial.states[..] else {
        panic!("{partial:?}");
    };
    assert_eq!((most, *values), (&Value::Int(7), count));
    if count < Count::MAX {
        assert_eq!(total.to_double(), 7.0 * count as f64);
    }
}

#[test]
fn weights_of_any_size_add_up_expire_and_move() {
    for seconds in [20, 90] {
        for copies in [1 << 62, 1 << 63, 1 << 100, 1 << 126] {
            let (mut cell, weight) = (ranged_cell(), Weight::of_copies(copies));
            let twice = (0..2 * seconds).map(|it| it / 2);
            cell.insert(&sevens(&cell, twice, weight));
            let all = copies.saturating_mul(2 * seconds as Count);
            assert_has_sevens(&mut cell, 1, all);

            let mut netting = Netting::new(cell.program().clone());
            (cell.snapshot().iter()).for_each(|page| netting.add(&page.inputs()));
            netting.subtract(&sevens(&cell, 0..seconds, weight));
            let mut moved = Cell::new(cell.program().clone());
            netting.rest().for_each(|inputs| moved.insert(&inputs));
            assert_has_sevens(&mut moved, 1, copies.saturating_mul(seconds as Count));

            cell.expire((98 + seconds) * 1_000_000);
            assert_has_sevens(&mut cell, 2, 2 * copies);
            cell.insert(&sevens(&cell, seconds - 1..seconds, -weight));
            assert_has_sevens(&mut cell, 3, copies);
        }
    }
}

#[test]
fn memory_is_flat_while_an_extreme_of_any_boxed_kind_keeps_changing() {
    type Rising = fn(i64) -> String;
    let kinds: [(&str, &str, Rising); 7] = [
        ("TEXT", "MAX(x.v)", |n| format!("{n:026}")),
        ("CHAR(26)", "MAX(x.v)", |n| format!("{n:026}")),
        ("DECIMAL(38,18)", "MAX(x.v)", |n| format!("{}.5", n + 10)),
        ("NUMERIC", "MAX(x.v)", |n| format!("{n}.5")),
        ("BIGINT", "MAX(x.v)", |n| (i64::MIN + n).to_string()),
        ("TEXT", "SUM(x.v::int)", |n| format!("x{}", 999_999 - n)),
        ("TEXT", "MAX(x.v::int)", |n| format!("x{}", 999_999 - n)),
    ];
    for (ty, call, rising) in kinds {
        let mut catalog = Catalog::default();
        let script = format!(
            "CREATE STREAM x (k INT, v {ty}); CREATE STREAM y (k INT, w INT);
             CREATE MATERIALIZED VIEW v AS SELECT k, {call} FROM x JOIN y USING (k) GROUP BY k"
        );
        catalog.apply_all(&script).expect(&script);
        let program = Program::new(catalog.view("v").expect("defined").clone());
        let (stream, mut cell) = (
            &program.view().aliases[0].stream,
            Cell::new(program.clone()),
        );
        let sizes = Vec::from_iter((0..400).map(|version| {
            let records = Vec::from_iter((0..50).map(|key| {
                let value = Value::parse(&rising(50 * version + key), stream.columns[1].ty);
                vec![Value::Int(key), value.expect("a value of the type")]
            }));
            cell.insert(&program.project(0, &[draw::batch(stream, &records)]));
            cell.seal(version as u64);
            cell.retain(version as u64, &[]);
            cell.state_bytes()
        }));
        let [early, late] = [&sizes[..100], &sizes[300..]].map(|it| it.iter().max().copied());
        assert!(
            late <= early.map(|it| it * 11 / 10),
            "{call} of {ty}: {early:?}, {late:?}"
        );
    }
}
