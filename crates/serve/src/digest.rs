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
