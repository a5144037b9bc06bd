//! A file that has missed a renaming moves no view, even if the catalog is from before earlier names were kept.

use std::sync::Arc;

use skewproof_query::Catalog;
use skewproof_sql::{Define, statements_for};

#[test]
fn a_renaming_of_format_27_is_known_by_the_text_that_it_left() {
    for alias in ["", "e", "AS e"] {
        for earlier in ["", "ALTER STREAM events ADD COLUMN note TEXT;"] {
            let view = format!("CREATE MATERIALIZED VIEW v AS SELECT * FROM events {alias}");
            let mut catalog = Catalog::default();
            let script = format!(
                "CREATE STREAM events (k INT); {view}; {earlier} ALTER STREAM events RENAME TO old;
                 CREATE STREAM events (k INT); CREATE STREAM other (k INT)"
            );
            catalog.apply_all(&script).unwrap();
            Arc::make_mut(&mut catalog.streams["old"])
                .past
                .names
                .clear();
            let needed = |file: &str| statements_for(&catalog, file, |_| true, || Ok(()));
            let refusal = needed(&view).expect_err(&script);
            assert!(refusal.message.contains("was called \"events\""));
            assert!(needed(&view.replace("events", "old")).unwrap().is_empty());
            let moved = "CREATE MATERIALIZED VIEW v AS SELECT * FROM other";
            assert_eq!(needed(moved).unwrap().len(), 1);
        }
    }
}

#[test]
fn a_with_query_that_has_the_old_name_hides_no_renaming() {
    let view = "CREATE MATERIALIZED VIEW v AS
        WITH orders AS (SELECT n FROM orders WHERE n > 0) SELECT count(*) FROM orders";
    let stream = "CREATE STREAM orders (n INT)";
    let mut catalog = Catalog::default();
    let script = format!("{stream}; {view}; ALTER STREAM orders RENAME TO sales; {stream}");
    catalog.apply_all(&script).unwrap();
    let needed = |file: &str| statements_for(&catalog, file, |_| true, || Ok(()));
    let refusal = needed(view).expect_err("the file is stale");
    assert!(refusal.message.contains("was called \"orders\""));
    let mended = view.replacen("FROM orders", "FROM sales", 1);
    assert!(needed(&mended).unwrap().is_empty());
    assert_eq!(needed(&mended.replace("> 0", "> 1")).unwrap().len(), 1);
}

#[test]
fn a_file_moves_no_view_to_the_column_that_has_taken_a_renamed_ones_name() {
    let view = "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS c FROM s";
    let mut catalog = Catalog::default();
    let script = format!(
        "CREATE STREAM s (amount INT); {view};
         ALTER STREAM s RENAME amount TO cents; ALTER STREAM s ADD amount INT"
    );
    catalog.apply_all(&script).unwrap();
    let needed = |file: &str| statements_for(&catalog, file, |_| true, || Ok(()));
    let refusal = needed(view).expect_err("the file is stale");
    assert!(refusal.message.contains("was called \"amount\""));
    assert!(needed(&view.replace("amount", "cents")).unwrap().is_empty());
    let both = view.replace("amount", "cents + amount");
    assert_eq!(needed(&both).unwrap().len(), 1);
    let dumped = &catalog.view("total").unwrap().sql;
    assert!(needed(dumped).unwrap().is_empty());
    assert_eq!(needed(&view.replace("sum", "max")).unwrap().len(), 1);
}
