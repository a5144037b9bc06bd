//! Calls of aggregate functions, and their types.

use super::composed::{filtered, is_composed};
use super::functions::missing;
use super::term::Term;
use crate::{Expr, Function, SqlError, Type};

/// The binder writes a query's `i`th aggregate as column `FIRST_AGGREGATE + i`, beyond any real one.
pub(crate) const FIRST_AGGREGATE: usize = usize::MAX / 2;

/// The type of a [count that is cast to a decimal](crate::syntax::decimal_count).
pub(super) const DECIMAL_COUNT: Type = Type::Decimal {
    precision: crate::MAX_PRECISION,
    scale: 0,
};

/// PostgreSQL has other names for the least and greatest of booleans.
pub(super) const AGGREGATES: [(&str, Function); 8] = [
    ("count", Function::Count),
    ("sum", Function::Sum),
    ("avg", Function::Avg),
    ("min", Function::Min),
    ("max", Function::Max),
    ("bool_and", Function::Min),
    ("every", Function::Min),
    ("bool_or", Function::Max),
];

/// What a lowered subquery calls for the least and the greatest value, be it a boolean or not.
pub(crate) const LEAST: &str = "least value";
pub(crate) const GREATEST: &str = "greatest value";

/// An aggregate whose argument is still over the columns of the FROM clause.
#[derive(Clone, Debug, PartialEq)]
pub struct AggregateCall {
    /// What is computed.
    pub function: Function,
    /// `None` for `COUNT(*)`.
    pub argument: Option<Expr>,
    /// Whether its group keeps each different value, as for `COUNT(DISTINCT)` or a percentile.
    pub distinct: bool,
    /// The result's type.
    pub ty: Type,
}

impl AggregateCall {
    /// Whether a call with this name is of an aggregate that a view can have.
    pub(crate) fn is_named(name: &sqlparser::ast::ObjectName) -> bool {
        crate::syntax::name_in("pg_catalog", name)
            .is_ok_and(|name| Self::function(&name).is_some() || is_composed(&name))
    }

    /// The aggregate with this name, if there is one.
    pub(super) fn function(name: &str) -> Option<Function> {
        let lowered = [(LEAST, Function::Min), (GREATEST, Function::Max)];
        let found = (AGGREGATES.iter().chain(&lowered)).find(|(known, _)| *known == name);
        found.map(|(_, function)| *function)
    }

    pub(super) fn new(
        function: Function,
        name: &str,
        args: Vec<Term>,
        distinct: bool,
        filter: Option<Expr>,
    ) -> Result<Self, SqlError> {
        let missing = missing(name, &args);
        let Ok([argument]) = <[Term; 1]>::try_from(args) else {
            return Err(missing);
        };
        let mut argument = argument.settle()?;
        if function == Function::Avg && argument.ty() == Type::Real {
            argument = argument.cast(Type::Double);
        }
        let input = argument.ty();
        if distinct {
            input.require_order()?;
        }
        if matches!(name, "min" | "max") && input.element().is_some() {
            return Err(SqlError::unsupported(format_args!("{name} of arrays")));
        }
        let is_lowered = matches!(name, LEAST | GREATEST);
        if is_lowered && input.element().is_some() {
            return Err(SqlError::unsupported("in a view, this subquery of arrays"));
        }
        let suits = is_lowered
            || !matches!(function, Function::Min | Function::Max)
            || (matches!(name, "min" | "max") != (input == Type::Boolean)
                && !matches!(input, Type::Uuid | Type::Jsonb));
        let ty = function
            .result_type(input)
            .filter(|_| suits)
            .ok_or(missing)?;
        if distinct && matches!(function, Function::Sum | Function::Avg) {
            return Err(SqlError::unsupported(format_args!(
                "{}(DISTINCT ...)",
                name.to_uppercase()
            )));
        }
        let distinct = distinct && function == Function::Count;
        let argument = filtered(argument, filter.as_ref());
        argument.check_constants()?;
        let counts_all = function == Function::Count
            && !distinct
            && matches!(&argument, Expr::Literal(value, _) if !value.is_null());
        Ok(Self {
            function,
            argument: (!counts_all).then_some(argument),
            distinct,
            ty,
        })
    }
}

/// Refuses an aggregate in a place that is evaluated before grouping.
pub(crate) fn without_aggregates(expr: Expr, place: &str) -> Result<Expr, SqlError> {
    if expr
        .nodes()
        .filter_map(Expr::as_column)
        .any(|column| column >= FIRST_AGGREGATE)
    {
        return Err(SqlError::new(
            "42803",
            format!("aggregate functions are not allowed in {place}"),
        ));
    }
    Ok(expr)
}
