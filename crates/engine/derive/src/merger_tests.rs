//! A merger's work comes in small steps, however many parts its groups have.

use skewproof_aggregate::Partial;
use skewproof_join::Program;
use skewproof_query::{Catalog, OnError, Value};
use skewproof_sql::Define;

use crate::{Derivation, Merger, Part};

const GROUPS: i64 = 30;
const PARTS: i64 = 100;

/// Adds two parts to each of some groups that have many. Checks the work that the first takes, and in how
/// many steps of `limit` the groups are then finished.
fn assert_steps(aggregate: &str, first_work: i64, limit: i64, expected_steps: i64) {
    let mut catalog = Catalog::default();
    let schema = format!(
        "CREATE STREAM s (k INT, x INT);
        CREATE MATERIALIZED VIEW apart AS SELECT k, {aggregate} AS n FROM s GROUP BY k;
        CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM apart"
    );
    catalog.apply_all(&schema).expect("it is valid");
    let [source, dependent] = ["apart", "total"].map(|it| catalog.view(it).expect("it is defined"));
    let derivation = Derivation::new(source, Program::new(dependent.clone()));
    let mut merger = Merger::new(&derivation, 0, OnError::Fail);
    let add = |merger: &mut Merger, k, x| {
        let partial = Partial {
            count: 1,
            ..Partial::empty(source)
        };
        let part = Part {
            slice: 0,
            key: vec![Value::Int(k), Value::Int(x)],
            partial: Some(partial),
        };
        merger.update(&derivation, 0, part) as i64
    };
    for n in 0..GROUPS * PARTS {
        add(&mut merger, n % GROUPS, n);
    }
    while merger.skip_changes(usize::MAX) {}

    for k in 0..GROUPS {
        assert_eq!(add(&mut merger, k, -1), first_work);
        assert_eq!(add(&mut merger, k, -2), 1);
    }
    let steps = std::iter::from_fn(|| merger.take_changes(&derivation, limit as usize));
    assert_eq!(steps.count() as i64, expected_steps);
}

#[test]
fn groups_with_many_parts_are_finished_a_few_at_a_time() {
    assert_steps(
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY x)",
        PARTS + 1,
        3 * PARTS,
        GROUPS / 3,
    );
}

#[test]
fn a_distinct_count_that_is_kept_merged_counts_as_one_part() {
    assert_steps("count(DISTINCT x)", 2, 3, GROUPS / 3);
}
