//! Which of a segment's rows are *live*, now and at the versions that are still readable.
//!
//! A row's *position* is its place in the segment's first order. Rows *enter* in order of position, as
//! they are taken out of the hot table, and one that has changed meanwhile is passed over. A row
//! *leaves* when it thaws, and never comes back. A version may be sealed twice, so moments are
//! counted in seals.

use std::collections::VecDeque;
use std::sync::Arc;

use skewproof_hash::Map;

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
    /// The rows that have left since the oldest readable version, with the first seal that lacks them.
    left: Map<u32, u64>,
    left_in_order: VecDeque<(u64, u32)>,
}

impl Liveness {
    pub(super) fn new(rows: u32) -> Self {
        let none = Arc::new(vec![0; PAGE_ROWS.min(rows as usize).div_ceil(64)]);
        Self {
            pages: vec![(none, 0); (rows as usize).div_ceil(PAGE_ROWS)],
            ..Self::default()
        }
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

    /// Returns whether the row was live.
    pub(super) fn leave(&mut self, position: u32, seal: Option<u64>) -> bool {
        if !self.is_live(position) {
            return false;
        }
        self.flip(position);
        self.live -= 1;
        if let Some(seal) = seal {
            self.left.insert(position, seal);
            self.left_in_order.push_back((seal, position));
        }
        true
    }

    /// No row from this position on was live at a seal.
    pub fn entered_by(&self, seal: u64) -> u32 {
        let earlier = self.entered.iter().rfind(|it| it.0 <= seal);
        earlier.map_or(0, |it| it.1)
    }

    #[inline]
    pub fn was_live(&self, position: u32, seal: u64) -> bool {
        position < self.entered_by(seal)
            && (self.is_live(position) || self.left.get(&position).is_some_and(|at| *at > seal))
    }

    /// The rows that are live at just one of two seals.
    pub fn moved(&self, old: u64, new: u64) -> impl Iterator<Item = u32> {
        let entered = self.entered_by(old)..self.entered_by(new);
        let after = |seal| self.left_in_order.partition_point(|it| it.0 <= seal);
        let left = self.left_in_order.range(after(old)..after(new));
        let first = entered.start;
        (left.map(|it| it.1).filter(move |at| *at < first))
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
        while let Some((_, position)) = self.left_in_order.pop_front_if(|it| it.0 <= oldest) {
            self.left.remove(&position);
        }
        if self.left.len() * 4 < self.left.capacity() {
            self.left.shrink_to_fit();
            self.left_in_order.shrink_to_fit();
        }
    }

    /// Whether no row is live at any readable version.
    pub(super) fn is_spent(&self) -> bool {
        self.live == 0 && self.left.is_empty()
    }

    /// The part of [`Self::bytes`] that only old versions need.
    pub(super) fn undo_bytes(&self) -> usize {
        self.left.allocation_size() + self.left_in_order.capacity() * size_of::<(u64, u32)>()
    }

    pub(super) fn bytes(&self) -> usize {
        self.pages.len() * self.pages.first().map_or(0, |it| size_of_val(&it.0[..]))
            + self.undo_bytes()
            + self.entered.capacity() * size_of::<(u64, u32)>()
    }
}
