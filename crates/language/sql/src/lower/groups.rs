//! GROUP BY, HAVING and DISTINCT.

use std::collections::BTreeMap;

use super::block::Select;
use super::{Lowering, Result};
use crate::bind::Named;
use crate::plan::Plan;
use crate::{Expr, Operator, Shape, SqlError};

impl Lowering<'_> {
    /// The groups of the operator `aggregate` that pass `having`.
    pub(super) fn groups(
        &mut self,
        aggregate: &Plan,
        having: &[Expr],
        outputs: Vec<Named>,
    ) -> Result<Select> {
        let Plan::Aggregate {
            input,
            keys,
            measures,
        } = aggregate
        else {
            return Err(SqlError::internal("a grouping is not one"));
        };
        // A lookup for each group needs the groups as the rows of an inner view.
        let (late, early): (Vec<_>, _) =
            having.iter().cloned().partition(|it| self.needs_lookup(it));
        if !late.is_empty() || self.any_needs_lookup(&outputs) {
            let filter = |input, conditions| Plan::Filter {
                input: Box::new(input),
                conditions,
            };
            return self.rows(&filter(filter(aggregate.clone(), early), late), outputs);
        }
        let read = self.reads(outputs.iter().map(|it| &it.expr).chain(having));
        let measures = Vec::from_iter(measures.iter().filter(|(id, _)| read.contains(id)));
        let arguments = measures
            .iter()
            .flat_map(|(_, measure)| measure.expressions());
        let needed = self.reads(keys.iter().map(|(_, key)| key).chain(arguments));
        let mut select = Select::bag(self.block(input, needed)?, outputs);
        let values = self.values_of(&mut select.block, keys.iter().map(|(_, key)| key))?;
        select.group_by(&values);
        let mut meanings = BTreeMap::from_iter(keys.iter().map(|(id, _)| *id).zip(values));
        for (id, measure) in measures {
            self.check_order_of(measure, input)?;
            let measure = self.lower_measure(&mut select.block, measure)?;
            meanings.insert(*id, select.measure(&measure)?);
        }
        let of_group = |expr: &Expr| expr.substitute(&mut |id, _| meanings[&id].clone());
        select.having = Expr::connect(Operator::And, having.iter().map(of_group).collect());
        for output in &mut select.outputs {
            output.expr = of_group(&output.expr);
        }
        Ok(select)
    }

    /// The first row of `input` for each value of `keys`. That is a grouping if the keys decide the outputs.
    pub(super) fn distinct(
        &mut self,
        input: &Plan,
        keys: &[Expr],
        mut outputs: Vec<Named>,
    ) -> Result<Select> {
        let formulas =
            Option::<Vec<_>>::from_iter(outputs.iter().map(|it| over_keys(&it.expr, keys)));
        let Some(formulas) = formulas.filter(|_| !matches!(input, Plan::Sort { .. })) else {
            return self.distinct_on(input, keys, outputs);
        };
        let listed = keys.iter().map(|key| self.named(key.clone())).collect();
        let mut select = self.select(input, listed)?;
        let mut values = select.values();
        let rows_differ =
            select.shape != Shape::Bag && select.keys.iter().all(|key| values.contains(key));
        if !rows_differ {
            if select.shape != Shape::Bag {
                select = self.stored(select)?;
                values = select.values();
            }
            select.group_by(&values);
        }
        for (output, formula) in outputs.iter_mut().zip(formulas) {
            output.expr = formula.substitute(&mut |key, _| values[key].clone());
        }
        Ok(Select { outputs, ..select })
    }
}

/// `expr` over a row of the `keys`, if it reads no column except through them.
fn over_keys(expr: &Expr, keys: &[Expr]) -> Option<Expr> {
    crate::effort::spend(|| crate::effort::COMPARISON * keys.len());
    match (expr, keys.iter().position(|key| key == expr)) {
        (Expr::Literal(..), _) => Some(expr.clone()),
        (_, Some(key)) => Some(Expr::Column(key, expr.ty())),
        (Expr::Column(..), None) => None,
        (Expr::Call(operator, args, ty), None) => {
            let args = args.iter().map(|arg| over_keys(arg, keys));
            Some(Expr::Call(*operator, args.collect::<Option<_>>()?, *ty))
        }
    }
}
