//! Decides the changes that start and end builds.
//!
//! Backfill, recovery, rebalancing and a change of plan all take the same form: a set of new cells,
//! and a list of sources for their history. The functions here differ only in which cells are new
//! and which sources they choose. Each must choose sources that together hold every row that the
//! new cells lack, with no row in two of them. The `control` crate's `builds.rs` explains why the
//! hand-over is then exact.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Build, Change, CheckpointChange, ControlState, Deployment, Doubt, Extent, Grid, HistorySource,
    Lag, LagChange, Lifecycle, Node, Placement, Purpose, ReplayStart, Subject, TimeChange, Version,
    ViewId, WorkerId,
};
use skewproof_hypercube::{CellIndex, Proposal};
use skewproof_join::cells_to_rebuild;
use skewproof_net::{Outcome, SourceReport};
use skewproof_query::{Replicas, View};

use crate::building::placement::CellCounts;
use crate::building::restores::{NewCells, from_checkpoint, needed_manifests};
use crate::building::twins;
use crate::detecting::liveness::Liveness;
use crate::detecting::suspects::Suspects;

/// A build that only evens out the workers moves one cell in this many, or [`MIN_MOVES_AT_ONCE`]. A
/// machine that has returned would otherwise fill all its cells at once, and fall behind in them.
const CELLS_FOR_EACH_MOVE: usize = 40;
const MIN_MOVES_AT_ONCE: usize = 4;
/// Roughly how much of a checkpoint's size a replay of the log makes up for in a second.
const REPLAYED_BYTES_A_SECOND: u64 = 100 << 20;
/// Ends the reason for a migration in which some cell sheds rows.
const IN_PLACE: &str = " (in place)";

/// The changes that end `build` if it is over, or that replace the nodes which it has lost.
pub fn conclude(
    state: &ControlState,
    liveness: &Liveness,
    suspects: &Suspects,
    deployment: &Deployment,
    build: &Build,
) -> Vec<Change> {
    let view = deployment.view.id;
    let abort = |why: &str| Change::AbortBuild {
        view,
        why: why.into(),
    };
    let whole = (deployment.serving()).filter(|grid| state.layout.is_whole(grid));
    let is_recovering = matches!(deployment.lifecycle, Lifecycle::Recovering(_));
    if is_recovering
        && whole.is_some_and(|grid| is_needless(state, liveness, suspects, (grid, build)))
    {
        return vec![abort("their workers have been heard again")];
    }
    if let Some((why, notes)) = super::uncopied::damage_in(state, liveness, build) {
        return notes.into_iter().chain([abort(why)]).collect();
    }
    let is_moving = matches!(deployment.lifecycle, Lifecycle::Migrating(_));
    let (mut total, mut takeovers) = (Some(0), Vec::new());
    for (index, source) in build.sources.iter().enumerate() {
        let node = match source {
            HistorySource::Cell(cell) => (deployment.serving())
                .and_then(|grid| state.layout.workers.get(&grid.cells.get(*cell)?.worker))
                .map(|member| &member.node),
            // Its cell has been left for the next recovery.
            HistorySource::Attach { cell, .. } if !build.is_new(&build.grid.cells[*cell]) => {
                continue;
            }
            HistorySource::Checkpoint { worker, .. } | HistorySource::Attach { worker, .. } => {
                state.layout.workers.get(worker).map(|member| &member.node)
            }
            // A later build will replace whatever these have delivered.
            HistorySource::Views { .. } if build.grid.is_interrupted() => continue,
            HistorySource::Replay { router, .. } | HistorySource::Views { router, .. } => {
                Some(router)
            }
        };
        let reports = node.map_or(&[][..], |it| liveness.sources_of(it, build.grid.id));
        let report = reports.iter().find(|it| it.source == index);
        match report.map(|report| &report.outcome) {
            Some(Outcome::Delivered { bytes }) => {
                total = total.map(|total| bytes.saturating_add(total))
            }
            Some(Outcome::Damaged {
                subject,
                checkpoint,
                why,
            }) => {
                let mark = CheckpointChange::Unreadable(*subject, *checkpoint, why.clone());
                return vec![Change::Checkpoints(mark), abort(why)];
            }
            Some(Outcome::AwaitingStore) if is_moving => {
                return vec![abort("the checkpoint store does not answer")];
            }
            Some(Outcome::AwaitingStore) if is_replay_worthwhile(state, deployment, build) => {
                let abort = abort("the checkpoint store does not answer, so the log is replayed");
                return distrust(state, view).into_iter().chain([abort]).collect();
            }
            Some(Outcome::Impossible(why) | Outcome::Misread(why)) if state.must_replay(view) => {
                return vec![Change::Time(TimeChange::CannotReplay(view)), abort(why)];
            }
            Some(Outcome::Misread(why)) if whole.is_none() => {
                return vec![when_misread(state, deployment, why)];
            }
            Some(Outcome::Impossible(why)) if whole.is_none() => {
                return vec![when_impossible(state, deployment, why.clone())];
            }
            Some(Outcome::Failed(why) | Outcome::Impossible(why) | Outcome::Misread(why)) => {
                return vec![abort(why)];
            }
            None | Some(Outcome::AwaitingStore) => {
                total = None;
                let lost_router = source.router().filter(|router| !liveness.is_fit(router));
                if build.takeovers_of(index).is_some() && (node.is_none() || lost_router.is_some())
                {
                    takeovers.extend(take_over(state, liveness, deployment, build, index));
                } else if let Some(router) = lost_router {
                    return vec![abort(&format!("{} was lost", router.name))];
                }
            }
        }
    }
    total.map_or(takeovers, |bytes| vec![Change::FinishBuild { view, bytes }])
}

