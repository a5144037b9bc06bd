//! What a dashboard that polls asks, written as Grafana would send it.

use arrow::temporal_conversions::timestamp_us_to_datetime;
use rand::Rng;
use serde::Serialize;
use skewproof_feed::{Feed, SECOND};

use crate::bench::questions::Shape;

/// The view that the panel with a time range reads.
pub const JOB_MINUTES: &str = "job_minutes";
/// Its definition, without a range.
pub const JOB_MINUTES_SQL: &str = "CREATE MATERIALIZED VIEW job_minutes AS \
    SELECT u.job_id, date_trunc('minute', to_timestamp(u.ts / 1e6)) AS minute, \
    MAX(u.cpu) AS max_cpu, COUNT(*) AS readings FROM task_usage u GROUP BY 1, 2";
/// Its rows, for the reference.
pub const JOB_MINUTES_REFERENCE: &str = "SELECT job_id, \
    to_timestamp_micros(ts - ts % 60000000) AS minute, unranked(MAX(ranked(cpu))) AS max_cpu, \
    COUNT(*) AS readings FROM task_usage GROUP BY 1, 2";
/// How the query that counts a view's rows begins.
pub const COUNT: &str = "SELECT COUNT(*) AS n";

const TIME_RANGE_MICROS: i64 = 600 * SECOND as i64;

/// One of a dashboard's seven queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Panel {
    OverallTop,
    OneMachine,
    JobTop,
    ListedJobsTop,
    TopJobs,
    Count,
    JobMinutes,
}

/// What a dashboard's user has chosen.
#[derive(Clone)]
pub struct Variables {
    pub shape: &'static Shape,
    machine: i64,
    /// The first is for the panels of one job.
    jobs: [i64; 5],
    /// Whether the job that is hot takes the first one's place.
    follows_hot_job: bool,
}

impl Variables {
    pub fn draw(shape: &'static Shape, feed: &Feed, micros: u64, random: &mut impl Rng) -> Self {
        let keys = [(); 5].map(|()| shape.draw_keys(feed, micros, random));
        Self {
            shape,
            machine: keys[0].first,
            jobs: keys.map(|keys| keys.second),
            follows_hot_job: random.random(),
        }
    }
}

impl Panel {
    pub const ALL: [Self; 7] = [
        Self::OverallTop,
        Self::OneMachine,
        Self::JobTop,
        Self::ListedJobsTop,
        Self::TopJobs,
        Self::Count,
        Self::JobMinutes,
    ];

    /// The query at this time of the run. Keys break ties, so that only one answer is right.
    pub fn sql(self, variables: &Variables, feed: &Feed, micros: u64) -> String {
        let (view, mut jobs) = (variables.shape.view, variables.jobs);
        if let Some(hot) = (feed.hot_keys(micros).first()).filter(|_| variables.follows_hot_job) {
            jobs[0] = *hot;
        }
        let rows = format!("SELECT machine_id, job_id, max_cpu FROM {view}");
        let (job, top) = (
            jobs[0],
            "ORDER BY max_cpu DESC, machine_id, job_id LIMIT 20",
        );
        match self {
            Self::OverallTop => format!("{rows} {top}"),
            Self::OneMachine => {
                let machine = variables.machine;
                format!("{rows} WHERE machine_id = {machine} ORDER BY job_id")
            }
            Self::JobTop => format!("{rows} WHERE job_id = {job} {top}"),
            Self::ListedJobsTop => {
                let list = jobs.map(|job| format!("'{job}'")).join(",");
                format!("{rows} WHERE job_id IN ({list}) {top}")
            }
            Self::TopJobs => format!(
                "SELECT job_id, MAX(max_cpu) AS max_cpu FROM {view} GROUP BY job_id ORDER BY 2 DESC, 1 LIMIT 20"
            ),
            Self::Count => format!("{COUNT} FROM {view}"),
            Self::JobMinutes => {
                let now = feed.first_ts() + micros as i64;
                let [from, to] = [now - TIME_RANGE_MICROS, now].map(|at| {
                    let time = timestamp_us_to_datetime(at).unwrap_or_default();
                    time.format("%Y-%m-%dT%H:%M:%S%.3fZ")
                });
                format!(
                    "SELECT * FROM {JOB_MINUTES} WHERE job_id = {job} AND minute BETWEEN '{from}' AND '{to}' ORDER BY minute"
                )
            }
        }
    }
}

/// A costly read that has almost surely never been asked before.
pub fn novel_read(view: &str, random: &mut impl Rng) -> String {
    let (least, divisor) = (random.random::<f64>(), random.random_range(2..1000));
    match random.random_range(0..3) {
        0 => format!("{COUNT} FROM {view} WHERE max_cpu > {least}"),
        1 => format!(
            "SELECT machine_id % {divisor}, AVG(max_cpu) FROM {view} WHERE max_memory > {least} GROUP BY 1"
        ),
        _ => format!(
            "SELECT * FROM {view} WHERE max_memory < {least} ORDER BY max_cpu DESC LIMIT 20"
        ),
    }
}
