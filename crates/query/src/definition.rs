//! The grammar of the statements that change the catalog.

use std::fmt;

use sqlparser::ast::{self, ColumnOption};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser};

use crate::bind::Binder;
use crate::tokens::parse_word;
use crate::topic::TopicOptions;
use crate::{Column, SqlError, Value, syntax};

pub(crate) enum Definition {
    Stream {
        name: String,
        if_not_exists: bool,
        columns: Vec<Column>,
        topic: TopicOptions,
        retention_micros: Option<i64>,
    },
    View {
        name: String,
        if_not_exists: bool,
        column_names: Vec<String>,
        query: Box<ast::Query>,
    },
    Drop {
        kind: Kind,
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Stream,
    View,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Stream => "stream",
            Self::View => "materialized view",
        })
    }
}

impl Definition {
    /// Parses a definition if one is next, and otherwise consumes nothing.
    pub fn parse(parser: &mut Parser) -> Result<Option<Self>, SqlError> {
        use Keyword::{CREATE, DROP, MATERIALIZED, OR, REPLACE, STREAM, TABLE, VIEW};
        let definition = if parser.parse_keywords(&[CREATE, STREAM]) {
            stream(parser)
        } else if parser.parse_keywords(&[CREATE, MATERIALIZED, VIEW]) {
            view(parser)
        } else if parser.parse_keywords(&[DROP, STREAM]) {
            drop(parser, Kind::Stream)
        } else if parser.parse_keywords(&[DROP, MATERIALIZED, VIEW])
            || parser.parse_keywords(&[DROP, VIEW])
        {
            drop(parser, Kind::View)
        } else if parser.parse_keywords(&[CREATE, OR, REPLACE]) {
            Err(SqlError::unsupported("CREATE OR REPLACE"))
        } else if parser.parse_keywords(&[CREATE, TABLE]) {
            Err(SqlError::new(
                "0A000",
                "CREATE TABLE is not supported: use CREATE STREAM",
            ))
        } else if parser.parse_keywords(&[CREATE, VIEW]) {
            Err(SqlError::new(
                "0A000",
                "CREATE VIEW is not supported: use CREATE MATERIALIZED VIEW",
            ))
        } else {
            return Ok(None);
        };
        definition.map(Some)
    }
}

fn stream(parser: &mut Parser) -> Result<Definition, SqlError> {
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
    let (columns, constraints) = parser.parse_columns()?;
    if let Some(constraint) = constraints.first() {
        return Err(SqlError::unsupported(constraint));
    }
    syntax::refuse([(columns.is_empty(), "a stream without columns")])?;
    let mut options = parser.parse_options(Keyword::WITH)?;
    let topic = TopicOptions::take(&mut options)?;
    Ok(Definition::Stream {
        name,
        topic,
        if_not_exists,
        columns: columns.iter().map(column).collect::<Result<_, _>>()?,
        retention_micros: retention(&options)?,
    })
}

/// Reads `retention = '2 hours'`, which must be the only option left.
fn retention(options: &[ast::SqlOption]) -> Result<Option<i64>, SqlError> {
    match options {
        [] => Ok(None),
        [ast::SqlOption::KeyValue { key, value }] if syntax::name(key) == "retention" => {
            match Binder::duration(value, "retention")? {
                Value::Int(micros @ 1..) => Ok(Some(micros)),
                _ => Err(SqlError::new("22023", "retention must be longer than zero")),
            }
        }
        [.., other] => Err(SqlError::unsupported(other)),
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
    Ok(Column {
        name: syntax::name(&written.name),
        ty: syntax::data_type(&written.data_type)?,
        nullable,
    })
}

fn view(parser: &mut Parser) -> Result<Definition, SqlError> {
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let name = syntax::relation_name(&parser.parse_object_name(false)?)?;
    let column_names = parser
        .parse_parenthesized_column_list(IsOptional::Optional, false)?
        .iter()
        .map(syntax::name)
        .collect();
    parser.expect_keyword_is(Keyword::AS)?;
    Ok(Definition::View {
        name,
        if_not_exists,
        column_names,
        query: parser.parse_query()?,
    })
}

fn drop(parser: &mut Parser, kind: Kind) -> Result<Definition, SqlError> {
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let names = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
    let names = names
        .iter()
        .map(syntax::relation_name)
        .collect::<Result<_, _>>()?;
    let cascade = !parse_word(parser, "RESTRICT") && parse_word(parser, "CASCADE");
    Ok(Definition::Drop {
        kind,
        names,
        if_exists,
        cascade,
    })
}
