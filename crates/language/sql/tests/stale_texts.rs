//! Format 25 renamed a plain view without rewriting its readers. A renewal must neither move nor stop those.

use std::sync::Arc;

use skewproof_query::Catalog;
use skewproof_sql::{Define, has_earlier_mistake, renewing_text, why_outdated};

#[test]
fn a_reader_of_a_renamed_plain_view_is_left_as_it_is() {
    let reader = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM p";
    for successor in ["", "CREATE VIEW p AS SELECT k FROM s WHERE k < 0"] {
        let mut catalog = Catalog::default();
        let script = format!(
            "CREATE STREAM s (k INT); CREATE VIEW p AS SELECT k FROM s WHERE k > 0; {reader};
             ALTER VIEW p RENAME TO q; {successor}"
        );
        catalog.apply_all(&script).unwrap();
        let stored = Arc::make_mut(&mut catalog.views["v"]);
        (stored.sql, stored.edition) = (reader.into(), 0);
        let view = catalog.view("v").unwrap();
        assert!(why_outdated(&catalog, view).is_some());
        assert!(renewing_text(&catalog, view).is_err());
        assert!(!has_earlier_mistake(&catalog, view));
    }
}
