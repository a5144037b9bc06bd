//! A cell's side of the protocol: keeps one gateway's watches, and runs them at each version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_hypercube::Plan;
use skewproof_join::{Cell, Interest};
use skewproof_query::View;

use crate::dispatch::{Directory, Follower, Pass};
use crate::local::Local;
use crate::protocol::{Key, Order, Refusal, Report, Request, Response, WatchId};
use crate::watch::Watch;
use crate::{Map, Set};

/// Answers one gateway's requests to one cell. Its state is only a cache: it may be replaced by a
/// new one at any time, and must be when the cell is.
#[derive(Default)]
pub struct Responder {
    digest: Option<u64>,
    plan: Option<Arc<Plan>>,
    watches: Map<WatchId, Watch>,
    /// The watches that have reported on `version`.
    directory: Directory,
    version: u64,
    interest: Interest,
}

/// What one request's orders leave to be done.
#[derive(Default)]
struct Errands {
    opened: BTreeSet<WatchId>,
    has_closed: bool,
    /// The groups whose parts each watch wants now.
    wanted: BTreeMap<WatchId, Set<Key>>,
}

impl Responder {
    /// Answers at `version`, which the cell must have sealed.
    pub fn answer(&mut self, cell: &Cell, version: u64, request: Request) -> Response {
        let Some(thread) = request.thread else {
            return Response(Self::default().run(cell, version, request));
        };
        if thread.before.is_none() {
            *self = Self::default();
        } else if thread.before != self.digest {
            return Response(Err(Refusal::LostThread));
        }
        let reports = self.run(cell, version, request);
        self.digest = reports.is_ok().then_some(thread.after);
        Response(reports)
    }

    fn run(
        &mut self,
        cell: &Cell,
        version: u64,
        request: Request,
    ) -> Result<Vec<(WatchId, Report)>, Refusal> {
        let reading = cell.at(version).ok_or(Refusal::VersionGone)?;
        if let Some(error) = reading.failure() {
            return Err(Refusal::Spoiled(error.clone()));
        }
        let view = &**reading.view();
        let errands = self.obey(view, request.orders)?;
        self.plan = request.plan.or(self.plan.take());
        let plan = self.plan.clone();
        let local = Local {
            reading,
            view,
            plan: plan.as_deref(),
        };

        let mut roused = Vec::new();
        self.catch_up(local, &mut roused);
        if errands.has_closed || !errands.opened.is_empty() {
            self.restate_interest(local);
        }
        self.start(local, &errands.opened, &mut roused);

        let report = |id| Some((id, self.watches.get_mut(&id)?.report(local)?));
        let mut reports: Vec<_> = roused.into_iter().filter_map(report).collect();
        for (id, keys) in errands.wanted {
            let parts = local.groups(keys);
            // In a view with COUNT(DISTINCT), watches ask to be reminded of every entry anyway.
            for (key, _) in parts.iter().filter(|_| !local.has_distinct()) {
                let fixed: Vec<_> = key.iter().cloned().enumerate().collect();
                reading.observe(&fixed, &mut self.interest, &mut Follower);
            }
            reports.extend((!parts.is_empty()).then(|| {
                (
                    id,
                    Report {
                        parts,
                        ..Report::default()
                    },
                )
            }));
        }
        Ok(reports)
    }

    fn obey(&mut self, view: &View, orders: Vec<(WatchId, Order)>) -> Result<Errands, Refusal> {
        let mut errands = Errands::default();
        for (id, order) in orders {
            match (order, self.watches.get_mut(&id)) {
                (Order::Open { search, .. }, _) if !search.suits(view) => {
                    return Err(Refusal::Unsuitable);
                }
                (Order::Follow(key), _) if key.len() != view.group_keys => {
                    return Err(Refusal::Unsuitable);
                }
                (Order::Open { search, depth, cut }, _) => {
                    self.close(id);
                    self.watches
                        .insert(id, Watch::new(search, depth, cut.map(Arc::unwrap_or_clone)));
                    errands.opened.insert(id);
                }
                (Order::Close, _) => {
                    self.close(id);
                    errands.opened.remove(&id);
                    errands.has_closed = true;
                }
                (Order::Follow(key), watch) => {
                    if let Some(watch) = watch {
                        watch.follow(key.clone());
                    }
                    errands.wanted.entry(id).or_default().insert(key);
                }
                (Order::Unfollow(key), Some(watch)) => watch.unfollow(&key),
                (Order::Tighten(cut), Some(watch)) => watch.tighten(Arc::unwrap_or_clone(cut)),
                (Order::Unfollow(_) | Order::Tighten(_), None) => {}
            }
        }
        Ok(errands)
    }

    fn close(&mut self, id: WatchId) {
        if let Some(watch) = self.watches.remove(&id) {
            self.directory.remove(id, watch.fixed());
        }
    }

    /// Shows the watches that were open already what has changed since.
    fn catch_up(&mut self, local: Local<'_>, roused: &mut Vec<WatchId>) {
        let since = std::mem::replace(&mut self.version, local.reading.version());
        if self.directory.is_empty() {
            self.interest = Interest::default();
        } else if since != self.version {
            let (directory, watches) = (&self.directory, &mut self.watches);
            let mut pass = Pass {
                local,
                directory,
                watches,
                roused,
                key: Vec::new(),
            };
            local
                .reading
                .observe_changes(since, &mut self.interest, &mut pass);
        }
    }

    fn restate_interest(&mut self, local: Local<'_>) {
        let rankings = self.watches.values().filter_map(|watch| watch.ranking);
        self.interest.rankings = rankings.collect::<Set<_>>().into_iter().collect();
        self.interest.is_total = self
            .watches
            .values()
            .any(|watch| watch.wants_everything(local));
    }

    /// Shows new watches every entry of theirs: by index if they all have one, else in one scan.
    fn start(&mut self, local: Local<'_>, opened: &BTreeSet<WatchId>, roused: &mut Vec<WatchId>) {
        let fixed = |id: &WatchId| (*id, self.watches[id].fixed().to_vec());
        let opened: Vec<_> = opened.iter().map(fixed).collect();
        let is_indexed = |(_, fixed): &(WatchId, Vec<_>)| {
            let keys: Vec<usize> = fixed.iter().map(|(key, _)| *key).collect();
            local.reading.is_indexed(&keys)
        };
        let by_index = opened.iter().all(is_indexed);
        for sharing in opened.chunks(if by_index { 1 } else { opened.len() }) {
            let mut directory = Directory::default();
            for (id, fixed) in sharing {
                directory.add(*id, fixed);
                self.directory.add(*id, fixed);
            }
            let fixed = if by_index { &sharing[0].1[..] } else { &[] };
            let (directory, watches) = (&directory, &mut self.watches);
            let mut pass = Pass {
                local,
                directory,
                watches,
                roused,
                key: Vec::new(),
            };
            local.reading.observe(fixed, &mut self.interest, &mut pass);
        }
    }
}
