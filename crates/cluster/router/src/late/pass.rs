//! Routes one stride for all the views that are not prompt, and decodes its records only once.
//!
//! The views go in order of what they cost last time, so that a router which cannot do them all in time
//! leaves out the costliest. Those are *owed* the stride (see `arrears.rs`). A view is deferred instead if
//! it uses up its allowance, has too many rows for one message, or reads a stream with a large statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use skewproof_control::{Cut, Deployment, Layout, ViewId, WorkerId, timing};
use skewproof_input::{Fresh, Malformed};
use skewproof_net::{LateRows, lock};
use skewproof_transfer::Pace;
use tokio::time::Instant;

use super::routing::{Progress, Routing};
use crate::crew::Crew;
use crate::frames::CompiledView;
use crate::partition_reader::Closed;
use crate::sifting::{Decoded, Sifter};

/// A pass that is expected to take longer than this is given to other threads.
const LONG_PASS: Duration = Duration::from_millis(20);
/// A stride whose records take more than this is not decoded at once, so all its views are deferred.
const MAX_DECODED_BYTES: usize = 512 << 20;

/// The input of one stride.
pub struct Pass {
    /// The cut that ends it, and a layout that is no older.
    pub cut: Cut,
    pub layout: Arc<Layout>,
    pub partitions: Vec<Closed>,
    pub ended_at: Instant,
}

/// What a router keeps for a view between passes.
pub struct Strider {
    pub compiled: CompiledView,
    pub sifter: Sifter,
    pub last_time: Duration,
    pub rests: u32,
}

/// Which views a pass is for.
pub enum Visit {
    /// All, except that these are owed an earlier stride.
    First(BTreeSet<ViewId>),
    /// These, to which it is owed.
    Again(BTreeSet<ViewId>),
}

/// What a pass has done.
#[derive(Default)]
pub struct Outcome {
    pub rows: BTreeMap<WorkerId, LateRows>,
    pub deferred: Vec<ViewId>,
    pub owed: Vec<ViewId>,
    pub time: Duration,
}

impl Strider {
    fn new(deployment: &Deployment) -> Self {
        let compiled = CompiledView::new(deployment);
        Self {
            sifter: Sifter::new(compiled.program()),
            compiled,
            last_time: Duration::ZERO,
            rests: 0,
        }
    }
}

impl Pass {
    fn entries(&self) -> impl Iterator<Item = &Fresh> {
        self.partitions.iter().flat_map(|closed| &closed.entries)
    }

