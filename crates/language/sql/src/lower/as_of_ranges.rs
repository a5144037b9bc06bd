//! Moves a recent range on the left side of an ASOF JOIN from WHERE into that side.
//!
//! The join is a window, which stores every row that reaches it. Left rows do not affect each other,
//! so one that the range leaves out need not be stored.

use std::collections::BTreeMap;
use std::mem::take;

use super::Lowering;
use crate::Expr;
use crate::bind::NOW;
use crate::compile::reads_now;
use crate::plan::{JoinKind, Plan, WindowCall, WindowFunction};

/// Whether `call` takes a value from the right side of an ASOF JOIN.
pub(super) fn is_as_of(call: &WindowCall) -> bool {
    matches!(call.function, WindowFunction::LastMarked { .. })
}

impl Lowering<'_> {
    /// Does so everywhere in `plan`. A condition that can fail stays behind those that may guard it.
    pub(super) fn move_ranges(&self, plan: &mut Plan) {
        if let Plan::Filter { input, conditions } = plan {
            conditions.retain(|it| !(reads_now(it) && !self.may_fail(it) && enters(input, it)));
        }
        for input in plan.inputs_mut() {
            self.move_ranges(input);
        }
    }
}

/// Gives `condition` to the left side of an ASOF JOIN in `plan`, if it reads only that side.
fn enters(plan: &mut Plan, condition: &Expr) -> bool {
    match plan {
        Plan::Filter { input, .. } => enters(input, condition),
        Plan::Map { input, columns } => {
            let renamed = columns.iter().filter(|(_, it)| it.as_column().is_some());
            over(condition, renamed.map(|(id, it)| (id, it)).collect())
                .is_some_and(|it| enters(input, &it))
        }
        Plan::Join {
            kind, left, right, ..
        } => enters(left, condition) || (*kind == JoinKind::Inner && enters(right, condition)),
        Plan::Window { input, window, .. } if window.calls.iter().any(|it| is_as_of(&it.1)) => {
            let Plan::Set {
                branches, columns, ..
            } = &mut **input
            else {
                return false;
            };
            let left = &mut branches[0];
            let Some(moved) = over(condition, columns.iter().zip(&left.outputs).collect()) else {
                return false;
            };
            left.plan = take(&mut left.plan).filter(vec![moved]);
            true
        }
        _ => false,
    }
}

/// `condition` over the `values` of its columns, if it reads only those and the clock.
fn over(condition: &Expr, values: BTreeMap<&usize, &Expr>) -> Option<Expr> {
    let read = condition.columns();
    let is_known = read != [NOW] && read.iter().all(|id| *id == NOW || values.contains_key(id));
    is_known.then(|| {
        condition.substitute(&mut |id, ty| {
            (values.get(&id)).map_or(Expr::Column(id, ty), |it| Expr::clone(it))
        })
    })
}
