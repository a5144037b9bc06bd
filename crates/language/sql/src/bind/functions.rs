//! Calls of scalar functions and operators by name, and the builders of those that are more than one
//! [`Operator`].

use super::decimals::{as_decimal, result_type};
use super::operators::equal;
use super::overloads::{Unresolved, choose};
use super::signatures::{Build, SIGNATURES};
use super::term::{Term, common_declaration, unify_results};
use super::{json, promotion};
use crate::expr::Zone;
use crate::{
    Arithmetic, Declared, Expr, JsonFunction, MathFunction, Operator, SqlError, TextFunction,
    TimeFunction, TimeUnit, Type, Value,
};

type Built = Result<Expr, SqlError>;

/// Makes a call from its arguments and the type that its signature returns.
pub(super) type Builder = fn(Vec<Expr>, Type) -> Built;

type Variadic = fn(Vec<Term>) -> Built;

/// The functions that take arguments of any types, and the fewest that each takes.
pub(super) const VARIADIC: [(&str, usize, Variadic); 10] = [
    ("format", 1, |mut args| {
        with_texts("format", TextFunction::Interpolate, args.remove(0), args)
    }),
    ("to_jsonb", 1, json::converted),
    ("jsonb_build_array", 0, |args| {
        json::built(JsonFunction::BuildArray, args)
    }),
    ("jsonb_build_object", 0, |args| {
        json::built(JsonFunction::BuildObject, args)
    }),
    ("coalesce", 1, |args| {
        choice(Operator::Coalesce, "COALESCE", args)
    }),
    ("greatest", 1, |args| {
        choice(Operator::Greatest, "GREATEST", args)
    }),
    ("least", 1, |args| choice(Operator::Least, "LEAST", args)),
    ("nullif", 2, null_if),
    ("concat", 1, |args| join(text_literal("").into(), args)),
    ("concat_ws", 2, |mut args| join(args.remove(0), args)),
];

/// Operators are named by their symbols.
pub(super) fn is_operator(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_punctuation() && c != '_')
}

pub(super) fn call(name: &str, mut args: Vec<Term>) -> Result<Term, SqlError> {
    if let Some((_, fewest, build)) = VARIADIC.iter().find(|(known, ..)| *known == name) {
        let declared = match (name, &args[..]) {
            ("coalesce" | "greatest" | "least", _) => common_declaration(&args),
            ("nullif", [value, other])
                if !value.is_varchar() && !other.ty().is_some_and(Type::is_float) =>
            {
                value.declared()
            }
            _ => Declared::Nothing,
        };
        return match args.len() >= *fewest {
            true => build(args).map(|expr| Term::Typed(expr, declared)),
            false => Err(missing(name, &args)),
        };
    }
    if name == "quote_literal" && matches!(&args[..], [only] if !only.fits(Type::Text)) {
        args = vec![args.remove(0).to(Type::Text)?.into()];
    }
    let kind = if is_operator(name) {
        "operator"
    } else {
        "function"
    };
    let signatures = SIGNATURES.0.get(name);
    let signatures =
        signatures.ok_or_else(|| SqlError::unsupported(format_args!("{kind} {name}")))?;
    let (args, is_real) = promotion::arguments(name, args)?;
    let signature = choose(signatures, &args, is_operator(name)).map_err(|why| match why {
        Unresolved::NoneFits => missing(name, &args),
        Unresolved::SeveralFit => SqlError::new(
            "42725",
            format!("{kind} {} is not unique", described(name, &args)),
        ),
    })?;
    let converted = |args: Vec<Term>| {
        let args = args.into_iter().zip(&signature.takes);
        args.map(|(arg, &ty)| arg.argument(ty))
            .collect::<Result<Vec<_>, _>>()
    };
    match signature.build {
        Build::Call(operator) => apply(operator, converted(args)?, signature.returns),
        Build::With(build) => build(converted(args)?, signature.returns),
        Build::Refused => Err(SqlError::unsupported(format_args!(
            "{kind} {}",
            described(name, &args)
        ))),
    }
    .map(|expr| Term::from(if is_real { expr.cast(Type::Real) } else { expr }))
}

