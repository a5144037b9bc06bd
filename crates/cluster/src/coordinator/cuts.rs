//! When to cut a version, and what the cut says.

use std::collections::BTreeSet;
use std::time::Duration;

use super::roster::Roster;
use crate::Version;
use crate::control::{ControlState, Cut, Hold, Layout, Position};

/// Cuts stop while the slowest worker is this many behind. Later ones are then larger, which
/// combines better, and what waits does so in the log and not in memory.
const MOST_VERSIONS_IN_FLIGHT: Version = 32;
/// Versions kept readable unasked, to cover the time that a gateway's hold takes to be logged.
const HOLD_SLACK: Version = 16;
/// A gateway that has fallen further behind than this holds only what it has pinned.
const LONGEST_HOLD: Version = 256;
const PINS_OUTLIVE_SILENCE: Duration = Duration::from_secs(10);
const IDLE_INTERVAL: Duration = Duration::from_millis(200);

/// A version costs a frame on every link from a router to a worker, so large clusters cut less
/// often. Routers beyond the first few bring their own cores, and do not count.
pub fn default_interval(layout: &Layout) -> Duration {
    let links = (layout.routers().min(4) * layout.workers.len()) as u32;
    (Duration::from_micros(35) * links).clamp(Duration::from_millis(20), IDLE_INTERVAL)
}

/// How long after the last cut the next is due, given the positions that routers have reported.
pub fn interval(
    state: &ControlState,
    roster: &Roster,
    reported: &[Position],
    busy: Duration,
) -> Duration {
    let Some(last) = state.cuts.back() else {
        return Duration::ZERO;
    };
    let has_input = reported
        .iter()
        .zip(&last.positions)
        .any(|(new, old)| new.offset > old.offset);
    let mut grids = state
        .layout
        .views
        .values()
        .filter_map(|view| view.serving());
    let awaited = grids.any(|grid| grid.from > last.version);
    if has_input || awaited || would_open_windows(state, roster, last) {
        busy
    } else {
        busy.max(IDLE_INTERVAL)
    }
}

/// Whether a cut would tell routers that more input has been applied. A router whose window is full
/// reads nothing until it hears that, and so looks like one that has no input.
fn would_open_windows(state: &ControlState, roster: &Roster, last: &Cut) -> bool {
    (state.cuts.front()).is_some_and(|floor| floor.positions != last.positions)
        && (state.layout.workers.iter())
            .all(|(id, member)| roster.applied(*id, member) > last.floor)
}

/// The next cut, unless too many are in flight.
pub fn next(state: &ControlState, roster: &Roster, reported: &[Position]) -> Option<Cut> {
    let first = Cut {
        positions: vec![Position::default(); reported.len()],
        ..Cut::default()
    };
    let last = state.cuts.back().map_or(&first, |cut| cut);
    let applied = state
        .layout
        .workers
        .iter()
        .map(|(id, member)| roster.applied(*id, member));
    let floor = applied
        .min()
        .unwrap_or(last.version)
        .clamp(last.floor, last.version);
    let further =
        |(new, old): (&Position, &Position)| if new.offset > old.offset { *new } else { *old };
    (last.version - floor < MOST_VERSIONS_IN_FLIGHT).then(|| Cut {
        version: last.version + 1,
        positions: reported.iter().zip(&last.positions).map(further).collect(),
        floor,
        hold: hold(state, &last.hold, roster, floor),
        ..Cut::default()
    })
}

/// What gateways want held, as far as it still is.
fn hold(state: &ControlState, last: &Hold, roster: &Roster, floor: Version) -> Hold {
    let holds = roster
        .all()
        .filter_map(|(node, heard)| Some((node, heard.report.hold.as_ref()?)));
    let recent = holds.filter(|(node, _)| roster.silence(node) < PINS_OUTLIVE_SILENCE);
    let wanted: Vec<&Hold> = (recent.map(|(_, hold)| hold))
        .chain(state.holds.values())
        .collect();
    let from = (wanted.iter().map(|hold| hold.from))
        .fold(floor.saturating_sub(HOLD_SLACK), Version::min)
        .max(floor.saturating_sub(LONGEST_HOLD))
        .max(last.from);
    let pinned = wanted.iter().flat_map(|hold| &hold.pinned).copied();
    let pinned: BTreeSet<_> = pinned
        .filter(|pin| *pin < from && last.contains(*pin))
        .collect();
    Hold {
        from,
        pinned: pinned.into_iter().collect(),
    }
}
