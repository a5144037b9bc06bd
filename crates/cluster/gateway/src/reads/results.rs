//! The selections that this gateway keeps. Each is a [`Recording`], which costs nothing at a version
//! that does not change it.
//!
//! They are counted against a budget, of which one user may take half. One that outgrows it, or that
//! fails, is given up and is not tried again for a while.
//!
//! One that is kept *on trial*, before it has been asked for twice, may take only part of that half.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use skewproof_control::{Version, is_kept, timing};
use skewproof_hash::Map;
use skewproof_net::lock;
use skewproof_query::{Catalog, Row, Selection, Value};
use skewproof_serve::{Class, Recording, is_scan};
use tokio::time::{Instant, sleep};

use super::Poll;
use crate::{Client, Cost};

const BUDGET_BYTES: usize = 4 << 30;
/// A selection by key is charged at least this, for its watches in the cells.
const KEYED_BYTES: usize = 32 << 10;
/// One that is shown every change of its view is charged at least this.
const UNKEYED_BYTES: usize = 32 << 20;
/// How often they are charged for their present sizes, and dropped if they are unused.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Most reads take fewer values than this from what is kept.
const USUAL_VALUES: usize = 256;
/// How long one is kept on trial.
const TRIAL: Duration = Duration::from_secs(30);
/// One that has been asked for this often is dropped after this many of its usual gaps, if that is
/// sooner than usual, but is given at least this long.
const MANY_ASKINGS: u32 = 256;
const LEAST_LIFE: Duration = Duration::from_secs(10);

/// Whether a result is small enough to keep or to share.
pub fn is_small(rows: &[Row]) -> bool {
    let mut bytes = 0;
    rows.iter().all(|row| {
        bytes += Recording::row_bytes(row);
        bytes <= Recording::MAX_BYTES
    })
}

/// One kept selection.
pub(super) struct Kept {
    pub selection: Selection,
    /// Whose share of the budget it takes.
    pub user: Arc<str>,
    pub recording: Recording,
    usage: Mutex<Usage>,
    /// What it is charged at least.
    base_bytes: usize,
}

struct Usage {
    dropped_at: Instant,
    is_given_up: bool,
    charged_bytes: usize,
    opened_at: Instant,
    askings: u32,
}

impl Usage {
    fn note_asking(&mut self, now: Instant) {
        self.askings = self.askings.saturating_add(1);
        let life = match self.askings {
            _ if self.is_given_up => return,
            1 => TRIAL,
            ..MANY_ASKINGS => timing::KEPT_FOR,
            askings => (now - self.opened_at) / askings * MANY_ASKINGS,
        };
        self.dropped_at = now + life.clamp(LEAST_LIFE, timing::KEPT_FOR);
    }
}

#[derive(Default)]
struct Inner {
    kept: Map<Selection, Arc<Kept>>,
    /// The bytes that each user has been charged.
    charges: BTreeMap<Arc<str>, usize>,
    /// The newest catalog that a reader has met, and a version from which all are read under it.
    catalog: (Arc<Catalog>, Version),
}

impl Inner {
    /// Changes a charge to `user` from `old` to `new`, unless that would break the budget.
    fn charge(&mut self, user: &Arc<str>, old: usize, new: usize) -> bool {
        let all = self.charges.values().sum::<usize>() - old + new;
        let own = self.charges.get(user).unwrap_or(&0) - old + new;
        let fits = new <= old || (all <= BUDGET_BYTES && own <= BUDGET_BYTES / 2);
        if fits {
            self.charges.insert(user.clone(), own);
            self.charges.retain(|_, bytes| *bytes > 0);
        }
        fits
    }
}

#[derive(Default)]
pub(super) struct Results {
    inner: Mutex<Inner>,
}

impl Results {
    pub fn find(&self, pieces: &[Selection]) -> Option<Vec<Arc<Kept>>> {
        let inner = lock(&self.inner);
        (pieces.iter().map(|it| inner.kept.get(it).cloned())).collect()
    }

    pub fn all(&self) -> Vec<Arc<Kept>> {
        lock(&self.inner).kept.values().cloned().collect()
    }

