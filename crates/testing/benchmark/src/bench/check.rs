//! Checking a run's answers against the reference: what was read, and what subscribers added up.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use anyhow::{Result, ensure};
use foldhash::HashSet;
use foldhash::quality::FixedState;
use rand::Rng;
use rand::seq::SliceRandom;
use serde::Serialize;
use skewproof_load::prefix::Prefix;
use skewproof_load::table::{Table, hold_version};
use tokio_postgres::Client;

use super::dashboards::{Notes, Receipt};
use super::digest::Digest;
use super::expected::Contents;
use super::questions::Shape;
use super::sample::Sample;
use super::slices::SliceWalk;
use super::timeline::Timeline;
use super::trial::Trial;
use crate::reference::compare::difference;

/// How many versions after a reading are candidates for checking subscribers.
const CANDIDATES: usize = 12;
const SAMPLED_KEYS: usize = 20;
/// Each costs the reference a query, so a check compares only this many of the crowd, drawn afresh.
const SAMPLED_CROWD: usize = 200;
/// A job can have a row for every machine, so a sample takes this many keys' worth: a 64th.
const JOB_SLICE_KEYS: i64 = 1 << 58;
/// The last check samples this many of the latest hot jobs.
const SAMPLED_TURNS: usize = 5;
const MAX_SAMPLED_ROWS: usize = 1_000_000;

/// The outcome at one version.
#[derive(Serialize)]
pub struct Check {
    pub version: u64,
    pub records: u64,
    /// How many rows the reference computed, and whether those are only a part of the views.
    pub rows: usize,
    pub is_sampled: bool,
    /// A row that several queries returned counts once.
    pub rows_compared: usize,
    /// Whether the whole views were compared, or a sample.
    pub whole: bool,
    pub subscribers_compared: usize,
    pub differences: Vec<String>,
}

/// One version, and the answers that were read from it.
pub struct Reading {
    version: u64,
    prefix: Prefix,
    range_start: Option<i64>,
    answers: Vec<(String, Table)>,
    /// A hash of each row in the answers.
    rows: HashSet<u64>,
    whole: bool,
}

impl Reading {
    /// A small sample, read while the feed runs. A large read would change what is being measured.
    pub async fn during_run(trial: &Trial, connection: &Client) -> Result<Self> {
        trial.timeline.lock().to_keep = CANDIDATES;
        let mut reading = Self::begin(trial, connection).await?;
        let micros = trial.micros.min(u64::from(trial.now_ms()) * 1000);
        reading.read_panels(trial, connection, micros).await?;
        for shape in &trial.shapes {
            for sql in sample(trial, shape, micros) {
                reading.read(connection, shape, sql).await?;
            }
        }
        connection.batch_execute("COMMIT").await?;
        Ok(reading)
    }

    /// At least `rows` of each view, or all of it, read once the input has stopped.
    pub async fn at_the_end(trial: &Trial, connection: &Client, rows: usize) -> Result<Self> {
        let mut reading = Self::begin(trial, connection).await?;
        // Without a range no version differs from the last, so a long read need not hold one.
        if trial.range.is_none() {
            connection.batch_execute("COMMIT").await?;
        }
        reading.read_panels(trial, connection, trial.micros).await?;
        reading.whole = true;
        let rows = if trial.is_sampled {
            rows.min(MAX_SAMPLED_ROWS)
        } else {
            rows
        };
        for shape in &trial.shapes {
            let mut walk = SliceWalk::new(rand::random(), rows);
            while let Some(keys) = walk.next_slice() {
                walk.count(reading.read(connection, shape, shape.slice(keys)).await?);
            }
            if walk.is_whole() {
                continue;
            }
            reading.whole = false;
            let turns = [0].into_iter().chain(trial.feed.moves(trial.micros));
            for micros in turns.rev().take(SAMPLED_TURNS) {
                for sql in sample(trial, shape, micros) {
                    reading.read(connection, shape, sql).await?;
                }
            }
        }
        Ok(reading)
    }

    async fn begin(trial: &Trial, connection: &Client) -> Result<Self> {
        let version = hold_version(connection).await?;
        let range_start = match trial.range {
            Some(range) => Some(range.read_start(connection).await?.1),
            None => None,
        };
        let prefix = Prefix::read(connection).await?;
        Ok(Self::unread(version, prefix, range_start))
    }

