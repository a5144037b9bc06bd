//! How many copies of a row arrive, or leave if the number is negative.
//!
//! A row of a view has at most [`Count::MAX`] copies, and a view has far fewer than 2^63 different
//! rows. So any sum of weights fits [three words](WIDE_WORDS), in two's complement. A stream
//! [with small weights](skewproof_query::Stream::has_small_weights) needs only one.
//!
//! Words are added modulo their width. A sum may wrap while some of its terms are still on their way,
//! and is exact once all have come. A row with "too many" copies weighs `Count::MAX`, so each count
//! that it is part of is "too many" as well, until it leaves.

use std::ops::{Add, Mul, Neg, Sub};

use arrow::datatypes::i256;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skewproof_aggregate::{Count, ExactSum};

use crate::word::Word;

/// The words of a weight that may be large. The least significant comes first.
pub(crate) const WIDE_WORDS: usize = 3;

/// The most bytes in the encoding of a weight, each of which has seven of its bits.
const MAX_BYTES: usize = (WIDE_WORDS * Word::BITS as usize).div_ceil(7);

/// A signed number of copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weight(i256);

impl Weight {
    /// No copies.
    pub const ZERO: Self = Self(i256::ZERO);

    /// The weight with which so many copies arrive.
    pub fn of_copies(copies: Count) -> Self {
        Self(i256::from_parts(copies, 0))
    }

    /// How many copies it leaves: none if it is negative, and [`Count::MAX`] if there are too many.
    pub(crate) fn copies(self) -> Count {
        match self.0.to_parts() {
            (_, ..0) => 0,
            (copies, 0) => copies,
            _ => Count::MAX,
        }
    }

    pub(crate) fn from_words([low, middle, high]: [Word; WIDE_WORDS]) -> Self {
        let rest = Count::from(low) | Count::from(middle) << 64;
        Self(i256::from_parts(rest, high.cast_signed().into()))
    }

    /// The first is enough for a small weight.
    pub(crate) fn words(self) -> [Word; WIDE_WORDS] {
        let (low, high) = self.0.to_parts();
        [low as Word, (low >> 64) as Word, high as Word]
    }

    /// The sum of this many copies of every term. It must be the weight of one row, and not a sum.
    pub(crate) fn scale(self, sum: &ExactSum) -> ExactSum {
        match self < Self::ZERO {
            true => sum.times((-self).copies()).weighted(-1),
            false => sum.times(self.copies()),
        }
    }
}

/// Adds each weight in `terms` to one in `totals`. A weight takes `words` words.
#[inline(always)]
pub(crate) fn add_each(totals: &mut [Word], terms: &[Word], words: usize) {
    with_carries(totals, terms, words, Word::carrying_add);
}

/// The reverse of [`add_each`].
#[inline(always)]
pub(crate) fn subtract_each(totals: &mut [Word], terms: &[Word], words: usize) {
    with_carries(totals, terms, words, Word::borrowing_sub);
}

#[inline(always)]
fn with_carries(
    totals: &mut [Word],
    terms: &[Word],
    words: usize,
    step: impl Fn(Word, Word, bool) -> (Word, bool),
) {
    for (total, term) in totals.chunks_mut(words).zip(terms.chunks(words)) {
        let mut carry = false;
        for (total, &term) in total.iter_mut().zip(term) {
            (*total, carry) = step(*total, term, carry);
        }
    }
}

impl From<i64> for Weight {
    fn from(weight: i64) -> Self {
        Self(weight.into())
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Weight {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Neg for Weight {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl Mul<i64> for Weight {
    type Output = Self;

    fn mul(self, factor: i64) -> Self {
        Self(self.0 * i256::from(factor))
    }
}

/// A weight is written as postcard writes any signed integer: in zigzag, seven bits to a byte, with
/// the top bit set in all bytes but the last. Checkpoints hold the weights of failed records.
impl Serialize for Weight {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let zigzag: i256 = self.0 << 1_u8 ^ self.0 >> u8::MAX;
        let from = |byte: usize| zigzag >> (7 * byte as u8);
        let more = (1..MAX_BYTES).take_while(|&byte| from(byte) != i256::ZERO);
        let last = more.count();
        let mut bytes = serializer.serialize_tuple(last + 1)?;
        for byte in 0..=last {
            let bits = from(byte).as_i128() as u8 & 0x7f;
            bytes.serialize_element(&(bits | u8::from(byte < last) << 7))?;
        }
        bytes.end()
    }
}

impl<'de> Deserialize<'de> for Weight {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_BYTES, WeightVisitor)
    }
}

struct WeightVisitor;

impl<'de> Visitor<'de> for WeightVisitor {
    type Value = Weight;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the bytes of a weight")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Weight, A::Error> {
        let (mut zigzag, mut shift) = (i256::ZERO, 0_u8);
        while let Some(byte) = bytes.next_element::<u8>()? {
            zigzag = zigzag | i256::from(i64::from(byte & 0x7f)) << shift;
            if byte < 0x80 {
                return Ok(Weight(zigzag >> 1_u8 ^ -(zigzag & i256::ONE)));
            }
            shift += 7;
        }
        Err(Error::custom("a weight has no last byte"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_weight_is_stored_as_a_bigint_of_its_value_is() {
        for int in [0, 1, -1, 63, 64, -64, -65, 1 << 40, i64::MAX, i64::MIN] {
            let bytes = postcard::to_stdvec(&(int, 7_u8)).unwrap();
            let weight = (Weight::from(int), 7_u8);
            assert_eq!(postcard::to_stdvec(&weight).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(weight));
        }
        let most = Weight::of_copies(Count::MAX) * i64::MAX;
        for weight in [most, -most] {
            let bytes = postcard::to_stdvec(&weight).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(weight));
        }
    }

    #[test]
    fn a_sum_that_was_too_large_is_exact_once_it_fits() {
        let (mut total, most) = ([0; WIDE_WORDS], Weight::of_copies(Count::MAX));
        for weight in [most, most, 5.into()] {
            add_each(&mut total, &weight.words(), WIDE_WORDS);
            assert_eq!(Weight::from_words(total).copies(), Count::MAX);
        }
        add_each(&mut total, &(-most).words(), WIDE_WORDS);
        subtract_each(&mut total, &most.words(), WIDE_WORDS);
        assert_eq!(Weight::from_words(total).copies(), 5);
    }
}
