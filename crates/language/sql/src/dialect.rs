//! The parser's PostgreSQL dialect, with the hooks that enforce [`limits`] and these corrections.
//!
//! - `a IS DISTINCT FROM b AND c` is read as `(a IS DISTINCT FROM b) AND c`.
//! - `-a ^ b` is read as `(-a) ^ b`, and `~a + b` as `~(a + b)`.
//! - `- -a` is read as `-(-a)`, since it would print as a comment.
//! - `~` and the other pattern operators bind as tightly as `||`, and not as loosely as `=`.
//! - `NOT EXISTS (...) IS NULL` is read as `NOT (EXISTS (...) IS NULL)`.
//! - An `IN` list may start with a subquery. What follows `ESCAPE` must be a bare constant.
//! - `a ISNULL` is a test, and not a column with an alias.
//! - `a = b = c`, `a IS DISTINCT FROM b IS NULL` and `a NOT NULL` are errors.
//! - `COLLATE` may follow a cast, and `ARRAY` after one is not an alias.
//! - `TRIM` has all its forms, and keeps its side in each. `INTERVAL(p)` is an error, as the parser drops `p`.
//! - In `TUMBLE(TABLE t, DESCRIPTOR(c), ...)`, the first argument is read as `t`.
//! - Words that only other dialects reserve, such as `cluster`, are aliases without `AS`.
//! - A long list of ANDs or ORs becomes a balanced tree, so its length is not limited by depth. Its
//!   operands keep their order, and it prints as it was written.

use std::any::TypeId;
use std::cell::Cell;

use sqlparser::ast::{BinaryOperator, Expr, Statement, TrimWhereField, UnaryOperator};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::SqlError;
use crate::abandon;
use crate::limits::{self, Budget};
use crate::tokens::{is_word, parse_word};

const BASE: PostgreSqlDialect = PostgreSqlDialect {};
const MAX_RUN: usize = 16;

#[derive(Debug)]
pub(crate) struct Corrected {
    budget: Budget,
    /// Set while the next operand is to be left to the parser's own grammar.
    is_delegating: Cell<bool>,
}

impl Corrected {
    /// For one statement of this many tokens.
    pub fn new(tokens: usize) -> Self {
        Self {
            budget: Budget::new(tokens),
            is_delegating: Cell::new(false),
        }
    }

    fn operand(&self, parser: &mut Parser) -> Result<Expr, ParserError> {
        if parser.peek_nth_token_ref(1).token == Token::LParen {
            if parser.parse_keyword(Keyword::TRIM) {
                return trim(parser);
            }
            if parser.parse_keyword(Keyword::INTERVAL) {
                let message = "INTERVAL with a precision is not supported";
                return Err(ParserError::ParserError(message.into()));
            }
        }
        if is_word(parser.peek_token_ref(), "table")
            && is_word(parser.peek_nth_token_ref(3), "descriptor")
        {
            parser.advance_token();
            return parser.parse_identifier().map(Expr::Identifier);
        }
        if is_word(parser.peek_nth_token_ref(1), "exists") && parser.parse_keyword(Keyword::NOT) {
            return Ok(
                match parser.parse_subexpr(self.prec_value(Precedence::UnaryNot))? {
                    Expr::Exists {
                        subquery,
                        negated: false,
                    } => Expr::Exists {
                        subquery,
                        negated: true,
                    },
                    other => Expr::UnaryOp {
                        op: UnaryOperator::Not,
                        expr: Box::new(other),
                    },
                },
            );
        }
        let (op, precedence) = match parser.peek_token_ref().token {
            Token::Minus => (UnaryOperator::Minus, Precedence::Caret),
            Token::Tilde => (UnaryOperator::BitwiseNot, Precedence::PgOther),
            _ => {
                self.is_delegating.set(true);
                return parser.parse_prefix();
            }
        };
        parser.advance_token();
        let mut expr = Box::new(parser.parse_subexpr(self.prec_value(precedence))?);
        if let Expr::UnaryOp {
            op: UnaryOperator::Minus | UnaryOperator::BitwiseNot,
            ..
        } = *expr
        {
            expr = Box::new(Expr::Nested(expr));
        }
        Ok(Expr::UnaryOp { op, expr })
    }

    /// The rest of a list of ANDs or ORs, whose first operand and `keyword` have been read.
    fn connectives(
        &self,
        parser: &mut Parser,
        first: &Expr,
        keyword: Keyword,
        precedence: u8,
    ) -> Result<Expr, ParserError> {
        let mut operands = vec![first.clone(), parser.parse_subexpr(precedence)?];
        while parser.parse_keyword(keyword) {
            operands.push(parser.parse_subexpr(precedence)?);
        }
        let op = match keyword {
            Keyword::AND => BinaryOperator::And,
            _ => BinaryOperator::Or,
        };
        let list = balanced(operands, &op);
        self.budget.measure(&list);
        Ok(list)
    }
}

