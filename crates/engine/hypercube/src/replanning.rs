//! The choice of when a view changes its plan, apart from the coordinator that carries it out.

use std::{fmt::Debug, time::Duration};

use crate::{Planner, Proposal, Situation};

/// A way to decide when a view changes its plan, and to what.
pub trait Replanning: Debug + Send + Sync {
    /// The time between two calls to [`Replanning::propose`] for one view.
    fn interval(&self) -> Duration;

    /// A plan to move to, if any. `planner` belongs to the view, and has seen its traffic.
    /// `fingerprint` gives that of an integer, for a strategy that names values of its own.
    fn propose(
        &self,
        planner: &mut Planner,
        now_ms: u64,
        situation: &Situation<'_>,
        fingerprint: &dyn Fn(i64) -> u64,
    ) -> Option<Proposal>;
}

/// Changes a plan when the planner finds that the gain repays the move.
#[derive(Debug)]
pub struct ByTraffic;

impl Replanning for ByTraffic {
    fn interval(&self) -> Duration {
        Duration::from_millis(250)
    }

    fn propose(
        &self,
        planner: &mut Planner,
        now_ms: u64,
        situation: &Situation<'_>,
        _: &dyn Fn(i64) -> u64,
    ) -> Option<Proposal> {
        planner.propose(now_ms, situation)
    }
}
