//! UNION, INTERSECT, EXCEPT and VALUES: the forms whose columns take one type from several rows.

use std::rc::Rc;

use sqlparser::ast::{self, SetExpr, SetQuantifier};

use super::{Bound, Clause, Planner};
use crate::bind::Named;
use crate::bind::term::{Term, common_declaration, unify_results};
use crate::catalog::MAX_COLUMNS;
use crate::plan::{Branch, ColumnId, Plan, SetOperator};
use crate::{Expr, SqlError};

/// Rows of expressions whose columns have been given one type each.
struct Unified {
    rows: Vec<Vec<Expr>>,
    columns: Vec<ColumnId>,
    outputs: Vec<Named>,
}

impl Planner<'_> {
    pub(super) fn values(&mut self, values: &ast::Values) -> Result<Bound, SqlError> {
        if values.explicit_row || values.value_keyword {
            return Err(SqlError::unsupported("VALUES ROW or VALUE"));
        }
        let rows = values.rows.iter().map(|row| {
            let written: Vec<_> = row.iter().collect();
            self.terms_in(Clause::of_rows("VALUES"), &written)
        });
        let rows = rows.collect::<Result<_, _>>()?;
        let names = (1..).map(|number| format!("column{number}"));
        let Unified {
            rows,
            columns,
            outputs,
        } = self.unify_rows(rows, names, "VALUES")?;
        rows.iter().flatten().try_for_each(Expr::check_constants)?;
        Ok(Bound {
            plan: Plan::Values { columns, rows },
            outputs,
            untyped: Vec::new(),
        })
    }

    pub(super) fn set_operation(&mut self, body: &SetExpr) -> Result<Bound, SqlError> {
        let SetExpr::SetOperation {
            op,
            set_quantifier,
            left,
            right,
        } = body
        else {
            return self.body(body, &[]);
        };
        let (operator, all) = operator_of(*op, *set_quantifier)?;
        // A chain of unions is one operator, so its length does not count as depth.
        let (mut operands, mut first) = (vec![&**right], &**left);
        while let SetExpr::SetOperation {
            op: ast::SetOperator::Union,
            set_quantifier: inner,
            left,
            right,
        } = first
            && operator == SetOperator::UnionAll
            && inner == set_quantifier
        {
            operands.push(right);
            first = left;
        }
        operands.push(first);

        let (mut plans, mut rows, mut names) = (Vec::new(), Vec::new(), None);
        for operand in operands.into_iter().rev() {
            let bound = self.nested(|planner| planner.body(operand, &[]))?;
            let (own_names, mut row): (Vec<_>, Vec<_>) = (bound.outputs.into_iter())
                .map(|output| (output.name.clone(), output.term()))
                .unzip();
            for (position, term) in bound.untyped {
                row[position] = self.unsettled(term);
            }
            names.get_or_insert(own_names);
            plans.push(bound.plan);
            rows.push(row);
        }
        let names = names.into_iter().flatten();
        let unified = self.unify_rows(rows, names, &op.to_string())?;
        if !(all && operator == SetOperator::UnionAll) {
            (unified.outputs.iter()).try_for_each(|output| output.expr.ty().require_order())?;
        }
        let branches =
            (plans.into_iter().zip(unified.rows)).map(|(plan, outputs)| Branch { plan, outputs });
        let mut branches: Vec<_> = branches.collect();
        // A set's copies are removed before the others are subtracted or matched, or after a union.
        if !all && operator != SetOperator::UnionAll {
            let Branch { plan, outputs } = &mut branches[0];
            *plan = std::mem::take(plan).distinct(outputs.clone());
        }
        let mut plan = Plan::Set {
            operator,
            branches,
            columns: unified.columns,
        };
        if !all && operator == SetOperator::UnionAll {
            plan = plan.distinct(unified.outputs.iter().map(|o| o.expr.clone()).collect());
        }
        Ok(Bound {
            plan,
            outputs: unified.outputs,
            untyped: Vec::new(),
        })
    }

    /// Takes back the type TEXT that a parameter got as an output, since other operands decide it.
    fn unsettled(&mut self, term: Term) -> Term {
        let (Term::Parameter(settled), Some(parameters)) = (&term, &mut self.parameters) else {
            return term;
        };
        match parameters.values_mut().find(|it| Rc::ptr_eq(it, settled)) {
            Some(inferred) => {
                *inferred = Rc::default();
                Term::Parameter(inferred.clone())
            }
            None => term,
        }
    }

    fn unify_rows(
        &mut self,
        rows: Vec<Vec<Term>>,
        names: impl Iterator<Item = String>,
        construct: &str,
    ) -> Result<Unified, SqlError> {
        let width = rows.first().map_or(0, Vec::len);
        if width == 0 || rows.iter().any(|row| row.len() != width) {
            let detail =
                format_args!("each part of {construct} must have the same number of columns");
            return Err(SqlError::syntax(detail));
        }
        if width > MAX_COLUMNS {
            return Err(SqlError::too_complex());
        }
        let mut unified = Unified {
            rows: vec![Vec::new(); rows.len()],
            columns: Vec::new(),
            outputs: Vec::new(),
        };
        let mut rows: Vec<_> = rows.into_iter().map(Vec::into_iter).collect();
        for name in names.take(width) {
            let terms = Vec::from_iter(rows.iter_mut().filter_map(Iterator::next));
            let declared = common_declaration(&terms);
            let (column, ty) = unify_results(terms, construct)?;
            let id = self.new_column()?;
            self.inherit_kind(id, &column);
            for (row, expr) in unified.rows.iter_mut().zip(column) {
                row.push(expr);
            }
            unified.columns.push(id);
            let expr = Expr::Column(id, ty);
            unified.outputs.push(Named {
                name,
                expr,
                declared,
            });
        }
        Ok(unified)
    }
}

/// The operation on bags, and whether ALL was written.
fn operator_of(
    operator: ast::SetOperator,
    quantifier: SetQuantifier,
) -> Result<(SetOperator, bool), SqlError> {
    let unsupported = || SqlError::unsupported(format_args!("{operator} {quantifier}"));
    let all = match quantifier {
        SetQuantifier::All => true,
        SetQuantifier::Distinct | SetQuantifier::None => false,
        _ => return Err(unsupported()),
    };
    match operator {
        ast::SetOperator::Union => Ok((SetOperator::UnionAll, all)),
        ast::SetOperator::Intersect => Ok((SetOperator::IntersectAll, all)),
        ast::SetOperator::Except => Ok((SetOperator::ExceptAll, all)),
        ast::SetOperator::Minus => Err(unsupported()),
    }
}
