//! Compiles a UNION ALL in FROM to one source, which is a [union](crate::union).
//!
//! Each operand must filter and compute over one relation, and those relations must be all logged
//! or all derived. The lowering has made an inner view of any operand that is not so.

use std::sync::Arc;

use sqlparser::ast::{self, SetExpr};

use super::from::{Join, Source};
use super::ranges::reads_now;
use crate::bind::{Binder, Named, Scope, check_size, unify_column};
use crate::{Branch, Catalog, Column, Expr, Operator, SqlError, Stream, position_or_push, syntax};

const MAX_BRANCHES: usize = 256;

/// One operand. Its expressions are over the columns of `stream`, which may be a union.
struct Operand {
    stream: Arc<Stream>,
    predicates: Vec<Expr>,
    outputs: Vec<Named>,
    /// The positions of the outputs that were written without a type.
    untyped: Vec<usize>,
}

impl Operand {
    fn new(catalog: &Catalog, body: &SetExpr) -> Result<Self, SqlError> {
        let mut join = Join::new(catalog);
        let outputs = join.subquery(&syntax::query_of(body.clone()))?;
        let ([Source { stream, .. }], false) =
            (&join.sources.0[..], join.predicates.iter().any(reads_now))
        else {
            return Err(SqlError::unsupported("a join or now() in this UNION ALL"));
        };
        let untyped = syntax::untyped_outputs(body, outputs.len()).into_iter();
        Ok(Self {
            stream: stream.clone(),
            predicates: join.predicates,
            untyped: untyped.map(|(position, _)| position).collect(),
            outputs,
        })
    }

    /// Its branches, with the columns of a nested union replaced by what that computes them from.
    fn branches(self) -> Result<Vec<Branch>, SqlError> {
        let columns = Named::columns(&self.stream.columns, 0).into_iter();
        let whole = [Branch {
            stream: self.stream.clone(),
            filter: None,
            outputs: columns.map(|column| column.expr).collect(),
            copies: None,
        }];
        let inner = match self.stream.is_union() {
            true => &self.stream.branches[..],
            false => &whole,
        };
        let compose = |inner: &Branch| {
            let composed = |expr: &Expr| {
                let expr = expr.substitute(&mut |column, _| inner.outputs[column].clone());
                check_size([&expr]).map(|()| expr)
            };
            let earlier = inner.filter.iter().flat_map(Expr::conjuncts).cloned();
            let filters = earlier.map(Ok).chain(self.predicates.iter().map(composed));
            let outputs = self.outputs.iter().map(|output| composed(&output.expr));
            Ok(Branch {
                stream: inner.stream.clone(),
                filter: Expr::connect(Operator::And, filters.collect::<Result<_, _>>()?),
                outputs: outputs.collect::<Result<_, _>>()?,
                copies: inner.copies,
            })
        };
        inner.iter().map(compose).collect()
    }
}

/// Whether `body` reads derived rows, or `None` if it cannot be an operand as it is.
pub(crate) fn is_derived_operand(catalog: &Catalog, body: &SetExpr) -> Option<bool> {
    Some(Operand::new(catalog, body).ok()?.stream.is_signed)
}

impl Join<'_> {
    /// Adds the union of `query`, whose body is a set operation, and returns its columns.
    pub(super) fn union(&mut self, query: &ast::Query) -> Result<Vec<Named>, SqlError> {
        syntax::refuse_foreign_clauses(query)?;
        syntax::refuse([(syntax::is_limited(query), "LIMIT or OFFSET in a subquery")])?;
        let bodies = syntax::union_operands(&query.body);
        if let (SetExpr::SetOperation { op, .. }, [_]) = (&*query.body, &bodies[..]) {
            return Err(SqlError::unsupported(op));
        }
        let operands = bodies.iter().map(|body| Operand::new(self.catalog, body));
        let mut operands: Vec<_> = operands.collect::<Result<_, _>>()?;
        let columns = unify(&mut operands)?;
        let mut branches = Vec::new();
        for operand in operands {
            branches.extend(operand.branches()?);
            if branches.len() > MAX_BRANCHES {
                let what = format_args!("a union of more than {MAX_BRANCHES} queries");
                return Err(SqlError::unsupported(what));
            }
            check_size(branches.iter().flat_map(Branch::expressions))?;
        }
        let outputs = self.push(Arc::new(union_of(columns, branches)?), None)?;
        Binder::new(&Scope::default()).sort_terms(query, &outputs)?;
        Ok(outputs)
    }

    /// Repeats each row of the last source as often as `count` says, which is one of its columns.
    pub(super) fn repeat(&mut self, count: &Expr) -> Result<(), SqlError> {
        let misplaced = || SqlError::unsupported("generate_series in FROM");
        let source = self.sources.0.last_mut().ok_or_else(misplaced)?;
        let copies = (count.as_column()).and_then(|at| at.checked_sub(source.first_column));
        let stream = source.stream.clone();
        if copies.is_none() || !stream.is_signed || stream.is_union() {
            return Err(misplaced());
        }
        let outputs = Named::columns(&stream.columns, 0).into_iter();
        let branch = Branch {
            stream: stream.clone(),
            filter: None,
            outputs: outputs.map(|column| column.expr).collect(),
            copies,
        };
        source.stream = Arc::new(union_of(stream.columns.clone(), vec![branch])?);
        Ok(())
    }
}

/// Converts the operands' outputs to one type for each position, and returns the union's columns.
fn unify(operands: &mut [Operand]) -> Result<Vec<Column>, SqlError> {
    let width = operands.first().map_or(0, |first| first.outputs.len());
    if operands.iter().any(|it| it.outputs.len() != width) {
        let detail = "each UNION query must have the same number of columns";
        return Err(SqlError::syntax(detail));
    }
    for position in 0..width {
        let written = (operands.iter()).map(|it| {
            let is_untyped = it.untyped.contains(&position);
            (it.outputs[position].term(), is_untyped)
        });
        let (unified, declared) = unify_column(written, "UNION")?;
        for (operand, expr) in operands.iter_mut().zip(unified) {
            operand.outputs[position].expr = expr;
            operand.outputs[position].declared = declared;
        }
    }
    let first = operands.iter().take(1).flat_map(|first| &first.outputs);
    Ok(first.map(Named::column).collect())
}

fn union_of(columns: Vec<Column>, branches: Vec<Branch>) -> Result<Stream, SqlError> {
    let is_signed = branches.iter().any(|it| it.stream.is_signed);
    let is_mixed = branches.iter().any(|it| it.stream.is_signed != is_signed);
    syntax::refuse([(is_mixed, "a stream beside a view in this UNION ALL")])?;
    let mut names = Vec::new();
    for branch in &branches {
        position_or_push(&mut names, branch.stream.name.as_str());
    }
    Ok(Stream {
        id: 0,
        name: names.join("+"),
        columns,
        lengths: Vec::new(),
        mapping: Default::default(),
        topic: None,
        retention_micros: None,
        past: Default::default(),
        is_signed,
        has_small_weights: (branches.iter())
            .all(|it| it.stream.has_small_weights && it.copies.is_none()),
        table: None,
        sql: String::new(),
        branches,
    })
}
