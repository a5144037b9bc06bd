//! Flow control from a router to the workers, and the buffer of frames that are still in flight.
//!
//! Workers apply versions in order, and a version cannot be withdrawn once it is cut. A deep queue
//! of versions would therefore delay everything behind it, including the new plan that would
//! relieve an overloaded worker. So a router stops reading ahead when it has used up its *credit*,
//! and the backlog waits in the log instead.
//!
//! The credit is the most that the workers have recently applied in one second, plus a small
//! allowance that lets it grow. When workers keep up, it is raised further to the rate that their
//! round trips show. A version is as slow as its busiest worker, so each version is charged the
//! size of its largest frame. When a value turns hot, its records all enlarge one frame, and the
//! credit runs out before much has been queued for that worker.
//!
//! # Why this is safe and makes progress
//!
//! Credit limits only how far a router reads beyond the newest cut. Input that a logged cut names
//! is always read and sent, so credit affects the size of versions but never what a version means.
//! It cannot deadlock either. The allowance is never zero, so a router with nothing in flight and
//! nothing waiting for a cut may always read. Frames are kept until the frontier passes them, so a
//! lost frame can always be sent again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use skewproof_control::{Version, WorkerId, timing};
use skewproof_net::SentFrames;
use tokio::time::Instant;

/// How much all the routers together may send to a worker beyond its measured throughput. This is
/// about 10,000 rows.
const ALLOWANCE_BYTES: usize = 256 << 10;
/// How many times the allowance is halved after a late version. It is cut so far because one row
/// can cost a thousand times more than usual. It then doubles at each
/// [`timing::CREDIT_DOUBLING_INTERVAL`].
const HALVINGS_WHEN_LATE: u128 = 8;
/// The credit is divided among at least this many versions. If one version took all of it, the
/// workers would be idle from finishing that version until the router heard about it.
const VERSIONS_PER_CREDIT: usize = 3;
/// The credit is divided by this during a change of plan, which needs some of the busiest worker's
/// network and CPU.
const MIGRATION_DIVISOR: usize = 4;
/// The assumed number of bytes that a record adds to the largest frame, until one has been
/// measured.
const GUESSED_RECORD_BYTES: f64 = 16.0;
const MAX_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Credit {
    /// The versions that have not been applied, oldest first.
    sent: VecDeque<Sent>,
    /// The frames of the versions above the frontier, oldest first, each with their total size.
    frames: VecDeque<(Version, usize, BTreeMap<WorkerId, Bytes>)>,
    /// When each recent version was applied, and its largest frame.
    applied: VecDeque<(Instant, usize)>,
    /// When each version that was applied lately had been sent, and its largest frame.
    round_trips: VecDeque<(Instant, usize)>,
    /// Recent one-second throughputs. Each is the sum of `applied` at a moment when it grew, or the
    /// rate extrapolated from quick round trips if that is greater.
    seconds: VecDeque<(Instant, usize)>,
    /// What a record added to the largest frame, in the last version that had any.
    record_bytes: Option<f64>,
    /// When a version was last found to have been in flight for longer than
    /// [`timing::CREDIT_HORIZON`].
    late_at: Option<Instant>,
    /// The best recent one-second throughput during which no version was late, and when it was
    /// measured.
    proof: Option<(Instant, usize)>,
    /// Whether some view is moving to a new plan. Beside a critical view, ordinary ones do not count.
    pub is_migrating: bool,
}

struct Sent {
    version: Version,
    at: Instant,
    largest: usize,
}

impl Credit {
    /// Records that a version's frames have been sent, and keeps them for resending.
    pub fn send(&mut self, version: Version, records: usize, frames: SentFrames, now: Instant) {
        let largest = frames.largest;
        if records > 0 {
            self.record_bytes = Some(largest as f64 / records as f64);
        }
        let sent = Sent {
            version,
            at: now,
            largest,
        };
        let place = self.sent.partition_point(|sent| sent.version <= version);
        self.sent.insert(place, sent);
        let place = self.frames.partition_point(|kept| kept.0 <= version);
        (self.frames).insert(place, (version, frames.bytes, frames.parcels));
    }

