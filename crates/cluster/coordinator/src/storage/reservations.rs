//! Lets clusters that run on copies of one log share a checkpoint folder.
//!
//! Each leader keeps a [`Reservation`] in the folder, under a name that no other leader uses, and
//! spares what any other reservation covers. `predecessors.rs` decides which of them it may release.
//!
//! # Why an old reservation is enough
//!
//! What is garbage to a cluster stays so (see `janitor.rs`). So all that it will ever need is
//! either named in its reservation, or is for a version from the reservation's horizon on. Of the
//! latter, it cannot need what this cluster's own nodes have written, and those blobs are deleted
//! as usual. The other cluster's garbage is left for it to delete.
//!
//! # Why none is overlooked
//!
//! A leader writes its reservation, then announces it, and only then deletes a predecessor's. So if a
//! listing has missed both, the announcement has changed since it began, and that pass deletes nothing.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_checkpoint::{BlobName, Listing, Reservation, Store, Unavailable};
use skewproof_control::{ControlState, Version, timing};
use tokio::time::Instant;

use crate::storage::inventory::Inventory;
use crate::storage::predecessors::{Standing, Successor};
use crate::storage::writers::{Writers, writer_among};

pub struct Reservations {
    /// Whether a clone of the log would get a store of its own.
    is_store_private: bool,
    heard: Writers,
    /// The nodes that released reservations named, for as long as they have blobs.
    inherited: BTreeSet<u64>,
    own: Reservation,
    /// When `own` was written, unless it has changed or vanished since.
    written_at: Option<Instant>,
    is_announced: bool,
    /// The reservations that it honours, by name, as they were last read.
    others: BTreeMap<String, Reservation>,
    /// The lines that it has logged.
    said: BTreeSet<String>,
}

impl Reservations {
    pub fn new(author: u64, heard: Writers, is_store_private: bool) -> Self {
        Self {
            is_store_private,
            heard,
            inherited: BTreeSet::new(),
            own: Reservation {
                author,
                ..Reservation::default()
            },
            written_at: None,
            is_announced: false,
            others: BTreeMap::new(),
            said: BTreeSet::new(),
        }
    }

    /// Says in the store what this cluster needs, and reads what others do. `place` is that of the log.
    /// Returns whether [`Self::spares`] can be relied on.
    pub async fn exchange(
        &mut self,
        (store, inventory): (&Store, &Inventory),
        (state, place): (&ControlState, u64),
        needed: BTreeSet<BlobName>,
        horizon: Version,
    ) -> Result<bool, Unavailable> {
        let (name, listing) = (
            Reservation::name(place, self.own.author),
            &inventory.listing,
        );
        let mut released = Vec::new();
        if inventory.is_fresh {
            if listing.reservations().all(|it| *it != name) {
                (self.written_at, self.is_announced) = (None, false);
            }
            let current = self.read_others(store, listing, &name).await;
            released = self.release(&current, state, place);
            let writer = |(_, id): BlobName| writer_among(&self.inherited, id);
            self.inherited = listing.blobs().filter_map(writer).collect();
        }
        let knows_all = inventory.has_every_reservation(store).await;
        let writers = &self.heard.all() | &self.inherited;
        if (&needed, &writers) != (&self.own.needed, &self.own.writers) {
            (self.own.needed, self.own.writers, self.written_at) = (needed, writers, None);
        }
        (self.own.head, self.own.horizon) = (state.head(), horizon);
        match self.publish(store, &name).await {
            Ok(()) if released.is_empty() => {}
            Ok(()) => store.delete_reservations(&released).await?,
            // A store that is full must still be cleared, and the previous reservation still holds.
            Err(error) => tracing::debug!("cannot renew {name}: {error}"),
        }
        Ok(knows_all)
    }

    /// Whether another reservation covers `blob`.
    pub fn spares(&self, blob @ (version, id): BlobName) -> bool {
        let has_written = |it: &Reservation| writer_among(&it.writers, id).is_some();
        self.others.values().any(|other| {
            other.needed.contains(&blob)
                || (!has_written(&self.own) && (has_written(other) || version >= other.horizon))
        })
    }

    async fn publish(&mut self, store: &Store, name: &str) -> Result<(), Unavailable> {
        if (self.written_at).is_none_or(|at| at.elapsed() >= timing::RESERVATION_RENEWED_EVERY) {
            store.put_reservation(name, &self.own).await?;
            self.written_at = Some(Instant::now());
        }
        if !self.is_announced {
            let head = self.own.head;
            store
                .announce(format!("{name} at version {head}\n"))
                .await?;
            self.is_announced = true;
        }
        Ok(())
    }

    /// Returns the names of those that it could read. A reservation is forgotten only when a read finds
    /// it gone too, since a listing may be out of date.
    async fn read_others(&mut self, store: &Store, listing: &Listing, own: &str) -> Vec<String> {
        let names = listing.reservations().chain(self.others.keys());
        let names = BTreeSet::from_iter(names.filter(|name| *name != own).cloned());
        let mut current = Vec::new();
        for name in names {
            match store.reservation(&name).await {
                Ok(Some(reservation)) => {
                    current.push(name.clone());
                    self.others.insert(name, reservation);
                }
                Ok(None) if listing.reservations().all(|it| *it != name) => {
                    self.others.remove(&name);
                }
                _ if self.others.contains_key(&name) => {}
                Ok(None) | Err(_) => {
                    tracing::warn!(
                        "all older checkpoints are kept until {name} can be read, or is deleted"
                    );
                    let everything = Reservation {
                        needed: listing.blobs().collect(),
                        ..Reservation::default()
                    };
                    self.others.insert(name, everything);
                }
            }
        }
        current
    }

    /// Stops honouring those of the named reservations that it may release, and returns their names.
    fn release(&mut self, names: &[String], state: &ControlState, place: u64) -> Vec<String> {
        let successor = Successor {
            state,
            place,
            heard: self.heard.all(),
            is_store_private: self.is_store_private,
        };
        let mut released = Vec::new();
        for name in names {
            let news = match successor.standing(name, &self.others[name]) {
                Standing::Released => {
                    let writers = self.others.remove(name).map(|it| it.writers);
                    self.inherited.extend(writers.into_iter().flatten());
                    released.push(name.clone());
                    continue;
                }
                Standing::Foreign => format!(
                    "another copy of this log has used this cluster's checkpoint folder, and its \
                     checkpoints are kept: delete the object {name} there once that copy is gone for good"
                ),
                Standing::EarlierRun => format!(
                    "checkpoints from before a restart are kept in case this cluster is a clone: if it \
                     is none, delete the object {name} in the checkpoint store to free their room"
                ),
            };
            if self.said.insert(news.clone()) {
                tracing::warn!("{news}");
            }
        }
        released
    }
}
