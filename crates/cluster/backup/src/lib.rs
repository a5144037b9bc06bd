//! Copies a running cluster at one version, and makes a new cluster from the copy.
//!
//! A backup is the control state at one entry of the log, every blob that this state needs, and the
//! input from the log's origin to the state's newest cut. That is exactly what a cluster would find
//! after losing power at that entry, so a restored cluster needs no code of its own to recover.
//!
//! Start with `contents.rs` for what is stored, and then read `take.rs` and `restore.rs`.

mod blobs;
mod contents;
mod handover;
mod input;
mod restore;
mod take;
mod turn;

use std::cell::Cell;
use std::fmt;

pub use contents::{Backup, Backups};
pub use restore::restore;
pub use take::take;
pub use turn::folder_for_locks;

/// How far a backup or a restore has got.
#[derive(Default)]
pub struct Progress {
    blob_bytes: Share,
    entries: Share,
}

#[derive(Default)]
struct Share {
    done: Cell<u64>,
    total: Cell<u64>,
}

impl Share {
    fn expect(&self, amount: u64) {
        self.total.update(|total| total + amount);
    }

    fn add(&self, amount: u64) {
        self.done.update(|done| done + amount);
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let megabytes = |bytes: &Cell<u64>| bytes.get() as f64 / 1e6;
        write!(
            out,
            "Copied {:.1} of {:.1} MB of checkpoints, and {} of {} entries of input.",
            megabytes(&self.blob_bytes.done),
            megabytes(&self.blob_bytes.total),
            self.entries.done.get(),
            self.entries.total.get()
        )
    }
}
