//! Keeps users who are not administrators from owning views that could have input refused.
//!
//! The rule is about the catalog that a statement leads to. So it also binds an administrator who shortens
//! a retention or gives a view away, and who would otherwise hand a user that power without knowing it.

use skewproof_control::{Owners, ViewId};
use skewproof_query::{Catalog, History, SqlError, View};

/// Whether a user has `view`, and its suspension could have input refused.
fn could_refuse_input(view: &View, (catalog, owners): (&Catalog, &Owners)) -> bool {
    owners.of(view.id).is_some()
        && catalog.options(view.id).history == History::Complete
        && (view.could_hold_input() || view.could_miss_records_dated_ahead())
}

/// Fails if a statement gives a user such a view, which it did not have `before`.
pub fn check(
    is_by_user: bool,
    before: (&Catalog, &Owners),
    after @ (catalog, owners): (&Catalog, &Owners),
) -> Result<(), SqlError> {
    let replaced_by = |id: ViewId| {
        let mut pairs = catalog.replacements().iter().flat_map(|it| &it.views);
        pairs.find_map(|(old, new)| (new.id == id && !is_by_user).then_some(*old))
    };
    let could_before = |id: ViewId| {
        let mut views = before.0.views().chain(before.0.pending_views());
        let ids = [Some(id), replaced_by(id)];
        views.any(|it| ids.contains(&Some(it.id)) && could_refuse_input(it, before))
    };
    let mut views =
        (catalog.views().chain(catalog.pending_views())).take_while(|_| !owners.is_empty());
    let Some(view) = views.find(|it| could_refuse_input(it, after) && !could_before(it.id)) else {
        return Ok(());
    };
    let why = format!(
        "view \"{}\" may need records for longer than their retention, so it could have input refused",
        view.name
    );
    Err(match is_by_user {
        true => SqlError::new(
            "42501",
            format!(
                "permission denied: {why}, which only an administrator may allow: \
                 say WITH (history = 'retained')"
            ),
        ),
        false => SqlError::new(
            "55000",
            format!(
                "{why}, and so cannot belong to a user: first set its history to 'retained', \
                 or have an administrator own it"
            ),
        ),
    })
}
