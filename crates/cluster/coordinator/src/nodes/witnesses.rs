//! Decides which nodes a coordinator must hear from before it adds decisions to a log that may have
//! been shortened.
//!
//! Only a node that saw the lost entries can tell that they are missing, and after a full outage
//! that node may be the last to start. So the log lists its *witnesses*, and the first claim after
//! an outage waits until each has confirmed the log. Gateways in turn serve nothing until they have
//! seen that claim. A witness that finds a loss logs a halt, and never confirms the short log. A
//! loss is therefore detected before anything is built on it, provided that a witness who saw the
//! lost entries returns with its disk within `Policy::witness_timeout`.
//!
//! The `follower` crate has the witnesses' side of this.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_control::{Change, ControlState, Node, timing};
use skewproof_net::WitnessReport;

use crate::detecting::liveness::Liveness;

fn witness_reports(liveness: &Liveness) -> impl Iterator<Item = (&Arc<str>, WitnessReport)> {
    (liveness.all()).filter_map(|(node, heard)| Some((&node.name, heard.report.witness_report?)))
}

/// The change that updates the list of witnesses, if one has appeared or has long been silent.
pub fn change(state: &ControlState, liveness: &Liveness) -> Option<Change> {
    let unheard = (state.witnesses.iter()).filter(|_| liveness.now < timing::FORGOTTEN_AFTER);
    let heard = witness_reports(liveness).map(|(name, _)| name);
    let names: BTreeSet<_> = heard.chain(unheard).cloned().collect();
    (names != *state.witnesses).then_some(Change::Witnesses(names))
}

/// The listed witnesses that have not yet confirmed the same decisions as this coordinator has
/// read.
///
/// The list is empty if some node was running when the last of those decisions was made, and has
/// run ever since. That node would have seen any later decision.
pub fn awaited(state: &ControlState, liveness: &Liveness, own: &Node) -> Vec<Arc<str>> {
    let mut awaited = BTreeSet::clone(&state.witnesses);
    awaited.remove(&own.name);
    for (name, witness_report) in witness_reports(liveness).filter(|(_, t)| t.chain == state.chain)
    {
        if witness_report.is_first_hand {
            return Vec::new();
        }
        awaited.remove(name);
    }
    awaited.into_iter().collect()
}
