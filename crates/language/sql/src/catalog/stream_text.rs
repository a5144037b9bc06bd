//! The statement that would create a stream or a table as it is now. Each `ALTER` edits it.

use std::fmt;

use sqlparser::ast::{self, SqlOption, TableConstraint};
use sqlparser::keywords::Keyword;

use super::{Catalog, FORMER_NAMES, Steps};
use crate::definition::{stream_of, table};
use crate::syntax::quoted;
use crate::topic::take_string;
use crate::{SqlError, Stream, quote_identifier, syntax, tokens};

pub(super) struct StreamText {
    /// The words before the name.
    start: String,
    is_table: bool,
    pub name: String,
    pub columns: Vec<ast::ColumnDef>,
    constraints: Vec<TableConstraint>,
    pub options: Vec<SqlOption>,
    /// What it was created with, if it has not been altered since. It is not printed.
    pub former_names: Option<String>,
}

impl StreamText {
    pub fn of(stream: &Stream) -> Result<Self, SqlError> {
        let source = tokens::split(&stream.sql)?.pop();
        let source = source.ok_or_else(|| SqlError::internal("a stream has no text"))?;
        source.parse(|parser| {
            parser.expect_keyword_is(Keyword::CREATE)?;
            parser.expect_one_of_keywords(&[Keyword::STREAM, Keyword::TABLE])?;
            let if_not_exists =
                parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
            let condition = if if_not_exists { " IF NOT EXISTS" } else { "" };
            parser.parse_object_name(false)?;
            let (columns, constraints) = parser.parse_columns()?;
            let mut options = parser.parse_options(Keyword::WITH)?;
            Ok(Self {
                start: format!("CREATE {}{condition}", stream.noun().to_uppercase()),
                is_table: stream.table.is_some(),
                name: stream.name.clone(),
                columns,
                constraints,
                former_names: take_string(&mut options, FORMER_NAMES)?,
                options,
            })
        })
    }

    /// Whether both would create the same, however they are spelled.
    pub fn is_like(&self, other: &Self) -> Result<bool, SqlError> {
        let plain = |text: &Self| {
            Ok::<_, SqlError>(Stream {
                sql: String::new(),
                ..text.compile()?
            })
        };
        Ok(plain(self)? == plain(other)?)
    }

    /// The index of the column with this name.
    pub fn position(&self, name: &str) -> Option<usize> {
        self.columns
            .iter()
            .position(|it| syntax::name(&it.name) == name)
    }

    /// Renames a column, in the primary key too.
    pub fn rename_column(&mut self, at: usize, new: &str) {
        let old = Some(syntax::name(&std::mem::replace(
            &mut self.columns[at].name,
            quoted(new),
        )));
        for constraint in &mut self.constraints {
            let TableConstraint::PrimaryKey(key) = constraint else {
                continue;
            };
            let parts = key.columns.iter_mut().map(|it| &mut it.column.expr);
            for part in parts.filter(|it| syntax::bare_name(it) == old) {
                *part = ast::Expr::Identifier(quoted(new));
            }
        }
    }

    /// Has `epoch` and `fields` follow a column of `stream` that gets a `new` name, or is dropped.
    pub fn follow(&mut self, stream: &Stream, old: &str, new: Option<&str>) {
        for (option, text) in crate::spelling::renamed(&stream.mapping, old, new) {
            self.set(option, text);
        }
    }

    /// Sets an option, or with `None` removes it.
    pub fn set(&mut self, name: &str, value: Option<String>) {
        self.options.retain(|it| name_of(it) != name);
        self.options.extend(value.map(|value| SqlOption::KeyValue {
            key: name.into(),
            value: ast::Expr::value(ast::Value::SingleQuotedString(value)),
        }));
    }

    /// The stream that it would create, if that had no past.
    pub fn compile(&self) -> Result<Stream, SqlError> {
        let (name, options) = ((self.name.clone(), false), self.options.clone());
        let definition = match self.is_table {
            true => table::of(name, self.columns.clone(), &self.constraints, options)?,
            false => stream_of(name, &self.columns, options)?,
        };
        let stream = Catalog::default()
            .carry_out(definition, self.to_string())?
            .stream;
        let stream = stream.ok_or_else(|| SqlError::internal("no stream was defined"))?;
        Ok(Stream::clone(&stream))
    }
}

impl fmt::Display for StreamText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = (self.columns.iter().map(ToString::to_string))
            .chain(self.constraints.iter().map(ToString::to_string));
        let (name, parts) = (
            quote_identifier(&self.name),
            Vec::from_iter(parts).join(", "),
        );
        write!(f, "{} {name} ({parts})", self.start)?;
        match Vec::from_iter(self.options.iter().map(ToString::to_string)) {
            options if options.is_empty() => Ok(()),
            options => write!(f, " WITH ({})", options.join(", ")),
        }
    }
}

pub(super) fn name_of(option: &SqlOption) -> String {
    match option {
        SqlOption::KeyValue { key, .. } => syntax::name(key),
        other => other.to_string(),
    }
}
