//! Decides which of the other reservations in the checkpoint store a leader may release.
//!
//! Only a *predecessor's* ever is. Its author led this very log, in this place, and reserved nothing
//! beyond what this log holds. Any other is a copy's, which may be down for any time.
//!
//! If some node has served both that leader and this one, the cluster has kept running, and the old
//! reservation goes at once. Otherwise there has been a *cold start*. Nothing tells that from the start of
//! a clone of the stopped cluster's disks, whose original still needs its checkpoints. So the reservation
//! is kept until an operator deletes it. The original may stay stopped for any time.

use std::collections::BTreeSet;

use skewproof_checkpoint::Reservation;
use skewproof_control::ControlState;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is from another copy of the log, and only an operator deletes it.
    Foreign,
    /// It is from before a cold start, and only an operator knows whether that was a clone's.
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
    /// The standing of a reservation, which must just have been read.
    pub fn standing(&self, name: &str, reservation: &Reservation) -> Standing {
        let author = self.state.past_leader(reservation.author);
        if author.is_none_or(|author| reservation.head > author.head)
            || !name.starts_with(&Reservation::prefix(self.place))
        {
            return Standing::Foreign;
        }
        let may_be_an_originals =
            !self.is_store_private && reservation.writers.is_disjoint(&self.heard);
        match may_be_an_originals {
            true => Standing::EarlierRun,
            false => Standing::Released,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use skewproof_control::{Entry, Node, Role, Version};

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
    fn a_cold_start_keeps_the_reservation_for_ever_and_a_failover_does_not() {
        let (mut state, found) = after_leaders(&[10]);
        let (name, reservation) = found.first_key_value().unwrap();
        let standing = |it: Successor| it.standing(name, reservation);
        assert_eq!(standing(after_cold_start(&state)), Standing::EarlierRun);
        let mut failover = after_cold_start(&state);
        failover.heard.insert(WORKER);
        assert_eq!(standing(failover), Standing::Released);
        state.clock_micros = i64::MAX;
        assert_eq!(standing(after_cold_start(&state)), Standing::EarlierRun);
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
    fn no_number_of_cold_starts_displaces_an_earlier_one() {
        let heads = Vec::from_iter([3, 6].into_iter().chain((1000..1300).step_by(10)));
        let (state, found) = after_leaders(&heads);
        for (name, reservation) in &found {
            let standing = after_cold_start(&state).standing(name, reservation);
            assert_eq!(standing, Standing::EarlierRun);
        }
    }
}
