//! `RETURNING`: columns of the records that a statement writes.

use arrow::array::{AsArray, RecordBatch};
use sqlparser::ast::{self, SelectItem, Statement};

use super::{Action, Write, change};
use crate::{Column, Row, SqlError, Stream, Value, syntax};

/// The most memory that the returned rows may take.
const MAX_RETURNED_BYTES: usize = 16 << 20;
/// As in PostgreSQL.
const MAX_COLUMNS: usize = 1664;

pub(super) fn items(statement: &Statement) -> &[SelectItem] {
    let items = match statement {
        Statement::Insert(insert) => &insert.returning,
        Statement::Update(update) => &update.returning,
        Statement::Delete(delete) => &delete.returning,
        _ => &None,
    };
    items.as_deref().unwrap_or_default()
}

/// The index in the stream of each column that is returned, and its description in the result.
pub(super) fn columns(
    stream: &Stream,
    statement: &Statement,
) -> Result<Vec<(usize, Column)>, SqlError> {
    let all = || stream.declared_columns().iter().cloned().enumerate();
    let refusal = || SqlError::unsupported("RETURNING anything but the written relation's columns");
    let is_own = |qualifier: &ast::Ident| {
        let alias = change::target(statement).ok().and_then(|(_, alias)| alias);
        syntax::name(qualifier) == alias.map_or(stream.name.clone(), |it| syntax::name(&it))
    };
    let find = |expr: &ast::Expr| {
        let name = match expr {
            ast::Expr::Identifier(name) => syntax::name(name),
            ast::Expr::CompoundIdentifier(parts) if parts.len() == 2 && is_own(&parts[0]) => {
                syntax::name(&parts[1])
            }
            _ => return Err(refusal()),
        };
        let missing = || SqlError::new("42703", format!("column \"{name}\" does not exist"));
        all().find(|(_, it)| it.name == name).ok_or_else(missing)
    };
    // `*` would stand for their columns too.
    let has_other_relations = match statement {
        Statement::Update(update) => update.from.is_some(),
        Statement::Delete(delete) => delete.using.is_some(),
        _ => false,
    };
    let mut columns = Vec::new();
    for item in items(statement) {
        match item {
            SelectItem::Wildcard(_) if !has_other_relations => columns.extend(all()),
            SelectItem::UnnamedExpr(expr) => columns.push(find(expr)?),
            SelectItem::ExprWithAlias { expr, alias } => {
                let ((index, column), name) = (find(expr)?, syntax::name(alias));
                columns.push((index, Column { name, ..column }));
            }
            _ => return Err(refusal()),
        }
        if columns.len() > MAX_COLUMNS {
            let message = format!("RETURNING can have at most {MAX_COLUMNS} columns");
            return Err(SqlError::new("54011", message));
        }
    }
    Ok(columns)
}

impl Write {
    /// Whether a statement has RETURNING.
    pub fn returns_rows(statement: &Statement) -> bool {
        !items(statement).is_empty()
    }

    /// The columns of its RETURNING.
    pub fn returned_columns(&self) -> Vec<Column> {
        Vec::from_iter(self.returning.iter().map(|(_, column)| column.clone()))
    }

    /// The rows of its RETURNING, given all its records.
    pub fn returned_rows(&self, batches: &[RecordBatch]) -> Result<Vec<Row>, SqlError> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        // An UPDATE of a key also deletes the old one.
        let updated =
            (self.stream.table.as_ref()).filter(|_| matches!(self.action, Action::Update(_)));
        for batch in batches {
            let flags = updated.map(|table| batch.column(table.deleted_column()).as_boolean());
            for at in (0..batch.num_rows()).filter(|at| !flags.is_some_and(|it| it.value(*at))) {
                let value = |(index, _): &(usize, _)| Value::from_array(batch.column(*index), at);
                let row = Row::from_iter(self.returning.iter().map(value));
                let texts = row.iter().map(|value| match value {
                    Value::Text(text) => text.len(),
                    _ => 0,
                });
                bytes += size_of::<Row>() + size_of_val(&row[..]) + texts.sum::<usize>();
                if bytes > MAX_RETURNED_BYTES {
                    let mib = MAX_RETURNED_BYTES >> 20;
                    let message =
                        format!("nothing was saved: RETURNING may give at most {mib} MiB");
                    return Err(SqlError::new("54000", message));
                }
                rows.push(row);
            }
        }
        Ok(rows)
    }
}
