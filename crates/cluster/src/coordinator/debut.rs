//! The moment when a feed first reaches a view that holds nothing, and whose plan is only a guess.
//!
//! A new plan is then free, and a tenth of a second later it is not: a hot value has swamped one
//! worker, and every cell has a few rows for every other. So the first records stay uncut, in their
//! routers, until they have been sampled and the plan that they call for is in force.
//!
//! All input waits, that of other views too. For one view, one run of a coordinator holds it for no
//! longer than [`LONGEST_SAMPLING`] and [`LONGEST_BUILD`] in all.

use std::time::Duration;

/// Input that pauses for this long was a trickle, and is let through.
const LULL: Duration = Duration::from_millis(50);
/// A feed that takes longer than this to fill a sample is too slow to swamp a worker.
pub const LONGEST_SAMPLING: Duration = Duration::from_millis(300);
const LONGEST_BUILD: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
pub enum Debut {
    /// Input waits `until` then, and may be made to wait for `spare` more.
    Sampling {
        until: Duration,
        spare: Duration,
    },
    Building {
        until: Duration,
    },
    Over,
}

impl Debut {
    pub const AWAITED: Self = Self::Sampling {
        until: Duration::ZERO,
        spare: LONGEST_SAMPLING,
    };

    pub fn note_input(&mut self, now: Duration) {
        if let Self::Sampling { until, spare } = self {
            let from = now.max(*until);
            let longer = (now + LULL).saturating_sub(from).min(*spare);
            (*until, *spare) = (from + longer, *spare - longer);
        }
    }

    pub fn building(now: Duration) -> Self {
        let until = now + LONGEST_BUILD;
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
                debut.note_input(now);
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
