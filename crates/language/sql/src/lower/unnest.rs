//! Functions that return sets, VALUES, and queries without FROM.
//!
//! A set is computed as an array in a [branch](crate::Branch) of the source that its arguments read,
//! which gives each record once for each item. So it is stored nowhere. Constant rows need some source
//! too: an inner view that aggregates no record, and so has one row.

use super::block::{Block, IDS_OF_A_SOURCE, Select, is_over};
use super::lookups::{Lookup, Need};
use super::sets::{branches, is_unnested, union_of};
use super::{Lowering, Result, bigint, boolean};
use crate::bind::Named;
use crate::compile::reads_now;
use crate::plan::{ColumnId, Plan, SetCall, SetFunction};
use crate::{ArrayFunction, Element, Expr, Operator, SqlError, Type, Value};

/// Up to this many constant rows are paired with each record of a stream as it arrives.
const FEW_ROWS: usize = 16;

impl Lowering<'_> {
    /// Gives a join of nothing its one row.
    pub(super) fn ensure_source(&mut self, block: &mut Block) -> Result<()> {
        match block.sources.0.is_empty() {
            true => self.add_one_row(block),
            false => Ok(()),
        }
    }

    fn add_one_row(&mut self, block: &mut Block) -> Result<()> {
        let anchor = self.anchor.clone().ok_or_else(|| {
            SqlError::unsupported("a view without FROM, or that reads no stream, table or view,")
        })?;
        let mut nothing = Select::bag(Block::default(), Vec::new());
        self.add_source(&mut nothing.block, "nothing", anchor)?;
        nothing.block.conditions.push(boolean(false));
        nothing.group_by(&[]);
        self.add_select(block, "constants", nothing).map(drop)
    }

    /// VALUES, as the items of an array for each column.
    pub(super) fn values(&mut self, columns: &[ColumnId], rows: &[Vec<Expr>]) -> Plan {
        if let [only] = rows {
            return Plan::default()
                .map(columns.iter().copied().zip(only.iter().cloned()).collect());
        }
        let (mut calls, mut items) = (Vec::new(), Vec::new());
        for (position, id) in columns.iter().enumerate() {
            let ty = rows[0][position].ty();
            let array = ty.array().unwrap_or(Type::Array(Element::Text));
            let element = array.element().unwrap_or(ty);
            let values = rows.iter().map(|row| row[position].clone().cast(element));
            let args = vec![Expr::call(
                Operator::Array(ArrayFunction::Construct),
                values.collect(),
                array,
            )];
            let column = self.new_column(element);
            self.labels
                .extend(self.labels.get(id).cloned().map(|label| (column, label)));
            calls.push(SetCall {
                column,
                function: SetFunction::Unnest,
                args,
            });
            items.push((*id, self.column(column).cast(ty)));
        }
        Plan::Expand {
            input: Box::default(),
            calls,
            ordinality: None,
        }
        .map(items)
    }

    /// Gives each row of the block once for every value of the longest of `calls`.
    pub(super) fn expand(
        &mut self,
        block: &mut Block,
        calls: Vec<SetCall>,
        ordinality: Option<ColumnId>,
    ) -> Result<()> {
        let (mut ids, mut arrays) = (Vec::new(), Vec::new());
        for call in calls {
            let mut args = self.values_of(block, &call.args)?;
            ids.push(call.column);
            arrays.push(match call.function {
                SetFunction::Unnest => args.remove(0),
                SetFunction::Series { .. } => series(args)?,
            });
        }
        if let Some(id) = ordinality {
            let length = |array: &Expr| {
                Expr::call(
                    Operator::Array(ArrayFunction::Cardinality),
                    vec![array.clone()],
                    Type::Int,
                )
            };
            let longest = Expr::call(
                Operator::Greatest,
                arrays.iter().map(length).collect(),
                Type::Int,
            );
            ids.push(id);
            arrays.push(series(vec![
                bigint(1),
                longest.cast(Type::BigInt),
                bigint(1),
            ])?);
        }
        let is_constant = arrays.iter().all(Expr::is_constant);
        let is_short = |array: &Expr| matches!(array, Expr::Literal(Value::Array(items), _) if items.len() <= FEW_ROWS);
        // A record that the join or a subquery leaves out must not fail.
        let may_fail = arrays.iter().any(|array| self.may_fail(array));
        if may_fail && !is_constant {
            self.lower_ready_conditions(block)?;
        }
        let must_join_first = may_fail && block.sources.0.len() > 1;
        let suits = |source: &[crate::compile::Source]| {
            !must_join_first
                && !is_unnested(&source[0].stream)
                && arrays.iter().all(|array| is_over(source, array))
                && (!is_constant || (!source[0].stream.is_signed && arrays.iter().all(is_short)))
        };
        let items = match block.sources.0.chunks(1).position(suits) {
            Some(source) => self.unnest_in(block, source, &ids, &arrays)?,
            None if is_constant => {
                self.add_one_row(block)?;
                self.unnest_in(block, block.sources.0.len() - 1, &ids, &arrays)?
            }
            None => self.look_up_items(block, arrays)?,
        };
        for (id, item) in ids.into_iter().zip(items) {
            // An array's decimals have lost their precision.
            let ty = self.types.get(&id).copied().unwrap_or(item.ty());
            block.meanings.insert(id, item.cast(ty));
        }
        Ok(())
    }

    /// Adds a column to a source for each of the `arrays`, which read only that source.
    fn unnest_in(
        &mut self,
        block: &mut Block,
        source: usize,
        ids: &[ColumnId],
        arrays: &[Expr],
    ) -> Result<Vec<Expr>> {
        let mut guards = self.known_conditions(block)?;
        let source = &mut block.sources.0[source];
        guards.retain(|it| is_over(std::slice::from_ref(source), it) && !reads_now(it));
        let (mut columns, width) = (source.stream.columns.clone(), source.stream.columns.len());
        if width + arrays.len() > IDS_OF_A_SOURCE {
            return Err(SqlError::too_complex());
        }
        let own = Named::columns(&columns, source.first_column)
            .into_iter()
            .map(|it| it.expr);
        let mut all = branches(
            source,
            &guards,
            &Vec::from_iter(own.chain(arrays.iter().cloned())),
        )?;
        all.iter_mut()
            .for_each(|it| it.unnested.extend(width..width + arrays.len()));
        let mut items = Vec::new();
        for ((id, array), own) in ids.iter().zip(arrays).zip(source.first_column + width..) {
            let ty = array.ty().element().unwrap_or(Type::Text);
            self.types.insert(own, ty);
            columns.push(self.named(Expr::Column(*id, ty)).column());
            items.push(Expr::Column(own, ty));
        }
        source.stream = union_of(columns, all)?;
        Ok(items)
    }

    /// Arrays that no one source can compute are unnested for each distinct value of what they read.
    fn look_up_items(&mut self, block: &mut Block, arrays: Vec<Expr>) -> Result<Vec<Expr>> {
        let call = |array: Expr| SetCall {
            column: self.new_column(array.ty().element().unwrap_or(Type::Text)),
            function: SetFunction::Unnest,
            args: vec![array],
        };
        let calls = Vec::from_iter(arrays.into_iter().map(call));
        let outputs = calls
            .iter()
            .map(|call| self.named(self.column(call.column)))
            .collect();
        let plan = Plan::Expand {
            input: Box::default(),
            calls,
            ordinality: None,
        };
        let lookup = Lookup {
            name: "items",
            need: Need::Row,
            is_lazy: true,
            guards: &[],
        };
        self.look_up(block, plan, outputs, lookup)
    }
}

/// The array of `generate_series(start, end, step)`.
fn series(args: Vec<Expr>) -> Result<Expr> {
    let args = Vec::from_iter(args.into_iter().map(|arg| {
        let ty = arg.ty().bare();
        arg.cast(ty)
    }));
    let ty = args[0]
        .ty()
        .array()
        .ok_or_else(|| SqlError::internal("a series has no array"))?;
    // Unfolded, since a long constant series would be stored in the definition.
    Ok(Expr::Call(Operator::Series, args, ty))
}
