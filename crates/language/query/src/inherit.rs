//! Finds out whether one view can be built from the rows that another has saved.
//!
//! A checkpoint holds each logged alias's records, filtered and added up by that alias's variables, and
//! not their join. So whatever a view does above its aliases may differ freely: its conditions, groups,
//! `HAVING` and outputs, and the views that it reads. An alias itself may lose variables and aggregates,
//! and gain a condition on values that were saved.
//!
//! Expressions are compared as they were compiled, with their columns named by slot. Nothing that can
//! fail may be added or left out, since failed records are saved only as a count.

use std::collections::BTreeMap;

use crate::{Argument, ColumnTest, Expr, Function, Operator, Stream, Variable, View};

/// How the rows of one alias follow from those of an alias of another view, the *donor*.
#[derive(Debug)]
pub struct Bequest {
    /// The donor's alias.
    pub alias: usize,
    /// The donor's variable for each of the alias's own.
    pub variables: BTreeMap<Variable, Variable>,
    /// The origin of each of the alias's aggregates, by its index in the view.
    pub aggregates: BTreeMap<usize, Inherited>,
    /// Over the donor's variables: rows for which it is not true are left out. It cannot fail.
    pub filter: Option<Expr>,
}

/// Where an aggregate's saved state comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inherited {
    /// The donor's aggregate with this index.
    Aggregate(usize),
    /// One of the donor's variables.
    Variable(Variable),
    /// Nowhere: it is a column that a table did not have then.
    Null,
}

/// `expr` over the slots of `stream`. The columns that a table's records are stamped with count from the top.
fn by_slot(expr: &Expr, stream: &Stream) -> Expr {
    expr.substitute(&mut |at, ty| match at.checked_sub(stream.columns.len()) {
        None => Expr::Column(stream.slot(at), ty),
        Some(stamp) => Expr::Column(usize::MAX - stamp, ty),
    })
}

/// What an alias keeps, in a form that can be compared.
struct Kept<'a> {
    stream: &'a Stream,
    /// Each logged stream's id, and the expressions of its branch with those that are unnested.
    inputs: Vec<(u64, Vec<Expr>, &'a [usize])>,
    conditions: Vec<Expr>,
    bindings: Vec<(Variable, Expr)>,
    aggregates: Vec<(usize, Function, Expr)>,
}

impl<'a> Kept<'a> {
    fn of(view: &'a View, index: usize) -> Self {
        let alias = &view.aliases[index];
        let own = |expr| by_slot(expr, &alias.stream);
        let inputs = view.inputs_of(index).map(|input| {
            let branch = input.branch.into_iter().flat_map(|it| it.expressions());
            (
                input.stream.id,
                branch.map(|it| by_slot(it, input.stream)).collect(),
                input.branch.map_or(&[][..], |it| &it.unnested),
            )
        });
        let aggregates = view.aggregates.iter().enumerate();
        let aggregates = aggregates.filter_map(|(at, it)| match &it.argument {
            Argument::Local { alias, expr } if *alias == index => {
                Some((at, it.function, own(expr)))
            }
            _ => None,
        });
        Self {
            stream: &alias.stream,
            inputs: inputs.collect(),
            conditions: alias
                .filter
                .iter()
                .flat_map(Expr::conjuncts)
                .map(|it| {
                    ColumnTest::of(it)
                        .map_or_else(|| own(it), |it| by_slot(&it.to_expr(), &alias.stream))
                })
                .collect(),
            bindings: alias
                .bindings
                .iter()
                .map(|(at, it)| (*at, own(it)))
                .collect(),
            aggregates: aggregates.collect(),
        }
    }

    /// Whether `condition` is one of its own, or lists all the values that one of those does.
    fn implies(&self, condition: &Expr) -> bool {
        let is_within = |wider: ColumnTest| {
            let tests = self.conditions.iter().filter_map(ColumnTest::of);
            let mut own = tests.filter(|it| it.column == wider.column);
            own.any(|it| {
                it.values()
                    .is_some_and(|all| all.iter().all(|it| wider.accepts(it)))
            })
        };
        self.conditions.contains(condition)
            || ColumnTest::of(condition)
                .filter(|it| it.values().is_some())
                .is_some_and(is_within)
    }

    fn variable_for(&self, expr: &Expr) -> Option<Variable> {
        let (variable, _) = self.bindings.iter().find(|(_, it)| it == expr)?;
        Some(*variable)
    }

    /// `expr` over the alias's variables, if they determine it. A key does not tell -0 from 0.
    fn over_variables(&self, expr: &Expr) -> Option<Expr> {
        match (
            self.variable_for(expr).filter(|_| !expr.ty().is_float()),
            expr,
        ) {
            (Some(variable), _) => Some(Expr::Column(variable, expr.ty())),
            (None, Expr::Call(operator, operands, ty)) => {
                let operands = operands.iter().map(|it| self.over_variables(it));
                Some(Expr::Call(*operator, operands.collect::<Option<_>>()?, *ty))
            }
            (None, other) => other.is_constant().then(|| other.clone()),
        }
    }

