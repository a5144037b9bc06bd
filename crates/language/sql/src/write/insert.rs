//! `INSERT`: a batch of records if its values are constants, and otherwise the query that gives them.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use sqlparser::ast;

use super::batches::{check_count, checked_batch};
use super::{Write, parser, type_for};
use crate::bind::{Binder, bind_query};
use crate::catalog::Names;
use crate::catalog::Steps;

use crate::{Catalog, Column, SqlError, Stream, Type, Value, contain, syntax, to_array, walk};

/// A few calls of `repeat` could otherwise fill the memory. No statement has this much as written.
const MAX_TEXT_BYTES: usize = 20 << 20;

/// The stream and records of an `INSERT ... VALUES`. A column that is left out is NULL.
pub fn insert_rows(
    catalog: &Catalog,
    statement: &ast::Statement,
) -> Result<(Arc<Stream>, RecordBatch), SqlError> {
    contain(|| records(catalog, statement))
}

fn records(
    catalog: &Catalog,
    statement: &ast::Statement,
) -> Result<(Arc<Stream>, RecordBatch), SqlError> {
    let ast::Statement::Insert(insert) = statement else {
        return Err(SqlError::syntax("expected INSERT"));
    };
    let stream = catalog.require_stream(&Write::target(statement)?)?;
    refuse_clauses(insert)?;
    let rows = rows(insert).ok_or_else(|| SqlError::unsupported("INSERT ... SELECT"))?;
    let width = rows.first().map_or(0, |row| row.len());
    if rows.iter().any(|row| row.len() != width) {
        return Err(SqlError::syntax("VALUES lists must all be the same length"));
    }
    let targets = targets(stream, &insert.columns, width)?;
    check_count(stream, rows.len())?;
    let mut text_bytes = 0;
    let arrays = stream.columns.iter().enumerate().map(|(index, column)| {
        let Some(position) = targets.iter().position(|&target| target == index) else {
            return Ok(new_null_array(&column.ty.arrow(), rows.len()));
        };
        array(
            column,
            rows.iter().map(|row| row.get(position)),
            &mut text_bytes,
        )
    });
    let batch = checked_batch(stream, arrays.collect::<Result<_, _>>()?)?;
    Ok((stream.clone(), batch))
}

/// Whether [`insert_rows`] can find the values: they use no stored row and no clock.
pub(super) fn is_plain(insert: &ast::Insert) -> bool {
    const CLOCKS: [&str; 5] = [
        "now",
        "current_timestamp",
        "transaction_timestamp",
        "localtimestamp",
        "current_date",
    ];
    let needs_query = |expr: &ast::Expr| match expr {
        ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => true,
        ast::Expr::Function(call) => {
            syntax::name_in("pg_catalog", &call.name).is_ok_and(|name| CLOCKS.contains(&&*name))
        }
        _ => false,
    };
    let search = walk::expressions(&insert.source, |expr| match needs_query(expr) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    });
    let has_with = insert.source.as_ref().is_some_and(|it| it.with.is_some());
    rows(insert).is_some() && !has_with && search.is_continue()
}

/// The query that gives the values, unless the statement [is plain](is_plain).
pub(super) fn query(
    catalog: &Catalog,
    stream: &Stream,
    insert: &ast::Insert,
) -> Result<Option<Box<ast::Query>>, SqlError> {
    refuse_clauses(insert)?;
    let Some(source) = insert.source.as_ref().filter(|_| !is_plain(insert)) else {
        return Ok(None);
    };
    let width = match insert.columns.len() {
        0 => stream.declared_columns().len(),
        named => named,
    };
    let targets = targets(stream, &insert.columns, width)?;
    let columns = Vec::from_iter(targets.iter().map(|&target| &stream.columns[target]));
    let mut query = source.clone();
    match &mut *query.body {
        ast::SetExpr::Values(values) => {
            let written = rows(insert).unwrap_or_default();
            for (place, column) in columns.iter().enumerate() {
                let varies = (written.windows(2)).any(|it| it[0].get(place) != it[1].get(place));
                for value in (values.rows.iter_mut()).filter_map(|row| row.content.get_mut(place)) {
                    if !type_for(column, value)? && varies && !mixes_exactly(column, value) {
                        convert_for(column, value);
                    }
                }
            }
        }
        ast::SetExpr::Select(select) => {
            let mut place = 0;
            for (index, item) in select.projection.iter_mut().enumerate() {
                if place >= columns.len() {
                    break;
                }
                place += match item {
                    ast::SelectItem::UnnamedExpr(value)
                    | ast::SelectItem::ExprWithAlias { expr: value, .. } => {
                        if let Some(column) = columns.get(place) {
                            type_for(column, value)?;
                        }
                        1
                    }
                    _ if let Some(width) = star_width(catalog, source, index) => width,
                    // A constant that is left a text goes into a text, or is refused.
                    _ => break,
                };
            }
        }
        _ => {}
    }
    Ok(Some(query))
}

