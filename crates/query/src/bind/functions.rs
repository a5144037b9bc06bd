//! The scalar functions, by name and by the types of their arguments.

use super::operators::{arithmetic, decimal, equal};
use super::term::{Term, unify_results};
use crate::expr::MAX_PRECISION;
use crate::{
    Arithmetic, Expr, MathFunction, Operator, SqlError, TextFunction, TimeFunction, TimeUnit, Type,
    Value,
};

pub(super) fn call(name: &str, args: Vec<Term>) -> Result<Term, SqlError> {
    let missing = missing(name, &args);
    resolve(name, args)?.map(Term::Typed).ok_or(missing)
}

pub(super) fn missing(name: &str, args: &[Term]) -> SqlError {
    let types: Vec<_> = args.iter().map(Term::to_string).collect();
    SqlError::new(
        "42883",
        format!("function {name}({}) does not exist", types.join(", ")),
    )
}

/// `None` if the function does not take such arguments.
type Resolved = Result<Option<Expr>, SqlError>;

fn resolve(name: &str, args: Vec<Term>) -> Resolved {
    use Type::{Boolean, Double, Int, Text};
    let math =
        |function, args, takes: &[Type]| fixed(Operator::Math(function), args, takes, Double);
    let text =
        |function, args, takes: &[Type], ty| fixed(Operator::Text(function), args, takes, ty);
    match name {
        "coalesce" => choice(Operator::Coalesce, name, args),
        "greatest" => choice(Operator::Greatest, name, args),
        "least" => choice(Operator::Least, name, args),
        "nullif" => null_if(args),

        "abs" => Ok(match &args[..] {
            [Term::Typed(arg)] if arg.ty().is_number() => Some(Expr::call(
                Operator::Math(MathFunction::Abs),
                vec![arg.clone()],
                arg.ty(),
            )),
            _ => None,
        }),
        "sign" => rounding(|_| MathFunction::Sign, false, args),
        "ceil" | "ceiling" => rounding(|_| MathFunction::Ceil, false, args),
        "floor" => rounding(|_| MathFunction::Floor, false, args),
        "round" => rounding(MathFunction::Round, true, args),
        "trunc" => rounding(MathFunction::Trunc, true, args),
        "mod" => match <[Term; 2]>::try_from(args) {
            Ok([left, right]) => arithmetic(Arithmetic::Remainder, left, right)?
                .map(Term::settle)
                .transpose(),
            Err(_) => Ok(None),
        },
        "sqrt" => math(MathFunction::Sqrt, args, &[Double]),
        "exp" => math(MathFunction::Exp, args, &[Double]),
        "ln" => math(MathFunction::Ln, args, &[Double]),
        "log" | "log10" => math(MathFunction::Log10, args, &[Double]),
        "power" | "pow" => math(MathFunction::Power, args, &[Double, Double]),
        "pi" => Ok(args
            .is_empty()
            .then_some(Expr::Literal(Value::Double(std::f64::consts::PI), Double))),

        "lower" => text(TextFunction::Lower, args, &[Text], Text),
        "upper" => text(TextFunction::Upper, args, &[Text], Text),
        "length" | "char_length" | "character_length" => {
            text(TextFunction::Length, args, &[Text], Int)
        }
        "substring" | "substr" if args.len() == 2 => {
            text(TextFunction::Substring, args, &[Text, Int], Text)
        }
        "substring" | "substr" => text(TextFunction::Substring, args, &[Text, Int, Int], Text),
        "left" => text(TextFunction::Left, args, &[Text, Int], Text),
        "right" => text(TextFunction::Right, args, &[Text, Int], Text),
        "strpos" => text(TextFunction::Position, args, &[Text, Text], Int),
        "replace" => text(TextFunction::Replace, args, &[Text, Text, Text], Text),
        "split_part" => text(TextFunction::SplitPart, args, &[Text, Text, Int], Text),
        "starts_with" => text(TextFunction::StartsWith, args, &[Text, Text], Boolean),
        "ltrim" => trim(&[TextFunction::TrimStart], args),
        "rtrim" => trim(&[TextFunction::TrimEnd], args),
        "btrim" => trim(&[TextFunction::TrimStart, TextFunction::TrimEnd], args),
        "concat" => concat(args),

        "extract" => extract(args),
        "date_part" => Ok(extract(args)?.map(|field| field.cast(Double))),
        "date_trunc" => date_trunc(args),
        "date_bin" => date_bin(args),
        "to_timestamp" => fixed(
            Operator::Time(TimeFunction::FromEpoch),
            args,
            &[Double],
            Type::Timestamp,
        ),
        "date" if args.len() == 1 && args.iter().all(|arg| arg.fits(Type::Timestamp)) => args
            .into_iter()
            .next()
            .map(|arg| arg.to(Type::Date))
            .transpose(),
        _ => Err(SqlError::unsupported(format_args!("function {name}"))),
    }
}

