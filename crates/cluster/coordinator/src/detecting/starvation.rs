//! Detects that workers' hosts are short of CPU time, from the lateness of their heartbeats.
//!
//! On such a host, an eviction adds a rebuild to the load, which makes other workers late in turn.
//! A worker must therefore be silent for longer before it is evicted.
//!
//! A pause or a network partition also makes heartbeats late, but should not lengthen the timeout.
//! It ends for all the affected workers at the same moment, whereas a shortage of CPU time delays
//! one worker after another. So only many separate late heartbeats (*lapses*), from several
//! workers, count as evidence.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use skewproof_control::timing;

/// One or two workers that are often late say nothing about the rest.
const MIN_LATE_WORKERS: usize = 3;
/// A worker counts as dead once its silence is this many times the longest that any worker has
/// recently come back from.
const MARGIN: u32 = 3;

#[derive(Default)]
pub struct Starvation {
    /// Oldest first, and at least [`timing::FAILED_TOGETHER_WITHIN`] apart.
    lapses: VecDeque<Lapse>,
    dead_after: Option<Duration>,
}

struct Lapse {
    ended_at: Duration,
    incarnation: u64,
    length: Duration,
}

impl Starvation {
    /// Notes a heartbeat of the worker with this incarnation, which came after `silence`.
    pub fn hear(&mut self, now: Duration, incarnation: u64, silence: Duration) {
        if !(timing::REPLACED_AFTER..timing::ALL_DEAD_AFTER).contains(&silence) {
            return;
        }
        match self.lapses.back_mut() {
            Some(last) if now < last.ended_at + timing::FAILED_TOGETHER_WITHIN => {
                last.length = last.length.max(silence);
            }
            _ => self.lapses.push_back(Lapse {
                ended_at: now,
                incarnation,
                length: silence,
            }),
        }
        self.review(now);
    }

    pub fn review(&mut self, now: Duration) {
        let is_old = |lapse: &mut Lapse| lapse.ended_at + timing::STARVATION_MEMORY < now;
        while self.lapses.pop_front_if(is_old).is_some() {}
        let workers = BTreeSet::from_iter(self.lapses.iter().map(|lapse| lapse.incarnation));
        // Lapses become fewer as they grow longer, so it takes fewer to stay starved than to become so.
        let are_many = self.lapses.len() >= timing::LATE_HEARTBEATS_WHEN_STARVED;
        let is_starved =
            workers.len() >= MIN_LATE_WORKERS && (are_many || self.dead_after.is_some());
        let longest = self.lapses.iter().map(|lapse| lapse.length).max();
        self.dead_after = (longest.filter(|_| is_starved))
            .map(|longest| (longest * MARGIN).min(timing::ALL_DEAD_AFTER));
    }

    /// While hosts are starved, the silence that a living worker is not expected to reach.
    pub fn dead_after(&self) -> Option<Duration> {
        self.dead_after
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn dead_after(lapses: impl Iterator<Item = (Duration, u64)>) -> Option<Duration> {
        let mut starvation = Starvation::default();
        lapses.for_each(|(now, worker)| starvation.hear(now, worker, SECOND));
        starvation.dead_after()
    }

    #[test]
    fn only_lapses_of_several_workers_at_many_moments_call_for_patience() {
        let spaced = |gap: Duration| (0..20).map(move |n| (gap * n, u64::from(n)));
        assert_eq!(dead_after(spaced(SECOND / 2)), Some(3 * SECOND));
        assert_eq!(dead_after(spaced(SECOND / 200)), None, "a machine woke");
        assert_eq!(dead_after(spaced(SECOND * 2)), None, "they are rare");
        let of_one = spaced(SECOND).map(|(now, _)| (now, 7));
        assert_eq!(dead_after(of_one), None, "one worker is slow");
    }
}
