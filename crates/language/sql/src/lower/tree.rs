//! Walks and prints the parser's trees, for rules that take a query apart.
//!
//! Each type of visitor compiles to its own copy of the parser's whole walk, which takes about half a
//! minute to optimise. So the visitors here take their functions by `dyn`, and rules should use these.

use std::fmt::{self, Display};
use std::ops::ControlFlow;

use sqlparser::ast::{
    self, BinaryOperator, Expr, SelectItem, SetExpr, TableFactor, Visit, VisitMut, VisitorMut,
};

use super::quoted;
use crate::bind::AggregateCall;
use crate::{SqlError, syntax, tokens, walk};

/// A column with the name of its relation. Every column is written so once its query has been
/// [qualified](super::names).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reference {
    pub relation: String,
    pub column: String,
}

impl Reference {
    pub fn new(relation: &str, column: &str) -> Self {
        Self {
            relation: relation.into(),
            column: column.into(),
        }
    }

    pub fn of(expr: &Expr) -> Option<Self> {
        match expr {
            Expr::CompoundIdentifier(parts) if let [relation, column] = &parts[..] => {
                Some(Self::new(&syntax::name(relation), &syntax::name(column)))
            }
            _ => None,
        }
    }

    pub fn expr(&self) -> Expr {
        Expr::CompoundIdentifier(vec![quoted(&self.relation), quoted(&self.column)])
    }
}

impl Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.expr().fmt(f)
    }
}

/// Offers each *free* reference to `replace`: one to a relation that no query within `node` has.
pub(super) fn substitute(
    node: &mut impl VisitMut,
    mut replace: impl FnMut(Reference) -> Option<Expr>,
) {
    struct Substitution<'a> {
        bound: Vec<Vec<String>>,
        replace: &'a mut dyn FnMut(Reference) -> Option<Expr>,
    }
    impl VisitorMut for Substitution<'_> {
        type Break = ();

        fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
            let selects = selects(&query.body).into_iter();
            let factors = selects.flat_map(|select| &select.from).flat_map(factors);
            self.bound.push(factors.filter_map(relation_name).collect());
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
            self.bound.pop();
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if let Some(reference) = Reference::of(expr)
                && !self.bound.iter().any(|it| it.contains(&reference.relation))
                && let Some(replacement) = (self.replace)(reference)
            {
                *expr = replacement;
            }
            ControlFlow::Continue(())
        }
    }
    let (bound, replace) = (Vec::new(), &mut replace);
    let _ = walk::nodes_mut(node, &mut Substitution { bound, replace });
}

/// Replaces each free reference that is listed in `from` by the same item of `to`.
pub(super) fn rename(node: &mut impl VisitMut, from: &[Reference], to: &[Expr]) {
    substitute(node, |found| {
        to.get(from.iter().position(|it| *it == found)?).cloned()
    });
}

/// Each use of a free reference.
pub(super) fn references(node: &(impl VisitMut + Clone)) -> Vec<Reference> {
    let mut found = Vec::new();
    substitute(&mut node.clone(), |reference| {
        found.push(reference);
        None
    });
    found
}

/// Calls `each` on the outermost expressions within `node`, apart from those of its subqueries.
pub(super) fn outermost(
    node: &mut impl VisitMut,
    mut each: impl FnMut(&mut Expr) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    Outermost::walk(node, false, &mut each)
}

/// Calls `each` on the operands of `expr`. A subquery is not an expression, so it is none of them.
pub(super) fn operands(
    expr: &mut Expr,
    mut each: impl FnMut(&mut Expr) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    Outermost::walk(expr, true, &mut each)
}

type Each<'a> = &'a mut dyn FnMut(&mut Expr) -> Result<(), SqlError>;

struct Outermost<'a> {
    skips_next: bool,
    queries: usize,
    /// The parser's visitor always descends, so an expression is lifted out while it passes.
    lifted: Option<Expr>,
    each: Each<'a>,
}

impl<'a> Outermost<'a> {
    fn walk(node: &mut impl VisitMut, skips_next: bool, each: Each<'a>) -> Result<(), SqlError> {
        let outcome = walk::nodes_mut(
            node,
            &mut Self {
                skips_next,
                queries: 0,
                lifted: None,
                each,
            },
        );
        outcome.break_value().map_or(Ok(()), Err)
    }
}

