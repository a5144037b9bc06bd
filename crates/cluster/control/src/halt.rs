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
//!
//! A loss of control entries rests on one node's word, which no other node can check. An operator
//! who knows better can therefore [lift](Halt::lifted_by) it, by the number in the halt's message.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ControlState, Mark, Position};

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
    /// The whole log of this other cluster. Either that was emptied, or the node that remembers it
    /// has an old disk. So this halts only a log in which nothing has been defined, and only for as
    /// long as a node keeps reporting it.
    Cluster(ClusterId),
}

impl Lacking {
    /// Whether it is the log of another cluster.
    pub fn is_other_cluster(self) -> bool {
        matches!(self, Self::Cluster(_))
    }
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

    /// The reports that an operator withdraws by giving `number`: those of lost control entries, up
    /// to the one that has this checksum. The number therefore says nothing about later reports.
    pub fn lifted_by(&self, number: u32) -> Vec<Mark> {
        let mut reports = Vec::from_iter(self.liftable());
        let last = reports.iter().rposition(|it| it.checksum == number);
        reports.truncate(last.map_or(0, |last| last + 1));
        reports
    }

    /// A loss that only this node knows of has no report in the log.
    fn liftable(&self) -> impl Iterator<Item = Mark> {
        self.losses().filter_map(|(report, lacking)| {
            (matches!(lacking, Lacking::Control(_)) && report.offset > 0).then_some(report)
        })
    }

    /// The halt that remains, if any, once the loss that was reported at `report` has been
    /// repaired.
    fn without(mut self, report: Mark) -> Option<Self> {
        self.0.retain(|(known, _)| *known != report);
        (!self.0.is_empty()).then_some(self)
    }
}

impl ControlState {
    /// Forgets the loss that was reported at `report`. If that was of control entries, an operator may have given them
    /// up, and the input may still have records of the streams that they created. Those then count as dropped.
    pub(crate) fn withdraw_loss(&mut self, report: Mark) {
        let Some(halt) = self.halted.take() else {
            return;
        };
        let skipped = self.rules.ids_skipped_after_loss;
        if skipped > 0 && self.catalog.seed.is_some() && halt.liftable().any(|it| it == report) {
            Arc::make_mut(&mut self.catalog).last_id += skipped;
            self.catalog_epoch += 1;
            self.fences.skip(skipped);
        }
        self.halted = halt.without(report);
    }
}

impl fmt::Display for Halt {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first = self.0.first().map_or("", |(_, loss)| &loss.why);
        write!(out, "{first}. It carries on when the log is whole again")?;
        match self.liftable().last() {
            Some(report) => write!(out, " (halt number {})", report.checksum),
            None => Ok(()),
        }
    }
}
