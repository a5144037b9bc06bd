//! What a leader logs about a dependent that never gets anywhere, from made-up heartbeats.

use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{Command, ControlState, Entry, Node, Role, STORED, ViewId};
use skewproof_net::{Heartbeat, NodeReport, Outcome, SourceReport, Usage, ViewWork};

use super::Decider;
use crate::Policy;

const STEP: Duration = Duration::from_millis(5);

fn node(role: Role) -> Node {
    Node {
        name: role.name().into(),
        incarnation: 1,
        role,
        address: role.name().into(),
    }
}

fn append(state: &mut ControlState, entry: Entry) {
    let bytes = STORED.encode(&entry);
    state.apply(entry, &bytes);
}

/// What a worker or a router reports if every build ends at once, and `stuck` applies no version.
fn report(state: &ControlState, stuck: ViewId) -> NodeReport {
    let work = |&view: &ViewId| ViewWork {
        view,
        cells: 1,
        version: if view == stuck { 0 } else { state.head() },
        waited: Duration::from_secs(if view == stuck { 10 } else { 0 }),
        ..ViewWork::default()
    };
    let delivered = state.layout.builds().flat_map(|(_, build)| {
        (0..build.sources.len()).map(|source| SourceReport {
            grid: build.grid.id,
            source,
            outcome: Outcome::Delivered { bytes: 0 },
        })
    });
    NodeReport {
        version: state.head(),
        applied: state.head(),
        member: state.layout.workers.keys().next().copied(),
        epoch: state.layout.epoch,
        views_epoch: state.layout.epoch,
        views: state.layout.views.keys().map(work).collect(),
        sources: delivered.collect(),
        ..NodeReport::default()
    }
}

/// How many times a cut outruns the dependent before that is suspended, up to `most`.
fn times_outrun(has_large_statements: bool, most: usize) -> usize {
    let mut state = ControlState::default();
    let definitions = [
        "CREATE STREAM s (k INT)",
        "CREATE MATERIALIZED VIEW source AS SELECT k, count(*) AS n FROM s GROUP BY k",
        "CREATE MATERIALIZED VIEW dependent AS SELECT sum(n) FROM source",
    ];
    for (id, sql) in (0..).zip(definitions) {
        let command = Command::Define(sql.into(), None);
        append(&mut state, Entry::Command { id, command });
    }
    let stuck = state.catalog.view("dependent").expect("it is defined").id;
    let policy = Policy {
        cut_interval: Some(STEP),
        suspend_after: Duration::from_secs(3600),
        ..Policy::default()
    };
    let mut decider = Decider::new(node(Role::Coordinator), policy, 1);
    let mut detachments = Vec::new();
    for beat in 0..100_000 {
        decider.liveness.now += STEP;
        decider.adopt(Arc::new(state.clone()));
        for role in [Role::Worker, Role::Router] {
            let mut report = report(&state, stuck);
            report.ticks = beat;
            report.large_statement = state.head() * u64::from(has_large_statements);
            report.member = report.member.filter(|_| role == Role::Worker);
            decider.liveness.hear(Heartbeat {
                node: node(role),
                beat,
                usage: Usage::default(),
                report,
            });
        }
        let mut position = state.newest_position(0);
        position.offset += 1;
        decider.note_positions(&[(0, position)]);
        if let Some(entry) = decider.decide(decider.liveness.now.as_micros() as i64, true) {
            append(&mut state, entry);
        }
        detachments.extend(state.lagging.get(&stuck).and_then(|lag| lag.detached_at));
        detachments.dedup();
        if detachments.len() == most || !state.layout.views[&stuck].lifecycle.is_active() {
            return detachments.len();
        }
    }
    panic!("it is at version {}, after {detachments:?}", state.head());
}

#[test]
fn a_dependent_that_is_outrun_twice_is_suspended_unless_large_statements_hold_it_up() {
    assert_eq!(times_outrun(false, 3), 1);
    assert_eq!(times_outrun(true, 3), 3);
}
