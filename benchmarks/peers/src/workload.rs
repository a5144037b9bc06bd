//! A view and all its input, made before any clock starts.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use clap::ValueEnum;
use skewproof_feed::{Feed, SECOND, Settings, Variant};
use skewproof_query::{Catalog, View};
use skewproof_sql::Define;

use crate::columns::{bigints, ints, placed};
use crate::outcome::name;
use crate::{churn, tpch};

/// At two million events a second, a version has 80,000.
const VERSIONS_A_SECOND: u64 = 25;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Query {
    Peaks,
    TaskPeaks,
    Triangles,
    Q3,
    Q5,
}

impl Query {
    pub fn has_tasks(self) -> bool {
        matches!(self, Self::Peaks | Self::TaskPeaks)
    }
}

/// The streams whose records can leave.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Signed {
    All,
    /// All but the readings.
    Tables,
}

/// The records that arrive between two versions, by stream.
pub struct Version(pub Vec<(&'static str, RecordBatch)>);

impl Version {
    pub fn of(&self, stream: &str) -> &RecordBatch {
        let found = self.0.iter().find(|(name, _)| *name == stream);
        &found.expect("a stream of the workload").1
    }
}

pub struct Workload {
    pub query: Query,
    pub view: Arc<View>,
    /// Only of the streams that the view reads.
    pub versions: Vec<Version>,
    /// Each takes two rows, and counts as one event.
    replacements: usize,
}

impl Workload {
    pub fn new(query: Query, scale: f64) -> Result<Self> {
        let mut catalog = Catalog::default();
        let mut versions = match query {
            Query::Peaks | Query::TaskPeaks => feed(&mut catalog, Variant::Corvane, 10.0 * scale)?,
            Query::Triangles => feed(&mut catalog, Variant::Triangles, scale)?,
            Query::Q3 | Query::Q5 => tpch::versions(&mut catalog, scale)?,
        };
        let view = Arc::clone(catalog.view(&name(&query)).context("no such view")?);
        for Version(batches) in &mut versions {
            batches.retain(|(name, _)| view.aliases.iter().any(|alias| alias.stream.name == *name));
        }
        Ok(Self {
            query,
            view,
            versions,
            replacements: 0,
        })
    }

    /// Mixes deletions and replacements into some streams. No stream may have two aliases.
    pub fn sign(&mut self, signed: Signed) -> Result<()> {
        for alias in &mut Arc::make_mut(&mut self.view).aliases {
            let stream = Arc::make_mut(&mut alias.stream);
            stream.is_signed = signed == Signed::All || stream.name != "task_usage";
            if stream.is_signed {
                let batches = self.versions.iter().map(|it| it.of(&stream.name).clone());
                let (mixed, replacements) = churn::mix(&stream.name, &Vec::from_iter(batches))?;
                let places = self.versions.iter_mut().flat_map(|version| &mut version.0);
                let places = places.filter(|(name, _)| *name == stream.name);
                (places.zip(mixed)).for_each(|((_, place), batch)| *place = batch);
                self.replacements += replacements;
            }
        }
        Ok(())
    }

    pub fn events(&self) -> usize {
        let batches = self.versions.iter().flat_map(|version| &version.0);
        batches.map(|(_, batch)| batch.num_rows()).sum::<usize>() - self.replacements
    }

    /// How many tasks have a record that could join: usage, or an event that names a machine.
    pub fn tasks(&self) -> Option<usize> {
        self.query.has_tasks().then(|| {
            let mut tasks = HashSet::with_hasher(foldhash::fast::FixedState::default());
            for version in &self.versions {
                for batch in [version.of("task_events"), version.of("task_usage")] {
                    let (jobs, indexes) = (bigints(batch, "job_id"), ints(batch, "task_index"));
                    tasks.extend(placed(batch).map(|row| (jobs[row], indexes[row])));
                }
            }
            tasks.len()
        })
    }
}

fn feed(catalog: &mut Catalog, variant: Variant, seconds: f64) -> Result<Vec<Version>> {
    let settings = Settings {
        variant,
        ..Settings::default()
    };
    catalog.apply_all(settings.schema())?;
    let feed = Feed::new(settings);
    let tick = SECOND / VERSIONS_A_SECOND;
    let version = |number: u64| {
        let streams = feed.streams().iter().enumerate();
        let span = || number * tick..(number + 1) * tick;
        Version(
            streams
                .map(|(index, stream)| (stream.name, feed.between(index, span())))
                .collect(),
        )
    };
    Ok((0..(seconds * VERSIONS_A_SECOND as f64).round() as u64)
        .map(version)
        .collect())
}
