//! Gathers what all the cells of a process save at one version into a few packs.
//!
//! Each cell has a [`PackWriter`], and those of one version and [`Lifetime`] are a *group*. They append to
//! one open pack, which is sealed when it is full, or when they have all finished. A writer that is stuck
//! holds the others up only until a deadline. Any writer that waits for an upload drives it, so one
//! that is cancelled takes nothing from the others.
//!
//! Two damaged objects must never cost more than one *owner*, which in Skewproof is a view. So a pack that
//! has extents of several gets a second parity shard, in place of a data shard unless it is large.
//!
//! An address is given out only after its pack has been written and read back, as for any blob.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::copying::BlobObjects;
use crate::format::Shards;
use crate::{Blob, Extent, Part, Store, Unavailable, format, lock};

/// A full pack is this many times the largest shard of any other blob, which makes it 64 MiB.
const SHARD_SIZES_IN_A_PACK: u64 = 128;
/// Each object is a request, so a pack has at most this many, unless it is large.
const OBJECTS: u64 = 5;
/// Parity costs less beside more data shards. So a pack has one for each such part of a full pack, up to a stripe's.
const LARGE_SHARD_DIVISOR: u64 = 16;
const MOST_DATA_SHARDS: u64 = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Extents are packed with those that will become garbage at about the same time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lifetime {
    /// They have just changed, and will probably change again.
    Short,
    /// They have stopped changing.
    Long,
    /// They are segments, which never change. Pages beside them would have them written again.
    Frozen,
}

/// The groups that have writers, in a store and all its clones.
#[derive(Default)]
pub(super) struct Groups(Mutex<BTreeMap<(u64, Lifetime), Weak<Group>>>);

type Upload = Shared<BoxFuture<'static, Result<(), Unavailable>>>;

/// A pack's address and its upload, from when it is sealed.
type Sealed = Arc<OnceLock<(Blob, Upload)>>;

struct Group {
    store: Store,
    version: u64,
    /// The last pack is sealed at the first of these if every writer has finished, and else by the second.
    due: (Instant, Instant),
    open: Mutex<OpenPack>,
    changed: Notify,
}

#[derive(Default)]
struct OpenPack {
    /// How many writers may still add extents.
    writers: usize,
    id: u64,
    /// The owner of its first extent, and whether any has another.
    owner: u64,
    is_shared: bool,
    extents: Vec<Bytes>,
    length: u64,
    checksum: crc32fast::Hasher,
    sealed: Sealed,
    previous: Sealed,
}

/// An extent whose pack may not have been saved yet.
#[derive(Clone)]
pub struct PendingExtent(Sealed, Part);

impl PendingExtent {
    /// Its pack, unless that is still open, and its place there.
    pub fn place(&self) -> (Option<Blob>, Part) {
        (self.0.get().map(|(blob, _)| *blob), self.1)
    }

    /// Its address, if its writer has finished.
    pub fn saved(&self) -> Option<Extent> {
        let (blob, part) = (self.0.get()?.0, Some(self.1));
        Some(Extent { blob, part })
    }
}

/// One cell's part in a group.
pub struct PackWriter {
    group: Arc<Group>,
    owner: u64,
    new_id: Box<dyn Fn() -> u64 + Send + Sync>,
    packs: Vec<Sealed>,
}

impl Store {
    /// Joins the writers of the checkpoint at `version`, who should finish within `spread`. Each call of
    /// `new_id` must give an id that no other blob has.
    pub fn pack_writer(
        &self,
        (version, lifetime): (u64, Lifetime),
        (owner, spread): (u64, Duration),
        new_id: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> PackWriter {
        let mut groups = lock(&self.groups.0);
        groups.retain(|_, group| group.strong_count() > 0);
        let known = groups.entry((version, lifetime)).or_default();
        let group = known.upgrade().unwrap_or_else(|| {
            // Processes take from a quarter of the time to all of it, so that they upload in turn.
            let share = 64 + crc32fast::hash(&new_id().to_le_bytes()) % 192;
            let now = Instant::now();
            Arc::new(Group {
                store: self.clone(),
                version,
                due: (now + spread * share / 256, now + 2 * spread),
                open: Mutex::default(),
                changed: Notify::new(),
            })
        });
        *known = Arc::downgrade(&group);
        lock(&group.open).writers += 1;
        PackWriter {
            group,
            owner,
            new_id: Box::new(new_id),
            packs: Vec::new(),
        }
    }
}

impl PackWriter {
    /// When the group's writers should have added all their extents.
    pub fn due(&self) -> Instant {
        self.group.due.0
    }

