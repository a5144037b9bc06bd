//! Random views and queries, each with its SQL and a naive way to compute it.
//!
//! Nothing here comes from the engine but the type of a row.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use skewproof_query::{Row, Value};

use super::range::Recent;
use super::source::Source;
use crate::random::Random;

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

/// A match that could take millions of steps, and is charged so, but in fact takes few.
fn burden_sql((first, second): (usize, usize)) -> String {
    let long = |alias| format!("repeat('x', 8000 + coalesce(x{alias}.v, 0))");
    format!("{} NOT LIKE ('y' || {})", long(first), long(second))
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
#[derive(Clone, Debug)]
pub struct Model {
    pub name: String,
    /// The stream of each alias.
    aliases: Vec<usize>,
    /// The aliases that read another view instead of their stream.
    sources: BTreeMap<usize, Source>,
    /// The aliases that read a UNION ALL. Its second operand is this stream, or else the alias's own
    /// input again. It takes the records that have an even measure, and swaps their keys.
    unions: BTreeMap<usize, Option<usize>>,
    /// Each joins a column to one of an earlier alias.
    equalities: Vec<(Column, Column)>,
    /// The first must be at most the second.
    ordered: Option<(Column, Column)>,
    /// Each must have this value.
    constants: Vec<(Column, i64)>,
    ranges: Vec<Recent>,
    /// A condition that always holds, and is costly to compute from the measures of these aliases.
    burden: Option<(usize, usize)>,
    keys: Vec<Column>,
    /// With none, the view is a bag.
    aggregates: Vec<Aggregate>,
}

impl Model {
    pub fn draw(name: String, random: &Random) -> Self {
        let (size, equalities) = match random.within(0..8) {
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
        let key = || (random.within(0..size), random.within(0..MEASURE));
        let measure = || (random.within(0..size), MEASURE);
        let mut keys: Vec<_> = (0..random.pick(&[0, 1, 1, 2, 2])).map(|_| key()).collect();
        keys.dedup();
        // A count of combinations shows any record that is lost or counted twice.
        let mut aggregates = vec![Aggregate::Count];
        aggregates.extend((0..random.within(0..3)).map(|_| match random.within(0..5) {
            0 => Aggregate::CountDistinct(key()),
            1 => Aggregate::Min(measure()),
            2 => Aggregate::Sum(measure()),
            _ => Aggregate::Max(measure()),
        }));
        if size <= 2 && random.chance(0.3) {
            aggregates.clear();
            keys.push(measure());
        }
        Self {
            name,
            aliases: (0..size).map(|_| random.within(0..STREAMS.len())).collect(),
            sources: BTreeMap::new(),
            unions: BTreeMap::new(),
            equalities,
            ordered: random.chance(0.15).then(|| (measure(), measure())),
            constants: Vec::new(),
            ranges: Vec::new(),
            burden: None,
            keys,
            aggregates,
        }
    }

    /// A view that aggregates, and that sets one or two columns equal to constants.
    pub fn draw_template(random: &Random) -> Self {
        let mut views = std::iter::repeat_with(|| Self::draw(String::new(), random));
        let mut view = (views.find(|view| !view.aggregates.is_empty())).expect("it never ends");
        let column = |column| ((random.within(0..view.aliases.len()), column), 0);
        view.constants = (0..random.within(1..3)).map(column).collect();
        view
    }

    /// The same view with other constants. The second is mostly the same, so that it may be lifted late.
    pub fn instance(&self, name: String, random: &Random) -> Self {
        let mut view = Self {
            name,
            ..self.clone()
        };
        for ((_, constant), chance) in view.constants.iter_mut().zip([1.0, 0.2]) {
            if random.chance(chance) {
                *constant = random.within(0..4);
            }
        }
        view
    }

    /// Limits some aliases to recent ranges, perhaps one of them twice. Only a view that limits them
    /// all can be built from a trimmed log.
    pub fn limit(&mut self, random: &Random) {
        let aliases = 0..self.aliases.len();
        let some = (0..random.pick(&[0, 1, 1, 2, 4])).map(|_| random.within(aliases.clone()));
        let mut limited: Vec<_> = some.collect();
        if random.chance(0.4) {
            limited = aliases.collect();
        }
        let ranges = limited.into_iter().map(|alias| Recent::draw(alias, random));
        self.ranges = ranges.collect();
    }

    /// Makes the view costly without changing its rows: for routers if the condition reads one
    /// alias, and for workers if it reads two.
    pub fn burden(&mut self, random: &Random) {
        let last = self.aliases.len() - 1;
        self.burden = Some((0, random.pick(&[0, last, last]).min(1)));
    }

    /// Has at least one alias read one of `views`, if any of those is small enough to be joined.
    pub fn read_views(&mut self, views: &[Rc<Self>], random: &Random) {
        let is_small = |view: &&Rc<Self>| !view.aggregates.is_empty() || view.aliases.len() == 1;
        let views = Vec::from_iter(views.iter().filter(is_small).cloned());
        let Some(newest) = views.last() else {
            return;
        };
        let first = random.within(0..self.aliases.len());
        self.sources.insert(first, Source::draw(newest, random));
        for alias in (0..self.aliases.len()).filter(|it| *it != first && random.chance(0.4)) {
            (self.sources).insert(alias, Source::draw(&random.pick(&views), random));
        }
    }

    /// Has one or two aliases read unions. Returns whether one of those unites a view and a stream.
    pub fn read_unions(&mut self, random: &Random) -> bool {
        for _ in 0..random.within(1..3) {
            let stream = random.chance(0.7).then(|| random.within(0..STREAMS.len()));
            (self.unions).insert(random.within(0..self.aliases.len()), stream);
        }
        (self.unions.iter())
            .any(|(alias, stream)| stream.is_some() && self.sources.contains_key(alias))
    }

    /// The length of the longest chain of views that ends with this one.
    pub fn depth(&self) -> usize {
        let sources = self.sources.values().map(|source| source.view.depth());
        1 + sources.max().unwrap_or(0)
    }

    /// Where each range starts at this time, first its own and then those of the views that it reads.
    pub fn bounds(&self, now_micros: i64) -> Vec<i64> {
        let own = self.ranges.iter().map(|range| range.bound(now_micros));
        let sources = self.sources.values();
        Vec::from_iter(own.chain(sources.flat_map(|source| source.view.bounds(now_micros))))
    }

    pub fn sql(&self) -> String {
        self.sql_with_burden(true)
    }

    pub fn sql_with_burden(&self, has_burden: bool) -> String {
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
        let tables = tables.map(|(alias, stream)| {
            let own = match self.sources.get(&alias) {
                Some(source) => format!("({})", source.sql()),
                None => STREAMS[*stream].into(),
            };
            let Some(second) = self.unions.get(&alias) else {
                return format!("{own} x{alias}");
            };
            let second = second.map_or(own.as_str(), |stream| STREAMS[stream]);
            format!(
                "(SELECT a, b, v FROM {own} y UNION ALL \
                 SELECT b, a, v FROM {second} z WHERE v % 2 = 0) x{alias}"
            )
        });
        let compare =
            |(left, right), operator| format!("{} {operator} {}", name(left), name(right));
        let conditions: Vec<_> = (self.equalities.iter().map(|pair| compare(*pair, "=")))
            .chain(self.ordered.map(|pair| compare(pair, "<=")))
            .chain((self.constants.iter()).map(|(of, is)| format!("{} = {is}", name(*of))))
            .chain(self.ranges.iter().map(Recent::sql))
            .chain(self.burden.filter(|_| has_burden).map(burden_sql))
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

    /// The streams that it reads itself.
    pub fn streams(&self) -> impl Iterator<Item = usize> {
        let aliases = self.aliases.iter().enumerate();
        aliases
            .filter_map(|(alias, stream)| (!self.sources.contains_key(&alias)).then_some(*stream))
            .chain(self.unions.values().flatten().copied())
    }

    pub fn width(&self) -> usize {
        self.keys.len() + self.aggregates.len()
    }

    /// The view's rows over these records of each stream, sorted.
    pub fn evaluate(&self, streams: &[Vec<Record>], bounds: &[i64]) -> Vec<Row> {
        let mut groups: BTreeMap<Vec<Option<i64>>, Vec<Vec<&Record>>> = BTreeMap::new();
        if self.keys.is_empty() {
            groups.insert(Vec::new(), Vec::new());
        }
        let mut others = &bounds[self.ranges.len()..];
        let mut derived = BTreeMap::from_iter(self.sources.iter().map(|(alias, source)| {
            let own;
            (own, others) = others.split_at(source.view.bounds(0).len());
            (*alias, source.records(streams, own))
        }));
        for (alias, second) in &self.unions {
            let own =
                (derived.entry(*alias)).or_insert_with(|| streams[self.aliases[*alias]].clone());
            let second = second.map_or(&*own, |stream| &streams[stream]).iter();
            let even = second.filter(|[_, _, v]| v.is_some_and(|v| v % 2 == 0));
            own.extend(Vec::from_iter(even.map(|&[a, b, v]| [b, a, v])));
        }
        let inputs = self.aliases.iter().enumerate();
        let inputs =
            inputs.map(|(alias, stream)| &derived.get(&alias).unwrap_or(&streams[*stream])[..]);
        for combination in self.join(&Vec::from_iter(inputs), bounds) {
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

    /// The combinations of these records of each alias.
    fn join<'a>(&self, inputs: &[&'a [Record]], bounds: &[i64]) -> Vec<Vec<&'a Record>> {
        let mut combinations = vec![Vec::new()];
        for (alias, records) in inputs.iter().enumerate() {
            let links = self.equalities.iter().filter(|(own, _)| own.0 == alias);
            let mut index: BTreeMap<Vec<i64>, Vec<&Record>> = BTreeMap::new();
            let is_recent = |record: &&Record| {
                let mut ranges = self.ranges.iter().zip(bounds);
                ranges.all(|(range, bound)| {
                    range.alias != alias || range.keeps(record[MEASURE], *bound)
                })
            };
            for record in records.iter().filter(is_recent) {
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
        combinations.retain(|c| (self.constants.iter()).all(|(of, is)| value(c, *of) == Some(*is)));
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
    pub fn draw(random: &Random) -> Self {
        let (slice, top) = (
            Self::Slice(random.within(0..4)),
            Self::Top(random.within(1..6)),
        );
        random.pick(&[Self::All, Self::All, slice, top])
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
