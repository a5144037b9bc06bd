//! REAL and CHAR(n), which have no signatures of their own. They borrow those of DOUBLE PRECISION and
//! TEXT, and this module arranges the arguments so that the answers are PostgreSQL's.

use super::functions;
use super::term::Term;
use crate::{Expr, Operator, SqlError, TextFunction, Type, Value};

/// The operators and functions that give a REAL for REALs. A double has more than twice the digits,
/// so rounding their result once more gives the nearest REAL.
const CLOSED_OVER_REALS: [&str; 5] = ["+", "-", "*", "/", "abs"];

/// Those whose first argument keeps its padding. All others get a CHAR without it.
const SEE_PADDING: [&str; 9] = [
    "~~",
    "~~*",
    "!~~",
    "!~~*",
    "~",
    "~*",
    "!~",
    "!~*",
    "octet_length",
];

/// The arguments with which to look up `name`, and whether its result must be rounded to a REAL.
pub(super) fn arguments(name: &str, args: Vec<Term>) -> Result<(Vec<Term>, bool), SqlError> {
    let mut types = args.iter().filter_map(Term::ty).peekable();
    let is_real = CLOSED_OVER_REALS.contains(&name)
        && types.peek().is_some()
        && types.all(|ty| ty == Type::Real);
    let promote = |(position, arg): (usize, Term)| {
        Ok(Term::from(match arg.ty() {
            _ if is_real => arg.to(Type::Real)?.cast(Type::Double),
            Some(Type::Real) if name == "||" => arg.to(Type::Text)?,
            Some(Type::Real) => arg.to(Type::Double)?,
            Some(Type::Char(_)) if position == 0 && SEE_PADDING.contains(&name) => {
                with_padding(arg)?
            }
            Some(Type::Char(_)) => arg.to(Type::Text)?,
            _ => return Ok(arg),
        }))
    };
    let args = args.into_iter().enumerate().map(promote);
    Ok((args.collect::<Result<_, SqlError>>()?, is_real))
}

/// A CHAR as a TEXT that is printed the same.
pub(super) fn with_padding(term: Term) -> Result<Expr, SqlError> {
    let args = vec![term.settle()?, Expr::Literal("".into(), Type::Text)];
    Ok(Expr::call(
        Operator::Text(TextFunction::Concat),
        args,
        Type::Text,
    ))
}

/// Prepares terms to be compared with each other.
pub(super) fn compared(terms: Vec<Term>) -> Result<Vec<Term>, SqlError> {
    let types = Vec::from_iter(terms.iter().filter_map(Term::ty));
    types.iter().try_for_each(|ty| ty.require_order())?;
    let is_uniform = types.windows(2).all(|pair| pair[0] == pair[1]);
    let own = types.iter().find(|ty| matches!(ty, Type::Char(_))).copied();
    let fits = |term: &Term, ty| !matches!(term, Term::Untyped(Some(text)) if Value::parse(text, ty).is_err());
    let keeps_padding = own.is_some_and(|ty| is_uniform && terms.iter().all(|term| fits(term, ty)));
    // Two numbers are compared as doubles. Only a longer IN list is first given one type.
    let is_widened = terms.len() == 2 && !is_uniform;
    let prepare = |term: Term| match (&term, term.ty()) {
        (_, Some(Type::Real)) if is_widened => term.to(Type::Double).map(Term::from),
        _ if own.is_none() || keeps_padding => Ok(term),
        (_, Some(Type::Char(_))) => term.to(Type::Text).map(Term::from),
        (_, Some(Type::Text)) if term.is_varchar() => functions::call("rtrim", vec![term]),
        (Term::Untyped(Some(text)), _) => Ok(Value::from(text.trim_end_matches(' ')).into()),
        _ => Ok(term),
    };
    terms.into_iter().map(prepare).collect()
}

/// Prepares the value and the items of an IN list that mixes CHAR and TEXT. If there are several
/// items, all are compared as the type that comes first, and a CHAR's trailing spaces do not count.
pub(super) fn listed(terms: Vec<Term>) -> Result<Vec<Term>, SqlError> {
    let types = Vec::from_iter(terms.iter().filter_map(Term::ty));
    let is_char = |ty: &Type| matches!(ty, Type::Char(_));
    if terms.len() <= 2 || !types.iter().any(is_char) || !types.contains(&Type::Text) {
        return Ok(terms);
    }
    let as_chars = types.first().is_some_and(is_char);
    let prepare = |term: Term| match term.ty() {
        Some(Type::Text) if as_chars => functions::call("rtrim", vec![term]),
        None | Some(Type::Text) if !as_chars => term.to(Type::Text).map(Term::from),
        _ => Ok(term),
    };
    terms.into_iter().map(prepare).collect()
}

/// Refuses possible results of `construct` that PostgreSQL would leave as CHARs of different lengths.
pub(super) fn check_results(terms: &[Term], construct: &str) -> Result<(), SqlError> {
    let Some(ty @ Type::Char(length)) = terms.iter().find_map(Term::ty) else {
        return Ok(());
    };
    let differs = |term: &Term| match term {
        Term::Untyped(Some(text)) => text.chars().count() != usize::from(length),
        _ => term.ty().is_some_and(|own| own != ty),
    };
    match terms.iter().any(differs) {
        true => Err(SqlError::unsupported(format_args!(
            "{construct} of {ty} and a text of another length, without a cast to text,"
        ))),
        false => Ok(()),
    }
}
