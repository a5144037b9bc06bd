//! Spells out the order in which a set's items, or the rows of VALUES, come.
//!
//! PostgreSQL and our reads keep that order, but a view's rows have none. So before a query is lowered,
//! whatever depends on the order of such rows, and has no ORDER BY, is sorted by their positions.

use std::mem::take;

use super::first_rows::is_sorted;
use super::windows::{is_list, sees_ties};
use super::{Lowering, bigint};
use crate::plan::{Computation, ComputedColumns, FrameBound, Plan, Quantifier, Window};
use crate::{SortKey, Type};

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
        let reads_relation = |plan: &Plan| plan.nodes().any(|it| matches!(it, Plan::Scan { .. }));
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
        let order = self.positions(plan);
        *plan = take(plan).sort(order);
    }

    /// Numbers the items of the sets in `plan`, and returns those numbers, outermost first. An order
    /// that an inner ORDER BY has a part in is not spelled out, but [refused](Self::check_unsorted).
    fn positions(&mut self, mut plan: &mut Plan) -> Vec<SortKey> {
        let mut order = Vec::new();
        while let Plan::Window { input, .. } = plan {
            plan = input;
        }
        if !is_sorted(plan) {
            self.number(plan, &mut order);
        }
        order
    }

    fn number(&mut self, plan: &mut Plan, order: &mut Vec<SortKey>) {
        let position = match plan {
            Plan::Filter { input, .. } | Plan::Map { input, .. } => {
                return self.number(input, order);
            }
            Plan::Join { left, right, .. } => {
                // A join may reorder VALUES, but it computes a set for one row at a time.
                for side in [left, right] {
                    if side.nodes().any(|it| matches!(it, Plan::Expand { .. })) {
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
        order.push(SortKey::ascending(crate::Expr::Column(
            position,
            Type::BigInt,
        )));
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
