//! The embedded log: files that one process owns and serves over TCP. It is not replicated.
//!
//! From the disk up: [`format`] lays out the bytes, [`segment`] is one file, [`writer`] appends to
//! a partition's last file, [`ledger`] lists what is durable, and [`store`] is the directory.
//! [`server`] speaks [`wire`] to [`client`] and [`reader`]. A tool opens the files itself, with [`local`].

mod client;
mod format;
mod ledger;
mod local;
mod reader;
mod segment;
mod server;
mod store;
mod wire;
mod writer;

pub(crate) use client::Client;
pub use local::open_files;
pub use server::serve;
pub use store::partitions_in;
