//! Bounds what all of a worker's watches remember from one request to the next.
//!
//! That is mostly the groups that they follow. Past the limit, the responders that hold the most end their
//! largest watches, so a reader that holds little is not ended for another's sake.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use skewproof_query::SqlError;

/// Holdings are counted in these, so that most requests change nothing.
const UNIT_BYTES: usize = 16 << 10;

/// A limit that some responders share. Clones share it too, and the default is none.
#[derive(Clone, Default)]
pub struct WatchMemory(Option<Arc<Mutex<Books>>>);

struct Books {
    limit_bytes: usize,
    total_bytes: usize,
    /// How many holdings have each size.
    sizes: BTreeMap<usize, usize>,
}

/// One responder's part of a [`WatchMemory`]. Dropping it gives that back.
#[derive(Default)]
pub(crate) struct Holding {
    memory: WatchMemory,
    bytes: usize,
}

impl WatchMemory {
    /// A limit of so many bytes.
    pub fn new(limit_bytes: usize) -> Self {
        Self(Some(Arc::new(Mutex::new(Books {
            limit_bytes,
            total_bytes: 0,
            sizes: BTreeMap::new(),
        }))))
    }

    pub(crate) fn holding(&self) -> Holding {
        Holding {
            memory: self.clone(),
            bytes: 0,
        }
    }
}

impl Holding {
    /// Changes its size. If it must shrink, returns by how many bytes, with the error for the watches that end.
    pub fn set(&mut self, bytes: usize) -> Option<(usize, SqlError)> {
        let bytes = bytes / UNIT_BYTES * UNIT_BYTES;
        let books = self.memory.0.as_ref().filter(|_| bytes + self.bytes > 0)?;
        let books = &mut *books.lock().unwrap_or_else(PoisonError::into_inner);
        let old = std::mem::replace(&mut self.bytes, bytes);
        if old != bytes {
            books.total_bytes = books.total_bytes + bytes - old;
            *books.sizes.entry(bytes).or_default() += 1;
            books.sizes.entry(old).and_modify(|count| *count -= 1);
            (books.sizes).retain(|size, count| *size > 0 && *count > 0);
        }
        let excess = books.total_bytes.saturating_sub(books.limit_bytes);
        let (largest, _) = books.sizes.last_key_value()?;
        (excess > 0 && 2 * bytes > *largest).then(|| {
            let message = format!(
                "out of memory for subscriptions on a worker, which may take {} MiB, and this is among the largest; \
                 lower its limit or add a filter, or raise the workers' --memory-limit-mib",
                books.limit_bytes >> 20
            );
            (excess, SqlError::new("53200", message))
        })
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_largest_holdings_must_shrink_and_only_while_the_limit_is_passed() {
        let memory = WatchMemory::new(10 << 20);
        let [mut large, mut small] = [(); 2].map(|()| memory.holding());
        assert!(large.set(9 << 20).is_none());
        assert!(small.set(2 << 20).is_none());
        assert_eq!(large.set(9 << 20).map(|it| it.0), Some(1 << 20));
        drop(large);
        assert!(small.set(10 << 20).is_none());
        assert!(small.set(11 << 20).is_some());
    }
}
