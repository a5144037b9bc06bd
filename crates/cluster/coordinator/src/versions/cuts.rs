//! Decides when to cut a version, and what the cut contains.
//!
//! A cut names, for each input partition, the furthest position that a router has reported. Routers
//! report only entries that they have read from the log, so a cut names only durable input, and
//! positions never move backwards. The router's `frames.rs` explains how a cut becomes an exact
//! version on the workers.
//!
//! A cut also carries the *frontier*, which is the newest version that every worker has reported as
//! received, the version that has been *applied* by the views that set the pace, and the *hold*,
//! which is the set of versions that must stay readable. Heartbeats may be
//! stale, but that only makes the first two lag. A hold never regains a version that an earlier cut
//! released, because cells may already have discarded it.

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_control::{
    ControlState, Cut, Deployment, Grid, Hold, Layout, Position, Takers, Version, is_kept, timing,
};

use crate::detecting::liveness::Liveness;
use crate::remedies::old_versions;

/// No version is cut while the views that set the pace are this far behind. The backlog then waits
/// in the log instead of in memory, and later versions are larger, so they pre-aggregate better.
const MAX_VERSIONS_IN_FLIGHT: Version = 32;
/// Nor while any worker has yet to receive this many, since routers keep their frames until then.
const MAX_VERSIONS_UNRECEIVED: Version = 224;
/// How many versions behind the frontier stay readable without a request. This covers the time that
/// a gateway's hold takes to reach a cut.
const HOLD_SLACK: Version = 16;
/// A gateway that is more than this many versions behind the frontier holds only the versions that
/// it has pinned.
const MAX_HOLD: Version = 256;
/// Among very many views, only the builds of the newest few make an idle cluster cut sooner.
const NEWEST_VIEWS_AWAITED: usize = 256;
/// Of more dependents than this, a cut lists about one in so many.
const MAX_ALWAYS_LISTED: usize = 3;
const LISTED_DIVISOR: usize = 20;
/// It also lists all that are more than this many versions behind.
const MAX_UNLISTED_LAG: Version = 128;
/// The default time between versions is this for each message that the routers send in one.
const TIME_FOR_A_MESSAGE: Duration = Duration::from_micros(35);
/// It is also at least this, multiplied by the square root of the number of workers. Each of them spends
/// some time on every version, so the cost of versions and the wait for one then grow equally.
const TIME_FOR_WORKERS: Duration = Duration::from_micros(3500);
const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// Views that read others make that time at most this many times longer, since every view waits for it.
const MAX_STRETCH: u32 = 3;

/// The default time between versions. A version costs one frame from every router to every process,
/// so large clusters cut less often. Only the first few routers are counted, because further ones
/// bring their own cores.
///
/// A view that reads others adds messages to every version in which they may change. If routers cannot
/// send them all between two cuts, smaller versions do not help, and the view falls ever further behind.
/// So the messages of those that take every version count too, once such a view starts to fall behind.
pub fn default_interval(state: &ControlState) -> Duration {
    let (layout, routers) = (&state.layout, state.layout.routers().min(4));
    let (mut derived_messages, mut versions_behind) = (0, 0);
    // A kept view that falls behind is given up instead.
    for dependent in framed(state).filter(|it| !is_kept(it.view.id) && it.reads_views()) {
        let through = state.derived_through(dependent.view.id);
        if let Some((through, grid)) = through.zip(dependent.serving()) {
            let sources = dependent.view.sources().into_iter();
            let sources = sources.filter_map(|id| layout.views.get(&id)?.serving());
            let questions: usize = sources.map(|grid| grid.cells.len()).sum();
            derived_messages += questions + routers * grid.copies().count();
            versions_behind = state.head().saturating_sub(through).max(versions_behind);
        }
    }
    let processes = layout.workers.values().filter(|it| it.node.thread() == 0);
    let for_workers = TIME_FOR_WORKERS.mul_f64((layout.workers.len() as f64).sqrt());
    interval_for(
        for_workers,
        routers * processes.count(),
        derived_messages,
        versions_behind,
    )
}

