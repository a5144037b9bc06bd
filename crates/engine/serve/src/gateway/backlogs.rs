//! Bounds the memory that all of a gateway's slow readers take together.
//!
//! One reader's backlog is bounded by the size of its result, but there may be thousands. Past a
//! limit, the subscriptions with the largest backlogs are ended. Readers that have stopped have a much
//! lower limit than those that are only slow. The largest backlog does not count, so that a reader
//! who is alone in being behind is ended only by the limit on all of the gateway's memory.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, Weak};

use crate::gateway::fair_pool::Claim;
use crate::gateway::inbox::{Inbox, lock};

/// The most that the readers which have stopped may take.
const STOPPED_BYTES: usize = 64 << 20;
/// The most that all may take.
const ALL_BYTES: usize = 1 << 30;
/// Memory is claimed in these, so that most changes of a backlog change no claim.
const CLAIMED_UNIT_BYTES: usize = 1 << 20;

/// The backlogs of the readers that are behind.
#[derive(Debug, Default)]
pub struct Backlogs {
    last_id: AtomicU64,
    ledger: Mutex<Ledger>,
    /// The memory of the largest update that any reader has taken since [`Backlogs::take_load`].
    largest_update: AtomicUsize,
}

#[derive(Debug, Default)]
struct Ledger {
    by_reader: BTreeMap<u64, Backlog>,
    /// The bytes of the readers that are only slow, and of those that have stopped.
    sums: [usize; 2],
    memory: Option<Claim>,
}

impl Ledger {
    fn remove(&mut self, reader: u64) -> Option<Backlog> {
        let backlog = self.by_reader.remove(&reader)?;
        self.sums[usize::from(backlog.has_stopped)] -= backlog.bytes;
        Some(backlog)
    }

    /// Whether the gateway has the memory for them all.
    fn claim(&mut self) -> bool {
        let bytes = (self.sums[0] + self.sums[1]) / CLAIMED_UNIT_BYTES * CLAIMED_UNIT_BYTES;
        self.memory.as_mut().is_none_or(|it| it.set(bytes).is_ok())
    }

    /// A reader that must be ended.
    fn culprit(&mut self) -> Option<u64> {
        if !self.claim() {
            let largest = self.by_reader.iter().max_by_key(|(_, it)| it.bytes);
            return largest.map(|(reader, _)| *reader);
        }
        let ([slow, stopped], all) = (self.sums, &self.by_reader);
        let of_stopped =
            (stopped > STOPPED_BYTES).then(|| excess(all, STOPPED_BYTES, |it| it.has_stopped));
        (of_stopped.flatten())
            .or_else(|| (slow + stopped > ALL_BYTES).then(|| excess(all, ALL_BYTES, |_| true))?)
    }
}

#[derive(Debug)]
pub(super) struct Backlog {
    pub inbox: Weak<Inbox>,
    pub bytes: usize,
    /// Whether its reader has taken nothing for several versions, and is not just pausing in a large update.
    pub has_stopped: bool,
}

impl Backlogs {
    /// None yet. Their sum will be `memory`, whose account must be protected.
    pub fn within(memory: Claim) -> Self {
        let backlogs = Self::default();
        lock(&backlogs.ledger).memory = Some(memory);
        backlogs
    }

    /// About the memory that they take together, plus that of the largest update since the last call.
    pub fn take_load(&self) -> usize {
        let waiting: usize = lock(&self.ledger).sums.iter().sum();
        waiting + self.largest_update.swap(0, Ordering::Relaxed)
    }

    pub(super) fn note_update(&self, bytes: usize) {
        self.largest_update.fetch_max(bytes, Ordering::Relaxed);
    }

    pub(super) fn new_id(&self) -> u64 {
        self.last_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Records a reader's backlog, and returns the inboxes of those that must now be ended.
    pub(super) fn note(&self, reader: u64, backlog: Backlog) -> Vec<Weak<Inbox>> {
        let mut all = lock(&self.ledger);
        let has_grown = all.remove(reader).is_none_or(|known| {
            backlog.bytes > known.bytes || (backlog.has_stopped && !known.has_stopped)
        });
        all.sums[usize::from(backlog.has_stopped)] += backlog.bytes;
        all.by_reader.insert(reader, backlog);
        let mut ended = Vec::new();
        while has_grown && let Some(reader) = all.culprit() {
            ended.extend(all.remove(reader).map(|it| it.inbox));
        }
        ended
    }

    pub(super) fn forget(&self, reader: u64) {
        let mut all = lock(&self.ledger);
        if all.remove(reader).is_some() {
            all.claim();
        }
    }
}

/// The reader with the largest of the backlogs that count, if the rest of them pass `limit`.
fn excess(
    all: &BTreeMap<u64, Backlog>,
    limit: usize,
    counts: impl Fn(&Backlog) -> bool,
) -> Option<u64> {
    let counted = || all.iter().filter(|(_, it)| counts(it));
    let (reader, largest) = counted().max_by_key(|(_, it)| it.bytes)?;
    let sum: usize = counted().map(|(_, it)| it.bytes).sum();
    (sum - largest.bytes > limit).then_some(*reader)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_is_ended_when_the_gateway_has_no_more_memory() {
        let pool = crate::MemoryLimit::new(100 << 20).pool("tests", ALL_BYTES, 0);
        let backlogs = Backlogs::within(pool.account("").claim());
        let ended = |reader, bytes| {
            let backlog = Backlog {
                inbox: Weak::new(),
                bytes,
                has_stopped: false,
            };
            backlogs.note(reader, backlog).len()
        };
        assert_eq!([ended(0, 60 << 20), ended(1, 40 << 20)], [0, 1]);
        assert_eq!(backlogs.take_load(), 40 << 20);
    }

    #[test]
    fn the_largest_of_many_are_ended_and_readers_that_stopped_much_sooner() {
        let backlogs = Backlogs::default();
        let ended = |reader, bytes, has_stopped| {
            let backlog = Backlog {
                inbox: Weak::new(),
                bytes,
                has_stopped,
            };
            backlogs.note(reader, backlog).len()
        };
        assert_eq!(ended(0, 2 * ALL_BYTES, true), 0);
        assert_eq!(ended(1, 100, true), 0);
        assert_eq!(ended(2, 2 * STOPPED_BYTES, false), 0);
        assert_eq!(ended(2, 2 * STOPPED_BYTES, true), 1);
        assert_eq!(
            Vec::from_iter(lock(&backlogs.ledger).by_reader.keys()),
            [&1, &2]
        );
        assert_eq!(ended(3, ALL_BYTES, false), 0);
        assert_eq!(ended(4, ALL_BYTES, false), 1);
    }
}
