//! Hands versions to readers without ever waiting for one.
//!
//! Each reader has an inbox that holds at most one update. A version that finds the last one
//! unread is merged into it, and changes that cancel are dropped. So an inbox never holds more
//! rows than the result last read and the current result together.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hashbrown::hash_map::Entry;
use skewproof_query::{Row, SqlError};
use tokio::sync::Notify;

use crate::Map;

/// The step from the version last read (or from no rows, the first time) to `version`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// The version that the reader has once it applies `changes`.
    pub version: u64,
    /// Rows with the copies of each to add. Removals are negative, and come first.
    pub changes: Vec<(Row, i64)>,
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
    version: Option<u64>,
    changes: Changes,
    end: Option<SqlError>,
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
        loop {
            if let Some((version, changes)) = self.take()? {
                let mut changes: Vec<_> = changes.0.into_iter().collect();
                changes.sort_unstable_by(|a, b| (a.1 > 0, &a.0).cmp(&(b.1 > 0, &b.0)));
                return Ok(Update { version, changes });
            }
            self.0.filled.notified().await;
        }
    }

    fn take(&self) -> Result<Option<(u64, Changes)>, SqlError> {
        let mut unread = self.0.unread();
        match unread.version.take() {
            Some(version) => Ok(Some((version, std::mem::take(&mut unread.changes)))),
            None => unread.end.clone().map_or(Ok(None), Err),
        }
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
        for reader in &mut self.readers {
            let is_due = version >= reader.next_version;
            let mut unread = reader.inbox.unread();
            if reader.has_snapshot {
                unread.changes.apply(changes);
            } else if is_due {
                unread.changes = self.rows.clone();
                reader.has_snapshot = true;
            }
            if is_due {
                unread.version = Some(version);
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
