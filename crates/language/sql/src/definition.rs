//! The grammar of the statements that change the catalog.

mod alter;
pub(crate) mod table;

use std::fmt;

use sqlparser::ast::{self, ColumnOption};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser};

pub(crate) use self::alter::ColumnChange;
use self::alter::alter;
use crate::bind::Binder;
use crate::catalog::SinkStatement;
use crate::tokens::{Unparsed, is_word, parse_word};
use crate::topic::TopicOptions;
use crate::{Column, SqlError, Table, Type, Value, syntax};

#[derive(Clone)]
pub(crate) struct ViewDefinition {
    pub name: String,
    pub if_not_exists: bool,
    pub or_replace: bool,
    pub column_names: Vec<String>,
    pub options: Vec<ast::SqlOption>,
    pub query: Box<ast::Query>,
}

/// `SET` or `RESET`, for a table or a stream.
pub(crate) struct TableSettings {
    pub kind: Kind,
    pub name: String,
    pub if_exists: bool,
    pub set: Vec<ast::SqlOption>,
    pub reset: Vec<String>,
}

pub(crate) enum Definition {
    /// CREATE STREAM, or the stream behind a CREATE TABLE.
    Stream {
        name: String,
        if_not_exists: bool,
        columns: Vec<Column>,
        lengths: Vec<(usize, u32)>,
        topic: Box<TopicOptions>,
        retention_micros: Option<i64>,
        table: Option<Table>,
    },
    /// CREATE STREAM with the option `metrics`, which gives the window.
    Metrics {
        name: String,
        if_not_exists: bool,
        micros: i64,
    },
    View(ViewDefinition),
    PlainView(ViewDefinition),
    Sink(SinkStatement),
    AlterView {
        name: String,
        if_exists: bool,
        /// The options to set, or `None` for RESUME.
        options: Option<Vec<ast::SqlOption>>,
    },
    AlterTable(TableSettings),
    AlterColumns {
        kind: Kind,
        name: String,
        if_exists: bool,
        changes: Vec<ColumnChange>,
    },
    AlterOwner {
        kind: Kind,
        name: String,
        if_exists: bool,
        owner: String,
    },
    Rename {
        /// As the statement says. `ALTER TABLE` takes any kind.
        kind: Kind,
        name: String,
        new_name: String,
        if_exists: bool,
    },
    /// REFRESH MATERIALIZED VIEW, which has nothing to do.
    Refresh(String),
    Drop {
        kind: Kind,
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
        force: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Stream,
    Table,
    View,
    PlainView,
}

impl Kind {
    /// `DROP VIEW` takes either kind.
    pub fn is_view(self) -> bool {
        matches!(self, Self::View | Self::PlainView)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Stream => "stream",
            Self::Table => "table",
            Self::View => "materialized view",
            Self::PlainView => "view",
        })
    }
}

impl Definition {
    /// Parses a definition if one is next, and otherwise consumes nothing.
    pub fn parse(parser: &mut Parser) -> Result<Option<Self>, Unparsed> {
        use Keyword::{ALTER, CREATE, DROP, MATERIALIZED, OR, REPLACE, STREAM, TABLE, VIEW};
        let definition = if parser.parse_keywords(&[CREATE, STREAM]) {
            stream(parser)
        } else if SinkStatement::is_next(parser) {
            SinkStatement::parse(parser).map(Self::Sink)
        } else if parser.parse_keywords(&[CREATE, MATERIALIZED, VIEW]) {
            view(parser, false).map(Self::View)
        } else if parser.parse_keywords(&[CREATE, OR, REPLACE, MATERIALIZED, VIEW]) {
            view(parser, true).map(Self::View)
        } else if parser.parse_keywords(&[CREATE, VIEW]) {
            view(parser, false).map(Self::PlainView)
        } else if parser.parse_keywords(&[CREATE, OR, REPLACE, VIEW]) {
            view(parser, true).map(Self::PlainView)
        } else if parser.parse_keywords(&[ALTER, MATERIALIZED, VIEW]) {
            alter(parser, Kind::View)
        } else if parser.parse_keywords(&[ALTER, VIEW]) {
            alter(parser, Kind::PlainView)
        } else if parser.parse_keywords(&[ALTER, STREAM]) {
            alter(parser, Kind::Stream)
        } else if parser.parse_keywords(&[ALTER, TABLE]) {
            alter(parser, Kind::Table)
        } else if parser.parse_keywords(&[Keyword::REFRESH, MATERIALIZED, VIEW]) {
            parse_word(parser, "CONCURRENTLY");
            Ok(Self::Refresh(syntax::relation_name(
                &parser.parse_object_name(false)?,
            )?))
        } else if parser.parse_keywords(&[DROP, STREAM]) {
            drop(parser, Kind::Stream)
        } else if parser.parse_keywords(&[DROP, MATERIALIZED, VIEW]) {
            drop(parser, Kind::View)
        } else if parser.parse_keywords(&[DROP, VIEW]) {
            drop(parser, Kind::PlainView)
        } else if parser.parse_keywords(&[CREATE, OR, REPLACE]) {
            Err(SqlError::unsupported("CREATE OR REPLACE of anything but a view").into())
        } else if parser.parse_keywords(&[CREATE, TABLE]) {
            table::parse(parser)
        } else if parser.parse_keywords(&[DROP, TABLE]) {
            drop(parser, Kind::Table)
        } else {
            return Ok(None);
        };
        definition.map(Some)
    }
}

