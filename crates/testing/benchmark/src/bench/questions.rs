//! What dashboards and checks ask of each view. Keys are drawn from the feed's own records.

use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use rand::Rng;
use serde::Serialize;
use skewproof_feed::{Feed, SECOND, Settings};
use skewproof_load::schema;

/// The columns of a benchmark view.
pub struct Shape {
    pub view: &'static str,
    /// Its first grouping key, whose values are spread evenly over all 64 bits.
    pub key: &'static str,
    /// The column of the feed's last stream that has those values.
    key_source: &'static str,
    /// A second grouping key, which is then the one that gets hot.
    pub second_key: Option<&'static str>,
    rankings: &'static [&'static str],
}

const PEAKS: Shape = Shape {
    view: "peaks",
    key: "machine_id",
    key_source: "machine_id",
    second_key: Some("job_id"),
    rankings: &["max_cpu", "max_memory", "matches"],
};

static SHAPES: [Shape; 4] = [
    PEAKS,
    Shape {
        view: "task_peaks",
        ..PEAKS
    },
    Shape {
        view: "crossings",
        key: "item_id",
        key_source: "item_id",
        second_key: None,
        rankings: &["matches"],
    },
    Shape {
        view: "triangles",
        key: "vertex",
        key_source: "tail",
        second_key: None,
        rankings: &["matches"],
    },
];

/// The views of a feed that `--view` names.
pub fn shapes(settings: &Settings, names: &[String]) -> Result<Vec<&'static Shape>> {
    let in_feed =
        |shape: &&Shape| schema::definitions(settings).any(|view| view.name == shape.view);
    let mut shapes: Vec<_> = SHAPES.iter().filter(in_feed).collect();
    let known: Vec<_> = shapes.iter().map(|shape| shape.view).collect();
    match names {
        [] => shapes.truncate(1),
        [name] if name == "both" => {}
        _ if names.iter().all(|name| known.contains(&name.as_str())) => {
            shapes.retain(|shape| names.iter().any(|name| name == shape.view));
        }
        _ => bail!("this feed's views are: {}", known.join(", ")),
    }
    Ok(shapes)
}

/// The kinds of subscriber, whose staleness is measured apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    OneKey,
    JobTop,
    HotJobTop,
    OverallTop,
    /// The subscriber of one engineer's own view.
    Team,
    /// One of `--subscribers` whose gateway's connections all end and come back during the run.
    ReconnectingCrowd,
    /// One of `--subscribers` on another gateway.
    StayingCrowd,
}

impl Kind {
    pub fn is_crowd(self) -> bool {
        matches!(self, Self::ReconnectingCrowd | Self::StayingCrowd)
    }
}

/// What one subscriber watches.
#[derive(Clone)]
pub struct Question {
    pub shape: &'static Shape,
    pub kind: Kind,
    keys: Keys,
    /// Picks one of the rankings, or of the hot jobs.
    choice: usize,
    /// How many of one key's rows it shows, if not all.
    limit: Option<u32>,
}

/// The grouping keys of one record.
#[derive(Clone, Copy)]
pub struct Keys {
    pub first: i64,
    pub second: i64,
}

impl Question {
    /// Of every 14 subscribers, six watch one key, two a job, two the hot job and four the top.
    pub fn new(shape: &'static Shape, number: usize, keys: Keys) -> Self {
        let kind = match (number % 14, shape.second_key) {
            (0 | 4 | 8 | 12, _) => Kind::OverallTop,
            (2 | 9, Some(_)) => Kind::JobTop,
            (3 | 10, Some(_)) => Kind::HotJobTop,
            _ => Kind::OneKey,
        };
        Self {
            shape,
            kind,
            keys,
            choice: number,
            limit: None,
        }
    }

    /// The same, but one that watches a key shows only that many of its best rows.
    pub fn limited_to(self, limit: Option<u32>) -> Self {
        Self { limit, ..self }
    }