    /// The size of its input, packed.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.entries().map(Fresh::bytes).sum::<usize>()
    }

    pub async fn run(
        &self,
        visit: &Visit,
        striders: &mut BTreeMap<ViewId, Strider>,
        pace: &Pace,
        crew: &Crew,
    ) -> Result<Outcome, Malformed> {
        let (layout, mut outcome) = (&self.layout, Outcome::default());
        let (order, read) = self.choose(visit, striders, &mut outcome, pace).await;
        let is_first = matches!(visit, Visit::First(_));
        let lists = Vec::from_iter(self.partitions.iter().map(|it| &it.entries[..]));
        let is_long = order.iter().map(|(time, _)| *time).sum::<Duration>() > LONG_PASS;
        let decoded = match is_long && crew.size() > 0 {
            true => Decoded::by_crew(&lists, &read, (crew, pace)).await?,
            false => Decoded::new(&lists, &read, pace).await?,
        };
        let records = self.entries().map(Fresh::records).sum();
        let empty = Vec::from_iter(self.partitions.iter().map(|it| (it.partition, Vec::new())));
        for (&worker, _) in layout
            .workers
            .iter()
            .filter(|(_, it)| it.joined < self.cut.version)
        {
            let (version, partitions) = (self.cut.version, empty.clone());
            outcome.rows.insert(
                worker,
                LateRows {
                    worker,
                    version,
                    partitions,
                    deferred: Vec::new(),
                },
            );
        }
        let waiting = order
            .iter()
            .filter_map(|(_, id)| striders.remove_entry(id))
            .collect();
        let routing = Arc::new(Routing {
            layout: layout.clone(),
            version: self.cut.version,
            decoded,
            records,
            // With no critical view, the whole cluster waits for the pass instead.
            deadline: (is_first && layout.has_critical())
                .then(|| self.ended_at + timing::LATE_ROWS_DUE_AFTER),
            progress: Progress {
                waiting,
                outcome,
                ..Progress::default()
            }
            .into(),
        });
        let help =
            |routing: Arc<Routing>| crew.run(move || routing.work(async || {}).now_or_never());
        join_all(
            std::iter::repeat_n(routing.clone(), crew.size() * usize::from(is_long)).map(help),
        )
        .await;
        routing.work(async || pace.step().await).await;
        let Progress {
            waiting,
            done,
            mut outcome,
            ..
        } = std::mem::take(&mut *lock(&routing.progress));
        for (id, strider) in &done {
            pace.charge(*id, strider.last_time);
            outcome.time += strider.last_time;
        }
        outcome.owed.extend(waiting.iter().map(|(id, _)| *id));
        striders.extend(done.into_iter().chain(waiting));
        // A thread that has panicked has not given back the view that it was routing.
        outcome.deferred.extend(
            order
                .iter()
                .map(|(_, id)| id)
                .filter(|id| !striders.contains_key(id)),
        );
        let left_out = BTreeSet::from_iter(outcome.deferred.iter().chain(&outcome.owed).copied());
        (outcome.rows.values_mut()).for_each(|rows| rows.deferred.extend(&left_out));
        Ok(outcome)
    }

    /// The views to route, cheapest first, and the columns that they read. The others that have records
    /// are noted in `outcome`.
    async fn choose(
        &self,
        visit: &Visit,
        striders: &mut BTreeMap<ViewId, Strider>,
        outcome: &mut Outcome,
        pace: &Pace,
    ) -> (Vec<(Duration, ViewId)>, BTreeSet<(u64, usize)>) {
        let is_huge = self
            .entries()
            .filter(|it| !it.is_large())
            .map(Fresh::decoded_bytes)
            .sum::<usize>()
            > MAX_DECODED_BYTES;
        let mut is_large = BTreeMap::<u64, bool>::new();
        for fresh in self.entries() {
            (fresh.streams()).for_each(|(id, _)| {
                *is_large.entry(id).or_default() |= is_huge || fresh.is_large()
            });
        }
        let views = match visit {
            Visit::First(_) => {
                striders.retain(|id, _| self.layout.views.contains_key(id));
                Vec::from_iter(self.layout.views.iter())
            }
            Visit::Again(views) => views
                .iter()
                .map(|id| (id, &self.layout.views[id]))
                .collect(),
        };
        let (mut order, mut read) = (Vec::new(), BTreeSet::new());
        for (&id, deployment) in views {
            let sizes = deployment
                .logged_streams()
                .iter()
                .filter_map(|it| is_large.get(it));
            let is_fed = deployment
                .all_grids()
                .any(|it| it.born < self.cut.version && self.cut.version <= it.until);
            let Some(&has_large) = sizes
                .max()
                .filter(|_| is_fed && !self.cut.hold.stride.frames(id))
            else {
                continue;
            };
            let strider = striders
                .entry(id)
                .or_insert_with(|| Strider::new(deployment));
            if has_large || strider.rests > 0 {
                strider.rests = strider.rests.saturating_sub(1);
                outcome.deferred.push(id);
            } else if matches!(visit, Visit::First(behind) if behind.contains(&id)) {
                outcome.owed.push(id);
            } else {
                strider.compiled.adopt(deployment);
                read.extend(&strider.sifter.read);
                order.push((strider.last_time, id));
            }
            pace.step().await;
        }
        order.sort_by_cached_key(|&(time, id)| {
            (!self.layout.views[&id].may_be_only_copy(), time, id)
        });
        (order, read)
    }
}
