//! Looks after each view: gives it cells, replaces lost ones, and asks its planner for better plans.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_hypercube::{JoinGraph, Plan, Planner, Proposal, Situation, Traffic};

use super::builds::Extent;
use super::debut::{self, Debut, SAMPLING_LULLS};
use super::gauges::Gauges;
use super::placement::Loads;
use super::roster::Roster;
use super::shortfall::Shortfall;
use super::suspects::Suspects;
use super::{Policy, builds};
use crate::control::{Build, Change, ControlState, Deployment, Grid, Layout, ViewId};
use crate::{PlanStatus, join_graph};

const PLANNING_INTERVAL: Duration = Duration::from_millis(250);
/// Workers come in groups. New cells wait this long for the rest, and new plans longer.
const CALM_BEFORE_BUILDING: Duration = Duration::from_millis(150);
const CALM_BEFORE_PLANNING: Duration = Duration::from_millis(1500);
/// A recovery that is younger than this starts again if more workers fall silent. An older one
/// waits for their eviction, so that workers which are only slow cannot keep it from ending.
const RECOVERY_WIDENS_FOR: Duration = Duration::from_secs(1);
/// A build that was given up is not started again at once, in case it always will be.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(300);

/// A view whose cells each store fewer rows than this holds next to nothing.
const NEGLIGIBLE_ROWS: u64 = 2000;

/// A step's build starts this much earlier than the last build's length calls for.
const STEP_MARGIN: Duration = Duration::from_millis(250);

/// How long the membership has stood still.
#[derive(Clone, Copy)]
pub struct Calm {
    pub since_change: Duration,
    pub since_admission: Duration,
}

#[derive(Default)]
pub struct Views(BTreeMap<ViewId, Steward>);

struct Steward {
    view: ViewId,
    graph: JoinGraph,
    planner: Planner,
    adopted_at: Duration,
    debut: Debut,
    lull: Duration,
    next_planning: Duration,
    /// A feed that has just begun gets its plan without waiting for calm, while moving is cheap.
    eager_until: Duration,
    next_build: Duration,
    /// A plan that is to get whole new cells: a debut's, or one that proved too much for an amendment.
    deferred: Option<Proposal>,
    /// When it last had no build, and how long its last build took.
    idle_at: Duration,
    build_took: Duration,
    gauges: Gauges,
    shortfall: Shortfall,
}

impl Views {
    pub fn adopt(&mut self, layout: &Layout, policy: &Policy, now: Duration) {
        self.0.retain(|id, _| layout.views.contains_key(id));
        let lull = debut::lull(layout);
        self.0.values_mut().for_each(|steward| steward.lull = lull);
        for (&view, deployment) in &layout.views {
            self.0.entry(view).or_insert_with(|| {
                let graph = join_graph(&deployment.view);
                Steward {
                    view,
                    planner: Planner::new(graph.clone(), policy.partitioning.clone()),
                    graph,
                    adopted_at: now,
                    debut: Debut::AWAITED,
                    lull,
                    next_planning: Duration::ZERO,
                    eager_until: Duration::ZERO,
                    next_build: Duration::ZERO,
                    deferred: None,
                    idle_at: Duration::ZERO,
                    build_took: Duration::ZERO,
                    gauges: Gauges::default(),
                    shortfall: Shortfall::default(),
                }
            });
        }
    }

    pub fn observe(&mut self, view: ViewId, now: Duration, traffic: &Traffic) {
        if let Some(steward) = self.0.get_mut(&view) {
            steward.planner.observe(now.as_millis() as u64, traffic);
            steward.debut.note_input(now, steward.lull);
            if traffic.is_urgent() {
                steward.next_planning = now;
                steward.eager_until = now + CALM_BEFORE_PLANNING;
            }
        }
    }

    /// Whether new input is to stay uncut for now. `layout` must be the one last adopted.
    pub fn hold_input(&self, layout: &Layout, now: Duration) -> bool {
        let mut views = self.0.values().zip(layout.views.values());
        views.any(|(steward, view)| view.serving().is_some() && steward.debut.holds_input(now))
    }

