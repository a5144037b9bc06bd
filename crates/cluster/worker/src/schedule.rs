//! Decides what a worker's one thread does next: which kind of work, and then for which view.
//!
//! Work comes in short slices: of a version, of a load, or of a request to one cell. The kinds
//! have an order, and the first that is ready runs. That alone would let one kind starve the rest, so
//! each also has a weight, and is charged the time that it takes divided by that weight. A kind whose
//! charge is more than [`timing::SHARE_LEAD`] above that of another ready kind must wait for it.
//!
//! **Invariant:** over any long period, kinds that are always ready get time in proportion to their
//! weights, whatever the lengths of their tasks. A kind that has nothing to do saves nothing up.
//! The same holds for the views within one kind, which have equal weights. Against critical work, the
//! ordinary kinds together weigh no more than [`ORDINARY_WEIGHT`], however many of them are ready.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{CellId, ViewId, timing};

use crate::hosted::Input;

const ORDINARY_WEIGHT: u32 = 2;

/// The kinds of work, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// These three are the same as the next three, but for critical views and those that they read.
    CriticalVersion,
    CriticalChanges,
    CriticalRecovery,
    /// Answering the subscriptions to such a view.
    CriticalRead,
    /// Applying a version.
    Version,
    /// Working out a cell's changes, for which the views that read it wait.
    Changes,
    /// Loading history into a cell that replaces a lost one, for which a view waits.
    Recovery,
    Read,
    /// Loading history for a backfill or a migration, while the old cells go on answering, or preparing a shadow.
    Migration,
}

impl Kind {
    pub const ALL: [Self; 9] = [
        Self::CriticalVersion,
        Self::CriticalChanges,
        Self::CriticalRecovery,
        Self::CriticalRead,
        Self::Version,
        Self::Changes,
        Self::Recovery,
        Self::Read,
        Self::Migration,
    ];

    fn weight(self) -> u32 {
        match self {
            Self::CriticalVersion | Self::CriticalChanges | Self::CriticalRecovery => 6,
            Self::CriticalRead => 3,
            Self::Version | Self::Changes | Self::Recovery => ORDINARY_WEIGHT,
            Self::Read | Self::Migration => 1,
        }
    }

    pub fn is_critical(self) -> bool {
        self.weight() > ORDINARY_WEIGHT
    }

    /// What a cell works on in a slice of this kind, which must not be one of reads or of changes.
    pub fn input(self) -> Input {
        match self {
            Self::CriticalVersion | Self::Version => Input::Version,
            _ => Input::History,
        }
    }
}

#[derive(Default)]
pub struct Schedule {
    /// What each kind has been charged beyond the least charged of the ready ones.
    charges: [Duration; Kind::ALL.len()],
    /// The sum of the weights of the ordinary kinds that are ready.
    ordinary_weights: u32,
}

impl Schedule {
    /// The kind to run now, unless none is ready.
    pub fn next(&mut self, is_ready: impl Fn(Kind) -> bool) -> Option<Kind> {
        let ready = Kind::ALL.map(|kind| is_ready(kind).then_some(kind));
        let mut ready = ready.into_iter().flatten();
        let ordinary = ready.clone().filter(|kind| !kind.is_critical());
        self.ordinary_weights = ordinary.map(Kind::weight).sum();
        let least = (ready.clone().map(|kind| self.charges[kind as usize])).min();
        // When nothing is ready, no kind has been kept waiting, and so none owes anything.
        self.charges = (self.charges).map(|it| it.saturating_sub(least.unwrap_or(Duration::MAX)));
        ready.find(|kind| self.charges[*kind as usize] <= timing::SHARE_LEAD)
    }

    pub fn charge(&mut self, kind: Kind, time: Duration) {
        let time = match kind.is_critical() {
            true => time * ORDINARY_WEIGHT / self.ordinary_weights.max(ORDINARY_WEIGHT),
            false => time,
        };
        self.charges[kind as usize] += time / kind.weight();
    }
}

