//! Keeps numbered records that have waited in this gateway out of a relation that has taken their name meanwhile.
//!
//! A producer that hears nothing sends its records to another gateway, which saves them. Numbers count within one
//! relation, so the copy that it left here would count again in the next relation of that name. The invariant is that
//! numbered records enter only the relation that had their name when they *may have* come, or else get 503.
//!
//! Bytes wait unseen in the kernel while this process is paused. So it keeps noting that it runs, and dates whatever it
//! reads just after a pause from before that. A channel's batches may wait anywhere, so they date from its opening.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use skewproof_control::timing;
use skewproof_gateway::Client;
use skewproof_net::lock;
use skewproof_query::{Catalog, Stream};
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
    names: Arc<Catalog>,
}

impl Came {
    fn now(client: &Client) -> Self {
        Self {
            at: Instant::now(),
            names: client.catalog(),
        }
    }

    /// Fails if a request that has found `stream` after a marker may have been meant for another relation.
    pub fn check_request(&self, stream: &Stream) -> Result<(), Rejection> {
        let known = self.names.stream(&stream.name);
        (known.filter(|_| is_long_ago(self.at))).map_or(Ok(()), |it| check(it.id, stream))
    }

    /// The names to which a channel that has just been opened is held.
    pub async fn channels_names(self, client: &Client) -> ChannelsNames {
        // This gateway may have yet to hear of a definition that the producer has just made.
        let at_opening = match client.fresh_catalog().await {
            Ok(fresh) if !is_long_ago(self.at) => fresh,
            _ => self.names,
        };
        ChannelsNames {
            at_opening,
            later: BTreeMap::new(),
        }
    }
}

/// What each name means to a numbered channel.
pub(super) struct ChannelsNames {
    at_opening: Arc<Catalog>,
    /// For the names that came later, the id at its first batch of each.
    later: BTreeMap<String, u64>,
}

impl ChannelsNames {
    /// Fails if the name of `stream` has meant another relation.
    pub fn check(&mut self, stream: &Stream) -> Result<(), Rejection> {
        let meant = match self.at_opening.stream(&stream.name) {
            Some(known) => known.id,
            None => *self.later.entry(stream.name.clone()).or_insert(stream.id),
        };
        check(meant, stream)
    }
}

/// Fails unless `stream` is the relation that was `meant`.
fn check(meant: u64, stream: &Stream) -> Result<(), Rejection> {
    if stream.id == meant {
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
