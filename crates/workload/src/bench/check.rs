//! Checking a run's answers against the reference: what was read, and what subscribers added up.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::index;
use serde::Serialize;
use tokio_postgres::Client;

use super::dashboards::{Notes, Receipt};
use super::digest::Digest;
use super::questions::Shape;
use super::trial::Trial;
use crate::prefix::Prefix;
use crate::reference::compare::difference;
use crate::reference::engine::Engine;
use crate::schema;
use crate::table::{Table, hold_version};

/// How many versions after a reading are candidates for checking subscribers.
const CANDIDATES: usize = 12;
const SAMPLED_KEYS: usize = 20;
/// A job can have a row for every machine, so a sample takes one slice in this many of them.
const JOB_SLICES: u64 = 64;
const ROWS_PER_READ: usize = 250_000;

/// The outcome at one version.
#[derive(Default, Serialize)]
pub struct Check {
    pub version: u64,
    pub records: u64,
    /// The size of the views, by the reference.
    pub rows: usize,
    pub rows_compared: usize,
    /// Whether the whole views were compared, or a sample.
    pub whole: bool,
    pub subscribers_compared: usize,
    pub differences: Vec<String>,
}

/// A sample of one version, read while the feed ran.
pub struct Reading {
    version: u64,
    prefix: Prefix,
    answers: Vec<(String, Table)>,
}

impl Reading {
    pub async fn take(trial: &Trial, connection: &Client) -> Result<Self> {
        trial.timeline.lock().to_keep = CANDIDATES;
        let version = hold_version(connection).await?;
        let prefix = Prefix::read(connection).await?;
        let micros = u64::from(trial.now_ms()) * 1000;
        let mut answers = Vec::new();
        for shape in &trial.shapes {
            for sql in sample(trial, shape, micros) {
                let answer = Table::read(connection, &sql).await?;
                answers.push((sql, answer));
            }
        }
        connection.batch_execute("COMMIT").await?;
        Ok(Self {
            version,
            prefix,
            answers,
        })
    }

    /// If most subscribers skipped this version, they are checked at one of `kept` as well.
    pub async fn check(
        &self,
        trial: &Trial,
        subscribers: &[Notes],
        kept: &[(u64, Prefix)],
    ) -> Result<Vec<Check>> {
        let mut checker = Checker::new(trial, self.version, &self.prefix).await?;
        for (sql, answer) in &self.answers {
            checker.compare_answer(sql, answer).await?;
        }
        let seen = receipts_of(subscribers, self.version);
        let mut checks = vec![checker.finish(&seen).await?];
        let later = kept.iter().filter(|(version, _)| *version > self.version);
        let neighbours = later
            .take(CANDIDATES)
            .map(|(version, prefix)| (receipts_of(subscribers, *version), *version, prefix));
        if let Some((more, version, prefix)) = neighbours.max_by_key(|(seen, ..)| seen.len())
            && more.len() > 2 * seen.len()
        {
            checks.push(
                Checker::new(trial, version, prefix)
                    .await?
                    .finish(&more)
                    .await?,
            );
        }
        Ok(checks)
    }
}

/// Checks the views and every subscriber once the input has stopped at `prefix`.
pub async fn at_the_end(
    trial: &Trial,
    version: u64,
    prefix: &Prefix,
    subscribers: &[Notes],
    most_rows: usize,
) -> Result<Check> {
    let mut checker = Checker::new(trial, version, prefix).await?;
    let connection = trial.connect().await?;
    checker.check.whole = true;
    for (shape, rows) in trial.shapes.iter().zip(checker.sizes.clone()) {
        let slices = rows.div_ceil(ROWS_PER_READ).max(1);
        let wanted = if rows <= most_rows {
            slices
        } else {
            most_rows / ROWS_PER_READ
        };
        let chosen = index::sample(&mut rand::rng(), slices, wanted);
        let mut queries: Vec<_> = chosen
            .iter()
            .map(|slice| shape.slice(slice as u64, slices as u64))
            .collect();
        if wanted < slices {
            checker.check.whole = false;
            let turns = [0]
                .into_iter()
                .chain(trial.feed.moves(trial.micros))
                .rev()
                .take(5);
            queries.extend(turns.flat_map(|micros| sample(trial, shape, micros)));
        }
        for sql in queries {
            checker
                .compare_answer(&sql, &Table::read(&connection, &sql).await?)
                .await?;
        }
    }
    ensure!(
        Prefix::read(&connection).await? == *prefix,
        "records came in during the last check"
    );
    let last = subscribers
        .iter()
        .filter_map(|notes| Some((notes, *notes.receipts.last()?)));
    let mut check = checker.finish(&last.collect::<Vec<_>>()).await?;
    for notes in subscribers
        .iter()
        .filter(|notes| !notes.receipts.is_sorted_by_key(|r| r.version))
    {
        check.differences.push(format!(
            "versions fell for a subscriber to {}",
            notes.queries[0]
        ));
    }
    Ok(check)
}

/// Queries for some keys, hot ones included. No seed decides them, so no cluster can foresee them.
fn sample(trial: &Trial, shape: &Shape, micros: u64) -> Vec<String> {
    let mut random = rand::rng();
    let drawn: Vec<_> = (0..SAMPLED_KEYS)
        .map(|_| shape.draw_keys(&trial.feed, &mut random))
        .collect();
    let hot = trial
        .feed
        .hot_keys(micros)
        .into_iter()
        .take(2)
        .chain([drawn[0].second]);
    let rows_of_hot = |key| match shape.second_key {
        Some(column) => {
            let slice = shape.slice(random.random_range(0..JOB_SLICES), JOB_SLICES);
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

/// The reference's views at one version.
struct Checker {
    engine: Engine,
    sizes: Vec<usize>,
    check: Check,
}

impl Checker {
    async fn new(trial: &Trial, version: u64, prefix: &Prefix) -> Result<Self> {
        let (engine, mut sizes) = (Engine::new(), Vec::new());
        engine.add_feed(&trial.feed, &trial.producers.sending, prefix)?;
        for view in schema::catalog(trial.feed.settings().variant)?.views() {
            if trial.shapes.iter().any(|shape| shape.view == view.name) {
                sizes.push(engine.add_view(view, 0).await?);
            }
        }
        let check = Check {
            version,
            records: prefix.records(),
            rows: sizes.iter().sum(),
            ..Check::default()
        };
        Ok(Self {
            engine,
            sizes,
            check,
        })
    }

    async fn compare_answer(&mut self, sql: &str, answer: &Table) -> Result<()> {
        let difference = difference(&self.engine.query(sql).await?, answer)?;
        self.check
            .differences
            .extend(difference.map(|difference| format!("{sql}: {difference}")));
        self.check.rows_compared += answer.len();
        Ok(())
    }

    async fn finish(mut self, receipts: &[(&Notes, Receipt)]) -> Result<Check> {
        let mut by_query = BTreeMap::<&str, Vec<Digest>>::new();
        for (notes, receipt) in receipts {
            by_query
                .entry(&notes.queries[receipt.query as usize])
                .or_default()
                .push(receipt.digest);
        }
        for (sql, digests) in by_query {
            let expected = Digest::of(&self.engine.query(sql).await?)?;
            let wrong = digests.iter().filter(|&&digest| digest != expected).count();
            if wrong > 0 {
                self.check
                    .differences
                    .push(format!("{sql}: {wrong} subscribers hold other rows"));
            }
        }
        Ok(Check {
            subscribers_compared: receipts.len(),
            ..self.check
        })
    }
}
