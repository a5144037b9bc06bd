//! `ALTER ... RENAME TO`.
//!
//! Whatever read the relation goes on reading it, and not the next one to take its old name. No id changes,
//! so no view is built again. The relations that are named after it are renamed too.

use std::collections::BTreeMap;
use std::sync::Arc;

use sqlparser::ast;

use super::readers::{Change, cannot_follow, plain_text, reads, redirect, view_text};
use super::stream_text::StreamText;
use super::{Catalog, PlainView, Steps};
use crate::{SqlError, Stream, View};

/// `catalog` with the relation `old` called `new`.
pub(super) fn renamed(catalog: &Catalog, old: &str, new: &str) -> Result<Catalog, SqlError> {
    let names = new_names(catalog, old, new)?;
    let name_for = |name: &String| names.get(name).unwrap_or(name).clone();
    let follow = |query: &mut ast::Query| {
        let changed = names
            .iter()
            .filter(|(old, new)| redirect(query, old, new, None));
        changed.count() > 0
    };
    let mut next = catalog.clone();
    for (old, name) in &names {
        if let Some(stream) = next.streams.remove(old) {
            (next.streams).insert(name.clone(), Arc::new(under_name(&stream, name)?));
        }
        if let Some(ids) = next.former_ids.remove(old) {
            next.former_ids.insert(name.clone(), ids);
        }
    }
    let streams = next.streams.clone();
    next.edit_views(|old| {
        if !names
            .keys()
            .any(|name| *name == old.name || reads(catalog, old, name))
        {
            return Ok(None);
        }
        let name = name_for(&old.name);
        let sql = match streams.get(&name) {
            Some(table) => table.sql.clone(),
            None => view_text(old, &name, follow)?,
        };
        let mut view = View {
            name,
            sql,
            ..old.clone()
        };
        view.edit_streams(|it| it.name = name_for(&it.name));
        for inner in view.lowered.iter_mut().flat_map(|it| &mut it.inner_views) {
            *inner = name_for(inner);
        }
        Ok::<_, SqlError>(Some(view))
    })?;
    for old in catalog.plain_views() {
        if names
            .keys()
            .any(|name| *name == old.name || old.reads.contains(name))
        {
            let name = name_for(&old.name);
            let view = PlainView {
                sql: plain_text(old, &name, follow)?,
                name: name.clone(),
                reads: old.reads.iter().map(name_for).collect(),
                ..PlainView::clone(old)
            };
            next.plain.remove(&old.name);
            next.plain.insert(name, Arc::new(view));
        }
    }
    for sink in catalog
        .sinks
        .values()
        .filter(|it| names.contains_key(&it.view))
    {
        Arc::make_mut(&mut next.sinks[&sink.name]).view = name_for(&sink.view);
    }
    let change = Change {
        before: catalog,
        after: &next,
    };
    match harmed_view(change, name_for)? {
        Some(view) => Err(cannot_follow(old, &view)),
        None => Ok(next),
    }
}

fn under_name(old: &Stream, name: &str) -> Result<Stream, SqlError> {
    let mut text = StreamText::of(old)?;
    text.name = name.into();
    let mut stream = Stream {
        sql: text.to_string(),
        name: text.name,
        ..old.clone()
    };
    (stream.past.names).retain(|it| *it != old.name && it != name);
    stream.past.names.push(old.name.clone());
    stream.past.renames = old.past.renames.wrapping_add(1);
    Ok(stream)
}

/// A view whose rewritten text does not mean what the old one did.
fn harmed_view(
    change: Change<'_>,
    name_for: impl Fn(&String) -> String,
) -> Result<Option<String>, SqlError> {
    for view in change.before.plain_views() {
        let new = &change.after.plain[&name_for(&view.name)];
        if new != view && !change.spares_plain(view, new)? {
            return Ok(Some(view.name.clone()));
        }
    }
    let mut views = change.before.views().filter(|it| it.table().is_none());
    let harmed = views.find(|view| {
        let new = &change.after.views[&name_for(&view.name)];
        new.sql != view.sql && !change.spares(view, new)
    });
    Ok(harmed.map(|it| it.name.clone()))
}

/// Fails while the relation with this name waits for a new view.
pub(super) fn check_is_settled(catalog: &Catalog, name: &str) -> Result<(), SqlError> {
    match catalog.pending_views().any(|it| it.name == name) {
        true => Err(SqlError::new(
            "55006",
            format!("another statement is still changing \"{name}\""),
        )),
        false => Ok(()),
    }
}

/// The new name of `old`, and those of its inner views or of the relations that hold its bad records.
fn new_names(
    catalog: &Catalog,
    old: &str,
    new: &str,
) -> Result<BTreeMap<String, String>, SqlError> {
    let (_, id) = catalog
        .find(old)
        .ok_or_else(|| SqlError::no_relation(old))?;
    check_is_settled(catalog, old)?;
    let is_companion = |stream: &Stream, id| {
        (stream.topic.as_ref()).is_some_and(|it| [it.rejects, it.rejected()].contains(&id))
    };
    let outer = catalog
        .views()
        .find(|it| it.inner_views().iter().any(|it| it == old));
    let source = catalog.streams().find(|it| is_companion(it, id));
    if let Some(whole) = outer.map(|it| &it.name).or(source.map(|it| &it.name)) {
        let message = format!("\"{old}\" belongs to \"{whole}\": rename that instead");
        return Err(SqlError::new("2BP01", message));
    } else if new.contains('#') && catalog.view(old).is_some() {
        return Err(SqlError::new(
            "42602",
            "# is reserved for the names of inner views",
        ));
    }
    let mut parts = Vec::from_iter(
        catalog
            .view(old)
            .into_iter()
            .flat_map(|it| it.inner_views()),
    );
    if let Some(stream) = catalog.stream(old).filter(|it| it.topic.is_some()) {
        let all = (catalog.streams().map(|it| (it.id, &it.name)))
            .chain(catalog.views().map(|it| (it.id, &it.name)));
        parts.extend(
            all.filter(|(id, _)| is_companion(stream, *id))
                .map(|(_, name)| name),
        );
        parts.extend(catalog.origins_of(stream).map(|it| &it.name));
    }
    let mut names = BTreeMap::new();
    for name in [old]
        .into_iter()
        .chain(parts.into_iter().map(String::as_str))
    {
        if let Some(ending) = name.strip_prefix(old) {
            let renamed = format!("{new}{ending}");
            catalog.is_free(&renamed, false)?;
            names.insert(name.to_owned(), renamed);
        }
    }
    Ok(names)
}
