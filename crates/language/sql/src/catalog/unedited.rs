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
    /// It is the stored text, or what that was before an `ALTER`.
    Unedited,
    /// It means the same in other words.
    Respelled,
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
    if Meaning::of(catalog, file).is_ok_and(|it| it == meant)
        && plans(catalog, &file.query) == compiled
    {
        return Likeness::Respelled;
    }
    let (pins, mut narrowed) = (Pins::of(catalog, &stored.query), file.clone());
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
        true => Likeness::Unedited,
        false => Likeness::Edited,
    }
}

/// What the select lists of a query show.
struct Pins<'a> {
    catalog: &'a Catalog,
    /// For each stream or table that is pinned, how many of its columns that covers. New ones come last.
    widths: BTreeMap<String, usize>,
    /// The old and the present name of each pinned column that has been renamed.
    renamed: BTreeSet<(String, String)>,
    /// The names of all the outputs that are written out.
    outputs: BTreeSet<String>,
}

impl<'a> Pins<'a> {
    fn of(catalog: &'a Catalog, query: &ast::Query) -> Self {
        let mut pins = Self {
            catalog,
            widths: BTreeMap::new(),
            renamed: BTreeSet::new(),
            outputs: BTreeSet::new(),
        };
        let ControlFlow::Continue(()) = walk::nodes(query, &mut pins);
        pins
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
        // A rewriting always writes the schema.
        if let ast::TableFactor::Derived { subquery, .. } = factor
            && let Some((ast::TableFactor::Table { name, .. }, items)) = as_pin(subquery)
            && name.0.len() > 1
            && let Some(stream) =
                (syntax::relation_name(name).ok()).and_then(|it| self.catalog.stream(&it))
        {
            let width = self.widths.entry(stream.name.clone()).or_default();
            for (old, now) in items
                .into_iter()
                .filter_map(|(old, it)| Some((old, syntax::bare_name(it)?)))
            {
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
