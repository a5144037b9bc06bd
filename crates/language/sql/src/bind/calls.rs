//! The ways to write a call of a function.

use sqlparser::ast::{
    self, CeilFloorKind, DateTimeField, Expr as Written, FunctionArg, FunctionArgExpr,
};

use super::term::Term;
use super::{Binder, functions};
use crate::{SqlError, Value, syntax};

const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);

impl Binder<'_> {
    /// An ordinary call, or one of those to which SQL gives a syntax of its own.
    pub(super) fn call_form(&mut self, written: &Written) -> Result<Term, SqlError> {
        match written {
            Written::Function(function) => self.function(function),
            Written::Ceil { expr, field: WHOLE } => self.call("ceil", [&**expr]),
            Written::Floor { expr, field: WHOLE } => self.call("floor", [&**expr]),
            Written::Position { expr, r#in } => self.call("strpos", [&**r#in, expr]),
            Written::AtTimeZone {
                timestamp,
                time_zone,
            } => self.call("timezone", [&**time_zone, timestamp]),
            Written::Extract { field, expr, .. } => functions::call(
                "extract",
                vec![
                    Value::from(field.to_string().trim_matches('\'')).into(),
                    self.term(expr)?,
                ],
            ),
            Written::Substring {
                expr,
                substring_from,
                substring_for,
                shorthand,
                ..
            } => {
                let first = Written::value(ast::Value::Number("1".into(), false));
                let from = substring_from
                    .as_deref()
                    .or(substring_for.as_ref().map(|_| &first));
                self.call(
                    if *shorthand { "substr" } else { "substring" },
                    [Some(&**expr), from, substring_for.as_deref()]
                        .into_iter()
                        .flatten(),
                )
            }
            Written::Trim {
                trim_where,
                trim_what,
                expr,
                trim_characters,
            } => {
                let set = trim_what
                    .as_deref()
                    .into_iter()
                    .chain(trim_characters.iter().flatten());
                self.call(
                    syntax::trim_function(trim_where.as_ref()),
                    std::iter::once(&**expr).chain(set),
                )
            }
            other => Err(SqlError::unsupported(other)),
        }
    }

    fn call<'e>(
        &mut self,
        name: &str,
        args: impl IntoIterator<Item = &'e Written>,
    ) -> Result<Term, SqlError> {
        functions::call(name, self.terms(args)?)
    }

    /// A call of a scalar function. In a query, the planner has taken those of any other.
    fn function(&mut self, call: &ast::Function) -> Result<Term, SqlError> {
        let name = syntax::name_in("pg_catalog", &call.name)?;
        let ast::FunctionArguments::List(list) = &call.args else {
            return Err(SqlError::unsupported(call));
        };
        if call.over.is_some() {
            return Err(SqlError::unsupported(format_args!(
                "the window function {name}(...) OVER"
            )));
        }
        if super::aggregates::is_aggregate(&name) {
            return Err(SqlError::new(
                "42803",
                "aggregate functions are not allowed in a constant",
            ));
        }
        if !list.clauses.is_empty()
            || call.uses_odbc_syntax
            || functions::is_operator(&name)
            || !call.within_group.is_empty()
            || call.null_treatment.is_some()
            || call.parameters != ast::FunctionArguments::None
        {
            return Err(SqlError::unsupported(call));
        }
        let args = list.args.iter().map(|arg| match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.term(expr),
            _ => Err(SqlError::unsupported(call)),
        });
        let term = functions::call(&name, args.collect::<Result<_, _>>()?)?;
        if list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct)
            || call.filter.is_some()
        {
            return Err(SqlError::new(
                "42809",
                format!("{name} is not an aggregate function"),
            ));
        }
        Ok(term)
    }
}
