//! The two times, under readings that jump.

use super::*;

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
const START: i64 = 20_000 * DAY;

/// A cluster that is in use, and whose running time is `clock_micros`. It knows of no jump.
fn stored_at(clock_micros: i64) -> ControlState {
    let mut state = ControlState::default();
    let command = crate::Command::Drain("nobody".into());
    state.apply(crate::Entry::Command { id: 1, command }, b"a drain");
    state.clock_micros = clock_micros;
    state
}

fn running() -> ControlState {
    let mut state = stored_at(START);
    state.time.least_skipped = Some(0);
    state
}

#[test]
fn the_running_time_passes_whatever_the_readings_and_a_jump_adds_little() {
    let mut state = running();
    for (second, error) in (1..=300).zip([DAY, -DAY, 0].into_iter().flat_map(|it| [it; 100])) {
        state.read_clock(START + second * SECOND + error);
        assert!((state.clock_micros - START - second * SECOND).abs() <= LONGEST_STEP);
    }
    assert_eq!(state.next_time_micros(), START + DAY + 100 * SECOND);
}

#[test]
fn readings_that_waver_do_not_speed_up_the_running_time() {
    let mut state = running();
    (0..100).for_each(|turn| state.read_clock(START + turn % 2 * SECOND));
    assert_eq!(state.clock_micros, START + SECOND);
}

#[test]
fn a_fall_undoes_the_newest_jumps_and_leaves_an_older_one_in_doubt() {
    let mut state = running();
    (1..=6).for_each(|days| state.read_clock(START + days * DAY));
    assert_eq!(state.time.jumps.len(), MAX_JUMPS);
    for (days, jumps) in [(4, 2), (1, 1), (0, 0)] {
        let reading = START + days * DAY;
        assert!(state.is_far_ahead_of(reading) && state.do_jumps_explain(reading));
        state.read_clock(reading);
        state.change_time(TimeChange::Fall);
        assert_eq!(
            (state.next_time_micros(), state.time.jumps.len()),
            (reading, jumps)
        );
    }
    assert!(!state.do_jumps_explain(START - DAY));
}

#[test]
fn a_state_from_before_jumps_were_recorded_may_fall_once_by_any_amount() {
    let mut ahead = stored_at(START + 365 * DAY);
    ahead.read_clock(START);
    assert!(ahead.do_jumps_explain(START));
    ahead.change_time(TimeChange::Fall);
    let mut right = stored_at(START - DAY);
    right.read_clock(START);
    for state in [ahead, right] {
        assert_eq!(state.next_time_micros(), START);
        assert!(state.do_jumps_explain(START) && !state.do_jumps_explain(START - 2 * DAY));
    }
}

#[test]
fn a_jump_puts_at_stake_the_shorter_of_itself_and_the_longest_range() {
    use skewproof_sql::Define;

    let script = "CREATE STREAM s (at TIMESTAMPTZ) WITH (retention = '1 hour');
        CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s WHERE at > now() - INTERVAL '30 days'";
    for (days, at_stake) in [(3, 3), (365, 30)] {
        let mut state = running();
        Arc::make_mut(&mut state.catalog).apply_all(script).unwrap();
        state.share(Default::default());
        state.read_clock(START + days * DAY);
        assert_eq!(state.micros_at_stake(&state.time.jumps[0]) / DAY, at_stake);
    }
}
