//! Chooses the meaning and the type of an operator from the types of its operands.

use std::fmt::Display;

use sqlparser::ast::BinaryOperator;

use super::functions;
use super::interval::Interval;
use super::term::{Term, unify};
use crate::expr::{MAX_PRECISION, QUOTIENT_SCALE};
use crate::{
    Arithmetic, Comparison, Expr, MathFunction, Operator, SqlError, TextFunction, TimeFunction,
    Type, Value,
};

/// A product that could pass 38 digits is rounded to this scale, to leave room before the point.
const MAX_PRODUCT_SCALE: u8 = 24;

pub(super) fn binary(operator: &BinaryOperator, left: Term, right: Term) -> Result<Term, SqlError> {
    let missing = missing(&left, operator, &right);
    let comparison = |comparison, left, right| {
        compare(Operator::Compare(comparison), operator, left, right).map(Term::from)
    };
    let result = match operator {
        BinaryOperator::Eq => return comparison(Comparison::Equal, left, right),
        BinaryOperator::NotEq => return comparison(Comparison::NotEqual, left, right),
        BinaryOperator::Lt => return comparison(Comparison::Less, left, right),
        BinaryOperator::LtEq => return comparison(Comparison::LessOrEqual, left, right),
        BinaryOperator::Gt => return comparison(Comparison::Greater, left, right),
        BinaryOperator::GtEq => return comparison(Comparison::GreaterOrEqual, left, right),
        BinaryOperator::PGExp => return functions::call("power", vec![left, right]),
        BinaryOperator::Plus => arithmetic(Arithmetic::Add, left, right)?,
        BinaryOperator::Minus => arithmetic(Arithmetic::Subtract, left, right)?,
        BinaryOperator::Multiply => arithmetic(Arithmetic::Multiply, left, right)?,
        BinaryOperator::Divide => arithmetic(Arithmetic::Divide, left, right)?,
        BinaryOperator::Modulo => arithmetic(Arithmetic::Remainder, left, right)?,
        BinaryOperator::BitwiseAnd => bitwise(MathFunction::BitAnd, left, right)?,
        BinaryOperator::BitwiseOr => bitwise(MathFunction::BitOr, left, right)?,
        BinaryOperator::StringConcat if left.fits(Type::Text) || right.fits(Type::Text) => {
            let args = vec![left.to(Type::Text)?, right.to(Type::Text)?];
            Some(Expr::call(Operator::Text(TextFunction::Concat), args, Type::Text).into())
        }
        BinaryOperator::StringConcat => None,
        other => return Err(SqlError::unsupported(format_args!("operator {other}"))),
    };
    result.ok_or(missing)
}

pub(crate) fn equal(left: Term, right: Term) -> Result<Expr, SqlError> {
    compare(Operator::Compare(Comparison::Equal), "=", left, right)
}

/// Applies `operator`, written `symbol`, to two operands that it compares.
pub(super) fn compare(
    operator: Operator,
    symbol: impl Display,
    left: Term,
    right: Term,
) -> Result<Expr, SqlError> {
    if matches!(left, Term::Interval(_)) || matches!(right, Term::Interval(_)) {
        return Ok(Expr::test(
            operator,
            vec![left.interval()?.length(), right.interval()?.length()],
        ));
    }
    let (left_type, right_type) = (left.ty(), right.ty());
    let (left, right) = (
        narrowed(left.beside(right_type)?, right_type),
        right.beside(left_type)?,
    );
    let right = narrowed(right, left.ty());
    let args = match (left, right) {
        // Decimals compare at any scales, and one common type might not hold both.
        (Term::Typed(left), Term::Typed(right)) if are_decimals(left.ty(), right.ty()) => {
            vec![decimal(left), decimal(right)]
        }
        (left, right) => {
            unify(vec![left, right], |left, right| {
                missing(left, &symbol, right)
            })?
            .0
        }
    };
    Ok(Expr::test(operator, args))
}

pub(super) fn is_in(sought: Term, list: Vec<Term>) -> Result<Expr, SqlError> {
    let ty = sought.ty();
    let terms = std::iter::once(sought)
        .chain(list.into_iter().map(|item| narrowed(item, ty)))
        .collect();
    Ok(Expr::test(
        Operator::In,
        unify(terms, |left, right| missing(left, "=", right))?.0,
    ))
}

