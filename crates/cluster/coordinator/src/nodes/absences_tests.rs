//! What a planned stop or a crash of one of four workers leads to, from made-up heartbeats.

use std::sync::Arc;

use skewproof_control::{
    Change, ControlState, DerivedRows, Entry, Grid, Member, Node, Placement, Role, STORED, timing,
};
use skewproof_net::{Heartbeat, NodeReport, Usage, ViewWork};

use crate::detecting::liveness::Liveness;
use crate::nodes::drains::Drains;

#[derive(Default)]
struct Cluster {
    state: ControlState,
    liveness: Liveness,
    drains: Drains,
    /// The size of each worker's frozen rows.
    frozen_bytes: u64,
}

impl Cluster {
    /// Each worker holds one cell, with this much of a limit of 100. Returns the first too.
    fn new(bytes: u64, frozen_bytes: u64, is_first_leaving: bool) -> (Self, Node) {
        let mut cluster = Self {
            frozen_bytes,
            ..Self::default()
        };
        let definitions = [
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW v AS SELECT k FROM s",
        ];
        for (id, sql) in (0..).zip(definitions) {
            let command = skewproof_define::command(&cluster.state, sql).expect("it is valid");
            let entry = Entry::Command { id, command };
            let bytes = STORED.encode(&entry);
            cluster.state.apply(entry, &bytes);
        }
        let grid = Grid {
            id: 0,
            plan_id: 0,
            plan: Arc::default(),
            cells: (0..4).map(|id| Placement { id, worker: id }).collect(),
            twins: Default::default(),
            born: 0,
            from: 0,
            until: u64::MAX,
            has_baseline: true,
            derived: DerivedRows::Complete,
        };
        let view = cluster.state.catalog.view("v").expect("it exists").id;
        (Arc::make_mut(&mut cluster.state.layout).views).edit(view, |it| it.grids = vec![grid]);
        let first = cluster.admit(0, 1, bytes, is_first_leaving);
        (1..4).for_each(|id| drop(cluster.admit(id, id + 1, bytes, false)));
        cluster.review();
        (cluster, first)
    }

    fn stopping(bytes: u64) -> (Self, Node) {
        Self::new(bytes, 0, true)
    }

    /// Worker 4 takes the name of worker 0.
    fn admit(&mut self, id: u64, incarnation: u64, bytes: u64, is_leaving: bool) -> Node {
        let node = Node {
            name: format!("worker-{}", id % 4).into(),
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
            frozen_bytes: self.frozen_bytes,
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
        self.drains.absences.are_awaited()
    }

    fn hands_over(&self, node: &Node) -> bool {
        !self.drains.needs(node)
    }
}

#[test]
fn cells_are_handed_over_only_to_workers_that_have_room_for_them_as_they_are() {
    let (mut roomy, first) = Cluster::stopping(40);
    assert!(roomy.hands_over(&first) && !roomy.review());
    // Spread evenly, these would fit on three workers.
    let (full, first) = Cluster::stopping(65);
    assert!(!full.hands_over(&first));
    let (freezing, first) = Cluster::new(40, 1, true);
    assert!(!freezing.hands_over(&first));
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
    cluster.admit(4, 9, 0, false);
    assert!(!cluster.review());

    let (mut cluster, _) = Cluster::stopping(65);
    cluster.evict_first();
    cluster.liveness.now += timing::STOPPED_WORKER_AWAITED_FOR;
    assert!(!cluster.review());
    assert_eq!(
        cluster.drains.absences.planned(),
        1,
        "no grid is reshaped yet"
    );
}

#[test]
fn builds_wait_briefly_for_a_crashed_worker_if_the_others_are_full() {
    let after_loss = |bytes, has_hung_up| {
        let (mut cluster, first) = Cluster::new(bytes, 0, false);
        if has_hung_up {
            cluster.liveness.note_hangup(&first.address);
        }
        cluster.liveness.now += 2 * timing::DEAD_AFTER;
        (1..4).for_each(|id| drop(cluster.admit(id, id + 1, bytes, false)));
        let (absences, eviction) = (&mut cluster.drains.absences, [Change::Evict(0)]);
        absences.note_crashes(&cluster.state, &cluster.liveness, &eviction);
        cluster.evict_first();
        cluster
    };
    assert!(!after_loss(40, true).review());
    assert!(!after_loss(65, false).review(), "its machine may be gone");
    let mut full = after_loss(65, true);
    assert!(full.review());
    full.liveness.now += timing::CRASHED_WORKER_AWAITED_FOR;
    assert!(!full.review());
}
