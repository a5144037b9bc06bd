//! Decides what gives way when a worker runs short of memory: first the oldest pinned versions, and
//! then a view.
//!
//! The worker drops that view's cells at once, since memory can grow faster than a decision can be
//! logged. It reports what it has done, and the coordinator then detaches or suspends the view.

use std::collections::BTreeMap;

use skewproof_control::{Version, ViewId};
use skewproof_net::Setback;

/// The most that the versions waiting for all views together may take, or a quarter of the worker's
/// memory limit if that is less.
const MAX_BACKLOG_BYTES: u64 = 256 << 20;
/// The least that this bound can be.
const MIN_BACKLOG_BYTES: u64 = 4 << 20;
/// The most that the rows of large statements may take while they wait, for all views together, or half
/// of the worker's memory limit if that is less. A view that does not fit gets them by a replay instead.
const MAX_STATEMENT_BYTES: u64 = 2 << 30;
/// Neither bound applies to a view that may have no other copy, until this much is waiting in all.
const MAX_WAITING_FOR_ONLY_COPIES: u64 = 4 << 30;
/// Views are suspended only if those that can be hold at least one part in this many of the limit.
/// Otherwise hundreds of small ones would go, and it would not help.
pub const WORTH_SUSPENDING_DIVISOR: u64 = 10;
/// A worker may pass its limit by this much while it waits to sample the cells that it is about to drop.
const SAMPLING_SLACK_BYTES: u64 = 32 << 20;
/// And by this much while its cells may yet freeze their way back under.
pub const FREEZING_SLACK_BYTES: u64 = skewproof_net::ViewWork::FREEZING_SLACK_BYTES;
/// Old versions may take this much, and twice what the newest takes. That is enough for any one of them.
const HELD_BASE_BYTES: u64 = 64 << 20;

/// What one view holds on this worker.
pub struct Footprint {
    pub view: ViewId,
    pub state_bytes: u64,
    /// The part of that which no freezing would free.
    pub fixed_bytes: u64,
    /// The part of that by which its old cells exceed those that a migration is building.
    pub leaving_bytes: u64,
    /// The size of its waiting versions, if it has been left behind. Credit bounds those of others.
    pub backlog_bytes: u64,
    /// The size of its waiting version with a large statement, which is no part of the backlog.
    pub statement_bytes: u64,
    pub may_suspend: bool,
    /// Whether it is suspended before any view that does not.
    pub gives_way: bool,
    /// Whether it might be lost with its cells. Its input is refused while it lags.
    pub may_be_only_copy: bool,
    /// Whether it has frozen rows, and may freeze more.
    pub is_freezing: bool,
}

/// The view whose cells must be dropped now, if any.
pub fn setback(views: &[Footprint], limit: Option<u64>) -> Option<(ViewId, Setback)> {
    // Such a view is far larger than the limit, and a bulk load outruns it until its input is refused.
    let is_freezing = views
        .iter()
        .any(|it| it.is_freezing && it.backlog_bytes > 0);
    let bound = limit
        .filter(|_| !is_freezing)
        .map_or(u64::MAX, |limit| limit / 4);
    let waiting: u64 = views
        .iter()
        .map(|it| it.backlog_bytes + it.statement_bytes)
        .sum();
    let unspared = || {
        views
            .iter()
            .filter(|it| !it.may_be_only_copy || waiting > MAX_WAITING_FOR_ONLY_COPIES)
    };
    let backlog: u64 = unspared().map(|it| it.backlog_bytes).sum();
    if backlog > bound.clamp(MIN_BACKLOG_BYTES, MAX_BACKLOG_BYTES) {
        let longest = unspared().max_by_key(|it| it.backlog_bytes)?;
        return Some((longest.view, Setback::Backlog(longest.backlog_bytes)));
    }
    let statements: u64 = unspared().map(|it| it.statement_bytes).sum();
    if statements > MAX_STATEMENT_BYTES.min(limit.map_or(u64::MAX, |limit| limit / 2)) {
        let largest = unspared().max_by_key(|it| it.statement_bytes)?;
        return Some((largest.view, Setback::Backlog(largest.statement_bytes)));
    }
    let limit = limit.filter(|limit| state_bytes(views) >= *limit)?;
    let candidates = views.iter().filter(|it| it.may_suspend);
    let sizes = Vec::from_iter(candidates.map(|it| (it.view, it.state_bytes)));
    let gives_way = |id| views.iter().any(|it| it.view == id && it.gives_way);
    let view =
        skewproof_control::first_to_suspend(&sizes, limit / WORTH_SUSPENDING_DIVISOR, gives_way)?;
    Some((view, Setback::Memory(limit)))
}

/// Whether the worker is so little over `limit` that dropping a view can wait for a moment.
pub fn is_barely_over(views: &[Footprint], limit: u64) -> bool {
    state_bytes(views).saturating_sub(limit) < SAMPLING_SLACK_BYTES
}

/// Whether freezing could bring the worker back under `limit`, and it is little enough over to wait for that.
pub fn may_freeze_back(views: &[Footprint], limit: u64) -> bool {
    views.iter().map(|it| it.fixed_bytes).sum::<u64>() < limit
        && state_bytes(views).saturating_sub(limit) < FREEZING_SLACK_BYTES
}

