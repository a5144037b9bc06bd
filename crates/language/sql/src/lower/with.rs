//! Removes WITH and plain views, by writing each named query out wherever it is used.
//!
//! The copies of one that needs an inner view share it, since they have the same text.

use std::ops::ControlFlow;

use sqlparser::ast::{self, TableAlias, TableFactor, VisitorMut};

use super::joins::is_lateral;
use super::{Lowering, quoted};
use crate::catalog::PlainText;
use crate::{Column, PlainView, SqlError, effort, position_or_push, syntax, time_windows, walk};

/// A WITH query is copied at each use, so a short statement could stand for a huge or a deep one.
const MAX_WRITTEN_BYTES: usize = 1 << 20;

/// Returns the ids of the plain views that were written out.
pub(super) fn expand(
    lowering: &mut Lowering,
    query: &mut ast::Query,
) -> Result<Vec<u64>, SqlError> {
    let mut expansion = Expansion {
        lowering,
        scopes_entered: 0,
        plain_views: Vec::new(),
        scope: Vec::new(),
        outer: Vec::new(),
        written_bytes: 0,
    };
    let outcome = walk::nodes_mut(query, &mut expansion);
    outcome.break_value().map_or(Ok(expansion.plain_views), Err)
}

struct Expansion<'a, 'b> {
    lowering: &'a mut Lowering<'b>,
    /// How many expressions and LATERAL subqueries lie around this place. Each can bring names into view.
    scopes_entered: usize,
    plain_views: Vec<u64>,
    /// The WITH queries that are in scope, innermost last, each after `scopes_entered` at its definition.
    scope: Vec<(usize, ast::Cte)>,
    /// For each query that is being visited, how many of those were defined outside it.
    outer: Vec<usize>,
    written_bytes: usize,
}

impl Expansion<'_, '_> {
    fn find(&self, name: &str) -> Option<usize> {
        (self.scope.iter()).rposition(|(_, named)| syntax::name(&named.alias.name) == name)
    }

    fn define(&mut self, with: ast::With) -> Result<(), SqlError> {
        syntax::refuse([(with.recursive, "WITH RECURSIVE")])?;
        let outer = self.scope.len();
        for mut named in with.cte_tables {
            let name = syntax::name(&named.alias.name);
            if self.find(&name).is_some_and(|at| at >= outer) {
                let why = format!("WITH query name \"{name}\" specified more than once");
                return Err(SqlError::new("42712", why));
            }
            if let ControlFlow::Break(error) = walk::nodes_mut(&mut named.query, self) {
                return Err(error);
            }
            self.scope.push((self.scopes_entered, named));
        }
        Ok(())
    }

    /// A WITH query's alias and query. If it reads an outer query's columns, it cannot be written out
    /// where other relations are in view, since one of those might take its names for its own.
    fn named(&mut self, at: usize) -> Result<(TableAlias, Box<ast::Query>), SqlError> {
        let (scopes_entered, ast::Cte { alias, query, .. }) = self.scope[at].clone();
        if scopes_entered != self.scopes_entered
            && let Err(error) = self.lowering.qualify(&mut query.clone())
            && matches!(&*error.code, "42703" | "42P01")
        {
            let what =
                "in a view, a subquery that uses a WITH query which reads an outer query's columns";
            return Err(if scopes_entered == 0 {
                error
            } else {
                SqlError::unsupported(what)
            });
        }
        Ok((alias, query))
    }

    /// A plain view's alias and query. No WITH query around its use is in scope there.
    fn plain(&mut self, view: &PlainView) -> Result<(TableAlias, Box<ast::Query>), SqlError> {
        position_or_push(&mut self.plain_views, view.id);
        let (mut query, scope) = (view.query()?, std::mem::take(&mut self.scope));
        if let ControlFlow::Break(error) = walk::nodes_mut(&mut query, self) {
            return Err(error);
        }
        self.scope = scope;
        let column = |column: &Column| ast::TableAliasColumnDef {
            name: quoted(&column.name),
            data_type: None,
        };
        let alias = TableAlias {
            explicit: true,
            name: quoted(&view.name),
            at: None,
            columns: view.columns.iter().map(column).collect(),
        };
        Ok((alias, query))
    }

    /// If `factor` uses a named query, which it may give another name and column names, writes that out.
    fn write_out(&mut self, factor: &mut TableFactor) -> Result<(), SqlError> {
        let TableFactor::Table {
            name: written,
            args: None,
            ..
        } = &*factor
        else {
            return Ok(());
        };
        let (name, used) = syntax::table(factor)?;
        // A qualified name never means a WITH query.
        let named = self.find(&name).filter(|_| written.0.len() == 1);
        let (defined, query) = match (named, self.lowering.catalog.plain_view(&name).cloned()) {
            (Some(at), _) => self.named(at)?,
            (None, Some(view)) => self.plain(&view)?,
            (None, None) => return Ok(()),
        };
        let mut alias = TableAlias {
            explicit: true,
            ..used.unwrap_or(&defined).clone()
        };
        let unnamed = defined.columns.iter().skip(alias.columns.len());
        alias.columns.extend(unnamed.cloned());
        effort::check_depth(&query)?;
        self.written_bytes += query.to_string().len();
        let is_too_long = self.written_bytes > MAX_WRITTEN_BYTES;
        syntax::refuse([(
            is_too_long,
            "using WITH queries or plain views this many times",
        )])?;
        *factor = TableFactor::Derived {
            lateral: false,
            subquery: query,
            alias: Some(alias),
            sample: None,
        };
        Ok(())
    }
}

impl VisitorMut for Expansion<'_, '_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        self.outer.push(self.scope.len());
        flow(query.with.take().map_or(Ok(()), |with| self.define(with)))
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<SqlError> {
        self.scope.truncate(self.outer.pop().unwrap_or_default());
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<SqlError> {
        self.scopes_entered += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<SqlError> {
        self.scopes_entered -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        let windows = time_windows::as_subquery(factor);
        flow(windows.map(|subquery| subquery.into_iter().for_each(|it| *factor = it)))?;
        self.scopes_entered += usize::from(is_lateral(factor));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        self.scopes_entered -= usize::from(is_lateral(factor));
        flow(self.write_out(factor))
    }
}

fn flow(outcome: Result<(), SqlError>) -> ControlFlow<SqlError> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}
