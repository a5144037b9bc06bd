//! Moves stored rows between cells, and between cells and checkpoints.
//!
//! Migration, recovery and backfill differ only in where the rows come from: an old cell
//! ([`export`]), a checkpoint ([`Restorer`]), or the log (the router's `history.rs`). Each source
//! routes its rows by the new plan and gives them to a [`StateSender`]. A [`Loader`] on the
//! receiving worker inserts each row exactly once. Inserts commute, so all the sources run in
//! parallel while live frames reach the same cells.
//!
//! The crate depends on `control` for builds, on `net` for messages, on `hypercube` and `join` for
//! routing and rows, and on `checkpoint` for the store. Routers and workers use it. Start with
//! `sender.rs` and `loader.rs`, which are the two ends of a transfer.

mod checkpoint;
mod export;
mod footprint;
mod loader;
mod pace;
mod room;
mod routing;
mod sender;
mod shelf;

pub use checkpoint::blobs::Blobs;
pub use checkpoint::manifest::Manifest;
pub use checkpoint::moved::Attached;
pub use checkpoint::read_back::ReadBack;
pub use checkpoint::restorer::Restorer;
pub use checkpoint::saver::{Base, CellSnapshot, Saver};
pub use export::{export, plan_transfer};
pub use footprint::{Footprints, Growth, Tally};
pub use loader::{Loader, Loading};
pub use pace::{Jobs, Pace, Workload};
pub use routing::{Routable, RoutedRows, owned_by};
pub use sender::{Destinations, StateSender};
pub use shelf::WorkerShelf;
