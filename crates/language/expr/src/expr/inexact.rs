//! Roots, powers and logarithms of decimals.
//!
//! Each result is the true one, rounded to the scale that PostgreSQL 15 chooses. That scale comes
//! from a rough estimate of the result's size, and the estimates here must stay as rough as its own.
//! The true result is found in binary fixed point, with [`GUARD_BITS`] more bits than it needs.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;

use super::math::{check_power, negative_root, no_logarithm};
use super::number::division_by_zero;
use crate::numeric::{MAX_DIGITS, inexact_scale, power_of_ten, rounded_quotient, too_long};
use crate::{Numeric, SqlError};

const GUARD_BITS: usize = 128;

/// PostgreSQL works with this many more places than it gives, so it rounds what is nearer than
/// that to a tie as it would the tie.
const WORKING_DIGITS: i32 = 8;

/// The most digits of a whole power that is computed exactly before it is rounded.
const EXACT_POWER_DIGITS: i64 = 10_000;

pub(super) fn sqrt(value: Numeric) -> Result<Numeric, SqlError> {
    if value.is_negative() {
        return Err(negative_root());
    }
    let scale = inexact_scale(2 * value.leading().weight + 1, value.scale);
    let root = value.truncated(2 * (scale + 1)).digits.sqrt();
    Ok(Numeric::new(root, scale + 1).rounded(scale))
}

pub(super) fn exp(value: &Numeric) -> Result<Numeric, SqlError> {
    let size = value.to_double() * LOG10_E;
    let scale = inexact_scale(size.clamp(-2000.0, 2000.0) as i32, value.scale);
    exponential(size, scale, 0, |fixed| fixed.of(value))
}

pub(super) fn ln(value: &Numeric) -> Result<Numeric, SqlError> {
    let scale = inexact_scale(logarithm_size(value)?, value.scale);
    let fixed = Fixed::with_digits(scale);
    Ok(fixed.decimal(fixed.ln(value), scale))
}

pub(super) fn log(base: &Numeric, value: &Numeric) -> Result<Numeric, SqlError> {
    let (of_base, of_value) = (logarithm_size(base)?, logarithm_size(value)?);
    if distance_from_one(base).is_zero() {
        return Err(division_by_zero());
    }
    let scale = inexact_scale(of_value - of_base, base.scale.max(value.scale));
    let fixed = Fixed::with_digits(scale + 2 * of_base.abs());
    let dividend = fixed.ln(value) * power_of_ten(scale.cast_unsigned());
    Ok(Numeric::new(
        rounded_quotient(&dividend, &fixed.ln(base)),
        scale,
    ))
}

pub(super) fn power(base: &Numeric, exponent: &Numeric) -> Result<Numeric, SqlError> {
    let whole = exponent.clone().trimmed();
    check_power(
        base.is_zero() && exponent.is_negative(),
        base.is_negative() && whole.scale > 0,
    )?;
    let small = i32::try_from(&whole.digits)
        .ok()
        .filter(|_| whole.scale == 0);
    let small_scale = inexact_scale(0, base.scale);
    if let Some(count) = small
        && (i64::from(base.length().max(base.scale)) * i64::from(count)).abs() <= EXACT_POWER_DIGITS
    {
        let product = Numeric::new(
            base.digits.pow(count.unsigned_abs()),
            base.scale * count.abs(),
        );
        return Ok(match count {
            0.. => product.rounded(small_scale),
            _ => Numeric::new(1, 0).over(&product, small_scale),
        });
    }
    if base.is_zero() {
        return Ok(Numeric::new(
            0,
            small.map_or(inexact_scale(0, 0), |_| small_scale),
        ));
    }
    let magnitude = Numeric::new(base.digits.magnitude().clone(), base.scale);
    let rough_scale = (8 - logarithm_size(&magnitude)?).max(0);
    let fixed = Fixed::with_digits(rough_scale);
    let rough = fixed
        .decimal(fixed.ln(&magnitude), rough_scale)
        .times(exponent);
    let size = rough.rounded(rough_scale).to_double() * LOG10_E;
    let scale = match small {
        Some(_) => small_scale,
        None => inexact_scale(
            size.clamp(-3000.0, 3000.0) as i32,
            base.scale.max(exponent.scale),
        ),
    };
    let result = exponential(size, scale, exponent.length() - exponent.scale, |fixed| {
        fixed.ln(&magnitude) * &exponent.digits / power_of_ten(exponent.scale.cast_unsigned())
    })?;
    let is_negative = base.is_negative() && whole.digits.bit(0);
    Ok(Numeric::new(
        if is_negative {
            -result.digits
        } else {
            result.digits
        },
        scale,
    ))
}

