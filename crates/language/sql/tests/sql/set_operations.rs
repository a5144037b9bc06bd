//! Which set operations need inner views, and what plain views depend on.

use skewproof_query::{Catalog, SqlError};
use skewproof_sql::Define;

fn catalog() -> Catalog {
    let mut catalog = Catalog::default();
    let schema = "CREATE STREAM s (a INT, b INT); CREATE STREAM r (a BIGINT);
                  CREATE TABLE t (a INT PRIMARY KEY, b INT)";
    catalog.apply_all(schema).expect("the schema is valid");
    catalog
}

#[test]
fn only_an_operand_that_cannot_be_a_branch_gets_an_inner_view() -> Result<(), SqlError> {
    for (query, inner_views) in [
        (
            "SELECT a FROM s UNION ALL SELECT a + 1 FROM r WHERE a > 0",
            0,
        ),
        (
            "SELECT a, NULL FROM t UNION ALL (SELECT b, a FROM t UNION ALL SELECT 1, 2 FROM t)",
            0,
        ),
        (
            "SELECT a FROM s UNION SELECT a FROM r UNION SELECT b FROM s",
            0,
        ),
        ("SELECT a FROM s UNION ALL SELECT a FROM t", 1),
        ("SELECT count(*) FROM s UNION ALL SELECT a FROM t", 1),
        (
            "SELECT a FROM s JOIN r USING (a) UNION ALL SELECT a FROM t",
            1,
        ),
        ("SELECT a FROM s EXCEPT ALL SELECT a FROM r", 1),
        ("SELECT a, b, count(*) FROM s GROUP BY ROLLUP (a, b)", 3),
    ] {
        let mut catalog = catalog();
        let defined = catalog.apply(&format!("CREATE MATERIALIZED VIEW v AS {query}"))?;
        let view = defined.view.expect("it is new");
        assert_eq!(view.inner_views().len(), inner_views, "{query}");
        assert!(catalog.is_sound(&Catalog::default()), "{query}");
        assert_eq!(catalog.apply("DROP VIEW v")?.dropped.len(), 1 + inner_views);
    }
    Ok(())
}

#[test]
fn a_view_depends_on_every_stream_of_its_union() -> Result<(), SqlError> {
    let mut catalog = catalog();
    catalog.apply("CREATE MATERIALIZED VIEW v AS SELECT a FROM s UNION ALL SELECT a FROM r")?;
    assert_eq!(catalog.apply("DROP STREAM r").unwrap_err().code, "2BP01");
    assert_eq!(catalog.apply("DROP STREAM r CASCADE")?.dropped.len(), 2);
    Ok(())
}

#[test]
fn nothing_changes_under_a_plain_view() -> Result<(), SqlError> {
    let mut catalog = catalog();
    catalog.apply_all(
        "CREATE MATERIALIZED VIEW m AS SELECT a, b FROM s;
         CREATE VIEW p AS SELECT * FROM m;
         CREATE VIEW q (x) AS SELECT a FROM p;
         CREATE VIEW used AS SELECT a FROM r;
         CREATE MATERIALIZED VIEW user_of AS SELECT * FROM used",
    )?;
    for (sql, code) in [
        ("CREATE VIEW p AS SELECT 1", "42P07"),
        ("CREATE VIEW n AS SELECT nothing FROM m", "42703"),
        ("CREATE VIEW n AS SELECT a, a FROM m", "42701"),
        ("DROP MATERIALIZED VIEW p", "42809"),
        ("DROP MATERIALIZED VIEW m", "2BP01"),
        ("DROP VIEW p", "2BP01"),
        ("DROP VIEW used", "2BP01"),
        ("CREATE OR REPLACE VIEW m AS SELECT 1", "42809"),
        ("CREATE OR REPLACE VIEW p AS SELECT a FROM m", "42P16"),
        (
            "CREATE OR REPLACE VIEW p AS SELECT x AS a, x AS b FROM q",
            "42P17",
        ),
        (
            "CREATE OR REPLACE VIEW used AS SELECT a FROM r WHERE a > 0",
            "2BP01",
        ),
        (
            "CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT a FROM s",
            "2BP01",
        ),
    ] {
        assert_eq!(catalog.apply(sql).unwrap_err().code, code, "{sql}");
    }
    catalog.apply("CREATE OR REPLACE VIEW p AS SELECT a, b, 1 AS more FROM t")?;
    assert!(catalog.is_sound(&Catalog::default()));
    assert_eq!(catalog.apply("DROP MATERIALIZED VIEW m")?.dropped.len(), 1);
    assert_eq!(catalog.apply("DROP TABLE t CASCADE")?.dropped.len(), 4);
    assert_eq!(catalog.apply("DROP VIEW used CASCADE")?.dropped.len(), 2);
    assert_eq!(catalog.plain_views().count(), 0);
    Ok(())
}

#[test]
fn a_new_plain_view_cancels_only_a_replacement_that_would_change_it() -> Result<(), SqlError> {
    let mut catalog = catalog();
    catalog.apply_all(
        "CREATE MATERIALIZED VIEW m AS SELECT a, b FROM s;
         CREATE OR REPLACE MATERIALIZED VIEW m AS SELECT b, a FROM s;
         CREATE VIEW named AS SELECT a, b FROM m",
    )?;
    assert_eq!(catalog.replacements().len(), 1);
    assert!(catalog.is_sound(&Catalog::default()));
    catalog.apply("CREATE VIEW starred (x, y) AS SELECT * FROM m")?;
    assert!(catalog.replacements().is_empty());
    Ok(())
}
