//! Lowers ROLLUP, CUBE and GROUPING SETS to a union of plain groupings, exactly as a read does.

use sqlparser::ast::{self, SetExpr};

use super::Lowering;
use crate::bind::{has_grouping_sets, without_grouping_sets};
use crate::catalog::Names;
use crate::{SqlError, syntax};

impl Lowering<'_> {
    /// Leaves a SELECT over a union that is not lowered yet.
    pub(super) fn grouping_sets(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        let order = syntax::order_by(query)?;
        if let SetExpr::Select(select) = &*query.body
            && has_grouping_sets(select, order)
        {
            let (select, terms) = without_grouping_sets(&Names::new(self.catalog), select, order)?;
            *query.body = SetExpr::Select(Box::new(select));
            if let Some(order) = &mut query.order_by {
                order.kind = ast::OrderByKind::Expressions(terms);
            }
        }
        Ok(())
    }
}
