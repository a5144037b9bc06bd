//! Flattens FROM and WHERE into a list of streams and a list of predicates.
//!
//! Only inner joins are allowed, so it does not matter where a predicate was written. Until
//! variables are chosen, expressions are over one wide row: the columns of every source, end to end.

use std::sync::Arc;

use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use crate::bind::{Binder, Named, Scope, equal, merged_column, shows_right};
use crate::catalog::Steps;
use crate::{Catalog, Column, Expr, Operator, SqlError, Stream, syntax};

const MAX_SOURCES: usize = 64;

/// One use of a stream.
pub(super) struct Source {
    pub name: String,
    pub stream: Arc<Stream>,
    /// Where its columns start in the wide row.
    pub first_column: usize,
}

impl Source {
    /// An expression of this source alone, renumbered from the wide row to its stream's columns.
    pub fn localize(&self, expr: &Expr) -> Expr {
        expr.substitute(&mut |index, ty| Expr::Column(index - self.first_column, ty))
    }
}

/// Which sources an expression reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reads {
    Nothing,
    One(usize),
    Several,
}

#[derive(Default)]
pub(super) struct Sources(pub Vec<Source>);

impl Sources {
    pub fn read_by(&self, expr: &Expr) -> Reads {
        let columns = expr.columns();
        match (columns.first(), columns.last()) {
            (Some(&first), Some(&last)) if self.owner(first) == self.owner(last) => {
                Reads::One(self.owner(first))
            }
            (Some(_), _) => Reads::Several,
            (None, _) => Reads::Nothing,
        }
    }

    /// The source and the column at an index of the wide row.
    pub fn column(&self, index: usize) -> (&Source, &Column) {
        let source = &self.0[self.owner(index)];
        (source, &source.stream.columns[index - source.first_column])
    }

    pub fn column_name(&self, index: usize) -> String {
        let (source, column) = self.column(index);
        format!("{}.{}", source.name, column.name)
    }

    fn owner(&self, column: usize) -> usize {
        self.0
            .partition_point(|source| source.first_column <= column)
            - 1
    }
}

/// The streams and predicates of a query, those of its subqueries included.
pub(super) struct Join<'a> {
    pub catalog: &'a Catalog,
    pub sources: Sources,
    pub predicates: Vec<Expr>,
}

