//! Says which slots hold a pane, and where to look for the panes that have expired.
//!
//! Slots are managed in *chunks* of 64. Panes that arrive together share a chunk, and mostly
//! expire together too. So it is enough to file each chunk under its earliest expiry, and to scan a
//! chunk when that time comes. That costs under a byte for each pane, whether a range moves in a
//! dozen steps or continuously.
//!
//! A chunk is filled again once a quarter of it is free, and the lowest such chunk goes first. New
//! panes therefore stay together, in few pages, and the highest chunks drain when the load falls.
//!
//! **Invariant:** every slot in use is in a chunk that is filed no later than the slot's expiry.

use std::collections::BTreeSet;

pub(super) const CHUNK_SLOTS: u32 = u64::BITS;

/// A chunk with fewer free slots than this is not filled, so holes waste under a quarter of all.
const ROOMY_SLOTS: u32 = CHUNK_SLOTS / 4;

/// About what a chunk's entries in the two sets take.
const ENTRY_BYTES: usize = 32;

#[derive(Clone, Copy, Default)]
struct Chunk {
    /// A bit for each slot that is in use.
    used: u64,
    filed_under: Option<i64>,
}

#[derive(Default)]
pub(super) struct Calendar {
    chunks: Vec<Chunk>,
    filed: BTreeSet<(i64, u32)>,
    /// The chunk that takes new panes until it is full.
    filling: Option<u32>,
    /// The other chunks that are at least a quarter free.
    roomy: BTreeSet<u32>,
    used: usize,
}

impl Calendar {
    /// How many slots are in use.
    pub fn used(&self) -> usize {
        self.used
    }

    /// Every slot is below this.
    pub fn slots(&self) -> u32 {
        self.chunks.len() as u32 * CHUNK_SLOTS
    }

    /// Takes a free slot for a pane that expires at this time.
    #[inline]
    pub fn allocate(&mut self, expiry: i64) -> u32 {
        let number = self.filling.unwrap_or_else(|| self.next_to_fill());
        let chunk = &mut self.chunks[number as usize];
        let position = chunk.used.trailing_ones();
        chunk.used |= 1 << position;
        self.filling = (chunk.used != u64::MAX).then_some(number);
        if chunk.filed_under.is_none_or(|earliest| expiry < earliest) {
            self.file(number, Some(expiry));
        }
        self.used += 1;
        number * CHUNK_SLOTS + position
    }

    #[cold]
    fn next_to_fill(&mut self) -> u32 {
        self.roomy.pop_first().unwrap_or_else(|| {
            self.chunks.push(Chunk::default());
            self.chunks.len() as u32 - 1
        })
    }

    #[inline]
    pub fn release(&mut self, slot: u32) {
        let (number, bit) = (slot / CHUNK_SLOTS, 1 << (slot % CHUNK_SLOTS));
        let used = &mut self.chunks[number as usize].used;
        debug_assert!(*used & bit != 0, "a slot is released once");
        *used &= !bit;
        self.used -= 1;
        if used.count_zeros() == ROOMY_SLOTS && self.filling != Some(number) {
            self.roomy.insert(number);
        }
    }

    fn file(&mut self, number: u32, earliest: Option<i64>) {
        let filed_under = &mut self.chunks[number as usize].filed_under;
        if let Some(old) = std::mem::replace(filed_under, earliest) {
            self.filed.remove(&(old, number));
        }
        self.filed.extend(earliest.map(|time| (time, number)));
    }

    /// Whether some slot may have expired by `now`.
    pub fn has_due(&self, now: i64) -> bool {
        self.filed.first().is_some_and(|&(time, _)| time <= now)
    }

    /// Shows `expired` those slots of the next chunk that have expired by `now`. The caller must
    /// release them all, because the chunk is then filed as if they were gone.
    pub fn take_due(
        &mut self,
        now: i64,
        expiry: impl Fn(u32) -> i64,
        mut expired: impl FnMut(u32),
    ) {
        let Some(&(_, number)) = self.filed.first() else {
            return;
        };
        let mut earliest = None::<i64>;
        for slot in slots_of(number, self.chunks[number as usize].used) {
            match expiry(slot) {
                time if time <= now => expired(slot),
                time => earliest = Some(earliest.map_or(time, |other| other.min(time))),
            }
        }
        self.file(number, earliest);
    }

    /// The slots that are in use, in ascending order.
    pub fn in_use(&self) -> impl Iterator<Item = u32> {
        ((0..).zip(&self.chunks)).flat_map(|(number, chunk)| slots_of(number, chunk.used))
    }

    /// Whether a slot is in use in any of the chunks that cover these.
    pub fn any_in_use(&self, first: u32, len: u32) -> bool {
        let chunks = self.chunks.iter().skip((first / CHUNK_SLOTS) as usize);
        (chunks.take(len.div_ceil(CHUNK_SLOTS) as usize)).any(|chunk| chunk.used != 0)
    }

    /// Gives up the free chunks at the end.
    pub fn trim(&mut self) {
        while self.chunks.last().is_some_and(|chunk| chunk.used == 0) {
            let number = self.chunks.len() as u32 - 1;
            self.file(number, None);
            self.roomy.remove(&number);
            self.filling.take_if(|filling| *filling == number);
            self.chunks.pop();
        }
    }

    pub fn bytes(&self) -> usize {
        self.chunks.len() * (size_of::<Chunk>() + ENTRY_BYTES)
    }
}

fn slots_of(chunk: u32, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let position = (bits != 0).then(|| bits.trailing_zeros())?;
        bits &= bits - 1;
        Some(chunk * CHUNK_SLOTS + position)
    })
}
