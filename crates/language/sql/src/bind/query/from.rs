//! The FROM clause: relations, subqueries, functions and joins, and the names that they provide.
//!
//! Each name stands for a column that the plan defines, or for a cast of one. So an outer join
//! makes a missing row's expressions NULL just by making its columns NULL.

use std::collections::BTreeSet;

use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::{Bound, Clause, Planner};
use crate::bind::term::unify_results;
use crate::bind::{Named, Scope, equal};
use crate::bind::{merged_column, shows_right};
use crate::plan::{ColumnId, Index, JoinKind, Plan, Relation, Source};
use crate::{Expr, Operator, Selection, SqlError, syntax, time_windows};
use skewproof_query::WITH_ROW_ID;

/// Rows, and the names of their columns.
type Item = (Plan, Scope);

/// Which sides of a join keep their unmatched rows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Preserved {
    Neither,
    Left,
    Right,
    Both,
}

impl Planner<'_> {
    pub(super) fn from(&mut self, tables: &[ast::TableWithJoins]) -> Result<Item, SqlError> {
        let (mut plan, mut scope) = (None::<Plan>, Scope::default());
        for table in tables {
            let (right, names) = self.joined(table, &scope)?;
            scope.extend(names)?;
            plan = Some(match plan {
                Some(left) => left.join(JoinKind::Inner, right),
                None => right,
            });
        }
        Ok((plan.unwrap_or_default(), scope))
    }

    /// `preceding` is what a lateral item may refer to, besides the left side of its own join.
    fn joined(&mut self, table: &ast::TableWithJoins, preceding: &Scope) -> Result<Item, SqlError> {
        let mut left = self.factor(&table.relation, preceding)?;
        for join in &table.joins {
            let (preserved, constraint) = kind_of(join)?;
            let mut visible = preceding.clone();
            visible.extend(left.1.clone())?;
            self.charge(visible.columns.len())?;
            let right = self.factor(&join.relation, &visible)?;
            left = self.join((preserved, join.global), constraint, left, right)?;
        }
        Ok(left)
    }

    fn join(
        &mut self,
        (preserved, is_as_of): (Preserved, bool),
        constraint: &JoinConstraint,
        (left, mut scope): Item,
        (right, right_scope): Item,
    ) -> Result<Item, SqlError> {
        let shared = scope.shared_names(constraint, &right_scope)?;
        let mut seen = BTreeSet::new();
        if let Some(name) = shared.iter().find(|name| !seen.insert(*name)) {
            return Err(SqlError::repeated_column(name));
        }
        let (mut conditions, mut merged, mut coalesced) = (Vec::new(), Vec::new(), Vec::new());
        for name in &shared {
            let named =
                [scope.column(None, name)?, right_scope.column(None, name)?].map(Named::clone);
            conditions.push(equal(named[0].term(), named[1].term())?);
            let types = &named.each_ref().map(Named::column);
            let (mut sides, ty) =
                unify_results(named.iter().map(Named::term).collect(), "JOIN/USING")?;
            let expr = match preserved {
                Preserved::Neither if shows_right(types, ty) => sides.swap_remove(1),
                Preserved::Neither | Preserved::Left => sides.swap_remove(0),
                Preserved::Right => sides.swap_remove(1),
                Preserved::Both => {
                    let id = self.new_column()?;
                    self.inherit_kind(id, &sides);
                    coalesced.push((id, Expr::call(Operator::Coalesce, sides, ty)));
                    Expr::Column(id, ty)
                }
            };
            merged.push(merged_column(&named, expr));
        }
        scope.join(right_scope, merged)?;
        if let JoinConstraint::On(written) = constraint {
            let outer = self.set_scope(scope);
            let condition = self.condition(Clause::of_rows("JOIN/ON"), written)?;
            conditions = condition.flatten(Operator::And);
            scope = self.set_scope(outer);
        }
        if matches!(preserved, Preserved::Right | Preserved::Both)
            && !right.outer(&self.computed).is_disjoint(&left.defined())
        {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(SqlError::new("42P10", message));
        }
        let plan = match preserved {
            _ if is_as_of => self.as_of_join(
                [left, right],
                &conditions,
                preserved == Preserved::Left,
                &mut scope,
            )?,
            Preserved::Neither => left.join(JoinKind::Inner, right.filter(conditions)),
            Preserved::Left => left.join(JoinKind::Left, right.filter(conditions)),
            Preserved::Right => right.join(JoinKind::Left, left.filter(conditions)),
            Preserved::Both => Plan::FullJoin {
                left: Box::new(left),
                right: Box::new(Index::of(right)),
                conditions,
                padded: Vec::new(),
            },
        };
        Ok((plan.map(coalesced), scope))
    }

    fn factor(&mut self, factor: &TableFactor, preceding: &Scope) -> Result<Item, SqlError> {
        let item = self.unlabelled_factor(factor, preceding)?;
        for (relation, named) in item.1.qualified().filter(|_| self.is_for_view) {
            let relation = if relation.starts_with('\0') {
                "subquery"
            } else {
                relation
            };
            let label = super::Label {
                relation: relation.into(),
                column: named.name.clone(),
            };
            self.labels
                .extend(named.expr.as_column().map(|id| (id, label)));
        }
        Ok(item)
    }

    fn unlabelled_factor(
        &mut self,
        factor: &TableFactor,
        preceding: &Scope,
    ) -> Result<Item, SqlError> {
        self.count_relation()?;
        let windows = time_windows::as_subquery_of_dates(factor, |rows, time| {
            // A view has no other zone than UTC.
            if self.is_for_view {
                return Ok(false);
            }
            let (_, scope) = self.in_block(|planner| planner.from(&rows.from))?;
            let time = crate::bind::Binder::new(&scope).scalar(time);
            Ok(time.is_ok_and(|it| it.ty() == crate::Type::Date))
        })?;
        let (of_metrics, seconds) = crate::metrics::as_subquery(factor)?.unzip();
        match windows.or(of_metrics).as_ref().unwrap_or(factor) {
            TableFactor::Table {
                name,
                alias,
                args: None,
                with_ordinality: false,
                ..
            } if syntax::is_plain_table(factor) => self.named_relation(name, alias.as_ref()),
            TableFactor::Derived {
                lateral,
                subquery,
                alias,
                sample: None,
            } => {
                let first_column = self.next_column;
                let bound = match lateral {
                    true => self.laterally(preceding, |planner| planner.query(subquery))?,
                    false => self.query(subquery)?,
                };
                if let Some(seconds) = seconds {
                    crate::metrics::check_window(&bound.plan, seconds, self.environment)?;
                }
                // A subquery without an alias gets a name that no identifier has.
                let name = format!("\0{}", self.relations);
                self.derived(bound, first_column, name, alias.as_ref())
            }
            TableFactor::NestedJoin {
                table_with_joins,
                alias,
            } => {
                let (plan, scope) =
                    self.nested(|planner| planner.joined(table_with_joins, preceding))?;
                match alias {
                    Some(_) => Ok((plan, aliased(String::new(), alias.as_ref(), scope.columns)?)),
                    None => Ok((plan, scope)),
                }
            }
            other => self.laterally(preceding, |planner| planner.function_in_from(other)),
        }
    }

    fn laterally<T>(
        &mut self,
        preceding: &Scope,
        bind: impl FnOnce(&mut Self) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        self.charge(preceding.columns.len())?;
        let outer = self.set_scope(preceding.clone());
        let result = bind(self)?;
        self.set_scope(outer);
        Ok(result)
    }

    fn named_relation(
        &mut self,
        written: &ast::ObjectName,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Item, SqlError> {
        let parts: Option<Vec<_>> = (syntax::within_database(written).iter())
            .map(|part| part.as_ident().map(syntax::name))
            .collect();
        let parts = parts.unwrap_or_default();
        let (schema, name) = match &parts[..] {
            [name] => (None, name),
            [schema, name] => (Some(schema.as_str()), name),
            _ => {
                let construct = format_args!("the qualified name {written}");
                return Err(SqlError::unsupported(construct));
            }
        };
        if schema.is_none()
            && let Some(position) = self.with.iter().rposition(|query| query.name == *name)
        {
            let first_column = self.next_column;
            let bound = self.with_query(position)?;
            return self.derived(bound, first_column, name.clone(), alias);
        }
        let shows_row_id = schema == Some(WITH_ROW_ID);
        let is_public = shows_row_id || (schema.is_none() && self.is_in_plain_view);
        let schema = if is_public { Some("public") } else { schema };
        let (source, columns, visible) = match self.environment.relation(schema, name)? {
            Some(Relation::Table(table, columns)) => {
                let schema = table.split_once('.').map(|(schema, _)| schema);
                self.may_have_names |= matches!(schema, Some("pg_catalog" | "information_schema"));
                (Source::Table(table), columns, usize::MAX)
            }
            Some(Relation::View(view)) => {
                let (columns, visible) = (view.columns.clone(), view.visible_columns().len());
                (Source::View(Selection::all(view).into()), columns, visible)
            }
            Some(Relation::Plain(view)) => {
                let first_column = self.next_column;
                let bound = self.plain_view(&view)?;
                return self.derived(bound, first_column, name.clone(), alias);
            }
            // The parser takes this word for a name, and the real one for its alias.
            None if parts.join(".") == "only" && alias.is_some() => {
                return Err(SqlError::unsupported("ONLY before a table's name"));
            }
            None => return Err(SqlError::no_relation(&parts.join("."))),
        };
        let mut names = Named::columns(&columns, self.next_column);
        if !shows_row_id {
            names.truncate(visible);
        }
        // `*` gives the hidden key, but no client can write this name.
        (names.iter_mut().skip(visible)).for_each(|hidden| hidden.name = WITH_ROW_ID.into());
        let columns = columns.iter().map(|_| self.new_column());
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        if let Source::Table(table) = &source {
            self.note_kinds(table, &columns);
        }
        Ok((
            Plan::Scan { source, columns },
            aliased(name.clone(), alias, names)?,
        ))
    }

    /// Gives a column to each output of a subquery that is not one of its own already, and in a
    /// view to every output.
    fn derived(
        &mut self,
        bound: Bound,
        first_column: ColumnId,
        name: String,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Item, SqlError> {
        let (mut outputs, mut added) = (bound.outputs, Vec::new());
        let is_own = |planner: &Self, id: ColumnId| {
            !planner.is_for_view && id >= first_column && !planner.computed.contains_key(&id)
        };
        for output in &mut outputs {
            if !output.expr.as_column().is_some_and(|id| is_own(self, id)) {
                let id = self.new_column()?;
                self.inherit_kind(id, [&output.expr]);
                let column = Expr::Column(id, output.expr.ty());
                added.push((id, std::mem::replace(&mut output.expr, column)));
            }
        }
        Ok((bound.plan.map(added), aliased(name, alias, outputs)?))
    }
}

/// The scope of one relation.
pub(super) fn aliased(
    name: String,
    alias: Option<&ast::TableAlias>,
    columns: Vec<Named>,
) -> Result<Scope, SqlError> {
    if let Some(alias) = alias {
        let has_types = alias.columns.iter().any(|each| each.data_type.is_some());
        syntax::refuse([
            (has_types, "a column definition list"),
            (alias.at.is_some(), "AT in an alias"),
        ])?;
    }
    Scope::of(name, alias, columns)
}

fn kind_of(join: &ast::Join) -> Result<(Preserved, &JoinConstraint), SqlError> {
    use JoinOperator::*;
    let unsupported = || SqlError::unsupported(join.to_string().trim());
    let (preserved, constraint) = match &join.join_operator {
        // This is how the parser is made to read ASOF.
        _ if join.global
            && !matches!(
                join.join_operator,
                Join(JoinConstraint::On(_))
                    | Inner(JoinConstraint::On(_))
                    | Left(JoinConstraint::On(_))
                    | LeftOuter(JoinConstraint::On(_))
            ) =>
        {
            return Err(SqlError::unsupported(
                "an ASOF JOIN other than an inner or a left one with ON",
            ));
        }
        CrossJoin(none @ JoinConstraint::None) => return Ok((Preserved::Neither, none)),
        Join(constraint) | Inner(constraint) => (Preserved::Neither, constraint),
        Left(constraint) | LeftOuter(constraint) => (Preserved::Left, constraint),
        Right(constraint) | RightOuter(constraint) => (Preserved::Right, constraint),
        FullOuter(constraint) => (Preserved::Both, constraint),
        _ => return Err(unsupported()),
    };
    if *constraint == JoinConstraint::None {
        return Err(SqlError::syntax("JOIN needs ON or USING"));
    }
    Ok((preserved, constraint))
}
