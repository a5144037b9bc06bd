//! What follows when a node of any role is found to be slower than its peers.
//!
//! Its work is taken from it, and it gets none for a *probation* that doubles each time. If the blame then
//! passes to another node, the first was probably not at fault, so the patience with all of them doubles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{Node, timing};

const MAX_DOUBLINGS: u32 = 5;

/// The probations of one role's processes.
#[derive(Default)]
pub struct Probations {
    /// By address, so that a restart ends a probation but does not wipe the record.
    all: BTreeMap<Arc<str>, Probation>,
    /// How often the patience has been doubled, and when and on whom the blame last fell.
    doublings: u32,
    last: Option<(Duration, Arc<str>)>,
    now: Duration,
}

struct Probation {
    incarnation: u64,
    until: Duration,
    length: Duration,
}

impl Probations {
    pub fn review(&mut self, now: Duration) {
        self.now = now;
        (self.all).retain(|_, it| now < it.until + timing::PROBATION_MEMORY);
        let is_forgotten = |(at, _): &mut (Duration, _)| now >= *at + timing::PROBATION_MEMORY;
        if self.last.take_if(is_forgotten).is_some() {
            self.doublings = 0;
        }
    }

    /// Whether the process of `node` is on probation.
    pub fn include(&self, node: &Node) -> bool {
        let (address, incarnation) = node.process();
        (self.all.get(address))
            .is_some_and(|it| it.incarnation == incarnation && self.now < it.until)
    }

    /// How long a node must have been slow, where that is `usual` while the blame has not moved.
    pub fn patience(&self, usual: Duration) -> Duration {
        usual * (1 << self.doublings)
    }

    /// Puts the process of `node` on probation for at least `first`, and says for how long.
    pub fn begin(&mut self, node: &Node, first: Duration) -> Duration {
        let (address, incarnation) = node.process();
        let before = self.all.get(address).map(|it| it.length);
        let length = (before.unwrap_or_default() * 2).clamp(first, timing::MAX_PROBATION);
        let probation = Probation {
            incarnation,
            until: self.now + length,
            length,
        };
        self.all.insert(address.into(), probation);
        let last = self.last.replace((self.now, address.into()));
        if last.is_some_and(|(_, blamed)| *blamed != *address) {
            self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
        }
        length
    }
}
