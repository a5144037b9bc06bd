//! Operators, and the comparisons that SQL writes with words.

use sqlparser::ast::BinaryOperator;

use super::functions::{self, missing};
use super::promotion::{compared, listed};
use super::signatures::COMPARISONS;
use super::term::{Term, unify};
use crate::{ArrayFunction, Comparison, Declared, Expr, Operator, SqlError, Type, Value};

/// The name under which the operator's signatures are found.
pub(super) fn symbol(operator: &BinaryOperator) -> Result<String, SqlError> {
    let symbol = match operator {
        // As in `OPERATOR(pg_catalog.~)`.
        BinaryOperator::PGCustomBinaryOperator(parts) => match &parts[..] {
            [symbol] => symbol.clone(),
            [schema, symbol] if schema.eq_ignore_ascii_case("pg_catalog") => symbol.clone(),
            _ => String::new(),
        },
        other => other.to_string(),
    };
    match functions::is_operator(&symbol) {
        true => Ok(symbol),
        false => Err(SqlError::unsupported(format_args!("operator {operator}"))),
    }
}

pub(super) fn comparison(symbol: &str) -> Option<Comparison> {
    let found = COMPARISONS.iter().find(|(known, _)| *known == symbol);
    found.map(|(_, comparison)| *comparison)
}

pub(super) fn binary(operator: &BinaryOperator, left: Term, right: Term) -> Result<Term, SqlError> {
    let symbol = symbol(operator)?;
    match comparison(&symbol) {
        Some(_) => compare(&symbol, left, right).map(Term::from),
        None => functions::call(&symbol, vec![left, right]),
    }
}

pub(crate) fn equal(left: Term, right: Term) -> Result<Expr, SqlError> {
    compare("=", left, right)
}

pub(super) fn compare(symbol: &str, left: Term, right: Term) -> Result<Expr, SqlError> {
    let [left, right] = <[Term; 2]>::try_from(compared(vec![left, right])?)
        .map_err(|terms| missing(symbol, &terms))?;
    let (left_type, right_type) = (left.ty(), right.ty());
    let left = narrowed(left.beside(right_type)?, right_type);
    let right = narrowed(right.beside(left_type)?, left.ty());
    match (left, right) {
        // A constant that has been given its column's type keeps it, so that it can be looked up.
        (Term::Typed(left, _), Term::Typed(right, _))
            if left.ty() == right.ty()
                && let Some(comparison) = comparison(symbol) =>
        {
            Ok(Expr::test(Operator::Compare(comparison), vec![left, right]))
        }
        (left, right) => functions::call(symbol, vec![left, right])?.settle(),
    }
}

pub(super) fn is_distinct(left: Term, right: Term) -> Result<Expr, SqlError> {
    let left = narrowed(left, right.ty());
    let right = narrowed(right, left.ty());
    Ok(Expr::test(
        Operator::IsDistinctFrom,
        comparable(vec![left, right])?,
    ))
}

/// One item of an IN list.
pub(super) struct ListItem {
    pub term: Term,
    /// Whether it names a column of the query that the list is in. One of an enclosing query, or a
    /// subquery's own, does not count.
    pub varies: bool,
}

/// As in PostgreSQL, the items that do not vary share one type, and each of the others is compared
/// by itself. So its type cannot change what the other items mean.
pub(super) fn is_in(sought: Term, list: Vec<ListItem>) -> Result<Expr, SqlError> {
    let terms = |items: Vec<ListItem>| Vec::from_iter(items.into_iter().map(|item| item.term));
    let is_like_sought = |item: &ListItem| item.term.ty().is_none_or(|ty| Some(ty) == sought.ty());
    if !list.iter().any(|item| item.varies) || list.iter().all(is_like_sought) {
        return is_among(sought, terms(list));
    }
    let (varying, constants): (Vec<_>, Vec<_>) = list.into_iter().partition(|item| item.varies);
    let (varying, constants) = (terms(varying), terms(constants));
    if let Term::Typed(copied, _) = &sought {
        super::check_size(std::iter::repeat_n(copied, varying.len()))?;
    }
    let mut tests = Vec::new();
    if !constants.is_empty() {
        tests.push(is_among(sought.clone(), constants)?);
    }
    for item in varying {
        tests.push(equal(sought.clone(), item)?);
    }
    Expr::connect(Operator::Or, tests).ok_or_else(|| SqlError::internal("IN has no items"))
}

/// Compares `sought` with each item, in the one type that holds them all.
fn is_among(sought: Term, list: Vec<Term>) -> Result<Expr, SqlError> {
    let terms = listed(with_items(sought, list))?;
    Ok(Expr::test(Operator::In, comparable(terms)?))
}

/// `sought`, and then the items, which take its type where that loses nothing.
fn with_items(sought: Term, list: Vec<Term>) -> Vec<Term> {
    let ty = sought.ty();
    let list = list.into_iter().map(|item| narrowed(item, ty));
    std::iter::once(sought).chain(list).collect()
}

