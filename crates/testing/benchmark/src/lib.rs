//! The load generator, the reference engine and the benchmark.
//!
//! All three reach a cluster as its users do: over HTTP, PostgreSQL's protocol and `cluster.json`.

pub mod bench;
pub mod demo;
mod endpoints;
mod files;
pub mod generate;
mod prefix;
mod produce;
pub mod reference;
mod schema;
mod table;

pub use endpoints::{Access, Connection, Endpoints, Node};
