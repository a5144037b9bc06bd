//! Frame-of-reference bit-packing: words are stored as offsets from a base, each in the same number
//! of bits.
//!
//! The words are distributed round-robin over eight lanes, and each lane is a stream of bits,
//! lowest first. The lanes' 64-bit chunks are interleaved in the output. All lanes shift by the
//! same amounts, so one vector instruction serves several. Any words beyond a multiple of 64 for
//! each lane follow in a single lane.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::block::Allowance;
use crate::vectors::vectorised;

const LANES: usize = 8;
/// After this many words, each lane has filled its last chunk, whatever the width.
const ROUND: usize = 64 * LANES;
/// How many leading words may show that all 64 bits are needed.
const SAMPLE: usize = 16;

type Chunk = [u8; 8];

/// Each word is `base + (n << shift)`, where the `n`s take `bits` each.
#[derive(Serialize, Deserialize)]
pub struct Packed<B> {
    frame: Frame,
    /// Padded to whole chunks.
    bytes: B,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Frame {
    pub base: i64,
    pub shift: u8,
    pub bits: u8,
}

impl Frame {
    /// A frame that can hold all of `words`. If the first few already need nearly 64 bits, the rest
    /// are not examined.
    pub fn around(words: &[i64]) -> Self {
        match Self::narrowest(&words[..words.len().min(SAMPLE)]).bits {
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
        let (least, greatest, differing) = vectorised!({
            let (mut least, mut greatest, mut differing) = (first, first, 0);
            for &word in words {
                (least, greatest) = (word.min(least), word.max(greatest));
                differing |= word ^ first;
            }
            (least, greatest, differing)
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

impl Packed<Bytes> {
    pub fn encode(words: &[i64], frame: Frame) -> Self {
        let mut chunks: Vec<Chunk> = Vec::with_capacity(frame.bytes(words.len()) / 8);
        let (rounds, rest) = words.split_at(words.len() / ROUND * ROUND);
        if frame.bits > 0 {
            vectorised!({
                pack::<LANES>(rounds, frame, &mut chunks);
                pack::<1>(rest, frame, &mut chunks);
            });
        }
        Self {
            frame,
            bytes: chunks.into_flattened().into(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl Packed<&[u8]> {
    pub fn decode(&self, count: usize, allowance: &mut Allowance) -> Result<Vec<i64>, Malformed> {
        allowance.spend(count.saturating_mul(8))?;
        let frame @ Frame { shift, bits, .. } = self.frame;
        if bits > 64 || shift >= 64 || self.bytes.len() != frame.bytes(count) {
            return Err(Malformed::new("packed words do not fit their frame"));
        }
        // A caller that stored differences appends one more word.
        let mut words = Vec::with_capacity(count + 1);
        let in_rounds = count / ROUND * ROUND;
        let (rounds, rest) = self.bytes.split_at(frame.bytes(in_rounds));
        match bits {
            0 => words.resize(count, frame.base),
            _ => vectorised!({
                unpack::<LANES>(rounds, in_rounds, frame, &mut words);
                unpack::<1>(rest, count - in_rounds, frame, &mut words);
            }),
        }
        Ok(words)
    }
}

#[inline(always)]
fn pack<const N: usize>(words: &[i64], frame: Frame, chunks: &mut Vec<Chunk>) {
    let bits = u32::from(frame.bits);
    let (mut open, mut used) = ([0; N], 0);
    for group in words.as_chunks::<N>().0 {
        let numbers: [u64; N] =
            each(|lane| group[lane].wrapping_sub(frame.base) as u64 >> frame.shift);
        open = each(|lane| open[lane] | numbers[lane] << used);
        if used + bits >= 64 {
            chunks.extend(each::<_, N>(|lane| open[lane].to_le_bytes()));
            open = each(|lane| numbers[lane] >> 1 >> (63 - used));
        }
        used = (used + bits) % 64;
    }
    if used > 0 {
        chunks.extend(open.map(u64::to_le_bytes));
    }
}

#[inline(always)]
fn unpack<const N: usize>(bytes: &[u8], count: usize, frame: Frame, words: &mut Vec<i64>) {
    let (chunks, bits) = (
        bytes.as_chunks().0.as_chunks::<N>().0,
        usize::from(frame.bits),
    );
    let mask = u64::MAX >> (64 - bits);
    for first_bit in (0..count / N).map(|group| group * bits) {
        // A number in the last chunk does not cross into another, and the mask removes the bits of
        // the substitute.
        let low = &chunks[first_bit / 64];
        let high = chunks.get(first_bit / 64 + 1).unwrap_or(low);
        let used = first_bit % 64;
        words.extend(each::<_, N>(|lane| {
            let [low, high] = [
                u64::from_le_bytes(low[lane]),
                u64::from_le_bytes(high[lane]),
            ];
            let number = (low >> used | high << 1 << (63 - used)) & mask;
            frame.base.wrapping_add((number << frame.shift) as i64)
        }));
    }
}

/// As `std::array::from_fn`, but sure to be compiled with its caller's instructions.
#[inline(always)]
fn each<T: Copy + Default, const N: usize>(value: impl Fn(usize) -> T) -> [T; N] {
    let mut values = [T::default(); N];
    for (lane, slot) in values.iter_mut().enumerate() {
        *slot = value(lane);
    }
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_is_stored_as_described() {
        let counts = || (0..20).chain([ROUND - 1, ROUND, 2 * ROUND + 9]);
        for (bits, count) in (0..=64).flat_map(|bits| counts().map(move |count| (bits, count))) {
            let scattered = |n: usize| (n as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let number = |n| scattered(n).unbounded_shr(64 - u32::from(bits));
            let words = Vec::from_iter((0..count).map(|n| (number(n) as i64).wrapping_sub(5)));
            let frame = Frame {
                base: -5,
                shift: 0,
                bits,
            };
            let (bits, mut expected) = (usize::from(bits), vec![0; frame.bytes(count)]);
            for (n, bit) in (0..count).flat_map(|n| (0..bits).map(move |bit| (n, bit))) {
                let in_lane = n / LANES * bits + bit;
                let at = match n < count / ROUND * ROUND {
                    true => (in_lane / 64 * LANES + n % LANES) * 64 + in_lane % 64,
                    false => n * bits + bit,
                };
                expected[at / 8] |= ((number(n) >> bit) as u8 & 1) << (at % 8);
            }
            let bytes = &Packed::encode(&words, frame).bytes[..];
            assert_eq!(bytes, expected, "{count} words of {bits} bits");
            let packed = Packed { frame, bytes };
            assert_eq!(packed.decode(count, &mut Allowance::new()), Ok(words));
        }
    }
}
