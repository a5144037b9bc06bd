//! Divides the input of each table that has a version column into *eras*.
//!
//! Whether a late record loses to a deletion depends on whether that has been forgotten, so a replay
//! must know where between two records a cell forgot it. Cells therefore forget only when an era
//! begins, and the control state keeps the offsets at which each began. A record's era follows from
//! those, and is the same however often the record is read.
//!
//! Partitions are cut at their own pace, so a deletion can enter long before an older record that was acknowledged
//! first. **An era therefore ends only once the cuts have passed all that the log held when its time was up.**
//! And a table that gains or loses a column has two copies for a while, which must forget at the same places. The
//! new one starts with the old one's eras, and neither begins another until one has gone.
//!
//! While the log holds all of a table's records, the table can be built from it again, so no era
//! that the log holds is dropped. Eras grow longer instead, once there are very many. Their number
//! then follows the logarithm of the log's age.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::Table;

use crate::{ControlState, Cut, Version, ViewId};

/// No era is shorter, however briefly a table remembers its deletions.
const SHORTEST_MICROS: i64 = 100_000;
/// A table begins no new era while its checkpoints are this many behind.
const MOST_UNSAVED: usize = 256;
/// Once this many eras are kept, new ones are twice as long.
const FIRST_DOUBLING: usize = 1024;
/// They double again with each further this many.
const BETWEEN_DOUBLINGS: usize = 512;

#[derive(Serialize, Deserialize)]
struct Era {
    number: i64,
    /// Its first version, and the running time then.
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

/// The eras of one table that a replay may need, oldest first.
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
        let doublings = (self.0.len() + BETWEEN_DOUBLINGS).saturating_sub(FIRST_DOUBLING);
        let length = length.saturating_mul(1 << (doublings / BETWEEN_DOUBLINGS).min(62));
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

    /// Whether too many eras have begun since `saved`, the version that checkpoints cover.
    fn is_far_ahead_of(&self, saved: Option<Version>) -> bool {
        let oldest = self.0.len().checked_sub(MOST_UNSAVED);
        oldest.is_some_and(|oldest| Some(self.0[oldest + 1].version) > saved)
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

    /// Whether some era's time is up, and it waits for [`Time::entered_micros`](crate::time::Time) to show that.
    pub fn has_era_awaiting_input(&self) -> bool {
        self.eras.iter().any(|(view, eras)| {
            let table = self.layout.views.get(view).and_then(|it| it.view.table());
            table.is_some_and(|it| {
                eras.is_over(it, self.clock_micros) && !eras.is_over(it, self.time.entered_micros)
            })
        })
    }

    /// Begins the eras that are due at `cut`, which is the next, and returns each table's era.
    pub(crate) fn advance_eras(&mut self, cut: &Cut) -> BTreeMap<ViewId, i64> {
        (self.eras).retain(|view, _| self.layout.views.contains_key(view));
        let is_retraced = self.do_sinks_hold_input();
        let now = if self.rules.eras_wait {
            self.time.entered_micros
        } else {
            self.clock_micros
        };
        let altered = self
            .catalog
            .replacements()
            .iter()
            .filter(|it| self.rules.eras_wait && it.stream.is_some());
        let copies = Vec::from_iter(
            altered
                .filter_map(|it| Some([it.views.first()?.0, it.id()]))
                .flatten(),
        );
        // Tables are always prompt.
        for &view in &*self.layout.index().prompt {
            let deployment = &self.layout.views[&view];
            let Some(table) = deployment.view.table().filter(|it| !it.is_ordered()) else {
                continue;
            };
            let eras = self.eras.entry(view).or_default();
            // A build may be replaying the oldest eras.
            if deployment.lifecycle.build().is_some() || !eras.is_over(table, now) {
                continue;
            }
            // So may a stand-in for a sink.
            if is_retraced || copies.contains(&view) {
                continue;
            }
            while eras.drop_oldest(self.retention.origin_version()) {}
            let saved = self.checkpoints.covers([view].into_iter());
            if eras.is_far_ahead_of(saved) {
                continue;
            }
            // Once some of its records are gone, a replay can only start from a checkpoint.
            let mut streams = deployment.view.logged_streams();
            if streams.any(|stream| self.retention.has_trimmed(stream.id)) {
                while eras.0.len() >= MOST_UNSAVED && eras.drop_oldest(saved) {}
            }
            let before = self.cuts.back().into_iter().flat_map(|it| &it.positions);
            let era = Era {
                number: (eras.0.back()).map_or(Table::FIRST_ERA, |last| last.number + 1),
                version: cut.version,
                time_micros: self.clock_micros,
                offsets: before.map(|position| position.offset).collect(),
            };
            eras.push(era);
        }
        let newest = |(view, eras): (&ViewId, &Eras)| Some((*view, eras.0.back()?.number));
        self.eras.iter().filter_map(newest).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_the_shortest_eras_leaves_few_and_each_is_a_small_part_of_it() {
        const YEAR_MICROS: i64 = 365 * 86_400 * 1_000_000;
        let table = Table {
            columns: Vec::new(),
            key: Vec::new(),
            version: Some(0),
            remember_deletions_micros: 1,
        };
        let (mut eras, mut time_micros, mut step) = (Eras::default(), 0, SHORTEST_MICROS);
        while time_micros < YEAR_MICROS {
            while !eras.is_over(&table, time_micros + step) {
                step *= 2;
            }
            time_micros += step;
            let count = eras.0.len() as u64;
            eras.push(Era {
                number: Table::FIRST_ERA + count.cast_signed(),
                version: count,
                time_micros,
                offsets: vec![count],
            });
            assert!(step == SHORTEST_MICROS || step < time_micros / 500);
        }
        assert!(eras.0.len() < 11_000);
        assert_eq!(eras.at(0, 7), (Table::FIRST_ERA + 7, 8));
    }
}
