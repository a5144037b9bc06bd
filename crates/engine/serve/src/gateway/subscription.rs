//! Hands versions to readers without ever waiting for a slow one.
//!
//! Publishing a version only hands over its list of changes. The first reader to take the list
//! consolidates, sorts and encodes it, on behalf of all the readers that keep up. So a large update
//! delays other selections very little.
//!
//! Each reader has an inbox that holds a few updates. Older ones are merged, and changes that
//! cancel are dropped. A slow reader's backlog is therefore about the size of the result that
//! it last read plus that of a later result, besides those few updates. [`Backlogs`] bounds their sum.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use skewproof_query::{Row, Selection, SqlError};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::gateway::backlogs::{Backlog, Backlogs};
use crate::gateway::changes::{Bag, Changes};
use crate::gateway::fair_pool::Account;
use crate::gateway::missed::Missed;
use crate::gateway::updates::{SharedUpdate, Step, Update};

/// The updates that wait in an inbox as they are, for the reader itself to merge.
const MAX_UNMERGED: usize = 4;
/// A socket takes megabytes at a time, so a client that reads a large update steadily still leaves long pauses.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Debug, Default)]
struct Unread {
    /// The steps before `earlier`.
    merged: Missed,
    /// The steps before `last`, but for those that are empty.
    earlier: VecDeque<Arc<Step>>,
    last: Option<Arc<SharedUpdate>>,
    /// Whether the backlog has been counted since the reader last took it.
    is_counted: bool,
    /// The update that the reader is writing out, while it waits for its client, and since when.
    set_aside: Option<(Arc<SharedUpdate>, Instant)>,
    /// How many updates have come since the reader last took anything.
    ignored: usize,
    /// Whether the inbox has been emptied for good, to free its memory.
    is_discarded: bool,
    end: Option<SqlError>,
}

impl Unread {
    /// If the reader is behind, returns the memory that the backlog takes, and whether the reader has stopped.
    fn add(&mut self, update: Arc<SharedUpdate>) -> Option<(usize, bool)> {
        if self.is_discarded {
            return None;
        }
        self.ignored += 1;
        let previous = self.last.replace(update).map(|it| it.step.clone());
        self.earlier.extend(previous.filter(|step| !step.is_empty));
        // Once merging has begun, steps that waited would only take memory.
        let due = match self.merged.is_empty() {
            true => usize::from(self.earlier.len() == MAX_UNMERGED),
            false => self.earlier.len(),
        };
        if due > 0 {
            self.merged.add(self.earlier.drain(..due).collect());
        }
        self.is_counted |= self.ignored > MAX_UNMERGED || !self.merged.is_empty();
        self.is_counted.then(|| self.measure())
    }

    /// A reader whose backlog is mostly the update that it is writing out has missed little, and is given time.
    fn measure(&self) -> (usize, bool) {
        let missed = self.merged.bytes() + self.earlier.iter().map(Step::share).sum::<usize>();
        let (writing, pause) = (self.set_aside.as_ref())
            .map(|(it, since)| (it.step.share() / Arc::strong_count(it), since.elapsed()))
            .unwrap_or_default();
        let is_given_time = missed < writing && pause < LONGEST_PAUSE;
        (
            missed + writing,
            self.ignored > MAX_UNMERGED && !is_given_time,
        )
    }
}

#[derive(Debug)]
pub(super) struct Inbox {
    unread: Mutex<Unread>,
    filled: Notify,
    /// Where its backlog is counted, and under which id.
    counted: Option<(Arc<Backlogs>, u64)>,
}

impl Inbox {
    fn add(self: &Arc<Self>, update: Arc<SharedUpdate>) {
        let mut unread = lock(&self.unread);
        let ended = match unread.add(update).zip(self.counted.as_ref()) {
            Some(((bytes, has_stopped), (backlogs, id))) => {
                let backlog = Backlog {
                    inbox: Arc::downgrade(self),
                    bytes,
                    has_stopped,
                };
                backlogs.note(*id, backlog)
            }
            None => Vec::new(),
        };
        drop(unread);
        self.filled.notify_one();
        for inbox in ended.iter().filter_map(Weak::upgrade) {
            inbox.discard();
        }
    }

    fn discard(&self) {
        let why =
            "this subscriber is too far behind, and the gateway needs its memory: subscribe again";
        *lock(&self.unread) = Unread {
            is_discarded: true,
            end: Some(SqlError::new("53200", why)),
            ..Unread::default()
        };
        self.forget_backlog();
        self.filled.notify_one();
    }

    fn forget_backlog(&self) {
        if let Some((backlogs, id)) = &self.counted {
            backlogs.forget(*id);
        }
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.forget_backlog();
    }
}

/// A reader's end of a standing query. Dropping it unsubscribes.
pub struct Subscription {
    inbox: Arc<Inbox>,
    condition: Option<Condition>,
}

type Condition = Box<dyn Fn() -> Result<(), SqlError> + Send + Sync>;

impl fmt::Debug for Subscription {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inbox.fmt(f)
    }
}

impl Subscription {
    /// Has it end with the error of `condition`, which is asked before each update is handed over.
    pub fn only_while(
        mut self,
        condition: impl Fn() -> Result<(), SqlError> + Send + Sync + 'static,
    ) -> Self {
        self.condition = Some(Box::new(condition));
        self
    }