    /// Adds extents, side by side. It waits if the store is more than a pack behind.
    pub async fn add(&mut self, extents: Vec<Bytes>) -> Result<Vec<PendingExtent>, Unavailable> {
        let bytes: u64 = extents.iter().map(|extent| extent.len() as u64).sum();
        let (group, full) = (self.group.clone(), self.group.full_bytes());
        let (added, awaited) = {
            let mut open = lock(&group.open);
            let must_wait = open.length + bytes > full / 2;
            if open.length + bytes > full {
                group.seal(&mut open);
            }
            let added = extents.into_iter().map(|it| self.append(&mut open, it));
            (added.collect(), must_wait.then(|| open.previous.clone()))
        };
        if let Some((_, upload)) = awaited.as_ref().and_then(|pack| pack.get()) {
            upload.clone().await?;
        }
        Ok(added)
    }

    /// Adds an extent that refers to others. While `index` runs, any of this writer's extents whose pack is
    /// still open is in the same pack as the new one.
    pub fn add_index(&mut self, index: impl FnOnce() -> Bytes) -> PendingExtent {
        let group = self.group.clone();
        let mut open = lock(&group.open);
        self.append(&mut open, index())
    }

    /// Waits until all its extents have been saved.
    pub async fn finish(mut self) -> Result<(), Unavailable> {
        let (group, packs) = (self.group.clone(), std::mem::take(&mut self.packs));
        drop(self);
        for pack in packs {
            group.until_sealed(&pack).await.await?;
        }
        Ok(())
    }

    fn append(&mut self, open: &mut OpenPack, extent: Bytes) -> PendingExtent {
        let (bytes, crc) = (extent.len() as u64, crc32fast::hash(&extent));
        let at = open.length;
        if open.extents.is_empty() {
            (open.id, open.owner) = ((self.new_id)(), self.owner);
        }
        open.is_shared |= open.owner != self.owner;
        (open.checksum).combine(&crc32fast::Hasher::new_with_initial_len(crc, bytes));
        open.length += bytes;
        open.extents.push(extent);
        if !(self.packs.last()).is_some_and(|last| Arc::ptr_eq(last, &open.sealed)) {
            self.packs.push(open.sealed.clone());
        }
        PendingExtent(open.sealed.clone(), Part { at, bytes, crc })
    }
}

impl Drop for PackWriter {
    fn drop(&mut self) {
        let mut open = lock(&self.group.open);
        open.writers -= 1;
        if open.writers == 0 {
            self.group.changed.notify_waiters();
        }
    }
}

impl Group {
    fn full_bytes(&self) -> u64 {
        SHARD_SIZES_IN_A_PACK * self.store.shard_bytes as u64
    }

    async fn until_sealed(&self, pack: &Sealed) -> Upload {
        loop {
            let changed = self.changed.notified();
            let due = {
                let mut open = lock(&self.open);
                let due = if open.writers == 0 {
                    self.due.0
                } else {
                    self.due.1
                };
                if pack.get().is_none() && Instant::now() >= due {
                    self.seal(&mut open);
                }
                due
            };
            if let Some((_, upload)) = pack.get() {
                return upload.clone();
            }
            let _ = timeout_at(due, changed).await;
        }
    }

    fn seal(&self, open: &mut OpenPack) {
        if open.extents.is_empty() {
            return;
        }
        let pack = std::mem::take(open);
        (open.writers, open.previous) = (pack.writers, pack.sealed.clone());
        let parity = 1 + u32::from(pack.is_shared);
        let few =
            (OBJECTS - u64::from(parity)).min(pack.length.div_ceil(self.store.shard_bytes as u64));
        let parts = |divisor| pack.length.div_ceil(self.full_bytes() / divisor);
        let many = parts(LARGE_SHARD_DIVISOR).min(MOST_DATA_SHARDS);
        // One extent can be larger than a full pack.
        let shards = few.max(many).max(parts(MOST_DATA_SHARDS));
        let blob = Blob {
            version: self.version,
            id: pack.id,
            length: pack.length,
            shards: Shards::new(shards.max(1), parity),
            checksum: pack.checksum.finalize(),
        };
        let store = self.store.clone();
        let saving = upload(store.clone(), blob, pack.extents);
        let saving = async move { store.in_background(saving).await };
        pack.sealed.get_or_init(|| (blob, saving.boxed().shared()));
        self.changed.notify_waiters();
    }
}

/// It tries only twice, since a failure must be reported.
async fn upload(store: Store, pack: Blob, extents: Vec<Bytes>) -> Result<(), Unavailable> {
    let objects = store
        .compute(move || format::objects(pack, extents))
        .await?;
    let (version, bytes) = (pack.version, pack.length);
    tracing::debug!(version, bytes, objects = objects.len(), "a pack");
    if (store.put_objects(BlobObjects(objects.clone())).await).is_ok() {
        return Ok(());
    }
    sleep(RETRY_PAUSE).await;
    store.put_objects(BlobObjects(objects)).await
}

#[cfg(test)]
mod tests;