fn comparable(terms: Vec<Term>) -> Result<Vec<Expr>, SqlError> {
    let of_type = |ty| Term::from(Expr::Literal(Value::Null, ty));
    let is_exact = |ty: Type| ty.is_number() && !matches!(ty, Type::Real | Type::Double);
    let seeks_exact = terms.len() > 2 && terms[0].ty().is_some_and(is_exact);
    let sought = seeks_exact.then(|| terms[0].clone());
    let (exprs, ty) = unify(compared(terms)?, |left, right| {
        missing("=", &[left, right].map(of_type))
    })?;
    // PostgreSQL rounds only the items, and then compares doubles.
    if let Some(sought) = sought.filter(|_| ty == Type::Real) {
        let sought = sought.to(Type::Double)?;
        let items = exprs.into_iter().skip(1).map(|it| it.cast(Type::Double));
        return Ok(std::iter::once(sought).chain(items).collect());
    }
    Ok(exprs)
}

/// `value operator ANY (array)`, or with ALL.
pub(super) fn quantified(
    operator: &BinaryOperator,
    value: Term,
    array: Term,
    is_all: bool,
) -> Result<Expr, SqlError> {
    let symbol = symbol(operator)?;
    let comparison = comparison(&symbol)
        .ok_or_else(|| SqlError::unsupported(format_args!("{symbol} with ANY or ALL")))?;
    let element = match array.ty() {
        Some(ty) => ty
            .element()
            .ok_or_else(|| SqlError::new("42809", "ANY and ALL need an array on the right"))?,
        None => value.ty().unwrap_or(Type::Text).bare(),
    };
    let array_of = |ty: Type| {
        ty.array()
            .ok_or_else(|| SqlError::unsupported(format_args!("an array of {ty}")))
    };
    let declared = array.passed_on();
    let array = array.to(array_of(element)?)?;
    // Unlike those of a written list, the items are not rounded to a REAL.
    let value = match value.ty() {
        Some(Type::Real) if element != Type::Real => value.to(Type::Double)?.into(),
        _ => value,
    };
    // A constant list is an IN, which a read can answer by looking up each item.
    if let (Comparison::Equal, false, Expr::Literal(Value::Array(items), _)) =
        (comparison, is_all, &array)
        && !items.is_empty()
    {
        let items = items
            .iter()
            .map(|item| Term::Typed(Expr::Literal(item.clone(), element), declared));
        // Unlike those of a written list, its texts stay texts beside a CHAR.
        let terms = comparable(with_items(value, items.collect()))?;
        return Ok(Expr::test(Operator::In, terms));
    }
    let array = match (declared, value.ty()) {
        (Declared::Varchar, Some(Type::Char(_))) => without_trailing_spaces(array)?,
        _ => array,
    };
    let value = comparable(vec![value, Expr::Literal(Value::Null, element).into()])?.remove(0);
    let array = array.cast(array_of(value.ty())?);
    let function = if is_all {
        ArrayFunction::All
    } else {
        ArrayFunction::Any
    };
    Ok(Expr::test(
        Operator::Array(function(comparison)),
        vec![value, array],
    ))
}

/// An array of VARCHAR, as it is compared with a CHAR.
fn without_trailing_spaces(array: Expr) -> Result<Expr, SqlError> {
    match array {
        Expr::Literal(Value::Array(items), ty) => {
            let trimmed = items.iter().map(|item| match item {
                Value::Text(text) => text.trim_end_matches(' ').into(),
                other => other.clone(),
            });
            Ok(Expr::Literal(Value::Array(trimmed.collect()), ty))
        }
        Expr::Literal(..) => Ok(array),
        Expr::Call(construct @ Operator::Array(ArrayFunction::Construct), items, ty) => {
            let trimmed = |item: Expr| functions::call("rtrim", vec![item.into()])?.settle();
            let items = items.into_iter().map(trimmed).collect::<Result<_, _>>()?;
            Ok(Expr::call(construct, items, ty))
        }
        _ => Err(SqlError::unsupported(
            "comparing a CHAR with a computed array of VARCHAR",
        )),
    }
}

/// Gives a constant the other operand's type if that loses nothing, so that the other needs no cast.
fn narrowed(term: Term, other: Option<Type>) -> Term {
    if let (Term::Typed(Expr::Literal(value, ty), _), Some(other)) = (&term, other)
        && ((ty.is_exact() && other.is_exact()) || (ty.is_time() && other.is_time()))
        && ![*ty, other]
            .iter()
            .any(|ty| crate::SessionZone::of_binding().affects(*ty))
        && let Ok(narrow) = value.cast(other)
        && narrow.cast(*ty).as_ref() == Ok(value)
    {
        return Expr::Literal(narrow, other).into();
    }
    term
}
