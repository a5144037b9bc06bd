//! PostgreSQL's binary NUMERIC.
//!
//! Four 16-bit fields come first: the number of groups, the power of 10,000 of the first group, the
//! sign, and the scale. The groups follow, each four decimal digits, aligned on the point.

use arrow::datatypes::i256;
use bytes::{Buf, BufMut, BytesMut};
use skewproof_query::{MAX_PRECISION, SqlError, Type, Value};

const NEGATIVE: u16 = 0x4000;

pub(super) fn write(digits: i128, scale: u8, out: &mut BytesMut) {
    let fraction_groups = scale.div_ceil(4);
    let padding = i256::from_i128(10_i128.pow(u32::from(fraction_groups * 4 - scale)));
    let mut rest = i256::from_i128(digits).wrapping_abs() * padding;
    let base = i256::from_i128(10_000);
    let mut groups = Vec::new();
    while rest != i256::ZERO {
        groups.push((rest % base).as_i128() as u16);
        rest /= base;
    }
    out.put_u16(groups.len() as u16);
    out.put_i16(if digits == 0 {
        0
    } else {
        groups.len() as i16 - i16::from(fraction_groups) - 1
    });
    out.put_u16(if digits < 0 { NEGATIVE } else { 0 });
    out.put_u16(scale.into());
    groups.iter().rev().for_each(|&group| out.put_u16(group));
}

pub(super) fn read(bytes: &[u8]) -> Result<Value, SqlError> {
    decode(bytes).ok_or_else(|| SqlError::out_of_range("numeric"))
}

fn decode(mut bytes: &[u8]) -> Option<Value> {
    let mut field = || bytes.try_get_i16().ok();
    let (count, weight, sign, scale) = (field()?, field()?, field()? as u16, field()?);
    let scale = u8::try_from(scale)
        .ok()
        .filter(|&scale| scale <= MAX_PRECISION)?;
    let mut digits = 0_i128;
    for place in 0..i32::from(count) {
        let group = i128::from(field()?);
        let exponent = 4 * (i32::from(weight) - place) + i32::from(scale);
        let factor = 10_i128.checked_pow(exponent.unsigned_abs())?;
        let term = if exponent < 0 {
            group / factor
        } else {
            group.checked_mul(factor)?
        };
        digits = digits.checked_add(term)?;
    }
    match sign {
        0 => Some(Value::Decimal { digits, scale }),
        NEGATIVE => Some(Value::Decimal {
            digits: digits.checked_neg()?,
            scale,
        }),
        _ => None,
    }
}

/// The narrowest decimal type that holds the number written in `text`.
pub(super) fn type_of(text: &str) -> Result<Type, SqlError> {
    let text = text.trim().trim_start_matches(['+', '-']);
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let exponent = i64::from(exponent.parse::<i32>().unwrap_or(0));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let scale = (fraction.len() as i64 - exponent).max(0);
    let whole = (whole.trim_start_matches('0').len() as i64 + exponent).max(0);
    match u8::try_from((whole + scale).max(1)) {
        Ok(precision @ ..=MAX_PRECISION) => Ok(Type::Decimal {
            precision,
            scale: scale as u8,
        }),
        _ => Err(SqlError::out_of_range("numeric")),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn groups_are_aligned_on_the_point() {
        let mut out = BytesMut::new();
        write(-1_234_567, 2, &mut out);
        let fields = [3, 1, NEGATIVE, 2, 1, 2345, 6700];
        assert_eq!(out.to_vec(), fields.map(u16::to_be_bytes).concat());
    }

    proptest! {
        #[test]
        fn every_decimal_is_read_back(digits in any::<i128>(), shift in 1..127, scale in 0..=38u8) {
            let (digits, mut out) = (digits >> shift, BytesMut::new());
            write(digits, scale, &mut out);
            prop_assert_eq!(read(&out), Ok(Value::Decimal { digits, scale }));
        }

        #[test]
        fn no_bytes_cause_a_panic(bytes in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..24)) {
            let _ = read(&bytes);
        }
    }
}
