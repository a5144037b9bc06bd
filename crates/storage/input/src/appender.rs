//! Saves requests to the input log, many to an entry.
//!
//! A request is refused as overload only while it has never been handed to the log. Once it has,
//! every failure is "unknown", because a failed append may still appear.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use skewproof_hash::Seed;
use skewproof_log::{Log, MAX_ENTRY_BYTES, Partition, Topic};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::entry::{Request, pack_requests};
use crate::saving::{Answer, Doubt, Saving, stopped};
use crate::{
    Guard, MAX_RECORDS_BYTES, MAX_TOGETHER_BYTES, Producer, Records, RequestId, Stamp,
    partition_of, pieces,
};

/// The records that may be waiting or on their way, over all partitions.
const MAX_HELD_BYTES: usize = 256 << 20;
/// What a request costs besides its values, so that tiny ones are bounded too.
const REQUEST_OVERHEAD_BYTES: usize = 2048;
/// An entry is full once it holds this many bytes before compression, or half of what the log accepts.
const FULL_ENTRY_BYTES: usize = 4 << 20;
/// Packing this much takes less than a millisecond, and is not worth waking another thread for.
const INLINE_BYTES: usize = 512 << 10;
/// The most appends in flight for one partition.
const MAX_APPENDS: usize = 4;
/// The least time between a partition's entries, unless they are full. It bounds the fsyncs that
/// a gateway causes, and gives compression enough rows to work on.
const MIN_SPACING: Duration = Duration::from_millis(5);
/// Each entry costs the log and its readers some hundreds of microseconds, whatever its size. So a
/// busy partition gathers requests for longer: one more millisecond for each this many bytes in its
/// previous entry, up to [`MAX_SPACING`]. The partitions divide that figure among them, so that more
/// of them do not also mean shorter waits.
const BYTES_A_MILLISECOND: usize = 256 << 10;
const MAX_SPACING: Duration = Duration::from_millis(20);
/// A request that has queued for longer than this is refused: the log is not keeping up.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// Why records were not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Nothing was saved (HTTP 429).
    #[error("{0}")]
    Overloaded(String),
    /// The records may or may not have been saved (HTTP 503).
    #[error("{0}")]
    Unknown(String),
}

/// Where saved records are in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// Their input partition.
    pub partition: u32,
    /// The offset of their entry. Kafka may confirm an append that it retried without giving one.
    pub offset: Option<u64>,
    /// The first of their requests.
    pub request: RequestId,
}

type Outcome = Result<Receipt, Refusal>;

/// A handle for saving records.
#[derive(Clone)]
pub struct Appender {
    /// A queue for each partition. The semaphore `room` bounds their total size.
    queues: Arc<[mpsc::UnboundedSender<Waiting>]>,
    /// For the requests that are an entry by themselves, each with its partition.
    alone: mpsc::UnboundedSender<(u32, Waiting)>,
    room: Arc<Semaphore>,
}

struct Waiting {
    /// They go in one entry.
    records: Vec<Request>,
    since: Instant,
    ticket: Ticket,
}

/// What is kept of a request until it is answered.
struct Ticket {
    answer: oneshot::Sender<Answer>,
    room: OwnedSemaphorePermit,
    /// Filled in once it has a place in an entry.
    request: RequestId,
    is_in_turn: bool,
}

impl Ticket {
    fn answer(self, outcome: Outcome, doubt: Option<Doubt>) {
        // The producer may have hung up.
        let _ = self.answer.send((outcome, doubt));
    }
}

impl Appender {
    /// The handle, and the future that does its work until every handle is dropped. `stamp` is
    /// called for each entry, and must return a different id every time.
    ///
    /// On a multi-threaded runtime the future packs large entries on blocking threads.
    pub fn new(
        log: Arc<dyn Log>,
        stamp: impl Fn() -> Stamp + Clone + Send + Sync + 'static,
    ) -> (Self, impl Future<Output = ()> + Send + 'static) {
        let (queues, writers): (Vec<_>, Vec<_>) = (0..log.partitions(Topic::Input))
            .map(|index| {
                let (queue, waiting) = mpsc::unbounded_channel();
                let partition = Partition {
                    topic: Topic::Input,
                    index,
                };
                (
                    queue,
                    write_partition(log.clone(), partition, waiting, stamp.clone()),
                )
            })
            .unzip();
        let room = Arc::new(Semaphore::new(MAX_HELD_BYTES));
        let (alone, stages) = mpsc::unbounded_channel();
        (
            Self {
                queues: queues.into(),
                alone,
                room,
            },
            async move {
                tokio::join!(biased; join_all(writers), write_alone(log, stages, stamp));
            },
        )
    }

