//! GROUP BY: its keys, and the expressions above it as they are seen from a group.

use std::collections::BTreeSet;

use sqlparser::ast;

use super::{Block, Clause, Planner};
use crate::bind::Named;
use crate::plan::{ColumnId, Computed, Plan};
use crate::{Expr, SqlError, position_or_push};

impl Block {
    /// Whether none of `columns` is the result of an aggregate, a window or a set function.
    pub(super) fn is_of_rows(&self, columns: &BTreeSet<ColumnId>) -> bool {
        let windowed = self.windows.iter().flat_map(|window| &window.calls);
        let mut results = (self.measures.iter().map(|(id, _)| id))
            .chain(windowed.map(|(id, _)| id))
            .chain(self.set_calls.iter().map(|call| &call.column));
        !results.any(|id| columns.contains(id))
    }
}

impl Planner<'_> {
    pub(super) fn group_by(
        &mut self,
        terms: &[ast::Expr],
        outputs: &[Named],
    ) -> Result<Vec<Expr>, SqlError> {
        let mut keys = Vec::new();
        for term in terms {
            let key = match self.block.scope.grouped_output(term, outputs)? {
                Some(output) => output.clone(),
                None => self.scalar(Clause::of_rows("GROUP BY"), term)?,
            };
            key.ty().require_order()?;
            self.charge(keys.len() + key.nodes().count())?;
            let reads = self.reads(&key);
            if (self.block.set_calls.iter()).any(|call| reads.contains(&call.column)) {
                return Err(SqlError::unsupported(
                    "a function that returns a set in GROUP BY",
                ));
            }
            if !self.block.is_of_rows(&reads) {
                let message = "aggregate and window functions are not allowed in GROUP BY";
                return Err(SqlError::new("42803", message));
            }
            position_or_push(&mut keys, key);
        }
        Ok(keys)
    }
}

/// Rewrites expressions over a block's rows into expressions over its groups.
pub(super) struct Grouping<'p, 'a> {
    planner: &'p mut Planner<'a>,
    keys: Vec<(ColumnId, Expr)>,
    /// The columns of FROM that are not keys, and so have no value in a group.
    ungrouped: BTreeSet<ColumnId>,
    /// Those of them whose table has its whole primary key among the keys. Each becomes a key if it is read.
    determined: Vec<(ColumnId, Expr)>,
    /// Computed columns that have been rewritten, so that equal expressions stay equal.
    rewritten: Vec<(ColumnId, Expr)>,
}

impl<'p, 'a> Grouping<'p, 'a> {
    pub fn new(
        planner: &'p mut Planner<'a>,
        input: &Plan,
        keys: Vec<Expr>,
    ) -> Result<Self, SqlError> {
        let mut ungrouped = input.defined();
        let keys = keys.into_iter().map(|key| match key.as_column() {
            Some(id) if ungrouped.remove(&id) => Ok((id, key)),
            _ => {
                let id = planner.new_column()?;
                planner.inherit_kind(id, [&key]);
                Ok((id, key))
            }
        });
        let keys = keys.collect::<Result<_, SqlError>>()?;
        Ok(Self {
            keys,
            determined: determined(input, &ungrouped),
            planner,
            ungrouped,
            rewritten: Vec::new(),
        })
    }

    pub fn aggregate(self, input: Plan) -> Plan {
        Plan::Aggregate {
            input: Box::new(input),
            keys: self.keys,
            measures: std::mem::take(&mut self.planner.block.measures),
        }
    }

    pub fn rewrite(&mut self, expr: &Expr) -> Result<Expr, SqlError> {
        if let Some((id, _)) = self.keys.iter().find(|(_, key)| key == expr) {
            return Ok(Expr::Column(*id, expr.ty()));
        }
        match expr {
            Expr::Literal(..) => Ok(expr.clone()),
            Expr::Call(operator, args, ty) => {
                let args: Result<_, _> = args.iter().map(|arg| self.rewrite(arg)).collect();
                Ok(Expr::Call(*operator, args?, *ty))
            }
            Expr::Column(id, _) if self.planner.computed.contains_key(id) => {
                self.rewrite_computed(*id, expr)
            }
            Expr::Column(id, _) => self.check(*id).map(|()| expr.clone()),
        }
    }

