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
mod literals;
mod operators;
mod overloads;
mod promotion;
mod query;
mod scope;
mod signatures;
mod term;
mod using;

use sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind};

pub use accepted::{Accepted, accepted};
pub use aggregates::AggregateCall;
pub(crate) use aggregates::{FIRST_AGGREGATE, GREATEST, LEAST, without_aggregates};
pub(crate) use calls::ONE_ROW;
pub(crate) use composites::row_fields;
pub(crate) use operators::equal;
pub(crate) use query::{
    bind_query, check_lists_of_view, has_grouping_sets, infer_parameters, returns_set,
    without_grouping_sets,
};
pub(crate) use scope::{Named, Scope, referred_output};
pub(crate) use signatures::name_of_operator;
use term::Term;
pub(crate) use term::unify_column;
pub(crate) use using::{merged_column, shows_right};

use crate::catalog::MAX_COLUMNS;
use crate::{Expr, SortKey, SqlError, Type, Value, effort, syntax};

const MAX_DEPTH: usize = 100;

/// The most nodes in a query's clauses, each counted once for every expression that it is part of.
const MAX_WORK: usize = 200_000;
const TEXT_BYTES_PER_WORK: usize = 1024;

/// The binder writes `now()` as this column, beyond any real one.
pub(crate) const NOW: usize = FIRST_AGGREGATE - 1;

/// Takes the expressions that a read has and a view does not, such as subqueries.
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
    aggregates: Vec<AggregateCall>,
    allows_now: bool,
    depth: usize,
    work: usize,
}

impl<'a> Binder<'a> {
    pub fn new(scope: &'a Scope) -> Self {
        Self {
            scope,
            extension: None,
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
        match Self::constant(written, Type::Interval, place)? {
            Value::Interval(interval) => Value::exact(Some(interval.span()), Type::BigInt),
            other => Ok(other),
        }
    }

    /// The value of an expression without columns, converted for storing in `place`.
    pub fn constant(written: &ast::Expr, ty: Type, place: &str) -> Result<Value, SqlError> {
        let term = Binder::new(&Scope::default()).term(written)?;
        without_aggregates(term.assign(ty, place)?, place)?.eval_constant()
    }

    /// The distinct aggregates met so far: see [`FIRST_AGGREGATE`].
    pub fn aggregates(&self) -> &[AggregateCall] {
        &self.aggregates
    }

    /// Notes an aggregate, and returns the column that stands for it.
    fn aggregate(&mut self, mut call: AggregateCall) -> Result<Expr, SqlError> {
        call.argument = (call.argument)
            .map(|argument| without_aggregates(argument, "an aggregate's argument"))
            .transpose()?;
        let ty = call.ty;
        let index = crate::position_or_push(&mut self.aggregates, call);
        Ok(Expr::Column(FIRST_AGGREGATE + index, ty))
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
                SelectItem::UnnamedExpr(expr) => {
                    vec![Named::settled(syntax::output_name(expr), self.term(expr)?)?]
                }
                SelectItem::ExprWithAlias { expr, alias } if alias.quote_style != Some('\'') => {
                    vec![Named::settled(syntax::name(alias), self.term(expr)?)?]
                }
                SelectItem::Wildcard(options) if is_plain(options) => self.scope.columns.clone(),
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if is_plain(options) => {
                    self.scope.relation(&syntax::relation_name(name)?)?.to_vec()
                }
                other => return Err(SqlError::unsupported(other)),
            };
            added.iter().try_for_each(|it| it.expr.check_constants())?;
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

    /// What the query's ORDER BY sorts by, where its select list is `items`.
    pub fn sort_terms(
        &mut self,
        query: &ast::Query,
        items: &[Named],
    ) -> Result<Vec<SortKey>, SqlError> {
        let terms = syntax::order_by(query)?.iter().map(|term| {
            syntax::sort_key(term, self.output_or_scalar(&term.expr, items, "ORDER BY")?)
        });
        terms.collect()
    }

    /// A term of `clause`, which may be the name or the number of one of the `items`.
    pub fn output_or_scalar(
        &mut self,
        term: &ast::Expr,
        items: &[Named],
        clause: &str,
    ) -> Result<Expr, SqlError> {
        match referred_output(term, items, clause)? {
            Some(output) => Ok(output.clone()),
            None => self.scalar(term),
        }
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
