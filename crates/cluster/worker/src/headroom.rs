//! Keeps a worker's resident memory near its limit, by leaving room for all that is not its cells' newest rows.
//!
//! That *overhead* is the pages that are copied for a checkpoint, old versions, waiting input, subscriptions' caches
//! and whatever the allocator keeps. It is measured, since it differs severalfold from one load to another.
//! It comes in peaks, so the cells' budget allows for the highest of the last minutes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The process may hold this share of the limit, and this much more. So much overhead comes with any size of state,
/// and freezing more rows for it only makes them thaw again and again (see journal/resident-memory.md).
const CEILING_SHARE: f64 = 1.05;
const CEILING_SLACK_BYTES: f64 = (320 << 20) as f64;
/// Cells hold about this many times their budget, with the free rows that freezing leaves.
const HELD_FOR_A_BUDGET: f64 = 1.15;
/// The budget's bounds, as shares of the limit.
const LEAST_SHARE: f64 = 0.5;
const MOST_SHARE: f64 = 0.75;
/// The budget and the pinned versions together take at most this share.
const SHARE_WITH_PINS: f64 = 0.9;
/// A peak is half forgotten after this long.
const HALF_LIFE: Duration = Duration::from_secs(300);
/// Cells freeze about this much in a second without holding up a version, so the budget sinks no faster.
const SINKS_BYTES_A_SECOND: f64 = (16 << 20) as f64;

/// The workers in this process, and what their cells account for together.
static WORKERS: AtomicU64 = AtomicU64::new(0);
static COUNTED_BYTES: AtomicU64 = AtomicU64::new(0);

/// One worker's part of those totals. The system counts memory only by process.
pub struct Tenant {
    counted_bytes: u64,
}

impl Tenant {
    pub fn new() -> Self {
        WORKERS.fetch_add(1, Relaxed);
        Self { counted_bytes: 0 }
    }

    /// This worker's equal share of the process's overhead, given what its own cells account for.
    pub fn overhead(&mut self, resident_bytes: u64, counted_bytes: u64) -> u64 {
        let gained = counted_bytes.wrapping_sub(self.counted_bytes);
        self.counted_bytes = counted_bytes;
        let all = COUNTED_BYTES
            .fetch_add(gained, Relaxed)
            .wrapping_add(gained);
        resident_bytes.saturating_sub(all) / WORKERS.load(Relaxed)
    }
}

impl Drop for Tenant {
    fn drop(&mut self) {
        COUNTED_BYTES.fetch_sub(self.counted_bytes, Relaxed);
        WORKERS.fetch_sub(1, Relaxed);
    }
}

#[derive(Default)]
pub struct Headroom {
    peak_overhead: f64,
    budget: Option<f64>,
}

impl Headroom {
    /// Takes a measurement, and returns how much the cells' newest rows may take. They now take `hot_bytes`.
    /// Pinned versions take `pinned_bytes`. Rows freeze to make room for those, so that they need not be let go.
    pub fn budget(
        &mut self,
        limit: u64,
        (hot_bytes, pinned_bytes, overhead): (u64, u64, u64),
        passed: Duration,
    ) -> u64 {
        let kept = 0.5_f64.powf(passed.div_duration_f64(HALF_LIFE));
        self.peak_overhead = (self.peak_overhead * kept).max(overhead as f64);
        let limit = limit as f64;
        let room = limit * CEILING_SHARE + CEILING_SLACK_BYTES - self.peak_overhead;
        let beside_pins = limit * SHARE_WITH_PINS - pinned_bytes as f64;
        let wanted = (room / HELD_FOR_A_BUDGET)
            .min(beside_pins)
            .clamp(limit * LEAST_SHARE, limit * MOST_SHARE);
        let used = self
            .budget
            .unwrap_or(wanted)
            .min(hot_bytes as f64 * HELD_FOR_A_BUDGET);
        let budget = wanted.max(used - SINKS_BYTES_A_SECOND * passed.as_secs_f64());
        self.budget = Some(budget);
        budget as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const LIMIT: u64 = 4096 * MIB;
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_worker_whose_checkpoints_copy_most_of_its_rows_never_passes_its_limit_as_it_grows() {
        let (mut headroom, mut hot) = (Headroom::default(), 0);
        for second in 0..8000 {
            let overhead = 100 * MIB + if second % 16 == 0 { hot * 7 / 10 } else { 0 };
            assert!(hot * 11 / 10 + overhead < LIMIT * 11 / 10 + 200_000_000);
            hot = (hot + MIB).min(headroom.budget(LIMIT, (hot, 0, overhead), SECOND));
        }
        assert!(hot > LIMIT / 2, "{hot}");
    }

    #[test]
    fn the_budget_sinks_slowly_after_a_peak_and_comes_back_in_time() {
        let (mut headroom, full) = (Headroom::default(), LIMIT / 4 * 3);
        assert_eq!(headroom.budget(LIMIT, (full, 0, 0), SECOND), full);
        assert_eq!(
            headroom.budget(LIMIT, (full, 0, LIMIT), SECOND),
            full - 16 * MIB
        );
        assert_eq!(headroom.budget(LIMIT, (0, 0, LIMIT), SECOND), LIMIT / 2);
        assert_eq!(headroom.budget(LIMIT, (0, 0, 0), 3 * HALF_LIFE), full);
    }

    #[test]
    fn rows_freeze_to_make_room_for_pinned_versions() {
        let budget = |pinned| Headroom::default().budget(1000, (0, pinned, 0), SECOND);
        assert_eq!([0, 150, 300, 900].map(budget), [750, 750, 600, 500]);
    }
}
