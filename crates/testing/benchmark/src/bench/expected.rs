//! The reference's answers to the benchmark's queries, computed in bounded memory.
//!
//! A long run has hundreds of millions of tasks, which is too many to aggregate at once. Corvane's
//! views group by job, and every stream but the machines' has a job, so the jobs can be dealt into
//! passes whose rows are independent. Each query is asked of each pass. The queries only filter, sort
//! and limit, so asking one again of its answers from all the passes gives its answer on the whole view.
//! That holds for a maximum by job too. Only a count has to be added up.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use skewproof_feed::Feed;
use skewproof_load::prefix::Prefix;
use skewproof_load::produce::Sending;
use skewproof_load::schema;

use super::pollers::panels::{COUNT, JOB_MINUTES, JOB_MINUTES_REFERENCE};
use super::questions::Shape;
use super::sample::Sample;
use crate::reference::engine::Engine;
use crate::reference::sources::{Selection, made_again};
use crate::reference::tasks::Tasks;

/// In the `lifecycle` feed these have about 30 million tasks.
const RECORDS_PER_PASS: u64 = 400_000_000;
/// A preloaded record has as many tasks as this many ordinary ones.
pub const PRELOADED_WEIGHT: u64 = 7;
/// That stream's position in Corvane's feeds.
const TASK_EVENTS: usize = 2;

/// What the views hold at one version.
pub struct Contents<'a> {
    pub feed: &'a Arc<Feed>,
    pub sending: &'a Sending,
    pub shapes: &'a [&'static Shape],
    pub prefix: &'a Prefix,
    /// The oldest `ts` of the tasks and usage that count, if the views have a range.
    pub range_start: Option<i64>,
}

pub struct Expected<'a> {
    /// How many rows the views have.
    pub rows: usize,
    pub answers: BTreeMap<&'a str, RecordBatch>,
}

