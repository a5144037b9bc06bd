//! Relieves the cells that were attached, and cannot get a segment that only the store has.
//!
//! Such a cell can neither go on nor be exported. Its worker's disk is not to blame.

use skewproof_control::{Build, Change, CheckpointChange, ControlState, Deployment, Subject};
use skewproof_net::{Outcome, SourceReport};

use crate::detecting::liveness::Liveness;

/// If the segment is damaged, its view is built again. If its worker alone lacks the store, others recover its cells.
pub fn change(state: &ControlState, liveness: &Liveness) -> Option<Change> {
    let (workers, views) = (&state.layout.workers, &state.layout.views);
    let can_spare = || {
        (workers.values()).any(|it| !it.draining && !liveness.lacks_store(&it.node))
            && !views.values().any(Deployment::may_be_only_copy)
    };
    workers.iter().find_map(|(id, member)| {
        let mut reports = liveness
            .sources_of(&member.node, SourceReport::ATTACHED)
            .iter();
        reports.find_map(|report| {
            let is_in = |view: &Deployment| {
                let mut cells = view.grids.iter().flat_map(|grid| &grid.cells);
                cells.any(|it| it.id == report.source as u64 && it.worker == *id)
            };
            match &report.outcome {
                Outcome::Damaged {
                    subject: Subject::View(view),
                    checkpoint,
                    why,
                } if views.get(view).is_some_and(is_in) => Some(Change::Checkpoints(
                    CheckpointChange::SegmentUnreadable(*view, *checkpoint, why.clone()),
                )),
                Outcome::AwaitingStore
                    if liveness.lacks_store(&member.node)
                        && views.values().any(is_in)
                        && can_spare() =>
                {
                    Some(Change::Evict(*id))
                }
                _ => None,
            }
        })
    })
}

/// If a new cell of `build` lacks a damaged segment: why, and the notes for the checkpoints that have that segment.
/// The cell's source may have ended well before, but the cell would never catch up.
pub(super) fn damage_in<'a>(
    state: &ControlState,
    liveness: &'a Liveness,
    build: &Build,
) -> Option<(&'a str, Vec<Change>)> {
    let mut cells = build.grid.copies().filter(|(_, it)| build.is_new(it));
    cells.find_map(|(_, cell)| {
        let node = &state.layout.workers.get(&cell.worker)?.node;
        let reports = liveness.sources_of(node, SourceReport::ATTACHED).iter();
        let mut own = reports.filter(|it| it.source as u64 == cell.id);
        own.find_map(|report| {
            let Outcome::Damaged {
                subject,
                checkpoint: since,
                why,
            } = &report.outcome
            else {
                return None;
            };
            let versions = state.checkpoints.of(*subject).map(|it| it.version);
            let note = |it| CheckpointChange::Unreadable(*subject, it, why.clone());
            let notes = versions.filter(|it| it >= since).map(note);
            Some((&**why, notes.map(Change::Checkpoints).collect()))
        })
    })
}
