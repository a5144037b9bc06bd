//! How much a router lets be on its way to the workers, and the frames that are.
//!
//! Whatever has been cut must be applied before anything can help, a new plan included. So the window
//! is the most that the workers have lately applied in a second: when one falls behind, records wait in
//! the log, versions stay small and keep coming, and a migration is never far back in the queue. When
//! they keep up, the window opens to the rate that their round trips show.
//!
//! A version is as slow as its busiest worker, so it counts for the bytes of its largest frame. The
//! window thus closes as soon as a value turns hot, before a second of it is poured on one worker.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::Version;
use crate::control::WorkerId;

/// Well above the time from a cut until the floor passes it, or a healthy cluster would be slowed.
const HORIZON: Duration = Duration::from_secs(1);
/// A good second is remembered this long, so that one worker's hiccup does not idle all the others.
const MEMORY: Duration = Duration::from_secs(2);
/// Workers that have applied some versions in less than this may be sent that much at the same rate.
/// Otherwise a new feed would be held to a few round trips' worth, far less than a second's.
const FORESIGHT: Duration = Duration::from_millis(800);
/// No rate is inferred from a shorter time than this.
const SHORTEST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// What the routers together may send a worker beyond what it has shown it can do: some 10,000 rows.
const ALLOWANCE_BYTES: usize = 256 << 10;
/// A row may cost a thousand times the usual. So a late version halves the allowance this often,
/// and it doubles again at each interval.
const HALVINGS_WHEN_LATE: u128 = 8;
const DOUBLING_INTERVAL: Duration = Duration::from_secs(2);
/// A stalled machine makes versions late too. So the allowance stays above half of the best second
/// that was applied on time within this long.
const PROOF_LIFETIME: Duration = Duration::from_secs(30);
/// One version may take this part of what was applied. If it took all, workers would stand idle
/// until the router heard that they had finished it.
const VERSIONS_IN_A_WINDOW: usize = 3;
/// A move to a new plan needs the busiest worker's link and thread, so the window is this much smaller.
const SHRINKAGE_IN_A_MOVE: usize = 4;
/// What a record is taken to add to the largest frame, until a version has shown it.
const GUESSED_RECORD_BYTES: f64 = 16.0;
const MOST_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Window {
    /// Versions above the floor, oldest first.
    sent: VecDeque<Sent>,
    /// When the floor passed each recent version, and its largest frame.
    applied: VecDeque<(Instant, usize)>,
    /// When each version that was applied lately had been sent, and its largest frame.
    round_trips: VecDeque<(Instant, usize)>,
    /// The sum of `applied` each time that it grew, or what a quick round trip promised if that is more.
    seconds: VecDeque<(Instant, usize)>,
    /// What a record added to the largest frame, in the last version that had any.
    record_bytes: Option<f64>,
    /// When a version was last seen to have been on its way for longer than the horizon.
    late_at: Option<Instant>,
    /// The best recent second in which no version was late.
    proof: Option<(Instant, usize)>,
    /// Whether some view is moving to a new plan.
    pub makes_way: bool,
}

struct Sent {
    version: Version,
    at: Instant,
    largest: usize,
    bytes: usize,
    frames: BTreeMap<WorkerId, Bytes>,
}

impl Window {
    pub fn send(
        &mut self,
        version: Version,
        records: usize,
        frames: BTreeMap<WorkerId, Bytes>,
        now: Instant,
    ) {
        let largest = frames.values().map(Bytes::len).max().unwrap_or(0);
        if records > 0 {
            self.record_bytes = Some(largest as f64 / records as f64);
        }
        let sent = Sent {
            version,
            at: now,
            largest,
            bytes: frames.values().map(Bytes::len).sum(),
            frames,
        };
        let place = self.sent.partition_point(|sent| sent.version <= version);
        self.sent.insert(place, sent);
    }

