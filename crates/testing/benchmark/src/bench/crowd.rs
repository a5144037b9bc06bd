//! The crowd of `--subscribers`: many subscriptions of which no two are alike.
//!
//! Each keeps to one gateway. Those of the first gateway reconnect when the dashboards do, and the
//! others stay, so that the figures show what a wave of reconnections costs each side.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use rand::Rng;
use rand::seq::SliceRandom;
use skewproof_feed::{Feed, SECOND};

use super::questions::{Kind, Shape};

/// One subscriber in this many watches a job, and the others a machine.
const JOB_SHARE: usize = 4;
/// A feed has too few keys if this many draws for each subscriber do not find enough.
const DRAWS_FOR_EACH: usize = 50;

/// Each of so many may have a connection of its own, and get every version.
const LARGEST_PLAIN_CROWD: usize = 20_000;
/// How many readings are looked at to find about the highest of a second.
const SAMPLED_READINGS: u64 = 200_000;
/// Thresholds are spread evenly over this much.
const THRESHOLD_SPREAD: f64 = 0.5;

/// The flags that ask for a crowd.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct CrowdOptions {
    /// How many further subscriptions to open, of which no two are alike.
    #[arg(long, default_value_t = 0)]
    subscribers: usize,
    /// Whether they come twenty on an HTTP connection, at a pace of one second, and four in five are
    /// alerts. [default: true for more than 20,000]
    #[arg(long, value_name = "BOOL")]
    paced: Option<bool>,
}

impl CrowdOptions {
    pub fn is_paced(self) -> bool {
        self.paced.unwrap_or(self.subscribers > LARGEST_PLAIN_CROWD)
    }

    pub fn draw(
        self,
        gateways: usize,
        views: (&Feed, &[&'static Shape]),
        run: Range<u64>,
        random: &mut impl Rng,
    ) -> Result<Vec<Member>> {
        let alerts = if self.is_paced() {
            self.subscribers / 5 * 4
        } else {
            0
        };
        let mut members = draw(
            self.subscribers - alerts,
            gateways,
            views,
            run.clone(),
            random,
        )?;
        if alerts > 0 {
            members.extend(draw_alerts(alerts, gateways, views, run, random)?);
            members.shuffle(random);
        }
        Ok(members)
    }
}

/// One subscriber of the crowd.
pub struct Member {
    pub view: &'static str,
    pub sql: String,
    pub gateway: usize,
}

impl Member {
    pub fn kind(&self) -> Kind {
        match self.gateway {
            0 => Kind::ReconnectingCrowd,
            _ => Kind::StayingCrowd,
        }
    }
}

/// Draws `count` different subscriptions, to keys that have records at some time in `run`.
fn draw(
    count: usize,
    gateways: usize,
    (feed, shapes): (&Feed, &[&'static Shape]),
    run: Range<u64>,
    random: &mut impl Rng,
) -> Result<Vec<Member>> {
    let (mut members, mut taken) = (Vec::new(), HashSet::new());
    for draw in 0..count * DRAWS_FOR_EACH {
        if members.len() == count {
            break;
        }
        let shape = shapes[draw / JOB_SHARE % shapes.len()];
        let keys = shape.draw_keys(feed, random.random_range(run.clone()), random);
        let sql = match draw % JOB_SHARE {
            0 => shape.top_of(keys.second),
            _ => shape.rows_of(keys.first),
        };
        if taken.insert(sql.clone()) {
            members.push(Member {
                view: shape.view,
                sql,
                gateway: members.len() % gateways,
            });
        }
    }
    ensure!(
        members.len() == count,
        "this feed has keys for only about {} different subscriptions",
        members.len()
    );
    Ok(members)
}

/// Draws alerts on a machine, on a job and on the whole view in turn, each with a threshold of its own.
/// Readings drift upward, and the lowest thresholds are passed: those of machines from the start of
/// `run`, those of jobs ten seconds before its end, and the others three seconds before it.
fn draw_alerts(
    count: usize,
    gateways: usize,
    (feed, shapes): (&Feed, &[&'static Shape]),
    run: Range<u64>,
    random: &mut impl Rng,
) -> Result<Vec<Member>> {
    let before_end = |seconds| run.end.saturating_sub(seconds * SECOND).max(run.start);
    let lowest = [run.start, before_end(10), before_end(3)].map(|at| highest_reading(feed, at));
    let alert = |number: usize| {
        let (kind, shape) = (number % 3, shapes[number / 3 % shapes.len()]);
        let lowest = lowest[kind]
            .context("alerts are on readings of CPU use, which this feed does not have")?;
        let keys = shape.draw_keys(feed, random.random_range(run.clone()), random);
        let scope = match kind {
            0 => format!("machine_id = {} AND ", keys.first),
            1 => format!("job_id = {} AND ", keys.second),
            _ => String::new(),
        };
        let (view, threshold) = (
            shape.view,
            lowest + THRESHOLD_SPREAD * random.random::<f64>(),
        );
        Ok(Member {
            view,
            sql: format!("SELECT * FROM {view} WHERE {scope}max_cpu > {threshold:.12}"),
            gateway: number / 3 % gateways,
        })
    };
    (0..count).map(alert).collect()
}

fn highest_reading(feed: &Feed, micros: u64) -> Option<f64> {
    let last = feed.streams().len() - 1;
    let due = |micros| feed.streams()[last].due(micros);
    let records = feed.records(
        last,
        due(micros)..due(micros + SECOND).min(due(micros) + SAMPLED_READINGS),
    );
    arrow::compute::max(
        records
            .column_by_name("cpu")?
            .as_primitive_opt::<Float64Type>()?,
    )
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use skewproof_feed::{SECOND, Settings};

    use super::super::questions;
    use super::*;

    #[test]
    fn no_two_are_alike_and_most_watch_a_machine() -> Result<()> {
        let feed = Feed::new(Settings::default());
        let shapes = questions::shapes(feed.settings(), &["both".into()])?;
        let random = &mut SmallRng::seed_from_u64(1);
        let crowd = draw(600, 3, (&feed, &shapes), 0..60 * SECOND, random)?;
        let count = |is: fn(&Member) -> bool| crowd.iter().filter(|it| is(it)).count();
        let different = HashSet::<_>::from_iter(crowd.iter().map(|it| &it.sql));
        assert_eq!(different.len(), 600);
        assert_eq!(count(|it| it.kind() == Kind::ReconnectingCrowd), 200);
        assert!((50..=150).contains(&count(|it| it.sql.contains("LIMIT"))));
        assert!((250..=350).contains(&count(|it| it.view == "peaks")));
        Ok(())
    }
}
