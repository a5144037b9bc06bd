//! Counts each alias's rows for the choice of a shape, and leaves out short bursts.
//!
//! After an outage, a whole fleet may announce itself within a second. A shape that suits that second
//! would have to be changed again at once, and each change rebuilds every cell. So once a burst has
//! ended, it counts only at the rate that followed it. Bursts that keep coming are the usual traffic,
//! and count in full.

use std::collections::VecDeque;

use super::window::{REPORT_INTERVAL_MS, WINDOW_MS};

/// The most slots that a burst may touch.
const BURST_SLOTS: usize = 5;
/// So many calm ones must follow it.
const CALM_SLOTS: usize = 2;
/// The time from the start of a burst until it has been recognised.
pub(super) const RECOGNISED_WITHIN_MS: u64 = (BURST_SLOTS + CALM_SLOTS) as u64 * REPORT_INTERVAL_MS;
/// At a burst's peak, both an alias's rows and its part of all rows are this many times the usual.
const PEAK: f64 = 8.0;
/// Up to this factor, a slot is calm.
const CALM: f64 = 2.0;
/// A burst counts in full if the alias had another within this time.
const RARE_MS: u64 = 30_000;

#[derive(Debug)]
pub(super) struct SteadyRows {
    /// When each slot of [`REPORT_INTERVAL_MS`] began, and its rows by alias. The last is still filling.
    slots: VecDeque<(u64, Vec<f64>)>,
    /// By alias, since the first report.
    pub ever: Vec<f64>,
    last_bursts_ms: Vec<Option<u64>>,
    pub first_report_ms: Option<u64>,
    /// When the last burst that was left out had ended.
    pub calm_since_ms: u64,
}

impl SteadyRows {
    pub fn new(aliases: usize) -> SteadyRows {
        SteadyRows {
            slots: VecDeque::new(),
            ever: vec![0.0; aliases],
            last_bursts_ms: vec![None; aliases],
            first_report_ms: None,
            calm_since_ms: 0,
        }
    }

    pub fn add(&mut self, now_ms: u64, rows: impl Iterator<Item = f64>) {
        let first_ms = *self.first_report_ms.get_or_insert(now_ms);
        let began_ms = now_ms - now_ms.saturating_sub(first_ms) % REPORT_INTERVAL_MS;
        if self.slots.back().is_none_or(|(at_ms, _)| *at_ms < began_ms) {
            (0..self.ever.len()).for_each(|alias| self.level_burst(now_ms, alias));
            self.slots.push_back((began_ms, vec![0.0; self.ever.len()]));
        }
        let slot = self.slots.back_mut().into_iter().flat_map(|it| &mut it.1);
        for ((in_slot, ever), rows) in slot.zip(&mut self.ever).zip(rows) {
            *in_slot += rows;
            *ever += rows;
        }
    }

    pub fn expire(&mut self, now_ms: u64) {
        (self.slots).retain(|(at_ms, _)| now_ms.saturating_sub(*at_ms) < WINDOW_MS);
    }

    /// By alias, over the last few seconds.
    pub fn recent(&self) -> Vec<f64> {
        let rows = |alias: usize| self.slots.iter().map(|(_, rows)| rows[alias]).sum();
        (0..self.ever.len()).map(rows).collect()
    }

    /// Looks for a burst of `alias` that ended just before the last calm slots.
    fn level_burst(&mut self, now_ms: u64, alias: usize) {
        let Some((_, newest)) = self.slots.back().filter(|(_, rows)| rows[alias] > 0.0) else {
            return;
        };
        let (usual, usual_total) = (newest[alias], newest.iter().sum::<f64>());
        let height = |(_, rows): &(u64, Vec<f64>)| {
            rows[alias] / usual * (usual_total / rows.iter().sum::<f64>()).min(1.0)
        };
        let heights = Vec::from_iter(self.slots.iter().rev().map(height));
        let calm = heights.iter().take_while(|it| **it <= CALM).count();
        let length = heights[calm..].iter().take_while(|it| **it > CALM).count();
        let has_peak = heights[calm..calm + length].iter().any(|it| *it >= PEAK);
        if calm != CALM_SLOTS || length > BURST_SLOTS || !has_peak {
            return;
        }
        let last_ms = self.last_bursts_ms[alias].replace(now_ms);
        if last_ms.is_none_or(|at_ms| now_ms >= at_ms + RARE_MS) {
            self.calm_since_ms = self.slots[self.slots.len() - calm].0;
            for (_, rows) in self.slots.iter_mut().rev().skip(calm).take(length) {
                self.ever[alias] -= std::mem::replace(&mut rows[alias], usual) - usual;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rows that count of a small alias, if it has these in each slot beside a large one.
    fn counted(small: impl IntoIterator<Item = u32>) -> u32 {
        let mut steady = SteadyRows::new(2);
        for (slot, rows) in (0..).zip(small) {
            steady.expire(slot * REPORT_INTERVAL_MS);
            steady.add(
                slot * REPORT_INTERVAL_MS,
                [rows.into(), 500_000.0].into_iter(),
            );
        }
        steady.ever[0] as u32
    }

    #[test]
    fn a_short_burst_counts_at_the_rate_that_followed_it() {
        assert_eq!(counted([70_000, 75_000, 6000, 1000, 1000, 1000]), 6000);
    }

    #[test]
    fn a_long_burst_counts_in_full_and_so_does_an_alias_that_has_fallen_silent() {
        assert_eq!(counted([70_000; 6].into_iter().chain([1000; 3])), 423_000);
        assert_eq!(counted([70_000, 0, 0, 0, 0]), 70_000);
    }

    #[test]
    fn only_the_first_of_bursts_that_keep_coming_is_left_out() {
        let second = [70_000, 1000, 1000, 1000];
        assert_eq!(counted(second.repeat(60)), 59 * 73_000 + 4000);
    }
}
