//! A SELECT's expressions as they are seen from a group.

use crate::bind::FIRST_AGGREGATE;
use crate::{Expr, SqlError, effort};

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