    /// Notes that every worker has applied `floor`.
    pub fn advance(&mut self, floor: Version, now: Instant) {
        if self
            .sent
            .front()
            .is_some_and(|sent| sent.at + HORIZON < now)
        {
            self.late_at = Some(now);
        }
        forget(&mut self.applied, HORIZON, now);
        forget(&mut self.seconds, MEMORY, now);
        forget(&mut self.round_trips, FORESIGHT, now);
        let before = self.applied.len();
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.version <= floor) {
            self.applied.push_back((now, sent.largest));
            self.round_trips.push_back((sent.at, sent.largest));
        }
        if self.applied.len() > before {
            let sum: usize = self.applied.iter().map(|(_, largest)| largest).sum();
            self.seconds.push_back((now, sum.max(self.promised(now))));
            if self.late_at.is_none_or(|at| at + HORIZON < now) && sum >= self.proven(now) {
                self.proof = Some((now, sum));
            }
        }
    }

    /// What the workers would apply in [`FORESIGHT`], at the best rate that they have just shown.
    /// Only what was both sent and applied within a time counts towards its rate.
    fn promised(&self, now: Instant) -> usize {
        if self.halvings(now) > 0 {
            return 0;
        }
        let (mut bytes, mut best) = (0, 0.0);
        for (sent_at, largest) in self.round_trips.iter().rev() {
            bytes += largest;
            let took = SHORTEST_ROUND_TRIP.max(now - *sent_at);
            best = f64::max(best, bytes as f64 / took.as_secs_f64());
        }
        (best * FORESIGHT.as_secs_f64()) as usize
    }

    /// How many times the allowance is still halved, since a version was late.
    fn halvings(&self, now: Instant) -> u128 {
        let recovered = |at: Instant| (now - at).as_millis() / DOUBLING_INTERVAL.as_millis();
        (self.late_at).map_or(0, |at| HALVINGS_WHEN_LATE.saturating_sub(recovered(at)))
    }

    fn proven(&self, now: Instant) -> usize {
        let proof = self.proof.filter(|(at, _)| now < *at + PROOF_LIFETIME);
        proof.map_or(0, |(_, bytes)| bytes)
    }

    /// Takes no account of the time since `quiet_since`, if the control log has shown nothing for
    /// that long. It says nothing of the workers, and a backlog now needs the window as it was.
    pub fn skip_outage(&mut self, quiet_since: Instant, now: Instant) {
        let outage = now - quiet_since;
        if outage > HORIZON {
            let notes = self.applied.iter_mut().chain(&mut self.seconds);
            let sent = self.sent.iter_mut().map(|sent| &mut sent.at);
            for at in notes.map(|(at, _)| at).chain(sent) {
                *at = now.min(*at + outage);
            }
        }
    }

    /// Whether more may be read, when `uncut` records have been read and are in no version yet.
    pub fn has_room(&self, uncut: usize, routers: usize, now: Instant) -> bool {
        let full = ALLOWANCE_BYTES / routers.max(1);
        let allowance = (full >> self.halvings(now))
            .max(full.min(self.proven(now) / 2))
            .max(1);
        let next = (uncut as f64 * self.record_bytes.unwrap_or(GUESSED_RECORD_BYTES)) as usize;
        let sent: usize = self.sent.iter().map(|sent| sent.largest).sum();
        let applied = self.seconds.iter().map(|(_, sum)| *sum).fold(0, usize::max);
        let applied = applied
            / if self.makes_way {
                SHRINKAGE_IN_A_MOVE
            } else {
                1
            };
        next + sent < allowance + applied
            && next < allowance + applied / VERSIONS_IN_A_WINDOW
            && self.sent.iter().map(|sent| sent.bytes).sum::<usize>() < MOST_BYTES
    }

    /// A worker's frames after a version, for when it has missed some.
    pub fn frames_after(&self, worker: WorkerId, after: Version) -> impl Iterator<Item = &Bytes> {
        let later = self.sent.iter().filter(move |sent| sent.version > after);
        later.filter_map(move |sent| sent.frames.get(&worker))
    }
}

