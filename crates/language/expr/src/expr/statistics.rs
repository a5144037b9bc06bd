//! The scalar parts of variances and of approximate percentiles.
//!
//! A variance is (n Σx² - (Σx)²) / (n × divisor). The subtraction would lose every digit if the sums
//! were rounded. So each square is split into parts that a sum holds exactly, the sums arrive here
//! with all their digits, and only the quotient is rounded.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use super::{Arithmetic, MathFunction, Regression, ill_typed};
use crate::numeric::power_of_ten;
use crate::{Numeric, SqlError, Type, Value};

/// A square root is taken to this many more places than it is then rounded to.
const GUARD_PLACES: i64 = 20;

/// A decimal's digits are squared in two halves of this many.
pub const HALF_DIGITS: u8 = 19;

/// A percentile's values keep this many bits after their first, so they move by at most 1 in 128.
const KEPT_BITS: u32 = 6;

/// A function from which a statistical aggregate is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Statistic {
    /// One part of a square. For a double, part 0 is the rounded square and part 1 is the rest. For
    /// the digits of an exact number, the parts are low × low, low × high and high × high.
    SquarePart(u8),
    /// From the count, the values' scale, and the exact sums of the values and of each part of their
    /// squares. An exact sum is the text of a SUM whose type is TEXT.
    Variance(Variance),
    /// The nearest double that has few bits. It never falls as its argument rises.
    Coarse,
    /// One part of the product of two doubles. Part 0 is the rounded product, and part 1 is the rest.
    ProductPart(u8),
    /// From the count, and the exact sums of y, of x and of [their products](Regression::PRODUCTS).
    Regression(Regression),
    /// What `percentile_disc` gives for the fraction that has these bits, from a tally. That has `value*count `
    /// for each double in order, where the value is in hexadecimal with its bytes swapped, to be short.
    Percentile(u64),
}

/// One of the variances or standard deviations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Variance {
    /// Whether to divide by one less than the number of values.
    pub sample: bool,
    /// Whether to take the square root, for the standard deviation.
    pub root: bool,
}

impl Statistic {
    /// Its result, which has type `ty`, for arguments that are not NULL.
    pub fn apply(self, values: &[Value], ty: Type) -> Result<Value, SqlError> {
        match (self, values) {
            (Self::Coarse, [Value::Double(value)]) => Ok(Value::Double(coarse(*value))),
            (Self::Percentile(bits), [Value::Text(tally)]) => {
                Ok(percentile(tally, f64::from_bits(bits)).map_or(Value::Null, Value::Double))
            }
            (Self::SquarePart(0), [Value::Double(x)]) => Ok(Value::Double(x * x)),
            (Self::SquarePart(_), [Value::Double(x)]) => Ok(Value::Double(x.mul_add(*x, -x * x))),
            (Self::ProductPart(0), [Value::Double(a), Value::Double(b)]) => {
                Ok(Value::Double(a * b))
            }
            (Self::ProductPart(_), [Value::Double(a), Value::Double(b)]) => {
                Ok(Value::Double(a.mul_add(*b, -a * b)))
            }
            (Self::Regression(regression), [Value::Int(count), sums @ ..]) => {
                regression.of(*count, &Vec::from_iter(sums.iter().map(read_sum)))
            }
            (Self::SquarePart(part), [Value::Int(int)]) => Ok(square_part((*int).into(), part)),
            (Self::SquarePart(part), [Value::Decimal { digits, .. }]) => {
                Ok(square_part(*digits, part))
            }
            (Self::Variance(variance), [Value::Int(count), Value::Int(scale), sums @ ..]) => {
                let sums = Vec::from_iter(sums.iter().map(read_sum));
                match ty {
                    _ if *count <= variance.sample.into() => Ok(Value::Null),
                    Type::Double => variance.of_doubles(*count, &sums),
                    _ => variance.of_digits(*count, *scale as i32, &sums),
                }
            }
            _ => Err(ill_typed()),
        }
    }
}

fn coarse(value: f64) -> f64 {
    const UNIT: u64 = 1 << (f64::MANTISSA_DIGITS - 1 - KEPT_BITS);
    if !value.is_normal() {
        return value;
    }
    let rounded = f64::from_bits((value.to_bits() + UNIT / 2) & !(UNIT - 1));
    rounded.clamp(f64::MIN, f64::MAX)
}

fn percentile(tally: &str, fraction: f64) -> Option<f64> {
    let (mut entries, mut all) = (Vec::new(), 0_u64);
    for (value, count) in (tally.split_ascii_whitespace()).filter_map(|it| it.split_once('*')) {
        all = all.saturating_add(count.parse().ok()?);
        entries.push((value, all));
    }
    let position = (fraction * all as f64).ceil() as u64;
    let (value, _) = (entries.iter().find(|it| it.1 >= position)).or(entries.last())?;
    Some(f64::from_bits(
        u64::from_str_radix(value, 16).ok()?.swap_bytes(),
    ))
}

fn square_part(digits: i128, part: u8) -> Value {
    let half = 10_i128.pow(HALF_DIGITS.into());
    let (high, low) = (digits / half, digits % half);
    let digits = match part {
        0 => low * low,
        1 => low * high,
        _ => high.saturating_mul(high),
    };
    Value::Decimal { digits, scale: 0 }
}

/// The number `digits * 2^exponent`.
pub(super) type Sum = (BigInt, i16);

