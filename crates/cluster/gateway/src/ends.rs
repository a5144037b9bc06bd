//! Asks the log where its input partitions end, to check the offsets in its acknowledgements.
//!
//! No checksum covers those on Kafka. One that is too high would be awaited for ever, and one that is
//! too low would have a write reported visible before it is.

use std::sync::Arc;

use futures::future::try_join;
use skewproof_log::{Log, LogError, Partition, Topic};
use tokio::sync::Mutex;
use tokio::time::Instant;

/// When the log was asked, and what it said.
type Answer = (Instant, Result<u64, LogError>);

pub struct Ends {
    log: Arc<dyn Log>,
    /// One for each partition.
    latest: Vec<Mutex<Option<Answer>>>,
}

impl Ends {
    /// `None` if this log's acknowledgements need no check.
    pub fn of(log: &Arc<dyn Log>) -> Option<Self> {
        let partitions = 0..log.partitions(Topic::Input);
        log.may_garble_offsets().then(|| Self {
            log: log.clone(),
            latest: partitions.map(|_| Mutex::default()).collect(),
        })
    }

    /// Where a partition ends, at some time after this call. It may be too early (see [`Log::bounds`]),
    /// but one garbled answer cannot make it too late. Callers that wait together share a request.
    pub async fn end(&self, partition: u32) -> Result<u64, LogError> {
        let called = Instant::now();
        let mut latest = self.latest[partition as usize].lock().await;
        if let Some((_, end)) = latest.as_ref().filter(|(asked, _)| *asked > called) {
            return end.clone();
        }
        let (asked, ask) = (Instant::now(), || {
            self.log.bounds(Partition::input(partition))
        });
        let answers = try_join(ask(), ask()).await;
        let end = answers.map(|(first, second)| first.end.min(second.end));
        *latest = Some((asked, end.clone()));
        end
    }
}