/// How many columns the `*` at this `index` of a select list stands for, if the catalog alone tells.
fn star_width(catalog: &Catalog, query: &ast::Query, index: usize) -> Option<usize> {
    let select = query.body.as_select()?;
    let mut star = parser("SELECT 1").ok()?.parse_query().ok()?;
    star.with.clone_from(&query.with);
    if let ast::SetExpr::Select(only) = &mut *star.body {
        only.projection = vec![select.projection.get(index)?.clone()];
        only.from.clone_from(&select.from);
    }
    Some(bind_query(&Names::new(catalog), &star).ok()?.columns.len())
}

/// Whether `value` is written with a type that spoils neither it nor the values that have been
/// converted for `column`. A long VALUES would be too large if each of its constants were converted.
fn mixes_exactly(column: &Column, value: &ast::Expr) -> bool {
    let ty = match syntax::unnested(value) {
        ast::Expr::Value(constant) => match constant.value {
            ast::Value::Number(..) => Type::Numeric,
            ast::Value::Boolean(_) => Type::Boolean,
            _ => return false,
        },
        ast::Expr::UnaryOp {
            op: ast::UnaryOperator::Minus,
            expr,
        } => return column.ty.is_number() && mixes_exactly(column, expr),
        ast::Expr::Cast { data_type, .. } if let Ok(ty) = syntax::data_type(data_type) => ty,
        _ => return false,
    };
    match column.ty.is_string() {
        true => ty == Type::Text,
        false => ty == column.ty || (ty.is_exact() && column.ty.is_number()),
    }
}

/// Converts one of several rows' values for its column. As a query, VALUES would first bring them all
/// to one type, and a double in one row would round a BIGINT in another.
fn convert_for(column: &Column, value: &mut ast::Expr) {
    // Anything can be stored as a text. Otherwise `coalesce` refuses what only a cast could convert.
    let null = || ast::Expr::value(ast::Value::Null);
    let given = std::mem::replace(value, null());
    *value = match column.ty {
        ty if ty.is_string() => syntax::cast(given, Type::Text),
        ty => syntax::cast(
            syntax::call("coalesce", &[&given, &syntax::cast(null(), ty)]),
            ty,
        ),
    };
}

fn refuse_clauses(insert: &ast::Insert) -> Result<(), SqlError> {
    (insert.source.as_deref()).map_or(Ok(()), syntax::refuse_foreign_clauses)?;
    syntax::refuse([
        (
            insert.partitioned.is_some() || !insert.after_columns.is_empty(),
            "INSERT ... PARTITION",
        ),
        (
            insert.ignore || insert.priority.is_some(),
            "INSERT IGNORE, or with a priority",
        ),
        (insert.on.is_some() || insert.or.is_some(), "ON CONFLICT"),
        (insert.output.is_some(), "OUTPUT"),
        (
            insert.overwrite || insert.replace_into,
            "overwriting a stream",
        ),
    ])
}

/// The lists of VALUES, unless the statement has another query.
fn rows(insert: &ast::Insert) -> Option<Vec<&[ast::Expr]>> {
    let Some(source) = &insert.source else {
        return Some(vec![&[]]);
    };
    match &*source.body {
        ast::SetExpr::Values(values)
            if !syntax::is_limited(source) && source.order_by.is_none() =>
        {
            Some(values.rows.iter().map(|row| &row.content[..]).collect())
        }
        _ => None,
    }
}

/// The index of the column that each of a row's `width` values is for.
pub(super) fn targets(
    stream: &Stream,
    names: &[ast::ObjectName],
    width: usize,
) -> Result<Vec<usize>, SqlError> {
    let mut targets = Vec::new();
    for name in names {
        let name = syntax::name_in(&stream.name, name)?;
        let index = stream
            .declared_columns()
            .iter()
            .position(|column| column.name == name)
            .ok_or_else(|| {
                SqlError::new(
                    "42703",
                    format!(
                        "column \"{name}\" of relation \"{}\" does not exist",
                        stream.name
                    ),
                )
            })?;
        if targets.contains(&index) {
            return Err(SqlError::repeated_column(&name));
        }
        targets.push(index);
    }
    if names.is_empty() {
        targets.extend(0..width.min(stream.declared_columns().len()));
    }
    if targets.len() != width {
        return Err(SqlError::syntax(format_args!(
            "INSERT has {width} expressions for {} target columns",
            targets.len()
        )));
    }
    Ok(targets)
}

fn array<'a>(
    column: &Column,
    cells: impl Iterator<Item = Option<&'a ast::Expr>>,
    text_bytes: &mut usize,
) -> Result<ArrayRef, SqlError> {
    let place = format!("column \"{}\"", column.name);
    let values = cells.map(|cell| match cell.filter(|cell| !is_default(cell)) {
        Some(cell) => {
            let value = Binder::constant(cell, column.ty, &place)?;
            if let Value::Text(text) = &value {
                *text_bytes += text.len();
            }
            if *text_bytes > MAX_TEXT_BYTES {
                let why = format!(
                    "an INSERT may have at most {} MiB of text",
                    MAX_TEXT_BYTES >> 20
                );
                return Err(SqlError::new("54000", why));
            }
            Ok(value)
        }
        None => Ok(Value::Null),
    });
    to_array(column.ty, values.collect::<Result<Vec<_>, _>>()?)
}

pub(super) fn is_default(cell: &ast::Expr) -> bool {
    matches!(cell, ast::Expr::Identifier(word) if word.quote_style.is_none() && syntax::name(word) == "default")
}
