//! Staleness: from a record's scheduled time until a subscriber has a version that holds it.
//!
//! Every pair of a record and a subscriber counts once. Every rounding is towards more staleness.

use std::collections::BTreeMap;
use std::ops::Range;

use hdrhistogram::Histogram;
use serde::Serialize;
use skewproof_feed::{Feed, SECOND};

use super::dashboards::Notes;
use super::questions::Kind;
use super::timeline::Arrival;

/// The staleness of a record that never showed.
pub const NEVER_MS: u64 = 3_600_000;
const WINDOW_SECONDS: usize = 10;
/// A feed's start, which is reported apart from the rest.
const FIRST_SECONDS: usize = 5;
/// A record that is scheduled this long before a step may still first show in the step's version.
const BEFORE_STEP_MS: u32 = 100;
/// A fault is taken to last from the second before it until this long after.
const FAULT_SECONDS: usize = 10;
const MINUTE: usize = 60;
const TARGET_MS: u64 = 2_000;

/// Milliseconds, exact up to 256 and within 1% above.
pub fn histogram() -> Histogram<u64> {
    Histogram::new_with_max(NEVER_MS, 2).expect("these bounds are valid")
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Quantiles {
    pub p50_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
}

impl Quantiles {
    pub fn of<'a>(parts: impl IntoIterator<Item = &'a Histogram<u64>>) -> Self {
        let mut all = histogram();
        parts.into_iter().for_each(|part| all += part);
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| all.value_at_quantile(quantile));
        Self {
            p50_ms,
            p99_ms,
            max_ms: all.max(),
        }
    }

    fn worst(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), |a, b| Self {
            p50_ms: a.p50_ms.max(b.p50_ms),
            p99_ms: a.p99_ms.max(b.p99_ms),
            max_ms: a.max_ms.max(b.max_ms),
        })
    }
}

/// Each figure is that of the worst stream and kind of dashboard, unless it names one.
#[derive(Serialize)]
pub struct Staleness {
    #[serde(flatten)]
    pub overall: Quantiles,
    pub streams: BTreeMap<&'static str, Quantiles>,
    pub dashboards: Vec<OfKind>,
    pub worst_window: Quantiles,
    pub worst_window_p99_ms: u64,
    pub worst_window_starts_at_s: usize,
    /// In the second tenth of the run, and in the last.
    pub early_p99_ms: u64,
    pub late_p99_ms: u64,
    /// In the first five seconds, and after them.
    pub first_seconds_p99_ms: u64,
    pub after_first_seconds_p99_ms: u64,
    /// Only for a run of three minutes or more.
    pub second_minute_p99_ms: Option<u64>,
    pub last_minute_p99_ms: Option<u64>,
    pub worst_second_p99_ms: u64,
    /// Without the seconds of the faults that were injected.
    pub outside_faults_p99_ms: u64,
    /// In the warm-up too.
    pub never_shown: u64,
    /// Between two versions on one subscription.
    pub longest_pause_ms: u32,
    /// Between the last version on one subscription and the first on the next.
    pub longest_resubscription_ms: u32,
    pub p99_ms_by_second: Vec<u64>,
}

#[derive(Serialize)]
pub struct OfKind {
    pub view: &'static str,
    pub kind: Kind,
    #[serde(flatten)]
    pub staleness: Quantiles,
}

/// For one kind of dashboard: by stream, then by scheduled second.
type Grid = Vec<Vec<Histogram<u64>>>;