    /// A version at which only subscribers are checked.
    fn unread(version: u64, prefix: Prefix, range_start: Option<i64>) -> Self {
        Self {
            version,
            prefix,
            range_start,
            answers: Vec::new(),
            rows: HashSet::default(),
            whole: false,
        }
    }

    /// Keeps what some of the dashboards that poll would be told.
    async fn read_panels(&mut self, trial: &Trial, connection: &Client, micros: u64) -> Result<()> {
        trial.pollers.configure(connection).await?;
        for sql in trial.pollers.sample(&trial.feed, micros) {
            let answer = Table::read(connection, &sql).await?;
            self.answers.push((sql, answer));
        }
        Ok(())
    }

    /// Keeps a query's answer, and returns how many rows it has.
    async fn read(&mut self, connection: &Client, shape: &Shape, sql: String) -> Result<usize> {
        let answer = Table::read(connection, &sql).await?;
        let hash = |row: [&str; 2]| FixedState::default().hash_one((shape.view, row));
        // The first two columns include every grouping key.
        self.rows.extend(answer.rows().map(hash));
        let rows = answer.len();
        self.answers.push((sql, answer));
        Ok(rows)
    }

    /// Checks a reading from during the run, and the subscribers that got its version. If most of
    /// them skipped it, they are checked at one of the next versions as well.
    pub async fn check(
        &self,
        trial: &Trial,
        subscribers: &[Notes],
        timeline: &Timeline,
    ) -> Result<Vec<Check>> {
        let seen = receipts_of(subscribers, self.version);
        let mut checks = vec![self.compare(trial, &seen).await?];
        let later = timeline.kept.iter().filter(|kept| kept.0 > self.version);
        let neighbours = later.take(CANDIDATES).filter_map(|(version, prefix)| {
            let range_start = range_start_of(trial, timeline, *version)?;
            let neighbour = Self::unread(*version, prefix.clone(), range_start);
            Some((receipts_of(subscribers, *version), neighbour))
        });
        if let Some((more, neighbour)) = neighbours.max_by_key(|(seen, _)| seen.len())
            && more.len() > 2 * seen.len()
        {
            checks.push(neighbour.compare(trial, &more).await?);
        }
        Ok(checks)
    }

    /// Checks the reading from the end, and every subscriber's last rows. Every version from
    /// `complete` on holds all the records, but a range may have moved on among them.
    pub async fn check_last(
        &self,
        trial: &Trial,
        subscribers: &[Notes],
        timeline: &Timeline,
        complete: u64,
    ) -> Result<Vec<Check>> {
        ensure!(
            self.prefix == timeline.prefix,
            "records came in after the end of the run"
        );
        let mut by_range_start = BTreeMap::<_, Vec<_>>::new();
        for notes in subscribers {
            let latest_first = notes.receipts.iter().rev();
            let last = latest_first
                .take_while(|receipt| receipt.version >= complete)
                .find_map(|r| Some((range_start_of(trial, timeline, r.version)?, *r)));
            if let Some((start, receipt)) = last {
                let receipts = by_range_start.entry(start).or_default();
                receipts.push((notes, receipt));
            }
        }
        let ours = by_range_start.remove(&self.range_start).unwrap_or_default();
        let mut checks = Vec::new();
        for (start, receipts) in by_range_start {
            let earlier = Self::unread(receipts[0].1.version, self.prefix.clone(), start);
            checks.push(earlier.compare(trial, &receipts).await?);
        }
        let mut last = self.compare(trial, &ours).await?;
        for notes in subscribers {
            if !notes.receipts.is_sorted_by_key(|receipt| receipt.version) {
                let sql = &notes.queries[0];
                let difference = format!("versions fell for a subscriber to {sql}");
                last.differences.push(difference);
            }
        }
        checks.push(last);
        Ok(checks)
    }

    /// The rows on which its answers and these receipts can be checked.
    fn needs(&self, trial: &Trial, receipts: &[(&Notes, Receipt)]) -> Sample {
        let turns = [0].into_iter().chain(trial.feed.moves(trial.micros));
        let hot_jobs = turns.flat_map(|at| trial.feed.hot_keys(at)).collect();
        let mut sample = Sample::default();
        for (sql, answer) in self.answers.iter().filter(|it| lists_rows(trial, &it.0)) {
            let shown = answer.rows().filter_map(|[key]| key.parse().ok());
            sample.add(sql, &hot_jobs, shown);
        }
        for (notes, receipt) in receipts {
            let sql = &notes.queries[receipt.query as usize];
            sample.add(sql, &hot_jobs, notes.shown.at(receipt.version));
        }
        sample
    }

