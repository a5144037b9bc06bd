//! The last few seconds of routers' traffic reports, thinned to a fixed size.
//!
//! This is a sliding window: a row counts in full for [`WINDOW_MS`], and then not at all. When the
//! traffic has just changed, older rows would hide the change, so samples leave them out.

use std::{collections::VecDeque, ops::RangeInclusive};

use super::bursts::{RECOGNISED_WITHIN_MS, SteadyRows};
use crate::{JoinGraph, Traffic, hash::Map, shares, tail::Tail};

/// About how much time one report covers.
pub(super) const REPORT_INTERVAL_MS: u64 = 250;
pub(super) const WINDOW_MS: u64 = 4000;
/// A change that has just been noticed is taken to be this old.
const CHANGE_MS: u64 = 2 * REPORT_INTERVAL_MS;
/// A plan made from fewer fingerprints than this for each cell misses the less frequent hot values,
/// and soon needs a second move.
const ENOUGH_FOR_A_CELL: usize = 400;
const ENOUGH_FINGERPRINTS: RangeInclusive<usize> = 20_000..=80_000;
/// The window is thinned to this many fingerprints, however many routers report.
const MAX_FINGERPRINTS: usize = 200_000;
/// More reports than this are merged with their neighbours.
const MAX_REPORTS: usize = 4096;
/// A quick look at the newest reports stops after this many fingerprints.
const NEWEST_FINGERPRINTS: usize = 10_000;
/// Fewer rows than this say too little about the mix of aliases.
const MIN_ROWS_FOR_MIX: f64 = 1000.0;
/// How much past input counts in the mix. It is stored, so a reshape would have to copy it.
const HISTORY_WEIGHT: f64 = 0.2;
/// Each alias counts as at least this part of the mix, so that copying it is never free.
const MIX_FLOOR: f64 = 0.0002;

#[derive(Debug)]
pub(super) struct TrafficWindow {
    empty: Traffic,
    /// With their times of arrival, oldest first.
    reports: VecDeque<(u64, Traffic)>,
    steady: SteadyRows,
    /// Reports that came before this describe traffic that has since changed.
    changed_ms: u64,
}

/// Rows that stand for the traffic.
#[derive(Clone, Debug)]
pub(super) struct Sample {
    pub aliases: Vec<Rows>,
    /// By alias, rows a second.
    pub rates: Vec<f64>,
}

/// One alias's part of a [`Sample`].
#[derive(Clone, Debug)]
pub(super) struct Rows {
    /// A column of fingerprints for each variable of the alias.
    pub columns: Vec<Vec<u64>>,
    /// The rows a second that each row stands for.
    pub weights: Vec<f64>,
}

impl TrafficWindow {
    pub fn new(graph: &JoinGraph) -> TrafficWindow {
        TrafficWindow {
            empty: Traffic::new(graph),
            reports: VecDeque::new(),
            steady: SteadyRows::new(graph.aliases.len()),
            changed_ms: 0,
        }
    }

    /// Adds a well-formed report.
    pub fn push(&mut self, now_ms: u64, traffic: &Traffic) {
        self.expire(now_ms);
        (self.steady).add(now_ms, traffic.aliases.iter().map(|it| it.seen as f64));
        let full = self.reports.len() >= MAX_REPORTS;
        match self.reports.back_mut() {
            Some((_, last)) if full => last.merge(traffic),
            _ => self.reports.push_back((now_ms, traffic.clone())),
        }
        let mut size: usize = self.reports().map(Traffic::size).sum();
        while size > MAX_FINGERPRINTS {
            let all = self.reports.iter_mut().map(|(_, report)| report);
            let Some(densest) = all.min_by_key(|report| report.level) else {
                break;
            };
            size -= densest.size();
            if !densest.halve() {
                return self.reports.clear();
            }
            size += densest.size();
        }
    }

    pub fn expire(&mut self, now_ms: u64) {
        self.steady.expire(now_ms);
        (self.reports).retain(|(at_ms, _)| now_ms.saturating_sub(*at_ms) < WINDOW_MS);
    }

    /// Notes that the newest reports look unlike the others.
    pub fn note_change(&mut self, now_ms: u64) {
        self.changed_ms = now_ms.saturating_sub(CHANGE_MS - 1);
    }

    /// Whether the sample since the last change is still short, and worth another look soon.
    pub fn has_just_changed(&self, now_ms: u64) -> bool {
        self.changed_ms > 0 && now_ms < self.changed_ms + 3 * CHANGE_MS
    }

    /// Whether traffic has only just begun, and the next reports are worth waiting for.
    pub fn is_filling(&self, now_ms: u64, cells: usize) -> bool {
        let just_begun = |&(at_ms, _): &(u64, Traffic)| now_ms < at_ms + CHANGE_MS;
        self.reports.front().is_some_and(just_begun) && !self.is_full(cells)
    }

    /// Whether traffic began so lately that its mix may be that of a burst.
    pub fn may_be_a_burst(&self, now_ms: u64) -> bool {
        (self.steady.first_report_ms).is_some_and(|at_ms| now_ms < at_ms + RECOGNISED_WITHIN_MS)
    }

    /// Whether a plan for this many cells would gain little from a larger sample.
    pub fn is_full(&self, cells: usize) -> bool {
        let (least, most) = ENOUGH_FINGERPRINTS.into_inner();
        let enough = (cells * ENOUGH_FOR_A_CELL).clamp(least, most);
        self.reports().map(Traffic::size).sum::<usize>() >= enough
    }

    fn reports(&self) -> impl DoubleEndedIterator<Item = &Traffic> + Clone {
        self.reports.iter().map(|(_, report)| report)
    }

