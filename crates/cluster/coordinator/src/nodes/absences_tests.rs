//! What a planned stop of one of four workers leads to, from made-up heartbeats.

use std::sync::Arc;

use skewproof_control::{ControlState, Member, Node, Role, timing};
use skewproof_net::{Heartbeat, NodeReport, Usage, ViewWork};

use crate::detecting::liveness::Liveness;
use crate::nodes::departures::has_work_to_hand_over;
use crate::nodes::drains::Drains;

#[derive(Default)]
struct Cluster {
    state: ControlState,
    liveness: Liveness,
    drains: Drains,
}

impl Cluster {
    /// Each worker holds this much of a limit of 100, and the first has been told to stop.
    fn stopping(bytes: u64) -> (Self, Node) {
        let mut cluster = Self::default();
        let first = cluster.admit(0, 1, bytes, true);
        (1..4).for_each(|id| drop(cluster.admit(id, id + 1, bytes, false)));
        cluster.review();
        (cluster, first)
    }

    fn admit(&mut self, id: u64, incarnation: u64, bytes: u64, is_leaving: bool) -> Node {
        let node = Node {
            name: format!("worker-{id}").into(),
            incarnation,
            role: Role::Worker,
            address: format!("worker-{id}").into(),
        };
        let member = Member {
            node: node.clone(),
            joined: 0,
            draining: is_leaving,
        };
        Arc::make_mut(&mut self.state.layout)
            .workers
            .insert(id, member);
        let work = ViewWork {
            cells: 1,
            state_bytes: bytes,
            limited_bytes: bytes,
            ..ViewWork::default()
        };
        let report = NodeReport {
            member: Some(id),
            views: vec![work],
            memory_limit: Some(100),
            is_leaving,
            ..NodeReport::default()
        };
        self.liveness.hear(Heartbeat {
            node: node.clone(),
            beat: 0,
            usage: Usage::default(),
            report,
        });
        node
    }

    fn evict_first(&mut self) {
        Arc::make_mut(&mut self.state.layout).workers.remove(&0);
    }

    /// Returns whether builds must wait.
    fn review(&mut self) -> bool {
        self.drains.adopt(&self.state.layout);
        self.drains.review(&self.state, &self.liveness);
        self.drains.absences.are_awaited(self.liveness.now)
    }

    fn hands_over(&self, node: &Node) -> bool {
        has_work_to_hand_over(&self.state, &self.liveness, &self.drains, node)
    }
}

#[test]
fn cells_are_handed_over_only_to_workers_that_have_room_for_them_as_they_are() {
    let (mut roomy, first) = Cluster::stopping(40);
    assert!(roomy.hands_over(&first) && !roomy.review());
    // Spread evenly, these would fit on three workers.
    let (mut full, first) = Cluster::stopping(65);
    assert!(!full.hands_over(&first) && full.review());
}

#[test]
fn a_hand_over_goes_on_while_its_cells_are_on_two_workers() {
    let (mut cluster, first) = Cluster::stopping(40);
    cluster.liveness.now += timing::HEARTBEAT_INTERVAL;
    cluster.admit(1, 9, 80, false);
    assert!(!cluster.review() && cluster.hands_over(&first));
}

#[test]
fn builds_wait_for_a_stopped_worker_until_it_is_back_or_overdue() {
    let (mut cluster, _) = Cluster::stopping(65);
    cluster.evict_first();
    assert!(cluster.review());
    cluster.admit(0, 9, 0, false);
    assert!(!cluster.review());

    let (mut cluster, _) = Cluster::stopping(65);
    cluster.evict_first();
    cluster.liveness.now += timing::STOPPED_WORKER_AWAITED_FOR;
    assert!(!cluster.review());
    assert_eq!(cluster.drains.absences.len(), 1, "no grid is reshaped yet");
}
