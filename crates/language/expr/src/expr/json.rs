//! JSONB, which is held as the text that PostgreSQL prints for it.
//!
//! That text has each object's keys once, shortest first, and numbers without exponents. A part of
//! such a text is one too, so `->` only has to find it.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use super::ill_typed;
use super::string::checked_length;
use crate::{Numeric, SqlError, Type, Value};

/// Each level reads its text again, so this bounds the time as well as the stack.
const MAX_DEPTH: usize = 64;

/// The JSONB that `text` stands for.
pub fn parse(text: &str) -> Result<Value, SqlError> {
    let mut printed = String::new();
    print(read::<&RawValue>(text)?.get(), 0, &mut printed)?;
    Ok(printed.as_str().into())
}

pub(super) fn read<'a, T: serde::Deserialize<'a>>(json: &'a str) -> Result<T, SqlError> {
    serde_json::from_str(json).map_err(|_| SqlError::invalid_text(Type::Jsonb, json))
}

fn print(json: &str, depth: usize, out: &mut String) -> Result<(), SqlError> {
    if depth > MAX_DEPTH {
        let what = format_args!("JSON that is nested more than {MAX_DEPTH} deep");
        return Err(SqlError::unsupported(what));
    }
    let separator = |position| if position == 0 { "" } else { ", " };
    match json.bytes().next() {
        Some(b'{') => {
            let mut members = Vec::from_iter(read::<BTreeMap<String, &RawValue>>(json)?);
            members.sort_by_key(|(key, _)| key.len());
            out.push('{');
            for (position, (key, value)) in members.into_iter().enumerate() {
                out.push_str(separator(position));
                print_string(key, out)?;
                out.push_str(": ");
                print(value.get(), depth + 1, out)?;
            }
            out.push('}');
        }
        Some(b'[') => {
            out.push('[');
            for (position, item) in read::<Vec<&RawValue>>(json)?.into_iter().enumerate() {
                out.push_str(separator(position));
                print(item.get(), depth + 1, out)?;
            }
            out.push(']');
        }
        Some(b'"') => print_string(read(json)?, out)?,
        Some(b't' | b'f' | b'n') => out.push_str(json),
        _ => out.push_str(&Numeric::parse(json)?.into_value()?.to_string()),
    }
    checked_length(out.len())
}

fn print_string(text: String, out: &mut String) -> Result<(), SqlError> {
    if text.contains('\0') {
        return Err(SqlError::new(
            "22P05",
            "unsupported Unicode escape sequence",
        ));
    }
    out.push_str(&serde_json::Value::String(text).to_string());
    Ok(())
}

/// `document -> key` if `ty` is JSONB, and otherwise `document ->> key`.
pub(super) fn member(document: &str, key: &Value, ty: Type) -> Result<Value, SqlError> {
    let found = match (document.bytes().next(), key) {
        (Some(b'{'), Value::Text(key)) => {
            let members = read::<BTreeMap<String, &RawValue>>(document)?;
            members.get(&**key).map(|member| member.get())
        }
        (Some(b'{'), Value::Int(_)) | (_, Value::Text(_)) => None,
        (first, &Value::Int(index)) => {
            // PostgreSQL stores a scalar as an array of one.
            let items = match first {
                Some(b'[') => read::<Vec<&RawValue>>(document)?,
                _ => vec![read(document)?],
            };
            let position = index + if index < 0 { items.len() as i64 } else { 0 };
            let item = usize::try_from(position).ok().and_then(|at| items.get(at));
            item.map(|item| item.get())
        }
        _ => return Err(ill_typed()),
    };
    shown(found, ty)
}

/// A part of a document, as JSONB or as TEXT.
pub(super) fn shown(found: Option<&str>, ty: Type) -> Result<Value, SqlError> {
    Ok(match (found, ty) {
        (None, _) | (Some("null"), Type::Text) => Value::Null,
        (Some(json), Type::Text) if json.starts_with('"') => read::<String>(json)?.as_str().into(),
        (Some(json), _) => json.into(),
    })
}
