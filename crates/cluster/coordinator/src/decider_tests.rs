//! What a leader logs about a dependent that never gets anywhere or a view that is short of room, from made-up heartbeats.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Change, Checkpoint, CheckpointChange, ControlState, Decision, Entry, Member, Node, Position,
    Role, Rules, STORED, Subject, ViewCheckpoint, ViewId, timing,
};
use skewproof_hypercube::{StoredCell, StoredRows};
use skewproof_join::join_graph;
use skewproof_net::{Heartbeat, NodeReport, Outcome, SourceReport, Usage, ViewWork};
use skewproof_query::Replicas;

use super::Decider;
use crate::Policy;
use crate::building::builds;
use crate::building::controller::Stability;
use crate::building::placement::CellCounts;
use crate::building::space::Space;
use crate::building::views::Views;
use crate::detecting::liveness::Liveness;
use crate::detecting::suspects::Suspects;
use crate::nodes::room::Room;
use crate::remedies::overflows::Remedy;

#[path = "decider_full_tests.rs"]
mod full;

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
    outrun("SELECT sum(n) FROM source", has_large_statements, most).0
}

/// Logs a checkpoint of `view` in the leader's name.
fn save(state: &mut ControlState, view: ViewId) {
    save_with_size(state, view, 0);
}

fn save_with_size(state: &mut ControlState, view: ViewId, bytes: u64) {
    let blob: skewproof_control::Blob =
        (STORED.decode(&STORED.encode(&(1, 2, 3, 4, 5)))).expect("it is five numbers");
    let grid = state.layout.views[&view].serving().expect("it is built");
    let saved = ViewCheckpoint {
        saved_by: None,
        plan: grid.plan.clone(),
        manifests: vec![skewproof_control::Extent::from(blob); grid.cells.len()],
        attachable: Default::default(),
        bytes,
    };
    let cut = state.cuts.back().expect("there is a version");
    let checkpoint = Checkpoint {
        input_bytes: Default::default(),
        outlasting: Default::default(),
        version: cut.version,
        time_micros: cut.time_micros,
        positions: cut.positions.clone(),
        partitions: vec![blob],
        records: BTreeMap::new(),
        views: [(view, Arc::new(saved))].into(),
    };
    let failures = BTreeMap::new();
    let complete = CheckpointChange::Complete {
        checkpoint,
        unchanged: Default::default(),
        failures,
    };
    let decision = Decision {
        term: state.leader.as_ref().expect("there is a leader").1,
        follows: state.chain,
        time_micros: 0,
        changes: vec![Change::Checkpoints(complete)],
    };
    append(state, Entry::Decision(decision));
}

/// The same for a dependent with this query, and the reason that it is left with.
fn outrun(query: &str, has_large_statements: bool, most: usize) -> (usize, String) {
    outrun_under(Rules::default(), query, has_large_statements, most).0
}

/// The same under a leader with these rules, and the state of a node that knows only what was logged.
fn outrun_under(
    rules: Rules,
    query: &str,
    has_large_statements: bool,
    most: usize,
) -> ((usize, String), ControlState) {
    let mut state = ControlState::default();
    let definitions = [
        "CREATE STREAM s (k INT) WITH (retention = '1 minute')",
        "CREATE MATERIALIZED VIEW source AS SELECT k, count(*) AS n FROM s GROUP BY k",
        &format!("CREATE MATERIALIZED VIEW dependent AS {query}"),
    ];
    for (id, sql) in (0..).zip(definitions) {
        let command = skewproof_define::command(&state, sql).expect(sql);
        append(&mut state, Entry::Command { id, command });
    }
    let stuck = state.catalog.view("dependent").expect("it is defined").id;
    let policy = Policy {
        cut_interval: Some(STEP),
        suspend_after: Duration::from_secs(3600),
        rules,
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
        if state.layout.views[&stuck].serving().is_some() && state.checkpoints.all().is_empty() {
            save(&mut state, stuck);
        }
        detachments.extend(state.lagging.get(&stuck).and_then(|lag| lag.detached_at));
        detachments.dedup();
        if detachments.len() == most || !state.layout.views[&stuck].lifecycle.is_active() {
            let (_, reason) = state.view_state(&state.layout.views[&stuck]);
            return (
                (detachments.len(), reason.unwrap_or_default().into()),
                state,
            );
        }
    }
    panic!("it is at version {}, after {detachments:?}", state.head());
}

