//! The reference engine and the benchmark, which make up the program `skewproof-bench`.
//!
//! Both reach a cluster as its users do: over HTTP, PostgreSQL's protocol and `cluster.json`.

pub mod bench;
pub mod reference;
