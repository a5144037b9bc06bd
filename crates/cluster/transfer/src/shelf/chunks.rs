//! The parts of segments that have lately been read from the store, or are on their way.
//!
//! Nothing here is checked, since each block of a segment has a checksum of its own.
//!
//! A reader never waits here, since its thread must go on answering pings. It pauses or starts again until the bytes have come.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use skewproof_net::lock;

pub(super) const CHUNK_BYTES: u64 = 16 << 10;
const MAX_CHUNKS: usize = 1024;

/// A segment's number, and a chunk's place in it.
type Name = (u64, u64);

#[derive(Default)]
pub(super) struct Chunks {
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    /// `None` for one that has only been asked for.
    chunks: BTreeMap<Name, Option<Bytes>>,
    oldest_first: VecDeque<Name>,
}

fn places(range: &Range<u64>) -> Range<u64> {
    range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)
}

impl Chunks {
    /// Returns the stretches of whole chunks that the caller must fetch for some ranges.
    pub fn ask(&self, segment: u64, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let (mut held, mut stretches) = (lock(&self.held), Vec::<Range<u64>>::new());
        for place in ranges.iter().flat_map(places) {
            held.chunks.entry((segment, place)).or_insert_with(|| {
                let start = place * CHUNK_BYTES;
                let before = stretches.pop_if(|last| last.end == start);
                stretches.push(before.map_or(start, |it| it.start)..start + CHUNK_BYTES);
                None
            });
        }
        stretches
    }

    /// Takes a stretch that has been fetched.
    pub fn fill(&self, segment: u64, start: u64, bytes: &Bytes) {
        let held = &mut *lock(&self.held);
        for (place, chunk) in (start / CHUNK_BYTES..).zip(bytes.chunks(CHUNK_BYTES as usize)) {
            if let Some(asked) = held.chunks.get_mut(&(segment, place)) {
                *asked = Some(bytes.slice_ref(chunk));
                held.oldest_first.push_back((segment, place));
            }
        }
        let excess = held.oldest_first.len().saturating_sub(MAX_CHUNKS);
        (held.oldest_first.drain(..excess)).for_each(|name| drop(held.chunks.remove(&name)));
    }

    /// A range that has been asked for, if it has come.
    pub fn read(&self, segment: u64, range: Range<u64>) -> Option<Vec<u8>> {
        let held = lock(&self.held);
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        for place in places(&range) {
            let chunk = held.chunks.get(&(segment, place))?.as_ref()?;
            let within = |at: u64| {
                chunk
                    .len()
                    .min(at.saturating_sub(place * CHUNK_BYTES) as usize)
            };
            bytes.extend_from_slice(&chunk[within(range.start)..within(range.end)]);
        }
        Some(bytes)
    }

    pub fn forget(&self, segment: u64) {
        let own = (segment, 0)..(segment + 1, 0);
        (lock(&self.held).chunks.extract_if(own, |_, _| true)).for_each(drop);
    }
}
