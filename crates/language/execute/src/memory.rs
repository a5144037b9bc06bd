//! Counts the memory that queries hold, against one limit for all of them.
//!
//! A query's [`Budget`] takes memory from the [`MemoryPool`] a chunk at a time and returns it when
//! the query ends. Its first chunk is free, so a small query runs even while a large one has the
//! whole pool. A text that several rows share is counted for each, so the count errs on the high side.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skewproof_query::{Row, SqlError, Value};

const CHUNK_BYTES: usize = 1 << 20;

/// A row's place in a list or a hash table that is half full, and its allocation's overhead.
const ROW_BYTES: usize = 2 * size_of::<Row>() + ALLOCATION_BYTES;
const ALLOCATION_BYTES: usize = 16;

/// The most that a decimal of any length takes.
const LONG_DECIMAL_BYTES: usize = 2_000;

/// The memory that all of a gateway's queries share.
#[derive(Debug)]
pub struct MemoryPool {
    limit_bytes: usize,
    taken_bytes: AtomicUsize,
}

impl MemoryPool {
    /// A pool of which nothing is taken.
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        let taken_bytes = AtomicUsize::new(0);
        Arc::new(Self {
            limit_bytes,
            taken_bytes,
        })
    }
}

/// One query's share of a [`MemoryPool`].
#[derive(Debug)]
pub struct Budget {
    pool: Arc<MemoryPool>,
    used_bytes: Cell<usize>,
    taken_bytes: Cell<usize>,
}

impl Budget {
    /// A budget of which nothing is used.
    pub fn new(pool: Arc<MemoryPool>) -> Self {
        Self {
            pool,
            used_bytes: Cell::new(0),
            taken_bytes: Cell::new(0),
        }
    }

    /// Counts more memory as used, or fails with SQLSTATE 53200 if the pool does not have it.
    pub fn charge(&self, bytes: usize) -> Result<(), SqlError> {
        let used = self.used_bytes.get().saturating_add(bytes);
        let lacking = used.saturating_sub(CHUNK_BYTES + self.taken_bytes.get());
        if lacking > 0 {
            let (more, limit) = (lacking.max(CHUNK_BYTES), self.pool.limit_bytes);
            let take = |taken: usize| taken.checked_add(more).filter(|&taken| taken <= limit);
            if (self.pool.taken_bytes.fetch_update(Relaxed, Relaxed, take)).is_err() {
                let message = format!(
                    "out of memory: a gateway's ad hoc queries may hold {} MiB together",
                    limit >> 20
                );
                return Err(SqlError::new("53200", message));
            }
            self.taken_bytes.set(self.taken_bytes.get() + more);
        }
        self.used_bytes.set(used);
        Ok(())
    }

    /// Ends the query, and returns to the pool all but what its result of `bytes` needs.
    pub fn keep(self, bytes: usize) -> Held {
        let bytes = (bytes.saturating_sub(CHUNK_BYTES)).min(self.taken_bytes.get());
        self.taken_bytes.update(|taken| taken - bytes);
        let pool = self.pool.clone();
        Held { pool, bytes }
    }

    pub(crate) fn reserve(&self) -> Reservation<'_> {
        Reservation {
            budget: self,
            bytes: 0,
        }
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        (self.pool.taken_bytes).fetch_sub(self.taken_bytes.get(), Relaxed);
    }
}

/// The memory of a result that has not been delivered. Dropping it returns that to the pool.
#[derive(Debug)]
pub struct Held {
    pool: Arc<MemoryPool>,
    bytes: usize,
}

impl Drop for Held {
    fn drop(&mut self) {
        (self.pool.taken_bytes).fetch_sub(self.bytes, Relaxed);
    }
}

/// The memory that one operator holds. Dropping it returns that to the budget.
pub(crate) struct Reservation<'a> {
    budget: &'a Budget,
    bytes: usize,
}

impl Reservation<'_> {
    pub fn add(&mut self, bytes: usize) -> Result<(), SqlError> {
        self.budget.charge(bytes)?;
        self.bytes += bytes;
        Ok(())
    }

    pub fn add_value(&mut self, value: &Value) -> Result<(), SqlError> {
        self.add(value_bytes(value))
    }

    pub fn add_row(&mut self, row: &[Value]) -> Result<(), SqlError> {
        self.add(row_bytes(row))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns all but the first `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        let freed = self.bytes.saturating_sub(bytes);
        (self.budget.used_bytes).set(self.budget.used_bytes.get() - freed);
        self.bytes -= freed;
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// About the memory that `rows` take.
pub fn rows_bytes(rows: &[Row]) -> usize {
    rows.iter().map(|row| row_bytes(row)).sum()
}

pub(crate) fn row_bytes(row: &[Value]) -> usize {
    ROW_BYTES + row.iter().map(value_bytes).sum::<usize>()
}

pub(crate) fn value_bytes(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::Text(text) => ALLOCATION_BYTES + text.len(),
            Value::Array(items) => row_bytes(items),
            Value::LongDecimal(_) => LONG_DECIMAL_BYTES,
            _ => 0,
        }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_pool_refuses_large_queries_only_and_is_whole_again_afterwards() {
        let pool = MemoryPool::new(8 * CHUNK_BYTES);
        let (large, small) = (Budget::new(pool.clone()), Budget::new(pool.clone()));
        large.charge(9 * CHUNK_BYTES).unwrap();
        small.charge(CHUNK_BYTES).unwrap();
        assert_eq!(small.charge(1).unwrap_err().code, "53200");
        drop(large);
        small.charge(8 * CHUNK_BYTES).unwrap();
    }
}
