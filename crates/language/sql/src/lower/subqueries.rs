//! Subqueries in expressions. Each becomes one or two [lookups](super::lookups) that have at most one
//! row for an outer row, and an expression over their columns.

use std::collections::BTreeMap;

use super::block::Block;
use super::lookups::{Lookup, Need};
use super::{Lowering, Result, bigint, boolean, clock, compare, is_null, is_same, not, null, when};
use crate::bind::{NOW, Named};
use crate::plan::{ColumnId, Computation, Computed, Measure, Plan, Quantifier, Reducer};
use crate::{Comparison, Expr, Function, Operator, SqlError, Type, Value};

/// How much of an expression's value matters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// The row is dropped unless it is true.
    Required,
    /// The row is dropped if it is NULL.
    Compared,
    /// NULL and false come to the same.
    Test,
    Value,
}

impl Lowering<'_> {
    /// An expression of the plan, lowered.
    pub(super) fn value(&mut self, block: &mut Block, expr: &Expr) -> Result<Expr> {
        self.lower(block, &block.inline(expr)?, Place::Value, &[])
    }

    pub(super) fn values_of<'e>(
        &mut self,
        block: &mut Block,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Expr>> {
        exprs
            .into_iter()
            .map(|expr| self.value(block, expr))
            .collect()
    }

    /// Lowers an inlined expression, which is evaluated only for rows of which all the `guards` are true.
    pub(super) fn lower(
        &mut self,
        block: &mut Block,
        expr: &Expr,
        place: Place,
        guards: &[Expr],
    ) -> Result<Expr> {
        match expr {
            _ if !self.needs_lookup(expr) => Ok(expr.clone()),
            Expr::Column(NOW, _) => Err(clock::misused()),
            Expr::Column(id, ty) => {
                let guards = if self.may_fail(expr) { guards } else { &[] };
                let request = (expr.clone(), place, guards.to_vec());
                if let Some((_, value)) =
                    block.looked_up.iter().find(|(known, _)| *known == request)
                {
                    return Ok(value.clone());
                }
                let value = self.subquery(block, self.computed[id].clone(), *ty, place, guards)?;
                block.looked_up.push((request, value.clone()));
                Ok(value)
            }
            _ if let Some(value) = self.look_up_recency(block, expr, guards)? => Ok(value),
            Expr::Call(operator, args, ty) => Ok(Expr::call(
                *operator,
                self.lower_arguments(block, *operator, args, place, guards)?,
                *ty,
            )),
            Expr::Literal(..) => Ok(expr.clone()),
        }
    }

    /// Lowers each argument under the guards that let the evaluation get to it.
    fn lower_arguments(
        &mut self,
        block: &mut Block,
        operator: Operator,
        args: &[Expr],
        place: Place,
        guards: &[Expr],
    ) -> Result<Vec<Expr>> {
        let (mut lowered, mut guards) = (Vec::<Expr>::new(), guards.to_vec());
        for (position, arg) in args.iter().enumerate() {
            let is_when =
                operator == Operator::Case && position % 2 == 0 && position + 1 < args.len();
            let place = match (operator, place) {
                (Operator::And | Operator::Or, Place::Required | Place::Test) => Place::Test,
                (Operator::Compare(_), Place::Required)
                | (Operator::Cast | Operator::Arithmetic(_), Place::Compared) => Place::Compared,
                _ if is_when => Place::Test,
                _ => Place::Value,
            };
            let value = self.lower(block, arg, place, &guards)?;
            let is_not = |value: &Expr, truth| not(is_same(value.clone(), boolean(truth)));
            match operator {
                Operator::And | Operator::Or => {
                    guards.push(is_not(&value, operator == Operator::Or))
                }
                Operator::Coalesce => guards.push(is_null(value.clone())),
                Operator::Case if is_when => guards.push(value.clone()),
                Operator::Case => guards
                    .last_mut()
                    .into_iter()
                    .for_each(|taken| *taken = is_not(taken, true)),
                _ => {}
            }
            lowered.push(value);
        }
        Ok(lowered)
    }

    fn subquery(
        &mut self,
        block: &mut Block,
        column: Computed,
        ty: Type,
        place: Place,
        guards: &[Expr],
    ) -> Result<Expr> {
        let Computation::Subquery(plan, quantifier) = column.kind else {
            return Err(SqlError::unsupported("a function of the session in a view"));
        };
        let lookup = Lookup {
            name: &self.relation_name(&plan),
            need: Need::Nothing,
            // PostgreSQL may compute a set that is the same for every row before it has seen any.
            is_lazy: !guards.is_empty() || column.outer.iter().any(|id| *id != NOW),
            guards,
        };
        let test = match quantifier {
            Quantifier::Scalar(output) => {
                return self.scalar(
                    block,
                    plan,
                    output,
                    place,
                    Lookup {
                        is_lazy: true,
                        ..lookup
                    },
                );
            }
            Quantifier::Array(output) => {
                return self.array(
                    block,
                    plan,
                    output,
                    ty,
                    Lookup {
                        is_lazy: true,
                        ..lookup
                    },
                );
            }
            Quantifier::Exists => {
                return self.exists(block, without_idle_clauses(plan), place, lookup);
            }
            Quantifier::Any(test) => test,
            Quantifier::In { sought, member } => compare(sought, Comparison::Equal, member),
        };
        let mut args = BTreeMap::new();
        for (id, arg) in &column.args {
            args.insert(
                *id,
                self.lower(block, &block.inline(arg)?, Place::Value, guards)?,
            );
        }
        let mut columns = Vec::new();
        let parts = test
            .args()
            .iter()
            .map(|part| self.over_rows(part, &args, &mut columns));
        let test = match test {
            Expr::Call(operator, _, ty) => Expr::Call(operator, parts.collect(), ty),
            _ => self.over_rows(&test, &args, &mut columns),
        };
        self.any(block, &plan.map(columns), test, place, lookup)
    }

    /// A part of a test with its `args` filled in, and with one of `columns` for each value of the subquery.
    fn over_rows(
        &mut self,
        expr: &Expr,
        args: &BTreeMap<ColumnId, Expr>,
        columns: &mut Vec<(ColumnId, Expr)>,
    ) -> Expr {
        match expr {
            Expr::Literal(..) => expr.clone(),
            Expr::Column(id, _) if let Some(arg) = args.get(id) => arg.clone(),
            Expr::Call(operator, parts, ty)
                if expr.columns().iter().any(|id| args.contains_key(id)) =>
            {
                let parts = parts.iter().map(|part| self.over_rows(part, args, columns));
                Expr::Call(*operator, parts.collect(), *ty)
            }
            _ => self.output(expr.clone(), columns),
        }
    }

    /// Gives a value of a subquery's select list a column.
    fn output(&mut self, value: Expr, columns: &mut Vec<(ColumnId, Expr)>) -> Expr {
        let id = self.new_column(value.ty());
        let label = value
            .columns()
            .iter()
            .find_map(|it| self.labels.get(it))
            .cloned();
        self.labels.extend(label.map(|label| (id, label)));
        columns.push((id, value));
        self.column(id)
    }

    /// Some aggregates of all `rows`, and their columns.
    fn totals<const N: usize>(&mut self, rows: Plan, measures: [Measure; N]) -> (Plan, [Expr; N]) {
        let measures = measures.map(|measure| (self.new_column(measure.ty), measure));
        let columns = measures.each_ref().map(|(id, _)| self.column(*id));
        (
            Plan::Aggregate {
                input: Box::new(rows),
                keys: Vec::new(),
                measures: measures.into(),
            },
            columns,
        )
    }

    fn look_up_one(
        &mut self,
        block: &mut Block,
        plan: Plan,
        output: Expr,
        lookup: Lookup,
    ) -> Result<Expr> {
        let outputs = vec![self.named(output)];
        Ok(self.look_up(block, plan, outputs, lookup)?.remove(0))
    }

    fn scalar(
        &mut self,
        block: &mut Block,
        plan: Plan,
        output: Expr,
        place: Place,
        mut lookup: Lookup,
    ) -> Result<Expr> {
        if matches!(&plan, Plan::Values { columns, .. } if columns.is_empty()) {
            return self.lower(block, &block.inline(&output)?, place, lookup.guards);
        }
        if matches!(place, Place::Required | Place::Compared) {
            lookup.need = Need::Value;
        }
        let is_first = matches!(
            plan,
            Plan::Limit {
                limit: Some(1),
                with_ties: false,
                ..
            }
        ) && !self.outer(&plan, &[]).is_empty();
        if is_first || self.as_total(&plan).is_some() {
            return self.look_up_one(block, plan, output, lookup);
        }
        let (mut columns, ty) = (Vec::new(), output.ty());
        // Arrays have no minimum that can be kept, and the only value is also the least text.
        let value = self
            .output(output, &mut columns)
            .cast(ty.element().map_or(ty, |_| Type::Text));
        let measures = [
            Measure::of(Function::Count, boolean(true)),
            Measure::of(Function::Min, value),
        ];
        let (plan, [count, only]) = self.totals(plan.map(columns), measures);
        let has_one = Expr::test(
            Operator::OneRow,
            vec![compare(count, Comparison::Greater, bigint(1))],
        );
        self.look_up_one(block, plan, when(has_one, only.cast(ty)), lookup)
    }

    /// `ARRAY(subquery)`.
    fn array(
        &mut self,
        block: &mut Block,
        plan: Plan,
        output: Expr,
        ty: Type,
        lookup: Lookup,
    ) -> Result<Expr> {
        let (mut columns, mut order) = (Vec::new(), super::first_rows::order_of(&plan).to_vec());
        let args = vec![self.output(output, &mut columns)];
        for key in &mut order {
            key.expr = self.output(key.expr.clone(), &mut columns);
        }
        let measure = Measure {
            order,
            ..Measure::reducing(Reducer::ArrayAgg, args, ty)
        };
        let (plan, [items]) = self.totals(plan.map(columns), [measure]);
        let or_empty = vec![items, Expr::Literal(Value::Array([].into()), ty)];
        self.look_up_one(
            block,
            plan,
            Expr::call(Operator::Coalesce, or_empty, ty),
            lookup,
        )
    }

    /// `EXISTS`. If it compares its rows with the outer one by equalities and one other comparison, it
    /// is an `ANY`, which needs only the extremes for each key.
    fn exists(
        &mut self,
        block: &mut Block,
        mut rows: Plan,
        place: Place,
        mut lookup: Lookup,
    ) -> Result<Expr> {
        let Some((sought, comparison, member)) = self.take_inequality(&mut rows) else {
            return self.found(block, rows, None, place, lookup);
        };
        if place == Place::Required {
            lookup.need = Need::Value;
        }
        let mut columns = Vec::new();
        let sought = self.value(block, &sought)?;
        let test = compare(sought, comparison, self.output(member, &mut columns));
        let holds = self.any(block, &rows.map(columns), test, Place::Test, lookup)?;
        Ok(is_same(holds, boolean(true)))
    }

    /// Removes such a comparison from a plan that cannot fail, and returns it with the outer side first.
    fn take_inequality(&self, rows: &mut Plan) -> Option<(Expr, Comparison, Expr)> {
        let (outer, may_fail) = (self.outer(rows, &[]), self.plan_may_fail(rows));
        let (Plan::Filter { input, conditions }, false) = (rows, may_fail) else {
            return None;
        };
        let is_inner = |expr: &Expr| self.reads([expr]).is_disjoint(&outer);
        let compared = |condition: &Expr| {
            let (&Expr::Call(Operator::Compare(by), ..), [a, b]) = (condition, condition.args())
            else {
                return None;
            };
            let mut ways = [(a, by, b), (b, by.mirrored(), a)].into_iter();
            let (sought, by, member) =
                ways.find(|it| self.reads([it.0]).is_subset(&outer) && is_inner(it.2))?;
            let is_plain = member.ty().is_stored() && !self.needs_lookup(condition);
            is_plain.then(|| (sought.clone(), by, member.clone()))
        };
        let correlated = conditions.iter().enumerate().filter(|it| !is_inner(it.1));
        let correlated = correlated.map(|(at, condition)| Some((at, compared(condition)?)));
        let mut others = Option::<Vec<_>>::from_iter(correlated)?;
        others.retain(|(_, it)| it.1 != Comparison::Equal);
        let (at, only) = others.pop().filter(|_| others.is_empty())?;
        if only.2.is_constant() || !self.outer(input, &[]).is_empty() {
            return None;
        }
        conditions[at] = not(is_null(only.2.clone()));
        Some(only)
    }

    /// Whether `test` is true of any of the rows. It is never NULL.
    fn found(
        &mut self,
        block: &mut Block,
        rows: Plan,
        test: Option<Expr>,
        place: Place,
        mut lookup: Lookup,
    ) -> Result<Expr> {
        lookup.is_lazy |= test.iter().any(|test| self.may_fail(test));
        if place == Place::Required {
            lookup.need = Need::Value;
        }
        let matches = rows.filter(test.map_or_else(Vec::new, |test| test.flatten(Operator::And)));
        let (plan, [found]) = match self.outer(&matches, &[]).is_empty() {
            true => self.totals(matches, [Measure::of(Function::Max, boolean(true))]),
            false => (matches.distinct(vec![boolean(true)]), [boolean(true)]),
        };
        Ok(is_same(
            self.look_up_one(block, plan, found, lookup)?,
            boolean(true),
        ))
    }

    /// The OR of `test` over the rows, in three-valued logic.
    fn any(
        &mut self,
        block: &mut Block,
        rows: &Plan,
        test: Expr,
        place: Place,
        lookup: Lookup,
    ) -> Result<Expr> {
        let null_matters = matches!(place, Place::Value | Place::Compared);
        let Expr::Call(Operator::Compare(comparison), sides, _) = &test else {
            let holds = self.found(block, rows.clone(), Some(test.clone()), place, lookup)?;
            if !null_matters {
                return Ok(holds);
            }
            let is_unknown = self.found(block, rows.clone(), Some(is_null(test)), place, lookup)?;
            return Ok(three_valued(holds, is_unknown));
        };
        let (sought, member) = (&sides[0], &sides[1]);
        let measures = [
            Measure::of(Function::Min, member.clone()),
            Measure::of(Function::Max, member.clone()),
            Measure::of(Function::Max, is_null(member.clone())),
        ];
        // The last says whether a row is NULL, and is NULL if there is no row.
        let (totals, [least, greatest, has_null]) = self.totals(rows.clone(), measures);
        // If any row passes another comparison than equality, then the least or the greatest does.
        let mut wanted = match comparison {
            _ if member.ty().element().is_some() => vec![],
            Comparison::Equal => vec![],
            Comparison::Less | Comparison::LessOrEqual => vec![greatest],
            Comparison::Greater | Comparison::GreaterOrEqual => vec![least],
            Comparison::NotEqual => vec![least, greatest],
        };
        wanted.extend(null_matters.then_some(has_null));
        if !wanted.is_empty() {
            let outputs = wanted
                .into_iter()
                .map(|it| Named::new("value", it))
                .collect();
            wanted = self.look_up(block, totals, outputs, lookup)?;
        }
        let has_null = wanted.pop_if(|_| null_matters);
        let tests = wanted
            .into_iter()
            .map(|extreme| compare(sought.clone(), *comparison, extreme));
        let holds = match Expr::connect(Operator::Or, tests.collect()) {
            Some(holds) => holds,
            None => self.found(block, rows.clone(), Some(test.clone()), place, lookup)?,
        };
        let Some(has_null) = has_null else {
            return Ok(holds);
        };
        let seeks_null = Expr::test(
            Operator::And,
            vec![not(is_null(has_null.clone())), is_null(sought.clone())],
        );
        Ok(three_valued(
            holds,
            Expr::test(Operator::Or, vec![has_null, seeks_null]),
        ))
    }
}

/// Drops what cannot change whether a plan has a row. PostgreSQL does not compute that either.
fn without_idle_clauses(plan: Plan) -> Plan {
    match plan {
        Plan::Limit {
            input,
            limit: Some(1..),
            offset: 0,
            ..
        }
        | Plan::Sort { input, .. }
        | Plan::Distinct { input, .. }
        | Plan::Window { input, .. } => without_idle_clauses(*input),
        other => other,
    }
}

fn three_valued(is_true: Expr, is_unknown: Expr) -> Expr {
    let branches = vec![
        is_true,
        boolean(true),
        is_unknown,
        null(Type::Boolean),
        boolean(false),
    ];
    Expr::test(Operator::Case, branches)
}
