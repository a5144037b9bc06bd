//! The memory that a gateway's sinks share.
//!
//! **Invariant:** what one sink may hold never depends on how much the others want, beyond an equal share.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skewproof_net::lock;
use skewproof_serve::Claim;

/// Once the sinks hold this much together, the large ones may grow only to equal shares of it.
const MAX_BYTES: usize = 1 << 30;
/// A sink that holds more is large. No limit falls below it.
const FREE_BYTES: usize = 1 << 20;

pub struct Budget {
    /// About the size of all their rows and changes.
    bytes: AtomicUsize,
    large_sinks: AtomicUsize,
    memory: Mutex<Claim>,
    /// [`MAX_BYTES`], or what they have of the gateway's memory if they were refused more.
    most_bytes: AtomicUsize,
}

impl Budget {
    pub fn new(memory: Claim) -> Self {
        Self {
            bytes: 0.into(),
            large_sinks: 0.into(),
            memory: memory.into(),
            most_bytes: MAX_BYTES.into(),
        }
    }

    /// Starts again from what each sink holds.
    pub fn recount(&self, sizes: impl Iterator<Item = usize>) {
        self.bytes.store(0, Relaxed);
        self.large_sinks.store(0, Relaxed);
        sizes.for_each(|it| self.add(it));
        let mut memory = lock(&self.memory);
        let most = match memory.set(self.bytes.load(Relaxed)) {
            Ok(()) => MAX_BYTES,
            Err(_) => memory.bytes().min(MAX_BYTES),
        };
        self.most_bytes.store(most, Relaxed);
    }

    /// Notes that one sink has taken `bytes`.
    pub fn add(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
        (self.large_sinks).fetch_add(usize::from(bytes > FREE_BYTES), Relaxed);
    }

    /// How much one sink may hold of its rows, or of its backlog, if that is usually `most`.
    pub fn limit(&self, most: usize) -> usize {
        let all = self.most_bytes.load(Relaxed);
        if self.bytes.load(Relaxed) < all {
            return most;
        }
        let share = all / self.large_sinks.load(Relaxed).max(1);
        (share / 2).clamp(FREE_BYTES, most)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    #[test]
    fn sinks_that_use_up_the_memory_leave_another_its_share() {
        let pools = crate::Pools::new();
        let budget = Budget::new(pools.common_claim("sinks"));
        budget.recount(repeat_n(64 << 20, 16).chain(repeat_n(1000, 5000)));
        assert_eq!(budget.limit(16 << 20), 16 << 20);
        assert_eq!(budget.limit(64 << 20), 32 << 20);
        budget.recount(repeat_n(2 << 20, 5000));
        assert_eq!(budget.limit(16 << 20), FREE_BYTES);
        pools.set_limit(80 << 20);
        budget.recount(repeat_n(16 << 20, 4));
        budget.recount(repeat_n(32 << 20, 4));
        assert_eq!(budget.limit(64 << 20), 8 << 20);
    }
}