    fn aggregate_for(&self, function: Function, expr: &Expr) -> Option<Inherited> {
        let serves = |saved: Function| match function {
            Function::Count => matches!(saved, Function::Count | Function::Sum | Function::Avg),
            Function::Sum | Function::Avg => matches!(saved, Function::Sum | Function::Avg),
            _ => saved == function,
        };
        if let Some((at, ..)) = (self.aggregates.iter()).find(|it| serves(it.1) && it.2 == *expr) {
            return Some(Inherited::Aggregate(*at));
        }
        let is_added = |slot| (self.stream.slots_used()..usize::MAX - 1).contains(&slot);
        match (function, self.variable_for(expr)) {
            (Function::Latest, Some(variable)) => Some(Inherited::Variable(variable)),
            // A key has one zero, and a row of failed records must have no extremes.
            (Function::Min | Function::Max, Some(variable))
                if !expr.ty().is_float() && self.fallible()[2].is_empty() =>
            {
                Some(Inherited::Variable(variable))
            }
            (Function::Latest, None) if expr.columns().into_iter().all(is_added) => {
                Some(Inherited::Null)
            }
            _ => None,
        }
    }

    /// Its filter's parts, its bindings and its arguments, as far as they decide which records fail.
    fn fallible(&self) -> [Vec<&Expr>; 3] {
        let can_fail = self.conditions.iter().any(Expr::can_fail);
        let (bindings, arguments) = (self.bindings.iter(), self.aggregates.iter());
        [
            self.conditions.iter().filter(|_| can_fail).collect(),
            bindings
                .map(|it| &it.1)
                .filter(|it| it.can_fail())
                .collect(),
            arguments
                .map(|it| &it.2)
                .filter(|it| it.can_fail())
                .collect(),
        ]
    }
}

impl View {
    /// For each of its logged aliases, how to get its rows from those that `donor` has saved.
    pub fn inheritance_from(&self, donor: &Self) -> Option<BTreeMap<usize, Bequest>> {
        // A shared view's failed records are saved under its lifted keys.
        let has_scopes = self.lifted.is_empty() || self.lifted_keys().eq(donor.lifted_keys());
        if self.semantics != donor.semantics || !has_scopes {
            return None;
        }
        let logged = (0..self.aliases.len()).filter(|at| !self.aliases[*at].stream.is_signed);
        let find = |own| {
            let mut others =
                (0..donor.aliases.len()).filter(|other| self.lifted.is_empty() || *other == own);
            others.find_map(|other| self.bequest(own, donor, other))
        };
        logged.map(|own| Some((own, find(own)?))).collect()
    }

    fn bequest(&self, own: usize, donor: &Self, alias: usize) -> Option<Bequest> {
        let (new, old) = (Kept::of(self, own), Kept::of(donor, alias));
        if new.inputs != old.inputs || !old.conditions.iter().all(|it| new.implies(it)) {
            return None;
        }
        // A ranked view whose rows never leave has dropped all but its leaders.
        let has_only_leaders = donor.ranking().is_some() && !donor.can_lose_rows(alias);
        let ranks_alike = (self.shape, self.aliases.len()) == (donor.shape, donor.aliases.len())
            && (&self.keys, &self.conditions) == (&donor.keys, &donor.conditions)
            && (&new.bindings, &new.conditions) == (&old.bindings, &old.conditions);
        if has_only_leaders && !ranks_alike {
            return None;
        }
        let variables = (new.bindings.iter()).map(|(own, it)| Some((*own, old.variable_for(it)?)));
        let variables = variables.collect::<Option<BTreeMap<_, _>>>()?;
        let aggregates = (new.aggregates.iter())
            .map(|(at, function, expr)| Some((*at, old.aggregate_for(*function, expr)?)));
        let ranges = (self.ranges_of(own)).map(|it| (variables[&it.variable], it.step, it.origin));
        let saved = donor.ranges_of(alias);
        let is_within = ranges.eq(saved.clone().map(|it| (it.variable, it.step, it.origin)))
            && (self.ranges_of(own).zip(saved)).all(|(new, old)| new.shift >= old.shift);

        let added = new
            .conditions
            .iter()
            .filter(|it| !old.conditions.contains(it));
        let mut filter = added
            .map(|it| old.over_variables(it))
            .collect::<Option<Vec<_>>>()?;
        for (saved, expr) in &old.bindings {
            let mut heirs = variables.iter().filter(|(_, it)| *it == saved);
            let rejects_null = heirs.any(|(own, _)| self.variables[*own].rejects_null);
            let value = vec![Expr::Column(*saved, expr.ty())];
            match (donor.variables[*saved].rejects_null, rejects_null) {
                (true, false) => return None,
                (false, true) => filter.push(Expr::test(Operator::IsNull, value).negated_if(true)),
                _ => {}
            }
        }
        let (now, then) = (new.fallible(), old.fallible());
        let covers = |all: &Vec<&Expr>, some: &Vec<&Expr>| some.iter().all(|it| all.contains(it));
        // A shared view counts its failed records under their lifted values.
        let is_scoped = (filter.iter().flat_map(Expr::columns))
            .all(|it| donor.lifted_variables().contains(&it));
        let fails_alike = now[0] == then[0]
            && (now.iter().zip(&then)).all(|(a, b)| covers(a, b) && covers(b, a))
            && (is_scoped || now.iter().all(Vec::is_empty));
        (is_within && fails_alike).then_some(Bequest {
            alias,
            aggregates: aggregates.collect::<Option<_>>()?,
            variables,
            filter: Expr::connect(Operator::And, filter),
        })
    }
}
