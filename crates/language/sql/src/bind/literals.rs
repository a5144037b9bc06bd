//! Literals, and the values of a client's parameters.

use sqlparser::ast::{self, DateTimeField};

use super::Binder;
use super::term::Term;
use crate::input::parse_interval;
use crate::{Parameters, SqlError, TimeUnit, Type, Value};

pub(super) fn literal(literal: &ast::Value) -> Result<Term, SqlError> {
    match literal {
        ast::Value::Null => Ok(Value::Null.into()),
        ast::Value::Boolean(value) => Ok(Value::Boolean(*value).into()),
        ast::Value::Number(digits, false) => Term::number(digits),
        ast::Value::SingleQuotedString(text)
        | ast::Value::EscapedStringLiteral(text)
        | ast::Value::UnicodeStringLiteral(text)
        | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
            Ok(Value::from(text.as_str()).into())
        }
        ast::Value::Placeholder(name) => (Parameters::value_of(name).map(Term::Untyped))
            .ok_or_else(|| SqlError::new("42P02", format!("there is no parameter {name}"))),
        other => Err(SqlError::unsupported(format_args!("the literal {other}"))),
    }
}

/// The text of a number, with the minus signs before it. PostgreSQL applies those before it chooses
/// a type, so that `-2147483648` is an integer.
pub(super) fn signed_number(mut written: &ast::Expr) -> Option<String> {
    let mut is_negative = false;
    loop {
        match written {
            ast::Expr::Nested(inner) => written = inner,
            ast::Expr::UnaryOp {
                op: ast::UnaryOperator::Minus,
                expr,
            } => {
                (written, is_negative) = (expr, !is_negative);
            }
            ast::Expr::Value(ast::ValueWithSpan {
                value: ast::Value::Number(digits, false),
                ..
            }) => {
                return Some(format!("{}{digits}", if is_negative { "-" } else { "" }));
            }
            _ => return None,
        }
    }
}

impl Binder<'_> {
    /// `INTERVAL 'text'`, or `INTERVAL 'whole number' unit`.
    pub(super) fn interval(&mut self, written: &ast::Interval) -> Result<Term, SqlError> {
        use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
        let is_plain = written.last_field.is_none()
            && written.leading_precision.is_none()
            && written.fractional_seconds_precision.is_none();
        match (self.term(&written.value)?, &written.leading_field) {
            (text, None) if is_plain && text.ty().is_none() => Ok(text.to(Type::Interval)?.into()),
            // With a unit after the quotes, PostgreSQL drops anything finer than the unit. It takes
            // any other word there, such as DAYS, for the name of the column.
            (
                Term::Untyped(Some(text)),
                Some(unit @ (Year | Month | Day | Hour | Minute | Second)),
            ) if is_plain && text.trim().parse::<i64>().is_ok() => {
                let interval = parse_interval(&text, TimeUnit::named(&unit.to_string()))?;
                Ok(Value::Interval(interval).into())
            }
            _ => Err(SqlError::unsupported(written)),
        }
    }
}
