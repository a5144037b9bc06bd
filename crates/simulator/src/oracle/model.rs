//! Random views and queries, each with its SQL and a naive way to compute it.
//!
//! Nothing here comes from the engine but the type of a row.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_query::{Row, Value};

use super::range::Recent;
use crate::dice::Dice;

pub const STREAMS: [&str; 3] = ["r", "s", "t"];
const COLUMNS: [&str; 3] = ["a", "b", "v"];
const MEASURE: usize = 2;

/// Two join keys and a measure.
pub type Record = [Option<i64>; 3];

/// An alias, and a column of its stream.
type Column = (usize, usize);

pub fn stream_sql(name: &str, retention: Option<Duration>) -> String {
    let with = |retention: Duration| format!(" WITH (retention = '{} ms')", retention.as_millis());
    let options = retention.map(with).unwrap_or_default();
    format!("CREATE STREAM IF NOT EXISTS {name} (a BIGINT, b BIGINT, v INT){options}")
}

#[derive(Clone, Copy, Debug)]
enum Aggregate {
    Count,
    CountDistinct(Column),
    Sum(Column),
    Min(Column),
    Max(Column),
}

/// A view. Its columns are `c0`, `c1` and so on: the keys, then the aggregates.
#[derive(Debug)]
pub struct Model {
    pub name: String,
    /// The stream of each alias.
    aliases: Vec<usize>,
    /// Each joins a column to one of an earlier alias.
    equalities: Vec<(Column, Column)>,
    /// The first must be at most the second.
    ordered: Option<(Column, Column)>,
    ranges: Vec<Recent>,
    keys: Vec<Column>,
    /// With none, the view is a bag.
    aggregates: Vec<Aggregate>,
}

impl Model {
    pub fn draw(name: String, dice: &Dice) -> Self {
        let (size, equalities) = match dice.within(0..8) {
            0 => (1, vec![]),
            1 | 2 => (2, vec![((1, 0), (0, 1))]),
            // A chain.
            3 | 4 => (3, vec![((1, 0), (0, 1)), ((2, 0), (1, 1))]),
            // A triangle.
            5 => (
                3,
                vec![((1, 0), (0, 1)), ((2, 0), (1, 1)), ((2, 1), (0, 0))],
            ),
            // A star.
            6 => (3, vec![((1, 0), (0, 0)), ((2, 0), (0, 0))]),
            // A fact with two keys, a table for each key, and one for both.
            _ => {
                let both = [((1, 0), (0, 0)), ((1, 1), (0, 1))];
                (4, [both, [((2, 0), (0, 0)), ((3, 0), (0, 1))]].concat())
            }
        };
        let key = || (dice.within(0..size), dice.within(0..MEASURE));
        let measure = || (dice.within(0..size), MEASURE);
        let mut keys: Vec<_> = (0..dice.pick(&[0, 1, 1, 2, 2])).map(|_| key()).collect();
        keys.dedup();
        // A count of combinations shows any record that is lost or counted twice.
        let mut aggregates = vec![Aggregate::Count];
        aggregates.extend((0..dice.within(0..3)).map(|_| match dice.within(0..5) {
            0 => Aggregate::CountDistinct(key()),
            1 => Aggregate::Min(measure()),
            2 => Aggregate::Sum(measure()),
            _ => Aggregate::Max(measure()),
        }));
        if size <= 2 && dice.chance(0.3) {
            aggregates.clear();
            keys.push(measure());
        }
        Self {
            name,
            aliases: (0..size).map(|_| dice.within(0..STREAMS.len())).collect(),
            equalities,
            ordered: dice.chance(0.15).then(|| (measure(), measure())),
            ranges: Vec::new(),
            keys,
            aggregates,
        }
    }

    /// Limits some aliases to recent ranges, perhaps one of them twice. Only a view that limits them
    /// all can be built from a trimmed log.
    pub fn limit(&mut self, dice: &Dice) {
        let aliases = 0..self.aliases.len();
        let some = (0..dice.pick(&[0, 1, 1, 2, 4])).map(|_| dice.within(aliases.clone()));
        let mut limited: Vec<_> = some.collect();
        if dice.chance(0.4) {
            limited = aliases.collect();
        }
        let ranges = limited.into_iter().map(|alias| Recent::draw(alias, dice));
        self.ranges = ranges.collect();
    }

    /// Where each range starts at this time.
    pub fn bounds(&self, now_micros: i64) -> Vec<i64> {
        self.ranges
            .iter()
            .map(|range| range.bound(now_micros))
            .collect()
    }

    pub fn sql(&self) -> String {
        let name = |(alias, column): Column| format!("x{alias}.{}", COLUMNS[column]);
        let keys: Vec<_> = self.keys.iter().copied().map(name).collect();
        let aggregates = self.aggregates.iter().map(|aggregate| match *aggregate {
            Aggregate::Count => "COUNT(*)".into(),
            Aggregate::CountDistinct(column) => format!("COUNT(DISTINCT {})", name(column)),
            Aggregate::Sum(column) => format!("SUM({})", name(column)),
            Aggregate::Min(column) => format!("MIN({})", name(column)),
            Aggregate::Max(column) => format!("MAX({})", name(column)),
        });
        let outputs = keys.iter().cloned().chain(aggregates).enumerate();
        let outputs: Vec<_> = outputs.map(|(at, sql)| format!("{sql} AS c{at}")).collect();
        let tables = self.aliases.iter().enumerate();
        let tables = tables.map(|(alias, stream)| format!("{} x{alias}", STREAMS[*stream]));
        let compare =
            |(left, right), operator| format!("{} {operator} {}", name(left), name(right));
        let conditions: Vec<_> = (self.equalities.iter().map(|pair| compare(*pair, "=")))
            .chain(self.ordered.map(|pair| compare(pair, "<=")))
            .chain(self.ranges.iter().map(Recent::sql))
            .collect();
        let mut sql = format!(
            "CREATE MATERIALIZED VIEW IF NOT EXISTS {} AS SELECT {} FROM {}",
            self.name,
            outputs.join(", "),
            tables.collect::<Vec<_>>().join(", ")
        );
        if !conditions.is_empty() {
            sql += &format!(" WHERE {}", conditions.join(" AND "));
        }
        if !keys.is_empty() && !self.aggregates.is_empty() {
            sql += &format!(" GROUP BY {}", keys.join(", "));
        }
        sql
    }

