//! `UPDATE`, `DELETE` and `TRUNCATE`: the query that finds their rows, and the records that change
//! those rows.
//!
//! The query gives each whole row, followed by its hidden key if the table was declared without one.

use std::collections::BTreeSet;
use std::sync::Arc;

use sqlparser::ast::{self, AssignmentTarget, FromTable, Statement, UpdateTableFromKind};

use super::{Action, Batches, Records, insert, parser, type_for};
use crate::input::within;
use crate::tokens::parser_error;
use crate::{Row, SqlError, Stream, Table, Value, syntax, walk};
use skewproof_query::WITH_ROW_ID;

/// The name and the alias of the table that a statement changes.
pub(super) fn target(statement: &Statement) -> Result<(String, Option<ast::Ident>), SqlError> {
    let tables = match statement {
        Statement::Update(update) => std::slice::from_ref(&update.table),
        Statement::Delete(ast::Delete {
            from: FromTable::WithFromKeyword(tables),
            ..
        }) => tables,
        Statement::Truncate(truncate) if let [table] = &truncate.table_names[..] => {
            syntax::refuse([
                (truncate.partitions.is_some(), "TRUNCATE ... PARTITION"),
                (truncate.on_cluster.is_some(), "TRUNCATE ... ON CLUSTER"),
            ])?;
            return Ok((syntax::relation_name(&table.name)?, None));
        }
        _ => &[],
    };
    match tables {
        [table] if table.joins.is_empty() => {
            let (name, alias) = syntax::table(&table.relation)?;
            if alias.is_some_and(|alias| !alias.columns.is_empty()) {
                return Err(SqlError::syntax(
                    "the columns of a table that is written to cannot be renamed",
                ));
            }
            Ok((name, alias.map(|alias| alias.name.clone())))
        }
        _ => Err(SqlError::unsupported("writing to anything but one table")),
    }
}

pub(super) fn query(
    stream: &Stream,
    statement: &Statement,
) -> Result<(Box<ast::Query>, Action), SqlError> {
    let table = table_of(stream)?;
    let (name, alias) = target(statement)?;
    let alias = alias.unwrap_or_else(|| ast::Ident::with_quote('"', &name));
    let mut query = parser("SELECT t.* FROM t AS t")?
        .parse_query()
        .map_err(parser_error)?;
    let ast::SetExpr::Select(select) = &mut *query.body else {
        unreachable!("it was parsed from a SELECT");
    };
    if let ast::SelectItem::QualifiedWildcard(kind, _) = &mut select.projection[0] {
        *kind = ast::SelectItemQualifiedWildcardKind::ObjectName(alias.clone().into());
    }
    if let ast::TableFactor::Table {
        name: written,
        alias: Some(written_alias),
        ..
    } = &mut select.from[0].relation
    {
        let parts = [WITH_ROW_ID, &name].map(|part| ast::Ident::with_quote('"', part));
        (*written, written_alias.name) = (parts.to_vec().into(), alias);
    }
    let action = match statement {
        Statement::Update(update) => {
            syntax::refuse([
                (update.output.is_some(), "OUTPUT"),
                (
                    update.limit.is_some() || !update.order_by.is_empty(),
                    "LIMIT in UPDATE",
                ),
                (update.or.is_some(), "UPDATE OR"),
            ])?;
            if let Some(
                UpdateTableFromKind::AfterSet(more) | UpdateTableFromKind::BeforeSet(more),
            ) = &update.from
            {
                select.from.extend_from_slice(more);
            }
            select.selection.clone_from(&update.selection);
            let (targets, values) = assignments(stream, &update.assignments)?;
            if table
                .version
                .is_some_and(|version| !targets.contains(&version))
            {
                return Err(version_not_raised(table));
            }
            (select.projection).extend(values.into_iter().map(ast::SelectItem::UnnamedExpr));
            Action::Update(targets)
        }
        Statement::Delete(delete) => {
            syntax::refuse([
                (delete.output.is_some(), "OUTPUT"),
                (
                    delete.limit.is_some() || !delete.order_by.is_empty(),
                    "LIMIT in DELETE",
                ),
                (!delete.tables.is_empty(), "a list of tables after DELETE"),
            ])?;
            select.from.extend(delete.using.iter().flatten().cloned());
            select.selection.clone_from(&delete.selection);
            Action::Delete
        }
        _ => Action::Truncate,
    };
    refuse_calls(select)?;
    Ok((query, action))
}

/// Refuses the calls that would make the query's rows other than the table's.
fn refuse_calls(select: &ast::Select) -> Result<(), SqlError> {
    if walk::calls(&select.projection, |call| call.over.is_some()) {
        return Err(SqlError::new(
            "42P20",
            "window functions are not allowed in UPDATE",
        ));
    }
    syntax::refuse([(
        walk::calls(&select.projection, |call| {
            syntax::name_in("pg_catalog", &call.name)
                .is_ok_and(|name| crate::bind::returns_set(&name))
        }),
        "a set-returning function in UPDATE",
    )])?;
    Ok(())
}

/// The columns that a SET clause assigns, and their values.
fn assignments(
    stream: &Stream,
    written: &[ast::Assignment],
) -> Result<(Vec<usize>, Vec<ast::Expr>), SqlError> {
    let (mut names, mut values) = (Vec::new(), Vec::new());
    for ast::Assignment { target, value } in written {
        match (target, value) {
            (AssignmentTarget::ColumnName(name), _) => {
                names.push(name.clone());
                values.push(value.clone());
            }
            (AssignmentTarget::Tuple(list), ast::Expr::Tuple(row)) if list.len() == row.len() => {
                names.extend_from_slice(list);
                values.extend_from_slice(row);
            }
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "SET {target} = {value}"
                )));
            }
        }
    }
    let targets = insert::targets(stream, &names, values.len())?;
    for (&target, value) in targets.iter().zip(&mut values) {
        type_for(&stream.columns[target], value)?;
    }
    Ok((targets, values))
}

