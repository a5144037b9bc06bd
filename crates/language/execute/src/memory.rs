//! Counts the memory that queries hold, against a limit that their caller keeps.
//!
//! A query's [`Budget`] takes memory from its [`Allowance`] a chunk at a time and returns it when
//! the query ends. Its first chunk is free, so a small query runs even while a large one has all
//! the rest. A text that several rows share is counted for each, so the count errs on the high side.

use std::cell::Cell;

use skewproof_query::{Row, SqlError, Value};

const CHUNK_BYTES: usize = 1 << 20;

/// A row's place in a list or a hash table that is half full, and its allocation's overhead.
const ROW_BYTES: usize = 2 * size_of::<Row>() + ALLOCATION_BYTES;
const ALLOCATION_BYTES: usize = 16;

/// The most that a decimal of any length takes.
const LONG_DECIMAL_BYTES: usize = 2_000;

/// Is told how many bytes a query now takes, and fails with SQLSTATE 53200 if it may not.
pub type Allowance = Box<dyn Fn(usize) -> Result<(), SqlError> + Send + Sync>;

/// The memory of one query.
pub struct Budget {
    allowance: Allowance,
    used_bytes: Cell<usize>,
    taken_bytes: Cell<usize>,
}

impl Budget {
    /// A budget of which nothing is used.
    pub fn new(allowance: Allowance) -> Self {
        Self {
            allowance,
            used_bytes: Cell::new(0),
            taken_bytes: Cell::new(0),
        }
    }

    /// Counts more memory as used, if it is allowed.
    pub fn charge(&self, bytes: usize) -> Result<(), SqlError> {
        let used = self.used_bytes.get().saturating_add(bytes);
        let lacking = used.saturating_sub(CHUNK_BYTES + self.taken_bytes.get());
        if lacking > 0 {
            let taken = (self.taken_bytes.get()).saturating_add(lacking.max(CHUNK_BYTES));
            (self.allowance)(taken.min(usize::MAX / 2))?;
            self.taken_bytes.set(taken);
        }
        self.used_bytes.set(used);
        Ok(())
    }

    /// Ends the query, and gives back all but what its result of `bytes` needs.
    pub fn keep(self, bytes: usize) -> Result<(), SqlError> {
        (self.allowance)((bytes.saturating_sub(CHUNK_BYTES)).min(self.taken_bytes.get()))
    }

    pub(crate) fn reserve(&self) -> Reservation<'_> {
        Reservation {
            budget: self,
            bytes: 0,
        }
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
    fn a_small_query_runs_when_nothing_more_is_allowed() {
        let budget = Budget::new(Box::new(|_| Err(SqlError::new("53200", "full"))));
        budget.charge(CHUNK_BYTES).unwrap();
        assert_eq!(budget.charge(1).unwrap_err().code, "53200");
    }
}
