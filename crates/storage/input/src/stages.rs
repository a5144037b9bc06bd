//! Holds a commit's records in their partition, unseen, until a later entry says whether they enter.
//!
//! The invariant is that a staged commit takes effect *as of its stage*, however late it enters. Guarded
//! commits of its keys wait for it, and a key that is put meanwhile keeps that put. Only the partition's
//! entries decide this, so every reader agrees.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::claims::{Arrival, SectionKeys};
use crate::guard::{KeyPrint, meet};
use crate::{Guard, Malformed, Producer, Records, Stamp, pack_stamped};

/// Heads an entry that has nothing else but one commit's unnumbered records for one stream.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stage {
    /// No other stage in its partition has it.
    pub id: u64,
    /// After this time on the cluster's clock, a router discards it, unless the control log has committed it.
    pub deadline_micros: i64,
    /// The guard that must let it in, if its records depend on stored rows.
    pub guard: Option<Guard>,
    /// As in a [`Claim`](crate::Claim).
    pub key_slots: Vec<usize>,
    /// The keys that guarded commits must wait for, as in a [`Claim`](crate::Claim).
    pub keys: Option<Vec<u64>>,
    /// Whether the last record of a key wins in its table, so that it must give way to later puts.
    pub yields: bool,
    /// Whether the control log decides it together with others. Such stages of one key take turns, or two
    /// transactions could win in different tables.
    pub is_joint: bool,
    /// Whether its commit has yet to create its stream. Another stream may get that id, and a replay of that
    /// one starts after this entry. So it has no say in any verdict.
    pub is_early: bool,
}

impl Stage {
    /// Whether readers may turn it away, so that its gateway must ask for their verdict.
    pub fn is_judged(&self) -> bool {
        self.guard.is_some() || (self.is_joint && self.yields && !self.is_early)
    }
}

/// The entry that lets a stage of `stream` enter, or else discards it. The first one counts.
pub fn stage_ending(stream: u64, id: u64, enters: bool, stamp: Stamp) -> Result<Bytes, Malformed> {
    let guard = Guard::EndStage { id, enters };
    pack_stamped(&[Records::none(stream, Producer::Guarded(guard))], stamp)
}

/// A stage that has not ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Staged {
    /// The id of its stream, which its commit may have yet to create.
    pub stream: u64,
    /// Its head.
    pub stage: Arc<Stage>,
    pub(crate) entry: Bytes,
    /// Its keys that have been put since.
    overtaken: imbl::OrdSet<KeyPrint>,
    /// Whether it was logged as a [`Guard::Stage`]. [`Claims`](crate::Claims) saves this.
    #[serde(skip)]
    pub(crate) ignores_repeats: bool,
}

impl Staged {
    pub(crate) fn new(stream: u64, stage: Arc<Stage>, entry: Bytes, ignores_repeats: bool) -> Self {
        Self {
            stream,
            stage,
            entry,
            overtaken: imbl::OrdSet::new(),
            ignores_repeats,
        }
    }

    /// Whether it has any of these `keys` of `table`.
    pub(crate) fn holds(&self, table: u64, keys: Option<&[u64]>) -> bool {
        self.stream == table && !self.stage.is_early && meet(self.stage.keys.as_deref(), keys)
    }

    /// Notes that some rows of a section have entered its table, and count as later.
    pub(crate) fn overtake(&mut self, keys: &mut SectionKeys, arrival: &Arrival) {
        if !self.stage.yields {
            return;
        }
        let prints = keys.prints(&self.stage.key_slots).unwrap_or_default();
        let rows = arrival.rows(self.ignores_repeats);
        for print in rows.filter_map(|row| prints.get(row)) {
            if meet(self.stage.keys.as_deref(), Some(&[print.0])) {
                self.overtaken.insert(*print);
            }
        }
    }

    /// The rows of one of its sections that nothing has overtaken.
    pub(crate) fn standing(&self, keys: &mut SectionKeys) -> Vec<Range<usize>> {
        let count = keys.entry.sections[keys.section].rows();
        let prints = match self.overtaken.is_empty() {
            true => None,
            false => keys.prints(&self.stage.key_slots),
        };
        let Some(prints) = prints else {
            return Vec::from_iter((count > 0).then_some(0..count));
        };
        let mut rows: Vec<Range<usize>> = Vec::new();
        for row in (0..count).filter(|row| !self.overtaken.contains(&prints[*row])) {
            match rows.last_mut() {
                Some(last) if last.end == row => last.end += 1,
                _ => rows.push(row..row + 1),
            }
        }
        rows
    }
}
