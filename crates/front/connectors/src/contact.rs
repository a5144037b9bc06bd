//! Notices when a copier has been out of touch with the brokers.
//!
//! A consumer reconnects silently, and carries on at its old offset. If the brokers were restored
//! from a backup meanwhile, that offset is in another history, perhaps under the same leader epoch.
//! Restarting brokers takes seconds. So after a silence of that length, whether of the brokers or
//! of this process, the copier saves nothing more until it has compared the histories again.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use skewproof_net::lock;

pub const CONTACT_INTERVAL: Duration = Duration::from_millis(400);
const LONGEST_SILENCE: Duration = Duration::from_millis(2500);

/// When the last question that the brokers answered was asked. `None` after too long a silence.
pub struct Contact(Mutex<Option<Moment>>);

/// Only the second clock runs while the machine is suspended.
#[derive(Clone, Copy)]
struct Moment(Instant, SystemTime);

impl Moment {
    fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn is_recent(self) -> bool {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default()) < LONGEST_SILENCE
    }
}

impl Contact {
    pub fn starting_now() -> Self {
        Self(Mutex::new(Some(Moment::now())))
    }

    /// Asks the brokers something. Call it every [`CONTACT_INTERVAL`].
    pub fn renew(&self, is_answered: impl FnOnce() -> bool) {
        let asked = Moment::now();
        if is_answered() {
            let mut last = lock(&self.0);
            *last = last.filter(|it| it.is_recent()).and(Some(asked));
        }
    }

    pub fn is_unbroken(&self) -> bool {
        lock(&self.0).is_some_and(Moment::is_recent)
    }
}