/// The cells that are waiting for one kind of work. Those of the view that has had the least time
/// go first. Work that belongs to no cell is queued under the id of its view.
#[derive(Default)]
pub struct FairQueue {
    /// Each cell, after what its view had been charged when it joined the queue.
    order: BTreeSet<(Duration, CellId)>,
    waiting: BTreeSet<CellId>,
    charges: BTreeMap<ViewId, Duration>,
    /// The charge of the view that ran last. A view that has been idle starts again from here.
    floor: Duration,
}

impl FairQueue {
    /// Adds `cell`, unless it is already waiting.
    pub fn push(&mut self, view: ViewId, cell: CellId) {
        if self.waiting.insert(cell) {
            let charge = self.charges.get(&view).copied().unwrap_or_default();
            self.order.insert((charge.max(self.floor), cell));
        }
    }

    pub fn pop(&mut self) -> Option<CellId> {
        self.pop_first(|_| true)
    }

    /// Takes out the first cell that `is_ready`. The others keep their places.
    pub fn pop_first(&mut self, is_ready: impl Fn(CellId) -> bool) -> Option<CellId> {
        let (charge, cell) = *self.order.iter().find(|(_, cell)| is_ready(*cell))?;
        self.order.remove(&(charge, cell));
        self.floor = self.floor.max(charge);
        self.waiting.take(&cell)
    }

    pub fn iter(&self) -> impl Iterator<Item = CellId> {
        self.order.iter().map(|(_, cell)| *cell)
    }

    /// Takes out all cells, but remembers what their views have been charged.
    pub fn clear(&mut self) {
        self.order.clear();
        self.waiting.clear();
    }

    /// Charges `view` for a slice of the cell that was popped last. Even a slice that took no time
    /// moves the view behind its equals.
    pub fn charge(&mut self, view: ViewId, time: Duration) {
        let charge = self.charges.entry(view).or_default();
        *charge = self.floor.max(*charge) + time.max(Duration::from_nanos(1));
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn forget(&mut self, view: ViewId) {
        self.charges.remove(&view);
    }

    pub fn retain_views(&mut self, exists: impl Fn(ViewId) -> bool) {
        self.charges.retain(|view, _| exists(*view));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kinds_that_are_always_ready_share_time_by_weight_however_long_their_tasks_are() {
        let lengths = [3, 9, 5, 6, 1, 4, 7, 300, 2].map(Duration::from_millis);
        let (mut schedule, mut spent) = (Schedule::default(), [Duration::ZERO; 9]);
        while spent.iter().sum::<Duration>() < Duration::from_secs(920) {
            let kind = schedule.next(|_| true).expect("all are ready");
            schedule.charge(kind, lengths[kind as usize]);
            spent[kind as usize] += lengths[kind as usize];
        }
        let seconds = spent.map(|time| time.as_secs_f64().round());
        assert_eq!(
            seconds,
            [240.0, 240.0, 240.0, 120.0, 20.0, 20.0, 20.0, 10.0, 10.0]
        );
    }

    #[test]
    fn views_share_time_equally_however_long_their_slices_and_however_many_their_cells() {
        let (mut queue, mut spent) = (FairQueue::default(), [Duration::ZERO; 2]);
        let view = |cell: CellId| ViewId::from(cell > 0);
        (0..4).for_each(|cell| queue.push(view(cell), cell));
        while spent.iter().sum::<Duration>() < Duration::from_secs(20) {
            let cell = queue.pop().expect("all are waiting");
            let time = Duration::from_millis(1 + 9 * view(cell));
            queue.charge(view(cell), time);
            queue.push(view(cell), cell);
            spent[view(cell) as usize] += time;
        }
        assert_eq!(spent.map(|time| time.as_secs_f64().round()), [10.0, 10.0]);
    }

    #[test]
    fn a_kind_that_has_run_alone_owes_nothing_to_one_that_was_idle() {
        let mut schedule = Schedule::default();
        for _ in 0..1000 {
            schedule.next(|kind| kind == Kind::Version);
            schedule.charge(Kind::Version, timing::SHARE_LEAD);
        }
        assert_eq!(
            schedule.next(|kind| kind as u8 >= Kind::Version as u8),
            Some(Kind::Version)
        );
    }
}
