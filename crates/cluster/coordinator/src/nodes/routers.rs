//! Decides which router sends each input partition's frames, and which stands by to take it over.
//!
//! A *standby* reads a partition and keeps its duplicate filter, but sends nothing. It is *warm* once it
//! has read all that has been cut. A warm standby takes over at once, where any other router must first
//! read the log from the last checkpoint while every version waits. So a partition leaves a working
//! router only for a warm standby, and a router that is to get one stands by for it first.
//!
//! Standbys are not logged. The leader tells routers what to read, their heartbeats say what they do
//! read, and a new leader carries on from there. Frames are a function of the log, so no answer depends
//! on any of this.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{ControlState, Node, Role, Version};

use crate::detecting::liveness::Liveness;
use crate::detecting::slow_routers::SlowRouters;

/// A standby that lacks the input of this many of the versions that it knows is not warm.
const READ_WITHIN: Version = 4;
/// Nor is one whose last heartbeat knew this many versions fewer than there are.
const LEVEL_WITHIN: Version = 24;

type Assignment<'a> = Vec<Option<&'a Node>>;
/// The partitions that each router should read, with its own.
pub type Reading = BTreeMap<Node, BTreeSet<u32>>;

#[derive(Default)]
pub struct Routers {
    pub slow: SlowRouters,
    pub reading: Reading,
}

impl Routers {
    /// The assignment that should be in force. A move gives up the running checkpoint, so while that
    /// `needs_calm`, partitions stay with the routers that have some, as long as any of those is left.
    pub fn review(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
        partitions: usize,
        needs_calm: bool,
    ) -> Vec<Option<Node>> {
        // A router needs the store to find where a partition starts.
        let has_reader = (liveness.available(Role::Router)).any(|it| !liveness.lacks_store(it));
        let may_serve =
            |it: &&Node| liveness.is_fit(it) && !(has_reader && liveness.lacks_store(it));
        let current = (0..partitions).map(|at| state.layout.assignment.get(at)?.as_ref());
        let current: Assignment = current.map(|it| it.filter(may_serve)).collect();
        let able = Vec::from_iter(liveness.available(Role::Router).filter(may_serve));
        let is_warm =
            |router: &Node, at: usize| warm_through(state, liveness, router, at).is_some();
        let staying = Vec::from_iter(able.iter().copied().filter(|it| !liveness.is_leaving(it)));
        (self.slow).review(state, liveness, &staying, needs_calm);
        let is_wanted = |it: &Node| !liveness.is_leaving(it) && !self.slow.is_on_probation(it);
        let wanted = Vec::from_iter(staying.iter().copied().filter(|it| is_wanted(it)));
        let takers = [&wanted, &staying, &able]
            .into_iter()
            .find(|it| !it.is_empty());
        let takers = takers.unwrap_or(&able);

        // The partitions that cannot wait: those without a router, and those of a slow one.
        let mut next = current.clone();
        for at in 0..partitions {
            if next[at].is_none_or(|it| self.slow.is_on_probation(it)) {
                let warm = takers.iter().copied().filter(|it| is_warm(it, at));
                let warm = warm.min_by_key(|it| count(&next, it));
                let cold = || idlest(&next, &takers_of(takers, &next, needs_calm));
                next[at] = warm.or(next[at]).or_else(cold);
            }
        }
        let must_go = |it: &Node| !is_wanted(it) && !takers.contains(&it) && !staying.is_empty();
        let goal = even_out(
            &next,
            &takers_of(takers, &next, needs_calm),
            must_go,
            is_warm,
        );
        let is_ready =
            |at: usize| goal[at] == next[at] || goal[at].is_some_and(|it| is_warm(it, at));
        // All move together, since each change of the assignment costs a checkpoint.
        if next == current && (0..partitions).all(is_ready) {
            next.clone_from(&goal);
        }
        let standbys = standbys(&next, &wanted, liveness, is_wanted);
        self.reading = BTreeMap::from_iter(able.iter().map(|it| ((*it).clone(), BTreeSet::new())));
        for routers in [&next, &goal, &standbys] {
            for (at, router) in (0..).zip(routers) {
                if let Some(reading) = router.and_then(|it| self.reading.get_mut(it)) {
                    reading.insert(at);
                }
            }
        }
        next.into_iter().map(Option::<&Node>::cloned).collect()
    }
}

