//! The builders of the functions of JSONB that are more than one operator.

use super::functions::missing;
use super::promotion::with_padding;
use super::term::Term;
use crate::expr::{Shown, Spelled};
use crate::{ArrayFunction, Element, Expr, JsonFunction, Operator, SqlError, Type};

type Built = Result<Expr, SqlError>;

pub(super) const TEXTS: Type = Type::Array(Element::Text);

/// `to_jsonb`.
pub(super) fn converted(args: Vec<Term>) -> Built {
    let [value] = <[Term; 1]>::try_from(args).map_err(|args| missing("to_jsonb", &args))?;
    let ty = value.ty().unwrap_or(Type::Text);
    let spelled = match ty.element().unwrap_or(ty) {
        Type::Jsonb => return value.settle(),
        ty if ty.is_number() || ty == Type::Boolean => Spelled::Bare,
        ty if ty.is_timestamp() => Spelled::Time,
        _ => Spelled::String,
    };
    let text = match ty {
        Type::Char(_) => with_padding(value)?,
        Type::Array(_) => value.to(TEXTS)?,
        _ => value.to(Type::Text)?,
    };
    Ok(Expr::call(
        Operator::Json(JsonFunction::From(spelled)),
        vec![text],
        Type::Jsonb,
    ))
}

/// `jsonb_build_object` or `jsonb_build_array`.
pub(super) fn built(function: JsonFunction, args: Vec<Term>) -> Built {
    if function == JsonFunction::BuildObject
        && args
            .iter()
            .step_by(2)
            .any(|key| key.ty() == Some(Type::Jsonb))
    {
        return Err(SqlError::new(
            "22023",
            "key value must be scalar, not array, composite, or json",
        ));
    }
    // A key keeps its exponent, which a number of JSON does not.
    let is_float_key = |at, arg: &Term| {
        function == JsonFunction::BuildObject && at % 2 == 0 && arg.ty().is_some_and(Type::is_float)
    };
    let args = args
        .into_iter()
        .enumerate()
        .map(|(at, arg)| match is_float_key(at, &arg) {
            true => converted(vec![arg.to(Type::Text)?.into()]),
            false => converted(vec![arg]),
        });
    Ok(Expr::call(
        Operator::Json(function),
        args.collect::<Result<_, _>>()?,
        Type::Jsonb,
    ))
}

/// `<@`.
pub(super) fn is_contained(mut args: Vec<Expr>, _: Type) -> Built {
    args.reverse();
    Ok(Expr::test(Operator::Json(JsonFunction::Contains), args))
}

/// `?`.
pub(super) fn has_key(mut args: Vec<Expr>, _: Type) -> Built {
    let key = args.split_off(1);
    let is_unknown = Expr::test(Operator::IsNull, key.clone());
    args.push(Expr::call(
        Operator::Array(ArrayFunction::Construct),
        key,
        TEXTS,
    ));
    let has = Expr::test(Operator::Json(JsonFunction::HasAny), args);
    Ok(Expr::test(
        Operator::Case,
        vec![
            is_unknown,
            Expr::Literal(crate::Value::Null, Type::Boolean),
            has,
        ],
    ))
}

pub(super) fn array_length(args: Vec<Expr>, returns: Type) -> Built {
    let items = Expr::call(
        Operator::Json(JsonFunction::Items(Shown::AsJson)),
        args,
        TEXTS,
    );
    Ok(Expr::call(
        Operator::Array(ArrayFunction::Cardinality),
        vec![items],
        returns,
    ))
}

/// If `name` is a function that returns the parts of a document, the array of each of its columns.
pub(super) fn opener(name: &str) -> Option<&'static [JsonFunction]> {
    use JsonFunction::{Items, Keys, Values};
    Some(match name {
        "jsonb_object_keys" => &[Keys],
        "jsonb_each" => &[Keys, Values(Shown::AsJson)],
        "jsonb_each_text" => &[Keys, Values(Shown::AsText)],
        "jsonb_array_elements" => &[Items(Shown::AsJson)],
        "jsonb_array_elements_text" => &[Items(Shown::AsText)],
        _ => return None,
    })
}

/// The type of the values whose texts are in such an array.
pub(super) fn part_type(array: JsonFunction) -> Type {
    match array {
        JsonFunction::Values(Shown::AsJson) | JsonFunction::Items(Shown::AsJson) => Type::Jsonb,
        _ => Type::Text,
    }
}
