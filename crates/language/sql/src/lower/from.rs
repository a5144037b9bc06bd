//! Flattens scans, filters, maps and joins into one inner join.
//!
//! Whatever else stands among them is a subquery, whose rows are [looked up](super::lookups) for each
//! row of the join so far. So is the optional side of an outer join: `l LEFT JOIN r ON p` looks up the
//! rows of `r` for which `p` holds. No side that can be padded with NULLs is then left, so every
//! condition can wait until all the sources are there.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::block::{Block, Select};
use super::lookups::{Lookup, Need};
use super::{Lowering, Result, not, null, unsorted};
use crate::bind::Named;
use crate::plan::{
    Branch, ColumnId, Computation, Computed, JoinKind, Plan, Quantifier, SetCall, SetOperator,
    Source,
};
use crate::{Expr, SqlError, Stream, Type};

/// One part of a join, which may read those before it.
enum Item {
    Scan(Arc<Stream>, Vec<ColumnId>),
    Subquery(Plan, Vec<(ColumnId, Expr)>, Need),
    Expand(Vec<SetCall>, Option<ColumnId>),
}

/// A join that is being taken apart, from its last item to its first. Every reader of a column is
/// therefore met before the column is.
struct Parts {
    needed: BTreeSet<ColumnId>,
    items: Vec<Item>,
    block: Block,
}

/// Whether the operator can be part of a join.
pub(super) fn is_flat(plan: &Plan) -> bool {
    match unsorted(plan) {
        Plan::Filter { input, .. } => !matches!(**input, Plan::Aggregate { .. }),
        Plan::Aggregate { .. }
        | Plan::Window { .. }
        | Plan::Distinct { .. }
        | Plan::Limit { .. }
        | Plan::Set { .. } => false,
        _ => true,
    }
}

