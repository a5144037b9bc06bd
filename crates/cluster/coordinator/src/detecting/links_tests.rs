//! The judgement of links and the choice of whom to do without, from made-up heartbeats.

use std::collections::BTreeSet;

use skewproof_control::{ControlState, Cut, Member, Node, Role, timing};
use skewproof_net::{Heartbeat, NodeReport, SilentPeer, Usage, ViewWork};

use crate::detecting::liveness::Liveness;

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
    /// The percentages of their memory limits that some workers hold.
    held: Vec<(&'static str, u64)>,
    /// These get no further version.
    behind: Vec<&'static str>,
    /// The version at which those stay.
    stuck_at: u64,
    /// Whether the log stays there too.
    is_log_down: bool,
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
            let version = |is_behind| match is_behind || self.is_log_down {
                true => self.stuck_at,
                false => self.round,
            };
            let cut = Cut {
                version: version(false),
                ..Cut::default()
            };
            self.state.cuts = [cut.into()].into();
            for node in &self.nodes {
                let held = self.held.iter().filter(|(name, _)| **name == *node.name);
                let work = held.map(|&(_, bytes)| ViewWork {
                    state_bytes: bytes,
                    limited_bytes: bytes,
                    ..ViewWork::default()
                });
                let mut members = self.state.layout.workers.iter();
                let silent = self.silent.iter().filter(|(end, _)| **end == *node.name);
                let silent = silent.map(|(_, peer)| SilentPeer {
                    address: (*peer).into(),
                    since_round: u64::from(self.trickles) * self.round / 6,
                });
                let round = self.round * u64::from(!self.busy.contains(&&*node.name));
                let report = NodeReport {
                    round,
                    ticks: 2 * round,
                    silent_peers: silent.collect(),
                    version: version(self.behind.contains(&&*node.name)),
                    member: members.find(|(_, it)| it.node == *node).map(|(id, _)| *id),
                    views: work.collect(),
                    memory_limit: Some(100),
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
        cluster.held = vec![("w1", 50), ("w2", 50), ("w3", 51)];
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
    cluster.held = vec![("w3", 95)];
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

#[test]
fn a_worker_goes_if_its_cells_fit_although_another_is_half_full() {
    let mut cluster = Cluster::new(ALL, &[("g1", "w1"), ("g2", "w1")]);
    cluster.held = vec![("w1", 20), ("w3", 60)];
    assert_eq!(cluster.run(40), "w1");
}

#[test]
fn an_outage_of_the_log_does_not_count_against_the_last_router_to_see_it_end() {
    let mut cluster = Cluster::new(ALL, &[]);
    cluster.run(20);
    (cluster.stuck_at, cluster.is_log_down) = (20, true);
    cluster.run(1);
    // The leader reviews nothing while it waits for its append.
    cluster.liveness.now += timing::CUT_OFF_AFTER;
    (cluster.behind, cluster.is_log_down) = (vec!["r1"], false);
    assert_eq!(cluster.run(8), "");
    assert_eq!(cluster.run(8), "r1");
}

#[test]
fn a_router_that_is_behind_goes_only_for_one_that_is_not() {
    let left_out = |names, behind: &[&'static str]| {
        let mut cluster = Cluster::new(names, &[]);
        cluster.behind = behind.into();
        cluster.run(100)
    };
    assert_eq!(left_out("g1 r1 w1", &["r1"]), "");
    assert_eq!(left_out(ALL, &["r1", "r2"]), "");
    assert_eq!(left_out(ALL, &["r1"]), "r1");
}

/// A cluster in which `w1` has got no version for 3.5 s, and has named these links for the last 2 s.
fn with_a_worker_behind(silent: &[(&'static str, &'static str)]) -> (Cluster, String) {
    let mut cluster = Cluster::new(ALL, &[]);
    cluster.behind = vec!["w1"];
    assert_eq!(cluster.run(7), "");
    cluster.silent = silent.into();
    let left_out = cluster.run(8);
    (cluster, left_out)
}

#[test]
fn a_worker_that_misses_one_router_stays_while_that_is_judged_and_replaced() {
    let (mut cluster, left_out) = with_a_worker_behind(&[("w1", "r1")]);
    assert_eq!(left_out, "");
    assert_eq!(cluster.run(8), "r1");
    cluster.behind.clear();
    assert_eq!(cluster.run(100), "r1");
}

/// Every heartbeat here is a whole interval late, as on hosts that are short of CPU time.
#[test]
fn a_starved_worker_that_is_behind_goes_only_if_it_gets_no_turn_for_very_long() {
    let mut cluster = Cluster::new(ALL, &[]);
    let others = (cluster.nodes.iter_mut()).filter(|it| it.role != Role::Worker);
    (others.zip(2..)).for_each(|(node, process)| node.incarnation = process);
    (cluster.behind, cluster.busy) = (vec!["w1"], vec!["w1"]);
    assert_eq!(cluster.run(100), "");
    assert_eq!(cluster.run(30), "w1");
}

#[test]
fn a_worker_that_is_behind_for_any_other_reason_still_goes() {
    assert_eq!(with_a_worker_behind(&[]).1, "w1");
    assert_eq!(with_a_worker_behind(&[("r1", "w1")]).1, "w1");
    let (mut cluster, _) = with_a_worker_behind(&[("w1", "r1"), ("w1", "r2")]);
    assert_eq!(cluster.run(2), "w1");
    let (mut cluster, _) = with_a_worker_behind(&[("w1", "r1")]);
    assert_eq!(cluster.run(20), "r1 w1");
}
