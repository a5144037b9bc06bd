//! A sum that never rounds and never overflows.
//!
//! Integers and finite doubles all have the form `digits * 2^exponent`, and so do their sums.
//! The digits stay inline while 128 bits hold them, which is so unless the terms differ in size
//! by some twenty decimal places. Rounding happens once, when the sum is read.

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive, Zero};
use serde::{Deserialize, Serialize};

/// The exponent of the smallest positive double.
const LEAST_EXPONENT: i32 = -1074;

/// An exact sum of integers, of one decimal type's digits, or of doubles.
///
/// ```
/// let mut sum = skewproof_aggregate::ExactSum::default();
/// for term in [1e100, 1.0, -1e100] {
///     sum.add_double(term);
/// }
/// assert_eq!(sum.to_double(), 1.0);
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExactSum(Form);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Form {
    Narrow {
        digits: Digits,
        exponent: i16,
    },
    Wide {
        digits: Box<BigInt>,
        exponent: i16,
    },
    /// NaN or an infinity, which no finite term can change.
    NotFinite(f64),
}

/// Aligned as a word is, which makes a sum 24 bytes and not 32.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(C, packed(8))]
struct Digits(i128);

impl Default for ExactSum {
    fn default() -> Self {
        Self::narrow(0, 0)
    }
}

impl ExactSum {
    fn narrow(digits: i128, exponent: i16) -> Self {
        let digits = Digits(digits);
        Self(Form::Narrow { digits, exponent })
    }

    fn from_parts(digits: BigInt, exponent: i16) -> Self {
        match digits.to_i128() {
            Some(digits) => Self::narrow(digits, exponent),
            None => Self(Form::Wide {
                digits: Box::new(digits),
                exponent,
            }),
        }
    }

    /// The digits and the exponent, or else the sum that is not finite.
    fn parts(&self) -> Result<(BigInt, i16), f64> {
        match &self.0 {
            Form::Narrow { digits, exponent } => Ok((BigInt::from(digits.0), *exponent)),
            Form::Wide { digits, exponent } => Ok((BigInt::clone(digits), *exponent)),
            Form::NotFinite(value) => Err(*value),
        }
    }

    /// Adds an integer, or a decimal's digits.
    #[inline]
    pub fn add_int(&mut self, term: i128) {
        self.add(&Self::narrow(term, 0));
    }

    /// Adds a double. NaN and the infinities behave as in IEEE 754.
    #[inline]
    pub fn add_double(&mut self, term: f64) {
        if !term.is_finite() {
            return self.add(&Self(Form::NotFinite(term)));
        }
        if term != 0.0 {
            let (mantissa, exponent, sign) = num_traits::float::FloatCore::integer_decode(term);
            let zeros = mantissa.trailing_zeros();
            let digits = i128::from(mantissa >> zeros) * i128::from(sign);
            self.add(&Self::narrow(digits, exponent + zeros as i16));
        }
    }

    /// Adds another sum.
    #[inline]
    pub fn add(&mut self, other: &Self) {
        if let (
            &Form::Narrow {
                digits: a,
                exponent: x,
            },
            &Form::Narrow {
                digits: b,
                exponent: y,
            },
        ) = (&self.0, &other.0)
            && let Some(sum) = add_narrow((a.0, x), (b.0, y))
        {
            *self = sum;
        } else {
            self.add_wide(other);
        }
    }

    #[cold]
    fn add_wide(&mut self, other: &Self) {
        *self = match (self.parts(), other.parts()) {
            (Ok(a), Ok(b)) => {
                let (a, b, exponent) = align(a, b);
                Self::from_parts(a + b, exponent)
            }
            (a, b) => Self(Form::NotFinite(
                a.err().unwrap_or(0.0) + b.err().unwrap_or(0.0),
            )),
        };
    }

    /// The sum of `copies` copies of every term.
    #[must_use]
    pub fn times(&self, copies: u128) -> Self {
        if copies == 0 {
            return Self::default();
        }
        if let Form::Narrow { digits, exponent } = self.0
            && let Some(digits) = i128::try_from(copies)
                .ok()
                .and_then(|n| n.checked_mul(digits.0))
        {
            return Self::narrow(digits, exponent);
        }
        match self.parts() {
            Ok((digits, exponent)) => Self::from_parts(digits * copies, exponent),
            Err(_) => self.clone(),
        }
    }

