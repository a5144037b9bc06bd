//! Words that each take the same number of bits.

use std::hint::select_unpredictable;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::block::Allowance;

/// Each word is `base + (n << shift)`, where the `n`s take `bits` each, lowest bit first.
#[derive(Serialize, Deserialize)]
pub struct Packed {
    frame: Frame,
    /// Padded to whole words.
    bytes: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Frame {
    pub base: i64,
    pub shift: u8,
    pub bits: u8,
}

impl Frame {
    /// The narrowest that holds all of `words`.
    pub fn around(words: &[i64]) -> Self {
        let first = words.first().copied().unwrap_or(0);
        let (least, greatest, differing) =
            (words.iter()).fold((first, first, 0), |(least, greatest, differing), &word| {
                (
                    word.min(least),
                    word.max(greatest),
                    differing | word ^ first,
                )
            });
        let shift = (differing.trailing_zeros() % 64) as u8;
        Self {
            base: least,
            shift,
            bits: bits_in(greatest.abs_diff(least) >> shift),
        }
    }

    pub fn bytes(self, count: usize) -> usize {
        8 * (count * usize::from(self.bits)).div_ceil(64)
    }
}

pub fn bits_in(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()) as u8
}

impl Packed {
    pub fn encode(words: &[i64], frame: Frame) -> Self {
        let length = frame.bytes(words.len());
        let mut chunks = vec![[0; 8]; length / 8 + 1];
        let (mut pending, mut bit) = (0, 0);
        // Every word writes its chunk, full or not, which costs less than guessing when it is.
        for word in words {
            let number = word.wrapping_sub(frame.base) as u64 >> frame.shift;
            let (at, used) = (bit / 64, bit % 64);
            pending |= number << used;
            chunks[at] = pending.to_le_bytes();
            bit += usize::from(frame.bits);
            pending = select_unpredictable(bit / 64 > at, number >> 1 >> (63 - used), pending);
        }
        chunks[bit / 64] = pending.to_le_bytes();
        chunks.truncate(length / 8);
        Self {
            frame,
            bytes: chunks.into_flattened().into(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn decode(&self, count: usize, allowance: &mut Allowance) -> Result<Vec<i64>, Malformed> {
        allowance.spend(count.saturating_mul(8))?;
        let Frame { base, shift, bits } = self.frame;
        if bits > 64 || shift >= 64 || self.bytes.len() != self.frame.bytes(count) {
            return Err(Malformed::new("packed words do not fit their frame"));
        }
        let (bytes, bits) = (&self.bytes[..], usize::from(bits));
        let mask = ((1u128 << bits) - 1) as u64;
        let word = |number: u64| base.wrapping_add(((number & mask) << shift) as i64);
        // A caller that stored steps adds one more word.
        let mut words = Vec::with_capacity(count + 1);
        let starts = (0..count).map(|index| index * bits);
        match bits {
            0 => words.resize(count, base),
            // Wherever these start in a byte, they end within eight.
            1..=57 | 64 => words.extend(
                starts.map(|bit| word(u64::from_le_bytes(window(bytes, bit / 8)) >> (bit % 8))),
            ),
            _ => words.extend(starts.map(|bit| {
                word((u128::from_le_bytes(window(bytes, bit / 8)) >> (bit % 8)) as u64)
            })),
        }
        Ok(words)
    }
}

/// The bytes from `start`, with zeros beyond the end.
#[inline(always)]
fn window<const N: usize>(bytes: &[u8], start: usize) -> [u8; N] {
    let rest = &bytes[start..];
    let padded = || std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
    rest.first_chunk().copied().unwrap_or_else(padded)
}
