//! Functions of arrays, which have one dimension and are indexed from 1.

use serde::{Deserialize, Serialize};

use super::quote::name_parts;
use super::string::checked_length;
use super::{Arithmetic, Comparison, TimeFunction, ill_typed};
use crate::{SqlError, Type, Value};

const MAX_BUILT_ITEMS: usize = 1_000_000;

/// A function of arrays. Each has its own rule for NULL arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArrayFunction {
    /// The array of the arguments.
    Construct,
    /// The item at an index, or NULL if there is none.
    Subscript,
    /// The number of items.
    Cardinality,
    /// The first index of a dimension. An empty array has no dimension.
    Lower,
    /// The last index of a dimension, which is also its length.
    Upper,
    /// The index of the first item that is not distinct from a value.
    Position,
    /// The items joined by a delimiter. NULLs are skipped, unless a text for them is given.
    ToText,
    /// The parts of a text between delimiters, or its characters if the delimiter is NULL.
    FromText,
    /// The parts of a qualified name.
    NameParts,
    /// The items of one array and then of another. It is NULL only if both are.
    Concat,
    /// Whether a value compares so with any item, in three-valued logic.
    Any(Comparison),
    /// Whether a value compares so with every item, in three-valued logic.
    All(Comparison),
}

impl ArrayFunction {
    pub(super) fn apply(self, values: &[Value]) -> Result<Value, SqlError> {
        use Value::{Array, Int, Null, Text};
        let index = |index: Option<usize>| index.map_or(Null, |index| Int(index as i64 + 1));
        Ok(match (self, values) {
            (Self::Construct, _) => Array(values.into()),
            (Self::Subscript, [Array(items), Int(index)]) => {
                let item = usize::try_from(index - 1)
                    .ok()
                    .and_then(|index| items.get(index));
                item.cloned().unwrap_or_default()
            }
            (Self::Cardinality, [Array(items)]) => Int(items.len() as i64),
            (Self::Lower | Self::Upper, [Array(items), Int(dimension)]) => {
                let last = items.len().checked_sub(1).filter(|_| *dimension == 1);
                index(last.map(|last| if self == Self::Lower { 0 } else { last }))
            }
            (Self::Position, [Array(items), sought]) => {
                index(items.iter().position(|item| item == sought))
            }
            (Self::ToText, [Array(items), Text(delimiter), for_null @ ..]) => {
                let items = items.iter().filter_map(|item| {
                    std::iter::once(item)
                        .chain(for_null)
                        .find(|item| !item.is_null())
                });
                joined(items, delimiter)?
            }
            (Self::FromText, [Text(text), delimiter]) => match delimiter {
                _ if text.is_empty() => Array([].into()),
                Text(delimiter) if delimiter.is_empty() => Array([Text(text.clone())].into()),
                Text(delimiter) => built(text.split(&**delimiter).map(Value::from))?,
                _ => built(text.split_inclusive(|_| true).map(Value::from))?,
            },
            (Self::NameParts, [Text(name)]) => Array(name_parts(name)?.into()),
            (Self::Concat, [Array(first), Array(second)]) => {
                built(first.iter().chain(&**second).cloned())?
            }
            (Self::Concat, [only, Null] | [Null, only]) => only.clone(),
            (Self::Any(comparison), [value, Array(items)]) => {
                quantified(true, comparison, value, items)
            }
            (Self::All(comparison), [value, Array(items)]) => {
                quantified(false, comparison, value, items)
            }
            _ if values.iter().any(Value::is_null) => Null,
            _ => return Err(ill_typed()),
        })
    }
}

/// The array of `generate_series`, whose values are of type `ty`.
pub(super) fn series(
    start: &Value,
    end: &Value,
    step: &Value,
    ty: Type,
) -> Result<Value, SqlError> {
    let direction = step.cmp(&Value::parse(
        "0",
        if ty.is_time() { Type::Interval } else { ty },
    )?);
    if direction.is_eq() {
        return Err(SqlError::new("22023", "step size cannot equal zero"));
    }
    // A value that is too large for its type is also past the end.
    let next = |value: &Value| match ty.is_time() {
        true => TimeFunction::Add
            .apply(&[value.clone(), step.clone()], ty)
            .ok(),
        false => Arithmetic::Add.apply(value, step, ty).ok(),
    };
    built(
        std::iter::successors(Some(start.clone()), next)
            .take_while(|value| value.cmp(end) != direction),
    )
}

fn built(items: impl Iterator<Item = Value>) -> Result<Value, SqlError> {
    let items: Vec<_> = items.take(MAX_BUILT_ITEMS + 1).collect();
    if items.len() > MAX_BUILT_ITEMS {
        let message = "building an array of more than a million items is not supported";
        return Err(SqlError::new("54000", message));
    }
    Ok(Value::Array(items.into()))
}

/// The texts of `items`, with `delimiter` between them.
pub(super) fn joined<'a>(
    items: impl Iterator<Item = &'a Value>,
    delimiter: &str,
) -> Result<Value, SqlError> {
    let mut text = String::new();
    for (index, item) in items.enumerate() {
        text.push_str(if index == 0 { "" } else { delimiter });
        text += &item.to_string();
        checked_length(text.len())?;
    }
    Ok(text.as_str().into())
}

/// One comparison whose result is `decisive` decides the whole.
fn quantified(decisive: bool, comparison: Comparison, value: &Value, items: &[Value]) -> Value {
    let is_unknown = |item: &Value| value.is_null() || item.is_null();
    let decides = |item| !is_unknown(item) && comparison.holds(value.cmp(item)) == decisive;
    match items.iter().any(decides) {
        true => Value::Boolean(decisive),
        false if items.iter().any(is_unknown) => Value::Null,
        false => Value::Boolean(!decisive),
    }
}
