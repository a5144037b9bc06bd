//! Chooses which views are read from a shared view.
//!
//! Earlier views are known by the templates that were logged with them,
//! so one that an earlier compiler read differently is simply of another family.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_control::{
    ControlState, Definition, Family, Instance, NewInstance, Provider, SHARED_IDS, SharingChange,
    ViewId,
};
use skewproof_query::{Catalog, Replacement, Value, View, ViewOptions, contain};

use crate::trial::try_view;

/// A shared view costs what its template would without the filters. If each view of the template
/// keeps some input whole anyway, this many of them already cost more.
const FEWEST_WITH_UNFILTERED_INPUT: usize = 3;
/// Otherwise each may be far smaller than the shared view, so it takes this many.
const FEWEST_OTHERWISE: usize = 8;

/// The change that goes with a definition, which leads to the catalog `next` and creates `new`, if anything.
pub fn choose(state: &ControlState, next: &Catalog, new: Option<&View>) -> SharingChange {
    let template = contain(|| Ok(new.and_then(View::template))).unwrap_or_default();
    let can_inherit = new
        .zip(template.as_ref())
        .is_some_and(|(view, (template, _))| {
            (view.shared(&template.0.lifted, std::iter::empty()))
                .is_some_and(|it| view.can_inherit_from(&it))
        });
    let shareable = LazyCell::new(|| {
        shared_options(next, |view| {
            state
                .instances()
                .get(&view)
                .map_or(can_inherit, |it| it.can_inherit)
        })
    });
    // A new view can make only those leave that it reads.
    let family = new
        .into_iter()
        .flat_map(|it| it.inner_views().iter().chain([&it.name]));
    let read = BTreeSet::from_iter(
        family
            .filter_map(|name| next.view(name))
            .flat_map(|it| it.sources()),
    );
    let is_addition = new.is_some() && next.replacements().is_empty();
    let may_leave = |view| !is_addition || read.contains(view);
    let leaving = state.instances().iter().filter(|(view, it)| {
        it.wanted != **view
            && may_leave(*view)
            && shareable.get(view) != state.layout.views.get(&it.wanted).map(|it| &it.options)
    });
    let instance = |view: &View| {
        let (template, constants) = template?;
        let relative = (state.instances().iter()).find(|(_, it)| it.template.is_like(&template));
        let shared =
            relative.and_then(|(_, it)| find_shared_view(state, &shareable, it, view, &constants));
        Some(NewInstance {
            view: view.id,
            family: relative.map_or(Family::New(template), |(id, _)| Family::Of(*id)),
            constants,
            can_inherit,
            provider: shared.unwrap_or(Provider::Own),
        })
    };
    SharingChange {
        leaving: leaving.map(|(view, _)| *view).collect(),
        new: contain(|| Ok(new.and_then(instance))).unwrap_or_default(),
        successors: Vec::new(),
    }
}

/// If `definition` changes a table's columns, has the copies of its readers share as those do. Each shared
/// view is copied too, and the copy inherits in place of the views that are read from it.
pub fn hand_down(state: &ControlState, next: &Catalog, definition: &mut Definition) {
    let Some(replacement) = next.replacements().last().filter(|it| it.stream.is_some()) else {
        return;
    };
    let (mut families, mut copies) = (BTreeMap::new(), BTreeMap::new());
    for (old, view) in &replacement.views {
        let Some((instance, (template, constants))) =
            (state.instances().get(old)).and_then(|it| Some((it, view.template()?)))
        else {
            continue;
        };
        let donor = (state.donor(*old)).filter(|it| it.view.id != *old && instance.wanted != *old);
        let provider = donor.and_then(|donor| {
            if let Some(copy) = copies.get(&donor.view.id) {
                return Some(Provider::Existing(*copy));
            }
            let shared = copy_of_shared(state, replacement, &donor.view, view.id)?;
            copies.insert(donor.view.id, shared.id);
            if shared.logged_streams().next().is_some() {
                definition.heirs.push((shared.id, donor.view.id));
            }
            Some(Provider::New {
                shared: Arc::new(shared),
                options: donor.options,
                peers: Vec::new(),
            })
        });
        let first = *families.entry(instance.family).or_insert(view.id);
        definition.sharing.successors.push(NewInstance {
            view: view.id,
            family: match first == view.id {
                true => Family::New(template),
                false => Family::Of(first),
            },
            constants,
            can_inherit: instance.can_inherit,
            provider: provider.unwrap_or(Provider::Own),
        });
    }
}

/// What takes the place of the view `shared` in `replacement`, named after the first view to be read from it.
fn copy_of_shared(
    state: &ControlState,
    replacement: &Replacement,
    shared: &View,
    first: ViewId,
) -> Option<View> {
    let table = state.catalog.stream(&replacement.stream.as_ref()?.name)?;
    let copy = View {
        id: SHARED_IDS + first,
        name: format!("shared#{first}"),
        ..replacement.relinked(table, shared)?
    };
    copy.can_inherit_from(shared).then_some(copy)
}

