//! The types whose values are held as texts of one fixed form, so that equal values are equal texts.

use crate::{SqlError, Type, Value};

/// A UUID in lower case, with the usual four hyphens. These texts sort as the UUIDs do.
pub(super) fn uuid(text: &str) -> Option<Value> {
    let braced = text.strip_prefix('{').and_then(|it| it.strip_suffix('}'));
    let (mut rest, mut printed) = (braced.unwrap_or(text), String::new());
    for group in 0..8 {
        if group > 0 {
            rest = rest.strip_prefix('-').unwrap_or(rest);
        }
        let digits;
        (digits, rest) = rest.split_at_checked(4)?;
        if !digits.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return None;
        }
        printed.extend((2..6).contains(&group).then_some('-'));
        printed.push_str(&digits.to_ascii_lowercase());
    }
    rest.is_empty().then(|| printed.as_str().into())
}

/// The first `length` characters of `text`, unless more than spaces follow them.
pub fn within(text: &str, length: usize) -> Option<&str> {
    match text.char_indices().nth(length) {
        Some((end, _)) => (text[end..].bytes().all(|it| it == b' ')).then(|| &text[..end]),
        None => Some(text),
    }
}

/// A CHAR, padded with spaces. PostgreSQL compares these without their padding. That is the order of
/// the padded texts too, provided that no character sorts before a space.
pub(super) fn padded(text: &str, length: u16) -> Result<Value, SqlError> {
    let (ty, length) = (Type::Char(length), usize::from(length));
    let too_long = || SqlError::new("22001", format!("value too long for type {ty}"));
    let text = within(text, length).ok_or_else(too_long)?;
    if text.bytes().any(|byte| byte < b' ') {
        let what = format_args!("a control character in type {ty}");
        return Err(SqlError::unsupported(what));
    }
    Ok(format!("{text:length$}").as_str().into())
}