#[test]
fn a_leader_logs_its_rules_and_a_version_of_the_messages_at_which_older_releases_stop() {
    let (_, state) = outrun_under(Rules::current(), "SELECT sum(n) FROM source", false, 1);
    assert_eq!(state.rules, Rules::current());
    assert_eq!(state.messages, skewproof_net::versions::OLDEST);
}

#[test]
fn every_node_goes_by_the_rules_that_the_leader_has_logged() {
    for max_dependent_lag in [300, 2000] {
        let rules = Rules {
            max_dependent_lag,
            ..Rules::default()
        };
        let (_, state) = outrun_under(rules, "SELECT sum(n) FROM source", true, 1);
        assert!(
            (max_dependent_lag..2 * max_dependent_lag + 300).contains(&state.head()),
            "{}",
            state.head()
        );
        let snapshot: ControlState = STORED.decode(&STORED.encode(&state)).unwrap();
        assert_eq!(snapshot.rules, rules);
    }
}

#[test]
fn a_dependent_that_is_outrun_twice_is_suspended_unless_large_statements_hold_it_up() {
    assert_eq!(times_outrun(false, 3), 1);
    assert_eq!(times_outrun(true, 3), 3);
}

#[test]
fn a_dependent_that_is_suspended_for_being_outrun_is_told_so() {
    let (_, reason) = outrun("SELECT sum(n) FROM source JOIN s USING (k)", false, 3);
    assert!(reason.ends_with("the views that it reads"), "{reason}");
}

/// A cluster of one worker in which `v`, which has this many copies, is live. Also that cluster's leader.
fn with_live_view(replicas: u8) -> (ControlState, Decider) {
    let mut state = ControlState::default();
    let view =
        format!("CREATE MATERIALIZED VIEW v WITH (replicas = {replicas}) AS SELECT k FROM s");
    let definitions = ["CREATE STREAM s (k INT)", &view];
    for (id, sql) in (0..).zip(definitions) {
        let command = skewproof_define::command(&state, sql).expect(sql);
        append(&mut state, Entry::Command { id, command });
    }
    let mut decider = Decider::new(node(Role::Coordinator), Policy::default(), 1);
    for beat in 0..2000 {
        decider.liveness.now += STEP;
        decider.adopt(Arc::new(state.clone()));
        for role in [Role::Worker, Role::Router] {
            let mut report = report(&state, ViewId::MAX);
            report.ticks = beat;
            report.member = report.member.filter(|_| role == Role::Worker);
            decider.liveness.hear(Heartbeat {
                node: node(role),
                beat,
                usage: Usage::default(),
                report,
            });
        }
        if let Some(entry) = decider.decide(decider.liveness.now.as_micros() as i64, true) {
            append(&mut state, entry);
        }
    }
    (state, decider)
}

/// What a successor that has led for this long does about an overflow, if the workers have room for the view.
fn successors_remedy(led_for: Duration) -> Remedy {
    let (state, decider) = with_live_view(1);
    let view = state.catalog.view("v").expect("it is defined").clone();
    let (mut liveness, policy) = (decider.liveness, decider.policy);
    let mut successor = Views::default();
    successor.adopt(&state.layout, &policy);
    let stability = Stability {
        since_change: Duration::ZERO,
        since_admission: Duration::ZERO,
    };
    let aliases = join_graph(&view).aliases;
    let sample = StoredCell {
        rows: StoredRows {
            step: 1,
            aliases: aliases.iter().map(|it| vec![vec![1]; it.len()]).collect(),
        },
        bytes: 10,
        room_bytes: Some(100),
    };
    let grid = state.layout.views[&view.id].serving().expect("it is built");
    successor.observe_stored(view.id, liveness.now, grid.cells[0].id, sample);
    successor.changes(&state, &liveness, &policy, stability);
    liveness.now += led_for;
    liveness.hear(Heartbeat {
        node: node(Role::Worker),
        beat: u64::MAX,
        usage: Usage::default(),
        report: report(&state, ViewId::MAX),
    });
    successor.remedy(view.id, &state.layout, &liveness, Role::Worker.name())
}

