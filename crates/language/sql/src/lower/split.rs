//! Divides a SELECT in two, for the clauses that work on its finished rows: windows, DISTINCT ON and
//! LIMIT. The *base* is the SELECT without such a clause, and with a column for each value that the
//! clause needs. The rule then writes the clause over the base.

use std::collections::BTreeMap;

use sqlparser::ast::{self, Ident, SelectItem, SetExpr};

use super::{Lowering, quoted};
use crate::{Expr, SqlError, syntax};

/// The name by which a rule reads the base.
pub(super) const BASE: &str = "#base";

/// A base that is being put together.
pub(super) struct Split {
    pub select: ast::Select,
    /// The values that are added after the select list.
    added: Vec<ast::Expr>,
    /// The items that have been taken out of the select list, by the names of the constants in their
    /// places. Each has its own name, and its text over the base.
    lifted: BTreeMap<String, (String, String)>,
}

/// A base that has been lowered.
pub(super) struct Base {
    pub query: ast::Query,
    /// The name of each of the SELECT's own columns, and its text over the base.
    pub outputs: Vec<(String, String)>,
    /// The names under which the base's columns are read.
    columns: Vec<Ident>,
    /// What each of those columns is computed from.
    pub values: Vec<Expr>,
}

impl Split {
    pub fn new(select: ast::Select) -> Self {
        Self {
            select,
            added: Vec::new(),
            lifted: BTreeMap::new(),
        }
    }

    /// The column of the base that has `value`, which is over the SELECT's FROM clause.
    pub fn column(&mut self, value: &ast::Expr) -> ast::Expr {
        let index = crate::position_or_push(&mut self.added, value.clone());
        ast::Expr::CompoundIdentifier(vec![quoted(BASE), added_name(index)])
    }

    /// Has the item at this place in the select list computed over the base, by `text`.
    pub fn lift(&mut self, place: usize, text: String) {
        let item = &mut self.select.projection[place];
        let name = item_name(item).unwrap_or_default();
        // A constant keeps the item's place among any that `*` stands for. An earlier split of the same
        // SELECT may have left such constants in other places.
        let marker = format!("#item{}", place + 1);
        *item = SelectItem::ExprWithAlias {
            expr: ast::Expr::value(ast::Value::Boolean(true)),
            alias: quoted(&marker),
        };
        self.lifted.insert(marker, (name, text));
    }
}

impl Lowering<'_> {
    /// Lowers the base. `around` gives it the clauses that belong to a query and not to a SELECT.
    pub(super) fn base(&mut self, split: Split, around: &ast::Query) -> Result<Base, SqlError> {
        let Split {
            mut select,
            added,
            lifted,
        } = split;
        let (is_distinct, count) = (syntax::is_distinct(&select), added.len());
        let named = |(index, expr)| SelectItem::ExprWithAlias {
            expr,
            alias: added_name(index),
        };
        (select.projection).extend(added.into_iter().enumerate().map(named));
        let mut query = ast::Query {
            body: Box::new(SetExpr::Select(Box::new(select))),
            ..around.clone()
        };
        self.query(&mut query)?;
        let bound = crate::compile::Bound::new(self.catalog, &query)?;
        let mut own = bound.columns();
        own.truncate(own.len().saturating_sub(count));
        let values = bound.values();
        let (listed, added) = values.split_at(own.len());
        if is_distinct && !added.iter().all(|value| listed.contains(value)) {
            let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
            return Err(SqlError::new("42P10", message));
        }
        let own_name = |index: usize| quoted(&format!("#column{}", index + 1));
        let output = |(index, column): (usize, &crate::Column)| {
            let read = || format!("{}.{}", quoted(BASE), own_name(index));
            (lifted.get(&column.name).cloned()).unwrap_or_else(|| (column.name.clone(), read()))
        };
        Ok(Base {
            query,
            outputs: own.iter().enumerate().map(output).collect(),
            columns: ((0..own.len()).map(own_name))
                .chain((0..count).map(added_name))
                .collect(),
            values,
        })
    }
}

impl Base {
    /// The SELECT's own list, over the base.
    pub fn select_list(&self) -> String {
        let item = |(name, text): &(String, String)| format!("{text} AS {}", quoted(name));
        listed(self.outputs.iter().map(item))
    }

    /// Whether two texts over the base stand for the same value.
    pub fn is_same(&self, left: &str, right: &str) -> bool {
        let value = |text: &str| {
            let name = text
                .strip_prefix(&format!("\"{BASE}\".\""))?
                .strip_suffix('"')?;
            let is_read = |column: &Ident| column.value == name;
            Some(&self.values[self.columns.iter().position(is_read)?])
        };
        left == right || value(left).is_some_and(|left| Some(left) == value(right))
    }

    /// The base as an item of FROM.
    pub fn subquery(&self) -> String {
        let (query, columns) = (&self.query, listed(&self.columns));
        format!("({query}) AS {} ({columns})", quoted(BASE))
    }
}

/// The expression of an item of a select list, unless that is a `*`.
pub(super) fn item_expr(item: &SelectItem) -> Option<&ast::Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// The name of its column, likewise.
pub(super) fn item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(syntax::name(alias)),
        _ => item_expr(item).map(syntax::output_name),
    }
}

/// The items with commas between them.
pub(super) fn listed(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

fn added_name(index: usize) -> Ident {
    quoted(&format!("#value{}", index + 1))
}
