//! What a window of samples keeps, and which of a view's columns a scrape takes for labels.

use skewproof_query::Catalog;
use skewproof_sql::{Define, grouping_columns};

#[test]
fn a_long_window_keeps_the_delay_too() {
    let mut catalog = Catalog::default();
    let rate = |interval| {
        format!(
            "CREATE MATERIALIZED VIEW v AS SELECT value FROM rate(s, 'n', INTERVAL '{interval}')"
        )
    };
    catalog
        .apply("CREATE STREAM s WITH (metrics = '1 hour')")
        .unwrap();
    let refusal = catalog.apply(&rate("2 hours")).map(drop).unwrap_err();
    assert!(
        refusal.message.contains("keeps only 3609 seconds"),
        "{refusal}"
    );
    catalog.apply(&rate("1 hour")).unwrap();
}

#[test]
fn a_column_that_a_grouped_key_determines_is_no_grouping_column() {
    let mut catalog = Catalog::default();
    let script = "CREATE STREAM uses (host TEXT, rack INT, cpu DOUBLE PRECISION);
        CREATE TABLE quotas (host TEXT PRIMARY KEY, quota DOUBLE PRECISION);
        CREATE MATERIALIZED VIEW used AS SELECT quotas.host, quota, rack, max(cpu) AS top
            FROM uses JOIN quotas USING (host) GROUP BY quotas.host, rack ORDER BY top LIMIT 9";
    catalog.apply_all(script).unwrap();
    let view = catalog.view("used").unwrap();
    assert_eq!(grouping_columns(&catalog, view).unwrap(), [0, 2]);
}
