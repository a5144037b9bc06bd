//! Chooses between the two forms of an `approx_percentile`.
//!
//! A new view keeps a [tally](Function::Tally) beside each group. Earlier releases made each value a key. One
//! form cannot inherit the other's rows, so a view that has keys is compiled with keys again, and so are its
//! replacements.

use std::cell::Cell;
use std::sync::Arc;

use crate::{Expr, Function, Operator, Statistic, Value, View};

thread_local! {
    static KEEPS_KEYS: Cell<bool> = const { Cell::new(false) };
}

/// Whether a percentile of `values` is to be tallied.
pub(super) fn are_tallied(values: &Expr) -> bool {
    !KEEPS_KEYS.get() && is_coarse(values)
}

/// Whether these are the values of an `approx_percentile`, with or without a FILTER.
fn is_coarse(values: &Expr) -> bool {
    match values {
        Expr::Call(Operator::Statistic(Statistic::Coarse), ..) => true,
        Expr::Call(Operator::Case, args, _) => {
            matches!(&args[..], [_, values, Expr::Literal(Value::Null, _)] if is_coarse(values))
        }
        _ => false,
    }
}

/// Runs `compile` with the form that a view and its inner views have.
pub(crate) fn in_form_of<T>(family: &[Arc<View>], compile: impl FnOnce() -> T) -> T {
    let functions = || {
        family
            .iter()
            .flat_map(|it| &it.aggregates)
            .map(|it| it.function)
    };
    let has_coarse_key = |view: &Arc<View>| {
        let bound = view.aliases.iter().flat_map(|it| &it.bindings);
        let keys = bound.map(|(_, expr)| expr).chain(&view.keys);
        keys.flat_map(Expr::nodes).any(is_coarse)
    };
    let has_keys = functions().any(|it| matches!(it, Function::Percentile(_)))
        && functions().all(|it| it != Function::Tally)
        && family.iter().any(has_coarse_key);
    if has_keys {
        with_keys(compile)
    } else {
        compile()
    }
}

/// Runs `compile`, which then makes no tally.
pub(crate) fn with_keys<T>(compile: impl FnOnce() -> T) -> T {
    struct Restore(bool);

    impl Drop for Restore {
        fn drop(&mut self) {
            KEEPS_KEYS.set(self.0);
        }
    }

    let _restore = Restore(KEEPS_KEYS.replace(true));
    compile()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Catalog, Define, Rebind};

    #[test]
    fn a_replacement_has_the_form_of_the_view_that_it_replaces_and_the_reference_gets_no_tally() {
        let source = "MATERIALIZED VIEW known AS SELECT DISTINCT k FROM s";
        let view = "MATERIALIZED VIEW v AS SELECT k, approx_percentile(x, 0.5) FROM s JOIN known USING (k) GROUP BY k";
        let has_tally = |it: &View| {
            it.aggregates
                .iter()
                .any(|it| it.function == Function::Tally)
        };
        for is_old in [false, true] {
            let mut catalog = Catalog::default();
            let schema =
                format!("CREATE STREAM s (k INT, x FLOAT8); CREATE {source}; CREATE {view}");
            let mut create = || catalog.apply_all(&schema).unwrap();
            if is_old {
                with_keys(create)
            } else {
                create()
            }
            for replaced in [
                format!("{view} HAVING k > 0"),
                format!("{source} WHERE k > 0"),
            ] {
                let mut catalog = catalog.clone();
                catalog
                    .apply(&format!("CREATE OR REPLACE {replaced}"))
                    .unwrap();
                assert_eq!(catalog.pending_views().any(|it| has_tally(it)), !is_old);
            }
            let written = catalog.view("v").unwrap().as_written(&catalog, 0).unwrap();
            assert!(
                written
                    .aggregates
                    .iter()
                    .all(|it| it.function != Function::Tally)
            );
        }
    }
}
