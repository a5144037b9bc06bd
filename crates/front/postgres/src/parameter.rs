//! A client's parameters. Their declared types are written into the statement's tree, as casts around
//! each `$n`. Their values are not: the binder [asks for those](skewproof_sql::Parameters).

use std::ops::ControlFlow;
use std::sync::Arc;

use skewproof_query::{Catalog, SqlError, Type};
use skewproof_sql::ast::{self, Expr, Visit, VisitMut};
use skewproof_sql::{Parameters, cast, walk};

use crate::names;
use crate::string_parameters::{StringType, type_strings};

/// The most parameters that a Bind message can carry.
const LIMIT: usize = u16::MAX as usize;

/// Each use of a parameter may be bound as a copy, so one long value could otherwise fill the memory.
const MAX_COPIED_BYTES: usize = 32 << 20;

/// A constant in PostgreSQL's text format. Without a type it takes the one that its place needs.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Parameter {
    pub ty: Option<Type>,
    /// `None` is NULL.
    pub text: Option<String>,
    /// What the client said of a string that has no `ty`. It counts only in [`type_strings`].
    /// For an array, it is what the client said of the items.
    pub string: Option<StringType>,
}

impl Parameter {
    pub fn is_array(&self) -> bool {
        matches!(self.ty, Some(Type::Array(_)))
    }
}

/// Their values, for the binder.
pub(crate) fn values(parameters: &[Parameter]) -> Parameters {
    parameters
        .iter()
        .map(|it| it.text.as_deref().map(Arc::from))
        .collect()
}

/// For `$n`, the number `n - 1`.
pub(crate) fn position(expr: &Expr) -> Option<usize> {
    skewproof_sql::parameter_position(expr).filter(|&at| at < LIMIT)
}

/// For each parameter that `tree` needs, how many times it is used.
pub(crate) fn uses(tree: &impl Visit) -> Vec<usize> {
    let mut uses = Vec::new();
    let _ = walk::expressions(tree, |expr| {
        if let Some(position) = position(expr) {
            uses.resize(uses.len().max(position + 1), 0);
            uses[position] += 1;
        }
        ControlFlow::<()>::Continue(())
    });
    uses
}

/// Gives each `$n` in `tree` the type that it was declared with.
pub(crate) fn declare(tree: &mut impl VisitMut, parameters: &[Parameter]) -> Result<(), SqlError> {
    type_strings(tree, parameters);
    let mut bytes = 0;
    let mut declare = |expr: &mut Expr, position: usize| {
        let Some(parameter) = parameters.get(position) else {
            let message = format!("there is no parameter ${}", position + 1);
            return Err(SqlError::new("42P02", message));
        };
        bytes += parameter.text.as_ref().map_or(0, String::len);
        if bytes > MAX_COPIED_BYTES {
            let message = format!(
                "a statement's parameters may take {} MiB, counting each use",
                MAX_COPIED_BYTES >> 20
            );
            return Err(SqlError::new("54000", message));
        }
        if let Some(ty) = parameter.ty {
            *expr = cast(expr.clone(), ty);
        }
        if parameter.is_array()
            && parameter.string == Some(StringType::Varchar)
            && let Expr::Cast { data_type, .. } = expr
        {
            let item = Box::new(ast::DataType::Varchar(None));
            *data_type = ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, None));
        }
        Ok(())
    };
    let refusal = walk::expressions_mut(tree, |expr| {
        match position(expr).map(|position| declare(expr, position)) {
            Some(Err(error)) => ControlFlow::Break(error),
            _ => ControlFlow::Continue(()),
        }
    });
    refusal.break_value().map_or(Ok(()), Err)
}

/// The text of a string constant or of a parameter, cast or not.
pub(crate) fn string_constant(expr: &Expr) -> Option<String> {
    match expr {
        _ if let Some(position) = position(expr) => Some(Parameters::at(position)??.to_string()),
        Expr::Value(value) => value.value.clone().into_string(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => string_constant(expr),
        _ => None,
    }
}

/// The parameters that stand for whole values of an INSERT, with their columns' types.
pub(crate) fn inserted_types(
    catalog: &Catalog,
    statement: &ast::Statement,
) -> Option<Vec<(usize, Type)>> {
    let ast::Statement::Insert(insert) = statement else {
        return None;
    };
    let ast::TableObject::TableName(name) = &insert.table else {
        return None;
    };
    let ast::SetExpr::Values(values) = insert.source.as_ref()?.body.as_ref() else {
        return None;
    };
    let stream = catalog.stream(&names::folded(name.0.last()?.as_ident()?))?;
    let column = |place: usize| match insert.columns.get(place) {
        Some(name) => stream
            .columns
            .iter()
            .find(|column| column.name == names::dotted(name)),
        None => stream.columns.get(place),
    };
    let places = values.rows.iter().flat_map(|row| row.iter().enumerate());
    Some(
        places
            .filter_map(|(place, expr)| Some((whole_position(expr)?, column(place)?.ty)))
            .collect(),
    )
}

/// The position of the parameter that `expr` is, in any number of parentheses.
fn whole_position(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Nested(inner) => whole_position(inner),
        _ => position(expr),
    }
}

/// A query of the values of an INSERT that are computed from parameters, if there are any. It gives
/// those the types that they have there.
pub(crate) fn computed_values(statement: &ast::Statement) -> Option<ast::Query> {
    let ast::Statement::Insert(insert) = statement else {
        return None;
    };
    let is_computed = |expr: &Expr| whole_position(expr).is_none() && !uses(expr).is_empty();
    let source = insert.source.as_deref()?;
    let ast::SetExpr::Values(values) = &*source.body else {
        return None;
    };
    (values.rows.iter()).find(|row| row.iter().any(is_computed))?;
    let mut query = source.clone();
    if let ast::SetExpr::Values(values) = &mut *query.body {
        // Every value becomes a boolean, so that the rows need not agree in their types.
        for expr in values.rows.iter_mut().flat_map(|row| row.iter_mut()) {
            let old = std::mem::replace(expr, Expr::value(ast::Value::Boolean(true)));
            if is_computed(&old) {
                *expr = Expr::IsNull(Box::new(old));
            }
        }
    }
    Some(query)
}
