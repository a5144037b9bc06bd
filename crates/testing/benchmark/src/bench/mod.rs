//! The `bench` command: staleness, balance and cost of a cluster under a feed, with answers checked.
//!
//! A [`trial`] runs producers, dashboards and meters side by side and only takes notes. Figures
//! and reference answers are computed afterwards, so that they take no CPU from the cluster.

mod balance;
mod check;
mod crowd;
mod dashboards;
mod digest;
mod expected;
mod faults;
mod floor;
mod footprint;
mod head_start;
mod launch;
mod meter;
mod old_reads;
mod paced;
mod plot;
mod pollers;
mod questions;
pub(crate) mod range;
mod report;
mod sample;
mod search;
mod setup;
mod sickness;
mod sinks;
mod slices;
mod staleness;
mod subscription;
mod summary;
mod teams;
mod timeline;
mod trial;

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use skewproof_feed::Settings;
use skewproof_load::produce::Sending;
use skewproof_load::range::RecentRange;

use faults::Faults;
use launch::{Launch, LocalCluster};
use pollers::PollerOptions;
use report::Report;
use search::Search;
use teams::TeamOptions;

/// Measures staleness, balance and cost under a seeded feed, and checks the answers.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Use the running cluster that this cluster.json describes, instead of starting one.
    #[arg(long, conflicts_with = "Launch")]
    pub cluster: Option<PathBuf>,
    /// The views to keep, separated by commas, or `both`. [default: the feed's first]
    #[arg(long, value_delimiter = ',')]
    view: Vec<String>,
    /// Events a second, or `max` to search for the highest rate that keeps p99 under 2 s.
    #[arg(long, default_value = "2000000")]
    rate: Rate,
    /// Where that search starts.
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    first_rate: u64,
    /// The length of the run, or of each run in a search.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Limit tasks and usage to a recent range, such as `10m`, in twelve steps. The feed first runs
    /// until the range has filled, and --seconds are measured after that.
    #[arg(long, conflicts_with_all = ["preload", "first_ts"])]
    range: Option<RecentRange>,
    /// Send this much of the feed first, such as `15m`, as fast as it is taken and with past timestamps.
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with_all = ["first_ts", "start_at"])]
    head_start: Option<Duration>,
    /// Have one of the range's steps fall this long after the benchmark begins, such as `10m`, and measure
    /// around it. That must leave time for the head start.
    #[arg(long, value_parser = humantime::parse_duration, requires_all = ["range", "head_start"])]
    step_after: Option<Duration>,
    /// Make the views critical, so that a head start is slowed for them and cannot have them suspended.
    #[arg(long)]
    critical: bool,
    /// How long the log keeps records, such as `2m`. [default: the range and two steps, or for ever]
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// How many copies of each cell the views keep.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    replicas: u8,
    /// How many dashboards to open.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(16..))]
    dashboards: u32,
    /// Have the dashboards of a machine show only this many of its best rows. Otherwise they show all, which are ever more as the views age.
    #[arg(long, value_name = "ROWS", value_parser = clap::value_parser!(u32).range(1..))]
    panel_limit: Option<u32>,
    #[command(flatten)]
    crowd: crowd::CrowdOptions,
    /// How many sinks send to a web server in this process. Up to four page all the time, and the others are quiet.
    #[arg(long, default_value_t = 0)]
    sinks: usize,
    /// How many rows of each view to compare at the end, at least. A smaller view is compared whole.
    #[arg(long, default_value_t = 10_000_000)]
    check_rows: usize,
    /// If the views hold more records than this, the reference computes only the rows that are compared,
    /// and at most a million of each view.
    #[arg(long, default_value_t = 400_000_000, value_name = "RECORDS")]
    sample_above: u64,
    /// The cluster's Kafka brokers, on which to time the log alone. [default: as its nodes were given]
    #[arg(long, value_name = "HOST:PORT,...")]
    floor_kafka: Option<String>,
    /// Write the figures here.
    #[arg(long)]
    json: Option<PathBuf>,
    /// Write an SVG plot here. [default: beside the JSON]
    #[arg(long)]
    plot: Option<PathBuf>,
    #[command(flatten, next_help_heading = "The engineers' own views")]
    teams: TeamOptions,
    #[command(flatten, next_help_heading = "Dashboards that poll")]
    polling: PollerOptions,
    #[command(flatten, next_help_heading = "The feed")]
    settings: Settings,
    #[command(flatten, next_help_heading = "The producers")]
    sending: Sending,
    #[command(flatten, next_help_heading = "Faults")]
    faults: Faults,
    #[command(flatten, next_help_heading = "The cluster to start")]
    launch: Launch,
}

#[derive(Clone, Copy, Debug)]
enum Rate {
    Fixed(u64),
    Highest,
}

impl FromStr for Rate {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "max" => Ok(Self::Highest),
            _ => Ok(Self::Fixed(text.parse::<std::num::NonZeroU64>()?.get())),
        }
    }
}

/// Runs the command. A wrong answer is an error, and has no figures.
pub async fn run(args: Args) -> Result<()> {
    let report = match args.rate {
        Rate::Fixed(rate) => run_at(&args, rate).await?,
        Rate::Highest => {
            Search::new(args.first_rate)
                .run(async |rate| run_at(&args, rate).await)
                .await?
        }
    };
    print!("{report}");
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_vec_pretty(&report)?)?;
    }
    let plot = args
        .plot
        .or(args.json.map(|json| json.with_extension("svg")));
    if let (Some(path), Some(figures)) = (plot, &report.figures) {
        plot::draw(figures, &path)?;
    }
    ensure!(report.exact, "the cluster gave a wrong answer");
    Ok(())
}

async fn run_at(args: &Args, rate: u64) -> Result<Report> {
    if let Some(path) = &args.cluster {
        return trial::run(args, rate, path).await;
    }
    let mut cluster = LocalCluster::spawn(&args.launch)?;
    let report = tokio::select! {
        report = async { trial::run(args, rate, &cluster.ready().await?).await } => report,
        _ = launch::interrupted() => Err(launch::Interrupted.into()),
    };
    cluster.stop().await?;
    report
}
