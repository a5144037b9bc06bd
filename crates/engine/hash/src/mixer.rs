//! The fast keyed hash, which costs one multiplication for each word and one to finish.
//!
//! A step is `state = fold((state ^ word) * multiplier)`, where the product has 128 bits and `fold`
//! is the exclusive or of its halves. The first state and the multiplier are both secret.
//!
//! # Why chosen keys fail
//!
//! A secret first state is not enough. It cancels in the difference between two keys, and under a
//! known multiplier some differences give known results: flipping a word's top bit adds a constant
//! to the product, and the next word can undo that. Each such pair of words doubles the number of
//! keys that collide under every seed.
//!
//! Here, two words that differ by `d` give products that differ by `d * multiplier`. Whatever `d`
//! is, those 128 bits hold all 62 secret bits of the multiplier, and the fold keeps both halves, so
//! there is no difference for the next word to undo without guessing it. Users' data is only ever
//! one operand, and is masked by the state, so nobody can make a product zero and erase the words
//! before it, as they can where two input words are multiplied together.
//!
//! This is not a cryptographic function: its outputs could betray its key. They must never be shown
//! to a user, not even as the order of a result, unless the key is then discarded. [`Seed::hash`](crate::Seed::hash) is for those
//! that are.

use std::fmt;
use std::hash::{BuildHasher, Hasher};

use serde::{Deserialize, Serialize};

/// The key of a fast hash. The default is a new secret one.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mixer {
    start: u64,
    multiplier: u64,
}

impl Mixer {
    pub(crate) const fn from_secrets([start, multiplier]: [u64; 2]) -> Self {
        Self {
            start,
            multiplier: multiplier | 1 << 63 | 1,
        }
    }

    /// The state before any word.
    #[inline(always)]
    pub fn start(&self) -> u64 {
        self.start
    }

    /// The state after one more word. Nobody can make two states equal, but those of a run of
    /// integers lie evenly spaced, so a state must be mixed again before some of its bits are used.
    #[inline(always)]
    pub fn step(&self, state: u64, word: u64) -> u64 {
        folded_product(state ^ word, self.multiplier)
    }

    /// The hash of a key. All keys that are compared must have the same length.
    #[inline(always)]
    pub fn hash_words(&self, words: &[u64]) -> u64 {
        finish((words.iter()).fold(self.start, |state, &word| self.step(state, word)))
    }
}

#[inline(always)]
fn folded_product(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}

/// Without this, an unlucky multiplier would crowd a run of integers into a few buckets.
#[inline(always)]
fn finish(state: u64) -> u64 {
    folded_product(state, 0x9e37_79b9_7f4a_7c15)
}

impl Default for Mixer {
    fn default() -> Self {
        Self::from_secrets(crate::draw_secrets())
    }
}

impl fmt::Debug for Mixer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Mixer").finish_non_exhaustive()
    }
}

impl BuildHasher for Mixer {
    type Hasher = Mixing;

    #[inline]
    fn build_hasher(&self) -> Mixing {
        Mixing {
            mixer: *self,
            state: self.start,
        }
    }
}

/// A [`Mixer`]'s hash in progress.
pub struct Mixing {
    mixer: Mixer,
    state: u64,
}

impl Hasher for Mixing {
    /// The length comes first, so that neither padding nor a boundary between two texts can be
    /// taken for data.
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.write_usize(bytes.len());
        let (words, rest) = bytes.as_chunks();
        for word in words {
            self.write_u64(u64::from_le_bytes(*word));
        }
        match bytes.last_chunk() {
            _ if rest.is_empty() => {}
            Some(last) => self.write_u64(u64::from_le_bytes(*last)),
            None => {
                self.write_u64((rest.iter()).fold(0, |word, &byte| word << 8 | u64::from(byte)))
            }
        }
    }

    #[inline]
    fn write_u8(&mut self, number: u8) {
        self.write_u64(number.into());
    }

    #[inline]
    fn write_u32(&mut self, number: u32) {
        self.write_u64(number.into());
    }

    #[inline]
    fn write_u64(&mut self, number: u64) {
        self.state = self.mixer.step(self.state, number);
    }

    #[inline]
    fn write_usize(&mut self, number: usize) {
        self.write_u64(number as u64);
    }

    #[inline]
    fn finish(&self) -> u64 {
        finish(self.state)
    }
}
