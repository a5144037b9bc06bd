//! Hands versions to readers without ever waiting for one.
//!
//! Each reader has an inbox that holds at most one update. A version that finds the last one
//! unread is merged into it, and changes that cancel are dropped. So an inbox never holds more
//! rows than the result last read and the current result together.
//!
//! Readers that keep up all get the very same update, so it is sorted and written out only once.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use hashbrown::hash_map::Entry;
use skewproof_query::{Row, SqlError};
use tokio::sync::Notify;

use crate::Map;

/// A larger update is left for each reader to sort, so that other selections need not wait.
const MOST_SHARED_CHANGES: usize = 4096;

/// The step from the version last read (or from no rows, the first time) to `version`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// The version that the reader has once it applies `changes`.
    pub version: u64,
    /// Rows with the copies of each to add. Removals are negative, and come first.
    pub changes: Vec<(Row, i64)>,
}

/// An update that other readers may have been given too.
#[derive(Clone, Debug)]
pub struct SharedUpdate {
    /// The update itself.
    pub update: Update,
    /// Its lines of COPY text, once the first of its readers has made them.
    pub text: OnceLock<Vec<u8>>,
}

impl SharedUpdate {
    fn new(version: u64, changes: Changes) -> Arc<Self> {
        let mut changes: Vec<_> = changes.0.into_iter().collect();
        changes.sort_unstable_by(|a, b| (a.1 > 0, &a.0).cmp(&(b.1 > 0, &b.0)));
        Arc::new(Self {
            update: Update { version, changes },
            text: OnceLock::new(),
        })
    }
}

/// Net changes to a bag of rows.
#[derive(Clone, Debug, Default)]
pub(crate) struct Changes(Map<Row, i64>);

impl Changes {
    pub fn add(&mut self, row: Row, copies: i64) {
        match self.0.entry(row) {
            Entry::Occupied(mut entry) => match entry.get().saturating_add(copies) {
                0 => drop(entry.remove()),
                sum => *entry.get_mut() = sum,
            },
            Entry::Vacant(entry) if copies != 0 => drop(entry.insert(copies)),
            Entry::Vacant(_) => {}
        }
    }

    fn add_all(&mut self, other: &Self, sign: i64) {
        for (row, copies) in &other.0 {
            self.add(row.clone(), copies * sign);
        }
    }

    /// Becomes `rows`, and returns what that changed.
    pub fn replace(&mut self, rows: Self) -> Self {
        let mut changes = rows.clone();
        changes.add_all(self, -1);
        *self = rows;
        changes
    }

    /// Applies `changes`.
    pub fn apply(&mut self, changes: &Self) {
        self.add_all(changes, 1);
    }
}

impl FromIterator<(Row, i64)> for Changes {
    fn from_iter<I: IntoIterator<Item = (Row, i64)>>(rows: I) -> Self {
        let mut changes = Self::default();
        rows.into_iter()
            .for_each(|(row, copies)| changes.add(row, copies));
        changes
    }
}

#[derive(Debug, Default)]
struct Unread {
    /// While there is one, `version` and `changes` are empty.
    shared: Option<Arc<SharedUpdate>>,
    version: Option<u64>,
    changes: Changes,
    end: Option<SqlError>,
}

impl Unread {
    fn is_empty(&self) -> bool {
        self.shared.is_none() && self.version.is_none() && self.changes.0.is_empty()
    }

    fn merge(&mut self, changes: &Changes) {
        if let Some(shared) = self.shared.take() {
            self.version = Some(shared.update.version);
            self.changes = shared.update.changes.iter().cloned().collect();
        }
        self.changes.apply(changes);
    }
}

#[derive(Debug, Default)]
struct Inbox {
    unread: Mutex<Unread>,
    filled: Notify,
}

impl Inbox {
    fn unread(&self) -> MutexGuard<'_, Unread> {
        self.unread.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A reader's end of a standing query. Dropping it unsubscribes.
#[derive(Debug)]
pub struct Subscription(Arc<Inbox>);

impl Subscription {
    /// Waits for a later version than the last one returned. An error is final. Cancel-safe.
    pub async fn next(&mut self) -> Result<Update, SqlError> {
        Ok(Arc::unwrap_or_clone(self.next_shared().await?).update)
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
        let mut unread = self.0.unread();
        if let Some(shared) = unread.shared.take() {
            return Ok(Some(shared));
        }
        let Some(version) = unread.version.take() else {
            return unread.end.clone().map_or(Ok(None), Err);
        };
        let changes = std::mem::take(&mut unread.changes);
        drop(unread);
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

/// The readers of one result, and that result as they were last told it.
#[derive(Debug, Default)]
pub(crate) struct Audience {
    readers: Vec<Reader>,
    rows: Changes,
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

    /// Publishes a version, given its whole result.
    pub fn publish_rows(&mut self, version: u64, rows: Changes) {
        let changes = self.rows.replace(rows);
        self.deliver(version, &changes);
    }

    /// Publishes a version, given how it differs from the last.
    pub fn publish_changes(&mut self, version: u64, changes: &Changes) {
        self.rows.apply(changes);
        self.deliver(version, changes);
    }

    fn deliver(&mut self, version: u64, changes: &Changes) {
        self.forget_leavers();
        let mut shared = None;
        for reader in &mut self.readers {
            let is_due = version >= reader.next_version;
            let mut unread = reader.inbox.unread();
            let keeps_up = is_due && reader.has_snapshot && unread.is_empty();
            if keeps_up && changes.0.len() <= MOST_SHARED_CHANGES {
                let new = || SharedUpdate::new(version, changes.clone());
                unread.shared = Some(shared.get_or_insert_with(new).clone());
            } else if reader.has_snapshot {
                unread.merge(changes);
            } else if is_due {
                unread.changes = self.rows.clone();
                reader.has_snapshot = true;
            }
            if is_due {
                unread.version = unread.shared.is_none().then_some(version);
                reader.next_version = version.saturating_add(1);
                drop(unread);
                reader.inbox.filled.notify_one();
            }
        }
    }

    /// Ends every subscription, after the update that it has not read yet.
    pub fn close(&mut self, error: &SqlError) {
        for reader in self.readers.drain(..) {
            reader.inbox.unread().end = Some(error.clone());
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
pub struct Feed(Audience);

impl Feed {
    /// A subscription that starts with the next version published, from `not_before` on.
    pub fn subscribe(&mut self, not_before: u64) -> Subscription {
        self.0.join(not_before)
    }

    /// Publishes a version, given the copies of each row to add to the last.
    pub fn publish(&mut self, version: u64, changes: Vec<(Row, i64)>) {
        self.0
            .publish_changes(version, &changes.into_iter().collect());
    }

    /// Whether nobody is subscribed.
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    /// Ends every subscription with `error`.
    pub fn close(&mut self, error: SqlError) {
        self.0.close(&error);
    }
}
