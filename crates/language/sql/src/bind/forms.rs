//! Each form of expression that the parser produces, in terms of operators and functions.

use sqlparser::ast::{self, BinaryOperator, Expr as Written, UnaryOperator};

use super::accepted::SYNTAX;
use super::composites::row_fields;
use super::operators::ListItem;
use super::promotion;
use super::term::{Term, common_declaration, unify_results};
use super::{Binder, Named, functions, literals, operators};
use crate::{Expr, Operator, SqlError, Type, Value, syntax};

impl Binder<'_> {
    pub(super) fn form(&mut self, written: &Written) -> Result<Term, SqlError> {
        if !SYNTAX.iter().any(|(_, recognizes)| recognizes(written)) {
            return Err(unsupported(written));
        }
        if let Some(number) = literals::signed_number(written) {
            return Term::number(&number);
        }
        match written {
            Written::Nested(inner) => self.term(inner),
            Written::Identifier(name) => self
                .scope
                .column(None, &syntax::name(name))
                .map(Named::term),
            Written::CompoundIdentifier(parts) if let [relation, name] = &parts[..] => self
                .scope
                .column(Some(&syntax::name(relation)), &syntax::name(name))
                .map(Named::term),
            Written::Value(literal) => literals::literal(&literal.value),
            Written::TypedString(typed) if !typed.uses_odbc_syntax => {
                // Here alone, a CHAR with no length is as long as its text.
                let is_char = matches!(
                    typed.data_type,
                    ast::DataType::Char(None) | ast::DataType::Character(None)
                );
                syntax::refuse([(is_char, "a constant of type CHAR with no length")])?;
                literals::literal(&typed.value.value)?.cast(&typed.data_type)
            }
            Written::Interval(interval) => self.interval(interval),
            Written::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                array: false,
                format: None,
            } => match &**expr {
                Written::Array(array) if array.named => {
                    self.array(&array.elem, Some(syntax::data_type(data_type)?))
                }
                _ => self.term(expr),
            }?
            .cast(data_type),
            Written::Array(array) => self.array(&array.elem, None),
            Written::CompoundFieldAccess { root, access_chain } => {
                self.subscript(root, access_chain)
            }
            Written::Collate { expr, collation } => self.collate(expr, collation),
            Written::UnaryOp { op, expr } if *op != UnaryOperator::Not => {
                functions::call(&op.to_string(), vec![self.term(expr)?])
            }
            Written::BinaryOp { left, op, right }
                if !matches!(op, BinaryOperator::And | BinaryOperator::Or) =>
            {
                match row_fields(left) {
                    Some(_) => self
                        .compare_rows(&operators::symbol(op)?, left, right)
                        .map(Term::from),
                    None => operators::binary(op, self.term(left)?, self.term(right)?),
                }
            }
            Written::Case {
                operand,
                conditions,
                else_result,
                ..
            } => self.case(operand.as_deref(), conditions, else_result.as_deref()),
            Written::Function(_)
            | Written::AtTimeZone { .. }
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
            Written::IsNull(expr) => (self.is_null(expr, Operator::And)?, false),
            Written::IsNotNull(expr) => (self.is_null(expr, Operator::Or)?, true),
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
            } => (self.is_in(expr, list)?, *negated),
            Written::AnyOp {
                left,
                compare_op,
                right,
                ..
            }
            | Written::AllOp {
                left,
                compare_op,
                right,
            } => {
                let is_all = matches!(written, Written::AllOp { .. });
                (
                    operators::quantified(compare_op, self.term(left)?, self.term(right)?, is_all)?,
                    false,
                )
            }
            Written::Between {
                expr,
                negated,
                low,
                high,
            } => (self.is_between(expr, low, high)?, *negated),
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
                let ignore_case = matches!(written, Written::ILike { .. });
                (
                    self.like(expr, pattern, escape(escape_char.as_ref())?, ignore_case)?,
                    *negated,
                )
            }
            other => return Err(unsupported(other)),
        };
        Ok(test.negated_if(negated))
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

    /// Of a row, this asks of its fields, and joins the answers by `connective`.
    fn is_null(&mut self, written: &Written, connective: Operator) -> Result<Expr, SqlError> {
        let fields = self.terms(row_fields(written).unwrap_or_else(|| vec![written]))?;
        let tests = fields
            .into_iter()
            .map(|field| Ok(Expr::test(Operator::IsNull, vec![field.settle()?])));
        let test = Expr::connect(connective, tests.collect::<Result<_, SqlError>>()?);
        test.ok_or_else(|| unsupported(written))
    }

    fn is_in(&mut self, sought: &Written, list: &[Written]) -> Result<Expr, SqlError> {
        if row_fields(sought).is_none() {
            let sought = self.term(sought)?;
            let items = list.iter().map(|item| self.list_item(item));
            let items = items.collect::<Result<Vec<_>, _>>()?;
            let shared = Vec::from_iter(items.iter().filter(|it| !it.varies).map(|it| &it.term));
            if let Some(extension) = self.extension.as_mut().filter(|_| shared.len() > 1) {
                extension.check_list(&sought, &shared)?;
            }
            return operators::is_in(sought, items);
        }
        let tests = list.iter().map(|row| self.compare_rows("=", sought, row));
        Ok(Expr::test(Operator::Or, tests.collect::<Result<_, _>>()?))
    }

    fn list_item(&mut self, written: &Written) -> Result<ListItem, SqlError> {
        let references = |binder: &Self| {
            let scope = (binder.extension.as_ref()).map_or(binder.scope, |it| it.scope());
            scope.references.get()
        };
        let before = references(self);
        let term = self.term(written)?;
        let varies = references(self) != before;
        Ok(ListItem { term, varies })
    }

    fn is_between(
        &mut self,
        value: &Written,
        low: &Written,
        high: &Written,
    ) -> Result<Expr, SqlError> {
        let value = self.term(value)?;
        let above = operators::compare(">=", value.clone(), self.term(low)?)?;
        let below = operators::compare("<=", value, self.term(high)?)?;
        Ok(Expr::test(Operator::And, vec![above, below]))
    }

    fn like(
        &mut self,
        text: &Written,
        pattern: &Written,
        escape: Option<char>,
        ignore_case: bool,
    ) -> Result<Expr, SqlError> {
        let args = self.terms([text, pattern])?;
        if !args.iter().all(|arg| arg.fits(Type::Text)) {
            return Err(functions::missing("~~", &args));
        }
        let args = promotion::arguments("~~", args)?
            .0
            .into_iter()
            .map(Term::settle);
        functions::like(args.collect::<Result<_, _>>()?, escape, ignore_case)
    }

    /// Text has only the C locale, so naming that changes nothing.
    fn collate(&mut self, text: &Written, collation: &ast::ObjectName) -> Result<Term, SqlError> {
        let (text, name) = (self.term(text)?, syntax::name_in("pg_catalog", collation)?);
        match text.fits(Type::Text) && matches!(name.as_str(), "C" | "POSIX" | "default") {
            true => Ok(text),
            false => Err(SqlError::unsupported(format_args!(
                "COLLATE {collation} of type {text}"
            ))),
        }
    }

    fn is_not(&mut self, written: &Written, truth: Value) -> Result<Expr, SqlError> {
        let args = vec![
            self.term(written)?.condition("IS")?,
            Expr::Literal(truth, Type::Boolean),
        ];
        Ok(Expr::test(Operator::IsDistinctFrom, args))
    }

    fn is_distinct(&mut self, left: &Written, right: &Written) -> Result<Expr, SqlError> {
        if row_fields(left).is_none() {
            return operators::is_distinct(self.term(left)?, self.term(right)?);
        }
        let pairs = self.paired(left, right)?.into_iter();
        let tests = pairs.map(|(left, right)| operators::is_distinct(left, right));
        Ok(Expr::test(Operator::Or, tests.collect::<Result<_, _>>()?))
    }

    fn case(
        &mut self,
        operand: Option<&Written>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&Written>,
    ) -> Result<Term, SqlError> {
        let mut results = self.terms(branches.iter().map(|branch| &branch.result))?;
        results.push(otherwise.map_or(Ok(Term::Untyped(None)), |otherwise| self.term(otherwise))?);
        // PostgreSQL takes the type from ELSE first, which would give a CHAR without a length.
        let ends_in_char = matches!(results.last().and_then(Term::ty), Some(Type::Char(_)));
        let has_text = results.iter().any(|it| it.ty() == Some(Type::Text));
        if ends_in_char && has_text {
            return Err(SqlError::unsupported(
                "a CASE of a text with a CHAR after ELSE",
            ));
        }
        results.rotate_right(1);
        let declared = common_declaration(&results);
        results.rotate_left(1);
        let (results, ty) = unify_results(results, "CASE")?;
        let mut args = Vec::new();
        for (index, result) in results.into_iter().enumerate() {
            if let Some(branch) = branches.get(index) {
                let condition = self.term(&branch.condition)?;
                args.push(match operand {
                    Some(operand) => {
                        let operand = self.term(operand)?.beside(Some(Type::Text))?;
                        operators::equal(operand, condition)?
                    }
                    None => condition.condition("CASE/WHEN")?,
                });
            }
            args.push(result);
        }
        Ok(Term::Typed(Expr::call(Operator::Case, args, ty), declared))
    }
}

fn unsupported(written: &Written) -> SqlError {
    match written {
        Written::Subquery(_) | Written::InSubquery { .. } => {
            SqlError::unsupported("a subquery in an expression")
        }
        Written::Exists { .. } => SqlError::unsupported("an EXISTS subquery"),
        other => SqlError::unsupported(other),
    }
}

fn escape(written: Option<&ast::ValueWithSpan>) -> Result<Option<char>, SqlError> {
    match written.map(|written| &written.value) {
        None => Ok(Some('\\')),
        Some(ast::Value::SingleQuotedString(text)) if text.chars().count() <= 1 => {
            Ok(text.chars().next())
        }
        Some(ast::Value::SingleQuotedString(_)) => {
            Err(SqlError::new("22025", "invalid escape string"))
        }
        Some(other) => Err(SqlError::unsupported(format_args!("ESCAPE {other}"))),
    }
}
