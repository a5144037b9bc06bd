//! Constants that are put into a statement before it is planned: a client's parameters, and the
//! values of functions such as `current_version()`.
//!
//! They enter the syntax tree as literals and never the text, so they need no escaping, and both
//! planners treat them exactly as they treat what a user typed.

use std::ops::ControlFlow;

use skewproof_query::ast::{self, DataType, ExactNumberInfo, Expr, TimezoneInfo, Visit, VisitMut};
use skewproof_query::{Catalog, SqlError, Type, Value};

use crate::names;

/// The most parameters that a Bind message can carry.
const LIMIT: usize = u16::MAX as usize;

/// A constant in PostgreSQL's text format. Without a type it takes the one that its place needs.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Parameter {
    pub ty: Option<Type>,
    /// `None` is NULL.
    pub text: Option<String>,
}

impl Parameter {
    pub fn typed(ty: Type, value: &Value) -> Self {
        Self {
            ty: Some(ty),
            text: (!value.is_null()).then(|| value.to_string()),
        }
    }

    pub fn literal(&self) -> Expr {
        let text = self.text.clone();
        let literal = Expr::value(text.map_or(ast::Value::Null, ast::Value::SingleQuotedString));
        let Some(ty) = self.ty else { return literal };
        Expr::Cast {
            kind: ast::CastKind::Cast,
            expr: Box::new(literal),
            data_type: data_type(ty),
            array: false,
            format: None,
        }
    }
}

fn data_type(ty: Type) -> DataType {
    match ty {
        Type::Boolean => DataType::Boolean,
        Type::Int => DataType::Int(None),
        Type::BigInt => DataType::BigInt(None),
        Type::Double => DataType::DoublePrecision,
        Type::Decimal { precision, scale } => DataType::Decimal(
            ExactNumberInfo::PrecisionAndScale(precision.into(), scale.into()),
        ),
        Type::Text => DataType::Text,
        Type::Date => DataType::Date,
        Type::Timestamp => DataType::Timestamp(Some(6), TimezoneInfo::None),
    }
}

/// For `$n`, the number `n - 1`.
pub(crate) fn position(expr: &Expr) -> Option<usize> {
    let Expr::Value(ast::ValueWithSpan {
        value: ast::Value::Placeholder(name),
        ..
    }) = expr
    else {
        return None;
    };
    position_of(name)
}

pub(crate) fn position_of(name: &str) -> Option<usize> {
    name.strip_prefix('$')?
        .parse::<usize>()
        .ok()?
        .checked_sub(1)
        .filter(|&at| at < LIMIT)
}

/// How many parameters `tree` needs.
pub(crate) fn count(tree: &impl Visit) -> usize {
    let mut count = 0;
    let _ = ast::visit_expressions(tree, |expr| {
        count = count.max(position(expr).map_or(0, |position| position + 1));
        ControlFlow::<()>::Continue(())
    });
    count
}

/// Replaces each `$n` in `tree`.
pub(crate) fn substitute(
    tree: &mut impl VisitMut,
    parameters: &[Parameter],
) -> Result<(), SqlError> {
    let missing = ast::visit_expressions_mut(tree, |expr| {
        if let Some(position) = position(expr) {
            match parameters.get(position) {
                Some(parameter) => *expr = parameter.literal(),
                None => return ControlFlow::Break(position + 1),
            }
        }
        ControlFlow::Continue(())
    });
    match missing.break_value() {
        Some(number) => Err(SqlError::new(
            "42P02",
            format!("there is no parameter ${number}"),
        )),
        None => Ok(()),
    }
}

/// The text of a string constant, cast or not.
pub(crate) fn string_constant(expr: &Expr) -> Option<String> {
    match expr {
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
            .filter_map(|(place, expr)| Some((position(expr)?, column(place)?.ty)))
            .collect(),
    )
}

/// The parameters of `query` that are cast, or that count rows, with the types that this gives them.
pub(crate) fn written_types(query: &ast::Query) -> Vec<(usize, Type)> {
    let mut types = Vec::new();
    if let Some(ast::LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
        let counts = limit
            .iter()
            .chain(offset.as_ref().map(|offset| &offset.value));
        types.extend(
            counts
                .filter_map(position)
                .map(|position| (position, Type::BigInt)),
        );
    }
    let _ = ast::visit_expressions(query, |expr| {
        if let Expr::Cast {
            expr, data_type, ..
        } = expr
        {
            types.extend(position(expr).zip(skewproof_query::data_type(data_type).ok()));
        }
        ControlFlow::<()>::Continue(())
    });
    types
}
