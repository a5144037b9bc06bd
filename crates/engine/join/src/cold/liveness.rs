//! Which of a segment's rows are *live*, now and at the versions that are still readable.
//!
//! A row's *position* is its place in the segment's first order. Rows *enter* in order of position, as
//! they are taken out of the hot table, and one that has changed meanwhile is passed over. A row
//! *leaves* when it thaws, and never comes back. A version may be sealed twice, so moments are
//! counted in seals.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use super::ones;
use crate::storage::{PAGE_ROWS, UNSEALED};

/// A bit for each position of a page.
pub(super) type LiveBits = Arc<Vec<u64>>;

#[inline]
pub(super) fn has(bits: &[u64], position: u32) -> bool {
    bits[position as usize % PAGE_ROWS / 64] >> (position % 64) & 1 != 0
}

#[derive(Default)]
pub(crate) struct Liveness {
    /// Each with a version after which it has not changed.
    pub(super) pages: Vec<(LiveBits, u64)>,
    is_unsealed: bool,
    pub live: u32,
    /// The rest is kept only for the root factor. By each of these seals, all rows under this
    /// position had had their turn to enter.
    entered: Vec<(u64, u32)>,
    /// The rows that have left since the oldest readable version, as bits. They are filed by their stretch of
    /// 64 positions and by the first seal that lacks them, and those pairs are also listed the other way round.
    left: BTreeMap<(u32, u64), u64>,
    left_in_order: VecDeque<(u64, u32)>,
    /// The rows that have entered since then, in order.
    origins: VecDeque<Origin>,
}

/// The hot row that one position was taken from, and the stamp that it had until then.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub position: u32,
    pub row: u32,
    pub stamp: u64,
}

impl Liveness {
    pub(super) fn new(rows: u32) -> Self {
        let none = Arc::new(vec![0; PAGE_ROWS.min(rows as usize).div_ceil(64)]);
        Self {
            pages: vec![(none, 0); (rows as usize).div_ceil(PAGE_ROWS)],
            ..Self::default()
        }
    }

    /// Gives a segment that has just been opened its saved pages, which hold from the first version on.
    pub(super) fn restore(
        &mut self,
        rows: u32,
        pages: impl IntoIterator<Item = (usize, LiveBits)>,
    ) -> Option<()> {
        for (place, bits) in pages {
            self.live += bits.iter().map(|it| it.count_ones()).sum::<u32>();
            *self.pages.get_mut(place)? = (bits, UNSEALED);
        }
        (self.entered, self.is_unsealed) = (vec![(0, rows)], true);
        Some(())
    }

    #[inline]
    pub fn is_live(&self, position: u32) -> bool {
        has(&self.pages[position as usize / PAGE_ROWS].0, position)
    }

    pub(super) fn first_live(&self) -> Option<u32> {
        let words = (0..)
            .step_by(64)
            .zip(self.pages.iter().flat_map(|it| it.0.iter()));
        words
            .filter(|(_, bits)| **bits != 0)
            .map(|(first, bits)| first + bits.trailing_zeros())
            .next()
    }

    fn flip(&mut self, position: u32) {
        let (bits, changed_at) = &mut self.pages[position as usize / PAGE_ROWS];
        Arc::make_mut(bits)[position as usize % PAGE_ROWS / 64] ^= 1 << (position % 64);
        (*changed_at, self.is_unsealed) = (UNSEALED, true);
    }

    /// `seal` is the next one, if readers see these rows.
    pub(super) fn enter(&mut self, position: u32, seal: Option<u64>) {
        self.flip(position);
        self.live += 1;
        if let Some(seal) = seal {
            self.entered.pop_if(|last| last.0 == seal);
            self.entered.push((seal, position + 1));
        }
    }

    pub(super) fn note_origins(&mut self, origins: impl Iterator<Item = Origin>) {
        self.origins.extend(origins);
    }

    /// Those of the rows that entered between two seals, and are live at the later.
    pub(super) fn origins(&self, old: u64, new: u64) -> impl Iterator<Item = Origin> {
        let after = |seal| {
            let entered = self.entered_by(seal);
            self.origins.partition_point(|it| it.position < entered)
        };
        let entered = self.origins.range(after(old)..after(new)).copied();
        entered.filter(move |it| self.was_live(it.position, new))
    }

    /// Returns whether the row was live.
    pub(super) fn leave(&mut self, position: u32, seal: Option<u64>) -> bool {
        if !self.is_live(position) {
            return false;
        }
        self.flip(position);
        self.live -= 1;
        if let Some(seal) = seal {
            let bits = self.left.entry((position / 64, seal)).or_default();
            (self.left_in_order).extend((*bits == 0).then_some((seal, position / 64)));
            *bits |= 1 << (position % 64);
        }
        true
    }

