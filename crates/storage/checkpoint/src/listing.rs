//! What a store held at one moment, and which of it is garbage. No I/O happens here.

use std::collections::BTreeSet;

use crate::format::blob_of;
use crate::marker::MARKER;
use crate::{Blob, BlobName, reservation};

/// The names of one cluster's objects.
#[derive(Clone)]
pub struct Listing(pub(crate) BTreeSet<String>);

impl Listing {
    /// Whether the store has the cluster's [marker](crate::Store::mark).
    pub fn is_marked(&self) -> bool {
        self.0.contains(MARKER)
    }

    /// Whether every object of `blob` is there, parity included.
    pub fn has(&self, blob: Blob) -> bool {
        blob.stripes().flatten().all(|name| self.0.contains(&name))
    }

    /// The blobs of which some object is there.
    pub fn blobs(&self) -> BTreeSet<BlobName> {
        self.0.iter().filter_map(|name| blob_of(name)).collect()
    }

    /// The names of the [reservations](crate::Reservation).
    pub fn reservations(&self) -> impl Iterator<Item = &String> {
        (self.0.iter()).filter(|name| name.starts_with(reservation::PREFIX))
    }

    /// Leaves out the blobs that are `chosen`, so that they are no garbage, and returns them.
    pub fn take_out(&mut self, chosen: impl Fn(BlobName) -> bool) -> BTreeSet<BlobName> {
        let mut blobs = BTreeSet::new();
        self.0.retain(|name| {
            let blob = blob_of(name).filter(|blob| chosen(*blob));
            blobs.extend(blob);
            blob.is_none()
        });
        blobs
    }

    /// The objects of the blobs that were written for versions before `horizon` and are not `live`.
    /// An object that is not named like a shard is somebody else's, and is never garbage.
    pub(crate) fn garbage(&self, live: &BTreeSet<Blob>, horizon: u64) -> Vec<&str> {
        let live: BTreeSet<_> = live.iter().map(|blob| (blob.version, blob.id)).collect();
        let is_garbage =
            |name: &&str| blob_of(name).is_some_and(|it| it.0 < horizon && !live.contains(&it));
        self.0
            .iter()
            .map(String::as_str)
            .filter(is_garbage)
            .collect()
    }
}
