//! Reads and subscriptions over in-process cells, checked against a naive model.

mod costs;
mod model;
mod random;
mod readers;
#[path = "../support/mod.rs"]
mod support;
mod world;
