//! One run at one rate: set up, load and observe, let the cluster catch up, then check.

use std::convert::Infallible;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use skewproof_feed::{Feed, SECOND, Settings};
use skewproof_load::prefix::Prefix;
use skewproof_load::produce::Producers;
use skewproof_load::range::RecentRange;
use skewproof_load::{Connection, Endpoints};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::check::Reading;
use super::dashboards::{Dashboards, Notes};
use super::expected::PRELOADED_WEIGHT;
use super::faults::Fault;
use super::floor::Floor;
use super::meter::Meter;
use super::pollers::{self, PollFigures, Pollers};
use super::questions::{self, Shape};
use super::range;
use super::report::{Figures, Report};
use super::sinks::{SinkFigures, Sinks};
use super::teams::{Engineers, TeamReading, Teams, Watched};
use super::timeline::{self, SharedTimeline, Timeline};
use super::{Args, head_start, setup};

/// When versions are sampled, and when all dashboards reconnect, in hundredths of the measured time.
const READ_AT: [u64; 3] = [28, 53, 78];
const RECONNECT_AT: u64 = 65;
const PATIENCE: Duration = Duration::from_secs(90);
/// A check reads more of older views, so it may take longer by one part in this many of the head start.
const HEAD_START_A_PATIENCE: u32 = 50;
const QUIET: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
/// `matches` cannot overflow a BIGINT in this time, even at ten times the rate.
const BIGINT_COUNTS_LAST: Duration = Duration::from_secs(4 * 3600);
const ERRORS_SHOWN: u64 = 5;

/// What the tasks of a run share.
pub struct Trial {
    pub cluster: Endpoints,
    pub feed: Arc<Feed>,
    pub producers: Arc<Producers>,
    pub shapes: Vec<&'static Shape>,
    pub teams: Teams,
    pub pollers: Pollers,
    pub sinks: Sinks,
    pub timeline: SharedTimeline,
    pub range: Option<RecentRange>,
    /// The length of the run in microseconds, and of its first part, which is not measured.
    pub micros: u64,
    pub warm_up: u64,
    pub read_errors: AtomicU64,
    pub rows_delivered: AtomicU64,
    /// Whether the reference computes only the rows that are compared.
    pub is_sampled: bool,
    pub start: OnceLock<Instant>,
    connections: AtomicUsize,
}

/// The notes of a run.
pub struct Observed {
    pub timeline: Timeline,
    pub subscribers: Vec<Notes>,
    pub engineers: Vec<Watched>,
    team_reading: Option<TeamReading>,
    pub polls: Histogram<u64>,
    pub old_reads: Option<Histogram<u64>>,
    pub pollers: Option<PollFigures>,
    pub sinks: Option<SinkFigures>,
    pub meter: Meter,
    pub faults: Vec<Fault>,
    pub floor: Option<Histogram<u64>>,
    readings: Vec<Reading>,
    /// A version that holds every record that the run saved.
    complete_version: u64,
}

