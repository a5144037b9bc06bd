//! What the engineers do during a run: each watches its own view, and some first have to create it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::super::dashboards::{Notes, Receipt};
use super::super::digest::Digest;
use super::super::questions::Kind;
use super::super::staleness::{NEVER_MS, histogram};
use super::super::subscription::{self, Event};
use super::super::timeline::Arrival;
use super::super::trial::Trial;
use super::TeamView;

/// All the engineers of a run.
pub struct Engineers {
    tasks: JoinSet<Watched>,
    /// One more than each one's latest version. It is `u64::MAX` if its view was refused.
    progress: Vec<Arc<AtomicU64>>,
    is_over: watch::Sender<bool>,
}

/// What one engineer saw.
pub struct Watched {
    /// The view's place among the team views.
    pub number: usize,
    pub notes: Notes,
    /// The records that were scheduled from then on count: 0, or when its `CREATE` returned.
    since_ms: u32,
    /// How long that took, if the view was made during the run.
    creation_ms: Option<u32>,
    pub is_refused: bool,
}

/// The team views' p99 staleness, each by itself. A view that was refused is late for ever.
#[derive(Serialize)]
pub struct TeamFigures {
    pub median_view_p99_ms: u64,
    /// That of the view which is staler than 99% of them.
    pub p99_view_p99_ms: u64,
    pub worst_view_p99_ms: u64,
    pub views_over_2_s: usize,
    pub refused: usize,
    /// The longest that a `CREATE` took during the run.
    pub longest_creation_ms: u32,
}

impl Engineers {
    pub fn start(trial: &Arc<Trial>) -> Self {
        let (mut tasks, is_over) = (JoinSet::new(), watch::Sender::new(false));
        let progress = Vec::from_iter(
            trial
                .teams
                .views
                .iter()
                .map(|_| Arc::<AtomicU64>::default()),
        );
        for (number, progress) in progress.iter().cloned().enumerate() {
            let (trial, mut is_over) = (trial.clone(), is_over.subscribe());
            tasks.spawn(async move {
                let view = &trial.teams.views[number];
                let mut watched = Watched::new(number, view);
                tokio::select! {
                    () = watched.follow(&trial, view, &progress) => {}
                    _ = is_over.changed() => {}
                }
                watched
            });
        }
        Self {
            tasks,
            progress,
            is_over,
        }
    }

    /// How many of the first `views` have a subscriber that has not got `version` or a later one.
    pub fn behind(&self, views: usize, version: u64) -> usize {
        let all = self.progress.iter().take(views);
        all.filter(|it| it.load(Relaxed) <= version).count()
    }

    /// Waits for those, but only while more of them arrive. The others are simply late.
    pub async fn await_version(&self, views: usize, version: u64, patience: Duration) {
        let (mut behind, mut since) = (usize::MAX, Instant::now());
        while behind > 0 && since.elapsed() < patience {
            sleep(Duration::from_millis(100)).await;
            let now = self.behind(views, version);
            if std::mem::replace(&mut behind, now) > now {
                since = Instant::now();
            }
        }
    }

    pub async fn finish(self) -> Vec<Watched> {
        self.is_over.send_replace(true);
        let mut all = self.tasks.join_all().await;
        all.sort_by_key(|it| it.number);
        all
    }
}

/// Returns once the feed has run for so long.
async fn until(trial: &Trial, micros: u64) {
    while let left @ 1.. = (micros / 1000).saturating_sub(trial.now_ms().into()) {
        sleep(Duration::from_millis(left)).await;
    }
}

impl Watched {
    fn new(number: usize, view: &TeamView) -> Self {
        let notes = Notes {
            shown: Default::default(),
            view: "team views",
            kind: Kind::Team,
            queries: vec![view.watched.clone()],
            receipts: Vec::new(),
        };
        Self {
            number,
            notes,
            since_ms: 0,
            creation_ms: None,
            is_refused: false,
        }
    }

    async fn follow(&mut self, trial: &Trial, view: &TeamView, progress: &AtomicU64) {
        if let Some(micros) = trial.teams.creation_micros(self.number, trial.micros) {
            until(trial, micros).await;
            self.since_ms = trial.now_ms();
            let create = async {
                anyhow::Ok(
                    trial
                        .connect()
                        .await?
                        .batch_execute(&view.definition)
                        .await?,
                )
            };
            if let Err(error) = create.await {
                self.is_refused = true;
                progress.store(u64::MAX, Relaxed);
                return trial
                    .recover_from(&error.context(view.definition.clone()))
                    .await;
            }
            self.creation_ms = Some(trial.now_ms() - self.since_ms);
            self.since_ms = trial.now_ms();
        }
        let mut reconnects = u64::from(self.since_ms) * 1000 < trial.reconnect_micros();
        loop {
            let mut digest = Digest::default();
            let note = |event: Event| match event {
                Event::Change(row, copies) => digest.add_text(row, copies),
                Event::Version(version) => {
                    let at_ms = trial.now_ms();
                    (self.notes.receipts).push(Receipt {
                        version,
                        digest,
                        at_ms,
                        query: 0,
                    });
                    progress.store(version + 1, Relaxed);
                    Ok(())
                }
            };
            let follow =
                async { subscription::follow(&*trial.connect().await?, &view.watched, note).await };
            tokio::select! {
                Err(error) = follow => trial.recover_from(&error).await,
                () = until(trial, trial.reconnect_micros()), if reconnects => reconnects = false,
            }
        }
    }

    /// The p99 staleness of the worst stream, for the records that were scheduled within `run_ms`.
    fn p99_ms(&self, run_ms: &std::ops::Range<u32>, arrivals: &[Arrival]) -> u64 {
        if self.since_ms >= run_ms.end {
            return NEVER_MS;
        }
        let (mut streams, receipts) = (Vec::new(), &self.notes.receipts);
        let counted = self.since_ms.max(run_ms.start)..run_ms.end;
        for arrival in arrivals {
            let receipt = receipts.get(receipts.partition_point(|it| it.version < arrival.version));
            for cohort in arrival
                .cohorts
                .iter()
                .filter(|it| counted.contains(&it.scheduled_ms))
            {
                let stream = cohort.stream as usize;
                streams.resize_with(streams.len().max(stream + 1), histogram);
                let waited = receipt.map(|it| it.at_ms.saturating_sub(cohort.scheduled_ms).into());
                streams[stream]
                    .saturating_record_n(waited.unwrap_or(NEVER_MS), cohort.records.into());
            }
        }
        streams
            .iter()
            .map(|it| it.value_at_quantile(0.99))
            .max()
            .unwrap_or(0)
    }
}

impl TeamFigures {
    /// `None` if there are no team views.
    pub fn measure(trial: &Trial, arrivals: &[Arrival], all: &[Watched]) -> Option<Self> {
        let run_ms = (trial.warm_up / 1000) as u32..(trial.micros / 1000) as u32;
        let mut p99s = Vec::from_iter(all.iter().map(|it| it.p99_ms(&run_ms, arrivals)));
        p99s.sort_unstable();
        Some(Self {
            worst_view_p99_ms: *p99s.last()?,
            median_view_p99_ms: p99s[p99s.len() / 2],
            p99_view_p99_ms: p99s[(p99s.len() * 99).div_ceil(100) - 1],
            views_over_2_s: p99s.iter().filter(|it| **it > 2000).count(),
            refused: all.iter().filter(|it| it.is_refused).count(),
            longest_creation_ms: all
                .iter()
                .filter_map(|it| it.creation_ms)
                .max()
                .unwrap_or(0),
        })
    }
}
