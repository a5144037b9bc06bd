//! The nodes that have been restarted, or silent for so long that nothing else remembers them. Only operators need this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{ControlState, Node, timing};
use skewproof_net::GoneNode;

use crate::detecting::liveness::Liveness;

const ROLL_CALL_INTERVAL: Duration = Duration::from_secs(1);
const LISTED_FOR: Duration = Duration::from_secs(24 * 3600);

/// When a node of each name was last alive.
#[derive(Default)]
pub struct Roll {
    alive_at: BTreeMap<Arc<str>, Duration>,
    /// When each process was first heard, if another had had its name before.
    restarted_at: BTreeMap<Node, Option<Duration>>,
    next_call: Duration,
}

impl Roll {
    /// Notes who is alive. A worker that an operator drains is meant to go, and one that is only stopped is not.
    pub fn call(&mut self, state: &ControlState, liveness: &Liveness) {
        let now = liveness.now;
        if now >= self.next_call {
            self.next_call = now + ROLL_CALL_INTERVAL;
            let restarted_at = liveness.all().map(|(node, _)| {
                let known = self.restarted_at.get(node).copied();
                let is_successor = self.alive_at.contains_key(&node.name);
                (node.clone(), known.unwrap_or(is_successor.then_some(now)))
            });
            self.restarted_at = restarted_at.collect();
            let alive = liveness
                .all()
                .filter(|(node, it)| !liveness.is_dead(node) && !it.report.is_leaving);
            (self.alive_at).extend(alive.map(|(node, _)| (node.name.clone(), now)));
            self.alive_at.retain(|_, at| now < *at + LISTED_FOR);
        }
        let members = state.layout.workers.values();
        for member in members.filter(|it| it.draining && !liveness.is_leaving(&it.node)) {
            self.alive_at.remove(&member.node.name);
        }
    }

    /// How long ago `node` took the place of another of its name, if that was in the last day.
    pub fn seconds_since_restart(&self, node: &Node, now: Duration) -> Option<f64> {
        let since = now.saturating_sub((*self.restarted_at.get(node)?)?);
        (since < LISTED_FOR).then_some(since.as_secs_f64())
    }

    /// Those that have long been silent.
    pub fn gone(&self, now: Duration) -> impl Iterator<Item = GoneNode> {
        let gone =
            (self.alive_at.iter()).filter(move |(_, at)| now > **at + timing::FORGOTTEN_AFTER / 2);
        gone.map(move |(name, at)| GoneNode {
            node: name.to_string(),
            seconds: (now - *at).as_secs_f64(),
        })
    }
}