#[test]
fn a_new_leader_allows_for_a_hand_over_that_it_did_not_see() {
    assert_eq!(successors_remedy(Duration::ZERO), Remedy::Rebuild);
    let long = timing::OLD_CELLS_BLAMED_FOR;
    assert_eq!(successors_remedy(long), Remedy::Suspend);
}

/// Whether one of four workers can be spared, if `v` takes 60% of each.
fn can_spare_a_worker(replicas: u8, is_trimmed: bool) -> bool {
    let (mut state, _) = with_live_view(replicas);
    if is_trimmed {
        let position = Position {
            offset: 9,
            ..Position::default()
        };
        let (blobs, records) = (Vec::<u8>::new(), BTreeMap::<u64, u64>::new());
        let point = STORED.encode(&(1_u64, 0_i64, vec![position], blobs, records));
        state.retention.origin = STORED.decode(&point).ok().map(Arc::new);
    }
    let work = ViewWork {
        view: state.catalog.view("v").expect("it is defined").id,
        state_bytes: 60,
        limited_bytes: 60,
        ..ViewWork::default()
    };
    let (mut liveness, mut members) = (Liveness::default(), BTreeMap::new());
    for id in 0..4 {
        let node = Node {
            name: id.to_string().into(),
            ..node(Role::Worker)
        };
        liveness.hear(Heartbeat {
            node: node.clone(),
            beat: 0,
            usage: Usage::default(),
            report: NodeReport {
                views: vec![work],
                memory_limit: Some(100),
                ..NodeReport::default()
            },
        });
        let member = Member {
            node,
            joined: 0,
            draining: false,
        };
        members.insert(id, member);
    }
    Arc::make_mut(&mut state.layout).workers = members;
    let staying = state.layout.workers.values().skip(1).map(|it| &it.node);
    Room::new(&state, &liveness).suffices(&BTreeSet::from_iter(staying))
}

#[test]
fn second_copies_of_trimmed_input_are_not_given_up_for_a_link() {
    assert!(can_spare_a_worker(1, true));
    assert!(can_spare_a_worker(2, false));
    assert!(!can_spare_a_worker(2, true));
}

#[test]
#[should_panic = "the cluster waits"]
fn known_issue_a_worker_with_bad_links_stays_beside_large_second_copies_of_trimmed_input() {
    assert!(can_spare_a_worker(2, true), "the cluster waits");
}

/// Has the leader decide for a second, beside one router and one worker with this incarnation and a limit of 1 GiB.
fn lead(decider: &mut Decider, state: &mut ControlState, incarnation: u64, do_builds_end: bool) {
    for _ in 0..200 {
        decider.liveness.now += STEP;
        decider.adopt(Arc::new(state.clone()));
        let worker = Node {
            incarnation,
            ..node(Role::Worker)
        };
        for node in [worker, node(Role::Router)] {
            let mut report = report(state, ViewId::MAX);
            report.member = state.layout.member(&node).map(|(id, _)| id);
            report.memory_limit = Some(1 << 30);
            report.sources.retain(|_| do_builds_end);
            decider.liveness.hear(Heartbeat {
                node,
                beat: 0,
                usage: Usage::default(),
                report,
            });
        }
        if let Some(entry) = decider.decide(decider.liveness.now.as_micros() as i64, true) {
            append(state, entry);
        }
    }
}

