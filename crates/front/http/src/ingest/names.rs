//! Keeps numbered records that have waited in this gateway out of a relation that has taken their name meanwhile,
//! even if they do not [say which they are for](super::binding).
//!
//! A producer that hears nothing sends its records to another gateway, which saves them. Numbers count within one
//! relation, so the copy that it left here would count again in the next relation of that name. The invariant is that
//! numbered records enter only the relation that had their name when they *may have* come, or else get 503.
//!
//! Bytes wait unseen in the kernel while this process is paused. So it keeps noting that it runs, and dates whatever it
//! reads just after a pause from before that. A channel's batches may wait anywhere, so they date from its opening.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use skewproof_control::timing;
use skewproof_gateway::{Client, Names};
use skewproof_net::lock;
use skewproof_query::Stream;
use tokio::time::{Instant, sleep};

use crate::Rejection;

/// How often the gateway notes that it runs.
const TICK: Duration = Duration::from_millis(100);
/// After a pause, it has read what was waiting within this long.
const SETTLING: Duration = Duration::from_millis(500);

/// Whether a producer may have sent its records elsewhere and gone on since then.
fn is_long_ago(moment: Instant) -> bool {
    moment.elapsed() > timing::with_grace(Duration::from_secs(1))
}

/// The earliest moment at which a request may have come, and the names that this gateway then knew.
#[derive(Clone)]
pub(super) struct Came {
    at: Instant,
    names: Names,
}

impl Came {
    fn now(client: &Client) -> Self {
        Self {
            at: Instant::now(),
            names: client.names(),
        }
    }

    /// Fails if a request that has found `stream` may have been meant for another relation.
    pub fn check_request(&self, client: &Client, stream: &Stream) -> Result<(), Rejection> {
        match is_long_ago(self.at) {
            true => check(client, &self.names, stream),
            false => Ok(()),
        }
    }

    /// The names to which a channel that has just been opened is held.
    pub async fn channels_names(self, client: &Client) -> Names {
        // This gateway may have yet to hear of a definition that the producer has just made.
        match client.fresh_catalog().await {
            Ok(_) if !is_long_ago(self.at) => client.names(),
            _ => self.names,
        }
    }
}

/// Fails if the name of `stream` has meant another relation since the `earlier` names held.
pub(super) fn check(client: &Client, earlier: &Names, stream: &Stream) -> Result<(), Rejection> {
    if !client.has_passed_on(earlier, stream) {
        return Ok(());
    }
    let why = format!(
        "\"{}\" has become the name of another relation, and these records may be older than that: \
         send them again, unless another gateway has saved them",
        stream.name
    );
    Err(Rejection::new(StatusCode::SERVICE_UNAVAILABLE, why))
}

/// When this gateway was last known to run.
pub(super) struct Awake(Arc<Mutex<Came>>);

impl Awake {
    /// Starts a task that ends with this.
    pub fn watch(client: &Client) -> Self {
        let last = Arc::new(Mutex::new(Came::now(client)));
        tokio::spawn(tick(Arc::downgrade(&last), client.clone()));
        Self(last)
    }

    /// For a request that is read now.
    pub fn came(&self, client: &Client) -> Came {
        let (now, mut last) = (Came::now(client), lock(&self.0));
        if !is_long_ago(last.at) {
            *last = now;
        }
        last.clone()
    }
}

async fn tick(last: Weak<Mutex<Came>>, client: Client) {
    while let Some(last) = last.upgrade() {
        let (mut before, mut now) = (lock(&last).at, Came::now(&client));
        while is_long_ago(before) {
            sleep(SETTLING).await;
            (before, now) = (now.at, Came::now(&client));
        }
        *lock(&last) = now;
        sleep(TICK).await;
    }
}