    /// Notes that every worker has received `frontier`.
    pub fn forget_frames(&mut self, frontier: Version) {
        self.frames.retain(|(version, ..)| *version > frontier);
    }

    /// Notes that the views which set the pace have applied `applied`.
    pub fn advance(&mut self, applied: Version, now: Instant) {
        if self
            .sent
            .front()
            .is_some_and(|sent| sent.at + timing::CREDIT_HORIZON < now)
        {
            self.late_at = Some(now);
        }
        forget(&mut self.applied, timing::CREDIT_HORIZON, now);
        forget(&mut self.seconds, timing::CREDIT_MEMORY, now);
        forget(&mut self.round_trips, timing::CREDIT_FORESIGHT, now);
        let before = self.applied.len();
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.version <= applied) {
            self.applied.push_back((now, sent.largest));
            self.round_trips.push_back((sent.at, sent.largest));
        }
        if self.applied.len() > before {
            let sum: usize = self.applied.iter().map(|(_, largest)| largest).sum();
            self.seconds.push_back((now, sum.max(self.promised(now))));
            if self
                .late_at
                .is_none_or(|at| at + timing::CREDIT_HORIZON < now)
                && sum >= self.proven(now)
            {
                self.proof = Some((now, sum));
            }
        }
    }

    /// The bytes that the workers would apply in [`timing::CREDIT_FORESIGHT`] at their best recent
    /// rate. The rate over an interval counts only the versions that were both sent and applied
    /// within it.
    fn promised(&self, now: Instant) -> usize {
        if self.halvings(now) > 0 {
            return 0;
        }
        let (mut bytes, mut best) = (0, 0.0);
        for (sent_at, largest) in self.round_trips.iter().rev() {
            bytes += largest;
            let took = timing::CREDIT_MIN_ROUND_TRIP.max(now - *sent_at);
            best = f64::max(best, bytes as f64 / took.as_secs_f64());
        }
        (best * timing::CREDIT_FORESIGHT.as_secs_f64()) as usize
    }

    /// How many of the halvings after the last late version are still in effect.
    fn halvings(&self, now: Instant) -> u128 {
        let recovered =
            |at: Instant| (now - at).as_millis() / timing::CREDIT_DOUBLING_INTERVAL.as_millis();
        (self.late_at).map_or(0, |at| HALVINGS_WHEN_LATE.saturating_sub(recovered(at)))
    }

    fn proven(&self, now: Instant) -> usize {
        let proof = self
            .proof
            .filter(|(at, _)| now < *at + timing::CREDIT_PROOF_LIFETIME);
        proof.map_or(0, |(_, bytes)| bytes)
    }

    /// Excludes an outage of the control log, from `quiet_since` until `now`, from all
    /// measurements. The outage says nothing about the workers' speed, and the backlog that it
    /// leaves needs the full credit.
    pub fn skip_outage(&mut self, quiet_since: Instant, now: Instant) {
        let outage = now - quiet_since;
        if outage > timing::CREDIT_HORIZON {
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
            / if self.is_migrating {
                MIGRATION_DIVISOR
            } else {
                1
            };
        next + sent < allowance + applied
            && next < allowance + applied / VERSIONS_PER_CREDIT
            && self.frames.iter().map(|(_, bytes, _)| bytes).sum::<usize>() < MAX_BYTES
    }

    /// The parcels with the frames for `worker` that follow version `after`, for resending.
    pub fn frames_after(&self, worker: WorkerId, after: Version) -> impl Iterator<Item = &Bytes> {
        let later = self.frames.iter().filter(move |kept| kept.0 > after);
        later.filter_map(move |(_, _, frames)| frames.get(&worker))
    }
}

