//! Seeded feeds with moving hot keys, for benchmarks and tests.
//!
//! A record is a pure function of the [`Settings`], the feed's first timestamp, its stream and its
//! index, so any part of a feed can be made again, in any order, on any number of cores. Producers
//! take a stream's records in turn: changing their number changes who sends a record, and nothing else.
//!
//! ```
//! use skewproof_feed::{Feed, SECOND, Settings};
//!
//! let feed = Feed::new(Settings::default());
//! assert_eq!(feed.streams()[1].name, "job_events");
//! assert_eq!(feed.between(1, 0..SECOND).num_rows(), 16_000);
//! ```

mod corvane;
mod draft;
mod fleet;
mod graph;
mod lifecycle;
mod machines;
mod market;
mod random;
mod settings;
mod stream;

use std::ops::Range;
use std::sync::OnceLock;

use arrow::array::RecordBatch;

pub use corvane::{OWNERS, PLATFORMS};
use draft::{Draft, Row};
use fleet::Fleet;
use graph::Graph;
use lifecycle::Lifecycle;
use market::Market;
use random::Salt;
pub use settings::{Settings, Variant};
pub use stream::Stream;

/// One second in a feed's unit of time, the microsecond.
pub const SECOND: u64 = 1_000_000;
/// The start of 2026: the `ts` of preloaded records, and the first of a feed that is given no other.
const DEFAULT_FIRST_TS: i64 = 1_767_225_600_000_000;

enum World {
    Fleet(Fleet),
    Lifecycle(Lifecycle),
    Market(Market),
    Graph(Graph),
}

/// A feed. A stream is named by its position in [`Feed::streams`].
pub struct Feed {
    settings: Settings,
    streams: Vec<Stream>,
    world: World,
    first_ts: OnceLock<i64>,
}

impl Feed {
    /// Lays out the feed's machines and jobs, or their like.
    pub fn new(settings: Settings) -> Self {
        let stream = |name, share| Stream::new(name, share, 0, &settings);
        let (streams, world) = match settings.variant {
            Variant::ManyToMany => (
                vec![stream("bids", 0.5), stream("asks", 0.5)],
                World::Market(Market::new(&settings)),
            ),
            Variant::Triangles => (
                vec![stream("edges", 1.0)],
                World::Graph(Graph::new(&settings)),
            ),
            Variant::Lifecycle | Variant::LifecycleUniform => {
                let fleet = Lifecycle::new(&settings);
                (corvane::streams(&fleet, &settings), World::Lifecycle(fleet))
            }
            _ => {
                let fleet = Fleet::new(&settings);
                (corvane::streams(&fleet, &settings), World::Fleet(fleet))
            }
        };
        Self {
            first_ts: settings.first_ts.map_or_else(OnceLock::new, OnceLock::from),
            settings,
            streams,
            world,
        }
    }

    /// What the feed was made from.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Makes timestamps follow the clock, from a start at `ts`, unless the first is fixed already.
    /// Call it before making any record that is sent. Preloaded records do not depend on it.
    pub fn start_clock(&self, ts: i64) {
        self.first_ts.get_or_init(|| ts);
    }

    /// The `ts` of the run's first record, in microseconds since the Unix epoch.
    pub fn first_ts(&self) -> i64 {
        self.first_ts.get().copied().unwrap_or(DEFAULT_FIRST_TS)
    }

    /// The streams, in the schema's order.
    pub fn streams(&self) -> &[Stream] {
        &self.streams
    }

    /// The records with these indexes, with the columns that the schema declares.
    pub fn records(&self, stream: usize, indexes: impl Iterator<Item = u64>) -> RecordBatch {
        let timetable = &self.streams[stream];
        let salt = Salt::new(self.settings.seed, timetable.name);
        let row = |index| Row {
            index,
            micros: timetable.scheduled(index),
            is_preloaded: index < timetable.preloaded,
            dice: salt.dice(index),
        };
        let draft = Draft {
            rows: indexes.map(row).collect(),
            first_ts: self.first_ts(),
            is_table: timetable.is_table,
        };
        match &self.world {
            World::Fleet(fleet) => corvane::records(fleet, stream, draft),
            World::Lifecycle(fleet) => corvane::records(fleet, stream, draft),
            World::Market(market) => market.records(draft),
            World::Graph(graph) => graph.records(draft),
        }
    }

    /// All producers' records that are scheduled in a span of microseconds.
    pub fn between(&self, stream: usize, micros: Range<u64>) -> RecordBatch {
        let timetable = &self.streams[stream];
        self.records(
            stream,
            timetable.due(micros.start)..timetable.due(micros.end),
        )
    }

    /// One producer's records with these sequence numbers.
    pub fn batch(&self, stream: usize, producer: u32, sequences: Range<u64>) -> RecordBatch {
        self.records(
            stream,
            sequences.map(|sequence| self.index(producer, sequence)),
        )
    }

    /// The index in its stream of a producer's record.
    pub fn index(&self, producer: u32, sequence: u64) -> u64 {
        sequence * u64::from(self.settings.producers) + u64::from(producer)
    }

    /// How many of one producer's records are preloaded or scheduled before this time.
    pub fn due(&self, stream: usize, producer: u32, micros: u64) -> u64 {
        let due = self.streams[stream].due(micros);
        due.saturating_sub(producer.into())
            .div_ceil(self.settings.producers.into())
    }

    /// The hot jobs, item or hubs at this time.
    pub fn hot_keys(&self, micros: u64) -> Vec<i64> {
        match &self.world {
            World::Fleet(fleet) => fleet.hot_jobs(micros),
            World::Lifecycle(fleet) => fleet.hot_jobs(micros),
            World::Market(market) => vec![market.hot_item(micros)],
            World::Graph(graph) => graph.hubs(),
        }
    }

    /// The times before `end` at which the hot traffic moves.
    pub fn moves(&self, end: u64) -> Vec<u64> {
        let turn = match &self.world {
            _ if !self.settings.variant.is_skewed() => return Vec::new(),
            World::Fleet(fleet) => fleet.turn,
            World::Lifecycle(fleet) => fleet.turn,
            World::Market(market) => market.turn,
            World::Graph(_) => return Vec::new(),
        };
        (turn..end).step_by(turn as usize).collect()
    }
}