#[test]
fn large_recoveries_take_turns_on_a_worker_but_critical_and_small_ones_do_not_wait_for_them() {
    let mut state = ControlState::default();
    let views = [
        ("a", "normal", 1 << 30),
        ("b", "normal", 1 << 30),
        ("c", "normal", 1 << 30),
        ("small", "normal", 1 << 20),
        ("vital", "critical", 1 << 30),
    ];
    let definitions = views.iter().flat_map(|(name, priority, _)| {
        let query = format!("SELECT k FROM of_{name}");
        [
            format!("CREATE STREAM of_{name} (k INT)"),
            format!("CREATE MATERIALIZED VIEW {name} WITH (priority = '{priority}') AS {query}"),
        ]
    });
    for (id, sql) in (0..).zip(definitions) {
        let command = skewproof_define::command(&state, &sql).expect(&sql);
        append(&mut state, Entry::Command { id, command });
    }
    let mut decider = Decider::new(node(Role::Coordinator), Policy::default(), 1);
    (0..2).for_each(|_| lead(&mut decider, &mut state, 1, true));
    for (name, _, bytes) in views {
        let view = state.catalog.view(name).expect("it is defined").id;
        save_with_size(&mut state, view, bytes);
    }
    (0..2).for_each(|_| lead(&mut decider, &mut state, 2, false));
    let building = state.layout.builds().map(|(it, _)| &it.view.name);
    assert_eq!(Vec::from_iter(building), ["a", "b", "small", "vital"]);
    lead(&mut decider, &mut state, 2, true);
    let layout = &state.layout;
    assert!((layout.views.values()).all(|it| it.serving().is_some_and(|it| layout.is_whole(it))));
}

#[test]
fn a_recovery_is_given_up_if_its_cell_lacks_a_segment_after_its_source_has_ended() {
    let (mut state, mut decider) = with_live_view(1);
    let view = state.catalog.view("v").expect("it is defined").id;
    save(&mut state, view);
    (0..2).for_each(|_| lead(&mut decider, &mut state, 2, false));
    let (_, build) = state.layout.builds().next().expect("it recovers");
    let (grid, cell) = (build.grid.id, build.grid.cells[0]);
    let subject = Subject::View(view);
    let worker = state.layout.workers[&cell.worker].node.clone();
    let mut report = report(&state, ViewId::MAX);
    report.member = Some(cell.worker);
    report.sources = vec![SourceReport {
        grid: SourceReport::ATTACHED,
        source: cell.id as usize,
        outcome: Outcome::Damaged {
            subject,
            checkpoint: 0,
            why: "it is damaged".into(),
        },
    }];
    for _ in 0..100 {
        decider.liveness.now += STEP;
        decider.adopt(Arc::new(state.clone()));
        decider.liveness.hear(Heartbeat {
            node: worker.clone(),
            beat: 0,
            usage: Usage::default(),
            report: report.clone(),
        });
        if let Some(entry) = decider.decide(decider.liveness.now.as_micros() as i64, true) {
            append(&mut state, entry);
        }
    }
    assert!(!state.layout.is_building(grid) && state.checkpoints.has_misread(subject));
}

#[test]
fn second_copies_wait_until_the_first_have_been_measured() {
    let mut state = ControlState::default();
    let definitions = [
        "CREATE STREAM s (k INT)",
        "CREATE MATERIALIZED VIEW v WITH (replicas = 2) AS SELECT k FROM s",
    ];
    for (id, sql) in (0..).zip(definitions) {
        let command = skewproof_define::command(&state, sql).expect(sql);
        append(&mut state, Entry::Command { id, command });
    }
    let mut decider = Decider::new(node(Role::Coordinator), Policy::default(), 1);
    (0..2).for_each(|_| lead(&mut decider, &mut state, 1, true));
    let view = state.catalog.view("v").expect("it is defined").id;
    let from = state.layout.views[&view]
        .serving()
        .expect("it is built")
        .from;
    let mut add_copies = |version| {
        let other = Node {
            address: "other".into(),
            incarnation: 2,
            ..node(Role::Worker)
        };
        let member = Member {
            node: other,
            joined: 0,
            draining: false,
        };
        Arc::make_mut(&mut state.layout).workers.insert(99, member);
        let mut liveness = Liveness::default();
        let mut report = report(&state, ViewId::MAX);
        (report.memory_limit, report.views[0].version) = (Some(1 << 30), version);
        liveness.hear(Heartbeat {
            node: node(Role::Worker),
            beat: 0,
            usage: Usage::default(),
            report,
        });
        let layout = &state.layout;
        let mut loads = CellCounts::new(layout, &Suspects::new(layout, &liveness));
        (loads.space, loads.replicas) = (Space::new(layout, &liveness), Replicas::Two);
        let grid = layout.views[&view].serving().expect("it is built");
        builds::even_out(&state, &mut loads, view, grid).is_some()
    };
    assert_eq!([from - 1, from].map(&mut add_copies), [false, true]);
}
