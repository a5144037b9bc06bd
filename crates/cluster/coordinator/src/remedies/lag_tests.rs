//! What becomes of a view that is behind, from made-up heartbeats.

use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Change, ControlState, Entry, Lag, LagChange, Member, Node, Role, STORED, Version, timing,
};
use skewproof_net::{Heartbeat, NodeReport, Usage, ViewWork};

use super::{LagMonitor, Reported};
use crate::Policy;
use crate::detecting::liveness::Liveness;
use crate::remedies::overflows::Remedy;

fn node(role: Role) -> Node {
    Node {
        name: role.name().into(),
        incarnation: 1,
        role,
        address: role.name().into(),
    }
}

/// One view, and one worker.
fn cluster() -> ControlState {
    let mut state = ControlState::default();
    let definitions = [
        "CREATE STREAM s (k INT)",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s",
    ];
    for (id, sql) in (0..).zip(definitions) {
        let command = skewproof_define::command(&state, sql).expect("it is valid");
        let entry = Entry::Command { id, command };
        let bytes = STORED.encode(&entry);
        state.apply(entry, &bytes);
    }
    let member = Member {
        node: node(Role::Worker),
        joined: 0,
        draining: false,
    };
    Arc::make_mut(&mut state.layout).workers.insert(1, member);
    state
}

/// The fate of a view whose next version has long been waiting. `heard` says, for each review,
/// whether the worker awaits the rows of version 1, and the oldest version that the router owes it.
fn fate(was_detached: bool, heard: impl Fn(u64) -> (bool, Option<Version>)) -> &'static str {
    fate_in(cluster(), was_detached, heard)
}

fn fate_in(
    state: ControlState,
    was_detached: bool,
    heard: impl Fn(u64) -> (bool, Option<Version>),
) -> &'static str {
    fate_by_work(state, was_detached, heard, |_| ViewWork::default())
}

/// `work` gives the rest of the worker's report at each review.
fn fate_by_work(
    mut state: ControlState,
    was_detached: bool,
    heard: impl Fn(u64) -> (bool, Option<Version>),
    work: impl Fn(u64) -> ViewWork,
) -> &'static str {
    let view = state.catalog.view("v").expect("it was defined").id;
    if was_detached {
        let lag = Lag {
            reason: String::new(),
            detached_at: Some(0),
        };
        Arc::make_mut(&mut state.lagging).insert(view, lag);
    }
    let policy = Policy {
        suspend_after: Duration::from_secs(2),
        ..Policy::default()
    };
    let (mut monitor, mut liveness) = (LagMonitor::default(), Liveness::default());
    for beat in 0..200 {
        liveness.now += timing::LAG_REVIEW_INTERVAL;
        let (awaits_rows, deferred) = heard(beat);
        let work = ViewWork {
            view,
            cells: 1,
            waited: policy.suspend_after + liveness.now,
            awaited: awaits_rows.then_some(1),
            ..work(beat)
        };
        let of_worker = NodeReport {
            member: Some(1),
            views: vec![work],
            views_epoch: state.layout.epoch,
            ..NodeReport::default()
        };
        let of_router = NodeReport {
            deferred: deferred.into_iter().map(|it| (view, it)).collect(),
            ..NodeReport::default()
        };
        for (role, report) in [(Role::Worker, of_worker), (Role::Router, of_router)] {
            liveness.hear(Heartbeat {
                node: node(role),
                beat,
                usage: Usage::default(),
                report,
            });
        }
        for change in monitor.changes(&state, &liveness, &policy, |_, _| Remedy::Suspend) {
            match change {
                Change::Lag(_, LagChange::Suspend(_)) => return "suspended",
                Change::Lag(_, LagChange::Detach(_)) => return "rebuilt",
                _ => {}
            }
        }
    }
    "left behind"
}

#[test]
fn a_view_whose_rows_were_lost_is_rebuilt_once_before_it_is_suspended() {
    assert_eq!(fate(false, |_| (true, None)), "rebuilt");
    assert_eq!(fate(false, |_| (true, Some(2))), "rebuilt");
    assert_eq!(fate(true, |_| (true, None)), "suspended");
}

#[test]
fn rows_that_were_lost_with_a_router_never_suspend_a_view() {
    let mut state = cluster();
    Arc::make_mut(&mut state.layout).assignment = vec![Some(node(Role::Router))];
    assert_eq!(fate_in(state, true, |_| (true, None)), "rebuilt");
}

#[test]
fn a_view_with_frozen_rows_is_left_to_work_off_a_backlog_that_cannot_grow() {
    let fate = |is_refused, frozen_bytes, gains: bool| {
        let work = |beat| ViewWork {
            version: if gains { beat } else { 0 },
            frozen_bytes,
            ..ViewWork::default()
        };
        fate_by_work(cluster(), is_refused, |_| (false, None), work)
    };
    assert_eq!(fate(true, 1, true), "left behind");
    let others = [
        fate(false, 1, true),
        fate(true, 0, true),
        fate(true, 1, false),
    ];
    assert_eq!(others, ["suspended"; 3]);
}

#[test]
fn an_overloaded_view_goes_by_the_work_that_it_has_left() {
    let judge = |is_overloaded, waited, left: Option<f64>| {
        let reported = Reported {
            is_overloaded,
            waited: (Duration::from_secs_f64(waited), ""),
            time_left: (Duration::from_secs_f64(left.unwrap_or_default()), ""),
            has_unknown_work: left.is_none(),
            ..Reported::default()
        };
        (reported.is_behind(), reported.has_caught_up())
    };
    assert_eq!(judge(true, 0.5, Some(2.5)), (true, false));
    assert_eq!(judge(true, 9.0, Some(0.5)), (false, true));
    assert_eq!(judge(true, 9.0, None), (true, false), "it is stuck");
    assert_eq!(judge(false, 2.5, Some(9.0)), (false, false), "a stall");
}

#[test]
fn a_view_that_is_slow_on_a_worker_or_a_router_is_suspended() {
    assert_eq!(fate(false, |_| (false, None)), "suspended");
    assert_eq!(fate(false, |_| (true, Some(1))), "suspended");
    // The router's report is mostly newer than the worker's, so the rows seem to be lost.
    let is_level = |beat: u64| beat.is_multiple_of(20);
    let skewed = |beat| (true, Some(if is_level(beat) { 1 } else { 2 }));
    assert_eq!(fate(false, skewed), "suspended");
}