    /// `state` must hold the layout last adopted.
    pub fn changes(
        &mut self,
        state: &ControlState,
        roster: &Roster,
        policy: &Policy,
        calm: Calm,
    ) -> Vec<Change> {
        let suspects = Suspects::new(&state.layout, roster);
        let mut loads = Loads::new(&state.layout, &suspects);
        let may_build = calm.since_admission >= CALM_BEFORE_BUILDING && loads.workers() > 0;
        let mut changes = Vec::new();
        for (steward, deployment) in self.0.values_mut().zip(state.layout.views.values()) {
            if let Some(build) = &deployment.build {
                if builds::amends_too_much(roster, build, policy.longest_amendment) {
                    changes.push(steward.defer(state, build));
                    continue;
                }
                let ending = builds::conclude(state, roster, &suspects, deployment, build);
                match ending.last() {
                    Some(Change::FinishBuild { .. }) => {
                        steward.build_took = roster.now - steward.idle_at
                    }
                    Some(_) => steward.next_build = roster.now + PAUSE_AFTER_FAILURE,
                    None if roster.now < steward.idle_at + RECOVERY_WIDENS_FOR => {
                        changes.extend(builds::widen(
                            state, &mut loads, &suspects, deployment, build,
                        ));
                    }
                    None => {}
                }
                if !ending.is_empty() {
                    steward.debut.note_end_of_build();
                }
                changes.extend(ending);
            } else if may_build && roster.now >= steward.next_build && deployment.lost.is_none() {
                steward.idle_at = roster.now;
                changes.extend(match deployment.serving() {
                    Some(grid) if !state.layout.is_whole(grid) || suspects.hold_part_of(grid) => {
                        builds::recover(state, &mut loads, &suspects, steward.view, grid)
                    }
                    // It will soon be known how many workers there are to plan for.
                    _ if !suspects.is_empty() => None,
                    None => (steward.first_plan(state, roster.now, loads.workers()))
                        .and_then(|plan| builds::backfill(state, &mut loads, steward.view, plan)),
                    Some(grid) if grid.from <= state.head() => {
                        steward.improve(state, roster, policy, calm.since_change, &mut loads, grid)
                    }
                    Some(_) => None,
                });
            }
        }
        changes
    }

    pub fn status(&self, deployment: &Deployment) -> Option<PlanStatus> {
        let (steward, grid) = (self.0.get(&deployment.view.id)?, deployment.serving()?);
        let mut explanation = grid.plan.explain(&steward.graph);
        let copies = steward.planner.expected_copies(&grid.plan);
        explanation.push(format!("expected copies: {copies:.2}"));
        let heavy_hitters = steward.planner.heavy_hitters(&grid.plan);
        Some(PlanStatus {
            view: deployment.view.name.clone(),
            explanation,
            heavy_hitters,
        })
    }
}

impl Steward {
    /// The plan for a view that has no cells, or `None` while flowing input is being sampled for it.
    fn first_plan(&mut self, state: &ControlState, now: Duration, workers: usize) -> Option<Plan> {
        let (now_ms, grid) = (now.as_millis() as u64, self.planner.initial(workers));
        if self.planner.has_full_sample(grid.cells()) {
            self.debut = Debut::Over;
            let proposal = self.planner.propose_for_empty(now_ms, &grid, workers);
            return Some(proposal.map_or(grid, |proposal| proposal.plan));
        }
        let ends = state.cuts.front().zip(state.cuts.back());
        let flows = ends.is_some_and(|(floor, head)| floor.positions != head.positions);
        (!flows || now >= self.adopted_at + self.lull * SAMPLING_LULLS).then_some(grid)
    }

