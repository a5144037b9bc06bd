//! One run at one rate: set up, load and observe, let the cluster catch up, then check.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use skewproof_feed::{Feed, SECOND, Settings};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_postgres::error::SqlState;

use super::Args;
use super::check::{self, Reading};
use super::dashboards::{Dashboards, Notes};
use super::meter::{self, Migration, Sample};
use super::questions::{self, Shape};
use super::report::{Figures, Report};
use super::timeline::{self, SharedTimeline, Timeline};
use crate::prefix::Prefix;
use crate::produce::Producers;
use crate::schema::{self, Definition};
use crate::{Connection, Endpoints};

/// When versions are sampled, and when all dashboards reconnect, in hundredths of the run.
const READ_AT: [u64; 3] = [28, 53, 78];
const RECONNECT_AT: u64 = 65;
const PATIENCE: Duration = Duration::from_secs(90);
const QUIET: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
const ERRORS_SHOWN: u64 = 5;

/// What the tasks of a run share.
pub struct Trial {
    pub cluster: Endpoints,
    pub feed: Arc<Feed>,
    pub producers: Arc<Producers>,
    pub shapes: Vec<&'static Shape>,
    pub timeline: SharedTimeline,
    /// The length of the run.
    pub micros: u64,
    pub read_errors: AtomicU64,
    start: OnceLock<Instant>,
    connections: AtomicUsize,
}

/// The notes of a run.
pub struct Observed {
    pub timeline: Timeline,
    pub subscribers: Vec<Notes>,
    pub polls: Histogram<u64>,
    pub samples: Vec<Sample>,
    pub migrations: Vec<Migration>,
    readings: Vec<Reading>,
}

pub async fn run(args: &Args, rate: u64, cluster: Endpoints) -> Result<Report> {
    let feed = Arc::new(Feed::new(Settings {
        rate,
        ..args.settings.clone()
    }));
    let trial = Arc::new(Trial {
        producers: Arc::new(Producers::new(
            feed.clone(),
            args.sending.clone(),
            &cluster,
        )?),
        shapes: questions::shapes(args.settings.variant, &args.view)?,
        timeline: SharedTimeline::default(),
        micros: u64::from(args.seconds) * SECOND,
        read_errors: AtomicU64::new(0),
        start: OnceLock::new(),
        connections: AtomicUsize::new(0),
        cluster,
        feed,
    });
    let created = trial.create_schema().await?;
    let report = async { trial.conclude(args, trial.observe(args).await?).await }.await;
    // Someone else's cluster is left as it was found.
    if args.cluster.is_some()
        && let Err(error) = trial.drop_schema(&created).await
    {
        eprintln!("cannot clean up: {error:#}");
    }
    report
}

impl Trial {
    /// Milliseconds since the feed started, rounded up; 0 until then.
    pub fn now_ms(&self) -> u32 {
        self.start
            .get()
            .map_or(0, |start| start.elapsed().as_micros().div_ceil(1000) as u32)
    }

    /// Connects to the next gateway that answers.
    pub async fn connect(&self) -> Result<Connection> {
        let turn = self.connections.fetch_add(1, Relaxed);
        for skipped in 1..self.cluster.sql.len() {
            if let Ok(connection) = self.cluster.connect(turn + skipped).await {
                return Ok(connection);
            }
        }
        self.cluster.connect(turn).await
    }

    /// Counts a reader's error, and pauses before it tries again.
    pub async fn recover_from(&self, error: &anyhow::Error) {
        if self.read_errors.fetch_add(1, Relaxed) < ERRORS_SHOWN {
            eprintln!("a reader will try again: {error:#}");
        }
        sleep(PAUSE).await;
    }

