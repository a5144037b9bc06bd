//! A file that has missed a renaming moves no view, even if the catalog is from before earlier names were kept.

use std::sync::Arc;

use skewproof_query::Catalog;
use skewproof_sql::{Define, definitions, statements_for};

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
    assert_eq!(needed(&dumped.replace("sum", "max")).unwrap().len(), 1);
}

/// Checks that after `script`, each `stale` query of the view `v` is refused, and each `fresh` one is deployed.
fn check(script: &str, stale: &[&str], fresh: &[&str]) {
    for kind in ["VIEW", "MATERIALIZED VIEW"] {
        let mut catalog = Catalog::default();
        catalog
            .apply_all(&script.replace("VIEW", kind))
            .expect(script);
        let needed = |query: &str| {
            let file = format!("CREATE {kind} v AS {query}");
            statements_for(&catalog, &file, |_| true, || Ok(()))
        };
        for query in stale {
            let refusal = needed(query).expect_err(query);
            assert!(refusal.message.contains("was called"), "{query}: {refusal}");
        }
        for query in fresh {
            assert_eq!(needed(query).expect(query).len(), 1, "{query}");
        }
        let dump = definitions(&catalog).expect(script).join(";");
        let needed = |file: &str| statements_for(&catalog, file, |_| true, || Ok(())).expect(file);
        assert!(needed(&dump).is_empty());
        assert_eq!(needed(&dump.replace("max(", "min(")).len(), 1, "{dump}");
    }
}

#[test]
fn another_edit_hides_no_missed_renaming_of_a_column() {
    check(
        "CREATE STREAM s (k INT, amount INT); CREATE STREAM t (amount INT, cents INT);
         CREATE VIEW v AS SELECT max(amount) AS c FROM s WHERE k > 0;
         ALTER STREAM s RENAME k TO key; ALTER STREAM s RENAME amount TO cents;
         ALTER STREAM s ADD amount INT, ADD note TEXT",
        &[
            "SELECT min(amount) AS c FROM s",
            "SELECT max(amount) AS c FROM s WHERE key > 0",
            "SELECT max(amount) AS c FROM s WHERE note <> ''",
            "SELECT max(t.cents) AS c FROM s JOIN t USING (amount)",
        ],
        &[
            "SELECT min(cents) AS c FROM s",
            "SELECT max(cents) AS c FROM s WHERE amount > 0",
            "SELECT max(t.amount) AS c FROM s JOIN t ON key = t.cents",
            "SELECT max(1) AS c FROM (SELECT * FROM s) AS it",
        ],
    );
}

#[test]
fn an_earlier_name_may_have_come_to_mean_another_relations_column() {
    for rest in [
        "JOIN t USING (k)",
        "NATURAL JOIN t",
        "WHERE k IN (SELECT k FROM t)",
    ] {
        let query = format!("SELECT max(n) AS c FROM s {rest}");
        let added = if rest.contains("USING") {
            "ALTER STREAM t ADD k INT"
        } else {
            ""
        };
        check(
            &format!(
                "CREATE STREAM s (k INT, n INT); CREATE STREAM t (k INT); CREATE VIEW v AS {query};
                 ALTER STREAM t RENAME k TO id; {added}"
            ),
            &[&query, &query.replace("max", "min")],
            &["SELECT min(n) AS c FROM s JOIN t ON s.k = id"],
        );
    }
}

#[test]
fn a_file_may_follow_its_column_to_a_name_that_another_had() {
    check(
        "CREATE STREAM s (a INT, b INT); CREATE VIEW v AS SELECT max(b) AS c FROM (SELECT * FROM s) AS it;
         ALTER STREAM s RENAME a TO c; ALTER STREAM s RENAME b TO a; ALTER STREAM s ADD b INT",
        &["SELECT min(b) AS c FROM s"],
        &["SELECT min(a) AS c FROM s", "SELECT max(1) AS c FROM (SELECT DISTINCT * FROM s) AS it"],
    );
}

