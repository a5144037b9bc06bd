//! `--range`: views that keep only recent tasks and usage.

use std::ops::Range;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use serde::Serialize;
use skewproof_feed::SECOND;
use tokio_postgres::Client;

use crate::table::Table;

const STEPS: u64 = 12;
/// By default steps are counted from the start of 2000, which is this many microseconds after the Unix epoch.
const ORIGIN: i64 = 946_684_800_000_000;

/// How far back the views reach. It advances in twelve steps.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RecentRange {
    seconds: u64,
    /// When one step falls, in microseconds since the Unix epoch.
    #[serde(skip)]
    origin: i64,
}

impl FromStr for RecentRange {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let length = humantime::parse_duration(text)?;
        let seconds = u64::from(u32::try_from(length.as_secs())?);
        ensure!(
            seconds > 0 && seconds.is_multiple_of(STEPS / 2) && length.subsec_nanos() == 0,
            "a range has twelve steps of whole or half seconds, as 30s and 10m do"
        );
        Ok(Self {
            seconds,
            origin: ORIGIN,
        })
    }
}

impl RecentRange {
    /// How far the range advances at a time.
    pub fn step(self) -> Duration {
        Duration::from_secs(self.seconds) / STEPS as u32
    }

    /// A range that is about `divisor` times as short.
    #[must_use]
    pub fn divided_by(self, divisor: u64) -> Self {
        let seconds = (self.seconds / STEPS).div_ceil(divisor) * STEPS;
        Self { seconds, ..self }
    }

    /// The same range, with a step this many seconds after the Unix epoch.
    #[must_use]
    pub fn with_step_at(self, seconds: u64) -> Self {
        let origin = (seconds * SECOND) as i64;
        Self { origin, ..self }
    }

    /// How long the feed must run until the range is full and records have begun to leave it.
    pub fn time_to_fill(self) -> Duration {
        Duration::from_secs(self.seconds + self.seconds.div_ceil(STEPS))
    }

    /// The condition that keeps the records of `alias` to this range.
    pub fn condition(self, alias: &str) -> String {
        let (step, seconds) = (self.step().as_secs_f64(), self.seconds);
        let origin = UNIX_EPOCH + Duration::from_micros(self.origin as u64);
        let origin = humantime::format_rfc3339_seconds(origin).to_string();
        let origin = origin.trim_end_matches('Z').trim_end_matches("T00:00:00");
        let start = format!(
            "date_bin('{step} seconds', now(), TIMESTAMP '{origin}') - INTERVAL '{seconds} seconds'"
        );
        format!("to_timestamp({alias}.ts / 1e6) >= {start}")
    }

    /// The definition of one of Corvane's views, with its usage limited to this range. So are its
    /// tasks, unless they are a table.
    pub fn limit(self, definition: &str) -> String {
        let mut condition = self.condition("u");
        if definition.contains("task_events") {
            condition = format!("{}\n  AND {condition}", self.condition("t"));
        }
        definition.replace("GROUP BY", &format!("WHERE {condition}\nGROUP BY"))
    }

    /// The oldest `ts` that counts at this time. Both are microseconds since the Unix epoch.
    pub fn start_at(self, now: i64) -> i64 {
        let step = self.step().as_micros() as i64;
        now - (now - self.origin).rem_euclid(step) - (self.seconds * SECOND) as i64
    }

    /// The times within `run` at which the range steps. They count microseconds from `first_ts`.
    pub fn steps(self, first_ts: i64, run: Range<u64>) -> impl Iterator<Item = u64> {
        let step = self.step().as_micros() as u64;
        let first = (self.origin - first_ts - run.start as i64).rem_euclid(step as i64) as u64;
        (run.start + first..run.end).step_by(step as usize)
    }

    /// The version that the connection reads, and where the range starts in it.
    pub async fn read_start(self, client: &Client) -> Result<(u64, i64)> {
        let table = Table::read(client, "SELECT current_version(), current_version_time()").await?;
        let [version, time] = table.rows().next().context("the version has no time")?;
        let now = string_to_timestamp_nanos(time)? / 1000;
        Ok((version.parse()?, self.start_at(now)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_twelve_whole_steps() -> Result<()> {
        assert_eq!("10m".parse::<RecentRange>()?.step().as_secs(), 50);
        let steps = ("1m".parse::<RecentRange>()?).steps(ORIGIN + 1_000_000, 5_000_000..15_000_000);
        assert_eq!(Vec::from_iter(steps), [9_000_000, 14_000_000]);
        for text in ["0s", "31s", "12500ms", "ten"] {
            assert!(text.parse::<RecentRange>().is_err(), "{text}");
        }
        Ok(())
    }
}
