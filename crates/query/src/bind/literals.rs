//! Literals. A client's parameters have been replaced by literals before they get here.

use sqlparser::ast;

use super::Binder;
use super::interval::Interval;
use super::term::Term;
use crate::{SqlError, TimeUnit, Value};

pub(super) fn literal(literal: &ast::Value) -> Result<Term, SqlError> {
    match literal {
        ast::Value::Null => Ok(Value::Null.into()),
        ast::Value::Boolean(value) => Ok(Value::Boolean(*value).into()),
        ast::Value::Number(digits, _) => Term::number(digits),
        ast::Value::SingleQuotedString(text)
        | ast::Value::EscapedStringLiteral(text)
        | ast::Value::UnicodeStringLiteral(text)
        | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
            Ok(Value::from(text.as_str()).into())
        }
        ast::Value::Placeholder(name) => Err(SqlError::new(
            "42P02",
            format!("there is no parameter {name}"),
        )),
        other => Err(SqlError::unsupported(format_args!("the literal {other}"))),
    }
}

impl Binder<'_> {
    pub(super) fn interval(&mut self, written: &ast::Interval) -> Result<Term, SqlError> {
        let unit = written
            .leading_field
            .as_ref()
            .and_then(|field| TimeUnit::named(&field.to_string()));
        match self.term(&written.value)? {
            // With a unit after the quotes, PostgreSQL drops anything finer than the unit.
            Term::Untyped(Some(text))
                if written.leading_field.is_none()
                    || (written.last_field.is_none()
                        && unit.is_some()
                        && text.trim().parse::<i64>().is_ok()) =>
            {
                Interval::parse(&text, unit).map(Term::Interval)
            }
            _ => Err(SqlError::unsupported(written)),
        }
    }
}