/// The time until a cut that completes a commit, and until the one after, if the last two cuts were `apart`. Its client
/// and the readers of its relations wait for that. So where versions are cheap, two may share the usual time between them.
pub fn interval_for_commit(state: &ControlState, apart: Duration) -> Duration {
    let for_workers = TIME_FOR_WORKERS.mul_f64((state.layout.workers.len() as f64).sqrt());
    match default_interval(state) {
        MIN_INTERVAL => for_workers.max(MIN_INTERVAL.saturating_sub(apart)),
        usual => usual,
    }
}

/// The views that the newest version's frames are for.
fn framed(state: &ControlState) -> impl Iterator<Item = &Deployment> {
    state
        .cuts
        .back()
        .into_iter()
        .flat_map(|cut| state.layout.framed(&cut.hold.stride))
}

/// The time between versions that each take this many frames of logged input and this many messages
/// for derived streams, when the slowest dependent is known to be at most `versions_behind`.
fn interval_for(
    least: Duration,
    frames: usize,
    derived_messages: usize,
    versions_behind: Version,
) -> Duration {
    let usual = least.max(TIME_FOR_A_MESSAGE * frames as u32);
    let time = |messages: usize| {
        (usual + TIME_FOR_A_MESSAGE * messages as u32)
            .clamp(MIN_INTERVAL, timing::IDLE_CUT_INTERVAL)
    };
    let shortest = time(0);
    let longest = time(derived_messages).min(MAX_STRETCH * shortest);
    let usual = timing::USUAL_DEPENDENT_LAG.as_secs_f64();
    let excess = shortest.as_secs_f64() * versions_behind as f64 / usual - 1.0;
    shortest + (longest - shortest).mul_f64(excess.clamp(0.0, 1.0))
}

/// How long after the last cut the next is due, given the positions that routers have reported.
pub fn interval(
    state: &ControlState,
    liveness: &Liveness,
    reported: &[Position],
    busy: Duration,
) -> Duration {
    let Some(last) = state.cuts.back() else {
        return Duration::ZERO;
    };
    let mut grids = framed(state).filter_map(|view| view.serving());
    let awaited = !last.hold.stride.is_full()
        || !state.commits.is_empty()
        || grids.any(|grid| grid.from > last.version);
    let would_help = || would_return_credit(state, liveness, last) || would_end_drain(state, last);
    let layout = &state.layout;
    let is_building = || {
        let is_due = |it: &Deployment| it.serving().is_some_and(|grid| grid.from > last.version);
        last.hold.stride.takers != Takers::All
            && layout
                .views
                .values()
                .rev()
                .take(NEWEST_VIEWS_AWAITED)
                .any(is_due)
    };
    if has_input(state, reported) || awaited || would_help() || is_building() {
        busy
    } else {
        (busy.max(timing::IDLE_CUT_INTERVAL)).max(timing::pause_for_views(layout.views.len()))
    }
}

/// Whether routers have read input that no cut names yet.
pub fn has_input(state: &ControlState, reported: &[Position]) -> bool {
    let cut = state.cuts.back().into_iter().flat_map(|it| &it.positions);
    (reported.iter().zip(cut)).any(|(new, old)| new.offset > old.offset)
}

/// Whether a draining worker keeps cells only for the last few versions, which further cuts release.
fn would_end_drain(state: &ControlState, last: &Cut) -> bool {
    let layout = &state.layout;
    let is_draining = |id| layout.workers.get(&id).is_some_and(|it| it.draining);
    layout.workers.values().any(|it| it.draining)
        && (layout.views.values().flat_map(|view| &view.grids))
            .filter(|grid| {
                (grid.until..grid.until.saturating_add(2 * HOLD_SLACK)).contains(&last.version)
            })
            .any(|grid| grid.copies().any(|(_, copy)| is_draining(copy.worker)))
}

