//! A definition is refused if it would be misread, or would change what another means.

use skewproof_query::Catalog;
use skewproof_sql::Define;

const SCHEMA: [&str; 2] = [
    "CREATE STREAM s (at TIMESTAMP, a INT, b INT, n NUMERIC)",
    "CREATE MATERIALIZED VIEW v AS SELECT at, a, b FROM s",
];
const RENAMING: &str =
    "SELECT x FROM TABLE(TUMBLE(TABLE v, DESCRIPTOR(at), INTERVAL '1 hour')) w (t, x, y)";
const SWAP: &str = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT at, b, a FROM s";

fn after(statements: &[&str]) -> Catalog {
    let mut catalog = Catalog::default();
    for sql in SCHEMA.iter().chain(statements) {
        catalog.apply(sql).expect(sql);
    }
    assert!(catalog.is_sound(&Catalog::default()));
    catalog
}

fn assert_refused(earlier: &[&str], sql: &str, code: &str) {
    let mut catalog = after(earlier);
    assert_eq!(catalog.apply(sql).expect_err(sql).code, code, "{sql}");
    assert_eq!(catalog, after(earlier));
}

#[test]
fn a_sample_of_a_window_of_time() {
    let query = "SELECT a FROM TUMBLE(s, at, INTERVAL '1 hour') TABLESAMPLE BERNOULLI (50)";
    assert_refused(&[], &format!("CREATE VIEW w AS {query}"), "0A000");
    assert_refused(
        &[],
        &format!("CREATE MATERIALIZED VIEW w AS {query}"),
        "0A000",
    );
}

#[test]
fn a_replacement_of_columns_that_a_window_of_time_renames() {
    let materialized = format!("CREATE MATERIALIZED VIEW w AS {RENAMING}");
    assert_refused(&[&materialized], SWAP, "2BP01");
    let plain = format!("CREATE VIEW w AS {RENAMING}");
    assert_refused(&[&plain], SWAP, "2BP01");
    assert_eq!(after(&[SWAP]).replacements().len(), 1);
    assert_eq!(after(&[SWAP, &plain]).replacements(), []);
}

#[test]
fn a_double_as_the_range_of_a_numeric() {
    let call = "count(*) OVER (ORDER BY n RANGE 0.5::float8 PRECEDING)";
    let sql = format!("CREATE VIEW w AS SELECT {call} FROM numbers");
    let numbers = "CREATE MATERIALIZED VIEW numbers AS SELECT n FROM s";
    assert_refused(&[numbers], &sql, "0A000");
}

#[test]
fn a_case_of_a_text_and_a_char() {
    let stream = "CREATE STREAM mixed (c CHAR(4), t TEXT, d DECIMAL(10, 2))";
    let sql = "CREATE MATERIALIZED VIEW w AS SELECT CASE WHEN d > 0 THEN t ELSE c END FROM mixed";
    assert_refused(&[stream], sql, "0A000");
}

#[test]
fn a_rename_is_followed_by_a_window_of_time() {
    let catalog = after(&[
        "CREATE STREAM other (at TIMESTAMP, a INT)",
        "CREATE VIEW p AS SELECT at, a FROM s",
        "CREATE VIEW hours AS SELECT a FROM TUMBLE(p, at, INTERVAL '1 hour')",
        "ALTER VIEW p RENAME TO old",
        "CREATE VIEW p AS SELECT at, a FROM other",
        "CREATE MATERIALIZED VIEW m AS SELECT a FROM hours",
    ]);
    let view = catalog.view("m").expect("it was created");
    assert_eq!(Vec::from_iter(view.streams().map(|it| &*it.name)), ["s"]);
}
