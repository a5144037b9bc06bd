//! Bounds the depth of a syntax tree, and the time that parsing it takes.
//!
//! Trees are bound, cloned, printed and dropped recursively, so a deep one must never exist, not even
//! for the moment before it is refused: the parser drops what it has built when it meets an error.
//!
//! # Why no tree is deep
//!
//! The parser has only these ways to make a tree deeper. They were found from its call graph, and
//! `tests/depth.rs` tries each of them.
//!
//! | way | example | bounded by |
//! |---|---|---|
//! | recursion that it counts itself | subqueries, right operands | [`PARSER_DEPTH`] |
//! | recursion through an operand | `INTERVAL INTERVAL`, `NOT NOT` | [`Budget::operand`] |
//! | recursion through a statement | `EXPLAIN EXPLAIN` | [`Budget::statement`] |
//! | lists of options, which hold no expression | `a = (b = (...))` | [`check_tokens`], by their brackets |
//! | the loop over infix and postfix operators | `+`, `::`, `IS NULL`, `OPERATOR(...)` | [`Budget::measure`], which measures the tree itself |
//! | loops and recursion with no hook in them | `UNION`, `PIVOT`, `int[][]`, `ARRAY<`, `TABLE(`, `COLUMNS(` | [`check_tokens`]: each level needs that very token |
//!
//! Should a later version of the parser find another way to recurse, [`check_stack`] stops it.
//!
//! # Why parsing ends soon
//!
//! The parser backtracks: it tries `CAST(...)` again as a function call, and `((SELECT ...` again as
//! a join. Nested n deep, either takes 2^n passes over the innermost text. Every such pass begins an
//! operand, a SELECT or a table again, and [`Budget`] counts those.
//!
//! The parser takes most errors as a reason to try something else, so a limit [abandons](abandon) it
//! instead of returning one. Every limit but the stack's depends on the text alone, so all nodes
//! give the same verdict on a definition.

use std::cell::Cell;
use std::ops::ControlFlow;

use sqlparser::ast::{Expr, Visitor};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::abandon;
use crate::{SqlError, effort, walk};

/// The most brackets, or operands, that may lie one inside another.
const MAX_NESTING: usize = 100;
/// The most levels in an expression. A chain of operators has one for each, except AND and OR.
const MAX_DEPTH: usize = 200;
/// The parser's limit on its own recursion, in which a subquery counts twice.
pub(crate) const PARSER_DEPTH: usize = 2 * MAX_NESTING + 10;
/// The most set operators, and other tokens that each add a level, in one statement.
const MAX_LINKS: usize = 200;
/// PostgreSQL's arrays have at most six dimensions.
const MAX_DIMENSIONS: usize = 16;
/// A statement may hold another, as `PREPARE` does, but not many.
const MAX_STATEMENTS: usize = 4;
/// No call in the parser needs this much stack before it next asks the dialect something.
const STACK_RESERVE_BYTES: usize = 512 << 10;

/// A token takes about 100 bytes, and its part of a tree several hundred.
const MAX_TOKENS: usize = 2_000_000;
/// A statement's tree takes several kilobytes, and all are parsed before the first is run.
const MAX_SEMICOLONS: usize = 20_000;
/// Each use of a column, as by `*`, copies its name.
const MAX_NAME_BYTES: usize = 1_000;

/// Counts the tokens of a text while they are read, and abandons one that would take too much memory.
#[derive(Default)]
pub(crate) struct Size {
    tokens: usize,
    semicolons: usize,
}

impl Size {
    pub fn count(&mut self, token: &Token) {
        effort::spend(|| effort::TOKEN);
        self.tokens += 1;
        self.semicolons += usize::from(*token == Token::SemiColon);
        if matches!(token, Token::Word(word) if word.value.len() > MAX_NAME_BYTES) {
            let message = format!("a name may have at most {MAX_NAME_BYTES} bytes");
            abandon(SqlError::new("42622", message));
        }
        if self.tokens > MAX_TOKENS || self.semicolons > MAX_SEMICOLONS {
            let message = format!(
                "statement is too complex: one request may have at most {MAX_TOKENS} tokens and {MAX_SEMICOLONS} statements"
            );
            abandon(SqlError::new("54001", message));
        }
    }
}

