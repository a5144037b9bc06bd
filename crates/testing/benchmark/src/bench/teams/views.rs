//! The engineers' own views, drawn from a seed, each with the query by which the reference checks it.
//!
//! Three quarters come from ten templates and differ only in constants. Most of the rest aggregate one
//! stream under a filter of their own, and one in forty is a join that is like no other.
//! With `--tables` they read the tables in place of the streams of events, and only usage has a range.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skewproof_feed::{Feed, OWNERS, PLATFORMS};
use skewproof_load::range::RecentRange;
use skewproof_load::schema;

use super::super::questions::Shape;
use super::TeamView;
use crate::reference::engine::{aggregated_first, over_tables_if};

/// Which of the views to create.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// All of them.
    All,
    /// Only those from templates.
    Templates,
    /// Only the ten templates, without their filters. This is what sharing is measured against.
    Unfiltered,
    /// Only a view of each job's peak, which reads `peaks`, and from two views up, each owner's top ten
    /// over that. `peaks` must be one of the run's views, with no range.
    Chained,
    /// Hundreds of shapes over streams that have a retention. A fifth are made during the run.
    Varied,
}

/// One of Corvane's streams, and the alias by which every view knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Input(&'static str, &'static str);

const MACHINES: Input = Input("machine_events", "m");
const JOBS: Input = Input("job_events", "j");
const TASKS: Input = Input("task_events", "t");
const USAGE: Input = Input("task_usage", "u");

