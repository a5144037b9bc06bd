//! Turns `INSERT`, `UPDATE`, `DELETE`, `TRUNCATE` and `COPY ... FROM` into records.
//!
//! A statement that depends on stored rows becomes a query, whose rows become puts and deletions.
//! The caller runs the query at one version, and saves the records. It must also see to it
//! that the rows have not changed in between.

mod batches;
mod change;
mod insert;
mod returning;

use std::collections::BTreeSet;
use std::sync::Arc;

use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

pub use self::batches::{Batches, MAX_WRITTEN_BYTES, too_much_written};
pub use self::insert::insert_rows;
use crate::catalog::Steps;
use crate::tokens::parser_error;
use crate::{Catalog, Column, Row, SqlError, Stream, Type, contain, syntax, within_effort};

/// A statement that writes to one stream or table.
pub struct Write {
    /// What it writes to.
    pub stream: Arc<Stream>,
    /// The rows to give [`Write::records`]. There is none for a plain `INSERT ... VALUES`, which
    /// [`insert_rows`] turns into records.
    pub query: Option<Box<ast::Query>>,
    action: Action,
    returning: Vec<(usize, Column)>,
}

/// What a statement is to save.
pub struct Records {
    /// The records.
    pub batches: Batches,
    /// How many rows they add, change or delete.
    pub count: usize,
    /// The keys that an UPDATE moves rows to, other than those of the rows that it changes. If there
    /// are any, nothing may be saved before [`Write::check_keys`].
    pub new_keys: BTreeSet<Row>,
}

enum Action {
    /// The columns named. Without any, the query's columns fill the first ones.
    Insert(Vec<ast::ObjectName>),
    /// The query gives each old row, and then a value for each of these columns.
    Update(Vec<usize>),
    Delete,
    Truncate,
}

impl Write {
    /// Checks a statement against the catalog.
    pub fn new(catalog: &Catalog, statement: &ast::Statement) -> Result<Self, SqlError> {
        within_effort(|| {
            let stream = catalog.require_stream(&Self::target(statement)?)?.clone();
            let (query, action) = match statement {
                ast::Statement::Insert(insert) => (
                    insert::query(catalog, &stream, insert)?,
                    Action::Insert(insert.columns.clone()),
                ),
                _ => change::query(&stream, statement).map(|(query, it)| (Some(query), it))?,
            };
            Ok(Self {
                returning: returning::columns(&stream, statement)?,
                stream,
                query,
                action,
            })
        })
    }

    /// The name that a statement writes to, whether or not it exists.
    pub fn target(statement: &ast::Statement) -> Result<String, SqlError> {
        match statement {
            ast::Statement::Insert(ast::Insert {
                table: ast::TableObject::TableName(name),
                ..
            }) => syntax::relation_name(name),
            _ => change::target(statement).map(|(name, _)| name),
        }
    }

    /// Whether a statement runs a query, and so needs the right to read.
    pub fn reads(statement: &ast::Statement) -> bool {
        !matches!(statement, ast::Statement::Insert(insert) if insert::is_plain(insert))
    }

    /// The records that follow from the result of [`Write::query`].
    pub fn records(&self, columns: &[Column], mut rows: Vec<Row>) -> Result<Records, SqlError> {
        let records = |batches, count| Records {
            batches,
            count,
            new_keys: BTreeSet::new(),
        };
        contain(|| match &self.action {
            Action::Insert(names) => {
                let (count, targets) = (
                    rows.len(),
                    insert::targets(&self.stream, names, columns.len())?,
                );
                assign(&self.stream, &targets, columns, &mut rows)?;
                batches::check_count(&self.stream, count)?;
                let mut batches = Batches::new(self.stream.clone());
                for row in rows {
                    batches.put(&targets, row)?;
                }
                Ok(records(batches, count))
            }
            Action::Update(targets) => {
                let assigned = &columns[columns.len() - targets.len()..];
                assign(&self.stream, targets, assigned, &mut rows)?;
                change::update(&self.stream, targets, rows)
            }
            Action::Delete | Action::Truncate => {
                let is_returned = |column| self.returning.iter().any(|(at, _)| *at == column);
                let (batches, count) = change::delete(&self.stream, rows, is_returned)?;
                Ok(records(batches, count))
            }
        })
    }

    /// Whether [`Write::records`] may be given the rows a part at a time, provided that they come
    /// straight from one view. An UPDATE of a key must see all its rows at once, since they may swap keys.
    pub fn takes_parts(&self) -> bool {
        match (&self.action, &self.stream.table) {
            (Action::Update(targets), Some(table)) => {
                !targets.iter().any(|it| table.key.contains(it))
            }
            _ => true,
        }
    }

