//! What a window of samples keeps, and which of a view's columns a scrape takes for labels.

use skewproof_query::Catalog;
use skewproof_sql::{Define, definitions, grouping_columns, statements_for};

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
fn apply_widens_only_the_windows_of_format_27_whatever_the_retention() {
    for seconds in (10..60).chain([300, 3600]) {
        let mut catalog = Catalog::default();
        let script = format!(
            "CREATE STREAM s WITH (metrics = '{seconds} seconds');
             ALTER STREAM s_sent SET (retention = '1 day')"
        );
        catalog.apply_all(&script).unwrap();
        let dump = definitions(&catalog).unwrap().join(";");
        let needed =
            |catalog, file: &str| statements_for(catalog, file, |_| true, || Ok(())).unwrap();
        let empty = Catalog::default();
        assert_eq!(needed(&empty, &dump).join(";"), dump);
        let [short, wide] = [seconds, seconds + 9].map(|it| format!("INTERVAL '{it} seconds'"));
        if seconds % 60 == 0 {
            let earlier = dump.replace(&wide, &short);
            assert!(needed(&catalog, &earlier).is_empty());
            assert!(needed(&empty, &earlier)[1].contains(&wide));
        }
    }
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
