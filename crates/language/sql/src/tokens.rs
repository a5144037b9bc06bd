//! Cuts SQL text into statements. [`Source::parse`] is the one place where a user's text becomes a
//! syntax tree, so it is where the [`limits`] on depth and time are enforced.

use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, TokenizerError};

use crate::dialect::Corrected;
use crate::{SqlError, contain, limits};

/// One statement.
pub(crate) struct Source<'a> {
    pub text: &'a str,
    tokens: Vec<TokenWithSpan>,
}

impl Source<'_> {
    /// Runs `grammar`, which must consume the whole statement.
    pub fn parse<T>(
        self,
        grammar: impl FnOnce(&mut Parser) -> Result<T, Unparsed>,
    ) -> Result<T, SqlError> {
        let may_hold_secrets = self.is_about_a_sink();
        self.run(grammar).map_err(|mut error| {
            if may_hold_secrets
                && let Some((expected, found)) = error.message.split_once(", found: ")
                && let Some((_, place)) = found.rsplit_once(" at Line: ")
            {
                error.message = format!("{expected} at Line: {place}");
            }
            error
        })
    }

    fn is_about_a_sink(&self) -> bool {
        matches!(&self.tokens[..], [verb, noun, ..]
            if (is_word(verb, "CREATE") || is_word(verb, "ALTER")) && is_word(noun, "SINK"))
    }

    fn run<T>(
        mut self,
        grammar: impl FnOnce(&mut Parser) -> Result<T, Unparsed>,
    ) -> Result<T, SqlError> {
        limits::check_tokens(&self.tokens)?;
        check_spellings(&self.tokens)?;
        respell_copy_header(&mut self.tokens)?;
        self.tokens = crate::respell::respelled(self.tokens)?;
        contain(|| {
            let dialect = Corrected::new(self.tokens.len());
            let mut parser = Parser::new(&dialect)
                .with_recursion_limit(limits::PARSER_DEPTH)
                .with_tokens_with_locations(self.tokens);
            let parsed = grammar(&mut parser).map_err(|error| error.0)?;
            match parser.peek_token_ref() {
                next if next.token == Token::EOF => Ok(parsed),
                next => (parser.expected_ref("end of statement", next)).map_err(parser_error),
            }
        })
    }
}

/// One statement, as a shared log may show it: a sink's ends before its options, which may hold secrets.
pub fn without_secrets(statement: &str) -> Result<&str, SqlError> {
    let sink = split(statement)?.pop().filter(Source::is_about_a_sink);
    let mut tokens = sink.iter().flat_map(|it| &it.tokens);
    Ok(match tokens.find(|it| it.token == Token::LParen) {
        Some(options) => Cursor::new(statement).advance(options.span.start),
        None => statement,
    })
}

/// Parses one query.
pub(crate) fn query(sql: &str) -> Result<ast::Query, SqlError> {
    let source = split(sql)?
        .pop()
        .ok_or_else(|| SqlError::internal("a query is empty"))?;
    source.parse(|parser| Ok(*parser.parse_query()?))
}

/// The text of a `CREATE ... VIEW` from the view's name on.
pub(crate) fn from_name_of_view(sql: &str) -> Result<&str, SqlError> {
    let tokens = split(sql)?.pop().map(|it| it.tokens).unwrap_or_default();
    let mut rest = tokens.iter().skip_while(|it| !is_word(it, "VIEW")).skip(1);
    let is_conditional = rest
        .clone()
        .zip(["IF", "NOT", "EXISTS"])
        .all(|(it, word)| is_word(it, word));
    let name = rest.nth(if is_conditional { 3 } else { 0 });
    let mut cursor = Cursor::new(sql);
    cursor.advance(
        name.ok_or_else(|| SqlError::internal("a view has no name"))?
            .span
            .start,
    );
    Ok(cursor.rest)
}

/// Refuses what the parser would accept although PostgreSQL 15 does not, or would not name.
fn check_spellings(tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    for (at, token) in tokens.iter().enumerate() {
        let next = tokens.get(at + 1);
        let is_joined_to_word = |next: &TokenWithSpan| {
            next.span.start == token.span.end
                && matches!(&next.token, Token::Word(word) if word.quote_style.is_none())
        };
        match &token.token {
            Token::Word(word) if is_misprinted(&word.value, '"') => {
                let what = "a name with a double quote after a backslash or after another one";
                return Err(SqlError::unsupported(what));
            }
            Token::DoubleEq => return Err(SqlError::new("42883", "operator does not exist: ==")),
            Token::Number(digits, _)
                if digits.contains('_') || next.is_some_and(is_joined_to_word) =>
            {
                let detail = format_args!("trailing junk after numeric literal {digits}");
                return Err(SqlError::syntax(detail));
            }
            _ if is_word(token, "between")
                && let Some(next) = next
                && (is_word(next, "symmetric") || is_word(next, "asymmetric")) =>
            {
                let construct = format!("BETWEEN {}", next.token).to_uppercase();
                return Err(SqlError::unsupported(construct));
            }
            _ if is_word(token, "group")
                && let [by, distinct, ..] = &tokens[at + 1..]
                && is_word(by, "by")
                && is_word(distinct, "distinct") =>
            {
                return Err(SqlError::unsupported("GROUP BY DISTINCT"));
            }
            _ if tokens.len() == 1 && is_word(token, "select") => {
                return Err(SqlError::unsupported("SELECT with nothing after it"));
            }
            _ => {}
        }
    }
    Ok(())
}

