//! Counts the memory that one-off reads take for what they fetch from workers, against one limit for
//! the whole gateway. `pools.rs` has the other kinds of memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skewproof_query::SqlError;
use skewproof_serve::Memory;

pub(crate) const DEFAULT_LIMIT_BYTES: usize = 4 << 30;
/// Each read may take this much without counting, so a small one runs while a large one has the rest.
const FREE_BYTES: usize = 4 << 20;

pub(crate) struct Pool {
    limit_bytes: AtomicUsize,
    taken_bytes: AtomicUsize,
}

impl Default for Pool {
    fn default() -> Self {
        Self::new(DEFAULT_LIMIT_BYTES)
    }
}

impl Pool {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes: limit_bytes.into(),
            taken_bytes: 0.into(),
        }
    }

    pub fn set_limit(&self, bytes: usize) {
        self.limit_bytes.store(bytes, Relaxed);
    }
}

/// The memory of one read's rows. Dropping it frees that for other reads.
pub struct ReadMemory {
    pool: Arc<Pool>,
    taken_bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
}

impl ReadMemory {
    pub(crate) fn new(pool: Arc<Pool>) -> Self {
        Self {
            pool,
            taken_bytes: 0.into(),
            peak_bytes: 0.into(),
        }
    }

    pub(crate) fn peak_bytes(&self) -> usize {
        self.peak_bytes.load(Relaxed)
    }
}

impl Memory for ReadMemory {
    fn set(&self, bytes: usize) -> Result<(), SqlError> {
        self.peak_bytes.fetch_max(bytes, Relaxed);
        let (old, new) = (
            self.taken_bytes.load(Relaxed),
            bytes.saturating_sub(FREE_BYTES),
        );
        if old == new {
            return Ok(());
        }
        let limit = self.pool.limit_bytes.load(Relaxed);
        let take = |taken: usize| {
            (taken - old)
                .checked_add(new)
                .filter(|it| new < old || *it <= limit)
        };
        if (self.pool.taken_bytes.fetch_update(Relaxed, Relaxed, take)).is_err() {
            let message = format!(
                "out of memory: a gateway's reads may fetch {} MiB together; add a filter or a limit",
                limit >> 20
            );
            return Err(SqlError::new("53200", message));
        }
        self.taken_bytes.store(new, Relaxed);
        Ok(())
    }
}

impl Drop for ReadMemory {
    fn drop(&mut self) {
        (self.pool.taken_bytes).fetch_sub(*self.taken_bytes.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_pool_refuses_large_reads_only_and_is_whole_again_afterwards() {
        let pool = Arc::<Pool>::default();
        pool.set_limit(8 * FREE_BYTES);
        let [large, small] = [(); 2].map(|()| ReadMemory::new(pool.clone()));
        large.set(9 * FREE_BYTES).unwrap();
        small.set(FREE_BYTES).unwrap();
        assert_eq!(small.set(FREE_BYTES + 1).unwrap_err().code, "53200");
        drop(large);
        small.set(9 * FREE_BYTES).unwrap();
    }
}
