//! The load generator, the reference engine and the benchmark.
//!
//! All three reach a cluster as its users do: over HTTP, PostgreSQL's protocol and `cluster.json`.

pub mod bench;
pub mod demo;
mod endpoints;
pub mod generate;
pub mod reference;

pub use endpoints::{Endpoints, Node};
