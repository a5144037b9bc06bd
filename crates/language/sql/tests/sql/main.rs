//! The front end's tests, as one binary.

mod catalog;
mod compile;
mod depth;
mod hostile;
mod inner_options;
mod meanings;
mod ranges;
mod set_operations;
mod soundness;
mod support;
