//! The control log: its entries, the state that they add up to, and how a node follows it.
//!
//! The state is a pure function of the log's prefix. Every coordinator, router and gateway computes
//! the same one, and so agrees on which decisions count without asking anybody.

mod audit;
mod builds;
mod entry;
mod follower;
mod latest;
mod layout;
mod patch;
mod retention;
mod soundness;
mod state;
mod steps;

pub use audit::Audit;
pub use entry::{Change, Cut, Decision, Entry, Hold, Mark, Order, Position, Round};
pub use follower::{Control, Follower};
pub use layout::{
    Build, CellId, Deployment, Grid, GridId, Layout, Member, Placement, Source, Start, ViewId,
    WorkerId,
};
pub use patch::{Patch, Patched};
pub use state::ControlState;
