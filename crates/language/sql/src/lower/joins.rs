//! Removes outer joins, LATERAL and subqueries in expressions, and leaves one inner join.
//!
//! All three are the same thing: for each row of the join so far, look up the rows of a subquery that
//! may read it. `l LEFT JOIN r ON p` looks up `SELECT ... FROM r WHERE p`. This module puts FROM into
//! that form, [`subqueries`](super::subqueries) does it for expressions, and [`Block`] makes the lookups.

use sqlparser::ast::{self, Expr, JoinConstraint, TableFactor, TableWithJoins};

use super::lookups::{Block, Lookup, Need};
use super::names::{JoinKind, join_kind};
use super::tree::{self, Reference, list};
use super::{Lowering, groups, parse, printed, quoted};
use crate::SqlError;

impl Lowering<'_> {
    /// It is never inlined, or its large frame would be on the stack at every level of any query.
    #[inline(never)]
    pub(super) fn outer_joins_and_subqueries(
        &mut self,
        query: &mut ast::Query,
    ) -> Result<(), SqlError> {
        if !has_lookups(query) {
            return Ok(());
        }
        // Its parts are about to be printed into other queries.
        printed(query)?;
        self.qualify(query)?;
        groups::set_apart(query)?;
        let text = query.to_string();
        let from = std::mem::take(&mut tree::select_of(query)?.from);
        let mut flat = Flattened {
            uses: [tree::references(&from), tree::references(query)].concat(),
            ..Flattened::default()
        };
        from.into_iter().try_for_each(|table| flat.add(table))?;
        let filter = tree::select_of(query)?.selection.take();
        flat.conditions.extend(tree::conjuncts(filter));

        let mut block = Block::new(self, text, flat.conditions);
        flat.items.reverse();
        while let Some(item) = flat.items.pop() {
            let (old, new) = item.join_to(&mut block)?;
            for later in &mut flat.items {
                tree::rename(&mut later.factor, &old, &new);
            }
            tree::rename(&mut block.conditions, &old, &new);
            tree::rename(query, &old, &new);
        }
        block.lower_subqueries(query)?;
        block.write_into(tree::select_of(query)?)
    }
}

/// Whether the query's own SELECT has anything that this rule removes.
fn has_lookups(query: &ast::Query) -> bool {
    fn in_from(table: &TableWithJoins) -> bool {
        let in_factor = |factor: &TableFactor| match factor {
            TableFactor::NestedJoin {
                table_with_joins, ..
            } => in_from(table_with_joins),
            other => is_lateral(other),
        };
        let in_join = |join: &ast::Join| {
            let mut operator = join.join_operator.clone();
            in_factor(&join.relation)
                || tree::has_subquery(&operator)
                || join_kind(&mut operator).is_ok_and(|(kind, _)| kind != JoinKind::Inner)
        };
        in_factor(&table.relation) || table.joins.iter().any(in_join)
    }
    query.body.as_select().is_some_and(|select| {
        select.from.iter().any(in_from)
            || tree::has_subquery(&select.selection)
            || tree::has_subquery(&select.group_by)
            || tree::computes(query, tree::is_subquery)
    })
}

pub(super) fn is_lateral(factor: &TableFactor) -> bool {
    matches!(factor, TableFactor::Derived { lateral: true, .. })
}

/// A FROM clause as a list, in which each item may read those before it.
#[derive(Default)]
struct Flattened {
    /// Each use of a column anywhere in the query.
    uses: Vec<Reference>,
    items: Vec<Item>,
    /// Those of inner joins. No side that can be padded with NULLs is left, so they can all wait.
    conditions: Vec<Expr>,
}

struct Item {
    factor: TableFactor,
    /// If the factor is a subquery that stands for an outer join, the references that its columns
    /// replace. Otherwise its columns are known by its own name.
    replaces: Option<Vec<Reference>>,
    need: Need,
}

impl Flattened {
    fn add(&mut self, mut table: TableWithJoins) -> Result<(), SqlError> {
        let Some(mut join) = table.joins.pop() else {
            return match table.relation {
                TableFactor::NestedJoin {
                    table_with_joins, ..
                } => self.add(*table_with_joins),
                factor => {
                    self.items.push(Item {
                        factor,
                        replaces: None,
                        need: Need::Row,
                    });
                    Ok(())
                }
            };
        };
        let (kind, constraint) = join_kind(&mut join.join_operator)?;
        let on = match constraint {
            JoinConstraint::On(condition) => condition.clone(),
            _ => Expr::value(ast::Value::Boolean(true)),
        };
        let (left, right) = (table, tree::alone(join.relation));
        match kind {
            JoinKind::Inner => {
                self.add(left)?;
                self.add(right)?;
                self.conditions.extend(tree::conjuncts(Some(on)));
                Ok(())
            }
            JoinKind::Left => self.add_outer(left, &right, &on),
            JoinKind::Right => self.add_outer(right, &left, &on),
            JoinKind::Full => self.add_full(&left, &right, &on),
        }
    }

