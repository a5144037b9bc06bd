//! Checkpoint data in object storage: a folder, an S3 bucket, or anything else that is [`Objects`].
//!
//! A [`Store`] saves any value as an immutable *blob* and returns its address, a [`Blob`]. Whoever
//! keeps that address (in Skewproof, the control log) decides what counts as saved, so the storage
//! needs no conditional writes and no locks.
//!
//! Many small values share one blob, a *pack*, in which each has the address of an [`Extent`].
//!
//! Once input has been trimmed, a checkpoint is its only copy. So the store promises:
//!
//! 1. A blob of any size can be saved. It is split into objects of a bounded size.
//! 2. An address is returned only after every object has been written durably and read back.
//! 3. A read returns what was saved or fails. It never returns anything else.
//! 4. One damaged, unreadable or missing object costs nothing. It is rebuilt from parity, and
//!    written again. In a pack that several owners share, two cost nothing.
//! 5. A blob is called [damaged](Error::Damaged) only on proof. A store that is down, that is
//!    out of date, or that is not the one that the cluster wrote to, is [unavailable](Error::Unavailable).
//!
//! This crate knows nothing of views, cells or the log.
//!
//! Start with `store.rs` for the operations, and `format.rs` for the stored bytes. The `transfer`
//! crate decides what to save, and the coordinator decides what to delete.

mod backend;
mod disk;
mod extent;
mod folder;
mod format;
mod listing;
mod marker;
mod objects;
mod parity;
mod reservation;
mod s3;
mod spread;
mod stamp;
mod store;
mod usage;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use backend::{Location, open};
pub use disk::{Disk, DiskCopy};
pub use extent::{Extent, Part};
pub use format::Blob;
pub use listing::Listing;
pub use objects::{MemoryObjects, Objects, Unavailable};
pub use reservation::{BlobName, Reservation};
pub use spread::Spread;
pub use store::packing::{Lifetime, PackWriter, PendingExtent};
pub use store::{Error, Store};
pub use usage::{Claim, PackUsage};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
