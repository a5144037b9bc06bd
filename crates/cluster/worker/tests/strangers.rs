//! A worker among the nodes of a cluster that runs on a copy of its log, and so has the same id.

use std::sync::Arc;

use bytes::Bytes;
use skewproof_checkpoint::{MemoryObjects, Store};
use skewproof_control::{Hold, Layout, Member, Node, Role, Version, timing};
use skewproof_net::{Endpoint, Frame, Host, Note, Notice, Section, Usage};
use tokio::sync::mpsc;

const CLUSTER: u32 = 7;
const WORKER: u64 = 1;

struct Silent;

impl Host for Silent {
    fn send(&self, _to: &str, _message: Bytes) {}

    fn wall_micros(&self) -> i64 {
        0
    }

    fn usage(&self) -> Usage {
        Usage::default()
    }

    fn witnessed(&self) -> Option<Note> {
        None
    }

    fn witness(&self, _note: Note) {}
}

fn node(address: &str, role: Role) -> Node {
    Node {
        name: address.into(),
        incarnation: 1,
        role,
        address: address.into(),
    }
}

fn endpoint(address: &str, role: Role) -> Endpoint {
    let coordinators = ["coordinator".to_owned()];
    let endpoint = Endpoint::new(node(address, role), &coordinators, Arc::new(Silent));
    endpoint.join(CLUSTER);
    endpoint
}

fn layout(epoch: u64, router: &str) -> Notice {
    let member = Member {
        node: node("worker", Role::Worker),
        joined: 0,
        draining: false,
    };
    Notice::Layout(Arc::new(Layout {
        epoch,
        workers: [(WORKER, member)].into(),
        assignment: vec![Some(node(router, Role::Router))],
        ..Layout::default()
    }))
}

fn frame(epoch: u64, version: Version, sections: Vec<Section>) -> Notice {
    Notice::Frame(Frame {
        worker: WORKER,
        version,
        epoch,
        time_micros: 0,
        hold: Hold::default(),
        checkpoint_attempt: None,
        partitions: vec![(0, sections)],
        deferred: Vec::new(),
    })
}

/// Gives a new worker these notices, each from the named sender. Returns the epoch and the version
/// that it then reports, or why it has stopped. The clock moves only while the worker is idle.
async fn after(notices: Vec<(&str, Notice)>) -> anyhow::Result<(u64, Version)> {
    let (worker, (sender, inbox)) = (endpoint("worker", Role::Worker), mpsc::channel(1));
    let store = Store::new(Arc::new(MemoryObjects::default()));
    let send = async {
        for (from, notice) in notices {
            let message = endpoint(from, Role::Router).encode_notice(notice);
            sender.send(message).await?;
            tokio::time::sleep(timing::HEARTBEAT_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        outcome = skewproof_worker::run(worker.clone(), inbox, store, Default::default()) => outcome?,
        outcome = send => outcome?,
    }
    let report = worker.report();
    Ok((report.epoch, report.version))
}

#[tokio::test(start_paused = true)]
async fn a_layout_is_taken_only_from_a_coordinator_that_hears_the_worker() {
    let mut notices = vec![
        ("coordinator", layout(1, "router")),
        ("other spelling", Notice::Invitation(1)),
        ("other spelling", layout(2, "router")),
    ];
    notices.push(("the copy's coordinator", layout(3, "the copy's router")));
    assert_eq!(after(notices).await.unwrap(), (2, 0));
}

#[tokio::test(start_paused = true)]
async fn a_frame_is_taken_only_from_a_router_that_a_layout_names() {
    let notices = vec![
        ("coordinator", layout(1, "router")),
        ("router", frame(1, 1, Vec::new())),
        ("new router", frame(2, 2, Vec::new())),
        ("the copy's router", frame(2, 3, Vec::new())),
        ("coordinator", layout(2, "new router")),
        ("the copy's router", frame(2, 3, Vec::new())),
    ];
    assert_eq!(after(notices).await.unwrap(), (2, 2));
}

#[tokio::test(start_paused = true)]
async fn rows_for_an_unknown_cell_are_an_error_unless_it_may_have_been_removed() {
    let with_rows_routed_under = |epoch| {
        let section = Section {
            cell: 9,
            repartition: None,
            alias: 0,
            rows: Bytes::new(),
        };
        after(vec![
            ("coordinator", layout(2, "router")),
            ("router", frame(epoch, 1, vec![section])),
        ])
    };
    assert_eq!(with_rows_routed_under(1).await.unwrap(), (2, 1));
    let error = with_rows_routed_under(2).await.unwrap_err();
    assert!(error.to_string().contains("rows for cell 9"), "{error}");
}