    /// Replaces the guessed plan of an empty view, once the feed that has reached it is sampled.
    fn attend_debut(&mut self, roster: &Roster, workers: usize, grid: &Grid) {
        let work = roster.all().flat_map(|(_, heard)| &heard.report.views);
        let mut work = work.filter(|work| work.view == self.view);
        if work.any(|work| work.stored_rows >= NEGLIGIBLE_ROWS) {
            self.debut = Debut::Over;
        } else if self.planner.has_full_sample(grid.cells.len()) {
            let now_ms = roster.now.as_millis() as u64;
            self.deferred = self.planner.propose_for_empty(now_ms, &grid.plan, workers);
            self.debut = match self.deferred {
                Some(_) => Debut::building(roster.now, self.lull),
                None => Debut::Over,
            };
        }
    }

    /// Gives up an amendment, and keeps its plan for the next build.
    fn defer(&mut self, state: &ControlState, build: &Build) -> Change {
        let migration = state.migrations.iter().rfind(|(id, _)| *id == self.view);
        self.deferred = Some(Proposal {
            plan: Plan::clone(&build.grid.plan),
            reason: migration.map_or_else(String::new, |(_, it)| it.reason.clone()),
        });
        Change::AbortBuild {
            view: self.view,
            why: "cells gain too much to add at once, so all will be rebuilt".into(),
        }
    }

    fn improve(
        &mut self,
        state: &ControlState,
        roster: &Roster,
        policy: &Policy,
        calm: Duration,
        loads: &mut Loads,
        grid: &Grid,
    ) -> Option<Change> {
        if self.debut.is_sampling(roster.now) {
            self.attend_debut(roster, loads.workers(), grid);
        }
        let steps = self.is_step_due(state, grid);
        let or_step = |extent| if steps { Extent::Step } else { extent };
        if let Some(proposal) = self.deferred.take().filter(|it| it.plan != *grid.plan) {
            return builds::rebuild(
                loads,
                self.view,
                grid,
                Some(proposal),
                or_step(Extent::Whole),
            );
        } else if (calm < CALM_BEFORE_PLANNING && roster.now >= self.eager_until)
            || roster.now < self.next_planning
        {
            return steps.then(|| builds::rebuild(loads, self.view, grid, None, Extent::Step))?;
        }
        self.next_planning = roster.now + policy.shuffle_plans.unwrap_or(PLANNING_INTERVAL);
        let proposal = if policy.shuffle_plans.is_some() {
            let (seed, small_integers) = (state.head() ^ (self.view << 32), Vec::from_iter(0..12));
            let plan = match seed % 2 {
                0 => Plan::arbitrary(&self.graph, seed, loads.workers() + 2, &small_integers),
                _ => (grid.plan).arbitrarily_amended(&self.graph, seed, &small_integers),
            };
            Some(Proposal {
                plan,
                reason: "plans are being shuffled".into(),
            })
        } else {
            let cells = self.gauges.read(self.view, &state.layout, roster, grid);
            let now = roster.now;
            let workers = (self.shortfall).workers(state, grid, &cells, loads.workers(), calm, now);
            let situation = Situation {
                plan: &grid.plan,
                workers,
                cells: &cells,
            };
            self.planner
                .propose(roster.now.as_millis() as u64, &situation)
        };
        if steps || proposal.is_some() {
            builds::rebuild(loads, self.view, grid, proposal, or_step(Extent::Disturbed))
        } else {
            builds::even_out(loads, self.view, grid)
        }
    }

    /// Whether to start on the grid for the next span. One that is ready early doubles the work of
    /// each version and keeps a migration waiting, so it starts no sooner than it seems to need to.
    fn is_step_due(&self, state: &ControlState, grid: &Grid) -> bool {
        if state.clock_micros >= grid.span.end {
            // Late views would otherwise follow each other one step at a time, and never skip any.
            let mut goals = state.layout.goals_after(state.time_micros());
            return goals.all(|goal| goal >= grid.span.end);
        }
        let lead = (self.build_took * 3 / 2 + STEP_MARGIN).as_micros() as i64;
        let half_span = grid.span.end.saturating_sub(grid.span.start) / 2;
        state.clock_micros >= grid.span.end.saturating_sub(lead.min(half_span))
    }
}
