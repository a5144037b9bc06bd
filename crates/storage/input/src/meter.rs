//! Counts of a stream's records, with how lately and how fast they came.
//!
//! They are computed from the log's entries and the times stamped on them. So any router arrives at
//! the same counts, and they survive a restart with the duplicate filter that holds them.

use serde::{Deserialize, Serialize};

const SECOND: i64 = 1_000_000;
/// A rate is the mean over the current second and those before it, this many in all.
const RATE_SECONDS: usize = 10;
/// Anything shorter is a burst.
const FLOW_SECONDS: i64 = 8;

/// What has come for one stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// The records that entered the stream.
    pub records: Meter,
    /// The records that were discarded because their numbers had been seen.
    pub duplicates: Meter,
}

/// A count that remembers its last few seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meter {
    total: u64,
    last_micros: Option<i64>,
    /// Recent seconds since the Unix epoch and their counts, indexed by the second modulo the
    /// array's length. Any other second replaces a slot, so a clock that was once far ahead does no
    /// lasting harm.
    seconds: [(i64, u64); RATE_SECONDS],
}

impl Tally {
    /// Adds another partition's counts.
    pub fn merge(&mut self, other: &Self) {
        self.records.merge(&other.records);
        self.duplicates.merge(&other.duplicates);
    }
}

impl Meter {
    /// Everything that has been counted.
    pub fn total(&self) -> u64 {
        self.total
    }

    /// The time since the count last rose, unless it never has.
    pub fn age_seconds(&self, now_micros: i64) -> Option<f64> {
        let age = now_micros.saturating_sub(self.last_micros?).max(0);
        Some(age as f64 / SECOND as f64)
    }

    /// The mean increase per second, over about the last ten seconds.
    pub fn rate(&self, now_micros: i64) -> f64 {
        let now = now_micros.div_euclid(SECOND);
        let seconds = self.seconds.iter();
        let recent = seconds.filter(|(second, _)| second.abs_diff(now) < RATE_SECONDS as u64);
        let count = recent.fold(0.0, |sum, (_, count)| sum + *count as f64);
        let fraction = now_micros.rem_euclid(SECOND) as f64 / SECOND as f64;
        count / ((RATE_SECONDS - 1) as f64 + fraction)
    }

    /// Whether it rose at least every other second, in the [`FLOW_SECONDS`] up to the last time that it did.
    pub fn was_flowing(&self) -> bool {
        let has_risen = |second| self.seconds.iter().any(|it| it.0 == second && it.1 > 0);
        self.last_micros.is_some_and(|micros| {
            let last = micros.div_euclid(SECOND);
            (last - FLOW_SECONDS + 1..last).all(|it| has_risen(it) || has_risen(it + 1))
        })
    }

    /// Adds `count` events that happened at `time_micros`.
    pub fn add(&mut self, count: u64, time_micros: i64) {
        if count == 0 {
            return;
        }
        self.total = self.total.saturating_add(count);
        self.last_micros = Some(time_micros);
        let second = time_micros.div_euclid(SECOND);
        let slot = &mut self.seconds[second.rem_euclid(RATE_SECONDS as i64) as usize];
        let before = if slot.0 == second { slot.1 } else { 0 };
        *slot = (second, before.saturating_add(count));
    }

    fn merge(&mut self, other: &Self) {
        self.total = self.total.saturating_add(other.total);
        self.last_micros = self.last_micros.max(other.last_micros);
        for (ours, theirs) in self.seconds.iter_mut().zip(other.seconds) {
            *ours = match ours.0 == theirs.0 {
                true => (ours.0, ours.1.saturating_add(theirs.1)),
                false => theirs.max(*ours),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flow_is_told_from_a_burst_and_from_a_trickle() {
        let was_flowing = |seconds: &[i64]| {
            let mut meter = Meter::default();
            seconds.iter().for_each(|it| meter.add(1, it * SECOND));
            meter.was_flowing()
        };
        assert!(was_flowing(&[21, 23, 25, 26, 28]));
        assert!(!was_flowing(&[]));
        assert!(!was_flowing(&[25, 26, 27, 28]));
        assert!(!was_flowing(&[19, 22, 25, 28]));
    }

    #[test]
    fn a_rate_follows_the_last_seconds_of_every_partition() {
        let mut meters = [Meter::default(), Meter::default()];
        for tenth in 0..300 {
            meters[tenth as usize % 2].add(7, tenth * SECOND / 10);
        }
        let [mut whole, other] = meters;
        whole.merge(&other);
        assert_eq!((whole.total(), whole.rate(30 * SECOND)), (2100, 70.0));
        assert_eq!(whole.rate(39 * SECOND), 0.0);
        assert_eq!(whole.age_seconds(30 * SECOND), Some(0.1));
        assert_eq!(Meter::default().age_seconds(0), None);
    }
}
