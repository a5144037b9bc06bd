//! Saving a cell's pages to the checkpoint store, and restoring them into the cells of a build.

mod attacher;
pub mod blobs;
pub mod manifest;
pub mod moved;
pub mod read_back;
mod reading;
pub mod restorer;
pub mod saver;
mod sorting;
