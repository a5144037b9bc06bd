//! A view as it was written: its names are resolved and its expressions typed, and that is all.
//!
//! Nothing here knows which conditions join, or where a value is computed. [`compile`](super::compile)
//! decides that for the cluster, and the reference decides it again for itself.

use std::sync::Arc;

use sqlparser::ast;

use super::from::{Join, Sources};
use super::ranges;
use crate::bind::{AggregateCall, Binder, NOW, Named};
use crate::grouping::{Group, grouping};
use crate::{Catalog, Expr, Shape, SqlError, Stream, Value, syntax};

/// A view's clauses. The *wide row* is the columns of each of `streams`, end to end.
#[derive(Clone, Debug)]
pub struct Written {
    /// Those of the FROM clause, in order.
    pub streams: Vec<Arc<Stream>>,
    /// Every part of ON and WHERE, over the wide row. Each may guard those after it from failing.
    pub conditions: Vec<Expr>,
    /// Over the wide row: the GROUP BY keys, or the outputs if nothing is aggregated.
    pub keys: Vec<Expr>,
    /// Over the wide row.
    pub aggregates: Vec<AggregateCall>,
    /// Over the keys followed by the aggregates, like `outputs`.
    pub having: Option<Expr>,
    /// One for each of the view's columns.
    pub outputs: Vec<Expr>,
    /// How groups become rows.
    pub shape: Shape,
}

/// A SELECT whose expressions are all over the wide row.
pub(crate) struct Bound {
    pub(super) sources: Sources,
    pub(super) predicates: Vec<Expr>,
    /// The predicates that read `now()`.
    pub(super) timed: Vec<Expr>,
    pub(super) grouped_by: Vec<Expr>,
    pub(super) aggregates: Vec<AggregateCall>,
    pub(super) having: Option<Expr>,
    pub(super) items: Vec<Named>,
    pub(super) shape: Shape,
}

impl Bound {
    /// ORDER BY means nothing in a view, and is ignored.
    pub fn new(catalog: &Catalog, query: &ast::Query) -> Result<Self, SqlError> {
        let select = syntax::select(query)?;
        syntax::refuse([(
            syntax::is_limited(query),
            "LIMIT, OFFSET or FETCH in a view",
        )])?;
        let mut join = Join::new(catalog);
        let scope = join.add(select)?;
        let mut binder = Binder::new(&scope);
        let items = binder.select_list(&select.projection)?;
        let having = binder.having(select)?;
        let (shape, grouped_by) = grouping(select, &scope, &mut binder, &items)?;
        let (timed, predicates) = join.predicates.into_iter().partition(ranges::reads_now);
        Ok(Self {
            sources: join.sources,
            predicates,
            timed,
            grouped_by,
            aggregates: binder.aggregates().to_vec(),
            having,
            items,
            shape,
        })
    }

    /// The query as it reads when `now()` is this many microseconds after 1970.
    pub fn written_at(self, now: i64) -> Result<Written, SqlError> {
        let group = Group {
            column_name: &|index| self.sources.column_name(index),
            grouped_by: self.grouped_by.iter().cloned().enumerate().collect(),
            keys: self.grouped_by.len(),
        };
        let mut set_now = |index, ty| match index {
            NOW => Expr::Literal(Value::Timestamp(now), ty),
            _ => Expr::Column(index, ty),
        };
        let timed = self.timed.iter().map(|test| test.substitute(&mut set_now));
        let outputs = self.items.iter().map(|item| group.rewrite(&item.expr));
        let sources = self.sources.0.iter();
        Ok(Written {
            streams: sources.map(|source| source.stream.clone()).collect(),
            conditions: self.predicates.into_iter().chain(timed).collect(),
            keys: self.grouped_by,
            aggregates: self.aggregates,
            having: self.having.map(|test| group.rewrite(&test)).transpose()?,
            outputs: outputs.collect::<Result<_, _>>()?,
            shape: self.shape,
        })
    }
}