pub(super) fn missing(name: &str, args: &[Term]) -> SqlError {
    let is_document = |it: &Term| matches!(it, Term::Typed(expr, _) if expr.ty() == Type::Jsonb);
    // PostgreSQL has these. As signatures, they would change how a literal's type is chosen.
    match (name, args) {
        ("-", [left, key])
            if is_document(left) && (key.fits(Type::Text) || key.fits(Type::Int)) =>
        {
            return SqlError::unsupported("operator - of a JSONB");
        }
        ("||", [_, _]) if args.iter().all(is_document) => {
            return SqlError::unsupported("operator || of a JSONB");
        }
        _ => {}
    }
    let message = match is_operator(name) {
        true => format!("operator does not exist: {}", described(name, args)),
        false => format!("function {} does not exist", described(name, args)),
    };
    SqlError::new("42883", message)
}

fn described(name: &str, args: &[Term]) -> String {
    match args {
        [only] if is_operator(name) => format!("{name} {only}"),
        [left, right] if is_operator(name) => format!("{left} {name} {right}"),
        _ => {
            let types: Vec<_> = args.iter().map(Term::to_string).collect();
            format!("{name}({})", types.join(", "))
        }
    }
}

/// One operator. A constant pattern, format, zone or stride that is not supported is refused now,
/// and not when the first row arrives.
fn apply(operator: Operator, args: Vec<Expr>, returns: Type) -> Built {
    let sample = |arg: &Expr| match (arg, arg.ty()) {
        (Expr::Literal(..), _) => Some(arg.clone()),
        (_, ty) if ty.is_timestamp() => Some(Expr::Literal(Value::instant(0, ty), ty)),
        _ => matches!(operator, Operator::Text(_)).then(|| text_literal("")),
    };
    if matches!(
        operator,
        Operator::Text(
            TextFunction::Matches { .. }
                | TextFunction::Extract
                | TextFunction::MatchGroups
                | TextFunction::ReplaceMatches
        ) | Operator::Time(_)
    ) && let Some(samples) = args.iter().map(sample).collect()
        && let Err(error) = Expr::Call(operator, samples, returns).eval_constant()
        && error.code == "0A000"
    {
        return Err(error);
    }
    if returns != Type::Numeric {
        return Ok(Expr::call(operator, args, returns));
    }
    let ty = result_type(operator, &args);
    Ok(as_decimal(Expr::call(operator, args, ty)))
}

fn text_literal(text: &str) -> Expr {
    Expr::Literal(text.into(), Type::Text)
}

/// A function that returns one of its arguments.
fn choice(operator: Operator, name: &str, args: Vec<Term>) -> Built {
    let (args, ty) = unify_results(args, name)?;
    if operator != Operator::Coalesce {
        ty.require_order()?;
    }
    Ok(Expr::call(operator, args, ty))
}

fn null_if(args: Vec<Term>) -> Built {
    let [value, other] = <[Term; 2]>::try_from(args).map_err(|args| missing("nullif", &args))?;
    if value.is_varchar() && matches!(other.ty(), Some(Type::Char(_))) {
        // PostgreSQL's result is a CHAR without a length, whose trailing spaces count for only some functions.
        return Err(SqlError::unsupported("nullif of a VARCHAR and a CHAR"));
    }
    // PostgreSQL's result would be a text for the first, and a CHAR without a length for the second.
    let is_padded_otherwise = matches!(
        (value.ty(), other.ty()),
        (Some(Type::Char(_)), Some(Type::Text)) | (None, Some(Type::Char(_)))
    );
    let value = match is_padded_otherwise && !other.is_varchar() {
        true => unpadded(value)?,
        false => value,
    };
    let mut value = value.beside(other.ty())?.settle()?;
    let is_real = |ty| ty == Type::Real;
    // The result has the type that `=` takes on its left; only integers compare with each other as they are.
    if let Some(ty) = other.ty().and_then(|other| other.common(value.ty()))
        && ty.is_number()
        && !ty.is_integer()
        && !is_real(value.ty())
    {
        let ty = if is_real(ty) { Type::Double } else { ty };
        value = Term::from(value).argument(ty.bare())?;
    }
    Ok(unless(equal(value.clone().into(), other)?, value))
}

