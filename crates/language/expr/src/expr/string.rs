//! Functions of text. Positions count characters from 1, and case follows the C locale.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::list::joined;
use super::long_calls::{Progress, apart};
use super::pattern::Pattern;
use super::quote::{quote_identifier, quote_literal};
use super::{Expr, Operator, cost, ill_typed};
use crate::{SqlError, Type, Value};

/// Nested calls would otherwise grow text without bound.
const MAX_BUILT_BYTES: usize = 16 << 20;

/// A function of text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TextFunction {
    /// All the arguments, end to end.
    Concat,
    /// The other arguments that are not NULL, with the first between them.
    Join,
    /// Whether a regular expression matches some part of the text.
    Matches {
        /// Whether ASCII letters match in either case.
        ignore_case: bool,
    },
    /// The part of the text that a regular expression matches.
    Extract,
    /// Replaces what a regular expression matches, with the flags `g` and `i`.
    ReplaceMatches,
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
    /// The number of bytes.
    OctetLength,
    /// Each word with only its first letter in upper case.
    InitCap,
    /// The characters in reverse.
    Reverse,
    /// The text, so many times.
    Repeat,
    /// Cut to a length, or filled up to it at the start.
    PadStart,
    /// Cut to a length, or filled up to it at the end.
    PadEnd,
    /// Replaces each character of the second argument with the one in its place in the third.
    Translate,
    /// The number of the first character.
    CodePoint,
    /// As a name in SQL.
    QuoteIdentifier,
    /// As a literal in SQL.
    QuoteLiteral,
    /// `format`: the first argument, with the others in the places that it marks. Those may be NULL.
    Interpolate,
    /// The MD5 hash, in hexadecimal.
    Md5,
    /// The array of what the groups of a regular expression match first, with the flag `i`.
    MatchGroups,
}

/// A function's result, whose text may be a part of its argument.
pub(super) enum Computed<'a> {
    Text(Cow<'a, str>),
    Other(Value),
}

impl From<Computed<'_>> for Value {
    fn from(computed: Computed<'_>) -> Self {
        match computed {
            Computed::Text(text) => Self::from(&*text),
            Computed::Other(value) => value,
        }
    }
}

impl TextFunction {
    pub(super) fn can_fail(self, args: &[Expr]) -> bool {
        match (self, args) {
            (Self::Like(escape), [_, Expr::Literal(Value::Text(pattern), _)]) => {
                escape.is_some_and(|escape| pattern.ends_with(escape))
            }
            (Self::Matches { ignore_case }, [_, Expr::Literal(Value::Text(pattern), _)]) => {
                Pattern::new(pattern, ignore_case).is_err()
            }
            (Self::Substring, [_, _] | [_, _, Expr::Literal(Value::Int(0..), _)]) => false,
            _ => matches!(
                self,
                Self::Like(_)
                    | Self::Substring
                    | Self::Replace
                    | Self::SplitPart
                    | Self::Join
                    | Self::Matches { .. }
                    | Self::Extract
                    | Self::ReplaceMatches
                    | Self::Interpolate
                    | Self::MatchGroups
                    | Self::Repeat
                    | Self::PadStart
                    | Self::PadEnd
                    | Self::QuoteIdentifier
                    | Self::QuoteLiteral
            ),
        }
    }

    pub(super) fn apply(self, values: &[Value]) -> Result<Value, SqlError> {
        if matches!(
            self,
            Self::Matches { .. } | Self::Extract | Self::ReplaceMatches | Self::MatchGroups
        ) && skewproof_slice::can_pause()
            && let cost = cost::of_call(Operator::Text(self), values, Type::Text)
            && cost > cost::LONG_SEARCH_COST
        {
            let copied = values.to_vec();
            let result = apart(cost, move || self.of_values(&copied, false));
            return result.unwrap_or_else(|| self.of_values(values, true));
        }
        self.of_values(values, false)
    }

    fn of_values(self, values: &[Value], in_steps: bool) -> Result<Value, SqlError> {
        match values {
            [Value::Text(text), rest @ ..] => self.compute(text, rest, in_steps).map(Value::from),
            _ => Err(ill_typed()),
        }
    }

