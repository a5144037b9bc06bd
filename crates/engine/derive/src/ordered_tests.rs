//! A partition's changes add up to its windows, and cost little however long it is.

use std::collections::BTreeMap;

use skewproof_aggregate::Partial;
use skewproof_join::{Program, Weight};
use skewproof_query::{Catalog, OnError, Row, Value};
use skewproof_sql::Define;

use super::OrderedGroup;
use crate::{Changes, Derivation};

fn derivation(calls: &str) -> Derivation {
    let mut catalog = Catalog::default();
    let schema = format!(
        "CREATE STREAM s (at BIGINT, x BIGINT);
        CREATE MATERIALIZED VIEW v AS SELECT at, x, {calls} FROM s WINDOW w AS (ORDER BY at)"
    );
    catalog.apply_all(&schema).expect("it is valid");
    let [source, dependent] = ["v#1", "v"].map(|it| catalog.view(it).expect("it is defined"));
    Derivation::new(source, Program::new(dependent.clone()))
}

/// A partition, and the sum of its changes.
#[derive(Default)]
struct Followed {
    group: OrderedGroup,
    rows: BTreeMap<Row, Weight>,
}

/// A time, a value and a cell.
type Name = (i64, i64, usize);

impl Followed {
    fn apply(&mut self, derivation: &Derivation, updates: impl IntoIterator<Item = (Name, u32)>) {
        let source = &derivation.source;
        for ((at, x, cell), copies) in updates {
            let packed = source.aliases[0].bindings[0]
                .1
                .eval(&[at, x].map(Value::Int));
            let partial = Partial {
                count: copies.into(),
                ..Partial::empty(source)
            };
            self.group
                .replace(cell, packed.expect("it cannot fail"), Some(partial));
        }
        let mut changes = Changes::new(derivation);
        self.group.settle(&[], OnError::Fail, Some(&mut changes));
        for (row, weight) in changes.rows() {
            let held = self.rows.entry(row).or_insert(Weight::ZERO);
            *held = weight - -*held;
        }
        self.rows.retain(|_, weight| *weight != Weight::ZERO);
    }
}

#[test]
fn changes_anywhere_add_up_to_what_is_computed_at_once() {
    for calls in [
        "lag(x, 2) OVER w, lead(x, 70) OVER w",
        "sum(x) OVER w, rank() OVER w, dense_rank() OVER w, row_number() OVER w",
        "max(x) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 9 PRECEDING), lead(x) OVER w",
        "sum(x) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND 40 PRECEDING)",
        "sum(x) OVER (w GROUPS BETWEEN UNBOUNDED PRECEDING AND 2 FOLLOWING), lag(x, 99) OVER w",
        "sum(x) OVER (w RANGE BETWEEN 30 PRECEDING AND 5 FOLLOWING)",
        "first_value(x) OVER w, count(*) OVER w",
    ] {
        let (derivation, mut state) = (derivation(calls), 1_u64);
        let mut draw = |below: i64| {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            (state >> 33).cast_signed() % below
        };
        let (mut followed, mut held) = (Followed::default(), BTreeMap::new());
        for step in 0..60 {
            let (count, first) = ([300, 1, 2, 40, 1, 5][step % 6], draw(400));
            let (width, most) = (if step % 4 == 0 { 400 } else { 20 }, 1 + 2 * draw(3).min(1));
            let mut update = || {
                (
                    (first + draw(width), draw(3), draw(2) as usize),
                    draw(most) as u32,
                )
            };
            let updates = Vec::from_iter((0..count).map(|_| update()));
            held.extend(updates.iter().copied());
            followed.apply(&derivation, updates);
            let mut afresh = Followed::default();
            afresh.apply(&derivation, held.clone());
            assert!(followed.rows == afresh.rows, "{calls}, at step {step}");
        }
        assert!(followed.group.rows.blocks() > 8);
    }
}

#[test]
fn a_long_partition_is_small_and_a_running_total_starts_near_its_end() {
    let (derivation, mut followed) = (derivation("sum(x) OVER w"), Followed::default());
    for batch in 0..100 {
        let rows = (0..100).map(|at| (((100 * batch + at) << 20, 1, 0), 1));
        followed.apply(&derivation, rows);
    }
    assert!(followed.group.bytes() < 20 * 10_000);
    assert_eq!(followed.group.marks.len(), 10_000 / super::MARK_ROWS);
    let last = followed.rows.keys().next_back().expect("there are rows");
    assert_eq!(last[2].to_string(), "10000");
}

#[test]
fn copies_of_a_row_give_what_as_many_rows_do() {
    for calls in [
        "lag(x, 2) OVER w, lead(x, 70) OVER w",
        "sum(x) OVER w, rank() OVER w, dense_rank() OVER w, row_number() OVER w",
        "sum(x) OVER (w ROWS BETWEEN 3 PRECEDING AND UNBOUNDED FOLLOWING), ntile(7) OVER w",
        "sum(x) OVER (w GROUPS BETWEEN 1 PRECEDING AND 2 FOLLOWING), cume_dist() OVER w",
        "sum(x) OVER (w RANGE BETWEEN 3 PRECEDING AND 1 FOLLOWING), nth_value(x, 30) OVER w",
    ] {
        let derivation = derivation(calls);
        let (mut together, mut apart) = (Followed::default(), Followed::default());
        for step in 0..4 {
            let rows = (0..12).map(|n| (n / 2, n % 2, ((n + step) * (n + 7) % 40) as u32));
            let copies = rows.clone().map(|(at, x, copies)| ((at, x, 0), copies));
            together.apply(&derivation, copies);
            let one_in_each_cell = |(at, x, copies)| {
                (0..40).map(move |cell| ((at, x, cell as usize), u32::from(cell < copies)))
            };
            apart.apply(&derivation, rows.flat_map(one_in_each_cell));
            assert!(together.rows == apart.rows, "{calls}, at step {step}");
        }
    }
}
