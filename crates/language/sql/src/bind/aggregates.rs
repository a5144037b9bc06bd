//! Calls of aggregate functions, and their types.

use super::composed::is_composed;
use super::functions::missing;
use super::term::Term;
use crate::plan::Measure;
use crate::{Expr, Function, SqlError, Type};

/// A lowered SELECT has its `i`th aggregate as column `FIRST_AGGREGATE + i`, beyond any real one.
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

pub(super) fn is_aggregate(name: &str) -> bool {
    function_named(name).is_some()
        || is_composed(name)
        || matches!(
            name,
            "string_agg" | "array_agg" | "percentile_disc" | "percentile_cont"
        )
}

pub(super) fn function_named(name: &str) -> Option<Function> {
    let found = AGGREGATES.iter().find(|(known, _)| *known == name);
    found.map(|(_, function)| *function)
}

/// A call of one of [`AGGREGATES`].
pub(super) fn plain_call(
    function: Function,
    name: &str,
    args: Vec<Term>,
) -> Result<Measure, SqlError> {
    let missing = missing(name, &args);
    let Ok([argument]) = <[Term; 1]>::try_from(args) else {
        return Err(missing);
    };
    let mut argument = argument.settle()?;
    if function == Function::Avg && argument.ty() == Type::Real {
        argument = argument.cast(Type::Double);
    }
    let input = argument.ty();
    if matches!(name, "min" | "max") && input.element().is_some() {
        return Err(SqlError::unsupported(format_args!("{name} of arrays")));
    }
    let suits = !matches!(function, Function::Min | Function::Max)
        || (matches!(name, "min" | "max") != (input == Type::Boolean)
            && !matches!(input, Type::Uuid | Type::Jsonb));
    match suits && function.result_type(input).is_some() {
        true => Ok(Measure::of(function, argument)),
        false => Err(missing),
    }
}
