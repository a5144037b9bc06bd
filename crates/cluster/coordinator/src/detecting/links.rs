//! Judges which links between living nodes are broken. `cover.rs` then chooses whom to do without.
//!
//! Heartbeats name the peers that a node has been waiting in vain to hear (see the `net` crate's
//! `peers.rs`). Such a link is *in doubt*, and the leader has both its ends ping each other. It is
//! *broken* once one end has heard nothing at all from the other for several *steps*. In a step,
//! each end has read all its messages at least once more. So a peer that is dead, paused,
//! restarting or short of CPU time breaks no link, and nor does a link that is slow but carries
//! something.
//!
//! The ends of a link in doubt also ping some other nodes, which shows whether one of them has
//! more such links. A broken link goes on being tested, and is mended once it has worked for a
//! while. That time doubles whenever the link breaks again.
//!
//! Links join processes. The first worker of a process stands for all of them, and they share its fate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{Address, ControlState, Node, Role, timing};
use skewproof_net::{LinkTest, NodeReport};

use crate::detecting::cover::{self, Candidate, Cover};
use crate::detecting::liveness::Liveness;
use crate::nodes::room::Room;

/// Twice as many while hosts are short of CPU time.
const STEPS_TO_BREAK: u32 = 8;
/// A link that has been silent for this long helps to decide which end of a broken one is at fault.
const STEPS_TO_COUNT: u32 = 2;
const STEPS_TO_MEND: u32 = 8;
const MAX_DOUBLINGS: u32 = 5;
/// A mended link's earlier failures are forgotten after this long.
const STEPS_TO_FORGET: u32 = 2 * (STEPS_TO_MEND << MAX_DOUBLINGS);
/// At most this many nodes at a time ping others, and each at most this many of a role.
const SURVEY_SIZE: usize = 16;

#[derive(Default)]
pub struct Links {
    /// Each link is under its ends, in their order.
    links: BTreeMap<[Node; 2], Link>,
    cover: Cover,
    next_review: Duration,
}

#[derive(Default)]
struct Link {
    /// The rounds that the ends had reached at the last step.
    rounds: [u64; 2],
    /// For each end that does not hear the other: since which round, and for how many steps.
    silences: [Option<(u64, u32)>; 2],
    /// For how many steps neither end has missed the other.
    good_steps: u32,
    is_broken: bool,
    failures: u32,
}

impl Link {
    fn advance(&mut self, ends: &[Node; 2], reports: [&NodeReport; 2], steps_to_break: u32) {
        let rounds = reports.map(|report| report.round);
        if rounds[0] == self.rounds[0] || rounds[1] == self.rounds[1] {
            return;
        }
        self.rounds = rounds;
        for (end, silence) in self.silences.iter_mut().enumerate() {
            let mut silent = reports[end].silent_peers.iter();
            let reported = silent.find(|peer| peer.address == ends[1 - end].address);
            *silence = reported.map(|peer| match *silence {
                Some((since, steps)) if since == peer.since_round => (since, steps + 1),
                _ => (peer.since_round, 0),
            });
        }
        self.good_steps = match self.silent_steps() {
            Some(_) => 0,
            None => self.good_steps + 1,
        };
        if !self.is_broken && self.silent_steps() >= Some(steps_to_break) {
            (self.is_broken, self.failures) = (true, self.failures + 1);
        }
        let doublings = self.failures.saturating_sub(1).min(MAX_DOUBLINGS);
        self.is_broken &= self.good_steps < STEPS_TO_MEND << doublings;
    }

    fn silent_steps(&self) -> Option<u32> {
        (self.silences.iter().flatten().map(|(_, steps)| *steps)).max()
    }

    fn is_tested(&self) -> bool {
        self.is_broken || self.good_steps < STEPS_TO_MEND
    }

    fn is_remembered(&self) -> bool {
        self.is_tested() || (self.failures > 0 && self.good_steps < STEPS_TO_FORGET)
    }
}

/// Whether views or reads depend on links between these roles. Heartbeats and the control log show
/// what is wrong with a coordinator's links.
fn is_needed(one: &Node, other: &Node) -> bool {
    let roles = [one.role, other.role];
    one.address != other.address
        && !roles.contains(&Role::Coordinator)
        && (one.role != other.role || one.role == Role::Worker)
}

/// The first node of each living process.
fn living(liveness: &Liveness) -> impl Iterator<Item = &Node> {
    (liveness.all().map(|(node, _)| node)).filter(|it| it.thread() == 0 && !liveness.is_dead(it))
}

fn has_process_of<'a>(nodes: impl IntoIterator<Item = &'a Node>, node: &Node) -> bool {
    nodes.into_iter().any(|it| it.process() == node.process())
}

