//! One cell through a step of its range, with its work counted in the steps of its tasks.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use skewproof_control::{DerivedRows, Grid, Hold, Version};
use skewproof_join::{Allowance, MemoryShelf, Program};
use skewproof_net::Section;
use skewproof_query::Catalog;
use skewproof_sql::Define;
use tokio::time::Instant;

use crate::hosted::{CutInfo, Hosted, Input};

/// A record of the first 100 seconds leaves at second 200.
const SCRIPT: &str = "CREATE STREAM s (k BIGINT, t BIGINT); CREATE MATERIALIZED VIEW v AS \
    SELECT a.k, count(*) FROM s a JOIN s b ON a.k = b.k \
    WHERE to_timestamp(a.t) >= date_bin('100 s', now(), TIMESTAMP '1970-01-01') - INTERVAL '100 s' GROUP BY a.k";
const STEP: Version = 200;
const KEYS_A_SECOND: i64 = 1000;

pub fn cell() -> Hosted {
    let mut catalog = Catalog::default();
    catalog.apply_all(SCRIPT).unwrap();
    let grid = Grid {
        id: 1,
        plan_id: 1,
        plan: Arc::default(),
        cells: Vec::new(),
        twins: BTreeMap::new(),
        born: 0,
        from: 1,
        until: Version::MAX,
        has_baseline: false,
        derived: DerivedRows::Complete,
    };
    let mut hosted = Hosted::new(Program::new(catalog.view("v").unwrap().clone()), &grid);
    hosted.adopt(&[&grid]);
    hosted.allowance = Some(Allowance {
        bytes: 2 << 20,
        shelf: Arc::new(MemoryShelf),
    });
    hosted
}

/// Queues a version at that many seconds, with a record for each key.
pub fn receive(hosted: &mut Hosted, version: Version, keys: Range<i64>) {
    let (program, second) = (hosted.program.clone(), version as i64);
    let times = Int64Array::from_iter_values(keys.clone().map(|_| second));
    let columns = [Int64Array::from_iter_values(keys), times].map(|it| Arc::new(it) as _);
    let batch = RecordBatch::try_new(program.view().aliases[0].stream.schema(), columns.into());
    let batch = [batch.unwrap()];
    let sections = [0, 1].map(|alias| {
        let (inputs, mut rows) = (program.project(alias, &batch), Vec::new());
        inputs.encode(&Vec::from_iter(0..inputs.len() as u32), &mut rows);
        Section {
            cell: 1,
            repartition: None,
            alias,
            rows: rows.into(),
        }
    });
    let cut = Rc::new(CutInfo {
        version,
        time_micros: second * 1_000_000,
        hold: Hold {
            from: version - 1,
            ..Hold::default()
        },
        checkpoint_attempt: None,
    });
    (hosted.receive(cut, sections.into(), Vec::new(), Instant::now())).unwrap();
}

/// Applies such a version, and returns how many steps that took.
pub fn apply(hosted: &mut Hosted, version: Version, keys: Range<i64>) -> usize {
    receive(hosted, version, keys);
    let mut steps = 1;
    while hosted.run(Input::Version, || false).unwrap().is_none() {
        steps += 1;
    }
    steps
}

fn entries(hosted: &mut Hosted, version: Version) -> Option<i64> {
    let mut entries = 0;
    hosted.idle()?.0.at(version)?.scan(&[], |_| {
        entries += 1;
        ControlFlow::Continue(())
    });
    Some(entries)
}

/// Returns the most steps that any version took, from the last new key until after the range's step.
fn longest_version(suits_shadow: bool, has_spare_time: bool) -> usize {
    let (mut hosted, mut longest) = (cell(), 0);
    hosted.suits_shadow = suits_shadow;
    for second in 1..100 {
        apply(
            &mut hosted,
            second as Version,
            second * KEYS_A_SECOND..(second + 1) * KEYS_A_SECOND,
        );
    }
    // Each of these renews one old key, which must outlast the step.
    for version in 100..=STEP {
        let key = version as i64 * 400;
        longest = longest.max(apply(&mut hosted, version, key..key + 1));
        while has_spare_time && hosted.has(Input::History) {
            hosted.shadowing.run(|| true).unwrap();
        }
    }
    assert_eq!(hosted.shadowing.takeovers, u64::from(suits_shadow));
    assert_eq!(entries(&mut hosted, STEP - 1), Some(99 * KEYS_A_SECOND));
    assert_eq!(entries(&mut hosted, STEP), Some(101));
    apply(&mut hosted, STEP + 1, 0..0);
    hosted.measure();
    assert!(entries(&mut hosted, STEP - 1).is_none() && hosted.pins.is_empty());
    longest
}

#[test]
fn no_version_waits_for_the_frozen_rows_that_a_step_ends() {
    let (alone, prepared) = (longest_version(false, true), longest_version(true, true));
    assert!(
        prepared * 10 < alone,
        "{prepared} steps, and {alone} without a shadow"
    );
}

#[test]
fn a_shadow_that_is_not_ready_in_time_is_finished_at_the_step() {
    longest_version(true, false);
}
