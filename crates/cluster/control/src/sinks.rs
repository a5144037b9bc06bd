//! Records how far each sink has got, and keeps what it needs in order to go on from there.
//!
//! A sink takes every version of its view in turn. Its gateway says here up to which version the sink's
//! changes are saved. Whoever runs the sink next needs the later versions, and can get them in two ways:
//!
//! - The view's cells keep them readable, for a while. That covers the loss of a gateway.
//! - They can be *retraced* from a checkpoint and the log (see `trail.rs`). That covers the loss of cells.
//!
//! Neither waits for a receiver, since changes are saved whether or not it takes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{OnError, Selection, Sink};

use crate::{ControlState, Cut, StageId, Upstream, Version, ViewId};

/// Every frame lists the views that are held for longer than the rest. Once they are more than this, those
/// that are no further behind than [`USUAL_LAG`] are held together with all others.
const MAX_LISTED: usize = 32;
const USUAL_LAG: Version = 128;

/// A gateway's word on some sinks that are equally far.
#[derive(Clone, Serialize, Deserialize)]
pub struct SinksReached {
    /// Their ids.
    pub sinks: Vec<u64>,
    /// Their journals have every change up to this version.
    pub saved: Version,
    /// The last version that they have read from their views' cells.
    pub read: Version,
}

/// Where a sink's rows are read from, for some consecutive versions.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SinkSource {
    /// The id of the view that has the sink's view's name then.
    pub view: ViewId,
    /// Its rows, as they are read from its provider.
    pub rows: Selection,
    /// What it does with errors.
    pub on_error: OnError,
    /// The last of those versions, or `Version::MAX` if neither the view nor its provider has been replaced.
    pub until: Version,
}

/// How far one sink has got.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SinkPlace {
    pub saved: Version,
    pub read: Version,
    /// The replaced views whose last versions it has yet to save, oldest first.
    replaced: Vec<Arc<SinkSource>>,
    /// The deployments that it may read.
    pub providers: Arc<[ViewId]>,
    /// `None` in format 27, where a sink began with the next version.
    #[serde(default)]
    beginning: Option<Beginning>,
}

/// A sink begins with the first version that has the records of every commit whose definitions came before it.
#[derive(Clone, Serialize, Deserialize)]
enum Beginning {
    /// No version has been cut since it was created.
    New,
    Awaiting(Vec<StageId>),
    At(Version),
}

impl ControlState {
    /// The version up to which the sink with this id has saved its changes.
    pub fn sink_version(&self, sink: u64) -> Option<Version> {
        self.sinks.get(&sink).map(|it| it.saved)
    }

    /// The first version that the sink with this id may read, once that has been cut.
    pub fn sink_beginning(&self, sink: u64) -> Option<Version> {
        match self.sinks.get(&sink)?.beginning {
            None => Some(0),
            Some(Beginning::At(version)) => Some(version),
            Some(Beginning::New | Beginning::Awaiting(_)) => None,
        }
    }

    /// Has the new sinks begin with the next version, if they can.
    pub(crate) fn begin_sinks(&mut self, version: Version) {
        let next = |place: &SinkPlace| {
            let sources = (place.providers.iter()).flat_map(|it| self.layout.with_sources(*it));
            let is_read = |stage: &&StageId| {
                (sources.clone()).any(|it| it.view.streams().any(|it| it.id == stage.stream))
            };
            let stages = match place.beginning.as_ref()? {
                Beginning::New => Vec::from_iter(self.commits.behind_catalog().filter(is_read)),
                Beginning::Awaiting(all) => all.iter().filter(|it| self.commits.has(it)).collect(),
                Beginning::At(_) => return None,
            };
            Some(match stages.is_empty() {
                true => Beginning::At(version),
                false => Beginning::Awaiting(stages.into_iter().copied().collect()),
            })
        };
        let changes = (self.sinks.iter()).filter_map(|(id, place)| Some((*id, next(place)?)));
        for (id, beginning) in Vec::from_iter(changes) {
            let place = Arc::make_mut(&mut self.sinks).entry(id);
            place.and_modify(|it| it.beginning = Some(beginning));
        }
    }

    /// What `sink` reads at `version`, unless it has been dropped.
    pub fn sink_source(&self, sink: &Sink, version: Version) -> Option<Arc<SinkSource>> {
        let replaced = &self.sinks.get(&sink.id)?.replaced;
        if let Some(source) = replaced.iter().find(|it| version <= it.until) {
            return Some(source.clone());
        }
        let view = (self.catalog).view(&self.catalog.sinks.get(&sink.name)?.view)?;
        let (mut all, width) = (Selection::all(view.clone()), view.visible_columns().len());
        all.outputs.truncate(width);
        all.columns.truncate(width);
        let provider = self.provider(view.id);
        // The present provider will do for earlier versions too, unless it has left out one that the former took.
        let former = self
            .former_provider(view.id, version)
            .filter(|(former, until)| {
                let strides = (version..=*until).rev().map_while(|it| self.footstep(it));
                strides.map(|it| &it.stride).any(|it| {
                    it.is_taken_by(former.view.id)
                        && provider.is_some_and(|new| !it.is_taken_by(new.view.id))
                })
            });
        Some(Arc::new(SinkSource {
            view: view.id,
            rows: self.provided_by(&all, former.map(|it| it.0).or(provider)),
            on_error: self.catalog.options(view.id).on_error,
            until: former.map_or(Version::MAX, |it| it.1),
        }))
    }

