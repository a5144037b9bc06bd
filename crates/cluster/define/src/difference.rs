//! What a definition does to the relations that exist, found by comparing the catalogs before and after it.
//!
//! A rule that is checked here holds for every kind of statement, however that is compiled.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_query::{Catalog, SqlError, Stream};

/// Each stream that differs, before and after. A table counts as it will be once its new view takes over.
fn changed_streams<'a>(
    before: &'a Catalog,
    after: &'a Catalog,
) -> impl Iterator<Item = (&'a Arc<Stream>, &'a Arc<Stream>)> {
    let begun = (after.replacements().iter())
        .filter(|it| it.views.iter().any(|(_, view)| view.id > before.last_id));
    let streams = after.streams().chain(begun.flat_map(|it| &it.stream));
    let by_id = BTreeMap::from_iter(streams.map(|it| (it.id, it)));
    let pairs = (before.streams()).filter_map(move |old| Some((old, *by_id.get(&old.id)?)));
    pairs.filter(|(old, new)| old != new)
}

/// See [`Defined::altered`](skewproof_query::Defined::altered).
pub fn altered(before: &Catalog, after: &Catalog) -> Vec<(u64, Option<usize>)> {
    let mut altered = Vec::new();
    for (old, new) in changed_streams(before, after) {
        if (&old.name, old.retention_micros) != (&new.name, new.retention_micros) {
            altered.push((old.id, None));
        }
        for (at, column) in old.columns.iter().enumerate() {
            let now = new.column_in(old.slot(at));
            if now.is_none_or(|now| new.columns[now].name != column.name) {
                altered.push((old.id, Some(old.slot(at))));
            }
        }
    }
    altered
}

/// See [`Defined::added`](skewproof_query::Defined::added).
pub fn added(before: &Catalog, after: &Catalog) -> Vec<(u64, Option<usize>)> {
    changed_streams(before, after)
        .flat_map(|(old, new)| {
            (old.slots_used()..new.slots_used()).map(|slot| (old.id, Some(slot)))
        })
        .collect()
}

/// Fails if a stream of bad records would gain or lose a column. Its topic's copier decides what it holds.
pub fn check_rejects(before: &Catalog, after: &Catalog) -> Result<(), SqlError> {
    let shape = |it: &Stream| (it.columns.len(), it.slots_used());
    for (old, _) in changed_streams(before, after).filter(|(old, new)| shape(old) != shape(new)) {
        let fills = |it: &&Arc<Stream>| it.topic.as_ref().is_some_and(|it| it.rejects == old.id);
        if let Some(source) = before.streams().find(fills) {
            let (name, source) = (&old.name, &source.name);
            let why =
                format!("\"{name}\" belongs to \"{source}\", and cannot gain or lose columns");
            return Err(SqlError::new("2BP01", why));
        }
    }
    Ok(())
}

/// Fails if a user takes a name that could hide a table of `pg_catalog` from every session, or stand in the
/// way of another's inner view.
pub fn check_users_names(before: &Catalog, after: &Catalog) -> Result<(), SqlError> {
    let is_system = |name: &&String| name.starts_with("pg_") && !name.contains('#');
    let views = after.views().map(|it| &it.name).filter(is_system);
    let plain = after.plain_views().map(|it| &it.name);
    let mut reserved = views.chain(plain.filter(|it| is_system(it) || it.contains('#')));
    match reserved.find(|it| before.view(it).is_none() && before.plain_view(it).is_none()) {
        Some(name) => {
            let why = format!(
                "permission denied for \"{name}\": only an administrator may begin a name with pg_, \
                 or put # in it"
            );
            Err(SqlError::new("42501", why))
        }
        None => Ok(()),
    }
}

/// The old and the new id of each plain view that has been replaced.
pub fn replaced_plain_views(before: &Catalog, after: &Catalog) -> impl Iterator<Item = (u64, u64)> {
    let new = after.plain_views().filter(|it| it.id > before.last_id);
    new.filter_map(|it| Some((before.plain_view(&it.name)?.id, it.id)))
}
