//! Remembers the workers that have been lost and not made up for, so that any leader knows of them.

use serde::{Deserialize, Serialize};

use crate::{Member, timing};

/// When each was evicted, in microseconds since the Unix epoch, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LostWorkers(Vec<i64>);

impl LostWorkers {
    /// Whether one is still missed at this time.
    pub fn any(&self, time_micros: i64) -> bool {
        (self.0.last()).is_some_and(|at| is_missed(*at, time_micros))
    }

    /// A drained worker is not missed. But it is counted while others are, or its return would be
    /// taken for theirs.
    pub(crate) fn note_eviction(&mut self, member: &Member, time_micros: i64) {
        self.0.retain(|at| is_missed(*at, time_micros));
        if !member.draining || !self.0.is_empty() {
            self.0.push(time_micros);
        }
    }

    /// Makes up for the latest loss, so that restarts do not keep an old one from being forgotten.
    pub(crate) fn note_admission(&mut self) {
        self.0.pop();
    }
}

fn is_missed(evicted_at: i64, time_micros: i64) -> bool {
    time_micros.saturating_sub(evicted_at) <= timing::LOST_WORKERS_MISSED_FOR.as_micros() as i64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ControlState, Node, Role, STORED, SnapshotFinder, snapshot_entries};

    const MINUTE: i64 = 60_000_000;

    fn member(draining: bool) -> Member {
        let node = Node {
            name: "worker".into(),
            incarnation: 1,
            role: Role::Worker,
            address: "host:1".into(),
        };
        Member {
            node,
            joined: 0,
            draining,
        }
    }

    #[test]
    fn a_lost_worker_is_missed_for_an_hour_whatever_others_restart() {
        let mut lost = LostWorkers::default();
        lost.note_eviction(&member(true), 0);
        assert!(!lost.any(0));
        lost.note_eviction(&member(false), 0);
        for draining in [false, true] {
            lost.note_eviction(&member(draining), 50 * MINUTE);
            lost.note_admission();
        }
        assert!(lost.any(60 * MINUTE) && !lost.any(61 * MINUTE));
        lost.note_admission();
        assert!(!lost.any(50 * MINUTE));
    }

    #[test]
    fn a_snapshot_of_any_size_keeps_the_lost_workers() {
        for bytes in [0, 3 << 20] {
            let mut state = ControlState::default();
            state.witnesses = std::sync::Arc::new(["x".repeat(bytes).into()].into());
            state.lost_workers.note_eviction(&member(false), 0);
            let mut finder = SnapshotFinder::default();
            let mut logged = (snapshot_entries(state).into_iter()).map(|it| STORED.encode(&it));
            let found = logged.find_map(|it| finder.take(STORED.decode(&it).unwrap()));
            assert!(found.unwrap().lost_workers.any(0));
        }
    }
}
