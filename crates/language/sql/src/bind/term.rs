//! What an expression is before its context has settled its type, and the rules that settle it.

use std::cell::OnceCell;
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use super::decimals::{as_decimal, literal_type};
use crate::{Declared, Expr, Numeric, SqlError, Type, Value};

#[derive(Clone, Debug)]
pub(crate) enum Term {
    Typed(Expr, Declared),
    /// A quoted literal or NULL, which takes the type that its context needs.
    Untyped(Option<Arc<str>>),
    /// A parameter whose type is being inferred. It is a NULL that records the type it is given.
    Parameter(Rc<OnceCell<Type>>),
}

impl From<Expr> for Term {
    fn from(expr: Expr) -> Self {
        Self::Typed(expr, Declared::Nothing)
    }
}

impl From<Value> for Term {
    /// A constant of the narrowest type that holds it.
    fn from(value: Value) -> Self {
        let ty = match &value {
            Value::Null => return Self::Untyped(None),
            Value::Text(text) => return Self::Untyped(Some(text.clone())),
            Value::Array(_) => return Self::Untyped(Some(value.to_string().into())),
            Value::Boolean(_) => Type::Boolean,
            Value::Int(value) if i32::try_from(*value).is_ok() => Type::Int,
            Value::Int(_) => Type::BigInt,
            Value::Double(_) => Type::Double,
            Value::Decimal { .. } | Value::LongDecimal(_) => literal_type(&value),
            Value::Date(_) => Type::Date,
            Value::Timestamp(_) => Type::Timestamp,
            Value::TimestampTz(_) => Type::TimestampTz,
            Value::Interval(_) => Type::Interval,
        };
        Self::from(Expr::Literal(value, ty))
    }
}

/// The name of the term's type, for errors.
impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.ty() {
            Some(ty) => ty.fmt(f),
            None => f.write_str("unknown"),
        }
    }
}

impl Term {
    /// A numeric literal: an integer if it is written as one and fits, or else a decimal.
    pub fn number(text: &str) -> Result<Self, SqlError> {
        let text = text.replace('_', "");
        let value = text.parse().map(Value::Int);
        Ok(value
            .or_else(|_| Numeric::parse(&text)?.into_value())?
            .into())
    }

    pub fn ty(&self) -> Option<Type> {
        match self {
            Self::Typed(expr, _) => Some(expr.ty()),
            _ => None,
        }
    }

    pub fn declared(&self) -> Declared {
        match self {
            Self::Typed(_, declared) => *declared,
            _ => Declared::Nothing,
        }
    }

    pub fn is_varchar(&self) -> bool {
        self.declared() == Declared::Varchar
    }

    /// What is declared of the result of a function that returns this argument, an item of it, or
    /// an array of it.
    pub fn passed_on(&self) -> Declared {
        match self.declared() {
            of_texts @ (Declared::Varchar | Declared::Name) => of_texts,
            _ => Declared::Nothing,
        }
    }

    /// Whether it converts to `ty` without being asked.
    pub fn fits(&self, ty: Type) -> bool {
        self.ty()
            .is_none_or(|own| own.bare().common(ty.bare()) == Some(ty.bare()))
    }

    /// With no context to go by, a quoted literal is text.
    pub fn settle(self) -> Result<Expr, SqlError> {
        let ty = self.ty().unwrap_or(Type::Text);
        self.to(ty)
    }

    /// Converts to `ty`. The caller has checked that the conversion is allowed.
    pub fn to(self, ty: Type) -> Result<Expr, SqlError> {
        match self {
            Self::Typed(expr, _) => Ok(expr.cast(ty)),
            Self::Untyped(None) => Ok(Expr::Literal(Value::Null, ty)),
            Self::Parameter(inferred) => {
                inferred.get_or_init(|| ty);
                Ok(Expr::Literal(Value::Null, ty))
            }
            Self::Untyped(Some(text)) => Expr::written(&text, ty),
        }
    }

    /// As [`Term::to`], but where any NUMERIC will do, a number keeps what is known of its digits.
    pub fn argument(self, ty: Type) -> Result<Expr, SqlError> {
        match self {
            Self::Typed(expr, _) if ty == Type::Numeric => Ok(as_decimal(expr)),
            other if ty == Type::Numeric => other.to(ty).map(as_decimal),
            other => other.to(ty),
        }
    }

    /// Gives a quoted literal the type of the operand beside it. A decimal keeps all its own digits.
    pub fn beside(self, other: Option<Type>) -> Result<Self, SqlError> {
        match (self.ty(), other) {
            (None, Some(ty)) => self.argument(ty.bare()).map(Self::from),
            _ => Ok(self),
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
            .is_some_and(|from| !ty.is_string() && from.common(ty).is_none())
        {
            return Err(SqlError::new(
                "42804",
                format!("{place} is of type {ty} but expression is of type {self}"),
            ));
        }
        self.to(ty)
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
    // A quoted decimal brings its own scale, but a NULL brings none.
    let settled = terms.into_iter().map(|term| match term {
        Term::Untyped(Some(_)) => term.beside(Some(guess)),
        _ => Ok(term),
    });
    let terms: Vec<_> = settled.collect::<Result<_, _>>()?;
    let ty = common(&terms)?;
    let converted = terms.into_iter().map(|term| term.to(ty));
    Ok((converted.collect::<Result<_, _>>()?, ty))
}

/// As [`unify`], for the possible results of `construct`.
pub(super) fn unify_results(
    terms: Vec<Term>,
    construct: &str,
) -> Result<(Vec<Expr>, Type), SqlError> {
    super::promotion::check_results(&terms, construct)?;
    unify(terms, |left, right| {
        SqlError::new(
            "42804",
            format!("{construct} types {left} and {right} cannot be matched"),
        )
    })
}

/// What is declared of a value that is one of `terms`. Of strings, the first that has a type decides.
/// A precision is kept only if all have the same.
pub(super) fn common_declaration(terms: &[Term]) -> Declared {
    let Some(first) = terms.iter().find(|term| term.ty().is_some()) else {
        return Declared::Nothing;
    };
    match (terms.iter()).all(|term| (term.ty(), term.declared()) == (first.ty(), first.declared()))
    {
        true => first.declared(),
        false => first.passed_on(),
    }
}
