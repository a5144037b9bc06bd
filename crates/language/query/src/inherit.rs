//! Finds out whether one view can be built from the rows that another has saved.
//!
//! A checkpoint holds each logged alias's records, filtered and added up by that alias's variables, and
//! not their join. So whatever a view does above its aliases may differ freely: its conditions, groups,
//! `HAVING` and outputs, and the views that it reads. An alias itself may lose variables and aggregates,
//! and gain a condition on values that were saved.
//!
//! Expressions are compared as they were compiled, with their columns named by slot. Nothing that can
//! fail may be added or left out, since failed records are saved only as a count.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Alias, Argument, ColumnTest, Expr, Function, Input, Operator, Stream, Variable, View};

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
    fit: Fit,
}

/// How inherited rows compare with those that a view would have made of the same records. The best is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    /// They are the same.
    Exact,
    /// So they are, but the count of failed records may include some that a new condition leaves out.
    MoreFailures,
    /// They may differ. Stored format 26 has such heirs, whose checkpoints must stay readable.
    Inexact,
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

/// Which of a logged stream's records reach an alias, and how often.
struct Feed {
    stream: u64,
    filter: Option<Expr>,
    /// The parts of `filter` that the alias does not test again. Those are all, if it can fail.
    own_tests: Vec<Expr>,
    unnested: Vec<Expr>,
}

impl Feed {
    fn of(input: Input<'_>, alias: &Alias) -> Self {
        let slotted = |it| by_slot(it, input.stream);
        let (mut own_tests, mut unnested) = (Vec::new(), Vec::new());
        let filter = input.branch.and_then(|it| it.filter.as_ref());
        if let Some(branch) = input.branch {
            let again = alias.filter.iter().flat_map(Expr::conjuncts);
            let again = Vec::from_iter(
                again.map(|it| it.substitute(&mut |at, _| branch.outputs[at].clone())),
            );
            let is_own = |it: &&Expr| !again.contains(it) || filter.is_some_and(Expr::can_fail);
            own_tests.extend(
                filter
                    .into_iter()
                    .flat_map(Expr::conjuncts)
                    .filter(is_own)
                    .map(slotted),
            );
            own_tests.retain(|it| !matches!(it, Expr::Literal(value, _) if value.is_true()));
            unnested.extend(
                branch
                    .unnested
                    .iter()
                    .map(|at| slotted(&branch.outputs[*at])),
            );
        }
        Self {
            stream: input.stream.id,
            filter: filter.map(slotted),
            own_tests,
            unnested,
        }
    }

    fn is_like(&self, other: &Self) -> bool {
        (self.stream, &self.unnested) == (other.stream, &other.unnested)
            && (self.filter == other.filter || self.own_tests == other.own_tests)
    }

    fn can_fail(&self) -> bool {
        self.filter.iter().chain(&self.unnested).any(Expr::can_fail)
    }
}

/// What a union's column means: its expression in each branch, and whether that is unnested.
type Meaning = Vec<(Expr, bool)>;

/// What an alias keeps, in a form that can be compared.
struct Kept<'a> {
    stream: &'a Stream,
    inputs: Vec<Feed>,
    /// The columns of its union that it reads, and that can fail. No others are computed.
    fallible_columns: BTreeSet<usize>,
    conditions: Vec<Expr>,
    bindings: Vec<(Variable, Expr)>,
    aggregates: Vec<(usize, Function, Expr)>,
}

