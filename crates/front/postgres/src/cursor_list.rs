//! A session's cursors, as `pg_cursors` lists them.

use std::sync::{Arc, Mutex, Weak};
use std::time::SystemTime;

use skewproof_net::lock;

use crate::environment::micros_since_epoch;

/// A cursor is listed for as long as this is kept.
pub(crate) struct ListedCursor {
    pub name: String,
    /// Whether it was declared WITH HOLD.
    pub is_holdable: bool,
    pub created_micros: i64,
}

/// Clones share one list.
#[derive(Clone, Default)]
pub(crate) struct CursorList {
    all: Arc<Mutex<Vec<Weak<ListedCursor>>>>,
    /// The number of the last cursor or portal. A clone has its own, so a savepoint takes it back.
    declared: u64,
}

impl CursorList {
    pub fn add(&mut self, name: String, is_holdable: bool) -> Arc<ListedCursor> {
        let cursor = Arc::new(ListedCursor {
            name,
            is_holdable,
            created_micros: micros_since_epoch(SystemTime::now()),
        });
        let mut all = lock(&self.all);
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&cursor));
        cursor
    }

    /// The number for a new cursor or portal, listed or not.
    pub fn next_number(&mut self) -> u64 {
        self.declared += 1;
        self.declared
    }

    /// Whether the one with this number was opened after the savepoint that has been restored.
    pub fn is_undone(&self, number: u64) -> bool {
        number > self.declared
    }

    pub fn each<T>(&self, describe: impl Fn(Arc<ListedCursor>) -> T) -> Vec<T> {
        Vec::from_iter(
            lock(&self.all)
                .iter()
                .filter_map(Weak::upgrade)
                .map(describe),
        )
    }
}
