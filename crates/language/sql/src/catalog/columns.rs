//! `ADD COLUMN`, `DROP COLUMN` and `RENAME COLUMN`.
//!
//! A stream changes at once, and its views stay as they were compiled, since they read it by slot. So does a
//! table whose column is renamed. But a table's view holds every column. To gain or lose one, the table
//! gets a new view in a [`Replacement`], and its stream changes when that takes over. The views that read
//! the table are replaced by copies that read the new one.

use std::collections::BTreeSet;
use std::sync::Arc;

use sqlparser::ast;

use super::meaning::apart;
use super::readers::{Change, cannot_follow, plain_text, reads, redirect, view_text};
use super::rename::check_is_settled;
use super::stream_text::StreamText;
use super::{Catalog, MAX_COLUMNS, PlainText, Replace, view_definition};
use crate::definition::{ColumnChange, ViewDefinition};
use crate::syntax::quoted;
use crate::{Past, PlainView, Replacement, SqlError, Stream, View, syntax};

/// Alters the stream `old`, and returns the id of the replacement that this needs, if any. An error may
/// leave `catalog` half changed.
pub(super) fn alter(
    catalog: &mut Catalog,
    old: &Stream,
    changes: Vec<ColumnChange>,
) -> Result<Option<u64>, SqlError> {
    check_is_settled(catalog, &old.name)?;
    if let Some(table) = catalog.table_of_origins(old) {
        return Err(super::origins::belongs(old, table));
    }
    let new = changes.into_iter().try_fold(old.clone(), changed)?;
    let new = Arc::new(super::declare::fill_added_columns(old, new)?);
    if *new == *old {
        return Ok(None);
    }
    let before = catalog.clone();
    check_dropped_columns(&before, old, &new)?;
    pin_readers(catalog, old, &new)?;
    match before.view(&old.name) {
        Some(rows)
            if (new.slots_used(), new.columns.len()) != (old.slots_used(), old.columns.len()) =>
        {
            return Ok(Some(replace_table(catalog, rows, old, new)));
        }
        Some(rows) => {
            let rows = Arc::new(with_column_names(rows, &new));
            catalog.views.insert(new.name.clone(), rows);
        }
        None => {}
    }
    catalog.streams.insert(new.name.clone(), new);
    Ok(None)
}

/// Whether every plain view would keep its meaning if the stream of that name became `new`.
pub(super) fn suits_plain_views(catalog: &Catalog, new: &Arc<Stream>) -> bool {
    let (before, after) = (catalog, &with_stream(catalog, new));
    let mut readers = (catalog.plain_views()).filter(|it| it.reads.contains(&new.name));
    readers.all(|view| Change { before, after }.spares_plain(view, view) == Ok(true))
}

/// A catalog in which texts are bound as they will be once `new` is in place.
fn with_stream(catalog: &Catalog, new: &Arc<Stream>) -> Catalog {
    let mut after = catalog.clone();
    if let Some((old, rows)) = catalog
        .view(&new.name)
        .zip(View::of_table(new, catalog.seed()))
    {
        (after.views).insert(new.name.clone(), Arc::new(View { id: old.id, ..rows }));
    }
    after.streams.insert(new.name.clone(), new.clone());
    after
}

/// Pins the texts that could tell `new` from `old`. Fails if one then means something else.
fn pin_readers(catalog: &mut Catalog, old: &Stream, new: &Arc<Stream>) -> Result<(), SqlError> {
    let (before, mut after) = (&catalog.clone(), with_stream(catalog, new));
    // Two changes that are each harmless can together give a NATURAL JOIN another column.
    let is_alone = before.replacements().iter().all(|it| it.stream.is_none());
    let can_stay = |change: Change<'_>, text: Result<ViewDefinition, SqlError>| {
        is_alone && text.is_ok_and(|it| change.is_hidden_from(&it))
    };
    let refusal = |view: &str| match &new.past.dropped[old.past.dropped.len()..] {
        [] => cannot_follow(&old.name, view),
        dropped => {
            let names = Vec::from_iter(dropped.iter().map(|it| it.1.name.as_str()));
            in_use(old, &names.join(" or "), view)
        }
    };
    let mut plain = Vec::from_iter(
        before
            .plain_views()
            .filter(|it| it.reads.contains(&old.name)),
    );
    // Each then comes after those that it reads.
    plain.sort_by_key(|it| it.reads.len());
    for view in plain {
        let change = Change {
            before,
            after: &after,
        };
        if !can_stay(change, apart(|| view.definition())) {
            let pinned = Arc::new(PlainView {
                sql: plain_text(view, &view.name, |query| pin(query, old, new, false))?,
                ..PlainView::clone(view)
            });
            if !change.spares_plain(view, &pinned)? {
                return Err(refusal(&view.name));
            }
            after.plain.insert(view.name.clone(), pinned);
        }
    }
    let change = Change {
        before,
        after: &after,
    };
    catalog.plain = after.plain.clone();
    catalog.edit_views(|view| {
        if view.table().is_some()
            || !reads(before, view, &old.name)
            || can_stay(change, apart(|| view_definition(&view.sql)))
        {
            return Ok(None);
        }
        let pinned = View {
            sql: view_text(view, &view.name, |query| pin(query, old, new, true))?,
            ..view.clone()
        };
        match change.spares(view, &pinned) {
            true => Ok((pinned.sql != view.sql).then_some(pinned)),
            false => Err(refusal(&view.name)),
        }
    })
}