    /// `text` is the first argument. A search for a regular expression can be paused only if it is
    /// made `in_steps`.
    pub(super) fn compute<'a>(
        self,
        text: &'a str,
        rest: &[Value],
        in_steps: bool,
    ) -> Result<Computed<'a>, SqlError> {
        use Value::{Int, Text};
        Ok(Computed::Text(match (self, rest) {
            (Self::Concat, _) => {
                let rest = rest.iter().map(Value::to_string);
                std::iter::once(text.to_owned()).chain(rest).collect()
            }
            (Self::Lower, []) => text.to_ascii_lowercase().into(),
            (Self::Upper, []) => text.to_ascii_uppercase().into(),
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
            (Self::TrimStart, [Text(set)]) => text.trim_start_matches(member_of(set)).into(),
            (Self::TrimEnd, [Text(set)]) => text.trim_end_matches(member_of(set)).into(),
            (Self::Replace, [Text(from), Text(to)]) => replace(text, from, to)?,
            (Self::SplitPart, [Text(delimiter), Int(field)]) => {
                split_part(text, delimiter, *field)?.into()
            }
            _ => return self.value(text, rest, in_steps).map(Computed::Other),
        }))
    }

    /// The functions that gain nothing by lending their result.
    fn value(self, text: &str, rest: &[Value], in_steps: bool) -> Result<Value, SqlError> {
        use Value::{Int, Text};
        let compiled = |written: &str, ignore_case| {
            let pattern = Pattern::new(written, ignore_case)?;
            let stepwise = in_steps.then(|| pattern.stepwise()).flatten();
            Ok::<_, SqlError>(stepwise.map_or(pattern, Rc::new))
        };
        Ok(match (self, rest) {
            (Self::Like(escape), [Text(pattern)]) => Value::Boolean(like(text, pattern, escape)?),
            (Self::Length, []) => Int(length(text)),
            (Self::Position, [Text(sought)]) => {
                Int(text.find(&**sought).map_or(0, |at| length(&text[..at]) + 1))
            }
            (Self::StartsWith, [Text(prefix)]) => Value::Boolean(text.starts_with(&**prefix)),
            (Self::Join, _) => joined(rest.iter().filter(|part| !part.is_null()), text)?,
            (Self::Matches { ignore_case }, [Text(pattern)]) => {
                Value::Boolean(compiled(pattern, ignore_case)?.is_match(text))
            }
            (Self::Extract, [Text(pattern)]) => compiled(pattern, false)?.extract(text)?,
            (Self::ReplaceMatches, [Text(pattern), Text(to), Text(flags)]) => {
                if flags.contains(|flag| !"gi".contains(flag)) {
                    return Err(SqlError::unsupported(format_args!(
                        "regexp_replace with the flags '{flags}'"
                    )));
                }
                compiled(pattern, flags.contains('i'))?.replace(text, to, flags.contains('g'))?
            }
            (Self::MatchGroups, [Text(pattern), Text(flags)]) => {
                if flags.contains(|flag| flag != 'i') {
                    return Err(SqlError::unsupported(format_args!(
                        "regexp_match with the flags '{flags}'"
                    )));
                }
                compiled(pattern, !flags.is_empty())?.groups(text)?
            }
            (Self::OctetLength, []) => Int(text.len() as i64),
            (Self::CodePoint, []) => Int(text
                .chars()
                .next()
                .map_or(0, |first| u32::from(first).into())),
            _ => {
                let built = self.rewrite(text, rest)?;
                if matches!(self, Self::QuoteIdentifier | Self::QuoteLiteral) {
                    checked_length(built.len())?;
                }
                built.as_str().into()
            }
        })
    }

    /// The functions that build a new text.
    fn rewrite(self, text: &str, rest: &[Value]) -> Result<String, SqlError> {
        use Value::{Int, Text};
        let count = |count: i64| count.max(0) as usize;
        Ok(match (self, rest) {
            (Self::InitCap, []) => {
                let before = std::iter::once(' ').chain(text.chars());
                let cased = |(before, c): (char, char)| match before.is_ascii_alphanumeric() {
                    true => c.to_ascii_lowercase(),
                    false => c.to_ascii_uppercase(),
                };
                before.zip(text.chars()).map(cased).collect()
            }
            (Self::Reverse, []) => text.chars().rev().collect(),
            (Self::Repeat, [Int(times)]) => {
                checked_length(text.len().saturating_mul(count(*times)))?;
                text.repeat(count(*times))
            }
            (Self::PadStart | Self::PadEnd, [Int(length), Text(fill)]) => {
                let kept = text.chars().take(count(*length));
                let missing = if fill.is_empty() {
                    0
                } else {
                    count(*length) - kept.clone().count()
                };
                checked_length(missing)?;
                let fill = fill.chars().cycle().take(missing);
                if self == Self::PadStart {
                    fill.chain(kept).collect()
                } else {
                    kept.chain(fill).collect()
                }
            }
            (Self::Translate, [Text(from), Text(to)]) => {
                let mut replacements = BTreeMap::new();
                for (from, to) in from
                    .chars()
                    .zip(to.chars().map(Some).chain(std::iter::repeat(None)))
                {
                    replacements.entry(from).or_insert(to);
                }
                text.chars()
                    .filter_map(|c| *replacements.get(&c).unwrap_or(&Some(c)))
                    .collect()
            }
            (Self::Interpolate, _) => super::interpolate::interpolate(text, rest)?,
            (Self::Md5, []) => format!("{:x}", md5::compute(text)),
            (Self::QuoteIdentifier, []) => quote_identifier(text),
            (Self::QuoteLiteral, []) => quote_literal(text),
            _ => return Err(ill_typed()),
        })
    }
}