/// The last version whose input `router` has read of a partition, if it is a warm standby for that.
pub fn warm_through(
    state: &ControlState,
    liveness: &Liveness,
    router: &Node,
    partition: usize,
) -> Option<Version> {
    let report = liveness.report(router)?;
    let read = (*report.standing_by.get(&(partition as u32))?)?;
    (read.saturating_add(READ_WITHIN) >= report.version
        && report.version.saturating_add(LEVEL_WITHIN) >= state.head())
    .then_some(read)
}

fn count(assignment: &Assignment, router: &Node) -> usize {
    assignment.iter().filter(|it| **it == Some(router)).count()
}

fn idlest<'a>(assignment: &Assignment, routers: &[&'a Node]) -> Option<&'a Node> {
    (routers.iter().copied()).min_by_key(|it| count(assignment, it))
}

/// Those of `routers` that may be given partitions.
fn takers_of<'a>(routers: &[&'a Node], assignment: &Assignment, needs_calm: bool) -> Vec<&'a Node> {
    let mut takers = routers.to_vec();
    if needs_calm && routers.iter().any(|it| assignment.contains(&Some(it))) {
        takers.retain(|it| assignment.contains(&Some(it)));
    }
    takers
}

/// Evens the partitions out over `takers`, moving as few as it can, and to warm standbys if it can.
fn even_out<'a>(
    current: &Assignment<'a>,
    takers: &[&'a Node],
    must_go: impl Fn(&Node) -> bool,
    is_warm: impl Fn(&Node, usize) -> bool,
) -> Assignment<'a> {
    let mut goal = current.clone();
    let mut counts = BTreeMap::from_iter(takers.iter().map(|it| (*it, count(current, it))));
    // Those that must go are placed first, since that may be enough to balance the routers.
    let mut order = Vec::from_iter(0..goal.len());
    order.sort_by_key(|at| !current[*at].is_some_and(&must_go));
    for at in order {
        let idlest = (counts.iter()).min_by_key(|(it, count)| (**count, !is_warm(it, at)));
        let (Some((&idlest, &least)), Some(router)) = (idlest, goal[at]) else {
            continue;
        };
        if must_go(router) || counts.get(router).is_some_and(|count| *count > least + 1) {
            goal[at] = Some(idlest);
            counts.entry(router).and_modify(|count| *count -= 1);
            counts.insert(idlest, least + 1);
        }
    }
    goal
}

/// Each partition's standby. One that already reads it stays. The others are chosen so that the
/// partitions of any one router would be spread evenly.
fn standbys<'a>(
    assignment: &Assignment<'a>,
    candidates: &[&'a Node],
    liveness: &'a Liveness,
    is_wanted: impl Fn(&Node) -> bool,
) -> Assignment<'a> {
    let mut standbys: Assignment = vec![None; assignment.len()];
    // A late heartbeat is no reason to start reading elsewhere.
    let routers = liveness.all().filter(|(it, _)| it.role == Role::Router);
    for (router, heard) in routers.filter(|(it, _)| liveness.is_fit(it) && is_wanted(it)) {
        for at in heard.report.standing_by.keys().map(|at| *at as usize) {
            if assignment.get(at).is_some_and(|it| *it != Some(router)) {
                standbys[at].get_or_insert(router);
            }
        }
    }
    for at in 0..assignment.len() {
        if standbys[at].is_none() {
            let load = |router: &&Node| {
                let pairs = assignment.iter().zip(&standbys);
                let alike = pairs.filter(|it| *it == (&assignment[at], &Some(*router)));
                (alike.count(), count(&standbys, router))
            };
            let others = candidates
                .iter()
                .copied()
                .filter(|it| assignment[at] != Some(it));
            standbys[at] = others.min_by_key(load);
        }
    }
    standbys
}
