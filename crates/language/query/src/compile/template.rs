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

use serde::{Deserialize, Serialize};

use super::written::Bound;
use crate::bind::Named;
use crate::{Alias, Expr, Operator, Selection, Shape, SqlError, Type, Value, View};
use crate::{Comparison, Variable};

/// A view with more parameters than this has no template.
const MAX_PARAMETERS: usize = 8;

/// Whom a failed record of a shared view concerns: the lifted keys that its alias binds, each with the
/// record's value. It is empty if the record concerns every reader.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scope(pub Vec<(usize, Value)>);

impl Scope {
    /// Whether it concerns a reader who fixes these keys to these values.
    pub fn concerns(&self, fixed: &[(usize, Value)]) -> bool {
        self.0.iter().all(|key| fixed.contains(key))
    }
}

/// What the views that differ only in their constants have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template(Arc<View>);

impl Template {
    /// Whether some input is kept whole by each view of the template, whatever its constants.
    pub fn has_unfiltered_input(&self) -> bool {
        let parameters = self.0.lifted_variables();
        (self.0.aliases.iter()).any(|alias| !binds_any(alias, &parameters))
    }
}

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
            self.items.push(Named { name, expr });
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

fn binds_any(alias: &Alias, variables: &[Variable]) -> bool {
    (alias.bindings.iter()).any(|(variable, _)| variables.contains(variable))
}

impl View {
    /// Its template and its constants, unless it cannot be read from a shared view.
    pub fn template(&self) -> Option<(Template, Vec<Value>)> {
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
            binds_any(alias, &variables) && alias.filter.as_ref().is_some_and(Expr::can_fail)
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

    /// This view with the parameters of these numbers lifted. It has the same id, name and text.
    pub fn shared(&self, lifted: &[usize]) -> Result<Self, SqlError> {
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

    /// The columns of a shared view that stand for its lifted parameters.
    pub fn lifted_columns(&self) -> std::ops::Range<usize> {
        self.columns.len() - self.lifted.len()..self.columns.len()
    }

    /// The key that each lifted parameter has become, with its variable.
    pub fn lifted_keys(&self) -> impl Iterator<Item = (usize, Variable)> {
        let keys = (self.lifted_columns()).filter_map(|column| self.outputs[column].as_column());
        keys.filter_map(|key| Some((key, self.keys[key].as_column()?)))
    }

    fn lifted_variables(&self) -> Vec<Variable> {
        self.lifted_keys().map(|(_, variable)| variable).collect()
    }
}

impl Selection {
    /// The same read from `shared`, given the constants of the view that it names.
    pub fn from_shared(&self, shared: &Arc<View>, constants: &[Value]) -> Self {
        let columns = shared.lifted_columns().zip(&shared.lifted);
        let parameters = columns.map(|(column, &number)| {
            let ty = shared.columns[column].ty;
            let constant = Expr::Literal(constants[number].clone(), ty);
            let sides = vec![Expr::Column(column, ty), constant];
            Expr::test(Operator::Compare(Comparison::Equal), sides)
        });
        let own = self.filter.iter().flat_map(Expr::conjuncts).cloned();
        Self {
            view: shared.clone(),
            filter: Expr::connect(Operator::And, parameters.chain(own).collect()),
            ..self.clone()
        }
    }
}