impl Staleness {
    /// Of the records that were scheduled in the `measured` seconds, which count from 0 in the figures.
    pub fn measure(
        feed: &Feed,
        measured: Range<usize>,
        faults_at_s: &[usize],
        arrivals: &[Arrival],
        subscribers: &[Notes],
    ) -> Self {
        let kinds = by_kind(subscribers);
        let (missing, seconds) = (never_shown(feed, measured.end, arrivals), measured.len());
        let grids: Vec<Grid> = kinds
            .values()
            .map(|notes| {
                let mut grid = never_shown_grid(&missing, measured.start, notes.len());
                let second = |ms: u32| (ms as usize / 1000).checked_sub(measured.start);
                tally(&mut grid, second, arrivals, notes);
                grid
            })
            .collect();
        let worst_in = |from: usize, length: usize| {
            let lines = grids.iter().flatten();
            Quantiles::worst(
                lines.map(|line| Quantiles::of(&line[from..seconds.min(from + length)])),
            )
        };
        let windows = (0..=seconds.saturating_sub(WINDOW_SECONDS))
            .map(|from| (from, worst_in(from, WINDOW_SECONDS)));
        let (worst_start, worst_window) = windows
            .max_by_key(|(_, window)| window.p99_ms)
            .unwrap_or_default();
        let streams = feed.streams().iter().enumerate().map(|(position, stream)| {
            (
                stream.name,
                Quantiles::worst(grids.iter().map(|grid| Quantiles::of(&grid[position]))),
            )
        });
        let dashboards = kinds
            .keys()
            .zip(&grids)
            .map(|(&(view, kind), grid)| OfKind {
                view,
                kind,
                staleness: Quantiles::worst(grid.iter().map(Quantiles::of)),
            });
        let tenth = seconds.div_ceil(10);
        let minute = |from| (seconds >= 3 * MINUTE).then(|| worst_in(from, MINUTE).p99_ms);
        let by_second = Vec::from_iter((0..seconds).map(|second| worst_in(second, 1).p99_ms));
        let is_calm = |second: &usize| {
            !(faults_at_s.iter())
                .any(|at| (at.saturating_sub(1)..at + FAULT_SECONDS).contains(second))
        };
        let calm = (grids.iter().flatten())
            .map(|line| Quantiles::of((0..seconds).filter(is_calm).map(|second| &line[second])));
        Self {
            overall: worst_in(0, seconds),
            streams: streams.collect(),
            dashboards: dashboards.collect(),
            worst_window,
            worst_window_p99_ms: worst_window.p99_ms,
            worst_window_starts_at_s: worst_start,
            early_p99_ms: worst_in(tenth, tenth).p99_ms,
            late_p99_ms: worst_in(seconds - tenth, tenth).p99_ms,
            first_seconds_p99_ms: worst_in(0, FIRST_SECONDS).p99_ms,
            after_first_seconds_p99_ms: worst_in(FIRST_SECONDS.min(seconds), seconds).p99_ms,
            second_minute_p99_ms: minute(MINUTE),
            last_minute_p99_ms: minute(seconds.saturating_sub(MINUTE)),
            worst_second_p99_ms: by_second.iter().copied().max().unwrap_or(0),
            outside_faults_p99_ms: Quantiles::worst(calm).p99_ms,
            never_shown: missing.iter().flatten().sum(),
            longest_pause_ms: longest_gap(subscribers, measured.start, true),
            longest_resubscription_ms: longest_gap(subscribers, measured.start, false),
            p99_ms_by_second: by_second,
        }
    }

    /// Whether the rate was held: everything showed, on time, and lag was not building up.
    pub fn holds(&self) -> bool {
        let is_rising = self.late_p99_ms > self.early_p99_ms * 3 / 2 + TARGET_MS / 4;
        self.never_shown == 0 && self.overall.p99_ms < TARGET_MS && !is_rising
    }

    pub fn headline(&self) -> String {
        let Self {
            overall,
            early_p99_ms,
            late_p99_ms,
            ..
        } = self;
        format!(
            "p99 {} ms ({early_p99_ms} early in the run, {late_p99_ms} late)",
            overall.p99_ms
        )
    }
}

/// The p99 of the records that were scheduled in the second after a range's step, or just before
/// it, for the worst stream and kind of dashboard. `step` is in microseconds since the feed started.
pub fn p99_after_step(step: u64, arrivals: &[Arrival], subscribers: &[Notes]) -> u64 {
    let step_ms = (step / 1000) as u32;
    let span = step_ms.saturating_sub(BEFORE_STEP_MS)..step_ms + 1000;
    let is_near = |arrival: &&Arrival| {
        (arrival.cohorts.iter()).any(|cohort| span.contains(&cohort.scheduled_ms))
    };
    let near = Vec::from_iter(arrivals.iter().filter(is_near));
    let cohorts = near.iter().flat_map(|arrival| &arrival.cohorts);
    let streams = cohorts.map(|cohort| cohort.stream + 1).max().unwrap_or(0);
    let of_kind = |notes: Vec<&Notes>| {
        let mut grid = vec![vec![histogram()]; streams as usize];
        let column = |ms| span.contains(&ms).then_some(0);
        tally(&mut grid, column, near.iter().copied(), &notes);
        Quantiles::worst(grid.iter().map(Quantiles::of))
    };
    Quantiles::worst(by_kind(subscribers).into_values().map(of_kind)).p99_ms
}

