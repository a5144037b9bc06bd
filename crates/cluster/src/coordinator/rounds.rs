//! When to take a checkpoint, when it is complete, and what the log may then forget.

use std::collections::BTreeMap;
use std::time::Duration;

use super::roster::Roster;
use crate::Version;
use crate::checkpoint::{Checkpoint, Part};
use crate::control::{ControlState, Cut, Round};

/// A round that lost a participant without anybody noticing is replaced after this long.
const LONGEST_ROUND: Duration = Duration::from_secs(600);

/// When the next round is due. Only a checkpoint earns a rest: while rounds are given up, the input
/// that a recovery must replay goes on growing.
#[derive(Default)]
pub struct Schedule {
    running: Option<Version>,
    started_at: Duration,
    saved: Option<Version>,
    saved_at: Duration,
}

impl Schedule {
    /// Takes the versions of the running round and of the newest checkpoint.
    pub fn note(&mut self, running: Option<Version>, saved: Option<Version>, now: Duration) {
        if running != self.running {
            (self.running, self.started_at) = (running, now);
        }
        if saved > self.saved {
            (self.saved, self.saved_at) = (saved, now);
        }
    }

    pub fn is_due(&self, now: Duration, interval: Duration) -> bool {
        match self.running {
            Some(_) => now - self.started_at >= LONGEST_ROUND,
            None => now - self.saved_at >= interval,
        }
    }
}

/// The round to start at `cut`, if one is possible and there is something new to save.
pub fn start(
    state: &ControlState,
    cut: &Cut,
    interval: Duration,
    partitions: u32,
) -> Option<Round> {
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
            views.insert(*id, (grid.plan.clone(), manifests.collect::<Option<_>>()?));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_that_is_given_up_is_tried_again_at_once() {
        let (at, interval) = (Duration::from_secs, Duration::from_secs(10));
        let mut schedule = Schedule::default();
        schedule.note(None, Some(1), at(3));
        assert!(!schedule.is_due(at(12), interval));
        assert!(schedule.is_due(at(13), interval));

        schedule.note(Some(2), Some(1), at(13));
        assert!(!schedule.is_due(at(15), interval));
        schedule.note(None, Some(1), at(15));
        assert!(schedule.is_due(at(15), interval));

        schedule.note(Some(3), Some(1), at(16));
        schedule.note(None, Some(3), at(19));
        assert!(!schedule.is_due(at(28), interval));
    }
}
