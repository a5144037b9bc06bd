//! With `--preload`, times reads of machines and jobs that were preloaded, whose rows may have frozen.

use hdrhistogram::Histogram;
use rand::prelude::*;
use skewproof_feed::SECOND;
use skewproof_load::table::Table;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

use super::staleness::histogram;
use super::trial::Trial;

const READS_A_SECOND: u64 = 2;
const ROWS: usize = 1000;

/// How long each read took, in milliseconds. They ask for a machine and for a job in turn.
pub async fn run(trial: &Trial, start: Instant) -> Option<Histogram<u64>> {
    let preloaded = Some(trial.feed.streams().last()?.preloaded).filter(|it| *it > 0)?;
    let (shape, mut waits) = (trial.shapes[0], histogram());
    let mut random = StdRng::seed_from_u64(trial.feed.settings().seed);
    let times = (trial.warm_up..trial.micros).step_by((SECOND / READS_A_SECOND) as usize);
    let (connection, end) = (
        trial.connect().await.ok()?,
        Duration::from_micros(trial.micros),
    );
    for (number, micros) in times.enumerate().take_while(|_| start.elapsed() < end) {
        sleep_until(start + Duration::from_micros(micros)).await;
        let keys = shape.draw_keys_among(&trial.feed, 0..=preloaded - 1, micros, &mut random);
        let (column, key) = [(shape.key, keys.first), (shape.second_key?, keys.second)][number % 2];
        let sql = format!(
            "SELECT * FROM {} WHERE {column} = {key} LIMIT {ROWS}",
            shape.view
        );
        let asked = Instant::now();
        if let Err(error) = Table::read(&connection, &sql).await {
            trial.recover_from(&error).await;
        }
        waits.saturating_record(asked.elapsed().as_micros().div_ceil(1000) as u64);
    }
    Some(waits)
}
