//! One segment of a worker, and the places that have its bytes. A read takes the nearest.

use std::any::Any;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use skewproof_checkpoint::{DiskCopy, Error, Extent, Store, Unavailable};
use skewproof_join::SegmentFile;
use skewproof_net::lock;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::chunks::CHUNK_BYTES;
use super::waiting::in_time;
use super::{ABSENT_PAUSE, Chore, Shared, Trial};

/// An attempt that is given up is soon followed by another. So one that none has followed for this long
/// is taken to have become a checkpoint.
const PRESUMED_KEPT_AFTER: Duration = Duration::from_secs(20);

pub(crate) struct Segment {
    /// No other segment of the worker has it.
    pub number: u64,
    length: u64,
    checksum: u32,
    pub(super) places: Mutex<Places>,
    /// Tells its chore that its places have changed, or that it has been dropped.
    pub(super) changed: Arc<Notify>,
    shared: Arc<Shared>,
    itself: Weak<Self>,
}

#[derive(Default)]
pub(super) struct Places {
    pub memory: Option<Bytes>,
    pub disk: Option<Arc<dyn DiskCopy>>,
    /// Where it is in the last checkpoint that is known to have it.
    checkpoint: Option<Extent>,
    /// Where it was saved since, which is garbage if that attempt was given up.
    attempt: Option<Extent>,
    /// When that was, unless another attempt has begun.
    saved_at: Option<Instant>,
    /// How many reads have had to wait for the store.
    misses: u64,
    /// Whether reading it in parts has failed, or has cost more than reading it all.
    pub is_needed_whole: bool,
    pub is_lost: bool,
    /// That of the source which took it from a checkpoint, until the disk has had it.
    pub trial: Option<Trial>,
}

impl Places {
    /// Where the store may have it, the surest first.
    pub fn addresses(&self) -> impl Iterator<Item = Extent> + use<> {
        [self.checkpoint, self.attempt].into_iter().flatten()
    }

    pub fn address(&self) -> Option<Extent> {
        self.addresses().next()
    }

    /// Drops the copy in memory, unless no checkpoint has one.
    pub fn stays_in_memory(&mut self) -> bool {
        let is_presumed = (self.saved_at).is_some_and(|at| at.elapsed() >= PRESUMED_KEPT_AFTER);
        (self.memory).take_if(|_| self.checkpoint.is_some() || is_presumed);
        self.memory.is_some()
    }
}

impl SegmentFile for Segment {
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        match self.at_hand() {
            (None, Some(disk)) => {
                let read = self.shared.read(&*disk, range);
                read.inspect_err(|_| self.reject()).ok()
            }
            _ => self.read_at_once(range.clone()).or_else(|| {
                self.shared.await_store(|| match self.at_hand() {
                    (None, None) => (self.ask_store(std::slice::from_ref(&range)))
                        .and_then(|()| self.shared.chunks.read(self.number, range.clone())),
                    _ => self.read_at_once(range.clone()),
                })
            }),
        }
    }

    fn read_at_once(&self, range: Range<u64>) -> Option<Vec<u8>> {
        match self.at_hand() {
            (Some(bytes), _) => Some(bytes[range.start as usize..range.end as usize].to_vec()),
            (_, Some(disk)) => {
                (disk.read_at_once(range.clone())).or_else(|| self.probe(disk, range))
            }
            (None, None) => {
                self.ask_store(std::slice::from_ref(&range))?;
                let read = self.shared.chunks.read(self.number, range);
                if read.is_none() && self.count_miss() > self.length.div_ceil(CHUNK_BYTES) + 8 {
                    self.need_whole();
                }
                read
            }
        }
    }

    fn prefetch(&self, ranges: &[Range<u64>]) {
        match self.at_hand() {
            (None, None) => drop(self.ask_store(ranges)),
            (None, Some(disk)) => {
                for run in ranges.chunk_by(|a, b| a.end == b.start) {
                    disk.expect(run[0].start..run[run.len() - 1].end);
                }
            }
            _ => {}
        }
    }

    fn reject(&self) {
        if lock(&self.places).disk.take().is_some() {
            tracing::warn!("a segment on this worker's disk is damaged or unreadable");
            self.ask_for_copy();
        }
        self.need_whole();
    }

    fn memory_bytes(&self) -> usize {
        lock(&self.places).memory.as_ref().map_or(0, Bytes::len)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.shared.chunks.forget(self.number);
        self.changed.notify_waiters();
    }
}

impl Segment {
    pub(super) fn in_memory(shared: &Arc<Shared>, bytes: Bytes) -> Arc<Self> {
        let segment = Self::new(shared, bytes.len() as u64, crc32fast::hash(&bytes));
        lock(&segment.places).memory = Some(bytes);
        segment
    }

    pub(super) fn in_store(shared: &Arc<Shared>, address: Extent, trial: Trial) -> Arc<Self> {
        let segment = Self::new(shared, address.bytes(), address.checksum());
        lock(&segment.places).trial = Some(trial);
        segment.note_attempt(Some(address));
        segment
    }

    fn new(shared: &Arc<Shared>, length: u64, checksum: u32) -> Arc<Self> {
        Arc::new_cyclic(|itself| Self {
            number: shared.made.fetch_add(1, Relaxed),
            length,
            checksum,
            places: Mutex::default(),
            changed: Arc::default(),
            shared: shared.clone(),
            itself: itself.clone(),
        })
    }

