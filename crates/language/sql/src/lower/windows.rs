//! Window functions.
//!
//! A rank that has a [bound](super::rank_bounds) keeps only the [first rows](super::first_rows). For an
//! aggregate over a whole partition, the rows are joined to an inner view that groups them by the
//! partition's keys, with NULL as a key like any other. Any other call needs its rows [in order](super::ordered).

use std::collections::BTreeSet;

use super::as_of_ranges::is_as_of;
use super::block::Select;
use super::failing::{computes, guarded};
use super::first_rows::Request;
use super::{Lowering, Result, is_null, is_same};
use crate::bind::Named;
use crate::plan::{
    ColumnId, FrameBound, Measure, Plan, Reducer, Window, WindowCall, WindowFunction,
};
use crate::{Expr, Function, RankFunction};

impl Lowering<'_> {
    /// `plan` starts with the windows of one SELECT, which all see the same rows.
    pub(super) fn windows(&mut self, plan: &Plan, outputs: Vec<Named>) -> Result<Select> {
        let (mut input, mut windows) = (plan, Vec::new());
        while let Plan::Window {
            input: below,
            window,
            ..
        } = input
        {
            windows.push(window.clone());
            input = below;
        }
        self.survey_windows(input, &windows, &outputs);
        let read = self.reads(outputs.iter().map(|it| &it.expr));
        let bounded = windows.iter().find_map(|window| {
            window.calls.iter().find_map(|(id, call)| {
                let function = match call.function {
                    WindowFunction::RowNumber => RankFunction::RowNumber,
                    WindowFunction::Rank => RankFunction::Rank,
                    WindowFunction::DenseRank => RankFunction::DenseRank,
                    _ => return None,
                };
                let (partition, order) = (&window.partition[..], &window.order[..]);
                Some((
                    *id,
                    Request {
                        function,
                        partition,
                        order,
                        bounds: *self.ranks.0.get(id)?,
                        rank: Some(*id),
                    },
                ))
            })
        });
        if let Some((rank, request)) = bounded {
            let computes_from_rank = |it: &Named| {
                it.expr.as_column() != Some(rank) && self.reads([&it.expr]).contains(&rank)
            };
            if outputs.iter().any(computes_from_rank) {
                return self.rows(plan, outputs);
            }
            let others = stacked(input, &windows, |id| id != rank);
            return self.bounded_rank(&others, outputs, rank, &request);
        }
        for window in &mut windows {
            self.drop_unread_calls(window, &read);
        }
        windows.retain(|window| !window.calls.is_empty());
        if windows.is_empty() {
            return self.select(input, outputs);
        }
        let mut whole = windows.clone();
        for (whole, window) in whole.iter_mut().zip(&windows) {
            whole
                .calls
                .retain(|(_, call)| of_partition(window, call).is_some());
        }
        whole.retain(|window| !window.calls.is_empty());
        if whole.is_empty() {
            return self.ordered(
                &stacked(input, &windows[1..], |_| true),
                windows[0].clone(),
                outputs,
            );
        }
        let is_ordered = |id| {
            whole
                .iter()
                .flat_map(|it| &it.calls)
                .all(|(own, _)| *own != id)
        };
        self.whole_partitions(
            &stacked(input, &windows, is_ordered),
            &whole,
            &read,
            outputs,
        )
    }

    /// The first rows, among those that fail nowhere in their SELECT.
    fn bounded_rank(
        &mut self,
        input: &Plan,
        mut outputs: Vec<Named>,
        rank: ColumnId,
        request: &Request,
    ) -> Result<Select> {
        let listed = outputs.len();
        for other in self.beside_windows.get(&rank).into_iter().flatten() {
            let own = outputs.iter().map(|it| &it.expr).chain(request.partition);
            let own = own.chain(request.order.iter().map(|it| &it.expr));
            if !own.flat_map(Expr::nodes).any(|it| it == other) {
                outputs.push(self.named(is_null(other.clone())));
            }
        }
        let mut select = self.first_rows(input, outputs, request)?;
        select.outputs.truncate(listed);
        Ok(select)
    }

    fn drop_unread_calls(&self, window: &mut Window, read: &BTreeSet<ColumnId>) {
        let is_read = window.calls.iter().any(|(id, _)| read.contains(id));
        // Tied right rows are sorted by what is taken from them, so each copy must take the same.
        window.calls.retain(|(id, call)| {
            read.contains(id) || (is_read && is_as_of(call) && self.tie_breakers.contains(id))
        });
    }

    /// What a window computes from each row, as far as that can fail. All of it is lowered.
    fn fallible_inputs(&self, keys: &[Expr], measures: &[Measure]) -> Vec<Expr> {
        let mut inputs = keys.to_vec();
        for measure in measures {
            inputs.extend(measure.filter.clone());
            inputs.extend(
                measure
                    .args
                    .iter()
                    .map(|it| guarded(measure.filter.as_ref(), it.clone())),
            );
        }
        inputs.retain(|it| crate::Refinement::Guards.is_on() && self.may_fail(it));
        inputs
    }

    fn whole_partitions(
        &mut self,
        input: &Plan,
        windows: &[Window],
        read: &BTreeSet<ColumnId>,
        mut outputs: Vec<Named>,
    ) -> Result<Select> {
        let mut beside = self.failures_beside(&windows[0]);
        beside.retain(|it| {
            windows
                .iter()
                .all(|own| self.failures_beside(own).contains(it))
        });
        let computed = windows.iter().flat_map(Window::expressions).chain(&beside);
        let mut block = self.block(input, read | &self.reads(computed))?;
        let mut beside = self.values_of(&mut block, &beside)?;
        // A subquery's select list is computed where its columns are read.
        for id in read
            .iter()
            .filter(|_| crate::Refinement::SharedFailures.is_on())
        {
            let value = block.inline(&self.column(*id))?;
            if !self.needs_lookup(&value) && self.may_fail(&value) {
                beside.push(value);
            }
        }
        let mut lowered = Vec::new();
        for window in windows {
            let mut keys = self.values_of(&mut block, &window.partition)?;
            keys.retain(|key| !key.is_constant());
            let mut measures = Vec::new();
            for measure in window
                .calls
                .iter()
                .filter_map(|(_, call)| of_partition(window, call))
            {
                measures.push(self.lower_measure(&mut block, measure)?);
            }
            lowered.push((keys, measures));
        }
        let rows = block.clone();
        let fallible = lowered
            .iter()
            .map(|(keys, measures)| self.fallible_inputs(keys, measures));
        let fallible = Vec::from_iter(fallible.flatten().chain(beside));
        for (window, (keys, measures)) in windows.iter().zip(lowered) {
            let mut groups = Select::bag(
                rows.clone(),
                keys.iter().map(|key| self.named(key.clone())).collect(),
            );
            groups.group_by(&keys);
            for measure in &measures {
                let value = groups.measure(measure)?;
                groups.outputs.push(Named::new("value", value));
            }
            let own = self.fallible_inputs(&keys, &measures);
            for other in fallible.iter().filter(|it| !own.contains(it)) {
                groups.call(Function::Count, other.clone());
            }
            let mut columns = self.add_select(&mut block, "window", groups)?;
            let mut unshown = self.fallible_inputs(&[], &measures);
            unshown.retain(|it| !keys.contains(it));
            if !unshown.is_empty() {
                // Reading the window too, it waits until a record has joined.
                unshown.extend(columns.last().cloned());
                block.conditions.extend(computes(unshown));
            }
            let ids = window.calls.iter().map(|(id, _)| *id);
            block
                .meanings
                .extend(ids.zip(columns.split_off(keys.len())));
            block.conditions.extend(
                keys.into_iter()
                    .zip(columns)
                    .map(|(key, column)| is_same(key, column)),
            );
        }
        for output in &mut outputs {
            output.expr = self.value(&mut block, &output.expr)?;
        }
        Ok(Select::bag(block, outputs))
    }
}

