//! Digests of keys, by which a row is ruled out before any of its values is made.
//!
//! Different keys may share a digest, so one may only ever say "no" or "perhaps".

use skewproof_query::Value;

const OF_NOTHING: u64 = 0x243f_6a88_85a3_08d3;

#[inline]
fn mix(digest: u64, fingerprint: u64) -> u64 {
    let product = u128::from(digest ^ fingerprint) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// The digest of the values that have these fingerprints.
pub(crate) fn digest(fingerprints: impl IntoIterator<Item = u64>) -> u64 {
    fingerprints.into_iter().fold(OF_NOTHING, mix)
}

/// Makes `out` the digest of each of `len` rows, given columns of their fingerprints.
pub(crate) fn digests<'a>(
    columns: impl IntoIterator<Item = &'a Vec<u64>>,
    len: usize,
    out: &mut Vec<u64>,
) {
    out.clear();
    out.resize(len, OF_NOTHING);
    for column in columns {
        for (digest, &fingerprint) in out.iter_mut().zip(column) {
            *digest = mix(*digest, fingerprint);
        }
    }
}

pub(crate) fn digest_of(key: &[Value]) -> u64 {
    digest(key.iter().map(Value::fingerprint))
}

/// A bit for each of a table's digests. It rules out most rows without a branch, where probing the
/// table would mispredict one in every few. Digests that leave stay until it is next rebuilt.
#[derive(Default)]
pub(crate) struct Sieve {
    /// None, or a power of two of them.
    words: Vec<u64>,
    /// How many more digests it can take.
    room: usize,
}

impl Sieve {
    const BITS_A_DIGEST: usize = 16;

    /// `all` are the table's digests, with this one.
    pub fn add(&mut self, digest: u64, all: impl ExactSizeIterator<Item = u64>) {
        if self.room == 0 {
            let words = (2 * all.len() * Self::BITS_A_DIGEST).div_ceil(64);
            self.words = vec![0; words.next_power_of_two().max(8)];
            self.room = self.words.len() * 64 / Self::BITS_A_DIGEST;
            all.for_each(|digest| self.set(digest));
        } else {
            self.set(digest);
        }
    }

    fn set(&mut self, digest: u64) {
        let word = (digest >> 6) as usize & (self.words.len() - 1);
        self.words[word] |= 1 << (digest % 64);
        self.room -= 1;
    }

    /// Makes `out` the positions of the digests that may be in the table.
    pub fn pass(&self, digests: &[u64], out: &mut Vec<usize>) {
        let mut len = 0;
        if let Some(mask) = self.words.len().checked_sub(1) {
            out.resize(digests.len(), 0);
            for (position, &digest) in digests.iter().enumerate() {
                out[len] = position;
                len += (self.words[(digest >> 6) as usize & mask] >> (digest % 64)) as usize & 1;
            }
        }
        out.truncate(len);
    }
}
