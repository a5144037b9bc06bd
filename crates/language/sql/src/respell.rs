//! Turns some spellings that the parser does not know into ones that it does, token by token.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::SqlError;
use crate::tokens::is_word;

/// The tokens of one statement, as the parser needs them.
pub(crate) fn respelled(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>, SqlError> {
    mark_as_of_joins(&mut tokens);
    unreserve_top(&mut tokens);
    let matters =
        |token: &TokenWithSpan| is_any(token, &["fetch", "rollup", "cube", "any", "some", "all"]);
    if !tokens.iter().any(matters) {
        return Ok(tokens);
    }
    let mut edits = Edits::new(&tokens);
    for at in 0..tokens.len() {
        match &tokens[at..] {
            [fetch, first, open, ..]
                if is_word(fetch, "fetch")
                    && is_any(first, &["first", "next"])
                    && open.token == Token::LParen =>
            {
                edits.fetch_as_limit(at)?;
            }
            [name, open, ..]
                if is_any(name, &["rollup", "cube"]) && open.token == Token::LParen =>
            {
                edits.bracket_items(at + 1);
            }
            [operator, quantifier, open, values, row, ..]
                if is_any(quantifier, &["any", "some", "all"])
                    && is_word(values, "values")
                    && [&open.token, &row.token] == [&Token::LParen; 2]
                    && !is_any(operator, &["union", "intersect", "except", "select"]) =>
            {
                edits.select_from_values(at + 2);
            }
            _ => {}
        }
    }
    let edited = tokens.iter().zip(edits.replacements);
    let placed =
        edited.flat_map(|(old, new)| new.into_iter().map(|it| TokenWithSpan::new(it, old.span)));
    Ok(placed.collect())
}

fn is_any(token: &TokenWithSpan, words: &[&str]) -> bool {
    words.iter().any(|word| is_word(token, word))
}

/// `top` is a name, unless a count follows it as in other dialects.
fn unreserve_top(tokens: &mut [TokenWithSpan]) {
    for at in 0..tokens.len() {
        let next = tokens.get(at + 1).map(|it| &it.token);
        if !matches!(next, Some(Token::Number(..) | Token::LParen))
            && let Token::Word(word) = &mut tokens[at].token
            && word.keyword == Keyword::TOP
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
}

/// The parser knows only another spelling of `ASOF JOIN`. But it lets `GLOBAL` precede any join, which
/// means nothing here, and so stands for `ASOF` in a tree.
fn mark_as_of_joins(tokens: &mut [TokenWithSpan]) {
    use Token::{Comma, Eq, Gt, GtEq, LParen, Lt, LtEq, Neq, Period};
    for at in 1..tokens.len().saturating_sub(1) {
        let (before, after) = (&tokens[at - 1], &tokens[at + 1]);
        let is_kind = is_any(after, &["join", "inner", "left", "right", "full"]);
        if !is_kind && !is_any(after, &["cross", "natural"]) {
            continue;
        }
        let is_name = matches!(before.token, Period | Comma | LParen)
            || matches!(before.token, Eq | Neq | Lt | LtEq | Gt | GtEq)
            || is_any(before, &["as", "from", "join", "on", "and", "or", "not"]);
        if is_word(&tokens[at], "global") {
            // The user's own word is a name, as in PostgreSQL.
            tokens[at].token = Token::make_word("global", Some('"'));
        } else if is_kind && !is_name && is_word(&tokens[at], "asof") {
            tokens[at].token = Token::make_keyword("GLOBAL");
        }
    }
}

struct Edits<'a> {
    tokens: &'a [TokenWithSpan],
    /// For each token, where the next one starts that is not within its brackets.
    next: Vec<usize>,
    /// What stands for each token.
    replacements: Vec<Vec<Token>>,
}

impl<'a> Edits<'a> {
    fn new(tokens: &'a [TokenWithSpan]) -> Self {
        let (mut next, mut open) = (Vec::from_iter(1..=tokens.len()), Vec::new());
        for (at, token) in tokens.iter().enumerate() {
            match token.token {
                Token::LParen => open.push(at),
                Token::RParen if let Some(start) = open.pop() => next[start] = at + 1,
                _ => {}
            }
        }
        let replacements = tokens.iter().map(|it| vec![it.token.clone()]).collect();
        Self {
            tokens,
            next,
            replacements,
        }
    }

    /// The parser wants a bare value after the `FETCH FIRST` that starts here.
    fn fetch_as_limit(&mut self, start: usize) -> Result<(), SqlError> {
        let end = self.next[start + 2];
        let dropped = match &self.tokens[end..] {
            _ if end == start + 5 => vec![start + 2, end - 1],
            [rows, only, ..] if is_any(rows, &["row", "rows"]) && is_word(only, "only") => {
                self.replacements[start] = vec![Token::make_keyword("LIMIT")];
                vec![start + 1, end, end + 1]
            }
            [_, with, ..] if is_word(with, "with") => {
                return Err(SqlError::unsupported(
                    "an expression in FETCH ... WITH TIES",
                ));
            }
            _ => Vec::new(),
        };
        dropped
            .into_iter()
            .for_each(|at| self.replacements[at].clear());
        Ok(())
    }

    /// After `ANY`, the parser would take the `VALUES` in the brackets that open here for a function.
    fn select_from_values(&mut self, open: usize) {
        let [select, from] = ["SELECT", "FROM"].map(Token::make_keyword);
        self.replacements[open].extend([select, Token::Mul, from, Token::LParen]);
        let alias = Token::make_word("*VALUES*", Some('"'));
        self.replacements[self.next[open] - 1].extend([alias, Token::RParen]);
    }

    /// In the list that opens here, the parser would take the bracket in `(a + 1) / 10` for another list.
    fn bracket_items(&mut self, open: usize) {
        let (mut start, close) = (open + 1, self.next[open] - 1);
        while start < close {
            let mut end = start;
            while end < close && self.tokens[end].token != Token::Comma {
                end = self.next[end];
            }
            if self.tokens[start].token == Token::LParen && self.next[start] < end {
                self.replacements[start].insert(0, Token::LParen);
                self.replacements[end - 1].push(Token::RParen);
            }
            start = end + 1;
        }
    }
}
