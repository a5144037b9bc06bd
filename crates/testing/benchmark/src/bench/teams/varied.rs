//! `--team-mix varied`: hundreds of shapes of view, of which a few are popular.
//!
//! A *shape* fixes what a view joins, tests, groups by and computes. Each view draws a shape by Zipf's
//! law, and then constants, a spelling and some of the shape's aggregates of its own.

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use skewproof_feed::{Feed, OWNERS, PLATFORMS};
use skewproof_load::range::RecentRange;

use super::super::questions::{Keys, Shape as MainView};
use super::TeamView;

const SHAPES: usize = 400;
/// Constants for machines and jobs are drawn from this many records.
const KEYS: usize = 2000;

/// A stream of measurements, and the columns that can be measured.
type Fact = (&'static str, [&'static str; 2]);
const USAGE: Fact = ("task_usage", ["cpu", "memory"]);
const TASKS: Fact = ("task_events", ["cpu_request", "memory_request"]);

/// A stream that describes a fact's job or machine, and the column that joins them.
type Dimension = (&'static str, &'static str);
const JOBS: Dimension = ("job_events", "job_id");
const MACHINES: Dimension = ("machine_events", "machine_id");

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Aggregates of one stream.
    Single,
    /// The same, joined with the events of its jobs or machines.
    Joined,
    /// Groups that pass a threshold, as few do.
    Alert,
    /// Aggregates of `peaks`.
    RollUp,
    /// The greatest rows of `peaks`.
    Top,
    /// Jobs or machines that have events, and nothing of some kind in a fact.
    AntiJoin,
}

/// The kind of the shape of each rank, in a cycle, so that no seed changes the mix much.
#[rustfmt::skip]
const KINDS: [Kind; 25] = {
    use Kind::*;
    [
        Single, Joined, Alert, Single, Joined, Alert, Single, Joined, Single, Alert, Joined, RollUp, Single,
        Alert, Joined, Single, Alert, Joined, Top, Single, Alert, Joined, Single, RollUp, AntiJoin,
    ]
};

