//! Reads names, types and clauses out of the parser's tree, which covers many dialects.

mod trees;

use sqlparser::ast::{
    self, ArrayElemTypeDef, DataType, ExactNumberInfo, ObjectNamePart, TimezoneInfo,
};

pub use self::trees::cast;
pub(crate) use self::trees::{call, query_of, quoted, select_all, select_from, union_all};
use crate::MAX_PRECISION;
use crate::plan::DATABASE;
use crate::{Declared, Element, Expr, SortKey, SqlError, Type, Value};

/// Folds an identifier to lower case unless it is quoted.
pub fn name(ident: &ast::Ident) -> String {
    if ident.quote_style.is_some() {
        ident.value.clone()
    } else {
        ident.value.to_ascii_lowercase()
    }
}

/// The expression inside any parentheses.
pub(crate) fn unnested(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// For the parameter `$n`, the number `n - 1`.
pub fn parameter_position(expr: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(literal) = expr else {
        return None;
    };
    let ast::Value::Placeholder(name) = &literal.value else {
        return None;
    };
    let number: usize = name.strip_prefix('$')?.parse().ok()?;
    number.checked_sub(1)
}

/// The name that is the whole expression, apart from any parentheses.
pub(crate) fn bare_name(expr: &ast::Expr) -> Option<String> {
    match unnested(expr) {
        ast::Expr::Identifier(ident) => Some(name(ident)),
        _ => None,
    }
}

/// The parts of a name, without the first of three if that names the only database.
pub(crate) fn within_database(object: &ast::ObjectName) -> &[ObjectNamePart] {
    match &object.0[..] {
        [ObjectNamePart::Identifier(database), _, _] if name(database) == DATABASE => {
            &object.0[1..]
        }
        parts => parts,
    }
}

/// The name of an object that may be qualified by `schema`, but by no other.
pub(crate) fn name_in(schema: &str, object: &ast::ObjectName) -> Result<String, SqlError> {
    match within_database(object) {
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
pub fn relation_name(object: &ast::ObjectName) -> Result<String, SqlError> {
    name_in("public", object)
}

/// The type that a column or a cast names.
pub(crate) fn data_type(written: &DataType) -> Result<Type, SqlError> {
    Ok(match written {
        DataType::Bool | DataType::Boolean => Type::Boolean,
        DataType::SmallInt(None) | DataType::Int2(None) => Type::SmallInt,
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
        DataType::Real | DataType::Float4 | DataType::Float(ExactNumberInfo::Precision(1..=24)) => {
            Type::Real
        }
        DataType::Char(None) | DataType::Character(None) => Type::Char(1),
        DataType::Char(Some(length)) | DataType::Character(Some(length))
            if let Some(length) = characters(length).and_then(|it| it.try_into().ok()) =>
        {
            Type::Char(length)
        }
        DataType::Uuid => Type::Uuid,
        DataType::JSONB => Type::Jsonb,
        DataType::Date => Type::Date,
        DataType::Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            Type::Timestamp
        }
        DataType::Timestamp(None | Some(6), _) => Type::TimestampTz,
        DataType::Interval {
            fields: None,
            precision: None,
        } => Type::Interval,
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _))
            if let element = data_type(element)?
                && element == element.bare()
                && let Some(array) = element.array() =>
        {
            array
        }
        DataType::Custom(name, modifiers)
            if modifiers.is_empty()
                && let Ok(name) = name_in("pg_catalog", name)
                && let Some(ty) = internally_named(&name) =>
        {
            ty
        }
        other => return Err(SqlError::unsupported(format_args!("type {other}"))),
    })
}

/// What [`data_type`] leaves out.
pub(crate) fn declared(written: &DataType) -> Declared {
    match written {
        DataType::Varchar(_) | DataType::CharacterVarying(_) => Declared::Varchar,
        DataType::Custom(name, _)
            if name_in("pg_catalog", name).is_ok_and(|it| it == "varchar") =>
        {
            Declared::Varchar
        }
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => declared(element),
        _ if matches!(data_type(written), Ok(Type::Decimal { .. })) => Declared::Precision,
        _ => Declared::Nothing,
    }
}

