//! The cluster's [`Status`], put together from the control state and the heartbeats.

use std::collections::BTreeSet;

use super::roster::Roster;
use super::views::Views;
use crate::control::ControlState;
use crate::message::Report;
use crate::{Node, NodeStatus, Role, Status, WorkerStatus};

pub fn status(state: &ControlState, roster: &Roster, views: &Views) -> Status {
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
            .filter_map(|view| views.status(view))
            .collect(),
        ..Status::default()
    };
    let living = roster
        .all()
        .map(|(node, _)| node)
        .filter(|node| !roster.is_dead(node));
    let living: BTreeSet<_> = living.map(|node| &node.name).collect();
    for (node, heard) in roster.all() {
        let dead = roster.is_dead(node);
        if dead && living.contains(&node.name) {
            continue;
        }
        status.nodes.push(NodeStatus {
            node: node.name.to_string(),
            role: node.role.name().into(),
            address: node.address.to_string(),
            state: if dead {
                "silent"
            } else {
                condition(state, roster, node, &heard.report)
            }
            .into(),
            cpu_seconds: heard.usage.cpu_seconds,
            memory_bytes: heard.usage.memory_bytes,
            version: heard.report.version,
            admission: heard.report.admission,
        });
        status.workers.extend(
            heard
                .report
                .views
                .iter()
                .filter(|_| !dead)
                .filter_map(|work| {
                    Some(WorkerStatus {
                        worker: node.name.to_string(),
                        view: state.layout.views.get(&work.view)?.view.name.clone(),
                        records_received: work.records,
                        bytes_received: work.bytes,
                        busy_seconds: work.apply_seconds + work.read_seconds,
                        state_bytes: work.state_bytes,
                        cells: work.cells,
                    })
                }),
        );
    }
    status
}

fn condition(state: &ControlState, roster: &Roster, node: &Node, report: &Report) -> &'static str {
    let leads = state
        .leader
        .as_ref()
        .is_some_and(|(leader, _)| leader == node);
    match node.role {
        _ if roster.is_exiled(node) => "cut off",
        Role::Worker => match report.member.and_then(|id| state.layout.workers.get(&id)) {
            None => "joining",
            Some(member) if !member.draining => "up",
            Some(_) if report.views.iter().any(|work| work.cells > 0) => "draining",
            Some(_) => "drained",
        },
        _ if report.version == 0 => "joining",
        Role::Coordinator if !leads => "standby",
        _ => "up",
    }
}
