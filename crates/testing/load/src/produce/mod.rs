//! Producers that send a feed to a cluster on its timetable.
//!
//! The load is open loop: a slow answer delays no later request until the limit on requests in
//! flight is reached, and even then every record keeps its scheduled time and its number.

mod options;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::ipc::MetadataVersion;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use futures::FutureExt;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use skewproof_feed::Feed;
use skewproof_producer::{Answer, Batch, Channel, Gateways};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use crate::Endpoints;
use crate::prefix::Prefix;
pub use options::Sending;

const MAX_ROWS: u64 = 8192;
/// A channel is answered only now and then, so this many of its small batches count as one request in flight.
const SMALL_BATCHES: u32 = 4;
const ANSWER_EVERY: Duration = Duration::from_millis(100);
const ARROW: &str = "application/vnd.apache.arrow.stream";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long after the feed's end producers keep trying.
const OVERTIME: Duration = Duration::from_secs(30);

/// Running totals of what was sent.
#[derive(Default)]
pub struct Totals {
    /// Requests, with their repeats.
    pub requests: AtomicU64,
    /// The bytes of their bodies.
    pub bytes: AtomicU64,
    /// Requests that were refused.
    pub refusals: AtomicU64,
    /// Requests that may or may not have been saved.
    pub unanswered: AtomicU64,
    /// Acknowledged records, each counted once.
    pub saved: Arc<AtomicU64>,
}

/// This machine's producers.
pub struct Producers {
    /// What they send.
    pub feed: Arc<Feed>,
    /// How they send it.
    pub sending: Sending,
    /// What they have sent so far.
    pub totals: Totals,
    gateways: Arc<Gateways>,
    in_flight: Arc<Semaphore>,
    acknowledged: Mutex<Prefix>,
}

/// The part of the feed to send, and when the feed starts.
#[derive(Clone, Copy)]
enum Part {
    /// As fast as it is taken: from the first record or from a time, until a time.
    Preload(Option<u64>, u64),
    Run {
        start: Instant,
        micros: u64,
    },
}

impl Producers {
    /// Producers that have not started to send.
    pub fn new(feed: Arc<Feed>, sending: Sending, cluster: &Endpoints) -> Result<Self> {
        ensure!(
            sending.load_machine < sending.load_machines,
            "--load-machine counts from 0"
        );
        Ok(Self {
            feed,
            totals: Totals::default(),
            gateways: cluster.gateways()?.into(),
            in_flight: Arc::new(Semaphore::new(
                sending.in_flight as usize * SMALL_BATCHES as usize,
            )),
            acknowledged: Mutex::default(),
            sending,
        })
    }

