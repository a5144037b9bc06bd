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
use crate::{SqlError, Stream, syntax, walk};

/// An earlier name, and the present one.
type Renaming = (String, String);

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
    let is_missed = |stream: &str, list: &[Renaming], renaming: &Renaming| {
        let names_it = |text: &ViewDefinition| {
            let mut without = text.clone();
            let ControlFlow::Continue(()) =
                walk::nodes_mut(&mut *without.query, &mut Hiding(stream, &renaming.0));
            rows(&without) != rows(text)
        };
        let as_before = as_before(&catalog.streams[stream], list, renaming, file);
        rows(&as_before)
            .zip(rows(file))
            .is_some_and(|(before, now)| before != now)
            && names_it(stored)
            && names_it(&as_before)
    };
    pins.lists.iter().find_map(|(stream, list)| {
        // A file with the same pin is a later dump.
        let mut renamings = list
            .iter()
            .filter(|it| it.0 != it.1 && !own.renamed.contains(it));
        renamings.find(|it| is_missed(stream, list, it)).cloned()
    })
}

/// `file`, pinned to the columns of `stream` as if neither `renaming` nor those of `list` that made way for it had
/// happened. It may have followed any others.
fn as_before(
    stream: &Stream,
    list: &[Renaming],
    renaming: &Renaming,
    file: &ViewDefinition,
) -> ViewDefinition {
    let (mut earlier, mut next) = (BTreeMap::new(), Some(renaming));
    while let Some((old, now)) = next
        && earlier.insert(now, old).is_none()
    {
        next = list.iter().find(|it| it.0 == *now);
    }
    let pin = stream.declared_columns().iter().map(|column| {
        let name = match earlier.get(&column.name) {
            Some(&old) => old.clone(),
            None if column.name == renaming.0 => hidden(&column.name),
            None => column.name.clone(),
        };
        (name, Some(ast::Expr::Identifier(quoted(&column.name))))
    });
    let mut text = file.clone();
    redirect(
        &mut text.query,
        &stream.name,
        &stream.name,
        Some(&Vec::from_iter(pin)),
    );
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
