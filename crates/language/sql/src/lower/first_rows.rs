//! LIMIT, DISTINCT ON and a bounded rank. Each asks for the first rows of every group, and is brought
//! to the one form that [`compile::ranked`](crate::compile) takes.
//!
//! A query that has several of them loses the outermost first, and the rest go with its base. A view
//! that keeps more than one row of a group cannot be read, so it is always an inner view.

use sqlparser::ast::{self, Distinct, SetExpr, TableFactor};

use super::names::keep_one_group;
use super::split::{BASE, Base, Split, item_expr, item_name, listed};
use super::{Lowering, parse, quoted};
use crate::bind::{Binder, Named, referred_output};
use crate::compile::RankBound;
use crate::{Expr, RankFunction, SqlError, Type, syntax};

/// Which rows are wanted.
struct Request {
    function: RankFunction,
    /// Whether the partition is that of DISTINCT ON, with which the order must then start.
    is_distinct_on: bool,
    partition: Vec<Term>,
    order: Vec<(Term, ast::OrderByOptions)>,
    /// The greatest rank that is wanted, and how many rows are then skipped.
    limit: u64,
    offset: u64,
}

/// A term of ORDER BY, PARTITION BY or DISTINCT ON.
enum Term {
    /// A column that was added to the base.
    Added(Box<ast::Expr>),
    /// The name or the number of one of the query's columns.
    Output(Box<ast::Expr>),
}

/// What stands for the rank in a select list, until its window has been written.
const RANK: &str = "#rank";

impl Lowering<'_> {
    /// Lowers the whole of `query` if it has one of these clauses, and says whether it did.
    #[inline(never)]
    pub(super) fn first_rows(&mut self, query: &mut ast::Query) -> Result<bool, SqlError> {
        remove_parentheses(query)?;
        keep_one_group(query);
        if is_ranked(query) {
            return Ok(true);
        }
        let Some((request, split, around)) = outermost(query)? else {
            return Ok(false);
        };
        let mut base = self.base(split, &around)?;
        let call = request.call(&base)?;
        for (_, text) in base.outputs.iter_mut().filter(|(_, text)| text == RANK) {
            text.clone_from(&call);
        }
        let Request { limit, offset, .. } = request;
        let qualify = format!("QUALIFY {call} <= {limit}");
        let is_single = (request.function, limit, offset) == (RankFunction::RowNumber, 1, 0);
        let (list, from) = (base.select_list(), base.subquery());
        *query = parse(&format!(
            "SELECT {list} FROM {from} {qualify} OFFSET {offset}"
        ))?;
        self.subqueries_in_from(query)?;
        if !is_single {
            let view = self.inner_view(query)?;
            let item = |(column, (name, _)): (&crate::Column, &(String, String))| {
                format!("{} AS {}", quoted(&column.name), quoted(name))
            };
            let list = listed(view.columns.iter().zip(&base.outputs).map(item));
            *query = parse(&format!("SELECT {list} FROM {}", quoted(&view.name)))?;
        }
        Ok(true)
    }
}

/// Whether this rule wrote the query, which then has to be a view of its own.
pub(super) fn is_ranked(query: &ast::Query) -> bool {
    let SetExpr::Select(select) = &*query.body else {
        return false;
    };
    let alias = select.from.first().and_then(|from| match &from.relation {
        TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } => alias.as_ref(),
        _ => None,
    });
    select.qualify.is_some() && alias.is_some_and(|alias| alias.name.value == BASE)
}

/// As in PostgreSQL, ORDER BY and LIMIT after a query in parentheses belong to that query.
pub(super) fn remove_parentheses(query: &mut ast::Query) -> Result<(), SqlError> {
    while let SetExpr::Query(inner) = &mut *query.body {
        syntax::refuse_foreign_clauses(inner)?;
        let is_limited = query.limit_clause.is_some() || query.fetch.is_some();
        if (is_limited && syntax::is_limited(inner))
            || (query.order_by.is_some() && inner.order_by.is_some())
        {
            return Err(SqlError::syntax(
                "multiple ORDER BY or LIMIT clauses not allowed",
            ));
        }
        query.order_by = query.order_by.take().or(inner.order_by.take());
        query.limit_clause = query.limit_clause.take().or(inner.limit_clause.take());
        query.fetch = query.fetch.take().or(inner.fetch.take());
        query.body = inner.body.clone();
    }
    Ok(())
}

pub(super) fn row_limits(query: &ast::Query) -> Result<(Option<usize>, usize), SqlError> {
    syntax::limit_and_offset(query, |count, clause| {
        Binder::constant(count, Type::BigInt, clause)
    })
}

