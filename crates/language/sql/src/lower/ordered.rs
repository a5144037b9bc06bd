//! A window whose calls depend on the order of its rows, as an [ordered](crate::Ordering) inner view.
//!
//! Everything that the window reads of a row is computed first, and packed. Rows that its order leaves
//! tied are sorted by those values, so no answer depends on the plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::block::Select;
use super::first_rows::partitioned;
use super::{Lowering, Result, is_null, when};
use crate::bind::{AggregateCall, Named};
use crate::packing::Packing;
use crate::plan::{FrameBound, Plan, Window, WindowFunction};
use crate::{Expr, Function, Ordering, Shape, SortKey, Type, Value, position_or_push, syntax};

impl Lowering<'_> {
    pub(super) fn ordered(
        &mut self,
        input: &Plan,
        mut window: Window,
        mut outputs: Vec<Named>,
    ) -> Result<Select> {
        if window.order.is_empty() {
            self.check_unsorted(input, "a LIMIT, DISTINCT ON or window")?;
        }
        refuse_months(&window)?;
        if crate::Refinement::Guards.is_on() {
            self.guard_arguments(&mut window);
        }
        let read = self.reads(outputs.iter().map(|it| &it.expr));
        let beside = self.failures_beside(&window);
        let computed = window.expressions().into_iter().chain(&beside);
        let mut block = self.block(input, &read | &self.reads(computed))?;
        let beside = self.values_of(&mut block, &beside)?;
        for expr in window.expressions_mut() {
            *expr = self.value(&mut block, expr)?;
        }
        let calls = BTreeMap::from_iter(window.calls.iter().map(|(id, _)| *id).zip(0..));
        let (mut fields, mut places) = (Vec::new(), BTreeMap::new());
        for id in read.iter().filter(|id| !calls.contains_key(id)) {
            places.insert(
                *id,
                position_or_push(&mut fields, self.value(&mut block, &self.column(*id))?),
            );
        }
        let mut select = partitioned(block, &std::mem::take(&mut window.partition));
        let mut packing = Packing::default();
        window
            .order
            .iter()
            .try_for_each(|key| packing.order_by(SortKey::clone(key)))?;
        let peer_fields = packing.len();
        for expr in window
            .expressions_mut()
            .into_iter()
            .filter(|it| !matches!(it, Expr::Literal(..)))
        {
            *expr = Expr::Column(position_or_push(&mut fields, expr.clone()), expr.ty());
        }
        fields.extend(beside.into_iter().map(is_null));
        places.extend(
            calls
                .into_iter()
                .map(|(id, call)| (id, fields.len() + call)),
        );
        window.calls.iter_mut().for_each(|(id, _)| *id = places[id]);

        let columns = Vec::from_iter(
            read.iter()
                .map(|id| Expr::Column(places[id], self.types[id])),
        );
        let ordering = Ordering {
            fields: carry(&mut packing, &select.keys, &fields),
            peer_fields,
            window,
            outputs: columns,
        };
        select.aggregate(AggregateCall {
            function: Function::Min,
            argument: Some(packing.pack()),
            distinct: true,
            ty: Type::Text,
        });
        select.shape = Shape::Ordered;
        select.outputs = read
            .iter()
            .map(|id| Named {
                expr: super::null(self.types[id]),
                ..self.named(self.column(*id))
            })
            .collect();
        let (mut block, columns) = self.read_inner_view(select, Some(Arc::new(ordering)))?;
        block
            .meanings
            .extend(read.into_iter().zip(columns.into_iter().map(|it| it.expr)));
        for output in &mut outputs {
            output.expr = self.value(&mut block, &output.expr)?;
        }
        Ok(Select::bag(block, outputs))
    }

    /// Keeps an aggregate's arguments from failing on a row that its FILTER leaves out.
    fn guard_arguments(&self, window: &mut Window) {
        for (_, call) in &mut window.calls {
            if let WindowFunction::Aggregate(measure) = &mut call.function
                && let Some(filter) = &measure.filter
            {
                for arg in measure.args.iter_mut().filter(|it| self.may_fail(it)) {
                    *arg = when(filter.clone(), arg.clone());
                }
            }
        }
    }
}

/// A month before a later time can be an earlier time, so such a frame's rows are not its neighbours'.
fn refuse_months(window: &Window) -> Result<()> {
    let mut bounds = window
        .calls
        .iter()
        .flat_map(|(_, call)| [&call.frame.start, &call.frame.end]);
    let has_months =
        |it: &Expr| matches!(it, Expr::Literal(Value::Interval(length), _) if length.months != 0);
    syntax::refuse([(
        bounds.any(|it| matches!(it, FrameBound::Range { limit, .. } if limit.args().iter().any(has_months))),
        "in a view, a frame of months or years",
    )])
}

/// Adds to `packing` the fields that are no keys. Returns all, over the keys followed by the packed row.
fn carry(packing: &mut Packing, keys: &[Expr], fields: &[Expr]) -> Vec<Expr> {
    let as_key = |field: &Expr| {
        keys.iter()
            .position(|key| key == field && !field.can_be_negative_zero())
    };
    packing.carry(&Vec::from_iter(
        fields.iter().filter(|it| as_key(it).is_none()).cloned(),
    ));
    let row = Expr::Column(keys.len(), Type::Text);
    let unpacked = |field: &Expr| match as_key(field) {
        Some(key) => Expr::Column(key, field.ty()),
        None => packing.unpack(&row, field),
    };
    fields.iter().map(unpacked).collect()
}
