//! A subquery in HAVING, or in the select list of a query that aggregates, is evaluated for each
//! group. So the groups are set apart as a subquery in FROM, whose rows then look it up like any others.

use sqlparser::ast::{self, Expr, SelectItem, SetExpr};

use super::tree::{self, Reference};
use super::{parse, quoted};
use crate::compile::unique;
use crate::{SqlError, syntax};

/// Rewrites a query that has been qualified, if any of its subqueries is evaluated for groups.
pub(super) fn set_apart(query: &mut ast::Query) -> Result<(), SqlError> {
    let mut keys = Vec::new();
    tree::outermost(&mut tree::select_of(query)?.group_by, |term| {
        add_keys(term, &mut keys)
    })?;
    let mut is_needed = false;
    tree::late_clauses(query, |expr| {
        is_needed |= !keys.contains(syntax::unnested(expr)) && has_subquery_of_group(expr);
        Ok(())
    })?;
    if !is_needed || !tree::is_grouped(query) {
        return Ok(());
    }
    let text = query.to_string();
    let mut groups = Groups {
        name: unique("groups".into(), |name| text.contains(name)),
        keys,
        columns: Vec::new(),
    };
    let select = tree::select_of(query)?;
    let (after, during): (Vec<_>, Vec<_>) =
        (tree::conjuncts(select.having.take()).into_iter()).partition(tree::has_subquery);
    select.having = tree::all_of(&after)?;
    // Without GROUP BY, it is this that makes the rows one group.
    let mut inner = parse("SELECT count(*) AS \"#rows\"")?;
    let grouping = tree::select_of(&mut inner)?;
    grouping.having = tree::all_of(&during)?;
    std::mem::swap(&mut grouping.from, &mut select.from);
    std::mem::swap(&mut grouping.selection, &mut select.selection);
    std::mem::swap(&mut grouping.group_by, &mut select.group_by);
    tree::late_clauses(query, |expr| groups.read(expr))?;
    let columns = groups.columns.into_iter();
    (grouping.projection).extend(columns.map(|(name, expr)| SelectItem::ExprWithAlias {
        expr,
        alias: quoted(&name),
    }));
    if let SetExpr::Select(select) = &mut *query.body {
        select.from = vec![tree::alone(tree::derived(inner, &groups.name, &[]))];
        select.selection = select.having.take();
    }
    Ok(())
}

fn add_keys(term: &mut Expr, keys: &mut Vec<Expr>) -> Result<(), SqlError> {
    match term {
        Expr::Rollup(_)
        | Expr::Cube(_)
        | Expr::GroupingSets(_)
        | Expr::Tuple(_)
        | Expr::Nested(_) => tree::operands(term, |operand| add_keys(operand, keys)),
        _ => {
            keys.push(term.clone());
            Ok(())
        }
    }
}

/// Whether it has a subquery outside the arguments of aggregates.
fn has_subquery_of_group(expr: &mut Expr) -> bool {
    let mut found = tree::is_subquery(expr);
    if !tree::is_aggregate(expr) {
        let _ = tree::operands(expr, |operand| {
            found |= has_subquery_of_group(operand);
            Ok(())
        });
    }
    found
}

/// The subquery that has a row for each group.
struct Groups {
    name: String,
    keys: Vec<Expr>,
    columns: Vec<(String, Expr)>,
}

impl Groups {
    /// Has `expr` read its keys and aggregates from the subquery. A column that is neither goes
    /// there too, where the compiler reports it.
    fn read(&mut self, expr: &mut Expr) -> Result<(), SqlError> {
        let is_aggregate = tree::is_aggregate(expr) || syntax::decimal_count(expr).is_some();
        if self.keys.contains(expr) || is_aggregate || Reference::of(expr).is_some() {
            *expr = self.column(expr.clone());
            return Ok(());
        }
        if let Expr::Subquery(subquery)
        | Expr::Exists { subquery, .. }
        | Expr::InSubquery { subquery, .. } = expr
        {
            tree::substitute(subquery, |outer| Some(self.column(outer.expr())));
        }
        tree::operands(expr, |operand| self.read(operand))
    }

    fn column(&mut self, value: Expr) -> Expr {
        let known = self.columns.iter().position(|(_, known)| *known == value);
        let at = known.unwrap_or_else(|| {
            let is_taken = |name: &str| self.columns.iter().any(|(taken, _)| taken == name);
            let name = unique(syntax::output_name(&value), is_taken);
            self.columns.push((name, value));
            self.columns.len() - 1
        });
        Reference::new(&self.name, &self.columns[at].0).expr()
    }
}