/// Has the next build of `view` do without its newest checkpoint.
fn distrust(state: &ControlState, view: ViewId) -> Option<Change> {
    let subject = Subject::View(view);
    let newest = state.checkpoints.newest_version(subject)?;
    Some(Change::Checkpoints(CheckpointChange::Distrust(
        subject, newest,
    )))
}

/// Whether the workers of all the cells that a recovery would replace in `grid` have been heard again.
fn is_needless(
    state: &ControlState,
    liveness: &Liveness,
    suspects: &Suspects,
    (grid, build): (&Grid, &Build),
) -> bool {
    // A worker also stops being suspect when the threshold is raised because other workers were
    // slow. That does not show that this one is alive, so require a recent heartbeat.
    let is_heard = |cell: &Placement| {
        let member = state.layout.workers.get(&cell.worker);
        member.is_some_and(|member| liveness.is_on_time(&member.node))
    };
    let mut places = grid.cells.iter().zip(&build.grid.cells);
    build.grid.cells.iter().any(|cell| build.is_new(cell))
        && !suspects.hold_part_of(grid)
        && places.all(|(old, new)| old.id == new.id || is_heard(old))
}

/// Whether a new cell of `build` is on a worker that is being replaced. It would have to be built again.
pub fn fills_a_sick_worker(state: &ControlState, liveness: &Liveness, build: &Build) -> bool {
    let new = build.grid.cells.iter().filter(|it| build.is_new(it));
    let mut members = new.filter_map(|it| state.layout.workers.get(&it.worker));
    members.any(|it| liveness.slow_workers.is_sick(&it.node))
}

/// A node that holds up `build` because it lacks the store, and that a new build would do without.
/// Its source cannot be taken over, since it is alive and may already have filled its own cell in part.
pub fn reader_to_replace<'a>(
    state: &'a ControlState,
    liveness: &Liveness,
    loads: &CellCounts,
    build: &'a Build,
) -> Option<&'a Node> {
    build
        .sources
        .iter()
        .enumerate()
        .find_map(|(index, source)| {
            let (node, is_passed_over) = match source {
                HistorySource::Checkpoint { worker, .. } | HistorySource::Attach { worker, .. } => {
                    (
                        &state.layout.workers.get(worker)?.node,
                        !loads.is_usable(*worker),
                    )
                }
                HistorySource::Replay {
                    router, partition, ..
                } => {
                    let successor = state.layout.assignment.get(*partition as usize)?.as_ref()?;
                    (router, successor != router)
                }
                HistorySource::Cell(_) | HistorySource::Views { .. } => return None,
            };
            let is_delivered = |it: &SourceReport| {
                (it.grid, it.source) == (build.grid.id, index)
                    && matches!(it.outcome, Outcome::Delivered { .. })
            };
            (is_passed_over
                && liveness.lacks_store(node)
                && !liveness.report(node)?.sources.iter().any(is_delivered))
            .then_some(node)
        })
}

