//! Compiles a CREATE, ALTER or DROP into an entry of the control log, and a repeated read into a kept view.
//!
//! Only a gateway runs this, once for each statement, and it logs the results. So the compiler, the
//! limits and the rules of sharing may all change without touching what is stored. This crate does no I/O.

mod difference;
mod heirs;
mod holders;
mod kept;
mod sharing;
mod trial;

use std::sync::Arc;

use skewproof_control::{Command, ControlState, Definition, Owner, Owners};
use skewproof_query::{Catalog, Defined, OnError, Replacement, SqlError, Stream, within_effort};
use skewproof_sql::{Refinement, has_earlier_mistake, named_views, renewing_text, why_outdated};

use heirs::Succession;
pub use kept::{keeping, may_keep};
pub use trial::try_definition;

/// The owner that a user's name stands for. `None` is an administrator.
pub type FindOwner = dyn Fn(&str) -> Result<Option<Owner>, SqlError> + Send + Sync;

/// Who sends a statement.
#[derive(Clone, Copy, Default)]
pub struct Author<'a> {
    /// `None` stands for an administrator.
    pub owner: Option<&'a Owner>,
    /// Knows the other users. Without it, everybody is an administrator.
    pub users: Option<&'a FindOwner>,
}

/// Applies a definition to a copy of `catalog`, unless it is wrong or is not for `author` to make. That
/// catalog and `owners` are those of `state`, or a transaction's. The definition has no epoch or premise,
/// and shares nothing.
pub fn try_as(
    author: Author<'_>,
    state: &ControlState,
    (catalog, owners): (&Catalog, &Owners),
    sql: &str,
) -> Result<(Catalog, Definition, Defined), SqlError> {
    let (mut next, mut defined, succession) = try_keeping_rows(state, catalog, sql)?;
    difference::check_rejects(catalog, &next)?;
    defined.awaited = defined
        .replacement
        .and_then(|id| awaited((catalog, owners), &next, id, author));
    defined.added = difference::added(catalog, &next);
    defined.altered = difference::altered(catalog, &next);
    note_longer_retentions(state, catalog, &mut next);
    let change = catalog.change_to(&next);
    if let Some(author) = author.owner {
        owners.check(author, (catalog, &next), (&change, &defined))?;
        check_owned_name(&defined)?;
        difference::check_users_names(catalog, &next)?;
    }
    let kept_owners = difference::replaced_plain_views(catalog, &next)
        .filter_map(|(old, new)| Some((new, Some(owners.of(old)?.clone()))));
    let before = (catalog, owners);
    let mut owners = owners.edits(author.owner, (catalog, &next), &change);
    owners.extend(kept_owners.filter(|_| author.owner.is_none()));
    if let Some((name, views)) = &defined.given {
        let owner = author.users.map_or(Ok(None), |find| find(name))?;
        if views.is_empty() && owner.is_some() {
            return Err(SqlError::new(
                "42501",
                "only an administrator may own a stream or a table",
            ));
        }
        let pending = next.replacements().iter().flat_map(|it| &it.views);
        let successors = pending
            .filter(|(old, _)| views.contains(old))
            .map(|(_, it)| it.id);
        owners.extend(
            views
                .iter()
                .copied()
                .chain(successors)
                .map(|it| (it, owner.clone())),
        );
    }
    let mut next_owners = before.1.clone();
    next_owners.edit(owners.clone());
    holders::check(author.owner.is_some(), before, (&next, &next_owners))?;
    defined.new_ids = Vec::from_iter(catalog.last_id + 1..=next.last_id);
    let definition = Definition {
        sql: sql.into(),
        owners,
        heirs: succession.heirs,
        rebuilt: succession.rebuilt,
        resumed: next.resumed_by(&defined),
        change,
        ..Definition::default()
    };
    Ok((next, definition, defined))
}

/// An earlier replacement that the new one with this `id` would cancel, or be cancelled by. That is meant only if both
/// name the same view. An administrator does not wait for a user, whose build might never end.
fn awaited(
    (before, owners): (&Catalog, &Owners),
    next: &Catalog,
    id: u64,
    author: Author<'_>,
) -> Option<u64> {
    let named = |it: &Replacement| it.views.first().map(|(old, _)| *old);
    let own = named(next.replacements().iter().find(|it| it.id() == id)?);
    let is_awaited = |it: &&Replacement| {
        named(it) != own
            && named(it)
                .and_then(|it| owners.of(it))
                .is_none_or(|_| author.owner.is_some())
            && !next.are_independent(id, it.id())
    };
    before
        .replacements()
        .iter()
        .find(is_awaited)
        .map(Replacement::id)
}

