//! CSV as PostgreSQL's COPY reads it: an empty field is NULL, and `""` is the empty text.
//!
//! The usual CSV libraries forget whether a field was quoted, and accept a body that ends inside
//! quotes, so the few lines that split fields are here.

use std::borrow::Cow;

use arrow::array::ArrayRef;
use skewproof_query::Stream;

use super::match_header;
use super::table::BatchBuilder;
use crate::Rejection;

pub fn decode(stream: &Stream, body: &[u8]) -> Result<Vec<ArrayRef>, Rejection> {
    let mut rest = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    if rest.is_empty() {
        return Err(Rejection::invalid(
            "expected a CSV header, found an empty body",
        ));
    }
    let mut names = Vec::new();
    // One name too many is enough to fail the match.
    while names.len() <= stream.columns.len() {
        let field = take_field(&mut rest)?;
        names.push(field.text.unwrap_or_default());
        if field.ends_row {
            break;
        }
    }
    let header = match_header(stream, names.iter().map(|name| name.trim_ascii()))?;
    let mut table = BatchBuilder::new(stream);
    while !rest.is_empty() {
        // With one column, an empty line is a NULL.
        if header.len() > 1 && matches!(rest[0], b'\r' | b'\n') {
            rest = &rest[1..];
            continue;
        }
        take_row(&mut rest, stream, &header, &mut table)
            .map_err(|error| error.at_row(table.rows()))?;
        table.end_row()?;
    }
    table.finish()
}

fn take_row(
    rest: &mut &[u8],
    stream: &Stream,
    header: &[usize],
    table: &mut BatchBuilder,
) -> Result<(), Rejection> {
    let wrong_count =
        |found| Rejection::invalid(format!("expected {} fields, found {found}", header.len()));
    let mut ended = false;
    for (place, &column) in header.iter().enumerate() {
        let name = &stream.columns[column].name;
        if ended {
            return Err(wrong_count(place.to_string()).in_column(name));
        }
        let field = take_field(rest).map_err(|error| error.in_column(name))?;
        table.set(column, field.text.as_deref())?;
        ended = field.ends_row;
    }
    if ended {
        Ok(())
    } else {
        Err(wrong_count("more".into()))
    }
}

struct Field<'a> {
    text: Option<Cow<'a, str>>,
    ends_row: bool,
}

/// Takes one field and the comma or line end after it.
fn take_field<'a>(rest: &mut &'a [u8]) -> Result<Field<'a>, Rejection> {
    let utf8 = |bytes| str::from_utf8(bytes).map_err(|_| Rejection::invalid("expected UTF-8"));
    let (text, after) = if let Some(quoted) = rest.strip_prefix(b"\"") {
        let end =
            closing_quote(quoted).ok_or_else(|| Rejection::invalid("expected a closing quote"))?;
        let text = utf8(&quoted[..end])?;
        let text = if text.contains('"') {
            text.replace("\"\"", "\"").into()
        } else {
            text.into()
        };
        (Some(text), &quoted[end + 1..])
    } else {
        let end = rest
            .iter()
            .position(|byte| matches!(byte, b',' | b'\r' | b'\n'));
        let (text, after) = rest.split_at(end.unwrap_or(rest.len()));
        ((!text.is_empty()).then_some(utf8(text)?.into()), after)
    };
    let (ends_row, after) = match after {
        [b',', after @ ..] => (false, after),
        [b'\r', b'\n', after @ ..] | [b'\n' | b'\r', after @ ..] | after @ [] => (true, after),
        _ => {
            return Err(Rejection::invalid(
                "expected a comma after the closing quote",
            ));
        }
    };
    *rest = after;
    Ok(Field { text, ends_row })
}

/// The first quote that is not doubled.
fn closing_quote(text: &[u8]) -> Option<usize> {
    let mut from = 0;
    loop {
        let quote = from + text[from..].iter().position(|&byte| byte == b'"')?;
        if text.get(quote + 1) != Some(&b'"') {
            return Some(quote);
        }
        from = quote + 2;
    }
}