fn forget(notes: &mut VecDeque<(Instant, usize)>, age: Duration, now: Instant) {
    while notes.pop_front_if(|(at, _)| *at + age < now).is_some() {}
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: usize = ALLOWANCE_BYTES;

    fn frames(sizes: [usize; 4]) -> BTreeMap<WorkerId, Bytes> {
        (0..).zip(sizes.map(|size| vec![0; size].into())).collect()
    }

    /// How many records may be read.
    fn room(window: &Window, now: Instant) -> usize {
        (0..)
            .take_while(|&uncut| window.has_room(uncut, 1, now))
            .count()
    }

    #[test]
    fn the_window_follows_what_was_applied_lately_and_no_version_takes_all_of_it() {
        let (mut window, start) = (Window::default(), Instant::now());
        window.send(1, 3072, frames([3 * FULL; 4]), start);
        assert_eq!(room(&window, start), 0);

        let start = start + HORIZON;
        window.advance(1, start);
        assert_eq!(room(&window, start), 2048);
        window.send(2, 2048, frames([2 * FULL; 4]), start);
        assert_eq!(room(&window, start), 2048);

        let start = start + HORIZON;
        window.advance(2, start);
        window.advance(2, start + MEMORY);
        assert!(room(&window, start + MEMORY) > 2048);
        window.advance(2, start + 2 * MEMORY);
        assert_eq!(room(&window, start + 2 * MEMORY), 1024);
    }

    #[test]
    fn a_quick_round_trip_opens_the_window_further_unless_a_move_needs_the_room() {
        let room_after = |round_trip, makes_way| {
            let (mut window, start) = (Window::default(), Instant::now());
            window.send(1, 1024, frames([FULL; 4]), start);
            window.advance(1, start + round_trip);
            window.makes_way = makes_way;
            room(&window, start + round_trip)
        };
        let slow = room_after(FORESIGHT, false);
        assert!(room_after(SHORTEST_ROUND_TRIP, false) > 2 * slow);
        assert!(room_after(SHORTEST_ROUND_TRIP, true) < 2 * slow);
    }

    #[test]
    fn the_window_closes_when_one_worker_gets_all_the_records() {
        let room_after = |sizes| {
            let mut window = Window::default();
            window.send(1, 1024, frames(sizes), Instant::now());
            room(&window, Instant::now())
        };
        assert_eq!(room_after([FULL / 4; 4]), 3072);
        assert_eq!(room_after([FULL, 0, 0, 0]), 0);
    }

    #[test]
    fn an_outage_of_the_log_leaves_the_window_as_it_was() {
        let (mut window, start) = (Window::default(), Instant::now());
        window.send(1, 3072, frames([3 * FULL; 4]), start);
        window.advance(1, start);
        window.send(2, 1024, frames([FULL; 4]), start);
        let (before, later) = (room(&window, start), start + 2 * MEMORY);
        window.skip_outage(start, later);
        window.advance(1, later);
        assert_eq!(room(&window, later), before);
    }

    #[test]
    fn a_stall_does_not_shrink_the_window_of_workers_that_have_been_fast() {
        let (mut window, start) = (Window::default(), Instant::now());
        window.send(1, 2048, frames([2 * FULL; 4]), start);
        window.advance(1, start);
        window.send(2, 0, frames([0; 4]), start);
        let late = start + 10 * HORIZON;
        window.advance(2, late);
        assert_eq!(room(&window, late), 1024);
    }

    #[test]
    fn a_few_slow_records_shrink_the_window_for_a_while() {
        let (mut window, start) = (Window::default(), Instant::now());
        window.send(1, 64, frames([1024; 4]), start);
        let late = start + 2 * HORIZON;
        window.advance(1, late);
        assert!(room(&window, late) < 100);
        assert!(room(&window, late + 8 * DOUBLING_INTERVAL) > FULL / 16);
    }
}
