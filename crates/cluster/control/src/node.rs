//! The identities of nodes and clusters.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Where a node listens, as `host:port`.
pub type Address = Arc<str>;

/// Tells apart clusters that use the same addresses. It is the checksum of the control log's first
/// entry, which holds a random number.
pub type ClusterId = u32;

/// One run of one process. A restarted process is a different node with the same name.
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
