//! CSV as PostgreSQL's COPY reads it: an empty field is NULL, and `""` is the empty text.
//!
//! The usual CSV libraries forget whether a field was quoted, and accept a body that ends inside
//! quotes, so the few lines that split fields are here.

use std::borrow::Cow;

use arrow::array::ArrayRef;

use super::format::{EmptyRows, not_utf8};
use super::table::BatchBuilder;
use super::{Target, repeated};
use crate::Rejection;

const EMPTY_ROW: &str = "it has only separators, so it may be a blank line or a record of NULLs; add \
    empty_rows=skip or empty_rows=keep";

const ESCAPE_OR_TEXT: &str = "its backslash may be text, or an escape in a database's dump; load a \
    dump with COPY, or else put the field in quotes, or send it as CSV with delimiter=%09";

/// One name of the header, and the columns that it fills.
struct Heading<'a> {
    name: String,
    columns: &'a [usize],
    /// Whether a space before its values is a part of the separator.
    is_spaced: bool,
}

/// `may_be_dump` is for TSV, a name that PostgreSQL's and MySQL's dumps go by too.
pub fn decode(
    target: Target,
    delimiter: u8,
    may_be_dump: bool,
    empty_rows: Option<EmptyRows>,
    mut rest: &[u8],
) -> Result<Vec<ArrayRef>, Rejection> {
    skip_blank_lines(&mut rest, delimiter);
    let header = take_header(&mut rest, target, delimiter)?;
    let is_spaced = header.iter().any(|it| it.is_spaced);
    let mut table = BatchBuilder::new(target.stream);
    loop {
        // With one column, an empty line is a NULL.
        if header.len() > 1 {
            skip_blank_lines(&mut rest, delimiter);
        }
        if rest.is_empty() {
            return table.finish();
        }
        let is_separator = |&at: &usize| {
            rest[at] == delimiter || (is_spaced && rest[..=at].ends_with(&[delimiter, b' ']))
        };
        let separators = (0..rest.len()).take_while(is_separator).count();
        let is_empty = separators > 0 && matches!(rest.get(separators), None | Some(b'\r' | b'\n'));
        if is_empty && empty_rows.is_none() {
            return Err(Rejection::invalid(EMPTY_ROW).at_row(table.rows()));
        } else if is_empty && empty_rows == Some(EmptyRows::Skip) {
            rest = &rest[separators..];
            skip_blank_lines(&mut rest, delimiter);
            continue;
        }
        take_row(
            &mut rest,
            target,
            delimiter,
            may_be_dump,
            &header,
            &mut table,
        )
        .map_err(|error| error.at_row_if_invalid(table.rows()))?;
        table.end_row()?;
    }
}

fn skip_blank_lines(rest: &mut &[u8], delimiter: u8) {
    let is_blank = |it: &&u8| it.is_ascii_whitespace() && **it != delimiter;
    let blank = &rest[..rest.iter().take_while(is_blank).count()];
    let last_end = blank.iter().rposition(|it| matches!(it, b'\r' | b'\n'));
    *rest = match blank.len() == rest.len() {
        true => &[],
        false => &rest[last_end.map_or(0, |it| it + 1)..],
    };
}

fn take_header<'a>(
    rest: &mut &[u8],
    target: Target<'a>,
    delimiter: u8,
) -> Result<Vec<Heading<'a>>, Rejection> {
    const MAX_HEADINGS: usize = 1 << 16;
    if rest.is_empty() {
        return Err(Rejection::invalid(
            "expected a CSV header, found an empty body",
        ));
    }
    let (whole, mut header) = (*rest, Vec::<Heading>::new());
    let explain = |error| other_delimiter(whole, target, delimiter).unwrap_or(error);
    loop {
        let is_spaced = !header.is_empty() && delimiter != b' ' && take_space(rest);
        let field = take_field(rest, delimiter).map_err(explain)?;
        let name = field.text.unwrap_or_default().trim_ascii().to_owned();
        let columns = (target.names.find(&name, 0)).map_or(&[][..], |it| &it.1.columns);
        if header.len() == MAX_HEADINGS {
            return Err(Rejection::invalid(format!(
                "expected at most {MAX_HEADINGS} names in the header"
            )));
        } else if columns.is_empty() && !name.is_empty() {
            target
                .pass_over(&name)
                .map_err(|error| match header.is_empty() {
                    true => explain(error.with_remedy("the first line must be the header")),
                    false => error,
                })?;
        } else if !columns.is_empty() && header.iter().any(|it| it.columns == columns) {
            return Err(repeated(&name));
        }
        header.push(Heading {
            name,
            columns,
            is_spaced,
        });
        if field.ends_row {
            break;
        }
    }
    if !header[1..].iter().all(|it| it.is_spaced) {
        header.iter_mut().for_each(|it| it.is_spaced = false);
    }
    match header.iter().all(|it| it.columns.is_empty()) {
        true => Err(explain(target.no_column())),
        false => Ok(header),
    }
}