pub(super) fn like(
    text: Term,
    pattern: Term,
    escape: Option<char>,
    ignore_case: bool,
) -> Result<Expr, SqlError> {
    if !text.fits(Type::Text) || !pattern.fits(Type::Text) {
        return Err(missing(text, "LIKE", pattern));
    }
    let mut args = [text.to(Type::Text)?, pattern.to(Type::Text)?];
    if ignore_case {
        args =
            args.map(|arg| Expr::call(Operator::Text(TextFunction::Lower), vec![arg], Type::Text));
    }
    let escape = escape.map(|escape| {
        if ignore_case {
            escape.to_ascii_lowercase()
        } else {
            escape
        }
    });
    Ok(Expr::test(
        Operator::Text(TextFunction::Like(escape)),
        args.into(),
    ))
}

/// Unary minus, or else unary plus.
pub(super) fn sign(negative: bool, operand: Term) -> Result<Term, SqlError> {
    match operand {
        Term::Interval(interval) if negative => interval.negated().map(Term::Interval),
        Term::Typed(expr) if expr.ty().is_number() => {
            let ty = expr.ty();
            Ok(if negative {
                Expr::call(Operator::Math(MathFunction::Negate), vec![expr], ty)
            } else {
                expr
            }
            .into())
        }
        other => Err(SqlError::new(
            "42883",
            format!(
                "operator does not exist: {} {other}",
                if negative { '-' } else { '+' }
            ),
        )),
    }
}

/// Gives a constant the other operand's type if that loses nothing, so that the other needs no cast.
fn narrowed(term: Term, other: Option<Type>) -> Term {
    if let (Term::Typed(Expr::Literal(value, ty)), Some(other)) = (&term, other)
        && ((ty.is_exact() && other.is_exact()) || (ty.is_time() && other.is_time()))
        && let Ok(narrow) = value.cast(other)
        && narrow.cast(*ty).as_ref() == Ok(value)
    {
        return Expr::Literal(narrow, other).into();
    }
    term
}

fn bitwise(function: MathFunction, left: Term, right: Term) -> Result<Option<Term>, SqlError> {
    if !left.fits(Type::BigInt) || !right.fits(Type::BigInt) {
        return Ok(None);
    }
    let ty = if left.fits(Type::Int) && right.fits(Type::Int) {
        Type::Int
    } else {
        Type::BigInt
    };
    Ok(Some(
        Expr::call(
            Operator::Math(function),
            vec![left.to(ty)?, right.to(ty)?],
            ty,
        )
        .into(),
    ))
}

impl Arithmetic {
    /// This operator on two expressions, typed as in a view. `None` if it does not take their types.
    pub fn of(self, left: Expr, right: Expr) -> Option<Expr> {
        arithmetic(self, left.into(), right.into())
            .ok()??
            .settle()
            .ok()
    }
}

/// `None` if there is no such operator.
pub(super) fn arithmetic(
    operator: Arithmetic,
    left: Term,
    right: Term,
) -> Result<Option<Term>, SqlError> {
    let is_temporal =
        |term: &Term| matches!(term, Term::Interval(_)) || term.ty().is_some_and(Type::is_time);
    if is_temporal(&left) || is_temporal(&right) {
        return temporal(operator, left, right);
    }
    let (left_type, right_type) = (left.ty(), right.ty());
    let (left, right) = (
        left.beside(right_type)?.settle()?,
        right.beside(left_type)?.settle()?,
    );
    let (args, ty) = match left.ty().common(right.ty()) {
        Some(Type::Double) if operator == Arithmetic::Remainder => return Ok(None),
        Some(Type::Decimal { .. }) => {
            let (left, right) = (decimal(left), decimal(right));
            let ty = decimal_result(operator, left.ty(), right.ty());
            (vec![left, right], ty)
        }
        Some(ty) if ty.is_number() => (vec![left.cast(ty), right.cast(ty)], ty),
        _ => return Ok(None),
    };
    Ok(Some(
        Expr::call(Operator::Arithmetic(operator), args, ty).into(),
    ))
}