/// The `n` of VARCHAR(n).
pub(crate) fn varchar_length(written: &DataType) -> Option<u32> {
    match written {
        DataType::Varchar(length) | DataType::CharacterVarying(length) => {
            characters(length.as_ref()?)
        }
        _ => None,
    }
}

fn characters(written: &ast::CharacterLength) -> Option<u32> {
    match *written {
        ast::CharacterLength::IntegerLength {
            length: length @ 1..=10_485_760,
            unit: None,
        } => length.try_into().ok(),
        _ => None,
    }
}

/// The type that has this name in `pg_type`.
fn internally_named(name: &str) -> Option<Type> {
    let name = if name == "varchar" { "text" } else { name };
    Element::ALL
        .map(Element::ty)
        .into_iter()
        .chain([Type::Real, Type::Jsonb])
        .find(|&ty| ty.internal_name() == name)
}

fn decimal(digits: &ExactNumberInfo) -> Result<Type, SqlError> {
    let (precision, scale) = match *digits {
        ExactNumberInfo::None => return Ok(Type::Numeric),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    match (u8::try_from(precision), u8::try_from(scale)) {
        (Ok(precision @ 1..=MAX_PRECISION), Ok(scale)) if scale <= precision => {
            Ok(Type::Decimal { precision, scale })
        }
        (Ok(1..=MAX_PRECISION), _) => Err(SqlError::unsupported(format_args!(
            "DECIMAL{digits}, whose scale is negative or above its precision,"
        ))),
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

/// Refuses every clause of a query but WITH, its body, ORDER BY, LIMIT and FETCH. The pattern names
/// each field, so that one which the parser gains cannot be ignored.
pub(crate) fn refuse_foreign_clauses(query: &ast::Query) -> Result<(), SqlError> {
    let ast::Query {
        with: _,
        body: _,
        order_by: _,
        limit_clause: _,
        fetch: _,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    refuse([
        (
            !locks.is_empty() || for_clause.is_some(),
            "FOR UPDATE or FOR SHARE",
        ),
        (
            settings.is_some() || format_clause.is_some(),
            "SETTINGS or FORMAT",
        ),
        (!pipe_operators.is_empty(), "a pipe operator"),
    ])
}

/// Refuses every clause of a SELECT but DISTINCT, its list, FROM, WHERE, GROUP BY, HAVING and WINDOW.
pub(crate) fn refuse_foreign_select_clauses(select: &ast::Select) -> Result<(), SqlError> {
    let ast::Select {
        select_token: _,
        // These are comments to PostgreSQL.
        optimizer_hints: _,
        distinct: _,
        projection: _,
        from: _,
        selection: _,
        group_by: _,
        having: _,
        named_window: _,
        top_before_distinct: _,
        window_before_qualify: _,
        select_modifiers,
        top,
        exclude,
        into,
        lateral_views,
        prewhere,
        connect_by,
        cluster_by,
        distribute_by,
        sort_by,
        qualify,
        value_table_mode,
        flavor,
    } = select;
    refuse([
        (select_modifiers.is_some(), "a modifier of SELECT"),
        (into.is_some(), "SELECT INTO"),
        (top.is_some(), "TOP"),
        (exclude.is_some(), "EXCLUDE"),
        (qualify.is_some(), "QUALIFY"),
        (prewhere.is_some(), "PREWHERE"),
        (!lateral_views.is_empty(), "LATERAL VIEW"),
        (!connect_by.is_empty(), "CONNECT BY"),
        (!cluster_by.is_empty(), "CLUSTER BY"),
        (!distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!sort_by.is_empty(), "SORT BY"),
        (value_table_mode.is_some(), "SELECT AS"),
        (*flavor != ast::SelectFlavor::Standard, "FROM before SELECT"),
    ])
}

/// The one SELECT of a view's query. The caller deals with DISTINCT, FROM, WHERE, GROUP BY, HAVING,
/// ORDER BY and LIMIT; every other clause is refused here.
pub(crate) fn select(query: &ast::Query) -> Result<&ast::Select, SqlError> {
    refuse([(query.with.is_some(), "WITH")])?;
    refuse_foreign_clauses(query)?;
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
    refuse_foreign_select_clauses(select)?;
    refuse([
        (
            matches!(select.distinct, Some(ast::Distinct::On(_))),
            "DISTINCT ON",
        ),
        (!select.named_window.is_empty(), "WINDOW"),
        (select.projection.is_empty(), "an empty select list"),
    ])?;
    Ok(select)
}

/// The terms of ORDER BY.
pub(crate) fn order_by(query: &ast::Query) -> Result<&[ast::OrderByExpr], SqlError> {
    match &query.order_by {
        None => Ok(&[]),
        Some(ast::OrderBy {
            kind: ast::OrderByKind::Expressions(terms),
            interpolate: None,
        }) => Ok(terms),
        Some(other) => Err(SqlError::unsupported(other)),
    }
}

/// Sorts by `expr` in the direction that `term` gives.
pub(crate) fn sort_key(term: &ast::OrderByExpr, expr: Expr) -> Result<SortKey, SqlError> {
    refuse([(term.with_fill.is_some(), "WITH FILL")])?;
    expr.ty().require_order()?;
    let descending = term.options.asc == Some(false);
    Ok(SortKey {
        expr,
        descending,
        nulls_first: term.options.nulls_first.unwrap_or(descending),
    })
}

/// How many rows a query returns at most, and how many it skips first. `evaluate` gives the value of a
/// constant in the clause that it is told. The caller deals with WITH TIES.
pub(crate) fn limit_and_offset(
    query: &ast::Query,
    mut evaluate: impl FnMut(&ast::Expr, &'static str) -> Result<Value, SqlError>,
) -> Result<(Option<usize>, usize), SqlError> {
    let mut row_count = |written: Option<&ast::Expr>, clause, code| match written
        .map(|count| evaluate(count, clause))
        .transpose()?
    {
        Some(Value::Int(count)) => usize::try_from(count)
            .map(Some)
            .map_err(|_| SqlError::new(code, format!("{clause} must not be negative"))),
        _ => Ok(None),
    };
    let (limit, offset) = match &query.limit_clause {
        None => (None, None),
        Some(ast::LimitClause::LimitOffset {
            limit,
            offset,
            limit_by,
        }) if limit_by.is_empty() => (limit.as_ref(), offset.as_ref().map(|at| &at.value)),
        Some(other) => return Err(SqlError::syntax(other.to_string().trim())),
    };
    let limit = match &query.fetch {
        None => row_count(limit, "LIMIT", "2201W")?,
        Some(_) if limit.is_some() => return Err(SqlError::syntax("both LIMIT and FETCH")),
        Some(fetch) if fetch.percent => return Err(SqlError::unsupported(fetch)),
        Some(ast::Fetch { quantity: None, .. }) => Some(1),
        Some(fetch) => row_count(fetch.quantity.as_ref(), "LIMIT", "2201W")?,
    };
    Ok((limit, row_count(offset, "OFFSET", "2201X")?.unwrap_or(0)))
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
            with_ordinality: false,
            json_path: None,
            with_hints,
            partitions,
            index_hints,
        } if with_hints.is_empty() && partitions.is_empty() && index_hints.is_empty() => {
            Ok((relation_name(name)?, alias.as_ref()))
        }
        other => Err(SqlError::unsupported(format_args!("{other} in FROM"))),
    }
}

/// The name that PostgreSQL gives an output with no alias.
pub(crate) fn output_name(expr: &ast::Expr) -> String {
    strong_name(expr).unwrap_or_else(|| match expr {
        ast::Expr::Nested(inner) => output_name(inner),
        ast::Expr::Case { .. } => "case".into(),
        ast::Expr::Interval(_) => "interval".into(),
        ast::Expr::Collate { expr, .. } => output_name(expr),
        ast::Expr::Cast {
            data_type: written, ..
        }
        | ast::Expr::TypedString(ast::TypedString {
            data_type: written, ..
        }) => match written {
            DataType::Varchar(_) | DataType::CharacterVarying(_) => "varchar".into(),
            DataType::Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                "timestamp".into()
            }
            DataType::Timestamp(..) => "timestamptz".into(),
            _ => data_type(written).map_or_else(
                |_| written.to_string().to_ascii_lowercase(),
                |ty| ty.element().unwrap_or(ty).internal_name(),
            ),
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
        ast::Expr::Collate { expr, .. } => strong_name(expr),
        ast::Expr::CompoundFieldAccess { root, access_chain } => match &access_chain[..] {
            [.., ast::AccessExpr::Dot(name), _] => strong_name(name),
            _ => strong_name(root),
        },
        ast::Expr::Array(_) => Some("array".into()),
        ast::Expr::AtTimeZone { .. } => Some("timezone".into()),
        ast::Expr::Exists { negated: false, .. } => Some("exists".into()),
        ast::Expr::Subquery(query) => first_output_name(&query.body),
        ast::Expr::Extract { .. } => Some("extract".into()),
        ast::Expr::Position { .. } => Some("position".into()),
        ast::Expr::Ceil { .. } => Some("ceil".into()),
        ast::Expr::Floor { .. } => Some("floor".into()),
        _ => None,
    }
}

/// The name of a subquery's first column.
fn first_output_name(body: &ast::SetExpr) -> Option<String> {
    match body {
        ast::SetExpr::Select(select) => match select.projection.first()? {
            ast::SelectItem::UnnamedExpr(expr) => Some(output_name(expr)),
            ast::SelectItem::ExprWithAlias { alias, .. } => Some(name(alias)),
            _ => None,
        },
        ast::SetExpr::Query(inner) => first_output_name(&inner.body),
        ast::SetExpr::SetOperation { left, .. } => first_output_name(left),
        ast::SetExpr::Values(_) => Some("column1".into()),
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

/// Whether this names a table or a function, with none of other dialects' additions.
pub(crate) fn is_plain_table(factor: &ast::TableFactor) -> bool {
    matches!(factor, ast::TableFactor::Table {
        name: _,
        alias: _,
        with_ordinality: _,
        args,
        version: None,
        json_path: None,
        sample: None,
        with_hints,
        partitions,
        index_hints,
    } if with_hints.is_empty()
        && partitions.is_empty()
        && index_hints.is_empty()
        && args.as_ref().is_none_or(|args| args.settings.is_none()))
}

/// `CAST(expr AS data_type)`.
pub(crate) fn cast_as(expr: ast::Expr, data_type: DataType) -> ast::Expr {
    ast::Expr::Cast {
        kind: ast::CastKind::Cast,
        expr: Box::new(expr),
        data_type,
        array: false,
        format: None,
    }
}

/// The call and the type, if `expr` casts a `count` to a decimal. That is one aggregate, which is
/// never a BIGINT and so has 38 digits.
pub(crate) fn decimal_count(expr: &ast::Expr) -> Option<(&ast::Function, &ast::DataType)> {
    let ast::Expr::Cast {
        kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
        expr: operand,
        data_type: ty,
        array: false,
        format: None,
    } = expr
    else {
        return None;
    };
    let ast::Expr::Function(call @ ast::Function { over: None, .. }) = unnested(operand) else {
        return None;
    };
    let is_count = name_in("pg_catalog", &call.name).is_ok_and(|name| name == "count");
    (is_count && data_type(ty).is_ok_and(|ty| ty.bare() == Type::Numeric)).then_some((call, ty))
}