/// A function with one signature.
fn fixed(operator: Operator, args: Vec<Term>, takes: &[Type], ty: Type) -> Resolved {
    if args.len() != takes.len() || !args.iter().zip(takes).all(|(arg, &ty)| arg.fits(ty)) {
        return Ok(None);
    }
    let args = args
        .into_iter()
        .zip(takes)
        .map(|(arg, &ty)| arg.to(ty))
        .collect::<Result<_, _>>()?;
    Ok(Some(Expr::call(operator, args, ty)))
}

/// A function that returns one of its arguments.
fn choice(operator: Operator, name: &str, args: Vec<Term>) -> Resolved {
    let (args, ty) = unify_results(args, &name.to_uppercase())?;
    Ok((!args.is_empty()).then(|| Expr::call(operator, args, ty)))
}

fn null_if(args: Vec<Term>) -> Resolved {
    let Ok([value, other]) = <[Term; 2]>::try_from(args) else {
        return Ok(None);
    };
    let mut value = value.beside(other.ty())?.settle()?;
    // The result has the type that `=` takes on its left; only integers compare with each other as they are.
    if let Some(ty) = other
        .ty()
        .and_then(|other| other.common(value.ty()))
        .filter(|ty| ty.is_number() && !ty.is_integer())
    {
        value = if ty == Type::Double {
            value.cast(ty)
        } else {
            decimal(value)
        };
    }
    let ty = value.ty();
    let same = equal(value.clone().into(), other)?;
    Ok(Some(Expr::call(
        Operator::Case,
        vec![same, Expr::Literal(Value::Null, ty), value],
        ty,
    )))
}

/// A function that gives a whole number, or one with a constant number of places.
fn rounding(function: fn(i8) -> MathFunction, takes_places: bool, args: Vec<Term>) -> Resolved {
    let (value, places) = match &args[..] {
        [Term::Typed(value)] if matches!(value.ty(), Type::Decimal { .. }) => (value.clone(), 0),
        [Term::Typed(value), places]
            if takes_places && value.ty().is_exact() && places.fits(Type::Int) =>
        {
            let Expr::Literal(Value::Int(places @ -38..=38), _) = places.clone().to(Type::Int)?
            else {
                return Err(SqlError::unsupported(
                    "rounding to anything but a constant of at most 38 places",
                ));
            };
            (decimal(value.clone()), places as i8)
        }
        _ => {
            return fixed(
                Operator::Math(function(0)),
                args,
                &[Type::Double],
                Type::Double,
            );
        }
    };
    let ty = Type::decimal(
        value.ty().whole_digits().unwrap_or(MAX_PRECISION) + 1,
        places.max(0).cast_unsigned(),
    );
    Ok(Some(Expr::call(
        Operator::Math(function(places)),
        vec![value],
        ty,
    )))
}

