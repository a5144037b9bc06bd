//! Turns `INSERT ... VALUES` into a batch of records.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use sqlparser::ast;

use crate::bind::Binder;
use crate::{Catalog, Column, SqlError, Stream, Value, syntax, to_array};

/// The stream and records of an `INSERT ... VALUES`. A column that is left out is NULL.
pub fn insert_rows(
    catalog: &Catalog,
    statement: &ast::Statement,
) -> Result<(Arc<Stream>, RecordBatch), SqlError> {
    let (insert, name) = parts(statement)?;
    let stream = catalog.require_stream(&name)?;
    let rows = rows(insert)?;
    let width = rows.first().map_or(0, |row| row.len());
    if rows.iter().any(|row| row.len() != width) {
        return Err(SqlError::syntax("VALUES lists must all be the same length"));
    }
    let targets = targets(stream, &insert.columns, width)?;
    let arrays = stream.columns.iter().enumerate().map(|(index, column)| {
        let position = targets.iter().position(|&target| target == index);
        array(column, rows.iter().map(|row| row.get(position?)))
    });
    let batch = RecordBatch::try_new(stream.schema(), arrays.collect::<Result<_, _>>()?)
        .map_err(SqlError::internal)?;
    Ok((stream.clone(), batch))
}

/// The name of the stream that [`insert_rows`] would add to, whether or not it exists.
pub fn inserted_stream(statement: &ast::Statement) -> Result<String, SqlError> {
    Ok(parts(statement)?.1)
}

fn parts(statement: &ast::Statement) -> Result<(&ast::Insert, String), SqlError> {
    match statement {
        ast::Statement::Insert(
            insert @ ast::Insert {
                table: ast::TableObject::TableName(name),
                ..
            },
        ) => Ok((insert, syntax::relation_name(name)?)),
        _ => Err(SqlError::syntax("expected INSERT INTO a stream")),
    }
}

fn rows(insert: &ast::Insert) -> Result<Vec<&[ast::Expr]>, SqlError> {
    syntax::refuse([
        (insert.on.is_some() || insert.or.is_some(), "ON CONFLICT"),
        (
            insert.returning.is_some() || insert.output.is_some(),
            "RETURNING",
        ),
        (
            insert.overwrite || insert.replace_into,
            "overwriting a stream",
        ),
    ])?;
    let Some(source) = &insert.source else {
        return Ok(vec![&[]]);
    };
    match &*source.body {
        ast::SetExpr::Values(values) if !syntax::is_limited(source) => {
            Ok(values.rows.iter().map(|row| &row.content[..]).collect())
        }
        _ => Err(SqlError::unsupported("INSERT ... SELECT")),
    }
}

/// The index of the column that each of a row's `width` values is for.
fn targets(
    stream: &Stream,
    names: &[ast::ObjectName],
    width: usize,
) -> Result<Vec<usize>, SqlError> {
    let mut targets = Vec::new();
    for name in names {
        let name = syntax::name_in(&stream.name, name)?;
        let index = stream
            .columns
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
        targets.extend(0..width.min(stream.columns.len()));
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
) -> Result<ArrayRef, SqlError> {
    let place = format!("column \"{}\"", column.name);
    let values = cells.map(|cell| match cell.filter(|cell| !is_default(cell)) {
        Some(cell) => Binder::constant(cell, column.ty, &place),
        None => Ok(Value::Null),
    });
    let values: Vec<_> = values.collect::<Result<_, _>>()?;
    if !column.nullable && values.iter().any(Value::is_null) {
        return Err(SqlError::new(
            "23502",
            format!("null value in {place} violates not-null constraint"),
        ));
    }
    to_array(column.ty, values)
}

fn is_default(cell: &ast::Expr) -> bool {
    matches!(cell, ast::Expr::Identifier(word) if word.quote_style.is_none() && syntax::name(word) == "default")
}