impl VisitorMut for Outermost<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<SqlError> {
        self.queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<SqlError> {
        self.queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        if self.queries == 0 && !std::mem::take(&mut self.skips_next) {
            if let Err(error) = (self.each)(expr) {
                return ControlFlow::Break(error);
            }
            self.lifted = Some(std::mem::replace(expr, Expr::value(ast::Value::Null)));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        if let Some(lifted) = self.lifted.take() {
            *expr = lifted;
        }
        ControlFlow::Continue(())
    }
}

/// Calls `each` on the outermost expressions of the select list, HAVING, ORDER BY, DISTINCT ON and
/// WINDOW: those that are computed after any grouping.
pub(super) fn late_clauses(
    query: &mut ast::Query,
    mut each: impl FnMut(&mut Expr) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    if let SetExpr::Select(select) = &mut *query.body {
        outermost(&mut select.projection, &mut each)?;
        outermost(&mut select.having, &mut each)?;
        outermost(&mut select.distinct, &mut each)?;
        outermost(&mut select.named_window, &mut each)?;
        outermost(&mut select.qualify, &mut each)?;
    }
    outermost(&mut query.order_by, each)
}

/// Whether `test` holds of any expression within `node`, those of its subqueries included.
pub(super) fn contains(node: &impl Visit, test: impl Fn(&Expr) -> bool) -> bool {
    let visit: &mut dyn FnMut(&Expr) -> ControlFlow<()> = &mut |expr| match test(expr) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    walk::expressions(node, visit).is_break()
}

/// Whether `test` holds of any expression of the query's own [late clauses](late_clauses).
pub(crate) fn computes(query: &ast::Query, test: fn(&Expr) -> bool) -> bool {
    fn search(expr: &mut Expr, test: fn(&Expr) -> bool, found: &mut bool) -> Result<(), SqlError> {
        *found |= test(expr);
        operands(expr, |operand| search(operand, test, found))
    }
    let mut found = false;
    let _ = late_clauses(&mut query.clone(), |expr| search(expr, test, &mut found));
    found
}

pub(super) fn is_subquery(expr: &Expr) -> bool {
    matches!(
        expr,
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. }
    )
}

pub(super) fn has_subquery(node: &impl Visit) -> bool {
    contains(node, is_subquery)
}

/// Whether `expr` is a call that has one value for a group.
pub(super) fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_none()
        && (AggregateCall::is_named(&call.name) || is_call_of(expr, "grouping")))
}

pub(crate) fn returns_set(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call)
        if syntax::name_in("pg_catalog", &call.name).is_ok_and(|name| crate::bind::returns_set(&name)))
}

pub(crate) fn is_window(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_some())
}

pub(super) fn is_call_of(expr: &Expr, function: &str) -> bool {
    matches!(expr, Expr::Function(call)
        if syntax::name_in("pg_catalog", &call.name).is_ok_and(|name| name == function))
}

/// Whether the query is a SELECT that has GROUP BY, HAVING or an aggregate.
pub(super) fn is_grouped(query: &ast::Query) -> bool {
    query.body.as_select().is_some_and(|select| {
        select.having.is_some() || has_group_by(select) || computes(query, is_aggregate)
    })
}

/// Whether the query aggregates without GROUP BY, and so makes a row even of no input.
pub(super) fn is_total(query: &ast::Query) -> bool {
    is_grouped(query) && !query.body.as_select().is_some_and(has_group_by)
}

fn has_group_by(select: &ast::Select) -> bool {
    !syntax::group_by(select).is_ok_and(<[_]>::is_empty)
}

/// The SELECT that the query is known to be.
pub(super) fn select_of(query: &mut ast::Query) -> Result<&mut ast::Select, SqlError> {
    match &mut *query.body {
        SetExpr::Select(select) => Ok(select),
        _ => Err(SqlError::internal("a query is not a SELECT")),
    }
}

/// The body itself, or the branches of a set operation.
pub(super) fn selects(body: &SetExpr) -> Vec<&ast::Select> {
    match body {
        SetExpr::Select(select) => vec![select],
        SetExpr::SetOperation { left, right, .. } => [selects(left), selects(right)].concat(),
        _ => Vec::new(),
    }
}

/// The names of the columns of a query that has been qualified.
pub(super) fn output_names(body: &SetExpr) -> Vec<String> {
    let name = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => syntax::name(alias),
        SelectItem::UnnamedExpr(expr) => syntax::output_name(expr),
        other => other.to_string(),
    };
    match body {
        SetExpr::Select(select) => select.projection.iter().map(name).collect(),
        SetExpr::Query(inner) => output_names(&inner.body),
        SetExpr::SetOperation { left, .. } => output_names(left),
        SetExpr::Values(values) => {
            let width = values.rows.first().map_or(0, |row| row.len());
            (1..=width).map(|at| format!("column{at}")).collect()
        }
        _ => Vec::new(),
    }
}

