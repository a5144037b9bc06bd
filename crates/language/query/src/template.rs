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
//! it. A failing record is counted under its [`Scope`](crate::Scope), so it reaches only the readers whose constants
//! it has. That would not do for a filter that can fail, which may be tested before a parameter is. So
//! a view that has such a filter beside a parameter has no template.
//!
//! # Open templates
//!
//! If nothing that a view computes from its groups can fail, its template is *open*: it leaves out the
//! outputs, HAVING, and the aggregates that cannot overflow. The shared view then shows its keys and
//! every aggregate that any of its views needs, and each read computes the rest. An aggregate that can
//! overflow stays in the template, so that no view is told of an error in a value that it does not have.
//!
//! All this works on compiled views, so names and spelling make no difference.

use std::sync::Arc;

use crate::{
    Aggregate, Argument, Column, ColumnTest, Declared, Expr, Operator, Shape, Template, Type,
    Value, Variable, VariableInfo, View, position_or_push,
};

/// A view with more parameters than this has no template.
const MAX_PARAMETERS: usize = 8;

/// A condition `column = constant`. If the column is joined, several aliases may have it.
struct Parameter {
    /// The first of those, and its test.
    alias: usize,
    test: ColumnTest,
    variable: Option<Variable>,
}

/// Whether equal values of a type are identical, and a view can group by them as they are.
pub fn is_liftable(ty: Type) -> bool {
    ty.is_integer() || matches!(ty, Type::Text | Type::Boolean | Type::Date)
}

impl View {
    /// Its template and its constants, unless it cannot be read from a shared view.
    pub fn template(&self) -> Option<(Template, Vec<Value>)> {
        let parameters = self.parameters()?;
        // Lifting a bag's condition would store every record of its streams.
        let is_grouped = matches!(self.shape, Shape::Grouped | Shape::Total);
        if !is_grouped || !(1..=MAX_PARAMETERS).contains(&parameters.len()) {
            return None;
        }
        let mut general = self.clone();
        if self.is_open() {
            general.aggregates.retain(|it| self.can_overflow(it));
            general
                .aggregates
                .sort_by_cached_key(|it| format!("{it:?}"));
            (general.outputs, general.columns, general.having) = Default::default();
        }
        general.lift(&parameters, &Vec::from_iter(0..parameters.len()))?;
        (general.id, general.name, general.sql, general.lowered) = Default::default();
        let columns = general.columns.iter_mut().map(|it| &mut it.name);
        let variables = general.variables.iter_mut().map(|it| &mut it.name);
        let aliases = general.aliases.iter_mut().map(|it| &mut it.name);
        (columns.chain(variables).chain(aliases)).for_each(String::clear);
        let constants = parameters
            .iter()
            .filter_map(|it| it.test.values())
            .flatten();
        Some((Template(Arc::new(general)), constants.cloned().collect()))
    }

