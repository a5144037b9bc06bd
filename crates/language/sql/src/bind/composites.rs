//! Arrays, and rows. A row is not a value: it can only be compared with another, field by field.

use sqlparser::ast::{self, AccessExpr, Expr as Written, FunctionArg, FunctionArgExpr, Subscript};

use super::term::{Term, common_declaration, unify_results};
use super::{Binder, operators};
use crate::{ArrayFunction, Comparison, Declared, Expr, Operator, SqlError, Type, Value, syntax};

/// The fields of `(a, b)` or `ROW(a, b)`.
pub(crate) fn row_fields(written: &Written) -> Option<Vec<&Written>> {
    match syntax::unnested(written) {
        Written::Tuple(fields) => Some(fields.iter().collect()),
        Written::Function(
            call @ ast::Function {
                args: ast::FunctionArguments::List(list),
                filter: None,
                over: None,
                ..
            },
        ) if call.name.to_string().eq_ignore_ascii_case("row")
            && list.clauses.is_empty()
            && list.duplicate_treatment.is_none() =>
        {
            let fields = list.args.iter().map(|arg| match arg {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(field)) => Some(field),
                _ => None,
            });
            fields
                .collect::<Option<Vec<_>>>()
                .filter(|fields| !fields.is_empty())
        }
        _ => None,
    }
}

impl Binder<'_> {
    /// `ARRAY[items]`. If it is cast at once, each item is cast, and there need be none.
    pub(super) fn array(
        &mut self,
        items: &[Written],
        cast: Option<Type>,
    ) -> Result<Term, SqlError> {
        let items = self.terms(items)?;
        let is_nested = items
            .iter()
            .any(|item| item.ty().and_then(Type::element).is_some());
        syntax::refuse([(is_nested, "an array of arrays")])?;
        let declared = match common_declaration(&items) {
            Declared::Precision => Declared::Nothing,
            other => other,
        };
        let (items, element) = match cast.and_then(Type::element) {
            Some(element) => {
                let items = items.into_iter().map(|item| item.convert(element));
                (items.collect::<Result<_, _>>()?, element)
            }
            None if items.is_empty() => {
                return Err(SqlError::new(
                    "42P18",
                    "cannot determine type of empty array",
                ));
            }
            None => unify_results(items, "ARRAY")?,
        };
        let ty = element
            .array()
            .ok_or_else(|| SqlError::unsupported("an array of arrays"))?;
        let array = Expr::call(Operator::Array(ArrayFunction::Construct), items, ty);
        Ok(Term::Typed(array, declared))
    }

    /// `array[index]`, where the parser has left the parts of a qualified name in `chain`.
    pub(super) fn subscript(
        &mut self,
        root: &Written,
        chain: &[AccessExpr],
    ) -> Result<Term, SqlError> {
        let (array, index) = match (root, chain) {
            (_, [AccessExpr::Subscript(Subscript::Index { index })]) => (self.term(root)?, index),
            (
                Written::Identifier(relation),
                [
                    AccessExpr::Dot(Written::Identifier(column)),
                    AccessExpr::Subscript(Subscript::Index { index }),
                ],
            ) => (
                self.term(&Written::CompoundIdentifier(vec![
                    relation.clone(),
                    column.clone(),
                ]))?,
                index,
            ),
            _ => {
                return Err(SqlError::unsupported(
                    "a slice, a field or a second subscript",
                ));
            }
        };
        if array.ty() == Some(Type::Jsonb) {
            return Err(SqlError::unsupported(
                "a subscript of jsonb, in place of ->,",
            ));
        }
        let element = array.ty().and_then(Type::element);
        let element = element
            .ok_or_else(|| SqlError::new("42804", format!("cannot subscript type {array}")))?;
        let declared = array.passed_on();
        let args = vec![
            array.settle()?,
            self.term(index)?
                .assign(Type::Int, "an array's subscript")?,
        ];
        let item = Expr::call(Operator::Array(ArrayFunction::Subscript), args, element);
        Ok(Term::Typed(item, declared))
    }

    /// The fields of two rows, side by side.
    pub(super) fn paired(
        &mut self,
        left: &Written,
        right: &Written,
    ) -> Result<Vec<(Term, Term)>, SqlError> {
        let (left, right) = row_fields(left)
            .zip(row_fields(right))
            .ok_or_else(|| SqlError::unsupported("a row as a value"))?;
        if left.len() != right.len() {
            return Err(SqlError::syntax(
                "unequal number of entries in row expressions",
            ));
        }
        Ok(self
            .terms(left)?
            .into_iter()
            .zip(self.terms(right)?)
            .collect())
    }

    pub(super) fn compare_rows(
        &mut self,
        symbol: &str,
        left: &Written,
        right: &Written,
    ) -> Result<Expr, SqlError> {
        compare_fields(symbol, &self.paired(left, right)?)
    }
}

/// Rows are ordered by their first fields that are not equal, and a NULL before those hides the order.
pub(super) fn compare_fields(symbol: &str, pairs: &[(Term, Term)]) -> Result<Expr, SqlError> {
    let comparison =
        operators::comparison(symbol).ok_or_else(|| SqlError::unsupported("a row as a value"))?;

    let each = |symbol: &str| {
        let tests = pairs
            .iter()
            .map(|(left, right)| operators::compare(symbol, left.clone(), right.clone()));
        tests.collect::<Result<Vec<_>, _>>()
    };
    let mut tests = each(symbol)?;
    syntax::refuse([(tests.is_empty(), "an empty row")])?;
    Ok(match comparison {
        Comparison::Equal => Expr::test(Operator::And, tests),
        Comparison::NotEqual => Expr::test(Operator::Or, tests),
        _ => {
            let last = tests.split_off(tests.len() - 1);
            let undecided = |same| {
                Expr::test(
                    Operator::IsDistinctFrom,
                    vec![same, Expr::Literal(Value::Boolean(true), Type::Boolean)],
                )
            };
            let branches = each("=")?
                .into_iter()
                .zip(tests)
                .flat_map(|(same, test)| [undecided(same), test]);
            Expr::test(Operator::Case, branches.chain(last).collect())
        }
    })
}
