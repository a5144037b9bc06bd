//! `ALTER VIEW ... RENAME TO`, for plain views.
//!
//! Whatever read the view goes on reading it, and not the next view to take its old name. A plain
//! view's text is bound at each use, so that text is rewritten. A materialized view has the query
//! written out in it already, and knows its plain views by id.

use std::ops::ControlFlow;
use std::sync::Arc;

use sqlparser::ast::{self, TableAlias, TableFactor, VisitorMut};

use super::{Catalog, PlainText, PlainView, Steps};
use crate::definition::Kind;
use crate::lower::{printed, quoted};
use crate::{SqlError, quote_identifier, syntax, time_windows, walk};

/// Renames a relation.
pub(super) trait Rename: Sized {
    fn rename(&mut self, old: &str, new: &str, if_exists: bool) -> Result<(), SqlError>;
}

impl Rename for Catalog {
    fn rename(&mut self, old: &str, new: &str, if_exists: bool) -> Result<(), SqlError> {
        match self.find(old) {
            Some((Kind::PlainView, _)) => self.is_free(new, false)?,
            Some((kind, _)) => {
                return Err(SqlError::unsupported(format_args!("renaming a {kind}")));
            }
            None if if_exists => return Ok(()),
            None => return Err(SqlError::no_relation(old)),
        };
        let renamed = self.plain_views().map(|view| {
            let view = match view.name == old || view.reads.contains(old) {
                true => Arc::new(view.after_renaming(old, new)?),
                false => view.clone(),
            };
            Ok((view.name.clone(), view))
        });
        self.plain = renamed.collect::<Result<_, SqlError>>()?;
        Ok(())
    }
}

/// Follows a relation to its new name.
trait Renamed: Sized {
    fn after_renaming(&self, old: &str, new: &str) -> Result<Self, SqlError>;
}

impl Renamed for PlainView {
    fn after_renaming(&self, old: &str, new: &str) -> Result<Self, SqlError> {
        let renamed = |name: &String| if name == old { new } else { name }.to_owned();
        let (name, mut query) = (renamed(&self.name), self.query()?);
        Renaming {
            old,
            new,
            hidden_by: 0,
            enclosing: Vec::new(),
        }
        .visit(&mut query);
        let columns = self.columns.iter().map(|it| quote_identifier(&it.name));
        let (columns, query) = (Vec::from_iter(columns).join(", "), printed(&query)?);
        Ok(Self {
            sql: format!(
                "CREATE VIEW {} ({columns}) AS {query}",
                quote_identifier(&name)
            ),
            name,
            reads: self.reads.iter().map(renamed).collect(),
            ..self.clone()
        })
    }
}

/// Makes each use of the relation `old` a use of `new`, under the alias that it had.
struct Renaming<'a> {
    old: &'a str,
    new: &'a str,
    /// How many WITH queries in scope are called `old`.
    hidden_by: usize,
    /// For each query that is being visited, its WITH clause, and `hidden_by` outside it.
    enclosing: Vec<(Option<ast::With>, usize)>,
}

impl Renaming<'_> {
    fn visit(&mut self, query: &mut ast::Query) {
        let ControlFlow::Continue(()) = walk::nodes_mut(query, self);
    }
}

impl VisitorMut for Renaming<'_> {
    type Break = std::convert::Infallible;

    /// A WITH query is in scope only after its own definition, so those are visited here, in order.
    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Self::Break> {
        let (mut with, outside) = (query.with.take(), self.hidden_by);
        for named in with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            self.visit(&mut named.query);
            self.hidden_by += usize::from(syntax::name(&named.alias.name) == self.old);
        }
        self.enclosing.push((with, outside));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Self::Break> {
        (query.with, self.hidden_by) = self.enclosing.pop().unwrap_or_default();
        ControlFlow::Continue(())
    }

    /// TUMBLE and HOP name their relation in an argument, so they are written out first.
    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Self::Break> {
        if let Ok(Some(windows)) = time_windows::as_subquery(factor) {
            *factor = windows;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Self::Break> {
        if let TableFactor::Table {
            name,
            alias,
            args: None,
            ..
        } = factor
            && syntax::relation_name(name).is_ok_and(|name| name == self.old)
            && (self.hidden_by == 0 || name.0.len() > 1)
        {
            // With its schema, the new name cannot mean a WITH query.
            *name = vec![ast::Ident::new("public"), quoted(self.new)].into();
            alias.get_or_insert_with(|| TableAlias {
                explicit: true,
                name: quoted(self.old),
                at: None,
                columns: Vec::new(),
            });
        }
        ControlFlow::Continue(())
    }
}