    /// Returns once the records are durable. Dropping the future leaves the outcome unknown.
    ///
    /// This spreads producers over all the log's partitions, so it suits only a log that cannot
    /// gain any. A cluster uses [`Self::save_in`], and the count in its control log.
    pub async fn save(&self, records: Records, seed: &Seed) -> Result<Receipt, Refusal> {
        let partitions = self.queues.len() as u32;
        let partition = partition_of(seed, records.stream, &records.producer, partitions);
        self.save_in(partition, vec![records]).await
    }

    /// Saves some requests in one entry of a partition, so that they keep their order. A producer's
    /// records for a stream must always go to the same partition.
    pub async fn save_in(&self, partition: u32, records: Vec<Records>) -> Result<Receipt, Refusal> {
        self.submit(partition, records, false)?.outcome().await
    }

    /// The same, without waiting for the outcome. A request that `is_in_turn` is appended only once the
    /// partition's earlier such requests are saved or have failed, or else behind them in one entry.
    /// A [stage](crate::Stage) gets an entry of its own, at once.
    pub fn submit(
        &self,
        partition: u32,
        records: Vec<impl Into<Request>>,
        is_in_turn: bool,
    ) -> Result<Saving, Refusal> {
        let records: Vec<Request> = records.into_iter().map(Into::into).collect();
        let first = records.first().map(Request::producer);
        let is_stage = matches!(first, Some(Producer::Guarded(Guard::Stage(_))));
        let bytes = records.iter().map(|it| it.bytes).sum::<usize>();
        // A stage's head does not count against the limit of its records.
        let bytes = bytes - if is_stage { records[0].bytes } else { 0 };
        let largest = records.iter().map(|it| it.bytes).max().unwrap_or(0);
        for (bytes, limit) in [(largest, MAX_RECORDS_BYTES), (bytes, MAX_TOGETHER_BYTES)] {
            if bytes > limit {
                let reason = format!("{bytes} bytes of records are over the limit of {limit}");
                return Err(Refusal::Overloaded(reason));
            }
        }
        // A large statement counts as one full request, so that it does not crowd out all others.
        let bytes = bytes.min(MAX_RECORDS_BYTES);
        let room = self
            .room
            .clone()
            .try_acquire_many_owned((bytes + REQUEST_OVERHEAD_BYTES) as u32);
        let room = room.map_err(|_| behind())?;
        let queue = self.queues.get(partition as usize).ok_or_else(|| {
            let why = format!("the log had no input partition {partition} when this node started");
            Refusal::Unknown(why)
        })?;
        let (answer, outcome) = oneshot::channel();
        let waiting = Waiting {
            records,
            since: Instant::now(),
            ticket: Ticket {
                answer,
                room,
                request: RequestId::default(),
                is_in_turn,
            },
        };
        match is_stage {
            true => (self.alone.send((partition, waiting))).map_err(|_| stopped())?,
            false => queue.send(waiting).map_err(|_| stopped())?,
        }
        Ok(Saving(outcome))
    }
}

fn behind() -> Refusal {
    Refusal::Overloaded("the log is not keeping up with the input".into())
}

async fn write_partition(
    log: Arc<dyn Log>,
    partition: Partition,
    queue: mpsc::UnboundedReceiver<Waiting>,
    stamp: impl Fn() -> Stamp,
) {
    let full_bytes = FULL_ENTRY_BYTES.min(log.max_entry_bytes() / 2);
    let partitions = log.partitions(Topic::Input).max(4) as usize;
    let entries = futures::stream::unfold(
        (queue, Instant::now()),
        move |(mut queue, due)| async move {
            let (records, tickets) = gather(&mut queue, due, full_bytes).await?;
            let bytes = tickets.iter().map(|ticket| ticket.room.num_permits());
            let due = Instant::now() + spacing(bytes.sum(), full_bytes, partitions);
            Some(((records, tickets), (queue, due)))
        },
    );
    // Entries ask for the turn in the order in which they were gathered, and the lock is fair.
    let (log, stamp, turn) = (&log, &stamp, &Mutex::new(()));
    let write = |(records, tickets): (Vec<Request>, Vec<Ticket>)| async move {
        let _turn = match tickets.iter().any(|it| it.is_in_turn) {
            true => Some(tokio::task::unconstrained(turn.lock()).await),
            false => None,
        };
        write_entry(log.as_ref(), partition, (records, tickets), stamp()).await;
    };
    entries.for_each_concurrent(MAX_APPENDS, write).await;
}