/// Those of the `resumed` views whose shared views lack records. Each accepts that for itself alone, and so
/// needs cells of its own.
pub fn accepting_gaps(state: &ControlState, resumed: &[ViewId]) -> Vec<ViewId> {
    let must_leave = |view: &ViewId| {
        (state.provider(*view)).is_some_and(|it| it.view.id != *view && state.has_gap(it.view.id))
    };
    resumed.iter().copied().filter(must_leave).collect()
}

/// For each view that may be read from a shared view, the options which that one must have. A view
/// that other views read is left out, since only its own cells can give them its changes. So is one
/// whose input may be trimmed, unless it `can_inherit` a shared view's checkpoints: it might otherwise never
/// go back to cells of its own.
fn shared_options(
    catalog: &Catalog,
    can_inherit: impl Fn(ViewId) -> bool,
) -> BTreeMap<ViewId, ViewOptions> {
    let readers = catalog.views().chain(catalog.pending_views());
    let sources: BTreeSet<_> = readers.flat_map(|view| view.sources()).collect();
    let is_kept = |view: &View| view.inputs().all(|it| it.stream.retention_micros.is_none());
    let views = (catalog.views().chain(catalog.pending_views()))
        .filter(|view| !sources.contains(&view.id) && (is_kept(view) || can_inherit(view.id)));
    (views.filter_map(|view| Some((view.id, catalog.options(view.id).shared()?)))).collect()
}

/// A shared view that fits the new `view`, of the family of `relative`, or a new one if that pays.
fn find_shared_view(
    state: &ControlState,
    shareable: &BTreeMap<ViewId, ViewOptions>,
    relative: &Instance,
    view: &View,
    constants: &[Value],
) -> Option<Provider> {
    let options = *shareable.get(&view.id)?;
    let differs = |other: &Instance, number: &usize| other.constants[*number] != constants[*number];
    let family = (state.instances().iter()).filter(|(_, it)| it.family == relative.family);
    let fitting = family.clone().find_map(|(&id, other)| {
        let shared = state.layout.views.get(&other.wanted)?;
        let mut differing = (0..constants.len()).filter(|number| differs(other, number));
        let fits =
            shared.options == options && differing.all(|it| shared.view.lifted.contains(&it));
        (other.wanted != id && fits && view.can_be_read_from(&shared.view)).then_some(other.wanted)
    });
    if let Some(shared) = fitting {
        return Some(Provider::Existing(shared));
    }
    let mut peers =
        BTreeMap::from_iter(family.filter(|(id, _)| shareable.get(id) == Some(&options)));
    let wanted = BTreeSet::from_iter(peers.values().map(|it| it.wanted));
    let is_narrow = |id: &ViewId| {
        state
            .layout
            .views
            .get(id)
            .is_some_and(|it| it.view.is_narrow())
    };
    let narrow = Vec::from_iter(wanted.into_iter().filter(is_narrow));
    // If lists limit every input, two narrow views cost about as much as one with both lists.
    if !(relative.template.has_unfiltered_input() || options.is_critical()) {
        peers.retain(|_, it| !narrow.contains(&it.wanted));
    }
    let varies = |number: &usize| peers.values().any(|peer| differs(peer, number));
    let lifted = Vec::from_iter((0..constants.len()).filter(varies));
    let fewest = match relative.template.has_unfiltered_input() {
        true => FEWEST_WITH_UNFILTERED_INPUT,
        false => FEWEST_OTHERWISE,
    };
    if peers.len() + 1 < fewest || lifted.is_empty() || peers.values().any(|it| it.was_failed) {
        return None;
    }
    let others = state
        .catalog
        .views()
        .filter(|it| peers.contains_key(&it.id));
    let mut members = Vec::from_iter(others.map(|it| &**it));
    let mut shared = view.shared(&lifted, members.iter().copied())?;
    // A critical view cannot be suspended, so rows that nobody selects would have input refused.
    if !narrow.is_empty() || (options.is_critical() && !view.could_hold_input()) {
        members.push(view);
        shared = shared.narrowed(&members);
    }
    let shared = Arc::new(View {
        id: SHARED_IDS + view.id,
        name: format!("shared#{}", view.id),
        ..shared
    });
    // It has only the log to be built from, and if it failed, its peers would never be shared again.
    if state.trimmed_input(&shared).is_some() {
        return None;
    }
    try_view(&shared).ok()?;
    let peers = peers.into_keys().copied().collect();
    Some(Provider::New {
        shared,
        options,
        peers,
    })
}
