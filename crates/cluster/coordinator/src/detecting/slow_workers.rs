//! Finds a process of workers that holds up versions because its machine is sick. See journal/slow-workers.md.
//!
//! It is *sick* if it is far later with versions than its peers, although it does no more work than they do,
//! and they have time to spare. A worker with a hot key uses more CPU time than its peers, and under overload
//! or on a starved host the peers are busy or late too. Moving cells would help in none of those cases.
//!
//! A process that fills a cell or holds two has more work, which a quota or a full core can hide. So it is sick
//! instead if it gets far less CPU time than a peer has lately shown that it can get.
//!
//! A sick process is made [suspect](crate::detecting::suspects), so its cells are rebuilt elsewhere while it goes on
//! serving. It is then evicted, and put on [probation](crate::detecting::probation).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use skewproof_control::{
    Build, ControlState, Deployment, Grid, Member, Node, Placement, Version, WorkerId, timing,
};

use crate::detecting::liveness::Liveness;
use crate::detecting::probation::Probations;
use crate::nodes::room::Room;

/// A sick process is this many times later than three quarters of the others.
const TIMES_LATER: f64 = 3.0;
/// It uses at most this many times the usual CPU time.
const TIMES_THE_WORK: f64 = 1.5;
/// One with a new or a second cell uses at most this part of what a peer has used.
const PART_OF_PROVEN_CPU: f64 = 0.6;
/// No more than this part of a core counts as proof. One that gets near it may only be waiting, or on a busy host.
const MOST_PROVEN_CPU: f64 = 0.4;
/// A peer's use is half forgotten after this long.
const PROOF_HALF_LIFE: Duration = Duration::from_secs(1800);
/// The usual one is busy for at most this part of the time, so it could take a second cell.
const SPARE_FRACTION: f64 = 0.5;
/// One process may be on probation, or one in this many.
const PROCESSES_FOR_EACH_LEFT: usize = 8;
/// No worker is further behind than this.
const VERSIONS_KEPT: Version = 256;
/// It takes this many others to say what is usual.
const MIN_PEERS: usize = 2;

#[derive(Default)]
pub struct SlowWorkers {
    probations: Probations,
    /// A worker of the process whose cells are being rebuilt, and since when.
    sick: Option<(Node, Duration)>,
    doubted: Option<Doubt<Node>>,
    /// When each recent version was first seen.
    heads: VecDeque<(Version, Duration)>,
    /// When the present period of watching began, how many samples it has had, and what they showed.
    since: Duration,
    samples: u32,
    watched: BTreeMap<WorkerId, Watched>,
    /// The most CPU time that a worker of each process has lately used in a second, by incarnation.
    proven_cpu: BTreeMap<u64, f64>,
    /// Whether the cluster can do without those that are on probation.
    can_spare: bool,
}

/// A process that has been late by itself in every period for a while.
struct Doubt<T> {
    process: T,
    lasted: Duration,
    /// Its CPU time in those periods, and the most that a sick one would have used. Period by period it may use more, as when it works
    /// off a backlog while input is held.
    cpu: f64,
    most_cpu: f64,
}

impl<T> Doubt<T> {
    fn is_sickness(&self, patience: Duration) -> bool {
        self.lasted >= patience && self.cpu < self.most_cpu
    }
}

/// A worker's counters at the start of the period, and the sum of its lateness in all the samples.
struct Watched {
    first: Pace,
    late: f64,
}

/// In seconds, or in seconds for each second. A process has the most of any of its workers.
#[derive(Clone, Copy, Default)]
struct Pace {
    late: f64,
    cpu: f64,
    busy: f64,
}

impl SlowWorkers {
    /// Whether the cells of `worker` are to be rebuilt elsewhere.
    pub fn is_sick(&self, worker: &Node) -> bool {
        (self.sick.as_ref()).is_some_and(|(it, _)| it.process() == worker.process())
    }

