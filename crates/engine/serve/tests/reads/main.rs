//! Reads and subscriptions over in-process cells, checked against a naive model.

mod alerts;
mod costs;
mod crowds;
mod distinct;
mod falls;
mod frozen;
mod heavy;
mod idle_changes;
mod lanes;
mod lookups;
mod mirrors;
mod missed;
mod model;
mod overflows;
mod progress;
mod random;
mod readers;
#[path = "../support/mod.rs"]
mod support;
mod wide;
mod world;
