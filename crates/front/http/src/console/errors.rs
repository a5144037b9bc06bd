//! Keeps a recent list of every view's errors, for the metrics and the console.
//!
//! Finding failed groups takes a scan of each view in which one could fail. So a list is made in the
//! background, only when someone asks, and is followed by a pause many times as long as it took.
//! Failed records cost almost nothing to list, and are kept apart so that they never wait for a scan.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use skewproof_gateway::{Client, ErrorSource};
use skewproof_serve::Errors;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(300);
/// After a scan, the pause is this many times as long as the scan took.
const PAUSE_FOR_EACH_SCAN: u32 = 100;
/// How long a request waits for the refresh that it has triggered.
const MAX_WAIT: Duration = Duration::from_millis(100);

/// Errors by view id.
pub type ErrorsByView = BTreeMap<u64, Errors>;

/// The latest list from one source.
#[derive(Clone)]
pub struct ErrorWatch {
    client: Client,
    source: ErrorSource,
    /// Held while a list is made, and through the pause after that.
    turn: Arc<Semaphore>,
    lists: watch::Sender<ErrorsByView>,
}

impl ErrorWatch {
    pub fn new(client: Client, source: ErrorSource) -> Self {
        Self {
            client,
            source,
            turn: Arc::new(Semaphore::new(1)),
            lists: watch::Sender::default(),
        }
    }

    /// The list, after a moment's wait for a newer one if that is due.
    pub async fn latest(&self) -> ErrorsByView {
        let mut lists = self.lists.subscribe();
        if let Ok(turn) = self.turn.clone().try_acquire_owned() {
            let watch = self.clone();
            tokio::spawn(async move {
                let scanning = watch.refresh().await * PAUSE_FOR_EACH_SCAN;
                sleep(scanning.clamp(MIN_PAUSE, MAX_PAUSE)).await;
                drop(turn);
            });
            // The old list will do if this takes longer.
            let _ = timeout(MAX_WAIT, lists.changed()).await;
        }
        lists.borrow().clone()
    }

    /// Makes a new list, and returns how long its scans took.
    async fn refresh(&self) -> Duration {
        let (Self { client, lists, .. }, source) = (self, self.source);
        let (mut list, mut scanning) = (ErrorsByView::new(), Duration::ZERO);
        let catalog = client.catalog();
        let views = Vec::from_iter(catalog.views().filter(|view| source.applies_to(view)));
        if !views.is_empty() {
            let Ok(snapshot) = client.snapshot().await else {
                return scanning;
            };
            for view in views {
                let started = Instant::now();
                let errors = snapshot.try_errors(view, source).await;
                scanning += started.elapsed() * u32::from(source == ErrorSource::Groups);
                // A view that cannot be read just now keeps the errors that it had.
                let errors = errors
                    .ok()
                    .or_else(|| lists.borrow().get(&view.id).cloned());
                list.extend(errors.map(|errors| (view.id, errors)));
            }
        }
        lists.send_replace(list);
        scanning
    }
}
