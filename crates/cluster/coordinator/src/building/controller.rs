//! Drives one view through its [`Lifecycle`]: gives it cells, replaces lost ones, and moves it to
//! the plans that its planner proposes.
//!
//! A controller only returns changes for the leader to log. All that it remembers is advice about
//! timing, so a coordinator that takes over starts with a new one.
//!
//! **A view's first plan.** Nothing is known of a new view's traffic, so its first cells follow a
//! guess. As soon as the routers have sampled enough records, the planner fits a plan to them, and
//! the view is backfilled again under that plan. Its rows then come from the few routers, and not
//! from the old cells, which would each open a connection to every other worker to send a few
//! rows. No input waits for any of this, so it holds up no other view.

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_control::{
    Build, Change, CheckpointChange, ControlState, Deployment, Grid, HistorySource, Layout,
    Lifecycle, Purpose, Version, ViewId, timing,
};
use skewproof_hypercube::{CellLoad, JoinGraph, Plan, Planner, Proposal, Situation, Traffic};
use skewproof_join::{can_shed, join_graph};
use skewproof_net::PlanStatus;
use skewproof_query::{Value, View};

use crate::Policy;
use crate::building::builds;
use crate::building::builds::Scope;
use crate::building::gate::Gate;
use crate::building::gauges::Gauges;
use crate::building::placement::CellCounts;
use crate::building::reshape_delay::{ReshapeDelay, Workers};
use crate::building::stored::StoredSamples;
use crate::building::width::{Width, is_always_wide};
use crate::detecting::laggards::Laggards;
use crate::detecting::liveness::Liveness;
use crate::detecting::suspects::Suspects;
use crate::nodes::absences::Absences;
use crate::remedies::overflows::{Outlook, Overflows, Remedy};

/// How long the membership has stood still.
#[derive(Clone, Copy)]
pub struct Stability {
    pub since_change: Duration,
    pub since_admission: Duration,
}

/// What the controllers of all views see in one review of the cluster.
pub struct Review<'a> {
    pub state: &'a ControlState,
    pub liveness: &'a Liveness,
    pub policy: &'a Policy,
    pub stability: Stability,
    pub suspects: Suspects,
    pub absences: &'a Absences,
    /// How many workers may be given cells of some view.
    pub workers: usize,
    /// Each controller adds the cells that it places, so that the next one sees them.
    pub loads: CellCounts,
    pub gate: Gate<'a>,
    /// Set by a controller that can go on only once the newest version is full.
    pub awaits_full: bool,
}

pub struct ViewController {
    view: ViewId,
    graph: JoinGraph,
    planner: Planner,
    next_planning: Duration,
    next_build: Duration,
    /// The pause after the last build, if it failed.
    retry_pause: Duration,
    /// A plan whose in-place repartition would have delayed a version for too long. The next build
    /// uses it again, and replaces more cells.
    deferred: Option<(Proposal, Scope)>,
    /// The checkpoints in which builds have met damage, since one last finished.
    unreadable: BTreeSet<Version>,
    /// When the view last had no build.
    idle_at: Duration,
    /// How many workers there were when this controller last started a build.
    placed_among: usize,
    gauges: Gauges,
    pub stored: StoredSamples,
    laggards: Laggards,
    overflows: Overflows,
    reshape_delay: ReshapeDelay,
    width: Width,
}

impl ViewController {
    pub fn new(view: &View, policy: &Policy) -> Self {
        let graph = join_graph(view);
        Self {
            view: view.id,
            planner: Planner::new(graph.clone(), policy.partitioning.clone())
                .with_shedding(can_shed(view)),
            graph,
            next_planning: Duration::ZERO,
            next_build: Duration::ZERO,
            retry_pause: Duration::ZERO,
            deferred: None,
            unreadable: BTreeSet::new(),
            idle_at: Duration::ZERO,
            placed_among: 0,
            gauges: Gauges::default(),
            stored: StoredSamples::default(),
            laggards: Laggards::default(),
            overflows: Overflows::default(),
            reshape_delay: ReshapeDelay::default(),
            width: Width::default(),
        }
    }

    pub fn observe(&mut self, now: Duration, traffic: &Traffic) {
        self.planner.observe(now.as_millis() as u64, traffic);
    }

    /// The changes that take the view on from the state that it is in.
    pub fn next(&mut self, review: &mut Review<'_>, deployment: &Deployment) -> Vec<Change> {
        let changes = self.step(review, deployment);
        for change in &changes {
            if let Change::StartBuild {
                workers,
                twins,
                purpose,
                ..
            } = change
            {
                self.placed_among = review.workers;
                let new = workers.iter().chain(twins.values()).flatten().copied();
                (review.gate).charge(deployment, *purpose == Purpose::Recovery, new.clone());
                review.loads.space.reserve(self.view, workers.len(), new);
            }
        }
        changes
    }

