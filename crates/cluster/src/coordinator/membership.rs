//! Which workers belong to the cluster, and which router reads each partition.

use std::collections::{BTreeMap, BTreeSet};

use super::roster::Roster;
use super::suspects::Suspects;
use crate::control::{Change, Layout};
use crate::{Node, Role};

/// The changes that bring `layout` in line with who is alive.
pub fn changes(layout: &Layout, roster: &Roster, partitions: usize) -> Vec<Change> {
    let replaced = Suspects::new(layout, roster).replaced(layout);
    let unfit = layout
        .workers
        .iter()
        .filter(|(id, member)| !roster.is_fit(&member.node) || replaced.contains(id));
    let mut changes: Vec<Change> = unfit.map(|(id, _)| Change::Evict(*id)).collect();
    // Frames go to an address, so a newcomer waits until its predecessor there has been evicted.
    let mut taken: BTreeSet<_> = layout
        .workers
        .values()
        .map(|member| &member.node.address)
        .collect();
    // A member that hears nothing holds every version back, so a newcomer must first show that it has
    // had a layout which leaves it out.
    let listens = |node: &&Node| {
        let report = roster.report(node);
        report.is_some_and(|r| r.member.is_none() && (r.epoch > 0 || layout.epoch == 0))
    };
    let newcomers = roster
        .available(Role::Worker)
        .filter(listens)
        .filter(|node| taken.insert(&node.address));
    changes.extend(newcomers.cloned().map(Change::Admit));
    let lanes = assign_lanes(&layout.lanes, roster, partitions);
    if lanes != layout.lanes {
        changes.push(Change::AssignLanes(lanes));
    }
    changes
}

/// Evens the partitions out over the routers, moving as few as it can.
fn assign_lanes(current: &[Option<Node>], roster: &Roster, partitions: usize) -> Vec<Option<Node>> {
    let mut lanes: Vec<Option<&Node>> = (0..partitions)
        .map(|index| {
            current
                .get(index)?
                .as_ref()
                .filter(|router| roster.is_fit(router))
        })
        .collect();
    let mut counts: BTreeMap<&Node, usize> =
        roster.available(Role::Router).map(|r| (r, 0)).collect();
    for router in lanes.iter().flatten() {
        counts.entry(router).and_modify(|count| *count += 1);
    }
    // Orphans first, as placing them may be all that is needed.
    let mut order: Vec<&mut Option<&Node>> = lanes.iter_mut().collect();
    order.sort_by_key(|lane| lane.is_some());
    for lane in order {
        let Some((&idlest, &least)) = counts.iter().min_by_key(|(_, count)| **count) else {
            break;
        };
        if lane.is_none_or(|router| counts.get(router).is_some_and(|count| *count > least + 1)) {
            if let Some(busier) = lane.replace(idlest) {
                counts.entry(busier).and_modify(|count| *count -= 1);
            }
            counts.insert(idlest, least + 1);
        }
    }
    lanes.into_iter().map(Option::<&Node>::cloned).collect()
}