/// Names the delimiter with which a header would start with a column.
fn other_delimiter(body: &[u8], target: Target, given: u8) -> Option<Rejection> {
    let spellings = [(b',', ","), (b';', ";"), (b'\t', "%09"), (b'|', "%7C")];
    let (found, spelling) = spellings.into_iter().find(|&(other, _)| {
        let first = take_field(&mut { body }, other)
            .ok()
            .filter(|it| !it.ends_row && other != given);
        first
            .and_then(|it| it.text)
            .is_some_and(|it| target.names.find(it.trim_ascii(), 0).is_some())
    })?;
    let [given, found] = [given, found].map(char::from);
    Some(Rejection::invalid(format!(
        "expected {given:?} between the header's names, found {found:?}; add delimiter={spelling}"
    )))
}

fn take_row(
    rest: &mut &[u8],
    target: Target,
    delimiter: u8,
    may_be_dump: bool,
    header: &[Heading],
    table: &mut BatchBuilder,
) -> Result<(), Rejection> {
    let wrong_count =
        |found| Rejection::invalid(format!("expected {} fields, found {found}", header.len()));
    let mut ended = false;
    for (
        place,
        Heading {
            name,
            columns,
            is_spaced,
        },
    ) in header.iter().enumerate()
    {
        if ended {
            return Err(wrong_count(place.to_string()).in_column(name));
        }
        if *is_spaced {
            take_space(rest);
        }
        if may_be_dump && !columns.is_empty() && has_escape(rest, delimiter) {
            return Err(Rejection::invalid(ESCAPE_OR_TEXT).in_column(name));
        }
        let field = take_field(rest, delimiter).map_err(|error| error.in_column(name))?;
        // A separator at the end of every line makes a column with no name and no values.
        if columns.is_empty()
            && field
                .text
                .as_ref()
                .is_some_and(|it| !it.trim_ascii().is_empty())
        {
            target.pass_over(name)?;
        }
        for &column in *columns {
            table.set(column, field.text.as_deref())?;
        }
        ended = field.ends_row;
    }
    match ended {
        true => Ok(()),
        false => Err(wrong_count("more".into()).with_remedy(
            "quote a field that holds the separator or, if rows end with one, end the header with one too",
        )),
    }
}

/// Whether the next field is one that a dump could have, and would then mean something else.
fn has_escape(rest: &[u8], delimiter: u8) -> bool {
    let is_inside = |it: &&u8| **it != delimiter && !matches!(it, b'\r' | b'\n');
    let field = &rest[..rest.iter().take_while(is_inside).count()];
    if field.starts_with(b"\"") || !field.contains(&b'\\') {
        return false;
    }
    let mut bytes = field.iter();
    while bytes.any(|it| *it == b'\\') {
        // MySQL writes a backslash before a real tab or line break.
        if bytes.next().is_some_and(|it| !b"\\0bfnrtv".contains(it)) {
            return field == b"\\N";
        }
    }
    true
}

fn take_space(rest: &mut &[u8]) -> bool {
    rest.strip_prefix(b" ").map(|after| *rest = after).is_some()
}

struct Field<'a> {
    text: Option<Cow<'a, str>>,
    ends_row: bool,
}

/// Takes one field and the delimiter or line end after it.
fn take_field<'a>(rest: &mut &'a [u8], delimiter: u8) -> Result<Field<'a>, Rejection> {
    let utf8 = |bytes| str::from_utf8(bytes).map_err(|_| not_utf8());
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
            .position(|byte| *byte == delimiter || matches!(byte, b'\r' | b'\n'));
        let (text, after) = rest.split_at(end.unwrap_or(rest.len()));
        ((!text.is_empty()).then_some(utf8(text)?.into()), after)
    };
    let (ends_row, after) = match after {
        [first, after @ ..] if *first == delimiter => (false, after),
        [b'\r', b'\n', after @ ..] | [b'\n' | b'\r', after @ ..] | after @ [] => (true, after),
        _ => {
            return Err(Rejection::invalid(
                "expected a separator after the closing quote",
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
