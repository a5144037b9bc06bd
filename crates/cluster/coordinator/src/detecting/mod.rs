//! What the heartbeats say about nodes: who is alive, slow, starved or cut off. Start with
//! `liveness.rs`.

pub(crate) mod cover;
pub(crate) mod full_disks;
pub(crate) mod gone;
pub(crate) mod jitter;
pub(crate) mod laggards;
pub(crate) mod links;
pub(crate) mod liveness;
pub(crate) mod node_map;
pub(crate) mod probation;
pub(crate) mod slow_routers;
pub(crate) mod slow_workers;
pub(crate) mod starvation;
pub(crate) mod store_access;
pub(crate) mod suspects;