    fn step(&mut self, review: &mut Review<'_>, deployment: &Deployment) -> Vec<Change> {
        if let Some(grid) = deployment.serving().or(deployment.all_grids().next()) {
            self.stored.note_grid(grid);
        }
        let serving = deployment.serving().map(|grid| grid.id);
        self.overflows.note_serving(serving, review.liveness.now);
        let first = deployment.lifecycle.build().filter(|_| serving.is_none());
        (self.overflows).note_workers(review.workers, first.map(|build| build.grid.id));
        let dropped = (self.laggards).review(review.state, review.liveness, deployment);
        if !dropped.is_empty() {
            return dropped;
        }
        let (layout, liveness) = (&review.state.layout, review.liveness);
        let without_store = (liveness.store_access).shut_out_workers(layout, liveness.now);
        (review.loads).prepare_for(deployment, self.laggards.recent(layout), without_store);
        let may_build = (review.stability.since_admission >= timing::STABLE_BEFORE_BUILDING
            || review.absences.are_just_back(liveness.now))
            && review.loads.workers() > 0
            && !review.absences.are_awaited()
            && review.liveness.now >= self.next_build
            && review
                .gate
                .admits(deployment, needs_repair(review, deployment));
        match (&deployment.lifecycle, deployment.serving()) {
            (Lifecycle::Created, _) if may_build => Vec::from_iter(self.start_first_build(review)),
            (Lifecycle::Live, Some(grid)) if may_build => {
                Vec::from_iter(self.start_next_build(review, grid))
            }
            (Lifecycle::Backfilling(build), _) => (self.end_build(review, deployment, build))
                .or_else(|| self.restart_backfill(review, build))
                .or_else(|| self.spread_build(review, build))
                .unwrap_or_default(),
            (Lifecycle::Migrating(build), _) => (self.defer_large_repartition(review, build))
                .or_else(|| self.end_build(review, deployment, build))
                .or_else(|| self.spread_build(review, build))
                .unwrap_or_default(),
            (Lifecycle::Recovering(build), Some(grid)) => (self
                .end_build(review, deployment, build))
            .or_else(|| self.widen_recovery(review, grid, build))
            .or_else(|| self.spread_build(review, build))
            .unwrap_or_default(),
            (
                Lifecycle::Created
                | Lifecycle::Live
                | Lifecycle::Recovering(_)
                | Lifecycle::Failed(_)
                | Lifecycle::Suspended(_),
                _,
            ) => Vec::new(),
        }
    }

    /// What to do about the view's cells, which the worker named `full` has dropped for want of memory.
    pub fn remedy(&mut self, layout: &Layout, liveness: &Liveness, full: &str) -> Option<Remedy> {
        let deployment = layout.views.get(&self.view)?;
        let grid = deployment.serving().or(deployment.all_grids().next())?;
        let is_full = |id| (layout.workers.get(&id)).is_some_and(|it| *it.node.name == *full);
        let dropped = || grid.cells.iter().filter(|cell| is_full(cell.worker));
        let is_sampled = dropped().any(|cell| self.stored.has(cell.id));
        let workers = CellCounts::new(layout, &Suspects::new(layout, liveness)).workers();
        let is_doubled_up =
            dropped().count() > 1 || grid.cells.len() > workers || !layout.is_whole(grid);
        let outlook = || {
            self.stored.tell(&mut self.planner, grid);
            if workers > 0 && is_doubled_up {
                Outlook::DoubledUp
            } else if workers > 1 && self.planner.would_fit_if_rebuilt(workers) {
                Outlook::BetterPlan
            } else if (1..=workers).contains(&self.planner.workers_for_memory()) {
                Outlook::EnoughRoom
            } else {
                Outlook::NoRoom
            }
        };
        let remedy = (self.overflows).judge(grid.id, liveness.now, is_sampled, outlook);
        if remedy == Remedy::Rebuild {
            self.width.widen(workers);
        }
        Some(remedy)
    }

    pub fn status(&self, deployment: &Deployment) -> Option<PlanStatus> {
        let plan = &deployment.serving()?.plan;
        let mut explanation = plan.explain(&self.graph);
        let copies = self.planner.expected_copies(plan);
        explanation.push(format!("expected copies: {copies:.2}"));
        Some(PlanStatus {
            view: deployment.view.name.clone(),
            explanation,
            heavy_hitters: self.planner.heavy_hitters(plan),
        })
    }