fn by_kind(subscribers: &[Notes]) -> BTreeMap<(&'static str, Kind), Vec<&Notes>> {
    let mut kinds = BTreeMap::<_, Vec<&Notes>>::new();
    for notes in subscribers {
        kinds
            .entry((notes.view, notes.kind))
            .or_default()
            .push(notes);
    }
    kinds
}

/// How many records no version held, by stream and scheduled second.
fn never_shown(feed: &Feed, seconds: usize, arrivals: &[Arrival]) -> Vec<Vec<u64>> {
    let scheduled = feed.streams().iter().map(|stream| {
        let due = |second: u64| stream.due(feed.settings().live_from.max(second * SECOND));
        let in_second = |second| due(second + 1) - due(second);
        (0..seconds as u64).map(in_second).collect()
    });
    let mut missing: Vec<Vec<u64>> = scheduled.collect();
    for cohort in arrivals.iter().flat_map(|arrival| &arrival.cohorts) {
        missing[cohort.stream as usize][cohort.scheduled_ms as usize / 1000] -=
            u64::from(cohort.records);
    }
    missing
}

/// A grid that holds only the records that never showed, once for each subscriber.
fn never_shown_grid(missing: &[Vec<u64>], first_second: usize, subscribers: usize) -> Grid {
    let start_with = |&records: &u64| {
        let mut cell = histogram();
        if records > 0 {
            cell.saturating_record_n(NEVER_MS, records * subscribers as u64);
        }
        cell
    };
    missing
        .iter()
        .map(|line| line[first_second..].iter().map(start_with).collect())
        .collect()
}

/// Adds each record's waits to the grid, in the column that its scheduled millisecond is given.
fn tally<'a>(
    grid: &mut Grid,
    column: impl Fn(u32) -> Option<usize>,
    arrivals: impl IntoIterator<Item = &'a Arrival>,
    subscribers: &[&Notes],
) {
    // How many subscribers first had the arrival's version at each time, or never did. A subscriber
    // moves on to its next receipt once the version has passed that of the one before.
    let (mut moments, mut moves) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    let arrivals = Vec::from_iter(arrivals);
    let ends = [arrivals.first(), arrivals.last()].map(|it| it.map_or(0, |it| it.version));
    for receipts in subscribers.iter().map(|notes| &notes.receipts) {
        let time = |at: usize| receipts.get(at).map(|receipt| receipt.at_ms);
        // Only those between the arrivals count, since this is called for each step of a range.
        let [first, end] = ends.map(|version| receipts.partition_point(|it| it.version < version));
        *moments.entry(time(first)).or_default() += 1;
        for (at, receipt) in receipts.iter().enumerate().take(end).skip(first) {
            *moves
                .entry((receipt.version, receipt.at_ms, time(at + 1)))
                .or_default() += 1;
        }
    }
    let mut moves = moves
        .into_iter()
        .filter(|((_, from, to), _)| Some(*from) != *to)
        .peekable();
    for arrival in arrivals {
        while let Some(((_, from, to), count)) = moves.next_if(|(it, _)| it.0 < arrival.version) {
            *moments.entry(to).or_default() += count;
            *moments.entry(Some(from)).or_default() -= count;
        }
        moments.retain(|_, count| *count > 0);
        for cohort in &arrival.cohorts {
            let Some(column) = column(cohort.scheduled_ms) else {
                continue;
            };
            let cell = &mut grid[cohort.stream as usize][column];
            for (moment, count) in &moments {
                let waited =
                    moment.map(|at_ms| u64::from(at_ms.saturating_sub(cohort.scheduled_ms)));
                let pairs = u64::from(cohort.records) * count;
                cell.saturating_record_n(waited.unwrap_or(NEVER_MS), pairs);
            }
        }
    }
}

