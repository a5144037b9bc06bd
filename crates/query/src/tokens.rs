//! Cuts SQL text into statements, and refuses one whose syntax tree could exhaust the stack.
//!
//! The parser limits its own recursion, but builds `1 + 1 + ...` in a loop, and the tree is then
//! cloned and dropped recursively. So its height is bounded here, before it exists.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

use crate::SqlError;
use crate::dialect::Corrected;

/// The most operators and keywords on the way from a statement to any of its leaves.
const MAX_HEIGHT: usize = 600;

/// What UNION and its like count as: cloning one takes several times the stack of any other node.
const SET_OPERATOR_HEIGHT: usize = 5;

/// One statement.
pub(crate) struct Source<'a> {
    pub text: &'a str,
    tokens: Vec<TokenWithSpan>,
}

impl Source<'_> {
    /// Runs `grammar`, which must consume the whole statement.
    pub fn parse<T>(
        self,
        grammar: impl FnOnce(&mut Parser) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let dialect = Corrected::new(self.tokens.len());
        let mut parser = Parser::new(&dialect).with_tokens_with_locations(self.tokens);
        let parsed = grammar(&mut parser)?;
        match parser.peek_token_ref() {
            next if next.token == Token::EOF => Ok(parsed),
            next => Ok(parser.expected_ref("end of statement", next)?),
        }
    }
}

/// The statements of `sql` that are not empty.
pub(crate) fn split(sql: &str) -> Result<Vec<Source<'_>>, SqlError> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql)
        .tokenize_with_location()
        .map_err(ParserError::from)?;
    let mut tokens = tokens
        .into_iter()
        .filter(|token| !matches!(token.token, Token::Whitespace(_)))
        .peekable();
    let mut cursor = Cursor {
        rest: sql,
        at: Location::new(1, 1),
    };
    let mut statements = Vec::new();
    while tokens.peek().is_some() {
        let tokens: Vec<_> = tokens
            .by_ref()
            .take_while(|token| token.token != Token::SemiColon)
            .collect();
        let (Some(first), Some(last)) = (tokens.first(), tokens.last()) else {
            continue;
        };
        if height(&tokens) > MAX_HEIGHT {
            return Err(SqlError::too_complex());
        }
        cursor.advance(first.span.start);
        let text = cursor.advance(last.span.end);
        statements.push(Source { text, tokens });
    }
    Ok(statements)
}

/// Consumes `word`, which need not be one of the parser's keywords, if it is next.
pub(crate) fn parse_word(parser: &mut Parser, word: &str) -> bool {
    let found = is_word(parser.peek_token_ref(), word);
    if found {
        parser.advance_token();
    }
    found
}

pub(crate) fn is_word(token: &TokenWithSpan, word: &str) -> bool {
    matches!(&token.token, Token::Word(found) if found.quote_style.is_none() && found.value.eq_ignore_ascii_case(word))
}

impl From<ParserError> for SqlError {
    fn from(error: ParserError) -> Self {
        match error {
            ParserError::RecursionLimitExceeded => Self::too_complex(),
            ParserError::TokenizerError(detail) | ParserError::ParserError(detail) => {
                Self::syntax(detail)
            }
        }
    }
}

/// Turns the tokenizer's lines and columns back into text.
struct Cursor<'a> {
    rest: &'a str,
    at: Location,
}

impl<'a> Cursor<'a> {
    /// Moves on to `to`, and returns the text passed over.
    fn advance(&mut self, to: Location) -> &'a str {
        let mut chars = self.rest.chars();
        while self.at < to {
            match chars.next() {
                Some('\n') => self.at = Location::new(self.at.line + 1, 1),
                Some(_) => self.at.column += 1,
                None => break,
            }
        }
        let passed;
        (passed, self.rest) = self.rest.split_at(self.rest.len() - chars.as_str().len());
        passed
    }
}

/// What is known so far of the list inside one pair of brackets.
#[derive(Default)]
struct List {
    /// The height of the tallest item that has ended.
    tallest_item: usize,
    /// Operators and keywords in the current item.
    operators: usize,
    /// The height of the tallest bracket in the current item.
    tallest_child: usize,
}

impl List {
    fn height(&self) -> usize {
        self.tallest_item.max(self.operators + self.tallest_child)
    }
}

/// An upper bound on the height of the statement's tree, to within a small factor.
fn height(tokens: &[TokenWithSpan]) -> usize {
    let (mut list, mut enclosing) = (List::default(), Vec::new());
    // These chain across commas.
    let mut set_operators = 0;
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket | Token::LBrace => {
                list.operators += 1;
                enclosing.push(std::mem::take(&mut list));
            }
            Token::RParen | Token::RBracket | Token::RBrace => {
                if let Some(parent) = enclosing.pop() {
                    let child = std::mem::replace(&mut list, parent);
                    list.tallest_child = list.tallest_child.max(child.height());
                }
            }
            Token::Comma => {
                list = List {
                    tallest_item: list.height(),
                    ..List::default()
                }
            }
            Token::Word(word) => match word.keyword {
                Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT | Keyword::MINUS => {
                    set_operators += SET_OPERATOR_HEIGHT
                }
                Keyword::NoKeyword | Keyword::WHEN | Keyword::THEN => {}
                _ => list.operators += 1,
            },
            Token::Number(..)
            | Token::SingleQuotedString(_)
            | Token::Placeholder(_)
            | Token::Period => {}
            _ => list.operators += 1,
        }
    }
    set_operators + list.height() + enclosing.iter().map(List::height).sum::<usize>()
}
