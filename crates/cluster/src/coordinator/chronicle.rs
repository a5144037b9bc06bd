//! What the leader tells the operator: each change to who does what, and why, once it has counted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::roster::Roster;
use crate::Migration;
use crate::control::{ControlState, Layout};

/// A line for each thing that has happened between two states.
pub fn news(old: &ControlState, new: &ControlState, roster: &Roster) -> Vec<String> {
    let mut lines = Vec::new();
    if old.leader != new.leader {
        let former = old.leader.as_ref().map_or("nobody", |(node, _)| &node.name);
        lines.push(format!(
            "took the lead from {former} at version {}",
            new.head()
        ));
    }
    if old.strain != new.strain {
        lines.push(match &new.strain {
            Some(why) => format!("refusing input: {why}"),
            None => "taking input again".into(),
        });
    }
    if old.layout.epoch != new.layout.epoch {
        workers(&old.layout, &new.layout, roster, &mut lines);
        routers(&old.layout, &new.layout, roster, &mut lines);
        migrations(old, new, &mut lines);
        for (id, deployment) in &new.layout.views {
            let was_lost = old
                .layout
                .views
                .get(id)
                .is_some_and(|old| old.lost.is_some());
            if let Some(why) = deployment.lost.as_ref().filter(|_| !was_lost) {
                lines.push(format!("{}: lost for good: {why}", deployment.view.name));
            }
        }
    }
    lines
}

fn workers(old: &Layout, new: &Layout, roster: &Roster, lines: &mut Vec<String>) {
    let evicted = (old.workers.iter()).filter(|(id, _)| !new.workers.contains_key(id));
    for (_, member) in evicted {
        let node = &member.node;
        lines.push(format!("evicted {}: {}", node.name, roster.grievance(node)));
    }
    let mut admitted = (new.workers.iter()).filter(|(id, _)| !old.workers.contains_key(id));
    if let Some((_, first)) = admitted.next() {
        let others = match admitted.count() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        let (name, all) = (&first.node.name, new.workers.len());
        lines.push(format!(
            "admitted {name}{others}, which makes {all} workers"
        ));
    }
}

fn routers(old: &Layout, new: &Layout, roster: &Roster, lines: &mut Vec<String>) {
    if old.lanes == new.lanes {
        return;
    }
    let former: BTreeSet<_> = old.lanes.iter().flatten().collect();
    for router in former.into_iter().filter(|router| !roster.is_fit(router)) {
        lines.push(format!(
            "evicted {}: {}",
            router.name,
            roster.grievance(router)
        ));
    }
    let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
    for lane in &new.lanes {
        let name = lane.as_ref().map_or("nobody", |router| &router.name);
        *counts.entry(name).or_default() += 1;
    }
    lines.push(format!("input partitions by router: {counts:?}"));
}

/// Recoveries are migrations too. The reason of one that was given up says why.
fn migrations(old: &ControlState, new: &ControlState, lines: &mut Vec<String>) {
    if Arc::ptr_eq(&old.migrations, &new.migrations) {
        return;
    }
    let ends: BTreeMap<_, _> = (old.migrations.iter())
        .map(|(view, migration)| ((*view, migration.started_at), migration.finished_at))
        .collect();
    for (id, migration) in new.migrations.iter() {
        let Migration {
            view,
            reason,
            bytes,
            started_at,
            finished_at,
            ..
        } = migration;
        let known = ends.get(&(*id, *started_at));
        match finished_at {
            None if known.is_none() => lines.push(format!("{view}: migration started: {reason}")),
            Some(end) if known.is_none_or(Option::is_none) => {
                let took = end.saturating_sub(*started_at) / 1000;
                lines.push(format!(
                    "{view}: migration ended after {took} ms and {bytes} bytes: {reason}"
                ));
            }
            _ => {}
        }
    }
}
