//! The functions that search, open and build [JSONB](super::json) values.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::ill_typed;
use super::json::{parse, read, shown};
use crate::{SqlError, Type, Value};

/// A function of JSONB. Unless it builds a value, it is NULL if any argument is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JsonFunction {
    /// `@>`
    Contains,
    /// `?|`: whether any text of an array is a key of an object, a string of an array, or the value itself.
    HasAny,
    /// `?&`: whether all are.
    HasAll,
    /// The value at the end of a path, as JSONB or as TEXT.
    Path,
    /// `jsonb_typeof`
    TypeOf,
    /// The keys of an object, as an array.
    Keys,
    /// The values of an object in the same order, as the texts of this type.
    Values(Shown),
    /// The items of an array, likewise.
    Items(Shown),
    /// The JSONB of a value's text, or of an array of such texts.
    From(Spelled),
    /// An array of its JSONB arguments.
    BuildArray,
    /// An object of its JSONB arguments, which are keys and values in turn.
    BuildObject,
}

/// How a part of a document is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shown {
    /// As by `->`.
    AsJson,
    /// As by `->>`.
    AsText,
}

/// What a text stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Spelled {
    /// Itself.
    String,
    /// A number or a boolean.
    Bare,
    /// A timestamp, which JSON writes as in ISO 8601.
    Time,
}

impl JsonFunction {
    pub(super) fn can_fail(self) -> bool {
        !matches!(
            self,
            Self::Contains | Self::HasAny | Self::HasAll | Self::Path | Self::TypeOf
        )
    }

    pub(super) fn apply(self, values: &[Value], ty: Type) -> Result<Value, SqlError> {
        use Value::{Array, Boolean, Text};
        let each = |parts: Vec<&str>, how| {
            let ty = if how == Shown::AsText {
                Type::Text
            } else {
                Type::Jsonb
            };
            parts
                .into_iter()
                .map(|it| shown(Some(it), ty))
                .collect::<Result<_, _>>()
                .map(Array)
        };
        match (self, values) {
            (Self::BuildArray, _) => parse(&format!(
                "[{}]",
                Vec::from_iter(values.iter().map(or_null)).join(",")
            )),
            (Self::BuildObject, _) => build_object(values),
            _ if values.iter().any(Value::is_null) => Ok(Value::Null),
            (Self::Contains, [Text(whole), Text(part)])
                if kind(whole) == "array" && is_scalar(part) =>
            {
                Ok(Boolean(contains(whole, &format!("[{part}]"))))
            }
            (Self::Contains, [Text(whole), Text(part)]) => Ok(Boolean(contains(whole, part))),
            (Self::HasAny | Self::HasAll, [Text(document), Array(keys)]) => {
                let (own, mut keys) =
                    (strings(document)?, keys.iter().filter(|key| !key.is_null()));
                let has = |key| own.binary_search(key).is_ok();
                Ok(Boolean(if self == Self::HasAny {
                    keys.any(has)
                } else {
                    keys.all(has)
                }))
            }
            (Self::Path, [Text(document), Array(path)]) => {
                shown(path.iter().try_fold(&**document, step), ty)
            }
            (Self::TypeOf, [Text(document)]) => Ok(kind(document).into()),
            (Self::Keys, [Text(document)]) => Ok(Array(
                members(document)?
                    .iter()
                    .map(|(key, _)| key.as_str().into())
                    .collect(),
            )),
            (Self::Values(how), [Text(document)]) => each(
                members(document)?
                    .into_iter()
                    .map(|(_, value)| value)
                    .collect(),
                how,
            ),
            (Self::Items(how), [Text(document)]) => each(items(document)?, how),
            (Self::From(_), [Array(texts)]) => {
                let items = texts.chunks(1).map(|text| self.apply(text, ty));
                Self::BuildArray.apply(&items.collect::<Result<Vec<_>, _>>()?, ty)
            }
            (Self::From(Spelled::Bare), [Text(text)]) if !text.ends_with(['N', 'y']) => parse(text),
            (Self::From(Spelled::Time), [Text(text)]) => parse(&quoted(&iso_8601(text))),
            (Self::From(_), [Text(text)]) => parse(&quoted(text)),
            _ => Err(ill_typed()),
        }
    }
}

fn kind(json: &str) -> &'static str {
    match json.bytes().next() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

fn is_scalar(json: &str) -> bool {
    !json.starts_with(['{', '['])
}

fn require(json: &str, expected: &str) -> Result<(), SqlError> {
    match kind(json) {
        found if found == expected => Ok(()),
        found => Err(SqlError::new(
            "22023",
            format!("expected a JSON {expected}, and found a value of type {found}"),
        )),
    }
}

/// In the order in which they are printed.
fn members(json: &str) -> Result<Vec<(String, &str)>, SqlError> {
    require(json, "object")?;
    let members = read::<BTreeMap<String, &RawValue>>(json)?.into_iter();
    let mut members = Vec::from_iter(members.map(|(key, value)| (key, value.get())));
    members.sort_by_key(|(key, _)| key.len());
    Ok(members)
}

