//! The selections that this gateway keeps. Each is a subscription like any client's, with the rows
//! that it has added up to, and its last few updates, by which earlier versions can be had too.
//!
//! They are counted against a budget, of which one user may take half. One that outgrows it, or that
//! fails, is given up and is not tried again for a while.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use skewproof_control::{Version, is_kept, timing};
use skewproof_hash::Map;
use skewproof_net::lock;
use skewproof_query::{Catalog, ExactRow, Row, Selection, Value};
use skewproof_serve::{SharedUpdate, Subscriber, is_scan, values_bytes};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use super::Poll;
use crate::{Client, Cost};

const BUDGET_BYTES: usize = 512 << 20;
/// A selection by key is charged at least this, for the work that it makes at every version.
const KEYED_BYTES: usize = 32 << 10;
/// One that is shown every change of its view is charged at least this.
const UNKEYED_BYTES: usize = 4 << 20;
/// No larger result is kept or shared, since each of its readers needs a copy.
const MAX_RESULT_BYTES: usize = 4 << 20;
/// How many of the latest versions can be read. A transaction's is among them unless it is slow.
const VERSIONS_KEPT: usize = 64;

/// Whether a result is small enough to keep or to share.
pub fn is_small(rows: &[Row]) -> bool {
    let mut bytes = 0;
    rows.iter().all(|row| {
        bytes += row_bytes(row);
        bytes <= MAX_RESULT_BYTES
    })
}

fn row_bytes(row: &[Value]) -> usize {
    size_of::<(Row, i64)>() + values_bytes(row)
}

/// One selection's rows at its latest versions.
#[derive(Default)]
pub(super) struct Versions {
    /// At the newest version, each with its copies.
    rows: BTreeMap<ExactRow<Row>, i64>,
    /// Each with its size. There are none before the first version, or once it has been given up.
    updates: VecDeque<(Arc<SharedUpdate>, usize)>,
    row_bytes: usize,
    update_bytes: usize,
    pub is_given_up: bool,
}

impl Versions {
    pub fn newest(&self) -> Option<Version> {
        self.numbers().next_back()
    }

    fn numbers(&self) -> impl DoubleEndedIterator<Item = Version> {
        self.updates.iter().map(|(it, _)| it.version())
    }

    pub fn bytes(&self) -> usize {
        self.row_bytes + self.update_bytes
    }

    fn apply(&mut self, update: Arc<SharedUpdate>) {
        let mut size = 0;
        for (row, copies) in update.changes() {
            let (bytes, count) = (row_bytes(row), copies.unsigned_abs() as usize);
            size += bytes;
            self.row_bytes = match *copies > 0 {
                true => self.row_bytes.saturating_add(bytes.saturating_mul(count)),
                false => self.row_bytes.saturating_sub(bytes.saturating_mul(count)),
            };
            add(&mut self.rows, row, *copies);
        }
        self.update_bytes += size;
        self.updates.push_back((update, size));
        while self.updates.len() > VERSIONS_KEPT
            || (self.updates.len() > 1 && self.update_bytes > MAX_RESULT_BYTES)
        {
            self.update_bytes -= self.updates.pop_front().map_or(0, |(_, size)| size);
        }
    }

    /// The rows at `version`, unless that was skipped or has been forgotten.
    fn at(&self, version: Version) -> Option<BTreeMap<ExactRow<Row>, i64>> {
        let position = self.numbers().position(|it| it == version)?;
        let mut rows = self.rows.clone();
        for (later, _) in self.updates.range(position + 1..).rev() {
            let changes = later.changes().iter().rev();
            changes.for_each(|(row, copies)| add(&mut rows, row, copies.saturating_neg()));
        }
        Some(rows)
    }
}

fn add(rows: &mut BTreeMap<ExactRow<Row>, i64>, row: &Row, copies: i64) {
    let row = ExactRow(row.clone());
    let sum = copies.saturating_add(rows.remove(&row).unwrap_or(0));
    if sum != 0 {
        rows.insert(row, sum);
    }
}

/// One kept selection.
pub(super) struct Kept {
    pub selection: Selection,
    /// Whose share of the budget it takes.
    pub user: Arc<str>,
    pub versions: watch::Sender<Versions>,
    pub used_at: Mutex<Instant>,
    /// What it is charged besides its rows.
    base_bytes: usize,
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

pub(super) struct Results {
    inner: Mutex<Inner>,
    /// The budget bounds this queue.
    opened: mpsc::UnboundedSender<Arc<Kept>>,
}

impl Results {
    /// The receiver is for [`follow_all`].
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Arc<Kept>>) {
        let (opened, receiver) = mpsc::unbounded_channel();
        let inner = Mutex::default();
        (Self { inner, opened }, receiver)
    }

    pub fn find(&self, pieces: &[Selection]) -> Option<Vec<Arc<Kept>>> {
        let inner = lock(&self.inner);
        (pieces.iter().map(|it| inner.kept.get(it).cloned())).collect()
    }

