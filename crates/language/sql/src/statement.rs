//! Splits SQL text into statements and says who should run each.

use std::time::Duration;

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use crate::bind::Binder;
use crate::definition::Definition;
use crate::tokens::Unparsed;
use crate::tokens::{self, Source, is_word, parse_word};
use crate::{SqlError, Value, syntax, unsupported};

/// One statement of a client's text.
#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    /// CREATE, ALTER or DROP of a stream or view: the text for [`Catalog::apply`](crate::Catalog::apply).
    Define(String),
    /// EXPLAIN: see [`Catalog::explained`](crate::Catalog::explained).
    Explain(Explained),
    /// INSERT: see [`Write`](crate::Write).
    Insert(Box<ast::Statement>),
    /// `COPY (SUBSCRIBE query) TO STDOUT`, or a bare `SUBSCRIBE query`, and its pace, which is zero for every version.
    Subscribe(Box<ast::Query>, Duration),
    /// FETCH, with the cursor's name and the most rows to take.
    Fetch(String, usize),
    /// The same for MOVE.
    Move(String, usize),
    /// Anything else, SELECT included.
    Other(Box<ast::Statement>),
}

/// What EXPLAIN was asked about.
#[derive(Clone, Debug, PartialEq)]
pub enum Explained {
    /// `EXPLAIN [MATERIALIZED] [VIEW] name`.
    View(String),
    /// The same after `ANALYZE`.
    Analyzed(String),
    /// A SELECT, or the one in a CREATE MATERIALIZED VIEW.
    Query(Box<ast::Query>),
    /// `EXPLAIN DEFINITIONS`, and the script that may follow. A view of that name needs `EXPLAIN VIEW`.
    Definitions(Option<String>),
}

/// The statements of `sql`.
pub fn parse(sql: &str) -> Result<Vec<Statement>, SqlError> {
    let statement = |source: Source| {
        let text = source.text;
        source.parse(|parser| classify(text, parser))
    };
    tokens::split(sql)?.into_iter().map(statement).collect()
}

fn classify(text: &str, parser: &mut Parser) -> Result<Statement, Unparsed> {
    Ok(if Definition::parse(parser)?.is_some() {
        Statement::Define(text.into())
    } else if parser.parse_keyword(Keyword::EXPLAIN) {
        Statement::Explain(explained(parser)?)
    } else if parser.parse_keyword(Keyword::ABORT) {
        Statement::Other(Box::new(parser.parse_rollback()?))
    } else if parse_word(parser, "SUBSCRIBE") {
        Statement::Subscribe(subscription(parser)?, pace(parser)?)
    } else if is_word(parser.peek_nth_token_ref(2), "SUBSCRIBE")
        && parser.parse_keyword(Keyword::COPY)
    {
        parser.expect_token(&Token::LParen)?;
        parser.advance_token();
        let (query, every) = (subscription(parser)?, pace(parser)?);
        parser.expect_token(&Token::RParen)?;
        parser.expect_keywords(&[Keyword::TO, Keyword::STDOUT])?;
        syntax::refuse([(
            parser.peek_token_ref().token != Token::EOF,
            "an option of COPY (SUBSCRIBE ...)",
        )])?;
        Statement::Subscribe(query, every)
    } else if parser.parse_keyword(Keyword::FETCH) {
        cursor_step(parser).map(|(name, count)| Statement::Fetch(name, count))?
    } else if parse_word(parser, "MOVE") {
        cursor_step(parser).map(|(name, count)| Statement::Move(name, count))?
    } else if parser.parse_keywords(&[Keyword::CREATE, Keyword::INDEX]) {
        Statement::Other(Box::new(parser.parse_create_index(false)?.into()))
    } else if let Some(name) = unsupported::statement(parser) {
        return Err(SqlError::unsupported(name).into());
    } else {
        match parser.parse_statement()? {
            insert @ ast::Statement::Insert(_) => Statement::Insert(Box::new(insert)),
            other => Statement::Other(Box::new(other)),
        }
    })
}

