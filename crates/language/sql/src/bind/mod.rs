//! Turns the parser's expressions into typed ones: resolves names, chooses operators, adds casts
//! and folds constants.
//!
//! No expression that leaves here is deeper than [`MAX_DEPTH`], so the rest of the engine may walk one
//! recursively. Size needs its own bound because BETWEEN, NULLIF and subqueries copy their operands,
//! which doubles it at each level.

mod accepted;
mod aggregates;
mod calls;
mod casts;
mod composed;
mod composites;
mod decimals;
mod forms;
mod functions;
mod json;
mod literals;
mod operators;
mod overloads;
mod promotion;
mod query;
mod scope;
mod signatures;
mod slots;
mod term;
mod using;

use sqlparser::ast;

pub use accepted::{Accepted, accepted};
pub use aggregates::AggregateCall;
pub(crate) use aggregates::FIRST_AGGREGATE;
use operators::equal;
pub(crate) use query::{
    BoundView, Copies, Label, all_expressions, bind_groups, bind_query, bind_view, bind_with_slots,
    infer_parameters, returns_set,
};
pub(crate) use scope::Named;
use scope::{Scope, referred_output};
pub(crate) use signatures::name_of_operator;
pub(crate) use slots::Slots;
pub use slots::{Constant, ConstantKind};
use term::Term;
use using::{merged_column, shows_right};

use crate::{Expr, SqlError, Type, Value, effort};

const MAX_DEPTH: usize = 100;

/// The most nodes in a query's clauses, each counted once for every expression that it is part of.
const MAX_WORK: usize = 200_000;
const TEXT_BYTES_PER_WORK: usize = 1024;

/// In a view, the binder writes `now()` as this column, beyond any real one.
pub(crate) const NOW: usize = FIRST_AGGREGATE - 1;

/// Takes the expressions that depend on the query around them. A constant is bound without one.
trait Extension {
    /// `None` leaves `written`, which is nested `depth` deep, to the binder.
    fn bind(&mut self, written: &ast::Expr, depth: usize) -> Result<Option<Term>, SqlError>;

    /// Has the last word on a term that was left to the binder.
    fn finish(&mut self, written: &ast::Expr, term: Term) -> Result<Term, SqlError>;

    /// The names of the innermost query.
    fn scope(&self) -> &Scope;

    /// Checks the value of an IN list, with the several items that are given one type with it.
    fn check_list(&mut self, sought: &Term, items: &[&Term]) -> Result<(), SqlError>;
}

/// How much of [`MAX_WORK`] a node takes. Folding a large constant takes time and memory, and a
/// definition is bound again by every node that reads the log.
fn weight(node: &Expr) -> usize {
    1 + match node {
        Expr::Literal(Value::Text(text), _) => text.len() / TEXT_BYTES_PER_WORK,
        Expr::Literal(Value::Array(items), _) => items.len() / 32,
        Expr::Literal(Value::LongDecimal(number), _) => {
            number.length().max(number.scale) as usize / 8
        }
        _ => 0,
    }
}

/// Refuses expressions that were put together from bound ones, if the binder would have refused them.
pub(crate) fn check_size<'a>(all: impl IntoIterator<Item = &'a Expr>) -> Result<(), SqlError> {
    let scope = Scope::default();
    let mut binder = Binder::new(&scope);
    all.into_iter().try_for_each(|expr| binder.admit(expr))
}

/// Binds the expressions of one query.
pub(crate) struct Binder<'a> {
    scope: &'a Scope,
    extension: Option<&'a mut dyn Extension>,

    depth: usize,
    work: usize,
}

impl<'a> Binder<'a> {
    pub fn new(scope: &'a Scope) -> Self {
        Self {
            scope,
            extension: None,

            depth: 0,
            work: 0,
        }
    }

    /// The microseconds of a constant interval.
    pub fn duration(written: &ast::Expr, place: &str) -> Result<Value, SqlError> {
        match Self::constant(written, Type::Interval, place)? {
            Value::Interval(interval) => Value::exact(Some(interval.span()), Type::BigInt),
            other => Ok(other),
        }
    }

    /// The value of an expression without columns, converted for storing in `place`.
    pub fn constant(written: &ast::Expr, ty: Type, place: &str) -> Result<Value, SqlError> {
        let term = Binder::new(&Scope::default()).term(written)?;
        term.assign(ty, place)?.eval_constant()
    }

    pub fn scalar(&mut self, written: &ast::Expr) -> Result<Expr, SqlError> {
        let expr = self.term(written)?.settle()?;
        expr.check_constants()?;
        Ok(expr)
    }

    fn term(&mut self, written: &ast::Expr) -> Result<Term, SqlError> {
        if self.depth >= MAX_DEPTH {
            return Err(SqlError::too_complex());
        }
        self.depth += 1;
        let extension = self.extension.as_mut();
        let extended = extension.and_then(|each| each.bind(written, self.depth).transpose());
        let term = extended.unwrap_or_else(|| match (self.form(written)?, &mut self.extension) {
            (term, Some(extension)) => extension.finish(written, term),
            (term, None) => Ok(term),
        });
        self.depth -= 1;
        match &term {
            Ok(Term::Typed(expr, _)) => self.admit(expr)?,
            // A WITH query is bound again at each use, which copies its texts.
            Ok(Term::Untyped(Some(text))) => {
                effort::spend(|| text.len());
                self.work += text.len() / TEXT_BYTES_PER_WORK;
            }
            _ => {}
        }
        term
    }

    fn admit(&mut self, expr: &Expr) -> Result<(), SqlError> {
        let work = expr.nodes().map(weight).sum::<usize>();
        effort::spend(|| effort::NODE * work);
        self.work += work;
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
