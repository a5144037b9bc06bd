//! Records which views are read from a shared view, and changes them over.
//!
//! A view's *provider* is the deployment whose cells answer for it. That is its own, unless enough
//! views have the same [`Template`]. They are then all read from one hidden *shared view*, which
//! groups by the columns whose constants differ among them.
//!
//! A view changes its provider only at a version that the new one can answer. The old deployment
//! stays for as long as a reader holds an earlier version, so a change never shows in any answer. If a
//! shared view fails, its views go back to deployments of their own. They do so too if it is suspended,
//! unless the leader has them [wait for it](crate::LagChange::SuspendTogether). Where the log may
//! no longer have a view's input, that deployment [inherits](crate::ControlState::donor) the shared view's
//! checkpoints, and keeps the rows that have its constants.
//!
//! The gateway that compiles a definition chooses what is shared, and logs a [`SharingChange`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Selection, Template, Value, View, ViewOptions};

use crate::{ControlState, Cut, Deployment, Layout, Subject, Version, ViewId};

/// The id of a shared view that a definition calls for is that of the new view, plus this.
pub const SHARED_IDS: ViewId = 1 << 48;
/// The ids of the others start here.
const NARROWED_IDS: ViewId = SHARED_IDS + (1 << 47);

/// The views that have a template, by their ids.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sharing(BTreeMap<ViewId, Instance>);

/// One view of a template.
#[derive(Clone, Serialize, Deserialize)]
pub struct Instance {
    /// Equal for the views of one template.
    pub family: ViewId,
    /// What those views have in common.
    pub template: Template,
    /// Its own value for each parameter.
    pub constants: Vec<Value>,
    /// Each provider that may still be read, after the first version that it answers. Oldest first.
    providers: Vec<(Version, ViewId)>,
    /// The provider to change to, once it can answer.
    pub wanted: ViewId,
    /// Whether a shared view has failed it, after which it is not shared again.
    pub was_failed: bool,
    /// Whether it can be built from the checkpoints of any shared view of its template.
    #[serde(default)]
    pub can_inherit: bool,
}

/// What a definition does to the sharing of views.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SharingChange {
    /// The views that go back to deployments of their own.
    pub leaving: Vec<ViewId>,
    /// The view that it creates, if that has a template.
    pub new: Option<NewInstance>,
    /// The views with templates that it builds again, because a table gains or loses a column.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub successors: Vec<NewInstance>,
}

/// A new view of a template.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewInstance {
    /// Its id.
    pub view: ViewId,
    /// Its template.
    pub family: Family,
    /// Its value for each parameter.
    pub constants: Vec<Value>,
    /// See [`Instance::can_inherit`].
    #[serde(default)]
    pub can_inherit: bool,
    /// What it is read from.
    pub provider: Provider,
}

/// Names a template.
#[derive(Clone, Serialize, Deserialize)]
pub enum Family {
    /// That of the view with this id.
    Of(ViewId),
    /// One that no view has yet.
    New(Template),
}

/// What a new view is read from.
#[derive(Clone, Serialize, Deserialize)]
pub enum Provider {
    /// Cells of its own.
    Own,
    /// The shared view with this id.
    Existing(ViewId),
    /// A new shared view.
    New {
        /// Its definition.
        shared: Arc<View>,
        /// Its options.
        options: ViewOptions,
        /// The earlier views that change over to it.
        peers: Vec<ViewId>,
    },
}

