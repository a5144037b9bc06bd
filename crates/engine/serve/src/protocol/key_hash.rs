//! Hashes of group keys, by which a row can be ruled out before any of its values is decoded.
//!
//! Different keys may share a hash, so equal hashes never prove that keys are equal. Nobody can
//! cause such a collision on purpose, because fingerprints are keyed by the cluster's seed.

use skewproof_hash::Seed;
use skewproof_query::Value;

const OF_NOTHING: u64 = 0x243f_6a88_85a3_08d3;

#[inline]
fn mix(hash: u64, fingerprint: u64) -> u64 {
    let product = u128::from(hash ^ fingerprint) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// The hash of the values that have these fingerprints.
pub(crate) fn hash_fingerprints(fingerprints: impl IntoIterator<Item = u64>) -> u64 {
    fingerprints.into_iter().fold(OF_NOTHING, mix)
}

/// Makes `out` the hash of each of `len` rows, given columns of their fingerprints.
pub(crate) fn hash_columns<'a>(
    columns: impl IntoIterator<Item = &'a Vec<u64>>,
    len: usize,
    out: &mut Vec<u64>,
) {
    out.clear();
    out.resize(len, OF_NOTHING);
    for column in columns {
        for (hash, &fingerprint) in out.iter_mut().zip(column) {
            *hash = mix(*hash, fingerprint);
        }
    }
}

pub(crate) fn hash_key(key: &[Value], seed: &Seed) -> u64 {
    hash_fingerprints(key.iter().map(|value| value.fingerprint(seed)))
}
