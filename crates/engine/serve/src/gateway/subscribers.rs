//! The publishing ends of subscriptions.

use std::sync::Arc;

use skewproof_query::{Row, Selection, SqlError};

use crate::gateway::backlogs::Backlogs;
use crate::gateway::changes::{Bag, Changes, News};
use crate::gateway::fair_pool::Account;
use crate::gateway::inbox::{Inbox, lock};
use crate::gateway::quiet::Quiet;
use crate::gateway::subscription::Subscription;
use crate::gateway::updates::{SharedUpdate, Step};
use crate::ranking::rank::Place;

/// The kinds of subscriber that never share their rounds with one another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Class {
    /// A client's, which wants each version as soon as it can be had.
    #[default]
    Prompt,
    /// One that keeps a read which is polled.
    Polled,
    /// A client's, whose pace lets it do without most versions.
    Paced,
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
    /// Its bound, if it has been admitted as an [alert](super::alert).
    pub(super) bound: Option<Place>,
    /// Which lanes it belongs in.
    pub class: Class,
    /// Is charged for what the gateway holds for its selection, if it is the first to ask for that.
    pub account: Option<Account>,
}

impl Subscriber {
    /// Both ends of a subscription that starts with the first version published from `not_before` on.
    pub fn new(asked: Option<Selection>, not_before: u64) -> (Self, Subscription) {
        Self::with_inbox(asked, not_before, Inbox::new(None))
    }

    /// The same for a client, which may stop reading. It is ended if `backlogs` grow too large.
    pub fn counted(
        asked: Option<Selection>,
        not_before: u64,
        backlogs: &Arc<Backlogs>,
    ) -> (Self, Subscription) {
        Self::with_inbox(asked, not_before, Inbox::new(Some(backlogs)))
    }

    pub(super) fn with_inbox(
        asked: Option<Selection>,
        not_before: u64,
        inbox: Arc<Inbox>,
    ) -> (Self, Subscription) {
        let subscriber = Self {
            asked: asked.map(Arc::new),
            inbox: inbox.clone(),
            next_version: not_before,
            has_snapshot: false,
            earlier_rows: None,
            bound: None,
            class: Class::default(),
            account: None,
        };
        (subscriber, Subscription::of(inbox))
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

    fn send(&mut self, update: &Arc<SharedUpdate>, quiet: Option<&Arc<Quiet>>) {
        let update = match self.earlier_rows.take() {
            None => update.clone(),
            Some(earlier) => {
                let removed = earlier.iter().map(|(row, copies)| (row.clone(), -copies));
                let added = update.changes().iter().cloned();
                SharedUpdate::new(update.version(), Step::new(removed.chain(added).collect()))
            }
        };
        (self.has_snapshot, self.next_version) = (true, update.version().saturating_add(1));
        self.inbox.add(update, quiet);
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let stopped = || SqlError::new("57P01", "the subscription's source has stopped");
        let mut unread = lock(&self.inbox.unread);
        unread.detach();
        unread.end.get_or_insert_with(stopped);
        drop(unread);
        self.inbox.filled.notify_waiters();
    }
}

/// The readers of one result.
#[derive(Debug, Default)]
pub(crate) struct Subscribers {
    readers: Vec<Subscriber>,
}

impl Subscribers {
    pub fn join(&mut self, subscriber: Subscriber) {
        if self.readers.len() == self.readers.capacity() {
            self.drop_departed();
            self.readers.reserve_exact(self.readers.len().max(1));
        }
        self.readers.push(subscriber);
    }

    pub fn drop_departed(&mut self) {
        self.readers.retain(Subscriber::is_read);
    }

    /// Whether some reader has yet to be sent the whole result.
    pub fn has_newcomers(&self) -> bool {
        self.readers.iter().any(|reader| !reader.has_snapshot)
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
            let reached = lock(&reader.inbox.unread).detach();
            (reader.has_snapshot, reader.next_version) = (false, reached.saturating_add(1));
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
    pub fn publish(
        &mut self,
        version: u64,
        changes: News,
        rows: Option<Changes>,
        quiet: Option<&Arc<Quiet>>,
    ) {
        self.drop_departed();
        let changes = SharedUpdate::new(version, Step::of(changes));
        let rows = rows.map(|rows| SharedUpdate::new(version, Step::new(rows)));
        for reader in &mut self.readers {
            let update = match &rows {
                _ if version < reader.next_version => continue,
                _ if reader.has_snapshot => &changes,
                Some(rows) => rows,
                None => continue,
            };
            reader.send(update, quiet);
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
        self.subscribers
            .publish(version, News::Rows(changes), rows, None);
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
