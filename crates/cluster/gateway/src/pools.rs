//! The kinds of a gateway's memory. Each is a [`FairPool`], and all are under one [`MemoryLimit`].

use std::sync::Arc;

use skewproof_input::MAX_TOGETHER_BYTES;
use skewproof_serve::{Claim, FairPool, MemoryLimit};

/// The most that one request counts as in [`Pools::trees`].
pub const MAX_TREE_BYTES: usize = 1 << 30;
const DEFAULT_LIMIT_BYTES: usize = 8 << 30;
/// Unless a limit is given, reads may take this much, and so may subscriptions.
const DEFAULT_READ_BYTES: usize = 4 << 30;
/// Holds what may serve several users at once, as equal reads do.
pub(crate) const NO_USER: &str = "";

/// See the [module's documentation](self).
pub struct Pools {
    /// A front end adds its own pools to this.
    pub limit: Arc<MemoryLimit>,
    /// Messages from their first byte until they are answered, prepared statements, and portals.
    pub texts: Arc<FairPool>,
    /// The syntax trees of running requests.
    pub trees: Arc<FairPool>,
    /// The records of statements that are not saved yet.
    pub(crate) writes: Arc<FairPool>,
    /// The selections, rows and distinct values that are held for subscriptions.
    pub subscriptions: Arc<FairPool>,
    /// The rows that reads and exports have fetched.
    pub(crate) reads: Arc<FairPool>,
    /// What ad hoc queries make of those.
    pub queries: Arc<FairPool>,
}

impl Pools {
    pub(crate) fn new() -> Self {
        let limit = MemoryLimit::new(DEFAULT_LIMIT_BYTES);
        Self {
            texts: limit.pool("messages and prepared statements", 1 << 30, 256 << 20),
            trees: limit.pool("running statements", 2560 << 20, MAX_TREE_BYTES),
            writes: limit.pool("unsaved records", 1 << 30, MAX_TOGETHER_BYTES),
            subscriptions: limit.pool("subscriptions", DEFAULT_READ_BYTES, DEFAULT_READ_BYTES / 4),
            reads: limit.pool("the rows that reads fetch", DEFAULT_READ_BYTES, 0),
            queries: limit.pool("ad hoc queries", 1 << 30, 0),
            limit,
        }
    }

    /// Changes the limit on them all.
    pub fn set_limit(&self, bytes: usize) {
        self.limit.set(bytes);
        self.reads.set_limit(bytes, 0);
        self.subscriptions.set_limit(bytes, bytes / 4);
    }

    /// A claim for many holders together. It is never evicted: when it is refused, they choose who gives way.
    pub(crate) fn common_claim(&self, contents: &'static str) -> Claim {
        let account = self.limit.pool(contents, usize::MAX, 0).account(contents);
        // It holds nothing yet, so it has not been evicted.
        let _ = account.protect();
        account.claim()
    }
}
