//! The kinds of a gateway's memory that clients can hold for as long as they like. Each is a
//! [`FairPool`].

use std::sync::Arc;

use skewproof_input::MAX_TOGETHER_BYTES;
use skewproof_serve::FairPool;

use crate::memory::DEFAULT_LIMIT_BYTES;

/// The most that one request counts as in [`Pools::trees`].
pub const MAX_TREE_BYTES: usize = 1 << 30;

/// See the [module's documentation](self).
pub struct Pools {
    /// Messages from their first byte until they are answered, prepared statements, and portals.
    pub texts: Arc<FairPool>,
    /// The syntax trees of running requests.
    pub trees: Arc<FairPool>,
    /// The records of statements that are not saved yet.
    pub(crate) writes: Arc<FairPool>,
    /// The selections, rows and distinct values that are held for subscriptions.
    pub subscriptions: Arc<FairPool>,
}

impl Pools {
    pub(crate) fn new() -> Self {
        Self {
            texts: FairPool::new("messages and prepared statements", 1 << 30, 256 << 20),
            trees: FairPool::new("running statements", 2560 << 20, MAX_TREE_BYTES),
            writes: FairPool::new("unsaved records", 1 << 30, MAX_TOGETHER_BYTES),
            subscriptions: FairPool::new(
                "subscriptions",
                DEFAULT_LIMIT_BYTES,
                DEFAULT_LIMIT_BYTES / 4,
            ),
        }
    }

    pub(crate) fn limit_subscriptions(&self, bytes: usize) {
        self.subscriptions.set_limit(bytes, bytes / 4);
    }
}
