//! The reasons for which a cluster has halted, and what must be restored before it can resume.
//!
//! A version number must always mean the same input. If the log loses entries that a node has acted
//! on, carrying on could give an old version number a new meaning, so the cluster stops deciding
//! and publishing instead.
//!
//! Each [`Loss`] is logged with the checksum of the prefix that is missing. Any node can therefore
//! check later whether exactly those entries are back, and other entries at the same offsets do not
//! pass. A `Resume` command names the entry that reported the loss, so a late or repeated one
//! cannot clear a newer loss. The halt ends when no loss remains.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Mark, Position};

/// Losses beyond this number are not recorded. A node that knows of one reports it again later.
const MAX_LOSSES: usize = 64;

/// How long a halted node waits before it checks the log again. The longer a check took, the longer
/// the pause.
pub fn pause_after_check(took: Duration) -> Duration {
    (4 * took).clamp(Duration::from_secs(2), Duration::from_secs(60))
}

/// Something that the log should hold and does not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loss {
    /// What is missing.
    pub lacking: Lacking,
    /// An explanation for the operator.
    pub why: String,
}

/// The data that a [`Loss`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lacking {
    /// This prefix of the control log.
    Control(Mark),
    /// The part of an input partition that the newest cut names, and also the prefix `read`.
    Input {
        /// The input partition.
        partition: u32,
        /// A prefix that a router had read, which may go beyond the newest cut.
        read: Position,
    },
    /// A snapshot from which the trimmed control log can be read. This loss is never logged,
    /// because no node could read the log. Each node detects it for itself.
    Snapshot,
}

/// The losses that have not been repaired. Each is stored with the prefix of the control log that
/// ends with its report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Halt(Vec<(Mark, Loss)>);

impl Halt {
    /// What is missing, each with the mark that identifies its report.
    pub fn losses(&self) -> impl Iterator<Item = (Mark, Lacking)> {
        self.0.iter().map(|(report, loss)| (*report, loss.lacking))
    }

    /// Whether the control log itself is short, so that nothing else in it can be believed.
    pub fn lacks_control(&self) -> bool {
        self.losses()
            .any(|(_, lacking)| !matches!(lacking, Lacking::Input { .. }))
    }

    /// Records a loss that was reported at `report`, unless it is already known.
    pub fn add(&mut self, report: Mark, loss: Loss) {
        if self.0.len() < MAX_LOSSES && self.losses().all(|(_, known)| known != loss.lacking) {
            self.0.push((report, loss));
        }
    }

    /// The halt that remains, if any, once the loss that was reported at `report` has been
    /// repaired.
    pub(crate) fn without(mut self, report: Mark) -> Option<Self> {
        self.0.retain(|(known, _)| *known != report);
        (!self.0.is_empty()).then_some(self)
    }
}

impl fmt::Display for Halt {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first = self.0.first().map_or("", |(_, loss)| &loss.why);
        write!(out, "{first}. It carries on when the log is whole again")
    }
}
