//! How much the channels of one gateway may send while the views are behind. See journal/overload.md.
//!
//! Their *credit* is what the cluster has applied of this gateway's input in the last
//! [`timing::INGEST_CREDIT_HORIZON`]. So about that much work waits in the log, which keeps the workers
//! busy, and the rest waits at its producers. Credit decides only when a batch is read.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use skewproof_control::timing;
use tokio::time::Instant;

/// No more than one part in this many of the credit is let in within [`BURST`]. Input that comes together is
/// applied together and returns its credit together, so versions would otherwise grow to the size of it all.
const BURSTS_A_CREDIT: u64 = 4;
const BURST: Duration = Duration::from_millis(50);

/// The way by which records come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Via {
    /// A request or a statement, which overload can only refuse.
    Request,
    /// A channel, whose batches have [waited for credit](crate::Client::until_credit).
    Channel,
}

/// The bytes that a gateway has let in since it started.
#[derive(Default)]
pub struct Meter {
    all: AtomicU64,
    of_channels: AtomicU64,
}

/// What a [`Meter`] said at some moment. Later ones are greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    all: u64,
    of_channels: u64,
}

impl Meter {
    pub fn add(&self, via: Via, bytes: usize) {
        self.all.fetch_add(bytes as u64, Relaxed);
        if via == Via::Channel {
            self.of_channels.fetch_add(bytes as u64, Relaxed);
        }
    }

    pub fn mark(&self) -> Mark {
        Mark {
            all: self.all.load(Relaxed),
            of_channels: self.of_channels.load(Relaxed),
        }
    }
}

/// It ages only when something is applied, so a stall leaves the credit as it was.
#[derive(Default)]
pub struct Credit {
    /// How far the input had been applied at each recent moment, oldest first.
    applied: VecDeque<(Instant, Mark)>,
    /// When the latest burst began, and what had been let in before it.
    burst: Option<(Instant, Mark)>,
}

impl Credit {
    /// Notes that what was let in before `mark` has been applied.
    pub fn advance(&mut self, mark: Mark, now: Instant) {
        if self
            .applied
            .back()
            .is_none_or(|(_, last)| last.all < mark.all)
        {
            self.push(mark, now);
        }
    }

    /// Starts again from one burst, after a view has been waited for. What seemed to be applied last may have
    /// taken that view until `now`, so the burst is smaller by that much.
    pub fn restart(&mut self, now: Instant) {
        let Some(&(at, mark)) = self.applied.back() else {
            return;
        };
        let horizon = timing::INGEST_CREDIT_HORIZON;
        let part = horizon.div_duration_f64(horizon + (now - at));
        let burst = (self.bytes() as f64 * part) as u64 / BURSTS_A_CREDIT;
        self.push(mark, now);
        if self.bytes() < burst {
            let all = mark.all - burst;
            self.applied = [(now - horizon, Mark { all, ..mark }), (now, mark)].into();
        }
    }

    fn push(&mut self, mark: Mark, now: Instant) {
        self.applied.push_back((now, mark));
        let is_old = |(at, _): &(Instant, Mark)| *at + timing::INGEST_CREDIT_HORIZON <= now;
        while self.applied.get(1).is_some_and(is_old) {
            self.applied.pop_front();
        }
    }

    /// What was applied within the horizon. The oldest step counts only in part, or else a version
    /// that took long would earn credit for another as large.
    fn bytes(&self) -> u64 {
        let (Some((began, first)), Some((ended, second)), Some((now, last))) = (
            self.applied.front(),
            self.applied.get(1),
            self.applied.back(),
        ) else {
            return 0;
        };
        let within = timing::INGEST_CREDIT_HORIZON.saturating_sub(*now - *ended);
        let part = within.div_duration_f64(*ended - *began).min(1.0);
        last.all - second.all + ((second.all - first.all) as f64 * part) as u64
    }

    /// Whether channels may send more, now that the meter is at `mark`. Other input is not charged to
    /// them, so a flood of requests cannot shut them out.
    pub fn has_room(&mut self, mark: Mark, now: Instant) -> bool {
        self.burst.take_if(|(began, _)| *began + BURST <= now);
        let (_, before_burst) = *self.burst.get_or_insert((now, mark));
        let since = |earlier: Mark| mark.of_channels.saturating_sub(earlier.of_channels);
        (self.applied.back()).is_none_or(|(_, last)| {
            since(*last).max(since(before_burst) * BURSTS_A_CREDIT) <= self.bytes()
        })
    }

    /// How long ago something was last applied.
    pub fn standstill(&self, now: Instant) -> Duration {
        self.applied
            .back()
            .map_or(Duration::ZERO, |(at, _)| now - *at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);
    const BATCH: usize = 10;

    /// Runs channels that always have more to send, beside `requests` batches a tick, against workers that
    /// apply `capacity` batches in each. Returns the channels' batches applied and the backlog, at each tick.
    fn flood(capacity: impl Fn(u32) -> usize, requests: usize) -> Vec<(usize, usize)> {
        let (meter, mut credit, start) = (Meter::default(), Credit::default(), Instant::now());
        let mut log = VecDeque::new();
        credit.advance(meter.mark(), start);
        let tick = |tick| {
            let count = capacity(tick).min(log.len());
            let applied = Vec::from_iter(log.drain(..count));
            if let Some((_, mark)) = applied.last() {
                credit.advance(*mark, start + TICK * tick);
            }
            let mut let_in = |via| {
                meter.add(via, BATCH);
                log.push_back((via, meter.mark()));
            };
            (0..requests).for_each(|_| let_in(Via::Request));
            while credit.has_room(meter.mark(), start + TICK * tick) {
                let_in(Via::Channel);
            }
            let of_channels = applied.iter().filter(|(via, _)| *via == Via::Channel);
            (of_channels.count(), log.len())
        };
        (0..300).map(tick).collect()
    }

    #[test]
    fn the_workers_stay_busy_and_the_backlog_follows_their_speed() {
        let ticks = flood(|tick| if tick < 100 { 100 } else { 10 }, 0);
        for (settled, capacity) in [(40..100, 100), (290..300, 10)] {
            for (applied, backlog) in &ticks[settled] {
                assert_eq!(*applied, capacity);
                assert!(*backlog <= 22 * capacity, "{backlog} batches wait");
            }
        }
    }

    #[test]
    fn the_workers_are_busy_again_as_soon_as_a_stall_ends() {
        let ticks = flood(|tick| 100 * usize::from(!(100..200).contains(&tick)), 0);
        assert!(ticks[200..].iter().all(|(applied, _)| *applied == 100));
    }

    #[test]
    fn a_version_that_took_twice_the_horizon_earns_credit_for_half_its_size() {
        let (meter, mut credit, start) = (Meter::default(), Credit::default(), Instant::now());
        credit.advance(meter.mark(), start);
        meter.add(Via::Channel, 1000);
        credit.advance(meter.mark(), start + 2 * timing::INGEST_CREDIT_HORIZON);
        assert_eq!(credit.bytes(), 500);
    }

    #[test]
    fn a_flood_of_requests_leaves_channels_a_share() {
        let ticks = flood(|_| 100, 90);
        let applied: usize = ticks[200..].iter().map(|(applied, _)| applied).sum();
        assert!(applied > 100 * 10, "{applied} batches in a hundred ticks");
    }
}
