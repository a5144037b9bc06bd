//! A column of 64-bit words, stored in as few bits as a cheap look at it can find.
//!
//! Every fixed-width type becomes words. Bit-packing does most of the work. A column that creeps,
//! such as a time, is first turned into steps, and one that repeats, such as a hot key, into keys
//! of a dictionary. This is both smaller and many times faster than a general compressor: see
//! `journal/input-format.md`.

use bytes::Bytes;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::block::Allowance;

/// How many leading words decide whether steps or a dictionary are worth trying.
const SAMPLE: usize = 64;
/// Words this narrow are packed as they are.
const NARROW_BITS: u8 = 6;

#[derive(Serialize, Deserialize)]
pub struct Words {
    /// If present, this is the first word, and the layout holds the step to each later one.
    first: Option<i64>,
    layout: Layout,
}

#[derive(Serialize, Deserialize)]
enum Layout {
    Plain(Packed),
    Dictionary {
        entries: usize,
        values: Packed,
        keys: Packed,
    },
}

/// Each word is `base + (n << shift)`, where the `n`s take `bits` each, lowest bit first.
#[derive(Serialize, Deserialize)]
struct Packed {
    frame: Frame,
    /// Padded to whole words.
    bytes: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Frame {
    base: i64,
    shift: u8,
    bits: u8,
}

impl Words {
    pub fn encode(words: &[i64]) -> Self {
        let frame = Frame::around(words);
        if creeps(words, frame) {
            let steps: Vec<i64> = words
                .windows(2)
                .map(|pair| pair[1].wrapping_sub(pair[0]))
                .collect();
            let layout = Layout::encode(&steps, Frame::around(&steps));
            if layout.bytes() < frame.bytes(words.len()) {
                return Self {
                    first: Some(words[0]),
                    layout,
                };
            }
        }
        Self {
            first: None,
            layout: Layout::encode(words, frame),
        }
    }

    pub fn decode(&self, count: usize, allowance: &mut Allowance) -> Result<Vec<i64>, Malformed> {
        let Some(mut word) = self.first else {
            return self.layout.decode(count, allowance);
        };
        let steps = count
            .checked_sub(1)
            .ok_or_else(|| Malformed::new("an empty column has a value"))?;
        let mut words = self.layout.decode(steps, allowance)?;
        for slot in &mut words {
            (*slot, word) = (word, word.wrapping_add(*slot));
        }
        words.push(word);
        Ok(words)
    }
}

/// Whether most of the first steps are far smaller than the column's range.
fn creeps(words: &[i64], frame: Frame) -> bool {
    let small =
        |pair: &&[i64]| pair[1].abs_diff(pair[0]) >> frame.shift >> (frame.bits - NARROW_BITS) == 0;
    frame.bits > NARROW_BITS && words.windows(2).take(SAMPLE).filter(small).count() > SAMPLE * 3 / 4
}

impl Layout {
    fn encode(words: &[i64], frame: Frame) -> Self {
        let dictionary = (frame.bits > NARROW_BITS)
            .then(|| Self::dictionary(words, frame))
            .flatten();
        dictionary.unwrap_or_else(|| Self::Plain(Packed::encode(words, frame)))
    }

    /// `None` unless it is smaller than packing the words themselves.
    fn dictionary(words: &[i64], frame: Frame) -> Option<Self> {
        let mut known = HashMap::with_capacity_and_hasher(SAMPLE, FixedState::default());
        let (mut values, mut keys) = (Vec::new(), Vec::with_capacity(words.len()));
        for &word in words {
            if keys.len() == SAMPLE {
                if values.len() > SAMPLE * 7 / 8 {
                    return None;
                }
                known.reserve(words.len() * values.len() / SAMPLE / 2);
            }
            keys.push(*known.entry(word).or_insert_with(|| {
                values.push(word);
                values.len() as i64 - 1
            }));
        }
        let key_frame = Frame {
            base: 0,
            shift: 0,
            bits: bits_in(values.len().checked_sub(1)? as u64),
        };
        let smaller =
            frame.bytes(values.len()) + key_frame.bytes(keys.len()) < frame.bytes(words.len());
        smaller.then(|| Self::Dictionary {
            entries: values.len(),
            values: Packed::encode(&values, frame),
            keys: Packed::encode(&keys, key_frame),
        })
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Plain(packed) => packed.bytes.len(),
            Self::Dictionary { values, keys, .. } => values.bytes.len() + keys.bytes.len(),
        }
    }

    fn decode(&self, count: usize, allowance: &mut Allowance) -> Result<Vec<i64>, Malformed> {
        match self {
            Self::Plain(packed) => packed.decode(count, allowance),
            Self::Dictionary {
                entries,
                values,
                keys,
            } => {
                let values = values.decode(*entries, allowance)?;
                let mut words = keys.decode(count, allowance)?;
                for word in &mut words {
                    let value = values.get(*word as usize);
                    *word =
                        *value.ok_or_else(|| Malformed::new("a key is outside its dictionary"))?;
                }
                Ok(words)
            }
        }
    }
}

impl Frame {
    fn around(words: &[i64]) -> Self {
        let base = words.iter().copied().min().unwrap_or(0);
        let used = words
            .iter()
            .fold(0, |used, word| used | word.wrapping_sub(base) as u64);
        let shift = (used.trailing_zeros() % 64) as u8;
        Self {
            base,
            shift,
            bits: bits_in(used >> shift),
        }
    }

    fn bytes(self, count: usize) -> usize {
        8 * (count * usize::from(self.bits)).div_ceil(64)
    }
}

fn bits_in(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()) as u8
}

impl Packed {
    fn encode(words: &[i64], frame: Frame) -> Self {
        let mut bytes = Vec::with_capacity(frame.bytes(words.len()));
        let (mut pending, mut pending_bits) = (0u128, 0);
        for word in words {
            pending |= u128::from(word.wrapping_sub(frame.base) as u64 >> frame.shift)
                << (pending_bits & 63);
            pending_bits += frame.bits;
            if pending_bits >= 64 {
                bytes.extend_from_slice(&(pending as u64).to_le_bytes());
                (pending, pending_bits) = (pending >> 64, pending_bits - 64);
            }
        }
        if pending_bits > 0 {
            bytes.extend_from_slice(&(pending as u64).to_le_bytes());
        }
        Self {
            frame,
            bytes: bytes.into(),
        }
    }

    fn decode(&self, count: usize, allowance: &mut Allowance) -> Result<Vec<i64>, Malformed> {
        allowance.spend(count.saturating_mul(8))?;
        let Frame { base, shift, bits } = self.frame;
        if bits > 64 || shift >= 64 || self.bytes.len() != self.frame.bytes(count) {
            return Err(Malformed::new("packed words do not fit their frame"));
        }
        let chunks = self.bytes.as_chunks::<8>().0;
        let chunk = |index: usize| {
            chunks
                .get(index)
                .map_or(0, |chunk| u128::from(u64::from_le_bytes(*chunk)))
        };
        let mask = ((1u128 << bits) - 1) as u64;
        let word = |index: usize| {
            let bit = index * usize::from(bits);
            let number =
                ((chunk(bit / 64) | chunk(bit / 64 + 1) << 64) >> (bit % 64)) as u64 & mask;
            base.wrapping_add((number << shift) as i64)
        };
        Ok((0..count).map(word).collect())
    }
}