/// What becomes of a view whose trimmed input reads wrongly. If it has had rows, that may be their only copy.
/// A new one can be defined again.
fn when_misread(state: &ControlState, deployment: &Deployment, why: &str) -> Change {
    let view = deployment.view.id;
    let is_saved = state.checkpoints.newest(Subject::View(view)).is_some();
    if is_saved || deployment.serving().is_some() || deployment.emptied_at > 0 {
        let why = format!("{} ({why})", Lag::UNREADABLE);
        Change::Lag(view, LagChange::Unreadable(why))
    } else {
        when_impossible(state, deployment, why.into())
    }
}

/// What becomes of a view whose build lacks input. One that is suspended is tried again if that could help:
/// an archive may be on a disk that is not mounted, and trimmed records leave a range in time.
fn when_impossible(state: &ControlState, deployment: &Deployment, why: String) -> Change {
    let view = deployment.view.id;
    let is_saved = state.checkpoints.newest(Subject::View(view)).is_some();
    let is_retried = deployment.retried_after.is_some();
    if is_saved && state.checkpoints.to_restore(view).next().is_none() {
        Change::Lag(view, LagChange::Unreadable(Lag::UNREADABLE.into()))
    } else if is_saved && deployment.is_never_suspended() {
        Change::AbortBuild { view, why }
    } else if !(is_saved || is_retried || has_reader_to_spare(state, deployment)) {
        Change::LoseView { view, why }
    } else if is_saved || !(deployment.view.could_hold_input() || deployment.is_never_suspended()) {
        Change::Lag(view, LagChange::Suspend(why))
    } else {
        Change::Lag(view, LagChange::Unbuildable(why))
    }
}

/// Whether a view that has been built, or could not be built again, reads `source`, which is being
/// resumed. If that failed instead, its readers would fail too, and lose their cells and checkpoints,
/// although a later attempt may succeed.
fn has_reader_to_spare(state: &ControlState, source: &Deployment) -> bool {
    let is_only_record = |it: &&Deployment| {
        state
            .checkpoints
            .newest(Subject::View(it.view.id))
            .is_some()
            && it.view.logged_streams().next().is_some()
            && !state.can_replay(&it.view)
    };
    let is_built = |it: &&Deployment| source.emptied_at > 0 && it.serving().is_some();
    // A view reads only older ones.
    let newer = state.layout.views.range(source.view.id..).map(|(_, it)| it);
    let readers = newer.filter(|it| it.reads_views() && (is_built(it) || is_only_record(it)));
    let mut read = readers.flat_map(|it| state.layout.all_sources(it));
    let is_resumed = source.serving().is_none() && !state.lagging.contains_key(&source.view.id);
    is_resumed && !source.is_never_suspended() && read.any(|it| it.view.id == source.view.id)
}

/// Whether a build that is waiting for the store should replay the whole log instead. That discards
/// what it has loaded, and takes long for a large view, while the store may only be busy. So the build
/// first waits for about as long as the replay would take.
fn is_replay_worthwhile(state: &ControlState, deployment: &Deployment, build: &Build) -> bool {
    let view = &deployment.view;
    let checkpoint = state.checkpoints.newest(Subject::View(view.id));
    let bytes = checkpoint
        .and_then(|it| it.views.get(&view.id))
        .map_or(0, |it| it.bytes);
    let waited_seconds = state.next_time_micros().saturating_sub(build.time_micros) / 1_000_000;
    state.can_replay(view) && waited_seconds >= (bytes / REPLAYED_BYTES_A_SECOND) as i64
}

