//! Keeps what a running backup has yet to copy, and makes a new cluster's state from a backup's.
//!
//! A backup copies the state as it was at one entry, with all that this state needs. Meanwhile the
//! cluster goes on as usual, and its origin moves. Only the deleting of blobs and of input waits.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Blob, Checkpoint, ControlState, Mark, TrimPoint};

/// A backup that has not asked again for this long is taken to have been killed.
pub const BACKUP_LEASE: Duration = Duration::from_secs(120);

/// What the state needed when a backup began.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeptForBackup {
    pub checkpoints: Vec<Arc<Checkpoint>>,
    pub trim_points: Vec<Arc<TrimPoint>>,
    pub archives: Vec<Blob>,
    /// The first entry of each input partition.
    input_from: Vec<u64>,
    asked_micros: i64,
}

impl ControlState {
    /// The same state, as it would be if no backup were running.
    pub fn without_backups(&self) -> Self {
        let mut state = self.clone();
        state.backups = Arc::default();
        state
    }

    /// The first entry of an input partition that either the cluster or a backup needs.
    pub(crate) fn first_untrimmed(&self, partition: u32) -> u64 {
        let kept = (self.backups.values()).filter_map(|it| it.input_from.get(partition as usize));
        (kept.copied()).fold(self.retention.first_kept(partition), u64::min)
    }

    /// Begins the backup with this id, or renews its lease.
    pub(crate) fn keep_for_backup(&mut self, id: u64) {
        let own = self.without_backups();
        let partitions = 0..own.input_partitions().unwrap_or(0);
        let kept = Arc::make_mut(&mut self.backups).entry(id);
        let kept = kept.or_insert_with(|| KeptForBackup {
            checkpoints: own.needed_checkpoints().cloned().collect(),
            trim_points: own.needed_trim_points().cloned().collect(),
            archives: own.needed_archives().copied().collect(),
            input_from: partitions.map(|it| own.retention.first_kept(it)).collect(),
            asked_micros: 0,
        });
        kept.asked_micros = own.clock_micros;
    }

    pub(crate) fn forget_killed_backups(&mut self) {
        let oldest = (self.clock_micros).saturating_sub(BACKUP_LEASE.as_micros() as i64);
        if !self.backups.is_empty() {
            Arc::make_mut(&mut self.backups).retain(|_, it| it.asked_micros >= oldest);
        }
    }

    /// The state of a new cluster, whose control log begins with `first_entry`, and whose input
    /// partitions each begin with the first entry that this state needs.
    ///
    /// To its nodes it looks like a cluster after a full outage, with no witness to wait for. Its sinks are
    /// paused, since the original may still be sending to their receivers.
    pub fn restored(&self, first_entry: &[u8]) -> Self {
        let mut state = self.without_backups();
        state.mark = Mark::default().after(first_entry);
        (state.binding, state.cluster) = (state.mark, state.mark.checksum);
        (state.leader, state.witnesses, state.holds, state.messages) = Default::default();
        (state.past_leaders, state.logged_filters, state.unfinished) = Default::default();
        // The backup's input ends before these.
        state.commits.fences.clear();
        let partitions = 0..self.input_partitions().unwrap_or(0);
        state.input_starts = partitions.map(|it| self.retention.first_kept(it)).collect();
        for name in self.catalog.sinks.keys() {
            Arc::make_mut(&mut Arc::make_mut(&mut state.catalog).sinks[name]).is_paused = true;
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{Position, STORED};

    fn move_origin(state: &mut ControlState, offset: u64) {
        let positions = [Position {
            offset,
            checksum: 0,
        }];
        let point = (offset, 0, positions, [0; 0], BTreeMap::<u64, u64>::new());
        state.retention.origin = Some(STORED.decode(&STORED.encode(&point)).unwrap());
    }

    #[test]
    fn a_backup_keeps_its_origin_for_as_long_as_it_renews_its_lease() {
        let mut state = ControlState::default();
        state.edit_layout().assignment = vec![None];
        move_origin(&mut state, 5);
        for _ in 0..3 {
            state.keep_for_backup(1);
            move_origin(&mut state, 9);
            state.clock_micros += BACKUP_LEASE.as_micros() as i64;
            state.forget_killed_backups();
            assert_eq!(state.first_untrimmed(0), 4);
            assert!(state.needed_trim_points().any(|it| it.version == 5));
        }
        state.clock_micros += 1;
        state.forget_killed_backups();
        assert_eq!(state.first_untrimmed(0), 8);
        assert_eq!(state.needed_trim_points().count(), 1);
    }
}