    /// When the feed should start, if it is prepared now. Its timestamps count from then.
    pub fn start(&self) -> Result<Instant> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let start = self.sending.start_at.map_or(now, Duration::from_secs);
        let wait = start.checked_sub(now).context("--start-at has passed")?;
        self.feed.start_clock(start.as_micros().try_into()?);
        Ok(Instant::now() + wait)
    }

    /// Sends the records that precede the run, as fast as the cluster takes them. That is meant to
    /// overload it, so these requests and their refusals are left out of the totals.
    pub async fn preload(self: &Arc<Self>) -> Result<()> {
        if self.feed.settings().live_from == 0 {
            self.send(Part::Preload(None, 0)).await?;
        }
        let totals = &self.totals;
        for count in [&totals.requests, &totals.refusals, &totals.unanswered] {
            count.store(0, Relaxed);
        }
        Ok(())
    }

    /// Sends the records of a span of time that has passed, as fast as the cluster takes them.
    pub async fn catch_up(self: &Arc<Self>, micros: Range<u64>) -> Result<()> {
        let from = Some(micros.start).filter(|from| *from > 0);
        self.send(Part::Preload(from, micros.end)).await
    }

    /// Sends the first `micros` of the feed. Records that are still unsaved some time after its
    /// end are abandoned: see [`Producers::acknowledged`].
    pub async fn run(self: &Arc<Self>, start: Instant, micros: u64) -> Result<()> {
        self.send(Part::Run { start, micros }).await
    }

    /// The records that the cluster has acknowledged.
    pub fn acknowledged(&self) -> MutexGuard<'_, Prefix> {
        self.acknowledged
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    /// How many records these producers have to send before this time.
    pub fn due(&self, micros: u64) -> u64 {
        let of_stream = |stream| {
            self.numbers()
                .map(move |n| self.feed.due(stream, n, micros))
        };
        (0..self.feed.streams().len()).flat_map(of_stream).sum()
    }

    fn numbers(&self) -> impl Iterator<Item = u32> {
        let all = self.sending.load_machine..self.feed.settings().producers;
        all.step_by(self.sending.load_machines as usize)
    }

    async fn send(self: &Arc<Self>, part: Part) -> Result<()> {
        let mut producers: JoinSet<_> = self
            .numbers()
            .map(|number| self.clone().produce(number, part))
            .collect();
        while let Some(outcome) = producers.join_next().await {
            outcome??;
        }
        Ok(())
    }

    async fn produce(self: Arc<Self>, producer: u32, part: Part) -> Result<()> {
        let settings = self.feed.settings();
        let due = |stream, micros| self.feed.due(stream, producer, micros);
        let streams = 0..self.feed.streams().len();
        let (start, end, mut sent): (_, _, Vec<u64>) = match part {
            Part::Preload(from, end) => {
                let sent = streams.map(|s| from.map_or(0, |from| due(s, from)));
                (
                    Instant::now() - Duration::from_micros(end),
                    end,
                    sent.collect(),
                )
            }
            Part::Run { start, micros } => (
                start,
                micros,
                streams.map(|s| due(s, settings.live_from)).collect(),
            ),
        };
        let interval = self.sending.interval(settings.producers);
        let mut ticks = interval_at(start + interval * producer / settings.producers, interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut random = SmallRng::seed_from_u64(settings.seed ^ u64::from(producer) << 32);
        // A preload's batches are large, so a channel would gain nothing.
        let is_plain = self.sending.plain_requests || !matches!(part, Part::Run { .. });
        let name = self.sending.producer_name(producer);
        let channel = || {
            Arc::new(Channel::new(
                self.gateways.clone(),
                &name,
                ARROW,
                ANSWER_EVERY,
            ))
        };
        let channel = (!is_plain).then(channel);
        let mut requests = JoinSet::new();
        let mut now = None;
        while now != Some(end) {
            ticks.tick().await;
            let micros = end.min(start.elapsed().as_micros() as u64);
            now = Some(micros);
            // Streams take turns, so that a backlog in one does not hold back the others.
            while !part.is_over() && (sent.iter().zip(0..)).any(|(&sent, s)| sent < due(s, micros))
            {
                for (stream, sent) in sent.iter_mut().enumerate() {
                    let batch = *sent..due(stream, micros).min(*sent + MAX_ROWS);
                    if batch.is_empty() {
                        continue;
                    }
                    *sent = batch.end;
                    for (sequences, delay) in self.sending.requests(batch, &mut random) {
                        let rows = sequences.end - sequences.start;
                        let is_small = !is_plain && rows * u64::from(SMALL_BATCHES) <= MAX_ROWS;
                        let weight = if is_small { 1 } else { SMALL_BATCHES };
                        let permit = self.in_flight.clone().acquire_many_owned(weight).await?;
                        let (producers, channel) = (self.clone(), channel.clone());
                        let mut request = Box::pin(async move {
                            let _permit = permit;
                            if !delay.is_zero() {
                                sleep(delay).await;
                            }
                            producers
                                .deliver(stream, producer, sequences, part, channel)
                                .await
                        });
                        // Beginning here lets a channel carry all the streams' batches in one write.
                        match (!is_plain).then(|| (&mut request).now_or_never()).flatten() {
                            Some(outcome) => outcome?,
                            None => drop(requests.spawn(request)),
                        }
                    }
                }
                while let Some(outcome) = requests.try_join_next() {
                    outcome??;
                }
            }
        }
        requests.join_all().await.into_iter().collect()
    }

    /// Sends one request, again and again with the same numbers, until it is saved or given up.
    async fn deliver(
        &self,
        stream: usize,
        producer: u32,
        sequences: Range<u64>,
        part: Part,
        channel: Option<Arc<Channel>>,
    ) -> Result<()> {
        let body = encode(&self.feed.batch(stream, producer, sequences.clone()))?;
        let stream = self.feed.streams()[stream].name;
        let producer = self.sending.producer_name(producer);
        let batch = Batch {
            stream,
            producer: &producer,
            sequence: sequences.start,
            media_type: ARROW,
            body,
        };
        let totals = &self.totals;
        while !part.is_over() {
            totals.requests.fetch_add(1, Relaxed);
            totals.bytes.fetch_add(batch.body.len() as u64, Relaxed);
            let answer = match &channel {
                Some(channel) => channel.send(stream, batch.sequence, &batch.body).await?,
                None => self.gateways.post(&batch).await?,
            };
            match answer {
                Answer::Saved => {
                    self.acknowledged()
                        .insert(stream, &producer, sequences, |new| {
                            totals.saved.fetch_add(new.end - new.start, Relaxed);
                        });
                    break;
                }
                Answer::Refused(pause) => {
                    totals.refusals.fetch_add(1, Relaxed);
                    if self.sending.give_up && matches!(part, Part::Run { .. }) {
                        break;
                    }
                    sleep(pause).await;
                }
                Answer::Unknown(_) => {
                    totals.unanswered.fetch_add(1, Relaxed);
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
        Ok(())
    }
}

impl Part {
    fn is_over(self) -> bool {
        match self {
            Self::Preload(..) => false,
            Self::Run { start, micros } => {
                start.elapsed() > Duration::from_micros(micros) + OVERTIME
            }
        }
    }
}

fn encode(batch: &RecordBatch) -> Result<Bytes> {
    let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
    let body = Vec::with_capacity(1024 + batch.get_array_memory_size());
    let mut writer = StreamWriter::try_new_with_options(body, batch.schema_ref(), options)?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.into())
}
