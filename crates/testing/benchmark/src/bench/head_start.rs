//! `--head-start`: the feed's first part is sent as fast as it is taken, so that a short run has an old view.
//!
//! The feed starts that long ago. Its timestamps follow the clock, which goes on while they are sent, so
//! the head start lasts until it has caught up, and is always somewhat longer than was asked for.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use skewproof_feed::{Feed, SECOND, Settings};
use skewproof_load::produce::Producers;
use tokio::time::Instant;

use super::trial::Trial;

/// It is sent in spans of this many records, so that no stream runs far ahead of the others.
const RECORDS_IN_A_SPAN: u64 = 2_000_000;
const SPANS_IN_FLIGHT: usize = 3;
/// It ends once it is this near to the clock.
const CAUGHT_UP_WITHIN: u64 = SECOND;
/// The time for dashboards to open before anything is measured.
const SETTLING: u64 = 15 * SECOND;

/// Sends the head start, and moves the trial's times to after it. `announce_at` are measured seconds.
/// `step_at` is in seconds since the Unix epoch, and comes in the middle of what is measured.
pub async fn send(
    trial: &mut Trial,
    length: Duration,
    announce_at: &[u64],
    step_at: Option<u64>,
) -> Result<()> {
    let began = SystemTime::now().duration_since(UNIX_EPOCH)? - length;
    trial.feed.start_clock(began.as_micros().try_into()?);
    let start = *trial.start.get_or_init(|| Instant::now() - length);
    let span = (RECORDS_IN_A_SPAN * SECOND / trial.feed.settings().rate).max(1);
    let (mut sent, mut behind) = (0, u64::MAX);
    loop {
        let now = start.elapsed().as_micros() as u64;
        if now - sent <= CAUGHT_UP_WITHIN {
            break;
        }
        ensure!(
            now - sent < behind.max(SETTLING),
            "the cluster takes the head start no faster than the feed goes on"
        );
        behind = now - sent;
        eprintln!("sending {} s of the head start", behind / SECOND);
        let spans = stream::iter((sent..now).step_by(span as usize));
        let sending = spans.map(|from| trial.producers.catch_up(from..now.min(from + span)));
        sending
            .buffered(SPANS_IN_FLIGHT)
            .try_collect::<()>()
            .await?;
        sent = now;
    }
    let mut warm_up = (sent + SETTLING).next_multiple_of(SECOND);
    if let Some(step) = step_at.map(|at| (at - began.as_secs()) * SECOND) {
        if warm_up > step {
            eprintln!("the head start has outlasted --step-after, so that step is not measured");
        }
        let half = ((trial.micros - trial.warm_up) / 2).next_multiple_of(SECOND);
        warm_up = warm_up.max(step.saturating_sub(half));
    }
    let delay = warm_up.saturating_sub(trial.warm_up);
    (trial.warm_up, trial.micros) = (trial.warm_up + delay, trial.micros + delay);
    // The records so far are the same under these settings.
    trial.feed = Arc::new(Feed::new(Settings {
        first_ts: Some(trial.feed.first_ts()),
        live_from: sent,
        announce_at: after_warm_up(announce_at, trial.warm_up),
        ..trial.feed.settings().clone()
    }));
    let sending = trial.producers.sending.clone();
    trial.producers = Arc::new(Producers::new(trial.feed.clone(), sending, &trial.cluster)?);
    Ok(())
}

/// The feed's seconds for these measured ones.
pub fn after_warm_up(seconds: &[u64], warm_up: u64) -> Vec<u64> {
    seconds.iter().map(|at| at + warm_up / SECOND).collect()
}