fn member<'j>(members: &[(String, &'j str)], key: &str) -> Option<&'j str> {
    let found = members.binary_search_by_key(&(key.len(), key), |(own, _)| (own.len(), own));
    found.ok().map(|at| members[at].1)
}

fn items(json: &str) -> Result<Vec<&str>, SqlError> {
    require(json, "array")?;
    Ok(read::<Vec<&RawValue>>(json)?
        .into_iter()
        .map(RawValue::get)
        .collect())
}

/// The texts that `?` finds in a document, sorted.
fn strings(json: &str) -> Result<Vec<Value>, SqlError> {
    let texts = |all: Vec<&str>| {
        Vec::from_iter(
            all.into_iter()
                .filter_map(|it| serde_json::from_str(it).ok()),
        )
    };
    let mut strings: Vec<String> = match kind(json) {
        "object" => members(json)?.into_iter().map(|(key, _)| key).collect(),
        "array" => texts(items(json)?),
        _ => texts(vec![json]),
    };
    strings.sort_unstable();
    Ok(strings.iter().map(|it| it.as_str().into()).collect())
}

fn step<'j>(json: &'j str, key: &Value) -> Option<&'j str> {
    let Value::Text(key) = key else { return None };
    if kind(json) == "object" {
        return member(&members(json).ok()?, key);
    }
    let (items, index) = (
        items(json).ok()?,
        key.trim_ascii_start().parse::<isize>().ok()?,
    );
    let index = if index < 0 {
        items.len().checked_add_signed(index)?
    } else {
        index.unsigned_abs()
    };
    items.get(index).copied()
}

fn contains(whole: &str, part: &str) -> bool {
    Part::of(part).is_in(whole)
}

/// The right side of `@>`. It is read once, since it may be compared with every item of the left.
enum Part<'j> {
    Object(Vec<(String, Self)>),
    Array(Vec<Self>),
    /// Without trailing zeros.
    Number(&'j str),
    Other(&'j str),
}

impl<'j> Part<'j> {
    fn of(json: &'j str) -> Self {
        skewproof_slice::spend(1);
        match kind(json) {
            "object" => {
                let members = members(json).unwrap_or_default().into_iter();
                Self::Object(members.map(|(key, it)| (key, Self::of(it))).collect())
            }
            "array" => Self::Array(items(json).into_iter().flatten().map(Self::of).collect()),
            "number" => Self::Number(without_trailing_zeros(json)),
            _ => Self::Other(json),
        }
    }

    fn is_in(&self, whole: &str) -> bool {
        skewproof_slice::spend(1);
        match (kind(whole), self) {
            ("object", Self::Object(wanted)) => {
                let own = members(whole).unwrap_or_default();
                (wanted.iter())
                    .all(|(key, part)| member(&own, key).is_some_and(|it| part.is_in(it)))
            }
            ("array", Self::Array(wanted)) => {
                let own = items(whole).unwrap_or_default();
                (wanted.iter()).all(|part| own.iter().any(|it| part.is_in(it)))
            }
            ("number", Self::Number(number)) => without_trailing_zeros(whole) == *number,
            (_, Self::Other(json)) => whole == *json,
            _ => false,
        }
    }
}

fn without_trailing_zeros(number: &str) -> &str {
    match number.contains('.') {
        true => number.trim_end_matches('0').trim_end_matches('.'),
        false => number,
    }
}

fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// With a `T`, and with the minutes of its offset.
fn iso_8601(timestamp: &str) -> String {
    let (time, era) = timestamp.split_at(timestamp.find(" BC").unwrap_or(timestamp.len()));
    let lacks_minutes = time
        .chars()
        .nth_back(2)
        .is_some_and(|it| matches!(it, '+' | '-'));
    format!(
        "{}{}{era}",
        time.replacen(' ', "T", 1),
        if lacks_minutes { ":00" } else { "" }
    )
}

fn or_null(value: &Value) -> &str {
    match value {
        Value::Text(json) => json,
        _ => "null",
    }
}

fn build_object(values: &[Value]) -> Result<Value, SqlError> {
    let member = |pair: &[Value]| match pair {
        [Value::Text(key), value] if kind(key) == "string" => {
            Ok(format!("{key}:{}", or_null(value)))
        }
        [Value::Text(key), value] if is_scalar(key) => Ok(format!("\"{key}\":{}", or_null(value))),
        [Value::Null, _] => Err(SqlError::new("22023", "key must not be null")),
        [_, _] => Err(SqlError::new(
            "22023",
            "key value must be scalar, not array, composite, or json",
        )),
        _ => Err(SqlError::new(
            "22023",
            "argument list must have even number of elements",
        )),
    };
    let members: Vec<_> = values.chunks(2).map(member).collect::<Result<_, _>>()?;
    parse(&format!("{{{}}}", members.join(",")))
}

#[cfg(test)]
mod tests {
    /// Reading the right side again for each item would take hours.
    #[test]
    fn a_long_part_is_compared_with_many_items_quickly() {
        let item = format!("[\"{}\"]", "\\n".repeat(1_000_000));
        let whole = format!("[{}{item}]", "[], ".repeat(1_000_000));
        assert!(super::contains(&whole, &format!("[{item}]")));
    }
}
