//! The judgement of links and the choice of whom to do without, from made-up heartbeats.

use std::collections::BTreeSet;

use skewproof_control::{ControlState, Member, Node, Role, timing};
use skewproof_net::{Heartbeat, NodeReport, SilentPeer, Usage};

use crate::liveness::Liveness;

/// Each node is named after its role's first letter and a number.
#[derive(Default)]
struct Cluster {
    nodes: Vec<Node>,
    state: ControlState,
    liveness: Liveness,
    round: u64,
    /// The first of each pair does not hear the second.
    silent: Vec<(&'static str, &'static str)>,
    /// These send heartbeats, but do not get round to their messages.
    busy: Vec<&'static str>,
    /// Whether the silent peers are in fact heard now and then.
    trickles: bool,
    half_full: Vec<&'static str>,
}

impl Cluster {
    fn new(names: &str, silent: &[(&'static str, &'static str)]) -> Self {
        let node = |name: &str| Node {
            name: name.into(),
            incarnation: 1,
            role: match &name[..1] {
                "g" => Role::Gateway,
                "r" => Role::Router,
                _ => Role::Worker,
            },
            address: name.into(),
        };
        let mut cluster = Self {
            nodes: names.split(' ').map(node).collect(),
            silent: silent.into(),
            ..Self::default()
        };
        let workers = cluster.nodes.iter().filter(|it| it.role == Role::Worker);
        let members = workers.map(|node| Member {
            node: node.clone(),
            joined: 0,
            draining: false,
        });
        std::sync::Arc::make_mut(&mut cluster.state.layout).workers = (0..).zip(members).collect();
        cluster
    }

    /// Returns the nodes that were without work in any of these rounds.
    fn run(&mut self, rounds: u64) -> String {
        let mut left_out = BTreeSet::new();
        for _ in 0..rounds {
            self.round += 1;
            self.liveness.now += timing::LINK_ROUND;
            for node in &self.nodes {
                let silent = self.silent.iter().filter(|(end, _)| **end == *node.name);
                let silent = silent.map(|(_, peer)| SilentPeer {
                    address: (*peer).into(),
                    since_round: u64::from(self.trickles) * self.round / 6,
                });
                let report = NodeReport {
                    round: self.round * u64::from(!self.busy.contains(&&*node.name)),
                    silent_peers: silent.collect(),
                    is_half_full: self.half_full.contains(&&*node.name),
                    ..NodeReport::default()
                };
                self.liveness.hear(Heartbeat {
                    node: node.clone(),
                    beat: self.round,
                    usage: Usage::default(),
                    report,
                });
            }
            self.liveness.review(&self.state);
            let unfit = self.nodes.iter().filter(|it| !self.liveness.is_fit(it));
            left_out.extend(unfit.map(|node| node.name.clone()));
        }
        Vec::from_iter(left_out).join(" ")
    }
}

const ALL: &str = "g1 g2 r1 r2 w1 w2 w3 w4";

#[test]
fn the_end_with_most_broken_links_or_the_cheapest_is_left_out() {
    let left_out = |silent| Cluster::new(ALL, silent).run(40);
    assert_eq!(left_out(&[("w1", "r1")]), "r1");
    assert_eq!(left_out(&[("g1", "w1")]), "w1");
    assert_eq!(left_out(&[("g1", "w1"), ("g1", "w2")]), "g1");
    assert_eq!(left_out(&[("w1", "r1"), ("w1", "r2")]), "w1");
    assert_eq!(left_out(&[("w2", "w1"), ("w3", "w1")]), "w1");
    assert_eq!(left_out(&[("w1", "r1"), ("w2", "r2")]), "r2 w1");
}

#[test]
fn the_last_of_a_role_and_half_of_the_workers_stay() {
    let left_out = |silent| Cluster::new("g1 r1 w1 w2 w3 w4", silent).run(40);
    assert_eq!(left_out(&[("w1", "r1"), ("w2", "r1")]), "w1 w2");
    assert_eq!(left_out(&[("g1", "w1"), ("g1", "w2"), ("g1", "w3")]), "");
    assert_eq!(
        Cluster::new("g1 r1 w1", &[("w1", "r1"), ("g1", "w1")]).run(40),
        ""
    );
}

#[test]
fn no_worker_goes_while_another_may_lack_room_for_its_cells() {
    let left_out = |silent| {
        let mut cluster = Cluster::new(ALL, silent);
        cluster.half_full = vec!["w3"];
        cluster.run(40)
    };
    assert_eq!(left_out(&[("g1", "w1")]), "g1");
    assert_eq!(left_out(&[("w1", "r1")]), "r1");
    assert_eq!(left_out(&[("g1", "w1"), ("g2", "w1")]), "");
    assert_eq!(left_out(&[("w1", "w2")]), "");
}

#[test]
fn a_worker_stays_out_when_its_cells_have_filled_another_by_half() {
    let mut cluster = Cluster::new(ALL, &[("g1", "w1")]);
    assert_eq!(cluster.run(40), "w1");
    let layout = std::sync::Arc::make_mut(&mut cluster.state.layout);
    layout.workers.retain(|_, it| &*it.node.name != "w1");
    cluster.half_full = vec!["w3"];
    assert!((0..40).all(|_| cluster.run(1) == "w1"));
}

#[test]
fn a_node_comes_back_at_once_if_its_spare_dies() {
    let mut cluster = Cluster::new("g1 r1 r2 w1", &[("w1", "r1")]);
    assert_eq!(cluster.run(40), "r1");
    cluster.nodes.retain(|node| &*node.name != "r2");
    cluster.run(8);
    assert_eq!(cluster.run(40), "");
}

#[test]
fn a_busy_node_a_dead_one_and_a_slow_link_cost_no_other_node_its_work() {
    let mut cluster = Cluster::new(ALL, &[("g1", "w1"), ("r1", "w1"), ("w1", "w2")]);
    cluster.busy = vec!["w1"];
    assert_eq!(cluster.run(200), "");
    cluster.nodes.retain(|node| &*node.name != "w1");
    assert_eq!(cluster.run(200), "");

    let mut cluster = Cluster::new(ALL, &[("g1", "w1")]);
    cluster.trickles = true;
    assert_eq!(cluster.run(200), "");
}

#[test]
fn a_link_must_work_for_longer_each_time_that_it_has_broken() {
    let mut cluster = Cluster::new(ALL, &[]);
    let waits = [(); 3].map(|()| {
        cluster.silent = vec![("g1", "w1")];
        cluster.run(12);
        assert!((0..400).all(|_| cluster.run(1) == "w1"));
        cluster.silent.clear();
        (1..1000).find(|_| cluster.run(1).is_empty())
    });
    assert_eq!(waits, [8, 16, 32].map(Some));
}
