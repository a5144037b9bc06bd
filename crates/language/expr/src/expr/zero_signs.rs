//! Takes the sign of a zero apart from a double, and puts it back.
//!
//! Keys compare as SQL's equality does, so a key has one zero. A view that must show or test the sign
//! keeps it beside the key.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Float64Type;

use super::{Expr, MathFunction, Operator};
use crate::{SqlError, Type, Value};

const NEGATIVE_ZERO: u64 = (-0.0_f64).to_bits();

impl Expr {
    /// False only if its value is never the double -0.
    pub fn can_be_negative_zero(&self) -> bool {
        match self {
            _ if !self.ty().is_float() => false,
            Self::Literal(value, _) => value.is_identical(&Value::Double(-0.0)),
            Self::Call(Operator::Math(MathFunction::Abs), ..) => false,
            Self::Call(Operator::Cast, args, _) => !args.iter().all(|arg| arg.ty().is_exact()),
            _ => true,
        }
    }

    /// A call of [`Operator::NegativeZeros`] that cannot fail. It takes at most 63 doubles.
    pub fn negative_zeros<'a>(doubles: impl IntoIterator<Item = &'a Self>) -> Self {
        let safe = |double: &Self| match double.can_fail() {
            true => Self::Call(Operator::Try, vec![double.clone()], double.ty()),
            false => double.clone(),
        };
        let args = doubles.into_iter().map(safe).collect();
        Self::Call(Operator::NegativeZeros, args, Type::BigInt)
    }

    /// Whether it is such a call.
    pub fn is_zero_signs(&self) -> bool {
        matches!(self, Self::Call(Operator::NegativeZeros, ..))
    }

    /// Whether it is a call that can give unequal results for the arguments -0 and 0.
    pub fn tells_zeros_apart(&self) -> bool {
        match self {
            Self::Call(Operator::Math(MathFunction::Atan), args, _) => args.len() == 2,
            Self::Call(Operator::Cast | Operator::Text(_), _, ty) => ty.is_string(),
            _ => self.is_zero_signs(),
        }
    }

    /// This double, but -0 if it is a zero and `signs` has any of these `bits`.
    #[must_use]
    pub fn with_zero_sign(self, signs: Self, bits: i64) -> Self {
        let (ty, bits) = (self.ty(), Self::Literal(Value::Int(bits), Type::BigInt));
        Self::Call(Operator::SignedZero, vec![self, signs, bits], ty)
    }

    /// An expression with equal values, which does not put back signs that no comparison could see.
    #[must_use]
    pub fn for_comparing(&self) -> Self {
        use Operator::{And, Compare, In, IsNull, Not, Or, SignedZero};
        match self {
            Self::Call(SignedZero, args, _) if !args.is_empty() => args[0].clone(),
            Self::Call(operator @ (And | Or | Not | Compare(_) | In | IsNull), args, ty) => {
                Self::Call(
                    *operator,
                    args.iter().map(Self::for_comparing).collect(),
                    *ty,
                )
            }
            _ => self.clone(),
        }
    }
}

/// [`Operator::NegativeZeros`] of one row.
pub(super) fn of_values(
    values: impl Iterator<Item = Result<Value, SqlError>>,
) -> Result<Value, SqlError> {
    let mut signs = 0;
    for (bit, value) in (0..i64::BITS).zip(values) {
        signs |= i64::from(value?.is_identical(&Value::Double(-0.0))) << bit;
    }
    Ok(Value::Int(signs))
}

/// The same of whole columns.
pub(super) fn of_arrays(
    arrays: impl Iterator<Item = Option<ArrayRef>>,
    rows: usize,
) -> Option<ArrayRef> {
    let mut signs = vec![0; rows];
    for (bit, array) in (0..i64::BITS).zip(arrays) {
        let array = array?;
        let doubles = array.as_primitive_opt::<Float64Type>()?;
        for (row, double) in doubles.values().iter().enumerate() {
            if double.to_bits() == NEGATIVE_ZERO && doubles.is_valid(row) {
                signs[row] |= 1_i64 << bit;
            }
        }
    }
    Some(Arc::new(Int64Array::from(signs)))
}
