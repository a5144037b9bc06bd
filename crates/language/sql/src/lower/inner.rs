//! Makes an inner view of a SELECT. Those that compile to the same plan share one.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::block::{Block, Select};
use super::{Lowering, Result, boolean};
use crate::bind::Named;
use crate::compile::{Bound, compile, unique};
use crate::plan::{Plan, Source};
use crate::{Expr, Operator, Ordering, Selection, Shape, SqlError, View, position_or_push, syntax};

const MAX_INNER_VIEWS: usize = 64;

impl Lowering<'_> {
    /// The same rows, read from an inner view. Constants and repeated outputs are not stored.
    pub(super) fn stored(&mut self, mut select: Select) -> Result<Select> {
        let mut outputs = std::mem::take(&mut select.outputs);
        let (mut values, mut places, mut names) = (Vec::new(), Vec::new(), BTreeSet::new());
        for output in outputs
            .iter_mut()
            .filter(|it| !matches!(it.expr, Expr::Literal(..)))
        {
            let place = position_or_push(&mut values, output.expr.clone());
            if place == select.outputs.len() {
                let name = unique(output.name.clone(), |name| names.contains(name));
                names.insert(name.clone());
                select.outputs.push(Named::new(name, output.expr.clone()));
            }
            places.push((&mut output.expr, place));
        }
        if select.outputs.is_empty() {
            select.outputs.push(Named::new("present", boolean(true)));
        }
        let (block, columns) = self.read_inner_view(select, None)?;
        for (output, place) in places {
            *output = columns[place].expr.clone();
        }
        Ok(Select::bag(block, outputs))
    }

    /// The scan that defines the columns which a [stored](Self::stored) SELECT's outputs read.
    pub(super) fn scan_of(&self, stored: &Select) -> Result<Plan> {
        let source = &stored.block.sources.0[0];
        let found = self
            .inner
            .iter()
            .find(|(view, _)| view.id == source.stream.id);
        let (view, _) = found.ok_or_else(|| SqlError::internal("an inner view has gone"))?;
        Ok(Plan::Scan {
            columns: (source.first_column..).take(view.columns.len()).collect(),
            source: Source::View(Box::new(Selection::all(view.clone()))),
        })
    }

    /// A join of only the inner view of `select`, and its columns.
    pub(super) fn read_inner_view(
        &mut self,
        select: Select,
        ordering: Option<Arc<Ordering>>,
    ) -> Result<(Block, Vec<Named>)> {
        let (view, mut block) = (self.inner_view(select, ordering)?, Block::default());
        let columns = self.add_source(&mut block, &view.name, Arc::new(view.as_stream()))?;
        Ok((block, columns))
    }

    /// If the last SELECT only lists the columns of an inner view of first rows, as `WHERE place = 1` comes
    /// to, this takes that view back to stand in its place. Its rows are then stored once.
    pub(super) fn take_first_rows(&mut self, last: &Select) -> Option<Bound> {
        let ((view, bound), [source]) = (self.inner.last()?, &last.block.sources.0[..]) else {
            return None;
        };
        let row = bound.aggregates.first()?.argument.as_ref()?;
        let is_copy = (last.shape, source.stream.id) == (Shape::Bag, view.id)
            && !(source.stream.is_union() || view.is_only_for_views())
            && matches!(row, Expr::Call(Operator::Pack, ..))
            && last.block.conditions.iter().all(|it| *it == boolean(true));
        let item = |output: &Named| {
            let expr = match &output.expr {
                Expr::Column(id, _) => &bound.items.get(id.checked_sub(source.first_column)?)?.expr,
                Expr::Literal(..) => &output.expr,
                Expr::Call(..) => return None,
            };
            Some(Named {
                expr: expr.clone(),
                ..output.clone()
            })
        };
        let items = Option::from_iter(last.outputs.iter().map(item)).filter(|_| is_copy)?;
        Some(Bound {
            items,
            ..self.inner.pop()?.1
        })
    }

    fn inner_view(&mut self, select: Select, ordering: Option<Arc<Ordering>>) -> Result<Arc<View>> {
        let bound = select.bound()?;
        let view = View {
            ordering,
            ..compile(bound.clone(), self.catalog.seed())?
        };
        if let Some((same, _)) = self
            .inner
            .iter()
            .find(|(known, _)| known.has_plan_of(&view))
        {
            return Ok(same.clone());
        }
        let too_many = format!("a view that needs more than {MAX_INNER_VIEWS} inner views");
        syntax::refuse([(self.inner.len() == MAX_INNER_VIEWS, too_many.as_str())])?;
        let name = format!("{}#{}", self.view, self.inner.len() + 1);
        let id = self.catalog.last_id + 1 + self.inner.len() as u64;
        let view = Arc::new(View { id, name, ..view });
        self.inner.push((view.clone(), bound));
        Ok(view)
    }
}
