//! Saves, reads, repairs and deletes blobs.
//!
//! Shards never change their meaning: a name stands for the same bytes for ever. So any number of
//! nodes may repair one object at once, and a write that lands late is harmless. At worst it brings
//! back garbage, which the next collection removes.
//!
//! A missing object proves nothing by itself, because a disk that is not mounted and a mistyped
//! bucket look the same as a loss. Each cluster therefore keeps a *marker* among its objects, and
//! only a store whose marker is as recent as a blob can show that the blob is damaged.

mod copying;
mod extents;
pub(crate) mod packing;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use serde::{Serialize, de::DeserializeOwned};
use tokio::runtime::Handle;

use crate::disk::{Disk, LocalDisk};
use crate::format::{self, Blob, FORMAT, Shard};
use crate::marker::{self, MARKER};
use crate::reservation::ANNOUNCEMENT;
use crate::{BlobName, Listing, Objects, PackUsage, Reservation, Unavailable, parity};

const DEFAULT_SHARD_BYTES: usize = 512 << 10;
/// A request for one object that takes longer than this has failed.
pub(crate) const OBJECT_TIMEOUT: Duration = Duration::from_secs(20);
/// A read is sent a second time once this share of its time has passed.
const REPEAT_AFTER_ONE_IN: u32 = 10;
/// A large object has one more second for each so many bytes.
const SLOWEST_BYTES_A_SECOND: u64 = 256 << 10;
/// The time for listing all of a cluster's objects, which a bucket does a thousand at a time.
const LIST_TIMEOUT: Duration = Duration::from_secs(3600);
/// The same for deleting [`BLOBS_A_DELETION`] blobs.
const DELETE_TIMEOUT: Duration = Duration::from_secs(300);
const BLOBS_A_DELETION: usize = 1000;
const WRITES_AT_ONCE: usize = 4;
/// A shard counts as lost only if it is missing or damaged in this many further reads.
const REREADS: usize = 8;

/// Why a blob could not be read.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Nothing is known to be lost, so try again.
    #[error("{0}")]
    Unavailable(#[from] Unavailable),
    /// More of it is lost than its parity can make up for.
    #[error("{0}")]
    Damaged(String),
}

/// A shard, or why it could not be had.
type Found = Result<Bytes, Gap>;

enum Gap {
    /// Its object is missing, or fails its checksum.
    Lost,
    /// The store gives an error for its object, as it does for a bad sector or during an outage.
    Unreadable(Unavailable),
}

/// One cluster's blobs. Clones share everything.
#[derive(Clone)]
pub struct Store {
    objects: Arc<dyn Objects>,
    folder: Arc<str>,
    /// What its marker calls the place where it is.
    place: Arc<OnceLock<String>>,
    shard_bytes: usize,
    /// Where encoding and decoding run, if not on the caller's thread.
    threads: Option<Handle>,
    repairs: Arc<AtomicU64>,
    objects_read: Arc<AtomicU64>,
    /// The newest version that its user knows of.
    head: u64,
    /// How long a request for one object may take.
    timeout: Duration,
    groups: Arc<packing::Groups>,
    pack_usage: Arc<PackUsage>,
    disk: Option<Arc<dyn Disk>>,
}