/// `value`, or NULL where `condition` is true.
fn unless(condition: Expr, value: Expr) -> Expr {
    let ty = value.ty();
    Expr::call(
        Operator::Case,
        vec![condition, Expr::Literal(Value::Null, ty), value],
        ty,
    )
}

/// The first argument of a `nullif` of a CHAR and a text, in a type that adds no padding to it.
fn unpadded(value: Term) -> Result<Term, SqlError> {
    let refusal = || SqlError::unsupported("nullif of a CHAR and a text");
    let ty = match &value {
        Term::Typed(..) => Type::Text,
        Term::Untyped(Some(text)) => match u16::try_from(text.chars().count()) {
            Ok(length @ 1..) if !text.contains(char::is_control) => Type::Char(length),
            _ => return Err(refusal()),
        },
        Term::Untyped(None) | Term::Parameter(_) => return Err(refusal()),
    };
    value.to(ty).map(Term::from)
}

/// Unlike `||`, this skips NULLs, and writes a boolean as one letter.
fn join(delimiter: Term, parts: Vec<Term>) -> Built {
    with_texts("concat_ws", TextFunction::Join, delimiter, parts)
}

/// A function of a text, and of values of any types that it prints.
fn with_texts(name: &str, function: TextFunction, first: Term, parts: Vec<Term>) -> Built {
    if !first.fits(Type::Text) {
        return Err(missing(name, &[first]));
    }
    let printed = |part: Term| match part.ty() {
        Some(Type::Real) => part.to(Type::Text),
        _ => part.settle(),
    };
    let args = std::iter::once(first.to(Type::Text)).chain(parts.into_iter().map(printed));
    apply(
        Operator::Text(function),
        args.collect::<Result<_, _>>()?,
        Type::Text,
    )
}

/// The only argument, as the type that is returned.
pub(super) fn converted(mut args: Vec<Expr>, returns: Type) -> Built {
    Term::from(args.remove(0)).argument(returns)
}

pub(super) fn pi(_: Vec<Expr>, returns: Type) -> Built {
    Ok(Expr::Literal(Value::Double(std::f64::consts::PI), returns))
}

pub(super) fn negated(name: &str, args: Vec<Expr>) -> Built {
    let test = call(name, args.into_iter().map(Term::from).collect())?;
    Ok(Expr::test(Operator::Not, vec![test.settle()?]))
}

pub(super) fn concatenated(args: Vec<Expr>, returns: Type) -> Built {
    let texts = args.into_iter().map(|arg| arg.cast(Type::Text));
    apply(
        Operator::Text(TextFunction::Concat),
        texts.collect(),
        returns,
    )
}

/// A function of text that takes `count` arguments, of which the last may be left out.
pub(super) fn with_default(
    function: TextFunction,
    mut args: Vec<Expr>,
    count: usize,
    last: &str,
) -> Built {
    args.resize(count, text_literal(last));
    apply(Operator::Text(function), args, Type::Text)
}

pub(super) fn match_groups(mut args: Vec<Expr>, returns: Type) -> Built {
    args.resize(3, text_literal(""));
    apply(Operator::Text(TextFunction::MatchGroups), args, returns)
}

pub(super) fn trim(ends: &[TextFunction], mut args: Vec<Expr>) -> Built {
    let text = args.remove(0);
    let set = args.pop().unwrap_or_else(|| text_literal(" "));
    ends.iter().try_fold(text, |text, &end| {
        apply(Operator::Text(end), vec![text, set.clone()], Type::Text)
    })
}