    /// The segment behind a file that a [`WorkerShelf`](super::WorkerShelf) gave out.
    pub fn of(file: Arc<dyn SegmentFile>) -> Arc<Self> {
        let file: Arc<dyn Any + Send + Sync> = file;
        file.downcast()
            .expect("a worker's cells have no other shelf")
    }

    /// Whether the worker's disk has a copy.
    pub fn is_on_disk(&self) -> bool {
        lock(&self.places).disk.is_some()
    }

    /// Notes that an attempt at a checkpoint has begun, and where its base has the segment.
    pub fn note_attempt(&self, in_base: Option<Extent>) {
        let mut places = lock(&self.places);
        (places.checkpoint, places.saved_at) = (in_base.or(places.checkpoint), None);
        places.attempt.take_if(|it| Some(*it) == in_base);
        self.changed.notify_waiters();
    }

    pub fn note_saved(&self, address: Extent) {
        let mut places = lock(&self.places);
        (places.attempt, places.saved_at) = (Some(address), Some(Instant::now()));
    }

    pub(super) fn note_fetched(&self, bytes: Bytes) {
        let mut places = lock(&self.places);
        (places.memory, places.is_needed_whole, places.misses) = (Some(bytes), false, 0);
        drop(places);
        self.shared.chunks.forget(self.number);
        self.shared.is_store_silent.store(false, Relaxed);
        self.shared.arrived.notify_one();
    }

    /// All its bytes, checked. They are read on `store`'s threads.
    pub async fn whole(&self, store: &Store) -> Result<Bytes, Unavailable> {
        let (length, checksum) = (self.length, self.checksum);
        while !lock(&self.places).is_lost {
            match (self.at_hand(), self.readable_address()) {
                ((Some(bytes), _), _) => return Ok(bytes),
                ((_, Some(disk)), _) => {
                    let is_intact = move |bytes: &Vec<u8>| crc32fast::hash(bytes) == checksum;
                    let read = move || disk.read_blocking(0..length).ok().filter(is_intact);
                    match store.compute(read).await? {
                        Some(bytes) => return Ok(bytes.into()),
                        None => self.reject(),
                    }
                }
                (_, Some(saved)) => {
                    match store.get_parts(saved.blob, saved.part.as_slice()).await {
                        Ok(mut parts) => return Ok(parts.pop().unwrap_or_default()),
                        Err(Error::Unavailable(why)) => return Err(why),
                        Err(Error::Damaged(_)) => self.need_whole(),
                    }
                }
                _ => sleep(ABSENT_PAUSE).await,
            }
        }
        Err(Unavailable("its disk has lost a segment".into()))
    }

    /// Has the shelf put it on the disk. Only one such request may be open at a time.
    pub(super) fn ask_for_copy(&self) {
        self.shared.add(Chore::Copy(self.itself.clone()));
    }

    pub(super) fn at_hand(&self) -> (Option<Bytes>, Option<Arc<dyn DiskCopy>>) {
        let places = lock(&self.places);
        (places.memory.clone(), places.disk.clone())
    }

    /// Where the store has it, unless it is being fetched whole.
    fn readable_address(&self) -> Option<Extent> {
        let places = lock(&self.places);
        places.address().filter(|_| !places.is_needed_whole)
    }

    /// Starts to read those parts of some ranges that have not been asked for.
    fn ask_store(&self, ranges: &[Range<u64>]) -> Option<()> {
        let (address, store) = (self.readable_address()?, self.shared.store.get()?);
        for range in self.shared.chunks.ask(self.number, ranges) {
            let (own_store, segment) = (store.clone(), self.itself.clone());
            let range = range.start..range.end.min(self.length);
            let read = async move {
                let read = own_store.get_unchecked(address, range.clone()).await;
                let Some(segment) = segment.upgrade() else {
                    return;
                };
                match read
                    .ok()
                    .filter(|it| it.len() as u64 == range.end - range.start)
                {
                    Some(bytes) => {
                        segment.shared.is_store_silent.store(false, Relaxed);
                        (segment.shared.chunks).fill(segment.number, range.start, &bytes)
                    }
                    None => segment.need_whole(),
                }
                segment.shared.arrived.notify_one();
            };
            match store.threads() {
                Some(threads) => drop(threads.spawn(read)),
                None => self.shared.add(Chore::Read(Box::pin(read))),
            }
        }
        Some(())
    }

    /// Reads a part that nobody waits for, so that a disk which can no longer give it is found out.
    fn probe(&self, disk: Arc<dyn DiskCopy>, range: Range<u64>) -> Option<Vec<u8>> {
        let (segment, read) = (
            self.itself.clone(),
            async move { in_time(&*disk, range).await },
        );
        self.shared.add(Chore::Read(Box::pin(async move {
            if let (Err(_), Some(segment)) = (read.await, segment.upgrade()) {
                segment.reject();
            }
        })));
        None
    }

    fn count_miss(&self) -> u64 {
        let mut places = lock(&self.places);
        places.misses += 1;
        places.misses
    }

    fn need_whole(&self) {
        let mut places = lock(&self.places);
        places.is_needed_whole = places.memory.is_none() && places.disk.is_none();
        self.changed.notify_waiters();
    }
}