impl Instance {
    fn provider(&self) -> Option<ViewId> {
        self.providers.last().map(|&(_, provider)| provider)
    }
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
        self.provided_by(selection, self.provider(selection.view.id))
    }

    /// The same for any of that view's providers.
    pub(crate) fn provided_by(
        &self,
        selection: &Selection,
        provider: Option<&Deployment>,
    ) -> Selection {
        let view = selection.view.id;
        match (self.sharing.0.get(&view), provider) {
            (Some(instance), Some(provider)) if provider.view.id != view => {
                selection.from_shared(&provider.view, &instance.template, &instance.constants)
            }
            _ => selection.clone(),
        }
    }

    /// The provider that answered for `view` at `version`, and the last version that it did, unless it still does.
    pub(crate) fn former_provider(
        &self,
        view: ViewId,
        version: Version,
    ) -> Option<(&Deployment, Version)> {
        let mut changes = self.sharing.0.get(&view)?.providers.windows(2);
        let change = changes.find(|it| version < it[1].0)?;
        Some((self.layout.views.get(&change[0].1)?, change[1].0 - 1))
    }

    /// Whether `change` is still possible. A shared view may have failed since it was chosen.
    pub(crate) fn can_share(&self, change: &SharingChange) -> bool {
        let has_not_failed = |view| self.sharing.0.get(view).is_some_and(|it| !it.was_failed);
        change.new.as_ref().is_none_or(|new| match &new.provider {
            Provider::Own => true,
            Provider::Existing(shared) => self.sharing.0.values().any(|it| it.wanted == *shared),
            Provider::New { peers, .. } => peers.iter().all(has_not_failed),
        })
    }

    /// The views that have a template, by their ids.
    pub fn instances(&self) -> &BTreeMap<ViewId, Instance> {
        &self.sharing.0
    }

    /// The views that have names, and those that are being built to take them.
    pub fn defined_views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.catalog.views().chain(self.catalog.pending_views())
    }

    /// Brings the providers into line with a catalog that has just changed.
    pub(crate) fn share(&mut self, change: SharingChange) {
        let existing: BTreeSet<_> = self.defined_views().map(|view| view.id).collect();
        (Arc::make_mut(&mut self.sharing).0).retain(|view, _| existing.contains(view));
        for view in change.leaving {
            self.want(view, &[view]);
        }
        for new in change.new.into_iter().chain(change.successors) {
            self.add_instance(new);
        }
        self.deploy();
    }

    /// The same if the catalog has only gained `views`. It seldom needs to visit the others.
    pub(crate) fn share_added(&mut self, views: &[Arc<View>], change: SharingChange) {
        let moves_peers = |it: &NewInstance| matches!(it.provider, Provider::New { .. });
        if !change.leaving.is_empty() || change.new.as_ref().is_some_and(moves_peers) {
            return self.share(change);
        }
        change.new.and_then(|new| self.add_instance(new));
        for view in views {
            if self.sharing.0.contains_key(&view.id) {
                let instance = Arc::make_mut(&mut self.sharing).0.entry(view.id);
                instance.and_modify(|it| it.providers.push((0, it.wanted)));
            }
            if self.providers(view.id) == [view.id] {
                let deployment = Deployment::new(view.clone(), self.catalog.options(view.id));
                self.edit_layout().views.insert(view.id, deployment);
            }
        }
    }

    fn add_instance(&mut self, new: NewInstance) -> Option<()> {
        let (family, template) = match new.family {
            Family::Of(view) => {
                (self.sharing.0.get(&view)).map(|it| (it.family, it.template.clone()))?
            }
            Family::New(template) => (new.view, template),
        };
        let wanted = match new.provider {
            Provider::Own => new.view,
            Provider::Existing(shared) => shared,
            Provider::New {
                shared,
                options,
                peers,
            } => {
                let id = shared.id;
                self.want(id, &peers);
                (self.edit_layout().views).insert(id, Deployment::new(shared, options));
                id
            }
        };
        let instance = Instance {
            family,
            template,
            constants: new.constants,
            providers: Vec::new(),
            wanted,
            was_failed: false,
            can_inherit: new.can_inherit,
        };
        Arc::make_mut(&mut self.sharing)
            .0
            .insert(new.view, instance);
        Some(())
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

    /// Has those of `members` that are to be read from `wide` change over to an heir of it with this definition.
    pub(crate) fn narrow(&mut self, wide: ViewId, narrow: &View, mut members: Vec<ViewId>) {
        members.retain(|view| self.sharing.0.get(view).is_some_and(|it| it.wanted == wide));
        let Some(options) = self.layout.views.get(&wide).map(|it| it.options) else {
            return;
        };
        let id = NARROWED_IDS + self.next_id();
        let name = format!("{}-narrow", narrow.name);
        let deployment = Deployment::new(
            Arc::new(View {
                id,
                name,
                ..narrow.clone()
            }),
            options,
        );
        self.edit_layout().views.insert(id, deployment);
        if self.inherit(id, wide).is_some() {
            self.want(id, &members);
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
            Some((view, instance.advanced(view, self, &cut, is_read)?))
        });
        let changed: Vec<_> = changed.collect();
        if !changed.is_empty() {
            for (view, _) in changed.iter().filter(|(view, it)| it.wanted == *view) {
                self.leave(*view);
            }
            Arc::make_mut(&mut self.sharing).0.extend(changed);
            self.deploy();
        }
    }

    /// Whether the deployment `shared` has all that would go with `provider`. A new shared view may turn
    /// out to be impossible to build, now or after a fall of the clocks, and then there is no way back.
    fn can_stand_in(&self, shared: ViewId, provider: ViewId) -> bool {
        let old = (self.layout.views.get(&provider)).filter(|_| self.rules.holds_in_doubt);
        old.is_none_or(|old| {
            let is_built = (self.layout.views.get(&shared))
                .is_some_and(|it| it.serving().is_some())
                || self.checkpoints.newest(Subject::View(shared)).is_some();
            (is_built || !self.holds_input(old)) && self.rewinds_as_far(shared, old)
        })
    }

    /// Gives a view that is read from a shared view a deployment with that one's past, if it may need it.
    fn leave(&mut self, view: ViewId) -> Option<()> {
        let donor = self
            .donor(view)
            .filter(|_| !self.layout.views.contains_key(&view))?;
        let (donor, definition) = (
            donor.view.id,
            self.defined_views().find(|it| it.id == view)?.clone(),
        );
        let is_kept = (definition.logged_streams())
            .all(|it| it.retention_micros.or(it.past.kept_since_micros).is_none());
        if is_kept && !self.retention.may_have_lost(&definition) {
            return None;
        }
        let deployment = Deployment::new(definition, self.catalog.options(view));
        self.edit_layout().views.insert(view, deployment);
        self.inherit(view, donor)
    }

    /// Makes the layout have a deployment for exactly the providers that are used or wanted,
    /// and for the views that are replacing others or have just been replaced.
    /// Kept views stay for as long as their sources do.
    pub(crate) fn deploy(&mut self) {
        let leaving = self
            .sharing
            .0
            .iter()
            .filter(|(view, it)| it.wanted == **view && it.provider() != Some(**view));
        for view in Vec::from_iter(leaving.map(|(view, _)| *view)) {
            self.leave(view);
        }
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
            match self.layout.views.get(&view.id) {
                Some(known) if known.options == options => {}
                Some(_) => self
                    .edit_layout()
                    .views
                    .edit(view.id, |it| it.options = options),
                None => self
                    .edit_layout()
                    .views
                    .insert(view.id, Deployment::new(view.clone(), options)),
            }
        }
    }
}

