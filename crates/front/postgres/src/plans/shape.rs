//! Splits the text of a SELECT into its *shape* and its constants, far faster than it could be parsed.
//!
//! It gives up on any text in which a constant might not be what it seems: one with a comment, an
//! escape, a dollar quote, a prefix before a quote, or a second statement.

use std::fmt::Write;

use skewproof_query::{SessionZone, Type, Value};

use crate::parameter::Parameter;

const MAX_TEXT_BYTES: usize = 2 << 10;

/// A number, a quoted text or a parameter.
#[derive(Clone, Debug)]
pub(super) struct Constant {
    pub text: String,
    kind: Kind,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Number,
    Quoted,
    Typed(Type),
}

impl Constant {
    /// What it stands for where it is compared with a column of type `ty`, if that is plain.
    pub fn beside(&self, ty: Type, zone: &SessionZone) -> Option<Value> {
        let is_plain = match self.kind {
            Kind::Number => ty.is_integer() || ty == Type::Double,
            Kind::Typed(own) if own.is_integer() && ty.is_integer() => {
                Value::parse(&self.text, own).is_ok()
            }
            Kind::Typed(own) if own != ty => false,
            Kind::Quoted | Kind::Typed(_) => {
                ty.is_integer()
                    || ty.is_time()
                    || matches!(ty, Type::Double | Type::Text | Type::Uuid | Type::Boolean)
            }
        };
        is_plain.then(|| zone.parse(&self.text, ty).ok())?
    }
}

/// See the [module's documentation](self).
#[derive(Clone, Debug)]
pub(crate) struct Shaped {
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
                    write!(shape, "\0{kind:?}\0").ok()?;
                    constants.push(Constant {
                        text: text.into(),
                        kind,
                    });
                }
            }
            rest = &rest[length..];
        }
        Some(Self { shape, constants })
    }
}

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}
