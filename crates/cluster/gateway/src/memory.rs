//! Counts the memory of one read, in one of the gateway's [pools](crate::Pools).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use skewproof_net::lock;
use skewproof_query::SqlError;
use skewproof_serve::{Account, Claim, FairPool, Memory};

use crate::pools::NO_USER;

/// Each read may take this much without counting, so most take no lock that others want.
const FREE_BYTES: usize = 1 << 20;

/// The memory of one read's rows. Dropping it frees that for other requests.
pub struct ReadMemory {
    pool: Arc<FairPool>,
    claim: Mutex<Option<Claim>>,
    peak_bytes: AtomicUsize,
}

impl ReadMemory {
    /// Nothing of `pool` yet.
    pub fn new(pool: &Arc<FairPool>) -> Self {
        Self {
            pool: pool.clone(),
            claim: Mutex::default(),
            peak_bytes: 0.into(),
        }
    }

    pub(crate) fn peak_bytes(&self) -> usize {
        self.peak_bytes.load(Relaxed)
    }

    fn account(&self) -> Option<Account> {
        lock(&self.claim).as_ref().map(|it| it.account().clone())
    }

    /// Returns once what it now holds must be given up.
    pub(crate) async fn evicted(&self) -> SqlError {
        match self.account() {
            Some(account) => account.evicted().await,
            None => std::future::pending().await,
        }
    }

    /// Notes that the rows are finished, and can no longer be given up.
    pub fn finish(&self) -> Result<(), SqlError> {
        self.account().map_or(Ok(()), |it| it.protect())
    }
}

impl Memory for ReadMemory {
    fn set(&self, bytes: usize) -> Result<(), SqlError> {
        self.peak_bytes.fetch_max(bytes, Relaxed);
        let (mut claim, bytes) = (lock(&self.claim), bytes.saturating_sub(FREE_BYTES));
        if bytes == 0 && claim.is_none() {
            return Ok(());
        }
        (claim.get_or_insert_with(|| self.pool.account(NO_USER).claim())).set(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pools;

    #[test]
    fn a_finished_read_keeps_its_memory_and_a_running_one_gives_way() {
        let pools = Pools::new();
        pools.set_limit(80 << 20);
        let [first, second] = [(); 2].map(|()| ReadMemory::new(&pools.reads));
        let query = ReadMemory::new(&pools.queries);
        first.set(50 << 20).unwrap();
        query.set(30 << 20).unwrap();
        assert_eq!(first.finish().unwrap_err().code, "53200");
        query.set(50 << 20).and_then(|()| query.finish()).unwrap();
        assert_eq!(second.set(30 << 20).unwrap_err().code, "53200");
        drop(query);
        second.set(70 << 20).unwrap();
    }
}
