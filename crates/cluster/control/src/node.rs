//! The identities of nodes and clusters.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Where a node is reached: `host:port`, or `host:port/thread` for a process's further workers.
pub type Address = Arc<str>;

/// Which of a process's workers a node is. It is 0 for the first, and for every other role.
pub type Thread = u16;

/// The incarnations of a process's workers are this far apart, since each counts its ids up from its own.
const INCARNATION_SPACING: u64 = 1 << 40;

/// The address of a node's process, and the node's thread there.
pub fn split_address(address: &str) -> (&str, Thread) {
    let split = address.rsplit_once('/');
    (split.and_then(|(process, thread)| Some((process, thread.parse().ok()?))))
        .unwrap_or((address, 0))
}

/// Tells apart clusters that use the same addresses. It is the checksum of the control log's first
/// entry, which holds a random number.
pub type ClusterId = u32;

/// One run of one process, or of one of its workers. A restarted process is a different node with the same name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Node {
    /// The operator's name for it, unique in the cluster.
    pub name: Arc<str>,
    /// Drawn at random when the process starts.
    pub incarnation: u64,
    /// What it does.
    pub role: Role,
    /// Where other nodes reach it.
    pub address: Address,
}

impl Node {
    /// The worker on `thread` of the process whose first node this is.
    #[must_use]
    pub fn on_thread(&self, thread: Thread) -> Self {
        let numbered = |first: &Arc<str>| match thread {
            0 => first.clone(),
            _ => format!("{first}/{thread}").into(),
        };
        Self {
            name: numbered(&self.name),
            incarnation: (self.incarnation).wrapping_add(u64::from(thread) * INCARNATION_SPACING),
            role: self.role,
            address: numbered(&self.address),
        }
    }

    /// Which of its process's workers it is.
    pub fn thread(&self) -> Thread {
        split_address(&self.address).1
    }

    /// The address and the incarnation of its process. Nodes for which these are equal fail together.
    pub fn process(&self) -> (&str, u64) {
        let (address, thread) = split_address(&self.address);
        let offset = u64::from(thread) * INCARNATION_SPACING;
        (address, self.incarnation.wrapping_sub(offset))
    }
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Decides versions and layouts, or stands by to take over from the coordinator that does.
    Coordinator,
    /// Takes records and serves reads.
    Gateway,
    /// Turns input partitions into frames.
    Router,
    /// Holds cells.
    Worker,
}

impl Role {
    /// The role as operators write it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Gateway => "gateway",
            Self::Router => "router",
            Self::Worker => "worker",
        }
    }
}