    fn start_first_build(&mut self, review: &mut Review<'_>) -> Option<Change> {
        self.idle_at = review.liveness.now;
        // While workers are suspected, it is not known how many there are to plan for.
        if !review.suspects.is_empty() {
            return None;
        }
        let workers = self.within_width(review, review.loads.workers(), Width::first);
        self.stored.pass_on_last(&mut self.planner);
        let guess = Proposal {
            plan: self.planner.guess(workers),
            reason: "a new view".into(),
        };
        builds::backfill(review.state, &mut review.loads, self.view, None, guess)
    }

    /// How many of `workers` the view may use, where `limit` gives its width.
    fn within_width(
        &mut self,
        review: &Review<'_>,
        workers: usize,
        limit: impl FnOnce(&mut Width) -> usize,
    ) -> usize {
        if is_always_wide(&review.state.layout, self.view) {
            self.width = Width::default();
            return workers;
        }
        self.width.note_views(&review.state.layout);
        workers.min(limit(&mut self.width))
    }

    /// Recovery comes first, then the first fitted plan, and then any other improvement.
    fn start_next_build(&mut self, review: &mut Review<'_>, grid: &Grid) -> Option<Change> {
        self.idle_at = review.liveness.now;
        if !review.state.layout.is_whole(grid) || review.suspects.hold_part_of(grid) {
            let (loads, suspects) = (&mut review.loads, &review.suspects);
            builds::recover(
                review.state,
                loads,
                suspects,
                (self.view, grid),
                &self.unreadable,
            )
        } else if !review.suspects.is_empty() || grid.from > review.state.head() {
            None
        } else if grid.is_interrupted() {
            builds::resync(review.state, self.view, grid).or_else(|| self.make_room(review, grid))
        } else {
            (self.replace_guess(review, grid)).or_else(|| self.improve(review, grid))
        }
    }

    /// Evens out a grid below a suspended view, which may be waiting for just that. So may a drain.
    fn make_room(&self, review: &mut Review<'_>, grid: &Grid) -> Option<Change> {
        let layout = &review.state.layout;
        layout.suspended_source(&layout.views[&self.view])?;
        (review.stability.since_change >= timing::STABLE_BEFORE_PLANNING)
            .then(|| builds::even_out(review.state, &mut review.loads, self.view, grid))?
    }

    /// A backfill under the view's first fitted plan, once there is one to replace `grid`'s guess.
    fn replace_guess(&mut self, review: &mut Review<'_>, grid: &Grid) -> Option<Change> {
        if !self.planner.can_replace_guess(&grid.plan) || !self.knows_stored_rows(review, grid) {
            return None;
        }
        let Review {
            state, liveness, ..
        } = review;
        let (cells, now) = (
            self.gauges.read(self.view, &state.layout, liveness, grid),
            liveness.now,
        );
        let situation = Situation {
            plan: &grid.plan,
            workers: self.within_width(review, review.loads.workers(), |it| it.review(&cells, now)),
            cells: &cells,
        };
        let fitted = (self.planner).replace_guess(now.as_millis() as u64, &situation)?;
        let loads = &mut review.loads;
        builds::backfill(review.state, loads, self.view, Some(grid), fitted)
    }

    /// Tells the planner what `grid` stores. False if it is too early to know.
    fn knows_stored_rows(&mut self, review: &Review<'_>, grid: &Grid) -> bool {
        let (layout, liveness) = (&review.state.layout, review.liveness);
        (self.stored).pass_on(&mut self.planner, self.view, layout, liveness, grid)
    }

    fn restart_backfill(&mut self, review: &mut Review<'_>, build: &Build) -> Option<Vec<Change>> {
        if !review.suspects.is_empty() {
            return None;
        }
        let (layout, workers) = (&review.state.layout, review.loads.workers());
        let cells = self
            .gauges
            .read(self.view, layout, review.liveness, &build.grid);
        if layout.views[&self.view].serving().is_none() && self.width.is_outgrown(&cells, workers) {
            let start = self.start_first_build(review)?;
            return Some(vec![self.abort("it needs more workers"), start]);
        }
        if let Some(start) = self.spread_first_cells(review, &build.grid, &cells) {
            return Some(vec![self.abort("a worker is full"), start]);
        }
        let start = self.replace_guess(review, &build.grid)?;
        Some(vec![self.abort("its plan was only a guess"), start])
    }

