//! The one limit on a gateway's memory, which all its pools are under.
//!
//! **Invariant:** the pools' claims together never grow past it. A claim that would pass it is met by
//! failing the *greediest* account, which is the largest of the user who holds the most. That may be
//! the account that asks.

use std::collections::{BTreeMap, BinaryHeap};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use skewproof_query::SqlError;

use super::{Account, Books, FairPool};
use crate::gateway::inbox::lock;

/// Large claims leave this fraction of it to small ones, which therefore seldom evict anyone.
const LEFT_TO_SMALL_CLAIMS: usize = 8;

/// See the [module's documentation](self).
#[derive(Debug)]
pub struct MemoryLimit {
    /// Of accounts and of tickets.
    pub(super) last_id: AtomicU64,
    pub(super) pools: Mutex<Pools>,
}

#[derive(Debug)]
pub(super) struct Pools {
    limit_bytes: usize,
    pub books: Vec<Books>,
}

impl MemoryLimit {
    /// A limit with no pools yet.
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        let books = Vec::new();
        Arc::new(Self {
            last_id: 0.into(),
            pools: Mutex::new(Pools { limit_bytes, books }),
        })
    }

    /// Changes it for later claims.
    pub fn set(&self, bytes: usize) {
        lock(&self.pools).limit_bytes = bytes;
    }

    /// A pool for at most `limit_bytes` of `contents`, of which one user may hold all but `reserve_bytes`.
    pub fn pool(
        self: &Arc<Self>,
        contents: &'static str,
        limit_bytes: usize,
        reserve_bytes: usize,
    ) -> Arc<FairPool> {
        let books = &mut lock(&self.pools).books;
        books.push(Books {
            limit_bytes,
            reserve_bytes,
            ..Books::default()
        });
        Arc::new(FairPool {
            contents,
            limit: self.clone(),
            index: books.len() - 1,
        })
    }
}

impl Pools {
    /// The most that all claims may come to when one in this ledger grows.
    pub fn ceiling(&self, ledger: usize) -> usize {
        self.limit_bytes - ledger * (self.limit_bytes / LEFT_TO_SMALL_CLAIMS)
    }

    pub fn bytes(&self) -> usize {
        let ledgers = self.books.iter().flat_map(|it| &it.ledgers);
        ledgers.map(|it| it.bytes).sum()
    }

    /// The accounts to fail so that `asker`, with `more` bytes, frees `lacking`. There are none if it
    /// would be among them itself.
    pub fn greedier_than(
        &self,
        asker: &Account,
        more: usize,
        mut lacking: usize,
    ) -> Option<Vec<Account>> {
        let mut accounts = BTreeMap::from([(asker.0.id, (more, asker))]);
        let ledgers = self.books.iter().flat_map(|it| &it.ledgers);
        for holdings in ledgers.flat_map(|it| it.users.values()) {
            for (id, (bytes, account)) in &holdings.accounts {
                accounts.entry(*id).or_insert((0, account)).0 += bytes;
            }
        }
        let mut users = BTreeMap::<&str, (usize, BinaryHeap<_>)>::new();
        for (&id, (bytes, account)) in &accounts {
            let (held, candidates) = users.entry(&account.0.user).or_default();
            *held += bytes;
            if id == asker.0.id || !account.0.is_protected.load(SeqCst) {
                // Of two equals, the one that asks fails.
                candidates.push((*bytes, id == asker.0.id, id));
            }
        }
        let mut victims = Vec::new();
        while lacking > 0 {
            let open = users.values_mut().filter(|it| !it.1.is_empty());
            let (held, candidates) = open.max_by_key(|it| it.0)?;
            let (bytes, _, id) = candidates.pop().filter(|(_, asks, _)| !asks)?;
            (*held, lacking) = (*held - bytes, lacking.saturating_sub(bytes));
            victims.push(accounts[&id].1.clone());
        }
        Some(victims)
    }

    /// The error for the greediest account.
    pub fn error(&self, account: &Account) -> SqlError {
        let message = format!(
            "out of memory: this gateway has reached its limit of {} MiB (--memory-limit-mib), \
             and this request wanted the most of it, for {}",
            self.limit_bytes >> 20,
            account.0.pool.contents
        );
        SqlError::new("53200", message)
    }

    pub fn evict(&mut self, victim: &Account, error: SqlError) {
        let ledgers = &mut self.books[victim.0.pool.index].ledgers;
        (ledgers.iter_mut()).for_each(|ledger| ledger.remove(victim, usize::MAX));
        victim.0.evicted_with.get_or_init(|| error);
        victim.0.eviction.notify_waiters();
    }
}
