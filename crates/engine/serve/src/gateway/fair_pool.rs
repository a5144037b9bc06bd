//! A limit on one kind of a gateway's memory, which all users share and none can keep from the others.
//!
//! A client decides how long its requests live, so waiting for them to end is not enough. One user may
//! hold all of a pool but a *reserve*. A user who asks for no more than that in all, and finds the
//! pool full, gets its room from the users who hold more: their largest [`Account`]s are *evicted*.
//!
//! Small claims are counted apart from large ones, against limits of the same size. So a user's large
//! requests never hold up its small ones.
//!
//! All of a gateway's pools are also under [one limit](MemoryLimit).

mod limit;

use std::collections::{BTreeMap, BinaryHeap};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use skewproof_query::SqlError;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub use self::limit::MemoryLimit;
use self::limit::Pools;
use crate::gateway::inbox::lock;

const SMALL_BYTES: usize = 4 << 20;
/// How often a claim that waits looks for room.
const RECHECK_INTERVAL: Duration = Duration::from_millis(25);
/// It leaves room for its user's earlier ones, unless that user has given nothing back for so long.
const PASS_AFTER: Duration = Duration::from_secs(1);
/// It evicts nobody sooner than this, since most requests end by themselves.
const EVICT_AFTER: Duration = Duration::from_secs(5);
/// It fails once nothing has been given back for so long,
const STANDSTILL: Duration = Duration::from_secs(10);
/// or if others have kept getting ahead of it for so long.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

/// See the [module's documentation](self).
#[derive(Debug)]
pub struct FairPool {
    /// What it holds, for errors.
    contents: &'static str,
    limit: Arc<MemoryLimit>,
    /// Which of that limit's books are its own.
    index: usize,
}

#[derive(Debug, Default)]
struct Books {
    limit_bytes: usize,
    reserve_bytes: usize,
    /// Of small claims, and of large ones.
    ledgers: [Ledger; 2],
}

#[derive(Debug, Default)]
struct Ledger {
    bytes: usize,
    /// The most that `bytes` has been since [`FairPool::take_peak`].
    peak_bytes: usize,
    users: BTreeMap<Arc<str>, Holdings>,
    /// How many times something has been given back.
    releases: u64,
    /// The sizes of the claims that wait, by their users and then their tickets.
    waiting: BTreeMap<(Arc<str>, u64), usize>,
}

#[derive(Debug, Default)]
struct Holdings {
    bytes: usize,
    accounts: BTreeMap<u64, (usize, Account)>,
    /// Which of the ledger's releases was its latest.
    last_release: u64,
}

/// What is evicted as a whole, such as a connection. Clones are the same account.
#[derive(Clone, Debug)]
pub struct Account(Arc<Holder>);

#[derive(Debug)]
struct Holder {
    pool: Arc<FairPool>,
    user: Arc<str>,
    id: u64,
    /// Both change only while the pool's books are locked.
    is_protected: AtomicBool,
    evicted_with: OnceLock<SqlError>,
    eviction: Notify,
}

/// Some of an account's memory, until this is dropped.
#[derive(Debug)]
pub struct Claim {
    account: Account,
    bytes: usize,
}

/// A place among a user's claims that wait, until this is dropped.
struct Ticket<'a> {
    holder: &'a Holder,
    ledger: usize,
    id: u64,
}

impl<'a> Ticket<'a> {
    fn new(holder: &'a Holder, bytes: usize) -> Self {
        let (ledger, id) = (ledger_of(bytes), holder.pool.new_id());
        let key = (holder.user.clone(), id);
        (holder.pool).with_books(|it| it.ledgers[ledger].waiting.insert(key, bytes));
        Self { holder, ledger, id }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let key = (self.holder.user.clone(), self.id);
        (self.holder.pool).with_books(|it| it.ledgers[self.ledger].waiting.remove(&key));
    }
}

fn ledger_of(bytes: usize) -> usize {
    usize::from(bytes > SMALL_BYTES)
}

impl FairPool {
    fn with_books<T>(&self, work: impl FnOnce(&mut Books) -> T) -> T {
        work(&mut lock(&self.limit.pools).books[self.index])
    }

    fn new_id(&self) -> u64 {
        self.limit.last_id.fetch_add(1, SeqCst)
    }

    /// Changes the limits for later claims.
    pub fn set_limit(&self, limit_bytes: usize, reserve_bytes: usize) {
        self.with_books(|it| (it.limit_bytes, it.reserve_bytes) = (limit_bytes, reserve_bytes));
    }

    /// About the most that it has held since the last call.
    pub fn take_peak(&self) -> usize {
        let take = |ledger: &mut Ledger| std::mem::replace(&mut ledger.peak_bytes, ledger.bytes);
        self.with_books(|it| it.ledgers.iter_mut().map(take).sum())
    }

