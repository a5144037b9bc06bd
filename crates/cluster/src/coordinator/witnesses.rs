//! Whom a coordinator must hear from before it builds on a log that may have been shortened.
//!
//! Only a node that saw the lost entries can tell, and after a full outage it may be the last to
//! start. So the log lists its witnesses, and the first claim after the outage waits for them. Gateways
//! in turn wait for that claim. A witness that finds a loss logs a halt before it testifies to anything.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::roster::{FORGOTTEN_AFTER, Roster};
use crate::Node;
use crate::control::{Change, ControlState};
use crate::message::Testimony;

fn testimonies(roster: &Roster) -> impl Iterator<Item = (&Arc<str>, Testimony)> {
    (roster.all()).filter_map(|(node, heard)| Some((&node.name, heard.report.testimony?)))
}

/// The new list of witnesses, if one has come or has long been gone.
pub fn change(state: &ControlState, roster: &Roster) -> Option<Change> {
    let unheard = (state.witnesses.iter()).filter(|_| roster.now < FORGOTTEN_AFTER);
    let heard = testimonies(roster).map(|(name, _)| name);
    let names: BTreeSet<_> = heard.chain(unheard).cloned().collect();
    (names != *state.witnesses).then_some(Change::Witnesses(names))
}

/// The listed witnesses that have yet to find the same decisions in the log as `own` has. There are
/// none if one node saw the last of those made, and has run ever since: it would have seen any more.
pub fn awaited(state: &ControlState, roster: &Roster, own: &Node) -> Vec<Arc<str>> {
    let mut awaited = BTreeSet::clone(&state.witnesses);
    awaited.remove(&own.name);
    for (name, testimony) in testimonies(roster).filter(|(_, t)| t.chain == state.chain) {
        if testimony.is_first_hand {
            return Vec::new();
        }
        awaited.remove(name);
    }
    awaited.into_iter().collect()
}