    /// Whether `worker` must not be admitted.
    pub fn keeps_out(&self, worker: &Node) -> bool {
        self.is_sick(worker) || (self.can_spare && self.probations.include(worker))
    }

    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) {
        let (now, members) = (liveness.now, &state.layout.workers);
        self.probations.review(now);
        let processes = members.values().filter(|it| it.node.thread() == 0);
        let is_short = crate::nodes::room::may_be_waiting;
        self.can_spare = processes.count() >= MIN_PEERS
            && state.backpressure.is_empty()
            && !state.layout.views.values().any(is_short);
        if let Some((node, since)) = self.sick.clone() {
            let is_gone = !members.values().any(|it| self.is_sick(&it.node));
            if is_gone {
                self.probations.begin(&node, timing::FIRST_WORKER_PROBATION);
            }
            // Its replacement may itself have input refused for a while, and would then never get done.
            let is_needed = !self.can_spare && state.backpressure.is_empty();
            if is_gone || is_needed || now > since + timing::SICK_WORKER_REPLACED_WITHIN {
                self.sick = None;
            }
        }
        self.sample(state, liveness);
        if now < self.since + timing::LOAD_SAMPLE_INTERVAL {
            return;
        }
        let paces = self.paces(state, liveness);
        let most_left = (paces.len() / PROCESSES_FOR_EACH_LEFT).max(1);
        let least_late = timing::SICK_WORKER_LATE_BY.max(liveness.excusable_delay());
        self.note_proven_cpu(&paces, now - self.since);
        let found = straggler(paces, now - self.since, timing::with_grace(least_late));
        let earlier = self.doubted.take();
        self.doubted = found.map(|mut doubt| {
            if is_burdened(state, &doubt.process) {
                doubt.most_cpu = PART_OF_PROVEN_CPU * self.proven_beside(&doubt.process);
            }
            if let Some(earlier) =
                earlier.filter(|it| it.process.process() == doubt.process.process())
            {
                doubt.lasted += earlier.lasted;
                doubt.cpu += earlier.cpu;
                doubt.most_cpu += earlier.most_cpu;
            }
            doubt
        });
        (self.since, self.samples, self.watched) = (now, 0, BTreeMap::new());
        let on_probation = liveness.all().map(|(it, _)| it);
        let on_probation =
            on_probation.filter(|it| it.thread() == 0 && self.probations.include(it));
        if self.sick.is_none()
            && self.can_spare
            && on_probation.count() < most_left
            && let Some(doubt @ Doubt { process: node, .. }) = &self.doubted
            && doubt.is_sickness(self.probations.patience(timing::WORKER_WATCHED_FOR))
            && can_be_replaced(state, liveness, node)
        {
            let name = &node.name;
            tracing::info!("replacing {name}: it is far later than others, with no more work");
            self.sick = Some((node.clone(), now));
        }
    }

    fn note_proven_cpu(&mut self, paces: &[(Node, Pace)], period: Duration) {
        let kept = 0.5_f64.powf(period.div_duration_f64(PROOF_HALF_LIFE));
        let proven = |(node, pace): &(Node, Pace)| {
            let before = self.proven_cpu.get(&node.process().1).unwrap_or(&0.0);
            (
                node.process().1,
                pace.cpu.max(before * kept).min(MOST_PROVEN_CPU),
            )
        };
        self.proven_cpu = paces.iter().map(proven).collect();
    }

    /// The most CPU time that any process but that of `node` has shown that it can get.
    fn proven_beside(&self, node: &Node) -> f64 {
        let others = (self.proven_cpu.iter()).filter(|it| *it.0 != node.process().1);
        others.map(|it| *it.1).fold(0.0, f64::max)
    }

    fn sample(&mut self, state: &ControlState, liveness: &Liveness) {
        if self.heads.back().is_none_or(|it| it.0 < state.head()) {
            self.heads.push_back((state.head(), liveness.now));
        }
        let is_old = |it: &mut (Version, Duration)| it.0 + VERSIONS_KEPT < state.head();
        while self.heads.pop_front_if(is_old).is_some() {}
        self.samples += 1;
        for (id, member) in &state.layout.workers {
            // One that came during the period is not judged, and nor is one that fell silent in it.
            match self.read(liveness, *id, member) {
                Some(first) if self.samples == 1 => {
                    self.watched.insert(*id, Watched { first, late: 0.0 });
                }
                Some(pace) => drop(
                    self.watched
                        .entry(*id)
                        .and_modify(|it| it.late += pace.late),
                ),
                None => drop(self.watched.remove(id)),
            }
        }
    }

    /// A worker's counters, and how late it is now.
    fn read(&self, liveness: &Liveness, id: WorkerId, member: &Member) -> Option<Pace> {
        let heard =
            (liveness.heard(&member.node)).filter(|_| !liveness.is_suspect(&member.node))?;
        let applied = liveness.applied(id, member);
        let lacked = (self.heads).get(self.heads.partition_point(|it| it.0 <= applied));
        let mut late = lacked.map_or(Duration::ZERO, |it| liveness.now - it.1);
        let mut busy = 0.0;
        for work in &heard.report.views {
            busy += work.apply_seconds + work.build_seconds + work.read_seconds;
            // A view that has been left behind is not part of `applied`.
            if work.awaited.is_none() {
                late = late.max(work.waited);
            }
        }
        Some(Pace {
            late: late.as_secs_f64(),
            cpu: heard.usage.cpu_seconds,
            busy,
        })
    }

    /// The averages of the period that is ending, for each process.
    fn paces(&self, state: &ControlState, liveness: &Liveness) -> Vec<(Node, Pace)> {
        let seconds = (liveness.now - self.since).as_secs_f64();
        let mut paces = BTreeMap::new();
        for (id, member) in &state.layout.workers {
            if let Some((watched, last)) =
                self.watched.get(id).zip(self.read(liveness, *id, member))
            {
                let (_, pace) = (paces.entry(member.node.process()))
                    .or_insert_with(|| (member.node.clone(), Pace::default()));
                pace.late = pace.late.max(watched.late / f64::from(self.samples));
                pace.cpu = pace.cpu.max((last.cpu - watched.first.cpu) / seconds);
                pace.busy = pace.busy.max((last.busy - watched.first.busy) / seconds);
            }
        }
        paces.into_values().collect()
    }
}

