//! Histories in which records leave recent ranges, with and without deletions.

use std::sync::Arc;

use rand::prelude::*;
use skewproof_aggregate::State;
use skewproof_join::{Cell, HeavyPolicy, Program};
use skewproof_query::{Row, Value, View};

use crate::signed::Churn;
use crate::signed_edges::only_entry;
use crate::{draw, heavy, read_all};

const SECOND: i64 = 1_000_000;
/// The column `ts` of a timed stream, which counts seconds.
const TS: usize = 7;

/// A condition on `now()`. Its lengths are in seconds, and a step of zero is a plain `now()`.
#[derive(Clone, Copy)]
struct Recent {
    alias: usize,
    step: i64,
    length: i64,
    is_strict: bool,
}

impl Recent {
    fn sql(&self, name: &str) -> String {
        let now = match self.step {
            0 => "now()".to_owned(),
            step => format!("date_bin('{step} s', now(), TIMESTAMP '1970-01-01 00:00:01')"),
        };
        let (comparison, length) = (if self.is_strict { ">" } else { ">=" }, self.length);
        format!("to_timestamp({name}.ts) {comparison} {now} - INTERVAL '{length} s'")
    }

    /// A record whose time cannot be computed stays for ever, as a failure.
    fn keeps(&self, record: &Row, now: i64) -> bool {
        let Value::Int(seconds) = record[TS] else {
            return false;
        };
        let start = now
            - (now - SECOND)
                .checked_rem_euclid(self.step * SECOND)
                .unwrap_or(0);
        let bound = start - self.length * SECOND + i64::from(self.is_strict);
        seconds.checked_mul(SECOND).is_none_or(|time| time >= bound)
    }
}

/// A run's time, and the ranges that its reference applies. By default there are none.
#[derive(Default)]
pub struct Clock {
    pub now: i64,
    ranges: Vec<Recent>,
    /// How many seconds from now a record's time may be.
    scatter: i64,
}

impl Clock {
    /// Time may stand still, land on a step or just beside it, or pass several steps.
    pub fn advance(&mut self, rng: &mut StdRng) -> i64 {
        if !self.ranges.is_empty() {
            let seconds = [0, 1, 1, 1, 1, 2, 5].choose(rng).expect("not empty");
            let next = (self.now / SECOND + seconds * self.scatter.div_euclid(4)) * SECOND;
            self.now = self.now.max(next + rng.random_range(-1..=1));
        }
        self.now
    }

    /// Gives a record a time, which may be late or in the future. It keeps a few of the NULL and
    /// extreme times that were drawn.
    pub fn stamp(&self, rng: &mut StdRng, record: &mut Row) {
        if !self.ranges.is_empty() && rng.random_bool(0.9) {
            let offset = rng.random_range(-self.scatter..=self.scatter);
            record[TS] = Value::Int(self.now / SECOND + offset);
        }
    }

    /// Those of each alias's records that are in range now.
    pub fn in_range(&self, records: &[Vec<Row>]) -> Vec<Vec<Row>> {
        let mut kept = records.to_vec();
        for range in &self.ranges {
            kept[range.alias].retain(|record| range.keeps(record, self.now));
        }
        kept
    }
}

/// The view of `select` over timed streams, limited to these ranges.
fn limited(select: &str, ranges: &[Recent]) -> View {
    let aliases = &draw::view(select).aliases;
    let conditions = ranges.iter().map(|it| it.sql(&aliases[it.alias].name));
    let (from, rest) = select.split_once(" WHERE ").expect("a condition");
    let conditions = Vec::from_iter(conditions).join(" AND ");
    View::clone(&draw::timed_view(&format!(
        "{from} WHERE {conditions} AND {rest}"
    )))
}

