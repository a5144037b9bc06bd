//! Decides how much of the old views a replacement keeps.
//!
//! The compiler makes every view of a replacement afresh. One that comes out as it was is left out, so
//! that the old one just goes on. One that can be built from an old view's checkpoints is. The rest are
//! built from the log.
//!
//! The views of one statement must all have the same records. So if one of them starts from those that are
//! retained, so do all the others that keep old records of the same streams.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_control::{ControlState, Deployment, ViewId};
use skewproof_query::{Catalog, History, View};

/// Trims the replacement that has just been added to `next`. Returns its heirs, each with its donor.
pub(crate) fn choose(state: &ControlState, next: &mut Catalog) -> Option<Vec<(ViewId, ViewId)>> {
    let replacement = next.replacements.last()?.clone();
    let after = next.after_replacement(&replacement)?;
    let mut donors = BTreeMap::new();
    let mut late = BTreeSet::new();
    for (old, new) in replacement
        .views
        .iter()
        .filter(|it| it.1.logged_streams().next().is_some())
    {
        let history = next.options(new.id).history;
        // A change of `history` asks for another past. The same view again asks for its rows to be computed again.
        let starts_again = new.id == replacement.id()
            && (history != next.options(*old).history
                || is_unchanged(next, new) && state.can_replay(new));
        match donor_for(state, next, *old, new).filter(|_| !starts_again) {
            Some(donor) => drop(donors.insert(new.id, donor.view.id)),
            None if history == History::Retained => {
                late.insert(new.id);
                late.extend(after.starting_with(new.id, new).iter().map(|it| it.id));
            }
            None => {}
        }
    }
    donors.retain(|heir, _| !late.contains(heir));

    let mut by_age = Vec::from_iter(replacement.views.iter().cloned());
    by_age.sort_unstable_by_key(|(_, view)| view.id);
    let (mut kept, mut views) = (BTreeMap::new(), Vec::new());
    for (old, mut view) in by_age {
        Arc::make_mut(&mut view).edit_streams(|it| it.id = *kept.get(&it.id).unwrap_or(&it.id));
        let is_needless =
            !late.contains(&view.id) && is_unchanged(next, &view) && state.donor(old).is_some();
        if view.id == replacement.id() {
            views.insert(0, (old, view));
        } else if is_needless {
            kept.insert(view.id, old);
            donors.remove(&view.id);
            next.options.remove(&view.id);
        } else {
            views.push((old, view));
        }
    }
    next.replacements.last_mut()?.views = views;
    Some(donors.into_iter().collect())
}

/// Whether the view that has the name of `new` differs from it only in names and texts, and its id.
fn is_unchanged(catalog: &Catalog, new: &View) -> bool {
    catalog.view(&new.name).is_some_and(|old| {
        let same_id = View {
            id: old.id,
            ..new.clone()
        };
        old.runs_like(&same_id)
            && (&old.columns, old.inner_views()) == (&new.columns, new.inner_views())
    })
}

/// What answers for the view `old`, or for another view of its statement, and has saved all that `new` needs.
fn donor_for<'a>(
    state: &'a ControlState,
    catalog: &Catalog,
    old: ViewId,
    new: &View,
) -> Option<&'a Deployment> {
    let suitable = |id| {
        state
            .donor(id)
            .filter(|it| new.inheritance_from(&it.view).is_some())
    };
    suitable(old).or_else(|| catalog.family_of(old).iter().find_map(|it| suitable(it.id)))
}
