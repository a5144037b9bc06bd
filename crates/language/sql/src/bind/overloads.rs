//! Chooses among the signatures of a function or an operator by PostgreSQL's rules, which the chapter
//! "Type Conversion" of its manual gives.

use super::signatures::Signature;
use super::term::Term;
use crate::Type;

/// Why no signature was chosen.
pub(super) enum Unresolved {
    NoneFits,
    SeveralFit,
}

/// The type that PostgreSQL prefers among those that `ty` converts to or from.
fn preferred(ty: Type) -> Type {
    match ty {
        _ if ty.is_number() => Type::Double,
        _ if ty.is_time() => Type::TimestampTz,
        _ => ty,
    }
}

pub(super) fn choose<'a>(
    signatures: &'a [Signature],
    args: &[Term],
    is_operator: bool,
) -> Result<&'a Signature, Unresolved> {
    let types: Vec<_> = args.iter().map(|arg| arg.ty().map(Type::bare)).collect();
    let exactly = |takes: &[Type]| signatures.iter().find(|signature| signature.takes == takes);
    // Beside a typed operand, a quoted literal is first taken to have the same type.
    let exact = match types[..] {
        [Some(ty), None] | [None, Some(ty)] if is_operator => exactly(&[ty, ty]),
        _ => types
            .iter()
            .copied()
            .collect::<Option<Vec<_>>>()
            .and_then(|types| exactly(&types)),
    };
    if let Some(signature) = exact {
        return Ok(signature);
    }
    let fits = |signature: &&Signature| {
        signature.takes.len() == args.len()
            && args
                .iter()
                .zip(&signature.takes)
                .all(|(arg, &ty)| arg.fits(ty))
    };
    let mut candidates: Vec<_> = signatures.iter().filter(fits).collect();
    keep_most(&mut candidates, &types, |given, taken| given == taken);
    keep_most(&mut candidates, &types, |given, taken| {
        given == taken || preferred(given) == taken
    });
    for position in (0..types.len()).filter(|&position| types[position].is_none()) {
        narrow_untyped(&mut candidates, position);
    }
    match candidates[..] {
        [only] => Ok(only),
        [] => Err(Unresolved::NoneFits),
        _ => Err(Unresolved::SeveralFit),
    }
}

/// Keeps the candidates that have the most typed arguments that pass `test`.
fn keep_most(
    candidates: &mut Vec<&Signature>,
    types: &[Option<Type>],
    test: fn(Type, Type) -> bool,
) {
    let score = |signature: &Signature| {
        let pairs = types.iter().zip(&signature.takes);
        pairs
            .filter(|(given, taken)| given.is_some_and(|given| test(given, **taken)))
            .count()
    };
    let best = candidates.iter().map(|signature| score(signature)).max();
    candidates.retain(|signature| Some(score(signature)) == best);
}

/// A quoted literal is text if it can be. Otherwise, if every candidate takes the same kind of type
/// there, it is the preferred type of that kind.
fn narrow_untyped(candidates: &mut Vec<&Signature>, position: usize) {
    let taken: Vec<_> = candidates
        .iter()
        .map(|signature| signature.takes[position])
        .collect();
    let of_one_kind = |ty: Type| taken.iter().all(|&other| preferred(other) == ty);
    let text = taken.iter().find(|&&ty| ty == Type::Text);
    if let Some(&chosen) = text.or_else(|| taken.iter().find(|&&ty| of_one_kind(ty))) {
        candidates.retain(|signature| signature.takes[position] == chosen);
    }
}
