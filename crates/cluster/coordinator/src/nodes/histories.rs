//! Keeps out the workers that follow another history of this log.
//!
//! A copy of a log lists the workers of its original, for which later versions mean other records.
//! If the copy runs beside the original, its coordinators never hear those workers. If it has
//! replaced the original, they hear workers that have versions which the copy lacks. Either way, no
//! version is cut until those workers have been evicted, so no gateway can ask them for one.
//!
//! A worker also seems to be ahead when this coordinator has yet to read the newest cut. That does
//! no harm: a decision that is based on such a state never takes effect.

use skewproof_control::{Change, ControlState, Node};

use crate::detecting::liveness::Liveness;

/// Whether `worker` has received a version that `state` does not have.
pub fn is_ahead(worker: &Node, state: &ControlState, liveness: &Liveness) -> bool {
    (liveness.report(worker)).is_some_and(|report| report.version > state.head())
}

/// Whether every member has been heard, and none is ahead.
pub fn are_all_ours(state: &ControlState, liveness: &Liveness) -> bool {
    let mut workers = state.layout.workers.values().map(|member| &member.node);
    workers.all(|it| liveness.report(it).is_some() && !is_ahead(it, state, liveness))
}

/// Evicts the members that are ahead. Those that are never heard are evicted for their silence.
pub fn evictions(state: &ControlState, liveness: &Liveness) -> Vec<Change> {
    (state.layout.workers.iter())
        .filter(|(_, member)| is_ahead(&member.node, state, liveness))
        .map(|(id, _)| Change::Evict(*id))
        .collect()
}