    /// Starts to keep those of `pieces` that are not kept, as far as the budget goes. `cost` is that
    /// of reading them all plainly, which takes about as much memory as following them. Without it,
    /// they are kept on trial.
    pub fn open(&self, poll: Poll<'_>, pieces: &[Selection], cost: Option<Cost>) {
        let (user, not_before) = (&poll.asker.user, self.catalog(poll.client).1);
        let share = cost.map_or(0, |it| it.peak_bytes / pieces.len().max(1));
        for selection in pieces {
            let mut inner = lock(&self.inner);
            let may_try = inner.charges.get(user) < Some(&(BUDGET_BYTES / 8 * 3));
            if inner.kept.contains_key(selection) || (cost.is_none() && !may_try) {
                continue;
            }
            let base_bytes = share.max(match is_scan(selection) {
                true if cost.is_none() => continue,
                true => UNKEYED_BYTES,
                false => KEYED_BYTES,
            });
            if inner.charge(user, 0, base_bytes) {
                let (mut subscriber, recording) = Recording::new(selection.clone(), not_before);
                subscriber.class = Class::Polled;
                subscriber.account = Some(poll.client.pools().subscriptions.account(user));
                let kept = Arc::new(Kept {
                    selection: selection.clone(),
                    user: user.clone(),
                    recording,
                    usage: Mutex::new(Usage {
                        dropped_at: Instant::now() + cost.map_or(TRIAL, |_| timing::KEPT_FOR),
                        opened_at: Instant::now(),
                        askings: cost.map_or(0, |_| 2),
                        is_given_up: false,
                        charged_bytes: base_bytes,
                    }),
                    base_bytes,
                });
                inner.kept.insert(selection.clone(), kept);
                drop(inner);
                poll.client.place(subscriber);
            }
        }
    }

    /// The rows of all of `kept`, end to end, at one version that suits `poll`, if they come to have one.
    /// It may wait for ever, but for a first version only if it `awaits_first`.
    pub async fn read(
        &self,
        poll: Poll<'_>,
        kept: &[Arc<Kept>],
        awaits_first: bool,
    ) -> Option<(Version, Vec<Value>)> {
        let (view, now) = (&kept.first()?.selection.view, Instant::now());
        (kept.iter()).for_each(|it| lock(&it.usage).note_asking(now));
        if !awaits_first && kept.iter().any(|it| it.recording.newest().is_none()) {
            return None;
        }
        // A subscription outlives an ALTER and a replacement, and a version does not say which it
        // came before. So only versions that were cut under the present catalog are used.
        let (catalog, first) = self.catalog(poll.client);
        let is_current = catalog.view(&view.name).is_some_and(|it| it.id == view.id);
        let mut version = poll.version.max(first);
        let is_fixed = poll.snapshot.is_some();
        if !(is_current || is_kept(view.id)) || (is_fixed && version != poll.version) {
            return None;
        }
        let rows = loop {
            let mut common = Version::MAX;
            for piece in kept {
                common = common.min(piece.recording.reach(version).await?);
            }
            version = if is_fixed { version } else { common };
            let mut values = Vec::with_capacity(USUAL_VALUES);
            let mut add =
                |row: &[Value], copies| (0..copies).for_each(|_| values.extend_from_slice(row));
            match (kept.iter()).try_for_each(|it| it.recording.visit_at(version, &mut add)) {
                Some(()) => break values,
                None if is_fixed => return None,
                None => version += 1,
            }
        };
        Arc::ptr_eq(&catalog, &poll.client.catalog()).then_some((version, rows))
    }

    fn review(&self, kept: &Kept, now: Instant) {
        let mut usage = lock(&kept.usage);
        let (old, mut due) = (
            usage.charged_bytes,
            kept.base_bytes
                .max(kept.recording.bytes().next_multiple_of(KEYED_BYTES / 4)),
        );
        if now >= usage.dropped_at {
            kept.recording.end();
            let mut inner = lock(&self.inner);
            inner.charge(&kept.user, old, 0);
            inner.kept.remove(&kept.selection);
        } else if !usage.is_given_up {
            if kept.recording.has_ended()
                || (due != old && !lock(&self.inner).charge(&kept.user, old, due))
            {
                kept.recording.end();
                due = KEYED_BYTES;
                lock(&self.inner).charge(&kept.user, old, due);
                (usage.is_given_up, usage.dropped_at) = (true, now + timing::KEPT_RENEWED_AFTER);
            }
            usage.charged_bytes = due;
        }
    }

    /// The present catalog, and a version from which all have been cut under it.
    fn catalog(&self, client: &Client) -> (Arc<Catalog>, Version) {
        let mut inner = lock(&self.inner);
        let state = client.0.control.state();
        if !Arc::ptr_eq(&inner.catalog.0, &state.catalog) {
            inner.catalog = (state.catalog.clone(), state.head() + 1);
        }
        inner.catalog.clone()
    }
}

pub(super) async fn sweep_for_ever(client: Client) {
    let results = &client.0.polls.results;
    loop {
        sleep(SWEEP_INTERVAL).await;
        client.0.polls.coalescing.sweep();
        client.0.polls.lookups.sweep();
        let now = Instant::now();
        for kept in results.all() {
            results.review(&kept, now);
            tokio::task::consume_budget().await;
        }
    }
}
