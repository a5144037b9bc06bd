//! One SELECT, with its clauses applied in SQL's order: FROM, WHERE, GROUP BY, HAVING, windows,
//! functions that return sets, DISTINCT and ORDER BY.

use std::mem::take;

use sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind};

use super::grouping::Grouping;
use super::grouping_sets::is_operand;
use super::{Bound, Clause, Planner};
use crate::bind::term::Term;
use crate::bind::{Named, Scope, referred_output};
use crate::catalog::MAX_COLUMNS;
use crate::plan::Plan;
use crate::{Expr, Operator, SortKey, SqlError, position_or_push, syntax};

impl Planner<'_> {
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order: &[ast::OrderByExpr],
    ) -> Result<Bound, SqlError> {
        syntax::refuse_foreign_select_clauses(select)?;
        let first_column = self.next_column;
        let (mut plan, scope) = self.from(&select.from)?;
        if let Some(part) = self.grouped_part.filter(|_| is_operand(select)) {
            self.note_copy(part, first_column, &plan);
        }
        self.set_scope(scope);
        self.name_windows(&select.named_window)?;
        self.block.deferred_windows = self.binds_list_first.then(Vec::new);
        let list = (self.binds_list_first).then(|| self.select_list(&select.projection));
        let list = list.transpose()?;
        let deferred_windows = self.block.deferred_windows.take();
        if let Some(condition) = &select.selection {
            let condition = self.condition(Clause::of_rows("WHERE"), condition)?;
            plan = plan.filter(condition.flatten(Operator::And));
        }
        let list = list.map_or_else(|| self.select_list(&select.projection), Ok)?;
        let (mut outputs, untyped) = settled(list)?;
        let having = select.having.as_ref();
        let having = having.map(|having| self.condition(Clause::of_groups("HAVING"), having));
        let having = having.transpose()?;
        let mut order = self.order_by(order, &outputs)?;
        for spec in deferred_windows.iter().flatten() {
            self.window_parts(spec)?;
        }
        let mut distinct_on = Vec::new();
        if let Some(ast::Distinct::On(terms)) = &select.distinct {
            for term in terms {
                distinct_on.push(self.output_or_expression(term, &outputs, "DISTINCT ON")?);
            }
        }
        self.check_set_calls(&outputs)?;
        // PostgreSQL expands the sets before or after DISTINCT ON, as its planner sees fit.
        syntax::refuse([(
            !distinct_on.is_empty() && !self.block.set_calls.is_empty(),
            "a set-returning function with DISTINCT ON",
        )])?;

        let keys = self.group_by(syntax::group_by(select)?, &outputs)?;
        let (mut windows, mut calls) = (
            take(&mut self.block.windows),
            take(&mut self.block.set_calls),
        );
        if !keys.is_empty() || having.is_some() || !self.block.measures.is_empty() {
            let mut grouping = Grouping::new(self, &plan, keys)?;
            let above = (outputs.iter_mut().map(|output| &mut output.expr))
                .chain(order.iter_mut().map(|key| &mut key.expr))
                .chain(&mut distinct_on)
                .chain(windows.iter_mut().flat_map(|each| each.expressions_mut()))
                .chain(calls.iter_mut().flat_map(|call| &mut call.args));
            for expr in above {
                *expr = grouping.rewrite(expr)?;
            }
            let having = having.map(|having| grouping.rewrite(&having)).transpose()?;
            let having = having.map_or_else(Vec::new, |having| having.flatten(Operator::And));
            plan = grouping.aggregate(plan).filter(having);
        }
        for window in windows {
            plan = Plan::Window {
                input: Box::new(plan),
                window,
                carried: Vec::new(),
            };
        }
        if !calls.is_empty() {
            plan = Plan::Expand {
                input: Box::new(plan),
                calls,
                ordinality: None,
            };
        }
        let is_distinct = syntax::is_distinct(select);
        Ok(Bound {
            plan: distinct_and_sorted(plan, is_distinct, &outputs, distinct_on, order)?,
            outputs,
            untyped: if is_distinct { Vec::new() } else { untyped },
        })
    }

    /// Changes what names mean in the innermost block.
    pub(super) fn set_scope(&mut self, scope: Scope) -> Scope {
        self.block.repeats.clear();
        std::mem::replace(&mut self.block.scope, scope)
    }

    /// The name and the value of each output.
    fn select_list(&mut self, items: &[SelectItem]) -> Result<Vec<(String, Term)>, SqlError> {
        let mut outputs = Vec::new();
        for item in items {
            let (name, written) = match item {
                SelectItem::UnnamedExpr(expr) => (syntax::output_name(expr), expr),
                SelectItem::ExprWithAlias { expr, alias } if alias.quote_style != Some('\'') => {
                    (syntax::name(alias), expr)
                }
                wildcard => {
                    let columns = self.wildcard(wildcard)?.into_iter();
                    outputs.extend(columns.map(|column| (column.name.clone(), column.term())));
                    continue;
                }
            };
            self.block.clause = Clause::OUTPUT;
            let term = self.term(written)?;
            if let Term::Typed(expr, _) = &term {
                expr.check_constants()?;
            }
            outputs.push((name, term));
        }
        if outputs.len() > MAX_COLUMNS {
            return Err(SqlError::too_complex());
        }
        Ok(outputs)
    }

    fn wildcard(&mut self, item: &SelectItem) -> Result<Vec<Named>, SqlError> {
        let is_plain = |options: &ast::WildcardAdditionalOptions| options.to_string().is_empty();
        let columns = match item {
            SelectItem::Wildcard(_) if self.block.scope.columns.is_empty() => {
                return Err(SqlError::syntax("SELECT * with no tables specified"));
            }
            SelectItem::Wildcard(options) if is_plain(options) => self.block.scope.columns.clone(),
            SelectItem::QualifiedWildcard(
                SelectItemQualifiedWildcardKind::ObjectName(name),
                options,
            ) if is_plain(options) => {
                let name = syntax::relation_name(name)?;
                self.scope_of(&name).relation(&name)?.to_vec()
            }
            other => return Err(SqlError::unsupported(other)),
        };
        self.charge(columns.len())?;
        Ok(columns)
    }

    fn order_by(
        &mut self,
        terms: &[ast::OrderByExpr],
        outputs: &[Named],
    ) -> Result<Vec<SortKey>, SqlError> {
        let mut keys = Vec::new();
        for term in terms {
            let expr = self.output_or_expression(&term.expr, outputs, "ORDER BY")?;
            self.charge(keys.len())?;
            position_or_push(&mut keys, syntax::sort_key(term, expr)?);
        }
        Ok(keys)
    }

    /// A term of ORDER BY or DISTINCT ON, where an output wins over an input of the same name.
    fn output_or_expression(
        &mut self,
        term: &ast::Expr,
        outputs: &[Named],
        clause: &str,
    ) -> Result<Expr, SqlError> {
        match referred_output(term, outputs, clause)? {
            Some(output) => {
                self.charge(output.nodes().count())?;
                Ok(output.clone())
            }
            None => self.scalar(Clause::OUTPUT, term),
        }
    }

    /// Sorts a query that is not a bare SELECT, which can be done only by its outputs.
    pub(super) fn order_outputs(
        &mut self,
        mut bound: Bound,
        terms: &[ast::OrderByExpr],
    ) -> Result<Bound, SqlError> {
        let mut keys = Vec::new();
        for term in terms {
            let Some(output) = referred_output(&term.expr, &bound.outputs, "ORDER BY")? else {
                return Err(SqlError::unsupported(format_args!(
                    "ORDER BY {}, which is not a column of the result,",
                    term.expr
                )));
            };
            self.charge(output.nodes().count())?;
            keys.push(syntax::sort_key(term, output.clone())?);
        }
        bound.plan = bound.plan.sort(keys);
        Ok(bound)
    }
}