    pub(crate) fn note_sinks_reached(&mut self, reports: Vec<SinksReached>) {
        let (head, places) = (self.head(), Arc::make_mut(&mut self.sinks));
        for SinksReached { sinks, saved, read } in reports {
            for sink in sinks {
                places.entry(sink).and_modify(|place| {
                    place.saved = place.saved.max(saved.min(head));
                    place.read = place.read.max(read.min(head));
                    place.replaced.retain(|it| it.until > place.saved);
                });
            }
        }
    }

    /// Has the sinks of these views remember them, since they lose their names at the newest version.
    pub(crate) fn note_replaced_for_sinks(&mut self, views: &BTreeSet<ViewId>) {
        let (catalog, until) = (self.catalog.clone(), self.head().saturating_sub(1));
        for sink in catalog.sinks.values() {
            if (catalog.view(&sink.view)).is_some_and(|it| views.contains(&it.id))
                && let Some(mut source) = self.sink_source(sink, Version::MAX)
                && let Some(place) = Arc::make_mut(&mut self.sinks).get_mut(&sink.id)
            {
                Arc::make_mut(&mut source).until = until;
                place.replaced.push(source);
            }
        }
    }

    /// The last versions of those replaced views that some sink can still get to.
    pub(crate) fn replacements_awaited_by_sinks(&self) -> BTreeSet<Version> {
        let replaced = self.sinks.values().flat_map(|it| &it.replaced);
        let ends = replaced.map(|it| it.until);
        ends.filter(|it| self.footstep(*it).is_some()).collect()
    }

    /// Follows a change of the catalog or of providers. A new sink begins after the newest version.
    pub(crate) fn review_sinks(&mut self) {
        if self.sinks.is_empty() && self.catalog.sinks.is_empty() {
            return;
        }
        let place = |sink: &Arc<Sink>| {
            let mut place = self.sinks.get(&sink.id).cloned().unwrap_or(SinkPlace {
                saved: self.head(),
                read: self.head(),
                beginning: Some(Beginning::New),
                ..SinkPlace::default()
            });
            let own = self.catalog.view(&sink.view).into_iter();
            let own = own.flat_map(|it| self.providers(it.id));
            let replaced = place.replaced.iter().map(|it| it.rows.view.id);
            place.providers = own.chain(replaced).collect();
            (sink.id, place)
        };
        self.sinks = Arc::new(self.catalog.sinks.values().map(place).collect());
        let (mut prompt, mut tried) = (BTreeSet::new(), BTreeSet::new());
        for provider in self.sinks.values().flat_map(|it| &*it.providers) {
            if prompt.len() < self.rules.max_prompt_for_sinks && tried.insert(provider) {
                let mut more = self.layout.with_sources(*provider);
                more.retain(|it| !it.is_never_suspended() && !prompt.contains(&it.view.id));
                if prompt.len() + more.len() <= self.rules.max_prompt_for_sinks {
                    prompt.extend(more.iter().map(|it| it.view.id));
                }
            }
        }
        let views = self.layout.views.iter();
        let changed = views.filter(|(id, it)| it.feeds_sink != prompt.contains(id));
        for id in Vec::from_iter(changed.map(|(id, _)| *id)) {
            self.edit_layout()
                .views
                .edit(id, |it| it.feeds_sink ^= true);
        }
        let providers = BTreeSet::from_iter(self.sinks.values().flat_map(|it| &*it.providers));
        let striding = providers
            .into_iter()
            .filter(|it| !self.layout.is_prompt(**it));
        let views = striding.flat_map(|it| self.layout.with_sources(*it));
        self.striding_sinks = Arc::new(Upstream::of_all(views.collect()));
    }

    /// Adds to the next cut's hold the versions that sinks have yet to read, as far as those are still held.
    pub(crate) fn hold_for_sinks(&self, cut: &mut Cut) {
        let (Some(last), hold) = (self.cuts.back(), &mut cut.hold) else {
            return;
        };
        let mut wanted = BTreeMap::<ViewId, Version>::new();
        for place in self.sinks.values().filter(|it| it.read < hold.from) {
            let read = place
                .read
                .max(cut.version.saturating_sub(self.rules.max_held_for_sinks));
            for &view in &*place.providers {
                let from = read.max(last.hold.start_for(view));
                if from < hold.start_for(view) {
                    let known = wanted.entry(view).or_insert(from);
                    *known = from.min(*known);
                }
            }
        }
        let are_many = wanted.len() > MAX_LISTED;
        for (view, from) in wanted {
            if !are_many || from + USUAL_LAG < cut.version || self.layout.is_prompt(view) {
                hold.views.insert(view, from);
            } else if hold.stride.frames(view) {
                hold.from = hold.from.min(from.max(last.hold.from));
                hold.views
                    .extend((from < hold.from).then_some((view, from)));
            } else {
                hold.ordinary_from = Some(from.min(hold.ordinary_from.unwrap_or(from)));
            }
        }
    }
}
