//! What an expression is before its context has settled its type, and the rules that settle it.

use std::fmt;
use std::sync::Arc;

use sqlparser::ast::{self, DataType, ExactNumberInfo};

use super::interval::Interval;
use crate::expr::{MAX_PRECISION, QUOTIENT_SCALE, parse_decimal};
use crate::{Expr, SqlError, Type, Value, syntax};

#[derive(Clone, Debug)]
pub(crate) enum Term {
    Typed(Expr),
    /// A quoted literal or NULL, which takes the type that its context needs.
    Untyped(Option<Arc<str>>),
    /// An interval, which is not a column type and must be used up by an enclosing expression.
    Interval(Interval),
}

impl From<Expr> for Term {
    fn from(expr: Expr) -> Self {
        Self::Typed(expr)
    }
}

impl From<Value> for Term {
    /// A constant of the narrowest type that holds it.
    fn from(value: Value) -> Self {
        let ty = match &value {
            Value::Null => return Self::Untyped(None),
            Value::Text(text) => return Self::Untyped(Some(text.clone())),
            Value::Boolean(_) => Type::Boolean,
            Value::Int(value) if i32::try_from(*value).is_ok() => Type::Int,
            Value::Int(_) => Type::BigInt,
            Value::Double(_) => Type::Double,
            Value::Decimal { digits, scale } => {
                let length = digits
                    .unsigned_abs()
                    .checked_ilog10()
                    .map_or(0, |log| log as u8 + 1);
                Type::decimal(length.saturating_sub(*scale), *scale)
            }
            Value::Date(_) => Type::Date,
            Value::Timestamp(_) => Type::Timestamp,
        };
        Self::Typed(Expr::Literal(value, ty))
    }
}

/// The name of the term's type, for errors.
impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Typed(expr) => expr.ty().fmt(f),
            Self::Untyped(_) => f.write_str("unknown"),
            Self::Interval(_) => f.write_str("interval"),
        }
    }
}

impl Term {
    /// A numeric literal: an integer if it is written as one and fits, or else a decimal.
    pub fn number(text: &str) -> Result<Self, SqlError> {
        let text = text.replace('_', "");
        let value = text
            .parse()
            .map(Value::Int)
            .or_else(|_| parse_decimal(&text));
        // Such as 1e300, which is only of use beside a double.
        Ok(value.or_else(|_| Value::parse(&text, Type::Double))?.into())
    }

    pub fn ty(&self) -> Option<Type> {
        match self {
            Self::Typed(expr) => Some(expr.ty()),
            _ => None,
        }
    }

    /// Whether it converts to `ty` without being asked.
    pub fn fits(&self, ty: Type) -> bool {
        match self {
            Self::Typed(expr) => expr.ty().common(ty) == Some(ty),
            Self::Untyped(_) => true,
            Self::Interval(_) => false,
        }
    }

    /// With no context to go by, a quoted literal is text.
    pub fn settle(self) -> Result<Expr, SqlError> {
        let ty = self.ty().unwrap_or(Type::Text);
        self.to(ty)
    }

    /// Converts to `ty`. The caller has checked that the conversion is allowed.
    pub fn to(self, ty: Type) -> Result<Expr, SqlError> {
        match self {
            Self::Typed(expr) => Ok(expr.cast(ty)),
            Self::Untyped(None) => Ok(Expr::Literal(Value::Null, ty)),
            Self::Untyped(Some(text)) => Ok(Expr::Literal(Value::parse(&text, ty)?, ty)),
            Self::Interval(_) => Err(SqlError::unsupported("an INTERVAL as a result")),
        }
    }

    /// Gives a quoted literal the type of the operand beside it. A decimal keeps all its own digits.
    pub fn beside(self, other: Option<Type>) -> Result<Self, SqlError> {
        match (self, other) {
            (Self::Untyped(Some(text)), Some(Type::Decimal { .. })) => {
                Ok(parse_decimal(&text)?.into())
            }
            (term @ Self::Untyped(_), Some(ty)) => term.to(ty).map(Self::Typed),
            (term, _) => Ok(term),
        }
    }

