//! Turns the parser's expressions into typed ones: resolves names, chooses operators, adds casts
//! and folds constants.
//!
//! No expression that leaves here is deeper than [`MAX_DEPTH`], so the rest of the engine may walk one
//! recursively. Size needs its own bound because BETWEEN, NULLIF and subqueries copy their operands,
//! which doubles it at each level.

mod aggregates;
mod calls;
mod forms;
mod functions;
mod interval;
mod literals;
mod operators;
mod scope;
mod term;

use sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind};

pub use aggregates::AggregateCall;
pub(crate) use aggregates::{FIRST_AGGREGATE, without_aggregates};
use interval::Interval;
pub(crate) use operators::equal;
pub(crate) use scope::{Named, Scope, output_named, output_numbered};
use term::Term;

use crate::catalog::MAX_COLUMNS;
use crate::{Expr, SqlError, Type, Value, syntax};

const MAX_DEPTH: usize = 100;

/// The most nodes in a query's clauses, each counted once for every expression that it is part of.
const MAX_WORK: usize = 200_000;

/// The binder writes `now()` as this column, beyond any real one.
pub(crate) const NOW: usize = FIRST_AGGREGATE - 1;

/// Binds the expressions of one query.
pub(crate) struct Binder<'a> {
    scope: &'a Scope,
    aggregates: Vec<AggregateCall>,
    allows_now: bool,
    depth: usize,
    work: usize,
}

impl<'a> Binder<'a> {
    pub fn new(scope: &'a Scope) -> Self {
        Self {
            scope,
            aggregates: Vec::new(),
            allows_now: false,
            depth: 0,
            work: 0,
        }
    }

    /// A binder for the conditions of a view's join, the only place for `now()`.
    pub fn with_now(scope: &'a Scope) -> Self {
        Self {
            allows_now: true,
            ..Self::new(scope)
        }
    }

    /// The microseconds of a constant interval.
    pub fn duration(written: &ast::Expr, place: &str) -> Result<Value, SqlError> {
        let term = Binder::new(&Scope::default()).term(written)?;
        without_aggregates(term.interval()?.length(), place)?.eval(&[])
    }

    /// The value of an expression without columns, converted for storing in `place`.
    pub fn constant(written: &ast::Expr, ty: Type, place: &str) -> Result<Value, SqlError> {
        let term = Binder::new(&Scope::default()).term(written)?;
        without_aggregates(term.assign(ty, place)?, place)?.eval(&[])
    }

    /// The distinct aggregates met so far: see [`FIRST_AGGREGATE`].
    pub fn aggregates(&self) -> &[AggregateCall] {
        &self.aggregates
    }

    pub fn scalar(&mut self, written: &ast::Expr) -> Result<Expr, SqlError> {
        let expr = self.term(written)?.settle()?;
        expr.check_constants()?;
        Ok(expr)
    }

    pub fn having(&mut self, select: &ast::Select) -> Result<Option<Expr>, SqlError> {
        let having = select.having.as_ref();
        having
            .map(|having| self.condition(having, "HAVING"))
            .transpose()
    }

    /// A boolean, which may use aggregates.
    fn condition(&mut self, written: &ast::Expr, clause: &str) -> Result<Expr, SqlError> {
        let expr = self.term(written)?.condition(clause)?;
        expr.check_constants()?;
        Ok(expr)
    }

    /// A boolean of a single row.
    pub fn predicate(&mut self, written: &ast::Expr, clause: &str) -> Result<Expr, SqlError> {
        without_aggregates(self.condition(written, clause)?, clause)
    }

    pub fn select_list(&mut self, items: &[SelectItem]) -> Result<Vec<Named>, SqlError> {
        let mut outputs = Vec::new();
        for item in items {
            let is_plain =
                |options: &ast::WildcardAdditionalOptions| options.to_string().is_empty();
            let added = match item {
                SelectItem::UnnamedExpr(expr) => vec![Named {
                    name: syntax::output_name(expr),
                    expr: self.scalar(expr)?,
                }],
                SelectItem::ExprWithAlias { expr, alias } => vec![Named {
                    name: syntax::name(alias),
                    expr: self.scalar(expr)?,
                }],
                SelectItem::Wildcard(options) if is_plain(options) => self.scope.columns.clone(),
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if is_plain(options) => {
                    self.scope.relation(&syntax::relation_name(name)?)?.to_vec()
                }
                other => return Err(SqlError::unsupported(other)),
            };
            added
                .iter()
                .try_for_each(|output| self.admit(&output.expr))?;
            outputs.extend(added);
            if outputs.len() > MAX_COLUMNS {
                return Err(SqlError::too_complex());
            }
        }
        Ok(outputs)
    }

    fn term(&mut self, written: &ast::Expr) -> Result<Term, SqlError> {
        if self.depth == MAX_DEPTH {
            return Err(SqlError::too_complex());
        }
        self.depth += 1;
        let term = self.form(written);
        self.depth -= 1;
        if let Ok(Term::Typed(expr) | Term::Interval(Interval { micros: expr, .. })) = &term {
            self.admit(expr)?;
        }
        term
    }

    fn admit(&mut self, expr: &Expr) -> Result<(), SqlError> {
        self.work += expr.nodes().count();
        if self.work > MAX_WORK || expr.depth() > MAX_DEPTH {
            return Err(SqlError::too_complex());
        }
        Ok(())
    }

    fn terms<'e>(
        &mut self,
        written: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Vec<Term>, SqlError> {
        written.into_iter().map(|expr| self.term(expr)).collect()
    }
}
