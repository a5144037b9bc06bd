//! What the rules build: an inner join, and a SELECT over one.
//!
//! Each source of a join gets column ids that nothing else has, above those of the sources before it.
//! An expression is *lowered* once it reads only such columns.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::subqueries::Place;
use super::{Lowering, Result, clock};
use crate::bind::{AggregateCall, FIRST_AGGREGATE, Label, NOW, Named, check_size};
use crate::catalog::MAX_COLUMNS;
use crate::compile::{Bound, Source, Sources, is_range, reads_now, unique};
use crate::plan::ColumnId;
use crate::{Expr, Function, Operator, Shape, SqlError, Stream, effort, position_or_push, syntax};

const MAX_SOURCES: usize = 64;

/// A source has this many ids, which leaves room for the columns that unnesting adds.
pub(super) const IDS_OF_A_SOURCE: usize = 2 * MAX_COLUMNS;

/// An inner join.
#[derive(Clone, Default)]
pub(super) struct Block {
    pub sources: Sources,
    /// These are lowered. One that reads the clock is a recent range.
    pub conditions: Vec<Expr>,
    /// The conditions that are not lowered yet. Some may read sources that are yet to be added.
    pub pending: Vec<Expr>,
    /// What each column of the plan stands for. That may read other such columns.
    pub meanings: BTreeMap<ColumnId, Expr>,
    /// The value of each expression that has been looked up.
    pub looked_up: Vec<(Request, Expr)>,
}

/// An expression, with its place and its guards.
type Request = (Expr, Place, Vec<Expr>);

/// One SELECT, all of it lowered. Aggregate `i` is the column `FIRST_AGGREGATE + i`.
#[derive(Clone)]
pub(super) struct Select {
    pub block: Block,
    pub shape: Shape,
    /// A bag has none until it is compiled.
    pub keys: Vec<Expr>,
    pub aggregates: Vec<AggregateCall>,
    pub having: Option<Expr>,
    pub outputs: Vec<Named>,
    /// Whether its rows are [packed](crate::packing), and so already of types that can be stored.
    pub is_packed: bool,
}

impl Select {
    /// A row for each combination of the join.
    pub fn bag(block: Block, outputs: Vec<Named>) -> Self {
        Self {
            block,
            shape: Shape::Bag,
            keys: Vec::new(),
            aggregates: Vec::new(),
            having: None,
            outputs,
            is_packed: false,
        }
    }

    /// Has a bag group its rows. With no keys, there is always one group.
    pub fn group_by(&mut self, keys: &[Expr]) {
        self.shape = if keys.is_empty() {
            Shape::Total
        } else {
            Shape::Grouped
        };
        let varies = |key: &Expr| !matches!(key, Expr::Literal(..));
        let any_varies = keys.iter().any(varies);
        for key in keys.iter().filter(|key| varies(key) || !any_varies) {
            position_or_push(&mut self.keys, key.clone());
        }
    }

    /// The column that stands for an aggregate.
    pub fn aggregate(&mut self, call: AggregateCall) -> Expr {
        let ty = call.ty;
        Expr::Column(
            FIRST_AGGREGATE + position_or_push(&mut self.aggregates, call),
            ty,
        )
    }

    /// The same for a plain call.
    pub fn call(&mut self, function: Function, argument: Expr) -> Expr {
        let ty = function.result_type(argument.ty()).unwrap_or(argument.ty());
        self.aggregate(AggregateCall {
            function,
            argument: Some(argument),
            distinct: false,
            ty,
        })
    }

    pub fn values(&self) -> Vec<Expr> {
        self.outputs.iter().map(|it| it.expr.clone()).collect()
    }

    /// As the compiler takes it.
    pub fn bound(self) -> Result<Bound> {
        let grouped_by = match self.shape {
            Shape::Bag => self.values(),
            _ => self.keys,
        };
        let arguments = self.aggregates.iter().flat_map(|call| &call.argument);
        check_size(
            self.outputs
                .iter()
                .map(|it| &it.expr)
                .chain(arguments)
                .chain(&self.having),
        )?;
        check_size(&self.block.conditions)?;
        let (timed, predicates) = self.block.conditions.into_iter().partition(reads_now);
        let bound = Bound {
            sources: self.block.sources,
            predicates,
            timed,
            grouped_by,
            aggregates: self.aggregates,
            having: self.having,
            items: self.outputs,
            shape: self.shape,
        };
        Ok(if self.is_packed {
            bound
        } else {
            bound.storable()
        })
    }
}

impl Block {
    /// `expr` with each column of the plan replaced by what it stands for. Subqueries stay.
    pub fn inline(&self, expr: &Expr) -> Result<Expr> {
        match expr {
            Expr::Column(id, _) if let Some(meaning) = self.meanings.get(id) => {
                // Each level of subqueries can double it.
                let inlined = self.inline(meaning)?;
                check_size([&inlined]).map(|()| inlined)
            }
            Expr::Call(operator, args, ty) => {
                let args = args.iter().map(|arg| self.inline(arg));
                let call = Expr::call(*operator, args.collect::<Result<_>>()?, *ty);
                Ok(clock::as_lower_bounds(&call).unwrap_or(call))
            }
            _ => Ok(expr.clone()),
        }
    }
}

