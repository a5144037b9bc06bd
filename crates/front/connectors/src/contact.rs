//! Notices when a copier has been out of touch with the brokers.
//!
//! A consumer reconnects silently, and carries on at its old offset. If the brokers were restored
//! from a backup meanwhile, that offset is in another history, perhaps under the same leader epoch.
//! Restarting brokers takes seconds. So after a silence of that length, whether of the brokers or
//! of this process, the copier saves nothing more until it has compared the histories again.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use skewproof_net::lock;

use crate::topics::BROKER_TIMEOUT;

pub const CONTACT_INTERVAL: Duration = Duration::from_millis(400);
/// The longest that this process may stand still.
pub const LONGEST_PAUSE: Duration = Duration::from_millis(2500);
/// The longest time between the brokers' answers. An answer may queue behind a fetch, so with any
/// less a copier on a slow link would start again for ever.
pub const LONGEST_SILENCE: Duration = BROKER_TIMEOUT.saturating_add(CONTACT_INTERVAL);

/// Something that must happen again and again, with no long gap.
pub struct Contact {
    longest_gap: Duration,
    /// When it last happened. `None` after too long a gap.
    last: Mutex<Option<Moment>>,
}

/// Only the second clock runs while the machine is suspended.
#[derive(Clone, Copy)]
struct Moment(Instant, SystemTime);

impl Moment {
    fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn is_within(self, limit: Duration) -> bool {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default()) < limit
    }
}

impl Contact {
    pub fn starting_now(longest_gap: Duration) -> Self {
        Self {
            longest_gap,
            last: Mutex::new(Some(Moment::now())),
        }
    }

    /// Notes that it has happened.
    pub fn renew(&self) {
        let (now, mut last) = (Moment::now(), lock(&self.last));
        *last = (last.filter(|it| it.is_within(self.longest_gap))).and(Some(now));
    }

    pub fn is_unbroken(&self) -> bool {
        lock(&self.last).is_some_and(|it| it.is_within(self.longest_gap))
    }
}
