//! Lets clusters that run on copies of one log share a checkpoint folder.
//!
//! Nothing in a log tells it from its copy, but its [place](Log::place) does. So each leader keeps
//! a [`Reservation`] in the folder, under its log's place, and spares what any other reservation
//! covers. A reservation never expires, since a cluster may be down for any time. An ordinary
//! restart finds its own reservation and replaces it. A log that has been moved leaves one behind,
//! with one set of checkpoints.
//!
//! # Why an old reservation is enough
//!
//! What is garbage to a cluster stays so (see `janitor.rs`). So all that it will ever need is
//! either named in its reservation, or is for a version from the reservation's horizon on. Of the
//! latter, it cannot need what this cluster's own nodes have written, and those blobs are deleted
//! as usual. The other cluster's garbage is left for it to delete.
//!
//! # Two logs in one place
//!
//! A clone of a whole disk has its original's place, and so has a log that is restored into the
//! same Kafka topics. A leader then finds a reservation under its own name that its history cannot
//! explain. It saves that reservation under another name before it writes its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_checkpoint::{BlobName, Listing, Reservation, Store, Unavailable};
use skewproof_control::Version;
use skewproof_log::Log;

use crate::writers::{Writers, writer_among};

pub struct Reservations {
    log: Arc<dyn Log>,
    /// This coordinator's incarnation.
    author: u64,
    heard: Writers,
    /// The nodes that this cluster's earlier reservations named, for as long as they have blobs.
    inherited: BTreeSet<u64>,
    /// The newest version when the first pass began.
    first_head: Option<Version>,
    /// The name under which this coordinator has written a reservation, once it has.
    written: Option<String>,
    /// The other clusters' reservations by name, as they were last read.
    others: BTreeMap<String, Reservation>,
}

impl Reservations {
    pub fn new(log: Arc<dyn Log>, author: u64, heard: Writers) -> Self {
        Self {
            log,
            author,
            heard,
            inherited: BTreeSet::new(),
            first_head: None,
            written: None,
            others: BTreeMap::new(),
        }
    }

    /// Notes that the janitor begins a pass, which may fail, while `head` is the newest version.
    pub fn begin_pass(&mut self, head: Version) {
        self.first_head.get_or_insert(head);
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
        let name = Reservation::name(place.map_err(|error| Unavailable(error.to_string()))?);
        let previous = self.own_reservation(store, &name).await?;
        (self.inherited).extend(previous.iter().flat_map(|reservation| &reservation.writers));
        let blobs = listing.blobs();
        let writer = |(_, id): &BlobName| writer_among(&self.inherited, *id);
        self.inherited = blobs.iter().filter_map(writer).collect();
        let reservation = Reservation {
            author: self.author,
            head,
            needed,
            horizon,
            writers: &self.heard.all() | &self.inherited,
        };
        if previous
            .is_none_or(|it| it.needed != reservation.needed || it.writers != reservation.writers)
        {
            // A store that is full must still be cleared, and the previous reservation still holds.
            match store.put_reservation(&name, &reservation).await {
                Ok(()) => self.written = Some(name.clone()),
                Err(error) => tracing::debug!("cannot renew {name}: {error}"),
            }
        }
        self.read_others(store, listing, &name).await;
        listing.take_out(|blob| {
            (self.others.values()).any(|other| is_left_to(other, &reservation, blob))
        });
        Ok(())
    }

    /// The reservation under this cluster's name, unless it is damaged or turns out to be another's.
    async fn own_reservation(
        &mut self,
        store: &Store,
        name: &str,
    ) -> Result<Option<Reservation>, Unavailable> {
        let read = match store.reservation(name).await {
            Err(_) => store.reservation(name).await,
            read => read,
        };
        let Ok(Some(reservation)) = read else {
            return Ok(None);
        };
        let is_known =
            reservation.author == self.author || self.heard.all().contains(&reservation.author);
        let may_be_earlier =
            Some(reservation.head) <= self.first_head && self.written.as_deref() != Some(name);
        if is_known || may_be_earlier {
            return Ok(Some(reservation));
        }
        let aside = format!("{name}-{:016x}", reservation.author);
        store.put_reservation(&aside, &reservation).await?;
        self.note(aside, reservation);
        Ok(None)
    }

    /// A reservation is forgotten only when a read finds it gone, since a listing may be out of date.
    async fn read_others(&mut self, store: &Store, listing: &Listing, own: &str) {
        self.others.remove(own);
        let names = listing.reservations().chain(self.others.keys());
        for name in BTreeSet::from_iter(names.filter(|name| *name != own).cloned()) {
            match store.reservation(&name).await {
                Ok(Some(reservation)) => self.note(name, reservation),
                Ok(None) if listing.reservations().all(|it| *it != name) => {
                    self.others.remove(&name);
                }
                _ if self.others.contains_key(&name) => {}
                // Until it can be read, it may need anything.
                Ok(None) | Err(_) => {
                    let everything = Reservation {
                        needed: listing.blobs(),
                        ..Reservation::default()
                    };
                    self.note(name, everything);
                }
            }
        }
    }

    fn note(&mut self, name: String, reservation: Reservation) {
        if !self.others.contains_key(&name) {
            tracing::warn!(
                "another copy of this log has used this cluster's checkpoint folder, and its \
                 checkpoints are kept: delete the object {name} there once that copy is gone for good"
            );
        }
        self.others.insert(name, reservation);
    }
}

/// Whether the cluster that made `own` must leave `blob` to the one that made `other`.
fn is_left_to(other: &Reservation, own: &Reservation, blob @ (version, id): BlobName) -> bool {
    let has_written = |reservation: &Reservation| writer_among(&reservation.writers, id).is_some();
    other.needed.contains(&blob)
        || (!has_written(own) && (has_written(other) || version >= other.horizon))
}
