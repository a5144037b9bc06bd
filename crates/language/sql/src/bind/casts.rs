//! `CAST`, and which casts there are.

use sqlparser::ast::DataType;

use super::term::Term;
use crate::{Expr, Operator, SqlError, TextFunction, TimeFunction, Type, Value, syntax};

/// Whether a value of one type can be cast to the other.
pub(super) fn exists(from: Type, to: Type) -> bool {
    match (from, to) {
        _ if from.is_string() || to.is_string() => true,
        (Type::Int, Type::Boolean) | (Type::Boolean, Type::Int) => true,
        (Type::Array(from), Type::Array(to)) => exists(from.ty(), to.ty()),
        _ => from.common(to).is_some(),
    }
}

impl Term {
    /// `CAST(term AS written)`.
    pub fn cast(self, written: &DataType) -> Result<Self, SqlError> {
        let expr = match *written {
            DataType::Timestamp(Some(places @ 0..6), zone) => {
                let at = self.convert(syntax::data_type(&DataType::Timestamp(None, zone))?)?;
                let ty = at.ty();
                Expr::call(
                    Operator::Time(TimeFunction::Round(places as u8)),
                    vec![at],
                    ty,
                )
            }
            _ if let Some(length) = syntax::varchar_length(written) => self.cut_to(length)?,
            _ => match syntax::data_type(written)? {
                ty if self.ty() == Some(ty) => self.convert(ty)?,
                ty @ Type::Char(length) => self.cut_to(length.into())?.cast(ty),
                ty => self.convert(ty)?,
            },
        };
        Ok(Self::Typed(expr, syntax::declared(written)))
    }

    /// The first characters of its text.
    fn cut_to(self, length: u32) -> Result<Expr, SqlError> {
        let length = Expr::Literal(Value::Int(length.into()), Type::Int);
        let args = vec![self.convert(Type::Text)?, length];
        Ok(Expr::call(
            Operator::Text(TextFunction::Left),
            args,
            Type::Text,
        ))
    }

    pub(super) fn convert(self, ty: Type) -> Result<Expr, SqlError> {
        if self.ty() == Some(Type::Jsonb) && (ty.is_number() || ty == Type::Boolean) {
            let what = format_args!("a cast of jsonb to {ty}, unless ->> has made it a text,");
            return Err(SqlError::unsupported(what));
        }
        if !self.ty().is_none_or(|from| exists(from, ty)) {
            return Err(SqlError::new(
                "42846",
                format!("cannot cast type {self} to {ty}"),
            ));
        }
        self.argument(ty)
    }
}
