//! Definitions that are now refused must still apply in a log, or later streams would get other ids.

use skewproof_control::*;
use skewproof_sql::Define;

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

#[test]
fn mixtures_of_types_that_postgresql_treats_otherwise() {
    let stream = "CREATE STREAM mixed (c CHAR(4), t TEXT, d DECIMAL(10, 2))";
    for expr in [
        "nullif(c, t)",
        "nullif('q', c)",
        "CASE WHEN d > 0 THEN t ELSE c END",
        "d IN (0.1::real, 0.2::real)",
    ] {
        let sql = format!(
            "CREATE MATERIALIZED VIEW w AS SELECT {expr} AS x, count(*) FROM mixed GROUP BY 1"
        );
        assert_only_replayed(&[stream], &sql, 5);
    }
}

#[test]
fn a_plain_view_of_such_a_mixture_can_still_be_read() {
    use skewproof_sql::{Statement, parse};
    let table = "CREATE TABLE mixed (c CHAR(4), t TEXT, d DECIMAL(10, 2))";
    let view = "CREATE VIEW w AS SELECT nullif(c, t) AS a, nullif('q', c) AS b FROM mixed
        WHERE d IN (0.1::real, 0.2::real)";
    let mut state = after(&[table, view], false);
    let Some(Statement::Subscribe(read)) = parse("SUBSCRIBE (SELECT * FROM w)").unwrap().pop()
    else {
        panic!("it is a subscription");
    };
    skewproof_sql::plan_read(&*state.catalog, &read).expect("it is read");
    // Such a definition has been refused in logs, so it must be refused again.
    assert!(log(&mut state, "CREATE VIEW above AS SELECT * FROM w", true).is_err());
}

/// The state after these statements, each logged as gateways do now, or as they once did.
fn after(statements: &[&str], are_marked: bool) -> ControlState {
    let mut state = ControlState::default();
    for sql in SCHEMA.iter().chain(statements) {
        log(&mut state, sql, are_marked).expect(sql);
    }
    state
}

fn log(state: &mut ControlState, sql: &str, is_marked: bool) -> Answer {
    let (id, command) = (state.mark.offset, Command::Define(sql.into(), None));
    let entry = match is_marked {
        true => Premise::Valid.guard(id, command),
        false => Entry::Command { id, command },
    };
    let bytes = STORED.encode(&entry);
    let (_, answer) = state.apply(entry, &bytes).expect("it is a command");
    assert!(state.catalog.is_genuine(), "a snapshot would be refused");
    answer
}

#[test]
fn a_marked_definition_is_checked_against_what_was_logged_before_it() {
    let plain = format!("CREATE VIEW w AS {RENAMING}");
    let materialized = format!("CREATE MATERIALIZED VIEW w AS {RENAMING}");
    for (first, second, code) in [
        (&*plain, SWAP, "2BP01"),
        (&*materialized, SWAP, "2BP01"),
        (SWAP, &*plain, "55000"),
    ] {
        let mut state = after(&[first], true);
        let catalog = STORED.encode(&*state.catalog);
        assert!(log(&mut state, second, true).is_err_and(|it| it.code == code));
        assert_eq!(STORED.encode(&*state.catalog), catalog);
    }
}

#[test]
fn only_a_marked_rename_is_followed_by_a_window_of_time() {
    let statements = [
        "CREATE STREAM other (at TIMESTAMP, a INT)",
        "CREATE VIEW p AS SELECT at, a FROM s",
        "CREATE VIEW hours AS SELECT a FROM TUMBLE(p, at, INTERVAL '1 hour')",
        "ALTER VIEW p RENAME TO old",
        "CREATE VIEW p AS SELECT at, a FROM other",
        "CREATE MATERIALIZED VIEW m AS SELECT a FROM hours",
    ];
    for (are_marked, source) in [(false, "other"), (true, "s")] {
        let state = after(&statements, are_marked);
        let view = state.catalog.view("m").expect("it was created");
        assert_eq!(Vec::from_iter(view.streams().map(|it| &*it.name)), [source]);
    }
}

#[test]
fn an_old_view_with_an_inner_order_does_not_keep_its_source_from_being_replaced() {
    let source = "MATERIALIZED VIEW peaks AS SELECT k, max(x) AS peak FROM loads GROUP BY k";
    let reader = "AS SELECT * FROM (SELECT * FROM peaks ORDER BY peak LIMIT 5) s LIMIT 9";
    let statements = [
        "CREATE STREAM loads (k INT, x INT)",
        &format!("CREATE {source}"),
        &format!("CREATE MATERIALIZED VIEW old {reader}"),
    ];
    let state = after(&statements, true);
    let is_accepted = |sql: String| {
        skewproof_sql::as_proposed(|| skewproof_control::try_definition(&state.catalog, &sql))
            .is_ok()
    };
    assert!(!is_accepted(format!(
        "CREATE MATERIALIZED VIEW new {reader}"
    )));
    assert!(is_accepted(format!(
        "CREATE OR REPLACE {source} HAVING k > 0"
    )));
}
