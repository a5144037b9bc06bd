//! Reads values from PostgreSQL's text format.
//!
//! Whatever is read here means what it means to PostgreSQL. It reads some forms that we do not, such
//! as dates with the names of months, and those are errors.

mod interval;
mod texts;
mod time;

use std::num::IntErrorKind;

pub use interval::parse_interval;
pub use texts::within;

use crate::expr::Zone;
use crate::{Element, Numeric, SqlError, Type, Value};

impl Value {
    /// The value of type `ty` that `text` stands for.
    pub fn parse(text: &str, ty: Type) -> Result<Self, SqlError> {
        Self::parse_in(text, ty, Zone::UTC)
    }

    /// The same, where a TIMESTAMPTZ that names no zone is in `zone`.
    pub(crate) fn parse_in(text: &str, ty: Type, zone: Zone) -> Result<Self, SqlError> {
        let invalid = || SqlError::invalid_text(ty, text);
        let trimmed = text.trim_matches(is_space);
        match ty {
            Type::Text => Ok(text.into()),
            Type::Char(length) => texts::padded(text, length),
            Type::Uuid => texts::uuid(text).ok_or_else(invalid),
            Type::Jsonb => crate::expr::parse_json(text),
            Type::Boolean => boolean(trimmed).map(Self::Boolean).ok_or_else(invalid),
            Type::SmallInt | Type::Int | Type::BigInt => match trimmed.parse::<i128>() {
                Err(error)
                    if !matches!(
                        error.kind(),
                        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow
                    ) =>
                {
                    Err(invalid())
                }
                parsed => Self::exact(parsed.ok(), ty),
            },
            Type::Double | Type::Real if is_hexadecimal(trimmed) => Err(SqlError::unsupported(
                format_args!("the hexadecimal number \"{text}\""),
            )),
            Type::Double | Type::Real => {
                let value = match ty {
                    Type::Real => trimmed.parse::<f32>().map(f64::from),
                    _ => trimmed.parse(),
                };
                let value = value.map_err(|_| invalid())?;
                let mut mantissa = trimmed
                    .bytes()
                    .take_while(|byte| !byte.is_ascii_alphabetic());
                if (value == 0.0 || value.is_infinite())
                    && mantissa.any(|byte| matches!(byte, b'1'..=b'9'))
                {
                    return Err(SqlError::out_of_range(ty));
                }
                Ok(Self::Double(value))
            }
            Type::Decimal { .. } | Type::Numeric => Numeric::parse(text)?.fit(ty),
            Type::Date | Type::Timestamp | Type::TimestampTz => time::parse(trimmed, ty, zone),
            Type::Interval => parse_interval(text, None).map(Self::Interval),
            Type::Array(element) => array(trimmed, element, zone),
        }
    }
}

/// Whether PostgreSQL takes it for a space. Rust's ASCII spaces lack the vertical tab.
pub(crate) fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || c == '\x0b'
}

fn is_hexadecimal(text: &str) -> bool {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    matches!(unsigned.as_bytes(), [b'0', b'x' | b'X', digit, ..] if digit.is_ascii_hexdigit())
}

fn boolean(text: &str) -> Option<bool> {
    let text = text.to_ascii_lowercase();
    let abbreviates = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&text));
    let (yes, no) = (
        abbreviates(["true", "yes", "on", "1"]),
        abbreviates(["false", "no", "off", "0"]),
    );
    (yes != no).then_some(yes)
}

/// Reads `{item, "quoted item", NULL}`.
fn array(text: &str, element: Element, zone: Zone) -> Result<Value, SqlError> {
    let malformed = || SqlError::new("22P02", format!("malformed array literal: \"{text}\""));
    let inside = text
        .strip_prefix('{')
        .and_then(|rest| rest.strip_suffix('}'));
    if text.starts_with('[')
        || inside.is_some_and(|rest| rest.trim_matches(is_space).starts_with('{'))
    {
        return Err(SqlError::unsupported(
            "an array with bounds or with several dimensions",
        ));
    }
    let mut rest = inside.ok_or_else(malformed)?.trim_start_matches(is_space);
    let mut items = Vec::new();
    while !rest.is_empty() {
        if !items.is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(malformed)?;
        }
        rest = rest.trim_start_matches(is_space);
        if rest.chars().find(|c| matches!(c, '"' | ',' | '\\')) == Some('\\') {
            return Err(SqlError::unsupported(
                "a backslash outside quotes in an array",
            ));
        }
        let (item, after) = array_item(rest).ok_or_else(malformed)?;
        items.push(item.map_or(Ok(Value::Null), |item| {
            Value::parse_in(&item, element.ty(), zone)
        })?);
        rest = after.trim_start_matches(is_space);
    }
    Ok(Value::Array(items.into()))
}

/// The text of the first item, unless it is NULL, and what follows it.
fn array_item(text: &str) -> Option<(Option<String>, &str)> {
    let Some(quoted) = text.strip_prefix('"') else {
        let (item, rest) = text.split_at(text.find(',').unwrap_or(text.len()));
        let item = item.trim_end_matches(is_space);
        let is_plain = !item.is_empty() && !item.contains(['{', '}', '"', '\\']);
        let item = (!item.eq_ignore_ascii_case("null")).then(|| item.to_owned());
        return is_plain.then_some((item, rest));
    };
    let (mut chars, mut item) = (quoted.chars(), String::new());
    loop {
        match chars.next()? {
            '"' => return Some((Some(item), chars.as_str())),
            '\\' => item.push(chars.next()?),
            other => item.push(other),
        }
    }
}