    /// A new account of `user`. Whoever holds it must free its memory once it is evicted.
    pub fn account(self: &Arc<Self>, user: &str) -> Account {
        Account(Arc::new(Holder {
            pool: self.clone(),
            user: user.into(),
            id: self.new_id(),
            is_protected: false.into(),
            evicted_with: OnceLock::new(),
            eviction: Notify::new(),
        }))
    }
}

impl Ledger {
    fn add(&mut self, account: &Account, bytes: usize) {
        if bytes > 0 {
            let holdings = self.users.entry(account.0.user.clone()).or_default();
            let entry = holdings.accounts.entry(account.0.id);
            entry.or_insert_with(|| (0, account.clone())).0 += bytes;
            holdings.bytes += bytes;
            self.bytes += bytes;
            self.peak_bytes = self.peak_bytes.max(self.bytes);
        }
    }

    /// What `user` waits for with tickets before this one.
    fn awaited_before(&self, user: &Arc<str>, ticket: u64) -> usize {
        let earlier = self
            .waiting
            .range((user.clone(), 0)..(user.clone(), ticket));
        earlier.map(|(_, bytes)| bytes).sum()
    }

    /// The numbers of its latest release, and of the latest by `account`'s user.
    fn latest_releases(&self, account: &Account) -> [u64; 2] {
        let own = self.users.get(&account.0.user);
        [self.releases, own.map_or(0, |it| it.last_release)]
    }

    /// Takes off this much, or all that the account has.
    fn remove(&mut self, account: &Account, bytes: usize) {
        let Holder { user, id, .. } = &*account.0;
        if bytes > 0
            && let Some(holdings) = self.users.get_mut(user)
            && let Some((held, _)) = holdings.accounts.get_mut(id)
        {
            let bytes = bytes.min(*held);
            *held -= bytes;
            if *held == 0 {
                holdings.accounts.remove(id);
            }
            self.releases += 1;
            holdings.last_release = self.releases;
            holdings.bytes -= bytes;
            if holdings.bytes == 0 {
                self.users.remove(user);
            }
            self.bytes -= bytes;
        }
    }

    /// Accounts that together have `lacking` bytes. Each is the largest of the user who then holds the
    /// most, which must be more than `floor`.
    fn victims(&self, mut lacking: usize, floor: usize) -> Option<Vec<Account>> {
        let candidates = |holdings: &Holdings| {
            let accounts = holdings.accounts.values();
            let open = accounts.filter(|(_, it)| !it.0.is_protected.load(SeqCst));
            BinaryHeap::from_iter(open.map(|(bytes, it)| (*bytes, it.0.id)))
        };
        let larger = self.users.values().filter(|it| it.bytes > floor);
        let mut users = Vec::from_iter(larger.map(|it| (it.bytes, candidates(it), it)));
        let mut victims = Vec::new();
        while lacking > 0 {
            users.retain(|(held, candidates, _)| *held > floor && !candidates.is_empty());
            let (held, candidates, holdings) = users.iter_mut().max_by_key(|it| it.0)?;
            let (bytes, id) = candidates.pop()?;
            (*held, lacking) = (*held - bytes, lacking.saturating_sub(bytes));
            victims.push(holdings.accounts[&id].1.clone());
        }
        Some(victims)
    }
}

impl Books {
    /// Whom to evict so that `user` can have `more` bytes in one of the ledgers, if it can at all.
    fn room(
        &self,
        ledger: usize,
        user: &str,
        more: usize,
        may_evict: bool,
    ) -> Option<Vec<Account>> {
        let ledger = &self.ledgers[ledger];
        let own = ledger.users.get(user).map_or(0, |it| it.bytes) + more;
        let lacking = (ledger.bytes + more).saturating_sub(self.limit_bytes);
        if lacking == 0 {
            return (own <= self.limit_bytes - self.reserve_bytes).then(Vec::new);
        }
        let is_entitled = may_evict && own <= self.reserve_bytes;
        is_entitled.then(|| ledger.victims(lacking, own)).flatten()
    }

    fn refusal(&self, contents: &str) -> SqlError {
        let limit = self.limit_bytes >> 20;
        let mut message = format!("out of memory: a gateway has {limit} MiB for {contents}");
        if self.reserve_bytes > 0 {
            let own = (self.limit_bytes - self.reserve_bytes) >> 20;
            message += &format!(", of which one user may hold {own} MiB");
        }
        SqlError::new("53200", message)
    }
}

impl Account {
    /// A claim of nothing yet.
    pub fn claim(&self) -> Claim {
        Claim {
            account: self.clone(),
            bytes: 0,
        }
    }

