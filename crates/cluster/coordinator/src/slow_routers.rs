//! Leaves behind a router that holds up versions whose input its standbys have read.
//!
//! The rule compares a router with its peers, so it treats a paused, a cut-off and a slow one alike, and
//! finds nobody slow when the log or the whole host stalls. Moving partitions adds to the work of others,
//! so it does not help against overload. Four things keep it from being tried then: the standbys must be
//! keeping up with their own partitions, a router that is using most of a core is busy and not sick, few
//! are left behind at a time, and the patience doubles whenever the blame passes to another router.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{ControlState, Node, Version, timing};

use crate::liveness::Liveness;
use crate::routers::warm_through;

/// A router that uses this much of a core would be no faster elsewhere.
const BUSY_FRACTION: f64 = 0.7;
/// One router may be on probation, or one in this many.
const ROUTERS_FOR_EACH_LEFT: usize = 4;
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct SlowRouters {
    behind: BTreeMap<Node, Behind>,
    /// By name, so that a restart does not wipe the record.
    probations: BTreeMap<Arc<str>, Probation>,
    /// How often the patience has been doubled, and when and on whom the blame last fell.
    doublings: u32,
    last: Option<(Duration, Arc<str>)>,
    now: Duration,
}

/// A version that a router has not routed, as things stood when its standbys were first seen to have it.
struct Behind {
    version: Version,
    since: Duration,
    cpu_seconds: f64,
}

struct Probation {
    incarnation: u64,
    until: Duration,
    length: Duration,
}

impl SlowRouters {
    /// Whether `router` has lately been left behind. It then gets no partition that another could take.
    pub fn is_on_probation(&self, router: &Node) -> bool {
        (self.probations.get(&router.name))
            .is_some_and(|it| it.incarnation == router.incarnation && self.now < it.until)
    }

    /// Puts on probation the routers that have been behind some of their `peers` for too long.
    pub fn review(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
        peers: &[&Node],
        needs_calm: bool,
    ) {
        let now = liveness.now;
        self.now = now;
        (self.probations).retain(|_, it| now < it.until + timing::PROBATION_MEMORY);
        if (self
            .last
            .take_if(|(at, _)| now >= *at + timing::LAGGARD_MEMORY))
        .is_some()
        {
            self.doublings = 0;
        }
        let mut earlier = std::mem::take(&mut self.behind);
        for (router, covered) in self.covered(state, liveness, peers) {
            let Some(heard) = liveness
                .heard(router)
                .filter(|it| it.report.routed < covered)
            else {
                continue;
            };
            let cpu_seconds = heard.usage.cpu_seconds;
            let behind = (earlier.remove(router)).filter(|it| heard.report.routed < it.version);
            let behind = behind.unwrap_or(Behind {
                version: covered,
                since: now,
                cpu_seconds,
            });
            let waited = now - behind.since;
            let patience = timing::ROUTER_LEFT_BEHIND_AFTER * (1 << self.doublings);
            if waited < timing::with_grace(patience.max(liveness.starved_silence())) {
                self.behind.insert(router.clone(), behind);
            } else if cpu_seconds - behind.cpu_seconds < BUSY_FRACTION * waited.as_secs_f64()
                && !needs_calm
                && self.left_behind(liveness) < (peers.len() / ROUTERS_FOR_EACH_LEFT).max(1)
            {
                self.leave_behind(router, behind.version);
            }
        }
    }

    fn left_behind(&self, liveness: &Liveness) -> usize {
        let left = liveness.all().filter(|(it, _)| self.is_on_probation(it));
        left.filter(|(it, _)| !liveness.is_dead(it)).count()
    }

    fn leave_behind(&mut self, router: &Node, version: Version) {
        let before = self.probations.get(&router.name).map(|it| it.length);
        let length =
            (before.unwrap_or_default() * 2).clamp(timing::FIRST_PROBATION, timing::MAX_PROBATION);
        let probation = Probation {
            incarnation: router.incarnation,
            until: self.now + length,
            length,
        };
        self.probations.insert(router.name.clone(), probation);
        let last = self.last.replace((self.now, router.name.clone()));
        if last.is_some_and(|(_, name)| name != router.name) {
            self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
        }
        let name = &router.name;
        tracing::info!("left {name} behind for {length:?}: it is late with version {version}");
    }

    /// The routers that could be done without, each with the newest version that the standbys of all its
    /// partitions have read, and have routed of their own.
    fn covered<'a>(
        &self,
        state: &'a ControlState,
        liveness: &Liveness,
        peers: &[&Node],
    ) -> BTreeMap<&'a Node, Version> {
        let mut covered = BTreeMap::new();
        for (at, router) in state.layout.assignment.iter().enumerate() {
            let Some(router) = router.as_ref().filter(|it| !self.is_on_probation(it)) else {
                continue;
            };
            let standbys = (peers.iter()).filter(|it| **it != router && !self.is_on_probation(it));
            let reached = standbys.filter_map(|it| {
                Some(warm_through(state, liveness, it, at)?.min(liveness.report(it)?.routed))
            });
            let version = covered.entry(router).or_insert(Version::MAX);
            *version = reached.max().unwrap_or(0).min(*version);
        }
        covered
    }
}
