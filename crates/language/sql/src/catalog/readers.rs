//! Rewrites the texts that read a relation, so that they mean the same after it has been altered.
//!
//! A plain view's text is bound at each use. A materialized view's is bound again when a view that it reads
//! is replaced, and users copy it. So a use of a renamed relation gets the new name, under its old one as an
//! alias. If the columns change, and the text could notice, the use is *pinned*: it becomes a subquery
//! that lists the columns which the relation had, under the names that they had.
//!
//! **Invariant:** a text is stored only if it [means](Meaning) what it did. Otherwise the `ALTER` is refused.
//!
//! A pin never leaves out a column that a list of aliases names by position, since the next would take its
//! place. The view then still uses that column, so it cannot be dropped.

use std::ops::ControlFlow;

use sqlparser::ast::{self, SelectItem, SetExpr, TableAlias, TableFactor, VisitorMut};

use super::meaning::{Meaning, apart, plans};
use super::{Catalog, PlainText, view_definition};
use crate::definition::ViewDefinition;
use crate::syntax::quoted;
use crate::{PlainView, SqlError, View, quote_identifier, syntax, time_windows, walk};

/// For each column that a relation had, its name and what now stands for it, if anything.
pub(super) type Pin = [(String, Option<ast::Expr>)];

/// Makes each use of the relation `old` in `query` a use of `new`, through `pin` if there is one.
/// Returns whether that changed anything.
pub(super) fn redirect(query: &mut ast::Query, old: &str, new: &str, pin: Option<&Pin>) -> bool {
    let before = query.to_string();
    let mut rewriting = Rewriting {
        old,
        new,
        pin,
        hidden_by: 0,
        enclosing: Vec::new(),
        is_in_pin: false,
    };
    rewriting.visit(query);
    query.to_string() != before
}

/// A catalog before an `ALTER`, and after it.
#[derive(Clone, Copy)]
pub(super) struct Change<'a> {
    pub before: &'a Catalog,
    pub after: &'a Catalog,
}

impl Change<'_> {
    /// Whether the text `new` means after it what `old` meant before. `None` if that meant nothing to this build.
    fn keeps(self, old: &ViewDefinition, new: &ViewDefinition) -> Option<bool> {
        let meant = Meaning::of(self.before, old).ok()?;
        Some(Meaning::of(self.after, new).is_ok_and(|it| it == meant))
    }

    /// Whether `text` cannot tell the two apart.
    pub fn is_hidden_from(self, text: &ViewDefinition) -> bool {
        self.keeps(text, text) == Some(true)
            && plans(self.before, &text.query) == plans(self.after, &text.query)
    }

    /// Whether the rewritten text of a materialized view is as good as the old.
    pub fn spares(self, old: &View, new: &View) -> bool {
        let text = |view: &View| apart(|| view_definition(&view.sql));
        let Ok(old) = text(old) else {
            return true;
        };
        text(new).is_ok_and(|new| {
            self.keeps(&old, &new) != Some(false)
                && (plans(self.after, &new.query).is_some()
                    || plans(self.before, &old.query).is_none())
        })
    }

    /// The same for a plain view.
    pub fn spares_plain(self, old: &PlainView, new: &PlainView) -> Result<bool, SqlError> {
        Ok(self.keeps(&apart(|| old.definition())?, &apart(|| new.definition())?) != Some(false))
    }
}

/// The refusal of an `ALTER` of `relation` that `view` would not survive.
pub(super) fn cannot_follow(relation: &str, view: &str) -> SqlError {
    let message = format!(
        "cannot alter {relation} because the definition of view {view} cannot be rewritten to mean what it does: \
         replace or drop that view first"
    );
    SqlError::new("2BP01", message)
}

