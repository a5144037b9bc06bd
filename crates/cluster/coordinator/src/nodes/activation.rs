//! Decides when the cluster moves to a later [version of the messages](skewproof_net::versions).
//!
//! A node that does not speak it is shut out from then on. So the leader waits until it has heard every
//! member, router and witness, and for a while none that is older, in case one was only restarting.

use std::time::Duration;

use skewproof_control::{Change, ControlState};
use skewproof_net::versions::OLDEST;

use crate::detecting::liveness::Liveness;

const UNANIMOUS_FOR: Duration = Duration::from_secs(10);

/// Stops releases that speak no version of this one's. They would take its checkpoints for damaged, and discard them.
pub fn shut_out_older(state: &ControlState) -> Option<Change> {
    (state.messages < OLDEST).then_some(Change::Messages(OLDEST))
}

#[derive(Default)]
pub struct Activation {
    /// The version that all nodes speak, if it is not active yet, and since when they have.
    next: Option<(u8, Duration)>,
}

impl Activation {
    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) -> Option<Change> {
        let (earlier, active) = (self.next.take(), state.messages.max(OLDEST));
        let heard = || {
            liveness
                .all()
                .filter(|(node, _)| liveness.is_in_touch(node))
        };
        let common = heard()
            .map(|(_, it)| it.report.newest_messages)
            .min()
            .filter(|it| *it > active)?;
        let workers = state.layout.workers.values().map(|it| &it.node);
        let nodes = workers.chain(state.layout.assignment.iter().flatten());
        let present = std::collections::BTreeSet::from_iter(heard().map(|(node, _)| &node.name));
        if !nodes
            .map(|it| &it.name)
            .chain(&*state.witnesses)
            .all(|it| present.contains(it))
        {
            return None;
        }
        let (_, since) = *self.next.insert(
            earlier
                .filter(|it| it.0 == common)
                .unwrap_or((common, liveness.now)),
        );
        (liveness.now >= since + UNANIMOUS_FOR).then_some(Change::Messages(common))
    }
}