    fn add_outer(
        &mut self,
        preserved: TableWithJoins,
        optional: &TableWithJoins,
        on: &Expr,
    ) -> Result<(), SqlError> {
        self.add(preserved)?;
        let columns = self.used_outside(&[optional], on);
        let outputs = select_list(&columns, |_| true);
        let matches = format!("SELECT {outputs} FROM {optional} WHERE {on}");
        self.add_subquery(&matches, columns, Need::Nothing)
    }

    /// A full join is a left join, and the rows on the right that match nothing.
    fn add_full(
        &mut self,
        left: &TableWithJoins,
        right: &TableWithJoins,
        on: &Expr,
    ) -> Result<(), SqlError> {
        let columns = self.used_outside(&[left, right], on);
        let both = select_list(&columns, |_| true);
        let right_alone = select_list(&columns, |column| provides(right, column));
        let rows = format!(
            "SELECT {both} FROM {left} LEFT JOIN {right} ON {on} UNION ALL \
             SELECT {right_alone} FROM {right} WHERE NOT EXISTS (SELECT true FROM {left} WHERE {on})"
        );
        self.add_subquery(&rows, columns, Need::Row)
    }

    fn add_subquery(
        &mut self,
        sql: &str,
        columns: Vec<Reference>,
        need: Need,
    ) -> Result<(), SqlError> {
        let name = columns.first().map_or("join", |first| &first.relation);
        self.items.push(Item {
            factor: tree::derived(parse(sql)?, name, &[]),
            replaces: Some(columns),
            need,
        });
        Ok(())
    }

    /// The columns of these sides of a join that anything but the join itself reads.
    fn used_outside(&self, sides: &[&TableWithJoins], on: &Expr) -> Vec<Reference> {
        let mut inside = tree::references(on);
        inside.extend(sides.iter().flat_map(|side| tree::references(*side)));
        let count = |uses: &[Reference], of: &Reference| uses.iter().filter(|it| *it == of).count();
        let mut columns = self.uses.clone();
        columns.sort();
        columns.dedup();
        columns.retain(|column| {
            sides.iter().any(|side| provides(side, column))
                && count(&self.uses, column) > count(&inside, column)
        });
        columns
    }
}

fn provides(table: &TableWithJoins, column: &Reference) -> bool {
    let mut names = tree::factors(table)
        .into_iter()
        .flat_map(tree::relation_name);
    names.any(|name| name == column.relation)
}

/// These columns, with NULL for those that are not present.
fn select_list(columns: &[Reference], is_present: impl Fn(&Reference) -> bool) -> String {
    let item = |column: &Reference| match is_present(column) {
        true => format!("{column} AS {}", quoted(&column.column)),
        false => format!("NULL AS {}", quoted(&column.column)),
    };
    match columns {
        [] => "true AS present".into(),
        _ => list(columns.iter().map(item)),
    }
}

impl Item {
    /// Returns the references that have lost their meaning, and what to read in their place.
    fn join_to(self, block: &mut Block) -> Result<(Vec<Reference>, Vec<Expr>), SqlError> {
        let name = tree::relation_name(&self.factor).unwrap_or_default();
        let is_lookup = self.replaces.is_some() || is_lateral(&self.factor);
        let own = tree::column_names(&self.factor);
        let query = match self.factor {
            TableFactor::Derived { subquery, .. } if is_lookup => *subquery,
            factor => {
                block.relations.push((name, factor));
                return Ok(Default::default());
            }
        };
        // PostgreSQL may evaluate a join's sides and its condition in any order, but not a LATERAL one.
        let mut tables = tree::selects(&query.body)
            .into_iter()
            .flat_map(|it| &it.from);
        let is_lazy = self.replaces.is_none()
            || tables.any(|it| tree::factors(it).into_iter().any(is_lateral));
        let columns = (self.replaces)
            .unwrap_or_else(|| Vec::from_iter(own.iter().map(|it| Reference::new(&name, it))));
        let lookup = Lookup {
            name: &name,
            need: self.need,
            is_lazy,
            guards: &[],
        };
        Ok((columns, block.look_up(query, lookup)?))
    }
}
