//! When a shared view that is behind is given up, from made-up heartbeats.

use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Change, Command, ControlState, Entry, LagChange, Member, Node, Role, STORED, timing,
};
use skewproof_net::{Heartbeat, NodeReport, Usage, ViewWork};

use crate::Policy;
use crate::lag::LagMonitor;
use crate::liveness::Liveness;
use crate::overflows::Remedy;

/// Nine views of one template, of which the last is read from their shared view at once.
fn cluster(worker: &Node) -> ControlState {
    let view = |k| {
        format!(
            "CREATE MATERIALIZED VIEW v{k} AS SELECT x, count(*) FROM s WHERE k = {k} GROUP BY x"
        )
    };
    let stream = "CREATE STREAM s (k INT, x INT)".to_owned();
    let definitions = std::iter::once(stream).chain((0..9).map(view));
    let commands = std::iter::once(Command::Seed(Default::default()))
        .chain(definitions.map(|sql| Command::Define(sql, None)));
    let mut state = ControlState::default();
    for (id, command) in (0..).zip(commands) {
        let entry = Entry::Command { id, command };
        let bytes = STORED.encode(&entry);
        state.apply(entry, &bytes);
    }
    let member = Member {
        node: worker.clone(),
        joined: 0,
        draining: false,
    };
    Arc::make_mut(&mut state.layout).workers.insert(1, member);
    state
}

/// Whether the shared view is given up within `seconds`, if it has been sent so many records. At each
/// time, `heard` gives the seconds that the worker has spent on it, and that its input has waited.
fn is_given_up(seconds: u64, records: u64, heard: impl Fn(f64) -> (f64, f64)) -> bool {
    let node = Node {
        name: "worker".into(),
        incarnation: 1,
        role: Role::Worker,
        address: "worker".into(),
    };
    let state = cluster(&node);
    let mut views = state.layout.views.values();
    let shared = views.find(|it| !it.view.lifted.is_empty());
    let view = shared.expect("the views are alike").view.id;
    let (mut monitor, mut liveness) = (LagMonitor::default(), Liveness::default());
    let is_suspension = |it: &Change| matches!(it, Change::Lag(_, LagChange::Suspend(_)));
    (0..10 * seconds).any(|beat| {
        liveness.now += timing::LAG_REVIEW_INTERVAL;
        let (apply_seconds, waited) = heard(liveness.now.as_secs_f64());
        let work = ViewWork {
            view,
            cells: 1,
            records,
            apply_seconds,
            waited: Duration::from_secs_f64(waited),
            ..ViewWork::default()
        };
        let report = NodeReport {
            member: Some(1),
            views: vec![work],
            views_epoch: state.layout.epoch,
            ..NodeReport::default()
        };
        liveness.hear(Heartbeat {
            node: node.clone(),
            beat,
            usage: Usage::default(),
            report,
        });
        let changes = monitor.changes(&state, &liveness, &Policy::default(), |_, _| {
            Remedy::Suspend
        });
        changes.iter().any(is_suspension)
    })
}

#[test]
fn a_stuck_shared_view_is_given_up_within_a_second_if_its_views_are_quick_to_build() {
    assert!(is_given_up(1, 60_000, |now| (now, now)));
    assert!(!is_given_up(9, 10_000_000, |now| (now, now)));
}

#[test]
fn a_shared_view_is_not_blamed_for_other_delays_or_for_being_busy() {
    assert!(!is_given_up(9, 0, |now| (0.0, now)));
    assert!(!is_given_up(9, 0, |now| (now, 0.2)));
    // The worker was paused in the middle of the view's slice.
    let paused = |now| if now < 5.0 { (0.0, 0.0) } else { (5.0, now) };
    assert!(!is_given_up(9, 0, paused));
}
