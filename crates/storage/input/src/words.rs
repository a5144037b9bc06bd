//! A column of 64-bit words, stored in a compact encoding that is chosen from a small sample.
//!
//! Every fixed-width type is converted to words, and bit-packing does most of the compression. A
//! column that changes slowly, such as a timestamp, is first delta-encoded. A column with many
//! repeats, such as a hot key, is first dictionary-encoded. This is both smaller and many times
//! faster than a general compressor: see `journal/input-format.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::block::Allowance;
use crate::packed::{Frame, Packed, bits_in};

/// How many leading words are sampled to decide whether delta or dictionary encoding is worth
/// trying.
const SAMPLE: usize = 64;
/// Words this narrow are packed as they are.
const NARROW_BITS: u8 = 6;
/// Keeps the search for repeats within a core's own cache.
const MAX_SLOT_BITS: u8 = 16;
const RUN: usize = 1 << u8::BITS;

#[derive(Serialize, Deserialize)]
pub struct Words<B> {
    /// If present, the column is delta-encoded. This is its first word, and `layout` holds the
    /// difference from each word to the next.
    first: Option<i64>,
    layout: WordEncoding<B>,
}

#[derive(Serialize, Deserialize)]
enum WordEncoding<B> {
    Plain(Packed<B>),
    Dictionary {
        entries: usize,
        values: Packed<B>,
        keys: Packed<B>,
    },
}

impl Words<Bytes> {
    pub fn encode(words: &[i64]) -> Self {
        let frame = Frame::around(words);
        if suits_deltas(words, frame) {
            let pairs = words.iter().zip(&words[1..]);
            let steps: Vec<i64> = pairs.map(|(from, to)| to.wrapping_sub(*from)).collect();
            let layout = WordEncoding::encode(&steps, Frame::around(&steps));
            if layout.bytes() < frame.bytes(words.len()) {
                return Self {
                    first: Some(words[0]),
                    layout,
                };
            }
        }
        Self {
            first: None,
            layout: WordEncoding::encode(words, frame),
        }
    }
}

impl Words<&[u8]> {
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

/// Whether most of the first differences between neighbours are far smaller than the column's
/// range.
fn suits_deltas(words: &[i64], frame: Frame) -> bool {
    let small =
        |pair: &&[i64]| pair[1].abs_diff(pair[0]) >> frame.shift >> (frame.bits - NARROW_BITS) == 0;
    frame.bits > NARROW_BITS && words.windows(2).take(SAMPLE).filter(small).count() > SAMPLE * 3 / 4
}

impl WordEncoding<Bytes> {
    fn encode(words: &[i64], frame: Frame) -> Self {
        let dictionary = (frame.bits > NARROW_BITS)
            .then(|| Self::dictionary(words, frame))
            .flatten();
        dictionary.unwrap_or_else(|| Self::Plain(Packed::encode(words, frame)))
    }

    /// `None` unless it is smaller than packing the words themselves.
    fn dictionary(words: &[i64], frame: Frame) -> Option<Self> {
        let (values, keys) = distinct(words)?;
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
            Self::Plain(packed) => packed.bytes(),
            Self::Dictionary { values, keys, .. } => values.bytes() + keys.bytes(),
        }
    }
}

impl WordEncoding<&[u8]> {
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

/// Numbers the distinct words in the order in which they first appear. `None` if the first few
/// hardly repeat.
fn distinct(words: &[i64]) -> Option<(Vec<i64>, Vec<i64>)> {
    let (sample, _) = keyed(&words[..SAMPLE.min(words.len())]);
    (sample.len() <= SAMPLE * 7 / 8).then(|| keyed(words))
}

/// A dictionary, and each word's key. A slot remembers only its last word, so no input can make this
/// slow; a word that was pushed out is just entered again.
fn keyed(words: &[i64]) -> (Vec<i64>, Vec<i64>) {
    let bits = (bits_in(words.len() as u64) + 1).min(MAX_SLOT_BITS);
    let place =
        |word: i64| ((word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize;
    let mut slots = vec![0u32; 1 << bits];
    // An empty slot points at the first word, which is as good a guess as any.
    let mut values = Vec::with_capacity(words.len());
    values.extend(words.first());
    let mut keys = Vec::with_capacity(words.len());
    // Looking a run of words up before entering any lets the processor do many at once.
    for run in words.chunks(RUN) {
        let (first, mut missed, mut misses) = (keys.len(), [0u8; RUN], 0);
        keys.extend(run.iter().map(|&word| i64::from(slots[place(word)])));
        let keys = &mut keys[first..];
        for (at, (&key, &word)) in keys.iter().zip(run).enumerate() {
            missed[misses % RUN] = at as u8;
            misses += usize::from(values[key as usize] != word);
        }
        for at in missed[..misses].iter().copied().map(usize::from) {
            let slot = &mut slots[place(run[at])];
            if values[*slot as usize] != run[at] {
                *slot = values.len() as u32;
                values.push(run[at]);
            }
            keys[at] = i64::from(*slot);
        }
    }
    (values, keys)
}
