//! The cluster's [`Status`], put together from the control state and the heartbeats.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{Blob, ControlState, Node, Role, Subject, is_kept};
use skewproof_log::Damage;
use skewproof_net::{CheckpointStatus, NodeReport, NodeStatus, Status, ViewWork, WorkerStatus};

use crate::Policy;
use crate::building::views::Views;
use crate::detecting::liveness::{Heard, Liveness};
use crate::nodes::drains::Drains;

const ALWAYS_LISTED_VIEWS: usize = 128;

pub fn status(state: &ControlState, liveness: &Liveness, views: &Views, policy: &Policy) -> Status {
    let mut status = Status {
        migrations: state
            .migrations
            .iter()
            .map(|(_, migration)| migration.clone())
            .collect(),
        plans: state
            .layout
            .views
            .values()
            .filter(|it| state.is_current(it.view.id))
            .filter_map(|view| views.status(view))
            .collect(),
        views: crate::remedies::lag::status(state, liveness, policy),
        checkpoints: checkpoints(state),
        damage: damage(liveness),
        ..Status::default()
    };
    let listed = BTreeSet::from_iter(liveness.all().map(|(node, _)| &*node.name));
    let gone = liveness.roll.gone(liveness.now);
    status.gone = gone.filter(|it| !listed.contains(&*it.node)).collect();
    for (node, heard) in present_runs(liveness) {
        let dead = liveness.is_dead(node);
        status.nodes.push(NodeStatus {
            node: node.name.to_string(),
            role: node.role.name().into(),
            address: node.address.to_string(),
            state: if dead {
                "silent"
            } else {
                condition(state, liveness, &views.drains, node, &heard.report)
            }
            .into(),
            seconds_since_restart: liveness.roll.seconds_since_restart(node, liveness.now),
            cpu_seconds: heard.usage.cpu_seconds,
            memory_bytes: heard.usage.memory_bytes,
            version: match node.role {
                Role::Worker => heard.report.applied,
                _ => heard.report.version,
            },
            checkpoint_repairs: heard.report.repairs,
            admission: heard.report.admission,
            subscribers_staleness: heard.report.subscribers_staleness.clone(),
            streams: match dead {
                true => BTreeMap::new(),
                false => heard.report.streams.clone(),
            },
        });
        // Of very many views, a worker has rows only for those that it has worked for.
        let listed = state
            .layout
            .views
            .keys()
            .take(ALWAYS_LISTED_VIEWS)
            .filter(|_| node.role == Role::Worker);
        let mut all = BTreeMap::from_iter(listed.map(|view| (*view, ViewWork::default())));
        all.extend(heard.report.views.iter().map(|work| (work.view, *work)));
        let all = all.into_iter().filter(|(view, _)| !dead && !is_kept(*view));
        status.workers.extend(all.filter_map(|(view, work)| {
            Some(WorkerStatus {
                worker: node.name.to_string(),
                view: state.layout.views.get(&view)?.view.name.clone(),
                records_received: work.records,
                bytes_received: work.bytes,
                busy_seconds: work.apply_seconds + work.build_seconds + work.read_seconds,
                stored_rows: work.stored_rows,
                state_bytes: work.state_bytes,
                frozen_bytes: work.frozen_bytes,
                prepared_steps: work.prepared_steps,
                cells: work.cells,
            })
        }));
    }
    status
}

/// The living nodes, and for each other name the one that was heard last.
fn present_runs(liveness: &Liveness) -> impl Iterator<Item = (&Node, &Heard)> {
    let mut all = Vec::from_iter(liveness.all().map(|(node, _)| node));
    all.sort_by_key(|node| (!liveness.is_dead(node), Reverse(liveness.silence(node))));
    let best = BTreeMap::from_iter(all.into_iter().map(|node| (&node.name, node)));
    (liveness.all()).filter(move |(node, _)| !liveness.is_dead(node) || best[&node.name] == *node)
}

fn checkpoints(state: &ControlState) -> Vec<CheckpointStatus> {
    let views = (state.layout.views.iter())
        .filter(|(id, _)| state.layout.needs_checkpoints(**id) && state.is_current(**id))
        .map(|(id, it)| (Subject::View(*id), Some(it.view.name.clone())));
    let describe = |(subject, view)| {
        let saved = &state.checkpoints;
        let newest = (saved.of(subject)).rfind(|it| !saved.is_misread(subject, it.version));
        let bytes = newest.map(|checkpoint| match subject {
            Subject::Partitions => {
                (checkpoint.partitions.iter().map(Blob::bytes)).fold(0, u64::saturating_add)
            }
            Subject::View(id) => checkpoint.views[&id].bytes,
        });
        CheckpointStatus {
            view,
            saved: newest.map(|checkpoint| (checkpoint.version, checkpoint.time_micros)),
            bytes: bytes.unwrap_or_default(),
            error: state.checkpoints.warning(subject).map(String::from),
        }
    };
    [(Subject::Partitions, None)]
        .into_iter()
        .chain(views)
        .map(describe)
        .collect()
}

fn damage(liveness: &Liveness) -> Vec<Damage> {
    let living = liveness.all().filter(|(node, _)| !liveness.is_dead(node));
    Damage::merge(living.flat_map(|(_, heard)| &heard.report.damage))
}

/// The word for the state of a node that is being heard.
pub fn condition(
    state: &ControlState,
    liveness: &Liveness,
    drains: &Drains,
    node: &Node,
    report: &NodeReport,
) -> &'static str {
    let leads = state
        .leader
        .as_ref()
        .is_some_and(|(leader, _)| leader == node);
    match node.role {
        _ if liveness.is_quarantined(node) || liveness.links.blame(node) => "cut off",
        _ if report.is_leaving => "draining",
        Role::Worker => match report.member.and_then(|id| state.layout.workers.get(&id)) {
            None if liveness.slow_workers.keeps_out(node) => "slow",
            None => "joining",
            Some(member) if !member.draining => "up",
            Some(_) if report.views.iter().any(|work| work.cells > 0) => "draining",
            Some(_) if drains.needs(node) => "draining",
            Some(_) => "drained",
        },
        _ if report.version == 0 => "joining",
        Role::Coordinator if !leads => "standby",
        _ => "up",
    }
}