    /// Claims `bytes`, and waits for room for as long as other claims are being given back.
    pub async fn wait_for(&self, bytes: usize) -> Result<Claim, SqlError> {
        let (mut claim, began) = (self.claim(), Instant::now());
        if claim.try_set(bytes, false, Some(u64::MAX))?.is_none() {
            return Ok(claim);
        }
        let ticket = Ticket::new(&self.0, bytes);
        // The latest release of anyone, and of its own user, with when it was first seen.
        let (mut any, mut own) = ((0, began), (0, began));
        loop {
            let turn = (own.1.elapsed() < PASS_AFTER).then_some(ticket.id);
            let Some(refusal) = claim.try_set(bytes, began.elapsed() >= EVICT_AFTER, turn)? else {
                return Ok(claim);
            };
            let pool = &self.0.pool;
            let latest = pool.with_books(|it| it.ledgers[ticket.ledger].latest_releases(self));
            for (seen, latest) in [&mut any, &mut own].into_iter().zip(latest) {
                if seen.0 != latest {
                    *seen = (latest, Instant::now());
                }
            }
            if any.1.elapsed() >= STANDSTILL || began.elapsed() >= LONGEST_WAIT {
                return Err(refusal);
            }
            sleep(RECHECK_INTERVAL).await;
        }
    }

    /// Keeps it from being evicted, unless it has been already.
    pub fn protect(&self) -> Result<(), SqlError> {
        let _pools = lock(&self.0.pool.limit.pools);
        self.0.is_protected.store(true, SeqCst);
        self.check()
    }

    /// Returns once it has been evicted, with the error for its client.
    pub async fn evicted(&self) -> SqlError {
        loop {
            let eviction = self.0.eviction.notified();
            match self.check() {
                Ok(()) => eviction.await,
                Err(error) => return error,
            }
        }
    }

    pub(super) fn check(&self) -> Result<(), SqlError> {
        self.0.evicted_with.get().cloned().map_or(Ok(()), Err)
    }
}

impl Claim {
    /// Changes its size without waiting. It fails if there is no room, or if its account is evicted.
    pub fn set(&mut self, bytes: usize) -> Result<(), SqlError> {
        self.try_set(bytes, true, None)?.map_or(Ok(()), Err)
    }

    /// Changes its size if there is room as things are, and otherwise leaves it.
    pub fn set_if_room(&mut self, bytes: usize) -> Result<(), SqlError> {
        self.try_set(bytes, false, None).map(drop)
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The account that it belongs to.
    pub fn account(&self) -> &Account {
        &self.account
    }

    /// With a `ticket`, it leaves room for what its user waits for with earlier ones. Returns the
    /// refusal, if there is no room.
    fn try_set(
        &mut self,
        bytes: usize,
        may_evict: bool,
        ticket: Option<u64>,
    ) -> Result<Option<SqlError>, SqlError> {
        let account = &self.account;
        if bytes == self.bytes {
            return account.check().map(|()| None);
        }
        let (mut pools, index) = (lock(&account.0.pool.limit.pools), account.0.pool.index);
        account.check()?;
        let (old, new) = (ledger_of(self.bytes), ledger_of(bytes));
        let kept = if old == new { self.bytes.min(bytes) } else { 0 };
        if bytes > self.bytes {
            let ledger = &pools.books[index].ledgers[new];
            let ahead = ticket.map_or(0, |ticket| ledger.awaited_before(&account.0.user, ticket));
            let may_evict = may_evict && ahead == 0;
            if let Err(refusal) = self.make_room(&mut pools, bytes, ahead + bytes - kept, may_evict)
            {
                return Ok(Some(refusal));
            }
        }
        let ledgers = &mut pools.books[index].ledgers;
        ledgers[old].remove(account, self.bytes - kept);
        ledgers[new].add(account, bytes - kept);
        self.bytes = bytes;
        Ok(None)
    }

    /// Makes room for it to grow to `bytes`: `more` in its ledger, and then under the gateway's limit.
    fn make_room(
        &self,
        pools: &mut Pools,
        bytes: usize,
        more: usize,
        may_evict: bool,
    ) -> Result<(), SqlError> {
        let (Holder { pool, user, .. }, ledger) = (&*self.account.0, ledger_of(bytes));
        let books = &pools.books[pool.index];
        let victims = books.room(ledger, user, more, may_evict);
        for victim in victims.ok_or_else(|| books.refusal(pool.contents))? {
            let message = format!(
                "out of memory: this user held the most of a gateway's memory for {}, and another user needed some",
                pool.contents
            );
            pools.evict(&victim, SqlError::new("53200", message));
        }
        let growth = bytes - self.bytes;
        let lacking = (pools.bytes() + growth).saturating_sub(pools.ceiling(ledger));
        if lacking > 0 {
            let victims = may_evict.then(|| pools.greedier_than(&self.account, growth, lacking));
            for victim in (victims.flatten()).ok_or_else(|| pools.error(&self.account))? {
                pools.evict(&victim, pools.error(&victim));
            }
        }
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        // It fails only if the account is evicted, and nothing of it is counted then.
        let _ = self.try_set(0, false, None);
    }
}

#[cfg(test)]
mod tests;