/// `None` if the sum is not finite.
fn read_sum(value: &Value) -> Option<Sum> {
    let Value::Text(text) = value else {
        return None;
    };
    let (digits, exponent) = text.split_once('p')?;
    digits.parse().ok().zip(exponent.parse().ok())
}

impl Variance {
    /// The aggregate with this name, if there is one.
    pub fn named(name: &str) -> Option<Self> {
        let (sample, root) = match name {
            "variance" | "var_samp" => (true, false),
            "var_pop" => (false, false),
            "stddev" | "stddev_samp" => (true, true),
            "stddev_pop" => (false, true),
            _ => return None,
        };
        Some(Self { sample, root })
    }

    fn of_doubles(self, count: i64, sums: &[Option<Sum>]) -> Result<Value, SqlError> {
        let overflow = || SqlError::new("22003", "value out of range: overflow");
        let (sum, rounded, rest) = match sums {
            [Some(sum), Some(rounded), Some(rest)] => (sum, rounded, rest),
            [None, ..] => return Ok(Value::Double(f64::NAN)),
            _ => return Err(overflow()),
        };
        let (spread, least) = spread(count, [sum, sum], [rounded, rest]);
        // The squares of tiny values have lost digits, and so can add up to too little.
        let spread = spread.max(BigInt::ZERO);
        let divisor = BigInt::from(count) * (count - i64::from(self.sample));
        match quotient(spread, &divisor, least) {
            f64::INFINITY => Err(overflow()),
            variance if self.root => Ok(Value::Double(variance.sqrt())),
            variance => Ok(Value::Double(variance)),
        }
    }

    fn of_digits(self, count: i64, scale: i32, sums: &[Option<Sum>]) -> Result<Value, SqlError> {
        let digits = |(digits, exponent): &Sum| digits << (*exponent).max(0);
        let mut sums = sums.iter().flatten().map(digits);
        let sum = sums.next().ok_or_else(ill_typed)?;
        let half = power_of_ten(HALF_DIGITS.into());
        let weights = [1.into(), &half * 2, &half * &half];
        let squares: BigInt = sums.zip(weights).map(|(part, weight)| part * weight).sum();
        let sum = Numeric::new(sum, scale).into_value()?;
        self.of_decimals(count, &sum, &Numeric::new(squares, 2 * scale).into_value()?)
    }

    /// From the sum of enough decimals and of their squares, with PostgreSQL's scale.
    pub fn of_decimals(self, count: i64, sum: &Value, squares: &Value) -> Result<Value, SqlError> {
        let whole = |number: i64| Value::Decimal {
            digits: number.into(),
            scale: 0,
        };
        let times = |a: &Value, b: &Value| Arithmetic::Multiply.apply(a, b, Type::Numeric);
        let (scaled, squared) = (times(&whole(count), squares)?, times(sum, sum)?);
        let spread = Arithmetic::Subtract.apply(&scaled, &squared, Type::Numeric)?;
        if spread == whole(0) {
            return Ok(whole(0));
        }
        let divisor = times(&whole(count), &whole(count - i64::from(self.sample)))?;
        let variance = Arithmetic::Divide.apply(&spread, &divisor, Type::Numeric)?;
        if !self.root {
            return Ok(variance);
        }
        let places = i64::from(Numeric::of(&variance).ok_or_else(ill_typed)?.scale);
        let round =
            |value, places| MathFunction::Round.apply(&[value, Value::Int(places)], Type::Numeric);
        let padded = round(variance, places + GUARD_PLACES)?;
        round(MathFunction::Sqrt.apply(&[padded], Type::Numeric)?, places)
    }
}

/// n Σab - Σa Σb as its digits and its power of two, given the sums of the two parts of the products.
pub(super) fn spread(count: i64, [a, b]: [&Sum; 2], [rounded, rest]: [&Sum; 2]) -> (BigInt, i32) {
    let terms = [
        (&rounded.0 * count, i32::from(rounded.1)),
        (&rest.0 * count, i32::from(rest.1)),
        (-(&a.0 * &b.0), i32::from(a.1) + i32::from(b.1)),
    ];
    let least = terms.iter().map(|term| term.1).min().unwrap_or(0);
    (
        terms
            .into_iter()
            .map(|(digits, exponent)| digits << (exponent - least))
            .sum(),
        least,
    )
}

/// [`quotient`] for a dividend of either sign.
pub(super) fn signed_quotient(dividend: BigInt, divisor: i64, exponent: i32) -> f64 {
    match dividend < BigInt::ZERO {
        true => -quotient(-dividend, &divisor.into(), exponent),
        false => quotient(dividend, &divisor.into(), exponent),
    }
}

/// `dividend / divisor * 2^exponent`, for numbers that are not negative.
fn quotient(dividend: BigInt, divisor: &BigInt, exponent: i32) -> f64 {
    // Some 100 bits, of which the last says whether any were lost, round as the true quotient does.
    let shift = 100 + divisor.bits() as i32 - dividend.bits() as i32;
    let (dividend, divisor) = (dividend << shift.max(0), divisor << (-shift).max(0));
    let is_inexact = &dividend % &divisor != BigInt::ZERO;
    let digits = u128::try_from(dividend / divisor).unwrap_or(u128::MAX) | u128::from(is_inexact);
    // The power is taken in halves because it may be out of range by itself.
    let exponent = (exponent - shift).clamp(-2000, 2000);
    let power = |exponent: i32| f64::from_bits(((exponent + 1023) as u64) << 52);
    digits as f64 * power(exponent / 2) * power(exponent - exponent / 2)
}
