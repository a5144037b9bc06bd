//! Decides which views are read from a shared view, and when they change over.
//!
//! A view's *provider* is the deployment whose cells answer for it. That is its own, unless enough
//! views have the same [`Template`]. They are then all read from one hidden *shared view*, which
//! groups by the columns whose constants differ among them.
//!
//! A view changes its provider only at a version that the new one can answer. The old deployment
//! stays for as long as a reader holds an earlier version, so a change never shows in any answer. If a
//! shared view fails or is suspended, its views go back to deployments of their own.
//!
//! All of this is a function of the control log, and needs no decision of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, Selection, Template, Value, View, ViewOptions};
use skewproof_sql::Share;

use crate::{ControlState, Deployment, Layout, Subject, Version, ViewId};

/// A shared view's id is that of the view whose creation called for it, plus this.
pub(crate) const SHARED_IDS: ViewId = 1 << 48;
/// A shared view costs what its template would without the filters. If each view of the template
/// keeps some input whole anyway, this many of them already cost more.
const FEWEST_WITH_UNFILTERED_INPUT: usize = 3;
/// Otherwise each may be far smaller than the shared view, so it takes this many.
const FEWEST_OTHERWISE: usize = 8;

/// The views that have a template, by their ids.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sharing(BTreeMap<ViewId, Instance>);

/// One view of a template.
#[derive(Clone, Serialize, Deserialize)]
struct Instance {
    /// Equal for the views of one template.
    family: ViewId,
    template: Template,
    constants: Vec<Value>,
    /// Each provider that may still be read, after the first version that it answers. Oldest first.
    providers: Vec<(Version, ViewId)>,
    /// The provider to change to, once it can answer.
    wanted: ViewId,
    /// Whether a shared view has failed it, after which it is not shared again.
    was_failed: bool,
}

impl Instance {
    fn provider(&self) -> Option<ViewId> {
        self.providers.last().map(|&(_, provider)| provider)
    }

    /// Whether the two have the same constant in every parameter that `shared` does not lift.
    fn agrees_with(&self, other: &Self, shared: &View) -> bool {
        let mut pairs = self.constants.iter().zip(&other.constants).enumerate();
        pairs.all(|(number, (own, other))| own == other || shared.lifted.contains(&number))
    }
}

/// For each view that may be read from a shared view, the options which that one must have. A view
/// that other views read is left out, since only its own cells can give them its changes. So is one
/// whose input may be trimmed, since it might then never go back to cells of its own. A recent range
/// does not help: one trimmed record from the future is enough to refuse the view's build.
fn shared_options(catalog: &Catalog) -> BTreeMap<ViewId, ViewOptions> {
    let readers = catalog.views().chain(catalog.pending_views());
    let sources: BTreeSet<_> = readers.flat_map(|view| view.sources()).collect();
    let is_kept = |view: &View| view.inputs().all(|it| it.stream.retention_micros.is_none());
    let views = (catalog.views()).filter(|view| !sources.contains(&view.id) && is_kept(view));
    (views.filter_map(|view| Some((view.id, catalog.options(view.id).shared()?)))).collect()
}

impl ControlState {
    /// The deployment that answers for the view with this id at the newest version.
    pub fn provider(&self, view: ViewId) -> Option<&Deployment> {
        let instance = self.sharing.0.get(&view);
        (self.layout.views).get(&instance.and_then(Instance::provider).unwrap_or(view))
    }

    /// Every deployment that answers for the view with this id at some version that may still be read.
    pub(crate) fn providers(&self, view: ViewId) -> Vec<ViewId> {
        let ids = |it: &Instance| it.providers.iter().map(|&(_, provider)| provider).collect();
        self.sharing.0.get(&view).map_or_else(|| vec![view], ids)
    }