    /// The query at this time: those who watch the hot job follow it when it changes.
    pub fn sql(&self, feed: &Feed, micros: u64) -> String {
        let Shape {
            view,
            key,
            second_key,
            rankings,
            ..
        } = self.shape;
        match self.kind {
            Kind::OneKey => {
                let order = |(limit, second)| {
                    format!(" ORDER BY {} DESC, {second} LIMIT {limit}", rankings[0])
                };
                let order = self.limit.zip(*second_key).map(order);
                self.shape.rows_of(self.keys.first) + &order.unwrap_or_default()
            }
            Kind::JobTop => self.shape.top_of(self.keys.second),
            Kind::HotJobTop => {
                let hot = feed.hot_keys(micros);
                self.shape.top_of(
                    hot.get(self.choice / 7 % hot.len().max(1))
                        .copied()
                        .unwrap_or(self.keys.second),
                )
            }
            Kind::OverallTop | Kind::Team | Kind::ReconnectingCrowd | Kind::StayingCrowd => {
                // The keys break ties, so that only one answer is right.
                let ranking = rankings[self.choice % rankings.len()];
                let second = second_key
                    .map(|column| format!(", {column}"))
                    .unwrap_or_default();
                format!("SELECT * FROM {view} ORDER BY {ranking} DESC, {key}{second} LIMIT 50")
            }
        }
    }
}

impl Shape {
    /// The keys of a record from the second that starts at `micros`: likely ones are drawn more often.
    /// Keys that are hot then are passed over, if any others turn up.
    pub fn draw_keys(&self, feed: &Feed, micros: u64, random: &mut impl Rng) -> Keys {
        let last = feed.streams().len() - 1;
        let due = |micros| feed.streams()[last].due(micros);
        self.draw_keys_among(feed, due(micros)..=due(micros + SECOND), micros, random)
    }

    /// The same from among some records of the last stream.
    pub fn draw_keys_among(
        &self,
        feed: &Feed,
        indexes: std::ops::RangeInclusive<u64>,
        micros: u64,
        random: &mut impl Rng,
    ) -> Keys {
        let last = feed.streams().len() - 1;
        let records = feed.records(last, (0..32).map(|_| random.random_range(indexes.clone())));
        let value = |column: &str, row| records[column].as_primitive::<Int64Type>().value(row);
        let keys = |row| Keys {
            first: value(self.key_source, row),
            second: value(self.second_key.unwrap_or(self.key_source), row),
        };
        let hot = feed.hot_keys(micros);
        (0..records.num_rows())
            .map(keys)
            .find(|keys| !hot.contains(&keys.second))
            .unwrap_or(keys(0))
    }

    pub fn rows_of(&self, key: i64) -> String {
        format!("SELECT * FROM {} WHERE {} = {key}", self.view, self.key)
    }

    /// The best rows of one job.
    pub fn top_of(&self, job: i64) -> String {
        let Self { view, key, .. } = self;
        let (column, ranking) = (self.second_key.unwrap_or(key), self.rankings[0]);
        format!(
            "SELECT * FROM {view} WHERE {column} = {job} ORDER BY {ranking} DESC, {key} LIMIT 20"
        )
    }

    pub fn single_row(&self, keys: Keys) -> String {
        let second = self
            .second_key
            .map(|column| format!(" AND {column} = {}", keys.second));
        self.rows_of(keys.first) + &second.unwrap_or_default()
    }

    /// The rows whose first key is in an interval.
    pub fn slice(&self, keys: RangeInclusive<i64>) -> String {
        let (Self { view, key, .. }, (lowest, highest)) = (self, keys.into_inner());
        // The least BIGINT has no literal: it would be read as a NUMERIC.
        let bound = |value: i64| match value {
            i64::MIN => format!("{} - 1", value + 1),
            _ => value.to_string(),
        };
        let (lowest, highest) = (bound(lowest), bound(highest));
        format!("SELECT * FROM {view} WHERE {key} >= {lowest} AND {key} <= {highest}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subscribers_come_in_the_stated_mix() {
        let kind = |number| {
            Question::new(
                &SHAPES[0],
                number,
                Keys {
                    first: 0,
                    second: 0,
                },
            )
            .kind
        };
        let count = |wanted| (0..350).filter(|&number| kind(number) == wanted).count();
        let kinds = [
            Kind::OneKey,
            Kind::JobTop,
            Kind::HotJobTop,
            Kind::OverallTop,
        ];
        assert_eq!(kinds.map(count), [150, 50, 50, 100]);
    }
}
