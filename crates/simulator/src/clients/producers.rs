//! Producers. They keep several requests in flight, and retry on any gateway in different batches.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch};
use futures::future::join_all;
use skewproof_input::Records;
use tokio::time::{sleep, timeout};

use super::Clients;
use crate::dice::Dice;
use crate::oracle::model::{Record, STREAMS};
use crate::oracle::truth::Script;
use crate::setup::Setup;

/// The end of each script is kept for timing the cluster after the faults.
pub const PROBES: u64 = 16;
const REQUEST_PATIENCE: Duration = Duration::from_secs(2);

/// Two producers for each stream. Keys are mostly the small integers that shuffled plans take for hot.
pub fn scripts(setup: &Setup, dice: &Dice) -> Vec<Script> {
    let longest = dice.pick(&[30, 30, 80]);
    let script = |number: usize| {
        let bulky = setup.bulky && number == 0;
        let key = || match dice.within(0..20) {
            _ if bulky && dice.chance(0.997) => Some(dice.within(0..30_000)),
            0 => None,
            1..3 => Some(0),
            _ => Some(dice.within(0..14)),
        };
        let record = |_| [key(), key(), dice.chance(0.9).then(|| dice.within(-50..50))];
        let length = if bulky {
            12_000
        } else {
            dice.within(8..longest)
        };
        Script {
            name: format!("producer-{number}"),
            stream: number % STREAMS.len(),
            records: (0..length + PROBES).map(record).collect(),
        }
    };
    (0..2 * STREAMS.len()).map(script).collect()
}

fn columns(records: &[Record]) -> Vec<ArrayRef> {
    let key = |column: usize| Int64Array::from_iter(records.iter().map(|record| record[column]));
    let measures = records.iter().map(|record| Some(record[2]? as i32));
    let measures = Int32Array::from_iter(measures);
    vec![Arc::new(key(0)), Arc::new(key(1)), Arc::new(measures)]
}

impl Clients {
    /// Sends a script over about `duration`. Returns when each request is acknowledged or given up.
    pub async fn produce(&self, script: &Script, duration: Duration) {
        let length = script.records.len() as u64 - PROBES;
        let pieces = self.dice.pick(&[4, 12, 40]);
        let (mut requests, mut next) = (Vec::new(), 0);
        while next < length {
            let sequences = next..length.min(next + self.dice.within(1..2 + length / pieces));
            let due = duration.mul_f64(next as f64 / length as f64) + self.dice.millis(0..1500);
            next = sequences.end;
            requests.push(async move {
                sleep(due).await;
                self.deliver(script, sequences, length).await;
            });
        }
        join_all(requests).await;
    }

    async fn deliver(&self, script: &Script, wanted: Range<u64>, length: u64) {
        let (dice, mut sequences) = (&self.dice, wanted.clone());
        loop {
            let saved = self.save(script, sequences).await;
            // An acknowledgement may get lost on its way, and a producer may give up.
            if dice.chance(if saved { 0.8 } else { 0.02 }) {
                return;
            }
            self.world.verdict.count("requests sent again", 1);
            sleep(dice.millis(10..600)).await;
            let start = wanted.start.saturating_sub(dice.within(0..3));
            sequences = start..length.min(wanted.end + dice.within(0..3));
        }
    }

    /// Sends one request. Returns whether it was acknowledged.
    pub async fn save(&self, script: &Script, sequences: Range<u64>) -> bool {
        let columns = columns(&script.records[sequences.start as usize..sequences.end as usize]);
        let (stream, producer) = (STREAMS[script.stream], script.name.as_str().into());
        let gateway = self.world.any_gateway();
        let request = self.world.ask(&gateway, |client| async move {
            let stream = client.catalog().stream(stream)?.clone();
            let records = Records {
                stream: stream.id,
                producer,
                sequence: sequences.start,
                skipped: 0,
                batch: RecordBatch::try_new(stream.schema(), columns).expect("they match"),
            };
            client.save(records).await.ok()
        });
        let saved = matches!(timeout(REQUEST_PATIENCE, request).await, Ok(Some(Some(()))));
        if saved {
            self.oracle.acknowledge(script, sequences);
        }
        saved
    }
}
