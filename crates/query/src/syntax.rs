//! Reads names, types and clauses out of the parser's tree, which covers many dialects.

use sqlparser::ast::{self, DataType, ExactNumberInfo, ObjectNamePart, TimezoneInfo};

use crate::expr::MAX_PRECISION;
use crate::{SqlError, Type};

/// Folds an identifier to lower case unless it is quoted.
pub fn name(ident: &ast::Ident) -> String {
    if ident.quote_style.is_some() {
        ident.value.clone()
    } else {
        ident.value.to_ascii_lowercase()
    }
}

/// The name of an object that may be qualified by `schema`, but by nothing else.
pub(crate) fn name_in(schema: &str, object: &ast::ObjectName) -> Result<String, SqlError> {
    match &object.0[..] {
        [ObjectNamePart::Identifier(last)] => Ok(name(last)),
        [
            ObjectNamePart::Identifier(first),
            ObjectNamePart::Identifier(last),
        ] if name(first) == schema => Ok(name(last)),
        _ => Err(SqlError::unsupported(format_args!(
            "the qualified name {object}"
        ))),
    }
}

/// The name of a stream or view.
pub(crate) fn relation_name(object: &ast::ObjectName) -> Result<String, SqlError> {
    name_in("public", object)
}

/// The type that a column or a cast names.
pub fn data_type(written: &DataType) -> Result<Type, SqlError> {
    Ok(match written {
        DataType::Bool | DataType::Boolean => Type::Boolean,
        DataType::Int(None) | DataType::Int4(None) | DataType::Integer(None) => Type::Int,
        DataType::BigInt(None) | DataType::Int8(None) => Type::BigInt,
        DataType::DoublePrecision
        | DataType::Float8
        | DataType::Double(ExactNumberInfo::None)
        | DataType::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => {
            Type::Double
        }
        DataType::Numeric(digits) | DataType::Decimal(digits) | DataType::Dec(digits) => {
            decimal(digits)?
        }
        DataType::Text | DataType::Varchar(None) | DataType::CharacterVarying(None) => Type::Text,
        DataType::Date => Type::Date,
        DataType::Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            Type::Timestamp
        }
        other => return Err(SqlError::unsupported(format_args!("type {other}"))),
    })
}

