//! Qualifies a query's names, so that its parts can be moved without changing their meaning.
//!
//! Afterwards every column is written as `relation.column`, and every output has a name. There is no
//! `*`, `USING` or `NATURAL`, and GROUP BY and ORDER BY repeat the outputs that they meant. No relation
//! has the name of one in a query around it. A subquery in FROM is `LATERAL` exactly if it reads a
//! column from outside. Any other keeps its text, so that its copies still share their inner views.

use sqlparser::ast::{self, Expr, JoinConstraint, JoinOperator, SelectItem, SetExpr, TableFactor};

use super::first_rows::remove_parentheses;
use super::tree::{self, Reference};
use super::{Lowering, quoted};
use crate::bind::{Named, Scope, referred_output};
use crate::catalog::MAX_COLUMNS;
use crate::catalog::Steps;
use crate::compile::unique;
use crate::{SqlError, Type, effort, syntax};

/// No view can join this many, and the rules recurse once for each.
pub(super) const MAX_RELATIONS: usize = 100;

/// Each full join copies its sides, and needs several inner views.
const MAX_FULL_JOINS: usize = 6;

impl Lowering<'_> {
    pub(super) fn qualify(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        let mut names = Names {
            lowering: self,
            meanings: Vec::new(),
            scopes: Vec::new(),
            relations: Vec::new(),
            first_own: 0,
            full_joins: 0,
        };
        names.query(query)
    }
}

struct Names<'a, 'b> {
    lowering: &'a mut Lowering<'b>,
    /// What each name stands for. The binder's scopes find the name, and their columns index this.
    meanings: Vec<Expr>,
    /// The names that can be used here, innermost last.
    scopes: Vec<Scope>,
    /// The relations of this SELECT and of those around it.
    relations: Vec<(String, TableFactor)>,
    /// Where this SELECT's own begin.
    first_own: usize,
    full_joins: usize,
}

impl Names<'_, '_> {
    fn query(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        syntax::refuse_foreign_clauses(query)?;
        remove_parentheses(query)?;
        let is_limited = syntax::is_limited(query);
        keep_one_group(query);
        let SetExpr::Select(select) = &mut *query.body else {
            return self.body(&mut query.body);
        };
        self.select(select, &mut query.order_by)?;
        if !is_limited && !matches!(select.distinct, Some(ast::Distinct::On(_))) {
            query.order_by = None;
        }
        Ok(())
    }

    fn body(&mut self, body: &mut SetExpr) -> Result<(), SqlError> {
        match body {
            SetExpr::Select(select) => self.select(select, &mut None),
            SetExpr::Query(inner) => self.query(inner),
            SetExpr::SetOperation { left, right, .. } => {
                self.body(left)?;
                self.body(right)
            }
            SetExpr::Values(values) => tree::outermost(values, |expr| self.expr(expr)),
            _ => Err(SqlError::unsupported("a query other than SELECT")),
        }
    }

    fn select(
        &mut self,
        select: &mut ast::Select,
        order: &mut Option<ast::OrderBy>,
    ) -> Result<(), SqlError> {
        drop_empty_sets(select);
        let outer = std::mem::replace(&mut self.first_own, self.relations.len());
        let mut scope = Scope::default();
        for table in &mut select.from {
            let joined = self.joined(table, &scope)?;
            scope.extend(joined)?;
        }
        self.scopes.push(scope.clone());
        tree::outermost(&mut select.selection, |expr| self.expr(expr))?;
        let outputs = self.select_list(&mut select.projection, &scope)?;
        tree::outermost(&mut select.having, |expr| self.expr(expr))?;
        tree::outermost(&mut select.qualify, |expr| self.expr(expr))?;
        tree::outermost(&mut select.named_window, |expr| self.expr(expr))?;
        tree::outermost(&mut select.group_by, |term| {
            self.term(scope.grouped_output(term, &outputs)?, term)
        })?;
        let mut sorted =
            |term: &mut Expr| self.term(referred_output(term, &outputs, "ORDER BY")?, term);
        tree::outermost(&mut select.distinct, &mut sorted)?;
        tree::outermost(order, sorted)?;
        self.scopes.pop();
        self.relations.truncate(self.first_own);
        self.first_own = outer;
        Ok(())
    }