    pub fn condition(self, clause: &str) -> Result<Expr, SqlError> {
        if !self.fits(Type::Boolean) {
            return Err(SqlError::new(
                "42804",
                format!("argument of {clause} must be type boolean, not type {self}"),
            ));
        }
        self.to(Type::Boolean)
    }

    /// The conversion of a value that is stored in `place`.
    pub fn assign(self, ty: Type, place: &str) -> Result<Expr, SqlError> {
        if self
            .ty()
            .is_some_and(|from| ty != Type::Text && from.common(ty).is_none())
        {
            return Err(SqlError::new(
                "42804",
                format!("{place} is of type {ty} but expression is of type {self}"),
            ));
        }
        self.to(ty)
    }

    /// `CAST(term AS written)`.
    pub fn cast(self, written: &ast::DataType) -> Result<Self, SqlError> {
        const ANY: ExactNumberInfo = ExactNumberInfo::None;
        let ty = match written {
            DataType::Interval {
                fields: None,
                precision: None,
            } => return self.interval().map(Self::Interval),
            DataType::Numeric(ANY) | DataType::Decimal(ANY) | DataType::Dec(ANY) => {
                let widest = Type::decimal(MAX_PRECISION, QUOTIENT_SCALE);
                match self.ty() {
                    None => return self.beside(Some(widest)),
                    Some(ty) => ty
                        .whole_digits()
                        .map_or(widest, |whole| Type::decimal(whole, ty.scale())),
                }
            }
            other => syntax::data_type(other)?,
        };
        let exists = |from: Type| {
            from.common(ty).is_some()
                || matches!(
                    (from, ty),
                    (Type::Text, _)
                        | (_, Type::Text)
                        | (Type::Int, Type::Boolean)
                        | (Type::Boolean, Type::Int)
                )
        };
        if !self.ty().is_none_or(exists) {
            return Err(SqlError::new(
                "42846",
                format!("cannot cast type {self} to {ty}"),
            ));
        }
        self.to(ty).map(Self::Typed)
    }

    pub fn interval(self) -> Result<Interval, SqlError> {
        match self {
            Self::Interval(interval) => Ok(interval),
            Self::Untyped(Some(text)) => Interval::parse(&text, None),
            Self::Untyped(None) => Ok(Interval::of_micros(Expr::Literal(
                Value::Null,
                Type::BigInt,
            ))),
            Self::Typed(expr) => Err(SqlError::unsupported(format_args!(
                "making an INTERVAL from {}",
                expr.ty()
            ))),
        }
    }
}

/// Converts the terms to the one type that holds them all. `mismatch` makes the error for two that
/// have none.
pub(super) fn unify(
    terms: Vec<Term>,
    mismatch: impl Fn(Type, Type) -> SqlError,
) -> Result<(Vec<Expr>, Type), SqlError> {
    let common = |terms: &[Term]| {
        let mut types = terms.iter().filter_map(Term::ty);
        let first = types.next().unwrap_or(Type::Text);
        types.try_fold(first, |so_far, ty| {
            so_far.common(ty).ok_or_else(|| mismatch(so_far, ty))
        })
    };
    let guess = common(&terms)?;
    let terms: Vec<_> = terms
        .into_iter()
        .map(|term| term.beside(Some(guess)))
        .collect::<Result<_, _>>()?;
    let ty = common(&terms)?;
    Ok((
        terms
            .into_iter()
            .map(|term| term.to(ty))
            .collect::<Result<_, _>>()?,
        ty,
    ))
}

/// As [`unify`], for the possible results of `construct`.
pub(super) fn unify_results(
    terms: Vec<Term>,
    construct: &str,
) -> Result<(Vec<Expr>, Type), SqlError> {
    unify(terms, |left, right| {
        SqlError::new(
            "42804",
            format!("{construct} types {left} and {right} cannot be matched"),
        )
    })
}
