//! Set operations. UNION ALL is [one source](crate::Branch), and the others are made of it.
//!
//! - An operand that does more than filter and compute over one relation becomes an inner view. So
//!   does one that reads a stream, if another reads a view or a table.
//! - INTERSECT and EXCEPT mark each side's rows, unite them, and count each side in every group of
//!   equal rows. The counts say whether the row is kept, and with ALL, how often.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::block::{Block, Select};
use super::{Lowering, Result, bigint, boolean, compare, null};
use crate::bind::{Named, check_size};
use crate::compile::{Source, reads_now};
use crate::plan::{self, ColumnId, Plan, SetOperator};
use crate::{
    Branch, Column, Comparison, Expr, Function, Operator, Shape, Stream, Type, position_or_push,
    syntax,
};

const MAX_BRANCHES: usize = 256;

impl Lowering<'_> {
    pub(super) fn set_operation(
        &mut self,
        operator: SetOperator,
        branches: &[plan::Branch],
        columns: &[ColumnId],
        mut outputs: Vec<Named>,
    ) -> Result<Select> {
        let name = |id: &ColumnId| match outputs.iter().find(|it| it.expr.as_column() == Some(*id))
        {
            Some(output) => output.name.clone(),
            None => "value".into(),
        };
        let read = self.reads(outputs.iter().map(|it| &it.expr));
        let is_needed = |id: &ColumnId| operator != SetOperator::UnionAll || read.contains(id);
        let (mut operands, mut is_all) = (Vec::new(), true);
        for plan::Branch { plan, outputs } in branches {
            let plan = match plan {
                // Grouping the rows of both sides makes them distinct too.
                Plan::Distinct { input, keys }
                    if operator != SetOperator::UnionAll
                        && operands.is_empty()
                        && keys == outputs =>
                {
                    is_all = false;
                    input
                }
                _ => plan,
            };
            let outputs = columns.iter().zip(outputs).filter(|(id, _)| is_needed(id));
            let outputs = outputs.map(|(id, it)| Named::new(name(id), it.clone()));
            operands.push(self.select(plan, outputs.collect())?);
        }
        let select = match operator {
            SetOperator::UnionAll => self.union("union", operands)?,
            _ => self.compare_sides(operator, is_all, operands)?,
        };
        let values = BTreeMap::from_iter(
            columns
                .iter()
                .filter(|id| is_needed(id))
                .zip(select.values()),
        );
        for output in &mut outputs {
            output.expr = output.expr.substitute(&mut |id, _| values[&id].clone());
        }
        Ok(Select { outputs, ..select })
    }

    /// The rows of all the operands, as a bag over one source.
    pub(super) fn union(&mut self, name: &str, operands: Vec<Select>) -> Result<Select> {
        let are_logged = operands
            .iter()
            .all(|it| is_derived_operand(it) == Some(false));
        let (mut all, mut block) = (Vec::new(), Block::default());
        let columns = operands[0].outputs.iter().map(Named::column).collect();
        for mut operand in operands {
            if !are_logged && is_derived_operand(&operand) != Some(true) {
                operand = self.stored(operand)?;
            }
            all.extend(branches(
                &operand.block.sources.0[0],
                &operand.block.conditions,
                &operand.values(),
            )?);
            let too_many = format!("a union of more than {MAX_BRANCHES} queries");
            syntax::refuse([(all.len() > MAX_BRANCHES, too_many.as_str())])?;
        }
        let outputs = self.add_source(&mut block, name, union_of(columns, all)?)?;
        Ok(Select::bag(block, outputs))
    }

    /// INTERSECT or EXCEPT.
    fn compare_sides(
        &mut self,
        operator: SetOperator,
        is_all: bool,
        mut sides: Vec<Select>,
    ) -> Result<Select> {
        for (own, side) in sides.iter_mut().enumerate() {
            let mark = |at| {
                if at == own {
                    boolean(true)
                } else {
                    null(Type::Boolean)
                }
            };
            side.outputs
                .extend([Named::new("left", mark(0)), Named::new("right", mark(1))]);
        }
        let mut groups = self.union("sides", sides)?;
        let marks = groups.outputs.split_off(groups.outputs.len() - 2);
        groups.group_by(&groups.values());
        let [left, right] =
            [0, 1].map(|side| groups.call(Function::Count, marks[side].expr.clone()));
        let exceeds = |count: &Expr, other| compare(count.clone(), Comparison::Greater, other);
        let (is_kept, copies) = match operator {
            SetOperator::IntersectAll => {
                let in_both = vec![exceeds(&left, bigint(0)), exceeds(&right, bigint(0))];
                (Expr::test(Operator::And, in_both), Operator::Least)
            }
            _ if is_all => (
                exceeds(&left, right.clone()),
                Operator::Arithmetic(crate::Arithmetic::Subtract),
            ),
            _ => (
                compare(right.clone(), Comparison::Equal, bigint(0)),
                Operator::Least,
            ),
        };
        groups.having = Some(is_kept);
        if !is_all {
            return Ok(groups);
        }
        groups.outputs.push(Named::new(
            "copies",
            Expr::call(copies, vec![left, right], Type::BigInt),
        ));
        let mut kept = self.stored(groups)?;
        let source = &mut kept.block.sources.0[0];
        let copies = kept
            .outputs
            .pop()
            .and_then(|it| source.localize(&it.expr).as_column());
        let branch = Branch {
            copies,
            ..whole(&source.stream)
        };
        source.stream = union_of(source.stream.columns.clone(), vec![branch])?;
        Ok(kept)
    }
}

