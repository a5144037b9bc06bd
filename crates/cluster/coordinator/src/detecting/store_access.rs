//! Finds the nodes that cannot read the checkpoint store although others can.
//!
//! A node reports a read that has been failing for [`timing::STORE_TIMEOUT`]. If the janitor found the
//! store sound in the midst of that time, the fault is the node's own, and it is *shut out*: other
//! nodes get its work, if there are any. A store that is slow fails no read, and one that is down for
//! everybody fails the janitor too, so neither costs a build its progress.
//! The leader may lack the store too. Routers then read its marker, and a node that cannot is shut out likewise.
//!
//! Such a node goes on reporting failures until it can read the store's marker, and stays out while it
//! does. That does not show that it can read the rest, so after a relapse it also stays out for a time
//! that doubles. The first time it does not, since the views may not fit on the other workers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use skewproof_control::{Layout, Node, WorkerId, timing};

/// A failure this close to the edge of an outage may have been the store's.
const MARGIN: Duration = Duration::from_millis(1500);
/// A pass that takes longer than this does not vouch for the store.
const SLOW_PASS: Duration = Duration::from_secs(15);
const MAX_DOUBLINGS: u32 = 4;

/// Times are on the clock of [`Liveness`](crate::detecting::liveness::Liveness).
#[derive(Default)]
pub struct StoreAccess {
    /// When the janitor's latest passes ended, since the last one that met trouble.
    sound_at: VecDeque<Duration>,
    /// When routers have lately read the marker.
    marker_read_at: VecDeque<Duration>,
    failing: BTreeMap<Node, Failing>,
}

#[derive(Default)]
struct Failing {
    /// The first error of a series, so that the log does not get an entry for each.
    error: String,
    shown_until: Duration,
    shut_out_until: Duration,
    times_shut_out: u32,
}

impl StoreAccess {
    pub fn note_pass(&mut self, began: Duration, now: Duration, is_sound: bool) {
        self.sound_at.push_back(now);
        let vouches = is_sound && now < began + SLOW_PASS;
        (self.sound_at).retain(|at| vouches && now < *at + timing::STORE_TIMEOUT);
    }

    pub fn note_marker_read(&mut self, now: Duration) {
        self.marker_read_at.push_back(now);
        (self.marker_read_at).retain(|at| now < *at + timing::STORE_TIMEOUT);
    }

    /// Notes that an overdue read has just failed on `node`.
    pub fn note_failure(&mut self, node: &Node, error: &str, lacks_marker: bool, now: Duration) {
        let failing = self.failing.entry(node.clone()).or_default();
        if now >= failing.shown_until.max(failing.shut_out_until) {
            failing.error = error.into();
        }
        failing.shown_until = now + timing::STORE_TIMEOUT;
        let is_amid =
            |at: &Duration| (MARGIN..timing::STORE_TIMEOUT - MARGIN).contains(&(now - *at));
        if now < failing.shut_out_until {
            failing.shut_out_until = failing.shut_out_until.max(failing.shown_until);
            return;
        }
        let by_routers = self.marker_read_at.iter().filter(|_| lacks_marker);
        if !self.sound_at.iter().chain(by_routers).any(is_amid) {
            return;
        }
        let relapses = failing.times_shut_out.checked_sub(1);
        let period = relapses.map_or(timing::STORE_TIMEOUT, |_| {
            timing::UNREADING_NODE_AVOIDED_FOR
        });
        failing.shut_out_until = now + period * (1 << relapses.unwrap_or(0).min(MAX_DOUBLINGS));
        failing.times_shut_out += 1;
        // A recovery may have to try many such nodes in turn, and must not come round to the first.
        for other in (self.failing.values_mut()).filter(|it| now < it.shut_out_until) {
            other.shut_out_until = other.shut_out_until.max(now + period);
        }
    }

    pub fn retain(&mut self, is_known: impl Fn(&Node) -> bool) {
        self.failing.retain(|node, _| is_known(node));
    }

    pub fn is_shut_out(&self, node: &Node, now: Duration) -> bool {
        (self.failing.get(node)).is_some_and(|it| now < it.shut_out_until)
    }

    pub fn shut_out_workers(&self, layout: &Layout, now: Duration) -> BTreeSet<WorkerId> {
        let members = layout.workers.iter();
        let shut_out = members.filter(|(_, member)| self.is_shut_out(&member.node, now));
        shut_out.map(|(id, _)| *id).collect()
    }

    /// What to tell the operator about the first of the living nodes that have such trouble.
    pub fn trouble(&self, now: Duration, is_alive: impl Fn(&Node) -> bool) -> Option<String> {
        let (node, Failing { error, .. }) = (self.failing.iter())
            .find(|(node, it)| now < it.shown_until.max(it.shut_out_until) && is_alive(node))?;
        Some(format!("{} cannot read the store: {error}", node.name))
    }
}

#[cfg(test)]
mod tests {
    use skewproof_control::Role;

    use super::*;

    fn router() -> Node {
        Node {
            name: "router".into(),
            incarnation: 1,
            role: Role::Router,
            address: "host:1".into(),
        }
    }

    #[test]
    fn a_node_stays_out_for_as_long_as_it_reports_failures() {
        let node = router();
        let (mut access, at) = (StoreAccess::default(), Duration::from_secs);
        access.note_pass(at(0), at(0), true);
        for second in 2..200 {
            access.note_failure(&node, "it does not answer", false, at(second));
            assert!(access.is_shut_out(&node, at(second + 1)), "{second}");
        }
        assert!(!access.is_shut_out(&node, at(205)));
    }

    #[test]
    fn a_node_returns_soon_after_its_first_failure_but_not_after_its_second() {
        let (node, mut access, at) = (router(), StoreAccess::default(), Duration::from_secs);
        let stays_out = [0, 100].map(|second| {
            access.note_pass(at(second), at(second), true);
            access.note_failure(&node, "it does not answer", false, at(second + 2));
            assert!(access.is_shut_out(&node, at(second + 3)));
            access.is_shut_out(&node, at(second + 10))
        });
        assert_eq!(stays_out, [false, true]);
    }
}
