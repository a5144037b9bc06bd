//! Limits on the connections of one process, so that no user and no stranger can shut others out.
//!
//! A connection is a *stranger* from when it is accepted until it has said who it is. Strangers have
//! a small allowance of their own, and can therefore never take a user's place. When that allowance
//! is full, the oldest stranger is expelled, but not before it has had [`GRACE`]. So silent
//! connections cannot block the port, and a crowd of real clients is not expelled by its own tail.
//!
//! Administrators are exempt from the limit for each user, and have a few places in reserve. So they
//! can always connect, to see who is at fault.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::User;

const MAX_STRANGERS: usize = 4096;
/// A stranger is never expelled sooner than this.
const GRACE: Duration = Duration::from_millis(500);
/// A stranger is always expelled after this.
const PATIENCE: Duration = Duration::from_secs(30);
/// How often a full allowance is checked for a stranger that has left.
const RECHECK_INTERVAL: Duration = Duration::from_millis(5);
const RESERVED_FOR_ADMINISTRATORS: usize = 16;
/// A user without a limit of its own may have this fraction of the connections.
const DEFAULT_SHARE: usize = 4;

/// The open connections of some listeners. Clones share everything.
#[derive(Clone)]
pub struct ConnectionLimits {
    max_admitted: usize,
    max_strangers: usize,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    arrivals: u64,
    /// By order of arrival.
    strangers: BTreeMap<u64, (Instant, CancellationToken)>,
    /// The user of each admitted connection, where there are users.
    admitted: HashMap<u64, Option<Arc<str>>>,
    by_user: HashMap<Arc<str>, usize>,
}

/// One connection's place, which is given up when this is dropped.
pub struct Place {
    limits: ConnectionLimits,
    arrival: u64,
    deadline: Instant,
    expulsion: CancellationToken,
    is_admitted: AtomicBool,
}

/// The limit that refused a connection.
#[derive(Debug)]
pub struct TooManyConnections(String);

impl ConnectionLimits {
    /// Limits under which at most `connections` are admitted, besides the administrators' reserve.
    pub fn new(connections: usize) -> Self {
        Self {
            max_admitted: connections,
            max_strangers: MAX_STRANGERS,
            counts: Arc::default(),
        }
    }

    /// The same, lowered if need be so that all connections together use at most `files`.
    pub fn within(self, files: usize) -> Self {
        let max_strangers = self.max_strangers.min(files / 4).max(1);
        let left = files.saturating_sub(max_strangers + RESERVED_FOR_ADMINISTRATORS);
        Self {
            max_admitted: self.max_admitted.min(left),
            max_strangers,
            ..self
        }
    }

    /// How many connections may be admitted.
    pub fn max_admitted(&self) -> usize {
        self.max_admitted
    }

    /// Returns when there is room for one more stranger. Cancel-safe.
    pub(crate) async fn make_room(&self) {
        while !self.try_make_room() {
            sleep(RECHECK_INTERVAL).await;
        }
    }

    fn try_make_room(&self) -> bool {
        let mut counts = self.counts();
        while counts.strangers.len() >= self.max_strangers {
            let oldest = counts.strangers.first_entry();
            match oldest.filter(|oldest| oldest.get().0.elapsed() >= GRACE) {
                Some(oldest) => oldest.remove().1.cancel(),
                None => return false,
            }
        }
        true
    }