    /// Waits for a later version than the last one returned. An error is final. Cancel-safe.
    pub async fn next(&mut self) -> Result<Update, SqlError> {
        let shared = self.next_shared().await?;
        Ok(Update {
            version: shared.version(),
            changes: shared.changes().to_vec(),
        })
    }

    /// The same, without making a copy.
    pub async fn next_shared(&mut self) -> Result<Arc<SharedUpdate>, SqlError> {
        loop {
            if let Some(update) = self.take()? {
                self.condition.as_ref().map_or(Ok(()), |holds| holds())?;
                if let Some((backlogs, _)) = &self.inbox.counted {
                    backlogs.note_update(update.bytes());
                }
                return Ok(update);
            }
            self.inbox.filled.notified().await;
        }
    }

    /// Keeps an update that is half written out, while the reader waits for its client. It then counts as
    /// part of the backlog, and is freed with it.
    pub fn set_aside(&mut self, update: Arc<SharedUpdate>) {
        let mut unread = lock(&self.inbox.unread);
        if !unread.is_discarded {
            unread.set_aside = Some((update, Instant::now()));
        }
    }

    /// Takes back the update that was set aside, unless the subscription was too far behind.
    pub fn take_back(&mut self) -> Result<Arc<SharedUpdate>, SqlError> {
        let mut unread = lock(&self.inbox.unread);
        unread.ignored = 0;
        let nothing = || SqlError::internal("no update was set aside");
        let update = unread.set_aside.take().map(|(update, _)| update);
        update.ok_or_else(|| unread.end.clone().unwrap_or_else(nothing))
    }

    fn take(&self) -> Result<Option<Arc<SharedUpdate>>, SqlError> {
        let mut unread = lock(&self.inbox.unread);
        unread.ignored = 0;
        if std::mem::take(&mut unread.is_counted) {
            self.inbox.forget_backlog();
        }
        let Some(last) = unread.last.take() else {
            return unread.end.clone().map_or(Ok(None), Err);
        };
        if unread.earlier.is_empty() && unread.merged.is_empty() {
            return Ok(Some(last));
        }
        let mut steps = std::mem::take(&mut unread.merged).into_steps();
        steps.extend(std::mem::take(&mut unread.earlier));
        drop(unread);
        steps.extend((!last.step.is_empty).then(|| last.step.clone()));
        Ok(Some(SharedUpdate::new(last.version(), Step::sum(steps))))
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
    /// Whether it keeps a read that is polled, and so must not share rounds with clients' subscriptions.
    pub is_for_polls: bool,
    /// Is charged for what the gateway holds for its selection, if it is the first to ask for that.
    pub account: Option<Account>,
}

impl Subscriber {
    /// Both ends of a subscription that starts with the first version published from `not_before` on.
    pub fn new(asked: Option<Selection>, not_before: u64) -> (Self, Subscription) {
        Self::with_inbox(asked, not_before, None)
    }

    /// The same for a client, which may stop reading. It is ended if `backlogs` grow too large.
    pub fn counted(
        asked: Option<Selection>,
        not_before: u64,
        backlogs: &Arc<Backlogs>,
    ) -> (Self, Subscription) {
        Self::with_inbox(
            asked,
            not_before,
            Some((backlogs.clone(), backlogs.new_id())),
        )
    }

    fn with_inbox(
        asked: Option<Selection>,
        not_before: u64,
        counted: Option<(Arc<Backlogs>, u64)>,
    ) -> (Self, Subscription) {
        let inbox = Arc::new(Inbox {
            unread: Mutex::default(),
            filled: Notify::new(),
            counted,
        });
        let subscriber = Self {
            asked: asked.map(Arc::new),
            inbox: inbox.clone(),
            next_version: not_before,
            has_snapshot: false,
            earlier_rows: None,
            is_for_polls: false,
            account: None,
        };
        (
            subscriber,
            Subscription {
                inbox,
                condition: None,
            },
        )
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
        lock(&self.inbox.unread).end.get_or_insert(error);
    }

    fn is_read(&self) -> bool {
        Arc::strong_count(&self.inbox) > 1 && !lock(&self.inbox.unread).is_discarded
    }

    fn send(&mut self, update: &Arc<SharedUpdate>) {
        let update = match self.earlier_rows.take() {
            None => update.clone(),
            Some(earlier) => {
                let removed = earlier.iter().map(|(row, copies)| (row.clone(), -copies));
                let added = update.changes().iter().cloned();
                SharedUpdate::new(update.version(), Step::new(removed.chain(added).collect()))
            }
        };
        (self.has_snapshot, self.next_version) = (true, update.version().saturating_add(1));
        self.inbox.add(update);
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

    /// Whether it has readers, and none of them has been sent anything, here or where it was moved from.
    pub fn are_new(&self) -> bool {
        let is_new = |reader: &Subscriber| !reader.has_snapshot && reader.earlier_rows.is_none();
        !self.is_empty() && self.readers.iter().all(is_new)
    }

    /// Whether publishing this version needs the whole result, for a new reader.
    pub fn awaits_rows(&self, version: u64) -> bool {
        let mut readers = self.readers.iter();
        readers.any(|reader| !reader.has_snapshot && version >= reader.next_version)
    }

    /// Publishes a version, given how it differs from the last, and its rows if they are awaited.
    pub fn publish(&mut self, version: u64, changes: Changes, rows: Option<Changes>) {
        self.readers.retain(Subscriber::is_read);
        let changes = SharedUpdate::new(version, Step::new(changes));
        let rows = rows.map(|rows| SharedUpdate::new(version, Step::new(rows)));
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