    /// This view with the parameters of these numbers lifted, from which its `peers` of the same
    /// template can be read too. It has the same id, name and text.
    pub fn shared<'a>(
        &self,
        lifted: &[usize],
        peers: impl Iterator<Item = &'a Self>,
    ) -> Option<Self> {
        let mut shared = self.clone();
        if self.is_open() {
            for aggregate in peers.flat_map(|peer| &peer.aggregates) {
                position_or_push(&mut shared.aggregates, aggregate.clone());
            }
            let keys = self.keys[..self.group_keys].iter().map(Expr::ty);
            let types = keys.chain(shared.aggregates.iter().map(|it| it.ty));
            shared.outputs = types
                .enumerate()
                .map(|(at, ty)| Expr::Column(at, ty))
                .collect();
            let name = |at: usize| {
                let variable = self.keys[..self.group_keys]
                    .get(at)
                    .and_then(Expr::as_column);
                variable.map_or_else(
                    || format!("value_{at}"),
                    |it| self.variables[it].name.clone(),
                )
            };
            let columns = shared.outputs.iter().enumerate();
            shared.columns = columns
                .map(|(at, it)| shown_as(name(at), it.ty()))
                .collect();
            shared.having = None;
        }
        shared.lift(&self.parameters()?, lifted)?;
        Some(shared)
    }

    /// Whether `shared`, which is of this view's template, has all the records and aggregates that it needs.
    pub fn can_be_read_from(&self, shared: &Self) -> bool {
        let mut aggregates = self.aggregates.iter();
        self.is_listed_in(shared)
            && (!self.is_open() || aggregates.all(|it| shared.aggregates.contains(it)))
    }

    pub(crate) fn is_open(&self) -> bool {
        let is_plain = |aggregate: &Aggregate| match &aggregate.argument {
            _ if self.having.is_some() && self.can_overflow(aggregate) => false,
            Argument::Star => true,
            Argument::Local { expr, .. } => !expr.can_fail(),
            Argument::Across(_) | Argument::Distinct(_) => false,
        };
        let mut computed = self.outputs.iter().chain(&self.having).chain(&self.keys);
        self.aggregates.iter().all(is_plain) && computed.all(|it| !it.can_fail() && it.is_cheap())
    }

    /// In the order of their columns. `None` if lifting one could change the view's rows or errors.
    fn parameters(&self) -> Option<Vec<Parameter>> {
        let mut all: Vec<Parameter> = Vec::new();
        for (alias, definition) in self.aliases.iter().enumerate() {
            let conjuncts = definition.filter.iter().flat_map(Expr::conjuncts);
            let mut tests = Vec::from_iter(conjuncts.filter_map(ColumnTest::of));
            tests.retain(|it| {
                is_liftable(it.ty)
                    && matches!(it.values(), Some([only]) if only.cast(it.ty).is_ok())
            });
            tests.sort_by_key(|it| it.column);
            if !tests.is_empty() && definition.filter.as_ref().is_some_and(Expr::can_fail) {
                return None;
            }
            for test in tests.into_iter().take(2 * MAX_PARAMETERS) {
                let variable = self.variable_of(alias, &test);
                let is_alike = |it: &&Parameter| match variable {
                    Some(_) => it.variable == variable,
                    None => (it.alias, it.test.column) == (alias, test.column),
                };
                match all.iter().find(is_alike) {
                    Some(known) if known.test.accepted == test.accepted => {}
                    Some(_) => return None,
                    None => all.push(Parameter {
                        alias,
                        test,
                        variable,
                    }),
                }
            }
        }
        Some(all)
    }

    /// The variable that an alias binds to the very column that `test` is about.
    fn variable_of(&self, alias: usize, test: &ColumnTest) -> Option<Variable> {
        let mut bindings = self.aliases[alias].bindings.iter();
        bindings
            .find(|(_, it)| it.as_column() == Some(test.column))
            .map(|(variable, _)| *variable)
    }

    /// Lifts those of its `parameters` that have these numbers, and spells its filters in one way.
    fn lift(&mut self, parameters: &[Parameter], numbers: &[usize]) -> Option<()> {
        let lifted: Vec<_> = numbers
            .iter()
            .map(|it| parameters.get(*it))
            .collect::<Option<_>>()?;
        for alias in 0..self.aliases.len() {
            let Some(filter) = self.aliases[alias].filter.take_if(|it| !it.can_fail()) else {
                continue;
            };
            let is_lifted = |test: &ColumnTest| {
                let variable = self.variable_of(alias, test);
                lifted.iter().any(|it| match variable {
                    Some(_) => (it.variable, &it.test.accepted) == (variable, &test.accepted),
                    None => (it.alias, &it.test) == (alias, test),
                })
            };
            let mut rest = Vec::new();
            for conjunct in filter.conjuncts() {
                match ColumnTest::of(conjunct) {
                    Some(test) => rest.extend((!is_lifted(&test)).then(|| test.to_expr())),
                    None => rest.push(conjunct.clone()),
                }
            }
            rest.sort_by_cached_key(|it| (!it.is_cheap(), format!("{it:?}")));
            self.aliases[alias].filter = Expr::connect(Operator::And, rest);
        }
        for Parameter {
            alias,
            test,
            variable,
        } in lifted
        {
            let column = &self.aliases[*alias].stream.columns[test.column].name;
            let name = format!("{}.{column}", self.aliases[*alias].name);
            let variable = variable.or_else(|| self.add_variable(*alias, test))?;
            let key = self.group_by(Expr::Column(variable, self.variables[variable].ty));
            self.outputs.push(Expr::Column(key, test.ty));
            self.columns.push(shown_as(name, test.ty));
        }
        self.lifted = numbers.to_vec();
        Some(())
    }

    /// Has an alias bind the tested column, unless there is no room. Those of ranges stay the last variables.
    fn add_variable(&mut self, alias: usize, test: &ColumnTest) -> Option<Variable> {
        let new = self.variables.len() - self.ranges.len();
        let bound = self
            .aliases
            .iter_mut()
            .flat_map(|it| &mut it.bindings)
            .map(|(it, _)| it);
        let numbers = bound.chain(self.ranges.iter_mut().map(|it| &mut it.variable));
        numbers.filter(|it| **it >= new).for_each(|it| *it += 1);
        let alias = &mut self.aliases[alias];
        let place = alias.bindings.partition_point(|(it, _)| *it < new);
        alias
            .bindings
            .insert(place, (new, Expr::Column(test.column, test.ty)));
        let mut name = alias.stream.columns[test.column].name.clone();
        while self.variables.iter().any(|it| it.name == name) {
            name = format!("{}.{name}", alias.name);
        }
        self.variables.insert(
            new,
            VariableInfo {
                name,
                ty: test.ty,
                joined: false,
                rejects_null: false,
            },
        );
        (self.variables.len() <= u64::BITS as usize).then_some(new)
    }

    /// Makes `key` a GROUP BY key unless it is one, and returns its number.
    fn group_by(&mut self, key: Expr) -> usize {
        let new = self.group_keys;
        if let Some(known) = self.keys[..new].iter().position(|it| *it == key) {
            return known;
        }
        self.keys.insert(new, key);
        self.group_keys += 1;
        for expr in self.outputs.iter_mut().chain(&mut self.having) {
            *expr = expr.substitute(&mut |at, ty| Expr::Column(at + usize::from(at >= new), ty));
        }
        for aggregate in &mut self.aggregates {
            if let Argument::Distinct(key) = &mut aggregate.argument {
                *key += 1;
            }
        }
        new
    }
}

fn shown_as(name: String, ty: Type) -> Column {
    Column {
        name,
        ty,
        nullable: true,
        declared: Declared::Nothing,
    }
}
