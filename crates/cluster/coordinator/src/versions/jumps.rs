//! Decides when the version time falls back to the clocks, and when a jump is no longer in doubt.
//!
//! The `control` crate's `time.rs` and `rewind.rs` say what these decisions do.

use std::time::Duration;

use skewproof_control::{Change, ControlState, TimeChange, timing};

use crate::Policy;
use crate::detecting::liveness::Liveness;

/// Giving up so little input would not help a full log.
const NEGLIGIBLE_BYTES: u64 = 1 << 20;

/// The fall to `reading_micros`, if it is due once most clocks have been believed for `behind_for` to
/// be far behind the versions. Undoing a jump is due at once. Any other fall waits, since it is more
/// likely the clocks that are wrong, and versions lose nothing by waiting for those.
pub fn fall(
    state: &ControlState,
    reading_micros: i64,
    behind_for: Option<Duration>,
) -> Option<Change> {
    let is_due =
        behind_for? >= timing::UNEXPLAINED_FALL_AFTER || state.do_jumps_explain(reading_micros);
    (is_due && state.is_far_ahead_of(reading_micros)).then_some(Change::Time(TimeChange::Fall))
}

/// Accepts the oldest jump, if it has stood for long enough or too much is held for it. Nearly every
/// jump is a real outage, so none may have input refused.
pub fn acceptance(state: &ControlState, liveness: &Liveness, policy: &Policy) -> Option<Change> {
    let oldest = state.time.jumps.first()?;
    let alive = liveness.all().filter(|(node, _)| !liveness.is_dead(node));
    let mut gateways = alive.filter_map(|(_, heard)| heard.report.admission.as_ref());
    let most_bytes = match gateways.any(|it| it.is_log_full) {
        true => NEGLIGIBLE_BYTES.min(policy.hold_input_bytes / 2),
        false => policy.hold_input_bytes / 2,
    };
    let age_micros = state.clock_micros.saturating_sub(oldest.at_micros);
    let has_stood = age_micros >= timing::CLOCK_JUMP_DOUBTED_FOR.as_micros() as i64
        && age_micros >= state.micros_at_stake(oldest);
    let is_due = has_stood || state.bytes_held_for(oldest) > most_bytes;
    is_due.then_some(Change::Time(TimeChange::Accept(oldest.after)))
}

#[cfg(test)]
mod tests {
    use skewproof_control::{Decision, Entry, Node, Role};

    use super::*;

    #[test]
    fn versions_follow_clocks_that_have_always_been_ahead_only_after_a_long_wait() {
        const DAY: i64 = 86_400_000_000;
        let node = Node {
            name: "coordinator".into(),
            incarnation: 1,
            role: Role::Coordinator,
            address: "host:1".into(),
        };
        let mut state = ControlState::default();
        state.apply(Entry::Claim { node, follows: 0 }, b"a claim");
        let decision = Decision {
            term: 0,
            follows: state.chain,
            time_micros: 9 * DAY,
            changes: Vec::new(),
        };
        state.apply(Entry::Decision(decision), b"a decision");
        let falls = |behind_for| fall(&state, 8 * DAY, behind_for).is_some();
        let wait = timing::UNEXPLAINED_FALL_AFTER;
        assert_eq!(
            [None, Some(wait / 2), Some(wait)].map(falls),
            [false, false, true]
        );
    }
}
