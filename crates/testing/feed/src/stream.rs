//! One stream's timetable: when each of its records is to be sent.
//!
//! Records are indexed from 0 in the order of their times. The first `preloaded` precede the run.

use crate::{SECOND, Settings, Variant};

const MINUTE: u64 = 60 * SECOND;
const BURST_START: u64 = 20 * SECOND;
const BURST_LENGTH: u64 = 10 * SECOND;
const BURST_FACTOR: u64 = 5;
/// How long the steady rate would take to send what one burst adds.
const BURST_EXTRA: u64 = BURST_LENGTH * (BURST_FACTOR - 1);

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
}

impl Stream {
    pub(crate) fn new(name: &'static str, share: f64, preloaded: u64, settings: &Settings) -> Self {
        Self {
            name,
            is_table: false,
            preloaded,
            micros_per_record: SECOND as f64 / (settings.rate.max(1) as f64 * share),
            bursts: settings.variant == Variant::Burst,
        }
    }

    /// When the record with this index is to be sent.
    pub fn scheduled(&self, index: u64) -> u64 {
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

    /// How many records are preloaded or scheduled before this time.
    pub fn due(&self, micros: u64) -> u64 {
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
        while self.scheduled(index) < micros {
            index += 1;
        }
        index
    }
}
