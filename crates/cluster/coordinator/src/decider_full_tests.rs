//! What a leader decides about workers that are full, stopping or behind.

use skewproof_control::{CheckpointPart, Placement, Saved, Subject, WorkerId};
use skewproof_hypercube::Planner;
use skewproof_net::Standing;

use super::*;
use crate::detecting::full_disks;
use crate::nodes::farewells::Farewells;
use crate::storage::read_back;

/// A cluster of one worker in which a view with these options is live, over a stream with those.
fn live(of_view: &str, of_stream: &str) -> (ControlState, Decider, ViewId) {
    let mut state = ControlState::default();
    let definitions = [
        format!("CREATE STREAM s (k INT) {of_stream}"),
        format!("CREATE MATERIALIZED VIEW v {of_view} AS SELECT k FROM s"),
    ];
    for (id, sql) in (0..).zip(definitions) {
        let command = skewproof_define::command(&state, &sql).expect(&sql);
        append(&mut state, Entry::Command { id, command });
    }
    let mut decider = Decider::new(node(Role::Coordinator), Policy::default(), 1);
    (0..2).for_each(|_| lead(&mut decider, &mut state, 1, true));
    let view = state.catalog.view("v").expect("it is defined").id;
    (state, decider, view)
}

fn hear(liveness: &mut Liveness, node: Node, report: NodeReport) {
    liveness.hear(Heartbeat {
        node,
        beat: liveness.now.as_millis() as u64,
        usage: Usage::default(),
        report,
    });
}

/// The stop of a worker that keeps its cells, of which so many bytes are saved. No input has been trimmed yet.
struct Stop(ControlState, Farewells, ViewId);

impl Stop {
    fn new(of_stream: &str, bytes: u64) -> Self {
        let (mut state, _, view) = live("", of_stream);
        save_with_size(&mut state, view, bytes);
        Self(state, Farewells::default(), view)
    }

    fn at(&mut self, now: Duration) -> Vec<Change> {
        let keeping = self.0.layout.workers.iter().map(|(id, it)| (*id, &it.node));
        self.1.review(&self.0, now, keeping)
    }
}

const TRIMMED: &str = "WITH (retention = '1 hour')";

#[test]
fn a_stop_reads_back_unless_no_input_will_ever_be_trimmed() {
    let changes = |of_stream| Stop::new(of_stream, 1 << 20).at(Duration::ZERO);
    assert!(matches!(changes("")[..], [Change::Evict(_)]));
    assert!(changes(TRIMMED).is_empty());
}

#[test]
fn a_small_checkpoint_that_cannot_be_read_back_in_time_is_put_in_doubt() {
    let mut stop = Stop::new(TRIMMED, 1 << 20);
    assert!(stop.at(Duration::ZERO).is_empty());
    assert!(matches!(
        stop.at(timing::STOP_PREPARED_FOR)[..],
        [Change::Checkpoints(CheckpointChange::Distrust(..))]
    ));
}

#[test]
fn a_worker_stays_until_a_large_checkpoint_has_been_read_back() {
    let (mut stop, worker) = (Stop::new(TRIMMED, 8 << 30), node(Role::Worker));
    for rounds in 0..10 {
        assert!(stop.at(timing::STOP_PREPARED_FOR * rounds).is_empty());
        assert!(stop.1.request(&stop.0).is_some());
        assert_eq!(stop.1.is_prolonged(&worker), rounds > 0);
    }
    stop.1.note_read_back(read_back::Outcome {
        process: worker.incarnation,
        sound: vec![stop.2],
        damaged: Vec::new(),
    });
    let changes = stop.at(timing::STOP_PREPARED_FOR * 10);
    assert!(matches!(changes[..], [Change::Evict(_)]));
}

