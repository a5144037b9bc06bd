//! Decides whether a view that has overfilled a worker is built again under another plan, or suspended.
//!
//! The worker has already dropped its cells, so nothing can be moved. But it has sent samples of them,
//! and those show whether the view is too large, or only badly spread.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{GridId, timing};

/// A sample may show only the start of a history, so a view can need several attempts. But each costs a
/// whole build, so there are at most this many in [`timing::OVERFLOWS_COUNTED_FOR`].
const MAX_REBUILDS: usize = 3;

/// What becomes of a view that has overfilled a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Remedy {
    /// The worker's samples may still be on their way.
    Wait,
    Rebuild,
    #[default]
    Suspend,
}

/// One view's recent overflows. Each is known by its grid, since a decision may have to be made twice.
#[derive(Default)]
pub struct Overflows(BTreeMap<GridId, Duration>);

impl Overflows {
    /// The remedy for the overflow of `grid`. `fits` says whether the samples show a plan that would fit.
    pub fn judge(
        &mut self,
        grid: GridId,
        now: Duration,
        is_sampled: bool,
        fits: impl FnOnce() -> bool,
    ) -> Remedy {
        (self.0).retain(|_, at| now < *at + timing::OVERFLOWS_COUNTED_FOR);
        let since = *self.0.entry(grid).or_insert(now);
        if self.0.len() > MAX_REBUILDS {
            Remedy::Suspend
        } else if !is_sampled && now < since + timing::LAST_SAMPLE_AWAITED_FOR {
            Remedy::Wait
        } else if fits() {
            Remedy::Rebuild
        } else {
            Remedy::Suspend
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_that_keeps_overflowing_is_suspended_whatever_is_predicted() {
        use Remedy::*;
        let mut overflows = Overflows::default();
        let mut judge = |grid, now| overflows.judge(grid, now, true, || true);
        let remedies = [1, 1, 2, 3, 4].map(|grid| judge(grid, Duration::ZERO));
        assert_eq!(remedies, [Rebuild, Rebuild, Rebuild, Rebuild, Suspend]);
        assert_eq!(judge(5, timing::OVERFLOWS_COUNTED_FOR), Rebuild);
    }

    #[test]
    fn a_sample_is_awaited_only_for_a_while() {
        let mut overflows = Overflows::default();
        let mut judge = |now| overflows.judge(1, now, false, || false);
        assert_eq!(judge(Duration::ZERO), Remedy::Wait);
        assert_eq!(judge(timing::LAST_SAMPLE_AWAITED_FOR), Remedy::Suspend);
    }
}
