//! Plans a read.

use sqlparser::ast;

use crate::bind::{bind_query, infer_parameters};
use crate::plan::{Environment, Query};
use crate::{Catalog, Selection, SessionZone, SqlError, Type, contain};

/// Binds and optimises `query`.
pub fn plan_read(environment: &dyn Environment, query: &ast::Query) -> Result<Query, SqlError> {
    contain(|| {
        let bound = bind_query(environment, query)?;
        Ok(SessionZone::UTC.bind(|| bound.optimised(environment)))
    })
}

/// Compiles `query`. It is `0A000` if that is not a plain read of one view.
pub fn plan_selection(catalog: &Catalog, query: &ast::Query) -> Result<Selection, SqlError> {
    let plan = plan_read(catalog, query)?;
    plan.as_selection().map_err(SqlError::unsupported)
}

/// The types that their places give to the parameters of `query`, by position from 0.
pub fn parameter_types(environment: &dyn Environment, query: &ast::Query) -> Vec<(usize, Type)> {
    contain(|| Ok(infer_parameters(environment, query))).unwrap_or_default()
}
