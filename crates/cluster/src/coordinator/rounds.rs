//! When to take a checkpoint, when it is complete, and what the log may then forget.

use std::collections::BTreeMap;
use std::time::Duration;

use super::roster::Roster;
use crate::checkpoint::{Checkpoint, Part};
use crate::control::{ControlState, Cut, Round};

/// A round that lost a participant without anybody noticing is replaced after this long.
const LONGEST_ROUND: Duration = Duration::from_secs(600);

/// The round to start at `cut`, if one is due `since` the last ended or started.
pub fn start(
    state: &ControlState,
    cut: &Cut,
    since: Duration,
    interval: Duration,
    partitions: u32,
) -> Option<Round> {
    if since
        < if state.round.is_some() {
            LONGEST_ROUND
        } else {
            interval
        }
    {
        return None;
    }
    let (layout, newest) = (&state.layout, state.checkpoints.last());
    let mut served = layout
        .views
        .iter()
        .filter_map(|(id, view)| Some((id, view.serving()?)));
    let is_current = newest.is_some_and(|checkpoint| {
        checkpoint.positions == cut.positions
            && served
                .clone()
                .all(|(id, _)| checkpoint.views.contains_key(id))
    });
    let possible = !layout.workers.is_empty()
        && layout.lanes.iter().all(Option::is_some)
        && served.all(|(_, grid)| layout.is_whole(grid));
    (possible && !is_current).then(|| Round {
        base: newest.map(|checkpoint| checkpoint.version),
        spread_ms: (interval / 3).as_millis().try_into().unwrap_or(u32::MAX),
        partitions,
    })
}

/// The running round's checkpoint, once every part of it is in the log.
pub fn complete(state: &ControlState, roster: &Roster) -> Option<Checkpoint> {
    let (cut, layout) = state
        .round
        .as_ref()
        .filter(|(cut, _)| cut.version <= state.floor())?;
    let saved = roster.all().flat_map(|(_, heard)| &heard.report.saved);
    let saved: BTreeMap<_, _> = saved
        .filter(|saved| saved.version == cut.version)
        .map(|saved| (saved.part, saved))
        .collect();
    let mut oldest = BTreeMap::new();
    let mut blob = |part| {
        let saved = saved.get(&part)?;
        let offset = oldest.entry(saved.blob.partition).or_insert(saved.oldest);
        *offset = saved.oldest.min(*offset);
        Some(saved.blob)
    };
    let lanes = (0..cut.positions.len() as u32)
        .map(Part::Lane)
        .map(&mut blob)
        .collect::<Option<_>>()?;
    let mut views = BTreeMap::new();
    for (id, view) in layout
        .views
        .iter()
        .filter(|(id, _)| state.layout.views.contains_key(id))
    {
        if let Some(grid) = view.grid_at(cut.version) {
            let manifests = grid.cells.iter().map(|cell| blob(Part::Cell(cell.id)));
            views.insert(*id, (grid.plan_id, manifests.collect::<Option<_>>()?));
        }
    }
    Some(Checkpoint {
        version: cut.version,
        positions: cut.positions.clone(),
        lanes,
        views,
        oldest,
    })
}

/// For each checkpoint partition, the offset before which no kept checkpoint or landmark looks. A
/// later round refers only to its base, which is kept, and to entries that it appends itself.
pub fn garbage(state: &ControlState) -> BTreeMap<u32, u64> {
    let mut garbage = BTreeMap::new();
    for (partition, oldest) in state
        .checkpoints
        .iter()
        .flat_map(|checkpoint| &checkpoint.oldest)
    {
        let before = garbage.entry(*partition).or_insert(*oldest);
        *before = (*oldest).min(*before);
    }
    for blob in state.retention.all().flat_map(|landmark| &landmark.lanes) {
        let before = garbage.get_mut(&blob.partition);
        before
            .into_iter()
            .for_each(|before| *before = blob.offset.min(*before));
    }
    garbage
}
