//! A decoded view or catalog is trusted only if its own SQL gives it again.

use skewproof_query::{Catalog, View};
use skewproof_sql::{Define, Rebind};

const SCRIPT: &str = r#"
    CREATE STREAM gone (a INT);
    -- A comment, and names that need quotes.
    CREATE STREAM IF NOT EXISTS "Odd Name" ("A" BIGINT NOT NULL, x DOUBLE PRECISION, t TEXT) ;
    DROP STREAM gone;
    /* first */ CREATE MATERIALIZED VIEW v (k, total) AS
        SELECT l."A", SUM(r.x * 1.5) FROM "Odd Name" l JOIN "Odd Name" r ON l.t = r.t
        WHERE l.t <> ';' AND r.x <> CAST('NaN' AS DOUBLE PRECISION) GROUP BY 1 -- last
    ;
"#;

#[test]
fn what_statements_made_is_genuine_and_an_altered_view_is_not() {
    let mut catalog = Catalog::default();
    assert!(catalog.is_genuine());
    catalog.apply_all(SCRIPT).expect("the script is valid");
    assert!(catalog.is_genuine());
    let mut view = View::clone(catalog.view("v").expect("it was created"));
    assert!(view.is_genuine());
    view.aliases[0].bindings[0].0 = 99;
    assert!(!view.is_genuine());
}