impl Store {
    /// A store that does all its work on its caller's thread, so it adds no randomness to a run.
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        Self {
            objects,
            folder: "default".into(),
            place: Arc::default(),
            shard_bytes: DEFAULT_SHARD_BYTES,
            threads: None,
            repairs: Arc::default(),
            objects_read: Arc::default(),
            head: u64::MAX,
            timeout: OBJECT_TIMEOUT,
            groups: Arc::default(),
            pack_usage: Arc::default(),
            disk: None,
        }
    }

    /// Encodes and decodes on this runtime's blocking threads, so that a large value stalls nobody.
    #[must_use]
    pub(crate) fn with_threads(mut self, runtime: Handle) -> Self {
        self.threads = Some(runtime);
        self
    }

    /// Says where the objects are, so that a copy of them elsewhere is known for one.
    #[must_use]
    pub(crate) fn in_place(mut self, place: Arc<OnceLock<String>>) -> Self {
        self.place = place;
        self
    }

    /// The runtime of its own threads, if it has any.
    pub fn threads(&self) -> Option<&Handle> {
        self.threads.as_ref()
    }

    /// Gives its users a disk for the copies that they keep at hand.
    #[must_use]
    pub fn with_disk(mut self, disk: Arc<dyn Disk>) -> Self {
        self.disk = Some(disk);
        self
    }

    /// The same with files in `folder`, which no other process may use.
    #[must_use]
    pub fn with_disk_in(self, folder: &std::path::Path) -> Self {
        let threads = self.threads.clone().unwrap_or_else(Handle::current);
        self.with_disk(Arc::new(LocalDisk::new(folder, threads)))
    }

    /// That disk, if it has one.
    pub fn disk(&self) -> Option<Arc<dyn Disk>> {
        self.disk.clone()
    }

    /// Sets the largest shard of the blobs that it writes. Any store can read them.
    #[must_use]
    pub fn with_shard_bytes(mut self, bytes: usize) -> Self {
        self.shard_bytes = bytes.max(1);
        self
    }

    /// The part of the storage that belongs to one cluster. Clusters never touch each other's.
    #[must_use]
    pub fn of_cluster(&self, cluster: u32) -> Self {
        Self {
            folder: format!("{cluster:08x}").into(),
            ..self.clone()
        }
    }

    /// Takes nothing for lost on the word of a marker from after `head`. The log may have been set
    /// back to a backup, whose objects have yet to be restored.
    #[must_use]
    pub fn as_of(mut self, head: u64) -> Self {
        self.head = head;
        self
    }

    /// What the users of this store and its clones need of their packs.
    pub fn pack_usage(&self) -> &PackUsage {
        &self.pack_usage
    }

    /// The same store, with the patience for objects of this size.
    fn for_objects_of(&self, bytes: u64) -> Self {
        let beyond_usual = bytes.saturating_sub(DEFAULT_SHARD_BYTES as u64);
        Self {
            timeout: OBJECT_TIMEOUT + Duration::from_secs(beyond_usual / SLOWEST_BYTES_A_SECOND),
            ..self.clone()
        }
    }

    /// How many objects this store and its clones have found and read.
    pub fn objects_read(&self) -> u64 {
        self.objects_read.load(Ordering::Relaxed)
    }

    /// How many damaged or missing objects this store and its clones have written again.
    pub fn repairs(&self) -> u64 {
        self.repairs.load(Ordering::Relaxed)
    }

    /// Saves `value` for the checkpoint at `version`. No other blob of that version may have this `id`.
    pub async fn put<T: Serialize + Send + 'static>(
        &self,
        version: u64,
        id: u64,
        value: T,
    ) -> Result<Blob, Unavailable> {
        let shard_bytes = self.shard_bytes;
        let encode = move || format::encode((version, id), &value, shard_bytes);
        let (blob, objects) = self.compute(encode).await?;
        self.put_objects(copying::BlobObjects(objects)).await?;
        Ok(blob)
    }

    /// Reads a value, and repairs any damage that it meets on the way.
    pub async fn get<T: DeserializeOwned + Send + 'static>(&self, blob: Blob) -> Result<T, Error> {
        let shards = self.data_shards(blob).await?;
        let decoded = self.compute(move || format::decode(blob, &shards)).await?;
        decoded.map_err(|why| Error::Damaged(format!("a blob of version {}: {why}", blob.version)))
    }

    async fn data_shards(&self, blob: Blob) -> Result<Vec<Bytes>, Error> {
        let (store, mut shards) = (self.for_objects_of(blob.shard_length()), Vec::new());
        for names in blob.stripes() {
            let (data, parity) = names.split_at(names.len() - blob.shards.parity());
            let mut found = store.read_shards(data).await;
            if found.iter().any(Result::is_err) {
                found.extend(store.read_shards(parity).await);
                // The read succeeds even if the store is too full to accept the repaired object.
                for (name, object) in store.rebuild(blob, &names, &mut found).await? {
                    let _logged = store.repair(name, object).await;
                }
            }
            shards.extend(found.into_iter().take(data.len()).flatten());
        }
        Ok(shards)
    }

    /// The bytes that a blob of `value` would hold, for a caller that keeps them elsewhere.
    pub async fn pack<T: Serialize + Send + 'static>(
        &self,
        value: T,
    ) -> Result<Bytes, Unavailable> {
        self.compute(move || format::pack(&value).into()).await
    }

    /// The value that [`Self::pack`] made these bytes from.
    pub async fn unpack<T: DeserializeOwned + Send + 'static>(
        &self,
        bytes: Bytes,
    ) -> Result<T, Error> {
        (self.compute(move || format::unpack(&bytes)).await?).map_err(Error::Damaged)
    }

    /// Reads every object of a blob, parity included, and repairs those that need it.
    pub async fn scrub(&self, blob: Blob) -> Result<(), Error> {
        let store = self.for_objects_of(blob.shard_length());
        for names in blob.stripes() {
            let mut found = store.read_shards(&names).await;
            for (name, object) in store.rebuild(blob, &names, &mut found).await? {
                store.repair(name, object).await?;
            }
        }
        Ok(())
    }

    /// Notes in the store that it is the one that holds this cluster's checkpoints up to `version`.
    pub async fn mark(&self, version: u64) -> Result<(), Unavailable> {
        let text = marker::text(version, self.place());
        self.write_verified(MARKER, text.into()).await
    }

    /// Deletes the marker if it is from after `head`. Returns whether the store has an earlier one.
    pub async fn unmark_if_after(&self, head: u64) -> Result<bool, Unavailable> {
        let marked = self.marked().await?;
        if !marked.is_some_and(|version| marker::is_after(version, head)) {
            return Ok(marked.is_some());
        }
        tracing::warn!("the store's marker is newer than the log, so it is deleted");
        self.delete(vec![MARKER.into()]).await?;
        Ok(false)
    }

    /// The version in the store's marker, if it has one of its own.
    pub async fn marked(&self) -> Result<Option<u64>, Unavailable> {
        let bytes = self.read(MARKER).await?;
        let own = bytes.filter(|it| !marker::is_copied(it, self.place()));
        Ok(own.and_then(|bytes| marker::version(&bytes)))
    }

    /// Whether the store's marker was written in another place.
    pub async fn is_copy(&self) -> Result<bool, Unavailable> {
        let bytes = self.read(MARKER).await?;
        Ok(bytes.is_some_and(|it| marker::is_copied(&it, self.place())))
    }

    /// Writes or replaces the reservation with this name.
    pub async fn put_reservation(
        &self,
        name: &str,
        reservation: &Reservation,
    ) -> Result<(), Unavailable> {
        self.write_verified(name, reservation.seal(name)).await
    }

    /// The reservation with this name, if there is one.
    pub async fn reservation(&self, name: &str) -> Result<Option<Reservation>, Error> {
        let damaged = || Error::Damaged(format!("{} is damaged", self.key(name)));
        let unseal = |object| Reservation::unseal(name, &object).ok_or_else(damaged);
        self.read(name).await?.map(unseal).transpose()
    }

    /// Deletes the reservations with these names.
    pub async fn delete_reservations(&self, names: &[String]) -> Result<(), Unavailable> {
        self.delete(names.to_vec()).await
    }

    /// Tells whoever else uses the folder to look for new reservations. `words` must never repeat.
    pub async fn announce(&self, words: String) -> Result<(), Unavailable> {
        self.write_verified(ANNOUNCEMENT, words.into()).await
    }

    /// What was last [announced](Self::announce).
    pub async fn announcement(&self) -> Result<Option<Bytes>, Unavailable> {
        self.read(ANNOUNCEMENT).await
    }

    /// All the cluster's objects. Its cost grows with their number.
    pub async fn list(&self) -> Result<Listing, Unavailable> {
        let keys = within(LIST_TIMEOUT, self.objects.list(&self.folder)).await?;
        let prefix = self.key("");
        Ok(Listing::new(
            keys.iter().filter_map(|key| key.strip_prefix(&prefix)),
        ))
    }

    /// Whether every object of `blob` exists, parity included. It reads none of them.
    pub async fn holds(&self, blob: Blob) -> Result<bool, Unavailable> {
        for names in blob.stripes() {
            let keys = Vec::from_iter(names.iter().map(|name| self.key(name)));
            let asked = try_join_all(keys.iter().map(|key| self.objects.exists(key)));
            if within(OBJECT_TIMEOUT, asked).await?.contains(&false) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Deletes the listed blobs that are garbage, and takes them out of `listing`.
    pub async fn collect(
        &self,
        listing: &mut Listing,
        is_garbage: impl Fn(BlobName) -> bool,
    ) -> Result<(), Unavailable> {
        let garbage = Vec::from_iter(listing.blobs().filter(|blob| is_garbage(*blob)));
        for blobs in garbage.chunks(BLOBS_A_DELETION) {
            let names = Vec::from_iter(blobs.iter().flat_map(|blob| listing.objects_of(*blob)));
            self.delete(names).await?;
            blobs.iter().for_each(|blob| listing.remove(*blob));
        }
        Ok(())
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Unavailable> {
        let keys = names.iter().map(|name| self.key(name)).collect();
        within(DELETE_TIMEOUT, self.objects.delete(keys)).await
    }

    /// Runs `work` on the store's own thread, if it has one, so that its caller's thread stays free.
    pub async fn in_background<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let Some(runtime) = &self.threads else {
            return work.await;
        };
        let (task, outcome) = work.remote_handle();
        runtime.spawn(task);
        outcome.await
    }

    /// Fills the gaps in a whole stripe, and returns the objects that belong there.
    async fn rebuild<'a>(
        &self,
        blob: Blob,
        names: &'a [String],
        stripe: &mut [Found],
    ) -> Result<Vec<(&'a str, Bytes)>, Error> {
        let (gaps, most) = (stripe.iter().filter(|it| it.is_err()), blob.shards.parity());
        match gaps.count() {
            0 => return Ok(Vec::new()),
            gaps if gaps > most => return Err(self.diagnose(blob, names, stripe).await),
            _ => {}
        }
        let left = Vec::from_iter(stripe.iter().map(|it| it.as_ref().ok().cloned()));
        let solve =
            move || parity::missing(&Vec::from_iter(left.iter().map(Option::as_deref)), most);
        let fill = |(gap, shard): (usize, Vec<u8>)| {
            let object = format::seal(&names[gap], &shard);
            stripe[gap] = Ok(shard.into());
            (&names[gap][..], object)
        };
        Ok(self.compute(solve).await?.into_iter().map(fill).collect())
    }

    /// Whether a stripe with too many gaps is beyond repair, or only out of reach.
    async fn diagnose(&self, blob: Blob, names: &[String], stripe: &[Found]) -> Error {
        let mut lost = lost_among(names, stripe);
        let mut gaps = stripe.iter().filter_map(|found| found.as_ref().err());
        if lost.len() <= blob.shards.parity()
            && let Some(Gap::Unreadable(why)) = gaps.find(|gap| !matches!(gap, Gap::Lost))
        {
            return why.clone().into();
        }
        let keys = Vec::from_iter(lost.iter().map(|name| self.key(name)));
        let why = format!("{} are damaged or missing", keys.join(" and "));
        // The store may go wrong or come right at any moment, so the marker is read on both sides
        // of the further reads.
        if let Err(doubt) = self.check_marker(blob, &why).await {
            return doubt.into();
        }
        for _ in 0..REREADS {
            lost = lost_among(&lost, &self.read_shards(&lost).await);
            if lost.len() <= blob.shards.parity() {
                return Unavailable(format!("{why} at times")).into();
            }
        }
        match self.check_marker(blob, &why).await {
            Ok(()) => Error::Damaged(why),
            Err(doubt) => doubt.into(),
        }
    }

    /// Fails unless the marker shows that this store was given `blob`, which `fault` describes.
    async fn check_marker(&self, blob: Blob, fault: &str) -> Result<(), Unavailable> {
        let marker = self.key(MARKER);
        match self.marked().await? {
            Some(version) if marker::is_after(version, self.head) => Err(Unavailable(format!(
                "{fault}, and {marker} dates from the later version {version}: is this an unfinished copy of the store?"
            ))),
            Some(version) if version >= blob.version => Ok(()),
            Some(version) => Err(Unavailable(format!(
                "{fault}, and {marker} dates from version {version}: is this an old copy of the store?"
            ))),
            None if self.is_copy().await? => Err(Unavailable(format!(
                "{fault}, and {marker} was copied here: is this an unfinished copy of the store?"
            ))),
            None => Err(Unavailable(format!(
                "{fault}, and so is {marker}: is this the store that the cluster wrote to?"
            ))),
        }
    }

    async fn repair(&self, name: &str, object: Bytes) -> Result<(), Unavailable> {
        let (key, written) = (self.key(name), self.write_verified(name, object).await);
        match &written {
            Ok(()) => tracing::warn!("repaired the checkpoint object {key} from its parity"),
            Err(error) => tracing::warn!("cannot repair the checkpoint object {key}: {error}"),
        }
        (self.repairs).fetch_add(written.is_ok().into(), Ordering::Relaxed);
        written
    }

    async fn read_shards(&self, names: &[String]) -> Vec<Found> {
        join_all(names.iter().map(|name| self.read_shard(name))).await
    }

    /// Reads one shard. It retries once after an error, so that a transient error causes no repair.
    async fn read_shard(&self, name: &str) -> Found {
        let object = match self.read(name).await {
            Ok(object) => object,
            Err(_) => self.read(name).await.map_err(Gap::Unreadable)?,
        };
        match format::unseal(name, &object.ok_or(Gap::Lost)?) {
            Shard::Intact(shard) => Ok(shard),
            Shard::Damaged => Err(Gap::Lost),
            Shard::OtherFormat(found) => Err(Gap::Unreadable(Unavailable(format!(
                "{} has checkpoint format {found}, and this build reads format {FORMAT}",
                self.key(name)
            )))),
        }
    }

    async fn write_verified(&self, name: &str, object: Bytes) -> Result<(), Unavailable> {
        let key = self.key(name);
        within(self.timeout, self.objects.put(&key, object.clone())).await?;
        match self.read(name).await? {
            Some(found) if found == object => Ok(()),
            _ => Err(Unavailable(format!(
                "{key} did not read back as it was written"
            ))),
        }
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, Unavailable> {
        let key = self.key(name);
        let found = first_answer(self.timeout, || self.objects.get(&key)).await?;
        (self.objects_read).fetch_add(found.is_some().into(), Ordering::Relaxed);
        Ok(found)
    }

    /// Runs `work`, which may block, on the store's threads if it has any.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        match &self.threads {
            Some(runtime) => {
                (runtime.spawn_blocking(work).await).map_err(|error| Unavailable(error.to_string()))
            }
            None => Ok(work()),
        }
    }

    fn place(&self) -> Option<&str> {
        self.place.get().map(String::as_str)
    }

    fn key(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }
}

fn lost_among(names: &[String], shards: &[Found]) -> Vec<String> {
    let lost = (names.iter().zip(shards)).filter(|(_, found)| matches!(found, Err(Gap::Lost)));
    lost.map(|(name, _)| name.clone()).collect()
}

/// Repeats a read that stays silent, and takes the first answer. A recovery waits for its slowest read.
async fn first_answer<T, F: Future<Output = Result<T, Unavailable>>>(
    limit: Duration,
    read: impl Fn() -> F,
) -> Result<T, Unavailable> {
    let repeat = async {
        tokio::time::sleep(limit / REPEAT_AFTER_ONE_IN).await;
        read().await
    };
    let either = async {
        tokio::select! {
            biased;
            answer = read() => answer,
            Ok(found) = repeat => Ok(found),
        }
    };
    within(limit, either).await
}

async fn within<T>(
    limit: Duration,
    request: impl Future<Output = Result<T, Unavailable>>,
) -> Result<T, Unavailable> {
    let late = |_| Unavailable(format!("the checkpoint store did not answer in {limit:?}"));
    tokio::time::timeout(limit, request).await.map_err(late)?
}