/// Refuses to build a text of this many bytes if that is too many.
pub(super) fn checked_length(bytes: usize) -> Result<(), SqlError> {
    match bytes {
        ..=MAX_BUILT_BYTES => Ok(()),
        _ => Err(SqlError::new(
            "54000",
            "building a text longer than 16 MiB is not supported",
        )),
    }
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Those characters in `start..end`, counted from 0, that exist.
fn slice(text: &str, start: i64, end: i64) -> Cow<'_, str> {
    let byte = |index: i64| {
        text.char_indices()
            .nth(index.max(0) as usize)
            .map_or(text.len(), |(at, _)| at)
    };
    text.get(byte(start)..byte(end)).unwrap_or_default().into()
}

fn member_of(set: &str) -> impl FnMut(char) -> bool {
    let mut progress = Progress::default();
    move |c| {
        progress.add(set.len());
        set.contains(c)
    }
}

/// The parts of `text` between the occurrences of `delimiter`, which is not empty. For short texts this
/// is several times as fast as `str::split`, which first prepares for a long search.
fn pieces<'a>(text: &'a str, delimiter: &str) -> impl Iterator<Item = &'a str> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let text = rest?;
        let end = match delimiter.as_bytes() {
            [byte] => memchr::memchr(*byte, text.as_bytes()),
            bytes => memchr::memmem::find(text.as_bytes(), bytes),
        };
        rest = end.map(|end| &text[end + delimiter.len()..]);
        Some(end.map_or(text, |end| &text[..end]))
    })
}

fn replace<'a>(text: &'a str, from: &str, to: &str) -> Result<Cow<'a, str>, SqlError> {
    if from.is_empty() {
        return Ok(text.into());
    }
    let (mut built, mut bytes) = (String::with_capacity(text.len()), text.len());
    for (number, piece) in pieces(text, from).enumerate() {
        if number > 0 && to.len() > from.len() {
            bytes += to.len() - from.len();
            checked_length(bytes)?;
        }
        built.extend([if number > 0 { to } else { "" }, piece]);
    }
    Ok(built.into())
}

fn split_part<'a>(text: &'a str, delimiter: &str, field: i64) -> Result<&'a str, SqlError> {
    let Some(index) = (field.unsigned_abs() as usize).checked_sub(1) else {
        return Err(SqlError::new("22023", "field position must not be zero"));
    };
    if delimiter.is_empty() {
        return Ok(if index == 0 { text } else { "" });
    }
    let index = match field > 0 {
        true => Some(index),
        false => pieces(text, delimiter).count().checked_sub(index + 1),
    };
    Ok((index.and_then(|at| pieces(text, delimiter).nth(at))).unwrap_or_default())
}

/// Only the latest `%` is ever retried, so the time is at most the product of the lengths.
fn like(text: &str, pattern: &str, escape: Option<char>) -> Result<bool, SqlError> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let (mut retry, mut progress) = (None, Progress::default());
    loop {
        progress.add(1);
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
