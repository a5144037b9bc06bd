//! Partial aggregates, and the step from a complete group to a row of its view.
//!
//! Merging is exact, commutative and associative. So the answer does not depend on how records
//! were batched, on the order they came in, or on the cells that a group is spread over.

mod exact_sum;
mod failure;
mod finish;
mod group;
mod leaders;
mod partial;
mod row;
mod running;
mod tally;

pub use exact_sum::ExactSum;
pub use failure::{Failure, FailureCount, GroupFailures};
pub use group::{Group, Multiset, add_value, remove_value};
pub use partial::{Count, Partial, State};
pub use row::GroupRow;
pub use running::RunningPartial;