    /// Returns what it had to create.
    async fn create_schema(&self) -> Result<Vec<Definition>> {
        let connection = self.connect().await?;
        let held = Prefix::read(&connection).await?;
        for stream in self.feed.streams() {
            let is_empty = held.ranges(stream.name).next().is_none();
            ensure!(
                is_empty,
                "{} has records already; the benchmark needs it empty",
                stream.name
            );
        }
        let mut created = Vec::new();
        for definition in schema::definitions(self.feed.settings().variant) {
            if definition.is_view
                && self
                    .shapes
                    .iter()
                    .all(|shape| shape.view != definition.name)
            {
                continue;
            }
            match connection.batch_execute(definition.sql).await {
                Ok(()) => created.push(definition),
                Err(error) if error.code() == Some(&SqlState::DUPLICATE_TABLE) => {}
                Err(error) => return Err(error).context(format!("creating {}", definition.name)),
            }
        }
        Ok(created)
    }

    async fn drop_schema(&self, created: &[Definition]) -> Result<()> {
        let connection = self.connect().await?;
        for Definition { name, is_view, .. } in created.iter().rev() {
            let kind = if *is_view {
                "MATERIALIZED VIEW"
            } else {
                "STREAM"
            };
            let sql = format!("DROP {kind} {name}");
            connection.batch_execute(&sql).await.context(sql)?;
        }
        Ok(())
    }

    async fn observe(self: &Arc<Self>, args: &Args) -> Result<Observed> {
        let trial = self.clone();
        let following = JoinSet::from_iter([async move { timeline::follow(&trial).await }]);
        self.producers.preload().await?;
        self.await_visible(&self.scheduled(0)).await?;
        let dashboards = Dashboards::open(self, args.dashboards as usize);
        until("the dashboards did not open", || dashboards.have_reached(0)).await?;
        let mut samples = vec![self.persist(async |c| Sample::take(self, c).await).await?];

        let start = self.producers.start()?;
        let start = *self.start.get_or_init(|| start);
        let load = async {
            self.producers.run(start, self.micros).await?;
            let version = self.await_last_records(start).await?;
            until("the dashboards did not catch up", || {
                dashboards.have_reached(version)
            })
            .await
        };
        let run = async {
            tokio::try_join!(
                load,
                self.read_versions(start),
                self.cue(start, &dashboards)
            )
        };
        let ((), readings, ()) = tokio::select! {
            outcome = run => outcome?,
            never = self.meter(start, &mut samples) => match never {},
        };
        let (subscribers, polls) = dashboards.close().await?;
        drop(following);
        // Counters reach the system tables by heartbeat.
        sleep(Duration::from_millis(500)).await;
        samples.push(self.persist(async |c| Sample::take(self, c).await).await?);
        let began = (SystemTime::now().duration_since(UNIX_EPOCH)? - start.elapsed()).as_secs_f64();
        let migrations = self
            .persist(async |c| meter::migrations_since(c, began).await)
            .await?;
        let timeline = std::mem::take(&mut *self.timeline.lock());
        Ok(Observed {
            timeline,
            subscribers,
            polls,
            samples,
            migrations,
            readings,
        })
    }

    async fn conclude(&self, args: &Args, observed: Observed) -> Result<Report> {
        let Observed {
            timeline,
            subscribers,
            readings,
            ..
        } = &observed;
        ensure!(
            self.scheduled(self.micros).covers(&timeline.prefix),
            "the cluster lists records that were never sent"
        );
        eprintln!("checking the answers");
        let mut checks = Vec::new();
        for reading in readings {
            checks.extend(reading.check(self, subscribers, &timeline.kept).await?);
        }
        checks.push(
            check::at_the_end(
                self,
                timeline.version,
                &timeline.prefix,
                subscribers,
                args.check_rows,
            )
            .await?,
        );
        let exact = checks.iter().all(|check| check.differences.is_empty());
        Ok(Report {
            exact,
            figures: exact.then(|| Figures::measure(self, observed)),
            checks,
            search: Vec::new(),
            feed: self.feed.settings().clone(),
            sending: args.sending.clone(),
            launched: args.cluster.is_none().then(|| args.launch.clone()),
        })
    }

    /// Every record that any load machine is to send before this time.
    fn scheduled(&self, micros: u64) -> Prefix {
        let mut scheduled = Prefix::default();
        for producer in 0..self.feed.settings().producers {
            let name = self.producers.sending.producer_name(producer);
            for (position, stream) in self.feed.streams().iter().enumerate() {
                scheduled.insert(
                    stream.name,
                    &name,
                    0..self.feed.due(position, producer, micros),
                    |_| {},
                );
            }
        }
        scheduled
    }

