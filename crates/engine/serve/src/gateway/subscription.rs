//! Hands versions to readers without ever waiting for a slow one.
//!
//! Publishing a version only hands over its list of changes. The first reader to take the list
//! consolidates, sorts and encodes it, on behalf of all the readers that keep up. So a large update
//! delays other selections very little.
//!
//! Each reader has an inbox that holds a few updates. Older ones are merged, and changes that
//! cancel are dropped. A slow reader's backlog is therefore bounded by the size of the result that
//! it last read plus that of a later result, besides those few updates.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use skewproof_query::{Row, Selection, SqlError};
use tokio::sync::Notify;

use crate::gateway::changes::{Bag, Changes, net};

/// The updates that wait in an inbox as they are, for the reader itself to merge.
const MAX_UNMERGED: usize = 4;

/// The step from the version last read (or from no rows, the first time) to `version`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// The version that the reader has once it applies `changes`.
    pub version: u64,
    /// Rows with the copies of each to add. Removals are negative, and come first.
    pub changes: Vec<(Row, i64)>,
}

/// An update that other readers may have been given too.
#[derive(Debug)]
pub struct SharedUpdate {
    version: u64,
    /// Taken to make `update`.
    listed: Mutex<Changes>,
    update: OnceLock<Update>,
    /// Its lines of COPY text, once the first of its readers has made them.
    pub text: OnceLock<Vec<u8>>,
}

impl SharedUpdate {
    fn new(version: u64, changes: Changes) -> Arc<Self> {
        Arc::new(Self {
            version,
            listed: Mutex::new(changes),
            update: OnceLock::new(),
            text: OnceLock::new(),
        })
    }

    /// The update itself.
    pub fn update(&self) -> &Update {
        self.update.get_or_init(|| Update {
            version: self.version,
            changes: net(std::mem::take(&mut lock(&self.listed))),
        })
    }

    /// The same, copied only if another reader has it too.
    fn into_update(mut self: Arc<Self>) -> Update {
        self.update();
        let own = Arc::get_mut(&mut self).and_then(|own| own.update.take());
        own.unwrap_or_else(|| self.update().clone())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Debug, Default)]
struct Unread {
    /// The updates before `latest`.
    merged: Bag,
    latest: VecDeque<Arc<SharedUpdate>>,
    end: Option<SqlError>,
}

impl Unread {
    fn add(&mut self, update: Arc<SharedUpdate>) {
        if self.latest.len() == MAX_UNMERGED
            && let Some(oldest) = self.latest.pop_front()
        {
            self.merged.apply(&oldest.update().changes);
        }
        self.latest.push_back(update);
    }
}

#[derive(Debug, Default)]
struct Inbox {
    unread: Mutex<Unread>,
    filled: Notify,
}

/// A reader's end of a standing query. Dropping it unsubscribes.
#[derive(Debug)]
pub struct Subscription(Arc<Inbox>);

impl Subscription {
    /// Waits for a later version than the last one returned. An error is final. Cancel-safe.
    pub async fn next(&mut self) -> Result<Update, SqlError> {
        Ok(self.next_shared().await?.into_update())
    }

    /// The same, without making a copy.
    pub async fn next_shared(&mut self) -> Result<Arc<SharedUpdate>, SqlError> {
        loop {
            if let Some(update) = self.take()? {
                return Ok(update);
            }
            self.0.filled.notified().await;
        }
    }

    fn take(&self) -> Result<Option<Arc<SharedUpdate>>, SqlError> {
        let mut unread = lock(&self.0.unread);
        let Some(last) = unread.latest.pop_back() else {
            return unread.end.clone().map_or(Ok(None), Err);
        };
        if unread.latest.is_empty() && unread.merged.is_empty() {
            return Ok(Some(last));
        }
        let merged = std::mem::take(&mut unread.merged);
        let earlier = std::mem::take(&mut unread.latest);
        drop(unread);
        let (version, mut changes) = (last.version, merged.rows());
        for update in earlier.into_iter().chain([last]) {
            changes.extend(update.into_update().changes);
        }
        Ok(Some(SharedUpdate::new(version, changes)))
    }
}

/// The publishing end of a subscription. It can be moved from one result to another without a gap:
/// its next update is then the new result's rows, less those that it has been sent. Dropping it ends
/// the subscription.
#[derive(Debug)]
pub struct Subscriber {
    /// What its reader asked for, if that is a selection.
    asked: Option<Arc<Selection>>,
    inbox: Arc<Inbox>,
    /// The first version that it may be sent.
    next_version: u64,
    has_snapshot: bool,
    /// The rows that it was sent of the result that it was moved from.
    earlier_rows: Option<Arc<Changes>>,
}