/// Applies a definition to a copy of `catalog`, with the plans under which its views can inherit.
fn try_keeping_rows(
    state: &ControlState,
    catalog: &Catalog,
    sql: &str,
) -> Result<(Catalog, Defined, Succession), SqlError> {
    let attempt = || {
        let (mut next, defined) = within_effort(|| try_definition(catalog, sql))?;
        let succession = defined
            .replacement
            .and_then(|_| heirs::choose(state, &mut next));
        Ok((next, defined, succession.unwrap_or_default()))
    };
    let refined = attempt()?;
    for refinement in Refinement::NEWEST_FIRST {
        if refined.2.lacks_donor
            && let Ok((next, defined, succession)) = refinement.without(attempt)
            && !succession.lacks_donor
            && (next.pending_views().filter(|it| it.id > catalog.last_id))
                .all(|it| next.options(it.id).on_error == OnError::Fail)
        {
            return Ok((next, defined, succession));
        }
    }
    Ok(refined)
}

/// What `sql` would do in `state`, for the log and for its author. The caller adds any premise.
pub fn compile(
    state: &ControlState,
    author: Author<'_>,
    sql: &str,
) -> Result<(Definition, Defined), SqlError> {
    let (next, mut definition, defined) =
        try_as(author, state, (&state.catalog, &state.owners), sql)?;
    definition.epoch = state.catalog_epoch;
    definition.sharing = sharing::choose(state, &next, defined.view.as_deref());
    if defined.replacement.is_some() {
        sharing::hand_down(state, &next, &mut definition);
    }
    (definition.sharing.leaving).extend(sharing::accepting_gaps(state, &definition.resumed));
    Ok((definition, defined))
}

/// The replacement of the view with this id by its own query, and that replacement's id. `None` if the view
/// is gone, is only a part of another, or would be compiled in the same way by this release.
pub fn renewal(state: &ControlState, view: u64) -> Result<Option<(Definition, u64)>, SqlError> {
    let catalog = &state.catalog;
    let found = named_views(catalog).find(|it| it.id == view);
    let Some(view) = found.filter(|it| why_outdated(catalog, it).is_some()) else {
        return Ok(None);
    };
    let (definition, defined) = compile(state, Author::default(), &renewing_text(catalog, view)?)?;
    Ok(defined.replacement.map(|id| (definition, id)))
}

/// Whether the view with this id is still there, and has a mistake of an earlier release.
pub fn needs_renewal(state: &ControlState, view: u64) -> bool {
    let catalog = &state.catalog;
    named_views(catalog).any(|it| it.id == view && has_earlier_mistake(catalog, it))
}

/// The command for an administrator's `sql`, with no premise.
pub fn command(state: &ControlState, sql: &str) -> Result<Command, SqlError> {
    Ok(compile(state, Author::default(), sql)?.0.into())
}

/// A longer retention does not bring back what the shorter one gave up.
fn note_longer_retentions(state: &ControlState, before: &Catalog, next: &mut Catalog) {
    for old in before.streams() {
        let is_longer =
            |it: &&Arc<Stream>| it.id == old.id && it.retention_micros > old.retention_micros;
        if let Some(retention) = old.retention_micros
            && next.stream(&old.name).filter(is_longer).is_some()
        {
            let since = &mut Arc::make_mut(&mut next.streams[&old.name])
                .past
                .kept_since_micros;
            *since = (*since).max(Some(state.time_micros().saturating_sub(retention)));
        }
    }
}

/// A new view takes an existing one for its inner view if that has the name and the text. The owner of
/// that one could then suspend it, or hide its errors.
fn check_owned_name(defined: &Defined) -> Result<(), SqlError> {
    if defined
        .view
        .as_ref()
        .is_some_and(|view| view.name.contains('#'))
    {
        let why =
            "permission denied: only an administrator may put # in a materialized view's name";
        return Err(SqlError::new("42501", why));
    }
    Ok(())
}