/// Whether a SELECT reads derived rows, or `None` if it cannot be an operand as it is.
fn is_derived_operand(select: &Select) -> Option<bool> {
    let [source] = &select.block.sources.0[..] else {
        return None;
    };
    let is_operand = select.shape == Shape::Bag
        && !is_unnested(&source.stream)
        && !select.block.conditions.iter().any(reads_now);
    is_operand.then_some(source.stream.is_signed)
}

/// Whether some of a union's columns are items of arrays. Nothing can be computed from those in a branch.
pub(super) fn is_unnested(stream: &Stream) -> bool {
    stream.branches.iter().any(|it| !it.unnested.is_empty())
}

fn whole(stream: &Arc<Stream>) -> Branch {
    let outputs = Named::columns(&stream.columns, 0)
        .into_iter()
        .map(|it| it.expr);
    Branch {
        stream: stream.clone(),
        filter: None,
        outputs: outputs.collect(),
        copies: None,
        unnested: Vec::new(),
    }
}

/// The branches that filter and compute over `source`. If that is a union itself, its columns are
/// replaced by what each of its branches computes them from.
pub(super) fn branches(
    source: &Source,
    conditions: &[Expr],
    outputs: &[Expr],
) -> Result<Vec<Branch>> {
    let compose = |inner: &Branch| {
        let composed = |expr: &Expr| {
            let expr =
                expr.substitute(&mut |id, _| inner.outputs[id - source.first_column].clone());
            check_size([&expr]).map(|()| expr)
        };
        let earlier = inner.filter.iter().flat_map(Expr::conjuncts).cloned();
        let filters = earlier.map(Ok).chain(conditions.iter().map(composed));
        Ok(Branch {
            filter: Expr::connect(Operator::And, filters.collect::<Result<_>>()?),
            outputs: outputs.iter().map(composed).collect::<Result<_>>()?,
            copies: inner.copies,
            ..whole(&inner.stream)
        })
    };
    match source.stream.is_union() {
        true => source.stream.branches.iter().map(compose).collect(),
        false => Ok(vec![compose(&whole(&source.stream))?]),
    }
}

/// The branches are all logged or all derived.
pub(super) fn union_of(columns: Vec<Column>, branches: Vec<Branch>) -> Result<Arc<Stream>> {
    check_size(branches.iter().flat_map(Branch::expressions))?;
    let mut names = Vec::new();
    for branch in &branches {
        position_or_push(&mut names, branch.stream.name.as_str());
    }
    Ok(Arc::new(Stream {
        id: 0,
        name: names.join("+"),
        columns,
        lengths: Vec::new(),
        mapping: Default::default(),
        topic: None,
        retention_micros: None,
        is_signed: branches.iter().any(|it| it.stream.is_signed),
        has_small_weights: (branches.iter())
            .all(|it| it.stream.has_small_weights && it.copies.is_none()),
        table: None,
        sql: String::new(),
        past: Default::default(),
        branches,
    }))
}