/// The process that was far later than the others in a period, if they had time to spare.
fn straggler<T>(
    mut paces: Vec<(T, Pace)>,
    lasted: Duration,
    least_late: Duration,
) -> Option<Doubt<T>> {
    paces.sort_by(|a, b| a.1.late.total_cmp(&b.1.late));
    let (process, own) = paces.pop().filter(|_| paces.len() >= MIN_PEERS)?;
    let usual = |figure: fn(&Pace) -> f64| {
        let mut all = Vec::from_iter(paces.iter().map(|(_, it)| figure(it)));
        all.sort_by(f64::total_cmp);
        all[all.len() / 2]
    };
    let upper_quartile = paces[paces.len() * 3 / 4].1.late;
    let is_alone = own.late >= least_late.as_secs_f64().max(TIMES_LATER * upper_quartile)
        && usual(|it| it.busy.max(it.cpu)) <= SPARE_FRACTION;
    is_alone.then(|| Doubt {
        process,
        lasted,
        cpu: own.cpu,
        most_cpu: TIMES_THE_WORK * usual(|it| it.cpu),
    })
}

/// Whether the process of `node` is filling a cell, or holds two of one view.
fn is_burdened(state: &ControlState, node: &Node) -> bool {
    let layout = &state.layout;
    let is_own = |cell: &&Placement| {
        (layout.workers.get(&cell.worker)).is_some_and(|it| it.node.process() == node.process())
    };
    let has_two = |grid: &Grid| {
        let mut seen = BTreeSet::new();
        !(grid.cells.iter().filter(is_own)).all(|cell| seen.insert(cell.worker))
    };
    let fills = |build: &Build| {
        build
            .grid
            .cells
            .iter()
            .filter(is_own)
            .any(|it| build.is_new(it))
    };
    layout.builds().any(|(_, build)| fills(build))
        || (layout.views.values().filter_map(Deployment::serving)).any(has_two)
}