fn longest_gap(subscribers: &[Notes], first_second: usize, on_one_subscription: bool) -> u32 {
    let pairs = subscribers
        .iter()
        .flat_map(|notes| notes.receipts.windows(2))
        .filter(|pair| pair[1].at_ms as usize / 1000 >= first_second);
    let pairs = pairs.filter(|pair| (pair[0].query == pair[1].query) == on_one_subscription);
    pairs
        .map(|pair| pair[1].at_ms - pair[0].at_ms)
        .max()
        .unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use skewproof_feed::{Settings, Variant};

    use super::super::dashboards::Receipt;
    use super::super::digest::Digest;
    use super::super::timeline::Cohort;
    use super::*;

    /// Two streams of ten records a second for five minutes. Version n has the n-th of each.
    fn measure(shown: u32, delay_ms: impl Fn(Kind, u32) -> Option<u32>) -> Staleness {
        measure_after(0, shown, delay_ms)
    }

    fn measure_after(
        warm_up_s: usize,
        shown: u32,
        delay_ms: impl Fn(Kind, u32) -> Option<u32>,
    ) -> Staleness {
        let feed = Feed::new(Settings {
            variant: Variant::ManyToMany,
            rate: 20,
            ..Settings::default()
        });
        let arrival = |n: u32| Arrival {
            version: n.into(),
            cohorts: [0, 1]
                .map(|stream| Cohort {
                    stream,
                    scheduled_ms: n * 100,
                    records: 1,
                })
                .into(),
        };
        let notes = |kind| {
            let receipt = |n: u32| {
                let at_ms = n * 100 + delay_ms(kind, n)?;
                Some(Receipt {
                    version: n.into(),
                    digest: Digest::default(),
                    at_ms,
                    query: 0,
                })
            };
            Notes {
                shown: Default::default(),
                view: "v",
                kind,
                queries: Vec::new(),
                receipts: (0..shown).filter_map(receipt).collect(),
            }
        };
        let arrivals: Vec<_> = (0..shown).map(arrival).collect();
        Staleness::measure(
            &feed,
            warm_up_s..300,
            &[150],
            &arrivals,
            &[Kind::OneKey, Kind::OverallTop].map(notes),
        )
    }

    #[test]
    fn a_short_freeze_of_one_kind_shows_in_the_worst_window() {
        let is_frozen = |kind, n| kind == Kind::OverallTop && (1000..1020).contains(&n);
        let staleness = measure(3000, |kind, n| (!is_frozen(kind, n)).then_some(40));
        assert_eq!(staleness.overall.p99_ms, 40);
        assert!((2040..2060).contains(&staleness.overall.max_ms));
        assert!(staleness.worst_window_p99_ms >= 1940);
        assert_eq!(
            (
                staleness.longest_pause_ms,
                staleness.dashboards[0].staleness.max_ms
            ),
            (2100, 40)
        );
        assert!(staleness.holds());
    }

    #[test]
    fn only_the_seconds_around_a_fault_are_left_out_of_the_p99_outside_faults() {
        let outside = |slow: Range<u32>| {
            let delay_ms = |_, n| Some(if slow.contains(&(n / 10)) { 90 } else { 40 });
            measure(3000, delay_ms).outside_faults_p99_ms
        };
        assert_eq!([149..160, 149..165, 144..160].map(outside), [40, 90, 90]);
    }

    #[test]
    fn records_that_never_show_are_late() {
        let staleness = measure(2900, |_, _| Some(40));
        assert_eq!(staleness.never_shown, 200);
        assert!(staleness.overall.p99_ms >= NEVER_MS && !staleness.holds());
    }

    #[test]
    fn the_warm_up_is_left_out_and_the_parts_of_the_run_are_told_apart() {
        let delay_ms = |_, n| match n / 10 {
            0..100 => Some(90),
            100..105 => Some(70),
            240.. => Some(60),
            _ => Some(40),
        };
        let staleness = measure_after(100, 3000, delay_ms);
        let Staleness {
            first_seconds_p99_ms,
            after_first_seconds_p99_ms,
            second_minute_p99_ms,
            last_minute_p99_ms,
            ..
        } = staleness;
        assert_eq!((first_seconds_p99_ms, after_first_seconds_p99_ms), (70, 60));
        assert_eq!(
            (second_minute_p99_ms, last_minute_p99_ms),
            (Some(40), Some(60))
        );
        assert_eq!(
            (staleness.overall.max_ms, staleness.p99_ms_by_second.len()),
            (70, 200)
        );
    }

    #[test]
    fn rising_lag_does_not_hold() {
        let staleness = measure(3000, |_, n| Some(n / 2));
        assert!(staleness.overall.p99_ms < TARGET_MS && !staleness.holds());
    }
}