    /// The original may also be read below the grouping, so a change is made to a copy.
    fn rewrite_computed(&mut self, id: ColumnId, expr: &Expr) -> Result<Expr, SqlError> {
        if let Some((_, done)) = self.rewritten.iter().find(|(known, _)| *known == id) {
            return Ok(done.clone());
        }
        let original = &self.planner.computed[&id];
        let (outer, mut args) = (original.outer.clone(), original.args.clone());
        outer.into_iter().try_for_each(|id| self.check(id))?;
        for (_, arg) in &mut args {
            *arg = self.rewrite(arg)?;
        }
        let original = &self.planner.computed[&id];
        let done = if args == original.args {
            expr.clone()
        } else {
            let copy = Computed {
                args,
                ..original.clone()
            };
            let copy = self.planner.add_computed(copy, expr.ty())?;
            if let Some(id) = copy.as_column() {
                self.planner.inherit_kind(id, [expr]);
            }
            copy
        };
        self.rewritten.push((id, done.clone()));
        Ok(done)
    }

    fn check(&mut self, id: ColumnId) -> Result<(), SqlError> {
        if let Some(at) = self.determined.iter().position(|it| it.0 == id) {
            self.keys.push(self.determined.swap_remove(at));
            self.ungrouped.remove(&id);
        }
        if !self.ungrouped.contains(&id) {
            return Ok(());
        }
        let name = self.planner.block.scope.name_of(id).unwrap_or_default();
        Err(SqlError::ungrouped(&name))
    }
}

/// The `ungrouped` columns of each table in a FROM whose primary key has none of them.
fn determined(from: &Plan, ungrouped: &BTreeSet<ColumnId>) -> Vec<(ColumnId, Expr)> {
    match from {
        Plan::Scan { .. } | Plan::Map { .. } => {
            let own = Vec::from_iter(from.own_columns().into_iter().map(|id| (id, id)));
            determined_in(from, &own, ungrouped)
        }
        Plan::Filter { .. } | Plan::Join { .. } | Plan::FullJoin { .. } => {
            let inputs = from.inputs().into_iter();
            inputs.flat_map(|it| determined(it, ungrouped)).collect()
        }
        _ => Vec::new(),
    }
}

/// The same for one `item`. Each of `seen` is a column of FROM, and the item's column that it shows.
fn determined_in(
    item: &Plan,
    seen: &[(ColumnId, ColumnId)],
    ungrouped: &BTreeSet<ColumnId>,
) -> Vec<(ColumnId, Expr)> {
    let is_grouped =
        |own| (seen.iter()).any(|(id, shown)| *shown == own && !ungrouped.contains(id));
    match item {
        // An ALTER may have put the table in a subquery that only passes its columns on.
        Plan::Map { input, columns } => {
            let inner = |&(id, shown): &(ColumnId, ColumnId)| {
                Some((id, columns.iter().find(|it| it.0 == shown)?.1.as_column()?))
            };
            determined_in(
                input,
                &Vec::from_iter(seen.iter().filter_map(inner)),
                ungrouped,
            )
        }
        Plan::Scan {
            source: crate::plan::Source::View(selection),
            columns,
        } if let Some(table) = selection.view.table().filter(|it| !it.key.is_empty())
            && table.key.iter().all(|at| is_grouped(columns[*at])) =>
        {
            let typed = |&(id, shown): &(ColumnId, ColumnId)| {
                let column = table
                    .columns
                    .get(columns.iter().position(|it| *it == shown)?)?;
                Some((id, Expr::Column(id, column.ty)))
            };
            (seen.iter().filter(|it| ungrouped.contains(&it.0)))
                .filter_map(typed)
                .collect()
        }
        _ => Vec::new(),
    }
}