    /// Whether every view surely has the same definition, options and provider in both states.
    pub fn has_same_views(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.catalog, &other.catalog) && Arc::ptr_eq(&self.sharing, &other.sharing)
    }

    /// `selection`, rewritten if need be to read the provider of its view.
    pub fn provided(&self, selection: &Selection) -> Selection {
        let view = selection.view.id;
        match (self.sharing.0.get(&view), self.provider(view)) {
            (Some(instance), Some(provider)) if provider.view.id != view => {
                selection.from_shared(&provider.view, &instance.constants)
            }
            _ => selection.clone(),
        }
    }

    /// Chooses the providers after a definition, which has created `new` if anything.
    pub(crate) fn share(&mut self, new: Option<&Arc<View>>) {
        let catalog = self.catalog.clone();
        let existing: BTreeSet<_> = catalog.views().map(|view| view.id).collect();
        let shareable = shared_options(&catalog);
        let instances = &mut Arc::make_mut(&mut self.sharing).0;
        instances.retain(|view, _| existing.contains(view));
        for (&view, instance) in instances
            .iter_mut()
            .filter(|(view, it)| it.wanted != **view)
        {
            let provided = self.layout.views.get(&instance.wanted).map(|it| it.options);
            if shareable.get(&view) != provided.as_ref() {
                instance.wanted = view;
            }
        }
        if let Some(view) = new
            && let Some((template, constants)) = view.template()
        {
            let relative = instances.values().find(|it| it.template == template);
            let (family, template) =
                relative.map_or((view.id, template), |it| (it.family, it.template.clone()));
            let instance = Instance {
                family,
                template,
                constants,
                providers: Vec::new(),
                wanted: view.id,
                was_failed: false,
            };
            instances.insert(view.id, instance);
            self.find_shared_view(view, &shareable);
        }
        self.deploy();
    }

    /// Has a new view read from a shared view that fits it, or from a new one if that pays.
    fn find_shared_view(
        &mut self,
        view: &View,
        shareable: &BTreeMap<ViewId, ViewOptions>,
    ) -> Option<()> {
        let options = *shareable.get(&view.id)?;
        let new = self.sharing.0.get(&view.id)?;
        let family = (self.sharing.0.iter()).filter(|(_, it)| it.family == new.family);
        let fitting = family.clone().find_map(|(&id, relative)| {
            let shared = self.layout.views.get(&relative.wanted)?;
            let fits = shared.options == options && relative.agrees_with(new, &shared.view);
            (relative.wanted != id && fits).then_some(relative.wanted)
        });
        if let Some(shared) = fitting {
            self.want(shared, &[view.id]);
            return Some(());
        }
        let peers: BTreeMap<_, _> = family
            .filter(|(id, _)| shareable.get(id) == Some(&options))
            .collect();
        let differs = |number: &usize| {
            (peers.values()).any(|peer| peer.constants[*number] != new.constants[*number])
        };
        let lifted: Vec<_> = (0..new.constants.len()).filter(differs).collect();
        let fewest = match new.template.has_unfiltered_input() {
            true => FEWEST_WITH_UNFILTERED_INPUT,
            false => FEWEST_OTHERWISE,
        };
        if peers.len() < fewest || lifted.is_empty() || peers.values().any(|it| it.was_failed) {
            return None;
        }
        let shared = Arc::new(View {
            id: SHARED_IDS + view.id,
            name: format!("shared#{}", view.id),
            ..view.shared(&lifted).ok()?
        });
        crate::definitions::try_view(&shared).ok()?;
        self.want(shared.id, &Vec::from_iter(peers.into_keys().copied()));
        (self.edit_layout().views).insert(shared.id, Deployment::new(shared, options));
        Some(())
    }

    /// Whether `id` is a shared view that has input refused, and whose views would each hold rows that
    /// no other does. In a join, or with equal constants, they could hold many times as much together.
    pub fn should_unshare(&self, id: ViewId) -> bool {
        let has_one_input = |it: &Deployment| it.view.aliases.len() == 1;
        if !self.backpressure.contains_key(&id)
            || !self.layout.views.get(&id).is_some_and(has_one_input)
        {
            return false;
        }
        let members = (self.sharing.0.iter()).filter(|(view, it)| it.wanted == id && **view != id);
        let mut seen = BTreeSet::new();
        let mut members = members.map(|(_, it)| it);
        members.all(|it| !it.template.has_unfiltered_input() && seen.insert(&it.constants))
            && !seen.is_empty()
    }

    /// Has each view of a shared view built by itself, and never shared again.
    pub(crate) fn unshare(&mut self, shared: ViewId) {
        for (&view, instance) in &mut Arc::make_mut(&mut self.sharing).0 {
            if instance.wanted == shared && view != shared {
                (instance.wanted, instance.was_failed) = (view, true);
            }
        }
        self.deploy();
    }

    fn want(&mut self, provider: ViewId, views: &[ViewId]) {
        let instances = &mut Arc::make_mut(&mut self.sharing).0;
        for view in views {
            instances.entry(*view).and_modify(|it| it.wanted = provider);
        }
    }

    /// Changes each view's provider if its wanted one is ready or has failed, and forgets the
    /// providers that nobody can read any more. Call it after each change.
    pub(crate) fn change_providers(&mut self) {
        let Some(cut) = self.cuts.back().cloned() else {
            return;
        };
        let changed = self.sharing.0.iter().filter_map(|(&view, instance)| {
            let is_read = |from, until| until > cut.settled() || cut.hold.any_within(from, until);
            Some((view, instance.advanced(view, self, cut.version, is_read)?))
        });
        let changed: Vec<_> = changed.collect();
        if !changed.is_empty() {
            Arc::make_mut(&mut self.sharing).0.extend(changed);
            self.deploy();
        }
    }

    /// Makes the layout have a deployment for exactly the providers that are used or wanted,
    /// and for the views that are replacing others or have just been replaced.
    /// Kept views stay for as long as their sources do.
    pub(crate) fn deploy(&mut self) {
        let catalog = self.catalog.clone();
        let mut needed = BTreeSet::from_iter(self.replacing.retired());
        for view in catalog.views().chain(catalog.pending_views()) {
            match Arc::make_mut(&mut self.sharing).0.get_mut(&view.id) {
                None => drop(needed.insert(view.id)),
                Some(instance) => {
                    if instance.providers.is_empty() {
                        instance.providers.push((0, instance.wanted));
                    }
                    needed.extend(instance.providers.iter().map(|&(_, provider)| provider));
                    needed.insert(instance.wanted);
                }
            }
        }
        self.forget_orphans();
        needed.extend(self.kept.keys());
        let deployed = self.layout.views.keys().copied();
        for unneeded in Vec::from_iter(deployed.filter(|id| !needed.contains(id))) {
            self.abort_build(unneeded, "the view was dropped");
            self.edit_layout().views.remove(&unneeded);
            Arc::make_mut(&mut self.lagging).remove(&unneeded);
        }
        let views = catalog.views().chain(catalog.pending_views());
        for view in views.filter(|view| needed.contains(&view.id)) {
            let options = catalog.options(view.id);
            if (self.layout.views.get(&view.id)).is_none_or(|it| it.options != options) {
                let new = || Deployment::new(view.clone(), options);
                (self.edit_layout().views.entry(view.id).or_insert_with(new)).options = options;
            }
        }
    }
}