/// The records of an UPDATE. Each of `rows` ends with the new values
/// of `targets`. A row whose key changes is deleted first, unless another row takes that key. Two rows
/// may not end with the same key.
pub(super) fn update(
    stream: &Arc<Stream>,
    targets: &[usize],
    rows: Vec<Row>,
) -> Result<Records, SqlError> {
    let table = table_of(stream)?;
    let (mut seen, mut changes) = (BTreeSet::new(), Vec::new());
    for mut row in rows {
        let values = row.split_off(row.len() - targets.len());
        let old = record(table, row, false);
        // A row that joins several rows of FROM is changed only once.
        if !seen.insert(key(table, &old)) {
            continue;
        }
        let mut new = old.clone();
        for (&target, value) in targets.iter().zip(values) {
            new[target] = as_stored(stream, target, value)?;
        }
        if (table.version).is_some_and(|at| !new[at].is_null() && new[at] <= old[at]) {
            return Err(version_not_raised(table));
        }
        let moves = key(table, &new) != key(table, &old);
        if moves && table.version.is_some() {
            // The new key may have a greater version, even if it is deleted, and the row would be lost.
            let what = "an UPDATE of the key of a table that has a version column";
            return Err(SqlError::unsupported(what));
        }
        changes.push((moves.then_some(old), new));
    }
    let taken = BTreeSet::from_iter(changes.iter().map(|(_, new)| key(table, new)));
    let (mut batches, count) = (Batches::new(stream.clone()), changes.len());
    // A NULL key is refused too, but as a NULL, when the batch is checked.
    if taken.len() < count && !taken.iter().flatten().any(Value::is_null) {
        return Err(duplicate_key(stream));
    }
    for (old, new) in changes {
        if let Some(mut old) = old.filter(|old| !taken.contains(&key(table, old))) {
            old[table.deleted_column()] = Value::Boolean(true);
            batches.push(old)?;
        }
        batches.push(new)?;
    }
    Ok(Records {
        batches,
        count,
        new_keys: &taken - &seen,
    })
}

/// `value` as the column will hold it, so that keys compare as they will in the table.
fn as_stored(stream: &Stream, column: usize, value: Value) -> Result<Value, SqlError> {
    let value = value.cast(stream.columns[column].ty)?;
    let length = stream.lengths.iter().find(|(at, _)| *at == column);
    if let (Value::Text(text), Some(&(_, length))) = (&value, length)
        && let Some(fitted) = within(text, length as usize)
    {
        return Ok(Value::Text(fitted.into()));
    }
    Ok(value)
}

/// The query for the key of each of a table's rows.
pub(super) fn keys_query(stream: &Stream) -> Result<Box<ast::Query>, SqlError> {
    let table = table_of(stream)?;
    let mut select = syntax::select_from(
        [WITH_ROW_ID, &stream.name]
            .map(syntax::quoted)
            .to_vec()
            .into(),
    )?;
    let column = |&at: &usize| ast::Expr::Identifier(syntax::quoted(&table.columns[at].name));
    select.projection = table
        .key
        .iter()
        .map(column)
        .map(ast::SelectItem::UnnamedExpr)
        .collect();
    Ok(Box::new(syntax::query_of(ast::SetExpr::Select(select))))
}

pub(super) fn duplicate_key(stream: &Stream) -> SqlError {
    let name = &stream.name;
    let message = format!("duplicate key value violates unique constraint \"{name}_pkey\"");
    SqlError::new("23505", message)
}

/// The deletions of these rows, each with the row's own version, and how many there are.
/// They keep only the values that are needed, or that `is_returned` asks for.
pub(super) fn delete(
    stream: &Arc<Stream>,
    rows: Vec<Row>,
    is_returned: impl Fn(usize) -> bool,
) -> Result<(Batches, usize), SqlError> {
    let table = table_of(stream)?;
    let (mut seen, mut batches) = (BTreeSet::new(), Batches::new(stream.clone()));
    for mut row in rows {
        let unneeded = (0..table.columns.len())
            .filter(|&at| !table.is_needed_to_delete(at) && !is_returned(at));
        unneeded.for_each(|at| row[at] = Value::Null);
        let deletion = record(table, row, true);
        if seen.insert(key(table, &deletion)) {
            batches.push(deletion)?;
        }
    }
    Ok((batches, seen.len()))
}

/// A row of the query as a record, whose hidden key, if any, comes after `_deleted`.
fn record(table: &Table, mut row: Row, is_deletion: bool) -> Row {
    row.insert(table.deleted_column(), Value::Boolean(is_deletion));
    row
}

fn key(table: &Table, record: &[Value]) -> Row {
    let hidden = &record[table.deleted_column() + 1..];
    let declared = table.key.iter().map(|&at| &record[at]);
    declared.chain(hidden).cloned().collect()
}

fn table_of(stream: &Stream) -> Result<&Table, SqlError> {
    stream.table.as_ref().ok_or_else(|| {
        let name = &stream.name;
        let message =
            format!("\"{name}\" is a stream, which is append-only: only a table's rows can change");
        SqlError::new("0A000", message)
    })
}

fn version_not_raised(table: &Table) -> SqlError {
    let name = table.version.map_or("", |at| &table.columns[at].name);
    let message = format!("an UPDATE must raise the version column \"{name}\" of each row");
    SqlError::new("23514", message)
}
