//! `--pollers`: dashboards that send the same SELECTs every five seconds, as Grafana's do.
//!
//! They start when the measured time does, and share one pool of connections. A poll's wait runs from
//! when it was due, so it includes the wait for a connection and for the same panel's last poll. A
//! poll does not say which version it read. So whenever the benchmark holds a version to check, it
//! also asks some dashboards' panels in that transaction.

pub mod panels;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use skewproof_feed::Feed;
use skewproof_load::Connection;
use skewproof_load::range::RecentRange;
use skewproof_load::table::Table;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_postgres::Client;

use super::questions::Shape;
use super::staleness::{Quantiles, histogram};
use super::trial::Trial;
use panels::{JOB_MINUTES, JOB_MINUTES_SQL, Panel, Variables};

const REFRESH: Duration = Duration::from_secs(5);
const MIN_CONNECTIONS: usize = 100;
const DASHBOARDS_ON_A_CONNECTION: usize = 25;
/// One dashboard gets other variables this often.
const CHANGE_EVERY: Duration = Duration::from_millis(500);
/// Waits are reported from this long after the start, or from the middle of a short run.
const SETTLING: Duration = Duration::from_secs(30);
/// A poll that is still waiting this long after the end of the run counts as unanswered.
const GRACE: Duration = Duration::from_secs(20);
const DASHBOARDS_CHECKED: usize = 3;

/// The flags that ask for dashboards that poll.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct PollerOptions {
    /// How many dashboards poll seven panels every five seconds. With 0 there are none, but their
    /// view `job_minutes` is kept, which gives the run to compare with.
    #[arg(long)]
    pollers: Option<usize>,
    // Gains the run to compare kept reads with: on a starved host 75% of polls were answered,
    // against 47%. Off because the cluster keeps reads unless told not to. Turn it on to measure
    // what keeping is worth. See journal/kept-reads.md.
    /// Have the cluster keep nothing for those dashboards.
    #[arg(long, requires = "pollers")]
    keep_nothing: bool,
    /// On how many connections another user sends costly reads that all differ.
    #[arg(long, default_value_t = 0, requires = "pollers")]
    flood: usize,
}

/// What the dashboards that poll have met.
#[derive(Default, Serialize)]
pub struct PollFigures {
    /// Each panel's waits, once the dashboards have settled.
    pub waits: BTreeMap<Panel, Quantiles>,
    /// The part of those for which it held a connection.
    pub service: BTreeMap<Panel, Quantiles>,
    /// How long the aggregates took when they were first asked, alone.
    pub first_ms: BTreeMap<Panel, u64>,
    pub answered: u64,
    /// Polls that failed, or that were still waiting well after the end.
    pub unanswered: u64,
    /// How many of the other user's reads were answered.
    pub flood_answered: u64,
}

