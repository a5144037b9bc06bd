//! The front end's tests, as one binary.

mod catalog;
mod compile;
mod depth;
mod genuine;
mod hostile;
mod inner_options;
mod ranges;
mod set_operations;
mod support;