impl Instance {
    /// What it becomes at `version`, unless it stays the same. `is_read` says whether any version
    /// between two may still be read.
    fn advanced(
        &self,
        view: ViewId,
        state: &ControlState,
        version: Version,
        is_read: impl Fn(Version, Version) -> bool,
    ) -> Option<Self> {
        if self.providers.len() == 1 && self.provider() == Some(view) && self.wanted == view {
            return None;
        }
        let deployment = |id| state.layout.views.get(&id);
        // No other provider could be built, so readers wait until this one is back.
        let is_only_record = |id| {
            deployment(id).is_some_and(|it| state.retention.may_have_lost(&it.view))
                && state.checkpoints.newest(Subject::View(id)).is_some()
        };
        let has_failed =
            |id| deployment(id).is_some_and(|it| !it.lifecycle.is_active()) && !is_only_record(id);
        let can_answer = |id| deployment(id).is_some_and(|it| it.grid_at(version).is_some());
        let provider = self.provider()?;
        if self.wanted != view && has_failed(self.wanted) {
            // It keeps a shared view that still works. A failed one gives way at once, so that
            // readers wait for the view's own cells and do not get the shared view's error.
            let mut providers = self.providers.clone();
            if has_failed(provider) && provider != view {
                providers = vec![(0, view)];
            }
            return Some(Self {
                wanted: providers.last()?.1,
                providers,
                was_failed: true,
                ..self.clone()
            });
        }
        // A reader may have pinned the version of a change just before the change was made.
        let is_spent = |pair: &[(Version, ViewId)]| !is_read(pair[0].0, pair[1].0);
        let spent = self
            .providers
            .windows(2)
            .take_while(|it| is_spent(it))
            .count();
        let is_useless = !can_answer(provider) && !is_only_record(provider);
        let is_due = provider != self.wanted && (can_answer(self.wanted) || is_useless);
        (spent > 0 || is_due).then(|| {
            let mut next = self.clone();
            next.providers.drain(..spent);
            next.providers
                .extend(is_due.then_some((version, self.wanted)));
            next
        })
    }
}

impl Sharing {
    /// Whether every provider is deployed, and reading it cannot index out of bounds.
    pub(crate) fn is_sound(&self, layout: &Layout) -> bool {
        self.0.values().all(|instance| {
            let suits = |provider: &ViewId| {
                let mut lifted = layout.views.get(provider).map(|it| it.view.lifted.iter());
                (lifted.as_mut()).is_some_and(|it| it.all(|n| *n < instance.constants.len()))
            };
            let is_like_family = |it: &Instance| it.constants.len() == instance.constants.len();
            let providers = instance.providers.iter().map(|(_, provider)| provider);
            providers.chain([&instance.wanted]).all(suits)
                && (self.0.values().find(|it| it.family == instance.family))
                    .is_some_and(is_like_family)
        })
    }
}
