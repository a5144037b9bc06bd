//! What one cluster needs of a folder that it may share with a copy of itself. No I/O happens here.
//!
//! A reservation is one object, sealed as a shard is. Unlike a shard, it is replaced from time to time.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::{self, Shard};

pub(crate) const PREFIX: &str = "reservation-";
/// The object that changes whenever a reservation is made, so that nobody has to list the folder to find out.
pub(crate) const ANNOUNCEMENT: &str = "newest-reservation";

/// A blob's version and id, which are all that its objects' names tell of it.
pub type BlobName = (u64, u64);

/// A leader's statement of what its cluster needs. One that is out of date still covers every blob
/// that the cluster will ever need, by `needed` or by `horizon`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reservation {
    /// The incarnation of the coordinator that wrote it.
    pub author: u64,
    /// The newest version in its log.
    pub head: u64,
    /// The blobs that its checkpoints and archives refer to.
    pub needed: BTreeSet<BlobName>,
    /// It may come to need any blob that its nodes write for this version, or for a later one.
    pub horizon: u64,
    /// The incarnations of its nodes.
    pub writers: BTreeSet<u64>,
}

impl Reservation {
    /// How the names of the reservations for the log at `place` begin.
    pub fn prefix(place: u64) -> String {
        format!("{PREFIX}{place:016x}")
    }

    /// The name of one leader's reservation.
    pub fn name(place: u64, author: u64) -> String {
        format!("{}-{author:016x}", Self::prefix(place))
    }

    pub(crate) fn seal(&self, name: &str) -> Bytes {
        let bytes = postcard::to_extend(self, Vec::new()).expect("a Vec takes any write");
        format::seal(name, &bytes)
    }

    pub(crate) fn unseal(name: &str, object: &Bytes) -> Option<Self> {
        match format::unseal(name, object) {
            Shard::Intact(bytes) => postcard::from_bytes(&bytes).ok(),
            Shard::Damaged | Shard::OtherFormat(_) => None,
        }
    }
}