/// Gives a recovery's source, whose node has been lost, to another node if there is one.
fn take_over(
    state: &ControlState,
    liveness: &Liveness,
    Deployment { view, .. }: &Deployment,
    build: &Build,
    index: usize,
) -> Option<Change> {
    let mut source = build.sources[index].clone();
    match &mut source {
        HistorySource::Cell(_) | HistorySource::Views { .. } | HistorySource::Attach { .. } => {
            return None;
        }
        HistorySource::Replay {
            router, partition, ..
        } => {
            let successor = state.layout.assignment.get(*partition as usize)?.as_ref();
            *router = successor.filter(|it| liveness.is_fit(it))?.clone();
        }
        HistorySource::Checkpoint {
            worker,
            version,
            manifests,
            ..
        } => {
            let cells = &build.grid.cells;
            let wanted = Vec::from_iter((0..cells.len()).filter(|at| build.is_new(&cells[*at])));
            *worker = cells[*wanted.get(index % wanted.len().max(1))?].worker;
            // Most of what the lost worker was reading was for its own cell, which has gone too.
            let mut kept = state.checkpoints.of(Subject::View(view.id));
            if let Some(checkpoint) = kept.find(|it| it.version == *version) {
                let attached = Vec::from_iter(build.attached().map(|(cell, _)| cell));
                let needed = BTreeMap::from_iter(
                    needed_manifests(checkpoint, view, &build.grid.plan, (&wanted, &attached))
                        .map(|(_, manifest)| manifest),
                );
                let still_needed = |(it, _): &(Extent, _)| Some((*it, needed.get(it)?.clone()));
                *manifests = manifests.iter().filter_map(still_needed).collect();
            }
        }
    }
    Some(Change::TakeOverSource {
        view: view.id,
        index,
        source,
    })
}

/// Starts a build of a whole new grid from the input log, and from the view's checkpoint if it
/// already has one. Each cell goes to the worker that has the same index in `old`, where that is
/// possible.
pub fn backfill(
    state: &ControlState,
    loads: &mut CellCounts,
    view: ViewId,
    old: Option<&Grid>,
    Proposal { plan, reason }: Proposal,
) -> Option<Change> {
    let workers: Vec<_> = loads
        .spread(plan.cells(), old)?
        .into_iter()
        .map(Some)
        .collect();
    let new = NewCells {
        plan: &plan,
        workers: &workers,
        may_attach: false,
        last_resort: None,
    };
    let sources = history(state, loads, view, new)?;
    Some(Change::StartBuild {
        view,
        plan: Some(Arc::new(plan)),
        twins: twins::for_build(loads, view, old, &workers),
        workers,
        sources,
        purpose: Purpose::Backfill,
        reason,
    })
}

/// New cells for those of `grid` whose workers are gone or suspected. No other cell is touched. Earlier tries
/// have found the `unreadable` checkpoints of no use.
pub fn recover(
    state: &ControlState,
    loads: &mut CellCounts,
    suspects: &Suspects,
    (view, grid): (ViewId, &Grid),
    unreadable: &BTreeSet<Version>,
) -> Option<Change> {
    let mut kept = (state.checkpoints.of(Subject::View(view))).map(|it| it.version);
    let survivor = |(index, cell): (CellIndex, &Placement)| {
        let is_member = state.layout.workers.contains_key(&cell.worker);
        (is_member && !suspects.hold_all_copies(grid, index)).then_some(cell.worker)
    };
    let survivors = Vec::from_iter(grid.cells.iter().enumerate().map(survivor));
    let workers = changed(grid, loads.fill(survivors)?);
    let new = NewCells {
        plan: &grid.plan,
        workers: &workers,
        may_attach: true,
        last_resort: kept.rfind(|it| !unreadable.contains(it)),
    };
    let sources = history(state, loads, view, new)?;
    let lost = workers.iter().flatten().count();
    let reason = match count_attached(&sources) {
        0 => format!("recovering {lost} lost cells"),
        attached => {
            format!("recovering {lost} lost cells, {attached} with their frozen rows attached")
        }
    };
    Some(Change::StartBuild {
        view,
        plan: None,
        twins: twins::kept(Some(grid), &workers),
        workers,
        sources,
        purpose: Purpose::Recovery,
        reason,
    })
}

