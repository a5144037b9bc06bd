//! `--sinks`: alerts that page a web server in this process.
//!
//! A few sinks follow a view that lists about twenty of the feed's readings each second. A page's delay runs from
//! the time at which its reading was scheduled until the server has it. Each of the other sinks has an alert of its
//! own, which never fires.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::extract::{DefaultBodyLimit, Json, State};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use skewproof_load::table::Table;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use super::staleness::{Quantiles, histogram};
use super::trial::Trial;

const PAGING_SINKS: usize = 4;
const PAGES_A_SECOND: u64 = 20;
const PAGING_VIEW: &str = "paged_readings";
const CREATED_AT_ONCE: usize = 16;
const PATIENCE: Duration = Duration::from_secs(90);

/// What the web server has got.
#[derive(Serialize)]
pub struct SinkFigures {
    pub sinks: usize,
    /// How many pages were for readings of the measured time.
    pub pages: u64,
    pub delay: Quantiles,
}

#[derive(Deserialize)]
struct Request {
    sink: String,
    changes: Vec<Change>,
}

#[derive(Deserialize)]
struct Change {
    sequence: u64,
    version: u64,
    diff: i64,
    row: Option<Reading>,
}

#[derive(Deserialize)]
struct Reading {
    ts: i64,
}

/// Each sink's changes by their numbers, and when each first came.
type Received = Arc<Mutex<BTreeMap<String, BTreeMap<u64, (Instant, Change)>>>>;

/// The sinks of one run.
pub struct Sinks {
    count: usize,
    url: String,
    received: Received,
    _server: JoinSet<std::io::Result<()>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

async fn receive(State(received): State<Received>, Json(request): Json<Request>) {
    let mut received = lock(&received);
    let changes = received.entry(request.sink).or_default();
    for change in request.changes {
        changes
            .entry(change.sequence)
            .or_insert((Instant::now(), change));
    }
}

impl Sinks {
    pub async fn listen(count: usize) -> Result<Self> {
        let (listener, received) = (TcpListener::bind("127.0.0.1:0").await?, Received::default());
        let routes = axum::Router::new()
            .fallback(receive)
            .layer(DefaultBodyLimit::disable());
        Ok(Self {
            count,
            url: format!("http://{}/", listener.local_addr()?),
            _server: JoinSet::from_iter([axum::serve(
                listener,
                routes.with_state(received.clone()),
            )
            .into_future()]),
            received,
        })
    }

    /// The view of the sink with this number.
    fn view(sink: usize) -> String {
        match sink {
            ..PAGING_SINKS => PAGING_VIEW.into(),
            _ => format!("quiet_alert_{sink}"),
        }
    }

    pub async fn create(&self, trial: &Trial) -> Result<()> {
        let create = async |sink: usize| {
            let (view, url) = (Self::view(sink), &self.url);
            let range = trial.range.map_or("true".into(), |it| it.condition("u"));
            let one_in = (trial.feed.settings().rate / PAGES_A_SECOND) / 30 * 30 + 1;
            let query = match sink {
                ..PAGING_SINKS => format!(
                    "SELECT ts, machine_id, job_id, cpu FROM task_usage u \
                     WHERE (ts + task_index + machine_id % {one_in}) % {one_in} = 0 AND {range}"
                ),
                _ => format!(
                    "SELECT machine_id, max(ts) AS ts FROM task_usage u \
                     WHERE job_id = {sink} AND cpu > 1e6 AND {range} GROUP BY machine_id"
                ),
            };
            let connection = trial.connect().await?;
            for sql in [
                format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS {query}"),
                format!("CREATE SINK pager_{sink} FROM {view} WITH (webhook = '{url}')"),
            ] {
                connection.batch_execute(&sql).await.context(sql)?;
            }
            anyhow::Ok(())
        };
        let all = stream::iter(0..self.count).map(create);
        all.buffer_unordered(CREATED_AT_ONCE).try_collect().await
    }

    pub async fn drop(&self, connection: &Client) -> Result<()> {
        for view in (0..self.count).map(Self::view) {
            let sql = format!("DROP MATERIALIZED VIEW IF EXISTS {view} CASCADE FORCE");
            connection.batch_execute(&sql).await.context(sql)?;
        }
        Ok(())
    }

    /// Fails unless each paging sink's changes come to add up to its view, with no gap, and no other has sent any.
    pub async fn conclude(&self, trial: &Trial) -> Result<Option<SinkFigures>> {
        let Some(&start) = trial.start.get().filter(|_| self.count > 0) else {
            return Ok(None);
        };
        let sql = format!(
            "SELECT current_version(), count(*), coalesce(sum(ts::numeric), 0) FROM {PAGING_VIEW}"
        );
        let table = trial
            .persist(async |it| Table::read(it, &sql).await)
            .await?;
        let [version, rows, sum] = table.rows().next().context(sql.clone())?;
        let (version, expected): (u64, (i128, i128)) =
            (version.parse()?, (rows.parse()?, sum.parse()?));
        let deadline = Instant::now() + PATIENCE;
        while self.totals(version)? != vec![expected; self.count.min(PAGING_SINKS)] {
            ensure!(
                Instant::now() < deadline,
                "what the sinks have sent does not add up to their views"
            );
            sleep(Duration::from_millis(100)).await;
        }
        let (mut delays, received) = (histogram(), lock(&self.received));
        for (came, change) in received.values().flat_map(BTreeMap::values) {
            let micros = change
                .row
                .as_ref()
                .map_or(-1, |it| it.ts - trial.feed.first_ts());
            if change.diff > 0 && micros >= trial.warm_up as i64 {
                let delay =
                    came.saturating_duration_since(start + Duration::from_micros(micros as u64));
                delays.saturating_record(delay.as_micros().div_ceil(1000) as u64);
            }
        }
        Ok(Some(SinkFigures {
            sinks: self.count,
            pages: delays.len(),
            delay: Quantiles::of([&delays]),
        }))
    }

    /// For each sink that has sent anything, how many rows it has at `version`, and the sum of their times.
    fn totals(&self, version: u64) -> Result<Vec<(i128, i128)>> {
        let total = |(sink, changes): (&String, &BTreeMap<_, (_, Change)>)| {
            let (mut rows, mut sum) = (0, 0);
            for (_, change) in changes.values().filter(|(_, it)| it.version <= version) {
                let row = (change.row.as_ref())
                    .with_context(|| format!("sink {sink} has left out versions"))?;
                rows += i128::from(change.diff);
                sum += i128::from(change.diff) * i128::from(row.ts);
            }
            Ok((rows, sum))
        };
        lock(&self.received).iter().map(total).collect()
    }
}
