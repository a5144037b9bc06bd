//! A sum that never rounds and never overflows.
//!
//! Integers and finite doubles all have the form `digits * 2^exponent`, and so do their sums.
//! The digits stay inline while 128 bits hold them, which is so unless the terms differ in size
//! by some twenty decimal places. Rounding happens once, when the sum is read.
//!
//! Infinities and negative zeros are counted beside the finite terms, so every term can be subtracted again.
//!
//! A sum may instead be a [tally](crate::tally) of doubles. The two kinds are never added together.

use std::borrow::Cow;

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive, Zero};
use serde::{Deserialize, Serialize};
use skewproof_query::Value;

use crate::tally::{Tally, rank};

/// The exponent of the smallest positive double.
const MIN_EXPONENT: i32 = -1074;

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
    NotFinite(Box<Parts>),
    WithZeros(Box<WithZeros>),
    /// A tally of at most one value, such as a record's, which needs no allocation.
    OneValue {
        rank: i64,
        count: i64,
    },
    Tally(Box<Tally>),
}

/// A sum in which some terms are -0. Neither field has this form itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct WithZeros {
    rest: ExactSum,
    /// How many they are, which is not zero.
    zeros: ExactSum,
}

/// Any sum, in a form that is slow but general.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Parts {
    /// The finite terms add up to `digits * 2^exponent`.
    digits: BigInt,
    exponent: i16,
    /// How many terms are positive infinity, and how many negative. A NaN counts as one of each.
    infinities: [BigInt; 2],
}

impl Parts {
    /// The value of the sum, unless it is finite.
    fn not_finite(&self) -> Option<f64> {
        match self.infinities.each_ref().map(BigInt::is_zero) {
            [true, true] => None,
            [false, true] => Some(f64::INFINITY),
            [true, false] => Some(f64::NEG_INFINITY),
            [false, false] => Some(f64::NAN),
        }
    }

    fn times(self, copies: &BigInt) -> Self {
        Self {
            digits: self.digits * copies,
            exponent: self.exponent,
            infinities: self.infinities.map(|count| count * copies),
        }
    }

    /// The digits and the exponent, or else the value that is not finite.
    fn into_finite(self) -> Result<(BigInt, i16), f64> {
        self.not_finite()
            .map_or(Ok((self.digits, self.exponent)), Err)
    }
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

    #[inline(always)]
    fn as_narrow(&self) -> Option<(i128, i16)> {
        match self.0 {
            Form::Narrow { digits, exponent } => Some((digits.0, exponent)),
            _ => None,
        }
    }

    /// The tally of one value, or of none if that is NULL.
    #[inline]
    pub fn tally_of(value: &Value) -> Self {
        let (rank, count) = match *value {
            Value::Double(double) => (rank(double), 1),
            _ => (0, 0),
        };
        Self(Form::OneValue { rank, count })
    }

    pub(crate) fn is_tally(&self) -> bool {
        matches!(self.0, Form::OneValue { .. } | Form::Tally(_))
    }

    fn from_tally(tally: Tally) -> Self {
        match tally.is_empty() {
            true => Self::tally_of(&Value::Null),
            false => Self(Form::Tally(tally.into())),
        }
    }