/// The relations of a tree of joins, from left to right.
pub(super) fn factors(table: &ast::TableWithJoins) -> Vec<&TableFactor> {
    let joined = table.joins.iter().map(|join| &join.relation);
    let each = std::iter::once(&table.relation).chain(joined);
    let leaves = each.flat_map(|factor| match factor {
        TableFactor::NestedJoin {
            table_with_joins, ..
        } => factors(table_with_joins),
        leaf => vec![leaf],
    });
    leaves.collect()
}

/// The name by which a relation's columns are qualified.
pub(super) fn relation_name(factor: &TableFactor) -> Option<String> {
    match factor {
        TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. }
            if let Some(alias) = alias =>
        {
            Some(syntax::name(&alias.name))
        }
        TableFactor::Table { name, .. } => syntax::relation_name(name).ok(),
        _ => None,
    }
}

/// The operands of a nest of ANDs.
pub(super) fn conjuncts(condition: Option<Expr>) -> Vec<Expr> {
    let (mut pending, mut found) = (Vec::from_iter(condition), Vec::new());
    while let Some(next) = pending.pop() {
        match next {
            Expr::Nested(inner) => pending.push(*inner),
            Expr::BinaryOp {
                left,
                op: BinaryOperator::And,
                right,
            } => pending.extend([*right, *left]),
            other => found.push(other),
        }
    }
    found
}

pub(super) fn all_of(conditions: &[Expr]) -> Result<Option<Expr>, SqlError> {
    let each = Vec::from_iter(conditions.iter().map(|it| format!("({it})")));
    (!each.is_empty())
        .then(|| expression(&each.join(" AND ")))
        .transpose()
}

/// Parses an expression that a rule has written.
pub(super) fn expression(sql: &str) -> Result<Expr, SqlError> {
    let source = tokens::split(sql)?.into_iter().next();
    let source = source.ok_or_else(|| SqlError::internal("a rewritten expression is empty"))?;
    source.parse(|parser| Ok(parser.parse_expr()?))
}

/// The same value, in a form that GROUP BY and ORDER BY do not take for a column's position.
pub(super) fn as_term(expr: &Expr) -> Result<Expr, SqlError> {
    match syntax::unnested(expr) {
        Expr::Value(_) | Expr::UnaryOp { .. } if references(expr).is_empty() => {
            expression(&format!("coalesce({expr})"))
        }
        _ => Ok(expr.clone()),
    }
}

/// The items with commas between them.
pub(super) fn list<T: Display>(items: impl IntoIterator<Item = T>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

/// The names, quoted, with commas between them.
pub(super) fn name_list<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    list(names.into_iter().map(|name| quoted(name)))
}

/// The names, with a number after each that repeats an earlier one.
pub(super) fn distinct_names(names: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut distinct: Vec<String> = Vec::new();
    for name in names {
        let name = crate::compile::unique(name, |name| distinct.iter().any(|it| it == name));
        distinct.push(name);
    }
    distinct
}

pub(super) fn alias(name: &str, columns: &[String]) -> ast::TableAlias {
    let column = |name: &String| ast::TableAliasColumnDef {
        name: quoted(name),
        data_type: None,
    };
    ast::TableAlias {
        explicit: true,
        name: quoted(name),
        columns: columns.iter().map(column).collect(),
        at: None,
    }
}

/// A subquery in FROM.
pub(super) fn derived(query: ast::Query, name: &str, columns: &[String]) -> TableFactor {
    TableFactor::Derived {
        lateral: false,
        subquery: Box::new(query),
        alias: Some(alias(name, columns)),
        sample: None,
    }
}

/// An item of FROM that has no JOIN.
pub(super) fn alone(relation: TableFactor) -> ast::TableWithJoins {
    ast::TableWithJoins {
        relation,
        joins: Vec::new(),
    }
}

/// The names that a subquery in FROM gives its columns, once it has been qualified.
pub(super) fn column_names(factor: &TableFactor) -> Vec<String> {
    let TableFactor::Derived {
        subquery, alias, ..
    } = factor
    else {
        return Vec::new();
    };
    let renamed = alias.iter().flat_map(|alias| &alias.columns);
    let mut names = Vec::from_iter(renamed.map(|column| syntax::name(&column.name)));
    names.extend(output_names(&subquery.body).into_iter().skip(names.len()));
    names
}