fn changed(mut old: Stream, change: ColumnChange) -> Result<Stream, SqlError> {
    let (mut text, mut dropped) = (StreamText::of(&old)?, old.past.dropped.clone());
    let mut slots = Vec::from_iter((0..old.columns.len()).map(|at| old.slot(at)));
    let error = |code, column: &str, what: &str| {
        SqlError::new(
            code,
            format!("column \"{column}\" of relation \"{}\" {what}", old.name),
        )
    };
    match change {
        ColumnChange::Add {
            column,
            if_not_exists,
        } => {
            let name = syntax::name(&column.name);
            match text.position(&name) {
                Some(_) if if_not_exists => return Ok(old),
                Some(_) => return Err(error("42701", &name, "already exists")),
                None if old.slots_used() >= MAX_COLUMNS => {
                    return Err(error(
                        "54011",
                        &name,
                        "is one too many, counting those that were dropped",
                    ));
                }
                None => {}
            }
            if let Some(option) = column
                .options
                .iter()
                .find(|it| it.option != ast::ColumnOption::Null)
            {
                let what = format_args!(
                    "{option} on a column that is added, and so is NULL in earlier records,"
                );
                return Err(SqlError::unsupported(what));
            }
            text.columns.push(column);
            let at = text.columns.len() - 1;
            dropped.extend(pass_lost_columns(&mut old, &text.compile()?.columns[at]));
            slots.insert(at, old.columns.len() + dropped.len());
        }
        ColumnChange::Drop { name, if_exists } => match text.position(&name) {
            None if if_exists => return Ok(old),
            None => return Err(error("42703", &name, "does not exist")),
            Some(at)
                if old
                    .table
                    .as_ref()
                    .is_some_and(|it| it.is_needed_to_delete(at)) =>
            {
                return Err(error(
                    "2BP01",
                    &name,
                    "is its version column or part of its primary key",
                ));
            }
            Some(at) => {
                dropped.push((slots.remove(at), old.columns[at].clone()));
                text.columns.remove(at);
                text.follow(&old, &name, None);
            }
        },
        ColumnChange::Rename { old: name, new } => {
            match (text.position(&name), text.position(&new)) {
                (None, _) => return Err(error("42703", &name, "does not exist")),
                (_, Some(_)) => return Err(error("42701", &new, "already exists")),
                (Some(at), None) => {
                    text.rename_column(at, &new);
                    text.follow(&old, &name, Some(&new));
                    note_former_name(&mut old, at);
                    if old.table.as_ref().is_some_and(|it| it.version == Some(at)) {
                        text.set("version_column", Some(new));
                    }
                }
            }
        }
    }
    recompiled(old, &text, slots, dropped)
}

/// Takes the [lost](Past::lost) columns that come before the slot of an `added` one, which then count as dropped.
/// One that is added again gets its slot back, and so its values.
fn pass_lost_columns(stream: &mut Stream, added: &crate::Column) -> Vec<(usize, crate::Column)> {
    let mut lost = std::mem::take(&mut stream.past.lost);
    let own =
        (lost.iter()).position(|it| it.name == added.name && it.ty.arrow() == added.ty.arrow());
    if let Some(own) = own {
        stream.past.lost = lost.drain(own..).skip(1).collect();
    }
    (stream.slots_used()..).zip(lost).collect()
}

/// A topic keeps its messages, which have a renamed column's field under the old name.
fn note_former_name(stream: &mut Stream, at: usize) {
    let former = (stream.slot(at), stream.columns[at].name.clone());
    if stream.topic.is_some() && !stream.mapping.paths.contains_key(&former.1) {
        stream.past.renamed.retain(|it| *it != former);
        stream.past.renamed.push(former);
    }
}

