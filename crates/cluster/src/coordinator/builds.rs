//! Starts and ends builds. Backfill, recovery, a move and a change of plan are all one thing: new
//! cells, and sources for their history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_hypercube::{CellIndex, Plan, Proposal};

use super::placement::Loads;
use super::roster::Roster;
use super::suspects::{self, Suspects};
use crate::control::{
    Build, Change, ControlState, Deployment, Grid, Placement, Source, Start, ViewId, WorkerId,
};
use crate::message::Outcome;
use crate::{Node, join_graph};

/// The most routers that read one partition of a checkpoint. Each reads all its manifests.
const MOST_SHARES: usize = 4;

/// The changes that end `build`, if it is over.
pub fn conclude(
    state: &ControlState,
    roster: &Roster,
    suspects: &Suspects,
    deployment: &Deployment,
    build: &Build,
) -> Vec<Change> {
    let view = deployment.view.id;
    let abort = |why: &str| Change::AbortBuild {
        view,
        why: why.into(),
    };
    if build.delivered.is_some() {
        return Vec::new();
    }
    let doubted = suspects::doubted(&state.layout, deployment, build);
    // Suspicion also lifts when other workers prove slow, which says nothing of these.
    let is_heard = |cell: &Placement| {
        let member = state.layout.workers.get(&cell.worker);
        member.is_some_and(|member| roster.is_prompt(&member.node))
    };
    let is_needless = |grid: &Grid| {
        let mut places = grid.cells.iter().zip(&build.grid.cells);
        !suspects.hold_part_of(grid) && places.all(|(old, new)| old.id == new.id || is_heard(old))
    };
    if doubted.is_some_and(is_needless) {
        return vec![abort("their workers have been heard again")];
    }
    let mut total = Some(0);
    for (index, source) in build.sources.iter().enumerate() {
        let node = match source {
            Source::Cell(cell) => (deployment.serving())
                .and_then(|grid| state.layout.workers.get(&grid.cells.get(*cell)?.worker))
                .map(|member| &member.node),
            _ => source.router(),
        };
        let reports = node.and_then(|node| roster.report(node)).into_iter();
        let mut reports = reports.flat_map(|report| &report.sources);
        let report = reports.find(|report| (report.grid, report.source) == (build.grid.id, index));
        match report.map(|report| &report.outcome) {
            Some(Outcome::Delivered { bytes }) => {
                total = total.map(|total| bytes.saturating_add(total))
            }
            Some(Outcome::Damaged { checkpoint, why }) => {
                return vec![Change::DiscardCheckpoint(*checkpoint), abort(why)];
            }
            Some(Outcome::Impossible(why)) if doubted.is_none() => {
                let why = why.clone();
                return vec![Change::LoseView { view, why }];
            }
            Some(Outcome::Failed(why) | Outcome::Impossible(why)) => return vec![abort(why)],
            None => match source.router().filter(|router| !roster.is_fit(router)) {
                Some(router) => return vec![abort(&format!("{} was lost", router.name))],
                None => total = None,
            },
        }
    }
    total
        .map(|bytes| Change::FinishBuild { view, bytes })
        .into_iter()
        .collect()
}

/// A new view's first cells, filled from the log since its oldest stream was created.
pub fn backfill(
    state: &ControlState,
    loads: &mut Loads,
    view: ViewId,
    plan: Plan,
) -> Option<Change> {
    let sources = from_log(state, view, &plan, &Vec::from_iter(0..plan.cells()))?;
    let workers = loads
        .spread(plan.cells(), None)?
        .into_iter()
        .map(Some)
        .collect();
    let (plan, reason) = (Some(Arc::new(plan)), "a new view".into());
    Some(Change::StartBuild {
        view,
        plan,
        workers,
        sources,
        steps: false,
        reason,
    })
}

/// New cells for those of `grid` whose workers are gone or suspected. No other cell is touched.
pub fn recover(
    state: &ControlState,
    loads: &mut Loads,
    suspects: &Suspects,
    view: ViewId,
    grid: &Grid,
) -> Option<Change> {
    let survivor = |worker: WorkerId| {
        (state.layout.workers.contains_key(&worker) && !suspects.include(worker)).then_some(worker)
    };
    let survivors: Vec<_> = grid
        .cells
        .iter()
        .map(|cell| survivor(cell.worker))
        .collect();
    let lost: Vec<_> = (0..survivors.len())
        .filter(|cell| survivors[*cell].is_none())
        .collect();
    let sources = from_log(state, view, &grid.plan, &lost)?;
    let workers = changed(grid, loads.fill(survivors)?);
    let reason = format!("recovering {} lost cells", workers.iter().flatten().count());
    Some(relocate(view, workers, sources, reason))
}

/// Replaces `build` with a larger one, if it is a recovery that counts on a suspect.
pub fn widen(
    state: &ControlState,
    loads: &mut Loads,
    suspects: &Suspects,
    deployment: &Deployment,
    build: &Build,
) -> Vec<Change> {
    let (view, why) = (deployment.view.id, "more workers are silent".into());
    suspects::recovered(deployment, build)
        .filter(|_| suspects.hold_part_of(&build.grid))
        .and_then(|grid| recover(state, loads, suspects, view, grid))
        .map_or_else(Vec::new, |start| {
            vec![Change::AbortBuild { view, why }, start]
        })
}

/// How much of a grid to build anew.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// The cells that a new plan disturbs. The rest are amended.
    Disturbed,
    Whole,
    /// All of it, for the view's next span of time.
    Step,
}

