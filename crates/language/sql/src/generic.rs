//! A read that is bound once, and then run with other constants in its slots. `bind::slots` says which can have one.

use std::cell::RefCell;

use sqlparser::ast;

use crate::bind::{Constant, Slots, bind_with_slots};
use crate::plan::{Environment, Plan, Query, Source};
use crate::{Expr, Selection, SessionZone, contain};

/// Plans `query`, whose text is `sql` and has these constants. Also says which of those may be others when
/// it is [filled](Filling). `None` if it must be planned with their values.
pub fn plan_with_slots(
    environment: &dyn Environment,
    (query, sql): (&ast::Query, &str),
    constants: &[Constant],
) -> Option<(Query, Vec<bool>)> {
    let slots = RefCell::new(Slots::new(sql, constants));
    let plan = contain(|| {
        let bound = bind_with_slots(environment, query, Some(&slots))?;
        Ok(SessionZone::UTC.bind(|| bound.optimised(environment)))
    });
    let plan = plan.ok().filter(|it| it.computed.is_empty())?;
    let zone = &SessionZone::of_binding();
    // A slot may have ended up where `Filling` does not look.
    let filled = Filling { constants, zone }.query(&plan)?;
    let free = slots.borrow().free();
    let is_complete = filled.plan.nodes().all(is_filled) && filled.outputs.iter().all(has_no_slot);
    is_complete.then_some((plan, free))
}

fn has_no_slot(expr: &Expr) -> bool {
    expr.nodes().all(|node| node.as_slot().is_none())
}

fn is_filled(node: &Plan) -> bool {
    let of_rows = |rows: &Selection| {
        (rows.order.iter().map(|key| &key.expr).chain(&rows.outputs)).all(has_no_slot)
    };
    let Plan::Scan { source, .. } = node else {
        return node.expressions().into_iter().all(has_no_slot);
    };
    match source {
        Source::View(rows) => of_rows(rows),
        Source::Aggregation(it) => {
            let calls =
                (it.calls.iter()).flat_map(|call| call.filter.iter().chain([&call.argument]));
            let top = it
                .top
                .iter()
                .flat_map(|(order, _)| order)
                .map(|key| &key.expr);
            of_rows(&it.rows) && it.keys.iter().chain(calls).chain(top).all(has_no_slot)
        }
        other => matches!(other, Source::Table(_)),
    }
}

/// The constants of one asking. A plan cannot be filled if one has no plain meaning in its slot.
#[derive(Clone, Copy)]
pub struct Filling<'a> {
    /// All that the statement has.
    pub constants: &'a [Constant],
    /// The session's.
    pub zone: &'a SessionZone,
}

impl Filling<'_> {
    /// `selection`, with a value in each slot.
    pub fn selection(self, selection: &Selection) -> Option<Selection> {
        let mut selection = selection.clone();
        self.fill_rows(&mut selection).map(|()| selection)
    }

    /// `query`, with a value in each slot.
    pub fn query(self, query: &Query) -> Option<Query> {
        let mut query = query.clone();
        self.fill_plan(&mut query.plan).map(|()| query)
    }

    fn fill_plan(self, plan: &mut Plan) -> Option<()> {
        match plan {
            Plan::Scan {
                source: Source::View(rows),
                ..
            } => self.fill_rows(rows)?,
            Plan::Scan {
                source: Source::Aggregation(it),
                ..
            } => self.fill_rows(&mut it.rows)?,
            Plan::Filter { conditions, .. } => self.fill(conditions)?,
            Plan::FullJoin {
                right, conditions, ..
            } => {
                self.fill((right.keys.iter_mut().chain(&mut right.probes)).chain(conditions))?;
            }
            Plan::Lookup(index) => self.fill(index.keys.iter_mut().chain(&mut index.probes))?,
            _ => {}
        }
        (plan.inputs_mut().into_iter()).try_for_each(|input| self.fill_plan(input))
    }

    fn fill_rows(self, rows: &mut Selection) -> Option<()> {
        self.fill(&mut rows.filter)
    }

    fn fill<'e>(self, all: impl IntoIterator<Item = &'e mut Expr>) -> Option<()> {
        all.into_iter().try_for_each(|expr| self.fill_one(expr))
    }

    fn fill_one(self, expr: &mut Expr) -> Option<()> {
        if let Some(number) = expr.as_slot() {
            let value = self.constants.get(number)?.value_as(expr.ty(), self.zone)?;
            *expr = Expr::Literal(value, expr.ty());
        } else if let Expr::Call(_, args, _) = expr {
            args.iter_mut().try_for_each(|arg| self.fill_one(arg))?;
        }
        Some(())
    }
}
