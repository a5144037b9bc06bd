//! Decides which worker sees which record.
//!
//! A [`Plan`] is a grid with one axis per chosen variable and one cell per worker. A joining
//! combination is a point in it. A record fixes the coordinates of the variables that it has, and
//! is copied along the other axes. A hot value would overload its coordinate, so it *lends* the
//! axis to other variables: its records are placed along that axis by them instead.
//!
//! - [`Routes`] applies a plan to records, and [`Transfer`] moves stored rows between two plans.
//! - [`Traffic`] is a router's sample of what it routes.
//! - [`Planner`] tries plans on those samples, and proposes one when the gain repays the move.
//!
//! Values are known only by their 64-bit fingerprints. Nothing here does I/O or reads a clock. A
//! misleading sample can cost speed but never an answer, because every plan is correct.

mod arbitrary;
mod graph;
mod hash;
mod owners;
mod partitioning;
mod plan;
mod planner;
mod routes;
mod shares;
mod spans;
mod traffic;
mod transfer;

pub use graph::JoinGraph;
pub use partitioning::Partitioning;
pub use plan::{CellIndex, Plan};
pub use planner::{CellLoad, HeavyHitter, Planner, Proposal, Situation};
pub use routes::Routes;
pub use spans::Spans;
pub use traffic::Traffic;
pub use transfer::Transfer;
