//! Decides which worker sees which record.
//!
//! A [`Plan`] is a grid with one axis for each chosen join variable, and normally one cell for each
//! worker. This is HyperCube partitioning. A joining combination of records is a point in the grid.
//! A record fixes the coordinates of the variables that it has, and is copied along the other axes.
//! A hot value would overload its coordinate, so the plan gives it a *hot-key split*, which places
//! its records along that axis by hashing other variables instead.
//!
//! - [`Routes`] applies a plan to records, and [`Transfer`] moves stored rows between two plans.
//! - [`Traffic`] is a router's sample of what it routes, and [`StoredCell`] a worker's of what it stores.
//! - [`Planner`] tries plans on those samples, and proposes one when the gain repays the move.
//!
//! Values are known only by their 64-bit fingerprints. Nothing here does I/O or reads a clock. A
//! misleading sample can cost speed but never an answer, because every plan is correct. The `plan`
//! module gives the argument, and `docs/changing/glossary.md` defines the words.

mod arbitrary;
mod graph;
mod hash;
mod owners;
mod partitioning;
mod plan;
mod planner;
mod replanning;
mod routes;
mod shares;
mod spans;
mod stored;
mod tail;
mod traffic;
mod transfer;

pub use arbitrary::Shuffle;
pub use graph::JoinGraph;
pub use partitioning::Partitioning;
pub use plan::{CellIndex, Plan};
pub use planner::{CellLoad, HeavyHitter, Planner, Proposal, Situation};
pub use replanning::{ByTraffic, Replanning};
pub use routes::Routes;
pub use spans::Spans;
pub use stored::{StoredCell, StoredRows};
pub use traffic::Traffic;
pub use transfer::Transfer;
