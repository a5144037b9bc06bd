//! Batching, numbering and retrying.
//!
//! One batch is on its way at a time, so records enter in order and "saved" is a single number.
//! The next batch gathers meanwhile, so batches grow just when the cluster is slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::json::Faithful;
use crate::{Answer, Batch, Error, Gateways};

/// Records that may wait to be sent. A larger record waits alone.
const QUEUE_BYTES: usize = 8 << 20;
/// A gateway takes no larger body, and so no larger record.
const MAX_BODY_BYTES: usize = 16 << 20;
/// A batch takes no further record once it has this much, or this many.
const FULL_BATCH_BYTES: usize = 1 << 20;
const FULL_BATCH_RECORDS: usize = 8192;
/// The least time between batches, unless they are full.
const BATCH_SPACING: Duration = Duration::from_millis(20);
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// A line of JSON, and its place in the queue.
type Queued = (Vec<u8>, OwnedSemaphorePermit);

/// Sends records to one stream, in order and in the background.
///
/// It never gives up on a cluster that is down or overloaded: [`Producer::send`] waits instead.
/// Dropping it abandons the records that are not yet saved, so call [`Producer::flush`] first.
pub struct Producer {
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    next_sequence: u64,
    /// The number below which every record is saved, or why no more will be.
    saved: watch::Receiver<Result<u64, Error>>,
    duplicates: Option<Arc<AtomicU64>>,
    sending: JoinHandle<()>,
}

impl Producer {
    /// A producer with a name never used before. It needs a Tokio runtime.
    pub fn new(gateways: impl Into<Arc<Gateways>>, stream: &str) -> Self {
        let name = format!("producer-{:032x}", rand::random::<u128>());
        Self::start(gateways.into(), stream, &name, 0, None)
    }

    /// A producer for a source that can be read again, such as a file, whose first record is
    /// numbered `sequence`. After a crash, start again from any number known to be saved, or 0.
    ///
    /// A number must mean the same record every time: the cluster discards one that it has seen.
    /// [`Producer::duplicates`] says how often it has.
    pub fn resume(
        gateways: impl Into<Arc<Gateways>>,
        stream: &str,
        name: &str,
        sequence: u64,
    ) -> Self {
        Self::start(
            gateways.into(),
            stream,
            name,
            sequence,
            Some(Arc::default()),
        )
    }

    fn start(
        gateways: Arc<Gateways>,
        stream: &str,
        name: &str,
        sequence: u64,
        duplicates: Option<Arc<AtomicU64>>,
    ) -> Self {
        gateways.forget_question(stream, name);
        let (queue, queued) = mpsc::unbounded_channel();
        let (report, saved) = watch::channel(Ok(sequence));
        let sending = BatchSender {
            gateways,
            stream: stream.into(),
            name: name.into(),
            report,
            duplicates: duplicates.clone(),
        };
        Self {
            queue,
            room: Arc::new(Semaphore::new(QUEUE_BYTES)),
            next_sequence: sequence,
            saved,
            duplicates,
            sending: tokio::spawn(sending.run(queued, sequence)),
        }
    }

    /// Queues a record, whose fields are named as the stream's columns, and waits only if the queue
    /// is full. If this fails or is cancelled, the record was not queued and took no number.
    ///
    /// NaN and the infinities are kept. But `serde_json::json!` turns them into NULL before they get
    /// here, so there write them as `"NaN"`, `"Infinity"` and `"-Infinity"`.
    pub async fn send(&mut self, record: &impl Serialize) -> Result<(), Error> {
        let line = json_line(record)?;
        let bytes = line.len().min(QUEUE_BYTES) as u32;
        let room = self.room.clone().acquire_many_owned(bytes);
        let room = room.await.map_err(|_| Error::Stopped)?;
        self.saved()?;
        self.queue.send((line, room)).map_err(|_| Error::Stopped)?;
        self.next_sequence += 1;
        Ok(())
    }

    /// The number below which every record is saved or is a [duplicate](Self::duplicates), unless a
    /// batch was rejected.
    pub fn saved(&self) -> Result<u64, Error> {
        self.saved.borrow().clone()
    }

    /// How many of the records that were sent have been discarded, because their numbers were already
    /// taken: by an earlier run under the same name, or by an attempt whose answer was lost. If an
    /// earlier run sent other records under those numbers, these are not in the stream.
    ///
    /// It is always 0 for [`Producer::new`], whose numbers nobody else can have taken.
    pub fn duplicates(&self) -> u64 {
        (self.duplicates.as_ref()).map_or(0, |count| count.load(Relaxed))
    }

