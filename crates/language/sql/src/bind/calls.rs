//! The ways to write a call of a function.

use sqlparser::ast::{
    self, CeilFloorKind, DateTimeField, Expr as Written, FunctionArg, FunctionArgExpr,
};

use super::aggregates::AggregateCall;
use super::composed::{is_composed, ordered_value};
use super::term::Term;
use super::{Binder, NOW, functions};
use crate::{Expr, Operator, SqlError, Type, Value, syntax};

/// What a lowered subquery calls for [`Operator::OneRow`].
pub(crate) const ONE_ROW: &str = "one row";

const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);

impl Binder<'_> {
    /// An ordinary call, or one of those to which SQL gives a syntax of its own.
    pub(super) fn call_form(&mut self, written: &Written) -> Result<Term, SqlError> {
        match written {
            Written::Function(function) => self.function(function, None),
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

    /// An aggregate has the type `ty`, if that is given.
    pub(super) fn function(
        &mut self,
        call: &ast::Function,
        ty: Option<Type>,
    ) -> Result<Term, SqlError> {
        let name = syntax::name_in("pg_catalog", &call.name)?;
        if name == "current_timestamp"
            && self.allows_now
            && call.args == ast::FunctionArguments::None
        {
            return Ok(Expr::Column(NOW, Type::TimestampTz).into());
        }
        let ast::FunctionArguments::List(list) = &call.args else {
            return Err(SqlError::unsupported(call));
        };
        if call.over.is_some() {
            return Err(SqlError::unsupported(format_args!(
                "the window function {name}(...) OVER"
            )));
        }
        if !list.clauses.is_empty()
            || call.uses_odbc_syntax
            || functions::is_operator(&name)
            || (!call.within_group.is_empty() && ordered_value(&name, call).is_none())
            || call.null_treatment.is_some()
            || call.parameters != ast::FunctionArguments::None
        {
            return Err(SqlError::unsupported(call));
        }
        let distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        let args = list.args.iter().map(|arg| match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.term(expr),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if name == "count" && !distinct => {
                Ok(Value::Boolean(true).into())
            }
            _ => Err(SqlError::unsupported(call)),
        });
        let mut args: Vec<_> = args.collect::<Result<_, _>>()?;
        if let Some(value) = ordered_value(&name, call) {
            args.insert(0, self.term(value)?);
        }
        if name == "now" && self.allows_now && args.is_empty() && call.filter.is_none() {
            return Ok(Expr::Column(NOW, Type::TimestampTz).into());
        }
        if name == ONE_ROW
            && let [has_several] = &args[..]
        {
            let has_several = has_several.clone().condition(ONE_ROW)?;
            return Ok(Expr::test(Operator::OneRow, vec![has_several]).into());
        }
        let function = AggregateCall::function(&name);
        if function.is_none() && !is_composed(&name) {
            let term = functions::call(&name, args)?;
            if distinct || call.filter.is_some() {
                return Err(SqlError::new(
                    "42809",
                    format!("{name} is not an aggregate function"),
                ));
            }
            return Ok(term);
        }
        let filter = call
            .filter
            .as_ref()
            .map(|filter| self.predicate(filter, "FILTER"))
            .transpose()?;
        let declared = (args.first())
            .filter(|_| matches!(&*name, super::LEAST | super::GREATEST))
            .map(Term::passed_on);
        let result = match function {
            Some(function) => {
                let mut call = AggregateCall::new(function, &name, args, distinct, filter)?;
                call.ty = ty.unwrap_or(call.ty);
                self.aggregate(call)
            }
            None if distinct => Err(SqlError::unsupported(format_args!("{name}(DISTINCT ...)"))),
            None => self.composed(&name, args, filter.as_ref()),
        };
        result.map(|expr| Term::Typed(expr, declared.unwrap_or_default()))
    }
}
