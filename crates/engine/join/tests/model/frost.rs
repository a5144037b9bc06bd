//! Freezes cells' rows at random moments, so that every history also freezes and thaws all the time.

use std::sync::Arc;

use rand::prelude::*;
use skewproof_join::{Cell, MemoryShelf};

/// It draws from a generator of its own, so that a seed gives the same history with it as without.
pub struct Frost {
    rng: StdRng,
    chance: f64,
}

impl Frost {
    /// Under some seeds it never freezes anything.
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let chance = [0.0, 0.3, 1.0][rng.random_range(0..3)];
        Self { rng, chance }
    }

    /// It freezes at every visit.
    pub fn hard(self) -> Self {
        Self {
            chance: 1.0,
            ..self
        }
    }

    /// May take a few steps of a round, or the whole of one.
    pub fn visit(&mut self, cell: &mut Cell) {
        let rng = &mut self.rng;
        if rng.random_bool(self.chance) {
            cell.use_shelf(Arc::new(MemoryShelf));
            cell.set_cache_bytes([0, 1 << 20][rng.random_range(0..2)]);
            cell.begin_freezing([0.2, 0.6, 1.0][rng.random_range(0..3)]);
            cell.freeze([3, 300, 900, usize::MAX, usize::MAX][rng.random_range(0..5)]);
        }
    }
}
