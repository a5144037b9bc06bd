//! Keeps a cut from holding only some of a commit's records (see `commits.rs` in `control`).

use std::collections::BTreeMap;

use skewproof_control::{Change, ControlState, Cut, Position, StageId};

/// The entering stages that have ended, each with an offset of its partition that is past its end.
#[derive(Default)]
pub struct Entered(BTreeMap<StageId, u64>);

impl Entered {
    /// A cut may go so far only after a report of positions, which also says what streams are fed.
    pub fn note(&mut self, stage: StageId, offset: u64) {
        self.0.entry(stage).or_insert(offset);
    }

    /// Whether a cut of these `positions` would complete a commit.
    pub fn would_complete(&self, state: &ControlState, positions: &[Position]) -> bool {
        let is_held = |stage: &StageId| {
            let ends = self
                .0
                .get(stage)
                .zip(positions.get(stage.partition as usize));
            ends.is_some_and(|(end, position)| *end <= position.offset)
        };
        let mut entering = state.commits.entering().peekable();
        state.commits.alone().iter().any(is_held)
            || (entering.peek().is_some() && entering.all(is_held))
    }

    /// Holds back the partitions of the entering commits that `cut` would not hold whole. Returns the changes
    /// that must precede it.
    pub fn restrain(&mut self, state: &ControlState, cut: &mut Cut) -> Vec<Change> {
        let (commits, mut changes) = (&state.commits, Vec::new());
        self.0.retain(|it, _| commits.has(it));
        let is_held = |stage: &StageId, cut: &Cut| {
            (self.0.get(stage)).is_some_and(|end| *end <= cut.position(stage.partition).offset)
        };
        if commits.entering().all(|it| is_held(it, cut)) {
            changes.extend(commits.entering().next().map(|_| Change::CommitsEntered));
        } else {
            for stage in commits.entering() {
                if let Some(position) = cut.positions.get_mut(stage.partition as usize) {
                    *position = state.newest_position(stage.partition);
                }
            }
        }
        let alone = Vec::from_iter((commits.alone().iter().copied()).filter(|it| is_held(it, cut)));
        changes.extend((!alone.is_empty()).then_some(Change::EnteredAlone(alone)));
        changes
    }
}
