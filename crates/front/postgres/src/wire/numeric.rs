//! PostgreSQL's binary NUMERIC, converted from and to its text.
//!
//! Four 16-bit fields come first: the number of groups, the power of 10,000 of the first group, the
//! sign, and the scale. The groups follow, each four decimal digits, aligned on the point.

use bytes::{Buf, BufMut, BytesMut};
use skewproof_query::SqlError;

const NEGATIVE: u16 = 0x4000;

pub(super) fn write(text: &str, out: &mut BytesMut) {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let [before, after] = [whole, fraction].map(|part| part.len().next_multiple_of(4));
    let padded = format!("{whole:0>before$}{fraction:0<after$}");
    let group = |digits: &[u8]| {
        digits
            .iter()
            .fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'))
    };
    let groups = padded.as_bytes().chunks(4).map(group);
    let groups: Vec<_> = groups.skip_while(|&group| group == 0).collect();
    out.put_u16(groups.len() as u16);
    out.put_i16(match groups.len() {
        0 => 0,
        length => length as i16 - (after / 4) as i16 - 1,
    });
    out.put_u16(if text.starts_with('-') { NEGATIVE } else { 0 });
    out.put_u16(fraction.len() as u16);
    groups.iter().for_each(|&group| out.put_u16(group));
}

pub(super) fn read(bytes: &[u8]) -> Result<String, SqlError> {
    decode(bytes).ok_or_else(|| SqlError::out_of_range("numeric"))
}

fn decode(mut bytes: &[u8]) -> Option<String> {
    let mut field = || bytes.try_get_i16().ok();
    let (count, weight, sign, scale) = (field()?, field()?, field()? as u16, field()?);
    let groups = (0..count).map(|_| field().filter(|group| (0..10_000).contains(group)));
    let groups: Vec<_> = groups.collect::<Option<_>>()?;
    let group = |power: i32| {
        let place = usize::try_from(i32::from(weight) - power).ok();
        format!(
            "{:04}",
            place.and_then(|place| groups.get(place)).unwrap_or(&0)
        )
    };
    let whole: String = (0..=i32::from(weight)).rev().map(group).collect();
    let fraction: String = (1..=i32::from(scale) / 4 + 1)
        .map(|place| group(-place))
        .collect();
    let sign = match sign {
        0 => "",
        NEGATIVE => "-",
        _ => return None,
    };
    let (whole, fraction) = (
        whole.trim_start_matches('0'),
        fraction.get(..scale.try_into().ok()?)?,
    );
    let point = if scale > 0 { "." } else { "" };
    Some(format!("{sign}{whole:0>1}{point}{fraction}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use skewproof_query::Value;

    use super::*;

    #[test]
    fn groups_are_aligned_on_the_point() {
        let mut out = BytesMut::new();
        write("-12345.67", &mut out);
        let fields = [3, 1, NEGATIVE, 2, 1, 2345, 6700];
        assert_eq!(out.to_vec(), fields.map(u16::to_be_bytes).concat());
    }

    proptest! {
        #[test]
        fn every_decimal_is_read_back(digits in any::<i128>(), shift in 1..127, scale in 0..=38u8) {
            let text = Value::Decimal { digits: digits >> shift, scale }.to_string();
            let mut out = BytesMut::new();
            write(&text, &mut out);
            prop_assert_eq!(read(&out), Ok(text));
        }

        #[test]
        fn no_bytes_cause_a_panic(bytes in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..24)) {
            let _ = read(&bytes);
        }
    }
}
