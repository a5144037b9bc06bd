//! How many times each of some doubles occurs. Counts are exact and may be negative, so tallies add,
//! subtract and multiply as numbers do, and the engine keeps one wherever it keeps an [`ExactSum`](crate::ExactSum).
//!
//! A [coarse](skewproof_query::Statistic::Coarse) double has 18 bits, so it shares one word with its count.
//!
//! **Invariant:** a value is in `packed` if it and its count fit there, and otherwise in `others`. No count
//! is zero. So equal tallies have equal fields.

use std::collections::BTreeMap;
use std::fmt::Write;

use num_bigint::BigInt;
use num_traits::{ToPrimitive, Zero};
use serde::{Deserialize, Serialize};

const COUNT_BITS: u32 = 46;
const COUNT_MASK: i64 = (1 << COUNT_BITS) - 1;
/// About the memory of an entry in `others`.
const OTHER_BYTES: usize = 96;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// In order. Each is a rank, with a count in its low bits.
    packed: Vec<i64>,
    others: BTreeMap<i64, BigInt>,
}

/// An integer that sorts as `value` does in SQL, where there is one zero and one NaN.
pub(crate) fn rank(value: f64) -> i64 {
    let size = if value.is_nan() { f64::NAN } else { value }
        .abs()
        .to_bits()
        .cast_signed();
    if value < 0.0 { -size } else { size }
}

fn pack(rank: i64, count: i64) -> Option<i64> {
    let fits = rank & COUNT_MASK == 0 && count.unsigned_abs() < 1 << (COUNT_BITS - 1);
    fits.then_some(rank | count & COUNT_MASK)
}

fn unpack(word: i64) -> (i64, i64) {
    let unused = i64::BITS - COUNT_BITS;
    (word & !COUNT_MASK, word << unused >> unused)
}

impl Tally {
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty() && self.others.is_empty()
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.packed.capacity() * size_of::<i64>()
            + self.others.len() * OTHER_BYTES
    }

    fn find(&self, rank: i64) -> Result<usize, usize> {
        self.packed
            .binary_search_by_key(&rank, |it| it & !COUNT_MASK)
    }

    /// Doubling would leave a third of most tallies unused.
    fn make_room(&mut self, more: usize) {
        if self.packed.capacity() < self.packed.len() + more {
            self.packed.reserve_exact(more + self.packed.len() / 8 + 2);
        }
    }

    pub fn add_one(&mut self, rank: i64, count: i64) {
        let place = self.find(rank);
        let sum = count.checked_add(place.map_or(0, |at| unpack(self.packed[at]).1));
        match (place, sum, sum.and_then(|it| pack(rank, it))) {
            (Ok(at), Some(0), _) => drop(self.packed.remove(at)),
            (Ok(at), _, Some(word)) => self.packed[at] = word,
            (Err(at), _, Some(word)) if count != 0 && !self.others.contains_key(&rank) => {
                self.make_room(1);
                self.packed.insert(at, word);
            }
            _ => self.add_any(rank, count.into()),
        }
    }

    #[cold]
    fn add_any(&mut self, rank: i64, mut count: BigInt) {
        count += self.others.remove(&rank).unwrap_or_default();
        let at = self
            .find(rank)
            .inspect(|at| count += unpack(self.packed.remove(*at)).1);
        match count.to_i64().and_then(|it| pack(rank, it)) {
            _ if count.is_zero() => {}
            Some(word) => self.packed.insert(at.unwrap_or_else(|at| at), word),
            None => drop(self.others.insert(rank, count)),
        }
    }

    /// New values are merged in together, so it takes about linear time.
    pub fn add(&mut self, other: &Self) {
        let mut new = Vec::new();
        for &word in &other.packed {
            let (rank, count) = unpack(word);
            match self.find(rank) {
                Err(_) if !self.others.contains_key(&rank) => new.push(word),
                _ => self.add_one(rank, count),
            }
        }
        if !new.is_empty() {
            self.make_room(new.len());
            self.packed.append(&mut new);
            self.packed.sort();
        }
        for (rank, count) in &other.others {
            self.add_any(*rank, count.clone());
        }
    }

    pub fn times(&self, weight: &BigInt) -> Self {
        let (mut product, small) = (Self::default(), weight.to_i64());
        product.packed.reserve_exact(self.packed.len());
        for (rank, count) in self.packed.iter().copied().map(unpack) {
            match small.and_then(|it| pack(rank, it.checked_mul(count)?)) {
                Some(word) if small != Some(0) => product.packed.push(word),
                _ => product.add_any(rank, weight * count),
            }
        }
        for (rank, count) in &self.others {
            product.add_any(*rank, weight * count);
        }
        product
    }

    /// In the form that [`Statistic::Percentile`](skewproof_query::Statistic::Percentile) reads.
    pub fn to_text(&self) -> String {
        let others = self.others.iter();
        let others = others.map(|(rank, count)| (*rank, count.to_i64().unwrap_or(i64::MAX)));
        let mut all = Vec::from_iter(self.packed.iter().copied().map(unpack).chain(others));
        all.sort_unstable();
        let mut text = String::with_capacity(8 * all.len());
        for (rank, count) in all {
            let bits = rank.unsigned_abs() | u64::from(rank < 0) << 63;
            let _ = write!(text, "{:x}*{count} ", bits.swap_bytes());
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Some values are not coarse, and counts cross the limit of a word in both directions.
    #[test]
    fn it_holds_what_a_map_would_in_the_one_form_that_equal_tallies_have() {
        let values = [-3.0, -0.0, 0.0, 5e-324, 0.1, 1.0, 1.5, f64::MAX, -f64::NAN];
        let counts = [1, -1, 2, (1 << 45) - 1, 1 - (1 << 45), i64::MAX, -i64::MAX];
        let (mut tally, mut model) = (Tally::default(), BTreeMap::<i64, BigInt>::new());
        for step in 0..3000_usize {
            let (mut term, weight) = (Tally::default(), [1, -1, 0, 3][step / 7 % 4]);
            for at in [step * step / 5, step * step / 11] {
                let (rank, count) = (
                    rank(values[at % values.len()]),
                    counts[at / 3 % counts.len()],
                );
                term.add_one(rank, count);
                *model.entry(rank).or_default() += BigInt::from(count) * weight;
            }
            tally.add(&term.times(&weight.into()));
            let mut expected = Tally::default();
            (model.iter()).for_each(|(rank, count)| expected.add_any(*rank, count.clone()));
            assert_eq!(tally, expected);
            if step % 5 == 0 {
                tally.add(&expected.times(&(-1).into()));
                assert!(tally.is_empty());
                model.clear();
            }
        }
        assert!(values.map(rank).is_sorted() && rank(-0.0) == rank(0.0));
    }
}