/// e to a power, where the result is near `10^size`. `power` loses `lost` digits in computing it.
fn exponential(
    size: f64,
    scale: i32,
    lost: i32,
    power: impl Fn(&Fixed) -> BigInt,
) -> Result<Numeric, SqlError> {
    if size > MAX_DIGITS.into() {
        return Err(too_long());
    }
    if size < f64::from(-scale - 2) {
        return Ok(Numeric::new(0, scale));
    }
    let fixed = Fixed::with_digits(scale + (size as i32).max(0) + lost.max(0));
    Ok(fixed.decimal(fixed.exp(&power(&fixed)), scale))
}

fn distance_from_one(value: &Numeric) -> Numeric {
    value.clone().aligned(Numeric::new(1, 0), |a, b| a - b)
}

/// Roughly the power of ten of the natural logarithm of `value`.
fn logarithm_size(value: &Numeric) -> Result<i32, SqlError> {
    if value.is_zero() || value.is_negative() {
        return Err(no_logarithm());
    }
    let distance = distance_from_one(value);
    if distance.is_zero() {
        return Ok(0);
    }
    let magnitude = Numeric::new(distance.digits.magnitude().clone(), distance.scale);
    if magnitude.compare(Numeric::new(1, 1)).is_le() {
        return Ok(distance.length() - 1 - distance.scale);
    }
    // From the first two digits in base 10,000.
    let exponent = 4 * (value.leading().weight - 1);
    let first = Numeric::new(value.clone().truncated(-exponent).digits, 0).to_double();
    Ok((first.ln() + f64::from(exponent) * LN_10).abs().log10() as i32)
}

/// Arithmetic on integers that stand for multiples of `2^-bits`.
struct Fixed {
    bits: usize,
    ln_2: BigInt,
}

impl Fixed {
    fn with_digits(digits: i32) -> Self {
        let bits = digits.max(0) as usize * 10 / 3 + GUARD_BITS;
        let mut fixed = Self {
            bits,
            ln_2: BigInt::ZERO,
        };
        fixed.ln_2 = fixed.ln_near_one(&(fixed.one() * 2));
        fixed
    }

    fn one(&self) -> BigInt {
        BigInt::from(1) << self.bits
    }

    fn of(&self, value: &Numeric) -> BigInt {
        (&value.digits << self.bits) / power_of_ten(value.scale.cast_unsigned())
    }

    fn decimal(&self, value: BigInt, scale: i32) -> Numeric {
        let places = scale + WORKING_DIGITS;
        let scaled = value * power_of_ten(places.cast_unsigned());
        Numeric::new(rounded_quotient(&scaled, &self.one()), places).rounded(scale)
    }

    /// For a value from 1 to 2, as twice the series of atanh((value - 1) / (value + 1)).
    fn ln_near_one(&self, value: &BigInt) -> BigInt {
        let mut power = ((value - self.one()) << self.bits) / (value + self.one());
        let square = (&power * &power) >> self.bits;
        let (mut sum, mut odd) = (BigInt::ZERO, 1_u32);
        while power != BigInt::ZERO {
            sum += &power / odd;
            (power, odd) = ((power * &square) >> self.bits, odd + 2);
        }
        sum * 2
    }

    fn ln(&self, positive: &Numeric) -> BigInt {
        let of_integer = |integer: &BigInt| {
            let doublings = integer.bits() - 1;
            self.ln_near_one(&((integer << self.bits) >> doublings)) + &self.ln_2 * doublings
        };
        of_integer(&positive.digits) - of_integer(&power_of_ten(positive.scale.cast_unsigned()))
    }

    /// The caller bounds the result, and so the number of doublings.
    fn exp(&self, power: &BigInt) -> BigInt {
        let doublings = i32::try_from(power / &self.ln_2).unwrap_or(0) - 1;
        let rest = power - &self.ln_2 * doublings;
        let (mut sum, mut term, mut count) = (BigInt::ZERO, self.one(), 1_u32);
        while term != BigInt::ZERO {
            sum += &term;
            (term, count) = (((term * &rest) >> self.bits) / count, count + 1);
        }
        if doublings < 0 {
            sum >> -doublings
        } else {
            sum << doublings
        }
    }
}
