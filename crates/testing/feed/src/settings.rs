//! Everything that a feed's records depend on.

use std::sync::LazyLock;

use clap::ValueEnum;
use serde::Serialize;

/// Which feed to produce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Variant {
    /// One job, on every machine, has 30% of the task traffic until another takes over.
    Corvane,
    /// No skew of any kind.
    Uniform,
    /// The hot job runs on 30 machines.
    Narrow,
    /// One task on one machine has 30% of the usage.
    OneTask,
    /// The hot job has 27 tasks, each of which visits 1,000 machines.
    Roaming,
    /// Fifty jobs share the hot traffic, and three are replaced every 5 s.
    Many,
    /// Five times the rate for 10 s of each minute, 85% of it from the hot job.
    Burst,
    /// Fifty million ended tasks are loaded first, ten million for each of four hot jobs.
    Deep,
    /// One job is hot for 2 s, then cold for 2 s.
    Flapping,
    /// Jobs are born and end, each next hot job is cold, and one small job crash-loops.
    Lifecycle,
    /// As many jobs and tasks as `lifecycle`, with no skew of any kind.
    LifecycleUniform,
    /// Bids and asks, with 30% of both on one item.
    ManyToMany,
    /// The edges of a graph with hubs.
    Triangles,
}

impl Variant {
    pub(crate) fn is_skewed(self) -> bool {
        !matches!(self, Self::Uniform | Self::LifecycleUniform)
    }
}

/// A feed's parameters. The default is the full Corvane feed.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Settings {
    /// Which feed to produce.
    #[arg(long = "feed", value_enum, default_value_t = Self::default().variant)]
    pub variant: Variant,
    /// The same seed gives the same records.
    #[arg(long, default_value_t = Self::default().seed)]
    pub seed: u64,
    /// Events a second, over all streams. Each command has its own flag for it.
    #[arg(skip = Self::default().rate)]
    pub rate: u64,
    /// How many producers share each stream.
    #[arg(long, default_value_t = Self::default().producers, value_parser = clap::value_parser!(u32).range(1..))]
    pub producers: u32,
    /// Seconds until the next hot key takes over.
    #[arg(long, default_value_t = Self::default().shift_every, value_parser = clap::value_parser!(u64).range(1..))]
    pub shift_every: u64,
    /// Divides the number of machines, jobs and tasks, so that a slow feed still finds matches.
    #[arg(long, default_value_t = Self::default().shrink, value_parser = clap::value_parser!(u64).range(1..=1000))]
    pub shrink: u64,
    /// Multiplies their number, for a feed of that many times the rate.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=100))]
    pub grow: u64,
    /// At each of these seconds, every machine sends an event within half a second, as after an outage.
    #[arg(long, value_delimiter = ',', value_name = "SECONDS,...", value_parser = clap::value_parser!(u64).range(..1 << 32))]
    pub announce_at: Vec<u64>,
    /// The microsecond from which records are sent on time. Earlier ones have been sent already.
    #[arg(skip)]
    pub live_from: u64,
    /// How many ended tasks to load before the run. [default: 50,000,000 for `deep`, otherwise none]
    #[arg(long, value_name = "TASKS", value_parser = clap::value_parser!(u64).range(..=1_000_000_000))]
    pub preload: Option<u64>,
    /// The `ts` of the first record, in microseconds since the Unix epoch.
    /// [default: the time at which it is sent, or in files the start of 2026]
    #[arg(long)]
    pub first_ts: Option<i64>,
    // Gains a run that exercises replacement and deletion; it is no gain in speed. Off because the
    // main benchmark is of streams. Turn it on to measure tables. See journal/tables.md and
    // journal/ten-machines.md.
    /// Send machines, jobs and tasks as rows of keyed tables, which are replaced and deleted.
    #[arg(long)]
    pub tables: bool,
    // Gains views whose counts last for years, at the same speed. Off because the feeds' views are
    // specified with a BIGINT. Turn it on for a run of many hours. See journal/large-numbers.md.
    /// Have the views count `matches` as a NUMERIC, and not as a BIGINT.
    #[arg(long)]
    pub numeric_counts: bool,
}

impl Settings {
    /// How many there are of something, if the full feed has `count`.
    pub(crate) fn scaled(&self, count: u64) -> u64 {
        count * self.grow / self.shrink
    }

    /// The SQL that creates this feed's streams, tables and views.
    pub fn schema(&self) -> &'static str {
        const SCHEMAS: [&str; 4] = [
            include_str!("../sql/market.sql"),
            include_str!("../sql/graph.sql"),
            include_str!("../sql/corvane_tables.sql"),
            include_str!("../sql/corvane.sql"),
        ];
        static NUMERIC: LazyLock<[String; 4]> = LazyLock::new(|| {
            SCHEMAS.map(|sql| sql.replace("COUNT(*) AS matches", "COUNT(*)::numeric AS matches"))
        });
        let [market, graph, tables, streams] = match self.numeric_counts {
            true => NUMERIC.each_ref().map(String::as_str),
            false => SCHEMAS,
        };
        match self.variant {
            Variant::ManyToMany => market,
            Variant::Triangles => graph,
            _ if self.tables => tables,
            _ => streams,
        }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            variant: Variant::Corvane,
            seed: 1,
            rate: 2_000_000,
            producers: 256,
            shift_every: 120,
            shrink: 1,
            grow: 1,
            announce_at: Vec::new(),
            live_from: 0,
            preload: None,
            first_ts: None,
            tables: false,
            numeric_counts: false,
        }
    }
}