    /// A backfill under an emptier plan, if a view's first cells have filled a worker.
    fn spread_first_cells(
        &mut self,
        review: &mut Review<'_>,
        grid: &Grid,
        cells: &[CellLoad],
    ) -> Option<Change> {
        let (state, now) = (review.state, review.liveness.now);
        if state.layout.views[&self.view].serving().is_some()
            || !self.knows_stored_rows(review, grid)
            || !state.backpressure.contains_key(&self.view)
        {
            return None;
        }
        // Only a view that cannot be suspended has its input refused, and its final size is unknown.
        let situation = Situation {
            plan: &grid.plan,
            workers: review.loads.workers(),
            cells,
        };
        let emptier = (self.planner).propose_for_memory(now.as_millis() as u64, &situation)?;
        self.width = Width::default();
        builds::backfill(state, &mut review.loads, self.view, Some(grid), emptier)
    }

    /// Replaces a recovery with a larger one, if it counts on a worker that has fallen silent too.
    fn widen_recovery(
        &self,
        review: &mut Review<'_>,
        serving: &Grid,
        build: &Build,
    ) -> Option<Vec<Change>> {
        let (loads, suspects) = (&mut review.loads, &review.suspects);
        let is_recent = review.liveness.now < self.idle_at + timing::RECOVERY_WIDENS_FOR;
        let is_short =
            suspects.hold_part_of(&build.grid) || !review.state.layout.is_whole(&build.grid);
        if !(is_recent && is_short) {
            return None;
        }
        let start = builds::recover(
            review.state,
            loads,
            suspects,
            (self.view, serving),
            &self.unreadable,
        )?;
        Some(vec![self.abort("more workers are silent"), start])
    }

    /// Gives up a build that has overfilled the few workers that there were, if more have come. It may
    /// have paused there for good. The next one is placed on them all.
    fn spread_build(&self, review: &Review<'_>, build: &Build) -> Option<Vec<Change>> {
        let is_cramped = review.state.backpressure.contains_key(&self.view)
            && review.stability.since_admission >= timing::STABLE_BEFORE_PLANNING;
        if !is_cramped {
            return None;
        }
        let used = BTreeSet::from_iter(build.grid.cells.iter().map(|cell| cell.worker)).len();
        (review.workers > used.max(self.placed_among))
            .then(|| vec![self.abort("its workers are full, and more have come")])
    }

    /// Gives up a migration if some cell would hold up a version for too long to add the rows that
    /// it gains. The plan is kept for the next build, which replaces more cells.
    fn defer_large_repartition(
        &mut self,
        review: &Review<'_>,
        build: &Build,
    ) -> Option<Vec<Change>> {
        if !builds::repartitions_too_much(review.liveness, build, review.policy.longest_repartition)
        {
            return None;
        }
        let mut work = (review.liveness.all()).flat_map(|(_, heard)| &heard.report.views);
        if work.any(|it| it.view == self.view && it.frozen_bytes > 0)
            && self.planner.drops_as_too_large(&build.grid.plan)
        {
            return Some(vec![self.abort("too many frozen rows would move")]);
        }
        let migration = (review.state.migrations.iter()).rfind(|(id, _)| *id == self.view);
        let proposal = Proposal {
            plan: Plan::clone(&build.grid.plan),
            reason: migration.map_or_else(String::new, |(_, it)| it.reason.clone()),
        };
        let is_kept = |at: usize| (build.grid.cells.get(at)).is_some_and(|it| !build.is_new(it));
        let sheds = |source: &_| matches!(source, HistorySource::Cell(at) if is_kept(*at));
        let (scope, why) = match build.sources.iter().any(sheds) {
            true => (Scope::Disturbed, "too much moves to do it in place"),
            false => (
                Scope::Whole,
                "cells gain too much to add at once, so all will be rebuilt",
            ),
        };
        self.deferred = Some((proposal, scope));
        Some(vec![self.abort(why)])
    }

