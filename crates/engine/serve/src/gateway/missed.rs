//! The sum of the steps that a slow reader has missed.
//!
//! It is made of steps that never change, so readers that have missed the same ones share one copy, and
//! the publisher adds it up once for them all.

use std::sync::Arc;

use crate::gateway::updates::Step;

/// Two sums are added together unless the older has more than this many times the rows of the newer.
/// A small step therefore seldom costs a pass over a large backlog.
const TIER_RATIO: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Missed {
    /// Oldest and largest first. None is empty.
    sums: Vec<Arc<Step>>,
}

impl Missed {
    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
    }

    /// About the memory that it takes. It counts in full even if it is shared, since each reader may
    /// need a copy of its own as soon as it reads on.
    pub fn bytes(&self) -> usize {
        self.sums.iter().map(|sum| sum.bytes()).sum()
    }

    /// Makes one sum at most, since only a sum that is kept can be found by other readers.
    pub fn add(&mut self, mut steps: Vec<Arc<Step>>) {
        let mut rows: usize = steps.iter().map(|step| step.len()).sum();
        while let Some(older) = (self.sums).pop_if(|it| it.len() <= TIER_RATIO * rows) {
            rows += older.len();
            steps.insert(0, older);
        }
        let sum = Step::sum(steps);
        if sum.len() > 0 {
            self.sums.push(sum);
        }
    }

    pub fn into_steps(self) -> Vec<Arc<Step>> {
        self.sums
    }
}
