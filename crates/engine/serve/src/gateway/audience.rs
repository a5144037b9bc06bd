//! The readers of one selection: its own, and those of the [alerts](super::alert) that ride on it.
//!
//! Riders are kept in the order of their bounds. So a changed row costs one search, and then only the
//! riders that have it. The others hear of the version through the lane's [clock](super::quiet).

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skewproof_query::{Row, Selection, SqlError};

use crate::gateway::alert::Family;
use crate::gateway::changes::{Changes, News};
use crate::gateway::quiet::{Clock, Quiet};
use crate::gateway::subscribers::{Subscriber, Subscribers};
use crate::ranking::rank::Place;

/// How many riders one sweep looks at.
const RIDERS_SWEPT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Audience {
    own: Subscribers,
    /// Its family and its own bound, if it is an alert.
    pub alert: Option<(Arc<Family>, Place)>,
    riders: BTreeMap<Place, Subscribers>,
    /// The bounds of the riders that have yet to be sent their rows.
    newcomers: BTreeSet<Place>,
    /// Where the next sweep starts.
    unswept: Option<Place>,
    quiet: Option<Arc<Quiet>>,
}

/// An alert's rows, in the order of their places, and without the column that gave those.
struct Placed<'a>(&'a Family, Vec<(Place, Row, i64)>);

impl<'a> Placed<'a> {
    fn new(family: &'a Family, rows: &Changes) -> Self {
        let mut placed = Vec::from_iter(rows.iter().filter_map(|(row, copies)| {
            let (compared, shown) = row.split_last()?;
            Some((family.place(compared.clone()), shown.to_vec(), *copies))
        }));
        placed.sort_by(|a, b| a.0.cmp(&b.0));
        Self(family, placed)
    }

    fn within(&self, bound: &Place) -> Changes {
        let passing = self.1.iter().take_while(|it| self.0.passes(&it.0, bound));
        passing
            .map(|(_, row, copies)| (row.clone(), *copies))
            .collect()
    }
}

impl Audience {
    pub fn new(alert: Option<(Arc<Family>, Place)>) -> Self {
        Self {
            alert,
            ..Self::default()
        }
    }

    pub fn join(&mut self, subscriber: Subscriber) {
        let own = self.alert.as_ref().map(|(_, bound)| bound);
        debug_assert!(
            subscriber.bound.as_ref() <= own,
            "a rider is looser than its host"
        );
        match subscriber.bound.clone().filter(|it| Some(it) != own) {
            Some(bound) => {
                self.newcomers.insert(bound.clone());
                self.riders.entry(bound).or_default().join(subscriber);
            }
            None => self.own.join(subscriber),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.riders.values().all(Subscribers::is_empty)
    }

    pub fn has_riders(&self) -> bool {
        !self.riders.is_empty()
    }

    /// See [`Subscribers::are_new`].
    pub fn is_new(&self) -> bool {
        self.own.are_new() && self.riders.values().all(Subscribers::are_new)
    }

    pub fn has_newcomers(&self) -> bool {
        !self.newcomers.is_empty() || self.own.has_newcomers()
    }

    /// Whether publishing this version needs the whole result.
    pub fn awaits_rows(&self, version: u64) -> bool {
        !self.newcomers.is_empty() || self.own.awaits_rows(version)
    }

    /// Forgets some of the readers that have gone.
    pub fn sweep(&mut self) {
        self.own.drop_departed();
        let mut riders = self
            .riders
            .range(self.unswept.take().unwrap_or(Place::Best)..);
        let gone = riders
            .by_ref()
            .take(RIDERS_SWEPT)
            .filter(|(_, it)| it.is_empty());
        let gone = Vec::from_iter(gone.map(|(bound, _)| bound.clone()));
        self.unswept = riders.next().map(|(bound, _)| bound.clone());
        gone.iter().for_each(|it| drop(self.riders.remove(it)));
    }

    /// Keeps its readers at the version that they have reached, and returns that.
    pub fn halt(&self) -> u64 {
        self.quiet.iter().for_each(|quiet| quiet.halt());
        self.quiet.as_ref().map_or(0, |quiet| quiet.through())
    }

    /// Publishes a version, given how it differs from the last, and its rows if they are awaited.
    pub fn publish(
        &mut self,
        version: u64,
        changes: News,
        rows: Option<Changes>,
        clock: &Arc<Clock>,
    ) {
        let has_moved = self
            .quiet
            .take_if(|it| !Arc::ptr_eq(&it.clock, clock))
            .is_some();
        let quiet =
            (self.quiet).get_or_insert_with(|| Arc::new(Quiet::new(clock.clone(), version)));
        if self.alert.is_none() {
            self.own.publish(version, changes, rows, Some(quiet));
            return quiet.resume(version);
        }
        let changes = changes.into_rows();
        if let Some((family, _)) = self.alert.as_ref().filter(|_| !self.riders.is_empty()) {
            let changes = Placed::new(family, &changes);
            let rows = rows.as_ref().map(|rows| Placed::new(family, rows));
            let publish = |bound: &Place, riders: &mut Subscribers| {
                let rows = rows.as_ref().filter(|_| riders.awaits_rows(version));
                riders.publish(
                    version,
                    News::Rows(changes.within(bound)),
                    rows.map(|it| it.within(bound)),
                    Some(quiet),
                );
            };
            let first = match changes.1.first() {
                _ if has_moved => &Place::Best,
                first => first.map_or(&Place::Worst, |it| &it.0),
            };
            (self.riders.range_mut(first..)).for_each(|(bound, riders)| publish(bound, riders));
            self.newcomers.retain(|bound| {
                self.riders.get_mut(bound).is_some_and(|riders| {
                    if bound < first {
                        publish(bound, riders);
                    }
                    riders.has_newcomers()
                })
            });
        }
        let shown = |rows| shown(rows, self.alert.is_some());
        (self.own).publish(
            version,
            News::Rows(shown(changes)),
            rows.map(shown),
            Some(quiet),
        );
        quiet.resume(version);
    }

    /// Removes the readers that must move. `published` gives the tracker's rows as they were last sent.
    pub fn release(
        &mut self,
        must_move: impl Fn(&Selection) -> bool,
        published: impl Fn() -> Changes,
    ) -> Vec<Subscriber> {
        let mut moving = self.release_riders(&must_move, &published);
        moving.extend((self.own).release(must_move, || shown(published(), self.alert.is_some())));
        moving
    }

    /// The same for riders alone, from the tightest to the loosest.
    pub fn release_riders(
        &mut self,
        must_move: impl Fn(&Selection) -> bool,
        published: impl Fn() -> Changes,
    ) -> Vec<Subscriber> {
        let (Some((family, _)), mut moving) = (&self.alert, Vec::new()) else {
            return Vec::new();
        };
        let rows = LazyCell::new(|| Placed::new(family, &published()));
        self.riders.retain(|bound, riders| {
            moving.extend(riders.release(&must_move, || rows.within(bound)));
            !riders.is_empty()
        });
        self.newcomers.retain(|it| self.riders.contains_key(it));
        moving
    }

    pub fn close(&mut self, error: &SqlError) {
        (self.riders.values_mut().chain([&mut self.own])).for_each(|it| it.close(error));
    }
}

/// A tracker's rows as its own readers get them.
fn shown(mut rows: Changes, is_alert: bool) -> Changes {
    if is_alert {
        rows.iter_mut().for_each(|(row, _)| drop(row.pop()));
    }
    rows
}