/// The parser knows only TRUE and FALSE as values of COPY's option HEADER.
fn respell_copy_header(tokens: &mut [TokenWithSpan]) -> Result<(), SqlError> {
    if !tokens.first().is_some_and(|it| is_word(it, "COPY")) {
        return Ok(());
    }
    let is_end = |it: &TokenWithSpan| is_word(it, "STDIN") || is_word(it, "STDOUT");
    for at in tokens.iter().rposition(is_end).unwrap_or(tokens.len())..tokens.len() {
        if let [before, name, value, ..] = &mut tokens[at..]
            && matches!(before.token, Token::LParen | Token::Comma)
            && is_word(name, "HEADER")
        {
            let text = value.token.to_string().to_lowercase();
            match text.trim_matches(['\'', '"']) {
                "true" | "on" | "1" => value.token = Token::make_keyword("TRUE"),
                "false" | "off" | "0" => value.token = Token::make_keyword("FALSE"),
                "match" => return Err(SqlError::unsupported("COPY with HEADER MATCH")),
                _ => {}
            }
        }
    }
    Ok(())
}

/// The statements of `sql` that are not empty.
pub(crate) fn split(sql: &str) -> Result<Vec<Source<'_>>, SqlError> {
    let mut tokens = Vec::new();
    contain(|| {
        let mut size = limits::Size::default();
        Tokenizer::new(&PostgreSqlDialect {}, sql)
            .tokenize_with_location_into_buf_with_mapper(&mut tokens, |token| {
                size.count(&token.token);
                printable(token)
            })
            .map_err(|error| tokenizer_error(sql, error))
    })?;
    let mut tokens = tokens
        .into_iter()
        .filter(|token| !matches!(token.token, Token::Whitespace(_)))
        .peekable();
    let mut cursor = Cursor::new(sql);
    let mut statements = Vec::new();
    while tokens.peek().is_some() {
        let tokens: Vec<_> = tokens
            .by_ref()
            .take_while(|token| token.token != Token::SemiColon)
            .collect();
        let (Some(first), Some(last)) = (tokens.first(), tokens.last()) else {
            continue;
        };
        cursor.advance(first.span.start);
        let text = cursor.advance(last.span.end);
        statements.push(Source { text, tokens });
    }
    Ok(statements)
}

/// Whether the parser's printer would take a `quote` in `text` to be escaped already. Trees are
/// printed and parsed again, and such a text would come back changed, or partly as SQL.
fn is_misprinted(text: &str, quote: char) -> bool {
    let mut quotes = text.match_indices(quote);
    quotes.any(|(at, _)| text[..at].ends_with([quote, '\\']))
}

/// Turns a string that would be misprinted into an equal `E'...'` string, which never is.
fn printable(mut token: TokenWithSpan) -> TokenWithSpan {
    if let Token::SingleQuotedString(text) = &mut token.token
        && is_misprinted(text, '\'')
    {
        token.token = Token::EscapedStringLiteral(std::mem::take(text));
    }
    token
}

/// The tokenizer calls an `E'...'` string unterminated also when it cannot read one of its escapes.
fn tokenizer_error(sql: &str, error: TokenizerError) -> SqlError {
    let mut cursor = Cursor::new(sql);
    cursor.advance(error.location);
    if let Some(string) = cursor.rest.strip_prefix(['E', 'e'])
        && let Some(string) = string.strip_prefix('\'')
        && has_closing_quote(string)
    {
        return SqlError::unsupported(
            "in an E'...' string, an escape that is not one whole character other than zero",
        );
    }
    parser_error(error.into())
}

fn has_closing_quote(string: &str) -> bool {
    let mut chars = string.chars();
    while let Some(next) = chars.next() {
        if next == '\\' || (next == '\'' && chars.as_str().starts_with('\'')) {
            chars.next();
        } else if next == '\'' {
            return true;
        }
    }
    false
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

pub(crate) fn parser_error(error: ParserError) -> SqlError {
    match error {
        ParserError::RecursionLimitExceeded => SqlError::too_complex(),
        ParserError::TokenizerError(detail) | ParserError::ParserError(detail) => {
            SqlError::syntax(detail)
        }
    }
}

/// The error of a grammar, which is the parser's or one of ours.
pub(crate) struct Unparsed(SqlError);

impl From<SqlError> for Unparsed {
    fn from(error: SqlError) -> Self {
        Self(error)
    }
}

impl From<ParserError> for Unparsed {
    fn from(error: ParserError) -> Self {
        Self(parser_error(error))
    }
}

/// Turns the tokenizer's lines and columns back into text.
struct Cursor<'a> {
    rest: &'a str,
    at: Location,
}

impl<'a> Cursor<'a> {
    fn new(sql: &'a str) -> Self {
        Self {
            rest: sql,
            at: Location::new(1, 1),
        }
    }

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
