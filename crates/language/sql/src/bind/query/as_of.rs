//! `l ASOF JOIN r ON l.key = r.key AND l.time >= r.time`, which gives each left row the nearest right one.
//!
//! The rows of both sides are united, and sorted by time within each key. A left row then takes the
//! columns of the last right row before it. So this is a window function, in a read and in a view.

use std::collections::{BTreeMap, BTreeSet};

use super::Planner;
use crate::bind::{NOW, Scope};
use crate::plan::{
    Branch, ColumnId, Frame, FrameBound, Plan, SetOperator, Window, WindowCall, WindowFunction,
};
use crate::{Comparison, Expr, Operator, SortKey, SqlError, Type, Value, syntax};

/// The union of the two sides.
struct Sides {
    branches: [Branch; 2],
    columns: Vec<ColumnId>,
}

impl Planner<'_> {
    /// The join, whose names are those of `scope`. If it `is_outer`, a left row without a match stays.
    pub(super) fn as_of_join(
        &mut self,
        plans: [Plan; 2],
        conditions: &[Expr],
        is_outer: bool,
        scope: &mut Scope,
    ) -> Result<Plan, SqlError> {
        let defined = plans.each_ref().map(Plan::defined);
        syntax::refuse([(
            !plans[1].outer(&self.computed).is_disjoint(&defined[0]),
            "ASOF JOIN LATERAL",
        )])?;
        let mut sides = Sides {
            branches: plans.map(|plan| Branch {
                plan,
                outputs: Vec::new(),
            }),
            columns: Vec::new(),
        };
        let marks = [false, true].map(|it| Expr::Literal(Value::Boolean(it), Type::Boolean));
        let is_right = self.unite(&mut sides, marks)?;
        let (partition, order) = self.window_of(&mut sides, conditions, &defined, &is_right)?;
        let (mut calls, mut moved) = (Vec::new(), BTreeMap::new());
        let mut last = |planner: &mut Self, value: Expr| {
            let (id, ty) = (planner.new_column()?, value.ty());
            let function = WindowFunction::LastMarked {
                value,
                marker: is_right.clone(),
            };
            calls.push((
                id,
                WindowCall {
                    function,
                    frame: Frame {
                        start: FrameBound::Unbounded,
                        end: FrameBound::Rows(0),
                    },
                },
            ));
            Ok::<_, SqlError>(Expr::Column(id, ty))
        };
        let named = scope
            .values_mut()
            .flat_map(|it| it.nodes().filter_map(|it| Some((it.as_column()?, it.ty()))));
        for (id, ty) in BTreeMap::from_iter(named) {
            let value = |side: &BTreeSet<_>| {
                if side.contains(&id) {
                    Expr::Column(id, ty)
                } else {
                    Expr::Literal(Value::Null, ty)
                }
            };
            let mut column = self.unite(&mut sides, defined.each_ref().map(value))?;
            if defined[1].contains(&id) {
                column = last(self, column)?;
            }
            if let Some(new) = column.as_column() {
                self.inherit_kind(new, [&Expr::Column(id, ty)]);
                self.labels
                    .extend(self.labels.get(&id).cloned().map(|label| (new, label)));
            }
            moved.insert(id, column);
        }
        for value in scope.values_mut() {
            *value = value.substitute(&mut |id, _| moved[&id].clone());
        }
        let mut kept = vec![is_right.clone().negated_if(true)];
        if !is_outer {
            kept.push(last(self, is_right.clone())?);
        }
        let union = Plan::Set {
            operator: SetOperator::UnionAll,
            branches: sides.branches.into(),
            columns: sides.columns,
        };
        let window = Window {
            partition,
            order,
            calls,
        };
        Ok(Plan::Window {
            input: Box::new(union),
            window,
            carried: Vec::new(),
        }
        .filter(kept))
    }

    /// The partition and the order in which a left row comes after its match, and before any later right row.
    fn window_of(
        &mut self,
        sides: &mut Sides,
        conditions: &[Expr],
        defined: &[BTreeSet<ColumnId>; 2],
        is_right: &Expr,
    ) -> Result<(Vec<Expr>, Vec<SortKey>), SqlError> {
        let (mut partition, mut order, mut has_values) = (Vec::new(), Vec::new(), Vec::new());
        for condition in conditions {
            let (comparison, values) = self
                .compared_sides(condition, defined)
                .ok_or_else(misused)?;
            has_values.push(Expr::test(Operator::IsNull, vec![values[1].clone()]).negated_if(true));
            let expr = self.unite(sides, values)?;
            if comparison == Comparison::Equal {
                partition.push(expr);
                continue;
            }
            order.push(SortKey {
                expr,
                descending: comparison.holds(std::cmp::Ordering::Less),
                nulls_first: true,
            });
            order.push(SortKey {
                expr: is_right.clone(),
                descending: comparison.holds(std::cmp::Ordering::Equal),
                nulls_first: true,
            });
        }
        if order.len() != 2 {
            return Err(misused());
        }
        sides.branches[1].plan = std::mem::take(&mut sides.branches[1].plan).filter(has_values);

        Ok((partition, order))
    }

    /// Gives the union a column that has one of the `values` on each side.
    fn unite(&mut self, sides: &mut Sides, values: [Expr; 2]) -> Result<Expr, SqlError> {
        let [left, right] = values.each_ref().map(Expr::ty);
        let (id, ty) = (self.new_column()?, left.common(right).unwrap_or(left));
        for (branch, value) in sides.branches.iter_mut().zip(values) {
            branch.outputs.push(value.cast(ty));
        }
        sides.columns.push(id);
        Ok(Expr::Column(id, ty))
    }

    /// How `condition` compares a value of the left side with one of the right, if it does.
    fn compared_sides(
        &self,
        condition: &Expr,
        defined: &[BTreeSet<ColumnId>; 2],
    ) -> Option<(Comparison, [Expr; 2])> {
        let (Expr::Call(Operator::Compare(comparison), ..), [first, second]) =
            (condition, condition.args())
        else {
            return None;
        };
        let ways = [
            (*comparison, [first, second]),
            (comparison.mirrored(), [second, first]),
        ];
        let is_apart = |value: &Expr, other: &BTreeSet<_>| {
            self.reads(value)
                .iter()
                .all(|id| *id != NOW && !other.contains(id))
        };
        let suits = |(comparison, [left, right]): &(Comparison, [&Expr; 2])| {
            *comparison != Comparison::NotEqual
                && is_apart(left, &defined[1])
                && is_apart(right, &defined[0])
        };
        let (comparison, values) = ways.into_iter().find(suits)?;
        Some((comparison, values.map(Expr::clone)))
    }
}

fn misused() -> SqlError {
    SqlError::new(
        "0A000",
        "the ON of an ASOF JOIN must compare its two sides by one of <, <=, > and >=, and otherwise only by =",
    )
}
