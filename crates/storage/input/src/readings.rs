//! Doubles that are really short decimals, as most readings are, and so pack well as integers.
//!
//! A column is stored that way only if every value comes back with the same bits.

use crate::vectors::vectorised;

/// Powers of ten up to here are exact, and leave room for some digits before the point.
const MAX_DECIMALS: u8 = 12;
const SAMPLE: usize = 32;
/// Adding this rounds a small enough double to an integer, and leaves that in the sum's low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

fn scale(decimals: u8) -> f64 {
    10u64.pow(decimals.min(MAX_DECIMALS).into()) as f64
}

#[inline(always)]
fn digits_of(bits: i64, scale: f64) -> i64 {
    let sum = f64::from_bits(bits as u64) * scale + ROUNDER;
    sum.to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

#[inline(always)]
fn value_of(digits: i64, scale: f64) -> f64 {
    (f64::from_bits(ROUNDER.to_bits().wrapping_add(digits as u64)) - ROUNDER) / scale
}

/// The bits of a NaN that has been through arithmetic depend on the processor.
#[inline(always)]
fn is_exact(bits: i64, digits: i64, scale: f64) -> bool {
    let value = value_of(digits, scale);
    (value.to_bits() == bits as u64) & value.is_finite()
}

/// Given the bits of some doubles, a number of decimals and their digits, if that loses nothing.
pub fn to_digits(doubles: &[i64]) -> Option<(u8, Vec<i64>)> {
    let suits = |decimals: &u8| {
        let (scale, mut sample) = (scale(*decimals), doubles.iter().take(SAMPLE));
        sample.all(|&bits| is_exact(bits, digits_of(bits, scale), scale))
    };
    let decimals = (0..=MAX_DECIMALS).find(suits)?;
    let (scale, mut digits) = (scale(decimals), doubles.to_vec());
    let all_exact = vectorised!({
        let mut all_exact = true;
        for word in &mut digits {
            let bits = std::mem::replace(word, digits_of(*word, scale));
            all_exact &= is_exact(bits, *word, scale);
        }
        all_exact
    });
    all_exact.then_some((decimals, digits))
}

/// The inverse of [`to_digits`], for one value.
pub fn from_digits(decimals: u8) -> impl Fn(i64) -> f64 {
    let scale = scale(decimals);
    move |digits| value_of(digits, scale)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bits(values: impl IntoIterator<Item = f64>) -> Vec<i64> {
        Vec::from_iter(values.into_iter().map(|it| it.to_bits() as i64))
    }

    #[test]
    fn short_decimals_become_their_digits() {
        let digits = Vec::from_iter((-30_001..30_000).step_by(7));
        let doubles = bits(digits.iter().map(|it| format!("{it}e-4").parse().unwrap()));
        assert_eq!(bits(digits.iter().copied().map(from_digits(4))), doubles);
        assert_eq!(to_digits(&doubles), Some((4, digits)));
    }

    #[test]
    fn no_value_is_changed_wherever_it_stands() {
        let odd = [
            -0.0,
            f64::NAN,
            f64::INFINITY,
            f64::MIN,
            1e300,
            5e-324,
            0.1 + 0.2,
            -7e15,
            0.25,
        ];
        for (odd, at) in odd.into_iter().flat_map(|it| [(it, 0), (it, 2 * SAMPLE)]) {
            let doubles = bits((0..3 * SAMPLE).map(|row| if row == at { odd } else { 1.5 }));
            let back = to_digits(&doubles)
                .map(|(decimals, digits)| bits(digits.into_iter().map(from_digits(decimals))));
            assert!(back.is_none_or(|it| it == doubles), "{odd} at {at}");
        }
    }
}
