//! Saving a cell's pages to the checkpoint store, and restoring them into the cells of a build.

pub mod blobs;
pub mod manifest;
pub mod restorer;
pub mod saver;
mod segments;
