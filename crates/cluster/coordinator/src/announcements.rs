//! Produces the leader's log messages for the operator. They describe changes that have taken
//! effect, and the reasons for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_control::{ControlState, Deployment, Grid, Layout, Migration, Subject};

use crate::detecting::liveness::Liveness;
use crate::nodes::histories;

/// A line for each thing that has happened between two states.
pub fn news(old: &ControlState, new: &ControlState, liveness: &Liveness) -> Vec<String> {
    let mut lines = Vec::new();
    if old.leader != new.leader {
        let former = old.leader.as_ref().map_or("nobody", |(node, _)| &node.name);
        lines.push(format!(
            "took the lead from {former} at version {}",
            new.head()
        ));
    }
    if old.messages.max(skewproof_net::versions::OLDEST) < new.messages {
        lines.push(format!(
            "activated version {} of the messages",
            new.messages
        ));
    }
    if old.backpressure != new.backpressure {
        lines.push(match new.backpressure.values().next() {
            Some(why) => format!("refusing input: {why}"),
            None => "taking input again".into(),
        });
    }
    if !old.checkpoints.is_healthy() && new.checkpoints.is_healthy() {
        lines.push("checkpoints are healthy again".into());
    }
    if old.layout.epoch != new.layout.epoch || !Arc::ptr_eq(&old.lagging, &new.lagging) {
        views(old, new, &mut lines);
    }
    if old.layout.epoch != new.layout.epoch {
        workers(&old.layout, new, liveness, &mut lines);
        routers(&old.layout, &new.layout, liveness, &mut lines);
        laggards(&old.layout, &new.layout, &mut lines);
        migrations(old, new, &mut lines);
    }
    lines
}

/// A line for each thing that has gone wrong with checkpoints or clocks between two states.
pub fn warnings(old: &ControlState, new: &ControlState) -> Vec<String> {
    let (before, after) = (&old.checkpoints, &new.checkpoints);
    let failed = (after.failures.iter()).filter(|(it, _)| !before.failures.contains_key(it));
    let mut lines = Vec::from_iter(failed.map(|(subject, why)| {
        let view = match subject {
            Subject::View(view) => new.layout.views.get(view),
            Subject::Partitions => None,
        };
        let name = view.map_or("every view", |it| &it.view.name);
        format!("the checkpoint of {name} has failed: {why}")
    }));
    if let (None, Some(why)) = (&before.store_trouble, &after.store_trouble) {
        lines.push(format!("the checkpoint store is in trouble: {why}"));
    }
    clocks(old, new, &mut lines);
    lines
}

/// Reports what the version time has done, other than pass.
fn clocks(old: &ControlState, new: &ControlState, lines: &mut Vec<String>) {
    let seconds = |later: i64, earlier: i64| later.saturating_sub(earlier) / 1_000_000;
    let (before, after) = (old.next_time_micros(), new.next_time_micros());
    let is_waiting = |state: &ControlState| state.is_far_ahead_of(state.reading_micros());
    let newest_jump = |state: &ControlState| state.time.jumps.last().map(|jump| jump.at_micros);
    if after < before {
        lines.push(format!(
            "versions have gone back {} s with the clocks, so views with ranges are built again",
            seconds(before, after)
        ));
    } else if newest_jump(new) > newest_jump(old) {
        lines.push(format!(
            "versions have jumped {} s ahead with the clocks; that is undone if the clocks go back",
            seconds(after, before)
        ));
    } else if new.time.jumps.len() < old.time.jumps.len() {
        lines.push("a jump of the clocks is accepted, and no input is kept for it any more".into());
    } else if is_waiting(new) && !is_waiting(old) {
        lines.push(format!(
            "most clocks are {} s behind the versions, whose time stands still",
            seconds(after, new.reading_micros())
        ));
    }
}

/// Reports the views that have got into trouble, or out of it.
fn views(old: &ControlState, new: &ControlState, lines: &mut Vec<String>) {
    let mut ids = BTreeSet::from_iter(new.layout.views.changed_since(&old.layout.views));
    let is_suspended = |state: &ControlState, id| {
        state
            .layout
            .views
            .get(id)
            .is_some_and(|it| it.suspension().is_some())
    };
    if ids
        .iter()
        .any(|id| is_suspended(old, id) != is_suspended(new, id))
    {
        ids.extend(new.layout.dependents().map(|it| it.view.id));
    }
    ids.extend(old.lagging.keys().chain(new.lagging.keys()));
    for id in &ids {
        let Some((earlier, deployment)) = old.layout.views.get(id).zip(new.layout.views.get(id))
        else {
            continue;
        };
        let (name, (state, reason)) = (&deployment.view.name, new.view_state(deployment));
        match reason {
            _ if reason == old.view_state(earlier).1 => {}
            Some(why) if deployment.lifecycle.failure().is_some() => {
                lines.push(format!("{name}: lost for good: {why}"));
            }
            Some(why) => lines.push(format!("{name}: {}: {why}", state.name())),
            None => lines.push(format!("{name}: {} again", state.name())),
        }
    }
}

fn workers(old: &Layout, state: &ControlState, liveness: &Liveness, lines: &mut Vec<String>) {
    let new = &state.layout;
    let evicted = (old.workers.iter()).filter(|(id, _)| !new.workers.contains_key(id));
    for (_, member) in evicted {
        let node = &member.node;
        let why = match histories::is_ahead(node, state, liveness) {
            true => "it has versions that this log lacks, and must be restarted".into(),
            false => liveness.eviction_reason(node),
        };
        lines.push(format!("evicted {}: {why}", node.name));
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

fn routers(old: &Layout, new: &Layout, liveness: &Liveness, lines: &mut Vec<String>) {
    if old.assignment == new.assignment {
        return;
    }
    let former: BTreeSet<_> = old.assignment.iter().flatten().collect();
    for router in former.into_iter().filter(|router| !liveness.is_fit(router)) {
        lines.push(format!(
            "evicted {}: {}",
            router.name,
            liveness.eviction_reason(router)
        ));
    }
    let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
    for assigned in &new.assignment {
        let name = assigned.as_ref().map_or("nobody", |router| &router.name);
        *counts.entry(name).or_default() += 1;
    }
    lines.push(format!("input partitions by router: {counts:?}"));
}

/// Reports the members whose copies of a view's cells have been dropped.
fn laggards(old: &Layout, new: &Layout, lines: &mut Vec<String>) {
    let holders = |grid: &Grid| BTreeSet::from_iter(grid.copies().map(|(_, copy)| copy.worker));
    let changed = new.views.changed_since(&old.views);
    for (id, deployment) in changed
        .iter()
        .filter_map(|id| Some((id, new.views.get(id)?)))
    {
        let before = old.views.get(id).and_then(Deployment::serving);
        if let Some((before, after)) = before.zip(deployment.serving())
            && before.id == after.id
            && before.twins.len() > after.twins.len()
        {
            let (view, dropped) = (&deployment.view.name, &holders(before) - &holders(after));
            for member in dropped.iter().filter_map(|id| new.workers.get(id)) {
                let name = &member.node.name;
                lines.push(format!(
                    "{view}: dropped the copies on {name}: it is behind"
                ));
            }
        }
    }
}

/// Reports migrations that have started or ended, including recoveries. The reason of an aborted
/// one says why it was aborted.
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
