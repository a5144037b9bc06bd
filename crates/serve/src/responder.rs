//! A cell's side of the protocol: keeps one gateway's watches, and runs them at each version.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_hypercube::Plan;
use skewproof_join::Cell;
use skewproof_query::{Row, View};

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
    watches: BTreeMap<WatchId, Watch>,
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
        let wanted = self.obey(view, request.orders)?;
        self.plan = request.plan.or(self.plan.take());
        let local = Local {
            reading,
            view,
            plan: self.plan.as_deref(),
        };

        let mut due: Vec<_> = self
            .watches
            .iter_mut()
            .filter(|(_, w)| w.since != Some(version))
            .collect();
        look(local, &mut due);
        let news = due
            .into_iter()
            .filter_map(|(&id, watch)| Some((id, watch.report(local)?)));
        let fetched = wanted.into_iter().map(|(id, keys)| {
            (
                id,
                Report {
                    parts: local.groups(keys),
                    ..Report::default()
                },
            )
        });
        Ok(news
            .chain(fetched.filter(|(_, report)| !report.is_empty()))
            .collect())
    }

    /// Carries out the orders, and returns the groups whose parts each watch wants now.
    fn obey(
        &mut self,
        view: &View,
        orders: Vec<(WatchId, Order)>,
    ) -> Result<BTreeMap<WatchId, Set<Key>>, Refusal> {
        let mut wanted = BTreeMap::<_, Set<_>>::new();
        for (id, order) in orders {
            match (order, self.watches.get_mut(&id)) {
                (Order::Open { search, .. }, _) if !search.suits(view) => {
                    return Err(Refusal::Unsuitable);
                }
                (Order::Follow(key), _) if key.len() != view.group_keys => {
                    return Err(Refusal::Unsuitable);
                }
                (Order::Open { search, depth, cut }, _) => {
                    self.watches
                        .insert(id, Watch::new(search, depth, cut.map(Arc::unwrap_or_clone)));
                }
                (Order::Close, _) => drop(self.watches.remove(&id)),
                (Order::Follow(key), watch) => {
                    if let Some(watch) = watch {
                        watch.follow(key.clone());
                    }
                    wanted.entry(id).or_default().insert(key);
                }
                (Order::Unfollow(key), Some(watch)) => watch.unfollow(&key),
                (Order::Tighten(cut), Some(watch)) => watch.tighten(Arc::unwrap_or_clone(cut)),
                (Order::Unfollow(_) | Order::Tighten(_), None) => {}
            }
        }
        Ok(wanted)
    }
}

/// Shows each watch its entries. Watches that fix the same keys, with no index to find them by,
/// share one pass, so that the work is not their number times the number of changes.
fn look(local: Local<'_>, watches: &mut [(&WatchId, &mut Watch)]) {
    let mut passes = BTreeMap::<(Option<u64>, Vec<usize>), Map<Row, Vec<usize>>>::new();
    let mut keys = Vec::new();
    for (index, (_, watch)) in watches.iter_mut().enumerate() {
        keys.clear();
        keys.extend(watch.fixed().iter().map(|(key, _)| *key));
        if keys.is_empty() || local.reading.is_indexed(&keys) {
            watch.look(local);
        } else {
            let values = watch
                .fixed()
                .iter()
                .map(|(_, value)| value.clone())
                .collect();
            passes
                .entry((watch.since, keys.clone()))
                .or_default()
                .entry(values)
                .or_default()
                .push(index);
        }
    }
    let mut values = Row::new();
    for ((since, keys), by_values) in passes {
        local.visit(since, &[], |entry| {
            values.clear();
            values.extend(keys.iter().map(|&key| entry.key_value(key)));
            for &index in by_values.get(&values).into_iter().flatten() {
                watches[index].1.visit(local, entry);
            }
        });
    }
}