/// Starts a build that only replaces the derived rows of an interrupted grid, if the views that it
/// reads can all be read again.
pub fn resync(state: &ControlState, view: ViewId, grid: &Grid) -> Option<Change> {
    let workers = vec![None; grid.cells.len()];
    Some(Change::StartBuild {
        view,
        plan: None,
        twins: twins::kept(Some(grid), &workers),
        workers,
        sources: Some(from_views(state, view)?).filter(|sources| !sources.is_empty())?,
        purpose: Purpose::Recovery,
        reason: "resyncing with the views that it reads".into(),
    })
}

/// How much of a grid to build anew.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Only the cells that lose rows which they cannot shed.
    Least,
    /// The cells that lose any rows under the new plan. The others are repartitioned in place.
    Disturbed,
    Whole,
}

/// Starts a migration: new cells that are filled from the old ones. They are for a new plan, such as
/// one that splits a hot key.
pub fn migrate(
    state: &ControlState,
    loads: &mut CellCounts,
    definition: &View,
    old: &Grid,
    Proposal { plan, reason }: Proposal,
    scope: Scope,
) -> Option<Change> {
    // Cells with frozen rows are left for `even_out`, which can move them without joining them again.
    let saved = state.checkpoints.newest(Subject::View(definition.id));
    let has_frozen_rows = saved.is_some_and(|it| !it.views[&definition.id].attachable.is_empty());
    let places = match has_frozen_rows && old.plan.has_shape_of(&plan) && scope != Scope::Whole {
        true => {
            let staying = old
                .cells
                .iter()
                .map(|it| Some(it.worker).filter(|it| loads.is_usable(*it)));
            loads.fill(staying.collect())?
        }
        false => loads.spread(plan.cells(), Some(old))?,
    };
    let (view, disturbed) = (definition.id, old.plan.disturbed_by(&plan));
    let rebuilt = match scope {
        Scope::Least => cells_to_rebuild(definition, &old.plan, &plan),
        Scope::Disturbed => disturbed.clone(),
        Scope::Whole => Vec::new(),
    };
    let is_kept =
        |cell: usize| rebuilt.get(cell) == Some(&false) && old.cells[cell].worker == places[cell];
    let worker = |cell: usize| (!is_kept(cell)).then_some(places[cell]);
    let sources = (0..old.cells.len()).filter(|cell| disturbed[*cell] || !is_kept(*cell));
    let workers = Vec::from_iter((0..places.len()).map(worker));
    let mut reason = reason.trim_end_matches(IN_PLACE).to_owned();
    reason.extend(sources.clone().any(is_kept).then_some(IN_PLACE));
    Some(Change::StartBuild {
        view,
        twins: twins::for_build(loads, view, Some(old), &workers),
        workers,
        sources: sources.map(HistorySource::Cell).collect(),
        plan: Some(Arc::new(plan)),
        purpose: Purpose::Migration,
        reason,
    })
}

/// Whether some cell would delay a version for longer than `limit` while inserting the rows that it
/// gains in `build`. The limit grows by the age of the input's backlog: workers that have one have no
/// spare time for a rebuild, which would hold the input up for far longer.
pub fn repartitions_too_much(liveness: &Liveness, build: &Build, limit: Duration) -> bool {
    let gateways = liveness.all().filter(|(node, _)| liveness.is_on_time(node));
    let lags = gateways.filter_map(|(_, heard)| Some(heard.report.admission.as_ref()?.lag_seconds));
    let backlog = Duration::try_from_secs_f64(lags.fold(0.0, f64::max)).unwrap_or_default();
    let limit = limit.saturating_add(backlog);
    let work = liveness.all().flat_map(|(_, heard)| &heard.report.views);
    work.filter_map(|work| work.repartition)
        .any(|(plan, time)| plan == build.grid.id && time > limit)
}