/// What follows FETCH or MOVE. A cursor only moves forward, and a count of 0 would ask for the current row again.
fn cursor_step(parser: &mut Parser) -> Result<(String, usize), Unparsed> {
    // The last word is the cursor's name, even if it could be a direction.
    let has = |parser: &mut Parser, word| {
        parser.peek_nth_token_ref(1).token != Token::EOF && parse_word(parser, word)
    };
    let refusal = || SqlError::unsupported("moving a cursor other than forward");
    let others = ["PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "BACKWARD"];
    if others.into_iter().any(|word| has(parser, word)) {
        return Err(refusal().into());
    }
    let mut count = 1;
    if !has(parser, "NEXT") {
        has(parser, "FORWARD");
        count = match parser.peek_token().token {
            Token::Number(..) => parser.parse_literal_uint()? as usize,
            Token::Minus => 0,
            _ if has(parser, "ALL") => usize::MAX,
            _ => 1,
        };
    }
    if count == 0 {
        return Err(refusal().into());
    }
    let _ = parser.parse_one_of_keywords(&[Keyword::FROM, Keyword::IN]);
    Ok((syntax::name(&parser.parse_identifier()?), count))
}

fn explained(parser: &mut Parser) -> Result<Explained, Unparsed> {
    if !parser.parse_keyword(Keyword::ANALYZE) {
        return subject(parser);
    }
    match subject(parser)? {
        Explained::View(name) => Ok(Explained::Analyzed(name)),
        _ => Err(SqlError::unsupported("EXPLAIN ANALYZE of anything but a view's name").into()),
    }
}

fn subject(parser: &mut Parser) -> Result<Explained, Unparsed> {
    if parse_word(parser, "DEFINITIONS") {
        let has_script = parser.peek_token_ref().token != Token::EOF;
        let script = has_script.then(|| parser.parse_value()).transpose()?;
        let text = |it: ast::ValueWithSpan| {
            it.into_string()
                .ok_or_else(|| SqlError::syntax("expected a text"))
        };
        return Ok(Explained::Definitions(script.map(text).transpose()?));
    }
    match Definition::parse(parser)? {
        Some(Definition::View(view)) => Ok(Explained::Query(view.query)),
        Some(_) => Err(SqlError::unsupported("EXPLAIN of this statement").into()),
        None if starts_query(parser) => Ok(Explained::Query(parser.parse_query()?)),
        None => {
            if !parser.parse_keywords(&[Keyword::MATERIALIZED, Keyword::VIEW]) {
                parse_word(parser, "VIEW");
            }
            Ok(Explained::View(syntax::relation_name(
                &parser.parse_object_name(false)?,
            )?))
        }
    }
}

/// What follows SUBSCRIBE: `[TO] query`, where a view's name stands for all of it.
fn subscription(parser: &mut Parser) -> Result<Box<ast::Query>, Unparsed> {
    parse_word(parser, "TO");
    if parser.consume_token(&Token::LParen) {
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen)?;
        Ok(query)
    } else if starts_query(parser) {
        Ok(parser.parse_query()?)
    } else {
        let everything = syntax::select_from(parser.parse_object_name(false)?)?;
        Ok(Box::new(syntax::query_of(ast::SetExpr::Select(everything))))
    }
}

/// `[WITH (every = interval)]`.
fn pace(parser: &mut Parser) -> Result<Duration, Unparsed> {
    let micros = match &parser.parse_options(Keyword::WITH)?[..] {
        [] => Value::Int(0),
        [ast::SqlOption::KeyValue { key, value }] if syntax::name(key) == "every" => {
            Binder::duration(value, "every")?
        }
        _ => Value::Null,
    };
    match micros {
        Value::Int(micros @ 0..) => Ok(Duration::from_micros(micros.cast_unsigned())),
        _ => Err(SqlError::new(
            "22023",
            "the one option of SUBSCRIBE is a pace, such as every = '1 s'",
        )
        .into()),
    }
}

fn starts_query(parser: &Parser) -> bool {
    parser.peek_keyword(Keyword::SELECT)
        || parser.peek_keyword(Keyword::WITH)
        || parser.peek_token_ref().token == Token::LParen
}