fn stream(parser: &mut Parser) -> Result<Definition, Unparsed> {
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
    let (columns, constraints) = parser.parse_columns()?;
    if let Some(constraint) = constraints.first() {
        return Err(SqlError::unsupported(constraint).into());
    }
    let options = source_options(parser)?;
    if let Some(micros) = crate::metrics::window(&options, !columns.is_empty())? {
        return Ok(Definition::Metrics {
            name,
            if_not_exists,
            micros,
        });
    }
    Ok(stream_of((name, if_not_exists), &columns, options)?)
}

/// The options of a stream or a table, but for the one that the catalog reads from its text.
fn source_options(parser: &mut Parser) -> Result<Vec<ast::SqlOption>, Unparsed> {
    let mut options = parser.parse_options(Keyword::WITH)?;
    crate::topic::take_string(&mut options, crate::catalog::FORMER_NAMES)?;
    Ok(options)
}

/// The definition of a stream with these parts.
pub(crate) fn stream_of(
    (name, if_not_exists): (String, bool),
    columns: &[ast::ColumnDef],
    mut options: Vec<ast::SqlOption>,
) -> Result<Definition, SqlError> {
    syntax::refuse([(columns.is_empty(), "a stream without columns")])?;
    let declared = Result::<Vec<_>, _>::from_iter(columns.iter().map(column))?;
    let topic = Box::new(TopicOptions::take_for_stream(&mut options, &declared)?);
    Ok(Definition::Stream {
        name,
        topic,
        if_not_exists,
        columns: declared,
        lengths: lengths(columns),
        retention_micros: retention(&options)?,
        table: None,
    })
}

/// Reads `retention = '2 hours'`, which must be the only option left.
pub(crate) fn retention(options: &[ast::SqlOption]) -> Result<Option<i64>, SqlError> {
    match options {
        // Retention gains a log that stops growing; the space saved depends on the stream, and has
        // no figure of its own. Off because a new view cannot be built from records that are gone.
        // Turn it on for a busy stream whose views are all defined, or keep only a recent range.
        // See journal/retention-by-archive.md.
        [] => Ok(None),
        [ast::SqlOption::KeyValue { key, value }] if syntax::name(key) == "retention" => {
            match Binder::duration(value, "retention")? {
                Value::Int(micros @ 1..) => Ok(Some(micros)),
                _ => Err(SqlError::new("22023", "retention must be longer than zero")),
            }
        }
        _ => refuse_options(options).map(|()| None),
    }
}

/// Refuses the options that are left over, if there are any.
fn refuse_options(options: &[ast::SqlOption]) -> Result<(), SqlError> {
    // Only a name is quoted, since a value may be a password.
    let names = options.iter().filter_map(|option| match option {
        ast::SqlOption::KeyValue { key, .. } => Some(syntax::name(key)),
        _ => None,
    });
    match names.min_by_key(|name| name == "retention") {
        Some(name) => Err(SqlError::unsupported(format_args!("the option {name}"))),
        None => syntax::refuse([(!options.is_empty(), "this list of options")]),
    }
}

fn column(written: &ast::ColumnDef) -> Result<Column, SqlError> {
    let mut nullable = true;
    for option in &written.options {
        match &option.option {
            ColumnOption::Null => {}
            ColumnOption::NotNull => nullable = false,
            other => return Err(SqlError::unsupported(other)),
        }
    }
    let ty = match syntax::varchar_length(&written.data_type) {
        Some(_) => Type::Text,
        None => syntax::data_type(&written.data_type)?,
    };
    if !ty.is_stored() && ty != Type::Numeric {
        return Err(SqlError::unsupported(format_args!("a column of type {ty}")));
    }
    Ok(Column {
        name: syntax::name(&written.name),
        ty,
        nullable,
        declared: syntax::declared(&written.data_type),
    })
}

/// The index and the length of each VARCHAR(n) column.
fn lengths(columns: &[ast::ColumnDef]) -> Vec<(usize, u32)> {
    let lengths = (columns.iter()).map(|column| syntax::varchar_length(&column.data_type));
    Vec::from_iter(
        lengths
            .enumerate()
            .filter_map(|(at, length)| Some((at, length?))),
    )
}

fn view(parser: &mut Parser, or_replace: bool) -> Result<ViewDefinition, Unparsed> {
    let if_not_exists =
        !or_replace && parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
    let column_names = parser
        .parse_parenthesized_column_list(IsOptional::Optional, false)?
        .iter()
        .map(syntax::name)
        .collect();
    let options = parser.parse_options(Keyword::WITH)?;
    parser.expect_keyword_is(Keyword::AS)?;
    let query = parser.parse_query()?;
    if parser.peek_keyword(Keyword::WITH) {
        let is_next = |word| is_word(parser.peek_nth_token_ref(1), word);
        syntax::refuse([
            (
                is_next("DATA") || is_next("NO"),
                "WITH [NO] DATA after a view's query",
            ),
            (
                ["CHECK", "LOCAL", "CASCADED"].into_iter().any(is_next),
                "WITH CHECK OPTION",
            ),
        ])?;
    }
    Ok(ViewDefinition {
        name,
        if_not_exists,
        or_replace,
        column_names,
        options,
        query,
    })
}

fn drop(parser: &mut Parser, kind: Kind) -> Result<Definition, Unparsed> {
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let names = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
    let names = names
        .iter()
        .map(syntax::relation_name)
        .collect::<Result<_, _>>()?;
    let cascade = !parse_word(parser, "RESTRICT") && parse_word(parser, "CASCADE");
    let force = parse_word(parser, "FORCE");
    Ok(Definition::Drop {
        kind,
        names,
        if_exists,
        cascade,
        force,
    })
}
