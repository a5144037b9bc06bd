//! Decides when a wide shared view gives way to a [narrow](skewproof_query::View::narrowed) one.
//!
//! A wide one can take a further view at once, but works on rows that nobody selects. It answers until the
//! narrow one has been built from its checkpoints, so a needless change costs readers nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_control::{ControlState, Deployment, LagChange};

/// A wide view that holds this much, or has been sent this many rows, is worth a build.
const LARGE_BYTES: u64 = 32 << 20;
const MANY_ROWS: u64 = 1 << 20;

/// What is known of a shared view.
pub struct Signs {
    /// Whether it is stuck, has input refused, or keeps being suspended.
    pub is_in_trouble: bool,
    pub bytes: u64,
    pub rows_received: u64,
}

/// The change that narrows `shared`, if it is a wide shared view and that is due.
pub fn change(state: &ControlState, shared: &Deployment, signs: &Signs) -> Option<LagChange> {
    let is_costly = signs.bytes >= LARGE_BYTES || signs.rows_received >= MANY_ROWS;
    let wide = &shared.view;
    if wide.lifted.is_empty() || !(signs.is_in_trouble || is_costly) || wide.is_narrow() {
        return None;
    }
    let members = (state.instances().iter()).filter(|(_, it)| it.wanted == wide.id);
    // Later views would each copy an input that no list limits, or could not get their past from the log.
    let is_worth_keeping =
        members.clone().next()?.1.template.has_unfiltered_input() || wide.could_hold_input();
    if (is_worth_keeping && !signs.is_in_trouble) || members.clone().any(|(_, it)| it.was_failed) {
        return None;
    }
    let ids = BTreeSet::from_iter(members.map(|(id, _)| *id));
    let views = state.defined_views().filter(|it| ids.contains(&it.id));
    let narrow = wide.narrowed(&Vec::from_iter(views.map(|it| &**it)));
    (narrow.is_narrow() && narrow.is_sound() && narrow.inheritance_from(wide).is_some()).then(
        || LagChange::Narrow {
            view: Arc::new(narrow),
            members: Vec::from_iter(ids),
            catalog_epoch: state.catalog_epoch,
        },
    )
}
