//! Spells out the order in which a set's items, or the rows of VALUES, come.
//!
//! PostgreSQL and our reads keep that order, but a view's rows have none. So before a query is lowered,
//! whatever depends on the order of such rows, and has no ORDER BY, is sorted by their positions.

use std::mem::take;

use super::first_rows::order_of;
use super::from::is_flat;
use super::windows::{is_list, sees_ties};
use super::{Lowering, bigint};
use crate::plan::{
    Branch, ColumnId, Computation, ComputedColumns, FrameBound, Plan, Quantifier, SetOperator,
    Window,
};
use crate::{Expr, SortKey, Type};

impl Lowering<'_> {
    /// Does so in a query and in all its subqueries.
    pub(super) fn order_items(&mut self, plan: &mut Plan, computed: &mut ComputedColumns) {
        self.order_items_in(plan);
        for column in computed.values_mut() {
            match &mut column.kind {
                Computation::Subquery(Plan::Limit { input, .. }, Quantifier::Exists) => {
                    self.order_items_in(input);
                }
                Computation::Subquery(plan, Quantifier::Array(_)) => {
                    self.order_items_in(plan);
                    self.sort_by_position(plan);
                }
                Computation::Subquery(plan, _) => self.order_items_in(plan),
                Computation::Call(_) => {}
            }
        }
    }

    fn order_items_in(&mut self, plan: &mut Plan) {
        for input in plan.inputs_mut() {
            self.order_items_in(input);
        }
        match plan {
            Plan::Limit { input, .. } if !reads_relation(input) => self.sort_by_position(input),
            Plan::Aggregate {
                input, measures, ..
            } => {
                for (_, measure) in measures {
                    if is_list(measure) && measure.order.is_empty() {
                        measure.order = self.positions(input);
                    }
                }
            }
            Plan::Window { input, window, .. }
                if window.order.is_empty() && window.calls.iter().any(|it| sees_ties(&it.1)) =>
            {
                let order = self.positions(input);
                if !order.is_empty() {
                    order_window(input, window, order);
                }
            }
            _ => {}
        }
    }

    fn sort_by_position(&mut self, plan: &mut Plan) {
        if order_of(plan).is_empty() {
            let order = self.positions(plan);
            *plan = take(plan).sort(order);
        }
    }

    /// Whether an ORDER BY gives a read the rows of `plan` in some order. A view's subqueries have none.
    pub(super) fn is_sorted(&self, plan: &Plan) -> bool {
        match plan {
            Plan::Sort { order, .. } if !self.is_by_position(order) => true,
            Plan::Aggregate { .. } => false,
            _ => plan.inputs().into_iter().any(|it| self.is_sorted(it)),
        }
    }

    fn is_by_position(&self, order: &[SortKey]) -> bool {
        (order.iter()).all(|key| {
            key.expr
                .as_column()
                .is_some_and(|id| self.positions.contains(&id))
        })
    }

    fn by_position(&mut self, id: ColumnId) -> SortKey {
        self.positions.insert(id);
        SortKey::ascending(Expr::Column(id, Type::BigInt))
    }

    /// Numbers the items of the sets in `plan`, and returns those numbers, outermost first. An order
    /// that an inner ORDER BY has a part in is not spelled out, but [refused](Self::check_unsorted).
    fn positions(&mut self, mut plan: &mut Plan) -> Vec<SortKey> {
        let mut order = Vec::new();
        while let Plan::Window { input, .. } = plan {
            plan = input;
        }
        if !self.is_sorted(plan) {
            self.number(plan, &mut order);
        }
        order
    }

    fn number(&mut self, plan: &mut Plan, order: &mut Vec<SortKey>) {
        let position = match plan {
            Plan::Map { input, columns } if !is_flat(input) => {
                let mut hidden = Vec::new();
                self.number(input, &mut hidden);
                for key in hidden {
                    let id = self.new_column(Type::BigInt);
                    columns.push((id, key.expr));
                    order.push(self.by_position(id));
                }
                return;
            }
            Plan::Filter { input, .. } | Plan::Map { input, .. } => {
                return self.number(input, order);
            }
            Plan::Window { input, window, .. }
                if window.partition.is_empty() && self.is_by_position(&window.order) =>
            {
                return self.number(input, order);
            }
            Plan::Limit { input, .. } => return order.extend_from_slice(order_of(input)),
            Plan::Set {
                operator: SetOperator::UnionAll,
                branches,
                columns,
            } if !branches.iter().any(|it| reads_relation(&it.plan)) => {
                return self.number_operands(branches, columns, order);
            }
            Plan::Join { left, right, .. } => {
                // A join may reorder constant VALUES, but it computes the others for one row at a time.
                for side in [left, right] {
                    if side.nodes().any(is_for_one_row) {
                        self.number(side, order);
                    }
                }
                return;
            }
            Plan::Expand {
                input, ordinality, ..
            } => {
                self.number(input, order);
                *ordinality.get_or_insert_with(|| self.new_column(Type::BigInt))
            }
            Plan::Values { columns, rows } if rows.len() > 1 => {
                let id = self.new_column(Type::BigInt);
                columns.push(id);
                (rows.iter_mut().zip(1..)).for_each(|(row, at)| row.push(bigint(at)));
                id
            }
            _ => return,
        };
        order.push(self.by_position(position));
    }

    /// The rows of a UNION ALL come operand by operand.
    fn number_operands(
        &mut self,
        branches: &mut [Branch],
        columns: &mut Vec<ColumnId>,
        order: &mut Vec<SortKey>,
    ) {
        for (branch, place) in branches.iter_mut().zip(1..) {
            let mut within = Vec::new();
            self.number(&mut branch.plan, &mut within);
            branch.outputs.push(bigint(place));
            branch.outputs.extend(within.into_iter().map(|it| it.expr));
        }
        let width = branches
            .iter()
            .map(|it| it.outputs.len())
            .max()
            .unwrap_or(0);
        branches
            .iter_mut()
            .for_each(|it| it.outputs.resize(width, bigint(0)));
        while columns.len() < width {
            let id = self.new_column(Type::BigInt);
            columns.push(id);
            order.push(self.by_position(id));
        }
    }
}

fn reads_relation(plan: &Plan) -> bool {
    plan.nodes().any(|it| matches!(it, Plan::Scan { .. }))
}

fn is_for_one_row(node: &Plan) -> bool {
    match node {
        Plan::Values { rows, .. } => !rows.iter().flatten().all(Expr::is_constant),
        other => matches!(other, Plan::Expand { .. }),
    }
}

/// Gives an `order` to the calls of `window` that need one. All its rows were peers, so those calls'
/// frames of peers become whole partitions, and the other calls get a window of their own.
fn order_window(input: &mut Box<Plan>, window: &mut Window, order: Vec<SortKey>) {
    let others = Vec::from_iter(window.calls.extract_if(.., |it| !sees_ties(&it.1)));
    if !others.is_empty() {
        **input = Plan::Window {
            input: take(input),
            window: Window {
                calls: others,
                ..window.clone()
            },
            carried: Vec::new(),
        };
    }
    window.order = order;
    for (_, call) in &mut window.calls {
        for bound in [&mut call.frame.start, &mut call.frame.end] {
            if *bound == FrameBound::Groups(0) {
                *bound = FrameBound::Unbounded;
            }
        }
    }
}
