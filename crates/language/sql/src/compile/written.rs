//! A view as it was written: its names are resolved and its expressions typed, and that is all.
//!
//! Nothing here knows which conditions join, or where a value is computed. [`compile`](super::compile)
//! decides that for the cluster, and the reference decides it again for itself.

use std::sync::Arc;

use super::group::Group;
use super::sources::Sources;
use super::storable::Storable;
use crate::bind::{AggregateCall, NOW, Named};
use crate::{Expr, Shape, SqlError, Stream, Value};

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
#[derive(Clone)]
pub(crate) struct Bound {
    pub sources: Sources,
    pub predicates: Vec<Expr>,
    /// The predicates that read `now()`.
    pub timed: Vec<Expr>,
    pub grouped_by: Vec<Expr>,
    pub aggregates: Vec<AggregateCall>,
    pub having: Option<Expr>,
    pub items: Vec<Named>,
    pub shape: Shape,
}

impl Bound {
    /// The same SELECT, with keys and aggregates that the engine can store.
    pub fn storable(mut self) -> Self {
        let state = Storable::new(
            &self.sources,
            self.shape,
            &self.grouped_by,
            &self.aggregates,
        );
        for expr in self
            .items
            .iter_mut()
            .map(|item| &mut item.expr)
            .chain(&mut self.having)
        {
            *expr = state.rewrite(expr);
        }
        Self {
            grouped_by: state.keys,
            aggregates: state.aggregates,
            ..self
        }
    }

    /// The query as it reads when `now()` is this many microseconds after 1970.
    pub fn written_at(self, now: i64) -> Result<Written, SqlError> {
        let group = Group {
            column_name: &|index| self.sources.column_name(index),
            grouped_by: self.grouped_by.iter().cloned().enumerate().collect(),
            keys: self.grouped_by.len(),
        };
        let mut set_now = |index, ty| match index {
            NOW => Expr::Literal(Value::instant(now, ty), ty),
            _ => Expr::Column(index, ty),
        };
        let timed = self.timed.iter().map(|test| test.substitute(&mut set_now));
        let outputs = self.items.iter().map(|item| group.rewrite(&item.expr));
        let (sources, closed) = (self.sources.0.iter(), |expr: &Expr| {
            self.sources.without_gaps(expr)
        });
        Ok(Written {
            streams: sources.map(|source| source.stream.clone()).collect(),
            conditions: self
                .predicates
                .into_iter()
                .chain(timed)
                .map(|it| closed(&it))
                .collect(),
            keys: self.grouped_by.iter().map(closed).collect(),
            aggregates: self
                .aggregates
                .iter()
                .map(|call| AggregateCall {
                    argument: call.argument.as_ref().map(closed),
                    ..*call
                })
                .collect(),
            having: self.having.map(|test| group.rewrite(&test)).transpose()?,
            outputs: outputs.collect::<Result<_, _>>()?,
            shape: self.shape,
        })
    }
}
