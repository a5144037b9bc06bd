//! Reads at one fixed version, retrying after faults for as long as a retry can succeed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryFutureExt;
use skewproof_control::{Reads, Version, timing};
use skewproof_input::{Progress, Tally, TopicSummaries};
use skewproof_query::{Aggregation, Catalog, Row, Selection, SqlError, View};
use skewproof_serve::{ReadError, Unavailable, is_export};
use tokio::time::{Instant, sleep};

use crate::lag::detached;
use crate::pins::Pin;
use crate::remote::Provider;
use crate::{Client, Outlet, ReadMemory, producers, readable};

/// A read gives up after this many immediate failures, since they show that the version is gone and
/// not merely slow.
const MAX_QUICK_FAILURES: u32 = 4;

/// A one-off read of one view, which its workers answer.
#[derive(Clone, Copy)]
pub enum Read<'a> {
    /// Some of its rows.
    Rows(&'a Selection),
    /// The same, for a selection that [is an export](skewproof_serve::is_export).
    Export(&'a Selection, &'a Outlet),
    /// An aggregate over them.
    Aggregate(&'a Aggregation),
}

impl<'a> Read<'a> {
    /// The rows that it is about.
    pub fn rows(self) -> &'a Selection {
        let (Self::Rows(rows) | Self::Export(rows, _) | Self::Aggregate(Aggregation { rows, .. })) =
            self;
        rows
    }
}

/// The result of a [`Read`].
pub struct Fetched {
    /// In the read's order, if it has one.
    pub rows: Vec<Row>,
    /// The version that they are from.
    pub version: Version,
    /// What reading them took. It is zero for rows that were kept.
    pub cost: Cost,
    /// Keep this for as long as the rows.
    pub memory: ReadMemory,
}

/// What a read took. It is counted and not timed, so it does not depend on the load.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    /// The rows that cells visited, and a fixed number more for each request.
    pub rows: u64,
    /// About how many entries the whole view has.
    pub entries: u64,
    /// The most memory that the gateway held for it.
    pub peak_bytes: usize,
}

/// One version of every view. It stays readable while this or a clone lives, unless a fault ends it.
#[derive(Clone)]
pub struct Snapshot {
    pub(super) client: Client,
    pub(super) pin: Arc<Pin>,
    /// The streams that it cannot answer for, since it lacks a commit that was decided before it was asked for.
    pub(super) in_doubt: Vec<u64>,
}

impl Snapshot {
    /// The version's number.
    pub fn version(&self) -> Version {
        self.pin.version()
    }

    /// The version's logged time, in microseconds since the Unix epoch. It never falls.
    pub fn time_micros(&self) -> i64 {
        self.pin.time_micros()
    }

