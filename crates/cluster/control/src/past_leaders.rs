//! The coordinators that have led this history of the log.
//!
//! A clone of the log shares those from before it was made, and has none of the later ones. That is how a
//! leader tells its predecessors' reservations in the checkpoint store from a clone's.

use serde::{Deserialize, Serialize};

use crate::state::push_bounded;
use crate::{ControlState, Version};

const KEPT: usize = 1024;

/// A leader, and the moment at which the next took over.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PastLeader {
    incarnation: u64,
    /// The newest version then.
    pub head: Version,
}

impl ControlState {
    /// The last time that the coordinator with this incarnation lost the lead.
    pub fn past_leader(&self, incarnation: u64) -> Option<PastLeader> {
        (self.past_leaders.iter().copied()).rfind(|leader| leader.incarnation == incarnation)
    }

    /// Call this before another claim takes effect.
    pub(crate) fn retire_leader(&mut self) {
        if let Some((node, _)) = &self.leader {
            let past = PastLeader {
                incarnation: node.incarnation,
                head: self.head(),
            };
            push_bounded(&mut self.past_leaders, past, KEPT);
        }
    }
}
