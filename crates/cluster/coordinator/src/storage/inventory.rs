//! What the janitor knows the checkpoint store to hold, so that it need not list it for every pass.
//!
//! It starts from a listing. New blobs are then looked up by name, and deleted ones are taken out. That
//! misses what failed attempts have left, and objects that vanish. So the store is listed again at a
//! pace that its size allows, and at once if there is a sign that somebody else has changed it.
//!
//! An inventory that is out of date deletes nothing that is needed, since garbage is judged from the
//! control state and from reservations, and a new reservation is such a sign.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use skewproof_checkpoint::{Blob, Listing, Store, Unavailable};
use skewproof_control::{Version, timing};
use tokio::time::Instant;

/// Listings are this far apart for each object, so they cost one request to a bucket in 10 s.
const PAUSE_FOR_AN_OBJECT: Duration = Duration::from_millis(10);
/// They are this much closer while checkpoints fail, since what those leave may be filling the store.
const HURRY: u32 = 100;
/// Looking up a blob costs about as much as listing this many.
const LISTED_FOR_A_LOOKUP: usize = 32;
const LOOKUPS_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct Inventory {
    pub listing: Listing,
    /// Whether the store has been listed in this pass.
    pub is_fresh: bool,
    /// The version in the store's marker, as the last pass left it.
    pub marked: Option<Version>,
    /// When the last listing began, unless the inventory is in doubt.
    listed_at: Option<Instant>,
    /// The announcement that was read before that.
    announcement: Option<Bytes>,
}

impl Inventory {
    /// Begins a pass, and lists the store if that is due.
    pub async fn refresh(&mut self, store: &Store, is_failing: bool) -> Result<(), Unavailable> {
        let objects = u32::try_from(self.listing.objects()).unwrap_or(u32::MAX);
        let pause = PAUSE_FOR_AN_OBJECT * objects / if is_failing { HURRY } else { 1 };
        let is_recent = |at: Instant| at.elapsed() < pause.max(timing::STORE_SWEEP_INTERVAL / 2);
        // A store that has been emptied, unmounted or set back has another marker, or none.
        let is_current = self.listed_at.is_some_and(is_recent)
            && (store.marked().await).is_ok_and(|it| it.is_some() && it == self.marked)
            && self.has_every_reservation(store).await;
        self.is_fresh = false;
        match is_current {
            true => Ok(()),
            false => self.list(store).await,
        }
    }

    /// Has the next pass list the store.
    pub fn doubt(&mut self) {
        self.listed_at = None;
    }

    /// Whether no reservation has been announced since the last listing began.
    pub async fn has_every_reservation(&self, store: &Store) -> bool {
        match store.announcement().await {
            Ok(announcement) => announcement == self.announcement,
            Err(_) => self.is_fresh && self.announcement.is_none(),
        }
    }

    /// Finds out whether the store holds those of `blobs` that it is not known to.
    pub async fn look_up(
        &mut self,
        store: &Store,
        mut blobs: Vec<Blob>,
    ) -> Result<(), Unavailable> {
        blobs.retain(|blob| !self.is_fresh && !self.listing.has(*blob));
        if blobs.len() > LOOKUPS_AT_ONCE.max(self.listing.blobs().len() / LISTED_FOR_A_LOOKUP) {
            return self.list(store).await;
        }
        for blobs in blobs.chunks(LOOKUPS_AT_ONCE) {
            // A listing tells one unreadable object from an outage.
            let Ok(answers) = try_join_all(blobs.iter().map(|blob| store.holds(*blob))).await
            else {
                return self.list(store).await;
            };
            for (blob, _) in blobs.iter().zip(answers).filter(|(_, is_held)| *is_held) {
                self.listing.add(*blob);
            }
        }
        Ok(())
    }

    async fn list(&mut self, store: &Store) -> Result<(), Unavailable> {
        self.doubt();
        let began = Instant::now();
        self.announcement = store.announcement().await.ok().flatten();
        self.listing = store.list().await?;
        (self.listed_at, self.is_fresh) = (Some(began), true);
        let (objects, took) = (self.listing.objects(), began.elapsed());
        tracing::debug!(objects, ?took, "listed the checkpoint store");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use skewproof_checkpoint::MemoryObjects;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_store_is_listed_only_at_its_pace_or_when_another_has_changed_it() {
        let objects = Arc::new(MemoryObjects::default());
        let (store, mut inventory) = (Store::new(objects.clone()), Inventory::default());
        for id in 0..50_000 {
            store.put(1, id, ()).await.unwrap();
        }
        store.mark(1).await.unwrap();
        inventory.marked = Some(1);
        let lists = async |inventory: &mut Inventory, after_seconds, is_failing| {
            sleep(Duration::from_secs(after_seconds)).await;
            inventory.refresh(&store, is_failing).await.unwrap();
            inventory.is_fresh
        };
        assert!(lists(&mut inventory, 0, false).await);
        assert!(!lists(&mut inventory, 900, false).await);

        let [new, torn] =
            [store.put(2, 1, ()).await, store.put(2, 2, ()).await].map(Result::unwrap);
        objects.contents().remove("default/2-0000000000000002.0.1");
        inventory.look_up(&store, vec![new, torn]).await.unwrap();
        assert!(inventory.listing.has(new) && !inventory.listing.has(torn) && !inventory.is_fresh);

        assert!(lists(&mut inventory, 101, false).await);
        assert!(lists(&mut inventory, 11, true).await);
        store.announce("a copy".into()).await.unwrap();
        assert!(lists(&mut inventory, 0, false).await);
        assert!(!lists(&mut inventory, 0, false).await);
        objects.contents().remove("default/cluster");
        assert!(lists(&mut inventory, 0, false).await);
    }
}
