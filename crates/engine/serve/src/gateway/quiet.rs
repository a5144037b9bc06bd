//! Lets a selection that has not changed reach a version without anything being done for it.
//!
//! A lane has one [`Clock`], which *ticks* once for each version. Each selection has a [`Quiet`], from
//! which its readers work out how far their rows are known to be unchanged.
//!
//! # Invariant
//!
//! Before the clock ticks for a version, each selection has had no news, or has put its changes in its
//! readers' inboxes, or has been *halted*. A reader asks its `Quiet` while it has its inbox locked. So
//! it already has every change up to the version that it is told.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use tokio::sync::Notify;

use crate::gateway::inbox::lock;

/// How many of the latest ticks are remembered.
pub(super) const RECENT_VERSIONS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Clock {
    newest: AtomicU64,
    recent: Mutex<VecDeque<u64>>,
    /// Is notified when some readers may have reached a version that is in no inbox.
    pub ticked: Notify,
}

impl Clock {
    pub fn tick(&self, version: u64) {
        let mut recent = lock(&self.recent);
        if recent.back() < Some(&version) {
            if recent.len() == RECENT_VERSIONS {
                recent.pop_front();
            }
            recent.push_back(version);
            self.newest.store(version, SeqCst);
        }
        drop(recent);
        self.ticked.notify_waiters();
    }

    fn last_before(&self, version: u64) -> u64 {
        let recent = lock(&self.recent);
        recent
            .iter()
            .copied()
            .rfind(|it| *it < version)
            .unwrap_or(0)
    }
}

/// The versions for which one selection's readers have all its changes.
#[derive(Debug)]
pub(super) struct Quiet {
    pub clock: Arc<Clock>,
    span: Mutex<Span>,
}

#[derive(Debug)]
struct Span {
    /// It has skipped no tick from this version on.
    since: u64,
    reached: u64,
    is_halted: bool,
}

impl Quiet {
    /// For a selection that is publishing `version`.
    pub fn new(clock: Arc<Clock>, version: u64) -> Self {
        let span = Mutex::new(Span {
            since: version,
            reached: version,
            is_halted: false,
        });
        Self { clock, span }
    }

    fn end_of(&self, span: &Span) -> u64 {
        match span.is_halted {
            true => span.reached,
            false => span.reached.max(self.clock.newest.load(SeqCst)),
        }
    }

    /// The latest of those versions.
    pub fn through(&self) -> u64 {
        self.end_of(&lock(&self.span))
    }

    /// Whether `version` is among them. Rows may have come and gone between two ticks.
    pub fn covers(&self, version: u64) -> bool {
        let span = lock(&self.span);
        (span.since..=self.end_of(&span)).contains(&version)
            && lock(&self.clock.recent).contains(&version)
    }

    /// Stops following the clock.
    pub fn halt(&self) {
        let mut span = lock(&self.span);
        (span.reached, span.is_halted) = (self.end_of(&span), true);
    }

    /// Follows the clock again, now that the changes up to `version` are in the inboxes.
    pub fn resume(&self, version: u64) {
        let mut span = lock(&self.span);
        if span.is_halted && span.reached < self.clock.last_before(version) {
            span.since = version;
        }
        (span.reached, span.is_halted) = (version, false);
    }
}