fn trim(ends: &[TextFunction], mut args: Vec<Term>) -> Resolved {
    if args.len() == 1 {
        args.push(Value::from(" ").into());
    }
    let [text, set] = match <[Term; 2]>::try_from(args) {
        Ok([text, set]) if text.fits(Type::Text) && set.fits(Type::Text) => {
            [text.settle()?, set.settle()?]
        }
        _ => return Ok(None),
    };
    Ok(Some(ends.iter().fold(text, |text, &end| {
        Expr::call(Operator::Text(end), vec![text, set.clone()], Type::Text)
    })))
}

/// Unlike `||`, this skips NULLs, and writes a boolean as one letter.
fn concat(args: Vec<Term>) -> Resolved {
    let mut parts = Vec::new();
    for arg in args {
        let is_boolean = arg.ty() == Some(Type::Boolean);
        let mut part = arg.to(Type::Text)?;
        if is_boolean {
            part = Expr::call(
                Operator::Text(TextFunction::Left),
                vec![part, Expr::Literal(Value::Int(1), Type::Int)],
                Type::Text,
            );
        }
        parts.push(Expr::call(
            Operator::Coalesce,
            vec![part, Expr::Literal("".into(), Type::Text)],
            Type::Text,
        ));
    }
    Ok((!parts.is_empty())
        .then(|| Expr::call(Operator::Text(TextFunction::Concat), parts, Type::Text)))
}

fn unit(term: Term) -> Result<TimeUnit, SqlError> {
    let Expr::Literal(Value::Text(name), _) = term.settle()? else {
        return Err(SqlError::unsupported(
            "a unit of time that is not a constant",
        ));
    };
    TimeUnit::named(&name).ok_or_else(|| SqlError::unsupported(format_args!("unit \"{name}\"")))
}

fn extract(args: Vec<Term>) -> Resolved {
    let Ok([field, source]) = <[Term; 2]>::try_from(args) else {
        return Ok(None);
    };
    let (unit, at) = match (unit(field)?, source) {
        (TimeUnit::Epoch, Term::Interval(interval)) => {
            let epoch = Expr::Literal(Value::Timestamp(0), Type::Timestamp);
            let args = vec![epoch, interval.fixed("EXTRACT")?];
            (
                TimeUnit::Epoch,
                Expr::call(Operator::Time(TimeFunction::Add), args, Type::Timestamp).into(),
            )
        }
        (_, Term::Interval(_)) => {
            return Err(SqlError::unsupported(
                "EXTRACT of anything but EPOCH from an INTERVAL",
            ));
        }
        other => other,
    };
    let scale = if at.ty() == Some(Type::Date) {
        0
    } else {
        unit.scale()
    };
    let ty = Type::decimal(if unit == TimeUnit::Epoch { 13 } else { 8 }, scale);
    fixed(
        Operator::Time(TimeFunction::Extract(unit)),
        vec![at],
        &[Type::Timestamp],
        ty,
    )
}

fn date_trunc(args: Vec<Term>) -> Resolved {
    let Ok([field, at]) = <[Term; 2]>::try_from(args) else {
        return Ok(None);
    };
    let unit = unit(field)?;
    if unit.micros().is_none() && unit.months().is_none() {
        return Err(SqlError::new(
            "22023",
            "date_trunc needs a unit that is a length of time",
        ));
    }
    fixed(
        Operator::Time(TimeFunction::Truncate(unit)),
        vec![at],
        &[Type::Timestamp],
        Type::Timestamp,
    )
}

fn date_bin(args: Vec<Term>) -> Resolved {
    let Ok([width, at, origin]) = <[Term; 3]>::try_from(args) else {
        return Ok(None);
    };
    let args = vec![width.interval()?.fixed("date_bin")?.into(), at, origin];
    fixed(
        Operator::Time(TimeFunction::Bin),
        args,
        &[Type::BigInt, Type::Timestamp, Type::Timestamp],
        Type::Timestamp,
    )
}
