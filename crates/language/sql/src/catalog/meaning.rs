//! Keeps a replacement from changing what the readers of a view mean.
//!
//! A reader is bound again from its text, against the new columns. Some texts would then still be
//! accepted, and take other columns than before.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use sqlparser::ast::{self, Visitor};

use crate::{Column, SqlError, syntax, walk};

/// Fails if `query`, which defines `reader`, could mean something else once the view `name` has the
/// `new` columns in place of the `old`.
pub(super) fn keeps_meaning(
    name: &str,
    (old, new): (&[Column], &[Column]),
    reader: &str,
    query: &ast::Query,
) -> Result<(), SqlError> {
    let [old, new] = [old, new].map(|all| Vec::from_iter(all.iter().map(|it| it.name.as_str())));
    if old == new {
        return Ok(());
    }
    let come_or_gone = &BTreeSet::from_iter(old) ^ &BTreeSet::from_iter(new);
    let why = if takes_unnamed_columns(query) {
        "takes columns by *, by NATURAL JOIN or by their positions".to_owned()
    } else if let Some(column) = bare_name(query, &come_or_gone) {
        format!("its \"{column}\" could come to mean another column")
    } else {
        return Ok(());
    };
    let message =
        format!("cannot change the columns of view {name}: view {reader} reads it, and {why}");
    Err(SqlError::new("2BP01", message))
}

/// One of `names` that `query` uses without a relation's name. Such a name means the nearest column
/// that has it, which may be one of an enclosing query.
fn bare_name(query: &ast::Query, names: &BTreeSet<&str>) -> Option<String> {
    let search = walk::expressions(query, |expr| match expr {
        ast::Expr::Identifier(it) if names.contains(syntax::name(it).as_str()) => {
            ControlFlow::Break(syntax::name(it))
        }
        _ => ControlFlow::Continue(()),
    });
    search.break_value()
}

/// Whether `query` could come to mean something else if a relation's columns were added to or reordered.
pub(super) fn takes_unnamed_columns(query: &ast::Query) -> bool {
    struct Finder;

    fn stop_if(is_found: bool) -> ControlFlow<()> {
        match is_found {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }

    fn is_natural(tables: &ast::TableWithJoins) -> bool {
        use ast::JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        tables.joins.iter().any(|join| match &join.join_operator {
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
            | FullOuter(on) => matches!(on, ast::JoinConstraint::Natural),
            _ => false,
        })
    }

    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
            use ast::SelectItem::{QualifiedWildcard, Wildcard};
            let mut items = select.projection.iter();
            let has_star = items.any(|it| matches!(it, Wildcard(_) | QualifiedWildcard(..)));
            stop_if(has_star || select.from.iter().any(is_natural))
        }

        fn pre_visit_table_factor(&mut self, table: &ast::TableFactor) -> ControlFlow<()> {
            let renames = |alias: &Option<ast::TableAlias>| {
                alias.as_ref().is_some_and(|it| !it.columns.is_empty())
            };
            stop_if(match table {
                ast::TableFactor::Table { alias, .. }
                | ast::TableFactor::TableFunction { alias, .. } => renames(alias),
                ast::TableFactor::NestedJoin {
                    table_with_joins,
                    alias,
                } => renames(alias) || is_natural(table_with_joins),
                _ => false,
            })
        }
    }

    walk::nodes(query, &mut Finder).is_break()
}
