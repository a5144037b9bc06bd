//! Measures how late the heartbeats of ordinary processes have lately been.
//!
//! The quickest judgements wait for a few tenths of a second. On hosts that are short of CPU time a healthy
//! node can be kept waiting for longer, and moving its work only adds to the load. One sick process says
//! nothing about its peers, so this takes the delay that a good part of all processes have shown.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::timing;

/// A delay is usual if one process in this many has shown it, and at least [`MIN_PROCESSES`].
const PROCESSES_FOR_EACH_LATE: usize = 4;
const MIN_PROCESSES: usize = 2;
/// A thread with work to do waits several times longer than the one that only sends heartbeats.
const MARGIN: u32 = 10;

#[derive(Default)]
pub struct Jitter {
    /// By incarnation: the longest recent delay, and when it ended.
    longest: BTreeMap<u64, (Duration, Duration)>,
    usual: Duration,
}

impl Jitter {
    /// Notes a heartbeat of the process with this incarnation, which came after `silence`.
    pub fn hear(&mut self, now: Duration, incarnation: u64, silence: Duration) {
        let delay = silence.saturating_sub(timing::HEARTBEAT_INTERVAL);
        let longest = self.longest.entry(incarnation).or_default();
        // A delay that comes close renews the record, which would otherwise lapse in the middle of an overload.
        if delay * 2 >= longest.0 {
            *longest = (delay.max(longest.0 - longest.0 / 8), now);
        }
    }

    pub fn review(&mut self, now: Duration) {
        (self.longest).retain(|_, (_, at)| now < *at + timing::SLOW_HEARTBEAT_MEMORY);
        let mut delays = Vec::from_iter(self.longest.values().map(|(delay, _)| *delay));
        let late = (delays.len() / PROCESSES_FOR_EACH_LATE).max(MIN_PROCESSES);
        self.usual = match delays.len().checked_sub(late) {
            Some(at) => *delays.select_nth_unstable(at).1,
            None => Duration::ZERO,
        };
    }

    /// How long a healthy node may be held up. It is no more than it takes to give a silent one up for dead.
    pub fn excuse(&self) -> Duration {
        timing::DEAD_AFTER.min(self.usual * MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(100);

    /// The excuse this long after so many of twelve processes were late.
    fn excuse(late: u64, after: Duration) -> Duration {
        let mut jitter = Jitter::default();
        for process in 0..12 {
            let delay = DELAY * u32::from(process < late);
            jitter.hear(Duration::ZERO, process, timing::HEARTBEAT_INTERVAL + delay);
            jitter.hear(after, process, timing::HEARTBEAT_INTERVAL);
        }
        jitter.review(after);
        jitter.excuse()
    }

    #[test]
    fn only_recent_delays_of_many_processes_excuse_a_late_node() {
        assert_eq!(excuse(3, DELAY), DELAY * MARGIN);
        assert_eq!(excuse(2, DELAY), Duration::ZERO);
        assert_eq!(excuse(12, timing::SLOW_HEARTBEAT_MEMORY), Duration::ZERO);
    }
}
