//! Rewrites a view's query into what the compiler takes: one SELECT over an inner join.
//!
//! What cannot be part of that join becomes a view of its own, called an *inner view*, which the
//! query then reads like any other. The inner views of `v` are named `v#1`, `v#2` and so on, and are
//! dropped with it. Each rule has a file, and [`Lowering::query`] gives their order.
//!
//! A rule turns SQL into SQL, since a view is defined by its text. It may write any construct that
//! another rule removes, provided that it lowers the result again. No rule changes a query that has
//! been lowered already.

mod correlated;
mod first_rows;
mod from;
mod grouping_sets;
mod groups;
mod inner_order;
mod joins;
mod lookups;
mod names;
mod rank_bounds;
mod sets;
mod split;
mod subqueries;
mod tree;
mod windows;
mod with;

use std::sync::Arc;

use sqlparser::ast::{self, SetExpr};

pub(crate) use self::tree::{computes, is_window, returns_set};
use crate::bind::check_lists_of_view;
use crate::catalog::Names;
use crate::catalog::Steps;
use crate::compile::Bound;
use crate::{Catalog, Column, Lowered, OnError, SqlError, Type, View, ViewOptions, syntax, tokens};

const MAX_INNER_VIEWS: usize = 64;

/// How many queries may be in the midst of being lowered, one inside another.
const MAX_DEPTH: usize = 100;

/// Rules copy parts of a query, and each copy is lowered. This many bytes of SQL may be, in all.
const MAX_WORK: usize = 4 << 20;

/// The rewriting of one view's query.
struct Lowering<'a> {
    /// Gains each inner view as soon as a rule asks for it.
    catalog: &'a mut Catalog,
    view: &'a str,
    options: ViewOptions,
    /// Each inner view, after the text of its query.
    inner: Vec<(String, Arc<View>)>,
    depth: usize,
    /// How much of [`MAX_WORK`] has been done.
    work: usize,
}

/// Rewrites the query of a new view, and adds its inner views to `catalog` with that view's
/// `options`. `None` if the query needs no rewriting. An error may leave inner views behind.
///
/// Only a query that `is_new` is refused for relying on an inner order. A view that has one already
/// must not keep its source from being replaced.
pub(crate) fn lower(
    catalog: &mut Catalog,
    view: &str,
    options: ViewOptions,
    query: &mut ast::Query,
    is_new: bool,
) -> Result<Option<Lowered>, SqlError> {
    let written = query.clone();
    let mut lowering = Lowering {
        catalog,
        view,
        options,
        inner: Vec::new(),
        depth: 0,
        work: 0,
    };
    let plain_views = with::expand(&mut lowering, query)?;
    let expanded = query.clone();
    lowering.query(query)?;
    if is_new {
        inner_order::check(&expanded)?;
    }
    if *query == written {
        return Ok(None);
    }
    check_lists_of_view(&Names::new(lowering.catalog), &expanded)?;
    let inner = lowering.inner.iter();
    Ok(Some(Lowered {
        query: printed(query)?,
        inner_views: inner.map(|(_, view)| view.name.clone()).collect(),
        plain_views,
    }))
}

impl Lowering<'_> {
    /// Lowers a query that has no WITH, and reads no column of a query around it.
    fn query(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        self.work += query.to_string().len();
        if self.depth == MAX_DEPTH || self.work > MAX_WORK {
            return Err(SqlError::too_complex());
        }
        self.depth += 1;
        rank_bounds::push_down(query);
        // These two are never inlined, or their large frames would be on the stack at every level.
        if !(self.first_rows(query)? || self.windows(query)?) {
            self.rows(query)?;
        }
        self.depth -= 1;
        Ok(())
    }

    /// The same for a query that has no clause which works on its finished rows.
    fn rows(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        self.set_operations(query)?;
        self.grouping_sets(query)?;
        self.outer_joins_and_subqueries(query)?;
        if let SetExpr::Query(inner) = &mut *query.body {
            self.query(inner)?;
        }
        self.subqueries_in_from(query)
    }

    /// The names and types of the columns of a query that has been lowered.
    fn columns(&self, query: &ast::Query) -> Result<Vec<Column>, SqlError> {
        Ok(Bound::new(self.catalog, query)?.columns())
    }

    /// The type of a qualified expression over some of these `relations`, if it can be told from them
    /// alone. This creates no inner view.
    fn type_of(
        &mut self,
        expr: &ast::Expr,
        relations: &[(String, ast::TableFactor)],
    ) -> Option<Type> {
        Some(self.column_of(expr, relations)?.ty)
    }

    fn column_of(
        &mut self,
        expr: &ast::Expr,
        relations: &[(String, ast::TableFactor)],
    ) -> Option<Column> {
        let read = tree::references(expr);
        let is_read = |(name, _): &&(String, _)| read.iter().any(|it| it.relation == *name);
        let from = tree::list(relations.iter().filter(is_read).map(|(_, factor)| factor));
        let mut query = parse(&format!("SELECT {expr} FROM {from}")).ok()?;
        let mut trial = Lowering {
            catalog: &mut self.catalog.clone(),
            inner: self.inner.clone(),
            ..*self
        };
        let columns = trial.query(&mut query).and_then(|()| trial.columns(&query));
        self.work = trial.work;
        columns.ok()?.into_iter().next()
    }

    /// The inner view of a query that has been lowered. Equal queries share one. Its columns are the
    /// query's, with a number after any name that is repeated.
    fn inner_view(&mut self, query: &ast::Query) -> Result<Arc<View>, SqlError> {
        let text = printed(query)?;
        if let Some((_, view)) = self.inner.iter().find(|(known, _)| *known == text) {
            return Ok(view.clone());
        }
        let what = format!("a view that needs more than {MAX_INNER_VIEWS} inner views");
        syntax::refuse([(self.inner.len() == MAX_INNER_VIEWS, what.as_str())])?;
        let names = tree::distinct_names(self.columns(query)?.into_iter().map(|it| it.name));
        let name = format!("{}#{}", self.view, self.inner.len() + 1);
        let sql = format!(
            "CREATE MATERIALIZED VIEW {} ({}) AS {text}",
            quoted(&name),
            tree::name_list(&names)
        );
        // Errors are passed on, so that the outer view's policy decides about them.
        let options = ViewOptions {
            on_error: OnError::Fail,
            ..self.options
        };
        let view = self.catalog.add_inner_view(&name, sql, options)?;
        self.inner.push((text, view.clone()));
        Ok(view)
    }
}

/// Parses a query that a rule has written.
pub(crate) fn parse(sql: &str) -> Result<ast::Query, SqlError> {
    let source = tokens::split(sql)?.into_iter().next();
    let source = source.ok_or_else(|| SqlError::internal("a rewritten query is empty"))?;
    source.parse(|parser| Ok(*parser.parse_query()?))
}

/// The text of a query, provided that it parses to the same query again.
pub(crate) fn printed(query: &ast::Query) -> Result<String, SqlError> {
    let text = query.to_string();
    match parse(&text) {
        Ok(again) if again == *query => Ok(text),
        Err(error) if error.code == SqlError::too_complex().code => Err(error),
        _ => Err(SqlError::unsupported(format_args!("the query {text}"))),
    }
}

/// A name that stands for itself, whatever its characters.
pub(crate) fn quoted(name: &str) -> ast::Ident {
    ast::Ident::with_quote('"', name)
}
