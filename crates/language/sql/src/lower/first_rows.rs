//! LIMIT, DISTINCT ON and a bounded rank. Each asks for the first rows of every group.
//!
//! Rows are [packed](crate::packing) so that they sort as texts, and ties are broken by the select list,
//! from left to right. If a group keeps only one row, that is the minimum of its packed rows, and the
//! view is an ordinary one. Otherwise it is [ranked](crate::Ranking). Such a view cannot be read, so it
//! is always an inner view.

use std::mem::take;

use super::block::{Block, Select};
use super::{Lowering, Result, bigint, is_null, not};
use crate::bind::{AggregateCall, Named};
use crate::packing::Packing;
use crate::plan::{
    ColumnId, Frame, FrameBound, Measure, Plan, Reducer, Window, WindowCall, WindowFunction,
};
use crate::{
    Expr, Function, RankFunction, Ranking, Shape, SortKey, Type, position_or_push, sort_key, syntax,
};

/// Which rows are wanted.
pub(super) struct Request<'a> {
    pub function: RankFunction,
    pub partition: &'a [Expr],
    pub order: &'a [SortKey],
    /// The greatest rank that is wanted, and how many rows are then skipped.
    pub bounds: (u64, u64),
    /// The column that has a row's rank. An output that reads it is nothing else.
    pub rank: Option<ColumnId>,
}

/// The order in which `plan` has been sorted by its own ORDER BY.
pub(super) fn order_of(plan: &Plan) -> &[SortKey] {
    match plan {
        Plan::Sort { order, .. } => order,
        Plan::Distinct { input, .. } | Plan::Limit { input, .. } => order_of(input),
        _ => &[],
    }
}

fn bounds(limit: Option<usize>, offset: usize) -> (u64, u64) {
    let last = match limit {
        Some(0) => 0,
        _ => limit
            .unwrap_or(usize::MAX)
            .saturating_add(offset)
            .min(i64::MAX as usize),
    };
    (last as u64, offset as u64)
}

