//! Pre-aggregates rows that have the same key, as far as that is cheap.
//!
//! Most of a router's keys never repeat, and a cell accepts repeated keys anyway. So this is a
//! direct-mapped cache and not a full hash table: a slot remembers only the last key that fell in
//! it. A row is combined with the previous one of its key unless another key has taken the slot in
//! between, which is least likely for the hottest keys. Slots depend on the cluster's secret seed,
//! so every router combines the same input in the same way, and nobody can choose keys that evict a
//! hot one.

use skewproof_hash::Mixer;

use crate::columns::Columns;
use crate::payload::PayloadLayout;
use crate::word::Boxes;

const MIN_SLOTS: usize = 256;
/// This many slots fit in a core's private cache.
const MAX_SLOTS: usize = 64 << 10;

pub(crate) struct Combiner {
    /// Each has 16 bits of a key's hash, which are never all zero, and the low 16 of its row's
    /// number.
    slots: Vec<u32>,
    mixer: Mixer,
    /// The mixer's state before a key.
    start: u64,
}

impl Combiner {
    /// For about `rows` rows. Two hot keys that share a slot under one `variant` are unlikely to
    /// under another.
    pub fn new(rows: usize, mixer: Mixer, variant: usize) -> Self {
        let slots = rows.saturating_mul(2).clamp(MIN_SLOTS, MAX_SLOTS);
        Self {
            slots: vec![0; slots.next_power_of_two()],
            mixer,
            start: mixer.step(mixer.start(), variant as u64),
        }
    }

    /// Combines the rows from `first` on, which it has not seen, and may reorder them. The first
    /// `keys` columns are the key, and the others a payload.
    pub fn combine(
        &mut self,
        columns: &mut Columns,
        first: usize,
        keys: usize,
        layout: &PayloadLayout,
        boxes: &Boxes,
    ) {
        let mut folded = vec![self.start; columns.len() - first];
        for column in &columns.words[..keys] {
            for (folded, word) in folded.iter_mut().zip(&column[first..]) {
                *folded = self.mixer.step(*folded, *word);
            }
        }
        // A repeated row is swapped with the last remaining one, so that the rows between need not
        // be shifted.
        let (mut row, mut end, mut repeats) = (first, columns.len(), Vec::new());
        while let Some((new, earlier)) = self.enter(&folded[row - first..end - first], row) {
            row = new;
            let is_same = |earlier: &usize| {
                columns.words[..keys]
                    .iter()
                    .all(|column| column[*earlier] == column[row])
            };
            if let Some(earlier) = earlier.filter(is_same) {
                end -= 1;
                columns.swap(row, end);
                folded[row - first] = folded[end - first];
                repeats.push((earlier, end));
            } else {
                let (slot, tag) = self.find(folded[row - first]);
                self.slots[slot] = tag | u32::from(row as u16);
                row += 1;
            }
        }
        layout.add_rows(
            &mut columns.words[keys..],
            &mut columns.sums,
            &repeats,
            boxes,
        );
        columns.truncate(end);
    }

    /// Enters rows from number `first` on, until one seems to have come before. Returns it, and
    /// the row that it may repeat.
    #[inline]
    fn enter(&mut self, folded: &[u64], first: usize) -> Option<(usize, Option<usize>)> {
        for (row, &folded) in (first..).zip(folded) {
            let (slot, tag) = self.find(folded);
            let slot = &mut self.slots[slot];
            if *slot >> 16 == tag >> 16 {
                let between = (row as u16).wrapping_sub(*slot as u16).wrapping_sub(1);
                return Some((row, row.checked_sub(usize::from(between) + 1)));
            }
            *slot = tag | u32::from(row as u16);
        }
        None
    }

    /// A key's slot, and the top half of what it puts there.
    #[inline(always)]
    fn find(&self, folded: u64) -> (usize, u32) {
        let hash = folded.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = (hash >> 48) as usize & (self.slots.len() - 1);
        (slot, ((hash >> 32) as u32 | 1) << 16)
    }
}
