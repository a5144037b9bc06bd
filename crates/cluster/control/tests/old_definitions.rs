//! Definitions that are now refused must still apply in a log, or later streams would get other ids.

use skewproof_control::*;

const SCHEMA: [&str; 2] = [
    "CREATE STREAM s (at TIMESTAMP, a INT, b INT, n NUMERIC)",
    "CREATE MATERIALIZED VIEW v AS SELECT at, a, b FROM s",
];
const RENAMING: &str =
    "SELECT x FROM TABLE(TUMBLE(TABLE v, DESCRIPTOR(at), INTERVAL '1 hour')) w (t, x, y)";
const SWAP: &str = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT at, b, a FROM s";

/// After `earlier`, a gateway refuses `sql`. In a log it applies, and the next stream has this id.
fn assert_only_replayed(earlier: &[&str], sql: &str, next_id: u64) {
    let mut state = ControlState::default();
    let apply = |state: &mut ControlState, sql: &str| {
        let (id, command) = (state.mark.offset, Command::Define(sql.into(), None));
        let entry = Entry::Command { id, command };
        let bytes = STORED.encode(&entry);
        let (_, answer) = state.apply(entry, &bytes).expect("it is a command");
        answer.expect(sql);
    };
    for sql in SCHEMA.iter().chain(earlier) {
        apply(&mut state, sql);
    }
    assert!(try_definition(&state.catalog, sql).is_err(), "{sql}");
    apply(&mut state, sql);
    apply(&mut state, "CREATE STREAM later (a INT)");
    assert_eq!(state.catalog.stream("later").map(|it| it.id), Some(next_id));
    assert!(state.catalog.is_genuine(), "a snapshot would be refused");
}

#[test]
fn a_sample_of_a_window_of_time() {
    let query = "SELECT a FROM TUMBLE(s, at, INTERVAL '1 hour') TABLESAMPLE BERNOULLI (50)";
    assert_only_replayed(&[], &format!("CREATE VIEW w AS {query}"), 4);
    assert_only_replayed(&[], &format!("CREATE MATERIALIZED VIEW w AS {query}"), 4);
}

#[test]
fn a_replacement_of_columns_that_a_window_of_time_renames() {
    let materialized = format!("CREATE MATERIALIZED VIEW w AS {RENAMING}");
    assert_only_replayed(&[&materialized], SWAP, 6);
    let plain = format!("CREATE VIEW w AS {RENAMING}");
    assert_only_replayed(&[&plain], SWAP, 5);
    assert_only_replayed(&[SWAP], &plain, 5);
}

#[test]
fn a_double_as_the_range_of_a_numeric() {
    let call = "count(*) OVER (ORDER BY n RANGE 0.5::float8 PRECEDING)";
    let sql = format!("CREATE VIEW w AS SELECT {call} FROM numbers");
    let numbers = "CREATE MATERIALIZED VIEW numbers AS SELECT n FROM s";
    assert_only_replayed(&[numbers], &sql, 5);
}
