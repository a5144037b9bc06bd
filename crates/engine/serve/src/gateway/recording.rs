//! A subscription that nobody reads as it goes. Its lane adds up its rows, and keeps its last few
//! updates, so that any number of readers can ask for a recent version.

use std::collections::VecDeque;
use std::sync::Arc;

use skewproof_query::{Row, Selection, Value};

use crate::gateway::changes::{Bag, net};
use crate::gateway::inbox::{Inbox, Unread, lock};
use crate::gateway::quiet::RECENT_VERSIONS;
use crate::gateway::updates::SharedUpdate;
use crate::{Subscriber, values_bytes};

#[derive(Debug, Default)]
pub(super) struct History {
    /// At the newest version.
    rows: Bag,
    /// The oldest version that can be had, and the updates since.
    oldest: u64,
    updates: VecDeque<Arc<SharedUpdate>>,
    row_bytes: usize,
    update_bytes: usize,
}

impl History {
    /// Returns whether the rows are still few enough.
    pub fn add(&mut self, update: Arc<SharedUpdate>) -> bool {
        for (row, copies) in update.changes() {
            let bytes = Recording::row_bytes(row).saturating_mul(copies.unsigned_abs() as usize);
            self.row_bytes = match *copies > 0 {
                true => self.row_bytes.saturating_add(bytes),
                false => self.row_bytes.saturating_sub(bytes),
            };
        }
        self.rows.apply(update.step.changes());
        let newest = update.version();
        if self.oldest == 0 {
            self.oldest = newest;
        } else {
            self.update_bytes += update.bytes();
            self.updates.push_back(update);
        }
        while let Some(old) = self.updates.pop_front_if(|it| {
            newest - it.version() >= RECENT_VERSIONS as u64
                || self.update_bytes > Recording::MAX_BYTES
        }) {
            (self.oldest, self.update_bytes) = (old.version(), self.update_bytes - old.bytes());
        }
        self.row_bytes <= Recording::MAX_BYTES
    }
}

/// See the [module's documentation](self). Dropping it unsubscribes.
#[derive(Debug)]
pub struct Recording(Arc<Inbox>);

impl Recording {
    /// It ends if its rows take more than this, since each of its readers needs a copy.
    pub const MAX_BYTES: usize = 4 << 20;

    /// Both ends of one that starts with the first version published from `not_before` on.
    pub fn new(asked: Selection, not_before: u64) -> (Subscriber, Self) {
        let inbox = Inbox::new(None);
        lock(&inbox.unread).history = Some(Box::default());
        (
            Subscriber::with_inbox(Some(asked), not_before, inbox.clone()).0,
            Self(inbox),
        )
    }

    /// What a row counts as.
    pub fn row_bytes(row: &[Value]) -> usize {
        size_of::<(Row, i64)>() + values_bytes(row)
    }

    /// Its newest version, unless it has none yet or has ended.
    pub fn newest(&self) -> Option<u64> {
        let unread = lock(&self.0.unread);
        Some(unread.newest()).filter(|it| *it > 0 && unread.end.is_none())
    }

    /// Waits for `version` or a later one, unless it ends, and returns the newest.
    pub async fn reach(&self, version: u64) -> Option<u64> {
        if let reached @ Some(_) = self.newest().filter(|it| *it >= version) {
            return reached;
        }
        let has_reached = |it: &Unread| it.end.is_some() || it.newest() >= version;
        self.0.until(has_reached).await;
        self.newest()
    }

    /// Shows each row at `version` with its copies, unless that was skipped or has been forgotten.
    pub fn visit_at(&self, version: u64, mut visit: impl FnMut(&[Value], i64)) -> Option<()> {
        let unread = lock(&self.0.unread);
        let history = (unread.history.as_ref()).filter(|it| (1..=version).contains(&it.oldest))?;
        let was_quiet = |(quiet, from): &(Arc<super::quiet::Quiet>, u64)| {
            *from <= version && quiet.covers(version)
        };
        let is_known = version == history.oldest
            || unread.quiet.as_ref().is_some_and(was_quiet)
            || history.updates.iter().any(|it| it.version() == version);
        let later = (history.updates.iter().rev()).take_while(|it| it.version() > version);
        let mut later = is_known.then(|| later.flat_map(|it| it.changes()).peekable())?;
        if later.peek().is_none() {
            history
                .rows
                .iter()
                .for_each(|(row, copies)| visit(row, copies));
        } else {
            let mut rows = history.rows.rows();
            rows.extend(later.map(|(row, copies)| (row.clone(), -copies)));
            net(rows)
                .iter()
                .for_each(|(row, copies)| visit(row, *copies));
        }
        Some(())
    }

    /// Whether it has failed, or outgrown [`Recording::MAX_BYTES`], or been ended.
    pub fn has_ended(&self) -> bool {
        lock(&self.0.unread).end.is_some()
    }

    /// Unsubscribes, and frees its rows.
    pub fn end(&self) {
        lock(&self.0.unread).discard("this result is no longer kept");
        self.0.filled.notify_waiters();
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        (lock(&self.0.unread).history.as_ref()).map_or(0, |it| it.row_bytes + it.update_bytes)
    }
}