    /// The changes that end `build`, if it has succeeded or cannot, or that let it go on.
    fn end_build(
        &mut self,
        review: &mut Review<'_>,
        deployment: &Deployment,
        build: &Build,
    ) -> Option<Vec<Change>> {
        let (state, liveness) = (review.state, review.liveness);
        let mut ending = builds::conclude(state, liveness, &review.suspects, deployment, build);
        if ending.is_empty()
            && let Some(reader) = builds::reader_to_replace(state, liveness, &review.loads, build)
        {
            ending.push(self.abort(&format!("{} cannot read the checkpoint store", reader.name)));
        }
        if ending.is_empty() && builds::fills_a_sick_worker(state, liveness, build) {
            ending.push(self.abort("a worker that it fills is far slower than the others"));
        }
        if let Some(Change::Checkpoints(CheckpointChange::Unreadable(_, version, _))) =
            ending.first()
        {
            self.unreadable.insert(*version);
        }
        match ending.last()? {
            // Its readers would otherwise have all the old cells' rows retracted, and the new ones' added.
            Change::FinishBuild { .. }
                if state.last_full() < state.head()
                    && state.layout.is_read_in_strides(self.view) =>
            {
                review.awaits_full = true;
                return Some(Vec::new());
            }
            Change::FinishBuild { .. } => {
                self.retry_pause = Duration::ZERO;
                self.unreadable.clear();
                if deployment.serving().is_some() {
                    self.overflows.note_hand_over(liveness.now);
                }
                if let Lifecycle::Recovering(_) = deployment.lifecycle {
                    self.next_planning = liveness.now + timing::PLANNING_PAUSE_AFTER_RECOVERY;
                }
            }
            Change::TakeOverSource { .. } => {}
            _ => {
                // The failures of other builds must not delay the first attempt at a recovery.
                let has_lost_cells =
                    (deployment.serving()).is_some_and(|it| !state.layout.is_whole(it));
                self.retry_pause = (self.retry_pause * 2 * u32::from(has_lost_cells))
                    .clamp(timing::BUILD_RETRY_PAUSE, timing::MAX_BUILD_RETRY_PAUSE);
                self.next_build = liveness.now + self.retry_pause;
            }
        }
        Some(ending)
    }

    fn abort(&self, why: &str) -> Change {
        Change::AbortBuild {
            view: self.view,
            why: why.into(),
        }
    }

    /// A migration to a better plan, or to more even workers.
    fn improve(&mut self, review: &mut Review<'_>, grid: &Grid) -> Option<Change> {
        let deferred = self.deferred.take().filter(|it| it.0.plan != *grid.plan);
        let may_plan = review.stability.since_change >= timing::STABLE_BEFORE_PLANNING
            && review.liveness.now >= self.next_planning;
        let proposal = deferred.or_else(|| may_plan.then(|| self.propose(review, grid))?);
        let (loads, view) = (
            &mut review.loads,
            &review.state.layout.views[&self.view].view,
        );
        match proposal {
            Some((proposal, scope)) => {
                builds::migrate(review.state, loads, view, grid, proposal, scope)
            }
            None => may_plan.then(|| builds::even_out(review.state, loads, self.view, grid))?,
        }
    }

    fn propose(&mut self, review: &Review<'_>, grid: &Grid) -> Option<(Proposal, Scope)> {
        let Review {
            state, liveness, ..
        } = review;
        let (now, replanning) = (liveness.now, &review.policy.replanning);
        self.next_planning = now + replanning.interval();
        if !self.knows_stored_rows(review, grid) {
            return None;
        }
        // Memory keeps any view from being narrowed, but widens only one whose input is refused.
        let is_refused = state.backpressure.contains_key(&self.view);
        let most = match is_refused {
            true => review.loads.workers(),
            false => grid.cells.len(),
        };
        self.width.for_memory = self.planner.workers_for_memory().min(most);
        let cells = self.gauges.read(self.view, &state.layout, liveness, grid);
        let (present, stability) = (review.loads.workers(), review.stability.since_change);
        let members = state.layout.workers.values();
        let counts = Workers {
            present,
            leaving: members.filter(|it| liveness.is_leaving(&it.node)).count(),
            expected: review.absences.planned(),
        };
        let workers = (self.reshape_delay).workers(state, grid, &cells, counts, stability, now);
        let situation = Situation {
            plan: &grid.plan,
            workers: self.within_width(review, workers, |width| width.review(&cells, now)),
            cells: &cells,
        };
        if situation.workers == 1 && grid.cells.len() == 1 {
            return None;
        }
        let now_ms = now.as_millis() as u64;
        if is_refused && let Some(proposal) = self.planner.propose_for_memory(now_ms, &situation) {
            return Some((proposal, Scope::Disturbed));
        }
        let fingerprint = |n| Value::Int(n).fingerprint(&state.catalog.seed());
        let proposal = replanning.propose(&mut self.planner, now_ms, &situation, &fingerprint)?;
        match (cells.iter()).any(|cell| cell.stored_rows >= review.policy.sheds_from_rows) {
            true => Some((proposal, Scope::Least)),
            false => Some((proposal, Scope::Disturbed)),
        }
    }
}

/// Whether the view's next build would be a recovery or a resync.
fn needs_repair(review: &Review<'_>, view: &Deployment) -> bool {
    view.serving().is_some_and(|grid| {
        !review.state.layout.is_readable(grid) || review.suspects.hold_part_of(grid)
    })
}