    /// For some rows of one page, which readers do not see.
    pub(super) fn leave_all(&mut self, positions: Range<u32>) {
        let (bits, changed_at) = &mut self.pages[positions.start as usize / PAGE_ROWS];
        let bits = Arc::make_mut(bits);
        for first in (positions.start / 64 * 64..positions.end).step_by(64) {
            let from = |position: u32| u64::MAX.unbounded_shl(position.saturating_sub(first));
            let word = &mut bits[first as usize % PAGE_ROWS / 64];
            let leaving = *word & from(positions.start) & !from(positions.end);
            (*word, self.live) = (*word ^ leaving, self.live - leaving.count_ones());
        }
        (*changed_at, self.is_unsealed) = (UNSEALED, true);
    }

    /// No row from this position on was live at a seal.
    pub fn entered_by(&self, seal: u64) -> u32 {
        let earlier = &self.entered[..self.entered.partition_point(|it| it.0 <= seal)];
        earlier.last().map_or(0, |it| it.1)
    }

    #[inline]
    pub fn was_live(&self, position: u32, seal: u64) -> bool {
        let later = || (self.left).range((position / 64, seal + 1)..(position / 64 + 1, 0));
        position < self.entered_by(seal)
            && (self.is_live(position) || later().any(|it| it.1 >> (position % 64) & 1 != 0))
    }

    /// The bits of a stretch of 64 positions at a seal, by which those under `entered` had had their turn.
    fn stretch_at(&self, stretch: u32, (seal, entered): (u64, u32)) -> u64 {
        let first = stretch as usize * 64;
        let now = self.pages[first / PAGE_ROWS].0[first % PAGE_ROWS / 64];
        let later = self.left.range((stretch, seal + 1)..(stretch + 1, 0));
        let unentered = u64::MAX.unbounded_shl(entered.saturating_sub(stretch * 64));
        later.fold(now, |bits, it| bits | it.1) & !unentered
    }

    /// The rows that are live at a seal, but for those that another cell has at one of its own.
    pub fn beyond<'a>(
        &'a self,
        seal: u64,
        other: Option<(&'a Self, u64)>,
    ) -> impl Iterator<Item = u32> {
        let entered = self.entered_by(seal);
        let other = other.map(|(other, seal)| (other, (seal, other.entered_by(seal))));
        (0..entered.div_ceil(64)).flat_map(move |stretch| {
            let shared = other.map_or(0, |(other, at)| other.stretch_at(stretch, at));
            let own = self.stretch_at(stretch, (seal, entered));
            ones(own & !shared).map(move |bit| stretch * 64 + bit)
        })
    }

    /// The rows that are live at just one of two seals.
    pub fn moved(&self, old: u64, new: u64) -> impl Iterator<Item = u32> {
        let entered = self.entered_by(old)..self.entered_by(new);
        let after = |seal| self.left_in_order.partition_point(|it| it.0 <= seal);
        let left = self.left_in_order.range(after(old)..after(new));
        let first = entered.start;
        let positions = |&(seal, stretch): &(u64, u32)| {
            ones(self.left[&(stretch, seal)]).map(move |bit| stretch * 64 + bit)
        };
        (left.flat_map(positions).filter(move |at| *at < first))
            .chain(entered.filter(move |at| self.was_live(*at, new)))
    }

    pub(super) fn seal(&mut self, version: u64) {
        if std::mem::take(&mut self.is_unsealed) {
            (self.pages.iter_mut())
                .for_each(|(_, changed_at)| *changed_at = version.min(*changed_at));
        }
    }

    /// Forgets what only seals before `oldest` need.
    pub(super) fn retain(&mut self, oldest: u64) {
        while let Some((seal, stretch)) = self.left_in_order.pop_front_if(|it| it.0 <= oldest) {
            self.left.remove(&(stretch, seal));
        }
        if self.origins.capacity() > 0 {
            let entered = self.entered_by(oldest);
            while (self.origins.pop_front_if(|it| it.position < entered)).is_some() {}
            if self.origins.len() * 4 < self.origins.capacity() {
                self.origins.shrink_to_fit();
            }
        }
        // A slow round has an item here for each of thousands of versions.
        let passed = self.entered.partition_point(|it| it.0 <= oldest);
        if passed > 1 {
            self.entered.drain(..passed - 1);
            self.entered.shrink_to(2 * self.entered.len());
        }
        if self.left.len() * 4 < self.left_in_order.capacity() {
            self.left_in_order.shrink_to_fit();
        }
    }

    /// Whether no row is live at any readable version.
    pub(super) fn is_spent(&self) -> bool {
        self.live == 0 && self.left.is_empty()
    }

    /// The part of [`Self::bytes`] that only old versions need.
    pub(super) fn undo_bytes(&self) -> usize {
        self.left.len() * 2 * size_of::<(u32, u64, u64)>()
            + self.left_in_order.capacity() * size_of::<(u64, u32)>()
            + self.origins.capacity() * size_of::<Origin>()
    }

    pub(super) fn bytes(&self) -> usize {
        self.pages.len() * self.pages.first().map_or(0, |it| size_of_val(&it.0[..]))
            + self.undo_bytes()
            + self.entered.capacity() * size_of::<(u64, u32)>()
    }
}