/// What the outermost of these clauses asks for, the rest of the SELECT, and the rest of the query.
fn outermost(query: &mut ast::Query) -> Result<Option<(Request, Split, ast::Query)>, SqlError> {
    let (limit, offset) = row_limits(query)?;
    let with_ties = query.fetch.take().is_some_and(|fetch| fetch.with_ties);
    query.limit_clause = None;
    syntax::refuse([(
        limit.is_none() && offset > 0,
        "in a view, OFFSET without LIMIT",
    )])?;
    let select = match &*query.body {
        SetExpr::Select(select) if limit.is_some() || has_ranking_clause(select) => select.clone(),
        body if limit.is_some() => match *parse(&format!("SELECT * FROM ({body}) AS rows"))?.body {
            SetExpr::Select(select) => select,
            _ => return Err(SqlError::internal("a SELECT is not one")),
        },
        _ => return Ok(None),
    };
    let (order, mut split) = (syntax::order_by(query)?, Split::new(*select));
    let mut around = ast::Query {
        order_by: None,
        ..query.clone()
    };
    let mut request = Request {
        function: RankFunction::RowNumber,
        is_distinct_on: false,
        partition: Vec::new(),
        order: Vec::new(),
        limit: 1,
        offset: 0,
    };
    if let Some(limit) = limit {
        if with_ties && order.is_empty() {
            let message = "WITH TIES cannot be specified without ORDER BY clause";
            return Err(SqlError::syntax(message));
        }
        if with_ties {
            request.function = RankFunction::Rank;
        }
        request.limit = if limit == 0 {
            0
        } else {
            (limit + offset) as u64
        };
        request.offset = offset as u64;
        request.order_by(order, |term| split.term(term))?;
        if matches!(split.select.distinct, Some(Distinct::On(_))) {
            around.order_by.clone_from(&query.order_by);
        }
    } else if let Some(Distinct::On(keys)) = split.select.distinct.clone() {
        (split.select.distinct, request.is_distinct_on) = (None, true);
        request.partition = keys.iter().map(|key| split.term(key)).collect();
        request.order_by(order, |term| split.term(term))?;
    } else if let Some(qualify) = split.select.qualify.take() {
        syntax::refuse([(syntax::is_distinct(&split.select), "QUALIFY")])?;
        request.rank_by(&RankBound::of(&qualify)?, &mut split)?;
    }
    Ok(Some((request, split, around)))
}

fn has_ranking_clause(select: &ast::Select) -> bool {
    select.qualify.is_some() || matches!(select.distinct, Some(Distinct::On(_)))
}

impl Split {
    /// A term of ORDER BY or DISTINCT ON, in which an output's name hides an input's.
    fn term(&mut self, written: &ast::Expr) -> Term {
        let name = syntax::bare_name(written);
        let is_named = |item| name.is_some() && item_name(item) == name;
        // Among no outputs, a number or any other constant is an error.
        let is_number = referred_output(written, &[], "ORDER BY").is_err();
        match is_number || self.select.projection.iter().any(is_named) {
            true => Term::Output(Box::new(written.clone())),
            false => Term::Added(Box::new(self.column(written))),
        }
    }
}

impl Request {
    fn order_by(
        &mut self,
        terms: &[ast::OrderByExpr],
        mut resolve: impl FnMut(&ast::Expr) -> Term,
    ) -> Result<(), SqlError> {
        for term in terms {
            syntax::refuse([(term.with_fill.is_some(), "WITH FILL")])?;
            self.order.push((resolve(&term.expr), term.options));
        }
        Ok(())
    }

    fn rank_by(&mut self, bound: &RankBound, split: &mut Split) -> Result<(), SqlError> {
        for place in 0..split.select.projection.len() {
            if item_expr(&split.select.projection[place]).map(syntax::unnested) == Some(bound.call)
            {
                split.lift(place, RANK.into());
            }
        }
        let mut added = |value: &ast::Expr| Term::Added(Box::new(split.column(value)));
        self.partition = bound.window.partition_by.iter().map(&mut added).collect();
        (self.function, self.limit) = (bound.function, bound.limit);
        self.order_by(&bound.window.order_by, added)
    }

    /// The call of the window function, over the base.
    fn call(&self, base: &Base) -> Result<String, SqlError> {
        let text = |term: &Term| match term {
            Term::Added(column) => Ok(column.to_string()),
            Term::Output(term) => base.output(term),
        };
        let partition: Vec<_> = self.partition.iter().map(text).collect::<Result<_, _>>()?;
        let order = self.order.iter().map(|(term, _)| text(term));
        let order: Vec<_> = order.collect::<Result<_, _>>()?;
        let is_among = |terms: &[String], term| terms.iter().any(|it| base.is_same(it, term));
        let leading = order
            .iter()
            .take_while(|it| is_among(&partition, it))
            .count();
        let all_lead = partition.iter().all(|it| is_among(&order[..leading], it));
        if self.is_distinct_on && leading < order.len() && !all_lead {
            let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
            return Err(SqlError::new("42P10", message));
        }
        let ways = self.order.iter().map(|(_, way)| way);
        let order = Vec::from_iter(
            order
                .iter()
                .zip(ways)
                .map(|(term, way)| format!("{term}{way}")),
        );
        let clause = |words: &str, terms: Vec<String>| match terms.is_empty() {
            true => String::new(),
            false => format!("{words} {} ", listed(terms)),
        };
        let (partition, order) = (clause("PARTITION BY", partition), clause("ORDER BY", order));
        Ok(format!(
            "{}() OVER ({partition}{order})",
            self.function.name()
        ))
    }
}

impl Base {
    /// The text of the output that `term` names or numbers.
    fn output(&self, term: &ast::Expr) -> Result<String, SqlError> {
        let named =
            |((name, _), value): (&(String, String), &Expr)| Named::new(name, value.clone());
        let named = Vec::from_iter(self.outputs.iter().zip(&self.values).map(named));
        let value = referred_output(term, &named, "ORDER BY")?;
        let is_it = |output: &Named| value.is_some_and(|it| std::ptr::eq(it, &output.expr));
        let found = named.iter().position(is_it);
        let found = found.ok_or_else(|| SqlError::internal("an output has gone"))?;
        Ok(self.outputs[found].1.clone())
    }
}
