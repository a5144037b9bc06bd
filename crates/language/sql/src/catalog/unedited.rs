//! Tells whether a view's file has been edited, though an `ALTER` may have rewritten the stored text.
//!
//! A file is unedited if it means the stored view, either as it stands or without the columns that its sources have
//! gained since. The stored text says which those are: a view that would have noticed them has been
//! [pinned](super::readers) to the earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use sqlparser::ast::{self, SelectItem};

use super::Catalog;
use super::meaning::{Meaning, plans, unnamed_uses};
use super::readers::{as_pin, redirect};
use crate::definition::ViewDefinition;
use crate::syntax::quoted;
use crate::{Column, syntax, walk};

/// How a file's definition stands to the stored one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Likeness {
    /// It means the stored view, and asks no less of its sources.
    Unedited,
    /// It means the same, but would let a source change where the stored text does not, as with a list for `*`.
    Loosened,
    Edited,
}

pub(super) fn likeness(
    catalog: &Catalog,
    stored: &ViewDefinition,
    file: &ViewDefinition,
) -> Likeness {
    if stored.column_names == file.column_names && stored.query == file.query {
        return Likeness::Unedited;
    }
    let Ok(meant @ Meaning { is_exact: true, .. }) = Meaning::of(catalog, stored) else {
        return Likeness::Edited;
    };
    let compiled = plans(catalog, &stored.query);
    let (pins, mut narrowed) = (Pins::of(catalog, &stored.query), file.clone());
    if Meaning::of(catalog, file).is_ok_and(|it| it == meant)
        && plans(catalog, &file.query) == compiled
    {
        return pins.likeness_of_equals(&stored.query, &file.query);
    }
    for (name, width) in &pins.widths {
        let columns = catalog.streams[name].declared_columns()[..*width].iter();
        let pin = columns.map(|it| {
            (
                it.name.clone(),
                Some(ast::Expr::Identifier(quoted(&it.name))),
            )
        });
        redirect(&mut narrowed.query, name, name, Some(&Vec::from_iter(pin)));
    }
    // A view keeps the name of a column that `*` has given it.
    let named = Pins::of(catalog, &file.query).outputs;
    let is_same = |(old, new): (&Column, &Column)| {
        let was_renamed = pins.renamed.contains(&(old.name.clone(), new.name.clone()))
            && !named.contains(&new.name)
            && !file.column_names.contains(&new.name);
        (old.name == new.name || was_renamed) && (old.ty, old.declared) == (new.ty, new.declared)
    };
    let is_unedited = !pins.widths.is_empty()
        && unnamed_uses(&file.query) <= unnamed_uses(&stored.query)
        && Meaning::of(catalog, &narrowed).is_ok_and(|it| {
            it.is_exact
                && it.rows == meant.rows
                && meant.columns.iter().zip(&it.columns).all(is_same)
        })
        && plans(catalog, &narrowed.query) == compiled;
    match is_unedited {
        true => pins.likeness_of_equals(&stored.query, &file.query),
        false => Likeness::Edited,
    }
}

/// The names that a query may use for relations and for columns, apart from those in its pins' lists.
#[derive(Default)]
pub(super) struct Sources {
    pub names: BTreeSet<String>,
    /// Each relation, with its pin's alias, its own, or else its name.
    pub aliases: BTreeSet<(String, String)>,
    /// Those of them that are written just as `RENAME TO` leaves them.
    pub redirected: BTreeSet<(String, String)>,
    /// Each column's name, and whether it stands without a relation's.
    columns: BTreeSet<(String, bool)>,
    with_queries: BTreeSet<String>,
    /// How many of the next expressions are a pin's.
    pinned: usize,
    /// The alias of the pin that the next relation stands in.
    pin: Option<String>,
}

impl Sources {
    pub fn of(query: &ast::Query) -> Self {
        let mut sources = Self::default();
        let query = written_out(query);
        let ControlFlow::Continue(()) = walk::nodes(&query, &mut sources);
        // A rewriting knows where such a name means a relation after all.
        for name in &sources.with_queries {
            if !redirect(&mut query.clone(), name, &format!("{name}_"), None) {
                sources.names.remove(name);
            }
        }
        sources
    }
}

/// `query` with subqueries for its windows and its functions for metrics, as after an `ALTER`.
fn written_out(query: &ast::Query) -> ast::Query {
    let mut query = query.clone();
    redirect(&mut query, "", "", None);
    query
}

/// The relation of `factor` if that is a pin, and the name and the value of each column.
pub(super) fn pin_of(factor: &ast::TableFactor) -> Option<(String, Vec<(String, &ast::Expr)>)> {
    let ast::TableFactor::Derived { subquery, .. } = factor else {
        return None;
    };
    let (ast::TableFactor::Table { name, .. }, items) = as_pin(subquery)? else {
        return None;
    };
    // A rewriting always writes the schema.
    let relation = syntax::relation_name(name)
        .ok()
        .filter(|_| name.0.len() > 1)?;
    Some((relation, items))
}

