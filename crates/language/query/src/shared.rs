//! Shared views, from which the views that differ only in constants can all be read.
//!
//! A *parameter* of a view is a condition `column = constant`. To *lift* it is to drop the condition,
//! and to group by the column instead. The last columns of a shared view are the lifted ones.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Alias, Comparison, Expr, Operator, Selection, Value, Variable, View};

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
pub struct Template(pub Arc<View>);

impl Template {
    /// Whether its views compute their own outputs and HAVING from the keys and aggregates that their
    /// shared view shows.
    pub fn is_open(&self) -> bool {
        self.0.columns.len() == self.0.lifted.len()
    }

    /// Whether the views of both can be read from one shared view. Between their definitions, a stream may have been
    /// altered in any way that left its columns in their places, and the cluster may have been upgraded.
    pub fn is_like(&self, other: &Self) -> bool {
        let bare = |template: &Self| {
            let mut view = View::clone(&template.0);
            view.edition = 0;
            view.edit_streams(|it| {
                (it.name, it.sql, it.topic, it.retention_micros) = Default::default();
                (it.columns, it.lengths, it.mapping) = Default::default();
                let dropped = std::mem::take(&mut it.past).dropped;
                it.past.dropped = dropped;
            });
            view
        };
        let [own, others] = [self, other].map(|it| {
            it.0.aliases
                .iter()
                .map(|it| (it.stream.id, &it.filter, &it.bindings))
        });
        own.eq(others) && (self == other || bare(self) == bare(other))
    }

    /// Whether some input is kept whole by each view of the template, whatever its constants.
    pub fn has_unfiltered_input(&self) -> bool {
        let parameters = self.0.lifted_variables();
        (self.0.aliases.iter()).any(|alias| !alias.binds_any(&parameters))
    }
}

impl Alias {
    /// Whether it binds any of these variables.
    pub fn binds_any(&self, variables: &[Variable]) -> bool {
        (self.bindings.iter()).any(|(variable, _)| variables.contains(variable))
    }
}

impl View {
    /// The columns of a shared view that stand for its lifted parameters.
    pub fn lifted_columns(&self) -> std::ops::Range<usize> {
        self.columns.len() - self.lifted.len()..self.columns.len()
    }

    /// The key that each lifted parameter has become, with its variable.
    pub fn lifted_keys(&self) -> impl Iterator<Item = (usize, Variable)> {
        let keys = (self.lifted_columns()).filter_map(|column| self.outputs[column].as_column());
        keys.filter_map(|key| Some((key, self.keys[key].as_column()?)))
    }

    /// The variables of its lifted parameters.
    pub fn lifted_variables(&self) -> Vec<Variable> {
        self.lifted_keys().map(|(_, variable)| variable).collect()
    }
}

impl Selection {
    /// The same read from `shared`, given the template and the constants of the view that it names.
    pub fn from_shared(
        &self,
        shared: &Arc<View>,
        template: &Template,
        constants: &[Value],
    ) -> Self {
        let columns = shared.lifted_columns().zip(&shared.lifted);
        let parameters = columns.map(|(column, &number)| {
            let ty = shared.columns[column].ty;
            let constant = Expr::Literal(constants[number].clone(), ty);
            let sides = vec![Expr::Column(column, ty), constant];
            Expr::test(Operator::Compare(Comparison::Equal), sides)
        });
        let (mut read, mut conditions) = (self.clone(), Vec::from_iter(parameters));
        if template.is_open() && self.view.is_open() {
            let own = &*self.view;
            let mut shown = |at: usize, ty| {
                let aggregate = at.checked_sub(own.group_keys).map(|it| &own.aggregates[it]);
                let place = shared
                    .aggregates
                    .iter()
                    .position(|it| Some(it) == aggregate);
                Expr::Column(place.map_or(at, |it| own.group_keys + it), ty)
            };
            let having = own.having.iter().flat_map(Expr::conjuncts);
            conditions.extend(having.map(|it| it.substitute(&mut shown)));
            let order = read.order.iter_mut().map(|key| &mut key.expr);
            for expr in read.filter.iter_mut().chain(&mut read.outputs).chain(order) {
                *expr = expr.substitute(&mut |at, _| own.outputs[at].substitute(&mut shown));
            }
        }
        conditions.extend(read.filter.iter().flat_map(Expr::conjuncts).cloned());
        Self {
            view: shared.clone(),
            filter: Expr::connect(Operator::And, conditions),
            ..read
        }
    }
}
