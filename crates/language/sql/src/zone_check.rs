//! Refuses a definition that would mean something else than its session expects.
//!
//! A materialized view is computed in UTC, whoever defines or reads it. A plain view follows its
//! reader's zone, except that its constants are read in UTC.

use crate::bind::{bind_query, bind_view};
use crate::catalog::Names;
use crate::definition::Definition;
use crate::effort::within_effort;
use crate::{Catalog, Define, SessionZone, SqlError, tokens};

/// Fails if the definition `sql` depends on `zone`, which is its session's. Its other faults are
/// left for the compiler to report.
pub fn check_zone(catalog: &Catalog, sql: &str, zone: &SessionZone) -> Result<(), SqlError> {
    let source = tokens::split(sql)?.into_iter().next();
    let (view, is_materialized) = match source.map(|source| source.parse(Definition::parse)) {
        Some(Ok(Some(Definition::View(view)))) => (view, true),
        Some(Ok(Some(Definition::PlainView(view)))) => (view, false),
        _ => return Ok(()),
    };
    let exists = catalog.view(&view.name).is_some() || catalog.plain_view(&view.name).is_some();
    if exists && view.if_not_exists {
        return Ok(());
    }
    let bind = || {
        within_effort(|| match is_materialized {
            true => bind_view(&Names::new(catalog), &view.query).map(drop),
            false => bind_query(&Names::new(catalog), &view.query).map(drop),
        })
    };
    let (bound, uses) = zone.bind_and_watch(bind);
    let (what, remedy) = match (uses.constant, uses.call.filter(|_| is_materialized)) {
        (Some(time), _) => (
            format!("the time '{time}' depends"),
            "Give it an offset, or run",
        ),
        (_, Some(call)) => (
            format!("{call} depends"),
            "Name a zone with AT TIME ZONE, or run",
        ),
        _ if bound.is_ok() || within_effort(|| catalog.clone().apply(sql)).is_err() => {
            return Ok(());
        }
        _ => ("this query may depend".into(), "Run"),
    };
    let message = format!(
        "{what} on the session's time zone, {}, which is not supported in a view. \
         {remedy} SET TIME ZONE 'UTC' first",
        zone.name()
    );
    Err(SqlError::new("0A000", message))
}
