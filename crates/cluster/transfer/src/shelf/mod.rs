//! Keeps the bytes of a worker's segments: in memory at first, then on its disk, and from the next
//! checkpoint on in the store too.
//!
//! A segment leaves memory only once the disk or a checkpoint has a copy. One that only the store has, as after a
//! recovery or on a full disk, is read from there in small parts, and is copied to the disk in its turn. If no
//! place has it, the segment is *lost*. The worker's heartbeats then say so, it is evicted, and its cells are
//! recovered as if it had died. Whoever needs the bytes meanwhile waits.
//!
//! A segment that a build takes from a checkpoint is *on trial* until the disk has had it. Its loss then says nothing
//! against the worker, whose other cells may be the only good copies. It fails the build's source, or if that has
//! ended, has only its own view built again.

mod chunks;
mod segment;
mod trial;
mod waiting;

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use skewproof_checkpoint::{Extent, Store};
use skewproof_control::{CellId, Subject, ViewId};
use skewproof_join::{SegmentFile, Shelf};
use skewproof_net::{Endpoint, Outcome, SourceReport, lock};
use tokio::sync::{Notify, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use self::chunks::Chunks;
use self::segment::Places;
pub(crate) use self::segment::Segment;
pub(crate) use self::trial::Trial;
use crate::Blobs;
use crate::room::Room;

/// How often absent bytes are asked for again.
pub(crate) const ABSENT_PAUSE: Duration = Duration::from_millis(20);
/// How often a background job looks whether the disk has answered.
pub(crate) const DISK_PAUSE: Duration = Duration::from_millis(1);
/// A segment stays in memory for this long after a write has failed, or after it had to be fetched whole.
const DISK_RETRY_PAUSE: Duration = Duration::from_secs(3);
/// After a loss, the disk gets no only copy for this long. Otherwise the recovery might lose one too.
const DISK_DOUBTED_FOR: Duration = Duration::from_secs(30);
/// So many segments are copied from the store at a time, and so many bytes. Each is in memory meanwhile.
const COPIES_AT_ONCE: u64 = 8;
const COPIED_BYTES: u64 = 32 << 20;

struct Turns(Room);

impl Default for Turns {
    fn default() -> Self {
        Self(Room::new(COPIED_BYTES))
    }
}

/// One worker's segments.
#[derive(Default)]
pub struct WorkerShelf {
    shared: Arc<Shared>,
    /// How many times segments have been lost, and until when the disk is doubted.
    doubt: Mutex<Option<(u32, Instant)>>,
    is_cramped: AtomicBool,
    /// Held for each segment that is being copied from the store, though nothing waits for it.
    turns: Turns,
}

/// What the shelf shares with its segments.
#[derive(Default)]
struct Shared {
    made: AtomicU64,
    chores: Mutex<Vec<Chore>>,
    has_chores: Notify,
    /// Set before any segment has an address there.
    store: OnceLock<Store>,
    chunks: Chunks,
    arrived: Notify,
    /// Whether the last write to the disk failed.
    is_full: AtomicBool,
    /// Whether a read has waited for the store in vain, and nothing has come from there since.
    is_store_silent: AtomicBool,
}

enum Chore {
    /// A segment has no copy on the disk, and nobody is seeing to it.
    Copy(Weak<Segment>),
    /// A read from the disk, or from a store that has no threads of its own.
    Read(BoxFuture<'static, ()>),
}

impl Shared {
    fn add(&self, chore: Chore) {
        lock(&self.chores).push(chore);
        self.has_chores.notify_one();
    }
}

impl Shelf for WorkerShelf {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        let segment = Segment::in_memory(&self.shared, bytes.into());
        segment.ask_for_copy();
        segment
    }
}

/// Looks at or changes a segment's places, unless it has been dropped.
fn with_places<T>(segment: &Weak<Segment>, visit: impl FnOnce(&mut Places) -> T) -> Option<T> {
    Some(visit(&mut lock(&segment.upgrade()?.places)))
}

/// While that is overdue, the heartbeats name the `cell` that waits. No cell has the id 0.
async fn read_whole(blobs: &Blobs, address: Extent, cell: CellId) -> Result<Bytes, String> {
    let read = async |store: &Store| store.get_parts(address.blob, address.part.as_slice()).await;
    let source = (SourceReport::ATTACHED, cell as usize);
    (blobs.retrying_for(source, read).await?.pop()).ok_or_else(|| "a segment is in no pack".into())
}

/// Has the heartbeats say that the checkpoints of a cell lack its segment at `address`, until that is dropped.
async fn report_damage(
    segment: &Weak<Segment>,
    ((view, cell), address): ((ViewId, CellId), Extent),
    why: String,
    endpoint: &Endpoint,
) -> Option<()> {
    tracing::error!(
        view,
        "the store has lost a segment, so its view will be built again: {why}"
    );
    let (grid, source) = (SourceReport::ATTACHED, cell as usize);
    let outcome = Outcome::Damaged {
        subject: Subject::View(view),
        checkpoint: address.blob.version,
        why,
    };
    endpoint.report().sources.push(SourceReport {
        grid,
        source,
        outcome,
    });
    endpoint.hurry_report();
    until(segment, |_| false).await;
    let sources = &mut endpoint.report().sources;
    let is_own = |it: &SourceReport| {
        (it.grid, it.source) == (grid, source) && matches!(it.outcome, Outcome::Damaged { .. })
    };
    sources.remove(sources.iter().position(is_own)?);
    None
}

/// Has the heartbeats say why the disk refuses segments, or that it no longer does.
fn report_disk(endpoint: &Endpoint, refusal: Option<String>) {
    let sources = &mut endpoint.report().sources;
    sources.retain(|it| it.grid != SourceReport::DISK);
    sources.extend(refusal.map(|why| SourceReport {
        grid: SourceReport::DISK,
        source: 0,
        outcome: Outcome::Failed(why),
    }));
}

/// Waits until a segment's places pass a test. Gives `None` once it has been dropped.
async fn until(segment: &Weak<Segment>, test: impl Fn(&mut Places) -> bool) -> Option<()> {
    let changed = segment.upgrade()?.changed.clone();
    loop {
        let change = changed.notified();
        if with_places(segment, &test)? {
            return Some(());
        }
        change.await;
    }
}

impl WorkerShelf {
    /// A segment of a checkpoint. It is read from the store until the disk has a copy.
    pub(crate) fn saved(&self, store: Store, address: Extent, trial: &Trial) -> Arc<Segment> {
        self.shared.store.get_or_init(|| store);
        let segment = Segment::in_store(&self.shared, address, trial.clone());
        segment.ask_for_copy();
        segment
    }

    /// Waits until some segments have been copied from the store. If the disk is full, they are only checked there.
    pub(crate) async fn copy_all(
        &self,
        segments: Vec<(Arc<Segment>, Extent)>,
        blobs: &Blobs,
    ) -> Result<(), String> {
        for (segment, address) in segments {
            let is_absent = || matches!(segment.at_hand(), (None, None));
            while is_absent() && !self.shared.is_full.load(Relaxed) {
                sleep(ABSENT_PAUSE).await;
            }
            if is_absent() {
                read_whole(blobs, address, 0).await?;
            }
        }
        Ok(())
    }

    /// Says whether memory is short. Otherwise a segment that the disk refuses stays there, and needs no store.
    pub fn set_cramped(&self, is_cramped: bool) {
        self.is_cramped.store(is_cramped, Relaxed);
    }

    /// Waits until some bytes that were absent have come. Cancel-safe.
    pub async fn arrival(&self) {
        self.shared.arrived.notified().await;
    }

    /// Moves segments to the disk, and fetches those that it lacks.
    pub async fn keep(&self, blobs: &Blobs, endpoint: &Endpoint) -> Infallible {
        let mut running = FuturesUnordered::new();
        let start = |chore| match chore {
            Chore::Copy(segment) => self
                .give_copy(segment, blobs, endpoint)
                .map(drop)
                .left_future(),
            Chore::Read(read) => read.right_future(),
        };
        loop {
            tokio::select! {
                biased;
                () = self.shared.has_chores.notified() => {
                    let new = std::mem::take(&mut *lock(&self.shared.chores));
                    running.extend(new.into_iter().map(start));
                }
                Some(()) = running.next() => {}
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
        let store = self.shared.store.get_or_init(|| blobs.store());
        loop {
            let mut turn = None;
            if with_places(&segment, |places| places.memory.is_none())? {
                let bytes = with_places(&segment, |it| it.address().map_or(0, |it| it.bytes()))?;
                tokio::select! {
                    biased;
                    needed = until(&segment, |places| places.is_needed_whole) => needed?,
                    own = self.wait_for_turn(bytes) => turn = own,
                }
                if let Err(why) = self.fetch(&segment, blobs).await? {
                    drop(turn);
                    let (trial, address) = with_places(&segment, |places| {
                        places.is_lost = true;
                        (places.trial.clone(), places.address())
                    })?;
                    return match trial.zip(address) {
                        Some((trial, _)) if trial.fail(why.clone()) => None,
                        Some((trial, address)) => {
                            report_damage(&segment, (trial.cell, address), why, endpoint).await
                        }
                        None => self.report_loss(&segment, endpoint).await,
                    };
                }
                if turn.is_none() {
                    sleep(DISK_RETRY_PAUSE).await;
                }
            }
            let is_doubted = lock(&self.doubt).is_some_and(|(_, until)| Instant::now() < until);
            let (bytes, saved) = with_places(&segment, |it| (it.memory.clone(), it.address()))?;
            if let Some(bytes) = bytes.filter(|_| saved.is_some() || !is_doubted) {
                let written = store.disk()?.write(bytes).await;
                let was_full = self.shared.is_full.swap(written.is_err(), Relaxed);
                if was_full != written.is_err() {
                    report_disk(endpoint, written.as_ref().err().map(ToString::to_string));
                }
                match written {
                    Ok(copy) => {
                        with_places(&segment, |it| {
                            (it.memory, it.disk, it.trial) = (None, Some(copy), None)
                        });
                        return Some(());
                    }
                    Err(_) if was_full => {}
                    Err(why) => tracing::warn!("the disk takes no more segments: {why}"),
                }
            }
            drop(turn);
            let leaving = until(&segment, |places| {
                self.is_cramped.load(Relaxed) && !places.stays_in_memory()
            });
            let _either = timeout(DISK_RETRY_PAUSE, leaving).await;
        }
    }

    async fn wait_for_turn(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let turn = (self.turns.0.take(bytes.max(COPIED_BYTES / COPIES_AT_ONCE))).await;
        if self.shared.is_full.load(Relaxed) {
            sleep(DISK_DOUBTED_FOR).await;
        }
        turn
    }

    /// Reads a segment into memory, with repairs, or says why the store does not have it.
    async fn fetch(&self, segment: &Weak<Segment>, blobs: &Blobs) -> Option<Result<(), String>> {
        let mut outcome = Err("a segment has not been saved".into());
        let cell = with_places(segment, |it| it.trial.as_ref().map_or(0, |it| it.cell.1))?;
        for address in with_places(segment, |places| places.addresses())? {
            let fetched = tokio::select! {
                biased;
                fetched = read_whole(blobs, address, cell) => fetched,
                _ = until(segment, |_| false) => return None,
            };
            let segment = segment.upgrade()?;
            outcome = fetched.map(|bytes| segment.note_fetched(bytes));
            if outcome.is_ok() {
                break;
            }
        }
        Some(outcome)
    }

    async fn report_loss(&self, segment: &Weak<Segment>, endpoint: &Endpoint) -> Option<()> {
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
        until(segment, |_| false).await;
        endpoint.report().lost_segments -= 1;
        None
    }
}
