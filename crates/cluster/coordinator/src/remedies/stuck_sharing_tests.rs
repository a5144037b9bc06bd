//! When a shared view that is behind is given up, from made-up heartbeats.

use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Change, ControlState, Entry, LagChange, Member, Node, Role, STORED, timing,
};
use skewproof_net::{Heartbeat, NodeReport, Usage, ViewWork};

use crate::Policy;
use crate::detecting::liveness::Liveness;
use crate::remedies::lag::LagMonitor;
use crate::remedies::overflows::Remedy;

/// Nine views of one template, of which the last is read from their shared view at once.
/// That one is already narrow, since a wide one is narrowed before it is given up.
fn cluster(worker: &Node) -> ControlState {
    let view = |k| {
        format!(
            "CREATE MATERIALIZED VIEW v{k} AS SELECT x, count(*) FROM s WHERE k = {k} GROUP BY x"
        )
    };
    let stream = "CREATE STREAM s (k INT, x INT)".to_owned();
    let definitions = std::iter::once(stream).chain((0..9).map(view));
    let mut state = ControlState::default();
    for (id, sql) in (0..).zip(definitions) {
        let command = skewproof_define::command(&state, &sql).expect("it is valid");
        let entry = Entry::Command { id, command };
        let bytes = STORED.encode(&entry);
        state.apply(entry, &bytes);
    }
    let members = Vec::from_iter(state.catalog.views().map(|it| &**it));
    let views = &mut Arc::make_mut(&mut state.layout).views;
    let wide = views.values().find(|it| !it.view.lifted.is_empty());
    let narrow = wide.expect("the views are alike").view.narrowed(&members);
    let id = narrow.id;
    views.get_mut(&id).expect("it keeps its id").view = Arc::new(narrow);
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
    is_given_up_with(seconds, |now, heartbeat| {
        let ((spent, waited), work) = (heard(now), &mut heartbeat.report.views[0]);
        (work.records, work.apply_seconds) = (records, spent);
        work.waited = Duration::from_secs_f64(waited);
    })
}

/// The same for a view that is stuck from the start, but for what `alter` changes at each time.
fn is_given_up_with(seconds: u64, alter: impl Fn(f64, &mut Heartbeat)) -> bool {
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
        let now = liveness.now.as_secs_f64();
        let work = ViewWork {
            view,
            cells: 1,
            apply_seconds: now,
            waited: liveness.now,
            ..ViewWork::default()
        };
        let report = NodeReport {
            member: Some(1),
            views: vec![work],
            views_epoch: state.layout.epoch,
            ..NodeReport::default()
        };
        let mut heartbeat = Heartbeat {
            node: node.clone(),
            beat,
            usage: Usage::default(),
            report,
        };
        heartbeat.usage.cpu_seconds = now;
        alter(now, &mut heartbeat);
        liveness.hear(heartbeat);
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

#[test]
fn a_shared_view_is_kept_through_a_backlog_of_quick_versions() {
    let advance = |now: f64, it: &mut Heartbeat| it.report.views[0].version = (2.0 * now) as u64;
    assert!(!is_given_up_with(9, advance));
}

#[test]
fn a_shared_view_is_kept_through_a_large_version_or_statement() {
    let of_bytes = |bytes| is_given_up_with(9, |_, it| it.report.views[0].applying_bytes = bytes);
    assert!(of_bytes(1 << 10));
    assert!(!of_bytes(64 << 20));
    assert!(!is_given_up_with(9, |_, it| it.report.large_statement = 1));
}

#[test]
fn a_shared_view_is_not_blamed_for_a_host_that_is_short_of_cpu_time() {
    let starve = |now, it: &mut Heartbeat| it.usage.cpu_seconds = now / 20.0;
    assert!(!is_given_up_with(9, starve));
}

#[test]
fn a_shared_view_is_kept_if_its_views_might_not_fit_by_themselves() {
    let within = |limit| {
        is_given_up_with(9, |_, it| {
            it.report.views[0].limited_bytes = 100;
            it.report.memory_limit = Some(limit);
        })
    };
    assert!(within(1000));
    assert!(!within(100));
}
