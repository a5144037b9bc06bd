//! `--team-views`: the engineers' own views beside the main ones, each with one subscriber.
//!
//! When the feed has ended, every view is read at one version. Its subscriber must have had the same
//! rows, if it got that version. The reference checks all the views of the varied mix, and of the
//! others a sample, which no seed decides.

mod engineers;
mod varied;
mod views;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use arrow::array::Array;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::IteratorRandom;
use skewproof_feed::Feed;
use skewproof_load::prefix::Prefix;
use skewproof_load::range::RecentRange;
use skewproof_load::schema;
use skewproof_load::table::{Table, hold_version};
use tokio_postgres::Client;

use super::check::Check;
use super::digest::Digest;
use super::questions::Shape;
use super::trial::Trial;
use crate::reference::compare::difference;
use crate::reference::engine::{Engine, aggregated_first};
use crate::reference::sources::Selection;
pub use engineers::{Engineers, TeamFigures, Watched};
use views::Mix;

/// How many connections create the varied mix before the run.
const CREATORS: usize = 64;
/// How many queries the reference works on at once.
const CHECKED_AT_ONCE: usize = 8;
/// It generates up to this many records once for all of them, and otherwise again for each.
const MAX_RECORDS_IN_MEMORY: u64 = 100_000_000;
/// The log has been trimmed once the retention has passed and two more checkpoints have been taken.
const TRIMMED_AFTER: Duration = Duration::from_secs(25);

/// The flags that ask for team views.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct TeamOptions {
    /// How many views of their own the engineers have, each with a subscriber.
    #[arg(long, default_value_t = 0)]
    team_views: usize,
    /// Which of those to create.
    #[arg(long, value_enum, default_value_t = Mix::All)]
    team_mix: Mix,
    /// Their range.
    #[arg(long, default_value = "5m")]
    team_range: RecentRange,
    /// How many of them to compare with the reference: by default 20, or all of the varied mix.
    #[arg(long)]
    check_team_views: Option<usize>,
}

/// One engineer's view.
struct TeamView {
    name: String,
    /// The statement that creates it.
    definition: String,
    /// What its subscriber watches, and the same for the reference.
    watched: String,
    reference: String,
    /// Whether it is made during the run. Such views come last.
    is_late: bool,
}

impl TeamView {
    fn new(number: usize, query: &str, with: &str, reference: &str, order: &str) -> Self {
        let name = format!("team_{number}");
        Self {
            definition: format!("CREATE MATERIALIZED VIEW {name} AS {query}"),
            watched: format!("SELECT * FROM {name} ORDER BY {order} LIMIT 20"),
            reference: format!("{with}SELECT * FROM ({reference}) v ORDER BY {order} LIMIT 20"),
            is_late: false,
            name,
        }
    }
}

/// The team views of one run.
pub struct Teams {
    options: TeamOptions,
    views: Vec<TeamView>,
}

/// What each view's subscriber watches, as it was read at one version.
pub struct TeamReading {
    pub version: u64,
    prefix: Prefix,
    /// Where each range starts, the longest first.
    range_starts: Vec<(RecentRange, i64)>,
    /// The same for the main views.
    main_start: Option<i64>,
    /// `None` for a view that could not be read.
    answers: Vec<Option<Table>>,
}

impl Teams {
    /// The views that `options` ask for. Their keys are those of records from about `micros`.
    pub fn draw(options: TeamOptions, feed: &Feed, main: &[&Shape], micros: u64) -> Result<Self> {
        let mut views = Vec::new();
        if options.team_views > 0 {
            ensure!(
                main[0].second_key.is_some(),
                "--team-views reads tasks and usage, which this feed does not have"
            );
            ensure!(
                options.team_mix != Mix::Varied || !feed.settings().tables,
                "--team-mix varied has no form for --tables"
            );
            let (count, range) = (options.team_views, options.team_range);
            views = match options.team_mix {
                Mix::Varied => varied::draw(feed, main, micros, count, range),
                mix => views::draw(feed, main[0], micros, count, mix, range),
            };
        }
        Ok(Self { options, views })
    }

