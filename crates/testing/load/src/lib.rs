//! The load generator, and the demo's feed.
//!
//! They reach a cluster as its users do: over HTTP, PostgreSQL's protocol and `cluster.json`.

pub mod demo;
mod endpoints;
pub mod files;
pub mod generate;
pub mod prefix;
pub mod produce;
pub mod range;
pub mod schema;
pub mod streaming;
pub mod table;

pub use endpoints::{Access, Connection, Endpoints, Node};

/// The environment variable in which `skewproof` gives its own path to `skewproof-bench`.
pub const SERVER_VARIABLE: &str = "SKEWPROOF_SERVER";
