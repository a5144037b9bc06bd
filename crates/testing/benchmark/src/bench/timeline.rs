//! Which records each version added, learned by subscribing to `skewproof.producers`.
//!
//! If that subscription skips a version, its records are put down to the next one that it gets.
//! Dashboards then seem to have waited longer for them, never less long.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use foldhash::HashMap;
use skewproof_feed::Feed;
use skewproof_load::prefix::{Prefix, parse_ranges};
use skewproof_load::produce::Sending;

use super::range::RangeStarts;
use super::subscription::{self, Event};
use super::trial::Trial;

/// The records that first showed in one version.
pub struct Arrival {
    pub version: u64,
    pub cohorts: Vec<Cohort>,
}

/// Records of one stream that were scheduled in the same millisecond.
#[derive(Clone, Copy)]
pub struct Cohort {
    pub stream: u32,
    pub scheduled_ms: u32,
    pub records: u32,
}

#[derive(Default)]
pub struct Timeline {
    pub version: u64,
    /// What `version` holds.
    pub prefix: Prefix,
    pub arrivals: Vec<Arrival>,
    /// How many of the next versions should have their prefixes kept.
    pub to_keep: usize,
    pub kept: Vec<(u64, Prefix)>,
    pub range_starts: RangeStarts,
}

#[derive(Default)]
pub struct SharedTimeline(Mutex<Timeline>);

impl SharedTimeline {
    pub fn lock(&self) -> MutexGuard<'_, Timeline> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Keeps the trial's timeline up to date.
pub async fn follow(trial: &Trial) -> Infallible {
    let sql = "SELECT * FROM skewproof.producers";
    loop {
        let mut rows = String::new();
        // A version only adds records, so the rows that it withdraws say nothing.
        let note = |event: Event| {
            match event {
                Event::Change(row, 1..) => rows.extend([row, "\n"]),
                Event::Change(..) => {}
                Event::Version(version) => {
                    trial.timeline.lock().advance(
                        version,
                        &rows,
                        &trial.feed,
                        &trial.producers.sending,
                    )?;
                    rows.clear();
                }
            }
            Ok(())
        };
        let Err(error) =
            async { subscription::follow(&*trial.connect().await?, sql, note).await }.await;
        trial.recover_from(&error).await;
    }
}

impl Timeline {
    fn advance(&mut self, version: u64, rows: &str, feed: &Feed, sending: &Sending) -> Result<()> {
        let mut cohorts = HashMap::default();
        for row in rows.lines() {
            let mut fields = row.split('\t');
            let mut field = || {
                fields
                    .next()
                    .context("a row of skewproof.producers is short")
            };
            let (stream_name, name, next, beyond) = (field()?, field()?, field()?, field()?);
            let stream = feed
                .streams()
                .iter()
                .position(|stream| stream.name == stream_name);
            let Some((stream, producer)) = stream.zip(sending.producer_number(name)) else {
                continue;
            };
            for range in parse_ranges(next, beyond) {
                self.prefix.insert(stream_name, name, range?, |new| {
                    for (scheduled_ms, records) in by_millisecond(feed, stream, producer, new) {
                        *cohorts.entry((stream as u32, scheduled_ms)).or_default() += records;
                    }
                });
            }
        }
        let cohort = |((stream, scheduled_ms), records)| Cohort {
            stream,
            scheduled_ms,
            records,
        };
        self.arrivals.push(Arrival {
            version,
            cohorts: cohorts.into_iter().map(cohort).collect(),
        });
        self.version = version;
        if self.to_keep > 0 {
            self.to_keep -= 1;
            self.kept.push((version, self.prefix.clone()));
        }
        Ok(())
    }
}

/// Counts a producer's records by scheduled millisecond, leaving out those that were sent ahead.
fn by_millisecond(
    feed: &Feed,
    stream: usize,
    producer: u32,
    sequences: Range<u64>,
) -> impl Iterator<Item = (u32, u32)> {
    let mut next = sequences
        .start
        .max(feed.due(stream, producer, feed.settings().live_from));
    std::iter::from_fn(move || {
        let first = Some(next).filter(|&next| next < sequences.end)?;
        let ms = feed.streams()[stream].scheduled(feed.index(producer, first)) / 1000;
        next = feed
            .due(stream, producer, (ms + 1) * 1000)
            .min(sequences.end);
        Some((ms as u32, (next - first) as u32))
    })
}

#[cfg(test)]
mod tests {
    use skewproof_feed::{Settings, Variant};

    use super::*;

    #[test]
    fn each_record_arrives_once_even_through_a_gap() -> Result<()> {
        let variant = Variant::Triangles;
        let feed = Feed::new(Settings {
            variant,
            rate: 4000,
            producers: 2,
            ..Settings::default()
        });
        let mut timeline = Timeline::default();
        let mut advance = |version, rows| -> Result<Vec<_>> {
            timeline.advance(version, rows, &feed, &Sending::default())?;
            let cohorts = &timeline.arrivals[timeline.arrivals.len() - 1].cohorts;
            let mut cohorts: Vec<_> = cohorts
                .iter()
                .map(|c| (c.scheduled_ms, c.records))
                .collect();
            cohorts.sort_unstable();
            Ok(cohorts)
        };
        assert_eq!(
            advance(1, "edges\tp0\t3\t6-8\nedges\tp1\t2\t\n")?,
            [(0, 4), (1, 1), (3, 2)]
        );
        assert_eq!(
            advance(5, "edges\tp0\t9\t\nother\tp0\t9\t\n")?,
            [(1, 1), (2, 2), (4, 1)]
        );
        Ok(())
    }
}
