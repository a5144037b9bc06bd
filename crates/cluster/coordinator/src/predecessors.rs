//! Decides which of the other reservations in the checkpoint store a leader may release.
//!
//! Only a *predecessor's* ever is. Its author led this very log, in this place, and reserved nothing
//! beyond what this log holds. Any other is a copy's, which may be down for any time.
//!
//! If some node has served both that leader and this one, the cluster has kept running, and the old
//! reservation goes at once. Otherwise there has been a *cold start*. Nothing tells that from the start of
//! a clone of the stopped cluster's disks, whose original still needs its checkpoints. So the reservation
//! is kept for a time, and only so many are kept.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_checkpoint::Reservation;
use skewproof_control::{ControlState, Version, timing};

/// How many cold starts' checkpoints are kept at most.
const MAX_EARLIER_RUNS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is from another copy of the log, and only an operator deletes it.
    Foreign,
    /// It is from before a cold start, and is kept for now.
    EarlierRun,
    Released,
}

/// What a leader knows of itself.
pub struct Successor<'a> {
    pub state: &'a ControlState,
    /// The place of its log.
    pub place: u64,
    /// The incarnations of the nodes that it has heard.
    pub heard: BTreeSet<u64>,
    /// Whether a clone of the log would get a store of its own.
    pub is_store_private: bool,
}

impl Successor<'_> {
    /// The standing of each of these reservations, which must just have been read.
    pub fn judge<'r>(
        &self,
        reservations: impl Iterator<Item = (&'r String, &'r Reservation)>,
    ) -> BTreeMap<String, Standing> {
        let (mut standings, mut runs) = (BTreeMap::new(), Vec::new());
        for (name, reservation) in reservations {
            let standing = self.standing(name, reservation);
            runs.extend((standing == Standing::EarlierRun).then_some((reservation.head, name)));
            standings.insert(name.clone(), standing);
        }
        runs.sort();
        while let Some(at) = shortest(&runs).filter(|_| runs.len() > MAX_EARLIER_RUNS) {
            standings.insert(runs.remove(at).1.clone(), Standing::Released);
        }
        standings
    }

    fn standing(&self, name: &str, reservation: &Reservation) -> Standing {
        let Some(author) = (self.state.past_leader(reservation.author))
            .filter(|author| reservation.head <= author.head)
            .filter(|_| name.starts_with(&Reservation::prefix(self.place)))
        else {
            return Standing::Foreign;
        };
        let age_micros = self.state.clock_micros.saturating_sub(author.clock_micros);
        let may_be_an_originals = !self.is_store_private
            && reservation.writers.is_disjoint(&self.heard)
            && age_micros < timing::EARLIER_RUN_KEPT_FOR.as_micros() as i64;
        match may_be_an_originals {
            true => Standing::EarlierRun,
            false => Standing::Released,
        }
    }
}

/// Of runs that ended at these ascending versions, the shortest between the first and the last. A
/// clone that keeps restarting thus displaces its own runs, and not its original's.
fn shortest<T>(runs: &[(Version, T)]) -> Option<usize> {
    let lengths = runs.windows(3).map(|it| it[1].0 - it[0].0);
    Some(lengths.zip(1..).min()?.1)
}

#[cfg(test)]
mod tests {
    use skewproof_control::{Entry, Node, Role};

    use super::*;

    const PLACE: u64 = 5;
    const WORKER: u64 = 1000;

    /// The state after leaders 0, 1, ... have each led up to one of these versions, and their reservations.
    fn after_leaders(heads: &[Version]) -> (ControlState, BTreeMap<String, Reservation>) {
        let (mut state, mut reservations) = (ControlState::default(), BTreeMap::new());
        for incarnation in 0..=heads.len() as u64 {
            let node = Node {
                name: "coordinator".into(),
                incarnation,
                role: Role::Coordinator,
                address: "host:1".into(),
            };
            let follows = state.chain;
            state.apply(Entry::Claim { node, follows }, b"a claim");
            let Some(&head) = heads.get(incarnation as usize) else {
                break;
            };
            let cut = skewproof_control::Cut {
                version: head,
                ..Default::default()
            };
            state.cuts = [cut.into()].into();
            let reservation = Reservation {
                author: incarnation,
                head,
                writers: [WORKER + incarnation].into(),
                ..Reservation::default()
            };
            reservations.insert(Reservation::name(PLACE, incarnation), reservation);
        }
        (state, reservations)
    }

    fn after_cold_start(state: &ControlState) -> Successor<'_> {
        Successor {
            state,
            place: PLACE,
            heard: BTreeSet::new(),
            is_store_private: false,
        }
    }

    #[test]
    fn a_cold_start_keeps_the_reservation_for_a_week_and_a_failover_does_not() {
        let (mut state, found) = after_leaders(&[10]);
        let standing = |it: Successor| it.judge(found.iter()).into_values().next().unwrap();
        assert_eq!(standing(after_cold_start(&state)), Standing::EarlierRun);
        let mut failover = after_cold_start(&state);
        failover.heard.insert(WORKER);
        assert_eq!(standing(failover), Standing::Released);
        state.clock_micros += timing::EARLIER_RUN_KEPT_FOR.as_micros() as i64;
        assert_eq!(standing(after_cold_start(&state)), Standing::Released);
    }

    #[test]
    fn one_from_another_place_or_another_history_never_expires() {
        let (mut state, _) = after_leaders(&[10]);
        state.clock_micros = i64::MAX;
        for (place, author, head) in [(PLACE + 1, 0, 10), (PLACE, 7, 10), (PLACE, 0, 11)] {
            let reservation = Reservation {
                author,
                head,
                ..Reservation::default()
            };
            let name = Reservation::name(place, author);
            assert_eq!(
                after_cold_start(&state).standing(&name, &reservation),
                Standing::Foreign
            );
        }
    }

    #[test]
    fn many_short_runs_displace_each_other_and_not_a_long_one_before_them() {
        let heads = Vec::from_iter([3, 6].into_iter().chain((1000..1300).step_by(10)));
        let (state, found) = after_leaders(&heads);
        let mut standings = after_cold_start(&state).judge(found.iter());
        standings.retain(|_, standing| *standing == Standing::EarlierRun);
        let kept = Vec::from_iter(standings.keys().map(|name| found[name].head));
        assert_eq!(kept.len(), MAX_EARLIER_RUNS);
        assert!(kept.contains(&1000) && kept.contains(&1290));
    }
}