    fn width(&self) -> usize {
        self.keys.len() + self.aggregates.len()
    }

    /// The view's rows over these records of each stream, sorted.
    pub fn evaluate(&self, streams: &[Vec<Record>], bounds: &[i64]) -> Vec<Row> {
        let mut groups: BTreeMap<Vec<Option<i64>>, Vec<Vec<&Record>>> = BTreeMap::new();
        if self.keys.is_empty() {
            groups.insert(Vec::new(), Vec::new());
        }
        for combination in self.join(streams, bounds) {
            let key = self.keys.iter().map(|key| value(&combination, *key));
            groups.entry(key.collect()).or_default().push(combination);
        }
        let mut rows = Vec::new();
        for (key, group) in groups {
            let totals = self.aggregates.iter().map(|total| total.over(&group));
            let row = key.into_iter().chain(totals);
            let row: Row = row.map(|v| v.map_or(Value::Null, Value::Int)).collect();
            let is_bag = self.aggregates.is_empty();
            rows.extend(std::iter::repeat_n(
                row,
                if is_bag { group.len() } else { 1 },
            ));
        }
        rows.sort();
        rows
    }

    fn join<'a>(&self, streams: &'a [Vec<Record>], bounds: &[i64]) -> Vec<Vec<&'a Record>> {
        let mut combinations = vec![Vec::new()];
        for (alias, stream) in self.aliases.iter().enumerate() {
            let links = self.equalities.iter().filter(|(own, _)| own.0 == alias);
            let mut index: BTreeMap<Vec<i64>, Vec<&Record>> = BTreeMap::new();
            let is_recent = |record: &&Record| {
                let mut ranges = self.ranges.iter().zip(bounds);
                ranges.all(|(range, bound)| {
                    range.alias != alias || range.keeps(record[MEASURE], *bound)
                })
            };
            for record in streams[*stream].iter().filter(is_recent) {
                if let Some(key) = links.clone().map(|(own, _)| record[own.1]).collect() {
                    index.entry(key).or_default().push(record);
                }
            }
            let mut longer = Vec::new();
            for before in &combinations {
                let key = links.clone().map(|(_, other)| value(before, *other));
                let partners = key
                    .collect::<Option<Vec<_>>>()
                    .and_then(|key| index.get(&key));
                let partners = partners.into_iter().flatten();
                longer.extend(partners.map(|partner| [&before[..], &[*partner]].concat()));
            }
            combinations = longer;
        }
        if let Some((low, high)) = self.ordered {
            combinations.retain(|c| {
                value(c, low)
                    .zip(value(c, high))
                    .is_some_and(|(l, h)| l <= h)
            });
        }
        combinations
    }
}

fn value(combination: &[&Record], (alias, column): Column) -> Option<i64> {
    combination[alias][column]
}

impl Aggregate {
    fn over(self, group: &[Vec<&Record>]) -> Option<i64> {
        let values = |column| group.iter().filter_map(move |c| value(c, column));
        match self {
            Self::Count => Some(group.len() as i64),
            Self::CountDistinct(column) => {
                Some(values(column).collect::<BTreeSet<_>>().len() as i64)
            }
            Self::Sum(column) => values(column).reduce(|a, b| a + b),
            Self::Min(column) => values(column).min(),
            Self::Max(column) => values(column).max(),
        }
    }
}

/// What a reader asks of a view.
#[derive(Clone, Copy, Debug)]
pub enum Query {
    All,
    /// The rows whose first column has this value.
    Slice(i64),
    /// The first few rows by the last column, descending, and then by the others.
    Top(usize),
}

impl Query {
    pub fn draw(dice: &Dice) -> Self {
        let (slice, top) = (Self::Slice(dice.within(0..4)), Self::Top(dice.within(1..6)));
        dice.pick(&[Self::All, Self::All, slice, top])
    }

    pub fn sql(self, view: &Model) -> String {
        let all = format!("SELECT * FROM {}", view.name);
        let last = view.width() - 1;
        match self {
            Self::All => all,
            Self::Slice(value) => format!("{all} WHERE c0 = {value}"),
            Self::Top(limit) => {
                let others: String = (0..last).map(|column| format!(", c{column}")).collect();
                format!("{all} ORDER BY c{last} DESC{others} LIMIT {limit}")
            }
        }
    }

    /// The answer, sorted, given the view's sorted rows.
    pub fn answer(self, rows: &[Row]) -> Vec<&Row> {
        let mut rows: Vec<_> = rows.iter().collect();
        match self {
            Self::All => {}
            Self::Slice(value) => rows.retain(|row| row[0] == Value::Int(value)),
            Self::Top(limit) => {
                rows.sort_by(|a, b| b.last().cmp(&a.last()));
                rows.truncate(limit);
                rows.sort();
            }
        }
        rows
    }
}
