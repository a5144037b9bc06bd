//! Splits the text of a SELECT into its *shape* and its constants, far faster than it could be parsed.
//!
//! It gives up on any text in which a constant might not be what it seems: one with a comment, an
//! escape, a dollar quote, a prefix before a quote, or a second statement.

use std::fmt::Write;
use std::sync::Arc;

use skewproof_sql::{Constant, ConstantKind as Kind};

use crate::parameter::Parameter;

const MAX_TEXT_BYTES: usize = 2 << 10;

/// See the [module's documentation](self).
#[derive(Clone, Debug)]
pub(crate) struct Shaped {
    pub sql: Arc<str>,
    /// The text, with the kind of each constant in its place, between two zero bytes.
    pub(super) shape: String,
    pub(super) constants: Vec<Constant>,
}

impl Shaped {
    pub fn of(sql: &str, parameters: &[Parameter]) -> Option<Self> {
        let mut rest = sql.trim_ascii().trim_end_matches(';');
        if rest.len() > MAX_TEXT_BYTES
            || !rest.get(..6)?.eq_ignore_ascii_case("select")
            || rest.contains('\\')
        {
            return None;
        }
        let end = sql.len() - sql.trim_ascii_start().len() + rest.len();
        let (mut shape, mut constants) = (String::with_capacity(2 * rest.len()), Vec::new());
        let run = |text: &str, is_part: fn(u8) -> bool| {
            1 + text.bytes().skip(1).take_while(|it| is_part(*it)).count()
        };
        while let [first, after @ ..] = rest.as_bytes() {
            let is_sign = *first == b'-'
                && after.first().is_some_and(u8::is_ascii_digit)
                && shape.ends_with([' ', '(', ',']);
            let (length, constant) = match (first, after.first()) {
                (b'-', Some(b'-')) | (b'/', Some(b'*')) | (b';' | b'&' | 0, _) => return None,
                (b'\'' | b'$', _) if shape.bytes().last().is_some_and(is_in_word) => return None,
                (b'"', _) => (rest[1..].find('"')? + 2, None),
                (b'\'', _) => {
                    let text = &rest[1..1 + rest[1..].find('\'')?];
                    (text.len() + 2, Some((text, Kind::Quoted)))
                }
                (b'$', _) => {
                    let length = run(rest, is_in_word);
                    let parameter =
                        parameters.get(rest[1..length].parse::<usize>().ok()?.checked_sub(1)?)?;
                    write!(shape, "{}{:?}", &rest[..length], parameter.string).ok()?;
                    (
                        length,
                        Some((
                            parameter.text.as_deref()?,
                            parameter.ty.map_or(Kind::Quoted, Kind::Typed),
                        )),
                    )
                }
                _ if is_sign || first.is_ascii_digit() => {
                    let text = &rest[..run(rest, |it| it == b'.' || is_in_word(it))];
                    if !text[1..]
                        .bytes()
                        .all(|it| it == b'.' || it.is_ascii_digit())
                    {
                        return None;
                    }
                    (text.len(), Some((text, Kind::Number)))
                }
                _ if is_in_word(*first) => (run(rest, is_in_word), None),
                _ => (1, None),
            };
            match constant {
                None => shape.push_str(&rest[..length]),
                Some((text, _)) if text.len() > MAX_TEXT_BYTES || text.contains('\0') => {
                    return None;
                }
                Some((text, kind)) => {
                    match kind {
                        Kind::Number => shape.push_str("\0#\0"),
                        Kind::Quoted => shape.push_str("\0'\0"),
                        Kind::Typed(ty) => write!(shape, "\0{ty:?}\0").ok()?,
                    }
                    constants.push(Constant {
                        text: text.into(),
                        kind,
                        offset: end - rest.len() + usize::from(is_sign),
                    });
                }
            }
            rest = &rest[length..];
        }
        Some(Self {
            sql: sql.into(),
            shape,
            constants,
        })
    }
}

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}