impl Links {
    /// Takes in the newest heartbeats, and chooses again whom to do without.
    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) {
        if liveness.now < self.next_review {
            return;
        }
        self.next_review = liveness.now + timing::LINK_ROUND / 5;
        let is_quiet = (liveness.all()).all(|(_, heard)| heard.report.silent_peers.is_empty());
        if is_quiet && self.links.is_empty() {
            self.cover = Cover::default();
            return;
        }
        let living = BTreeSet::from_iter(living(liveness));
        self.add_reported(&living, liveness);
        let steps_to_break = STEPS_TO_BREAK << u32::from(!liveness.starved_silence().is_zero());
        self.links.retain(|ends, link| {
            let [Some(one), Some(other)] = ends.each_ref().map(|end| liveness.report(end)) else {
                return false;
            };
            link.advance(ends, [one, other], steps_to_break);
            link.is_remembered()
        });
        self.cover = self.choose(&living, state, liveness);
    }

    fn add_reported(&mut self, living: &BTreeSet<&Node>, liveness: &Liveness) {
        let by_address = BTreeMap::from_iter(living.iter().map(|node| (&node.address, *node)));
        for node in living {
            let silent = (liveness.report(node).into_iter()).flat_map(|it| &it.silent_peers);
            let peers = silent.filter_map(|peer| by_address.get(&peer.address));
            for peer in peers.filter(|peer| is_needed(node, peer)) {
                let ends = [node.min(peer), node.max(peer)].map(|end| Node::clone(end));
                self.links.entry(ends).or_default();
            }
        }
    }

    fn choose(&self, living: &BTreeSet<&Node>, state: &ControlState, liveness: &Liveness) -> Cover {
        let members = BTreeMap::from_iter(state.layout.workers.values().map(|it| (&it.node, it)));
        let describe = |node: &&Node| {
            let is_draining = members.get(node).is_some_and(|member| member.draining);
            let has_place = node.role != Role::Worker || members.contains_key(node);
            let is_working = has_place && !liveness.has_fallen_behind(node);
            let candidate = Candidate {
                is_out: !is_working || self.cover.left_out.contains(*node),
                is_spare: is_working && !is_draining,
                is_draining,
                ..Candidate::default()
            };
            (Node::clone(node), candidate)
        };
        let mut candidates = BTreeMap::from_iter(living.iter().map(describe));
        let links = (self.links.iter()).filter(|(ends, _)| ends.iter().all(|e| living.contains(e)));
        for ([one, other], link) in links {
            for (end, peer) in [(one, other), (other, one)] {
                candidates.entry(end.clone()).and_modify(|candidate| {
                    if link.is_broken {
                        candidate.broken.insert(peer.clone());
                    } else if link.silent_steps() >= Some(STEPS_TO_COUNT) {
                        candidate.doubts += 1;
                    }
                });
            }
        }
        let room = Room::new(state, liveness);
        cover::choose(candidates, |staying| {
            let staying = BTreeSet::from_iter(staying.iter().map(|first| first.process()));
            let workers = members.keys().filter(|it| staying.contains(&it.process()));
            room.suffices(&workers.copied().collect())
        })
    }

    /// Whether `worker` does not hear a router, which has been blamed for that or may yet be.
    pub fn may_blame_a_router_for(&self, worker: &Node) -> bool {
        let is_excuse = |ends: &[Node; 2], link: &Link, end: usize| {
            let peer = &ends[1 - end];
            (ends[end].process(), peer.role) == (worker.process(), Role::Router)
                && link.silences[end].is_some()
                && (!link.is_broken || self.leave_out(peer))
        };
        (self.links.iter()).any(|(ends, link)| (0..2).any(|end| is_excuse(ends, link, end)))
    }

    /// Whether `node` is to have no work, because of its links.
    pub fn leave_out(&self, node: &Node) -> bool {
        has_process_of(&self.cover.left_out, node)
    }

    /// Whether `node` is taken to be the cause of broken links, whether or not it can be replaced.
    pub fn blame(&self, node: &Node) -> bool {
        self.leave_out(node) || has_process_of(&self.cover.irreplaceable, node)
    }

    /// The names of the peers to which `node` has broken links.
    pub fn lost_peers(&self, node: &Node) -> Vec<&str> {
        let broken =
            (self.links.iter()).filter(|(ends, it)| it.is_broken && has_process_of(*ends, node));
        let ends = broken.flat_map(|(ends, _)| ends);
        (ends
            .filter(|end| end.process() != node.process())
            .map(|end| &*end.name))
        .collect()
    }

    /// What the leader asks of each node that has a link in doubt, or a broken one.
    pub fn tests(&self, liveness: &Liveness) -> BTreeMap<Address, LinkTest> {
        let mut tests = BTreeMap::new();
        if self.links.is_empty() {
            return tests;
        }
        let living = BTreeSet::from_iter(living(liveness));
        let of_role = |role| living.iter().filter(move |node| node.role == role);
        let roles = [Role::Gateway, Role::Router, Role::Worker];
        let sample = Vec::from_iter(
            roles
                .map(of_role)
                .into_iter()
                .flat_map(|it| it.take(SURVEY_SIZE)),
        );
        let mut surveying = BTreeSet::new();
        let tested = (self.links.iter())
            .filter(|(ends, link)| link.is_tested() && ends.iter().all(|end| living.contains(end)));
        for ([one, other], link) in tested {
            for (end, peer) in [(one, other), (other, one)] {
                let test = tests.entry(end.address.clone()).or_insert(LinkTest {
                    incarnation: end.incarnation,
                    peers: Vec::new(),
                    unreachable: None,
                });
                test.peers.push(peer.address.clone());
                let is_silent = link.silent_steps() > Some(0);
                let is_replaced = peer.role != Role::Gateway && self.leave_out(peer);
                if is_silent && link.is_broken && !is_replaced {
                    test.unreachable = Some(peer.name.to_string());
                }
                if is_silent
                    && !link.is_broken
                    && surveying.len() < SURVEY_SIZE
                    && surveying.insert(end)
                {
                    let others = sample.iter().filter(|other| is_needed(end, other));
                    test.peers.extend(others.map(|other| other.address.clone()));
                }
            }
        }
        tests
    }
}

#[cfg(test)]
#[path = "links_tests.rs"]
mod tests;
