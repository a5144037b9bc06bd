//! Freezes cells' rows at random moments, so that every history also freezes and thaws all the time.

use std::sync::Arc;

use rand::prelude::*;
use skewproof_join::{Cell, MemoryShelf, ThawLimit};

/// It draws from a generator of its own, so that a seed gives the same history with it as without.
pub struct Frost {
    rng: StdRng,
    chance: f64,
    /// Present under the seeds that also freeze in the middle of a join.
    visits: Option<usize>,
}

impl Frost {
    /// Under some seeds it never freezes anything.
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let chance = [0.0, 0.3, 1.0][rng.random_range(0..3)];
        Self {
            rng,
            chance,
            visits: seed.is_multiple_of(2).then_some(0),
        }
    }

    /// It freezes at every visit.
    pub fn hard(self) -> Self {
        Self {
            chance: 1.0,
            visits: Some(0),
            ..self
        }
    }

    /// It freezes only between joins. A key cannot become heavy while it has frozen rows.
    pub fn only_between_joins(&mut self) {
        self.visits = None;
    }

    /// May take a few steps of a round, or the whole of one.
    pub fn visit(&mut self, cell: &mut Cell) {
        let rng = &mut self.rng;
        if rng.random_bool(self.chance) {
            cell.use_shelf(Arc::new(MemoryShelf));
            cell.set_cache_bytes([0, 1 << 20][rng.random_range(0..2)]);
            cell.begin_freezing([0.2, 0.6, 1.0][rng.random_range(0..3)]);
            cell.freeze([3, 300, 900, usize::MAX, usize::MAX][rng.random_range(0..5)]);
            self.visits = self.visits.map(|visits| visits + 1);
            let step =
                [None, Some(0), Some(0), Some(2000), Some(40_000)][self.visits.unwrap_or(0) % 5];
            cell.limit_thawing(step.map(|step_bytes| ThawLimit {
                step_bytes,
                hot_bytes: 0,
            }));
        }
    }
}