/// Refuses a statement whose tokens show that it would be too deep.
pub(crate) fn check_tokens(tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    use Keyword::{ARRAY, COLUMNS, EXCEPT, INTERSECT, MINUS, PIVOT, TABLE, UNION, UNPIVOT};
    let (mut nesting, mut links, mut dimensions) = (0_usize, 0, 0);
    for (at, TokenWithSpan { token, .. }) in tokens.iter().enumerate() {
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => nesting += 1,
            Token::RParen | Token::RBracket | Token::RBrace => nesting = nesting.saturating_sub(1),
            Token::Word(word) => {
                let next = tokens.get(at + 1).map(|next| &next.token);
                links += usize::from(match word.keyword {
                    UNION | EXCEPT | INTERSECT | MINUS | PIVOT | UNPIVOT => true,
                    ARRAY => next == Some(&Token::Lt),
                    TABLE | COLUMNS => next == Some(&Token::LParen),
                    _ => false,
                });
            }
            _ => {}
        }
        dimensions = match token {
            Token::LBracket | Token::Number(..) => dimensions,
            Token::RBracket => dimensions + 1,
            _ => 0,
        };
        if nesting > MAX_NESTING || links > MAX_LINKS || dimensions > MAX_DIMENSIONS {
            return Err(SqlError::too_complex());
        }
    }
    Ok(())
}

/// Abandons the parser if its stack is nearly used up.
pub(crate) fn check_stack() {
    require(stacker::remaining_stack().is_none_or(|left| left > STACK_RESERVE_BYTES));
}

/// What the parser may still do for one statement.
#[derive(Debug)]
pub(crate) struct Budget {
    /// How many operands are being parsed, one inside another.
    nesting: Cell<usize>,
    /// For each token, how many more times an operand may begin there.
    operands_left: Vec<Cell<u8>>,
    relations_left: Cell<usize>,
    statements_left: Cell<usize>,
    nodes_left: Cell<usize>,
}

impl Budget {
    /// A pass may cost as much as the whole statement, so a longer one is allowed fewer.
    pub fn new(tokens: usize) -> Self {
        let passes = |total_tokens: usize| total_tokens / tokens.max(1);
        let operands = passes(4_000_000).clamp(8, u8::MAX.into()) as u8;
        Self {
            nesting: Cell::new(0),
            operands_left: vec![Cell::new(operands); tokens + 1],
            relations_left: Cell::new(passes(50_000_000).clamp(128, 20_000)),
            statements_left: Cell::new(MAX_STATEMENTS),
            nodes_left: Cell::new(1_000_000 + 32 * tokens),
        }
    }

    /// Runs `parse` on the operand that begins at token number `at`.
    pub fn operand<T>(&self, at: usize, parse: impl FnOnce() -> T) -> T {
        let left = &self.operands_left[at.min(self.operands_left.len() - 1)];
        require(left.get() > 0 && self.nesting.get() < MAX_NESTING);
        left.update(|left| left - 1);
        self.nesting.update(|nesting| nesting + 1);
        let parsed = parse();
        self.nesting.update(|nesting| nesting - 1);
        parsed
    }

    /// Notes that the parser has begun a SELECT or a table.
    pub fn relation(&self) {
        spend(&self.relations_left);
    }

    /// Notes that the parser has begun a statement.
    pub fn statement(&self) {
        spend(&self.statements_left);
    }

    /// Checks that an operator may be applied to `operand`.
    pub fn measure(&self, operand: &Expr) {
        let mut depth = Depth {
            levels: 0,
            nodes_left: &self.nodes_left,
        };
        require(walk::nodes(operand, &mut depth).is_continue());
    }
}

/// Walks an expression, and stops at [`MAX_DEPTH`].
struct Depth<'a> {
    levels: usize,
    nodes_left: &'a Cell<usize>,
}

impl Visitor for Depth<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        spend(self.nodes_left);
        self.levels += 1;
        match self.levels {
            ..MAX_DEPTH => ControlFlow::Continue(()),
            _ => ControlFlow::Break(()),
        }
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.levels -= 1;
        ControlFlow::Continue(())
    }
}

fn spend(left: &Cell<usize>) {
    require(left.get() > 0);
    left.update(|left| left - 1);
}

fn require(is_within_limits: bool) {
    if !is_within_limits {
        abandon(SqlError::too_complex());
    }
}
