//! How much a router lets be on its way to the workers, and the frames that are.
//!
//! Whatever has been cut must be applied before anything can help, a new plan included. So the window
//! is what the workers applied in the last second: when one falls behind, records wait in the log,
//! versions stay small and keep coming, and a migration is never far back in the queue. When they
//! keep up, the window doubles with each round trip.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::Version;
use crate::control::WorkerId;

/// Well above the time from a cut until the floor passes it, or a healthy cluster would be slowed.
const HORIZON: Duration = Duration::from_secs(1);
/// The window after a pause.
const LEAST_RECORDS: usize = 64 << 10;
const MOST_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Window {
    /// Versions above the floor, oldest first.
    sent: VecDeque<Sent>,
    /// When the floor passed each recent version, and its records.
    applied: VecDeque<(Instant, usize)>,
}

struct Sent {
    version: Version,
    records: usize,
    bytes: usize,
    frames: BTreeMap<WorkerId, Bytes>,
}

impl Window {
    pub fn send(&mut self, version: Version, records: usize, frames: BTreeMap<WorkerId, Bytes>) {
        let bytes = frames.values().map(Bytes::len).sum();
        let at = self.sent.partition_point(|sent| sent.version <= version);
        self.sent.insert(
            at,
            Sent {
                version,
                records,
                bytes,
                frames,
            },
        );
    }

    /// Notes that every worker has applied `floor`.
    pub fn advance(&mut self, floor: Version, now: Instant) {
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.version <= floor) {
            self.applied.push_back((now, sent.records));
        }
        while self
            .applied
            .pop_front_if(|(at, _)| *at + HORIZON < now)
            .is_some()
        {}
    }

    /// Whether more may be read, when `uncut` records have been read and are in no version yet.
    pub fn has_room(&self, uncut: usize) -> bool {
        let in_flight = uncut + self.sent.iter().map(|sent| sent.records).sum::<usize>();
        let applied: usize = self.applied.iter().map(|(_, records)| records).sum();
        in_flight < LEAST_RECORDS + applied
            && self.sent.iter().map(|sent| sent.bytes).sum::<usize>() < MOST_BYTES
    }

    /// A worker's frames after a version, for when it has missed some.
    pub fn frames_after(&self, worker: WorkerId, after: Version) -> impl Iterator<Item = &Bytes> {
        let later = self.sent.iter().filter(move |sent| sent.version > after);
        later.filter_map(move |sent| sent.frames.get(&worker))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_follows_what_was_applied_lately() {
        let (mut window, start) = (Window::default(), Instant::now());
        window.send(1, LEAST_RECORDS, BTreeMap::new());
        assert!(!window.has_room(0));

        window.advance(1, start);
        assert!(window.has_room(2 * LEAST_RECORDS - 1));
        assert!(!window.has_room(2 * LEAST_RECORDS));

        window.advance(1, start + 2 * HORIZON);
        assert!(window.has_room(LEAST_RECORDS - 1));
        assert!(!window.has_room(LEAST_RECORDS));
    }
}
