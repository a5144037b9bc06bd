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
pub struct Overflows {
    heard_at: BTreeMap<GridId, Duration>,
    /// When new cells last took over from old ones.
    handed_over_at: Option<Duration>,
    /// Whether this coordinator has ever led while the view existed.
    is_known: bool,
    /// The grid that served when it last did.
    serving: Option<GridId>,
    /// How many workers there were at the last review.
    workers: Option<usize>,
    /// A first grid that was placed before some of them had come.
    cramped: Option<GridId>,
}

/// What the samples of a view's cells show.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlook {
    /// Another plan would fit, and is clearly emptier than the one in force.
    BetterPlan,
    /// A worker has had to take a lost worker's cell beside its own. The samples then show too little room.
    DoubledUp,
    /// There is no such plan, but the workers together have room for the rows.
    EnoughRoom,
    NoRoom,
}

impl Overflows {
    pub fn note_hand_over(&mut self, now: Duration) {
        self.handed_over_at = Some(now);
    }

    /// A leader that finds a grid which it did not see built must assume that it has only just taken over.
    pub fn note_serving(&mut self, grid: Option<GridId>, now: Duration) {
        let is_first_build = self.is_known && self.serving.is_none();
        if grid.is_some() && grid != self.serving && !is_first_build {
            self.note_hand_over(now);
        }
        (self.is_known, self.serving) = (true, grid);
    }

    /// What overflowed on fewer workers says nothing about these. `first` is the grid that is being
    /// built, if none serves.
    pub fn note_workers(&mut self, workers: usize, first: Option<GridId>) {
        if self.workers.replace(workers).is_some_and(|it| it < workers) {
            self.heard_at.clear();
            self.cramped = first;
        }
    }

    /// The remedy for the overflow of `grid`.
    pub fn judge(
        &mut self,
        grid: GridId,
        now: Duration,
        is_sampled: bool,
        outlook: impl FnOnce() -> Outlook,
    ) -> Remedy {
        if self.cramped == Some(grid) {
            return Remedy::Rebuild;
        }
        (self.heard_at).retain(|_, at| now < *at + timing::OVERFLOWS_COUNTED_FOR);
        let since = *self.heard_at.entry(grid).or_insert(now);
        if self.heard_at.len() > MAX_REBUILDS {
            return Remedy::Suspend;
        } else if !is_sampled && now < since + timing::LAST_SAMPLE_AWAITED_FOR {
            return Remedy::Wait;
        }
        // The plan in force may already be the better one, and a cell of the last have filled the worker.
        let may_be_old_cell =
            (self.handed_over_at).is_some_and(|at| since < at + timing::OLD_CELLS_BLAMED_FOR);
        match outlook() {
            Outlook::BetterPlan | Outlook::DoubledUp => Remedy::Rebuild,
            Outlook::EnoughRoom if may_be_old_cell => Remedy::Rebuild,
            Outlook::EnoughRoom | Outlook::NoRoom => Remedy::Suspend,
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
        let mut judge = |grid, now| overflows.judge(grid, now, true, || Outlook::BetterPlan);
        let remedies = [1, 1, 2, 3, 4].map(|grid| judge(grid, Duration::ZERO));
        assert_eq!(remedies, [Rebuild, Rebuild, Rebuild, Rebuild, Suspend]);
        assert_eq!(judge(5, timing::OVERFLOWS_COUNTED_FOR), Rebuild);
    }

    #[test]
    fn overflows_on_fewer_workers_are_not_held_against_a_view() {
        let mut overflows = Overflows::default();
        let judge =
            |it: &mut Overflows, grid, outlook| it.judge(grid, Duration::ZERO, true, || outlook);
        overflows.note_workers(3, None);
        for grid in 1..=3 {
            judge(&mut overflows, grid, Outlook::BetterPlan);
        }
        overflows.note_workers(4, Some(4));
        assert_eq!(judge(&mut overflows, 4, Outlook::NoRoom), Remedy::Rebuild);
        assert_eq!(
            judge(&mut overflows, 5, Outlook::BetterPlan),
            Remedy::Rebuild
        );
        assert_eq!(judge(&mut overflows, 6, Outlook::NoRoom), Remedy::Suspend);
    }

    #[test]
    fn a_sample_is_awaited_only_for_a_while() {
        let mut overflows = Overflows::default();
        let mut judge = |now| overflows.judge(1, now, false, || Outlook::NoRoom);
        assert_eq!(judge(Duration::ZERO), Remedy::Wait);
        assert_eq!(judge(timing::LAST_SAMPLE_AWAITED_FOR), Remedy::Suspend);
    }

    #[test]
    fn a_view_that_has_only_just_been_spread_is_not_suspended_for_its_old_cell() {
        let judge = |now, outlook| {
            let mut overflows = Overflows::default();
            overflows.note_hand_over(Duration::ZERO);
            overflows.judge(1, now, true, || outlook)
        };
        let later = timing::OLD_CELLS_BLAMED_FOR;
        assert_eq!(judge(Duration::ZERO, Outlook::EnoughRoom), Remedy::Rebuild);
        assert_eq!(judge(Duration::ZERO, Outlook::NoRoom), Remedy::Suspend);
        assert_eq!(judge(later, Outlook::EnoughRoom), Remedy::Suspend);
    }
}
