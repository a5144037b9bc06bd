//! Keeps the bytes of a worker's segments: in memory at first, then on its disk, and from the next
//! checkpoint on in the store too.
//!
//! A segment leaves memory only once the disk has a copy. If that copy fails, the segment is fetched from the
//! store. If the store has none either, the segment is *lost*. The worker's heartbeats then say so, it is
//! evicted, and its cells are recovered as if it had died. Whoever needs the bytes meanwhile waits.

use std::any::Any;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use skewproof_checkpoint::{DiskCopy, Extent, Store, Unavailable};
use skewproof_join::{SegmentFile, Shelf};
use skewproof_net::{Endpoint, lock};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::Blobs;

/// How often absent bytes are asked for again.
pub(crate) const ABSENT_PAUSE: Duration = Duration::from_millis(20);
/// A segment stays in memory for this long after a write has failed, or after it has been fetched.
const DISK_RETRY_PAUSE: Duration = Duration::from_secs(3);
/// After a loss, the disk gets no only copy for this long. Otherwise the recovery might lose one too.
const DISK_DOUBTED_FOR: Duration = Duration::from_secs(30);

/// One worker's segments.
#[derive(Default)]
pub struct WorkerShelf {
    made: AtomicU64,
    chores: Arc<Chores>,
    /// How many times segments have been lost, and until when the disk is doubted.
    doubt: Mutex<Option<(u32, Instant)>>,
}

/// The segments that have no copy on the disk, and that nobody is seeing to.
#[derive(Default)]
struct Chores(Mutex<Vec<Weak<Segment>>>, Notify);

pub(crate) struct Segment {
    /// No other segment of the worker has it.
    pub number: u64,
    length: u64,
    checksum: u32,
    places: Mutex<Places>,
    chore: (Arc<Chores>, Weak<Self>),
}

#[derive(Default)]
struct Places {
    memory: Option<Bytes>,
    disk: Option<Arc<dyn DiskCopy>>,
    /// Where it was last saved. That is garbage if its checkpoint was given up.
    store: Option<Extent>,
    is_lost: bool,
}

impl Shelf for WorkerShelf {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        let segment = Arc::new_cyclic(|itself| Segment {
            number: self.made.fetch_add(1, Ordering::Relaxed),
            length: bytes.len() as u64,
            checksum: crc32fast::hash(&bytes),
            places: Mutex::new(Places {
                memory: Some(bytes.into()),
                ..Places::default()
            }),
            chore: (self.chores.clone(), itself.clone()),
        });
        segment.ask_for_copy();
        segment
    }
}

impl SegmentFile for Segment {
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let (memory, disk) = self.at_hand();
        if let Some(bytes) = memory {
            return Some(bytes[range.start as usize..range.end as usize].to_vec());
        }
        disk?.read(range).inspect_err(|_| self.reject()).ok()
    }

    fn prefetch(&self, ranges: &[Range<u64>]) {
        if let Some(disk) = self.at_hand().1.filter(|_| ranges.len() > 1) {
            for run in ranges.chunk_by(|a, b| a.end == b.start) {
                disk.prefetch(run[0].start..run[run.len() - 1].end);
            }
        }
    }

    fn reject(&self) {
        if lock(&self.places).disk.take().is_some() {
            tracing::warn!("a segment on this worker's disk is damaged or unreadable");
            self.ask_for_copy();
        }
    }

    fn memory_bytes(&self) -> usize {
        lock(&self.places).memory.as_ref().map_or(0, Bytes::len)
    }
}

impl Segment {
    /// The segment behind a file that a [`WorkerShelf`] gave out.
    pub fn of(file: Arc<dyn SegmentFile>) -> Arc<Self> {
        let file: Arc<dyn Any + Send + Sync> = file;
        file.downcast()
            .expect("a worker's cells have no other shelf")
    }

    pub fn note_saved(&self, address: Extent) {
        lock(&self.places).store = Some(address);
    }