/// A view without its filters.
#[derive(Clone, Copy)]
enum Body {
    /// One of the main views.
    Main(&'static str),
    /// Each job's greatest reading and number of machines, from the view `peaks`.
    OverPeaks,
    /// The ten jobs of each owner that have the greatest peaks in the first team view.
    TopOfOwners,
    /// The greatest value of a column of tasks or usage and a count, by another column. Each record may
    /// first be joined with the events of its job or its machine.
    Peak {
        of: (Input, &'static str),
        by: &'static str,
        joined: Option<Input>,
    },
}

#[derive(Clone, Copy)]
enum Parameter {
    Owner,
    Class,
    Platform,
    Priority,
}

const fn peak(of: Input, column: &'static str, by: &'static str, joined: Option<Input>) -> Body {
    let of = (of, column);
    Body::Peak { of, by, joined }
}

#[rustfmt::skip]
const TEMPLATES: [(Body, &[Parameter]); 10] = {
    use Parameter::*;
    [
        (Body::Main("peaks"), &[Owner, Class]),
        (Body::Main("task_peaks"), &[Platform, Priority]),
        (peak(USAGE, "cpu", "job_id", Some(JOBS)), &[Owner, Class]),
        (peak(USAGE, "memory", "machine_id", Some(JOBS)), &[Owner]),
        (peak(USAGE, "cpu", "machine_id", Some(MACHINES)), &[Platform]),
        (peak(USAGE, "memory", "job_id", Some(MACHINES)), &[Platform]),
        (peak(TASKS, "cpu_request", "job_id", Some(JOBS)), &[Owner, Priority]),
        (peak(TASKS, "memory_request", "machine_id", Some(MACHINES)), &[Platform, Priority]),
        (peak(TASKS, "cpu_request", "machine_id", None), &[Priority]),
        (peak(TASKS, "memory_request", "job_id", None), &[Priority]),
    ]
};

/// What was drawn for one engineer's view.
struct Drawn {
    body: Body,
    /// Each is a condition that starts with a column of its stream.
    filters: Vec<(Input, String)>,
}

impl Parameter {
    fn draw(self, random: &mut impl Rng) -> (Input, String) {
        let mut one_of = |names: &[&'static str]| names.choose(random).copied().unwrap_or_default();
        match self {
            Self::Owner => (JOBS, format!("owner = '{}'", one_of(&OWNERS))),
            Self::Platform => (MACHINES, format!("platform = '{}'", one_of(&PLATFORMS))),
            Self::Class => (
                JOBS,
                format!("scheduling_class = {}", random.random_range(0..4)),
            ),
            Self::Priority => (TASKS, format!("priority = {}", random.random_range(0..12))),
        }
    }
}

/// Draws `count` views, of which `mix` keeps some. Their keys are of records from about `micros`.
pub fn draw(
    feed: &Feed,
    shape: &Shape,
    micros: u64,
    count: usize,
    mix: Mix,
    range: RecentRange,
) -> Vec<TeamView> {
    let random = &mut SmallRng::seed_from_u64(feed.settings().seed);
    let (joins, from_templates) = (count / 40, count * 3 / 4);
    let mut drawn = Vec::new();
    for &(body, parameters) in TEMPLATES.iter().cycle().take(from_templates) {
        drawn.push((body, parameters.iter().map(|it| it.draw(random)).collect()));
    }
    for number in 0..count - from_templates - joins {
        let keys = shape.draw_keys(feed, micros, random);
        let (high, divisor) = (
            random.random_range(0.9..0.999),
            random.random_range(50..500),
        );
        let (column, by, filter) = match number % 5 {
            0 => ("cpu", "job_id", format!("machine_id = {}", keys.first)),
            1 => ("cpu", "machine_id", format!("job_id = {}", keys.second)),
            2 => ("memory", "job_id", format!("cpu > {high:.4}")),
            3 => ("cpu", "machine_id", format!("memory > {high:.4}")),
            _ => (
                "memory",
                "machine_id",
                format!("machine_id % {divisor} = 0"),
            ),
        };
        drawn.push((peak(USAGE, column, by, None), vec![(USAGE, filter)]));
    }
    for number in 0..joins {
        let (fact, column) = [(USAGE, "cpu"), (TASKS, "cpu_request")][number % 2];
        let joined = [JOBS, MACHINES][number / 2 % 2];
        let filters = vec![
            (
                fact,
                format!("{column} > {:.3}", random.random_range(0.3..0.9)),
            ),
            (
                joined,
                format!("event_type < {}", random.random_range(1..3)),
            ),
        ];
        drawn.push((peak(fact, column, "job_id", Some(joined)), filters));
    }
    match mix {
        Mix::All | Mix::Varied => {}
        Mix::Chained => {
            let chain = [Body::OverPeaks, Body::TopOfOwners].into_iter().take(count);
            drawn = chain.map(|body| (body, Vec::new())).collect();
        }
        Mix::Templates => drawn.truncate(from_templates),
        Mix::Unfiltered => drawn = TEMPLATES.map(|(body, _)| (body, Vec::new())).into(),
    }
    let named = |(number, (body, filters))| {
        let drawn = Drawn { body, filters };
        let (with, reference) = drawn.reference(feed);
        let [query, with, reference] = [drawn.query(feed, range), with, reference]
            .map(|sql| over_tables_if(feed.settings().tables, &sql));
        TeamView::new(number, &query, &with, &reference, &drawn.order())
    };
    drawn.into_iter().enumerate().map(named).collect()
}

fn key_of(dimension: Input) -> &'static str {
    if dimension == JOBS {
        "job_id"
    } else {
        "machine_id"
    }
}

/// The SELECT of one of the main views.
pub fn main_query(feed: &Feed, view: &str) -> &'static str {
    let mut definitions = schema::definitions(feed.settings());
    (definitions.find(|definition| definition.name == view)).map_or("", |it| it.sql)
}

/// Each owner's ten jobs that come first by `order`, given a relation of jobs and their peaks.
fn top_of_owners(job_peaks: &str, order: &str) -> String {
    format!(
        "SELECT owner, job_id, peak, CAST(place AS BIGINT) AS place FROM (\
           SELECT owner, p.job_id, peak, \
             row_number() OVER (PARTITION BY owner ORDER BY {order} DESC, p.job_id) AS place \
           FROM {job_peaks} p JOIN (SELECT DISTINCT job_id, owner FROM job_events) j \
             ON j.job_id = p.job_id\
         ) ranked WHERE place <= 10"
    )
}

impl Drawn {
    /// Its SELECT.
    fn query(&self, feed: &Feed, range: RecentRange) -> String {
        let filters = self.filters.iter();
        let filters = filters.map(|(Input(_, alias), filter)| format!("{alias}.{filter}"));
        let mut conditions: Vec<_> = filters.collect();
        let range_of = |input: Input| {
            (input == USAGE || !feed.settings().tables).then(|| range.condition(input.1))
        };
        let query = match self.body {
            Body::Main(view) => {
                conditions.extend([TASKS, USAGE].into_iter().filter_map(range_of));
                let (_, query) = main_query(feed, view).split_once(" AS").unwrap_or_default();
                query.to_owned()
            }
            Body::OverPeaks => {
                let query = "SELECT job_id, MAX(max_cpu) AS peak, COUNT(*) AS machines FROM peaks";
                return format!("{query} GROUP BY 1");
            }
            Body::TopOfOwners => return top_of_owners("team_0", "peak"),
            Body::Peak { of, by, joined } => {
                let (Input(stream, alias), column) = of;
                conditions.extend(range_of(of.0));
                let join =
                    joined.map(|it| format!("JOIN {} {} USING ({})", it.0, it.1, key_of(it)));
                format!(
                    "SELECT {alias}.{by}, MAX({alias}.{column}) AS peak, COUNT(*) AS matches \
                     FROM {stream} {alias} {} GROUP BY 1",
                    join.unwrap_or_default()
                )
            }
        };
        let filtered = format!("WHERE {} GROUP BY", conditions.join(" AND "));
        query.replace("GROUP BY", &filtered)
    }

