//! Adds together rows that have the same key, as far as that is cheap.
//!
//! Most of a router's keys never repeat, and a cell takes repeats anyway. So there is no full index:
//! a slot remembers only the last key that fell in it. A key is combined unless another has taken its
//! slot since it last came, so the hotter it is, the surer.

use crate::payload::{Layout, with_form};
use crate::storage::{Batch, Rows, STRIDE, Width};
use crate::word::{Boxes, Word};

const LEAST_SLOTS: usize = 256;
/// They fit a core's own cache.
const MOST_SLOTS: usize = 32 << 10;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// Some bits of the key's hash. Zero only if the slot is empty.
    tag: u32,
    row: u32,
}

pub(crate) struct Combiner {
    pub rows: Rows,
    key: Width,
    slots: Vec<Slot>,
    multiplier: u64,
}

impl Combiner {
    /// For about `rows` rows of this `width`, which start with `keys` words of key. Two hot keys that
    /// share a slot under one `seed` are unlikely to under another.
    pub fn new(width: Width, keys: usize, rows: usize, seed: usize) -> Self {
        let slots = rows.saturating_mul(2).clamp(LEAST_SLOTS, MOST_SLOTS);
        Self {
            rows: Rows::new(width),
            key: Width::of_words(keys),
            slots: vec![Slot::default(); slots.next_power_of_two()],
            multiplier: (2 * seed as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15),
        }
    }

    /// Takes at most a stride of rows.
    pub fn add(&mut self, batch: Batch<'_>, layout: &Layout, boxes: &Boxes) {
        let hashes = &mut [0; STRIDE][..batch.len()];
        match self.key.words {
            1 => self.hash_all(batch, 1, hashes),
            2 => self.hash_all(batch, 2, hashes),
            3 => self.hash_all(batch, 3, hashes),
            keys => self.hash_all(batch, keys, hashes),
        }
        let Self {
            rows, key, slots, ..
        } = self;
        let (shift, slots) = (64 - slots.len().ilog2(), &mut slots[..]);
        let (repeats, mut len) = (&mut [(0, 0); STRIDE], 0);
        // New keys come in runs, and a run is copied at once.
        let (mut run, mut next) = (0, rows.len());
        for (index, &hash) in hashes.iter().enumerate() {
            let (slot, tag) = (
                &mut slots[(hash >> shift) as usize],
                (hash >> 16) as u32 | 1,
            );
            if slot.tag == tag {
                rows.extend(batch, run..index);
                run = index;
                let pairs = rows.words(slot.row).iter().zip(batch.row(index).words);
                if pairs.take(key.words).all(|(held, new)| held == new) {
                    repeats[len] = (index as u32, slot.row);
                    (len, run) = (len + 1, index + 1);
                    continue;
                }
            }
            *slot = Slot { tag, row: next };
            next += 1;
        }
        rows.extend(batch, run..hashes.len());
        with_form!(layout.form_under(boxes), |form| {
            for &(index, row) in &repeats[..len] {
                let payload = batch.row(index as usize).after(*key);
                layout.add(form, rows.get_mut(row).after(*key), payload, boxes);
            }
        });
    }

    #[inline(always)]
    fn hash_all(&self, batch: Batch<'_>, keys: usize, hashes: &mut [u64]) {
        let mix =
            |hash: u64, word: &Word| (hash.rotate_left(26) ^ word).wrapping_mul(self.multiplier);
        for (hash, row) in hashes
            .iter_mut()
            .zip(batch.words.chunks_exact(batch.width.words))
        {
            *hash = row[..keys].iter().fold(0, mix);
        }
    }
}