/// The polling dashboards of one run.
pub struct Pollers {
    options: PollerOptions,
    dashboards: Mutex<Vec<Variables>>,
    turns: Semaphore,
    idle: Mutex<Vec<Connection>>,
    /// Each panel's waits, and its times on a connection.
    waits: Mutex<BTreeMap<Panel, [Histogram<u64>; 2]>>,
    figures: Mutex<PollFigures>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Pollers {
    /// Several views share the dashboards equally. Their keys are of records from about `micros`.
    pub fn draw(
        options: PollerOptions,
        feed: &Feed,
        shapes: &[&'static Shape],
        micros: u64,
    ) -> Result<Self> {
        ensure!(
            options.pollers.is_none() || shapes.iter().all(|shape| shape.second_key.is_some()),
            "--pollers asks about jobs and machines, which this feed does not have"
        );
        let random = &mut SmallRng::seed_from_u64(!feed.settings().seed);
        let shapes = shapes.iter().cycle().take(options.pollers.unwrap_or(0));
        let dashboards = shapes.map(|shape| Variables::draw(shape, feed, micros, random));
        Ok(Self {
            options,
            dashboards: Mutex::new(dashboards.collect()),
            turns: Semaphore::new(
                MIN_CONNECTIONS.max(options.pollers.unwrap_or(0) / DASHBOARDS_ON_A_CONNECTION),
            ),
            idle: Mutex::default(),
            waits: Mutex::default(),
            figures: Mutex::default(),
        })
    }

    pub async fn create(&self, connection: &Client, range: Option<RecentRange>) -> Result<()> {
        if self.options.pollers.is_some() {
            let sql = range.map_or(JOB_MINUTES_SQL.into(), |it| it.limit(JOB_MINUTES_SQL));
            connection.batch_execute(&sql).await.context(sql)?;
        }
        Ok(())
    }

    pub async fn drop(&self, connection: &Client) -> Result<()> {
        if self.options.pollers.is_some() {
            let sql = format!("DROP MATERIALIZED VIEW {JOB_MINUTES} FORCE");
            connection.batch_execute(&sql).await.context(sql)?;
        }
        Ok(())
    }

    /// Has `connection` read as the dashboards do.
    pub async fn configure(&self, connection: &Client) -> Result<()> {
        if self.options.keep_nothing {
            connection.batch_execute("SET keep_reads = off").await?;
        }
        Ok(())
    }

    /// The panels of a few dashboards. No seed decides which.
    pub fn sample(&self, feed: &Feed, micros: u64) -> BTreeSet<String> {
        let dashboards = lock(&self.dashboards);
        let chosen = dashboards.choose_multiple(&mut rand::rng(), DASHBOARDS_CHECKED);
        let panels = |it: &Variables| Panel::ALL.map(|panel| panel.sql(it, feed, micros));
        chosen.flat_map(panels).collect()
    }

    /// Returns for how long it held a connection.
    async fn poll(&self, trial: &Trial, sql: &str) -> Result<Duration> {
        let (_turn, began) = (self.turns.acquire().await?, Instant::now());
        let idle = lock(&self.idle).pop();
        let connection = match idle {
            Some(connection) => connection,
            None => {
                let connection = trial.connect().await?;
                self.configure(&connection).await?;
                connection
            }
        };
        let rows = Table::read(&connection, sql).await?.len();
        trial.rows_delivered.fetch_add(rows as u64, Relaxed);
        lock(&self.idle).push(connection);
        Ok(began.elapsed())
    }
}

/// Polls for all the measured time of a run that began at `start`.
pub async fn run(trial: &Arc<Trial>, start: Instant) -> Result<Option<PollFigures>> {
    let (pollers, feed) = (&trial.pollers, &trial.feed);
    let Some(first) = lock(&pollers.dashboards).first().cloned() else {
        return Ok(None);
    };
    let [from, end] = [trial.warm_up, trial.micros].map(|at| start + Duration::from_micros(at));
    sleep_until(from).await;
    for panel in [Panel::Count, Panel::TopJobs] {
        let (sql, began) = (panel.sql(&first, feed, trial.warm_up), Instant::now());
        if let Ok(Ok(_)) = timeout_at(end, pollers.poll(trial, &sql)).await {
            (lock(&pollers.figures).first_ms).insert(panel, began.elapsed().as_millis() as u64);
        }
    }
    let (began, count) = (Instant::now(), lock(&pollers.dashboards).len());
    let settled = began + SETTLING.min((end - from) / 2);
    let (mut polling, mut others) = (JoinSet::new(), JoinSet::new());
    for dashboard in 0..count {
        let due = began + REFRESH * dashboard as u32 / count as u32;
        for panel in Panel::ALL {
            polling.spawn(refresh(
                trial.clone(),
                dashboard,
                panel,
                [due, settled, end],
            ));
        }
    }
    others.spawn(change_variables(trial.clone()));
    for _ in 0..pollers.options.flood {
        others.spawn(flood(trial.clone(), first.shape.view));
    }
    sleep_until(end).await;
    drop(others);
    polling.join_all().await;
    lock(&pollers.idle).clear();
    let waits = lock(&pollers.waits);
    let quantiles = |at: usize| {
        waits
            .iter()
            .map(|(panel, it)| (*panel, Quantiles::of([&it[at]])))
            .collect()
    };
    Ok(Some(PollFigures {
        waits: quantiles(0),
        service: quantiles(1),
        ..std::mem::take(&mut lock(&pollers.figures))
    }))
}

fn now_micros(trial: &Trial) -> u64 {
    trial.micros.min(u64::from(trial.now_ms()) * 1000)
}

/// Polls one panel from `due` until `end`, and notes the waits from `settled` on.
async fn refresh(trial: Arc<Trial>, dashboard: usize, panel: Panel, times: [Instant; 3]) {
    let (pollers, [mut due, settled, end]) = (&trial.pollers, times);
    while due < end {
        sleep_until(due).await;
        let variables = lock(&pollers.dashboards)[dashboard].clone();
        let sql = panel.sql(&variables, &trial.feed, now_micros(&trial));
        let outcome = timeout_at(end + GRACE, pollers.poll(&trial, &sql)).await;
        if due >= settled {
            let (wait, mut all) = (due.elapsed(), lock(&pollers.waits));
            let service = if let Ok(Ok(held)) = outcome {
                held
            } else {
                wait
            };
            let histograms = all
                .entry(panel)
                .or_insert_with(|| [histogram(), histogram()]);
            for (histogram, time) in histograms.iter_mut().zip([wait, service]) {
                histogram.saturating_record(time.as_micros().div_ceil(1000) as u64);
            }
        }
        match &outcome {
            Ok(Ok(_)) => lock(&pollers.figures).answered += 1,
            _ => lock(&pollers.figures).unanswered += 1,
        }
        if let Ok(Err(error)) = outcome {
            trial.recover_from(&error).await;
        }
        due += REFRESH;
    }
}

async fn change_variables(trial: Arc<Trial>) -> Infallible {
    let mut random = SmallRng::seed_from_u64(trial.feed.settings().seed.rotate_left(32));
    loop {
        sleep(CHANGE_EVERY).await;
        let mut dashboards = lock(&trial.pollers.dashboards);
        let chosen = random.random_range(0..dashboards.len());
        let (shape, micros) = (dashboards[chosen].shape, now_micros(&trial));
        dashboards[chosen] = Variables::draw(shape, &trial.feed, micros, &mut random);
    }
}

/// Sends one costly read after another under a name of its own. They may fail.
async fn flood(trial: Arc<Trial>, view: &'static str) -> Infallible {
    let ask = async || -> Result<Infallible> {
        let connection = trial.connect().await?;
        (connection.batch_execute("SET session_authorization = 'flood'")).await?;
        loop {
            let sql = panels::novel_read(view, &mut rand::rng());
            Table::read(&connection, &sql).await?;
            lock(&trial.pollers.figures).flood_answered += 1;
        }
    };
    loop {
        let Err(_) = ask().await;
        sleep(CHANGE_EVERY).await;
    }
}
