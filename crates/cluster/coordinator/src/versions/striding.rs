//! Decides which versions are full. The `control` crate's `strides.rs` says what that means.
//!
//! Much of what a view costs is paid once for each version that it takes, however few rows that has.
//! So while the views that are not prompt keep some worker or router busy, strides grow, and they
//! shrink again when there is time to spare. With very many views they never fall below what the
//! views' number calls for, so a sudden load finds their rows out of the critical views' frames already.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{ControlState, Layout, Stride, Takers, timing};
use skewproof_net::{LastRecords, NodeReport};

use crate::Policy;
use crate::detecting::liveness::Liveness;

/// With fewer views than this, a cluster is busy with rows and not with versions.
const FEWEST_VIEWS: usize = 16;
/// With this many, a stride takes at least this long for each.
const MANY_VIEWS: usize = 128;
const TIME_A_VIEW: Duration = Duration::from_micros(20);
/// Strides grow while those views take more than this part of a node's thread, and shrink below that.
const BUSY: f64 = 0.3;
const CALM: f64 = 0.12;
/// Past this length, strides grow only until views get this many rows in each. Longer ones would save little.
const STRIDE_OF_MANY_ROWS: Duration = Duration::from_millis(240);
const ENOUGH_ROWS: f64 = 20_000.0;

#[derive(Default)]
pub struct Striding {
    /// How long the load calls for strides to be, or zero.
    length: Duration,
    full_at: Duration,
    reviewed_at: Duration,
    /// The seconds that each node had spent on those views by then, by its incarnation.
    spent: BTreeMap<u64, f64>,
    /// The rows that they had been sent.
    rows: f64,
    /// By partition and stream, where the last records end that may be in no version yet.
    last_records: BTreeMap<(u32, u64), u64>,
    /// Whether something waits for the next full version.
    pub is_awaited: bool,
}

impl Striding {
    /// Must be told of the records that come with each report of positions.
    pub fn note(&mut self, all: &[LastRecords]) {
        for it in all {
            let end = self
                .last_records
                .entry((it.partition, it.stream))
                .or_default();
            *end = it.end.max(*end);
        }
    }

    /// Forgets the records that are in a version, and adjusts the length to the load.
    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) {
        self.forget_cut_records(state);
        let elapsed = liveness.now - self.reviewed_at;
        if elapsed < timing::STRIDE_REVIEW_INTERVAL {
            return;
        }
        let (before, mut load) = (std::mem::take(&mut self.spent), 0.0_f64);
        for (node, heard) in liveness
            .all()
            .filter(|_| state.layout.striders() >= FEWEST_VIEWS)
        {
            let spent = spent_on_striders(&heard.report, &state.layout);
            load = load.max(
                before.get(&node.incarnation).map_or(0.0, |it| spent - it) / elapsed.as_secs_f64(),
            );
            self.spent.insert(node.incarnation, spent);
        }
        let work = liveness.all().flat_map(|(_, heard)| &heard.report.views);
        let rows = work
            .filter(|it| !state.layout.is_prompt(it.view))
            .map(|it| it.records as f64)
            .sum();
        let rate = (rows - std::mem::replace(&mut self.rows, rows)) / elapsed.as_secs_f64();
        let most = ENOUGH_ROWS * state.layout.striders() as f64 / rate;
        // A router makes up for missed strides one round trip at a time, so it must not get more meanwhile.
        let has_arrears = (liveness.all()).any(|(_, it)| it.report.deferred.len() >= FEWEST_VIEWS);
        let most = (Duration::try_from_secs_f64(most).ok())
            .filter(|_| !has_arrears)
            .unwrap_or(Duration::MAX)
            .max(STRIDE_OF_MANY_ROWS);
        (self.length, self.reviewed_at) = (adjusted(self.length, load).min(most), liveness.now);
    }

    fn forget_cut_records(&mut self, state: &ControlState) {
        (self.last_records)
            .retain(|(partition, _), end| *end > state.newest_position(*partition).offset);
    }

    /// What the leader says of the stride in a cut that it makes now, of all that routers have reported.
    pub fn next(&mut self, state: &ControlState, policy: &Policy, now: Duration) -> Stride {
        let (least, length) = (least_length(state), self.length(state, policy));
        self.forget_cut_records(state);
        let uncut = self.uncut(state);
        self.is_awaited |= state.striding_sinks.may_change_in(&uncut);
        // A version without records is cut for a reason that may concern any view.
        let is_idle = self.last_records.is_empty()
            && state.last_full() == state.head()
            && now >= self.full_at + least;
        let takers =
            match std::mem::take(&mut self.is_awaited) || is_idle || now >= self.full_at + length {
                _ if length.is_zero() => Takers::All,
                true => Takers::OthersLate,
                false => Takers::Prompt,
            };
        if takers != Takers::Prompt {
            self.full_at = now;
        }
        Stride { takers, ..uncut }
    }

    /// The earliest time for the next cut. One that must be full for the sake of sinks costs as much as a
    /// stride, so such cuts are as far apart as strides, but no further than those of an idle cluster.
    pub fn earliest_cut(&self, state: &ControlState, policy: &Policy) -> Duration {
        match state.striding_sinks.may_change_in(&self.uncut(state)) {
            true => self.full_at + self.length(state, policy).min(timing::IDLE_CUT_INTERVAL),
            false => Duration::ZERO,
        }
    }

    fn length(&self, state: &ControlState, policy: &Policy) -> Duration {
        let wanted = self.length.max(least_length(state));
        policy.stride.unwrap_or(wanted.min(timing::LONGEST_STRIDE))
    }

    /// A stride that is fed by the records which are in no version yet.
    fn uncut(&self, state: &ControlState) -> Stride {
        let uncut = (self.last_records.iter())
            .filter(|((partition, _), end)| **end > state.newest_position(*partition).offset);
        Stride {
            fed: Some(BTreeSet::from_iter(uncut.map(|((_, stream), _)| *stream))),
            ..Stride::default()
        }
    }
}

fn least_length(state: &ControlState) -> Duration {
    let views = state.layout.striders();
    TIME_A_VIEW * if views < MANY_VIEWS { 0 } else { views as u32 }
}

fn spent_on_striders(report: &NodeReport, layout: &Layout) -> f64 {
    let of_cells = report.views.iter().filter(|it| !layout.is_prompt(it.view));
    of_cells
        .map(|it| it.apply_seconds + it.read_seconds)
        .sum::<f64>()
        + report.striders_seconds
}

fn adjusted(length: Duration, load: f64) -> Duration {
    match load {
        BUSY.. => (2 * length.max(timing::SHORTEST_STRIDE)).min(timing::LONGEST_STRIDE),
        CALM.. => length,
        _ if length <= timing::SHORTEST_STRIDE => Duration::ZERO,
        _ => length * 3 / 4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strides_settle_where_versions_cost_little_and_end_with_the_load() {
        let after = |mut length: Duration, seconds_a_version: f64| {
            for _ in 0..20 {
                length = adjusted(length, seconds_a_version / length.as_secs_f64().max(0.02));
            }
            length.as_millis()
        };
        assert_eq!(
            [0.001, 0.03, 10.0].map(|cost| after(Duration::ZERO, cost)),
            [0, 160, 640]
        );
        assert_eq!(after(timing::LONGEST_STRIDE, 0.001), 0);
    }
}