/// The stream that `text` defines, with the past of `old`.
fn recompiled(
    old: Stream,
    text: &StreamText,
    mut slots: Vec<usize>,
    dropped: Vec<(usize, crate::Column)>,
) -> Result<Stream, SqlError> {
    if slots.iter().copied().eq(0..slots.len()) && dropped.is_empty() {
        slots.clear();
    }
    let new = Stream {
        id: old.id,
        topic: old.topic,
        retention_micros: old.retention_micros,
        past: Past {
            slots,
            dropped,
            ..old.past
        },
        ..text.compile()?
    };
    new.check_captured_version().map(|()| new)
}

fn in_use(stream: &Stream, columns: &str, view: &str) -> SqlError {
    let (noun, name) = (stream.noun(), &stream.name);
    let message =
        format!("cannot drop column {columns} of {noun} {name} because view {view} depends on it");
    SqlError::new("2BP01", message)
}

/// Fails if a materialized view reads a column that `new` lacks.
fn check_dropped_columns(catalog: &Catalog, old: &Stream, new: &Stream) -> Result<(), SqlError> {
    let views = catalog.views().chain(catalog.pending_views());
    for view in views.filter(|it| it.table().is_none() && new.past.dropped != old.past.dropped) {
        let Some(copy) = view.streams().find(|it| it.name == old.name) else {
            continue;
        };
        // Readers of a table number its columns as the table does.
        let (numbering, mut gone) = (if copy.is_signed { old } else { copy }, None);
        View::clone(view).renumber(copy.id, |at| {
            let slot = numbering.slot(at);
            gone = gone.or(old
                .column_in(slot)
                .filter(|_| new.column_in(slot).is_none()));
            at
        });
        if let Some(at) = gone {
            let outer = catalog
                .views()
                .find(|it| it.inner_views().contains(&view.name));
            return Err(in_use(
                old,
                &old.columns[at].name,
                &outer.unwrap_or(view).name,
            ));
        }
    }
    Ok(())
}

/// Pins the uses of a stream in `query`, and says whether that changed it. A dropped column is left out, or
/// else stays `as_null`.
fn pin(query: &mut ast::Query, old: &Stream, new: &Stream, as_null: bool) -> bool {
    let name_in = |other: &Stream, slot| {
        other
            .column_in(slot)
            .map(|at| other.columns[at].name.clone())
    };
    let written = StreamText::of(old).unwrap_or_else(|error| crate::abandon(error));
    let columns = written.columns.into_iter().enumerate().map(|(at, column)| {
        let null = as_null.then(|| ast::Expr::Cast {
            kind: ast::CastKind::Cast,
            expr: Box::new(ast::Expr::value(ast::Value::Null)),
            data_type: column.data_type,
            array: false,
            format: None,
        });
        let now = name_in(new, old.slot(at)).map(|name| ast::Expr::Identifier(quoted(&name)));
        (old.columns[at].name.clone(), now.or(null))
    });
    redirect(query, &old.name, &old.name, Some(&Vec::from_iter(columns)))
}

/// The view of a table, after a column has been renamed in its stream.
fn with_column_names(rows: &View, new: &Stream) -> View {
    let mut view = View {
        sql: new.sql.clone(),
        ..rows.clone()
    };
    let rename = |columns: &mut [crate::Column]| {
        for (column, named) in columns.iter_mut().zip(new.declared_columns()) {
            column.name.clone_from(&named.name);
        }
    };
    rename(&mut view.columns);
    view.edit_streams(|it| {
        rename(&mut it.columns);
        it.table
            .iter_mut()
            .for_each(|table| rename(&mut table.columns));
    });
    view
}

/// Begins to replace `rows`, the view of the table `old`, and all that read it.
fn replace_table(catalog: &mut Catalog, rows: &View, old: &Stream, new: Arc<Stream>) -> u64 {
    let table = View::of_table(&new, catalog.seed()).expect("it is a table's stream");
    let table = Arc::new(View {
        id: catalog.last_id + 1,
        ..table
    });
    let mut replaced = BTreeSet::from([rows.id]);
    let mut replacement = Replacement {
        views: vec![(rows.id, table)],
        stream: Some(new),
    };
    let mut readers = Vec::from_iter(catalog.views().filter(|it| it.reads_views()).cloned());
    readers.sort_unstable_by_key(|view| view.id);
    for reader in readers {
        if !reader.sources().iter().any(|it| replaced.contains(it)) {
            continue;
        }
        let view = View {
            id: replacement.id() + replacement.views.len() as u64,
            ..(replacement.relinked(old, &reader)).expect("it reads no dropped column")
        };
        replaced.insert(reader.id);
        catalog.options.insert(view.id, catalog.options(reader.id));
        replacement.views.push((reader.id, Arc::new(view)));
    }
    catalog.last_id += replacement.views.len() as u64;
    catalog.begin(replacement)
}
