//! Keeps a cut from holding only some of a commit's records (see `commits.rs` in `control`).

use std::collections::BTreeMap;

use skewproof_control::{Change, ControlState, Cut, StageId};

/// The entering stages that have ended, each with an offset of its partition that is past its end.
#[derive(Default)]
pub struct Entered(BTreeMap<StageId, u64>);

impl Entered {
    /// A cut may go so far only after a report of positions, which also says what streams are fed.
    pub fn note(&mut self, stage: StageId, offset: u64) {
        self.0.entry(stage).or_insert(offset);
    }

    /// Holds back the partitions of the entering commits, or else returns the change that must precede `cut`.
    pub fn restrain(&mut self, state: &ControlState, cut: &mut Cut) -> Option<Change> {
        self.0.retain(|it, _| state.commits.has(it));
        state.commits.entering().next()?;
        let is_held = |stage: &StageId| {
            (self.0.get(stage)).is_some_and(|end| *end <= cut.position(stage.partition).offset)
        };
        if state.commits.entering().all(is_held) {
            return Some(Change::CommitsEntered);
        }
        for stage in state.commits.entering() {
            if let Some(position) = cut.positions.get_mut(stage.partition as usize) {
                *position = state.newest_position(stage.partition);
            }
        }
        None
    }
}