impl<'a> Kept<'a> {
    /// A union's columns are numbered by their places in `meanings`, which gains those that it lacks.
    fn of(view: &'a View, index: usize, meanings: &mut Vec<Meaning>) -> Self {
        let alias = &view.aliases[index];
        let mut fallible_columns = BTreeSet::new();
        let mut number = |column: usize| {
            let meaning = Meaning::from_iter(alias.stream.branches.iter().map(|it| {
                let output = by_slot(&it.outputs[column], &it.stream);
                (output, it.unnested.contains(&column))
            }));
            let known = meanings.iter().position(|it| *it == meaning);
            let at = known.unwrap_or(meanings.len());
            // An unnested column is computed whether or not it is read.
            let can_fail = |(output, is_unnested): &(Expr, bool)| output.can_fail() && !is_unnested;
            fallible_columns.extend(meaning.iter().any(can_fail).then_some(at));
            meanings.extend(known.is_none().then_some(meaning));
            at
        };
        let mut own = |expr: &Expr| match alias.stream.is_union() {
            true => expr.substitute(&mut |at, ty| Expr::Column(number(at), ty)),
            false => by_slot(expr, &alias.stream),
        };
        let inputs = view.inputs_of(index).map(|it| Feed::of(it, alias));
        let aggregates = view.aggregates.iter().enumerate();
        let aggregates = aggregates.filter_map(|(at, it)| match &it.argument {
            Argument::Local { alias, expr } if *alias == index => {
                Some((at, it.function, own(expr)))
            }
            _ => None,
        });
        let aggregates = aggregates.collect();
        Self {
            stream: &alias.stream,
            inputs: inputs.collect(),
            conditions: alias
                .filter
                .iter()
                .flat_map(Expr::conjuncts)
                .map(|it| own(&ColumnTest::of(it).map_or_else(|| it.clone(), |it| it.to_expr())))
                .collect(),
            bindings: alias
                .bindings
                .iter()
                .map(|(at, it)| (*at, own(it)))
                .collect(),
            aggregates,
            fallible_columns,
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

    fn binding(&self, variable: Variable) -> Option<&Expr> {
        let (_, expr) = self.bindings.iter().find(|(it, _)| *it == variable)?;
        Some(expr)
    }

    /// Whether the alias, which is one of `view`, drops the records for which `expr` is NULL.
    fn rejects_null(&self, view: &View, expr: &Expr) -> bool {
        (self.bindings.iter()).any(|(at, it)| it == expr && view.variables[*at].rejects_null)
    }

    /// Tests for the NULLs that it drops and `old` has kept. `None` if `old` has dropped some that it keeps.
    fn null_tests(&self, view: &View, old: &Self, donor: &View) -> Option<Vec<Expr>> {
        let mut tests = Vec::new();
        for (saved, expr) in &old.bindings {
            let value = vec![Expr::Column(*saved, expr.ty())];
            match (old.rejects_null(donor, expr), self.rejects_null(view, expr)) {
                (true, false) => return None,
                (false, true) => tests.push(Expr::test(Operator::IsNull, value).negated_if(true)),
                _ => {}
            }
        }
        Some(tests)
    }

    /// The ranges' variables come last, so this is one of those only if no other will do.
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
    /// Whether the rows that `donor` has saved give exactly those that this view would have saved.
    pub fn can_inherit_from(&self, donor: &Self) -> bool {
        self.fit_as_heir_of(donor) == Some(Fit::Exact)
    }

    /// How well those rows serve it, if at all.
    pub fn fit_as_heir_of(&self, donor: &Self) -> Option<Fit> {
        let fits = self.inheritance_from(donor)?.into_values().map(|it| it.fit);
        Some(fits.max().unwrap_or(Fit::Exact))
    }

    /// For each of its logged aliases, how to get its rows from those that `donor` has saved. They may be
    /// [inexact](Fit::Inexact), so do not choose a donor by this.
    pub fn inheritance_from(&self, donor: &Self) -> Option<BTreeMap<usize, Bequest>> {
        // A shared view's failed records are saved under its lifted keys.
        let has_scopes = self.lifted.is_empty() || self.lifted_keys().eq(donor.lifted_keys());
        if self.semantics != donor.semantics || !has_scopes {
            return None;
        }
        let logged = (0..self.aliases.len()).filter(|at| !self.aliases[*at].stream.is_signed);
        let find = |own| {
            let others =
                (0..donor.aliases.len()).filter(|other| self.lifted.is_empty() || *other == own);
            let bequests = others.filter_map(|other| self.bequest(own, donor, other));
            bequests.min_by_key(|it| it.fit)
        };
        logged.map(|own| Some((own, find(own)?))).collect()
    }

    fn bequest(&self, own: usize, donor: &Self, alias: usize) -> Option<Bequest> {
        let mut meanings = Vec::new();
        let old = Kept::of(donor, alias, &mut meanings);
        let new = Kept::of(self, own, &mut meanings);
        let is_fed_alike = new.inputs.len() == old.inputs.len()
            && (new.inputs.iter().zip(&old.inputs)).all(|(a, b)| a.is_like(b));
        if !is_fed_alike || !old.conditions.iter().all(|it| new.implies(it)) {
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
        let mut variables = variables.collect::<Option<BTreeMap<_, _>>>()?;
        let aggregates = (new.aggregates.iter())
            .map(|(at, function, expr)| Some((*at, old.aggregate_for(*function, expr)?)));
        let aggregates = aggregates.collect::<Option<BTreeMap<_, _>>>()?;
        if self.ranges_of(own).count() != donor.ranges_of(alias).count() {
            return None;
        }
        let mut shortenings = BTreeSet::new();
        for (range, saved) in self.ranges_of(own).zip(donor.ranges_of(alias)) {
            if (range.step, range.origin) != (saved.step, saved.origin)
                || new.binding(range.variable) != old.binding(saved.variable)
                || range.shift < saved.shift
            {
                return None;
            }
            variables.insert(range.variable, saved.variable);
            shortenings.insert(range.shift.abs_diff(saved.shift));
        }

        let added = new
            .conditions
            .iter()
            .filter(|it| !old.conditions.contains(it));
        let mut filter = added
            .map(|it| old.over_variables(it))
            .collect::<Option<Vec<_>>>()?;
        let keys = (variables.iter())
            .filter(|(it, _)| self.ranges_of(own).all(|range| range.variable != **it));
        let mut read = BTreeSet::from_iter(keys.map(|(_, saved)| *saved));
        read.extend(filter.iter().flat_map(Expr::columns));
        read.extend(aggregates.values().filter_map(|it| match it {
            Inherited::Variable(saved) => Some(*saved),
            _ => None,
        }));
        // A row is saved with only the earliest of its expiries, from which each range's time is made up.
        let has_true_times = donor.ranges_of(alias).count() <= 1
            || shortenings.len() == 1
                && donor
                    .ranges_of(alias)
                    .all(|it| !read.contains(&it.variable));
        filter.extend(new.null_tests(self, &old, donor)?);
        let (now, then) = (new.fallible(), old.fallible());
        let covers = |all: &Vec<&Expr>, some: &Vec<&Expr>| some.iter().all(|it| all.contains(it));
        // A shared view counts its failed records under their lifted values.
        let is_scoped = (filter.iter().flat_map(Expr::columns))
            .all(|it| donor.lifted_variables().contains(&it));
        let fails_alike =
            now[0] == then[0] && (now.iter().zip(&then)).all(|(a, b)| covers(a, b) && covers(b, a));
        let can_fail = now.iter().any(|it| !it.is_empty())
            || !new.fallible_columns.is_empty()
            || new.inputs.iter().any(Feed::can_fail);
        let fit = if !has_true_times || new.fallible_columns != old.fallible_columns {
            Fit::Inexact
        } else if can_fail && !is_scoped {
            Fit::MoreFailures
        } else {
            Fit::Exact
        };
        fails_alike.then_some(Bequest {
            alias,
            aggregates,
            fit,
            variables,
            filter: Expr::connect(Operator::And, filter),
        })
    }
}