    /// The order in which its subscriber watches it.
    fn order(&self) -> String {
        match self.body {
            Body::Main(_) => "max_cpu DESC, machine_id, job_id".to_owned(),
            Body::OverPeaks => "peak DESC, job_id".to_owned(),
            Body::TopOfOwners => "peak DESC, job_id, owner".to_owned(),
            Body::Peak { by, .. } => format!("peak DESC, {by}"),
        }
    }

    /// A WITH clause and a query for the reference, over streams that have only the records in the range.
    /// Each stream is aggregated before it is joined, since the joins are too large to enumerate.
    fn reference(&self, feed: &Feed) -> (String, String) {
        let job_peaks = || {
            format!(
                "SELECT job_id, unranked(MAX(ranked(max_cpu))) AS peak, COUNT(*) AS machines \
                 FROM ({}) p GROUP BY 1",
                aggregated_first(main_query(feed, "peaks")).unwrap_or_default()
            )
        };
        let view = match self.body {
            Body::Main(view) => aggregated_first(main_query(feed, view)).unwrap_or_default(),
            Body::OverPeaks => job_peaks(),
            Body::TopOfOwners => top_of_owners(&format!("({})", job_peaks()), "ranked(peak)"),
            Body::Peak { of, by, joined } => {
                let (Input(stream, _), column) = of;
                let peak = format!("MAX(ranked({column})) AS peak, COUNT(*) AS n FROM {stream}");
                let from = match joined.map(|it| (it.0, key_of(it))) {
                    None => format!("(SELECT {by} AS g, {peak} GROUP BY 1) f, (SELECT 1 AS n) d"),
                    Some((events, key)) => format!(
                        "(SELECT {by} AS g, {key} AS k, {peak} GROUP BY 1, 2) f JOIN \
                         (SELECT {key} AS k, COUNT(*) AS n FROM {events} GROUP BY 1) d ON f.k = d.k"
                    ),
                };
                format!(
                    "SELECT g AS {by}, unranked(MAX(peak)) AS peak, SUM(f.n * d.n) AS matches \
                     FROM {from} GROUP BY 1"
                )
            }
        };
        let filtered = [MACHINES, JOBS, TASKS, USAGE].map(|input| {
            let own = self.filters.iter().filter(|(of, _)| *of == input);
            let conditions: String = own.map(|(_, filter)| format!(" AND {filter}")).collect();
            format!("{0} AS (SELECT * FROM {0} WHERE true{conditions})", input.0)
        });
        (format!("WITH {} ", filtered.join(", ")), view)
    }
}
