//! Writes and reads checkpoint blobs for a node, retrying through outages of the store.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Serialize, de::DeserializeOwned};
use skewproof_checkpoint::{Error, Lifetime, PackUsage, PackWriter, Store, Unavailable};
use skewproof_control::{Blob, GridId, Version, ViewId, timing};
use skewproof_net::{Endpoint, Outcome, SourceReport};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// A node's access to its cluster's part of the store.
#[derive(Clone)]
pub struct Blobs {
    store: Store,
    endpoint: Endpoint,
    /// Tells [`Self::keep_watch`] of a read that is slow or failing.
    doubt: Arc<Notify>,
}

impl Blobs {
    /// Gives the node behind `endpoint` access to `store`.
    pub fn new(store: Store, endpoint: Endpoint) -> Self {
        Self {
            store,
            endpoint,
            doubt: Arc::default(),
        }
    }

    /// The part of the store that belongs to this node's cluster. A node learns of checkpoints only
    /// after it has joined a cluster, so the id is known by then.
    pub fn store(&self) -> Store {
        (self.store).of_cluster(self.endpoint.cluster().unwrap_or_default())
    }

    /// Saves a value for the checkpoint at `version`. It tries only twice, since the caller holds
    /// a snapshot meanwhile, and a failure must be reported.
    pub async fn write<T>(&self, version: Version, value: T) -> Result<Blob, String>
    where
        T: Serialize + Send + Sync + 'static,
    {
        let (store, value) = (self.store(), Arc::new(value));
        let attempt = || store.put(version, self.endpoint.unique(), value.clone());
        if let Ok(blob) = attempt().await {
            return Ok(blob);
        }
        sleep(timing::FIRST_STORE_RETRY_PAUSE).await;
        (attempt().await).map_err(|error| self.cannot_write(version, &error))
    }

    pub(crate) fn cannot_write(&self, version: Version, error: &Unavailable) -> String {
        tracing::warn!("cannot save a part of checkpoint {version}: {error}");
        let node = &self.endpoint.node().name;
        format!("{node} cannot write to the store: {error}")
    }

    pub(crate) fn pack_writer(
        &self,
        group: (Version, Lifetime),
        view: ViewId,
        spread: Duration,
    ) -> PackWriter {
        let endpoint = self.endpoint.clone();
        (self.store()).pack_writer(group, (view, spread), move || endpoint.unique())
    }

    pub(crate) fn pack_usage(&self) -> &PackUsage {
        self.store.pack_usage()
    }

