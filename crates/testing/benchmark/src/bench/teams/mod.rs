//! `--team-views`: the engineers' own views beside the main ones, each with one subscriber.
//!
//! When the feed has ended, every view is read at one version. Its subscriber must have had the same
//! rows, if it got that version. The reference has to generate the feed again for each view, so it
//! checks only a sample of them, which no seed decides.

mod views;

use anyhow::{Context, Result, ensure};
use arrow::array::Array;
use rand::seq::IteratorRandom;
use skewproof_feed::Feed;
use skewproof_load::prefix::Prefix;
use skewproof_load::range::RecentRange;
use skewproof_load::table::{Table, hold_version};
use tokio_postgres::Client;

use super::check::Check;
use super::dashboards::Notes;
use super::digest::Digest;
use super::questions::Shape;
use super::trial::Trial;
use crate::reference::compare::difference;
use crate::reference::engine::Engine;
use crate::reference::sources::Selection;
use views::{Mix, TeamView};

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
    /// How many of them to compare with the reference.
    #[arg(long, default_value_t = 20)]
    check_team_views: usize,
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
    range_start: i64,
    answers: Vec<Table>,
}

impl Teams {
    /// The views that `options` ask for. Their keys are those of records from about `micros`.
    pub fn draw(options: TeamOptions, feed: &Feed, shape: &Shape, micros: u64) -> Result<Self> {
        let mut views = Vec::new();
        if options.team_views > 0 {
            ensure!(
                shape.second_key.is_some() && !feed.settings().tables,
                "--team-views reads streams of tasks and usage, which this feed does not have"
            );
            views = views::draw(feed, shape, micros, options.team_views, options.team_mix);
        }
        Ok(Self { options, views })
    }

    /// Creates the views. If there are any, the `main` ones are first made critical.
    pub async fn create(&self, connection: &Client, feed: &Feed, main: &[&Shape]) -> Result<()> {
        for Shape { view, .. } in main.iter().filter(|_| !self.views.is_empty()) {
            let sql = format!("ALTER MATERIALIZED VIEW {view} SET (priority = 'critical')");
            connection.batch_execute(&sql).await.context(sql)?;
        }
        for view in &self.views {
            let sql = view.definition(feed, self.options.team_range);
            connection.batch_execute(&sql).await.context(sql)?;
        }
        Ok(())
    }

    pub async fn drop(&self, connection: &Client) -> Result<()> {
        for TeamView { name, .. } in self.views.iter().rev() {
            let sql = format!("DROP MATERIALIZED VIEW {name} FORCE");
            connection.batch_execute(&sql).await.context(sql)?;
        }
        Ok(())
    }

    /// What each subscriber watches.
    pub fn queries(&self) -> impl Iterator<Item = String> {
        self.views.iter().map(|view| view.top(&view.name))
    }

    /// Reads every view, if there are any.
    pub async fn read(&self, connection: &Client) -> Result<Option<TeamReading>> {
        if self.views.is_empty() {
            return Ok(None);
        }
        let mut reading = TeamReading {
            version: hold_version(connection).await?,
            prefix: Prefix::read(connection).await?,
            range_start: self.options.team_range.read_start(connection).await?.1,
            answers: Vec::new(),
        };
        for sql in self.queries() {
            reading.answers.push(Table::read(connection, &sql).await?);
        }
        connection.batch_execute("COMMIT").await?;
        Ok(Some(reading))
    }
}

impl TeamReading {
    /// Compares the reading with what the subscribers had, and a sample of it with the reference.
    pub async fn check(&self, trial: &Trial, subscribers: &[Notes]) -> Result<Check> {
        let (teams, mut differences, mut subscribers_compared) = (&trial.teams, Vec::new(), 0);
        for (sql, answer) in teams.queries().zip(&self.answers) {
            let own = subscribers.iter().filter(|notes| notes.queries[0] == sql);
            let mut receipts = own.flat_map(|notes| &notes.receipts);
            if let Some(receipt) = receipts.find(|receipt| receipt.version == self.version) {
                subscribers_compared += 1;
                if receipt.digest != digest(answer)? {
                    differences.push(format!("{sql}: its subscriber holds other rows"));
                }
            }
        }
        let (engine, mut rows) = (Engine::new(), 0);
        let selection = Selection {
            range_start: (teams.options.team_mix != Mix::Chained).then_some(self.range_start),
            ..Selection::default()
        };
        engine.add_feed(
            &trial.feed,
            &trial.producers.sending,
            &self.prefix,
            selection,
        )?;
        let all = teams.views.iter().zip(&self.answers);
        let sample = all.choose_multiple(&mut rand::rng(), teams.options.check_team_views);
        for (view, answer) in sample {
            let expected = engine.query(&view.reference(&trial.feed)).await?;
            rows += expected.num_rows();
            if let Some(difference) = difference(&expected, answer)? {
                let sql = view.definition(&trial.feed, teams.options.team_range);
                differences.push(format!("{sql}: {difference}"));
            }
        }
        Ok(Check {
            version: self.version,
            records: self.prefix.records(),
            rows,
            rows_compared: rows,
            whole: false,
            subscribers_compared,
            differences,
        })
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
