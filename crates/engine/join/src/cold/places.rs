//! Remembers in which copy, and at which row, a search last found a frozen entry.
//!
//! Reading it there again takes one block for many entries, where the first copy would take one for each.
//! An entry may take any of a few slots, and displaces another only if all of those are taken.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// An entry's [name](super::segment::Segment::name_of), and its copy above its row. Copy 0 means none.
type Slot = ((u32, u32), u32);
const WAYS: usize = 4;
const ROW_BITS: u32 = super::freeze::MAX_SEGMENT_ROWS.ilog2();

/// Readers share it, but only ever on one thread at a time.
#[derive(Default)]
pub(crate) struct Places {
    slots: Mutex<Vec<Slot>>,
    /// How many there are once any is needed.
    len: usize,
}

impl Places {
    fn lock(&self) -> MutexGuard<'_, Vec<Slot>> {
        self.slots.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A small change is ignored, since any other forgets every place.
    pub(super) fn set_limit(&mut self, bytes: usize) {
        let len = bytes / size_of::<Slot>();
        if len.abs_diff(self.len) > self.len / 3 {
            (self.slots, self.len) = (Mutex::default(), len);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.lock()[..])
    }

    fn ways(&self, (segment, position): (u32, u32)) -> Range<usize> {
        let hash =
            (u64::from(segment) << 32 | u64::from(position)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let first = ((u128::from(hash) * self.len as u128) >> 64) as usize;
        first..self.len.min(first + WAYS)
    }

    pub fn get(&self, name: (u32, u32)) -> Option<(u32, u32)> {
        let (_, place) = *(self.lock().get(self.ways(name))?.iter()).find(|it| it.0 == name)?;
        (place != 0).then_some((place >> ROW_BITS, place % (1 << ROW_BITS)))
    }

    pub fn insert(&self, name: (u32, u32), (copy, row): (u32, u32)) {
        let mut slots = self.lock();
        slots.resize(self.len, Slot::default());
        let ways = &mut slots[self.ways(name)];
        let way = ways.iter().position(|it| it.0 == name || it.1 == 0);
        let slot = ways.get_mut(way.unwrap_or(row as usize % WAYS));
        let place = copy
            .checked_mul(1 << ROW_BITS)
            .filter(|_| row >> ROW_BITS == 0);
        if let Some((slot, place)) = slot.zip(place) {
            *slot = (name, place | row);
        }
    }
}