/// New cells for a new plan, the next span of time or both, filled from the old ones.
pub fn rebuild(
    loads: &mut Loads,
    view: ViewId,
    old: &Grid,
    proposal: Option<Proposal>,
    extent: Extent,
) -> Option<Change> {
    let (plan, reason) = match proposal {
        Some(Proposal { plan, reason }) => (Some(Arc::new(plan)), reason),
        None => (None, "evening out the workers at a step".into()),
    };
    let next = plan.as_ref().unwrap_or(&old.plan);
    let (places, disturbed) = (
        loads.spread(next.cells(), Some(old))?,
        old.plan.disturbed_by(next),
    );
    let is_kept = |cell: usize| {
        extent == Extent::Disturbed
            && disturbed.get(cell) == Some(&false)
            && old.cells[cell].worker == places[cell]
    };
    let worker = |cell: usize| (!is_kept(cell)).then_some(places[cell]);
    let sources = (0..old.cells.len()).filter(|cell| !is_kept(*cell));
    Some(Change::StartBuild {
        view,
        workers: (0..places.len()).map(worker).collect(),
        sources: sources.map(Source::Cell).collect(),
        plan,
        steps: extent == Extent::Step,
        reason,
    })
}

/// Whether some cell would hold up a version for longer than `limit` to add what `build` gains it.
pub fn amends_too_much(roster: &Roster, build: &Build, limit: Duration) -> bool {
    let work = roster.all().flat_map(|(_, heard)| &heard.report.views);
    work.filter_map(|work| work.amendment)
        .any(|(plan, time)| plan == build.grid.id && time > limit)
}

/// Moves the cells that are on a draining worker, or that share one while another is free.
pub fn even_out(loads: &mut Loads, view: ViewId, grid: &Grid) -> Option<Change> {
    let workers = changed(grid, loads.spread(grid.cells.len(), Some(grid))?);
    let moving = workers
        .iter()
        .enumerate()
        .filter(|(_, worker)| worker.is_some());
    let sources: Vec<_> = moving.map(|(index, _)| Source::Cell(index)).collect();
    let reason = format!("moving {} cells to even out the workers", sources.len());
    (!sources.is_empty()).then(|| relocate(view, workers, sources, reason))
}

/// New cells for the places that `workers` names, under the same plan and for the same span.
fn relocate(
    view: ViewId,
    workers: Vec<Option<WorkerId>>,
    sources: Vec<Source>,
    reason: String,
) -> Change {
    Change::StartBuild {
        view,
        plan: None,
        workers,
        sources,
        steps: false,
        reason,
    }
}

fn changed(grid: &Grid, workers: Vec<WorkerId>) -> Vec<Option<WorkerId>> {
    let cells = grid.cells.iter().zip(workers);
    cells
        .map(|(cell, worker)| (worker != cell.worker).then_some(worker))
        .collect()
}

/// Sources that give `view`'s history up to the newest version: its newest checkpoint, if it has one,
/// and the input since. They are for the cells `wanted` of `plan`.
fn from_log(
    state: &ControlState,
    view: ViewId,
    plan: &Plan,
    wanted: &[CellIndex],
) -> Option<Vec<Source>> {
    let routers: Vec<&Node> = state
        .layout
        .lanes
        .iter()
        .map(Option::as_ref)
        .collect::<Option<_>>()?;
    let (cut, checkpoint) = (
        state.cuts.back()?,
        state
            .checkpoints
            .iter()
            .rfind(|c| c.views.contains_key(&view)),
    );
    let definition = &state.layout.views.get(&view)?.view;
    let start = |partition: u32| {
        let (lane, birth) = (
            partition as usize,
            state.before_streams(definition, partition),
        );
        match (checkpoint, &state.retention.origin) {
            (Some(saved), _) => Start::Checkpoint {
                version: saved.version,
                lane: saved.lanes[lane],
                offset: saved.positions[lane].offset,
            },
            (None, Some(origin)) if birth.offset <= state.retention.first_kept(partition) => {
                Start::Origin(origin.lanes[lane])
            }
            (None, _) => Start::Birth(birth),
        }
    };
    let replay = |(partition, router): (u32, &&Node)| Source::Replay {
        router: (*router).clone(),
        partition,
        from: start(partition),
        to: cut.position(partition),
    };
    let mut sources: Vec<_> = (0..).zip(&routers).map(replay).collect();
    if let Some(checkpoint) = checkpoint {
        let ((saved, manifests), graph) = (&checkpoint.views[&view], join_graph(definition));
        let owners = |alias| saved.owners(&graph, alias, plan, wanted);
        let owners: Vec<_> = (0..graph.aliases.len()).map(owners).collect();
        let mut by_partition: BTreeMap<u32, Vec<_>> = BTreeMap::new();
        for (cell, blob) in manifests.iter().enumerate() {
            let aliases = Vec::from_iter((0..owners.len()).filter(|alias| owners[*alias][cell]));
            if !aliases.is_empty() {
                by_partition
                    .entry(blob.partition)
                    .or_default()
                    .push((*blob, aliases));
            }
        }
        // A reader waits for the log and for the cell in turn, so spare routers take a share each.
        let spare = state.layout.routers().div_ceil(by_partition.len().max(1));
        let (shares, mut routers) = (spare.min(MOST_SHARES) as u8, routers.into_iter().cycle());
        for manifests in by_partition.into_values() {
            for (share, router) in (0..shares).zip(&mut routers) {
                sources.push(Source::Checkpoint {
                    router: router.clone(),
                    version: checkpoint.version,
                    manifests: manifests.clone(),
                    share: (share, shares),
                });
            }
        }
    }
    Some(sources)
}