    async fn compare(&self, trial: &Trial, receipts: &[(&Notes, Receipt)]) -> Result<Check> {
        let (mut crowd, mut receipts): (Vec<_>, Vec<_>) =
            (receipts.iter().copied()).partition(|(notes, _)| notes.kind.is_crowd());
        crowd.shuffle(&mut rand::rng());
        // Most alerts are empty, so half of the sample is drawn from those that have rows.
        let anyone = crowd.len().min(SAMPLED_CROWD / 2);
        crowd[anyone..].sort_by_key(|(_, receipt)| receipt.digest == Digest::default());
        receipts.extend(crowd.into_iter().take(SAMPLED_CROWD));
        let mut digests = BTreeMap::<&str, Vec<Digest>>::new();
        for (notes, receipt) in &receipts {
            let sql = &notes.queries[receipt.query as usize];
            digests.entry(sql).or_default().push(receipt.digest);
        }
        let contents = Contents {
            feed: &trial.feed,
            sending: &trial.producers.sending,
            shapes: &trial.shapes,
            prefix: &self.prefix,
            range_start: self.range_start,
        };
        // An aggregate over a whole view cannot be checked from a sample.
        let is_checked = |sql: &str| !trial.is_sampled || lists_rows(trial, sql);
        digests.retain(|sql, _| is_checked(sql));
        let answers = self.answers.iter().filter(|(sql, _)| is_checked(sql));
        let read = answers.clone().map(|(sql, _)| sql.as_str());
        let queries = Vec::from_iter(read.chain(digests.keys().copied()));
        let expected = match trial.is_sampled {
            true => (contents.answer_from(self.needs(trial, &receipts), &queries)).await?,
            false => contents.answer(&queries).await?,
        };
        let mut differences = Vec::new();
        for (sql, answer) in answers {
            let difference = difference(&expected.answers[sql.as_str()], answer)?;
            differences.extend(difference.map(|difference| format!("{sql}: {difference}")));
        }
        for (sql, digests) in digests {
            let right = Digest::of(&expected.answers[sql])?;
            let wrong = digests.iter().filter(|&&digest| digest != right).count();
            if wrong > 0 {
                differences.push(format!("{sql}: {wrong} subscribers hold other rows"));
            }
        }
        Ok(Check {
            version: self.version,
            records: self.prefix.records(),
            rows: expected.rows,
            is_sampled: trial.is_sampled,
            rows_compared: self.rows.len(),
            whole: self.whole,
            subscribers_compared: receipts.len(),
            differences,
        })
    }
}

fn lists_rows(trial: &Trial, sql: &str) -> bool {
    let from = sql.strip_prefix("SELECT * FROM ").unwrap_or_default();
    trial.shapes.iter().any(|it| from.starts_with(it.view))
}

/// A version's [`Contents::range_start`], or `None` if the version is too near a step to tell.
fn range_start_of(trial: &Trial, timeline: &Timeline, version: u64) -> Option<Option<i64>> {
    match trial.range {
        Some(_) => timeline.range_starts.of(version).map(Some),
        None => Some(None),
    }
}

/// Queries for some keys, hot ones included. No seed decides them, so no cluster can foresee them.
fn sample(trial: &Trial, shape: &Shape, micros: u64) -> Vec<String> {
    let mut random = rand::rng();
    let drawn: Vec<_> = (0..SAMPLED_KEYS)
        .map(|_| shape.draw_keys(&trial.feed, micros, &mut random))
        .collect();
    let hot = trial
        .feed
        .hot_keys(micros)
        .into_iter()
        .take(2)
        .chain([drawn[0].second]);
    let rows_of_hot = |key| match shape.second_key {
        Some(column) => {
            let first = random.random_range(i64::MIN..i64::MAX - JOB_SLICE_KEYS);
            let slice = shape.slice(first..=first + JOB_SLICE_KEYS);
            format!("{slice} AND {column} = {key}")
        }
        None => shape.rows_of(key),
    };
    hot.map(rows_of_hot)
        .chain(drawn.iter().map(|keys| shape.rows_of(keys.first)))
        .collect()
}

fn receipts_of(subscribers: &[Notes], version: u64) -> Vec<(&Notes, Receipt)> {
    let receipt = |notes: &Notes| {
        notes
            .receipts
            .iter()
            .find(|r| r.version == version)
            .copied()
    };
    subscribers
        .iter()
        .filter_map(|notes| Some((notes, receipt(notes)?)))
        .collect()
}
