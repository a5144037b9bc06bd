//! Leaves behind a router that holds up versions whose input its standbys have read.
//!
//! The rule compares a router with its peers, so it treats a paused, a cut-off and a slow one alike, and
//! finds nobody slow when the log or the whole host stalls. Moving partitions adds to the work of others,
//! so it does not help against overload. Four things keep it from being tried then: the standbys must be
//! keeping up with their own partitions, a router that is using most of a core is busy and not sick, few
//! are left behind at a time, and the patience grows if the blame moves (`probation.rs`) or hosts are busy (`jitter.rs`).

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{ControlState, Node, Version, timing};

use crate::detecting::liveness::Liveness;
use crate::detecting::probation::Probations;
use crate::nodes::routers::warm_through;

/// A router that uses this much of a core would be no faster elsewhere.
const BUSY_FRACTION: f64 = 0.7;
/// One router may be on probation, or one in this many.
const ROUTERS_FOR_EACH_LEFT: usize = 4;

#[derive(Default)]
pub struct SlowRouters {
    behind: BTreeMap<Node, Behind>,
    probations: Probations,
}

/// A version that a router has not routed, as things stood when its standbys were first seen to have it.
struct Behind {
    version: Version,
    since: Duration,
    cpu_seconds: f64,
}

impl SlowRouters {
    /// Whether `router` has lately been left behind. It then gets no partition that another could take.
    pub fn is_on_probation(&self, router: &Node) -> bool {
        self.probations.include(router)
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
        self.probations.review(now);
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
            let patience = (self.probations).patience(timing::ROUTER_LEFT_BEHIND_AFTER);
            if waited < timing::with_grace(patience.max(liveness.excusable_delay())) {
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
        let length = self.probations.begin(router, timing::FIRST_PROBATION);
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