/// The relation of a query that has the form of a pin, and the name and the value of each column.
pub(super) fn as_pin(query: &ast::Query) -> Option<(&TableFactor, Vec<(String, &ast::Expr)>)> {
    let SetExpr::Select(select) = &*query.body else {
        return None;
    };
    // Renaming the relation gives it an alias.
    let from = &select.from.first()?.relation;
    let TableFactor::Table {
        alias, args: None, ..
    } = from
    else {
        return None;
    };
    let items = select.projection.iter().map(|item| {
        let (name, expr) = match item {
            SelectItem::UnnamedExpr(expr) => (syntax::bare_name(expr)?, expr),
            SelectItem::ExprWithAlias { expr, alias } => (syntax::name(alias), expr),
            _ => return None,
        };
        let is_null =
            matches!(expr, ast::Expr::Cast { .. }) && expr.to_string().starts_with("CAST(NULL AS");
        (is_null || syntax::bare_name(expr).is_some()).then_some((name, expr))
    });
    let items = Option::from_iter(items)?;
    let list = Vec::from_iter(select.projection.iter().map(ToString::to_string)).join(", ");
    let keeps_names = alias.iter().all(|it| it.columns.is_empty());
    (keeps_names && query.to_string() == format!("SELECT {list} FROM {from}"))
        .then_some((from, items))
}

/// Whether the text of `view` may name the relation `name`.
pub(super) fn reads(catalog: &Catalog, view: &View, name: &str) -> bool {
    let pending = catalog
        .pending_views()
        .filter(|it| view.inner_views().contains(&it.name));
    let inner = catalog.inner_views(view).chain(pending).map(|it| &**it);
    let mut streams = inner.chain([view]).flat_map(View::streams);
    streams.any(|it| it.name == name)
        || (catalog.plain_view(name)).is_some_and(|it| view.plain_views().contains(&it.id))
}

/// The statement of `view` under `name`, after `edit` has said whether it changed the query.
pub(super) fn view_text(
    view: &View,
    name: &str,
    edit: impl FnOnce(&mut ast::Query) -> bool,
) -> Result<String, SqlError> {
    skewproof_query::effort::start_again();
    let mut text = match view_definition(&view.sql) {
        Ok(text) => text,
        // What cannot be parsed cannot be misread either.
        Err(_) => return Ok(view.sql.clone()),
    };
    if !edit(&mut text.query) && name == view.name {
        return Ok(view.sql.clone());
    }
    statement(name, &text)
}

/// The statement that creates `text` under `name`.
pub(super) fn statement(name: &str, text: &ViewDefinition) -> Result<String, SqlError> {
    let list = |before: &str, items: Vec<String>| match items.is_empty() {
        true => String::new(),
        false => format!("{before}({})", items.join(", ")),
    };
    Ok(format!(
        "CREATE MATERIALIZED VIEW {}{}{}{} AS {}",
        if text.if_not_exists {
            "IF NOT EXISTS "
        } else {
            ""
        },
        quote_identifier(name),
        list(
            " ",
            text.column_names
                .iter()
                .map(|it| quote_identifier(it).to_string())
                .collect()
        ),
        list(
            " WITH ",
            text.options.iter().map(ToString::to_string).collect()
        ),
        printed(&text.query)?
    ))
}

/// The same for a plain view.
pub(super) fn plain_text(
    view: &PlainView,
    name: &str,
    edit: impl FnOnce(&mut ast::Query) -> bool,
) -> Result<String, SqlError> {
    skewproof_query::effort::start_again();
    let mut query = view.query()?;
    if !edit(&mut query) && name == view.name {
        return Ok(view.sql.clone());
    }
    let columns = view.columns.iter().map(|it| quote_identifier(&it.name));
    let (columns, query) = (Vec::from_iter(columns).join(", "), printed(&query)?);
    Ok(format!(
        "CREATE VIEW {} ({columns}) AS {query}",
        quote_identifier(name)
    ))
}

/// The text of a query, provided that it parses to the same query again.
fn printed(query: &ast::Query) -> Result<String, SqlError> {
    let text = skewproof_query::stored_text::with_as_of_joins(query.to_string());
    match crate::tokens::query(&text) {
        Ok(again) if again == *query => Ok(text),
        Err(error) if error.code == SqlError::too_complex().code => Err(error),
        _ => Err(SqlError::unsupported(format_args!("the query {text}"))),
    }
}

