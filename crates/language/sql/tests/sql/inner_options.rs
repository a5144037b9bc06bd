//! However a view came by its options, its inner views have those that CREATE would have given them.

use skewproof_query::{Catalog, SqlError, ViewOptions};
use skewproof_sql::Define;

const QUERY: &str = "SELECT a.k, b.n FROM base a LEFT JOIN base b ON b.k = a.n";
const BASE: &str = "MATERIALIZED VIEW base AS SELECT k, n FROM s";
const OPTIONS: &str =
    "(replicas = 2, priority = 'critical', memory_limit = '1 GB', on_error = 'skip')";
const DEFAULTS: &str =
    "(replicas = 1, priority = 'normal', memory_limit = 'none', on_error = 'fail')";

fn created(options: &str) -> Result<Catalog, SqlError> {
    let mut catalog = Catalog::default();
    catalog.apply_all(&format!(
        "CREATE STREAM s (k INT, n INT); CREATE {BASE};
        CREATE MATERIALIZED VIEW v WITH {options} AS {QUERY}"
    ))?;
    Ok(catalog)
}

fn options(catalog: &Catalog) -> Vec<(String, ViewOptions)> {
    Vec::from_iter((catalog.views()).map(|view| (view.name.clone(), catalog.options(view.id))))
}

#[test]
fn alter_reaches_inner_views() -> Result<(), SqlError> {
    for (old, new) in [(DEFAULTS, OPTIONS), (OPTIONS, DEFAULTS)] {
        let mut catalog = created(old)?;
        catalog.apply(&format!("ALTER MATERIALIZED VIEW v SET {new}"))?;
        assert_eq!(options(&catalog), options(&created(new)?));
    }
    Ok(())
}

#[test]
fn a_replacement_reaches_inner_views_once_it_takes_over() -> Result<(), SqlError> {
    let mut catalog = created(DEFAULTS)?;
    let sql = format!("CREATE OR REPLACE MATERIALIZED VIEW v WITH {OPTIONS} AS {QUERY}");
    let replacement = catalog.apply(&sql)?.replacement.unwrap_or_default();
    assert_eq!(options(&catalog), options(&created(DEFAULTS)?));
    catalog.complete_replacement(replacement);
    assert_eq!(options(&catalog), options(&created(OPTIONS)?));
    Ok(())
}

#[test]
fn alter_outlasts_the_replacement_of_a_view_that_is_read() -> Result<(), SqlError> {
    let mut catalog = created(DEFAULTS)?;
    let defined = catalog.apply(&format!("CREATE OR REPLACE {BASE} WHERE k > 0"))?;
    catalog.apply(&format!("ALTER MATERIALIZED VIEW v SET {OPTIONS}"))?;
    catalog.complete_replacement(defined.replacement.unwrap_or_default());
    assert_eq!(options(&catalog), options(&created(OPTIONS)?));
    Ok(())
}
