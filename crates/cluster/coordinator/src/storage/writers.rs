//! Keeps the janitor from deleting the blobs of a cluster that runs on another copy of this log, and
//! that has not said what it needs (see `reservations.rs`), for example because it runs an earlier build.
//!
//! Two such clusters have one id, so in a shared store they use one folder, and each one's blobs
//! are garbage to the other. A blob's id shows who wrote it, because a node counts its ids up from
//! its random incarnation. A blob is a *stranger's* if this coordinator has never heard its writer.
//! Usually that is a node from before a restart, and its blobs are deleted like any others. But such
//! a node wrote nothing for a version that was cut later. A stranger that has done so follows another
//! history, and until it has long stopped writing, all strangers' blobs are kept. That includes those
//! from before the log was copied, which the original still needs.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use skewproof_checkpoint::{BlobName, Listing};
use skewproof_control::{Node, Version, timing};
use skewproof_net::lock;
use tokio::time::Instant;

/// More ids than a process ever uses, and so few that two nodes' ranges hardly ever meet.
const IDS_OF_A_NODE: u64 = 1 << 40;

/// The incarnations of the nodes that this coordinator has ever heard. Clones share them.
#[derive(Clone, Default)]
pub struct Writers(Arc<Mutex<BTreeSet<u64>>>);

impl Writers {
    pub fn add(&self, node: &Node) {
        lock(&self.0).insert(node.incarnation);
    }

    pub fn all(&self) -> BTreeSet<u64> {
        lock(&self.0).clone()
    }
}

/// Which of these incarnations wrote the blob with this id, if any.
pub fn writer_among(incarnations: &BTreeSet<u64>, id: u64) -> Option<u64> {
    let range = id.saturating_sub(IDS_OF_A_NODE)..id;
    incarnations.range(range).next_back().copied()
}

pub struct Strangers {
    writers: Writers,
    kept_for: Duration,
    /// The newest version when the first pass began.
    first_head: Option<Version>,
    /// The versions and ids of their blobs for later versions, in the last listing.
    later_blobs: BTreeSet<(Version, u64)>,
    /// When a listing last had a new one of those, unless that is long ago.
    seen_at: Option<Instant>,
}

impl Strangers {
    pub fn new(writers: Writers, checkpoint_interval: Duration) -> Self {
        Self {
            writers,
            kept_for: timing::STRANGERS_BLOBS_KEPT_FOR + 2 * checkpoint_interval,
            first_head: None,
            later_blobs: BTreeSet::new(),
            seen_at: None,
        }
    }

    /// Notes that the janitor begins a pass, which may fail, while `head` is the newest version.
    pub fn begin_pass(&mut self, head: Version) {
        self.first_head.get_or_insert(head);
    }

    /// Looks for strangers' later blobs in a pass's listing, and returns which blobs to spare.
    pub fn spared(&mut self, listing: &Listing) -> impl Fn(BlobName) -> bool + use<> {
        let known = self.writers.all();
        let is_strange = move |(_, id): BlobName| writer_among(&known, id).is_none();
        let is_later = |blob: &BlobName| Some(blob.0) > self.first_head && is_strange(*blob);
        let blobs = BTreeSet::from_iter(listing.blobs().filter(is_later));
        if !blobs.is_subset(&self.later_blobs) && self.seen_at.replace(Instant::now()).is_none() {
            tracing::warn!(
                "unknown nodes have written to this cluster's checkpoint folder, and their objects \
                 are kept for now: a cluster on a copy of the log needs a store of its own"
            );
        }
        self.later_blobs = blobs;
        self.seen_at.take_if(|at| at.elapsed() >= self.kept_for);
        let is_wary = self.seen_at.is_some();
        move |blob| is_wary && is_strange(blob)
    }
}

#[cfg(test)]
mod tests {
    use skewproof_checkpoint::{MemoryObjects, Store};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn strangers_blobs_are_spared_while_one_of_them_writes_later_versions() {
        let (store, writers) = (
            Store::new(Arc::new(MemoryObjects::default())),
            Writers::default(),
        );
        lock(&writers.0).insert(0);
        let mut strangers = Strangers::new(writers, Duration::ZERO);
        let own = store.put(1, 1, "own").await.unwrap();
        let old = store.put(1, u64::MAX, "a stranger's").await.unwrap();
        strangers.begin_pass(1);
        assert!(!strangers.spared(&store.list().await.unwrap())(old.name()));
        strangers.begin_pass(9);
        for version in [2, 3] {
            store.put(version, u64::MAX, "later").await.unwrap();
            let is_spared = strangers.spared(&store.list().await.unwrap());
            assert!(!is_spared(own.name()) && is_spared(old.name()));
            tokio::time::sleep(timing::STRANGERS_BLOBS_KEPT_FOR).await;
        }
        assert!(!strangers.spared(&store.list().await.unwrap())(old.name()));
    }
}