/// Whether a cut would tell the routers that more input has been applied. A router that has used up
/// its credit reads nothing until it learns that, so it looks the same as one with no input.
fn would_return_credit(state: &ControlState, liveness: &Liveness, last: &Cut) -> bool {
    (state.cuts.front()).is_some_and(|settled| settled.positions != last.positions)
        && applied(&state.layout, liveness).is_none_or(|applied| applied > last.applied)
}

/// The newest version that has been applied by the views that set the pace, if there are workers.
///
/// Each worker leaves its own slow views out of what it reports. A worker that has fallen silent is
/// left out here, provided that some view can be read without it. So is one that holds no cell, as
/// when its copies have been dropped for being slow.
fn applied(layout: &Layout, liveness: &Liveness) -> Option<Version> {
    let silent = (layout.workers.iter()).filter(|(_, member)| !liveness.is_on_time(&member.node));
    let mut silent = BTreeSet::from_iter(silent.map(|(id, _)| *id));
    let needs_silent = |grid: &Grid| {
        (0..grid.cells.len()).any(|at| grid.copies_at(at).all(|it| silent.contains(&it.worker)))
    };
    let mut grids = layout.named().filter_map(|view| view.serving());
    if !silent.is_empty() && grids.all(needs_silent) {
        silent.clear();
    }
    let (mut holders, mut of_holders, mut of_all) = (BTreeSet::new(), None, None);
    for grid in layout.views.values().flat_map(Deployment::all_grids) {
        if holders.len() == layout.workers.len() {
            break;
        }
        let copies = grid.copies().map(|(_, copy)| copy.worker);
        holders.extend(copies.filter(|id| layout.workers.contains_key(id)));
    }
    for (id, member) in layout.workers.iter().filter(|(id, _)| !silent.contains(id)) {
        let applied = liveness.applied(*id, member);
        of_all = Some(applied.min(of_all.unwrap_or(applied)));
        if holders.contains(id) {
            of_holders = Some(applied.min(of_holders.unwrap_or(applied)));
        }
    }
    of_holders.or(of_all)
}

/// The next cut, unless too many are in flight.
pub fn next(state: &ControlState, liveness: &Liveness, reported: &[Position]) -> Option<Cut> {
    let first = Cut {
        positions: vec![Position::default(); reported.len()],
        ..Cut::default()
    };
    let last = state.cuts.back().map_or(&first, |cut| cut);
    let workers = state.layout.workers.iter();
    let frontier = (workers
        .map(|(id, member)| liveness.received(*id, member))
        .min())
    .map_or(last.version, |it| it.clamp(last.frontier, last.version));
    let applied = applied(&state.layout, liveness)
        .map_or(last.version, |it| it.clamp(last.applied, last.version));
    let further =
        |(new, old): (&Position, &Position)| if new.offset > old.offset { *new } else { *old };
    let reports = state
        .layout
        .workers
        .iter()
        .map(|(id, member)| liveness.delivered(*id, member));
    let delivered = reports
        .min()
        .map_or(frontier, |it| it.clamp(last.delivered(), frontier));
    let has_room = last.version - applied < MAX_VERSIONS_IN_FLIGHT
        && last.version - frontier < MAX_VERSIONS_UNRECEIVED;
    has_room.then(|| Cut {
        version: last.version + 1,
        positions: reported.iter().zip(&last.positions).map(further).collect(),
        frontier,
        applied,
        undelivered: frontier - delivered,
        hold: hold(state, &last.hold, liveness, frontier.min(applied)),
        ..Cut::default()
    })
}

