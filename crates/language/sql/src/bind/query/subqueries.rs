//! Subqueries in expressions. Each becomes a [`Computed`] column.
//!
//! `x IN (...)` is `x = ANY (...)`, and `x op ALL (...)` is `NOT (NOT (x op y) for ANY y)`. Both
//! identities hold in three-valued logic.

use sqlparser::ast::{self, BinaryOperator, Expr as Written};

use super::{Bound, Planner};
use crate::bind::composites::{compare_fields, row_fields};
use crate::bind::term::Term;
use crate::bind::{Named, operators};
use crate::plan::{ColumnId, Computation, Computed, Plan, Quantifier};
use crate::{Expr, SqlError, Type};

impl Planner<'_> {
    /// `None` if `written` is not one of the forms that hold a subquery.
    pub(super) fn subquery_form(&mut self, written: &Written) -> Result<Option<Term>, SqlError> {
        let (expr, negated) = match written {
            Written::Subquery(query) => {
                let (plan, output) = self.one_column(query)?;
                let (ty, scalar) = (output.expr.ty(), Quantifier::Scalar(output.expr));
                let value = self.subquery(plan, scalar, Vec::new(), ty)?;
                return Ok(Some(Term::Typed(value, output.declared)));
            }
            Written::Exists { subquery, negated } => {
                let plan = self.query(subquery)?.plan;
                let exists = self.subquery(plan, Quantifier::Exists, Vec::new(), Type::Boolean)?;
                (exists, *negated)
            }
            Written::InSubquery {
                expr,
                subquery,
                negated,
            } => {
                let any = self.any(expr, &BinaryOperator::Eq, subquery, false)?;
                (any, *negated)
            }
            Written::AnyOp {
                left,
                compare_op,
                right,
                ..
            } if let Written::Subquery(query) = &**right => {
                (self.any(left, compare_op, query, false)?, false)
            }
            Written::AllOp {
                left,
                compare_op,
                right,
            } if let Written::Subquery(query) = &**right => match compare_op {
                BinaryOperator::NotEq => (self.any(left, &BinaryOperator::Eq, query, false)?, true),
                _ => (self.any(left, compare_op, query, true)?, true),
            },
            _ => return Ok(None),
        };
        Ok(Some(expr.negated_if(negated).into()))
    }

    /// `ARRAY(query)`.
    pub(super) fn array_subquery(&mut self, query: &ast::Query) -> Result<Term, SqlError> {
        let (plan, output) = self.one_column(query)?;
        let (ty, declared) = (
            super::aggregates::array_of(output.expr.ty())?,
            output.term().passed_on(),
        );
        let array = self.subquery(plan, Quantifier::Array(output.expr), Vec::new(), ty)?;
        Ok(Term::Typed(array, declared))
    }

    fn one_column(&mut self, query: &ast::Query) -> Result<(Plan, Named), SqlError> {
        let Bound { plan, outputs, .. } = self.query(query)?;
        match <[_; 1]>::try_from(outputs) {
            Ok([output]) => Ok((plan, output)),
            Err(_) => Err(SqlError::syntax("subquery must return only one column")),
        }
    }

    /// Whether `left operator row` holds for any row of `query`; with `fails`, whether it fails.
    fn any(
        &mut self,
        left: &Written,
        operator: &BinaryOperator,
        query: &ast::Query,
        fails: bool,
    ) -> Result<Expr, SqlError> {
        let fields = row_fields(left).unwrap_or_else(|| vec![left]);
        let fields = self.terms_in(self.block.clause, &fields)?;
        let Bound { plan, outputs, .. } = self.query(query)?;
        if fields.len() != outputs.len() {
            return Err(SqlError::syntax("subquery has the wrong number of columns"));
        }
        let (mut args, mut pairs) = (Vec::new(), Vec::new());
        for (field, output) in fields.into_iter().zip(outputs) {
            let field = match field {
                Term::Typed(expr, declared) if !expr.is_constant() => {
                    let (id, ty) = (self.new_column()?, expr.ty());
                    args.push((id, expr));
                    Term::Typed(Expr::Column(id, ty), declared)
                }
                constant => constant,
            };
            pairs.push((field, output.term()));
        }
        let test = match <[_; 1]>::try_from(pairs) {
            Ok([(left, right)]) => operators::binary(operator, left, right)?.condition("ANY")?,
            Err(pairs) => compare_fields(&operators::symbol(operator)?, &pairs)?,
        };
        let any = Quantifier::Any(test.negated_if(fails));
        self.subquery(plan, any, args, Type::Boolean)
    }

    fn subquery(
        &mut self,
        plan: Plan,
        mut quantifier: Quantifier,
        args: Vec<(ColumnId, Expr)>,
        ty: Type,
    ) -> Result<Expr, SqlError> {
        let defined = plan.defined();
        self.charge(defined.len() / 16)?;
        let is_argument = |id: &ColumnId| args.iter().any(|(arg, _)| arg == id);
        let mut outer = plan.outer(&self.computed);
        for expr in quantifier.expressions() {
            let read = self.reads(expr).into_iter();
            outer.extend(read.filter(|id| !defined.contains(id) && !is_argument(id)));
        }
        if let Quantifier::Any(test) = &quantifier
            && let Some((sought, member)) = test.equated()
            && outer.is_empty()
            && self.reads(sought).iter().all(is_argument)
            && self.reads(member).is_subset(&defined)
        {
            let (sought, member) = (sought.clone(), member.clone());
            quantifier = Quantifier::In { sought, member };
        }
        let column = Computed {
            args,
            outer: outer.into_iter().collect(),
            kind: Computation::Subquery(plan, quantifier),
        };
        self.add_computed(column, ty)
    }
}
