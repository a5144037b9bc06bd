//! The nodes of a cluster and what they say to each other.
//!
//! The [`coordinator`] logs cuts and layouts. At each cut a [`router`] sends every [`worker`] one
//! frame. A gateway's [`Client`] asks workers for rows at a version. Three rules keep answers exact
//! whatever fails:
//!
//! 1. Nobody acts on a decision until it has been read back from the control log.
//! 2. A frame is a function of the log, so any router's copy of it will do, and a worker applies
//!    exactly one copy.
//! 3. A cell's id is never reused. It is born empty at a logged version, and answers only from the
//!    logged version by which all its history had arrived.
//!
//! Each role is one future that spawns nothing and reaches the world only through a [`Host`], a
//! [`Log`](skewproof_log::Log) and tokio's clock. A real process and the simulator run the same code.

mod checkpoint;
pub mod client;
mod control;
pub mod coordinator;
mod courier;
mod endpoint;
mod greatest;
mod host;
mod message;
mod node;
mod pace;
mod process;
mod reading;
pub mod router;
mod routing;
mod status;
mod wire;
pub mod worker;

pub use client::{Client, GridVitals, Snapshot, ViewVitals, Vitals};
pub use control::{Audit, Mark};
pub use coordinator::Policy;
pub use endpoint::Endpoint;
pub use host::{Host, Usage};
pub use message::hangup;
pub use node::{Node, Role};
pub use process::{NodeConfig, run_client, run_coordinator, run_router, run_worker};
pub use routing::join_graph;
pub use status::{Admission, Migration, NodeStatus, PlanStatus, Status, WorkerStatus};

/// The number of a cut. Versions start at 1; 0 stands for the empty prefix.
pub type Version = u64;