    /// Reads a blob, retrying for as long as the store is unavailable. An error means that the blob
    /// is damaged beyond repair.
    pub async fn read<T: DeserializeOwned + Send + 'static>(
        &self,
        blob: Blob,
    ) -> Result<T, String> {
        self.retrying(async |store| store.get(blob).await).await
    }

    /// The same for any kind of read.
    pub(crate) async fn retrying<T>(
        &self,
        read: impl AsyncFn(&Store) -> Result<T, Error>,
    ) -> Result<T, String> {
        let mut pause = timing::FIRST_STORE_RETRY_PAUSE;
        let overdue_at = Instant::now() + timing::STORE_TIMEOUT;
        loop {
            let head = self.endpoint.report().version;
            let store = self.store().as_of(head);
            let read = self.report_if_hung(read(&store)).await;
            self.report_repairs();
            match read {
                Ok(value) => return Ok(value),
                Err(Error::Damaged(why)) => return Err(why),
                Err(error) => {
                    if pause == timing::FIRST_STORE_RETRY_PAUSE {
                        tracing::warn!("waiting to read a checkpoint: {error}");
                    }
                    if Instant::now() >= overdue_at {
                        self.report_failure(error.to_string());
                        self.doubt.notify_one();
                    }
                }
            }
            sleep(pause).await;
            pause = timing::MAX_STORE_RETRY_PAUSE.min(2 * pause);
        }
    }

    async fn report_if_hung<T>(&self, reading: impl Future<Output = T>) -> T {
        let mut reading = std::pin::pin!(reading);
        if let Ok(read) = timeout(timing::STORE_DOUBTED_AFTER, &mut reading).await {
            return read;
        }
        self.doubt.notify_one();
        let mut patience = timing::STORE_HUNG_AFTER - timing::STORE_DOUBTED_AFTER;
        loop {
            if let Ok(read) = timeout(patience, &mut reading).await {
                return read;
            }
            self.report_failure("it does not answer".into());
            patience = timing::MAX_STORE_RETRY_PAUSE;
        }
    }

    /// After each read that is slow or failing, asks for the store's marker until some object has been
    /// read, and reports failures if that takes long. It outlasts the read, so a node whose work has
    /// been taken away gets none back before it can read again.
    pub async fn keep_watch(&self) -> Infallible {
        loop {
            self.doubt.notified().await;
            // Only the pauses count as waiting, since this node may itself be paused.
            let (store, mut waited) = (self.store(), Duration::ZERO);
            let (read_before, mut probes) = (store.objects_read(), FuturesUnordered::new());
            let mut error = "it does not answer".to_string();
            while store.objects_read() == read_before {
                if waited >= timing::STORE_TIMEOUT {
                    self.report_failure(error.clone());
                    self.endpoint.report().lacks_marker = true;
                }
                // Earlier probes go on, since the store may only be slow.
                probes.push(store.marked());
                let answers = async {
                    while let Some(answer) = probes.next().await {
                        error = answer.map_or_else(|it| it.0, |_| "it has no marker".into());
                    }
                };
                let pause = timing::MAX_STORE_RETRY_PAUSE;
                let _ = tokio::join!(timeout(pause, answers), sleep(pause));
                waited += pause;
            }
            self.endpoint.report().lacks_marker = false;
        }
    }

    /// Reads the store's marker now and then while that `is_wanted`, and reports each success.
    pub async fn keep_vouching(&self, is_wanted: impl Fn() -> bool) -> Infallible {
        loop {
            sleep(timing::MAX_STORE_RETRY_PAUSE).await;
            if is_wanted()
                && let Ok(Ok(Some(_))) =
                    timeout(timing::MAX_STORE_RETRY_PAUSE, self.store().marked()).await
            {
                self.endpoint.report().marker_reads += 1;
            }
        }
    }

    /// Tells the coordinator, which gives the work to other nodes if the store itself is sound.
    fn report_failure(&self, error: String) {
        let mut report = self.endpoint.report();
        report.failed_reads += 1;
        report.read_error = error;
    }

    /// Like [`Self::read`], on behalf of a build's source. While the read is overdue, the node's
    /// heartbeats say so, and the coordinator can replace the build with one that replays the log.
    pub async fn read_for<T: DeserializeOwned + Send + 'static>(
        &self,
        source: (GridId, usize),
        blob: Blob,
    ) -> Result<T, String> {
        (self.retrying_for(source, async |store| store.get(blob).await)).await
    }

    /// The same for any kind of read.
    pub(crate) async fn retrying_for<T>(
        &self,
        (grid, source): (GridId, usize),
        read: impl AsyncFn(&Store) -> Result<T, Error>,
    ) -> Result<T, String> {
        let mut reading = std::pin::pin!(self.retrying(read));
        if let Ok(read) = timeout(timing::STORE_TIMEOUT, &mut reading).await {
            return read;
        }
        self.endpoint.report().sources.push(SourceReport {
            grid,
            source,
            outcome: Outcome::AwaitingStore,
        });
        let _overdue = Overdue(&self.endpoint, (grid, source));
        reading.await
    }

    /// Puts the number of objects that this node has repaired in its next heartbeat.
    pub fn report_repairs(&self) {
        self.endpoint.report().repairs = self.store.repairs();
    }
}

/// Withdraws one report of an overdue read when the read ends or is dropped.
struct Overdue<'a>(&'a Endpoint, (GridId, usize));

impl Drop for Overdue<'_> {
    fn drop(&mut self) {
        let sources = &mut self.0.report().sources;
        let is_this = |it: &SourceReport| {
            (it.grid, it.source) == self.1 && matches!(it.outcome, Outcome::AwaitingStore)
        };
        if let Some(at) = sources.iter().position(is_this) {
            sources.remove(at);
        }
    }
}
