//! When an era may begin.

use skewproof_query::Table;

use crate::{Command, ControlState, Cut, Rules, TimeChange};

const MINUTE: i64 = 60_000_000;
const TABLE: &str = "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (version_column = 'v', remember_deletions = '1 minute')";

fn run(state: &mut ControlState, sql: &str) {
    let Command::Define(definitions) = state.compile(sql) else {
        unreachable!("it is a definition");
    };
    state.define(definitions).unwrap();
}

fn with_table(rules: Rules) -> ControlState {
    let mut state = ControlState { rules, ..ControlState::default() };
    run(&mut state, TABLE);
    assert_eq!(after_a_minute(&mut state, true), [Table::FIRST_ERA]);
    state
}

/// The era of each copy of the table.
fn after_a_minute(state: &mut ControlState, has_input_entered: bool) -> Vec<i64> {
    state.clock_micros += MINUTE;
    if has_input_entered {
        state.change_time(TimeChange::Entered(state.clock_micros));
    }
    state.advance_eras(&Cut::default()).into_values().collect()
}

#[test]
fn an_era_outlasts_a_backlog_except_in_a_log_of_format_27() {
    let mut state = with_table(Rules::current());
    assert_eq!(after_a_minute(&mut state, false), [Table::FIRST_ERA]);
    assert!(state.has_era_awaiting_input());
    assert_eq!(after_a_minute(&mut state, true), [Table::FIRST_ERA + 1]);
    assert!(!state.has_era_awaiting_input());

    let mut earlier = with_table(Rules::default());
    assert_eq!(after_a_minute(&mut earlier, false), [Table::FIRST_ERA + 1]);
}

#[test]
fn no_era_begins_while_a_table_has_two_copies() {
    let mut state = with_table(Rules::current());
    run(&mut state, "ALTER TABLE t ADD COLUMN note TEXT");
    let (old, new) = state.catalog.replacements()[0].views[0].clone();
    state.inherit(new.id, old).unwrap();
    assert_eq!(after_a_minute(&mut state, true), [Table::FIRST_ERA; 2]);
    state.end_replacement(new.id, Err("it has failed".into()));
    assert_eq!(after_a_minute(&mut state, true), [Table::FIRST_ERA + 1]);
}