/// Says in `cut` which version all the cells of each view that reads other views are known to have
/// applied. Of very many, it lists only the prompt ones and those that are behind the rest.
pub fn add_dependents(cut: &mut Cut, state: &ControlState, liveness: &Liveness) {
    let (Some(last), layout) = (state.cuts.back(), &state.layout) else {
        return;
    };
    let known = |view| {
        last.dependents
            .get(&view)
            .copied()
            .unwrap_or(last.other_dependents)
    };
    let applied = |dependent: &Deployment| {
        let view = dependent.view.id;
        let grids = || dependent.all_grids().filter(|grid| !grid.is_interrupted());
        let workers = grids().flat_map(|grid| grid.copies().map(|(_, cell)| cell.worker));
        let members = workers.filter_map(|id| Some((id, layout.workers.get(&id)?)));
        let applied = members.map(|(id, member)| liveness.reported_in(view, id, member));
        // A grid that it has yet to get will be born no earlier than now.
        let born = grids()
            .map(|grid| grid.born)
            .min()
            .unwrap_or(state.last_full());
        (
            view,
            applied
                .min()
                .unwrap_or(0)
                .min(state.head_for(view))
                .max(known(view))
                .max(born),
        )
    };
    (cut.dependents, cut.other_dependents) = (last.dependents.clone(), last.other_dependents);
    if !cut.hold.stride.is_full() && cut.other_dependents > 0 {
        let framed = framed(state).filter(|it| it.reads_views());
        return cut.dependents.extend(framed.map(applied));
    }
    let all = Vec::from_iter(layout.dependents().map(applied));
    let striders = all.iter().filter(|(view, _)| !layout.is_prompt(*view));
    let mut versions = Vec::from_iter(striders.map(|(_, version)| *version));
    if versions.len() > MAX_ALWAYS_LISTED && cut.hold.stride.takers != Takers::All {
        versions.retain(|version| version.saturating_add(MAX_UNLISTED_LAG) >= cut.version);
        versions.push(state.last_full());
        let place = versions.len() / LISTED_DIVISOR;
        let usual = *versions.select_nth_unstable(place).1;
        if usual > cut.other_dependents && state.is_full(usual) {
            cut.other_dependents = usual;
        }
    } else {
        cut.other_dependents = 0;
    }
    let others = cut.other_dependents;
    let is_listed = |&(view, version): &_| {
        others == 0 || version < others || known(view) > others || layout.is_prompt(view)
    };
    cut.dependents = all.into_iter().filter(is_listed).collect();
}

/// The versions that gateways want held, leaving out any that an earlier cut has already released, and
/// those that a worker cannot afford.
fn hold(state: &ControlState, last: &Hold, liveness: &Liveness, frontier: Version) -> Hold {
    let holds = liveness
        .all()
        .filter_map(|(node, heard)| Some((node, heard.report.hold.as_ref()?)));
    let recent = holds.filter(|(node, _)| liveness.silence(node) < timing::PINS_OUTLIVE_SILENCE);
    let wanted: Vec<&Hold> = (recent.map(|(_, hold)| hold))
        .chain(state.holds.values())
        .collect();
    let most = match old_versions::fill_a_worker(liveness) {
        true => old_versions::MAX_HOLD_WHEN_FULL,
        false => MAX_HOLD,
    };
    let from = (wanted.iter().map(|hold| hold.from))
        .fold(frontier.saturating_sub(HOLD_SLACK), Version::min)
        .max(frontier.saturating_sub(most))
        .max(last.from);
    let reported = liveness.all().map(|(_, heard)| heard.report.too_old);
    let too_old = (reported.fold(last.too_old, Version::max)).min(from.saturating_sub(1));
    let mut hold = Hold {
        from,
        too_old,
        ..Hold::default()
    };
    for wanted in wanted {
        let is_held = |pin: &&Version| (too_old + 1..from).contains(pin) && last.contains(**pin);
        for pin in wanted.pinned.iter().filter(is_held) {
            hold.pin(*pin, wanted.pinned_for.get(pin), &state.layout);
        }
    }
    hold
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_are_spaced_out_as_a_dependent_falls_behind_but_only_so_far() {
        let millis = |frames, derived, behind| {
            interval_for(Duration::ZERO, frames, derived, behind).as_millis()
        };
        assert_eq!(millis(800, 1400, 7), 28);
        assert_eq!(millis(800, 1400, 10), 47);
        assert_eq!(millis(800, 1400, 1000), 77);
        assert_eq!(millis(800, 100_000, 1000), 84);
        assert_eq!(millis(4000, 7000, 1000), 200);
        // On a small cluster, it is not the messages that keep a view behind.
        assert_eq!(millis(32, 80, 1000), 20);
    }
}