impl<'a> Join<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        Self {
            catalog,
            sources: Sources::default(),
            predicates: Vec::new(),
        }
    }

    /// Adds the FROM and WHERE clauses of `select`, and returns the names that they provide.
    pub fn add(&mut self, select: &ast::Select) -> Result<Scope, SqlError> {
        syntax::refuse([(select.from.is_empty(), "a view without FROM")])?;
        let mut scope = Scope::default();
        for table in &select.from {
            match syntax::copies(table) {
                Some(count) => self.repeat(&Binder::new(&scope).scalar(count)?)?,
                None => scope.extend(self.joined(table)?)?,
            }
        }
        if let Some(predicate) = &select.selection {
            self.require(&scope, predicate, "WHERE")?;
        }
        Ok(scope)
    }

    fn require(
        &mut self,
        scope: &Scope,
        predicate: &ast::Expr,
        clause: &str,
    ) -> Result<(), SqlError> {
        self.predicates.extend(
            Binder::with_now(scope)
                .predicate(predicate, clause)?
                .flatten(Operator::And),
        );
        Ok(())
    }

    fn joined(&mut self, table: &ast::TableWithJoins) -> Result<Scope, SqlError> {
        let mut scope = self.factor(&table.relation)?;
        for join in &table.joins {
            let constraint = inner_constraint(join)?;
            let right = self.factor(&join.relation)?;
            let shared = scope.shared_names(constraint, &right)?;
            self.merge(&mut scope, right, &shared)?;
            if let JoinConstraint::On(predicate) = constraint {
                self.require(&scope, predicate, "JOIN/ON")?;
            }
        }
        Ok(scope)
    }

    /// Joins two scopes on the `shared` names, each of which becomes one column at the front.
    fn merge(&mut self, left: &mut Scope, right: Scope, shared: &[String]) -> Result<(), SqlError> {
        let mut merged = Vec::new();
        for name in shared {
            let sides = [left.column(None, name)?, right.column(None, name)?].map(Named::clone);
            let columns = sides.each_ref().map(Named::column);
            let ty = columns[0].ty.common(columns[1].ty).unwrap_or(columns[0].ty);
            self.predicates
                .push(equal(sides[0].term(), sides[1].term())?);
            let shown = &sides[usize::from(shows_right(&columns, ty))];
            merged.push(merged_column(&sides, shown.expr.clone().cast(ty)));
        }
        left.join(right, merged)
    }

    fn factor(&mut self, factor: &TableFactor) -> Result<Scope, SqlError> {
        match factor {
            TableFactor::NestedJoin {
                table_with_joins,
                alias: None,
            } => self.joined(table_with_joins),
            TableFactor::Derived {
                lateral: false,
                subquery,
                alias,
                sample: None,
            } => {
                let columns = self.subquery(subquery)?;
                if let Some(alias) = alias
                    && syntax::is_set_operation(&subquery.body)
                    && let [earlier @ .., union] = &mut self.sources.0[..]
                {
                    let is_taken = |name: &str| earlier.iter().any(|it| it.name == name);
                    union.name = super::unique(syntax::name(&alias.name), is_taken);
                }
                Scope::of(
                    format!("subquery {}", self.sources.0.len()),
                    alias.as_ref(),
                    columns,
                )
            }
            other => {
                let (name, alias) = syntax::table(other)?;
                let columns = self.source(&name, alias)?;
                Scope::of(name, alias, columns)
            }
        }
    }

    /// A subquery that only joins, filters and computes is part of the enclosing join.
    pub fn subquery(&mut self, query: &ast::Query) -> Result<Vec<Named>, SqlError> {
        match &*query.body {
            ast::SetExpr::SetOperation { .. } => return self.union(query),
            ast::SetExpr::Query(inner) if syntax::is_bare(query) => return self.subquery(inner),
            _ => {}
        }
        let select = syntax::select(query)?;
        let scope = self.add(select)?;
        let mut binder = Binder::new(&scope);
        let outputs = binder.select_list(&select.projection)?;
        binder.sort_terms(query, &outputs)?;
        syntax::refuse([
            (
                !binder.aggregates().is_empty() || select.having.is_some(),
                "an aggregate in a subquery",
            ),
            (
                !syntax::group_by(select)?.is_empty(),
                "GROUP BY in a subquery",
            ),
            (syntax::is_distinct(select), "DISTINCT in a subquery"),
            (syntax::is_limited(query), "LIMIT or OFFSET in a subquery"),
        ])?;
        Ok(outputs)
    }

    fn source(
        &mut self,
        stream: &str,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Vec<Named>, SqlError> {
        let stream = match self.catalog.view(stream) {
            Some(view) => Arc::new(view.as_stream()),
            None => self.catalog.require_stream(stream)?.clone(),
        };
        self.push(stream, alias)
    }

    /// Adds a source, and returns its columns.
    pub fn push(
        &mut self,
        stream: Arc<Stream>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Vec<Named>, SqlError> {
        let sources = &mut self.sources.0;
        if sources.len() == MAX_SOURCES {
            return Err(SqlError::unsupported(format_args!(
                "a join of more than {MAX_SOURCES} streams"
            )));
        }
        let name = alias.map_or_else(|| stream.name.clone(), |alias| syntax::name(&alias.name));
        let name = super::unique(name, |name| {
            sources.iter().any(|source| source.name == name)
        });
        let first_column = sources
            .last()
            .map_or(0, |last| last.first_column + last.stream.columns.len());
        let columns = Named::columns(&stream.columns, first_column);
        sources.push(Source {
            name,
            stream,
            first_column,
        });
        Ok(columns)
    }
}

fn inner_constraint(join: &ast::Join) -> Result<&JoinConstraint, SqlError> {
    match &join.join_operator {
        JoinOperator::Join(JoinConstraint::None) | JoinOperator::Inner(JoinConstraint::None) => {
            Err(SqlError::syntax("JOIN needs ON or USING"))
        }
        JoinOperator::Join(constraint)
        | JoinOperator::Inner(constraint)
        | JoinOperator::CrossJoin(constraint) => Ok(constraint),
        _ => Err(SqlError::unsupported(join.to_string().trim())),
    }
}