/// Whether PostgreSQL lets the next operator follow `left`. Its comparisons do not associate.
fn may_follow(left: &Expr, parser: &Parser) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let next = parser.peek_token_ref();
    let is_chained = match left {
        Expr::BinaryOp {
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq,
            ..
        } => matches!(
            next.token,
            Token::Eq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq
        ),
        Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => ["is", "isnull", "notnull"]
            .iter()
            .any(|word| is_word(next, word)),
        _ => false,
    };
    let is_not_null = is_word(next, "not") && is_word(parser.peek_nth_token_ref(1), "null");
    !is_chained && !is_not_null
}

/// Whether `keyword`, which has just been read, is a name in PostgreSQL and starts no clause of another dialect.
fn is_foreign_word_alone(keyword: Keyword, parser: &Parser) -> bool {
    use Keyword::{
        CLUSTER, CONNECT, DISTRIBUTE, EXPLAIN, FORMAT, OPEN, OUTPUT, PARTITION, SAMPLE, SETTINGS,
        SORT, START, VIEW,
    };
    const AFTER_AN_ALIAS: &str = "from where join inner left right full cross natural global on using group \
        having window order limit offset fetch union intersect except set";
    let next = parser.peek_token_ref();
    matches!(
        keyword,
        CLUSTER
            | CONNECT
            | DISTRIBUTE
            | EXPLAIN
            | FORMAT
            | OPEN
            | OUTPUT
            | PARTITION
            | SAMPLE
            | SETTINGS
            | SORT
            | START
            | VIEW
    ) && (matches!(next.token, Token::EOF | Token::Comma | Token::RParen)
        || AFTER_AN_ALIAS.split(' ').any(|word| is_word(next, word)))
}

/// Whether `[NOT] IN ((...)` comes next, and then a comma or an operator. The parser would take a
/// subquery in those inner brackets for all that there is.
fn is_list_of_brackets(parser: &Parser) -> bool {
    let tokens = (parser.index()..).map(|at| parser.token_at(at));
    let mut tokens = tokens
        .take_while(|it| it.token != Token::EOF)
        .filter(|it| !matches!(it.token, Token::Whitespace(_)))
        .peekable();
    tokens.next_if(|it| is_word(it, "not"));
    if !tokens.next().is_some_and(|it| is_word(it, "in")) {
        return false;
    }
    let mut tokens = tokens.map(|it| &it.token);
    if !tokens.by_ref().take(2).eq([&Token::LParen; 2]) {
        return false;
    }
    let mut open = 1;
    while open > 0 {
        match tokens.next() {
            Some(Token::LParen) => open += 1,
            Some(Token::RParen) => open -= 1,
            Some(_) => {}
            None => return false,
        }
    }
    !matches!(tokens.next(), None | Some(Token::RParen | Token::Word(_)))
}

/// `[NOT] IN (...)`, read as a list.
fn in_list(parser: &mut Parser, left: &Expr) -> Result<Expr, ParserError> {
    let negated = parser.parse_keyword(Keyword::NOT);
    parser.expect_keyword_is(Keyword::IN)?;
    parser.expect_token(&Token::LParen)?;
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::InList {
        expr: Box::new(left.clone()),
        list,
        negated,
    })
}

/// The rest of `TRIM([side] [[characters] FROM] text [, characters])`.
fn trim(parser: &mut Parser) -> Result<Expr, ParserError> {
    use Keyword::{BOTH, FROM, LEADING, TRAILING};
    parser.expect_token(&Token::LParen)?;
    let trim_where = parser
        .parse_one_of_keywords(&[BOTH, LEADING, TRAILING])
        .map(|side| match side {
            LEADING => TrimWhereField::Leading,
            TRAILING => TrimWhereField::Trailing,
            _ => TrimWhereField::Both,
        });
    let is_text_first = parser.parse_keyword(FROM);
    let (mut expr, mut trim_what) = (Box::new(parser.parse_expr()?), None);
    if !is_text_first && parser.parse_keyword(FROM) {
        trim_what = Some(std::mem::replace(&mut expr, Box::new(parser.parse_expr()?)));
    } else if parser.consume_token(&Token::Comma) {
        trim_what = Some(Box::new(parser.parse_expr()?));
    }
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Trim {
        trim_where,
        trim_what,
        expr,
        trim_characters: None,
    })
}

