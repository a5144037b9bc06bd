//! Hands versions to readers without ever waiting for one.
//!
//! Publishing a version only hands over its list of changes. The first reader to take it nets and
//! sorts it, and writes it out, for all the readers that keep up. So a large update costs the other
//! selections little.
//!
//! Each reader has an inbox of a few updates. Older ones are merged, and changes that cancel are
//! dropped, which leaves no more rows than the result last read and a later result together.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use skewproof_query::{Row, SqlError};
use tokio::sync::Notify;

use crate::changes::{Bag, Changes, net};

/// The updates that wait in an inbox as they are, for the reader itself to merge.
const MOST_UNMERGED: usize = 4;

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
        if self.latest.len() == MOST_UNMERGED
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

#[derive(Debug)]
struct Reader {
    inbox: Arc<Inbox>,
    /// The first version that it may be sent.
    next_version: u64,
    has_snapshot: bool,
}

/// The readers of one result.
#[derive(Debug, Default)]
pub(crate) struct Audience {
    readers: Vec<Reader>,
}

impl Audience {
    pub fn join(&mut self, not_before: u64) -> Subscription {
        self.forget_leavers();
        let inbox = Arc::<Inbox>::default();
        self.readers.push(Reader {
            inbox: inbox.clone(),
            next_version: not_before,
            has_snapshot: false,
        });
        Subscription(inbox)
    }

    pub fn is_empty(&self) -> bool {
        self.readers
            .iter()
            .all(|reader| Arc::strong_count(&reader.inbox) == 1)
    }

    fn forget_leavers(&mut self) {
        self.readers
            .retain(|reader| Arc::strong_count(&reader.inbox) > 1);
    }

    /// Whether publishing this version needs the whole result, for a new reader.
    pub fn awaits_rows(&self, version: u64) -> bool {
        let mut readers = self.readers.iter();
        readers.any(|reader| !reader.has_snapshot && version >= reader.next_version)
    }

    /// Publishes a version, given how it differs from the last, and its rows if they are awaited.
    pub fn publish(&mut self, version: u64, changes: Changes, rows: Option<Changes>) {
        self.forget_leavers();
        let changes = SharedUpdate::new(version, changes);
        let rows = rows.map(|rows| SharedUpdate::new(version, rows));
        for reader in &mut self.readers {
            let update = match &rows {
                _ if version < reader.next_version => continue,
                _ if reader.has_snapshot => &changes,
                Some(rows) => rows,
                None => continue,
            };
            (reader.has_snapshot, reader.next_version) = (true, version.saturating_add(1));
            lock(&reader.inbox.unread).add(update.clone());
            reader.inbox.filled.notify_one();
        }
    }

    /// Ends every subscription, after the update that it has not read yet.
    pub fn close(&mut self, error: &SqlError) {
        for reader in self.readers.drain(..) {
            lock(&reader.inbox.unread).end = Some(error.clone());
            reader.inbox.filled.notify_one();
        }
    }
}

impl Drop for Audience {
    fn drop(&mut self) {
        self.close(&SqlError::new(
            "57P01",
            "the subscription's source has stopped",
        ));
    }
}

/// Subscriptions to rows that are computed elsewhere, such as a system table's.
#[derive(Debug, Default)]
pub struct Feed {
    audience: Audience,
    rows: Bag,
}

impl Feed {
    /// A subscription that starts with the next version published, from `not_before` on.
    pub fn subscribe(&mut self, not_before: u64) -> Subscription {
        self.audience.join(not_before)
    }

    /// Publishes a version, given the copies of each row to add to the last.
    pub fn publish(&mut self, version: u64, changes: Vec<(Row, i64)>) {
        self.rows.apply(&changes);
        let rows = self.audience.awaits_rows(version).then(|| self.rows.rows());
        self.audience.publish(version, changes, rows);
    }

    /// Whether nobody is subscribed.
    pub fn is_idle(&self) -> bool {
        self.audience.is_empty()
    }

    /// Ends every subscription with `error`.
    pub fn close(&mut self, error: SqlError) {
        self.audience.close(&error);
    }
}