    /// Whether no term was NaN or infinite.
    pub fn is_finite(&self) -> bool {
        !matches!(self.0, Form::NotFinite(_))
    }

    /// The nearest double, ties to even. It is infinite if the sum is too large.
    pub fn to_double(&self) -> f64 {
        match &self.0 {
            Form::Narrow { digits, exponent } => scale(digits.0 as f64, i32::from(*exponent)),
            Form::Wide { digits, exponent } => round(digits, i32::from(*exponent)),
            Form::NotFinite(value) => *value,
        }
    }

    /// `self * 10^places / divisor`, rounded half away from zero, if 128 bits hold it.
    pub(crate) fn quotient(&self, places: i32, divisor: u128) -> Option<i128> {
        if let (
            Form::Narrow {
                digits,
                exponent: 0,
            },
            0,
            1,
        ) = (&self.0, places, divisor)
        {
            return Some(digits.0);
        }
        let (above, below, _) = align(self.parts().ok()?, (BigInt::from(divisor), 0));
        let power = BigInt::from(10).pow(places.unsigned_abs());
        let (above, below) = if places < 0 {
            (above, below * power)
        } else {
            (above * power, below)
        };
        let half_up: BigInt = (above.abs() * 2_u8 + &below).checked_div(&(below * 2_u8))?;
        (half_up * above.signum()).to_i128()
    }
}

impl PartialEq for ExactSum {
    fn eq(&self, other: &Self) -> bool {
        if let (
            Form::Narrow {
                digits: a,
                exponent: x,
            },
            Form::Narrow {
                digits: b,
                exponent: y,
            },
        ) = (&self.0, &other.0)
            && x == y
        {
            return { a.0 } == { b.0 };
        }
        match (self.parts(), other.parts()) {
            (Ok(a), Ok(b)) => {
                let (a, b, _) = align(a, b);
                a == b
            }
            (Err(a), Err(b)) => a == b || (a.is_nan() && b.is_nan()),
            _ => false,
        }
    }
}

impl Eq for ExactSum {}

#[inline]
fn add_narrow(a: (i128, i16), b: (i128, i16)) -> Option<ExactSum> {
    if a.1 == b.1 {
        return Some(ExactSum::narrow(a.0.checked_add(b.0)?, a.1));
    }
    let (fine, coarse) = if a.0 != 0 && (b.0 == 0 || a.1 < b.1) {
        (a, b)
    } else {
        (b, a)
    };
    if coarse.0 == 0 {
        return Some(ExactSum::narrow(fine.0, fine.1));
    }
    let shift = u32::from(coarse.1.abs_diff(fine.1));
    let shifted = coarse
        .0
        .checked_shl(shift)
        .filter(|shifted| shifted >> shift == coarse.0)?;
    Some(ExactSum::narrow(fine.0.checked_add(shifted)?, fine.1))
}

/// Rewrites two numbers with the lesser of their exponents.
fn align(a: (BigInt, i16), b: (BigInt, i16)) -> (BigInt, BigInt, i16) {
    let exponent = a.1.min(b.1);
    (
        a.0 << a.1.abs_diff(exponent),
        b.0 << b.1.abs_diff(exponent),
        exponent,
    )
}

/// Keeps the top 64 bits, with the last one set if any below it was, so that one rounding is right.
fn round(digits: &BigInt, exponent: i32) -> f64 {
    if digits.is_zero() {
        return 0.0;
    }
    let dropped = digits.bits().saturating_sub(64);
    let inexact = digits.trailing_zeros().is_some_and(|zeros| zeros < dropped);
    let top = (digits.magnitude() >> dropped).to_u64().unwrap_or(u64::MAX) | u64::from(inexact);
    let size = scale(top as f64, exponent.saturating_add(dropped as i32));
    if digits.sign() == Sign::Minus {
        -size
    } else {
        size
    }
}

/// `value * 2^exponent` for a whole `value`. It adds no rounding: a sum of doubles is a multiple
/// of the smallest one. The power is taken in halves because it may be out of range by itself.
fn scale(value: f64, exponent: i32) -> f64 {
    let exponent = exponent.clamp(LEAST_EXPONENT, 2046);
    let power = |exponent: i32| f64::from_bits(((exponent + 1023) as u64) << 52);
    value * power(exponent / 2) * power(exponent - exponent / 2)
}
