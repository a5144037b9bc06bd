//! What the text of a view means, and whether it still means that after a change to what it reads.
//!
//! A reader is bound again from its text, against the new columns. Some texts would then still be
//! accepted, and take other columns than before.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use sqlparser::ast::{self, Visitor};

use super::fingerprint::fingerprint;
use super::{Names, name_columns};
use crate::bind::{Named, bind_query, bind_view};
use crate::compile::compile;
use crate::definition::ViewDefinition;
use crate::lower::lower;
use crate::{Catalog, Column, SqlError, View, contain_definition, syntax, walk, within_effort};

/// It can be compared with that of another text, or of the same text after an `ALTER`.
#[derive(PartialEq, Eq)]
pub(super) struct Meaning {
    pub columns: Vec<Column>,
    /// How they are computed, and the ids of the plain views that are used for that.
    pub rows: (String, BTreeSet<u64>),
    /// Otherwise it was bound as a read, with NULL for the clock, so different texts may seem alike.
    pub is_exact: bool,
}

impl Meaning {
    /// Fails if the text cannot be bound in `catalog`.
    pub fn of(catalog: &Catalog, text: &ViewDefinition) -> Result<Self, SqlError> {
        let names = Names::new(catalog);
        let as_view = apart(|| {
            let view = bind_view(&names, &text.query)?;
            let outputs = view.outputs.iter().map(|it| &it.expr);
            let rows = fingerprint(catalog, (&view.plan, &view.computed), outputs);
            Ok((view.outputs.iter().map(Named::column).collect(), rows))
        });
        // A plain view may have what only a read can compute.
        let as_read = || {
            let read = bind_query(&names, &text.query)?;
            let rows = fingerprint(catalog, (&read.plan, &read.computed), &read.outputs);
            Ok((read.columns, rows))
        };
        let is_exact = as_view.is_ok();
        let (mut columns, rows): (Vec<_>, _) = as_view.or_else(|_| apart(as_read))?;
        name_columns(&mut columns, text.column_names.clone())?;
        let used = names.into_used();
        let plain = used
            .iter()
            .filter_map(|it| Some(catalog.plain_view(it)?.id));
        let rows = (rows, plain.collect());
        Ok(Self {
            columns,
            rows,
            is_exact,
        })
    }
}

/// What `query` compiles to as a materialized view, in a form that no `ALTER` changes. It tells more texts apart than
/// their meanings do, since an inner view keeps columns that nothing reads.
pub(super) fn plans(catalog: &Catalog, query: &ast::Query) -> Option<Vec<View>> {
    let compiled = apart(|| {
        let family = lower(catalog, "", query, false)?;
        let own = Arc::new(compile(family.own, catalog.seed())?);
        Ok(Vec::from_iter(
            family.inner.into_iter().map(|it| it.0).chain([own]),
        ))
    });
    let family = compiled.ok()?;
    let plan = |view: &Arc<View>| {
        let mut view = View::clone(view);
        // Readers of a table number its columns as the table does.
        let tables = view.streams().filter(|it| it.is_signed);
        let tables =
            BTreeMap::from_iter(tables.filter_map(|it| Some((it.id, catalog.stream(&it.name)?))));
        for (id, table) in tables {
            view.renumber(id, |at| table.slot(at));
        }
        view.bare_plan(&family)
    };
    Some(family.iter().map(plan).collect())
}

/// Runs `work` on one text, which has the limits of a statement to itself.
pub(super) fn apart<T>(work: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
    within_effort(|| contain_definition(work))
}

/// Fails if `query`, which defines `reader`, could mean something else once the view `name` has the
/// `new` columns in place of the `old`.
pub(super) fn keeps_meaning(
    name: &str,
    (old, new): (&[Column], &[Column]),
    reader: &str,
    query: &ast::Query,
) -> Result<(), SqlError> {
    let [old, new] = [old, new].map(|all| Vec::from_iter(all.iter().map(|it| it.name.as_str())));
    if old == new {
        return Ok(());
    }
    let come_or_gone = &BTreeSet::from_iter(old) ^ &BTreeSet::from_iter(new);
    let why = if unnamed_uses(query) > 0 {
        "takes columns by *, by NATURAL JOIN or by their positions".to_owned()
    } else if let Some(column) = bare_name(query, &come_or_gone) {
        format!("its \"{column}\" could come to mean another column")
    } else {
        return Ok(());
    };
    let message =
        format!("cannot change the columns of view {name}: view {reader} reads it, and {why}");
    Err(SqlError::new("2BP01", message))
}

/// One of `names` that `query` uses without a relation's name. Such a name means the nearest column
/// that has it, which may be one of an enclosing query.
fn bare_name(query: &ast::Query, names: &BTreeSet<&str>) -> Option<String> {
    let search = walk::expressions(query, |expr| match expr {
        ast::Expr::Identifier(it) if names.contains(syntax::name(it).as_str()) => {
            ControlFlow::Break(syntax::name(it))
        }
        _ => ControlFlow::Continue(()),
    });
    search.break_value()
}

/// In how many places `query` could come to mean something else if a relation's columns were added to or reordered.
pub(super) fn unnamed_uses(query: &ast::Query) -> usize {
    struct Finder(usize);

    fn is_natural(tables: &ast::TableWithJoins) -> bool {
        use ast::JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        tables.joins.iter().any(|join| match &join.join_operator {
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
            | FullOuter(on) => matches!(on, ast::JoinConstraint::Natural),
            _ => false,
        })
    }

    impl Visitor for Finder {
        type Break = std::convert::Infallible;

        fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Self::Break> {
            use ast::SelectItem::{QualifiedWildcard, Wildcard};
            let mut items = select.projection.iter();
            let has_star = items.any(|it| matches!(it, Wildcard(_) | QualifiedWildcard(..)));
            self.0 += usize::from(has_star || select.from.iter().any(is_natural));
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, table: &ast::TableFactor) -> ControlFlow<Self::Break> {
            let renames = |alias: &Option<ast::TableAlias>| {
                alias.as_ref().is_some_and(|it| !it.columns.is_empty())
            };
            self.0 += usize::from(match table {
                ast::TableFactor::Table { alias, .. }
                | ast::TableFactor::TableFunction { alias, .. } => renames(alias),
                ast::TableFactor::NestedJoin {
                    table_with_joins,
                    alias,
                } => renames(alias) || is_natural(table_with_joins),
                _ => false,
            });
            ControlFlow::Continue(())
        }
    }

    let mut finder = Finder(0);
    let ControlFlow::Continue(()) = walk::nodes(query, &mut finder);
    finder.0
}