    /// Each alias's part of the input, for choosing a shape. The parts add up to 1.
    pub fn mix(&self, graph: &JoinGraph) -> Vec<f64> {
        let enough = |rows: &[f64]| rows.iter().sum::<f64>() >= MIN_ROWS_FOR_MIX;
        if !enough(&self.steady.ever) {
            return parts(&shares::guessed_rates(graph));
        }
        let recent = self.steady.recent();
        let recent = parts(if enough(&recent) {
            &recent
        } else {
            &self.steady.ever
        });
        let blend = |(now, ever): (&f64, f64)| {
            (now * (1.0 - HISTORY_WEIGHT) + ever * HISTORY_WEIGHT).max(MIX_FLOOR)
        };
        let blended: Vec<f64> = recent
            .iter()
            .zip(parts(&self.steady.ever))
            .map(blend)
            .collect();
        parts(&blended)
    }

    /// The window since the traffic last changed, or all of it if no report has come since.
    pub fn sample(&self, now_ms: u64) -> Sample {
        let changed_ms = self.changed_ms.max(self.steady.calm_since_ms);
        let is_current = |&(at_ms, _): &(u64, Traffic)| at_ms >= changed_ms;
        let first = self.reports.iter().position(is_current).unwrap_or(0);
        let oldest_ms = self.reports.get(first).map_or(now_ms, |&(at_ms, _)| at_ms);
        let covered_ms = now_ms.saturating_sub(oldest_ms) + REPORT_INTERVAL_MS;
        let seconds = covered_ms.min(WINDOW_MS) as f64 / 1000.0;
        self.gather(self.reports().skip(first), seconds)
    }

    /// A few thousand of the newest rows. Its rates are right only in proportion to each other.
    pub fn newest(&self) -> Sample {
        let mut size = 0;
        let wanted = self.reports().rev().take_while(|report| {
            let fits = size < NEWEST_FINGERPRINTS;
            size += report.size();
            fits
        });
        self.gather(self.reports().rev().take(wanted.count()), 1.0)
    }

    /// How a router printed this value, if one did.
    pub fn label(&self, variable: usize, value: u64) -> Option<&String> {
        let mut reports = self.reports().rev();
        reports.find_map(|report| report.labels.get(&(variable, value)))
    }

    fn seen<'a>(&self, reports: impl Iterator<Item = &'a Traffic> + Clone) -> Vec<f64> {
        let seen = |alias: usize| reports.clone().map(|r| r.aliases[alias].seen as f64).sum();
        (0..self.steady.ever.len()).map(seen).collect()
    }

    /// Thins every report to the sparsest one's level, so that all rows weigh the same.
    fn gather<'a>(
        &self,
        reports: impl Iterator<Item = &'a Traffic> + Clone,
        seconds: f64,
    ) -> Sample {
        let level = reports.clone().map(|r| r.level).max().unwrap_or(0);
        let rows = |alias: usize| {
            let mut columns = self.empty.aliases[alias].columns.clone();
            for (index, report) in reports.clone().enumerate() {
                let step = 1 << (level - report.level);
                for (all, column) in columns.iter_mut().zip(&report.aliases[alias].columns) {
                    all.extend(column.iter().skip(index % step).step_by(step));
                }
            }
            let weight = (1u64 << level) as f64 / seconds;
            let weights = vec![weight; columns.first().map_or(0, Vec::len)];
            Rows { columns, weights }
        };
        let seen = self.seen(reports.clone());
        Sample {
            aliases: (0..seen.len()).map(rows).collect(),
            rates: seen.iter().map(|rows| rows / seconds).collect(),
        }
    }
}

impl Sample {
    /// Visits the rows that bind `variable`, as (value, alias, row).
    pub fn visit(
        &self,
        graph: &JoinGraph,
        variable: usize,
        mut visit: impl FnMut(u64, usize, usize),
    ) {
        for (alias, rows) in self.aliases.iter().enumerate() {
            if let Some(column) = graph.column(alias, variable) {
                let values = rows.columns[column].iter().enumerate();
                values.for_each(|(row, &value)| visit(value, alias, row));
            }
        }
    }

    fn rows(&self) -> usize {
        self.aliases.iter().map(|rows| rows.weights.len()).sum()
    }

    /// The rows a second that a sampled row stands for, before any weight is added for its cost.
    pub fn rate_of_a_row(&self) -> f64 {
        self.rates.iter().sum::<f64>() / self.rows().max(1) as f64
    }

    /// The tail of each variable.
    pub fn tails(&self, graph: &JoinGraph) -> Vec<Tail> {
        let tail = |variable| {
            let mut counts = Map::<u64, usize>::default();
            self.visit(graph, variable, |value, _, _| {
                *counts.entry(value).or_default() += 1;
            });
            Tail::new(counts.into_values().collect(), self.rows())
        };
        (0..graph.variables.len()).map(tail).collect()
    }

    pub fn weight(&self, alias: usize, row: usize) -> f64 {
        self.aliases[alias].weights[row]
    }
}

/// A mix in which the aliases' `stored` rows count for `weight`, and `mix` for the rest.
pub(super) fn blend(mix: &[f64], stored: &[f64], weight: f64) -> Vec<f64> {
    let part = |(mix, stored): (&f64, f64)| (mix * (1.0 - weight) + stored * weight).max(MIX_FLOOR);
    parts(&Vec::from_iter(mix.iter().zip(parts(stored)).map(part)))
}

fn parts(amounts: &[f64]) -> Vec<f64> {
    let total: f64 = amounts.iter().sum();
    amounts.iter().map(|amount| amount / total).collect()
}
