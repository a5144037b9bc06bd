//! Lets clusters that run on copies of one log share a checkpoint folder.
//!
//! Nothing in a log tells it from its copy, but its [place](Log::place) does. So each leader keeps a
//! [`Claim`] in the folder, under its log's place, and spares what any other claim covers. A claim
//! never expires, since a cluster may be down for any time. An ordinary restart finds its own claim
//! and replaces it. A log that has been moved leaves one behind, with one set of checkpoints.
//!
//! # Why an old claim is enough
//!
//! What is garbage to a cluster stays so (see `janitor.rs`). So all that it will ever need is either
//! named in its claim, or is for a version from the claim's horizon on. Of the latter, it cannot need
//! what this cluster's own nodes have written, and those blobs are deleted as usual. The other
//! cluster's garbage is left for it to delete.
//!
//! # Two logs in one place
//!
//! A clone of a whole disk has its original's place, and so has a log that is restored into the same
//! Kafka topics. A leader then finds a claim under its own name that its history cannot explain. It
//! saves that claim under another name before it writes its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_checkpoint::{BlobName, Claim, Listing, Store, Unavailable};
use skewproof_control::Version;
use skewproof_log::Log;

use crate::writers::{Writers, writer_among};

pub struct Claims {
    log: Arc<dyn Log>,
    /// This coordinator's incarnation.
    author: u64,
    heard: Writers,
    /// The nodes that this cluster's earlier claims named, for as long as they have blobs.
    inherited: BTreeSet<u64>,
    /// The name under which this coordinator has written a claim, once it has.
    written: Option<String>,
    /// The other clusters' claims by name, as they were last read.
    others: BTreeMap<String, Claim>,
}

impl Claims {
    pub fn new(log: Arc<dyn Log>, author: u64, heard: Writers) -> Self {
        Self {
            log,
            author,
            heard,
            inherited: BTreeSet::new(),
            written: None,
            others: BTreeMap::new(),
        }
    }

    /// Says in the store what this cluster needs while `head` is its newest version. Then takes
    /// what other clusters need out of `listing`.
    pub async fn exchange(
        &mut self,
        store: &Store,
        listing: &mut Listing,
        needed: BTreeSet<BlobName>,
        (head, horizon): (Version, Version),
    ) -> Result<(), Unavailable> {
        let place = self.log.place().await;
        let name = Claim::name(place.map_err(|error| Unavailable(error.to_string()))?);
        let previous = self.own_claim(store, &name, head).await?;
        (self.inherited).extend(previous.iter().flat_map(|claim| &claim.writers));
        let blobs = listing.blobs();
        let writer = |(_, id): &BlobName| writer_among(&self.inherited, *id);
        self.inherited = blobs.iter().filter_map(writer).collect();
        let claim = Claim {
            author: self.author,
            head,
            needed,
            horizon,
            writers: &self.heard.all() | &self.inherited,
        };
        if previous.is_none_or(|it| it.needed != claim.needed || it.writers != claim.writers) {
            // A store that is full must still be cleared, and the previous claim still holds.
            match store.put_claim(&name, &claim).await {
                Ok(()) => self.written = Some(name.clone()),
                Err(error) => tracing::debug!("cannot renew {name}: {error}"),
            }
        }
        self.read_others(store, listing, &name).await;
        listing
            .take_out(|blob| (self.others.values()).any(|other| is_left_to(other, &claim, blob)));
        Ok(())
    }

    /// The claim under this cluster's name, unless it is damaged or turns out to be another's.
    async fn own_claim(
        &mut self,
        store: &Store,
        name: &str,
        head: Version,
    ) -> Result<Option<Claim>, Unavailable> {
        let read = match store.claim(name).await {
            Err(_) => store.claim(name).await,
            read => read,
        };
        let Ok(Some(claim)) = read else {
            return Ok(None);
        };
        let is_known = claim.author == self.author || self.heard.all().contains(&claim.author);
        let may_be_earlier = claim.head <= head && self.written.as_deref() != Some(name);
        if is_known || may_be_earlier {
            return Ok(Some(claim));
        }
        let aside = format!("{name}-{:016x}", claim.author);
        store.put_claim(&aside, &claim).await?;
        self.note(aside, claim);
        Ok(None)
    }

    /// A claim is forgotten only when a read finds it gone, since a listing may be out of date.
    async fn read_others(&mut self, store: &Store, listing: &Listing, own: &str) {
        self.others.remove(own);
        let names = listing.claims().chain(self.others.keys());
        for name in BTreeSet::from_iter(names.filter(|name| *name != own).cloned()) {
            match store.claim(&name).await {
                Ok(Some(claim)) => self.note(name, claim),
                Ok(None) if listing.claims().all(|it| *it != name) => {
                    self.others.remove(&name);
                }
                _ if self.others.contains_key(&name) => {}
                // Until it can be read, it may need anything.
                Ok(None) | Err(_) => {
                    let everything = Claim {
                        needed: listing.blobs(),
                        ..Claim::default()
                    };
                    self.note(name, everything);
                }
            }
        }
    }

    fn note(&mut self, name: String, claim: Claim) {
        if !self.others.contains_key(&name) {
            tracing::warn!(
                "another copy of this log has used this cluster's checkpoint folder, and its \
                 checkpoints are kept: delete the object {name} there once that copy is gone for good"
            );
        }
        self.others.insert(name, claim);
    }
}

/// Whether the cluster that made `own` must leave `blob` to the one that made `other`.
fn is_left_to(other: &Claim, own: &Claim, blob @ (version, id): BlobName) -> bool {
    let has_written = |claim: &Claim| writer_among(&claim.writers, id).is_some();
    other.needed.contains(&blob)
        || (!has_written(own) && (has_written(other) || version >= other.horizon))
}
