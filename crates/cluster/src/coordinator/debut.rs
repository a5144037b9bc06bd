//! The moment when a feed first reaches a view that holds nothing, and whose plan is only a guess.
//!
//! A new plan is then free, and a tenth of a second later it is not: a hot value has swamped one
//! worker, and every cell has a few rows for every other. So the first records stay uncut, in their
//! routers, until they have been sampled and the plan that they call for is in force.
//!
//! All input waits, that of other views too. For one view, one run of a coordinator holds it for no
//! longer than [`SAMPLING_LULLS`] and [`BUILDING_LULLS`] in all.

use std::time::Duration;

use super::cuts;
use crate::control::Layout;

const SHORTEST_LULL: Duration = Duration::from_millis(50);
/// A feed that takes longer than this to fill a sample is too slow to swamp a worker.
pub const SAMPLING_LULLS: u32 = 6;
const BUILDING_LULLS: u32 = 8;

/// Input that pauses for this long was a trickle. A large cluster's routers spend longer on each cut.
pub fn lull(layout: &Layout) -> Duration {
    SHORTEST_LULL.max(cuts::default_interval(layout))
}

#[derive(Clone, Copy)]
pub enum Debut {
    /// Input waits `until` then, which makes `held` in all.
    Sampling {
        until: Duration,
        held: Duration,
    },
    Building {
        until: Duration,
    },
    Over,
}

impl Debut {
    pub const AWAITED: Self = Self::Sampling {
        until: Duration::ZERO,
        held: Duration::ZERO,
    };

    pub fn note_input(&mut self, now: Duration, lull: Duration) {
        if let Self::Sampling { until, held } = self {
            let (from, spare) = (
                now.max(*until),
                (lull * SAMPLING_LULLS).saturating_sub(*held),
            );
            let longer = (now + lull).saturating_sub(from).min(spare);
            (*until, *held) = (from + longer, *held + longer);
        }
    }

    pub fn building(now: Duration, lull: Duration) -> Self {
        let until = now + lull * BUILDING_LULLS;
        Self::Building { until }
    }

    pub fn note_end_of_build(&mut self) {
        if matches!(self, Self::Building { .. }) {
            *self = Self::Over;
        }
    }

    pub fn is_sampling(self, now: Duration) -> bool {
        matches!(self, Self::Sampling { until, .. } if now < until)
    }

    pub fn holds_input(self, now: Duration) -> bool {
        matches!(self, Self::Sampling { until, .. } | Self::Building { until } if now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many milliseconds of a minute input is held, if some comes every `gap` of them.
    fn held(gap: u64) -> usize {
        let mut debut = Debut::AWAITED;
        let is_held = |ms: &u64| {
            let now = Duration::from_millis(*ms);
            if ms.is_multiple_of(gap) {
                debut.note_input(now, SHORTEST_LULL);
            }
            debut.holds_input(now)
        };
        (0..60_000).filter(is_held).count()
    }

    #[test]
    fn one_record_waits_briefly_and_no_feed_waits_for_long() {
        assert_eq!(held(60_000), 50);
        for gap in [1, 49, 51, 1000] {
            assert_eq!(held(gap), 300);
        }
    }
}
