//! Finds the views that differ only in constants, and the one view from which they can all be read.
//!
//! A *parameter* of a view is a condition `column = constant`. To *lift* it is to drop the condition,
//! and to group by the column instead. The result is a *shared view*, whose last columns are the
//! lifted ones. Two views have the same *template* if lifting all their parameters gives the same view.
//!
//! # Why a selection from the shared view is the original view
//!
//! The shared view's groups with the constant in the new key hold exactly the combinations that pass
//! the condition, grouped as before. Aggregates, HAVING and the outputs see one group at a time, so
//! they give the same rows. That needs equality and grouping to agree, so only types whose equal
//! values are identical are lifted. A view without GROUP BY keeps its shape, under which a reader
//! that fixes every key gets a row even from an empty group.
//!
//! Errors must agree too. A failing combination lies in its group, so only that group's readers see
//! it. A failing record is counted under its [`Scope`], so it reaches only the readers whose constants
//! it has. That would not do for a filter that can fail, which may be tested before a parameter is. So
//! a view that has such a filter beside a parameter has no template.

use std::sync::Arc;

use super::written::Bound;
use crate::bind::Named;
use crate::catalog::Text;
use crate::{Alias, Expr, Shape, SqlError, Template, Type, Value, View};

/// A view with more parameters than this has no template.
const MAX_PARAMETERS: usize = 8;

impl Bound {
    /// Each parameter's position among the predicates and its constant, in the order of their columns.
    fn parameters(&self) -> Vec<(usize, usize, Value)> {
        let parameter = |(position, predicate): (usize, &Expr)| {
            let (column, constant) = predicate.as_equality()?;
            is_liftable(predicate.args()[0].ty()).then(|| (column, position, constant.clone()))
        };
        let predicates = self.predicates.iter().enumerate();
        let mut parameters: Vec<_> = predicates.filter_map(parameter).collect();
        parameters.sort();
        parameters
    }

    /// Lifts the parameters with these numbers.
    fn lift(&mut self, lifted: &[usize]) -> Option<()> {
        let (parameters, mut removed) = (self.parameters(), Vec::new());
        for &number in lifted {
            let &(column, position, _) = parameters.get(number)?;
            let expr = Expr::Column(column, self.predicates[position].args()[0].ty());
            let name = self.sources.column_name(column);
            self.grouped_by.push(expr.clone());
            self.items.push(Named::new(name, expr));
            removed.push(position);
        }
        let mut positions = 0..;
        (self.predicates).retain(|_| positions.next().is_some_and(|it| !removed.contains(&it)));
        Some(())
    }
}

pub(crate) fn is_liftable(ty: Type) -> bool {
    ty.is_integer() || matches!(ty, Type::Text | Type::Boolean | Type::Date)
}

/// Compiles the shared view from which a view can be read.
pub trait Share: Sized {
    /// Its template and its constants, unless it cannot be read from a shared view.
    fn template(&self) -> Option<(Template, Vec<Value>)>;

    /// This view with the parameters of these numbers lifted. It has the same id, name and text.
    fn shared(&self, lifted: &[usize]) -> Result<Self, SqlError>;
}

impl Share for View {
    fn template(&self) -> Option<(Template, Vec<Value>)> {
        let parameters = self.bound().ok()?.parameters().into_iter();
        let constants: Vec<_> = parameters.map(|(_, _, constant)| constant).collect();
        // Lifting a bag's condition would store every record of its streams.
        let is_grouped = matches!(self.shape, Shape::Grouped | Shape::Total);
        if !is_grouped || !(1..=MAX_PARAMETERS).contains(&constants.len()) {
            return None;
        }
        let mut general = self.shared(&Vec::from_iter(0..constants.len())).ok()?;
        let mut variables = general.lifted_variables();
        variables.sort_unstable();
        variables.dedup();
        let can_fail = |alias: &Alias| {
            alias.binds_any(&variables) && alias.filter.as_ref().is_some_and(Expr::can_fail)
        };
        if variables.len() < constants.len() || general.aliases.iter().any(can_fail) {
            return None;
        }
        (general.id, general.name, general.sql, general.lowered) = Default::default();
        let columns = general.columns.iter_mut().map(|it| &mut it.name);
        let variables = general.variables.iter_mut().map(|it| &mut it.name);
        let aliases = general.aliases.iter_mut().map(|it| &mut it.name);
        (columns.chain(variables).chain(aliases)).for_each(String::clear);
        Some((Template(Arc::new(general)), constants))
    }

    fn shared(&self, lifted: &[usize]) -> Result<Self, SqlError> {
        let mut bound = self.bound()?;
        (bound.lift(lifted)).ok_or_else(|| SqlError::internal("there is no such parameter"))?;
        Ok(Self {
            id: self.id,
            name: self.name.clone(),
            sql: self.sql.clone(),
            lowered: self.lowered.clone(),
            lifted: lifted.to_vec(),
            ..super::compile_bound(bound, self.seed)?
        })
    }
}
