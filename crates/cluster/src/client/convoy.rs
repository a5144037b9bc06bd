//! Lets one-off reads travel with the subscriptions' rounds.
//!
//! A row that spans many cells costs a packet to each and one back, and a few dozen dashboards that
//! poll such rows send more than all the subscriptions. So while rounds are going to many workers
//! anyway, a wide read's calls wait for the next, and share its packets. Only timing depends on this.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::Host;
use crate::endpoint::lock;
use crate::node::Address;

/// Calls to fewer workers than this are too few to be worth a wait.
const LEAST_WORKERS: usize = 16;
/// Rounds are taken to have stopped after this long without one.
const LONGEST_GAP: Duration = Duration::from_millis(150);
pub const LONGEST_WAIT: Duration = Duration::from_millis(80);

#[derive(Default)]
pub struct Convoy {
    last_round: Mutex<Option<Instant>>,
    waiting: Mutex<BTreeMap<Address, Vec<Bytes>>>,
}

impl Convoy {
    pub fn note_round(&self, workers: usize) {
        if workers >= LEAST_WORKERS {
            *lock(&self.last_round) = Some(Instant::now());
        }
    }

    /// Whether calls to this many workers should wait.
    pub fn takes(&self, workers: usize) -> bool {
        let is_running = lock(&self.last_round).is_some_and(|at| at.elapsed() < LONGEST_GAP);
        workers >= LEAST_WORKERS && is_running
    }

    /// Keeps a message until another goes the same way, or until [`Self::flush`].
    pub fn board(&self, to: &Address, message: Bytes) {
        let mut waiting = lock(&self.waiting);
        waiting.entry(to.clone()).or_default().push(message);
    }

    /// Sends a message, and behind it those that were waiting.
    pub fn lead(&self, host: &dyn Host, to: &Address, message: Bytes) {
        let behind = lock(&self.waiting).remove(to).unwrap_or_default();
        for message in [message].into_iter().chain(behind) {
            host.send(to, message);
        }
    }

    /// Sends whatever still waits for these workers.
    pub fn flush<'a>(&self, host: &dyn Host, workers: impl Iterator<Item = &'a Address>) {
        for to in workers {
            let waiting = lock(&self.waiting).remove(to).unwrap_or_default();
            (waiting.into_iter()).for_each(|message| host.send(to, message));
        }
    }
}
