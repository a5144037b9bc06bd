//! Prometheus's remote write 1.0. The numbers are those of its `prompb/types.proto`.

use super::batches::{Batches, Label, MAX_LABELS};
use super::wire::{Field, each, malformed, walk};
use crate::Rejection;
use crate::body::MAX_BODY_BYTES;

/// The NaN by which Prometheus says that a series has ended.
const STALE_MARKER: u64 = 0x7ff0_0000_0000_0002;

pub fn decode(body: &[u8], into: &mut Batches) -> Result<(), Rejection> {
    let not_snappy = |error| Rejection::invalid(format!("expected a block of Snappy ({error})"));
    if snap::raw::decompress_len(body).map_err(not_snappy)? > MAX_BODY_BYTES {
        return Err(Rejection::too_large(
            "body once it is expanded",
            MAX_BODY_BYTES,
        ));
    }
    let request = snap::raw::Decoder::new()
        .decompress_vec(body)
        .map_err(not_snappy)?;
    let mut labels = Vec::<Label>::new();
    each(&request, 1, |series| {
        let mut name = &[][..];
        labels.clear();
        each(series, 1, |label| {
            match pair(label)? {
                (b"__name__", value) => name = value,
                _ if labels.len() > MAX_LABELS => {}
                (key, value) => labels.push((key.into(), value.into())),
            }
            Ok(())
        })?;
        into.begin(name, "", &mut labels)?;
        walk(series, |number, field| match (number, field) {
            (2, Field::Bytes(sample)) => add_sample(sample, into),
            (2, _) => Err(malformed()),
            (4, _) => {
                into.refuse("is a native histogram, which cannot be stored: send a classic one")
            }
            _ => Ok(()),
        })
    })
}

fn pair(label: &[u8]) -> Result<(&[u8], &[u8]), Rejection> {
    let mut pair = (&[][..], &[][..]);
    walk(label, |number, field| {
        match (number, field) {
            (1, Field::Bytes(name)) => pair.0 = name,
            (2, Field::Bytes(value)) => pair.1 = value,
            _ => return Err(malformed()),
        }
        Ok(())
    })?;
    Ok(pair)
}

fn add_sample(sample: &[u8], into: &mut Batches) -> Result<(), Rejection> {
    let (mut bits, mut ms) = (0, 0);
    walk(sample, |number, field| {
        match (number, field) {
            (1, Field::Fixed(value)) => bits = value,
            (2, Field::Varint(time)) => ms = time.cast_signed(),
            (1 | 2, _) => return Err(malformed()),
            _ => {}
        }
        Ok(())
    })?;
    into.add(
        ms.saturating_mul(1000),
        (bits != STALE_MARKER).then(|| f64::from_bits(bits)),
    )
}