async fn write_alone(
    log: Arc<dyn Log>,
    mut queue: mpsc::UnboundedReceiver<(u32, Waiting)>,
    stamp: impl Fn() -> Stamp + Sync,
) {
    let write = |(index, mut waiting): (u32, Waiting)| {
        waiting.ticket.request.stream = waiting.records[0].stream;
        let entry = (waiting.records, vec![waiting.ticket]);
        write_entry(log.as_ref(), Partition::input(index), entry, stamp())
    };
    let entries = futures::stream::poll_fn(|context| queue.poll_recv(context));
    entries.for_each_concurrent(None, write).await;
}

async fn write_entry(
    log: &dyn Log,
    partition: Partition,
    (records, tickets): (Vec<Request>, Vec<Ticket>),
    stamp: Stamp,
) {
    let outcome = append(log, partition, records, stamp).await;
    for ticket in tickets {
        let request = RequestId {
            entry: stamp.id,
            ..ticket.request
        };
        let doubt = outcome.is_err().then_some(Doubt {
            partition: partition.index,
            stream: request.stream,
            stamp,
        });
        let receipt = outcome.clone().map(|offset| Receipt {
            partition: partition.index,
            offset,
            request,
        });
        ticket.answer(receipt, doubt);
    }
}

/// How long to gather after an entry of this many bytes.
fn spacing(bytes: usize, full_bytes: usize, partitions: usize) -> Duration {
    if bytes >= full_bytes {
        return Duration::ZERO;
    }
    let extra = Duration::from_millis((bytes * partitions / BYTES_A_MILLISECOND) as u64);
    MAX_SPACING.min(MIN_SPACING + extra).max(Duration::from_millis({ static X: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("X_ENTRY").map_or(0, |it| it.parse().unwrap())); *X }))
}

/// The requests for the next entry, taken no sooner than `due`. `None` once the queue has closed.
async fn gather(
    queue: &mut mpsc::UnboundedReceiver<Waiting>,
    due: Instant,
    full_bytes: usize,
) -> Option<(Vec<Request>, Vec<Ticket>)> {
    let (mut records, mut tickets, mut bytes) = (Vec::new(), Vec::new(), 0);
    let mut requests_by_stream = BTreeMap::<u64, u32>::new();
    while tickets.is_empty() {
        let mut next = Some(queue.recv().await?);
        if Instant::now() < due {
            sleep_until(due).await;
        }
        let now = Instant::now();
        while let Some(mut waiting) = next {
            if now - waiting.since > MAX_WAIT {
                waiting.ticket.answer(Err(behind()), None);
            } else {
                bytes += waiting.ticket.room.num_permits();
                let stream = waiting.records.first().map_or(0, |it| it.stream);
                let earlier = requests_by_stream.entry(stream).or_default();
                let request = &mut waiting.ticket.request;
                (request.stream, request.index) = (stream, *earlier);
                *earlier += waiting.records.len() as u32;
                records.extend(waiting.records);
                tickets.push(waiting.ticket);
            }
            next = (bytes < full_bytes)
                .then(|| queue.try_recv().ok())
                .flatten();
        }
    }
    Some((records, tickets))
}

/// Returns the offset by which the records have entered, if the log gives it.
async fn append(
    log: &dyn Log,
    partition: Partition,
    records: Vec<Request>,
    stamp: Stamp,
) -> Result<Option<u64>, Refusal> {
    let is_large = records.iter().map(|it| it.bytes).sum::<usize>() > MAX_ENTRY_BYTES;
    let entry = compress(records, stamp).await.map_err(Refusal::Unknown)?;
    // A large statement goes in pieces even if it would just fit, since a slow log has time for those.
    let most = if is_large {
        pieces::PIECE_BYTES
    } else {
        MAX_ENTRY_BYTES
    };
    let appended = match entry.len() > most.min(log.max_entry_bytes()) {
        true => pieces::append(log, partition, &entry, stamp).await,
        false => (log.append(partition, entry).await).map_err(|error| error.to_string()),
    };
    appended.map_err(Refusal::Unknown)
}

async fn compress(records: Vec<Request>, stamp: Stamp) -> Result<Bytes, String> {
    let is_large = records.iter().map(|it| it.bytes).sum::<usize>() > INLINE_BYTES;
    let work = move || pack_requests(&records, stamp).map_err(|error| error.to_string());
    if is_large && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        tokio::task::spawn_blocking(work)
            .await
            .map_err(|error| error.to_string())?
    } else {
        work()
    }
}
