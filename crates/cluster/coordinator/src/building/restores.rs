//! Chooses the sources that read a checkpoint for a build's new cells.
//!
//! A new cell is *attached* if it was saved with its segments and results, and could have gone from the saved
//! plan to the build's in place. Its own source then supplies all that it held, but for side factors. Every other
//! row comes from the saved cell that owned it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_control::{Checkpoint, Extent, HistorySource, Version, ViewCheckpoint, WorkerId};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_join::{Program, cells_to_rebuild, join_graph};
use skewproof_query::View;

use crate::building::placement::CellCounts;
use crate::storage::read_back::Part;

/// The cells that a build fills.
#[derive(Clone, Copy)]
pub struct NewCells<'a> {
    pub plan: &'a Plan,
    /// Names a worker for each of them.
    pub workers: &'a [Option<WorkerId>],
    /// They must then have no new second copies.
    pub may_attach: bool,
    /// A misread checkpoint to try if there is no other. The damage may lie only in parts that they do not need.
    pub last_resort: Option<Version>,
}

/// Those of the `wanted` cells of `plan` that can be attached.
fn attachable(
    saved: &ViewCheckpoint,
    view: &View,
    plan: &Plan,
    wanted: &[CellIndex],
) -> Vec<CellIndex> {
    if saved.saved_by.is_some() || saved.attachable.is_empty() || !saved.plan.has_shape_of(plan) {
        return Vec::new();
    }
    let is_rebuilt = cells_to_rebuild(view, &saved.plan, plan);
    let can_attach = |cell: &CellIndex| saved.attachable.contains(cell) && !is_rebuilt[*cell];
    wanted.iter().copied().filter(can_attach).collect()
}

/// Assigns a reader to each saved cell that may own rows for the new cells. If there is a new cell
/// at the same index, its worker reads it, since it needs most of the rows. The others hold only a few,
/// but after a change of plan they may be most of the checkpoint. So they go round-robin to all the
/// workers, starting with those that have no cell to fill.
pub fn from_checkpoint(
    checkpoint: &Checkpoint,
    loads: &CellCounts,
    view: &View,
    NewCells {
        plan,
        workers,
        may_attach,
        ..
    }: NewCells<'_>,
) -> impl Iterator<Item = HistorySource> {
    let wanted: Vec<CellIndex> = (0..workers.len())
        .filter(|at| workers[*at].is_some())
        .collect();
    let saved = &checkpoint.views[&view.id];
    let attached = attachable(saved, view, plan, if may_attach { &wanted } else { &[] });
    let (filling, mut readers) = (
        BTreeSet::from_iter(workers.iter().flatten()),
        loads.by_turns(),
    );
    readers.sort_by_key(|worker| filling.contains(worker));
    let mut in_turn = readers.into_iter().cycle();
    let mut by_worker: BTreeMap<WorkerId, Vec<_>> = BTreeMap::new();
    for (cell, manifest) in needed_manifests(checkpoint, view, plan, (&wanted, &attached)) {
        let in_place = workers.get(cell).copied().flatten();
        if let Some(worker) = in_place.or_else(|| in_turn.next()) {
            by_worker.entry(worker).or_default().push(manifest);
        }
    }
    let attach = |cell: CellIndex| {
        Some(HistorySource::Attach {
            worker: workers[cell]?,
            version: checkpoint.version,
            cell,
            manifest: saved.manifests[cell],
        })
    };
    let read = (by_worker.into_iter()).map(|(worker, manifests)| HistorySource::Checkpoint {
        worker,
        version: checkpoint.version,
        manifests,
        saved_by: saved.saved_by.clone(),
    });
    read.chain(attached.into_iter().filter_map(attach))
}

/// What a recovery of the `wanted` cells of `plan` would read.
pub fn to_recover(
    checkpoint: &Checkpoint,
    view: &View,
    plan: &Plan,
    wanted: Vec<CellIndex>,
) -> Vec<Part> {
    let saved = &checkpoint.views[&view.id];
    let attached = attachable(saved, view, plan, &wanted);
    let others = needed_manifests(checkpoint, view, plan, (&wanted, &attached))
        .filter(|(cell, _)| !attached.contains(cell))
        .map(|(_, (manifest, aliases))| (manifest, Some(aliases)));
    let own = attached.iter().map(|cell| (saved.manifests[*cell], None));
    own.chain(others).collect()
}

/// The saved cells that may own rows for the `wanted` cells of `plan`, of which some may be `attached`. Each
/// comes with its manifest, and with the aliases that such rows may belong to.
pub fn needed_manifests(
    checkpoint: &Checkpoint,
    view: &View,
    plan: &Plan,
    (wanted, attached): (&[CellIndex], &[CellIndex]),
) -> impl Iterator<Item = (CellIndex, (Extent, Vec<usize>))> {
    let (saved, graph) = (&checkpoint.views[&view.id], join_graph(view));
    let others = Vec::from_iter(wanted.iter().copied().filter(|it| !attached.contains(it)));
    let attaching = attached.first().map(|_| {
        (
            Program::new(Arc::new(view.clone())),
            saved.plan.disturbed_by(plan),
        )
    });
    let owners = |alias| {
        let mut owners = saved.plan.owners(&graph, alias, plan, wanted);
        // An attached cell lacks only rows that the plan has moved since.
        if let Some((_, disturbed)) = attaching.as_ref().filter(|it| it.0.is_attached(alias)) {
            let of_others = saved.plan.owners(&graph, alias, plan, &others);
            (owners.iter_mut().enumerate())
                .for_each(|(at, it)| *it &= disturbed[at] || of_others[at]);
        }
        owners
    };
    let owners: Vec<_> = match &saved.saved_by {
        None => (0..graph.aliases.len()).map(owners).collect(),
        // The saved plan is over another view's variables, so any cell may have rows.
        Some(donor) => {
            let bequests = view.inheritance_from(donor);
            let is_read = |alias| {
                bequests
                    .as_ref()
                    .is_none_or(|all| all.values().any(|it| it.alias == alias))
            };
            let aliases = 0..donor.aliases.len();
            aliases
                .map(|it| vec![is_read(it); saved.manifests.len()])
                .collect()
        }
    };
    (saved.manifests.iter().enumerate()).filter_map(move |(cell, manifest)| {
        let view = saved.saved_by.as_deref().unwrap_or(view);
        let is_saved = |alias: &usize| !view.aliases[*alias].stream.is_signed;
        let aliases = (0..owners.len()).filter(is_saved);
        let aliases = Vec::from_iter(aliases.filter(|alias| owners[*alias][cell]));
        (!aliases.is_empty()).then_some((cell, (*manifest, aliases)))
    })
}