/// Joins at least one operand by `op`, in runs of [`MAX_RUN`] that lean left as usual.
fn balanced(mut operands: Vec<Expr>, op: &BinaryOperator) -> Expr {
    let join = |left, right| Expr::BinaryOp {
        left: Box::new(left),
        op: op.clone(),
        right: Box::new(right),
    };
    if operands.len() > MAX_RUN {
        let later = operands.split_off(operands.len() / 2);
        return join(balanced(operands, op), balanced(later, op));
    }
    let first = operands.remove(0);
    operands.into_iter().fold(first, join)
}

macro_rules! as_base {
    ($($method:ident($($arg:ident: $ty:ty),*) -> $result:ty;)*) => {
        $(fn $method(&self, $($arg: $ty),*) -> $result {
            BASE.$method($($arg),*)
        })*
    };
}

impl Dialect for Corrected {
    /// The parser asks this in nearly every rule.
    fn dialect(&self) -> TypeId {
        limits::check_stack();
        BASE.dialect()
    }

    /// The parser asks this as it begins each SELECT.
    fn supports_select_modifiers(&self) -> bool {
        self.budget.relation();
        BASE.supports_select_modifiers()
    }

    /// The parser asks this after each table's name.
    fn supports_table_hints(&self) -> bool {
        self.budget.relation();
        BASE.supports_table_hints()
    }

    fn parse_statement(&self, _: &mut Parser) -> Option<Result<Statement, ParserError>> {
        self.budget.statement();
        None
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if self.is_delegating.take() {
            return None;
        }
        Some(self.budget.operand(parser.index(), || self.operand(parser)))
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        use Keyword::{AND, DISTINCT, FROM, IS, NOT, OR};
        self.budget.measure(left);
        if !may_follow(left, parser) {
            return Some(parser.expected_ref("the end of the expression", parser.peek_token_ref()));
        }
        if let Expr::Like { escape_char, .. } | Expr::ILike { escape_char, .. } = left
            && escape_char.is_some()
            && !is_word(parser.peek_token_ref(), "collate")
            && precedence > self.prec_value(Precedence::Like)
        {
            // The parser would apply this operator to the whole LIKE.
            abandon(SqlError::unsupported(
                "a cast or an expression after ESCAPE",
            ));
        }
        if is_list_of_brackets(parser) {
            return Some(in_list(parser, left));
        }
        if let Some(keyword) = parser.parse_one_of_keywords(&[AND, OR]) {
            return Some(self.connectives(parser, left, keyword, precedence));
        }
        if parser.parse_keyword(Keyword::COLLATE) {
            let expr = Box::new(left.clone());
            let collation = parser.parse_object_name(false);
            return Some(collation.map(|collation| Expr::Collate { expr, collation }));
        }
        if parse_word(parser, "isnull") {
            return Some(Ok(Expr::IsNull(Box::new(left.clone()))));
        }
        let test = if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            Expr::IsDistinctFrom
        } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            Expr::IsNotDistinctFrom
        } else {
            return None;
        };
        Some(
            parser
                .parse_subexpr(precedence)
                .map(|right| test(Box::new(left.clone()), Box::new(right))),
        )
    }

    fn is_select_item_alias(&self, explicit: bool, keyword: &Keyword, parser: &mut Parser) -> bool {
        (explicit || *keyword != Keyword::ARRAY)
            && BASE.is_select_item_alias(explicit, keyword, parser)
            || is_foreign_word_alone(*keyword, parser)
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        BASE.is_table_alias(keyword, parser) || is_foreign_word_alone(*keyword, parser)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let next = parser.peek_token_ref();
        let precedence = match next.token {
            _ if is_word(next, "isnull") => Precedence::Is,
            _ if is_word(next, "operator")
                && parser.peek_nth_token_ref(1).token == Token::LParen =>
            {
                Precedence::PgOther
            }
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::DoubleTildeAsterisk
            | Token::ExclamationMarkDoubleTilde
            | Token::ExclamationMarkDoubleTildeAsterisk => Precedence::PgOther,
            _ => return BASE.get_next_precedence(parser),
        };
        Some(Ok(self.prec_value(precedence)))
    }

    as_base! {
        is_identifier_start(c: char) -> bool;
        is_identifier_part(c: char) -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        prec_value(precedence: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_empty_projections() -> bool;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        supports_insert_table_alias() -> bool;
        supports_interval_options() -> bool;
        supports_listen_notify() -> bool;
        supports_notnull_operator() -> bool;
        supports_set_names() -> bool;
    }
}