    async fn await_visible(&self, wanted: &Prefix) -> Result<()> {
        until("acknowledged records did not show", || {
            self.timeline.lock().prefix.covers(wanted)
        })
        .await
    }

    /// Waits for a version with everything that was acknowledged, here or to other load machines.
    ///
    /// What the others gave up on is not known here. So the wait also ends once they have stopped
    /// trying, and versions have come for a while with nothing new.
    async fn await_last_records(&self, start: Instant) -> Result<u64> {
        let acknowledged = self.producers.acknowledged().clone();
        self.await_visible(&acknowledged).await?;
        let sending = &self.producers.sending;
        if sending.load_machines > 1 {
            let scheduled = self.scheduled(self.micros).records();
            let stopped = start + Duration::from_micros(self.micros) + sending.retries_for();
            let (mut before, mut last_news) = ((0, 0), stopped);
            until("other load machines' records did not end", || {
                let timeline = self.timeline.lock();
                let (version, records) = (timeline.version, timeline.prefix.records());
                if records > before.1 {
                    last_news = stopped.max(Instant::now());
                }
                let is_quiet = version > before.0 && last_news.elapsed() > QUIET;
                before = (version, records);
                records >= scheduled || is_quiet
            })
            .await?;
        }
        Ok(self.timeline.lock().version)
    }

    async fn read_versions(&self, start: Instant) -> Result<Vec<Reading>> {
        let mut readings = Vec::new();
        for hundredths in READ_AT {
            sleep_until(start + Duration::from_micros(self.micros / 100 * hundredths)).await;
            readings.push(self.persist(async |c| Reading::take(self, c).await).await?);
        }
        Ok(readings)
    }

    pub fn reconnect_micros(&self) -> u64 {
        self.micros / 100 * RECONNECT_AT
    }

    async fn cue(&self, start: Instant, dashboards: &Dashboards) -> Result<()> {
        let follow = async {
            for micros in self.feed.moves(self.micros) {
                sleep_until(start + Duration::from_micros(micros)).await;
                dashboards.follow_hot_job(micros);
            }
        };
        let reconnect = async {
            sleep_until(start + Duration::from_micros(self.reconnect_micros())).await;
            dashboards.reconnect_all();
        };
        tokio::join!(follow, reconnect);
        Ok(())
    }

    /// Takes a sample each second, and reports progress every ten.
    async fn meter(&self, start: Instant, samples: &mut Vec<Sample>) -> std::convert::Infallible {
        loop {
            sleep_until(start + Duration::from_secs(start.elapsed().as_secs() + 1)).await;
            let Ok(sample) = self.persist(async |c| Sample::take(self, c).await).await else {
                continue;
            };
            if samples.len().is_multiple_of(10) {
                let due = self
                    .producers
                    .due(self.micros.min((sample.at_s * 1e6) as u64));
                let visible = self.timeline.lock().prefix.records();
                eprintln!(
                    "{:4.0} s: {due} records due, {} acknowledged, {visible} visible",
                    sample.at_s, sample.acknowledged
                );
            }
            samples.push(sample);
        }
    }

    /// Reads on a new connection, trying again through faults.
    async fn persist<T>(&self, read: impl AsyncFn(&Connection) -> Result<T>) -> Result<T> {
        let attempts = async {
            loop {
                match async { read(&self.connect().await?).await }.await {
                    Ok(answer) => return answer,
                    Err(error) => self.recover_from(&error).await,
                }
            }
        };
        timeout(PATIENCE, attempts)
            .await
            .context("the cluster does not answer reads")
    }
}

async fn until(complaint: &str, mut condition: impl FnMut() -> bool) -> Result<()> {
    let wait = async {
        while !condition() {
            sleep(PAUSE).await;
        }
    };
    timeout(PATIENCE, wait)
        .await
        .ok()
        .with_context(|| format!("{complaint} within {PATIENCE:?}"))
}