/// Moves the cells that are on a draining worker, or that share one while another is free. It also
/// adds, moves and removes second copies, so that each cell has as many as the view's options say.
pub fn even_out(
    state: &ControlState,
    loads: &mut CellCounts,
    view: ViewId,
    grid: &Grid,
) -> Option<Change> {
    if loads.replicas == Replicas::Two && loads.space.awaits_sizes(view) {
        return None;
    }
    let mut places = loads.spread(grid.cells.len(), Some(grid))?;
    let mut moves_left = MIN_MOVES_AT_ONCE.max(grid.cells.len() / CELLS_FOR_EACH_MOVE);
    for (place, cell) in places.iter_mut().zip(&grid.cells) {
        if *place != cell.worker && loads.is_usable(cell.worker) {
            match moves_left.checked_sub(1) {
                Some(left) => moves_left = left,
                None => *place = cell.worker,
            }
        }
    }
    let budget = loads.space.for_more_copies(view);
    let twins = twins::even_out(loads, budget, grid, &places, moves_left);
    let workers = changed(grid, places);
    let is_new_twin = |index: &usize| matches!(twins.get(index), Some(Some(_)));
    let sources = (0..workers.len()).filter(|at| workers[*at].is_some() || is_new_twin(at));
    let mut sources = Vec::from_iter(sources.map(HistorySource::Cell));
    if twins.values().all(Option::is_none)
        && let Some(attaching) = by_attaching(state, loads, view, (grid, &workers))
    {
        // A view is not saved while a build reads its checkpoint, so it must not miss two in a row.
        let saved = |subject| state.checkpoints.newest_version(subject);
        sources =
            (saved(Subject::View(view)) == saved(Subject::Partitions)).then_some(attaching)?;
    }
    let (moved, copied) = (workers.iter().flatten(), twins.values().flatten());
    let reason = match (moved.count(), copied.count()) {
        (0, 0) if twins.len() == grid.twins.len() => return None,
        (0, 0) => "removing second copies".into(),
        (0, copied) => format!("making second copies of {copied} cells"),
        (moved, copied) => format!("moving {} cells to even out the workers", moved + copied),
    };
    Some(Change::StartBuild {
        view,
        plan: None,
        workers,
        twins,
        sources,
        purpose: Purpose::Migration,
        reason,
    })
}

/// The sources that move cells as a recovery would, if all can be attached. An export would have all their frozen
/// rows joined again.
fn by_attaching(
    state: &ControlState,
    loads: &CellCounts,
    view: ViewId,
    (grid, workers): (&Grid, &[Option<WorkerId>]),
) -> Option<Vec<HistorySource>> {
    let saved = &state.checkpoints.trusted(Subject::View(view))?.views[&view];
    let mut moved = (0..workers.len())
        .filter(|at| workers[*at].is_some())
        .peekable();
    let can_attach = moved.peek().is_some()
        && moved.all(|cell| saved.attachable.contains(&cell))
        && state.checkpoints.is_healthy()
        && !state.lagging.contains_key(&view);
    let new = NewCells {
        plan: &grid.plan,
        workers,
        may_attach: true,
        last_resort: None,
    };
    let sources = can_attach.then(|| history(state, loads, view, new))??;
    (count_attached(&sources) == workers.iter().flatten().count()).then_some(sources)
}

fn count_attached(sources: &[HistorySource]) -> usize {
    sources
        .iter()
        .filter(|it| matches!(it, HistorySource::Attach { .. }))
        .count()
}

fn changed(grid: &Grid, workers: Vec<WorkerId>) -> Vec<Option<WorkerId>> {
    let cells = grid.cells.iter().zip(workers);
    cells
        .map(|(cell, worker)| (worker != cell.worker).then_some(worker))
        .collect()
}

