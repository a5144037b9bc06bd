//! Producers. They keep several requests in flight, and retry on any gateway in different batches.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray, Int32Array, Int64Array, RecordBatch};
use futures::future::join_all;
use skewproof_input::{Producer, Receipt, Records};
use tokio::time::{sleep, timeout};

use super::Clients;
use crate::oracle::input::Extra;
use crate::oracle::model::STREAMS;
use crate::oracle::truth::Script;
use crate::random::Random;
use crate::setup::Setup;

/// The end of each script is kept for timing the cluster after the faults.
pub const PROBES: u64 = 16;
/// Long enough for a channel's batches to go in different entries of the log.
const BETWEEN_BATCHES: Duration = Duration::from_millis(8);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Two producers for each stream. Keys are mostly the small integers that shuffled plans take for hot.
pub fn scripts(setup: &Setup, random: &Random) -> Vec<Script> {
    let longest = random.pick(&[30, 30, 80]);
    let script = |number: usize| {
        let stream = number % STREAMS.len();
        let input = setup.inputs[stream];
        let bulky = setup.bulky && number == 0;
        let key = || match random.within(0..20) {
            _ if bulky && random.chance(0.997) => Some(random.within(0..30_000)),
            0 => None,
            1..3 => Some(0),
            _ => Some(random.within(0..14)),
        };
        let record = |_| {
            input.fit([
                key(),
                key(),
                random.chance(0.9).then(|| random.within(-50..50)),
            ])
        };
        let length = if bulky {
            12_000
        } else {
            random.within(8..longest)
        };
        Script {
            name: format!("producer-{number}"),
            stream,
            input,
            records: (0..length + PROBES).map(record).collect(),
        }
    };
    (0..2 * STREAMS.len()).map(script).collect()
}

/// The columns of a table without a key. Other tables, and streams, have only the first ones.
fn columns(script: &Script, sequences: Range<u64>) -> Vec<ArrayRef> {
    let records = &script.records[sequences.start as usize..sequences.end as usize];
    let extras = || sequences.clone().map(Extra::of);
    let key = |column: usize| Int64Array::from_iter(records.iter().map(|record| record[column]));
    let measures = records.iter().map(|record| Some(record[2]? as i32));
    let measures = Int32Array::from_iter(measures);
    let deleted = BooleanArray::from_iter(extras().map(|extra| Some(extra.is_deletion)));
    let rows = Int64Array::from_iter(extras().map(|extra| extra.row));
    vec![
        Arc::new(key(0)),
        Arc::new(key(1)),
        Arc::new(measures),
        Arc::new(deleted),
        Arc::new(rows),
    ]
}

impl Clients {
    /// Sends a script over about `duration`. Returns when each request is acknowledged or given up.
    pub async fn produce(&self, script: &Script, duration: Duration) {
        let length = script.records.len() as u64 - PROBES;
        let pieces = self.random.pick(&[4, 12, 40]);
        let (mut requests, mut next) = (Vec::new(), 0);
        while next < length {
            let sequences = next..length.min(next + self.random.within(1..2 + length / pieces));
            let due = duration.mul_f64(next as f64 / length as f64) + self.random.millis(0..1500);
            next = sequences.end;
            requests.push(async move {
                sleep(due).await;
                self.deliver(script, sequences, length).await;
            });
        }
        join_all(requests).await;
    }

    async fn deliver(&self, script: &Script, wanted: Range<u64>, length: u64) {
        let (random, mut sequences) = (&self.random, wanted.clone());
        loop {
            let receipt = self.send(script, sequences.clone()).await;
            // An acknowledgement may get lost on its way, and a producer may give up.
            if random.chance(if receipt.is_some() { 0.8 } else { 0.02 }) {
                if let Some(receipt) = receipt {
                    self.await_visibility(script, sequences, receipt).await;
                }
                return;
            }
            self.world.verdict.count("requests sent again", 1);
            sleep(random.millis(10..600)).await;
            let start = wanted.start.saturating_sub(random.within(0..3));
            sequences = start..length.min(wanted.end + random.within(0..3));
        }
    }

    /// Waits as `wait=visible` does. If that ends in time, every later read must hold the records.
    async fn await_visibility(&self, script: &Script, sequences: Range<u64>, receipt: Receipt) {
        let gateway = self.world.any_gateway();
        let waiting = (self.world).ask(&gateway, |client| async move {
            client.until_visible(receipt).await
        });
        if let Ok(Some(Ok(()))) = timeout(REQUEST_TIMEOUT, waiting).await {
            self.oracle.visible(script, sequences);
        }
    }

    /// Sends one request. Returns whether it was acknowledged.
    pub async fn save(&self, script: &Script, sequences: Range<u64>) -> bool {
        self.send(script, sequences).await.is_some()
    }

    /// Sends the records as one request, or as a channel's batches, of which any may fail by itself.
    /// Returns the latest receipt if all were saved.
    async fn send(&self, script: &Script, sequences: Range<u64>) -> Option<Receipt> {
        let Range { start, end } = sequences;
        let middle = start + (end - start) * (start % 3) / 3;
        let mut batches = vec![start..middle, middle..end];
        batches.retain(|it| !it.is_empty());
        let contents = batches
            .iter()
            .map(|it| (it.start, columns(script, it.clone())));
        let contents = Vec::from_iter(contents);
        let (stream, producer) = (STREAMS[script.stream], Producer::from(script.name.as_str()));
        let gateway = self.world.any_gateway();
        let request = self.world.ask(&gateway, |client| async move {
            let (stream, mut submitted) = (client.catalog().stream(stream)?.clone(), Vec::new());
            for (sequence, mut columns) in contents {
                if sequence > start {
                    sleep(BETWEEN_BATCHES).await;
                }
                for (at, column) in stream.columns.iter().enumerate() {
                    if column.name.starts_with(crate::altering::SPARE) {
                        columns.insert(at, columns[2].clone());
                    }
                }
                columns.truncate(stream.columns.len());
                let records = Records {
                    stream: stream.id,
                    producer: producer.clone(),
                    sequence,
                    skipped: 0,
                    batch: RecordBatch::try_new(stream.schema(), columns).expect("they match"),
                };
                submitted.push(client.submit(records).await.ok()?);
            }
            Some(client.settle(submitted).await)
        });
        let outcomes = timeout(REQUEST_TIMEOUT, request).await.ok()???;
        for (sequences, _) in batches.into_iter().zip(&outcomes).filter(|it| it.1.is_ok()) {
            self.oracle.acknowledge(script, sequences);
        }
        let receipts: Vec<Receipt> = outcomes.into_iter().collect::<Result<_, _>>().ok()?;
        (receipts.into_iter()).max_by_key(|it| it.offset.unwrap_or(u64::MAX))
    }
}