/// `input`, with those calls of the `windows` that are kept.
fn stacked(input: &Plan, windows: &[Window], is_kept: impl Fn(ColumnId) -> bool) -> Plan {
    windows
        .iter()
        .rev()
        .cloned()
        .fold(input.clone(), |input, mut window| {
            window.calls.retain(|(id, _)| is_kept(*id));
            match window.calls.is_empty() {
                true => input,
                false => Plan::Window {
                    input: Box::new(input),
                    window,
                    carried: Vec::new(),
                },
            }
        })
}

/// The aggregate, if `call` takes one over its whole partition, in any order.
fn of_partition<'c>(window: &Window, call: &'c WindowCall) -> Option<&'c Measure> {
    let WindowFunction::Aggregate(measure) = &call.function else {
        return None;
    };
    let is_edge = |bound: &FrameBound| {
        *bound == FrameBound::Unbounded
            || (window.order.is_empty() && *bound == FrameBound::Groups(0))
    };
    (is_edge(&call.frame.start) && is_edge(&call.frame.end) && !is_list(measure)).then_some(measure)
}

pub(super) fn is_list(measure: &Measure) -> bool {
    matches!(measure.reducer, Reducer::StringAgg | Reducer::ArrayAgg)
}

/// Whether the results of `call` can depend on the order of rows that its window leaves tied.
pub(super) fn sees_ties(call: &WindowCall) -> bool {
    use WindowFunction::{Aggregate, CumeDist, DenseRank, PercentRank, Rank};
    let counts_rows = |bound| matches!(bound, &FrameBound::Rows(_));
    match &call.function {
        Rank | DenseRank | PercentRank | CumeDist => false,
        Aggregate(measure) => {
            is_list(measure) || counts_rows(&call.frame.start) || counts_rows(&call.frame.end)
        }
        _ => true,
    }
}
