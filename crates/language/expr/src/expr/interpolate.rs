//! `format`, whose specifiers are `%[position$][-][width]{s,I,L}`.

use super::quote::{quote_identifier, quote_literal};
use super::string::checked_length;
use crate::{SqlError, Value};

pub(super) fn interpolate(template: &str, args: &[Value]) -> Result<String, SqlError> {
    let invalid = |message: &str| SqlError::new("22023", message);
    let (mut text, mut rest, mut next) = (String::new(), template, 0);
    while let Some((before, specifier)) = rest.split_once('%') {
        text.push_str(before);
        if let Some(after) = specifier.strip_prefix('%') {
            text.push('%');
            rest = after;
            continue;
        }
        rest = specifier;
        if let (Some(position), after) = number(rest)?
            && let Some(after) = after.strip_prefix('$')
        {
            let zero = || invalid("format specifies argument 0, but arguments are numbered from 1");
            (next, rest) = (position.checked_sub(1).ok_or_else(zero)?, after);
        }
        let is_left = rest.starts_with('-');
        let (width, after) = number(rest.trim_start_matches('-'))?;
        let mut after = after.chars();
        let shown = match (after.next(), args.get(next)) {
            (None, _) => return Err(invalid("unterminated format() type specifier")),
            (Some('*'), _) => return Err(SqlError::unsupported("a width of * in format()")),
            (Some('s' | 'I' | 'L'), None) => return Err(invalid("too few arguments for format()")),
            (Some('s'), Some(Value::Null)) => String::new(),
            (Some('L'), Some(Value::Null)) => "NULL".into(),
            (Some('I'), Some(Value::Null)) => {
                return Err(SqlError::new(
                    "22004",
                    "null values cannot be formatted as an SQL identifier",
                ));
            }
            (Some('s'), Some(value)) => value.to_string(),
            (Some('L'), Some(value)) => quote_literal(&value.to_string()),
            (Some('I'), Some(value)) => quote_identifier(&value.to_string()),
            (Some(other), _) => {
                return Err(invalid(&format!(
                    "unrecognized format() type specifier \"{other}\""
                )));
            }
        };
        let missing = width.unwrap_or(0).saturating_sub(shown.chars().count());
        checked_length(text.len() + shown.len() + missing)?;
        let padding = " ".repeat(missing);
        text.extend(if is_left {
            [shown, padding]
        } else {
            [padding, shown]
        });
        (next, rest) = (next + 1, after.as_str());
    }
    Ok(text + rest)
}

/// The number with which `text` starts, if any, and the rest.
fn number(text: &str) -> Result<(Option<usize>, &str), SqlError> {
    let rest = text.trim_start_matches(|it: char| it.is_ascii_digit());
    let digits = Some(&text[..text.len() - rest.len()]).filter(|it| !it.is_empty());
    let number = digits
        .map(str::parse::<i32>)
        .transpose()
        .map_err(|_| SqlError::new("22003", "number is out of range"))?;
    Ok((number.map(|it| it.unsigned_abs() as usize), rest))
}
