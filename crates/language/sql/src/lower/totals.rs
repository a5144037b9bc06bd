//! Looks up a subquery that aggregates without GROUP BY.
//!
//! It has a row even for a key with no input, where its counts are 0 and not NULL. So only its aggregates
//! are looked up, and the outer join computes the rest.

use super::block::Block;
use super::lookups::{Lookup, Need};
use super::subqueries::Place;
use super::{Lowering, Result, bigint, is_null, not, when};
use crate::bind::Named;
use crate::plan::{ColumnId, Measure, Plan, Reducer};
use crate::{Expr, Function, Operator, Value};

/// A subquery that has at most one row, which is computed from aggregates.
pub(super) struct Total<'p> {
    whole: &'p Plan,
    aggregate: &'p Plan,
    measures: &'p [(ColumnId, Measure)],
    /// The columns that are computed above the aggregates, and the conditions there, innermost first.
    columns: Vec<(ColumnId, Expr)>,
    having: Vec<Expr>,
}

impl Lowering<'_> {
    /// `None` for any other subquery, and for one row that can simply be joined by an equality.
    pub(super) fn as_total<'p>(&self, whole: &'p Plan) -> Option<Total<'p>> {
        let (mut plan, mut columns, mut having) = (whole, Vec::new(), Vec::new());
        loop {
            plan = match plan {
                Plan::Aggregate { keys, measures, .. } if keys.is_empty() => {
                    let outer = self.outer(whole, &[]);
                    let joins =
                        |it: &Expr| it.equated().is_some() && !self.reads([it]).is_disjoint(&outer);
                    let is_joined = having.iter().any(joins) && self.outer(plan, &[]).is_empty();
                    return (!is_joined).then_some(Total {
                        whole,
                        aggregate: plan,
                        measures,
                        columns,
                        having,
                    });
                }
                Plan::Map {
                    input,
                    columns: more,
                } => {
                    columns.extend_from_slice(more);
                    input
                }
                Plan::Filter { input, conditions } => {
                    having.splice(..0, conditions.iter().cloned());
                    input
                }
                Plan::Sort { input, .. }
                | Plan::Distinct { input, .. }
                | Plan::Limit {
                    input,
                    limit: Some(1..),
                    offset: 0,
                    ..
                } => input,
                _ => return None,
            }
        }
    }

    pub(super) fn look_up_total(
        &mut self,
        block: &mut Block,
        total: &Total,
        outputs: &[Named],
        lookup: Lookup,
    ) -> Result<Vec<Expr>> {
        let late = outputs.iter().map(|it| &it.expr).chain(&total.having);
        let late = Vec::from_iter(late.chain(total.columns.iter().map(|(_, expr)| expr)));
        let (read, can_fail_late) = (
            self.reads(late.iter().copied()),
            late.iter().any(|it| self.may_fail(it)),
        );
        let measures = Vec::from_iter(total.measures.iter().filter(|(id, _)| read.contains(id)));

        // The compiler tests a condition on one source before the join, so also for keys that no row
        // asks for. One that reads the outer row as well has to wait for it.
        let mut asked = None;
        for id in self
            .outer(total.whole, outputs)
            .into_iter()
            .filter(|_| can_fail_late)
        {
            if let Some(&column) = self.value(block, &self.column(id))?.columns().first() {
                let is_null = is_null(self.column(column));
                asked = Some(Expr::test(
                    Operator::Or,
                    vec![is_null.clone(), not(is_null)],
                ));
                break;
            }
        }
        let can_fail = self.plan_may_fail(total.aggregate) || (can_fail_late && asked.is_none());
        let named = |(id, measure): &&(ColumnId, Measure)| {
            Named::new(name_of(measure), Expr::Column(*id, measure.ty))
        };
        let aggregates = measures.iter().map(named).collect();
        let answers = self.decorrelate(
            block,
            total.aggregate.clone(),
            aggregates,
            lookup.is_lazy && can_fail,
            lookup.guards,
        )?;
        let is_needless = lookup.need == Need::Value
            && outputs
                .iter()
                .all(|it| total.is_null_without_input(&it.expr));
        let is_padded = !answers.keys.is_empty() && !is_needless;
        let columns = self.join_answers(block, answers, lookup.name, is_padded)?;
        for ((id, measure), mut value) in measures.into_iter().zip(columns) {
            if is_padded && is_count(measure) {
                value = Expr::call(
                    Operator::Coalesce,
                    vec![value, bigint(0).cast(measure.ty)],
                    measure.ty,
                );
            }
            if let Some(asked) = &asked {
                value = when(asked.clone(), value);
            }
            block.meanings.insert(*id, value);
        }
        block.meanings.extend(total.columns.iter().cloned());
        let having = Expr::connect(Operator::And, total.having.clone());
        if lookup.need == Need::Row {
            block.pending.extend(having.clone());
        }
        let finish = |output: &Named| {
            let value = having.iter().fold(output.expr.clone(), |value, having| {
                when(having.clone(), value)
            });
            self.lower(block, &block.inline(&value)?, Place::Value, lookup.guards)
        };
        outputs.iter().map(finish).collect()
    }
}

impl Total<'_> {
    /// True only if `expr` is NULL where the aggregates have no input.
    fn is_null_without_input(&self, expr: &Expr) -> bool {
        let is_null = |expr| self.is_null_without_input(expr);
        match expr {
            Expr::Literal(value, _) => *value == Value::Null,
            Expr::Column(id, _) => {
                (self.measures.iter()).any(|(own, measure)| own == id && !is_count(measure))
            }
            Expr::Call(Operator::Cast | Operator::Arithmetic(_), args, _) => {
                args.iter().any(is_null)
            }
            Expr::Call(Operator::Case, args, _) => {
                args.chunks(2).filter_map(<[_]>::last).all(is_null)
            }
            Expr::Call(..) => false,
        }
    }
}

fn is_count(measure: &Measure) -> bool {
    matches!(&measure.reducer, Reducer::Exact(aggregate) if aggregate.function == Function::Count)
}

fn name_of(measure: &Measure) -> String {
    match &measure.reducer {
        Reducer::Exact(aggregate) => format!("{:?}", aggregate.function).to_lowercase(),
        _ => "value".into(),
    }
}