    fn select_list(
        &mut self,
        items: &mut Vec<SelectItem>,
        scope: &Scope,
    ) -> Result<Vec<Named>, SqlError> {
        let is_plain = |options: &ast::WildcardAdditionalOptions| options.to_string().is_empty();
        let mut outputs = Vec::new();
        for item in std::mem::take(items) {
            match item {
                SelectItem::UnnamedExpr(mut expr) => {
                    let name = syntax::output_name(&expr);
                    self.expr(&mut expr)?;
                    outputs.push(self.named(name, expr));
                }
                SelectItem::ExprWithAlias { mut expr, alias } => {
                    self.expr(&mut expr)?;
                    outputs.push(self.named(syntax::name(&alias), expr));
                }
                SelectItem::Wildcard(options) if is_plain(&options) => {
                    outputs.extend_from_slice(&scope.columns);
                }
                SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if is_plain(&options) => {
                    outputs.extend_from_slice(scope.relation(&syntax::relation_name(&name)?)?);
                }
                other => return Err(SqlError::unsupported(other)),
            }
            if outputs.len() > MAX_COLUMNS {
                return Err(SqlError::too_complex());
            }
        }
        items.extend(outputs.iter().map(|output| SelectItem::ExprWithAlias {
            expr: self.meaning(&output.expr),
            alias: quoted(&output.name),
        }));
        Ok(outputs)
    }

    /// A term of GROUP BY or ORDER BY, which may refer to an `output`.
    fn term(&mut self, output: Option<&crate::Expr>, term: &mut Expr) -> Result<(), SqlError> {
        match output {
            Some(output) => *term = tree::as_term(&self.meaning(output))?,
            None => self.expr(term)?,
        }
        Ok(())
    }

    /// Qualifies a tree of joins, whose LATERAL subqueries can also see the names in `preceding`.
    fn joined(
        &mut self,
        table: &mut ast::TableWithJoins,
        preceding: &Scope,
    ) -> Result<Scope, SqlError> {
        let mut scope = self.factor(&mut table.relation, preceding)?;
        for join in &mut table.joins {
            let (kind, constraint) = join_kind(&mut join.join_operator)?;
            self.full_joins += usize::from(kind == JoinKind::Full);
            if self.full_joins > MAX_FULL_JOINS {
                let what = format_args!("a view with more than {MAX_FULL_JOINS} full joins");
                return Err(SqlError::unsupported(what));
            }
            let mut visible = preceding.clone();
            if matches!(kind, JoinKind::Inner | JoinKind::Left) {
                visible.extend(scope.clone())?;
            }
            let right = self.factor(&mut join.relation, &visible)?;
            let (mut merged, mut equalities) = (Vec::new(), Vec::new());
            for name in scope.shared_names(constraint, &right)? {
                let sides = [scope.column(None, &name)?, right.column(None, &name)?];
                let [ours, theirs] = sides.map(|side| self.meaning(&side.expr));
                equalities.push(tree::expression(&format!("{ours} = {theirs}"))?);
                let column = self.merged(kind, ours, theirs)?;
                merged.push(self.named(name, column));
            }
            scope.join(right, merged)?;
            match constraint {
                JoinConstraint::On(condition) => {
                    self.scopes.push(scope.clone());
                    self.expr(condition)?;
                    self.scopes.pop();
                }
                JoinConstraint::None => {}
                JoinConstraint::Using(_) | JoinConstraint::Natural => {
                    let always = Expr::value(ast::Value::Boolean(true));
                    *constraint = JoinConstraint::On(tree::all_of(&equalities)?.unwrap_or(always));
                }
            }
        }
        Ok(scope)
    }

