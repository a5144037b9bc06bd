//! Calls of aggregate functions, and their types.

use super::functions::missing;
use super::term::Term;
use crate::{Expr, Function, Operator, SqlError, Type, Value};

/// The binder writes a query's `i`th aggregate as column `FIRST_AGGREGATE + i`, beyond any real one.
pub(crate) const FIRST_AGGREGATE: usize = usize::MAX / 2;

/// An aggregate whose argument is still over the columns of the FROM clause.
#[derive(Clone, Debug, PartialEq)]
pub struct AggregateCall {
    /// What is computed.
    pub function: Function,
    /// `None` for `COUNT(*)`.
    pub argument: Option<Expr>,
    /// Whether each value counts only once in its group. Only COUNT has this.
    pub distinct: bool,
    /// The result's type.
    pub ty: Type,
}

impl AggregateCall {
    /// The aggregate with this name, if there is one.
    pub(super) fn function(name: &str) -> Option<Function> {
        match name {
            "count" => Some(Function::Count),
            "sum" => Some(Function::Sum),
            "avg" => Some(Function::Avg),
            "min" | "bool_and" | "every" => Some(Function::Min),
            "max" | "bool_or" => Some(Function::Max),
            _ => None,
        }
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
        let input = argument.ty();
        // PostgreSQL has other names for the least and greatest of booleans.
        let suits = !matches!(function, Function::Min | Function::Max)
            || matches!(name, "min" | "max") != (input == Type::Boolean);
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
        if let Some(filter) = filter {
            argument = Expr::call(
                Operator::Case,
                vec![filter, argument, Expr::Literal(Value::Null, input)],
                input,
            );
        }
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