    /// The streams and views as they were when the snapshot was taken.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.pin.state.catalog.clone()
    }

    /// What a transaction depends on if it has read these views at this version.
    pub fn reads_of<'a>(&'a self, views: impl Iterator<Item = &'a View>) -> Reads {
        let (catalog, mut met) = (&self.pin.state.catalog, BTreeSet::new());
        let mut pending = Vec::from_iter(views);
        while let Some(view) = pending.pop() {
            for stream in view.streams().filter(|it| met.insert(it.id)) {
                let source = stream.view().and(catalog.view(&stream.name));
                pending.extend(source.map(Arc::as_ref));
            }
        }
        let stored = catalog.streams().map(|it| it.id);
        Reads {
            version: self.version(),
            streams: stored.filter(|it| met.contains(it)).collect(),
        }
    }

    /// The rows of `selection` at this version.
    pub async fn select(&self, selection: &Selection) -> Result<Vec<Row>, SqlError> {
        Ok(self.read(Read::Rows(selection)).await?.rows)
    }

    /// Reads at this version.
    pub async fn read(&self, read: Read<'_>) -> Result<Fetched, SqlError> {
        self.check_not_in_doubt(&read.rows().view)?;
        let (view, reading) = (&read.rows().view, self.with_retries(|| self.try_read(read)));
        let outcome = self.client.unless_lagging(view, reading).await;
        // A detached view has lost this version, and its reader should be told why. One that is only
        // behind has lost it to a fault, and its reader should try again.
        outcome.map_err(
            |error| match detached(&self.client.0.control.state(), view) {
                Some(lagging) if error.code == "40001" => lagging,
                _ => error,
            },
        )
    }

    /// The rows of `skewproof.producers` at this version.
    pub async fn producers(&self) -> Result<Vec<Row>, SqlError> {
        let shown = TopicSummaries::default().update(self.progress().await?);
        let rows = producers::rows(&self.pin.state.catalog, shown);
        Ok(rows.map(|(_, row)| row).collect())
    }

    /// Which records of each producer this version holds.
    pub async fn progress(&self) -> Result<Vec<Progress>, SqlError> {
        let remote = self.client.remote(&self.pin);
        self.with_retries(|| remote.progress(None).map_err(ReadError::Unavailable))
            .await
    }

    pub(super) async fn tallies(&self) -> Result<BTreeMap<u64, Tally>, SqlError> {
        let remote = self.client.remote(&self.pin);
        self.with_retries(|| remote.tallies().map_err(ReadError::Unavailable))
            .await
    }

    /// Fails if this version has the definitions of a commit, and not yet its records for something under `view`.
    pub(crate) fn check_no_half_commit(
        &self,
        view: &skewproof_query::View,
    ) -> Result<(), ReadError> {
        let state = &self.pin.state;
        let is_read = |stream: u64| {
            let beneath = state.layout.with_sources(Provider::of(state, view.id).view);
            view.streams().any(|it| it.id == stream)
                || (beneath.iter()).any(|it| it.logged_streams().contains(&stream))
        };
        if (state.commits.behind_catalog()).any(|it| is_read(it.stream)) {
            let why = "a commit has changed the catalog, and has yet to reach this view";
            return Err(ReadError::Unavailable(Unavailable(why.into())));
        }
        Ok(())
    }

    pub(super) async fn try_read(&self, read: Read<'_>) -> Result<Fetched, ReadError> {
        let Self { client, pin, .. } = self;
        // The view may have been replaced since the statement was bound, or since this version.
        let rebound = pin.state.catalog.rebind(read.rows())?;
        let (rows, state) = (
            rebound.as_ref().unwrap_or(read.rows()),
            client.0.control.state(),
        );
        if state.catalog.successor(&rows.view).is_none() {
            readable(&state, &rows.view)?;
        }
        self.check_no_half_commit(&rows.view)?;
        let cells = (client.remote(pin)).cells(Provider::of(&pin.state, rows.view.id), None)?;
        cells.check_complete()?;
        let rows = pin.state.provided(rows);
        let memory = ReadMemory::new(&client.0.pools.reads);
        let rows = match read {
            Read::Export(_, outlet) if is_export(&rows) => {
                let outcome = outlet.export(&rows, &cells, &memory).await;
                if matches!(&outcome, Err(ReadError::Sql(error)) if error.code == "40001") {
                    self.check_not_given_up()?;
                }
                outcome?
            }
            Read::Rows(_) | Read::Export(..) => {
                skewproof_serve::select(&rows, &cells, &memory).await?
            }
            Read::Aggregate(asked) => {
                let aggregation = Aggregation {
                    rows,
                    ..asked.clone()
                };
                skewproof_serve::aggregate(&aggregation, &cells, &memory).await?
            }
        };
        memory.finish()?;
        Ok(Fetched {
            rows,
            version: pin.version(),
            cost: Cost {
                peak_bytes: memory.peak_bytes(),
                ..cells.cost()
            },
            memory,
        })
    }

    pub(super) fn check_not_given_up(&self) -> Result<(), SqlError> {
        if self.pin.is_too_old() {
            let message = format!(
                "snapshot too old: version {} was given up, because reads and open transactions held too much memory",
                self.version()
            );
            return Err(SqlError::new("72000", message));
        }
        Ok(())
    }

    pub(super) async fn with_retries<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, SqlError>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let (mut refusals, deadline) = (0, Instant::now() + timing::READ_DEADLINE);
        loop {
            self.check_not_given_up()?;
            let started = Instant::now();
            let why = match attempt().await {
                Ok(answer) => return Ok(answer),
                Err(ReadError::Sql(error)) => return Err(error),
                Err(ReadError::Unavailable(Unavailable(why))) => why,
            };
            refusals += u32::from(started.elapsed() < timing::INQUIRY_INTERVAL);
            if refusals == MAX_QUICK_FAILURES || Instant::now() > deadline {
                let message = format!("version {} cannot be read: {why}", self.version());
                return Err(SqlError::new("40001", message));
            }
            sleep(timing::READ_RETRY_PAUSE).await;
        }
    }
}