    /// The place of a connection that has just been accepted.
    pub(crate) fn arrive(&self) -> Place {
        let (mut counts, now, expulsion) =
            (self.counts(), Instant::now(), CancellationToken::new());
        counts.arrivals += 1;
        let arrival = counts.arrivals;
        counts.strangers.insert(arrival, (now, expulsion.clone()));
        Place {
            limits: self.clone(),
            arrival,
            deadline: now + PATIENCE,
            expulsion,
            is_admitted: AtomicBool::new(false),
        }
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn check(&self, counts: &Counts, user: Option<&User>) -> Result<(), TooManyConnections> {
        let is_administrator = user.is_some_and(|user| user.rights.administer);
        let reserve = RESERVED_FOR_ADMINISTRATORS * usize::from(is_administrator);
        if counts.admitted.len() >= self.max_admitted + reserve {
            let limit = self.max_admitted;
            return Err(TooManyConnections(format!(
                "this gateway has reached its limit of {limit} connections"
            )));
        }
        let Some(user) = user.filter(|_| !is_administrator) else {
            return Ok(());
        };
        let default = self.max_admitted.div_ceil(DEFAULT_SHARE);
        let limit = (user.rights.max_connections).map_or(default, |limit| limit as usize);
        if counts.by_user.get(&user.name).copied().unwrap_or(0) >= limit {
            return Err(TooManyConnections(format!(
                "user \"{}\" has reached its limit of {limit} connections to this gateway",
                user.name
            )));
        }
        Ok(())
    }
}

impl Place {
    /// Whether the connection has stopped being a stranger.
    pub fn is_admitted(&self) -> bool {
        self.is_admitted.load(Ordering::Relaxed)
    }

    /// Counts the connection as `user`'s, unless it has been admitted already. There is no user
    /// where security is off.
    pub fn admit(&self, user: Option<&User>) -> Result<(), TooManyConnections> {
        let mut counts = self.limits.counts();
        if self.is_admitted() {
            return Ok(());
        }
        self.limits.check(&counts, user)?;
        let name = user.map(|user| user.name.clone());
        if let Some(name) = &name {
            *counts.by_user.entry(name.clone()).or_default() += 1;
        }
        counts.strangers.remove(&self.arrival);
        counts.admitted.insert(self.arrival, name);
        self.is_admitted.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Returns when the connection must be closed. That never happens once it has been admitted.
    pub async fn expelled(&self) {
        (self.expulsion)
            .run_until_cancelled(sleep_until(self.deadline))
            .await;
        if self.is_admitted() {
            std::future::pending().await
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut counts = self.limits.counts();
        counts.strangers.remove(&self.arrival);
        if let Some(Some(name)) = counts.admitted.remove(&self.arrival)
            && let Some(count) = counts.by_user.get_mut(&name)
        {
            *count -= 1;
            if *count == 0 {
                counts.by_user.remove(&name);
            }
        }
    }
}

impl fmt::Display for TooManyConnections {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0)
    }
}

impl std::error::Error for TooManyConnections {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rights;

    fn user(name: &str, rights: Rights) -> User {
        User {
            name: name.into(),
            rights,
            hashes: Default::default(),
        }
    }

    fn admit_all(limits: &ConnectionLimits, user: &User) -> Vec<Place> {
        let places = std::iter::repeat_with(|| limits.arrive());
        (places.take_while(|place| place.admit(Some(user)).is_ok())).collect()
    }

    #[test]
    fn one_user_cannot_take_all_places_and_all_users_cannot_shut_out_an_administrator() {
        let limits = ConnectionLimits::new(8);
        let readers = ["a", "b", "c", "d", "e"].map(|name| user(name, Rights::reader()));
        let mut places = readers.each_ref().map(|user| admit_all(&limits, user));
        assert_eq!(places.each_ref().map(Vec::len), [2, 2, 2, 2, 0]);
        let administrator = user("root", Rights::all());
        assert_eq!(
            admit_all(&limits, &administrator).len(),
            RESERVED_FOR_ADMINISTRATORS
        );
        places[0].pop();
        assert_eq!(admit_all(&limits, &readers[0]).len(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_stranger_makes_room_once_it_has_had_its_time() {
        let (limits, started) = (ConnectionLimits::new(100).within(100), Instant::now());
        let places: Vec<_> = (0..26).map(|_| limits.arrive()).collect();
        places[0].admit(None).unwrap();
        limits.make_room().await;
        assert!(started.elapsed() >= GRACE);
        places[1].expelled().await;
        assert!(started.elapsed() < 2 * GRACE);
        places[2].expelled().await;
        assert!(started.elapsed() >= PATIENCE);
        let admitted = tokio::time::timeout(PATIENCE, places[0].expelled());
        assert!(admitted.await.is_err());
    }
}