#[test]
fn a_leaving_worker_is_told_that_it_may_have_the_only_copy() {
    let (mut state, mut decider, view) = live("", TRIMMED);
    let mut report = report(&state, ViewId::MAX);
    report.is_leaving = true;
    hear(&mut decider.liveness, node(Role::Worker), report);
    for is_unsaved in [false, true] {
        (Arc::make_mut(&mut state.layout).views).edit(view, |it| it.is_unsaved = is_unsaved);
        decider.adopt(Arc::new(state.clone()));
        let standing = decider.standing(&node(Role::Worker)).expect("it leads");
        assert_eq!(standing.state == Standing::ONLY_COPY, is_unsaved);
    }
}

/// Three workers with limits of 100. Each has a cell of a view, and the twin of the next worker's.
struct Three(ControlState, Liveness, ViewId);

impl Three {
    fn new() -> Self {
        let (mut state, _, view) = live("WITH (replicas = 2)", "");
        let member = |id: WorkerId| Member {
            node: Node {
                name: id.to_string().into(),
                address: format!("host:{id}").into(),
                incarnation: id,
                role: Role::Worker,
            },
            joined: 0,
            draining: false,
        };
        let graph = join_graph(&state.layout.views[&view].view);
        let mut planner = Planner::new(graph, Policy::default().partitioning);
        let layout = Arc::make_mut(&mut state.layout);
        layout.workers = (0..3).map(|id| (id, member(id))).collect();
        layout.views.edit(view, |it| {
            let (grid, on) = (&mut it.grids[0], |id| Placement { id, worker: id % 3 });
            grid.plan = Arc::new(planner.guess(3));
            grid.cells = (0..3).map(on).collect();
            grid.twins = (0..).zip([5, 6, 7].map(on)).collect();
        });
        Self(state, Liveness::default(), view)
    }

    /// Has each report two cells of this size, and the first whatever `change` adds.
    fn report(&mut self, bytes: u64, frozen_bytes: u64, change: impl Fn(&mut NodeReport)) {
        for (id, member) in &self.0.layout.workers {
            let mut report = report(&self.0, ViewId::MAX);
            (report.member, report.memory_limit) = (Some(*id), Some(100));
            report.views[0] = ViewWork {
                cells: 2,
                state_bytes: 2 * bytes,
                limited_bytes: 2 * bytes,
                frozen_bytes,
                ..report.views[0]
            };
            if *id == 0 {
                change(&mut report);
            }
            hear(&mut self.1, member.node.clone(), report);
        }
    }
}

#[test]
fn a_laggard_gets_first_copies_if_they_fit_nowhere_else_but_no_second_ones() {
    let gets = |bytes| {
        let mut three = Three::new();
        three.report(bytes, 0, |_| ());
        let Three(ControlState { layout, .. }, liveness, view) = &three;
        let mut loads = CellCounts::new(layout, &Suspects::new(layout, liveness));
        loads.space = Space::new(layout, liveness);
        loads.prepare_for(&layout.views[view], [0].into(), BTreeSet::new());
        let cells = Vec::from_iter(loads.spread(3, None).into_iter().flatten().map(Some));
        loads.space = Space::default();
        let twins = crate::building::twins::for_build(&loads, *view, None, &cells);
        (
            cells.contains(&Some(0)),
            twins.values().any(|it| *it == Some(0)),
        )
    };
    assert_eq!([40, 49].map(gets), [(false, false), (true, false)]);
}

