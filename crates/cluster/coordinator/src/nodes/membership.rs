//! Which workers belong to the cluster.

use std::collections::BTreeSet;

use skewproof_control::{Change, Layout, Node, Role};

use crate::detecting::liveness::Liveness;
use crate::detecting::suspects::Suspects;
use crate::nodes::departures;

/// The changes that bring the members of `layout` in line with who is alive.
pub fn changes(layout: &Layout, liveness: &Liveness) -> Vec<Change> {
    let (suspects, slow) = (Suspects::new(layout, liveness), &liveness.slow_workers);
    let (replaced, are_needless) = (suspects.replaced(layout), suspects.are_needless(layout));
    let is_fit = |node| {
        liveness.is_fit(node)
            && !liveness.has_lost_segments(node)
            && !(are_needless && slow.is_sick(node))
    };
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
        .staying(Role::Worker)
        .filter(|node| listens(node) && !liveness.has_lost_segments(node) && !slow.keeps_out(node))
        .filter(|node| taken.insert(&node.address));
    changes.extend(newcomers.cloned().map(Change::Admit));
    changes.extend(departures::changes(layout, liveness));
    changes
}
