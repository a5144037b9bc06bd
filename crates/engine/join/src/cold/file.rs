//! Where segments' bytes are kept. The engine does no I/O, so its owner provides that.
//!
//! Bytes may be *absent* for a while, as when a local copy is lost and has to be fetched again. A
//! computation that can pause then waits for them. Any other is unwound to [`unless_absent`]. Nothing
//! ever goes on without them, or with bytes whose checksum is wrong.
//!
//! Bytes that a local disk is reading come far sooner. So whoever runs a computation is told which it [waits for](Wait).

use std::any::Any;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

const CHECKSUM_BYTES: usize = 4;

thread_local! {
    static WAIT: std::cell::Cell<Option<Wait>> = const { std::cell::Cell::new(None) };
}

/// Why a computation has paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The local disk is reading some bytes. That soon ends, one way or the other.
    Disk,
    /// Some bytes are absent, and may stay so.
    Absent,
}

impl Wait {
    /// Pauses the running computation, whose owner should resume it once some bytes have come.
    pub fn pause(self) {
        WAIT.set(Some(self));
        skewproof_slice::end_step();
    }

    /// What a computation on this thread has paused for since the last call.
    pub fn take() -> Option<Self> {
        WAIT.take()
    }
}

/// Takes the segments that a cell makes.
pub trait Shelf: Send + Sync {
    /// It must neither wait nor fail, so it holds the bytes in memory until they are safe elsewhere.
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile>;
}

/// The bytes of one segment. It is dropped once no cell and no snapshot needs it.
pub trait SegmentFile: Any + Send + Sync {
    /// `None` if the bytes are not at hand. They should then be fetched, and will be asked for again.
    /// It may [pause](Wait::pause) for the disk.
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>>;

    /// The same, but it never pauses.
    fn read_at_once(&self, range: Range<u64>) -> Option<Vec<u8>> {
        self.read(range)
    }

    /// Says that these ranges are about to be read, so that the disk can work on all at once.
    fn prefetch(&self, _ranges: &[Range<u64>]) {}

    /// Says that the last read gave damaged bytes.
    fn reject(&self);

    /// How much memory it holds.
    fn memory_bytes(&self) -> usize;
}

/// A shelf for tests, which keeps segments in memory and does not count them.
pub struct MemoryShelf;

struct MemoryFile(Vec<u8>);

impl Shelf for MemoryShelf {
    fn put(&self, bytes: Vec<u8>) -> Arc<dyn SegmentFile> {
        Arc::new(MemoryFile(bytes))
    }
}

impl SegmentFile for MemoryFile {
    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        Some(self.0[range.start as usize..range.end as usize].to_vec())
    }

    fn reject(&self) {
        unreachable!("memory is not damaged");
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

/// Unwinds a read. This is not a panic, and no hook sees it.
struct Absent;

/// Runs `work`, which must not change a cell. Returns `None` if it needs bytes that are absent.
/// Whatever else it was changing must then be thrown away.
pub fn unless_absent<T>(work: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(result) => Some(result),
        Err(payload) if payload.is::<Absent>() => None,
        Err(panic) => resume_unwind(panic),
    }
}

/// Whether a computation on this thread has paused for absent bytes since the last call.
pub fn has_paused_for_bytes() -> bool {
    Wait::take().is_some()
}

/// Ends the *piece* that starts at `start`. Its checksum covers its place too.
pub(super) fn end_piece(bytes: &mut Vec<u8>, start: usize) {
    let checksum = checksum(&bytes[start..], start as u64);
    bytes.extend(checksum);
}

fn checksum(piece: &[u8], start: u64) -> [u8; CHECKSUM_BYTES] {
    (crc32fast::hash(piece) ^ start as u32).to_le_bytes()
}

/// A piece without its checksum. No lock may be held, since this can pause.
pub(super) fn read_piece(file: &dyn SegmentFile, range: Range<u64>) -> Vec<u8> {
    loop {
        let read = file.read(range.clone());
        if let Some(piece) = read.and_then(|bytes| checked(file, &range, bytes)) {
            return piece;
        }
        if !skewproof_slice::can_pause() {
            resume_unwind(Box::new(Absent));
        }
        Wait::Absent.pause();
    }
}

/// The same, unless that would mean waiting.
pub(super) fn piece_at_hand(file: &dyn SegmentFile, range: Range<u64>) -> Option<Vec<u8>> {
    checked(file, &range, file.read_at_once(range.clone())?)
}

fn checked(file: &dyn SegmentFile, range: &Range<u64>, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let parts = bytes.split_last_chunk();
    if bytes.len() as u64 == range.end - range.start
        && parts.is_some_and(|(piece, sum)| checksum(piece, range.start) == *sum)
    {
        bytes.truncate(bytes.len() - CHECKSUM_BYTES);
        return Some(bytes);
    }
    file.reject();
    None
}