impl Lowering<'_> {
    pub(super) fn limit(
        &mut self,
        input: &Plan,
        outputs: Vec<Named>,
        (limit, offset): (Option<usize>, usize),
        with_ties: bool,
    ) -> Result<Select> {
        let request = Request {
            function: if with_ties {
                RankFunction::Rank
            } else {
                RankFunction::RowNumber
            },
            partition: &[],
            order: order_of(input),
            bounds: bounds(limit, offset),
            rank: None,
        };
        self.first_rows(input, outputs, &request)
    }

    /// Turns a LIMIT into a bounded rank, which applies to each value of `partition` separately.
    pub(super) fn limit_each(&mut self, plan: &mut Plan, partition: Vec<Expr>) {
        let Plan::Limit {
            input,
            limit,
            offset,
            with_ties,
        } = plan
        else {
            return;
        };
        let rank = self.new_column(Type::BigInt);
        self.ranks.0.insert(rank, bounds(*limit, *offset));
        let call = WindowCall {
            function: if *with_ties {
                WindowFunction::Rank
            } else {
                WindowFunction::RowNumber
            },
            frame: Frame {
                start: FrameBound::Unbounded,
                end: FrameBound::Groups(0),
            },
        };
        let window = Window {
            partition,
            order: order_of(input).to_vec(),
            calls: vec![(rank, call)],
        };
        *plan = Plan::Window {
            input: take(input),
            window,
            carried: Vec::new(),
        };
    }

    pub(super) fn distinct_on(
        &mut self,
        input: &Plan,
        keys: &[Expr],
        outputs: Vec<Named>,
    ) -> Result<Select> {
        let request = Request {
            function: RankFunction::RowNumber,
            partition: keys,
            order: order_of(input),
            bounds: (1, 0),
            rank: None,
        };
        self.first_rows(input, outputs, &request)
    }

    /// Refuses what would take its order from a subquery. PostgreSQL and our reads keep that order, so the
    /// view would have other rows.
    pub(super) fn check_unsorted(&self, input: &Plan, what: &str) -> Result<()> {
        let what = format!(
            "in a view, {what} that has no ORDER BY of its own, over a query that has one,"
        );
        syntax::refuse([(
            self.is_new && self.is_sorted(super::unsorted(input)),
            what.as_str(),
        )])
    }

    pub(super) fn check_order_of(&self, measure: &Measure, input: &Plan) -> Result<()> {
        match (&measure.reducer, &measure.order[..]) {
            (Reducer::StringAgg | Reducer::ArrayAgg, []) => {
                self.check_unsorted(input, "a string_agg or array_agg")
            }
            _ => Ok(()),
        }
    }

    /// A bag of what is `wanted`, followed by the terms of the partition and of the order.
    fn rows_to_rank(
        &mut self,
        input: &Plan,
        mut wanted: Vec<Named>,
        request: &Request,
    ) -> Result<Select> {
        let (partition, order) = (request.partition, request.order.iter().map(|key| &key.expr));
        if request.function == RankFunction::RowNumber
            && order.clone().all(|it| partition.contains(it))
        {
            self.check_unsorted(input, "a LIMIT, DISTINCT ON or row_number()")?;
        }
        wanted.extend(
            partition
                .iter()
                .chain(order)
                .map(|term| self.named(term.clone())),
        );
        match self.select(input, wanted)? {
            rows if rows.shape == Shape::Bag => Ok(rows),
            groups => self.stored(groups),
        }
    }

    pub(super) fn first_rows(
        &mut self,
        input: &Plan,
        mut outputs: Vec<Named>,
        request: &Request,
    ) -> Result<Select> {
        let Request {
            function,
            partition,
            order,
            bounds: (limit, offset),
            rank,
        } = *request;
        let is_rank = |output: &Named| rank.is_some() && output.expr.as_column() == rank;
        let wanted = Vec::from_iter(outputs.iter().filter(|it| !is_rank(it)).cloned());
        let (listed, base) = (wanted.len(), self.rows_to_rank(input, wanted, request)?);
        let values = base.values();
        let (values, terms) = values.split_at(listed);
        let (partition, terms) = terms.split_at(partition.len());

        let is_single = (function, limit, offset) == (RankFunction::RowNumber, 1, 0);
        let (mut select, mut packing) = (partitioned(base.block, partition), Packing::default());
        if !is_single {
            select.keys.iter().for_each(|key| packing.separate_by(key));
        }
        let group_fields = packing.len();
        for (key, expr) in order.iter().zip(terms) {
            packing.order_by(SortKey {
                expr: expr.clone(),
                ..*key
            })?;
        }
        let ranking = Ranking {
            function,
            group_fields,
            peer_fields: packing.len(),
            limit,
            offset,
        };
        let keys = select.keys.clone();
        let is_carried = |expr: &Expr| {
            !expr.is_constant() && (!keys.contains(expr) || expr.can_be_negative_zero())
        };
        packing.carry_beside(
            &keys,
            &Vec::from_iter(values.iter().filter(|it| is_carried(it)).cloned()),
        );
        let row = select.aggregate(AggregateCall {
            function: Function::Min,
            argument: Some(packing.pack()),
            distinct: !is_single,
            ty: Type::Text,
        });
        let mut rank = bigint(1);
        if !is_single {
            select.shape = Shape::Ranked(ranking);
            rank = select.aggregate(AggregateCall {
                function: Function::Count,
                argument: None,
                distinct: false,
                ty: Type::BigInt,
            });
        } else if keys.is_empty() {
            (select.shape, select.having) = (Shape::Total, Some(not(is_null(row.clone()))));
        }
        let mut values = values.iter();
        for output in &mut outputs {
            output.expr = match (!is_rank(output)).then(|| values.next()).flatten() {
                Some(value) if is_carried(value) => packing.unpack(&row, value),
                Some(value) => value.clone(),
                None => rank.clone(),
            };
        }
        select.outputs = outputs;
        if is_single {
            Ok(select)
        } else {
            self.stored(select)
        }
    }
}

/// A SELECT of packed rows, which has a group for each partition and no outputs yet.
pub(super) fn partitioned(block: Block, partition: &[Expr]) -> Select {
    let mut keys = Vec::new();
    for key in partition.iter().filter(|key| !key.is_constant()) {
        position_or_push(
            &mut keys,
            if key.ty().is_stored() {
                key.clone()
            } else {
                sort_key(key)
            },
        );
    }
    Select {
        keys,
        shape: Shape::Grouped,
        is_packed: true,
        ..Select::bag(block, Vec::new())
    }
}