/// Some aliases get a range, or two, and in half of the runs some are signed too.
pub fn churn(mut rng: StdRng, select: &str, scatter: i64, policy: HeavyPolicy) -> Churn {
    let aliases = draw::view(select).aliases.len();
    let ranges = Vec::from_iter((0..rng.random_range(1..=aliases + 1)).map(|_| Recent {
        alias: rng.random_range(0..aliases),
        step: [0, 0, 1, 2, 3][rng.random_range(0..5)],
        length: rng.random_range(0..=scatter),
        is_strict: rng.random(),
    }));
    let (mut view, has_deletions) = (limited(select, &ranges), rng.random());
    for alias in &mut view.aliases {
        Arc::make_mut(&mut alias.stream).is_signed = has_deletions && rng.random_bool(0.6);
    }
    let mut churn = Churn::new(rng, Arc::new(view), policy);
    churn.run.clock = Clock {
        now: 100 * scatter * SECOND,
        ranges,
        scatter,
    };
    churn
}

#[test]
fn random_views_with_ranges_agree_with_nested_loops() {
    let seeds = std::env::var("SEEDS").map_or(1500, |seeds| seeds.parse().expect("a number"));
    let mut with_entries = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let select = draw::select(&mut rng, if seed % 8 == 0 { 6 } else { 4 });
        println!("seed {seed}: {select}");
        let aliases = draw::view(&select).aliases.len();
        let (max_records, domain) = [(12, 3), (7, 3), (4, 3), (3, 2), (2, 2), (2, 2)][aliases - 1];
        let policy = heavy::policy(&mut rng);
        let coverage = churn(rng, &select, 4, policy).play(10, max_records, domain);
        with_entries += u64::from(coverage.entries);
    }
    assert!(with_entries * 5 > seeds * 4, "{with_entries}");
}

#[test]
fn failures_leave_a_range_with_their_records() {
    let selects = crate::FAILING_SELECTS.iter().flat_map(|it| [it; 15]);
    for (select, seed) in selects.zip(0..) {
        println!("seed {seed}: {select}");
        churn(
            StdRng::seed_from_u64(seed),
            select,
            4,
            HeavyPolicy::default(),
        )
        .play(10, 4, 3);
    }
}

/// Keys with hundreds of panes each, and more panes than fit in a page.
#[test]
fn many_panes_agree_with_nested_loops() {
    let cases = [
        (
            "SELECT c, MAX(a), MIN(t), MAX(n) o, SUM(d) FROM s0 WHERE TRUE GROUP BY 1",
            500,
            3,
        ),
        (
            "SELECT MIN(b), MAX(d), AVG(10 / (c - 7)) FROM s0 WHERE TRUE",
            200,
            900,
        ),
        (
            "SELECT a, t, SUM(n), MAX(d) FROM s0 WHERE TRUE GROUP BY a, t",
            3000,
            60,
        ),
        (
            "SELECT x.c, MAX(y.d), SUM(x.n) FROM s0 x, s1 y WHERE x.c = y.c GROUP BY 1",
            100,
            2,
        ),
    ];
    for ((select, max_records, domain), seed) in cases.iter().flat_map(|it| [*it; 5]).zip(0..) {
        println!("seed {seed}: {select}");
        let mut churn = churn(
            StdRng::seed_from_u64(seed),
            select,
            300,
            HeavyPolicy::default(),
        );
        assert!(churn.play(8, max_records, domain).entries);
    }
}

/// Inserts a record for each number, with the columns `a`, `b`, `t` and `ts` made from it.
fn insert(cell: &mut Cell, numbers: impl Iterator<Item = i64>, columns: fn(i64) -> [i64; 3]) {
    let records = Vec::from_iter(numbers.map(|n| {
        let mut record = vec![Value::Null; TS + 1];
        [record[0], record[1], record[TS]] = columns(n).map(Value::Int);
        record[3] = format!("a text for number {n:09}").as_str().into();
        record
    }));
    let program = Arc::clone(cell.program());
    for (alias, definition) in program.view().aliases.iter().enumerate() {
        cell.insert(&program.project(alias, &[draw::batch(&definition.stream, &records)]));
    }
}

