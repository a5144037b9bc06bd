//! Finds the views that this build would compile differently.
//!
//! A stored view runs as it was compiled, so it keeps any mistake of the release that compiled it.

use std::sync::Arc;

use super::replace::Replace;
use super::{Catalog, view_definition};
use crate::compile::in_form_of;
use crate::definition::ViewDefinition;
use crate::{SqlError, View, ViewOptions};

/// The materialized views that statements have named: neither tables nor inner views.
pub fn named_views(catalog: &Catalog) -> impl Iterator<Item = &Arc<View>> {
    let inner =
        std::collections::BTreeSet::from_iter(catalog.views().flat_map(|it| it.inner_views()));
    (catalog.views()).filter(move |it| !inner.contains(&it.name) && it.table().is_none())
}

/// The statement that replaces `view` with its own query, under its present options.
pub fn renewing_text(catalog: &Catalog, view: &View) -> Result<String, SqlError> {
    let text = ViewDefinition {
        name: view.name.clone(),
        ..view_definition(&view.sql)?
    };
    replacing_text(text, catalog.options(view.id))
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
    let (stored, mut staged) = (catalog.with_inner_views(view), catalog.clone());
    staged.remove(&stored.iter().map(|it| it.id).collect());
    let create = || staged.create_view_from(&view.sql, true);
    let again = skewproof_query::within_effort(|| in_form_of(&stored, create));
    let fresh = match again {
        Ok(defined) => staged.with_inner_views(&defined.view?),
        Err(error) => return Some(format!("its definition is now refused: {}", error.message)),
    };
    let plans = |family: &[Arc<View>]| Vec::from_iter(family.iter().map(|it| it.bare_plan(family)));
    (plans(&stored) != plans(&fresh)).then(|| "its definition is now compiled differently".into())
}
