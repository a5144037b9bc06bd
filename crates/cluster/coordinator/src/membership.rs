//! Which workers belong to the cluster, and which router reads each partition.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{Change, Layout, Node, Role};

use crate::liveness::Liveness;
use crate::suspects::Suspects;

/// Reasons not to move partitions now. A move gives up the running checkpoint, and holds versions up.
#[derive(Clone, Copy)]
pub struct Restraint {
    /// They stay with the routers that have some, while any of those is left.
    pub needs_calm: bool,
    /// Only those move that have no router.
    pub defers_balancing: bool,
}

/// The changes that bring `layout` in line with who is alive.
pub fn changes(
    layout: &Layout,
    liveness: &Liveness,
    partitions: usize,
    restraint: Restraint,
) -> Vec<Change> {
    let replaced = Suspects::new(layout, liveness).replaced(layout);
    let is_fit = |node| liveness.is_fit(node) && !liveness.has_lost_segments(node);
    let unfit = layout
        .workers
        .iter()
        .filter(|(id, member)| !is_fit(&member.node) || replaced.contains(id));
    let mut changes: Vec<Change> = unfit.map(|(id, _)| Change::Evict(*id)).collect();
    // Frames go to an address, so a newcomer waits until its predecessor there has been evicted.
    let mut taken: BTreeSet<_> = layout
        .workers
        .values()
        .map(|member| &member.node.address)
        .collect();
    // A member that cannot receive messages would hold back every version. So a worker is admitted
    // only after it has shown that it received a layout in which it is not a member.
    let listens = |node: &&Node| {
        let report = liveness.report(node);
        report.is_some_and(|r| r.member.is_none() && (r.epoch > 0 || layout.epoch == 0))
    };
    let newcomers = liveness
        .available(Role::Worker)
        .filter(|node| listens(node) && !liveness.has_lost_segments(node))
        .filter(|node| taken.insert(&node.address));
    changes.extend(newcomers.cloned().map(Change::Admit));
    let assignment = assign_routers(&layout.assignment, liveness, partitions, restraint);
    if assignment != layout.assignment {
        changes.push(Change::AssignRouters(assignment));
    }
    changes
}

/// Evens the partitions out over the routers, moving as few as it can.
fn assign_routers(
    current: &[Option<Node>],
    liveness: &Liveness,
    partitions: usize,
    restraint: Restraint,
) -> Vec<Option<Node>> {
    // A router needs the store to find where a partition starts.
    let has_reader = (liveness.available(Role::Router)).any(|it| !liveness.lacks_store(it));
    let may_serve = |router: &&Node| !(has_reader && liveness.lacks_store(router));
    let mut assignment: Vec<Option<&Node>> = (0..partitions)
        .map(|index| {
            current
                .get(index)?
                .as_ref()
                .filter(|router| liveness.is_fit(router) && may_serve(router))
        })
        .collect();
    let mut counts: BTreeMap<&Node, usize> = liveness
        .available(Role::Router)
        .filter(may_serve)
        .map(|r| (r, 0))
        .collect();
    for router in assignment.iter().flatten() {
        counts.entry(router).and_modify(|count| *count += 1);
    }
    if restraint.needs_calm && counts.values().any(|count| *count > 0) {
        counts.retain(|_, count| *count > 0);
    }
    // Place the partitions that have no router first, since that may be enough to balance the
    // routers.
    let mut order: Vec<&mut Option<&Node>> = assignment.iter_mut().collect();
    order.retain(|assigned| assigned.is_none() || !restraint.defers_balancing);
    order.sort_by_key(|assigned| assigned.is_some());
    for assigned in order {
        let Some((&idlest, &least)) = counts.iter().min_by_key(|(_, count)| **count) else {
            break;
        };
        if assigned.is_none_or(|router| counts.get(router).is_some_and(|count| *count > least + 1))
        {
            if let Some(busier) = assigned.replace(idlest) {
                counts.entry(busier).and_modify(|count| *count -= 1);
            }
            counts.insert(idlest, least + 1);
        }
    }
    assignment
        .into_iter()
        .map(Option::<&Node>::cloned)
        .collect()
}