    /// The retention that the mix calls for, which is just long enough for its ranges.
    pub fn retention(&self) -> Option<Duration> {
        let range = self.options.team_range;
        self.is_varied()
            .then(|| range.time_to_fill() + range.step())
    }

    fn is_varied(&self) -> bool {
        self.options.team_mix == Mix::Varied
    }

    /// How many views are made before the run.
    pub fn early(&self) -> usize {
        self.views.partition_point(|view| !view.is_late)
    }

    /// When a view is made, in a run of this length, unless that is before it. Half of the late ones
    /// are spread over half of the time that is left after trimming, and the others come all at once.
    fn creation_micros(&self, number: usize, run: u64) -> Option<u64> {
        let place = number.checked_sub(self.early())? as u64;
        let first = ((self.retention()? + TRIMMED_AFTER).as_micros() as u64).min(run / 4 * 3);
        let (spread, late) = ((run - first) / 2, (self.views.len() - self.early()) as u64);
        Some(
            first
                + if place.is_multiple_of(2) {
                    spread * place / late
                } else {
                    spread / 3
                },
        )
    }

    /// Creates the early views. If there are any, the main ones are first made critical.
    pub async fn create(&self, connection: &Client, trial: &Trial) -> Result<()> {
        for Shape { view, .. } in trial.shapes.iter().filter(|_| !self.views.is_empty()) {
            let sql = format!("ALTER MATERIALIZED VIEW {view} SET (priority = 'critical')");
            connection.batch_execute(&sql).await.context(sql)?;
        }
        let (began, early) = (Instant::now(), &self.views[..self.early()]);
        // In the other mixes, a view may read an earlier one.
        let creators = if self.is_varied() { CREATORS } else { 1 };
        let create = async |first: usize| {
            let connection = trial.connect().await?;
            for TeamView { definition, .. } in early[first..].iter().step_by(creators) {
                connection
                    .batch_execute(definition)
                    .await
                    .with_context(|| definition.clone())?;
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all((0..creators.min(early.len())).map(create)).await?;
        if !early.is_empty() {
            eprintln!(
                "created {} team views in {:.1?}",
                early.len(),
                began.elapsed()
            );
        }
        Ok(())
    }

    pub async fn drop(&self, connection: &Client) -> Result<()> {
        for TeamView { name, .. } in self.views.iter().rev() {
            let sql = format!("DROP MATERIALIZED VIEW IF EXISTS {name} FORCE");
            connection.batch_execute(&sql).await.context(sql)?;
        }
        Ok(())
    }

    /// Reads every view, if there are any.
    pub async fn read(
        &self,
        connection: &Client,
        main_range: Option<RecentRange>,
    ) -> Result<Option<TeamReading>> {
        if self.views.is_empty() {
            return Ok(None);
        }
        let mut reading = TeamReading {
            version: hold_version(connection).await?,
            prefix: Prefix::read(connection).await?,
            range_starts: Vec::new(),
            main_start: None,
            answers: Vec::new(),
        };
        for range in varied::ranges(self.options.team_range) {
            (reading.range_starts).push((range, range.read_start(connection).await?.1));
        }
        if let Some(range) = main_range {
            reading.main_start = Some(range.read_start(connection).await?.1);
        }
        let live = "SELECT view FROM skewproof.views WHERE state = 'live'";
        let live = Table::read(connection, live).await?;
        let live = std::collections::BTreeSet::from_iter(live.rows().map(|[name]| name));
        for view in &self.views {
            reading
                .answers
                .push(match live.contains(&*view.name) || !self.is_varied() {
                    true => Some(Table::read(connection, &view.watched).await?),
                    false => None,
                });
        }
        connection.batch_execute("COMMIT").await?;
        Ok(Some(reading))
    }
}

impl TeamReading {
    /// Compares the reading with what the subscribers had, and with the reference.
    pub async fn check(&self, trial: &Trial, engineers: &[Watched]) -> Result<Check> {
        let (teams, mut differences, mut subscribers_compared) = (&trial.teams, Vec::new(), 0);
        let mut read = Vec::new();
        for ((view, answer), watched) in teams.views.iter().zip(&self.answers).zip(engineers) {
            let Some(answer) = answer else {
                continue;
            };
            read.push((view, answer));
            let mut receipts = watched.notes.receipts.iter();
            if let Some(receipt) = receipts.find(|receipt| receipt.version == self.version) {
                subscribers_compared += 1;
                if receipt.digest != digest(answer)? {
                    differences.push(format!("{}: its subscriber holds other rows", view.watched));
                }
            }
        }
        let all = if teams.is_varied() { read.len() } else { 20 };
        let sample = (read.into_iter()).choose_multiple(
            &mut rand::rng(),
            teams.options.check_team_views.unwrap_or(all),
        );
        let (engine, whole) = (
            self.reference(trial).await?,
            sample.len() == teams.views.len(),
        );
        let compare = async |(view, answer): (&TeamView, &Table)| {
            let fill_in = |sql: String, (range, start): &(_, i64)| {
                sql.replace(&varied::start_of(*range), &start.to_string())
            };
            let sql = self
                .range_starts
                .iter()
                .fold(view.reference.clone(), fill_in);
            let expected = engine.query(&sql).await.context(sql)?;
            let difference = difference(&expected, answer)?;
            anyhow::Ok((
                expected.num_rows(),
                difference.map(|it| format!("{}: {it}", view.definition)),
            ))
        };
        let outcomes = stream::iter(sample)
            .map(compare)
            .buffer_unordered(CHECKED_AT_ONCE);
        let outcomes: Vec<_> = outcomes.try_collect().await?;
        let rows = outcomes.iter().map(|(rows, _)| rows).sum();
        differences.extend(
            outcomes
                .into_iter()
                .filter_map(|(_, difference)| difference),
        );
        Ok(Check {
            is_sampled: false,
            version: self.version,
            records: self.prefix.records(),
            rows,
            rows_compared: rows,
            whole,
            subscribers_compared,
            differences,
        })
    }

    /// An engine that has the streams and tables as of this reading, and `peaks` if the varied mix may read it.
    async fn reference(&self, trial: &Trial) -> Result<Engine> {
        let (mut engine, mix) = (Engine::new(), trial.teams.options.team_mix);
        let selection = Selection {
            range_start: (!matches!(mix, Mix::Chained | Mix::Varied))
                .then_some(self.range_starts[0].1),
            ..Selection::default()
        };
        engine.add_feed(
            &trial.feed,
            &trial.producers.sending,
            &self.prefix,
            selection,
        )?;
        let catalog = schema::catalog(trial.feed.settings())?;
        for table in catalog.views().filter(|it| it.table().is_some()) {
            engine.add_view(&catalog, table, 0).await?;
        }
        if mix != Mix::Varied {
            return Ok(engine);
        }
        if self.prefix.records() <= MAX_RECORDS_IN_MEMORY {
            let generator = std::mem::replace(&mut engine, Engine::new());
            for stream in trial.feed.streams() {
                engine.add_rows(
                    stream.name,
                    &generator
                        .query(&format!("SELECT * FROM {}", stream.name))
                        .await?,
                )?;
            }
        }
        if trial.shapes.iter().any(|shape| shape.view == "peaks") {
            let start = self.main_start.unwrap_or(i64::MIN + 1);
            let peaks =
                aggregated_first(views::main_query(&trial.feed, "peaks")).unwrap_or_default();
            let peaks = format!(
                "WITH task_events AS (SELECT * FROM task_events WHERE ts >= {start}), \
                 task_usage AS (SELECT * FROM task_usage WHERE ts >= {start}) SELECT * FROM ({peaks}) p"
            );
            engine.add_rows("peaks", &engine.query(&peaks).await?)?;
        }
        Ok(engine)
    }
}

fn digest(answer: &Table) -> Result<Digest> {
    let mut digest = Digest::default();
    for row in 0..answer.len() {
        let fields = answer.0.iter();
        let fields = fields.map(|it| {
            if it.is_null(row) {
                "\\N"
            } else {
                it.value(row)
            }
        });
        digest.add_text(&Vec::from_iter(fields).join("\t"), 1)?;
    }
    Ok(digest)
}
