//! One stream's timetable: when each of its records is to be sent.
//!
//! Records are indexed from 0 in the order of their times. The first `preloaded` precede the run.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::{SECOND, Settings, Variant};

const MINUTE: u64 = 60 * SECOND;
const BURST_START: u64 = 20 * SECOND;
const BURST_LENGTH: u64 = 10 * SECOND;
const BURST_FACTOR: u64 = 5;
/// How long the steady rate would take to send what one burst adds.
const BURST_EXTRA: u64 = BURST_LENGTH * (BURST_FACTOR - 1);
const ANNOUNCEMENT_LENGTH: u64 = SECOND / 2;

pub(crate) fn in_burst(micros: u64) -> bool {
    (BURST_START..BURST_START + BURST_LENGTH).contains(&(micros % MINUTE))
}

/// A stream of a feed. Times are microseconds since the start of the run.
#[derive(Clone, Debug)]
pub struct Stream {
    /// Its name in the schema.
    pub name: &'static str,
    /// Whether it feeds a table. Its records then have a last column, `_deleted`.
    pub is_table: bool,
    /// How many records are loaded before the run.
    pub preloaded: u64,
    micros_per_record: f64,
    bursts: bool,
    /// In order of time.
    announcements: Vec<Announcement>,
}

/// Half a second in which a stream has many more records than usual.
#[derive(Clone, Debug)]
struct Announcement {
    at: u64,
    /// All the records of that time.
    indexes: Range<u64>,
    /// How many records it and the earlier ones have added to the stream.
    added: u64,
}

impl Stream {
    pub(crate) fn new(name: &'static str, share: f64, preloaded: u64, settings: &Settings) -> Self {
        Self {
            name,
            is_table: false,
            preloaded,
            micros_per_record: SECOND as f64 / (settings.rate.max(1) as f64 * share),
            bursts: settings.variant == Variant::Burst,
            announcements: Vec::new(),
        }
    }

    /// Adds this many `records` in the half second from each of these `seconds`.
    pub(crate) fn with_announcements(mut self, seconds: &[u64], records: u64) -> Self {
        let mut added = 0;
        for at in BTreeSet::from_iter(seconds.iter().map(|second| second * SECOND)) {
            let first = self.usually_due(at) + added;
            added += records;
            let indexes = first..self.usually_due(at + ANNOUNCEMENT_LENGTH) + added;
            self.announcements.push(Announcement { at, indexes, added });
        }
        self
    }

    /// When the record with this index is to be sent.
    pub fn scheduled(&self, index: u64) -> u64 {
        match (self.announcements.iter()).rfind(|it| it.indexes.start <= index) {
            Some(Announcement { at, indexes, .. }) if index < indexes.end => {
                at + (index - indexes.start) * ANNOUNCEMENT_LENGTH / (indexes.end - indexes.start)
            }
            last => self.usually_scheduled(index - last.map_or(0, |it| it.added)),
        }
    }

    /// How many records are preloaded or scheduled before this time.
    pub fn due(&self, micros: u64) -> u64 {
        match self.announcements.iter().rfind(|it| it.at <= micros) {
            Some(Announcement { at, indexes, .. }) if micros < at + ANNOUNCEMENT_LENGTH => {
                let records = indexes.end - indexes.start;
                indexes.start + ((micros - at) * records).div_ceil(ANNOUNCEMENT_LENGTH)
            }
            last => self.usually_due(micros) + last.map_or(0, |it| it.added),
        }
    }

    fn usually_scheduled(&self, index: u64) -> u64 {
        let steady = (index.saturating_sub(self.preloaded) as f64 * self.micros_per_record) as u64;
        if !self.bursts {
            return steady;
        }
        let (minutes, rest) = (
            steady / (MINUTE + BURST_EXTRA),
            steady % (MINUTE + BURST_EXTRA),
        );
        let bursting = rest
            .saturating_sub(BURST_START)
            .min(BURST_LENGTH * BURST_FACTOR);
        minutes * MINUTE + rest - bursting + bursting / BURST_FACTOR
    }

    fn usually_due(&self, micros: u64) -> u64 {
        let mut steady = micros;
        if self.bursts {
            let bursting = (micros % MINUTE)
                .saturating_sub(BURST_START)
                .min(BURST_LENGTH);
            steady += micros / MINUTE * BURST_EXTRA + bursting * (BURST_FACTOR - 1);
        }
        // Rounding may put the estimate one record off.
        let estimate = (steady as f64 / self.micros_per_record) as u64;
        let mut index = self.preloaded + estimate.saturating_sub(1);
        while self.usually_scheduled(index) < micros {
            index += 1;
        }
        index
    }
}