/// The sources for all of `view`'s history.
fn history(
    state: &ControlState,
    loads: &CellCounts,
    view: ViewId,
    new: NewCells<'_>,
) -> Option<Vec<HistorySource>> {
    let mut sources = from_views(state, view)?;
    let definition = &state.layout.views.get(&view)?.view;
    if definition.logged_streams().next().is_some() {
        sources.extend(from_checkpoint_and_log(state, loads, view, new)?);
    }
    Some(sources)
}

/// The sources for a snapshot of the views that `view` reads. There are none while any of those
/// cannot be read. A build then does the rest meanwhile, and its grid is resynced afterwards.
fn from_views(state: &ControlState, view: ViewId) -> Option<Vec<HistorySource>> {
    let (layout, deployment) = (&state.layout, state.layout.views.get(&view)?);
    // An interrupted cell may still gain rows at its grid's first version, and a resync would not
    // replace those.
    let is_settled = |grid: &Grid| !grid.is_interrupted() || grid.from <= state.head();
    if !(deployment.reads_views()
        && deployment.serving().is_none_or(is_settled)
        && layout.sources_are_readable(deployment, state.head()))
    {
        return Some(Vec::new());
    }
    let routers = Option::<BTreeSet<_>>::from_iter(layout.assignment.iter().map(Option::as_ref))?;
    let source = |router: &Node| HistorySource::Views {
        router: router.clone(),
        slices: layout.partitions_of(router),
    };
    Some(routers.into_iter().map(source).collect())
}

/// The sources for `view`'s logged records up to the newest version: the newest checkpoint that may be readable,
/// and a replay of the input since then.
fn from_checkpoint_and_log(
    state: &ControlState,
    loads: &CellCounts,
    view: ViewId,
    new: NewCells<'_>,
) -> Option<Vec<HistorySource>> {
    let routers: Vec<&Node> = state
        .layout
        .assignment
        .iter()
        .map(Option::as_ref)
        .collect::<Option<_>>()?;
    let (cut, definition) = (state.cuts.back()?, &state.layout.views.get(&view)?.view);
    let is_unreadable =
        state.checkpoints.doubts.get(&Subject::View(view)) == Some(&Doubt::Unreadable);
    let last_resort = || {
        let mut kept = state.checkpoints.of(Subject::View(view));
        kept.find(|it| Some(it.version) == new.last_resort && !state.can_replay(definition))
    };
    let checkpoint = (state.checkpoints.to_restore(view).next_back())
        .or_else(last_resort)
        .filter(|_| !state.must_replay(view))
        .filter(|_| !(is_unreadable && state.can_replay(definition)));
    let skips_trimmed = state.skips_trimmed(state.layout.views.get(&view)?);
    let start = |partition: u32| {
        let (index, birth) = (
            partition as usize,
            state.before_streams(definition, partition),
        );
        match (checkpoint, state.retention.origin_for(Some(view))) {
            (Some(saved), Some(origin))
                if origin.point.is_after(partition, saved.positions[index]) =>
            {
                ReplayStart::Archived {
                    version: saved.version,
                    partition_state: saved.partitions[index],
                    origin: origin.point.partitions[index],
                    archive: origin.archives.get(index).copied(),
                }
            }
            (Some(saved), _) => ReplayStart::Checkpoint {
                version: saved.version,
                partition_state: saved.partitions[index],
                offset: saved.positions[index].offset,
            },
            (None, Some(origin)) if origin.point.is_after(partition, birth) => {
                let archive = origin.archives.get(index).copied();
                match skips_trimmed {
                    true => ReplayStart::Retained(origin.point.partitions[index], archive),
                    false => ReplayStart::Origin(origin.point.partitions[index], archive),
                }
            }
            (None, _) => ReplayStart::StreamsCreated(birth),
        }
    };
    let replay = |(partition, router): (u32, &&Node)| HistorySource::Replay {
        router: (*router).clone(),
        partition,
        from: start(partition),
        to: cut.position(partition),
    };
    let mut sources: Vec<_> = (0..).zip(&routers).map(replay).collect();
    if let Some(checkpoint) = checkpoint {
        sources.extend(from_checkpoint(checkpoint, loads, definition, new));
    }
    Some(sources)
}
