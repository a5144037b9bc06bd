//! Divides the input of each table that has a version column into *eras*.
//!
//! Whether a late record loses to a deletion depends on whether that has been forgotten, so a replay
//! must know where between two records a cell forgot it. Cells therefore forget only when an era
//! begins, and the control state keeps the offsets at which each began. A record's era follows from
//! those, and is the same however often the record is read.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::Table;

use crate::{ControlState, Cut, Version, ViewId};

/// No era is shorter, however briefly a table remembers its deletions.
const SHORTEST_MICROS: i64 = 100_000;
/// A table that has this many begins no new era until its checkpoints have passed the oldest.
const MOST_KEPT: usize = 256;

#[derive(Serialize, Deserialize)]
struct Era {
    number: i64,
    /// Its first version, and that version's time.
    version: Version,
    time_micros: i64,
    /// How many entries of each input partition come before it.
    offsets: Vec<u64>,
}

impl Era {
    fn offset(&self, partition: u32) -> u64 {
        self.offsets.get(partition as usize).copied().unwrap_or(0)
    }
}

/// The latest eras of one table, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Eras(Arc<VecDeque<Arc<Era>>>);

impl Eras {
    /// The era of the entry at `offset`, and the offset at which a later era begins. Entries from
    /// before the oldest era that is kept count as part of it.
    pub fn at(&self, partition: u32, offset: u64) -> (i64, u64) {
        let next = (self.0).partition_point(|era| era.offset(partition) <= offset);
        let next = next.max(1);
        let (own, next) = (self.0.get(next - 1), self.0.get(next));
        (
            own.map_or(Table::FIRST_ERA, |era| era.number),
            next.map_or(u64::MAX, |era| era.offset(partition)),
        )
    }

    fn is_over(&self, table: &Table, time_micros: i64) -> bool {
        let remembered = table.remember_deletions_micros;
        let length = (remembered / Table::ERAS_REMEMBERED + 1).max(SHORTEST_MICROS);
        (self.0.back()).is_none_or(|era| time_micros.saturating_sub(era.time_micros) >= length)
    }

    fn push(&mut self, era: Era) {
        let eras = Arc::make_mut(&mut self.0);
        // An era without input is of no use to a replay. The oldest also stands for what is before it.
        if eras.len() > 1 && eras.back().is_some_and(|last| last.offsets == era.offsets) {
            eras.pop_back();
        }
        eras.push_back(Arc::new(era));
    }

    /// Drops the oldest era, if it is over by `version`.
    fn drop_oldest(&mut self, version: Option<Version>) -> bool {
        let is_over = (self.0.get(1)).is_some_and(|next| Some(next.version) <= version);
        is_over && Arc::make_mut(&mut self.0).pop_front().is_some()
    }
}

impl ControlState {
    /// The eras of a table's view. There are none for any other view.
    pub fn eras(&self, view: ViewId) -> Eras {
        self.eras.get(&view).cloned().unwrap_or_default()
    }

    /// Begins the eras that are due at `cut`, which is the next, and returns each table's era.
    pub(crate) fn advance_eras(&mut self, cut: &Cut) -> BTreeMap<ViewId, i64> {
        (self.eras).retain(|view, _| self.layout.views.contains_key(view));
        for (&view, deployment) in &self.layout.views {
            let Some(table) = deployment.view.table().filter(|it| !it.is_ordered()) else {
                continue;
            };
            let eras = self.eras.entry(view).or_default();
            // A build may be replaying the oldest eras.
            if deployment.lifecycle.build().is_some() || !eras.is_over(table, cut.time_micros) {
                continue;
            }
            while eras.drop_oldest(self.retention.origin_version()) {}
            if eras.0.len() >= MOST_KEPT
                && !eras.drop_oldest(self.checkpoints.covers([view].into_iter()))
            {
                continue;
            }
            let before = self.cuts.back().into_iter().flat_map(|it| &it.positions);
            let era = Era {
                number: (eras.0.back()).map_or(Table::FIRST_ERA, |last| last.number + 1),
                version: cut.version,
                time_micros: cut.time_micros,
                offsets: before.map(|position| position.offset).collect(),
            };
            eras.push(era);
        }
        let newest = |(view, eras): (&ViewId, &Eras)| Some((*view, eras.0.back()?.number));
        self.eras.iter().filter_map(newest).collect()
    }
}