    /// Whether its records are right only while the rows that its query found are unchanged. A statement
    /// that empties a table would delete them whatever they had become, unless their old values `may_be_used`.
    pub fn depends_on_rows(&self, may_be_used: bool) -> bool {
        let has_versions = !self.stream.table.as_ref().is_some_and(|it| it.is_ordered());
        match self.action {
            Action::Insert(_) | Action::Truncate => false,
            Action::Update(_) => true,
            Action::Delete => {
                !self.empties() || !self.returning.is_empty() || has_versions || may_be_used
            }
        }
    }

    /// Whether it deletes every row of its table.
    pub fn empties(&self) -> bool {
        let select = self.query.as_ref().and_then(|it| it.body.as_select());
        matches!(self.action, Action::Delete | Action::Truncate)
            && select.is_some_and(|it| it.selection.is_none() && it.from.len() == 1)
    }

    /// The statement's tag, if it has affected `count` rows.
    pub fn tag(&self, count: usize) -> String {
        match self.action {
            Action::Truncate => self.verb().to_owned(),
            _ => format!("{} {count}", self.verb()),
        }
    }

    /// Its tag without the count.
    pub fn verb(&self) -> &'static str {
        match self.action {
            Action::Insert(_) => "INSERT 0",
            Action::Update(_) => "UPDATE",
            Action::Delete => "DELETE",
            Action::Truncate => "TRUNCATE TABLE",
        }
    }

    /// The query whose rows to give [`Write::check_keys`].
    pub fn keys_query(&self) -> Result<Box<ast::Query>, SqlError> {
        change::keys_query(&self.stream)
    }

    /// Fails if one of the table's `keys` is among `new_keys`, since its row would be overwritten.
    pub fn check_keys(&self, new_keys: &BTreeSet<Row>, keys: &[Row]) -> Result<(), SqlError> {
        match keys.iter().any(|key| new_keys.contains(key)) {
            true => Err(change::duplicate_key(&self.stream)),
            false => Ok(()),
        }
    }
}

/// The stream that `COPY name (columns) FROM` fills, and the index of each column of its input.
pub fn copy_target(
    catalog: &Catalog,
    name: &str,
    columns: &[ast::Ident],
) -> Result<(Arc<Stream>, Vec<usize>), SqlError> {
    let stream = catalog.require_stream(name)?;
    let names = Vec::from_iter(columns.iter().map(|it| ast::ObjectName::from(it.clone())));
    let width = match names.len() {
        0 => stream.declared_columns().len(),
        named => named,
    };
    Ok((stream.clone(), insert::targets(stream, &names, width)?))
}

/// Checks that the `given` columns, which end each row, can be stored in `targets`, and readies their
/// values to be cast.
fn assign(
    stream: &Stream,
    targets: &[usize],
    given: &[Column],
    rows: &mut [Row],
) -> Result<(), SqlError> {
    let zone = crate::SessionZone::of_binding();
    let columns = targets.iter().map(|&target| &stream.columns[target]);
    (columns.zip(given).enumerate()).try_for_each(|(position, (column, own))| {
        let (name, ty, from) = (&column.name, column.ty, own.ty);
        if ty.is_string() || from.common(ty).is_some() {
            for value in rows
                .iter_mut()
                .filter_map(|row| row.iter_mut().nth_back(given.len() - 1 - position))
            {
                *value = std::mem::take(value).before_cast(from, ty);
                if zone.affects(from) || zone.affects(ty) {
                    *value = zone.cast(value, ty)?;
                }
            }
            return Ok(());
        }
        let message = format!("column \"{name}\" is of type {ty} but expression is of type {from}");
        Err(SqlError::new("42804", message))
    })
}

/// Gives the column's type to a value that has none of its own: a quoted constant, a NULL, a
/// parameter or `DEFAULT`. A query would otherwise make it a text. Says whether it was such a value.
fn type_for(column: &Column, value: &mut ast::Expr) -> Result<bool, SqlError> {
    if insert::is_default(value) {
        *value = ast::Expr::value(ast::Value::Null);
    }
    if let ast::Expr::Value(constant) = syntax::unnested(value)
        && !matches!(
            constant.value,
            ast::Value::Number(..) | ast::Value::Boolean(_)
        )
    {
        // A cast to CHAR would cut a text that is too long, instead of refusing it.
        let ty = if column.ty.is_string() {
            Type::Text
        } else {
            column.ty
        };
        *value = syntax::cast(value.clone(), ty);
        return Ok(true);
    }
    Ok(false)
}

fn parser(sql: &'static str) -> Result<Parser<'static>, SqlError> {
    Parser::new(&PostgreSqlDialect {})
        .try_with_sql(sql)
        .map_err(parser_error)
}