    /// Waits until every record sent so far is saved or is a [duplicate](Self::duplicates), and returns
    /// the next record's number.
    pub async fn flush(&mut self) -> Result<u64, Error> {
        let next = self.next_sequence;
        let settled = self
            .saved
            .wait_for(|saved| saved.is_err() || *saved == Ok(next));
        settled.await.map_err(|_| Error::Stopped)?.clone()
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.sending.abort();
    }
}

fn json_line(record: &impl Serialize) -> Result<Vec<u8>, Error> {
    let mut line =
        serde_json::to_vec(&Faithful(record)).map_err(|error| Error::Invalid(error.to_string()))?;
    if !line.starts_with(b"{") || line.len() >= MAX_BODY_BYTES {
        let reason = format!("a record must be a JSON object of under {MAX_BODY_BYTES} bytes");
        return Err(Error::Invalid(reason));
    }
    // Raw JSON may span lines. Strings escape theirs, so these are only spacing.
    line.retain(|&byte| byte != b'\n');
    line.push(b'\n');
    Ok(line)
}

struct BatchSender {
    gateways: Arc<Gateways>,
    stream: String,
    name: String,
    report: watch::Sender<Result<u64, Error>>,
    /// Present if the name may have been used before.
    duplicates: Option<Arc<AtomicU64>>,
}

impl BatchSender {
    async fn run(self, mut queued: mpsc::UnboundedReceiver<Queued>, mut sequence: u64) {
        while let Some((first, _)) = queued.recv().await {
            let (mut bytes, mut due) = (first.len(), Instant::now());
            let mut lines = vec![first];
            while bytes < FULL_BATCH_BYTES && lines.len() < FULL_BATCH_RECORDS {
                let Ok((line, _)) = queued.try_recv() else {
                    due += BATCH_SPACING;
                    break;
                };
                bytes += line.len();
                lines.push(line);
            }
            let outcome = self.save(&lines, sequence).await;
            sequence += lines.len() as u64;
            let failed = outcome.is_err();
            if self.report.send(outcome).is_err() || failed {
                return;
            }
            sleep_until(due).await;
        }
    }

    /// Saves `lines` in order, and returns the number that follows them. They go as one batch, unless
    /// that proves too large: short lines can stand for wide records.
    async fn save(&self, mut lines: &[Vec<u8>], mut sequence: u64) -> Result<u64, Error> {
        let mut count = lines.len();
        while !lines.is_empty() {
            count = count.min(lines.len());
            let batch = Batch {
                stream: &self.stream,
                producer: &self.name,
                sequence,
                media_type: "application/x-ndjson",
                body: lines[..count].concat().into(),
            };
            match self.deliver(&batch).await {
                Ok(()) => (lines, sequence) = (&lines[count..], sequence + count as u64),
                Err(Error::Rejected { status: 413, .. }) if count > 1 => count = count.div_ceil(2),
                Err(error) => return Err(error),
            }
        }
        Ok(sequence)
    }

    async fn attempt(&self, batch: &Batch<'_>) -> Result<Answer, Error> {
        if let Some(unsent) = self.gateways.ask_relation(batch).await? {
            return Ok(unsent);
        }
        let Some(total) = &self.duplicates else {
            return self.gateways.post(batch).await;
        };
        let (answer, duplicates) = self.gateways.post_and_count(batch).await?;
        if duplicates > 0 && total.fetch_add(duplicates, Relaxed) == 0 {
            let Self { stream, name, .. } = self;
            tracing::warn!("{stream} discards records of {name}, whose numbers it has seen before");
        }
        Ok(answer)
    }

    async fn deliver(&self, batch: &Batch<'_>) -> Result<(), Error> {
        let mut backoff = FIRST_BACKOFF;
        loop {
            let (asked, why) = match self.attempt(batch).await? {
                Answer::Saved => return Ok(()),
                Answer::Refused(pause) => (pause, "the cluster is overloaded".into()),
                Answer::Unknown(why) => (Duration::ZERO, why),
            };
            if backoff == MAX_BACKOFF {
                tracing::warn!("still trying to save records in {}: {why}", self.stream);
            }
            // The random part keeps producers that failed together from returning together.
            sleep(asked + backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = MAX_BACKOFF.min(2 * backoff);
        }
    }
}