pub(super) fn like(mut args: Vec<Expr>, escape: Option<char>, ignore_case: bool) -> Built {
    if ignore_case {
        if escape.is_some_and(|escape| escape.is_ascii_alphabetic()) {
            return Err(SqlError::unsupported("ILIKE with a letter as its ESCAPE"));
        }
        let lower = |arg| Expr::call(Operator::Text(TextFunction::Lower), vec![arg], Type::Text);
        args = args.into_iter().map(lower).collect();
    }
    apply(
        Operator::Text(TextFunction::Like(escape)),
        args,
        Type::Boolean,
    )
}

/// A number times an interval.
pub(super) fn scaled_interval(mut args: Vec<Expr>, returns: Type) -> Built {
    args.reverse();
    apply(Operator::Arithmetic(Arithmetic::Multiply), args, returns)
}

/// A time plus a step, in either order.
pub(super) fn later(mut args: Vec<Expr>, returns: Type) -> Built {
    args.sort_by_key(|arg| !arg.ty().is_time());
    let at = args.remove(0).cast(returns);
    args.insert(0, at);
    apply(Operator::Time(TimeFunction::Add), args, returns)
}

/// A time minus a step.
pub(super) fn earlier(mut args: Vec<Expr>, returns: Type) -> Built {
    let (ty, step) = (args[1].ty(), args.split_off(1));
    args.push(Expr::call(Operator::Math(MathFunction::Negate), step, ty));
    later(args, returns)
}

/// Takes the unit of time that is the first argument. `None` if it is NULL, as a parameter is while
/// types are inferred.
fn take_unit(args: &mut Vec<Expr>) -> Result<Option<(TimeUnit, Value)>, SqlError> {
    match args.remove(0) {
        Expr::Literal(Value::Null, _) => Ok(None),
        Expr::Literal(name, _) => match TimeUnit::named(&name.to_string()) {
            Some(unit) => Ok(Some((unit, name))),
            None => Err(SqlError::unsupported(format_args!("unit \"{name}\""))),
        },
        _ => Err(SqlError::unsupported(
            "a unit of time that is not a constant",
        )),
    }
}

/// `extract` if it returns a NUMERIC, and otherwise `date_part`.
pub(super) fn extract(mut args: Vec<Expr>, returns: Type) -> Built {
    let Some((unit, name)) = take_unit(&mut args)? else {
        return Ok(Expr::Literal(Value::Null, returns));
    };
    let source = args.remove(0);
    let from = source.ty();
    let has_unit = match from {
        Type::Date => returns == Type::Double || !matches!(unit.micros(), Some(..86_400_000_000)),
        Type::Interval => unit.extract_from_interval(Default::default()).is_some(),
        _ => true,
    };
    if !has_unit {
        return Err(SqlError::unsupported(format_args!(
            "unit \"{name}\" of type {from}"
        )));
    }
    let whole_digits = if from == Type::Interval { 17 } else { 13 };
    let ty = match (returns, from) {
        (Type::Double, _) => returns,
        (_, Type::Date) => Type::decimal(whole_digits, 0),
        _ => Type::decimal(whole_digits, unit.scale()),
    };
    let source = source.cast(if from == Type::Date {
        Type::Timestamp
    } else {
        from
    });
    apply(
        Operator::Time(TimeFunction::Extract(unit)),
        vec![source],
        ty,
    )
}

pub(super) fn date_trunc(mut args: Vec<Expr>, returns: Type) -> Built {
    let Some((unit, _)) = take_unit(&mut args)? else {
        return Ok(Expr::Literal(Value::Null, returns));
    };
    if !unit.is_length() {
        return Err(SqlError::new(
            "22023",
            "date_trunc needs a unit that is a length of time",
        ));
    }
    apply(Operator::Time(TimeFunction::Truncate(unit)), args, returns)
}

/// In UTC this is only a cast, which a recent range can see through.
pub(super) fn at_zone(mut args: Vec<Expr>, returns: Type) -> Built {
    match &args[0] {
        Expr::Literal(Value::Text(name), _)
            if Zone::named(name)?.is_utc() && crate::SessionZone::of_binding().is_utc() =>
        {
            Ok(args.remove(1).cast(returns))
        }
        _ => apply(Operator::Time(TimeFunction::AtZone), args, returns),
    }
}
