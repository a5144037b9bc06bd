//! Makes a commit known before it is decided, so that no reader can pass one that is in doubt.
//!
//! A gateway announces the commits and definitions that it is about to log, reads that back, and only then
//! checks that their clients are still waiting. The entry that decides them names the announcement, and counts
//! only while that is open. Any node may close it first, which makes them *void*.
//!
//! So if a client has been told that the outcome is unknown, or has hung up, its commit was announced before
//! that or is never decided. Whoever looks afterwards finds it announced, decided or void, and can wait for
//! it or close it. The argument uses no clock.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ControlState;

/// The code of the answer to an entry whose announcement was closed first. It has had no effect.
pub const VOID: &str = "40000";
/// An announcement that nobody has closed lapses after this much running time.
const LIFETIME_MICROS: i64 = 10_000_000;

/// What a gateway is about to decide.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Announcement {
    /// By which its gateway knows it.
    pub id: u64,
    /// The ids of the streams and tables that get records.
    pub written: BTreeSet<u64>,
    /// Whether the catalog changes.
    pub defines: bool,
    /// The ids of the streams and tables that are dropped, renamed or altered.
    pub altered: BTreeSet<u64>,
    /// Those of them that get a [fence](crate::Fences).
    #[serde(default)]
    pub fenced: BTreeSet<u64>,
}

/// An announcement that is open.
#[derive(Clone, Serialize, Deserialize)]
pub struct Announced {
    /// No other has had it, even if the log has repeated this one.
    pub number: u64,
    /// When it was logged, by [`ControlState::clock_micros`].
    pub at_micros: i64,
    /// The epoch of its fences.
    #[serde(default)]
    pub epoch: u64,
    /// What it says.
    pub what: Arc<Announcement>,
}

/// The announcements that are open, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Announcements {
    open: Vec<Announced>,
    last_number: u64,
}

impl Announcements {
    /// Closes one, and says whether it was open.
    pub fn close(&mut self, number: u64) -> bool {
        (self.open.extract_if(.., |it| it.number == number)).count() > 0
    }

    pub fn close_lapsed(&mut self, now_micros: i64) {
        (self.open).retain(|it| now_micros - it.at_micros <= LIFETIME_MICROS);
    }
}

impl ControlState {
    /// The announcements that are open, oldest first.
    pub fn announced(&self) -> &[Announced] {
        &self.announcements.open
    }

    pub(crate) fn announce(&mut self, what: Announcement) {
        if !what.fenced.is_empty() {
            self.binding = self.mark;
        }
        self.announcements.last_number += 1;
        self.announcements.open.push(Announced {
            number: self.announcements.last_number,
            at_micros: self.clock_micros,
            epoch: self.fences.raise(&what.fenced),
            what: Arc::new(what),
        });
    }
}
