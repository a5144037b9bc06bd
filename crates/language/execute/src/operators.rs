//! Runs one operator of a plan. The simple ones are here; the others have modules of their own.

use std::collections::{HashMap, HashSet};

use skewproof_query::plan::{Branch, ColumnId, Plan, SetOperator, Source};
use skewproof_query::{Expr, Row, SqlError};

use crate::{Consumer, Executor, Flow, Stop, failed};

impl Executor<'_> {
    /// Runs a plan that has no operator above it, so that a stop ends here.
    pub(crate) fn run_whole(&self, plan: &Plan, consume: Consumer) -> Result<(), SqlError> {
        match self.run(plan, consume) {
            Ok(()) | Err(Stop::Enough) => Ok(()),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// Calls `consume` for each row of `plan`.
    pub(crate) fn run(&self, plan: &Plan, consume: Consumer) -> Flow {
        self.step()?;
        match plan {
            Plan::Values { columns, rows } => (rows.iter())
                .try_for_each(|row| self.assign(columns.iter().copied().zip(row), consume)),
            Plan::Scan { source, columns } => self.scan(source, columns, consume),
            Plan::Filter { input, conditions } => {
                self.run(input, &mut || match self.all_hold(conditions)? {
                    true => consume(),
                    false => Ok(()),
                })
            }
            Plan::Map { input, columns } => self.run(input, &mut || {
                self.assign(columns.iter().map(|(id, expr)| (*id, expr)), consume)
            }),
            Plan::Expand {
                input,
                calls,
                ordinality,
            } => self.run(input, &mut || self.expand(calls, *ordinality, consume)),
            Plan::Join {
                kind,
                left,
                right,
                padded,
            } => self.run(left, &mut || self.join(*kind, right, padded, consume)),
            Plan::FullJoin {
                left,
                right,
                conditions,
                padded,
            } => self.full_join(left, right, conditions, padded, consume),
            Plan::Lookup(index) => self.look_up(index, consume),
            Plan::Aggregate {
                input,
                keys,
                measures,
            } => self.aggregate(input, keys, measures, consume),
            Plan::Window {
                input,
                window,
                carried,
            } => self.window(input, window, carried, consume),
            Plan::Distinct { input, keys } => self.distinct(input, keys, consume),
            Plan::Sort {
                input,
                order,
                keep,
                carried,
            } => self.sort(input, order, *keep, carried, consume),
            Plan::Limit {
                input,
                limit,
                offset,
                ..
            } => self.limit(input, *limit, *offset, consume),
            Plan::Set {
                operator,
                branches,
                columns,
            } => self.set_operation(*operator, branches, columns, consume),
        }
    }

    /// Produces one row, of computed columns. One that fails does so only [when it is read](failed).
    fn assign<'e>(
        &self,
        columns: impl Iterator<Item = (ColumnId, &'e Expr)>,
        consume: Consumer,
    ) -> Flow {
        let mut memory = self.budget.reserve();
        for (id, expr) in columns {
            let value = self.eval(expr).or_else(failed::stand_in)?;
            memory.add_value(&value)?;
            self.set(id, value);
        }
        consume()
    }

    fn scan(&self, source: &Source, columns: &[ColumnId], consume: Consumer) -> Flow {
        let input = self.inputs.iter().find(|(known, _)| known == source);
        let (_, rows) = input.ok_or_else(|| SqlError::internal("a source was not fetched"))?;
        for row in rows {
            self.load(columns, row)?;
            consume()?;
        }
        Ok(())
    }

    fn distinct(&self, input: &Plan, keys: &[Expr], consume: Consumer) -> Flow {
        let (mut seen, mut memory) = (HashSet::new(), self.budget.reserve());
        self.run(input, &mut || {
            let before = memory.bytes();
            if seen.insert(self.eval_row(keys, &mut memory)?) {
                return consume();
            }
            memory.shrink_to(before);
            Ok(())
        })
    }

    fn limit(&self, input: &Plan, limit: Option<usize>, offset: usize, consume: Consumer) -> Flow {
        if limit == Some(0) {
            return Ok(());
        }
        let end = limit.map(|limit| limit.saturating_add(offset));
        let (mut seen, mut is_full) = (0, false);
        let flow = self.run(input, &mut || {
            seen += 1;
            if seen > offset {
                consume()?;
            }
            is_full = Some(seen) == end;
            if is_full { Err(Stop::Enough) } else { Ok(()) }
        });
        // A stop that came from the consumer goes on up; this operator's own ends here.
        if is_full { Ok(()) } else { flow }
    }

    fn set_operation(
        &self,
        operator: SetOperator,
        branches: &[Branch],
        columns: &[ColumnId],
        consume: Consumer,
    ) -> Flow {
        let (SetOperator::IntersectAll | SetOperator::ExceptAll, [first, second]) =
            (operator, branches)
        else {
            return branches.iter().try_for_each(|Branch { plan, outputs }| {
                self.run(plan, &mut || {
                    self.assign(columns.iter().copied().zip(outputs), consume)
                })
            });
        };
        let (mut copies, mut memory) = (HashMap::<Row, usize>::new(), self.budget.reserve());
        self.run(&second.plan, &mut || {
            let before = memory.bytes();
            let row = self.eval_row(&second.outputs, &mut memory)?;
            let count = copies.entry(row).or_default();
            if *count > 0 {
                memory.shrink_to(before);
            }
            *count += 1;
            Ok(())
        })?;
        self.run(&first.plan, &mut || {
            let mut memory = self.budget.reserve();
            let row = self.eval_row(&first.outputs, &mut memory)?;
            let unused = copies.get_mut(&row).filter(|count| **count > 0);
            let is_matched = unused.map(|count| *count -= 1).is_some();
            if is_matched == (operator == SetOperator::IntersectAll) {
                self.load(columns, &row)?;
                consume()?;
            }
            Ok(())
        })
    }
}