/// Whether the cells of the process of `node` can be rebuilt, and fit on the other workers.
fn can_be_replaced(state: &ControlState, liveness: &Liveness, node: &Node) -> bool {
    let others = (state.layout.workers.values())
        .filter(|it| !it.draining && it.node.process() != node.process());
    let others = BTreeSet::from_iter(others.map(|it| &it.node));
    others.len() >= MIN_PEERS
        && state.checkpoints.is_healthy()
        && !(state.layout.views.values()).any(Deployment::may_be_only_copy)
        && Room::new(state, liveness).suffices_as_it_is(&others)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first is found sick beside three like the second. Each is its lateness, CPU time and busy time.
    fn is_sick(own: [f64; 3], others: [f64; 3]) -> bool {
        let paces = [own, others, others, others].map(|[late, cpu, busy]| Pace { late, cpu, busy });
        let (paces, period) = (Vec::from_iter((0..).zip(paces)), timing::WORKER_WATCHED_FOR);
        straggler(paces, period, timing::SICK_WORKER_LATE_BY)
            .is_some_and(|it| it.process == 0 && it.is_sickness(period))
    }

    #[test]
    fn only_lateness_that_neither_its_work_nor_its_peers_explain_is_sickness() {
        assert!(is_sick([1.0, 0.1, 0.9], [0.1, 0.1, 0.1]));
        assert!(!is_sick([0.3, 0.1, 0.9], [0.05, 0.1, 0.1]), "it is in time");
        assert!(!is_sick([1.0, 1.0, 1.0], [0.1, 0.2, 0.2]), "a hot key");
        assert!(
            !is_sick([1.0, 0.3, 1.0], [0.1, 0.1, 0.3]),
            "the same, on a starved host"
        );
        assert!(!is_sick([1.0, 0.3, 1.0], [0.1, 0.28, 0.9]), "all are busy");
        assert!(!is_sick([1.0, 0.1, 0.2], [0.6, 0.1, 0.2]), "all are late");
    }

    #[test]
    fn a_worker_with_a_new_or_a_second_cell_is_burdened() {
        use skewproof_control::{DerivedRows, Entry, Lifecycle, Role, STORED};
        let mut state = ControlState::default();
        let definitions = [
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW v AS SELECT k FROM s",
        ];
        for (id, sql) in (0..).zip(definitions) {
            let command = skewproof_define::command(&state, sql).expect("it is valid");
            let entry = Entry::Command { id, command };
            let bytes = STORED.encode(&entry);
            state.apply(entry, &bytes);
        }
        let node = |id: WorkerId| Node {
            name: id.to_string().into(),
            incarnation: id,
            role: Role::Worker,
            address: id.to_string().into(),
        };
        let grid = |id, cells: [(u64, WorkerId); 3]| Grid {
            id,
            plan_id: 0,
            plan: Default::default(),
            cells: cells.map(|(id, worker)| Placement { id, worker }).into(),
            twins: Default::default(),
            born: 0,
            from: 0,
            until: 0,
            has_baseline: true,
            derived: DerivedRows::Complete,
        };
        let build = Build {
            grid: grid(10, [(1, 0), (2, 0), (11, 2)]),
            takeovers: None,
            sources: Vec::new(),
            time_micros: 0,
        };
        let view = state.catalog.view("v").expect("it exists").id;
        let layout = std::sync::Arc::make_mut(&mut state.layout);
        for id in 0..3 {
            let member = Member {
                node: node(id),
                joined: 0,
                draining: false,
            };
            layout.workers.insert(id, member);
        }
        layout.views.edit(view, |it| {
            it.grids = vec![grid(0, [(1, 0), (2, 0), (3, 1)])];
            it.lifecycle = Lifecycle::Migrating(build);
        });
        assert_eq!(
            [0, 1, 2].map(|id| is_burdened(&state, &node(id))),
            [true, false, true]
        );
    }
}