fn forget(notes: &mut VecDeque<(Instant, usize)>, age: Duration, now: Instant) {
    while notes.pop_front_if(|(at, _)| *at + age < now).is_some() {}
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: usize = ALLOWANCE_BYTES;

    fn frames(sizes: [usize; 4]) -> SentFrames {
        SentFrames {
            parcels: (0..).zip(sizes.map(|size| vec![0; size].into())).collect(),
            largest: sizes.into_iter().fold(0, usize::max),
            bytes: sizes.into_iter().sum(),
        }
    }

    /// How many records may be read.
    fn room(credit: &Credit, now: Instant) -> usize {
        (0..)
            .take_while(|&uncut| credit.has_room(uncut, 1, now))
            .count()
    }

    #[test]
    fn the_credit_follows_what_was_applied_lately_and_no_version_takes_all_of_it() {
        let (mut credit, start) = (Credit::default(), Instant::now());
        credit.send(1, 3072, frames([3 * FULL; 4]), start);
        assert_eq!(room(&credit, start), 0);

        let start = start + timing::CREDIT_HORIZON;
        credit.advance(1, start);
        assert_eq!(room(&credit, start), 2048);
        credit.send(2, 2048, frames([2 * FULL; 4]), start);
        assert_eq!(room(&credit, start), 2048);

        let start = start + timing::CREDIT_HORIZON;
        credit.advance(2, start);
        credit.advance(2, start + timing::CREDIT_MEMORY);
        assert!(room(&credit, start + timing::CREDIT_MEMORY) > 2048);
        credit.advance(2, start + 2 * timing::CREDIT_MEMORY);
        assert_eq!(room(&credit, start + 2 * timing::CREDIT_MEMORY), 1024);
    }

    #[test]
    fn a_quick_round_trip_opens_the_credit_further_unless_a_move_needs_the_room() {
        let room_after = |round_trip, is_migrating| {
            let (mut credit, start) = (Credit::default(), Instant::now());
            credit.send(1, 1024, frames([FULL; 4]), start);
            credit.advance(1, start + round_trip);
            credit.is_migrating = is_migrating;
            room(&credit, start + round_trip)
        };
        let slow = room_after(timing::CREDIT_FORESIGHT, false);
        assert!(room_after(timing::CREDIT_MIN_ROUND_TRIP, false) > 2 * slow);
        assert!(room_after(timing::CREDIT_MIN_ROUND_TRIP, true) < 2 * slow);
    }

    #[test]
    fn the_credit_closes_when_one_worker_gets_all_the_records() {
        let room_after = |sizes| {
            let mut credit = Credit::default();
            credit.send(1, 1024, frames(sizes), Instant::now());
            room(&credit, Instant::now())
        };
        assert_eq!(room_after([FULL / 4; 4]), 3072);
        assert_eq!(room_after([FULL, 0, 0, 0]), 0);
    }

    #[test]
    fn an_outage_of_the_log_leaves_the_credit_as_it_was() {
        let (mut credit, start) = (Credit::default(), Instant::now());
        credit.send(1, 3072, frames([3 * FULL; 4]), start);
        credit.advance(1, start);
        credit.send(2, 1024, frames([FULL; 4]), start);
        let (before, later) = (room(&credit, start), start + 2 * timing::CREDIT_MEMORY);
        credit.skip_outage(start, later);
        credit.advance(1, later);
        assert_eq!(room(&credit, later), before);
    }

    #[test]
    fn a_stall_does_not_shrink_the_credit_of_workers_that_have_been_fast() {
        let (mut credit, start) = (Credit::default(), Instant::now());
        credit.send(1, 2048, frames([2 * FULL; 4]), start);
        credit.advance(1, start);
        credit.send(2, 0, frames([0; 4]), start);
        let late = start + 10 * timing::CREDIT_HORIZON;
        credit.advance(2, late);
        assert_eq!(room(&credit, late), 1024);
    }

    #[test]
    fn a_few_slow_records_shrink_the_credit_for_a_while() {
        let (mut credit, start) = (Credit::default(), Instant::now());
        credit.send(1, 64, frames([1024; 4]), start);
        let late = start + 2 * timing::CREDIT_HORIZON;
        credit.advance(1, late);
        assert!(room(&credit, late) < 100);
        assert!(room(&credit, late + 8 * timing::CREDIT_DOUBLING_INTERVAL) > FULL / 16);
    }
}
