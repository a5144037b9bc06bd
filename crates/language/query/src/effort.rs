//! Bounds the work of compiling a statement that has not been accepted yet.
//!
//! Compiling cannot be cancelled, and every node repeats a definition's as it follows the control
//! log. Each pass has limits of its own, but those multiply: a term that names an output copies it,
//! a list without repeats compares every pair, and a rule binds its query again. So the steps that
//! all passes share *spend*, and one count covers the statement. A step is a few nanoseconds, or a
//! few bytes.
//!
//! Only [`within_effort`] counts. What is in the log has been accepted, and is applied without it.

use std::cell::Cell;
use std::ops::ControlFlow;

use sqlparser::ast::{self, Visit, Visitor};

use crate::contain::abandon;
use crate::{SqlError, contain};

const MAX_STEPS: usize = 200_000_000;

/// Reading and parsing one token.
pub(crate) const TOKEN: usize = 80;
/// Checking one node of a bound expression, or bringing one name into view.
pub(crate) const NODE: usize = 20;
/// Comparing two expressions.
pub(crate) const COMPARISON: usize = 4;
/// Copying one node of a bound expression.
pub(crate) const COPY: usize = 100;
/// The same for a node of a syntax tree, besides its text.
const SYNTAX_COPY: usize = 400;

/// The most levels in a query whose WITH queries and plain views have been written out. The parser
/// limits each of those alone. Copying a tree takes up to 10 kB of stack for a level.
const MAX_WRITTEN_DEPTH: usize = 600;

thread_local! {
    /// The steps of the statement that this thread is trying, if it is trying one.
    static SPENT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// As [`contain`], but `work` fails if it compiles too much. It must not call this again.
pub fn within_effort<T>(work: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
    SPENT.set(Some(0));
    let outcome = contain(work);
    // A pass may have taken the error for a reason to try something else.
    match SPENT.take() {
        Some(spent) if spent > MAX_STEPS => Err(too_much()),
        _ => outcome,
    }
}

/// Counts the `steps` of what is about to be done, and abandons the statement if they are too many.
pub(crate) fn spend(steps: impl FnOnce() -> usize) {
    if let Some(spent) = SPENT.get() {
        let spent = spent.saturating_add(steps());
        SPENT.set(Some(spent));
        if spent > MAX_STEPS {
            abandon(too_much());
        }
    }
}

/// A copy of `expr`, which is counted.
pub(crate) fn copy(expr: &ast::Expr) -> ast::Expr {
    spend(|| {
        let mut nodes = 0;
        let _ = ast::visit_expressions(expr, |_| {
            nodes += 1;
            ControlFlow::<()>::Continue(())
        });
        SYNTAX_COPY * nodes + 2 * expr.to_string().len()
    });
    expr.clone()
}

/// Refuses a query that was put together from parsed ones, if it has become too deep.
pub(crate) fn check_depth(query: &ast::Query) -> Result<(), SqlError> {
    match SPENT.get().is_some() && query.visit(&mut Depth(0)).is_break() {
        true => Err(SqlError::too_complex()),
        false => Ok(()),
    }
}

fn too_much() -> SqlError {
    let message = "statement is too complex: compiling it would take too long";
    SqlError::new("54001", message)
}

/// Walks a tree, and stops at [`MAX_WRITTEN_DEPTH`].
struct Depth(usize);

impl Depth {
    fn enter(&mut self) -> ControlFlow<()> {
        self.0 += 1;
        match self.0 {
            ..=MAX_WRITTEN_DEPTH => ControlFlow::Continue(()),
            _ => ControlFlow::Break(()),
        }
    }

    fn leave(&mut self) -> ControlFlow<()> {
        self.0 -= 1;
        ControlFlow::Continue(())
    }
}

impl Visitor for Depth {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.enter()
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.leave()
    }

    fn pre_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<()> {
        self.enter()
    }

    fn post_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<()> {
        self.leave()
    }

    fn pre_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.enter()
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.leave()
    }
}
