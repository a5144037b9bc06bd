//! Functions of text. Positions count characters from 1, and case follows the C locale.

use serde::{Deserialize, Serialize};

use super::{Expr, ill_typed};
use crate::{SqlError, Value};

/// Nested replacements would otherwise grow text without bound.
const MAX_REPLACED_BYTES: usize = 16 << 20;

/// A function of text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TextFunction {
    /// All the arguments, end to end.
    Concat,
    /// Whether the text matches a pattern that has this escape character.
    Like(Option<char>),
    /// ASCII letters in lower case.
    Lower,
    /// ASCII letters in upper case.
    Upper,
    /// The number of characters.
    Length,
    /// From a position, for an optional length.
    Substring,
    /// The first n characters, or all but the last -n.
    Left,
    /// The last n characters, or all but the first -n.
    Right,
    /// Where the second argument first occurs in the first, or 0.
    Position,
    /// Removes the second argument's characters from the start.
    TrimStart,
    /// Removes the second argument's characters from the end.
    TrimEnd,
    /// Replaces each occurrence of the second argument with the third.
    Replace,
    /// The nth field between delimiters, from the end if n is negative.
    SplitPart,
    /// Whether the first argument starts with the second.
    StartsWith,
}

impl TextFunction {
    pub(super) fn can_fail(self, args: &[Expr]) -> bool {
        match (self, args) {
            (Self::Like(escape), [_, Expr::Literal(Value::Text(pattern), _)]) => {
                escape.is_some_and(|escape| pattern.ends_with(escape))
            }
            (Self::Substring, [_, _] | [_, _, Expr::Literal(Value::Int(0..), _)]) => false,
            _ => matches!(
                self,
                Self::Like(_) | Self::Substring | Self::Replace | Self::SplitPart
            ),
        }
    }

    pub(super) fn apply(self, values: &[Value]) -> Result<Value, SqlError> {
        use Value::{Int, Text};
        let [Text(text), rest @ ..] = values else {
            return Err(ill_typed());
        };
        let length = |text: &str| text.chars().count() as i64;
        Ok(match (self, rest) {
            (Self::Concat, _) => values
                .iter()
                .map(Value::to_string)
                .collect::<String>()
                .as_str()
                .into(),
            (Self::Like(escape), [Text(pattern)]) => Value::Boolean(like(text, pattern, escape)?),
            (Self::Lower, []) => text.to_ascii_lowercase().as_str().into(),
            (Self::Upper, []) => text.to_ascii_uppercase().as_str().into(),
            (Self::Length, []) => Int(length(text)),
            (Self::Substring, [Int(from)]) => slice(text, from.saturating_sub(1), i64::MAX),
            (Self::Substring, [Int(_), Int(..0)]) => {
                return Err(SqlError::new(
                    "22011",
                    "negative substring length not allowed",
                ));
            }
            (Self::Substring, [Int(from), Int(count)]) => {
                let start = from.saturating_sub(1);
                slice(text, start, start.saturating_add(*count))
            }
            (Self::Left, [Int(count @ 0..)]) => slice(text, 0, *count),
            (Self::Left, [Int(count)]) => slice(text, 0, length(text) + count),
            (Self::Right, [Int(count @ 0..)]) => slice(text, length(text) - count, i64::MAX),
            (Self::Right, [Int(count)]) => slice(text, count.saturating_neg(), i64::MAX),
            (Self::Position, [Text(sought)]) => {
                Int(text.find(&**sought).map_or(0, |at| length(&text[..at]) + 1))
            }
            (Self::TrimStart, [Text(set)]) => text.trim_start_matches(|c| set.contains(c)).into(),
            (Self::TrimEnd, [Text(set)]) => text.trim_end_matches(|c| set.contains(c)).into(),
            (Self::Replace, [Text(from), Text(to)]) => replace(text, from, to)?,
            (Self::SplitPart, [Text(delimiter), Int(field)]) => {
                split_part(text, delimiter, *field)?.into()
            }
            (Self::StartsWith, [Text(prefix)]) => Value::Boolean(text.starts_with(&**prefix)),
            _ => return Err(ill_typed()),
        })
    }
}

/// Those characters in `start..end`, counted from 0, that exist.
fn slice(text: &str, start: i64, end: i64) -> Value {
    let byte = |index: i64| {
        text.char_indices()
            .nth(index.max(0) as usize)
            .map_or(text.len(), |(at, _)| at)
    };
    text.get(byte(start)..byte(end)).unwrap_or_default().into()
}

fn replace(text: &str, from: &str, to: &str) -> Result<Value, SqlError> {
    if from.is_empty() {
        return Ok(text.into());
    }
    let growth = text
        .matches(from)
        .count()
        .saturating_mul(to.len().saturating_sub(from.len()));
    if growth > 0 && growth.saturating_add(text.len()) > MAX_REPLACED_BYTES {
        return Err(SqlError::new(
            "54000",
            "the result of replace is longer than 16 MiB",
        ));
    }
    Ok(text.replace(from, to).as_str().into())
}

fn split_part<'a>(text: &'a str, delimiter: &str, field: i64) -> Result<&'a str, SqlError> {
    let Some(index) = (field.unsigned_abs() as usize).checked_sub(1) else {
        return Err(SqlError::new("22023", "field position must not be zero"));
    };
    let fields: Vec<_> = if delimiter.is_empty() {
        vec![text]
    } else {
        text.split(delimiter).collect()
    };
    let found = if field > 0 {
        fields.get(index)
    } else {
        fields.iter().nth_back(index)
    };
    Ok(found.copied().unwrap_or_default())
}

/// Only the latest `%` is ever retried, so the time is at most the product of the lengths.
fn like(text: &str, pattern: &str, escape: Option<char>) -> Result<bool, SqlError> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    loop {
        let matched = match pattern.next() {
            Some(c) if Some(c) == escape => match (pattern.next(), text.next()) {
                (None, Some(_)) => {
                    return Err(SqlError::new(
                        "22025",
                        "LIKE pattern must not end with escape character",
                    ));
                }
                (escaped, next) => next.is_some() && escaped == next,
            },
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            Some(c) => text.next() == Some(c),
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
        };
        if !matched {
            let Some((from, rest)) = &mut retry else {
                return Ok(false);
            };
            if from.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (from.clone(), rest.clone());
        }
    }
}
