//! A decoded view or catalog is trusted only if its numbers are within bounds.

use std::sync::Arc;

use skewproof_query::{Catalog, View};
use skewproof_sql::Define;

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
fn what_statements_made_is_sound_and_an_altered_view_is_not() {
    let mut catalog = Catalog::default();
    assert!(catalog.is_sound(&Catalog::default()));
    catalog.apply_all(SCRIPT).expect("the script is valid");
    assert!(catalog.is_sound(&Catalog::default()));
    let mut view = View::clone(catalog.view("v").expect("it was created"));
    assert!(view.is_sound());
    view.aliases[0].bindings[0].0 = 99;
    assert!(!view.is_sound());
}

#[test]
fn a_catalog_is_unsound_without_a_source_or_with_a_repeated_id() {
    let mut known = Catalog::default();
    known.apply_all(SCRIPT).expect("the script is valid");
    let damages: [fn(&mut Catalog); 4] = [
        |it| it.streams.clear(),
        |it| it.last_id -= 1,
        |it| {
            for name in it.views.clone().keys() {
                Arc::make_mut(&mut it.views[name]).id -= 1;
            }
        },
        |it| {
            for name in it.streams.clone().keys() {
                Arc::make_mut(&mut it.streams[name]).columns.swap(0, 1);
            }
        },
    ];
    for damage in damages {
        let mut damaged = known.clone();
        damage(&mut damaged);
        assert!(!damaged.is_sound(&known));
        assert!(!damaged.is_sound(&Catalog::default()));
    }
}