#[test]
fn an_edited_file_may_have_missed_a_swap_of_columns() {
    check(
        "CREATE STREAM s (k INT, a INT, b INT); CREATE VIEW v AS SELECT max(a - b) AS c FROM s;
         ALTER STREAM s RENAME a TO x; ALTER STREAM s RENAME b TO a; ALTER STREAM s RENAME x TO b",
        &[
            "SELECT max(a - b) AS c FROM s",
            "SELECT min(a - b) AS c FROM s",
        ],
        &["SELECT max(k) AS c FROM s"],
    );
}

#[test]
fn a_file_moves_no_view_when_two_streams_have_swapped_or_passed_on_their_names() {
    let streams = "CREATE STREAM a (k INT, n INT); CREATE STREAM b (k INT, n INT)";
    let swap = "ALTER STREAM a RENAME TO c; ALTER STREAM b RENAME TO a; ALTER STREAM c RENAME TO b";
    let rotation =
        "ALTER STREAM b RENAME TO c; ALTER STREAM a RENAME TO b; CREATE STREAM a (k INT, n INT)";
    let query =
        |call, x, y| format!("SELECT {call}(x.n - y.n) AS c FROM {x} x JOIN {y} y USING (k)");
    let (old, edited) = (query("max", "a", "b"), query("min", "a", "b"));
    let bare = "SELECT max(a.n - b.n) AS c FROM a JOIN b USING (k)";
    for pin in [
        "",
        "; ALTER STREAM b RENAME n TO m; ALTER STREAM b RENAME m TO n",
    ] {
        for (renaming, second) in [(swap, "a"), (rotation, "c")] {
            let script = |view| format!("{streams}; CREATE VIEW v AS {view}; {renaming}{pin}");
            check(
                &script(&*old),
                &[&old, &edited],
                &[&query("min", "b", second)],
            );
            check(&script(bare), &[bare, &bare.replace("max", "min")], &[]);
        }
    }
}

#[test]
fn a_view_that_reads_both_streams_of_a_rotation_may_give_up_the_old_one() {
    check(
        "CREATE STREAM s (n INT); ALTER STREAM s RENAME TO old; CREATE STREAM s (n INT);
         CREATE VIEW v AS SELECT max(n) AS c FROM (SELECT n FROM old UNION ALL SELECT n FROM s) AS it",
        &[],
        &["SELECT max(n) AS c FROM s", "SELECT max(n) AS c FROM s AS new"],
    );
}

#[test]
fn a_file_moves_no_view_to_whatever_has_taken_the_name_of_a_view_that_it_read() {
    for kind in ["view", "materialized view"] {
        for alias in ["", "x"] {
            let query = |of: &str| format!("SELECT max(n) AS c FROM {of} {alias}");
            let script = format!(
                "CREATE STREAM older (n INT); CREATE STREAM s (n INT); CREATE {kind} p AS SELECT n FROM s;
                 CREATE VIEW v AS {}; ALTER STREAM s RENAME TO s_2026; ALTER {kind} p RENAME TO p_2026;
                 CREATE STREAM s (n INT); CREATE {kind} p AS SELECT n FROM s",
                query("p")
            );
            check(
                &script,
                &[&query("p")],
                &[&query("older"), &query("p_2026").replace("max", "min")],
            );
        }
    }
}

#[test]
fn a_file_may_have_missed_renamings_that_only_fit_together() {
    let retype = |of| format!("ALTER STREAM {of} RENAME k TO {of}_k; ALTER STREAM {of} ADD k TEXT");
    let retyped = format!("{}; {}", retype("s"), retype("t"));
    for (join, renamings) in [
        ("JOIN t ON s.k = t.k", &*retyped),
        ("JOIN t USING (k)", &retyped),
        (
            "NATURAL JOIN t",
            "ALTER STREAM s RENAME k TO s_k; ALTER STREAM t RENAME k TO t_k",
        ),
    ] {
        let query = format!("SELECT max(n) AS c FROM s {join}");
        check(
            &format!(
                "CREATE STREAM s (k INT, n INT); CREATE STREAM t (k INT); CREATE VIEW v AS {query}; {renamings}"
            ),
            &[&query, &query.replace("max", "min")],
            &["SELECT min(n) AS c FROM s JOIN t ON s_k = t_k"],
        );
    }
}