/// The newest version that must no longer be pinned, or 0. `held` is the memory that only old versions
/// need, out of `all_bytes`. They leave the last fifth of the limit, or half of what is free if that is less.
/// So they are let go before any input is refused, and yet a nearly full worker can finish a slow read.
/// One that `makes_room` for them, by freezing rows, leaves only the last twentieth.
pub fn too_old(
    held: &BTreeMap<Version, u64>,
    all_bytes: u64,
    limit: Option<u64>,
    makes_room: bool,
) -> Version {
    let live = all_bytes.saturating_sub(held.values().sum());
    let room = limit.map_or(u64::MAX, |limit| {
        let free = limit.saturating_sub(live);
        free - (limit / if makes_room { 20 } else { 5 }).min(free / 2)
    });
    let (budget, mut used) = (room.min(HELD_BASE_BYTES + 2 * live), 0);
    let over = held.iter().rev().find(|(_, bytes)| {
        used += **bytes;
        used > budget
    });
    over.map_or(0, |(version, _)| *version)
}

/// Whether the cells may take more history. Refusing input stops only live versions, so a build of
/// a view that cannot be suspended has to wait here instead. The cells that a migration replaces
/// do not count, or a worker that is far over its limit could never be relieved of them.
pub fn has_room_for_history(views: &[Footprint], limit: Option<u64>) -> bool {
    let staying: u64 = views
        .iter()
        .map(|it| it.state_bytes - it.leaving_bytes)
        .sum();
    limit.is_none_or(|limit| staying / 2 < limit)
}

fn state_bytes(views: &[Footprint]) -> u64 {
    views.iter().map(|it| it.state_bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Views of these sizes, of which nothing can freeze. The first is critical.
    fn footprints(sizes: &[u64]) -> Vec<Footprint> {
        let footprint = |(view, bytes): (ViewId, &u64)| Footprint {
            view,
            state_bytes: *bytes,
            fixed_bytes: *bytes,
            leaving_bytes: 0,
            backlog_bytes: 0,
            statement_bytes: 0,
            may_suspend: view > 0,
            may_be_only_copy: false,
            gives_way: false,
            is_freezing: false,
        };
        (0..).zip(sizes).map(footprint).collect()
    }

    /// The view that goes under a limit of 100.
    fn victim(sizes: &[u64]) -> Option<ViewId> {
        setback(&footprints(sizes), Some(100)).map(|(view, _)| view)
    }

    #[test]
    fn a_worker_waits_for_freezing_only_if_that_could_bring_it_under_its_limit() {
        let mut views = footprints(&[30, 101]);
        views[0].fixed_bytes = 0;
        assert!(!may_freeze_back(&views, 100));
        views[1].fixed_bytes = 50;
        assert!(may_freeze_back(&views, 100));
    }

    #[test]
    fn cells_that_are_being_replaced_do_not_keep_their_replacements_waiting() {
        let has_room = |leaving_bytes| {
            let footprint = Footprint {
                statement_bytes: 0,
                view: 0,
                state_bytes: 300,
                fixed_bytes: 300,
                leaving_bytes,
                backlog_bytes: 0,
                may_suspend: false,
                may_be_only_copy: false,
                gives_way: false,
                is_freezing: false,
            };
            has_room_for_history(&[footprint], Some(100))
        };
        assert_eq!([0, 100, 250].map(has_room), [false, false, true]);
    }

    #[test]
    fn the_oldest_pins_go_until_the_rest_fit() {
        const GIB: u64 = 1 << 30;
        let held = BTreeMap::from([(10, GIB), (20, GIB), (30, GIB)]);
        assert_eq!(too_old(&held, 5 * GIB, None, false), 0);
        assert_eq!(too_old(&held, 4 * GIB, None, false), 10);
        assert_eq!(too_old(&held, 5 * GIB, Some(4 * GIB), false), 20);
        assert_eq!(too_old(&held, 5 * GIB, Some(0), false), 30);
    }

    #[test]
    fn a_nearly_full_worker_keeps_old_versions_in_half_of_what_is_free() {
        let held = BTreeMap::from([(10, 40), (20, 40)]);
        assert_eq!(too_old(&held, 840 + 80, Some(1000), false), 0);
        assert_eq!(too_old(&held, 900 + 80, Some(1000), false), 10);
    }

    #[test]
    fn a_worker_that_can_freeze_rows_keeps_old_versions_in_most_of_what_is_free() {
        let held = BTreeMap::from([(10, 150), (20, 150)]);
        let too_old = |makes_room| too_old(&held, 640 + 300, Some(1000), makes_room);
        assert_eq!([false, true].map(too_old), [10, 0]);
    }

    #[test]
    fn the_newest_of_the_large_views_goes_and_small_ones_are_spared() {
        assert_eq!(victim(&[10, 50, 30]), None);
        assert_eq!(victim(&[10, 60, 30, 1]), Some(2));
        assert_eq!(victim(&[10, 89, 1, 1]), Some(1));
        assert_eq!(victim(&[99, 1, 1, 1]), None);
    }
}