fn decimal(digits: &ExactNumberInfo) -> Result<Type, SqlError> {
    let (precision, scale) = match *digits {
        ExactNumberInfo::None => return Err(SqlError::unsupported("DECIMAL without a precision")),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    match (u8::try_from(precision), u8::try_from(scale)) {
        (Ok(precision @ 1..=MAX_PRECISION), Ok(scale)) if scale <= precision => {
            Ok(Type::Decimal { precision, scale })
        }
        _ => Err(SqlError::new(
            "22023",
            format!(
                "DECIMAL{digits} needs a precision from 1 to {MAX_PRECISION}, and a scale from 0 to the precision"
            ),
        )),
    }
}

/// Refuses the first construct that is present.
pub(crate) fn refuse<const N: usize>(constructs: [(bool, &str); N]) -> Result<(), SqlError> {
    constructs
        .iter()
        .find(|(present, _)| *present)
        .map_or(Ok(()), |(_, name)| Err(SqlError::unsupported(name)))
}

/// The one SELECT of a query. The caller deals with DISTINCT, FROM, WHERE, GROUP BY, HAVING,
/// ORDER BY and LIMIT; every other clause is refused here.
pub(crate) fn select(query: &ast::Query) -> Result<&ast::Select, SqlError> {
    refuse([
        (query.with.is_some(), "WITH"),
        (
            !query.locks.is_empty() || query.for_clause.is_some(),
            "FOR UPDATE or FOR SHARE",
        ),
        (
            query.settings.is_some() || query.format_clause.is_some(),
            "SETTINGS or FORMAT",
        ),
        (!query.pipe_operators.is_empty(), "a pipe operator"),
    ])?;
    let select = match &*query.body {
        ast::SetExpr::Select(select) => select,
        ast::SetExpr::Query(inner) if !is_limited(inner) && inner.order_by.is_none() => {
            return select(inner);
        }
        ast::SetExpr::Query(_) => {
            return Err(SqlError::unsupported("ORDER BY or LIMIT in a subquery"));
        }
        ast::SetExpr::SetOperation { op, .. } => return Err(SqlError::unsupported(op)),
        ast::SetExpr::Values(_) => return Err(SqlError::unsupported("VALUES")),
        _ => return Err(SqlError::unsupported("a query other than SELECT")),
    };
    refuse([
        (
            matches!(select.distinct, Some(ast::Distinct::On(_))),
            "DISTINCT ON",
        ),
        (select.into.is_some(), "SELECT INTO"),
        (select.top.is_some(), "TOP"),
        (select.exclude.is_some(), "EXCLUDE"),
        (!select.named_window.is_empty(), "WINDOW"),
        (select.qualify.is_some(), "QUALIFY"),
        (select.prewhere.is_some(), "PREWHERE"),
        (!select.lateral_views.is_empty(), "LATERAL VIEW"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.cluster_by.is_empty(), "CLUSTER BY"),
        (!select.distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!select.sort_by.is_empty(), "SORT BY"),
        (select.projection.is_empty(), "an empty select list"),
    ])?;
    Ok(select)
}

pub(crate) fn is_limited(query: &ast::Query) -> bool {
    query.limit_clause.is_some() || query.fetch.is_some()
}

pub(crate) fn is_distinct(select: &ast::Select) -> bool {
    select.distinct == Some(ast::Distinct::Distinct)
}

pub(crate) fn group_by(select: &ast::Select) -> Result<&[ast::Expr], SqlError> {
    match &select.group_by {
        ast::GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => Ok(keys),
        other => Err(SqlError::unsupported(other)),
    }
}

/// The name and alias of a FROM item that simply names a relation.
pub(crate) fn table(
    factor: &ast::TableFactor,
) -> Result<(String, Option<&ast::TableAlias>), SqlError> {
    match factor {
        ast::TableFactor::Table {
            name,
            alias,
            args: None,
            version: None,
            sample: None,
            with_hints,
            ..
        } if with_hints.is_empty() => Ok((relation_name(name)?, alias.as_ref())),
        other => Err(SqlError::unsupported(format_args!("{other} in FROM"))),
    }
}

/// The name that PostgreSQL gives an output with no alias.
pub fn output_name(expr: &ast::Expr) -> String {
    strong_name(expr).unwrap_or_else(|| match expr {
        ast::Expr::Nested(inner) => output_name(inner),
        ast::Expr::Case { .. } => "case".into(),
        ast::Expr::Cast {
            data_type: written, ..
        }
        | ast::Expr::TypedString(ast::TypedString {
            data_type: written, ..
        }) => match data_type(written) {
            Ok(Type::Boolean) => "bool".into(),
            Ok(Type::Int) => "int4".into(),
            Ok(Type::BigInt) => "int8".into(),
            Ok(Type::Double) => "float8".into(),
            Ok(Type::Decimal { .. }) | Err(_) => "numeric".into(),
            Ok(other) => other.to_string(),
        },
        _ => "?column?".into(),
    })
}

/// A name that survives a cast.
fn strong_name(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Identifier(ident) => Some(name(ident)),
        ast::Expr::CompoundIdentifier(parts) => parts.last().map(name),
        ast::Expr::Function(function) => function.name.0.last()?.as_ident().map(name),
        ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } => strong_name(inner),
        ast::Expr::Case { else_result, .. } => strong_name(else_result.as_ref()?),
        ast::Expr::Trim { trim_where, .. } => Some(trim_function(trim_where.as_ref()).into()),
        ast::Expr::Substring { shorthand, .. } => {
            Some(if *shorthand { "substr" } else { "substring" }.into())
        }
        ast::Expr::Extract { .. } => Some("extract".into()),
        ast::Expr::Position { .. } => Some("position".into()),
        ast::Expr::Ceil { .. } => Some("ceil".into()),
        ast::Expr::Floor { .. } => Some("floor".into()),
        _ => None,
    }
}

pub(crate) fn trim_function(side: Option<&ast::TrimWhereField>) -> &'static str {
    match side {
        Some(ast::TrimWhereField::Leading) => "ltrim",
        Some(ast::TrimWhereField::Trailing) => "rtrim",
        Some(ast::TrimWhereField::Both) | None => "btrim",
    }
}