struct Rewriting<'a> {
    old: &'a str,
    new: &'a str,
    pin: Option<&'a Pin>,
    /// How many WITH queries in scope are called `old`.
    hidden_by: usize,
    /// For each query that is being visited, its WITH clause, and `hidden_by` outside it.
    enclosing: Vec<(Option<ast::With>, usize)>,
    /// Whether the next use of the relation is pinned already.
    is_in_pin: bool,
}

fn item(expr: &ast::Expr, name: &str) -> SelectItem {
    match syntax::bare_name(expr).as_deref() == Some(name) {
        true => SelectItem::UnnamedExpr(expr.clone()),
        false => SelectItem::ExprWithAlias {
            expr: expr.clone(),
            alias: quoted(name),
        },
    }
}

impl Rewriting<'_> {
    fn visit(&mut self, query: &mut ast::Query) {
        let ControlFlow::Continue(()) = walk::nodes_mut(query, self);
    }

    fn is_use(&self, factor: &TableFactor) -> bool {
        matches!(factor, TableFactor::Table { name, args: None, .. }
            if syntax::relation_name(name).is_ok_and(|name| name == self.old)
                && (self.hidden_by == 0 || name.0.len() > 1))
    }

    /// Brings `query` up to date if it has the form of a pin, so that pins do not pile up. Its first
    /// `aliased` columns are named by their positions.
    fn update_pin(&self, query: &mut ast::Query, aliased: usize) -> Option<()> {
        let pin = self.pin?;
        let (_, written) = as_pin(query).filter(|(from, _)| self.is_use(from))?;
        let mut items = Vec::new();
        for (name, expr) in written {
            let now = match syntax::bare_name(expr) {
                Some(column) => pin.iter().find(|it| it.0 == column)?.1.as_ref(),
                None => Some(expr),
            };
            let now = now.or((items.len() < aliased).then_some(expr));
            items.extend(now.map(|expr| item(expr, &name)));
        }
        if let SetExpr::Select(select) = &mut *query.body {
            select.projection = items;
        }
        Some(())
    }
}

impl VisitorMut for Rewriting<'_> {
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

    /// The use gets an alias, which has no schema.
    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Self::Break> {
        if let ast::Expr::CompoundIdentifier(parts) = expr
            && let [schema, relation, _] = &parts[..]
            && (syntax::name(schema), syntax::name(relation)) == ("public".into(), self.old.into())
        {
            parts.remove(0);
        }
        ControlFlow::Continue(())
    }

    /// TUMBLE, HOP and the functions for metrics name their relation in an argument, so they are written out first.
    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Self::Break> {
        if let Ok(Some(windows)) = time_windows::as_subquery(factor) {
            *factor = windows;
        }
        if let TableFactor::Derived {
            subquery, alias, ..
        } = factor
        {
            let aliased = alias.as_ref().map_or(0, |it| it.columns.len());
            self.is_in_pin = self.update_pin(subquery, aliased).is_some();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Self::Break> {
        if self.is_use(factor)
            && !std::mem::take(&mut self.is_in_pin)
            && let TableFactor::Table { name, alias, .. } = factor
        {
            // With its schema, the new name cannot mean a WITH query.
            *name = vec![ast::Ident::new("public"), quoted(self.new)].into();
            let alias = alias.get_or_insert_with(|| TableAlias {
                explicit: true,
                name: quoted(self.old),
                at: None,
                columns: Vec::new(),
            });
            if let Some(pin) = self.pin {
                let items = pin.iter().enumerate().filter_map(|(at, (name, now))| {
                    let kept =
                        (at < alias.columns.len()).then(|| ast::Expr::Identifier(quoted(name)));
                    Some(item(now.as_ref().or(kept.as_ref())?, name))
                });
                let mut select =
                    syntax::select_from(name.clone()).unwrap_or_else(|error| crate::abandon(error));
                select.projection = items.collect();
                *factor = TableFactor::Derived {
                    lateral: false,
                    subquery: Box::new(syntax::query_of(SetExpr::Select(select))),
                    alias: Some(alias.clone()),
                    sample: None,
                };
            }
        }
        ControlFlow::Continue(())
    }
}
