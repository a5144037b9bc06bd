//! A view as it was written: its names are resolved and its expressions typed, and that is all.
//!
//! Nothing here knows which conditions join, or where a value is computed. [`compile`](super::compile)
//! decides that for the cluster, and the reference decides it again for itself.

use std::sync::Arc;

use sqlparser::ast;

use super::from::{Join, Sources};
use super::ranges;
use super::ranked::{RankBound, Ranked};
use super::storable::Storable;
use crate::bind::{AggregateCall, Binder, NOW, Named};
use crate::grouping::{Group, grouping};
use crate::{Catalog, Column, Expr, Shape, SqlError, Stream, Type, Value, syntax};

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
    pub fn new(catalog: &Catalog, query: &ast::Query) -> Result<Self, SqlError> {
        if !syntax::is_limited(query) && syntax::is_set_operation(&query.body) {
            return Self::new(catalog, &syntax::select_all(query.clone())?);
        }
        if let ast::SetExpr::Select(select) = &*query.body
            && let Some(qualify) = &select.qualify
        {
            return Self::ranked(catalog, query, select, &RankBound::of(qualify)?);
        }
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
        // A view has no order, but ORDER BY must be valid, and an aggregate in it makes a total.
        let needed = binder.aggregates().len();
        let order = binder.sort_terms(query, &items)?;
        let (shape, keys) = grouping(select, &scope, &mut binder, &items)?;
        let group = Group {
            column_name: &|index| join.sources.column_name(index),
            grouped_by: keys.iter().cloned().enumerate().collect(),
            keys: keys.len(),
        };
        for term in order.iter().filter(|_| shape != Shape::Bag) {
            group.rewrite(&term.expr)?;
        }
        let state = Storable::new(&join.sources, shape, &keys, &binder.aggregates()[..needed]);
        let items = items.into_iter().map(|item| Named {
            expr: state.rewrite(&item.expr),
            ..item
        });
        let (items, having) = (items.collect(), having.map(|having| state.rewrite(&having)));
        let (timed, predicates) = join.predicates.into_iter().partition(ranges::reads_now);
        Ok(Self {
            sources: join.sources,
            predicates,
            timed,
            grouped_by: state.keys,
            aggregates: state.aggregates,
            having,
            items,
            shape,
        })
    }

    /// The names and types of its outputs.
    pub fn columns(&self) -> Vec<Column> {
        self.items.iter().map(Named::column).collect()
    }

    /// For a query in the form that [`super::ranked`] describes.
    fn ranked(
        catalog: &Catalog,
        query: &ast::Query,
        select: &ast::Select,
        bound: &RankBound,
    ) -> Result<Self, SqlError> {
        let constant = |count: &_, clause| Binder::constant(count, Type::BigInt, clause);
        let (limit, offset) = syntax::limit_and_offset(query, constant)?;
        syntax::refuse_foreign_clauses(query)?;
        syntax::refuse_foreign_select_clauses(&ast::Select {
            qualify: None,
            ..select.clone()
        })?;
        let is_grouped = select.having.is_some() || !syntax::group_by(select)?.is_empty();
        let is_plain = limit.is_none() && select.distinct.is_none() && !is_grouped;
        syntax::refuse([(!is_plain, "QUALIFY")])?;
        let mut join = Join::new(catalog);
        let scope = join.add(select)?;
        let binder = &mut Binder::new(&scope);
        let ranked = Ranked::new(binder, &select.projection, bound, offset as u64)?;
        let (timed, predicates) = join.predicates.into_iter().partition(ranges::reads_now);
        Ok(Self {
            sources: join.sources,
            predicates,
            timed,
            grouped_by: ranked.grouped_by,
            aggregates: ranked.aggregates,
            having: ranked.having,
            items: ranked.items,
            shape: ranked.shape,
        })
    }

    /// What each column is computed from. Two columns are the same if these are.
    pub fn values(&self) -> Vec<Expr> {
        self.items.iter().map(|item| item.expr.clone()).collect()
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