    pub fn all(&self) -> Vec<Arc<Kept>> {
        lock(&self.inner).kept.values().cloned().collect()
    }

    /// Starts to keep those of `pieces` that are not kept, as far as the budget goes. `cost` is that
    /// of reading them all plainly, which takes about as much memory as following them.
    pub fn open(&self, user: &Arc<str>, pieces: Vec<Selection>, cost: Cost) {
        let (mut inner, share) = (lock(&self.inner), cost.peak_bytes / pieces.len().max(1));
        for selection in pieces {
            let base_bytes = share.max(match is_scan(&selection) {
                true => UNKEYED_BYTES,
                false => KEYED_BYTES,
            });
            if !inner.kept.contains_key(&selection) && inner.charge(user, 0, base_bytes) {
                let kept = Arc::new(Kept {
                    selection: selection.clone(),
                    user: user.clone(),
                    versions: watch::Sender::default(),
                    used_at: Mutex::new(Instant::now()),
                    base_bytes,
                });
                inner.kept.insert(selection, kept.clone());
                let _ = self.opened.send(kept);
            }
        }
    }

    /// The rows of all of `pieces` at one version that suits `poll`, if they are all kept and come to
    /// have such a version. It may wait for ever.
    pub async fn read(
        &self,
        poll: Poll<'_>,
        pieces: &[Selection],
    ) -> Option<(Version, Vec<(Row, i64)>)> {
        let (kept, view) = (self.find(pieces)?, &pieces.first()?.view);
        (kept.iter()).for_each(|it| *lock(&it.used_at) = Instant::now());
        // A subscription outlives an ALTER and a replacement, and a version does not say which it
        // came before. So only versions that were cut under the present catalog are used.
        let (catalog, first) = self.catalog(poll.client);
        let is_current = catalog.view(&view.name).is_some_and(|it| it.id == view.id);
        let mut version = poll.version.max(first);
        let is_possible = |version| poll.snapshot.is_none() || version == poll.version;
        if !is_current && !is_kept(view.id) {
            return None;
        }
        loop {
            for piece in kept.iter().filter(|_| is_possible(version)) {
                let is_due = |it: &Versions| it.newest().is_none_or(|newest| newest >= version);
                let mut versions = piece.versions.subscribe();
                versions.wait_for(is_due).await.ok()?.newest()?;
            }
            let next =
                |piece: &Arc<Kept>| piece.versions.borrow().numbers().find(|n| *n >= version);
            let next = Option::<Vec<_>>::from_iter(kept.iter().map(next))?;
            version = next.iter().copied().max().filter(|it| is_possible(*it))?;
            if next.iter().all(|it| *it == version) {
                break;
            }
        }
        let mut rows = Vec::new();
        for piece in kept {
            let found = piece.versions.borrow().at(version)?;
            rows.extend(found.into_iter().map(|(row, copies)| (row.0, copies)));
        }
        Arc::ptr_eq(&catalog, &poll.client.catalog()).then_some((version, rows))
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

/// Keeps each selection up to date from when it is opened.
pub(super) async fn follow_all(client: Client, mut opened: mpsc::UnboundedReceiver<Arc<Kept>>) {
    let mut following = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(kept) = opened.recv() => following.push(follow(&client, kept)),
            Some(()) = following.next() => {}
            else => return,
        }
    }
}

async fn follow(client: &Client, kept: Arc<Kept>) {
    let (results, mut charged) = (&client.0.polls.results, kept.base_bytes);
    let (mut subscriber, mut subscription) =
        Subscriber::new(Some(kept.selection.clone()), results.catalog(client).1);
    subscriber.is_for_polls = true;
    subscriber.account = Some(client.pools().subscriptions.account(&kept.user));
    client.place(subscriber);
    let is_used = || lock(&kept.used_at).elapsed() < timing::KEPT_FOR;
    while is_used() {
        let update = match timeout(timing::KEPT_FOR, subscription.next_shared()).await {
            Ok(Ok(update)) => update,
            Ok(Err(_)) => break,
            Err(_) => continue,
        };
        kept.versions.send_modify(|it| it.apply(update));
        let (row_bytes, bytes) = {
            let versions = kept.versions.borrow();
            (versions.row_bytes, versions.bytes())
        };
        if row_bytes > MAX_RESULT_BYTES {
            break;
        }
        let due = kept.base_bytes.max(bytes);
        if due != charged && !lock(&results.inner).charge(&kept.user, charged, due) {
            break;
        }
        charged = due;
    }
    drop(subscription);
    kept.versions.send_replace(Versions {
        is_given_up: true,
        ..Versions::default()
    });
    let least = charged.min(KEYED_BYTES);
    lock(&results.inner).charge(&kept.user, charged, least);
    if is_used() {
        sleep(timing::KEPT_RENEWED_AFTER).await;
    }
    let mut inner = lock(&results.inner);
    inner.charge(&kept.user, least, 0);
    inner.kept.remove(&kept.selection);
}