pub async fn run(args: &Args, rate: u64, cluster_json: &Path) -> Result<Report> {
    let cluster = Endpoints::read(cluster_json)?;
    args.faults.validate(&cluster, args.seconds)?;
    let warm_up = args
        .range
        .map_or(0, |range| range.time_to_fill().as_micros() as u64);
    // For how long a view counts a task's records.
    let age = match args.range {
        Some(range) if !args.settings.tables => range.time_to_fill(),
        _ => {
            Duration::from_micros(warm_up).max(args.head_start.unwrap_or_default())
                + Duration::from_secs(args.seconds.into())
        }
    };
    let feed = Arc::new(Feed::new(Settings {
        rate,
        announce_at: match args.head_start {
            Some(_) => Vec::new(),
            None => head_start::after_warm_up(&args.settings.announce_at, warm_up),
        },
        numeric_counts: args.settings.numeric_counts || age > BIGINT_COUNTS_LAST,
        ..args.settings.clone()
    }));
    let preloaded: u64 = feed.streams().iter().map(|it| it.preloaded).sum();
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let step_at = args.step_after.map(|after| (now + after).as_secs());
    let shapes = questions::shapes(&args.settings, &args.view)?;
    let mut trial = Trial {
        is_sampled: shapes[0].second_key.is_some()
            && rate * age.as_secs() + PRELOADED_WEIGHT * preloaded > args.sample_above,
        producers: Arc::new(Producers::new(
            feed.clone(),
            args.sending.clone(),
            &cluster,
        )?),
        teams: Teams::draw(args.teams, &feed, &shapes, warm_up)?,
        pollers: Pollers::draw(args.polling, &feed, &shapes, warm_up)?,
        sinks: Sinks::listen(args.sinks).await?,
        shapes,
        timeline: SharedTimeline::default(),
        range: (args.range).map(|range| step_at.map_or(range, |at| range.with_step_at(at))),
        micros: warm_up + u64::from(args.seconds) * SECOND,
        warm_up,
        rows_delivered: AtomicU64::new(0),
        read_errors: AtomicU64::new(0),
        start: OnceLock::new(),
        connections: AtomicUsize::new(0),
        cluster,
        feed,
    };
    let created = setup::create_schema(&trial, args.retention).await?;
    let mut prepared = setup::set_options(&trial, args.replicas, args.critical).await;
    if let (Ok(()), Some(length)) = (&prepared, args.head_start) {
        prepared = head_start::send(&mut trial, length, &args.settings.announce_at, step_at).await;
    }
    let trial = Arc::new(trial);
    let report = async {
        prepared?;
        trial
            .conclude(args, trial.observe(args, cluster_json).await?)
            .await
    }
    .await;
    // Someone else's cluster is left as it was found.
    if args.cluster.is_some()
        && let Err(error) = setup::drop_schema(&trial, &created).await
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
        self.connect_to(None).await
    }

    /// The same, but starting from the gateway with this number, if one is given.
    pub async fn connect_to(&self, gateway: Option<usize>) -> Result<Connection> {
        let first = gateway.unwrap_or_else(|| self.connections.fetch_add(1, Relaxed) + 1);
        let last = first + self.cluster.sql.len().saturating_sub(1);
        for turn in first..last {
            if let Ok(connection) = self.cluster.connect(turn).await {
                return Ok(connection);
            }
        }
        self.cluster.connect(last).await
    }

    /// Counts a reader's error, and pauses before it tries again.
    pub async fn recover_from(&self, error: &anyhow::Error) {
        if self.read_errors.fetch_add(1, Relaxed) < ERRORS_SHOWN {
            eprintln!("a reader will try again: {error:#}");
        }
        sleep(PAUSE).await;
    }

    async fn observe(self: &Arc<Self>, args: &Args, cluster_json: &Path) -> Result<Observed> {
        let trial = self.clone();
        let mut following = JoinSet::from_iter([async move { timeline::follow(&trial).await }]);
        if let Some(range) = self.range {
            let trial = self.clone();
            following.spawn(async move { range::follow(&trial, range).await });
        }
        let floor = Floor::open(&self.cluster, args.floor_kafka.as_deref()).await;
        self.producers.preload().await?;
        self.await_visible(&self.scheduled(self.feed.settings().live_from))
            .await?;
        let dashboards = Dashboards::open(self, args)?;
        until("the dashboards did not open", || dashboards.have_reached(0)).await?;
        let engineers = Engineers::start(self);
        engineers
            .await_version(self.teams.early(), 0, PATIENCE)
            .await;
        let mut meter = Meter::default();
        meter.read(self).await?;

        let start = self.producers.start()?;
        let start = *self.start.get_or_init(|| start);
        let run = async {
            tokio::try_join!(
                self.load(start, &dashboards),
                self.read_versions(start),
                self.cue(start, &dashboards),
                pollers::run(self, start),
                args.faults
                    .inject(cluster_json, start + Duration::from_micros(self.warm_up)),
                async { Ok(self.time_log(start, floor).await) },
                async { Ok(super::old_reads::run(self, start).await) }
            )
        };
        let (complete_version, readings, (), pollers, faults, floor, old_reads) = tokio::select! {
            outcome = run => outcome?,
            never = self.keep_metering(start, &mut meter) => match never {},
        };
        engineers
            .await_version(usize::MAX, complete_version, PATIENCE)
            .await;
        let team_reading = self
            .persist(async |c| self.teams.read(c, self.range).await)
            .await?;
        let read = team_reading.as_ref().map_or(0, |reading| reading.version);
        until("the dashboards fell behind", || {
            dashboards.have_reached(read)
        })
        .await?;
        let (subscribers, polls) = dashboards.close().await?;
        engineers.await_version(usize::MAX, read, QUIET).await;
        let engineers = engineers.finish().await;
        // Counters reach the system tables by heartbeat.
        sleep(Duration::from_millis(500)).await;
        meter.read(self).await?;
        drop(following);
        let began = SystemTime::now().duration_since(UNIX_EPOCH)? - start.elapsed();
        meter.skip_warm_up(began.as_secs_f64(), (self.warm_up / SECOND) as f64);
        let timeline = std::mem::take(&mut *self.timeline.lock());
        Ok(Observed {
            timeline,
            subscribers,
            engineers,
            team_reading,
            polls,
            old_reads,
            pollers,
            sinks: self.sinks.conclude(self).await?,
            meter,
            faults,
            floor,
            readings,
            complete_version,
        })
    }

    /// Sends the feed, and waits until every dashboard has all of it. Returns a version that does.
    async fn load(&self, start: Instant, dashboards: &Dashboards) -> Result<u64> {
        self.producers.run(start, self.micros).await?;
        let version = self.await_last_records(start).await?;
        until("the dashboards did not catch up", || {
            dashboards.have_reached(version)
        })
        .await?;
        if self.range.is_some() {
            // Their last versions can be checked only if they are not too near a step.
            sleep(Duration::from_secs(1)).await;
        }
        Ok(version)
    }

    /// A run whose log cannot be timed still has all its other figures.
    async fn time_log(&self, start: Instant, floor: Result<Floor>) -> Option<Histogram<u64>> {
        let [from, to] = [self.warm_up, self.micros].map(|at| start + Duration::from_micros(at));
        let interval = self
            .producers
            .sending
            .interval(self.feed.settings().producers);
        let times = async { floor?.measure(from, to, interval).await }.await;
        times
            .inspect_err(|error| eprintln!("cannot time the log alone: {error:#}"))
            .ok()
    }

    async fn conclude(&self, args: &Args, observed: Observed) -> Result<Report> {
        let Observed {
            timeline,
            subscribers,
            readings,
            complete_version,
            ..
        } = &observed;
        ensure!(
            self.scheduled(self.micros).covers(&timeline.prefix),
            "the cluster lists records that were never sent"
        );
        eprintln!("checking the answers");
        let began = Instant::now();
        let last = Reading::at_the_end(self, &*self.connect().await?, args.check_rows).await?;
        let mut checks = Vec::new();
        for reading in readings {
            checks.extend(reading.check(self, subscribers, timeline).await?);
        }
        checks.extend(
            last.check_last(self, subscribers, timeline, *complete_version)
                .await?,
        );
        if let Some(reading) = &observed.team_reading {
            checks.push(reading.check(self, &observed.engineers).await?);
        }
        let held = self
            .persist(async |client| Prefix::read(client).await)
            .await?;
        ensure!(
            held == timeline.prefix,
            "records came in during the last check"
        );
        let exact = checks.iter().all(|check| check.differences.is_empty());
        let rows_compared = checks.iter().map(|check| check.rows_compared).sum();
        ensure!(
            rows_compared > 0 || !exact,
            "no row could be compared, because the views were empty whenever they were read"
        );
        Ok(Report {
            exact,
            rows_compared,
            checking_seconds: began.elapsed().as_secs_f64(),
            figures: exact.then(|| Figures::measure(self, observed)),
            checks,
            search: Vec::new(),
            feed: Settings {
                first_ts: Some(self.feed.first_ts()),
                ..self.feed.settings().clone()
            },
            range: self.range,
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
            sleep_until(start + Duration::from_micros(self.measured_part(hundredths))).await;
            readings.push(
                self.persist(async |c| Reading::during_run(self, c).await)
                    .await?,
            );
        }
        Ok(readings)
    }

    pub fn reconnect_micros(&self) -> u64 {
        self.measured_part(RECONNECT_AT)
    }

    /// The time at which this many hundredths of the measured part have passed.
    fn measured_part(&self, hundredths: u64) -> u64 {
        self.warm_up + (self.micros - self.warm_up) / 100 * hundredths
    }

    async fn cue(&self, start: Instant, dashboards: &Dashboards) -> Result<()> {
        let follow = async {
            for micros in self
                .feed
                .moves(self.micros)
                .into_iter()
                .filter(|at| *at > self.feed.settings().live_from)
            {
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
    async fn keep_metering(&self, start: Instant, meter: &mut Meter) -> Infallible {
        loop {
            sleep_until(start + Duration::from_secs(start.elapsed().as_secs() + 1)).await;
            if meter.read(self).await.is_ok()
                && meter.samples.len() % 10 == 1
                && let Some(sample) = meter.samples.last()
            {
                let due = self
                    .producers
                    .due(self.micros.min((sample.at_s * 1e6) as u64));
                let visible = self.timeline.lock().prefix.records();
                eprintln!(
                    "{:4.0} s: {due} records due, {} acknowledged, {visible} visible, {:.0} MB of state",
                    sample.at_s,
                    sample.acknowledged,
                    sample.state_bytes.values().sum::<f64>() / 1e6
                );
            }
        }
    }

    /// Reads on a new connection, trying again through faults.
    pub async fn persist<T>(&self, read: impl AsyncFn(&Connection) -> Result<T>) -> Result<T> {
        let attempts = async {
            loop {
                match async { read(&self.connect().await?).await }.await {
                    Ok(answer) => return answer,
                    Err(error) => self.recover_from(&error).await,
                }
            }
        };
        let head_start = Duration::from_micros(self.feed.settings().live_from);
        timeout(PATIENCE + head_start / HEAD_START_A_PATIENCE, attempts)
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
