//! The IN lists that are refused, because the type that PostgreSQL would give them cannot be kept.

use std::ops::ControlFlow;

use sqlparser::ast;

use super::Planner;
use crate::bind::term::Term;
use crate::plan::Environment;
use crate::{SqlError, Type, syntax, walk};

/// Checks the query of a view that is about to be rewritten as joins. That makes a subquery, or a
/// column of an enclosing query, a column like any other, which an IN list compares by itself.
pub(crate) fn check_lists_of_view(
    environment: &dyn Environment,
    query: &ast::Query,
) -> Result<(), SqlError> {
    let is_literal = |item: &ast::Expr| matches!(item, ast::Expr::Value(_));
    let found = walk::expressions(query, |expr| match expr {
        ast::Expr::InList { list, .. } if list.len() > 1 && !list.iter().all(is_literal) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    let mut planner = Planner::new(environment);
    if found.is_break() {
        // Any other error is for the view's compiler to find.
        let _ = planner.query(query);
    }
    syntax::refuse([(
        planner.has_nested_list,
        "in a view, an IN list of several types with a subquery or an enclosing query's column",
    )])
}

impl Planner<'_> {
    /// `items` are those of a list that are given one type with `sought`.
    pub(super) fn note_list(&mut self, sought: &Term, items: &[&Term]) -> Result<(), SqlError> {
        let terms = || items.iter().copied().chain([sought]);
        let types = Vec::from_iter(terms().filter_map(Term::ty));
        let is_char = |ty: &Type| matches!(ty, Type::Char(_));
        // A name is a text here. In PostgreSQL it would win over the CHAR, and a text would not.
        syntax::refuse([(
            self.may_have_names
                && types.iter().any(is_char)
                && items.iter().any(|item| item.ty() == Some(Type::Text)),
            "an IN list that mixes CHAR and what may be a name",
        )])?;
        let only_widens = !terms().any(|term| matches!(term, Term::Untyped(Some(_))))
            && (types.iter().all(|ty| ty.is_exact()) || types.iter().all(|ty| ty.is_time()));
        let is_same_item_by_item = only_widens
            || sought.ty() == Some(Type::Double)
            || types.iter().all(is_char)
            || types.windows(2).all(|pair| pair[0] == pair[1]);
        let is_computed =
            |item: &&Term| matches!(item, Term::Typed(expr, _) if !expr.is_constant());
        self.has_nested_list |= !is_same_item_by_item && items.iter().any(is_computed);
        Ok(())
    }
}