impl Lowering<'_> {
    /// `plan` as a bag.
    pub(super) fn rows(&mut self, plan: &Plan, mut outputs: Vec<Named>) -> Result<Select> {
        let mut block = self.block(plan, self.reads(outputs.iter().map(|it| &it.expr)))?;
        for output in &mut outputs {
            output.expr = self.value(&mut block, &output.expr)?;
        }
        Ok(Select::bag(block, outputs))
    }

    /// The join that has the rows of `plan`, and a meaning for each column that is `needed`.
    pub(super) fn block(&mut self, plan: &Plan, needed: BTreeSet<ColumnId>) -> Result<Block> {
        let mut parts = Parts {
            needed,
            items: Vec::new(),
            block: Block::default(),
        };
        self.take_apart(plan, &mut parts)?;
        let mut block = parts.block;
        block.pending.reverse();
        for item in parts.items.into_iter().rev() {
            self.add_item(&mut block, item)?;
        }
        self.ensure_source(&mut block)?;
        self.lower_conditions(&mut block)?;
        Ok(block)
    }

    pub(super) fn stream(&self, source: &Source) -> Result<Arc<Stream>> {
        match source {
            Source::View(rows) => Ok(Arc::new(rows.view.as_stream())),
            Source::Table(name) => self
                .catalog
                .stream(name)
                .cloned()
                .ok_or_else(|| SqlError::no_relation(name)),
            Source::Aggregation(_) => Err(SqlError::internal("a view's plan has been optimised")),
        }
    }

    fn take_apart(&mut self, plan: &Plan, parts: &mut Parts) -> Result<()> {
        match unsorted(plan) {
            plan if !is_flat(plan) => self.take_subquery(plan, None, Need::Row, parts),
            Plan::Scan { source, columns } => parts
                .items
                .push(Item::Scan(self.stream(source)?, columns.clone())),
            Plan::Filter { input, conditions } => {
                parts.needed.extend(self.reads(conditions));
                parts.block.pending.extend(conditions.iter().rev().cloned());
                self.take_apart(input, parts)?;
            }
            // The binder gives a subquery's whole select list to the map above it.
            Plan::Map { input, columns } if !is_flat(input) => {
                self.take_subquery(input, Some(columns.clone()), Need::Row, parts)
            }
            Plan::Map { input, columns } => {
                for (id, expr) in columns
                    .iter()
                    .filter(|(id, expr)| expr.as_column() != Some(*id))
                {
                    if parts.needed.contains(id) {
                        parts.needed.extend(self.reads([expr]));
                        parts.block.meanings.insert(*id, expr.clone());
                    }
                }
                self.take_apart(input, parts)?;
            }
            Plan::Join {
                kind, left, right, ..
            } => {
                match kind {
                    JoinKind::Inner => self.take_apart(right, parts)?,
                    JoinKind::Left => self.take_subquery(right, None, Need::Nothing, parts),
                }
                self.take_apart(left, parts)?;
            }
            Plan::FullJoin {
                left,
                right,
                conditions,
                ..
            } => {
                let union = self.full_join(left, &right.input, conditions, &parts.needed);
                self.take_subquery(&union, None, Need::Row, parts);
            }
            Plan::Values { columns, .. } if columns.is_empty() => {}
            Plan::Values { columns, rows } => {
                let unnested = self.values(columns, rows);
                self.take_apart(&unnested, parts)?;
            }
            Plan::Expand {
                input,
                calls,
                ordinality,
            } => {
                parts
                    .needed
                    .extend(self.reads(calls.iter().flat_map(|call| &call.args)));
                parts.items.push(Item::Expand(calls.clone(), *ordinality));
                self.take_apart(input, parts)?;
            }
            _ => return Err(SqlError::internal("a view's plan has been optimised")),
        }
        Ok(())
    }

    /// Unless its `outputs` are given, they are those of its columns that are needed.
    fn take_subquery(
        &self,
        plan: &Plan,
        outputs: Option<Vec<(ColumnId, Expr)>>,
        need: Need,
        parts: &mut Parts,
    ) {
        let defined = plan.defined();
        let outputs = outputs.unwrap_or_else(|| {
            Vec::from_iter(
                defined
                    .intersection(&parts.needed)
                    .map(|&id| (id, self.column(id))),
            )
        });
        parts.needed.extend(self.outer(plan, &[]));
        parts
            .needed
            .extend(&self.reads(outputs.iter().map(|(_, expr)| expr)) - &defined);
        parts
            .items
            .push(Item::Subquery(plan.clone(), outputs, need));
    }

    fn add_item(&mut self, block: &mut Block, item: Item) -> Result<()> {
        match item {
            Item::Scan(stream, ids) => {
                let label = ids.first().and_then(|id| self.labels.get(id));
                let name = label.map_or(&stream.name, |it| &it.relation).clone();
                let columns = self.add_source(block, &name, stream)?;
                block
                    .meanings
                    .extend(ids.into_iter().zip(columns.into_iter().map(|it| it.expr)));
            }
            Item::Subquery(plan, outputs, need) => {
                let label = outputs.first().and_then(|(id, _)| self.labels.get(id));
                let name =
                    label.map_or_else(|| self.relation_name(&plan), |it| it.relation.clone());
                let named = |(id, expr): (ColumnId, Expr)| match self.labels.get(&id) {
                    Some(label) => (id, Named::new(&label.column, expr)),
                    None => (id, self.named(expr)),
                };
                let (ids, outputs): (Vec<_>, Vec<_>) = outputs.into_iter().map(named).unzip();
                // PostgreSQL may evaluate a join's sides and its condition in any order, but not a LATERAL side.
                let is_lateral = match (&plan, need) {
                    (Plan::Filter { input, .. }, Need::Nothing) => {
                        !self.outer(input, &[]).is_empty()
                    }
                    _ => !self.outer(&plan, &outputs).is_empty(),
                };
                let values = if need == Need::Row && !is_lateral {
                    let select = self.select(&plan, outputs)?;
                    self.add_select(block, &name, select)?
                } else {
                    let lookup = Lookup {
                        name: &name,
                        need,
                        is_lazy: is_lateral,
                        guards: &[],
                    };
                    self.look_up(block, plan, outputs, lookup)?
                };
                block.meanings.extend(ids.into_iter().zip(values));
            }
            Item::Expand(calls, ordinality) => self.expand(block, calls, ordinality)?,
        }
        Ok(())
    }

    /// Whether `rows` has any.
    pub(super) fn has_any(&mut self, rows: Plan) -> Expr {
        let id = self.new_column(Type::Boolean);
        let exists = Computed {
            args: Vec::new(),
            outer: Vec::from_iter(self.outer(&rows, &[])),
            kind: Computation::Subquery(rows, Quantifier::Exists),
        };
        self.computed.insert(id, exists);
        self.column(id)
    }

    /// A full join is a left join, and the rows on the right that match nothing.
    pub(super) fn full_join(
        &mut self,
        left: &Plan,
        right: &Plan,
        on: &[Expr],
        needed: &BTreeSet<ColumnId>,
    ) -> Plan {
        let of_right = right.defined();
        let columns = Vec::from_iter(&(&left.defined() | &of_right) & needed);
        let matches = self.without_failing(left, on, needed).filter(on.to_vec());
        let is_matched = self.has_any(matches);
        let alone = |id: &ColumnId| match of_right.contains(id) {
            true => self.column(*id),
            false => null(self.types[id]),
        };
        let branches = vec![
            Branch {
                plan: left
                    .clone()
                    .join(JoinKind::Left, right.clone().filter(on.to_vec())),
                outputs: columns.iter().map(|id| self.column(*id)).collect(),
            },
            Branch {
                plan: right.clone().filter(vec![not(is_matched)]),
                outputs: columns.iter().map(alone).collect(),
            },
        ];
        Plan::Set {
            operator: SetOperator::UnionAll,
            branches,
            columns,
        }
    }

    /// The columns of an item of FROM that can be read from outside it, and are read somewhere.
    pub(super) fn visible(&self, plan: &Plan) -> BTreeSet<ColumnId> {
        let mut visible = BTreeSet::from_iter(plan.own_columns());
        visible.retain(|id| self.types.contains_key(id));
        for input in plan.inputs() {
            let is_hidden = matches!(plan, Plan::Map { .. })
                && !matches!(input, Plan::FullJoin { .. } | Plan::Expand { .. });
            let is_in_from =
                is_flat(input) || matches!(input, Plan::Window { .. } | Plan::Set { .. });
            if is_in_from && !is_hidden && !matches!(plan, Plan::Set { .. }) {
                visible.extend(self.visible(input));
            }
        }
        visible
    }
}
