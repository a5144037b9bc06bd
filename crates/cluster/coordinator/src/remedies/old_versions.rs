//! Frees the memory of old versions at the expense of those who hold them.
//!
//! A cell keeps undo records for a gateway that is behind or silent, and for a view that reads it and
//! is behind. They do not count as its own view's size, since that view is not to blame. So when they
//! help to fill a worker, gateways may hold fewer versions, and such a reader is set back.

use skewproof_control::{ControlState, Deployment, Version};
use skewproof_net::{NodeReport, Setback, ViewWork};

use crate::detecting::liveness::Liveness;

/// How many versions a gateway or a reader may be behind, if their undo records help to fill a worker.
pub const MAX_HOLD_WHEN_FULL: Version = 64;

/// Old versions are not the cause unless they take one part in this many of what a worker holds, or
/// half as much as its average view. With many views, each reader's part is small.
const SHARE_DIVISOR: u64 = 10;

/// Whether old versions help to fill some worker.
pub fn fill_a_worker(liveness: &Liveness) -> bool {
    let mut alive = liveness.all().filter(|(node, _)| !liveness.is_dead(node));
    alive.any(|(_, heard)| filling_bytes(&heard.report, |_| true).is_some())
}

/// What `reader` is charged with, if the versions that its sources keep for it help to fill a worker.
pub fn setback<'a>(
    state: &ControlState,
    liveness: &'a Liveness,
    reader: &Deployment,
) -> Option<(Setback, &'a str)> {
    if !reader.view.reads_views() {
        return None;
    }
    let (sources, through) = (
        reader.view.sources(),
        state.derived_through(reader.view.id)?,
    );
    let is_kept_for_it = |work: &ViewWork| {
        sources.contains(&work.view) && work.version > through.saturating_add(MAX_HOLD_WHEN_FULL)
    };
    let mut alive = liveness.all().filter(|(node, _)| !liveness.is_dead(node));
    alive.find_map(|(node, heard)| {
        let bytes = filling_bytes(&heard.report, is_kept_for_it)?;
        Some((Setback::Backlog(bytes), &*node.name))
    })
}

/// What a worker holds, without the second copy that a migration makes. Every row that freezes leaves an undo
/// record, so a bulk load makes many in a moment, and those have some slack.
fn held_bytes(report: &NodeReport) -> u64 {
    let sizes = report
        .views
        .iter()
        .flat_map(|it| [it.limited_bytes, it.undo_bytes]);
    let freezing = report.views.iter().filter(|it| it.frozen_bytes > 0);
    let copies = freezing
        .map(|it| it.undo_bytes)
        .fold(0, u64::saturating_add);
    (sizes.fold(0, u64::saturating_add)).saturating_sub(copies.min(ViewWork::FREEZING_SLACK_BYTES))
}

pub fn is_full(report: &NodeReport) -> bool {
    report.is_short_of_memory
        || report
            .memory_limit
            .is_some_and(|it| held_bytes(report) >= it)
}

/// The undo records of some of a worker's views, if they are many and it is full.
fn filling_bytes(report: &NodeReport, is_counted: impl Fn(&ViewWork) -> bool) -> Option<u64> {
    let all = is_full(report).then(|| held_bytes(report))?;
    let counted = report.views.iter().filter(|it| is_counted(it));
    let bytes = counted.map(|it| it.undo_bytes).fold(0, u64::saturating_add);
    let divisor = SHARE_DIVISOR.max(2 * report.views.len() as u64);
    (bytes > all / divisor).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copies_of_frozen_rows_fill_a_worker_only_beyond_their_slack() {
        let is_full_with = |undo_bytes, frozen_bytes| {
            let work = ViewWork {
                undo_bytes,
                frozen_bytes,
                ..ViewWork::default()
            };
            is_full(&NodeReport {
                memory_limit: Some(100),
                views: vec![work],
                ..NodeReport::default()
            })
        };
        assert!(is_full_with(100, 0) && !is_full_with(100, 1));
        assert!(is_full_with(ViewWork::FREEZING_SLACK_BYTES + 100, 1));
    }

    #[test]
    fn a_migrations_copy_is_not_taken_for_old_versions() {
        let filling = |undo_bytes| {
            let work = ViewWork {
                state_bytes: 140 + undo_bytes,
                limited_bytes: 70,
                undo_bytes,
                ..ViewWork::default()
            };
            let report = NodeReport {
                memory_limit: Some(100),
                views: vec![work],
                ..NodeReport::default()
            };
            filling_bytes(&report, |_| true)
        };
        assert_eq!([0, 20, 40].map(filling), [None, None, Some(40)]);
    }
}