impl Contents<'_> {
    /// The answers to `queries`.
    pub async fn answer<'q>(&self, queries: &[&'q str]) -> Result<Expected<'q>> {
        self.answer_in(self.passes(), None, queries).await
    }

    /// The same from only the rows of `sample`, and some that are incomplete.
    pub async fn answer_from<'q>(
        &self,
        sample: Sample,
        queries: &[&'q str],
    ) -> Result<Expected<'q>> {
        let (parts, sample) = (Engine::new().parallelism(), Arc::new(sample));
        let selection = Selection {
            range_start: self.range_start,
            ..Selection::default()
        };
        let events = made_again(
            self.feed,
            TASK_EVENTS,
            self.sending,
            self.prefix,
            selection,
            parts,
        )?;
        let is_wanted = move |machine, job| sample.has(machine, job);
        let tasks = Tasks::placed((0..parts).map(events), is_wanted).await?;
        self.answer_in(1, Some(tasks), queries).await
    }

    fn passes(&self) -> u64 {
        if self.shapes.iter().any(|shape| shape.second_key.is_none()) {
            return 1;
        }
        let streams = self.feed.streams().iter();
        let records = match self.range_start {
            Some(start) => {
                let expired_by = u64::try_from(start - self.feed.first_ts()).unwrap_or(0);
                let ranged = streams.filter(|stream| !stream.is_table);
                let expired = ranged.map(|stream| stream.due(expired_by)).sum();
                self.prefix.records().saturating_sub(expired)
            }
            None => {
                let preloaded: u64 = streams.map(|stream| stream.preloaded).sum();
                self.prefix.records() + (PRELOADED_WEIGHT - 1) * preloaded
            }
        };
        records.div_ceil(RECORDS_PER_PASS).max(1)
    }

    async fn answer_in<'q>(
        &self,
        passes: u64,
        tasks: Option<Arc<Tasks>>,
        queries: &[&'q str],
    ) -> Result<Expected<'q>> {
        let catalog = schema::catalog(self.feed.settings())?;
        let mut parts: BTreeMap<_, _> = queries.iter().map(|&sql| (sql, Vec::new())).collect();
        let mut rows = 0;
        for pass in 0..passes {
            let selection = Selection {
                range_start: self.range_start,
                jobs: (passes > 1).then_some((pass, passes)),
                tasks: tasks.clone(),
            };
            let engine = Engine::new();
            engine.add_feed(self.feed, self.sending, self.prefix, selection)?;
            for shape in self.shapes {
                let view = catalog.view(shape.view).context("a view is missing")?;
                rows += engine.add_view(&catalog, view, 0).await?;
            }
            if queries.iter().any(|sql| sql.contains(JOB_MINUTES)) {
                let rows = engine.query(JOB_MINUTES_REFERENCE).await?;
                engine.add_table(JOB_MINUTES, rows.schema(), vec![vec![rows]])?;
            }
            for (sql, parts) in &mut parts {
                parts.push(engine.query(sql).await?);
            }
        }
        let mut answers = BTreeMap::new();
        for (sql, parts) in parts {
            answers.insert(sql, self.merge(sql, parts).await?);
        }
        Ok(Expected { rows, answers })
    }

    async fn merge(&self, sql: &str, mut parts: Vec<RecordBatch>) -> Result<RecordBatch> {
        parts.sort_by_key(|part| part.num_rows() == 0);
        parts.truncate(parts.partition_point(|part| part.num_rows() > 0).max(1));
        if parts.len() == 1 {
            return Ok(parts.remove(0));
        }
        let engine = Engine::new();
        // The query reads only one of these names.
        for view in (self.shapes.iter().map(|shape| shape.view)).chain([JOB_MINUTES]) {
            engine.add_table(view, parts[0].schema(), vec![parts.clone()])?;
        }
        engine
            .query(&sql.replace(COUNT, "SELECT SUM(n) AS n"))
            .await
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;
    use skewproof_feed::{SECOND, Settings, Variant};
    use skewproof_query::Catalog;
    use skewproof_sql::Define;

    use super::super::digest::Digest;
    use super::super::pollers::panels::{Panel, Variables};
    use super::super::questions::{self, Question};
    use super::*;
    use skewproof_load::range::RecentRange;

    /// The other side is the view with its range as written, on every record, in one pass.
    #[tokio::test(flavor = "multi_thread")]
    async fn passes_over_a_range_give_the_answers_of_the_view_as_written() -> Result<()> {
        compare_with_the_view_as_written(false).await?;
        compare_with_the_view_as_written(true).await
    }

    async fn compare_with_the_view_as_written(tables: bool) -> Result<()> {
        let feed = &Arc::new(Feed::new(Settings {
            variant: Variant::Lifecycle,
            tables,
            rate: 1000,
            producers: 1,
            shift_every: 20,
            shrink: 200,
            ..Settings::default()
        }));
        let (sending, mut prefix) = (&Sending::default(), Prefix::default());
        for stream in feed.streams() {
            prefix.insert(stream.name, "p0", 0..stream.due(100 * SECOND), drop);
        }
        let range: RecentRange = "72s".parse()?;
        let now = feed.first_ts() + 99 * SECOND as i64;
        let (literal, mut catalog) = (Engine::new(), Catalog::default());
        literal.add_feed(feed, sending, &prefix, Selection::default())?;
        for definition in schema::definitions(feed.settings()) {
            catalog.apply(&definition.limited(Some(range), None))?;
        }
        let mut rows = 0;
        for view in catalog.views().filter(|view| view.table().is_none()) {
            rows += literal.add_view(&catalog, view, now).await?;
        }

        let shapes = &questions::shapes(feed.settings(), &["both".into()])?;
        let mut queries = Vec::new();
        for &shape in shapes {
            let keys = shape.draw_keys(feed, 90 * SECOND, &mut rand::rng());
            let question = |number| Question::new(shape, number, keys).sql(feed, 90 * SECOND);
            queries.extend((0..9).map(question));
            queries.push(shape.slice(i64::MIN..=i64::MAX));
            let variables = Variables::draw(shape, feed, 90 * SECOND, &mut rand::rng());
            let panels = Panel::ALL.into_iter().filter(|it| *it != Panel::JobMinutes);
            queries.extend(panels.map(|panel| panel.sql(&variables, feed, 90 * SECOND)));
        }
        let contents = Contents {
            feed,
            sending,
            shapes,
            prefix: &prefix,
            range_start: Some(range.start_at(now)),
        };
        let queries = Vec::from_iter(queries.iter().map(String::as_str));
        let expected = contents.answer_in(3, None, &queries).await?;
        assert!(rows > 500 && expected.rows == rows, "{rows}");
        let hot_jobs = feed.hot_keys(90 * SECOND).into_iter().collect();
        let (mut sample, mut sampled) = (Sample::default(), Vec::new());
        for (sql, answer) in &expected.answers {
            if sql.starts_with("SELECT * FROM") && !sql.contains(">=") {
                let shown = answer["machine_id"].as_primitive::<Int64Type>().values();
                sample.add(sql, &hot_jobs, shown.iter().copied());
                sampled.push(*sql);
            }
        }
        let from_sample = contents.answer_from(sample, &sampled).await?;
        assert!(sampled.len() > 8 && from_sample.rows < rows);
        for (sql, answer) in expected.answers.into_iter().chain(from_sample.answers) {
            let literal = literal.query(sql).await?;
            assert_eq!(Digest::of(&answer)?, Digest::of(&literal)?, "{sql}");
        }
        Ok(())
    }
}