#[test]
fn a_second_copy_leaves_a_full_disk_once_input_is_refused_and_stays_away_for_a_while() {
    let (mut three, mut views, policy) = (Three::new(), Views::default(), Policy::default());
    views.adopt(&three.0.layout, &policy);
    let mut moves_twin = |passed, frozen_bytes, is_full: bool, refuses: bool| {
        let view = three.2;
        three.1.now += passed;
        three.report(10, frozen_bytes, |report| {
            report.sources.extend(is_full.then(|| SourceReport {
                grid: SourceReport::DISK,
                source: 0,
                outcome: Outcome::Failed("no space".into()),
            }));
            (report.backpressure).extend(refuses.then(|| (view, "it is large".into())));
        });
        let stability = Stability {
            since_change: Duration::MAX,
            since_admission: Duration::MAX,
        };
        match &views.changes(&three.0, &three.1, &policy, stability).0[..] {
            [] => false,
            [Change::StartBuild { workers, twins, .. }] => {
                assert_eq!(*workers, [None; 3]);
                assert_eq!(*twins, [(0, None), (1, Some(2)), (2, None)].into());
                true
            }
            _ => panic!("one view has one build"),
        }
    };
    let (soon, later) = (Duration::from_secs(10), full_disks::REMEMBERED_FOR);
    assert!(!moves_twin(soon, 1, true, false));
    assert!(!moves_twin(soon, 1, false, true));
    assert!(moves_twin(soon, 1, true, true));
    assert!(!moves_twin(soon, 0, true, true), "this view needs no disk");
    assert!(moves_twin(soon, 1, false, false));
    assert!(!moves_twin(later, 1, false, false));
}

/// How many checkpoints there are in five minutes, and how many have a critical view whose input `waits` for so long
/// at each time.
fn checkpoints_of(waits: impl Fn(Duration) -> Duration) -> (usize, usize) {
    let (mut state, mut decider, view) = live("WITH (priority = 'critical')", TRIMMED);
    let sql = "CREATE MATERIALIZED VIEW punctual AS SELECT count(*) FROM s";
    let command = skewproof_define::command(&state, sql).expect(sql);
    append(&mut state, Entry::Command { id: 2, command });
    lead(&mut decider, &mut state, 1, true);
    let mut decider = Decider::new(node(Role::Coordinator), Policy::default(), 1);
    let blob: skewproof_control::Blob =
        (STORED.decode(&STORED.encode(&(1, 2, 3, 4, 5)))).expect("it is five numbers");
    let (mut all, mut own) = (BTreeSet::new(), BTreeSet::new());
    (state.checkpoint_attempt, decider.policy.checkpoint_interval) =
        (None, Duration::from_secs(10));
    while decider.liveness.now < Duration::from_secs(300) {
        decider.liveness.now += 4 * STEP;
        let now = decider.liveness.now;
        decider.adopt(Arc::new(state.clone()));
        for role in [Role::Worker, Role::Router] {
            let mut report = report(&state, ViewId::MAX);
            (report.ticks, report.views[0].waited) = (now.as_millis() as u64, waits(now));
            report.member = report.member.filter(|_| role == Role::Worker);
            let cells = state.layout.views.iter().map(|(id, it)| {
                let cell = it.serving().expect("it stays").cells[0].id;
                (
                    CheckpointPart::Cell(cell),
                    waits(now) * u32::from(*id == view),
                )
            });
            for (part, delay) in cells.chain([(CheckpointPart::Partition(0), Duration::ZERO)]) {
                if let Some((cut, _)) = &state.checkpoint_attempt
                    && cut.time_micros <= now.saturating_sub(delay).as_micros() as i64
                {
                    (report.saved).push(Saved::new(cut.version, part, Ok((blob.into(), 0))));
                }
            }
            hear(&mut decider.liveness, node(role), report);
        }
        let mut position = state.newest_position(0);
        position.offset += 1;
        decider.note_positions(&[(0, position)]);
        if let Some(entry) = decider.decide(now.as_micros() as i64, true) {
            append(&mut state, entry);
        }
        all.extend(state.checkpoints.newest_version(Subject::Partitions));
        own.extend(state.checkpoints.newest_version(Subject::View(view)));
    }
    assert!(state.lagging.contains_key(&view));
    (all.len(), own.len())
}

#[test]
fn a_view_that_stays_a_little_behind_is_saved_now_and_then_but_one_that_is_stuck_delays_nothing() {
    let behind = timing::LAGGING_AFTER + Duration::from_secs(1);
    let (all, own) = checkpoints_of(|_| behind);
    assert!(all >= 24 && own >= 3, "{own} of {all}");
    let (all, own) = checkpoints_of(|now| behind + now);
    assert!(all >= 28 && own == 0, "{own} of {all}");
}
