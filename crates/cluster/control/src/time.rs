//! The cluster's two times, and the jumps that are still in doubt.
//!
//! Every decision carries a *reading*: the time of day on which most hosts agree. It can be wrong by
//! any amount, and a cluster that starts cannot tell a wrong clock from a long outage. So the state
//! derives two times from the readings:
//!
//! - **Running time**, [`ControlState::clock_micros`], adds up the short steps between readings. It
//!   never falls, and an outage or a jump adds at most [`LONGEST_STEP`] to it. Everything that is
//!   discarded for its age goes by it: retained input, archives and tables' deletions. A wrong clock
//!   therefore discards none of them early, and an outage makes none of them larger.
//! - **Version time** is `now()` in a view. It follows the readings forward at once. When they go
//!   back, it stands still until they return or the leader logs [`TimeChange::Fall`].
//!
//! Only recent ranges discard records by version time. `rewind.rs` says how they get them back.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::rewind::Gap;
use crate::{ControlState, Subject, Version, ViewId, timing};

/// The most that one decision adds to the running time, in microseconds. A leader logs far more often.
const LONGEST_STEP: i64 = 2_000_000;
const SMALL_JUMP: i64 = timing::SMALL_CLOCK_JUMP.as_micros() as i64;
/// At most this many jumps are in doubt at once, since each keeps checkpoints in the store.
const MAX_JUMPS: usize = 4;

/// How the version time and the readings stand to the running time. All lengths are in microseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Time {
    /// The next version's time, less the running time.
    skipped: i64,
    /// The next version's time, less the last reading. It is never negative.
    ahead: i64,
    /// What `skipped` would be if every jump were undone. It is unknown in a cluster that was stored
    /// before jumps were recorded, until its clocks are first seen to be past its versions.
    least_skipped: Option<i64>,
    /// The jumps that may yet be undone, oldest first.
    pub jumps: Vec<Jump>,
    /// The views whose checkpoints lack records that have come back into range.
    pub(crate) gaps: BTreeMap<ViewId, Gap>,
    /// A running time such that the cuts have passed all that the log held then. See `eras.rs`.
    #[serde(default)]
    pub entered_micros: i64,
}

/// A large step forward of the version time, after an outage or because the clocks are wrong.
#[derive(Clone, Serialize, Deserialize)]
pub struct Jump {
    /// The last version before it.
    pub after: Version,
    /// The running time at which it was made.
    pub at_micros: i64,
    /// How much of it has not been undone.
    pub length_micros: i64,
    /// How many bytes each stream had logged by the last checkpoint before it.
    pub(crate) input_bytes: Arc<BTreeMap<u64, u64>>,
}

/// A decision about the version time.
#[derive(Serialize, Deserialize)]
pub enum TimeChange {
    /// The version time falls to this decision's reading, and views with ranges are built again.
    /// The next change must be a cut, since a build takes its time from the newest cut.
    Fall,
    /// The jumps up to the one after this version are taken to be true, and nothing is kept for them.
    Accept(Version),
    /// The log lacks what this view needs after a fall, so it is built from its checkpoint.
    CannotReplay(ViewId),
    /// Gives a later [`Time::entered_micros`].
    Entered(i64),
}

impl Time {
    fn note_jump(&mut self, jump: Jump) {
        self.jumps.push(jump);
        if self.jumps.len() > MAX_JUMPS {
            // What is kept for the oldest can undo the second too.
            let second = self.jumps.remove(1).length_micros;
            self.jumps[0].length_micros = self.jumps[0].length_micros.saturating_add(second);
        }
    }

    /// Lets the version time fall to the last reading, which undoes the newest jumps first.
    fn fall(&mut self) {
        let mut fall = std::mem::take(&mut self.ahead);
        self.skipped = self.skipped.saturating_sub(fall);
        self.least_skipped = Some(self.skipped.min(self.least_skipped.unwrap_or(0)));
        for jump in self.jumps.iter_mut().rev() {
            let undone = fall.min(jump.length_micros).max(0);
            (jump.length_micros, fall) = (jump.length_micros - undone, fall - undone);
        }
        self.jumps.retain(|jump| jump.length_micros > SMALL_JUMP);
    }
}