    /// The one column that USING makes of two.
    fn merged(&mut self, kind: JoinKind, left: Expr, right: Expr) -> Result<Expr, SqlError> {
        let either = tree::expression(&format!("coalesce({left}, {right})"))?;
        let kept = match kind {
            JoinKind::Full => return Ok(either),
            JoinKind::Right => right,
            JoinKind::Inner
                if let [Some(ours), Some(theirs), Some(both)] = [&left, &right, &either]
                    .map(|it| self.lowering.column_of(it, &self.relations))
                    && crate::bind::shows_right(&[ours.clone(), theirs.clone()], both.ty) =>
            {
                right
            }
            JoinKind::Inner | JoinKind::Left => left,
        };
        let [own, common] = [&kept, &either].map(|it| self.lowering.type_of(it, &self.relations));
        match (own.map(Type::bare), common.map(Type::bare)) {
            (Some(own), Some(common)) if own != common => {
                tree::expression(&format!("CAST({kept} AS {common})"))
            }
            _ => Ok(kept),
        }
    }

    fn factor(&mut self, factor: &mut TableFactor, preceding: &Scope) -> Result<Scope, SqlError> {
        let (name, columns, alias) = match factor {
            TableFactor::NestedJoin {
                table_with_joins,
                alias: None,
            } => return self.joined(table_with_joins, preceding),
            TableFactor::Derived {
                lateral,
                subquery,
                alias,
                sample: None,
            } => {
                let (mut qualified, scopes) = (subquery.clone(), self.scopes.len());
                self.scopes.extend(lateral.then(|| preceding.clone()));
                self.query(&mut qualified)?;
                self.scopes.truncate(scopes);
                let columns = tree::output_names(&qualified.body);
                *lateral = !tree::references(&qualified).is_empty();
                if *lateral {
                    *subquery = qualified;
                }
                (format!("subquery {}", self.relations.len()), columns, alias)
            }
            _ => {
                let (name, _) = syntax::table(factor)?;
                let catalog = &self.lowering.catalog;
                let columns = match catalog.view(&name) {
                    Some(view) => view.visible_columns(),
                    None => &catalog.require_stream(&name)?.columns,
                };
                let columns = Vec::from_iter(columns.iter().map(|column| column.name.clone()));
                let TableFactor::Table { alias, .. } = factor else {
                    return Err(SqlError::internal("a relation is not a table"));
                };
                (name, columns, alias)
            }
        };
        if self.relations.len() == MAX_RELATIONS {
            return Err(SqlError::too_complex());
        }
        let numbered = (self.meanings.len()..).zip(&columns);
        let named = numbered
            .map(|(index, name)| Named::new(name, crate::Expr::Column(index, Type::Boolean)));
        let scope = Scope::of(name.clone(), alias.as_ref(), named.collect())?;
        let name = (alias.as_ref()).map_or(name, |alias| syntax::name(&alias.name));
        let name = unique(name, |name| self.relations.iter().any(|it| it.0 == name));
        let distinct = tree::distinct_names(scope.columns.iter().map(|it| it.name.clone()));
        let references = distinct.iter().map(|column| Reference::new(&name, column));
        self.meanings.extend(references.map(|it| it.expr()));
        let renamed = if distinct == columns {
            &[][..]
        } else {
            &distinct
        };
        *alias = Some(tree::alias(&name, renamed));
        self.relations.push((name, factor.clone()));
        Ok(scope)
    }

    fn expr(&mut self, expr: &mut Expr) -> Result<(), SqlError> {
        match expr {
            Expr::Identifier(name) => *expr = self.column(None, &syntax::name(name))?,
            Expr::CompoundIdentifier(_) => {
                let found = Reference::of(expr).ok_or_else(|| SqlError::unsupported(&expr))?;
                *expr = self.column(Some(&found.relation), &found.column)?;
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                // The parser leaves the second part of a qualified name among the subscripts.
                if let Expr::Identifier(relation) = &**root
                    && let Some(ast::AccessExpr::Dot(Expr::Identifier(column))) =
                        access_chain.first()
                {
                    **root = Expr::CompoundIdentifier(vec![relation.clone(), column.clone()]);
                    access_chain.remove(0);
                }
                **root = Expr::Nested(Box::new(syntax::unnested(root).clone()));
                tree::operands(expr, |operand| self.expr(operand))?;
            }
            Expr::Subquery(query)
            | Expr::Exists {
                subquery: query, ..
            } => self.query(query)?,
            Expr::InSubquery { expr, subquery, .. } => {
                self.expr(expr)?;
                self.query(subquery)?;
            }
            Expr::Function(call) if matches!(call.args, ast::FunctionArguments::Subquery(_)) => {
                return Err(SqlError::unsupported("ARRAY(subquery) in a view"));
            }
            // A rule may drop the output that has it, though it decides how many rows there are.
            _ if tree::returns_set(expr) => {
                return Err(SqlError::unsupported("a set-returning function in a view"));
            }
            _ => tree::operands(expr, |operand| self.expr(operand))?,
        }
        if tree::is_aggregate(expr) {
            let (read, own) = (tree::references(expr), &self.relations[self.first_own..]);
            let is_own = |it: &Reference| own.iter().any(|(name, _)| *name == it.relation);
            syntax::refuse([(
                !read.is_empty() && !read.iter().any(is_own),
                "an aggregate in a subquery that reads only the enclosing query's columns",
            )])?;
        }
        Ok(())
    }