impl Subscriber {
    /// Both ends of a subscription that starts with the first version published from `not_before` on.
    pub fn new(asked: Option<Selection>, not_before: u64) -> (Self, Subscription) {
        let inbox = Arc::<Inbox>::default();
        let subscriber = Self {
            asked: asked.map(Arc::new),
            inbox: inbox.clone(),
            next_version: not_before,
            has_snapshot: false,
            earlier_rows: None,
        };
        (subscriber, Subscription(inbox))
    }

    /// What its reader asked for, if that is a selection.
    pub fn asked(&self) -> Option<&Selection> {
        self.asked.as_deref()
    }

    /// Has it follow `selection` from now on, which must have the same columns as what it asked for.
    pub fn ask_for(&mut self, selection: Selection) {
        self.asked = Some(Arc::new(selection));
    }

    /// Ends the subscription, after any update that has not been read yet.
    pub fn close(self, error: SqlError) {
        lock(&self.inbox.unread).end = Some(error);
    }

    fn is_read(&self) -> bool {
        Arc::strong_count(&self.inbox) > 1
    }

    fn send(&mut self, update: &Arc<SharedUpdate>) {
        let update = match self.earlier_rows.take() {
            None => update.clone(),
            Some(earlier) => {
                let removed = earlier.iter().map(|(row, copies)| (row.clone(), -copies));
                let added = update.update().changes.iter().cloned();
                SharedUpdate::new(update.version, removed.chain(added).collect())
            }
        };
        (self.has_snapshot, self.next_version) = (true, update.version.saturating_add(1));
        lock(&self.inbox.unread).add(update);
        self.inbox.filled.notify_one();
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let stopped = || SqlError::new("57P01", "the subscription's source has stopped");
        lock(&self.inbox.unread).end.get_or_insert_with(stopped);
        self.inbox.filled.notify_one();
    }
}

/// The readers of one result.
#[derive(Debug, Default)]
pub(crate) struct Subscribers {
    readers: Vec<Subscriber>,
}

impl Subscribers {
    pub fn join(&mut self, subscriber: Subscriber) {
        self.readers.retain(Subscriber::is_read);
        self.readers.push(subscriber);
    }

    /// Removes the readers that must move. `published` gives the rows that they have been sent.
    pub fn release(
        &mut self,
        must_move: impl Fn(&Selection) -> bool,
        published: impl Fn() -> Changes,
    ) -> Vec<Subscriber> {
        let moving = (self.readers).extract_if(.., |reader| reader.asked().is_some_and(&must_move));
        let (mut moving, mut rows) = (Vec::from_iter(moving), None);
        for reader in moving.iter_mut().filter(|reader| reader.has_snapshot) {
            reader.has_snapshot = false;
            reader.earlier_rows = Some(Arc::clone(rows.get_or_insert_with(|| published().into())));
        }
        moving
    }

    pub fn is_empty(&self) -> bool {
        !self.readers.iter().any(Subscriber::is_read)
    }

    /// Whether publishing this version needs the whole result, for a new reader.
    pub fn awaits_rows(&self, version: u64) -> bool {
        let mut readers = self.readers.iter();
        readers.any(|reader| !reader.has_snapshot && version >= reader.next_version)
    }

    /// Publishes a version, given how it differs from the last, and its rows if they are awaited.
    pub fn publish(&mut self, version: u64, changes: Changes, rows: Option<Changes>) {
        self.readers.retain(Subscriber::is_read);
        let changes = SharedUpdate::new(version, changes);
        let rows = rows.map(|rows| SharedUpdate::new(version, rows));
        for reader in &mut self.readers {
            let update = match &rows {
                _ if version < reader.next_version => continue,
                _ if reader.has_snapshot => &changes,
                Some(rows) => rows,
                None => continue,
            };
            reader.send(update);
        }
    }

    /// Ends every subscription, after the update that it has not read yet.
    pub fn close(&mut self, error: &SqlError) {
        for reader in self.readers.drain(..) {
            reader.close(error.clone());
        }
    }
}

/// Subscriptions to rows that are computed elsewhere, such as a system table's.
#[derive(Debug, Default)]
pub struct Publisher {
    subscribers: Subscribers,
    rows: Bag,
}

impl Publisher {
    /// Adds a subscriber, which is first sent all the rows.
    pub fn admit(&mut self, subscriber: Subscriber) {
        self.subscribers.join(subscriber)
    }

    /// Publishes a version, given the copies of each row to add to the last.
    pub fn publish(&mut self, version: u64, changes: Vec<(Row, i64)>) {
        self.rows.apply(&changes);
        let rows = self
            .subscribers
            .awaits_rows(version)
            .then(|| self.rows.rows());
        self.subscribers.publish(version, changes, rows);
    }

    /// Whether nobody is subscribed.
    pub fn is_idle(&self) -> bool {
        self.subscribers.is_empty()
    }

    /// Ends every subscription with `error`.
    pub fn close(&mut self, error: SqlError) {
        self.subscribers.close(&error);
    }
}