/// A condition on one column, without its constants.
#[derive(Clone, Copy)]
enum Test {
    Equal(&'static str),
    In(&'static str),
    Above(&'static str),
    Between(&'static str),
}

struct Shape {
    kind: Kind,
    fact: Fact,
    measured: &'static str,
    by: &'static str,
    dimension: Dimension,
    of_fact: Vec<Test>,
    of_dimension: Vec<Test>,
    range: RecentRange,
}

/// Draws one view's constants and spelling.
struct Author<'a> {
    random: &'a mut SmallRng,
    keys: &'a [Keys],
}

fn one_of<T: Copy>(items: &[T], random: &mut SmallRng) -> T {
    items[random.random_range(0..items.len())]
}

/// The ranges that views may have, none of which is longer than `longest`.
pub fn ranges(longest: RecentRange) -> [RecentRange; 3] {
    [1, 2, 5].map(|divisor| longest.divided_by(divisor))
}

/// What stands for the oldest `ts` of a range in a query for the reference.
pub fn start_of(range: RecentRange) -> String {
    format!("$start_{}s", range.step().as_secs())
}

/// Draws `count` views, of which the last fifth are made during the run. Those cannot need records
/// that have been trimmed, so they limit every stream to their range.
pub fn draw(
    feed: &Feed,
    main: &[&MainView],
    micros: u64,
    count: usize,
    range: RecentRange,
) -> Vec<TeamView> {
    let random = &mut SmallRng::seed_from_u64(feed.settings().seed);
    let keys =
        &Vec::from_iter((0..KEYS.min(count)).map(|_| main[0].draw_keys(feed, micros, random)));
    let has_peaks = main.iter().any(|it| it.view == "peaks");
    let kinds =
        (KINDS.into_iter()).filter(|it| has_peaks || !matches!(it, Kind::RollUp | Kind::Top));
    let shapes = Vec::from_iter(
        kinds
            .cycle()
            .take(SHAPES)
            .map(|it| Shape::draw(it, range, random)),
    );
    let popularity = WeightedIndex::new((1..=SHAPES).map(|rank| 1.0 / rank as f64));
    let popularity = popularity.expect("the weights are positive");
    let view = |number: usize| {
        let (shape, is_late) = (
            &shapes[popularity.sample(random)],
            number >= count - count / 5,
        );
        let author = &mut Author { random, keys };
        let (query, reference, order) = match shape.kind {
            Kind::Single | Kind::Joined | Kind::Alert => shape.aggregates(author, is_late),
            Kind::RollUp | Kind::Top => shape.over_peaks(author),
            Kind::AntiJoin => shape.anti_join(author),
        };
        TeamView {
            is_late,
            ..TeamView::new(number, &query, "", &reference, &order)
        }
    };
    (0..count).map(view).collect()
}

impl Shape {
    fn draw(kind: Kind, longest: RecentRange, random: &mut SmallRng) -> Self {
        use Test::*;
        let fact = one_of(&[USAGE, USAGE, TASKS], random);
        let (measured, tested) = (one_of(&fact.1, random), one_of(&fact.1, random));
        let (by, key) = one_of(
            &[("job_id", "machine_id"), ("machine_id", "job_id")],
            random,
        );
        let class = if fact == TASKS { "priority" } else { key };
        let tests = [
            Equal(key),
            Equal(class),
            In(key),
            In(class),
            Above(tested),
            Between(tested),
        ];
        let of_fact = match kind {
            Kind::Single => {
                let count = random.random_range(1..=2);
                tests.choose_multiple(random, count).copied().collect()
            }
            Kind::Joined if random.random_bool(0.3) => Vec::new(),
            Kind::Joined => vec![one_of(&tests, random)],
            Kind::Alert | Kind::AntiJoin => vec![Above(tested)],
            Kind::RollUp => vec![one_of(&[Equal(key), In(key), Above("max_cpu")], random)],
            Kind::Top => vec![one_of(&[Equal(key), In(key)], random)],
        };
        let (dimension, of_dimension) = match random.random_range(0..4) {
            0 => (JOBS, vec![Equal("owner")]),
            1 => (JOBS, vec![Equal("owner"), Equal("scheduling_class")]),
            2 => (JOBS, vec![In("owner")]),
            _ => (MACHINES, vec![Equal("platform")]),
        };
        let range = one_of(&ranges(longest), random);
        Self {
            kind,
            fact,
            measured,
            by,
            dimension,
            of_fact,
            of_dimension,
            range,
        }
    }

    /// The view's query, the reference's, and the order in which the subscriber watches its rows.
    /// The reference aggregates each stream before it joins them.
    fn aggregates(&self, author: &mut Author, is_late: bool) -> (String, String, String) {
        let Self {
            fact: (fact, _),
            measured,
            by,
            dimension: (events, key),
            ..
        } = *self;
        let (f, d) = one_of(&[("f", "d"), ("u", "e"), (fact, events)], author.random);
        let mut aggregates = vec![
            (
                format!("MAX({f}.{measured})"),
                "unranked(MAX(high))",
                "peak",
            ),
            ("COUNT(*)".into(), "SUM(f.n * d.n)", "matches"),
            (
                format!("MIN({f}.{measured})"),
                "unranked(MIN(low))",
                "trough",
            ),
            (
                format!("SUM({f}.task_index)"),
                "SUM(total * d.n)",
                "indexes",
            ),
        ];
        aggregates.truncate(one_of(&[1, 2, 2, 2, 2, 3, 4], author.random));
        if author.random.random_bool(0.3) {
            aggregates.shuffle(author.random);
        }
        let (mut written, of_fact) = author.conditions(f, &self.of_fact, Some(self.range));
        let (mut from, mut others) = (format!("{fact} {f}"), ", (SELECT 1 AS n) d".to_owned());
        if self.kind == Kind::Joined {
            let (more, tests) =
                author.conditions(d, &self.of_dimension, is_late.then_some(self.range));
            written.extend(more);
            from += &match author.random.random_range(0..3) {
                0 => format!(" JOIN {events} {d} USING ({key})"),
                1 => format!(" JOIN {events} {d} ON {d}.{key} = {f}.{key}"),
                _ => {
                    written.push(format!("{f}.{key} = {d}.{key}"));
                    format!(", {events} {d}")
                }
            };
            others = format!(
                "JOIN (SELECT {key} AS k, COUNT(*) AS n FROM {events} WHERE {tests} GROUP BY 1) d ON f.k = d.k"
            );
        }
        written.shuffle(author.random);
        let least = (self.kind == Kind::Alert).then(|| author.random.random_range(5..500));
        let having = |count| least.map_or(String::new(), |it| format!("HAVING {count} > {it}"));
        let own: String = aggregates
            .iter()
            .map(|it| format!(", {} AS {}", it.0, it.2))
            .collect();
        let merged: String = aggregates
            .iter()
            .map(|it| format!(", {} AS {}", it.1, it.2))
            .collect();
        let query = format!(
            "SELECT {f}.{by}{own} FROM {from} WHERE {} GROUP BY 1 {}",
            written.join(" AND "),
            having("COUNT(*)")
        );
        let reference = format!(
            "SELECT g AS {by}{merged} FROM (SELECT {by} AS g, {key} AS k, COUNT(*) AS n, \
               MAX(ranked({measured})) AS high, MIN(ranked({measured})) AS low, SUM(task_index) AS total \
             FROM {fact} WHERE {of_fact} GROUP BY 1, 2) f {others} GROUP BY 1 {}",
            having("SUM(f.n * d.n)")
        );
        (query, reference, format!("peak DESC, {by}"))
    }

    fn over_peaks(&self, author: &mut Author) -> (String, String, String) {
        let (by, (written, tests)) = (self.by, author.conditions("p", &self.of_fact, None));
        let query = |peak: &str, tests: &str| match self.kind {
            Kind::Top => format!(
                "SELECT machine_id, job_id, max_cpu AS peak FROM peaks p WHERE {tests} \
                 ORDER BY max_cpu DESC, machine_id, job_id LIMIT 10"
            ),
            _ => format!(
                "SELECT {by}, {peak} AS peak, COUNT(*) AS pairs FROM peaks p WHERE {tests} GROUP BY 1"
            ),
        };
        let order = if self.kind == Kind::Top {
            "machine_id, job_id"
        } else {
            by
        };
        (
            query("MAX(max_cpu)", &written.join(" AND ")),
            query("unranked(MAX(ranked(max_cpu)))", &tests),
            format!("peak DESC, {order}"),
        )
    }

    fn anti_join(&self, author: &mut Author) -> (String, String, String) {
        let ((fact, _), (events, key)) = (self.fact, self.dimension);
        let outer = author.conditions("e", &self.of_dimension, Some(self.range));
        let inner = author.conditions("f", &self.of_fact, Some(self.range));
        let query = |outer: &str, inner: &str| {
            format!(
                "SELECT e.{key}, COUNT(*) AS events FROM {events} e WHERE {outer} AND NOT EXISTS \
                 (SELECT 1 FROM {fact} f WHERE f.{key} = e.{key} AND {inner}) GROUP BY 1"
            )
        };
        (
            query(&outer.0.join(" AND "), &inner.0.join(" AND ")),
            query(&outer.1, &inner.1),
            format!("events DESC, {key}"),
        )
    }
}

impl Author<'_> {
    /// The conditions as the view writes them for `alias`, and their conjunction for the reference.
    fn conditions(
        &mut self,
        alias: &str,
        tests: &[Test],
        range: Option<RecentRange>,
    ) -> (Vec<String>, String) {
        let ranged = range.map(|it| (it.condition(alias), format!("ts >= {}", start_of(it))));
        let all = tests
            .iter()
            .map(|test| self.condition(alias, *test))
            .chain(ranged);
        let (written, plain): (Vec<_>, Vec<_>) = all.unzip();
        (written, plain.join(" AND "))
    }

    fn condition(&mut self, alias: &str, test: Test) -> (String, String) {
        // `#` stands for the column, and the first spelling is the reference's.
        let (column, spellings) = match test {
            Test::Equal(column) => {
                let it = self.constant(column);
                (
                    column,
                    [
                        format!("# = {it}"),
                        format!("{it} = #"),
                        format!("# IN ({it})"),
                    ],
                )
            }
            Test::In(column) => {
                let all = Vec::from_iter(
                    (0..self.random.random_range(2..=5)).map(|_| self.constant(column)),
                );
                let (list, tests) = (all.join(", "), all.join(" OR # = "));
                (
                    column,
                    [
                        format!("# IN ({list})"),
                        format!("(# = {tests})"),
                        format!("# = ANY (ARRAY[{list}])"),
                    ],
                )
            }
            Test::Above(column) => {
                let it = format!("{:.4}::float8", self.random.random_range(0.85..0.999));
                (
                    column,
                    [
                        format!("# > {it}"),
                        format!("{it} < #"),
                        format!("NOT # <= {it}"),
                    ],
                )
            }
            Test::Between(column) => {
                let low = self.random.random_range(0.0..0.98);
                let [low, high] = [low, low + self.random.random_range(0.001..0.02)]
                    .map(|it| format!("{it:.4}::float8"));
                (
                    column,
                    [
                        format!("# BETWEEN {low} AND {high}"),
                        format!("# >= {low} AND # <= {high}"),
                        format!("{high} >= # AND {low} <= #"),
                    ],
                )
            }
        };
        let written = &spellings[one_of(&[0, 0, 0, 1, 2], self.random)];
        (
            written.replace('#', &format!("{alias}.{column}")),
            spellings[0].replace('#', column),
        )
    }

    fn constant(&mut self, column: &str) -> String {
        match column {
            "machine_id" => one_of(self.keys, self.random).first.to_string(),
            "job_id" => one_of(self.keys, self.random).second.to_string(),
            "owner" => format!("'{}'", one_of(&OWNERS, self.random)),
            "platform" => format!("'{}'", one_of(&PLATFORMS, self.random)),
            "priority" => self.random.random_range(0..12).to_string(),
            _ => self.random.random_range(0..4).to_string(),
        }
    }
}