/// Gives every output a type, and lists those that had none.
#[expect(clippy::type_complexity, reason = "the two fields of `Bound`")]
fn settled(list: Vec<(String, Term)>) -> Result<(Vec<Named>, Vec<(usize, Term)>), SqlError> {
    let (mut outputs, mut untyped) = (Vec::new(), Vec::new());
    for (name, mut term) in list {
        // A parameter that is an output by itself may have been given a type since it was bound.
        if let Term::Parameter(inferred) = &term
            && let Some(&ty) = inferred.get()
        {
            term = term.to(ty)?.into();
        }
        if term.ty().is_none() {
            untyped.push((outputs.len(), term.clone()));
        }
        outputs.push(Named::settled(name, term)?);
    }
    Ok((outputs, untyped))
}

fn distinct_and_sorted(
    plan: Plan,
    is_distinct: bool,
    outputs: &[Named],
    distinct_on: Vec<Expr>,
    order: Vec<SortKey>,
) -> Result<Plan, SqlError> {
    let listed = outputs.iter().map(|it| &it.expr).filter(|_| is_distinct);
    (listed.chain(&distinct_on)).try_for_each(|key| key.ty().require_order())?;
    if is_distinct {
        let keys: Vec<_> = outputs.iter().map(|output| output.expr.clone()).collect();
        if !order.iter().all(|key| keys.contains(&key.expr)) {
            let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
            return Err(SqlError::new("42P10", message));
        }
        return Ok(plan.distinct(keys).sort(order));
    }
    if distinct_on.is_empty() {
        return Ok(plan.sort(order));
    }
    let is_key = |key: &&SortKey| distinct_on.contains(&key.expr);
    let leading: Vec<_> = order.iter().take_while(is_key).collect();
    let leads = |expr: &Expr| leading.iter().any(|key| key.expr == *expr);
    if leading.len() < order.len() && !distinct_on.iter().all(leads) {
        let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
        return Err(SqlError::new("42P10", message));
    }
    Ok(plan.sort(order).distinct(distinct_on))
}