impl ast::Visitor for Sources {
    type Break = std::convert::Infallible;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Self::Break> {
        let named = query.with.iter().flat_map(|it| &it.cte_tables);
        (self.with_queries).extend(named.map(|it| syntax::name(&it.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<Self::Break> {
        if let ast::TableFactor::Table { name, alias, .. } = factor
            && let Ok(relation) = syntax::relation_name(name)
        {
            let called = alias.as_ref().map(|it| syntax::name(&it.name));
            let pair = (relation.clone(), called.unwrap_or_else(|| relation.clone()));
            if alias.is_some() && name.to_string() == format!("public.{}", quoted(&relation)) {
                self.redirected.insert(pair.clone());
            }
            self.aliases
                .insert((pair.0, self.pin.take().unwrap_or(pair.1)));
            self.names.insert(relation);
        } else if let Some((_, items)) = pin_of(factor) {
            if let ast::TableFactor::Derived { alias, .. } = factor {
                self.pin = alias.as_ref().map(|it| syntax::name(&it.name));
            }
            self.pinned = items
                .iter()
                .filter_map(|it| syntax::bare_name(it.1))
                .count();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Self::Break> {
        match expr {
            ast::Expr::Identifier(_) if self.pinned > 0 => self.pinned -= 1,
            ast::Expr::Identifier(it) => {
                (self.columns).extend([true, false].map(|is_bare| (syntax::name(it), is_bare)));
            }
            ast::Expr::CompoundIdentifier(parts) => {
                (self.columns).extend(parts.last().map(|it| (syntax::name(it), false)));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// What the select lists of a query show.
pub(super) struct Pins<'a> {
    catalog: &'a Catalog,
    /// For each stream or table that is pinned, how many of its columns that covers. New ones come last.
    widths: BTreeMap<String, usize>,
    /// The old and the present name of each pinned column that has been renamed.
    pub renamed: BTreeSet<(String, String)>,
    /// The same for all the columns of each stream's widest pin, in order.
    pub lists: BTreeMap<String, Vec<(String, String)>>,
    /// The names of all the outputs that are written out.
    outputs: BTreeSet<String>,
}

impl<'a> Pins<'a> {
    pub fn of(catalog: &'a Catalog, query: &ast::Query) -> Self {
        let mut pins = Self {
            catalog,
            widths: BTreeMap::new(),
            renamed: BTreeSet::new(),
            lists: BTreeMap::new(),
            outputs: BTreeSet::new(),
        };
        let ControlFlow::Continue(()) = walk::nodes(query, &mut pins);
        pins
    }

    /// That of a `file` which means what the `stored` text with these pins does. A source cannot lose a column that
    /// a reader names, gain one whose name it uses bare, or change at all under `*`.
    fn likeness_of_equals(&self, stored: &ast::Query, file: &ast::Query) -> Likeness {
        let [before, after] = [stored, file].map(|it| Sources::of(it).columns);
        let is_renamed = |name: &String| {
            self.renamed
                .iter()
                .any(|(old, now)| old == name && now != name)
        };
        let has_fewer_names = before.difference(&after).any(|(name, _)| !is_renamed(name));
        match has_fewer_names
            || unnamed_uses(&written_out(file)) < unnamed_uses(&written_out(stored))
        {
            true => Likeness::Loosened,
            false => Likeness::Unedited,
        }
    }
}

impl ast::Visitor for Pins<'_> {
    type Break = std::convert::Infallible;

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Self::Break> {
        self.outputs
            .extend(select.projection.iter().filter_map(|item| match item {
                SelectItem::UnnamedExpr(expr) => Some(syntax::output_name(expr)),
                SelectItem::ExprWithAlias { alias, .. } => Some(syntax::name(alias)),
                _ => None,
            }));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<Self::Break> {
        if let Some((relation, items)) = pin_of(factor)
            && let Some(stream) = self.catalog.stream(&relation)
        {
            let width = self.widths.entry(stream.name.clone()).or_default();
            let named = |(old, it)| Some((old, syntax::bare_name(it)?));
            let list = Vec::from_iter(items.into_iter().filter_map(named));
            let widest = self.lists.entry(stream.name.clone()).or_default();
            if list.len() > widest.len() {
                widest.clone_from(&list);
            }
            for (old, now) in list {
                let place = stream
                    .declared_columns()
                    .iter()
                    .position(|it| it.name == now);
                *width = place.map_or(0, |at| at + 1).max(*width);
                self.renamed.insert((old, now));
            }
        }
        ControlFlow::Continue(())
    }
}