/// A cell in which every alias has the same range.
fn cell_with_range(select: &str, step: i64, length: i64) -> Cell {
    let range = |alias| Recent {
        alias,
        step,
        length,
        is_strict: false,
    };
    let ranges = Vec::from_iter((0..draw::view(select).aliases.len()).map(range));
    Cell::new(Program::new(Arc::new(limited(select, &ranges))))
}

#[test]
fn memory_and_snapshots_are_flat_once_a_range_has_filled_and_empty_once_it_has_passed() {
    const EACH: i64 = 400;
    const EMPTY_CELL_BYTES: usize = 20_000;
    let selects = [
        "SELECT x.a, MAX(y.t), SUM(y.b) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1",
        "SELECT x.t, MIN(x.b / 0), MAX(y.b) FROM s0 x, s1 y WHERE x.t = y.t GROUP BY 1",
        "SELECT MIN(t), COUNT(*) FROM s0 WHERE TRUE",
    ];
    for (select, step) in selects.iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let (mut cell, mut sizes) = (cell_with_range(select, step, 30), Vec::new());
        for second in 0..200 {
            let records = second * EACH..(second + 1).min(150) * EACH;
            cell.expire(second * SECOND);
            insert(&mut cell, records, |n| [n / 3, n, n / EACH + n % 3]);
            cell.seal(second as u64);
            cell.retain((second as u64).saturating_sub(3), &[]);
            sizes.push([cell.state_bytes(), cell.snapshot().len()]);
        }
        for kind in 0..2 {
            let [early, late] = [&sizes[60..90], &sizes[120..150]]
                .map(|sizes| sizes.iter().map(|size| size[kind]).sum::<usize>());
            assert!(late * 10 < early * 11, "{select}: {sizes:?}");
        }
        assert_eq!(cell.at(199).map(read_all), Some(Default::default()));
        assert_eq!(cell.stored_rows(), 0);
        assert!(
            sizes[199][0] < sizes[149][0] / 5 + EMPTY_CELL_BYTES,
            "{select}: {sizes:?}"
        );
    }
}

/// Summing the key's panes again at each version would take some 10^10 steps here, and so would
/// keeping them in a sorted list, since they arrive in the worst order.
#[test]
fn the_maximum_of_a_hot_key_falls_one_record_at_a_time() {
    const RECORDS: i64 = 200_000;
    let mut cell = cell_with_range("SELECT a, MAX(b) FROM s0 WHERE TRUE GROUP BY a", 0, 0);
    insert(&mut cell, (0..RECORDS).rev(), |n| [1, -n, n]);
    for oldest in 1..RECORDS / 4 {
        cell.expire(oldest * SECOND);
        cell.seal(oldest as u64);
        cell.retain(oldest as u64, &[]);
        let entry = only_entry(&cell, oldest as u64).expect("an entry");
        assert_eq!(entry.count, (RECORDS - oldest) as u128);
        assert_eq!(entry.states, [State::Max(Value::Int(-oldest))]);
    }
}

#[test]
fn a_step_takes_frozen_results_away_in_little_memory_and_drops_their_segments() {
    const ROWS: i64 = 100_000;
    let select = "SELECT x.a, COUNT(*) FROM s0 x, s1 y WHERE x.a = y.a AND x.b = y.b GROUP BY 1";
    let mut cell = cell_with_range(select, 10, 30);
    insert(&mut cell, 0..ROWS, |n| [n, n, 5]);
    let all_hot = cell.state_bytes();
    cell.use_shelf(Arc::new(skewproof_join::MemoryShelf));
    cell.begin_freezing(1.0);
    cell.freeze(usize::MAX);
    for version in 0..50 {
        cell.seal(version);
        cell.retain(version, &[]);
    }
    cell.expire(100 * SECOND);
    assert!(cell.state_bytes() * 4 < all_hot);
    cell.seal(50);
    let entries = |version| cell.at(version).map(|it| read_all(it).entries.len());
    assert_eq!([49, 50].map(entries), [Some(ROWS as usize), Some(0)]);
    cell.retain(50, &[]);
    assert_eq!(cell.frozen_size().segments, 0);
}
