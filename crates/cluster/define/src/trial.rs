//! Checks that a CREATE, ALTER or DROP statement works before any node acts on it.
//!
//! A view stays in the log, so one that crashed a node would crash it again at every restart.
//! Every step that depends only on the definition is therefore run here first, where a panic is
//! caught and becomes an error. Those steps are parsing, compiling, planning the local join and
//! choosing the first partitioning.

use std::sync::Arc;

use skewproof_hypercube::{Partitioning, Planner, Routes};
use skewproof_join::{Program, join_graph};
use skewproof_query::{Catalog, Defined, SqlError, View, contain, contain_definition};
use skewproof_sql::Define;

/// Every snapshot and layout holds every definition.
const MAX_DEFINITION_BYTES: usize = 1 << 20;
/// The number of workers for the trial plan. It is enough to give a plan several axes.
const TRIAL_WORKERS: usize = 16;

/// Applies `sql` to a copy of `catalog`. Returns the new catalog and a description of the change.
pub fn try_definition(catalog: &Catalog, sql: &str) -> Result<(Catalog, Defined), SqlError> {
    try_with(catalog, sql, try_view)
}

/// Runs the steps that depend only on a compiled view.
pub(crate) fn try_view(view: &Arc<View>) -> Result<(), SqlError> {
    contain(|| {
        check_size(postcard::experimental::serialized_size(view).map_err(SqlError::internal)?)?;
        assert!(view.is_sound(), "the compiled view is unsound");
        let graph = join_graph(view);
        let plan = Planner::new(graph.clone(), Partitioning::SkewAware).guess(TRIAL_WORKERS);
        drop((Routes::new(&graph, &plan), Program::new(view.clone())));
        Ok(())
    })
}

fn try_with(
    catalog: &Catalog,
    sql: &str,
    try_view: impl Fn(&Arc<View>) -> Result<(), SqlError>,
) -> Result<(Catalog, Defined), SqlError> {
    check_size(sql.len())?;
    contain_definition(|| {
        let mut next = catalog.clone();
        let defined = next.apply(sql)?;
        let replacement = next
            .replacements()
            .last()
            .filter(|_| defined.replacement.is_some());
        let replacing =
            (replacement.into_iter()).flat_map(|it| it.views.iter().map(|(_, new)| new));
        let is_new = |view: &&Arc<View>| view.id > catalog.last_id;
        (next.views().filter(is_new).chain(replacing)).try_for_each(try_view)?;
        Ok((next, defined))
    })
}

fn check_size(bytes: usize) -> Result<(), SqlError> {
    if bytes > MAX_DEFINITION_BYTES {
        let why =
            format!("this definition takes {bytes} bytes, and the limit is {MAX_DEFINITION_BYTES}");
        return Err(SqlError::new("54000", why));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const VIEW: &str = "CREATE MATERIALIZED VIEW v AS SELECT a FROM s";

    fn catalog() -> Catalog {
        let defined = try_definition(&Catalog::default(), "CREATE STREAM s (a text)");
        defined.unwrap().0
    }

    #[test]
    fn a_panic_in_planning_is_the_definitions_error() {
        let error = try_with(&catalog(), VIEW, |_| panic!("no plan")).unwrap_err();
        assert_eq!(error, SqlError::internal("internal error: no plan"));
    }

    #[test]
    fn a_definition_is_refused_if_its_constants_would_hold_up_its_gateway() {
        let any_of = |count, each: fn(usize) -> String| {
            let conditions = Vec::from_iter((0..count).map(each)).join(" OR ");
            try_definition(&catalog(), &format!("{VIEW} WHERE {conditions}")).map(drop)
        };
        let replaced = |n| format!("a = regexp_replace(repeat('ab', 1000000), 'a', '{n}', 'g')");
        let long = |n| format!("length(a) = length(repeat('{n}', 100000))");
        let large_pattern = |n| format!("a ~ '(\\w{{200}}{n}){{20}}'");
        for refused in [
            any_of(1, replaced),
            any_of(50, long),
            any_of(50, large_pattern),
        ] {
            assert_eq!(refused.unwrap_err().code, "54001");
        }
        assert_eq!(any_of(2, long), Ok(()));
        assert_eq!(any_of(200, |n| format!("a ~ '^web-{n}-\\d+$'")), Ok(()));
    }

    #[test]
    fn a_definition_is_refused_if_its_text_or_its_compiled_form_is_too_large() {
        for bytes in [MAX_DEFINITION_BYTES, MAX_DEFINITION_BYTES * 2 / 3] {
            let sql = format!("{VIEW} WHERE a = '{}'", "x".repeat(bytes));
            let refusal = try_definition(&catalog(), &sql).map(drop).unwrap_err();
            assert_eq!(refusal.code, "54000");
        }
    }
}