impl ControlState {
    /// The time that a version would have if it were cut now, in microseconds since the Unix epoch.
    pub fn next_time_micros(&self) -> i64 {
        self.clock_micros.saturating_add(self.time.skipped)
    }

    /// The time of day as the leader last logged it.
    pub fn reading_micros(&self) -> i64 {
        self.next_time_micros().saturating_sub(self.time.ahead)
    }

    /// One node's time of day, or the cluster's if the node's is far ahead of that.
    pub fn believable(&self, own_micros: i64) -> i64 {
        match own_micros.saturating_sub(self.reading_micros()) > SMALL_JUMP {
            true => self.reading_micros(),
            false => own_micros,
        }
    }

    /// Whether versions are too far ahead of `reading_micros` simply to wait for it.
    pub fn is_far_ahead_of(&self, reading_micros: i64) -> bool {
        self.next_time_micros().saturating_sub(reading_micros) > SMALL_JUMP
    }

    /// Whether a fall to `reading_micros` is called for, and would undo only jumps that are in doubt.
    pub fn would_undo_jumps(&self, reading_micros: i64) -> bool {
        let lengths = self.time.jumps.iter().map(|jump| jump.length_micros);
        let fall = self.next_time_micros().saturating_sub(reading_micros);
        SMALL_JUMP < fall && fall <= lengths.fold(LONGEST_STEP, i64::saturating_add)
    }

    /// Whether a fall to `reading_micros` would only undo jumps, in doubt or accepted.
    /// Otherwise the clocks are behind now,
    /// or else they were ahead when the cluster was created.
    pub fn do_jumps_explain(&self, reading_micros: i64) -> bool {
        let skipped = reading_micros.saturating_sub(self.clock_micros);
        (self.time.least_skipped).is_none_or(|least| skipped.saturating_add(SMALL_JUMP) >= least)
    }

    /// Moves both times on to a decision's reading.
    pub(crate) fn read_clock(&mut self, reading_micros: i64) {
        let before = self.next_time_micros();
        let step = reading_micros.saturating_sub(self.reading_micros());
        if (-LONGEST_STEP..0).contains(&step) {
            // Clocks differ a little. Counting the same moments twice would make the running time fast.
            return;
        }
        let time = before.max(reading_micros);
        self.clock_micros = match self.is_in_use() {
            true => (self.clock_micros).saturating_add(step.clamp(0, LONGEST_STEP)),
            false => self.clock_micros.max(time),
        };
        self.time.skipped = time.saturating_sub(self.clock_micros);
        self.time.ahead = time.saturating_sub(reading_micros);
        let length_micros = time.saturating_sub(before);
        if length_micros > LONGEST_STEP {
            self.time.least_skipped.get_or_insert(0);
        }
        if length_micros > SMALL_JUMP && self.is_in_use() {
            let saved = self.checkpoints.newest(Subject::Partitions);
            self.time.note_jump(Jump {
                input_bytes: Arc::new(saved.map(|it| it.input_bytes.clone()).unwrap_or_default()),
                after: self.head(),
                at_micros: self.clock_micros,
                length_micros,
            });
        }
    }

    pub(crate) fn change_time(&mut self, change: TimeChange) {
        match change {
            TimeChange::Fall => {
                self.go_on_holding();
                self.time.fall();
                self.rewind_views();
            }
            TimeChange::Accept(version) => self.time.jumps.retain(|jump| jump.after > version),
            TimeChange::CannotReplay(view) => self.give_up_replay(view),
            TimeChange::Entered(micros) => return self.time.entered_micros = micros,
        }
        self.prune_checkpoints();
    }
}

#[cfg(test)]
#[path = "time_tests.rs"]
mod tests;
