//! What a SELECT groups by, and its expressions as they are seen from a group.

use sqlparser::ast;

use crate::bind::{Binder, FIRST_AGGREGATE, Named, Scope, without_aggregates};
use crate::{Expr, Shape, SqlError, effort, position_or_push, syntax};

/// The query's shape, and what it groups by, over the columns of its FROM clause.
pub(crate) fn grouping(
    select: &ast::Select,
    scope: &Scope,
    binder: &mut Binder,
    items: &[Named],
) -> Result<(Shape, Vec<Expr>), SqlError> {
    let mut keys = Vec::new();
    for term in syntax::group_by(select)? {
        let key = match scope.grouped_output(term, items)? {
            Some(output) => output.clone(),
            None => binder.scalar(term)?,
        };
        position_or_push(&mut keys, without_aggregates(key, "GROUP BY")?);
    }
    let outputs = || items.iter().map(|item| item.expr.clone());
    let distinct = syntax::is_distinct(select);
    let mut compared = keys.iter().cloned().chain(outputs().filter(|_| distinct));
    compared.try_for_each(|key| key.ty().require_order())?;
    if !keys.is_empty() {
        let rows_differ = keys
            .iter()
            .all(|key| outputs().any(|output| output == *key));
        syntax::refuse([(
            distinct && !rows_differ,
            "SELECT DISTINCT that omits a GROUP BY key",
        )])?;
        Ok((Shape::Grouped, keys))
    } else if !binder.aggregates().is_empty() || select.having.is_some() {
        Ok((Shape::Total, keys))
    } else {
        Ok((
            if distinct { Shape::Grouped } else { Shape::Bag },
            outputs().collect(),
        ))
    }
}

/// The row that HAVING and the outputs see: the group's keys, then its aggregates.
pub(crate) struct Group<'a> {
    /// Names a column of the FROM clause, for an error.
    pub column_name: &'a dyn Fn(usize) -> String,
    /// Each GROUP BY expression, after the index of its key. Joined columns share a key.
    pub grouped_by: Vec<(usize, Expr)>,
    pub keys: usize,
}

impl Group<'_> {
    pub fn rewrite(&self, expr: &Expr) -> Result<Expr, SqlError> {
        effort::spend(|| effort::COMPARISON * self.grouped_by.len());
        if let Some((key, _)) = self.grouped_by.iter().find(|(_, grouped)| grouped == expr) {
            return Ok(Expr::Column(*key, expr.ty()));
        }
        match *expr {
            Expr::Literal(..) => Ok(expr.clone()),
            Expr::Call(operator, ref args, ty) => Ok(Expr::Call(
                operator,
                args.iter()
                    .map(|arg| self.rewrite(arg))
                    .collect::<Result<_, _>>()?,
                ty,
            )),
            Expr::Column(index @ FIRST_AGGREGATE.., ty) => {
                Ok(Expr::Column(index - FIRST_AGGREGATE + self.keys, ty))
            }
            Expr::Column(index, _) => Err(SqlError::ungrouped(&(self.column_name)(index))),
        }
    }
}
