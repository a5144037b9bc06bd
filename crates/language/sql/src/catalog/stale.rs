//! Tells whether a view's file may have missed a renaming, so that an earlier name in it now means something else.
//!
//! An edited file cannot show which meaning its author had in mind. If both are possible, it is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use sqlparser::ast::{self, SelectItem, SetExpr, TableFactor};

use super::meaning::Meaning;
use super::readers::redirect;
use super::unedited::{Pins, Sources, pin_of};
use super::{Catalog, Steps};
use crate::definition::ViewDefinition;
use crate::syntax::quoted;
use crate::{SqlError, syntax, walk};

/// An earlier name, and the present one.
type Renaming = (String, String);
/// A stream's name, and a renaming of one of its columns.
type Undone<'a> = (&'a String, &'a Renaming);

/// Fails if `file` may have missed a renaming, and would move the view `stored` to whatever has taken the earlier name.
/// The view might never get its rows back.
pub(super) fn check_names(
    catalog: &Catalog,
    stored: &ViewDefinition,
    file: &ViewDefinition,
) -> Result<(), SqlError> {
    let column = missed_renaming(catalog, stored, file).map(|it| ("the column ", it));
    let Some((noun, (old, now))) =
        column.or_else(|| Some(("", missed_new_name(catalog, stored, file)?)))
    else {
        return Ok(());
    };
    let why = format!(
        "it reads {noun}\"{now}\", which was called \"{old}\", and its file still has that name. \
         Give the file the present one. If the view should read the new \"{old}\", run CREATE OR REPLACE yourself"
    );
    Err(SqlError::new("55000", why))
}

/// A renaming of a column that the `stored` view names, if `file` can be read as naming it in the same way, and then
/// gives other rows than by the present names.
fn missed_renaming(
    catalog: &Catalog,
    stored: &ViewDefinition,
    file: &ViewDefinition,
) -> Option<Renaming> {
    let [pins, own] = [stored, file].map(|it| Pins::of(catalog, &it.query));
    let rows = |text: &ViewDefinition| Some(Meaning::of(catalog, text).ok()?.rows);
    let all =
        (pins.lists.iter()).flat_map(|(stream, list)| list.iter().map(move |it| (stream, it)));
    // A file with the same pin is a later dump.
    let all = Vec::from_iter(all.filter(|(_, it)| it.0 != it.1 && !own.renamed.contains(it)));
    let is_taken = |(stream, (old, _)): &Undone<'_>| {
        (catalog.streams[*stream].declared_columns().iter()).any(|it| it.name == *old)
    };
    let taken = Vec::from_iter(all.iter().copied().filter(is_taken));
    // Columns whose types have changed together can be bound only if they are undone together.
    let mut choices = all
        .chunks(1)
        .chain([&taken[..], &all[..]].into_iter().filter(|it| it.len() > 1));
    choices.find_map(|undone| {
        let as_before = as_before(catalog, &pins.lists, undone, file);
        rows(&as_before)
            .zip(rows(file))
            .filter(|(before, now)| before != now)?;
        let is_named = |(stream, (old, _)): &&Undone<'_>| {
            [stored, &as_before].into_iter().all(|text| {
                let mut without = text.clone();
                let ControlFlow::Continue(()) =
                    walk::nodes_mut(&mut *without.query, &mut Hiding(stream, old));
                rows(&without) != rows(text)
            })
        };
        undone.iter().find(is_named).map(|it| it.1.clone())
    })
}

/// `file`, pinned to its streams' columns as if neither the `undone` renamings nor those of `lists` that made way for
/// them had happened. It may have followed any others.
fn as_before(
    catalog: &Catalog,
    lists: &BTreeMap<String, Vec<Renaming>>,
    undone: &[Undone<'_>],
    file: &ViewDefinition,
) -> ViewDefinition {
    let mut text = file.clone();
    for (stream, list) in lists {
        let mut earlier = BTreeMap::new();
        for (_, renaming) in undone.iter().filter(|it| it.0 == stream) {
            let mut next = Some(*renaming);
            while let Some((old, now)) = next
                && earlier.insert(now, old).is_none()
            {
                next = list.iter().find(|it| it.0 == *now);
            }
        }
        let pin = catalog.streams[stream]
            .declared_columns()
            .iter()
            .map(|column| {
                let name = match earlier.get(&column.name) {
                    Some(&old) => old.clone(),
                    None if earlier.values().any(|it| **it == column.name) => hidden(&column.name),
                    None => column.name.clone(),
                };
                (name, Some(ast::Expr::Identifier(quoted(&column.name))))
            });
        if !earlier.is_empty() {
            redirect(&mut text.query, stream, stream, Some(&Vec::from_iter(pin)));
        }
    }
    text
}

/// A name by which only `*` reaches a column.
fn hidden(name: &str) -> String {
    format!("#{name}")
}

/// In the pins of a stream, makes an earlier name [`hidden`].
struct Hiding<'a>(&'a str, &'a str);

impl ast::VisitorMut for Hiding<'_> {
    type Break = std::convert::Infallible;

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Self::Break> {
        if pin_of(factor).is_some_and(|(stream, _)| stream == self.0)
            && let TableFactor::Derived { subquery, .. } = factor
            && let SetExpr::Select(select) = &mut *subquery.body
        {
            for item in &mut select.projection {
                if let SelectItem::ExprWithAlias { alias, .. } = item
                    && syntax::name(alias) == self.1
                {
                    *alias = quoted(&hidden(self.1));
                }
            }
        }
        ControlFlow::Continue(())
    }
}

/// A renaming of a relation that the `stored` view reads, if `file` has the earlier name where the view does
/// not, and nothing shows that it knows the present one.
fn missed_new_name(
    catalog: &Catalog,
    stored: &ViewDefinition,
    file: &ViewDefinition,
) -> Option<Renaming> {
    let (before, after) = (Sources::of(&stored.query), Sources::of(&file.query));
    let earlier_names = |now: &String| {
        let stream = catalog.stream(now);
        let recorded = stream.map_or(&[][..], |it| &it.past.names);
        // Views keep no names, nor did format 27. But a renaming leaves a mark in the text, with the alias by which
        // the file knows the relation. An edit that gives that alias to an older relation is taken at its word.
        let marks = (before.redirected.iter()).filter(|(of, _)| of == now && recorded.is_empty());
        let aliases = BTreeSet::from_iter(marks.map(|(_, alias)| alias));
        let id = |name: &str| catalog.find(name).map(|(_, id)| id);
        let marked = after.aliases.iter().filter(|(of, alias)| {
            aliases.contains(of)
                || aliases.contains(alias) && (stream.is_some() || id(of) > id(now))
        });
        let names = recorded.iter().chain(marked.map(|(of, _)| of));
        Vec::from_iter(names.filter(|it| *it != now).cloned())
    };
    let earlier = BTreeMap::from_iter(before.names.iter().map(|it| (it, earlier_names(it))));
    let is_stale = |old: &&String| {
        let mut uses = after.aliases.difference(&before.aliases);
        let has_passed_on = earlier.get(old).is_some_and(|it| !it.is_empty());
        after.names.contains(*old)
            && (!before.names.contains(*old) || has_passed_on && uses.any(|(of, _)| of == *old))
    };
    // After a swap or a rotation, a stale file has the present name too.
    let is_known = |now| after.names.contains(now) && earlier.values().all(|it| !it.contains(now));
    let mut unknown = earlier.iter().filter(|(now, _)| !is_known(**now));
    unknown.find_map(|(now, names)| Some((names.iter().find(is_stale)?.clone(), (*now).clone())))
}