/// Whether `expr` reads nothing but these sources and the clock.
pub(super) fn is_over(sources: &[Source], expr: &Expr) -> bool {
    let has = |source: &Source, id| {
        (source.first_column..source.first_column + source.stream.columns.len()).contains(&id)
    };
    (expr.nodes().filter_map(Expr::as_column))
        .all(|id| id == NOW || sources.iter().any(|it| has(it, id)))
}

impl Lowering<'_> {
    /// Adds a source to a join, and returns its columns.
    pub(super) fn add_source(
        &mut self,
        block: &mut Block,
        name: &str,
        stream: Arc<Stream>,
    ) -> Result<Vec<Named>> {
        let sources = &mut block.sources.0;
        let too_many = format!("a join of more than {MAX_SOURCES} streams");
        syntax::refuse([(sources.len() == MAX_SOURCES, too_many.as_str())])?;
        if stream.columns.len() > IDS_OF_A_SOURCE {
            return Err(SqlError::too_complex());
        }
        effort::spend(|| effort::COPY * stream.columns.len());
        let name = unique(name.into(), |name| sources.iter().any(|it| it.name == name));
        let first_column = self.next_column;
        self.next_column += IDS_OF_A_SOURCE;
        for (id, column) in (first_column..).zip(&stream.columns) {
            self.types.insert(id, column.ty);
            self.labels.insert(
                id,
                Label {
                    relation: name.clone(),
                    column: column.name.clone(),
                },
            );
        }
        let columns = Named::columns(&stream.columns, first_column);
        sources.push(Source {
            name,
            stream,
            first_column,
        });
        Ok(columns)
    }

    /// Adds the rows of `select` to a join, and returns its outputs. One that only joins, filters and
    /// computes becomes part of that join. Any other becomes an inner view.
    pub(super) fn add_select(
        &mut self,
        block: &mut Block,
        name: &str,
        select: Select,
    ) -> Result<Vec<Expr>> {
        let select = match select.shape {
            Shape::Bag => select,
            _ => self.stored(select)?,
        };
        let (sources, mut moved) = (&select.block.sources.0, BTreeMap::new());
        for source in sources {
            let name = if sources.len() == 1 {
                name
            } else {
                &source.name
            };
            let columns = self.add_source(block, name, source.stream.clone())?;
            moved.extend((source.first_column..).zip(columns));
        }
        let renumbered = |expr: &Expr| {
            expr.substitute(&mut |id, ty| {
                moved
                    .get(&id)
                    .map_or(Expr::Column(id, ty), |it| it.expr.clone())
            })
        };
        block
            .conditions
            .extend(select.block.conditions.iter().map(renumbered));
        Ok(select.values().iter().map(renumbered).collect())
    }

    /// Whether an inlined condition can be one of the join's as it is.
    fn is_plain(&self, block: &Block, condition: &Expr) -> bool {
        is_over(&block.sources.0, condition)
            && (!reads_now(condition) || is_range(&block.sources, condition))
    }

    /// The pending conditions that are plain, and the others. All are inlined.
    fn sort_pending(&self, block: &Block) -> Result<(Vec<Expr>, Vec<Expr>)> {
        let mut all = Vec::new();
        for condition in &block.pending {
            all.extend(block.inline(condition)?.flatten(Operator::And));
        }
        Ok(all.into_iter().partition(|it| self.is_plain(block, it)))
    }

    /// The conditions that can be tested on the join as it is so far.
    pub(super) fn known_conditions(&self, block: &Block) -> Result<Vec<Expr>> {
        let known = [block.conditions.clone(), self.sort_pending(block)?.0].concat();
        effort::spend(|| effort::COPY * known.iter().flat_map(Expr::nodes).count());
        Ok(known)
    }

    /// Lowers those pending conditions that read no source which is yet to be added.
    pub(super) fn lower_ready_conditions(&mut self, block: &mut Block) -> Result<()> {
        let is_known = |id: &ColumnId| {
            let meaning = block.inline(&self.column(*id));
            meaning.is_ok_and(|it| is_over(&block.sources.0, &it))
        };
        let all = (block.pending.iter()).flat_map(|it| it.clone().flatten(Operator::And));
        let later: Vec<_>;
        (block.pending, later) = all.partition(|it| self.reads([it]).iter().all(is_known));
        self.lower_conditions(block)?;
        block.pending = later;
        Ok(())
    }

    /// Lowers the pending conditions. The plain ones come first, so that they narrow the others' lookups.
    pub(super) fn lower_conditions(&mut self, block: &mut Block) -> Result<()> {
        let (plain, others) = self.sort_pending(block)?;
        block.pending.clear();
        block.conditions.extend(plain);
        for condition in others {
            let lowered = self.lower(block, &condition, Place::Required, &[])?;
            block.conditions.push(lowered);
        }
        Ok(())
    }
}