    /// All its bytes, checked. They are read on `store`'s threads.
    pub async fn whole(&self, store: &Store) -> Result<Bytes, Unavailable> {
        let (length, checksum) = (self.length, self.checksum);
        while !lock(&self.places).is_lost {
            match self.at_hand() {
                (Some(bytes), _) => return Ok(bytes),
                (_, Some(disk)) => {
                    let is_intact = move |bytes: &Vec<u8>| crc32fast::hash(bytes) == checksum;
                    let read = move || disk.read(0..length).ok().filter(is_intact);
                    match store.compute(read).await? {
                        Some(bytes) => return Ok(bytes.into()),
                        None => self.reject(),
                    }
                }
                (None, None) => sleep(ABSENT_PAUSE).await,
            }
        }
        Err(Unavailable("its disk has lost a segment".into()))
    }

    fn at_hand(&self) -> (Option<Bytes>, Option<Arc<dyn DiskCopy>>) {
        let places = lock(&self.places);
        (places.memory.clone(), places.disk.clone())
    }

    fn ask_for_copy(&self) {
        let (chores, itself) = &self.chore;
        lock(&chores.0).push(itself.clone());
        chores.1.notify_one();
    }
}

/// Looks at or changes a segment's places, unless it has been dropped.
fn with_places<T>(segment: &Weak<Segment>, visit: impl FnOnce(&mut Places) -> T) -> Option<T> {
    Some(visit(&mut lock(&segment.upgrade()?.places)))
}

async fn until_dropped(segment: &Weak<Segment>) {
    while segment.strong_count() > 0 {
        sleep(ABSENT_PAUSE).await;
    }
}

impl WorkerShelf {
    /// Moves segments to the disk, and fetches those that it loses.
    pub async fn keep(&self, blobs: &Blobs, endpoint: &Endpoint) -> Infallible {
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                () = self.chores.1.notified() => {
                    let new = std::mem::take(&mut *lock(&self.chores.0)).into_iter();
                    running.extend(new.map(|segment| self.give_copy(segment, blobs, endpoint)));
                }
                Some(_) = running.next() => {}
            }
        }
    }

    /// Ends when the segment has a copy on the disk, or has been dropped.
    async fn give_copy(
        &self,
        segment: Weak<Segment>,
        blobs: &Blobs,
        endpoint: &Endpoint,
    ) -> Option<()> {
        if with_places(&segment, |places| places.memory.is_none())? {
            let fetched = tokio::select! {
                biased;
                fetched = fetch(blobs, with_places(&segment, |places| places.store)?) => fetched,
                () = until_dropped(&segment) => return None,
            };
            if fetched.is_none() {
                return self.report_loss(&segment, endpoint).await;
            }
            with_places(&segment, |places| places.memory = fetched)?;
            sleep(DISK_RETRY_PAUSE).await;
        }
        let disk = blobs.store().disk()?;
        for attempt in 0.. {
            let is_doubted = lock(&self.doubt).is_some_and(|(_, until)| Instant::now() < until);
            let (bytes, saved) = with_places(&segment, |it| (it.memory.clone(), it.store))?;
            if let Some(bytes) = bytes.filter(|_| saved.is_some() || !is_doubted) {
                match disk.write(bytes).await {
                    Ok(copy) => {
                        return with_places(&segment, |it| {
                            (it.memory, it.disk) = (None, Some(copy))
                        });
                    }
                    Err(why) if attempt == 0 => tracing::warn!("a segment stays in memory: {why}"),
                    Err(_) => {}
                }
            }
            sleep(DISK_RETRY_PAUSE).await;
        }
        None
    }

    async fn report_loss(&self, segment: &Weak<Segment>, endpoint: &Endpoint) -> Option<()> {
        with_places(segment, |places| places.is_lost = true)?;
        if endpoint.report().lost_segments == 0 {
            tracing::error!(
                "the disk has lost a segment, so this worker's cells will be recovered"
            );
            let mut doubt = lock(&self.doubt);
            // One loss may be an accident, and the recovery may well need the disk.
            let losses = doubt.map_or(0, |(losses, _)| losses + 1);
            *doubt = Some((losses, Instant::now() + DISK_DOUBTED_FOR * losses));
        }
        endpoint.report().lost_segments += 1;
        endpoint.hurry_report();
        until_dropped(segment).await;
        endpoint.report().lost_segments -= 1;
        None
    }
}

async fn fetch(blobs: &Blobs, address: Option<Extent>) -> Option<Bytes> {
    let (pack, part) = (address?.blob, address?.part?);
    let read = async |store: &Store| store.get_parts(pack, &[part]).await;
    blobs.retrying(read).await.ok()?.pop()
}
