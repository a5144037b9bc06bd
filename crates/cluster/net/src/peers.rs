//! Notices which of the peers that a node needs have fallen silent towards it.
//!
//! A node *watches* a peer from the moment that it waits for something from it, until any message
//! of that peer arrives. Meanwhile it pings the peer, and soon names it in its heartbeats. That
//! accuses nobody, since the peer may only be busy. The coordinator's `links.rs` does the judging.
//! The workers of one process share its links, and its first worker stands for them all.
//!
//! Time is counted in *rounds*. A round passes only when the role has read all its messages, so a
//! node that is paused or overloaded neither misses its peers, nor seems able to have answered them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skewproof_control::{Address, timing};
use tokio::time::Instant;

/// Most answers come sooner than this, and so cost no ping.
const PINGED_AFTER_ROUNDS: u64 = 2;
const REPORTED_AFTER_ROUNDS: u64 = 4;
/// A silent peer is forgotten once neither the role nor a coordinator has cared about it for this long.
const FORGOTTEN_AFTER_ROUNDS: u64 = 40;
/// How long a [`LinkTest`] stays in force. The leader repeats it sooner.
const TEST_ROUNDS: u64 = 8;

/// A peer from which a node has been waiting in vain to hear.
#[derive(Clone, Serialize, Deserialize)]
pub struct SilentPeer {
    /// The address that the peer advertises.
    pub address: Address,
    /// The round in which the wait began. It changes if the peer has been heard in between.
    pub since_round: u64,
}

/// The leader's request that a node test some of its links.
#[derive(Clone, Serialize, Deserialize)]
pub struct LinkTest {
    /// The node's incarnation, which shows that the sender gets its heartbeats.
    pub incarnation: u64,
    /// The peers to ping in every round, even while they are heard.
    pub peers: Vec<Address>,
    /// The name of a peer to which the link is broken, and which is not being replaced.
    pub unreachable: Option<String>,
}

struct Watch {
    since_round: u64,
    wanted_in_round: u64,
    tested_until_round: u64,
}

#[derive(Default)]
pub(crate) struct Peers {
    round: u64,
    next_round_at: Option<Instant>,
    watches: BTreeMap<Address, Watch>,
    /// The last [`LinkTest::unreachable`], and the round in which it lapses.
    unreachable: Option<(String, u64)>,
}

impl Peers {
    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn watch(&mut self, peer: &str) {
        self.wanted(peer);
    }

    fn wanted(&mut self, peer: &str) -> &mut Watch {
        let watch = self.watches.entry(peer.into()).or_insert(Watch {
            since_round: self.round,
            wanted_in_round: 0,
            tested_until_round: 0,
        });
        watch.wanted_in_round = self.round;
        watch
    }

    pub fn test(&mut self, test: LinkTest) {
        let until = self.round + TEST_ROUNDS;
        for peer in &test.peers {
            self.wanted(peer).tested_until_round = until;
        }
        self.unreachable = test.unreachable.map(|name| (name, until));
    }

    pub fn hear(&mut self, peer: &str) {
        match self.watches.get_mut(peer) {
            Some(watch) if self.round < watch.tested_until_round => watch.since_round = self.round,
            Some(_) => drop(self.watches.remove(peer)),
            None => {}
        }
    }

    /// When the next round is due, unless that is now.
    pub fn next_round_at(&self, now: Instant) -> Option<Instant> {
        self.next_round_at.filter(|at| now < *at)
    }

    /// Starts the next round, and returns the peers to ping in it.
    pub fn start_round(&mut self, now: Instant) -> Vec<Address> {
        self.next_round_at = Some(now + timing::LINK_ROUND);
        self.round += 1;
        let round = self.round;
        (self.watches).retain(|_, watch| round < watch.wanted_in_round + FORGOTTEN_AFTER_ROUNDS);
        self.unreachable.take_if(|(_, until)| round >= *until);
        let pinged = self.watches.iter().filter(|(_, watch)| {
            round < watch.tested_until_round || round >= watch.since_round + PINGED_AFTER_ROUNDS
        });
        pinged.map(|(peer, _)| peer.clone()).collect()
    }

    pub fn silent(&self) -> impl Iterator<Item = SilentPeer> {
        (self.watches.iter())
            .filter(|(_, watch)| self.round >= watch.since_round + REPORTED_AFTER_ROUNDS)
            .map(|(peer, watch)| SilentPeer {
                address: peer.clone(),
                since_round: watch.since_round,
            })
    }

    pub fn unreachable(&self) -> Option<String> {
        self.unreachable.as_ref().map(|(name, _)| name.clone())
    }
}
