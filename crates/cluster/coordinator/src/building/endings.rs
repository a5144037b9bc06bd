//! Decides when a replacement takes over or is given up, and when a kept view is dropped.

use skewproof_control::{
    Change, ControlState, Deployment, KeptView, Version, ViewId, ViewState, timing,
};
use skewproof_query::Replacement;

/// The changes that follow the cut of `version`, in the same decision.
pub fn changes(state: &ControlState, version: Version) -> impl Iterator<Item = Change> {
    let ended = (state.catalog.replacements().iter()).filter_map(move |it| {
        Some(Change::EndReplacement(
            it.id(),
            verdict(state, it, version)?,
        ))
    });
    let spent = (state.kept.iter()).filter(|(id, kept)| is_spent(state, **id, kept));
    ended.chain(spent.map(|(id, _)| Change::DropKept(*id)))
}

/// Whether `replacement` can take over at `version` or never will, unless that is still open.
fn verdict(
    state: &ControlState,
    replacement: &Replacement,
    version: Version,
) -> Option<Result<(), String>> {
    let mut is_ready = true;
    for (_, view) in &replacement.views {
        let deployment = state.provider(view.id)?;
        if let Some((source, _)) = state.layout.suspended_source(deployment) {
            return Some(Err(format!("it reads \"{source}\", which is suspended")));
        }
        match state.view_state(deployment) {
            (ViewState::Suspended, why) => {
                let (name, why) = (&view.name, why.unwrap_or_default());
                return Some(Err(format!("\"{name}\" could not be built: {why}")));
            }
            (state, _) => {
                is_ready &= state == ViewState::Live && deployment.grid_at(version).is_some()
            }
        }
    }
    is_ready.then_some(Ok(()))
}

/// Whether a kept view is unused, or its source has come to be far dearer to read.
fn is_spent(state: &ControlState, id: ViewId, kept: &KeptView) -> bool {
    let lifetime = match state.is_active(id) {
        true => timing::KEPT_FOR,
        false => timing::KEPT_RETRIED_AFTER,
    };
    let source = state.layout.views.get(&kept.request.source);
    state.clock_micros.saturating_sub(kept.asked_micros) > lifetime.as_micros() as i64
        || (!kept.was_spread && source.is_some_and(Deployment::spreads_every_group))
}