fn temporal(operator: Arithmetic, left: Term, right: Term) -> Result<Option<Term>, SqlError> {
    use Arithmetic::{Add, Divide, Multiply, Subtract};
    let time =
        |function, args: [Expr; 2], ty| Expr::call(Operator::Time(function), args.into(), ty);
    let signed = |interval: Interval| {
        if operator == Subtract {
            interval.negated()
        } else {
            Ok(interval)
        }
    };
    Ok(Some(match (operator, left, right) {
        (Multiply | Divide, Term::Interval(interval), factor)
        | (Multiply, factor, Term::Interval(interval))
            if factor.fits(Type::Double) =>
        {
            Term::Interval(interval.scaled(
                operator,
                factor.beside(Some(Type::Double)).and_then(Term::settle)?,
            )?)
        }
        (Add | Subtract, Term::Interval(left), right) if right.ty().is_none() => {
            Term::Interval(left.plus(signed(right.interval()?)?)?)
        }
        (Add | Subtract, Term::Typed(at), step @ Term::Interval(_))
        | (Add, Term::Typed(at), step @ Term::Untyped(_))
        | (Add, step @ (Term::Interval(_) | Term::Untyped(_)), Term::Typed(at))
            if at.ty().is_time() =>
        {
            signed(step.interval()?)?.after(at).into()
        }
        (Add | Subtract, Term::Typed(day), Term::Typed(days))
        | (Add, Term::Typed(days), Term::Typed(day))
            if (day.ty(), days.ty()) == (Type::Date, Type::Int) =>
        {
            time(
                TimeFunction::Add,
                [day, sign(operator == Subtract, days.into())?.settle()?],
                Type::Date,
            )
            .into()
        }
        (Subtract, end, start) if end.fits(Type::Date) && start.fits(Type::Date) => time(
            TimeFunction::Difference,
            [end.to(Type::Date)?, start.to(Type::Date)?],
            Type::Int,
        )
        .into(),
        (Subtract, end, start) if end.fits(Type::Timestamp) && start.fits(Type::Timestamp) => {
            let args = [end.to(Type::Timestamp)?, start.to(Type::Timestamp)?];
            Term::Interval(Interval::of_micros(time(
                TimeFunction::Difference,
                args,
                Type::BigInt,
            )))
        }
        _ => return Ok(None),
    }))
}

fn are_decimals(left: Type, right: Type) -> bool {
    matches!(left.common(right), Some(Type::Decimal { .. }))
}

/// An integer or a decimal, as a decimal. A constant takes no more digits than it has.
pub(super) fn decimal(exact: Expr) -> Expr {
    let whole_digits = match &exact {
        Expr::Literal(Value::Int(value), _) => value
            .unsigned_abs()
            .checked_ilog10()
            .map_or(1, |log| log as u8 + 1),
        _ => exact.ty().whole_digits().unwrap_or(MAX_PRECISION),
    };
    let ty = Type::decimal(whole_digits, exact.ty().scale());
    exact.cast(ty)
}

fn decimal_result(operator: Arithmetic, left: Type, right: Type) -> Type {
    let [left_whole, right_whole] =
        [left, right].map(|ty| ty.whole_digits().unwrap_or(MAX_PRECISION));
    let scale = left.scale().max(right.scale());
    match operator {
        Arithmetic::Add | Arithmetic::Subtract => {
            Type::decimal(left_whole.max(right_whole) + 1, scale)
        }
        Arithmetic::Multiply => {
            let (whole, exact) = (left_whole + right_whole, left.scale() + right.scale());
            let room = MAX_PRECISION
                .saturating_sub(whole)
                .max(MAX_PRODUCT_SCALE)
                .max(scale);
            Type::decimal(
                if exact > room { MAX_PRECISION } else { whole },
                exact.min(room),
            )
        }
        Arithmetic::Divide => Type::decimal(MAX_PRECISION, scale.max(QUOTIENT_SCALE)),
        Arithmetic::Remainder => Type::decimal(left_whole.min(right_whole), scale),
    }
}

fn missing(left: impl Display, symbol: impl Display, right: impl Display) -> SqlError {
    SqlError::new(
        "42883",
        format!("operator does not exist: {left} {symbol} {right}"),
    )
}
