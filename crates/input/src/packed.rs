//! Words that each take the same number of bits.
//!
//! Eight words of `n` bits fill `n` bytes. So they are packed eight at a time, by code that is compiled
//! for each width and so has no shift or place left to work out.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::block::Allowance;

const GROUP: usize = 8;
/// The most that is read or written from the start of a group.
const WINDOW_BYTES: usize = 8 * GROUP;

/// The instances of a function for the widths from 1 to 64.
macro_rules! by_width {
    ($function:ident) => { by_width!($function, 0 8 16 24 32 40 48 56) };
    ($function:ident, $($from:literal)*) => {
        [$(
            $function::<{ $from + 1 }>, $function::<{ $from + 2 }>,
            $function::<{ $from + 3 }>, $function::<{ $from + 4 }>,
            $function::<{ $from + 5 }>, $function::<{ $from + 6 }>,
            $function::<{ $from + 7 }>, $function::<{ $from + 8 }>,
        )*]
    };
}

type Pack = fn(&[i64], Frame, &mut [u8]);
type Unpack = fn(&Packed, usize, &mut Vec<i64>);
static PACK: [Pack; 64] = by_width!(pack);
static UNPACK: [Unpack; 64] = by_width!(unpack);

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
    /// One that holds all of `words`. If the first few need nearly every bit, the rest are not read.
    pub fn around(words: &[i64]) -> Self {
        match Self::narrowest(&words[..words.len().min(2 * GROUP)]).bits {
            63.. => Self {
                base: 0,
                shift: 0,
                bits: 64,
            },
            _ => Self::narrowest(words),
        }
    }

    fn narrowest(words: &[i64]) -> Self {
        let first = words.first().copied().unwrap_or(0);
        let (mut least, mut greatest, mut differing) = (first, first, 0);
        for &word in words {
            differing |= word ^ first;
            // One test that is easy to predict beats a minimum and a maximum, which the compiler
            // would put in vectors that cannot compare 64 bits.
            if word.wrapping_sub(least) as u64 > greatest.wrapping_sub(least) as u64 {
                std::hint::cold_path();
                (least, greatest) = (word.min(least), word.max(greatest));
            }
        }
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
        let mut bytes = vec![0; length + WINDOW_BYTES];
        if frame.bits > 0 {
            PACK[usize::from(frame.bits) - 1](words, frame, &mut bytes);
        }
        bytes.truncate(length);
        Self {
            frame,
            bytes: bytes.into(),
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
        // A caller that stored steps adds one more word.
        let mut words = Vec::with_capacity(count + GROUP);
        match bits {
            0 => words.resize(count, base),
            _ => UNPACK[usize::from(bits) - 1](self, count, &mut words),
        }
        Ok(words)
    }
}

fn pack<const BITS: usize>(words: &[i64], frame: Frame, bytes: &mut [u8]) {
    let (groups, rest) = words.as_chunks::<GROUP>();
    let last = std::array::from_fn(|at| rest.get(at).copied().unwrap_or(frame.base));
    for index in 0..words.len().div_ceil(GROUP) {
        let mut chunks = [0u64; GROUP + 1];
        for (at, word) in groups.get(index).unwrap_or(&last).iter().enumerate() {
            let number = word.wrapping_sub(frame.base) as u64 >> frame.shift;
            let (chunk, used) = (at * BITS / 64, at * BITS % 64);
            chunks[chunk] |= number << used;
            if used + BITS > 64 {
                chunks[chunk + 1] |= number >> (64 - used);
            }
        }
        // The next group overwrites what this one does not need of its last chunk.
        let window = &mut bytes[index * BITS..][..BITS.next_multiple_of(8)];
        for (place, chunk) in window.as_chunks_mut().0.iter_mut().zip(chunks) {
            *place = chunk.to_le_bytes();
        }
    }
}

fn unpack<const BITS: usize>(packed: &Packed, count: usize, words: &mut Vec<i64>) {
    let (Frame { base, shift, .. }, bytes) = (packed.frame, &packed.bytes[..]);
    let mut padded = [0; WINDOW_BYTES];
    for index in 0..count.div_ceil(GROUP) {
        let rest = &bytes[index * BITS..];
        let window: &[u8; WINDOW_BYTES] = rest.first_chunk().unwrap_or_else(|| {
            padded[..rest.len()].copy_from_slice(rest);
            &padded
        });
        let chunks = window.as_chunks().0;
        let mut group = [0; GROUP];
        for (at, word) in group.iter_mut().enumerate() {
            let (chunk, used) = (at * BITS / 64, at * BITS % 64);
            let mut number = u64::from_le_bytes(chunks[chunk]) >> used;
            if used + BITS > 64 {
                number |= u64::from_le_bytes(chunks[chunk + 1]) << (64 - used);
            }
            *word = base.wrapping_add(((number & u64::MAX >> (64 - BITS)) << shift) as i64);
        }
        words.extend_from_slice(&group);
    }
    words.truncate(count);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_is_stored_lowest_bit_first() {
        for (bits, count) in (0..=64).flat_map(|bits| (0..20).map(move |count| (bits, count))) {
            let scattered = |n: u64| (n + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let numbers = (0..count).map(|n| scattered(n).unbounded_shr(64 - u32::from(bits)));
            let words: Vec<_> = numbers
                .clone()
                .map(|n| (n as i64).wrapping_sub(5))
                .collect();
            let frame = Frame {
                base: -5,
                shift: 0,
                bits,
            };
            let mut expected = vec![0; frame.bytes(words.len())];
            let each_bit = numbers.flat_map(|n| (0..bits).map(move |bit| (n >> bit) as u8 & 1));
            for (at, bit) in each_bit.enumerate() {
                expected[at / 8] |= bit << (at % 8);
            }
            let packed = Packed::encode(&words, frame);
            assert_eq!(packed.bytes, expected, "{count} words of {bits} bits");
            assert_eq!(packed.decode(words.len(), &mut Allowance::new()), Ok(words));
        }
    }
}
