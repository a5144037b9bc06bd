//! Finds the views that this build would compile differently.
//!
//! A stored view runs as it was compiled, so it keeps any mistake of the release that compiled it.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::meaning::apart;
use super::replace::Replace;
use super::unedited::{Likeness, Sources, likeness};
use super::{Catalog, view_definition};
use crate::compile::in_form_of;
use crate::definition::ViewDefinition;
use crate::{OnError, Refinement, SqlError, View, ViewOptions, metrics, tokens};

/// The materialized views that statements have named: neither tables nor inner views.
pub fn named_views(catalog: &Catalog) -> impl Iterator<Item = &Arc<View>> {
    let inner = BTreeSet::from_iter(catalog.views().flat_map(|it| it.inner_views()));
    (catalog.views()).filter(move |it| !inner.contains(&it.name) && it.table().is_none())
}

/// The statement that replaces `view` with its own query, under its present options. Fails if that now means nothing.
pub fn renewing_text(catalog: &Catalog, view: &Arc<View>) -> Result<String, SqlError> {
    is_as_compiled_now(catalog, view)?;
    let text = ViewDefinition {
        name: view.name.clone(),
        ..view_definition(&view.sql)?
    };
    let text = widened(catalog, &text, true).unwrap_or(text);
    replacing_text(text, catalog.options(view.id))
}

/// The view of samples that this release makes, if `text` is the one that 0.2.0 made, whose window is too short.
///
/// That release's text for some windows is this one's for a shorter window. Unless the text `is_earlier` for certain,
/// its stream's retention then decides, which is twice the window until somebody alters it.
pub(super) fn widened(
    catalog: &Catalog,
    text: &ViewDefinition,
    is_earlier: bool,
) -> Option<ViewDefinition> {
    let sent = catalog.stream(Sources::of(&text.query).names.first()?)?;
    let columns = sent.columns.iter().map(|it| &it.name);
    let micros =
        metrics::first_interval(&text.query).filter(|_| columns.take(4).eq(metrics::COLUMNS))?;
    let window = |micros, delay| {
        let query = tokens::query(&metrics::window_query(&sent.name, micros, delay)).ok()?;
        Some(ViewDefinition {
            query: query.into(),
            ..text.clone()
        })
    };
    let is_like =
        |it: Option<_>| it.is_some_and(|it| likeness(catalog, text, &it) != Likeness::Edited);
    let shorter = micros - metrics::DELAY_SECONDS * 1_000_000;
    let is_short = is_like(window(micros, 0))
        && (is_earlier
            || sent.retention_micros.map(|it| it / 2) == Some(micros)
            || !is_like(window(shorter, metrics::DELAY_SECONDS)));
    window(micros, metrics::DELAY_SECONDS).filter(|_| is_short)
}

/// The statement that replaces a view with `text`, under these options.
pub(super) fn replacing_text(
    mut text: ViewDefinition,
    options: ViewOptions,
) -> Result<String, SqlError> {
    (text.if_not_exists, text.options) = (false, crate::options::settings(options));
    let statement = super::readers::statement(&text.name, &text)?;
    Ok(statement.replacen("CREATE", "CREATE OR REPLACE", 1))
}

/// Why the [named](named_views) `view` may not mean what its text does, if it may not.
pub fn why_outdated(catalog: &Catalog, view: &Arc<View>) -> Option<String> {
    if !view.is_earlier() {
        return None;
    }
    if view_definition(&view.sql).is_ok_and(|it| widened(catalog, &it, true).is_some()) {
        return Some("its window must now be longer, for samples that are on their way".into());
    }
    match is_as_compiled_now(catalog, view) {
        Ok(true) => None,
        Ok(false) => Some("its definition is now compiled differently".into()),
        Err(error) => Some(format!("its definition is now refused: {}", error.message)),
    }
}

/// Whether an earlier release compiled the text of `view` in a way that this one has mended, or refuses.
pub fn has_earlier_mistake(catalog: &Catalog, view: &Arc<View>) -> bool {
    /// An earlier release's `ALTER` has left the text with names that mean nothing. That says nothing of its plan.
    const STALE_NAMES: [&str; 4] = ["2BP01", "42702", "42703", "42P01"];
    const PAST_A_LIMIT: &str = "54";
    let skips = catalog.options(view.id).on_error != OnError::Fail;
    view.is_earlier()
        && match is_as_compiled_now(catalog, view) {
            Ok(true) => false,
            Ok(false) => skips || !lacks_refinement(catalog, view),
            Err(SqlError { code, .. }) => {
                !STALE_NAMES.contains(&code.as_str()) && !code.starts_with(PAST_A_LIMIT)
            }
        }
}

/// Whether `view` lacks a [refinement](Refinement), as it may in order to inherit. It would then skip too little.
pub(super) fn lacks_refinement(catalog: &Catalog, view: &Arc<View>) -> bool {
    let is_alike = || is_as_compiled_now(catalog, view);
    is_alike() == Ok(false)
        && (Refinement::NEWEST_FIRST.into_iter()).any(|it| it.without(is_alike) == Ok(true))
}

fn is_as_compiled_now(catalog: &Catalog, view: &Arc<View>) -> Result<bool, SqlError> {
    let (stored, mut staged) = (catalog.with_inner_views(view), catalog.clone());
    staged.remove(&stored.iter().map(|it| it.id).collect());
    let create = || staged.create_view_from(&view.sql, true);
    let again = apart(|| in_form_of(&stored, create))?.view;
    let again = again.ok_or_else(|| SqlError::internal("a name is taken"))?;
    // Format 25 renamed a plain view without rewriting its readers, and another may have taken the name.
    if BTreeSet::from_iter(again.plain_views()) != BTreeSet::from_iter(view.plain_views()) {
        return Err(SqlError::new(
            "2BP01",
            "it reads a view that has been renamed",
        ));
    }
    let plans = |family: &[Arc<View>]| Vec::from_iter(family.iter().map(|it| it.bare_plan(family)));
    Ok(plans(&stored) == plans(&staged.with_inner_views(&again)))
}
