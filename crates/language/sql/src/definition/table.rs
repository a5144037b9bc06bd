//! The grammar of `CREATE TABLE`: its key and its options.

use sqlparser::ast::{self, ColumnOption, TableConstraint};
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;

use super::{Definition, column, refuse_options};
use crate::bind::Binder;
use crate::tokens::Unparsed;
use crate::topic::TopicOptions;
use crate::{Column, SqlError, Table, Type, Value, syntax};
use skewproof_query::{DELETED, ROW_ID};

const DEFAULT_REMEMBER_DELETIONS_MICROS: i64 = 3_600_000_000;
/// As in PostgreSQL.
const MAX_KEY_COLUMNS: usize = 32;

pub(super) fn parse(parser: &mut Parser) -> Result<Definition, Unparsed> {
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
    let is_like = crate::tokens::is_word(parser.peek_nth_token_ref(1), "LIKE");
    syntax::refuse([(is_like, "CREATE TABLE ... (LIKE ...)")])?;
    let (written, constraints) = parser.parse_columns()?;
    syntax::refuse([(parser.peek_keyword(Keyword::AS), "CREATE TABLE ... AS")])?;
    let options = super::source_options(parser)?;
    Ok(of((name, if_not_exists), written, &constraints, options)?)
}

/// The definition of a table with these parts.
pub(crate) fn of(
    (name, if_not_exists): (String, bool),
    mut written: Vec<ast::ColumnDef>,
    constraints: &[TableConstraint],
    mut options: Vec<ast::SqlOption>,
) -> Result<Definition, SqlError> {
    syntax::refuse([(written.is_empty(), "a table without columns")])?;
    let key_names = take_key(&name, &mut written, constraints)?;
    let mut columns = Result::<Vec<_>, _>::from_iter(written.iter().map(column))?;
    let mut names = columns.iter().map(|column| column.name.as_str());
    if let Some(name) =
        names.find(|&name| name == DELETED || (name, &key_names[..]) == (ROW_ID, &[]))
    {
        let message = format!("column name \"{name}\" conflicts with a system column name");
        return Err(SqlError::new("42701", message));
    }
    let mut key = Vec::new();
    for name in &key_names {
        let index = index_of(&columns, name, "named in key")?;
        if key.contains(&index) {
            return Err(SqlError::repeated_column(name));
        }
        key.push(index);
    }

    let topic = Box::new(TopicOptions::take_for_table(&mut options, &columns)?);
    // A version column gains the same rows in any order of arrival, and lets the table use every
    // partition; the gain in speed was not measured. Off because deletions must then be remembered.
    // Turn it on if changes can arrive out of order. See journal/tables.md and
    // journal/change-capture.md.
    let version = take(&mut options, "version_column");
    let version = (version.map(|written| version_column(&columns, &key, &written))).transpose()?;
    let remembered = take(&mut options, "remember_deletions");
    let remembered = remembered.as_ref().map(remember_deletions).transpose()?;
    refuse_options(&options)?;
    if key.is_empty() && topic.is_given() {
        return Err(invalid("a table that reads a topic needs a primary key"));
    }
    for &index in key.iter().chain(&version) {
        let ty = columns[index].ty;
        if matches!(ty, Type::Numeric | Type::Jsonb) {
            let what = format_args!("a key or a version column of type {ty}");
            return Err(SqlError::unsupported(what));
        }
        columns[index].nullable = false;
    }
    let table = Table {
        columns,
        key,
        version,
        remember_deletions_micros: version.map_or(0, |_| {
            remembered.unwrap_or(DEFAULT_REMEMBER_DELETIONS_MICROS)
        }),
    };
    Ok(Definition::Stream {
        name,
        if_not_exists,
        columns: table.record_columns(),
        lengths: super::lengths(&written),
        topic,
        retention_micros: Some(0),
        table: Some(table),
    })
}

/// The names of the key's columns. It removes `PRIMARY KEY` from a column's own options.
fn take_key(
    table: &str,
    columns: &mut [ast::ColumnDef],
    constraints: &[TableConstraint],
) -> Result<Vec<String>, SqlError> {
    let mut keys = Vec::new();
    for column in columns {
        let is_key = |it: &mut ast::ColumnOptionDef| matches!(&it.option, ColumnOption::PrimaryKey(key) if key.characteristics.is_none());
        let taken = column.options.extract_if(.., is_key);
        keys.extend(taken.map(|_| vec![syntax::name(&column.name)]));
    }
    for constraint in constraints {
        let unsupported = || SqlError::unsupported(constraint);
        let TableConstraint::PrimaryKey(key) = constraint else {
            return Err(unsupported());
        };
        let names = (key.columns.iter()).map(|it| syntax::bare_name(&it.column.expr));
        let names = Option::<Vec<_>>::from_iter(names).filter(|_| key.characteristics.is_none());
        keys.push(names.ok_or_else(unsupported)?);
    }
    if keys.len() > 1 {
        let message = format!("multiple primary keys for table \"{table}\" are not allowed");
        return Err(SqlError::new("42P16", message));
    }
    let key = keys.pop().unwrap_or_default();
    if key.len() > MAX_KEY_COLUMNS {
        let message = format!("a key can have at most {MAX_KEY_COLUMNS} columns");
        return Err(SqlError::new("54011", message));
    }
    Ok(key)
}

/// Removes an option from a WITH list, and returns its value.
fn take(options: &mut Vec<ast::SqlOption>, name: &str) -> Option<ast::Expr> {
    let place = options.iter().position(
        |option| matches!(option, ast::SqlOption::KeyValue { key, .. } if syntax::name(key) == name),
    )?;
    match options.remove(place) {
        ast::SqlOption::KeyValue { value, .. } => Some(value),
        _ => None,
    }
}

fn version_column(
    columns: &[Column],
    key: &[usize],
    written: &ast::Expr,
) -> Result<usize, SqlError> {
    let name = match written {
        ast::Expr::Value(value) => value.value.clone().into_string(),
        other => syntax::bare_name(other),
    };
    let name = name.ok_or_else(|| invalid("version_column must be a column's name"))?;
    let place = "named in version_column";
    let index = index_of(columns, &name, place)
        .or_else(|error| index_of(columns, &name.to_lowercase(), place).map_err(|_| error))?;
    if key.is_empty() {
        return Err(invalid("version_column needs a primary key"));
    }
    if key.contains(&index) {
        return Err(invalid("version_column cannot be part of the primary key"));
    }
    Ok(index)
}

fn remember_deletions(written: &ast::Expr) -> Result<i64, SqlError> {
    match Binder::duration(written, "remember_deletions")? {
        Value::Int(micros @ 0..) => Ok(micros),
        _ => Err(invalid("remember_deletions must not be negative")),
    }
}

fn index_of(columns: &[Column], name: &str, place: &str) -> Result<usize, SqlError> {
    let missing = || SqlError::new("42703", format!("column \"{name}\" {place} does not exist"));
    let index = columns.iter().position(|column| column.name == name);
    index.ok_or_else(missing)
}

fn invalid(message: &str) -> SqlError {
    SqlError::new("22023", message)
}