    fn column(&self, relation: Option<&str>, name: &str) -> Result<Expr, SqlError> {
        let has_it = |scope: &&Scope| match relation {
            Some(relation) => scope.relation(relation).is_ok(),
            None => scope.has_column(name),
        };
        let nowhere = Scope::default();
        let scope = self.scopes.iter().rfind(has_it);
        // The domain is put beside a correlated subquery's joins, where their conditions cannot see it.
        syntax::refuse([(
            scope.is_none() && relation.is_some_and(|it| it.starts_with("outer#")),
            "in a view, a subquery whose own join reads the outer row in ON",
        )])?;
        let scope = scope.unwrap_or(&nowhere);
        Ok(self.meaning(&scope.column(relation, name)?.expr))
    }

    fn named(&mut self, name: String, meaning: Expr) -> Named {
        let index = crate::position_or_push(&mut self.meanings, meaning);
        let expr = crate::Expr::Column(index, Type::Boolean);
        Named::new(name, expr)
    }

    fn meaning(&self, column: &crate::Expr) -> Expr {
        effort::copy(&self.meanings[column.as_column().unwrap_or_default()])
    }
}

/// Writes `GROUP BY ()` as no GROUP BY at all, by which the rules know a query that has a row for no input.
fn drop_empty_sets(select: &mut ast::Select) {
    fn is_empty(term: &Expr) -> bool {
        matches!(syntax::unnested(term), Expr::Tuple(terms) if terms.iter().all(is_empty))
    }
    if let ast::GroupByExpr::Expressions(terms, _) = &mut select.group_by
        && !terms.is_empty()
        && terms.iter().all(is_empty)
    {
        terms.clear();
        make_one_group(select);
    }
}

/// A rule may drop ORDER BY, and yet an aggregate in it makes the rows one group. This has HAVING say so.
pub(super) fn keep_one_group(query: &mut ast::Query) {
    if tree::contains(&query.order_by, tree::is_aggregate)
        && tree::is_total(query)
        && !tree::is_total(&syntax::query_of(*query.body.clone()))
        && let SetExpr::Select(select) = &mut *query.body
    {
        make_one_group(select);
    }
}

fn make_one_group(select: &mut ast::Select) {
    (select.having).get_or_insert(Expr::value(ast::Value::Boolean(true)));
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

pub(super) fn join_kind(
    operator: &mut JoinOperator,
) -> Result<(JoinKind, &mut JoinConstraint), SqlError> {
    let (kind, constraint) = match operator {
        JoinOperator::CrossJoin(constraint) => return Ok((JoinKind::Inner, constraint)),
        JoinOperator::Join(on) | JoinOperator::Inner(on) => (JoinKind::Inner, on),
        JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinKind::Left, on),
        JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (JoinKind::Right, on),
        JoinOperator::FullOuter(on) => (JoinKind::Full, on),
        _ => {
            return Err(SqlError::unsupported(
                "a join other than INNER, LEFT, RIGHT, FULL or CROSS",
            ));
        }
    };
    match constraint {
        JoinConstraint::None => Err(SqlError::syntax("JOIN needs ON or USING")),
        _ => Ok((kind, constraint)),
    }
}
