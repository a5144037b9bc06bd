//! A node that talks to no other.

use std::sync::Arc;

use skewproof_control::{Node, Role};
use skewproof_net::{Endpoint, Machine, Note, Outbound};
use tokio::sync::{mpsc, watch};

pub fn endpoint() -> Endpoint {
    let node = Node {
        name: "router".into(),
        incarnation: 1,
        role: Role::Router,
        address: "router".into(),
    };
    let machine = Machine {
        outbound: Outbound::new(None),
        is_shared: false,
        own: (node.address.clone(), mpsc::channel(1).0),
        witnessed: None,
        notes: watch::channel(Note::default()).0,
    };
    Endpoint::new(node, &[], Arc::new(machine))
}