    fn tally(&self) -> Cow<'_, Tally> {
        let mut own = Tally::default();
        match self.0 {
            Form::Tally(ref tally) => return Cow::Borrowed(tally),
            Form::OneValue { rank, count } => own.add_one(rank, count),
            _ => debug_assert!(self.is_zero(), "a number is taken for a tally"),
        }
        Cow::Owned(own)
    }

    fn add_tally(&mut self, other: &Self) {
        if other.is_zero() {
            return;
        } else if self.is_zero() {
            return self.clone_from(other);
        }
        let mut tally = match std::mem::take(self) {
            Self(Form::Tally(tally)) => tally,
            own => own.tally().into_owned().into(),
        };
        match other.0 {
            Form::OneValue { rank, count } => tally.add_one(rank, count),
            _ => tally.add(&other.tally()),
        }
        *self = match tally.is_empty() {
            true => Self::tally_of(&Value::Null),
            false => Self(Form::Tally(tally)),
        };
    }

    fn tally_times(&self, weight: BigInt) -> Self {
        if let (&Form::OneValue { rank, count }, Some(weight)) = (&self.0, weight.to_i64())
            && let Some(count) = count.checked_mul(weight)
        {
            return Self(Form::OneValue { rank, count });
        }
        Self::from_tally(self.tally().times(&weight))
    }

    /// About the memory that it has allocated, if it is a tally. A number has little or none.
    #[inline]
    pub fn tally_bytes(&self) -> usize {
        match &self.0 {
            Form::Tally(tally) => tally.bytes(),
            _ => 0,
        }
    }

    fn with_zeros(rest: Self, zeros: Self) -> Self {
        match zeros.is_zero() {
            true => rest,
            false => Self(Form::WithZeros(Box::new(WithZeros { rest, zeros }))),
        }
    }

    /// How many terms are -0, if any is.
    fn zeros(&self) -> Option<&Self> {
        match &self.0 {
            Form::WithZeros(both) => Some(&both.zeros),
            _ => None,
        }
    }

    /// Whether each of its `terms` is -0, which is the only way for a sum of doubles to be -0.
    pub fn is_negative_zero(&self, terms: u128) -> bool {
        (self.zeros()).is_some_and(|zeros| *zeros == Self::narrow(1, 0).times(terms))
    }

    fn from_parts(parts: Parts) -> Self {
        if parts.not_finite().is_some() {
            return Self(Form::NotFinite(Box::new(parts)));
        }
        let Parts {
            digits, exponent, ..
        } = parts;
        if let Some(digits) = digits.to_i128() {
            return Self::narrow(digits, exponent);
        }
        // Once its tiny terms have been subtracted, a sum fits again under a greater exponent.
        let zeros = digits.trailing_zeros().unwrap_or(0);
        let shift = zeros.min(exponent.min(0).unsigned_abs().into());
        match (&digits >> shift).to_i128() {
            Some(digits) => Self::narrow(digits, exponent + shift as i16),
            None => Self(Form::Wide {
                digits: Box::new(digits),
                exponent,
            }),
        }
    }

    fn parts(&self) -> Parts {
        let (digits, exponent) = match &self.0 {
            Form::Narrow { digits, exponent } => (BigInt::from(digits.0), *exponent),
            Form::Wide { digits, exponent } => (BigInt::clone(digits), *exponent),
            Form::NotFinite(parts) => return Parts::clone(parts),
            Form::WithZeros(both) => return both.rest.parts(),
            Form::OneValue { .. } | Form::Tally(_) => return Parts::default(),
        };
        Parts {
            digits,
            exponent,
            ..Parts::default()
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
            let signs = [term != f64::NEG_INFINITY, term != f64::INFINITY];
            return self.add(&Self::from_parts(Parts {
                infinities: signs.map(BigInt::from),
                ..Parts::default()
            }));
        }
        if term != 0.0 {
            let (mantissa, exponent, sign) = num_traits::float::FloatCore::integer_decode(term);
            let zeros = mantissa.trailing_zeros();
            let digits = i128::from(mantissa >> zeros) * i128::from(sign);
            self.add(&Self::narrow(digits, exponent + zeros as i16));
        } else if term.is_sign_negative() {
            self.add(&Self::with_zeros(Self::default(), Self::narrow(1, 0)));
        }
    }

    /// Adds another sum.
    #[inline]
    pub fn add(&mut self, other: &Self) {
        if let (Some(a), Some(b)) = (self.as_narrow(), other.as_narrow())
            && let Some(sum) = add_narrow(a, b)
        {
            *self = sum;
        } else if self.is_tally() || other.is_tally() {
            self.add_tally(other);
        } else {
            self.add_wide(other);
        }
    }

    #[cold]
    fn add_wide(&mut self, other: &Self) {
        match (&mut self.0, &other.0) {
            (Form::WithZeros(own), Form::WithZeros(more)) => {
                own.rest.add(&more.rest);
                own.zeros.add(&more.zeros);
                if own.zeros.is_zero() {
                    *self = std::mem::take(&mut own.rest);
                }
                return;
            }
            (Form::WithZeros(own), _) => return own.rest.add(other),
            (_, Form::WithZeros(_)) => {
                let own = std::mem::replace(self, other.clone());
                return self.add(&own);
            }
            _ => {}
        }
        let (a, b) = (self.parts(), other.parts());
        let infinities = [0, 1].map(|sign| &a.infinities[sign] + &b.infinities[sign]);
        let (a, b, exponent) = align((a.digits, a.exponent), (b.digits, b.exponent));
        *self = Self::from_parts(Parts {
            digits: a + b,
            exponent,
            infinities,
        });
    }

    /// Takes out the terms of another sum, NaN and the infinities included. They need not have been
    /// added yet, but the sum has no meaningful value until they have.
    #[inline]
    pub fn subtract(&mut self, other: &Self) {
        self.add(&other.weighted(-1));
    }

    /// The same as [`ExactSum::times`], except that a negative weight gives the sum to subtract.
    #[inline]
    #[must_use]
    pub fn weighted(&self, weight: i64) -> Self {
        if let Some((digits, exponent)) = self.as_narrow()
            && let Some(digits) = digits.checked_mul(weight.into())
        {
            return Self::narrow(digits, exponent);
        }
        if let Form::WithZeros(both) = &self.0 {
            return Self::with_zeros(both.rest.weighted(weight), both.zeros.weighted(weight));
        } else if self.is_tally() {
            return self.tally_times(weight.into());
        }
        Self::from_parts(self.parts().times(&weight.into()))
    }

    /// Whether adding it changes no sum.
    #[inline]
    pub fn is_zero(&self) -> bool {
        matches!(self.as_narrow(), Some((0, _)))
            || matches!(self.0, Form::OneValue { count: 0, .. })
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
        if let Form::WithZeros(both) = &self.0 {
            return Self::with_zeros(both.rest.times(copies), both.zeros.times(copies));
        } else if self.is_tally() {
            return self.tally_times(copies.into());
        }
        Self::from_parts(self.parts().times(&copies.into()))
    }

    /// Whether no term was NaN or infinite.
    pub fn is_finite(&self) -> bool {
        match &self.0 {
            Form::WithZeros(both) => both.rest.is_finite(),
            form => !matches!(form, Form::NotFinite(_)),
        }
    }

    /// The nearest double, ties to even. It is infinite if the sum is too large.
    pub fn to_double(&self) -> f64 {
        match &self.0 {
            Form::Narrow { digits, exponent } => scale(digits.0 as f64, i32::from(*exponent)),
            Form::Wide { digits, exponent } => round(digits, i32::from(*exponent)),
            Form::NotFinite(parts) => parts.not_finite().unwrap_or(f64::NAN),
            Form::WithZeros(both) => both.rest.to_double(),
            Form::OneValue { .. } | Form::Tally(_) => f64::NAN,
        }
    }

    /// Every digit of it, for [`Statistic::Variance`](skewproof_query::Statistic::Variance): `3p-1` is
    /// three times two to the minus one. Equal sums give the same text.
    pub fn to_text(&self) -> Value {
        let text = match self.parts().into_finite() {
            _ if self.is_tally() => self.tally().to_text(),
            Ok((digits, exponent)) => match digits.trailing_zeros() {
                Some(zeros) => {
                    format!("{}p{}", digits >> zeros, i64::from(exponent) + zeros as i64)
                }
                None => "0p0".into(),
            },
            Err(not_finite) => not_finite.to_string(),
        };
        text.as_str().into()
    }

    /// `self * 10^places / divisor`, rounded half away from zero, if 128 bits hold it.
    pub(crate) fn quotient(&self, places: i32, divisor: u128) -> Option<i128> {
        if let (Some((digits, 0)), 0, 1) = (self.as_narrow(), places, divisor) {
            return Some(digits);
        }
        let (above, below, _) = align(self.parts().into_finite().ok()?, (BigInt::from(divisor), 0));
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

/// Sums are equal if their values are, whichever infinities lie behind those, and they have as many
/// negative zeros.
impl PartialEq for ExactSum {
    fn eq(&self, other: &Self) -> bool {
        if let (Some((a, x)), Some((b, y))) = (self.as_narrow(), other.as_narrow())
            && x == y
        {
            return a == b;
        }
        if self.is_tally() || other.is_tally() {
            return self.tally() == other.tally();
        } else if self.zeros() != other.zeros() {
            return false;
        }
        match (self.parts().into_finite(), other.parts().into_finite()) {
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
    let exponent = exponent.clamp(MIN_EXPONENT, 2046);
    let power = |exponent: i32| f64::from_bits(((exponent + 1023) as u64) << 52);
    value * power(exponent / 2) * power(exponent - exponent / 2)
}
