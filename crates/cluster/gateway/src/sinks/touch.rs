//! Whether a gateway hears the cluster's new versions.
//!
//! One that does not cannot tell whether another has taken its sinks over. Versions are noted here as they come,
//! so that a pager which waits for a slow Alertmanager does not take itself for cut off.

use std::sync::Arc;
use std::time::Duration;

use skewproof_control::Version;
use skewproof_net::lock;
use tokio::time::Instant;

use super::Sinks;

/// A gateway is in touch once new versions have come for this long, and never further apart.
pub const TOUCH: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Touch {
    heard: Instant,
    since: Instant,
    /// Another gateway may have spoken for this one's sinks up to this version.
    pub missed: Version,
}

impl Touch {
    pub fn new() -> Self {
        Self {
            heard: Instant::now(),
            since: Instant::now() + TOUCH,
            missed: 0,
        }
    }

    pub fn note(&mut self, head: Version) {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.heard, now) > TOUCH {
            self.since = now + TOUCH;
        }
        if now < self.since {
            self.missed = head;
        }
    }

    /// For how long the gateway has been in touch, if it is.
    pub fn length(&self) -> Option<Duration> {
        let length = Instant::now().checked_duration_since(self.since);
        length.filter(|_| self.heard.elapsed() <= TOUCH)
    }
}

impl Sinks {
    pub(super) async fn keep_in_touch(self: Arc<Self>) {
        let (control, mut head) = (&self.client.0.control, 0);
        loop {
            let state = control.until(|it| it.head() != head && !it.catalog.sinks.is_empty());
            head = state.await.head();
            lock(&self.touch).note(head);
        }
    }
}
