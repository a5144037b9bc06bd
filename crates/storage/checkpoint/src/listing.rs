//! What a store is known to hold. No I/O happens here.

use std::collections::{BTreeMap, BTreeSet};

use crate::format::{ShardPlace, shard_name, shard_of};
use crate::marker::MARKER;
use crate::{Blob, BlobName, reservation};

/// The names of one cluster's objects.
#[derive(Clone, Default)]
pub struct Listing {
    /// The shards of each blob that has any, in order.
    blobs: BTreeMap<BlobName, Vec<ShardPlace>>,
    /// The objects that are not named like shards. They are never garbage.
    others: BTreeSet<String>,
}

impl Listing {
    pub(crate) fn new<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        let mut listing = Self::default();
        for name in names {
            match shard_of(name) {
                Some((blob, place)) => listing.blobs.entry(blob).or_default().push(place),
                None => drop(listing.others.insert(name.into())),
            }
        }
        (listing.blobs.values_mut()).for_each(|shards| shards.sort_unstable());
        listing
    }

    /// How many objects it names.
    pub fn objects(&self) -> usize {
        self.blobs.values().map(Vec::len).sum::<usize>() + self.others.len()
    }

    /// Whether the store has the cluster's [marker](crate::Store::mark).
    pub fn is_marked(&self) -> bool {
        self.others.contains(MARKER)
    }

    /// Whether every object of `blob` is there, parity included.
    pub fn has(&self, blob: Blob) -> bool {
        let found = self.blobs.get(&blob.name()).map_or(&[][..], Vec::as_slice);
        blob.shards()
            .all(|place| found.binary_search(&place).is_ok())
    }

    /// Notes that every object of `blob` has been [found](crate::Store::holds).
    pub fn add(&mut self, blob: Blob) {
        self.blobs.insert(blob.name(), blob.shards().collect());
    }

    /// The blobs of which some object is there, oldest first.
    pub fn blobs(&self) -> impl ExactSizeIterator<Item = BlobName> {
        self.blobs.keys().copied()
    }

    /// The names of the [reservations](crate::Reservation).
    pub fn reservations(&self) -> impl Iterator<Item = &String> {
        (self.others.iter()).filter(|name| name.starts_with(reservation::PREFIX))
    }

    pub(crate) fn objects_of(&self, blob: BlobName) -> impl Iterator<Item = String> {
        let shards = self.blobs.get(&blob).into_iter().flatten();
        shards.map(move |place| shard_name(blob, *place))
    }

    pub(crate) fn remove(&mut self, blob: BlobName) {
        self.blobs.remove(&blob);
    }
}
