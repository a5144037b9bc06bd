//! Counts the work on syntax trees towards the [limit](skewproof_query::effort) of a statement.

use std::ops::ControlFlow;

use sqlparser::ast::{self, Visitor};

pub(crate) use skewproof_query::effort::*;

use crate::SqlError;
use crate::walk;

/// The same for a node of a syntax tree, besides its text.
const SYNTAX_COPY: usize = 400;

/// The most levels in a query whose WITH queries and plain views have been written out. The parser
/// limits each of those alone. Copying a tree takes up to 10 kB of stack for a level.
const MAX_WRITTEN_DEPTH: usize = 600;

/// A copy of `expr`, which is counted.
pub(crate) fn copy(expr: &ast::Expr) -> ast::Expr {
    spend(|| {
        let mut nodes = 0;
        let _ = walk::expressions(expr, |_| {
            nodes += 1;
            ControlFlow::<()>::Continue(())
        });
        SYNTAX_COPY * nodes + 2 * expr.to_string().len()
    });
    expr.clone()
}

/// Refuses a query that was put together from parsed ones, if it has become too deep.
pub(crate) fn check_depth(query: &ast::Query) -> Result<(), SqlError> {
    match is_counting() && walk::nodes(query, &mut Depth(0)).is_break() {
        true => Err(SqlError::too_complex()),
        false => Ok(()),
    }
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
