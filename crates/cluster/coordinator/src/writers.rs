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

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use skewproof_checkpoint::Listing;
use skewproof_control::{Node, Version, timing};
use tokio::time::Instant;

/// More ids than a process ever uses, and so few that two nodes' ranges hardly ever meet.
const IDS_OF_A_NODE: u64 = 1 << 40;

/// The incarnations of the nodes that this coordinator has ever heard. Clones share them.
#[derive(Clone, Default)]
pub struct Writers(Rc<RefCell<BTreeSet<u64>>>);

impl Writers {
    pub fn add(&self, node: &Node) {
        self.0.borrow_mut().insert(node.incarnation);
    }

    pub fn all(&self) -> BTreeSet<u64> {
        self.0.borrow().clone()
    }

    fn has_written(&self, id: u64) -> bool {
        writer_among(&self.0.borrow(), id).is_some()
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

    /// The part of a pass's listing whose garbage may be deleted.
    pub fn spare(&mut self, listing: Listing) -> Listing {
        let mut own = listing.clone();
        let mut blobs = own.take_out(|(_, id)| !self.writers.has_written(id));
        blobs.retain(|(version, _)| Some(*version) > self.first_head);
        if !blobs.is_subset(&self.later_blobs) && self.seen_at.replace(Instant::now()).is_none() {
            tracing::warn!(
                "unknown nodes have written to this cluster's checkpoint folder, and their objects \
                 are kept for now: a cluster on a copy of the log needs a store of its own"
            );
        }
        self.later_blobs = blobs;
        self.seen_at.take_if(|at| at.elapsed() >= self.kept_for);
        if self.seen_at.is_some() { own } else { listing }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use skewproof_checkpoint::{MemoryObjects, Store};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn strangers_blobs_are_spared_while_one_of_them_writes_later_versions() {
        let (store, writers) = (
            Store::new(Arc::new(MemoryObjects::default())),
            Writers::default(),
        );
        writers.0.borrow_mut().insert(0);
        let mut strangers = Strangers::new(writers, Duration::ZERO);
        let own = store.put(1, 1, "own").await.unwrap();
        let old = store.put(1, u64::MAX, "a stranger's").await.unwrap();
        strangers.begin_pass(1);
        assert!(strangers.spare(store.list().await.unwrap()).has(old));
        strangers.begin_pass(9);
        for version in [2, 3] {
            store.put(version, u64::MAX, "later").await.unwrap();
            let listing = strangers.spare(store.list().await.unwrap());
            assert!(listing.has(own) && !listing.has(old));
            tokio::time::sleep(timing::STRANGERS_BLOBS_KEPT_FOR).await;
        }
        assert!(strangers.spare(store.list().await.unwrap()).has(old));
    }
}
