//! Decides how much of the old views a replacement keeps.
//!
//! The compiler makes every view of a replacement afresh. One that comes out as it was is left out, so
//! that the old one just goes on. One that can be built from an old view's checkpoints is. The rest are
//! built from the log.
//!
//! No view gives up trimmed records unless the statement asks for that, by changing its `history` to
//! `'retained'`. A view that has that option already is built from the log only if it misses nothing by it.
//!
//! The views of one statement must all have the same records. So if one of them starts again from those that
//! are retained, so do all the others that read the same streams.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_control::{ControlState, Deployment, ViewId};
use skewproof_query::{Catalog, Fit, History, Stream, View};

/// What the views of a replacement owe to old deployments. See [`skewproof_control::Definition`].
#[derive(Default)]
pub(crate) struct Succession {
    pub heirs: Vec<(ViewId, ViewId)>,
    pub rebuilt: Vec<(ViewId, ViewId)>,
    /// Whether some view cannot inherit, though what it replaces could not be built again.
    pub lacks_donor: bool,
}

/// Trims the replacement that has just been added to `next`.
pub(crate) fn choose(state: &ControlState, next: &mut Catalog) -> Option<Succession> {
    let replacement = next.replacements.last()?.clone();
    let after = next.after_replacement(&replacement)?;
    let (mut donors, mut rebuilt) = (BTreeMap::new(), Vec::new());
    let (mut afresh, mut lacks_donor) = (BTreeSet::new(), false);
    for (old, new) in replacement
        .views
        .iter()
        .filter(|it| it.1.logged_streams().next().is_some())
    {
        let history = next.options(new.id).history;
        // A change of `history` asks for another past. The same view again asks for its rows to be computed again.
        let asked = Some(history).filter(|it| *it != next.options(*old).history);
        let starts_again = new.id == replacement.id()
            && (asked.is_some() || is_unchanged(next, new) && state.can_replay(new));
        let donor = donor_for(state, next, *old, new).filter(|_| !starts_again);
        lacks_donor |= donor.is_none() && asked.is_none() && !is_rebuildable(state, next, *old);
        match (donor, asked) {
            (Some(donor), Some(History::Complete)) if donor.has_started_late() => {
                afresh.insert(new.id);
            }
            (Some(donor), _) => drop(donors.insert(new.id, donor.view.id)),
            (None, Some(History::Retained)) => {
                let tied = after.reading_with(new.id, new);
                afresh.extend(tied.iter().map(|it| it.id).chain([new.id]));
            }
            (None, None) if history == History::Retained => {
                rebuilt.extend(
                    predecessors(state, next, *old)
                        .into_iter()
                        .map(|it| (new.id, it)),
                );
            }
            (None, _) => {}
        }
    }
    donors.retain(|heir, _| !afresh.contains(heir));

    let mut by_age = Vec::from_iter(replacement.views.iter().cloned());
    by_age.sort_unstable_by_key(|(_, view)| view.id);
    let (mut kept, mut views) = (BTreeMap::new(), Vec::new());
    for (old, mut view) in by_age {
        Arc::make_mut(&mut view).edit_streams(|it| it.id = *kept.get(&it.id).unwrap_or(&it.id));
        let is_needless =
            !afresh.contains(&view.id) && is_unchanged(next, &view) && state.donor(old).is_some();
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
    let heirs = donors.into_iter().collect();
    Some(Succession {
        heirs,
        rebuilt,
        lacks_donor,
    })
}

pub(crate) fn is_rebuildable(state: &ControlState, catalog: &Catalog, view: ViewId) -> bool {
    (catalog.family_of(view).iter()).all(|it| state.check_rebuildable(it).is_ok())
}

/// What answers for the statement of the view `old`, or for a view that it reads, and may have trimmed records.
fn predecessors(state: &ControlState, catalog: &Catalog, old: ViewId) -> BTreeSet<ViewId> {
    let family = (catalog.family_of(old).into_iter()).filter_map(|it| state.donor(it.id));
    let all = family.flat_map(|it| state.layout.all_sources(it).into_iter().chain([it]));
    let may_be_trimmed = |it: &Stream| it.has_had_retention() && it.table.is_none();
    (all.map(|it| &it.view))
        .filter(|view| view.logged_streams().any(may_be_trimmed))
        .map(|view| view.id)
        .collect()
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
    let family = catalog.family_of(old);
    // A new condition may be meant to leave out failed records, and only the log can do that.
    let worst = match is_rebuildable(state, catalog, old) {
        true => Fit::Exact,
        false => Fit::MoreFailures,
    };
    let fits = |it: &&Deployment| new.fit_as_heir_of(&it.view).is_some_and(|fit| fit <= worst);
    let suitable = |id| state.donor(id).filter(fits);
    suitable(old).or_else(|| family.iter().find_map(|it| suitable(it.id)))
}