impl Instance {
    /// What it becomes at `cut`, unless it stays the same. `is_read` says whether any version
    /// between two may still be read.
    fn advanced(
        &self,
        view: ViewId,
        state: &ControlState,
        cut: &Cut,
        is_read: impl Fn(Version, Version) -> bool,
    ) -> Option<Self> {
        if self.providers.len() == 1 && self.provider() == Some(view) && self.wanted == view {
            return None;
        }
        let version = cut.version;
        let deployment = |id| state.layout.views.get(&id);
        // No other provider could be built, so readers wait until this one is back.
        let is_only_record = |id| {
            !self.can_inherit
                && deployment(id).is_some_and(|it| state.retention.may_have_lost(&it.view))
                && state.checkpoints.newest(Subject::View(id)).is_some()
        };
        let provider = self.provider()?;
        let is_awaited =
            |it: &Deployment| it.keeps_members && !it.has_let_go && it.view.id == provider;
        let has_failed = |id| {
            deployment(id).is_some_and(|it| !it.lifecycle.is_active() && !is_awaited(it))
                && !is_only_record(id)
        };
        let can_answer = |id| deployment(id).is_some_and(|it| it.grid_at(version).is_some());
        if self.wanted != view && has_failed(self.wanted) {
            // A replacement is given up instead, since the old view still has its rows.
            if state.catalog.pending_views().any(|it| it.id == view) {
                return None;
            }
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
        let is_due = cut.hold.stride.is_full()
            && provider != self.wanted
            && (can_answer(self.wanted) || is_useless)
            && (self.wanted == view || state.can_stand_in(self.wanted, provider));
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
        let mut widths = BTreeMap::new();
        self.0.values().all(|instance| {
            let suits = |provider: &ViewId| {
                let mut lifted = layout.views.get(provider).map(|it| it.view.lifted.iter());
                (lifted.as_mut()).is_some_and(|it| it.all(|n| *n < instance.constants.len()))
            };
            let providers = instance.providers.iter().map(|(_, provider)| provider);
            providers.chain([&instance.wanted]).all(suits)
                && *widths
                    .entry(instance.family)
                    .or_insert(instance.constants.len())
                    == instance.constants.len()
        })
    }
}
