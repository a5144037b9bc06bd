//! Each form of expression that the parser produces, in terms of operators and functions.

use sqlparser::ast::{self, BinaryOperator, Expr as Written, UnaryOperator};

use super::term::{Term, unify_results};
use super::{Binder, literals, operators};
use crate::{Expr, Operator, SqlError, Type, Value, syntax};

impl Binder<'_> {
    pub(super) fn form(&mut self, written: &Written) -> Result<Term, SqlError> {
        match written {
            Written::Nested(inner) => self.term(inner),
            Written::Identifier(name) => {
                self.scope.column(None, &syntax::name(name)).map(Term::from)
            }
            Written::CompoundIdentifier(parts) if let [relation, name] = &parts[..] => self
                .scope
                .column(Some(&syntax::name(relation)), &syntax::name(name))
                .map(Term::from),
            Written::Value(literal) => literals::literal(&literal.value),
            Written::TypedString(typed) => {
                literals::literal(&typed.value.value)?.cast(&typed.data_type)
            }
            Written::Interval(interval) => self.interval(interval),
            Written::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                array: false,
                format: None,
            } => self.term(expr)?.cast(data_type),
            Written::UnaryOp {
                op: UnaryOperator::Minus,
                expr,
            } => match &**expr {
                Written::Value(ast::ValueWithSpan {
                    value: ast::Value::Number(digits, _),
                    ..
                }) => Term::number(&format!("-{digits}")),
                _ => operators::sign(true, self.term(expr)?),
            },
            Written::UnaryOp {
                op: UnaryOperator::Plus,
                expr,
            } => operators::sign(false, self.term(expr)?),
            Written::BinaryOp { left, op, right }
                if !matches!(op, BinaryOperator::And | BinaryOperator::Or) =>
            {
                operators::binary(op, self.term(left)?, self.term(right)?)
            }
            Written::Case {
                operand,
                conditions,
                else_result,
                ..
            } => self.case(operand.as_deref(), conditions, else_result.as_deref()),
            Written::Function(_)
            | Written::Ceil { .. }
            | Written::Floor { .. }
            | Written::Position { .. }
            | Written::Extract { .. }
            | Written::Substring { .. }
            | Written::Trim { .. } => self.call_form(written),
            other => self.test(other).map(Term::from),
        }
    }

    /// The forms that give a boolean.
    fn test(&mut self, written: &Written) -> Result<Expr, SqlError> {
        let (test, negated) = match written {
            Written::BinaryOp { op, .. } => (self.connective(written, op)?, false),
            Written::UnaryOp {
                op: UnaryOperator::Not,
                expr,
            } => (self.term(expr)?.condition("NOT")?, true),
            Written::IsNull(expr) => (self.is_null(expr)?, false),
            Written::IsNotNull(expr) => (self.is_null(expr)?, true),
            Written::IsTrue(expr) => (self.is_not(expr, Value::Boolean(true))?, true),
            Written::IsNotTrue(expr) => (self.is_not(expr, Value::Boolean(true))?, false),
            Written::IsFalse(expr) => (self.is_not(expr, Value::Boolean(false))?, true),
            Written::IsNotFalse(expr) => (self.is_not(expr, Value::Boolean(false))?, false),
            Written::IsUnknown(expr) => (self.is_not(expr, Value::Null)?, true),
            Written::IsNotUnknown(expr) => (self.is_not(expr, Value::Null)?, false),
            Written::IsDistinctFrom(left, right) => (self.is_distinct(left, right)?, false),
            Written::IsNotDistinctFrom(left, right) => (self.is_distinct(left, right)?, true),
            Written::InList {
                expr,
                list,
                negated,
            } => (
                operators::is_in(self.term(expr)?, self.terms(list)?)?,
                *negated,
            ),
            Written::Between {
                expr,
                negated,
                low,
                high,
            } => {
                let value = self.term(expr)?;
                let above =
                    operators::binary(&BinaryOperator::GtEq, value.clone(), self.term(low)?)?;
                let below = operators::binary(&BinaryOperator::LtEq, value, self.term(high)?)?;
                (
                    Expr::test(Operator::And, vec![above.settle()?, below.settle()?]),
                    *negated,
                )
            }
            Written::Like {
                negated,
                any: false,
                expr,
                pattern,
                escape_char,
            }
            | Written::ILike {
                negated,
                any: false,
                expr,
                pattern,
                escape_char,
            } => {
                let (escape, ignore_case) = (
                    escape(escape_char.as_ref())?,
                    matches!(written, Written::ILike { .. }),
                );
                (
                    operators::like(self.term(expr)?, self.term(pattern)?, escape, ignore_case)?,
                    *negated,
                )
            }
            Written::Subquery(_) | Written::InSubquery { .. } => {
                return Err(SqlError::unsupported("a subquery in an expression"));
            }
            Written::Exists { .. } => return Err(SqlError::unsupported("an EXISTS subquery")),
            other => return Err(SqlError::unsupported(other)),
        };
        Ok(if negated {
            Expr::test(Operator::Not, vec![test])
        } else {
            test
        })
    }

    /// A chain of ANDs or of ORs becomes one call, so its length does not count as depth.
    fn connective(
        &mut self,
        mut chain: &Written,
        connective: &BinaryOperator,
    ) -> Result<Expr, SqlError> {
        let mut operands = Vec::new();
        while let Written::BinaryOp { left, op, right } = chain
            && op == connective
        {
            operands.push(&**right);
            chain = left;
        }
        operands.push(chain);
        let name = connective.to_string();
        let args = operands
            .into_iter()
            .rev()
            .map(|operand| self.term(operand)?.condition(&name))
            .collect::<Result<_, _>>()?;
        Ok(Expr::test(
            if *connective == BinaryOperator::And {
                Operator::And
            } else {
                Operator::Or
            },
            args,
        ))
    }

    fn is_null(&mut self, written: &Written) -> Result<Expr, SqlError> {
        Ok(Expr::test(
            Operator::IsNull,
            vec![self.term(written)?.settle()?],
        ))
    }

    fn is_not(&mut self, written: &Written, truth: Value) -> Result<Expr, SqlError> {
        let args = vec![
            self.term(written)?.condition("IS")?,
            Expr::Literal(truth, Type::Boolean),
        ];
        Ok(Expr::test(Operator::IsDistinctFrom, args))
    }

    fn is_distinct(&mut self, left: &Written, right: &Written) -> Result<Expr, SqlError> {
        operators::compare(
            Operator::IsDistinctFrom,
            "=",
            self.term(left)?,
            self.term(right)?,
        )
    }

    fn case(
        &mut self,
        operand: Option<&Written>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&Written>,
    ) -> Result<Term, SqlError> {
        let mut results = self.terms(branches.iter().map(|branch| &branch.result))?;
        results.push(otherwise.map_or(Ok(Term::Untyped(None)), |otherwise| self.term(otherwise))?);
        let (results, ty) = unify_results(results, "CASE")?;
        let mut args = Vec::new();
        for (index, result) in results.into_iter().enumerate() {
            if let Some(branch) = branches.get(index) {
                let condition = self.term(&branch.condition)?;
                args.push(match operand {
                    Some(operand) => operators::equal(self.term(operand)?, condition)?,
                    None => condition.condition("CASE/WHEN")?,
                });
            }
            args.push(result);
        }
        Ok(Expr::call(Operator::Case, args, ty).into())
    }
}

fn escape(written: Option<&ast::ValueWithSpan>) -> Result<Option<char>, SqlError> {
    match written.map(|written| &written.value) {
        None => Ok(Some('\\')),
        Some(ast::Value::SingleQuotedString(text)) if text.chars().count() <= 1 => {
            Ok(text.chars().next())
        }
        Some(_) => Err(SqlError::new("22025", "invalid escape string")),
    }
}
