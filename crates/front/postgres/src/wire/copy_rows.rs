//! Splits the data of a COPY FROM into rows and fields, in PostgreSQL's text, CSV and binary formats.
//!
//! The data arrives in pieces that may end anywhere, so a row is parsed only once all of it is here.

use bytes::{Buf, BytesMut};
use skewproof_query::SqlError;

use crate::command::CopyFormat;

const MAX_ROW_BYTES: usize = 32 << 20;
/// No stream has this many columns, so the rest of a longer line need not be split to refuse it.
const MAX_FIELDS: usize = i16::MAX as usize;
pub(super) const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

/// A field's bytes, or `None` for NULL.
pub(super) type Field = Option<Vec<u8>>;

pub(super) struct RowReader {
    format: CopyFormat,
    unread: BytesMut,
    /// How much of `unread` is known to hold no line's end, and whether that ends inside quotes.
    scanned: (usize, bool),
    awaits_header: bool,
    /// Whether the marker that ends the data has been read. Any text after it is ignored.
    has_ended: bool,
    is_closed: bool,
}

impl RowReader {
    pub fn new(format: CopyFormat) -> Self {
        Self {
            awaits_header: format.header || format.binary,
            format,
            unread: BytesMut::new(),
            scanned: (0, false),
            has_ended: false,
            is_closed: false,
        }
    }

    /// Takes more data. The caller must have taken every complete row before.
    pub fn feed(&mut self, data: &[u8]) -> Result<(), SqlError> {
        if self.unread.len() > MAX_ROW_BYTES {
            let why = format!("a row of COPY may take at most {} MiB", MAX_ROW_BYTES >> 20);
            return Err(SqlError::new("54000", why));
        }
        if !self.has_ended || self.format.binary {
            self.unread.extend_from_slice(data);
        }
        Ok(())
    }

    /// Notes that no more data will come.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// The data that is in no row yet.
    pub fn unread_bytes(&self) -> usize {
        self.unread.len()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// The next row, if all of it has arrived.
    pub fn next_row(&mut self) -> Result<Option<Vec<Field>>, SqlError> {
        if self.format.binary {
            return self.next_binary_row();
        }
        while let Some(line) = self.next_line()? {
            let line = line.strip_suffix(b"\n").unwrap_or(&line);
            let is_escaped = |before: &[u8]| {
                let backslashes = before.iter().rev().take_while(|byte| **byte == b'\\');
                !self.format.csv && backslashes.count() % 2 == 1
            };
            let line = (line.strip_suffix(b"\r").filter(|it| !is_escaped(it))).unwrap_or(line);
            if line == b"\\." {
                self.has_ended = true;
            } else if std::mem::take(&mut self.awaits_header) {
                // psql cuts each line at a zero byte, so a file in UTF-16 may be all header.
                super::frontend::utf8(line)?;
            } else {
                return Ok(Some(match self.format.csv {
                    true => csv_fields(line, &self.format),
                    false => text_fields(line, &self.format),
                }));
            }
        }
        Ok(None)
    }

    fn next_line(&mut self) -> Result<Option<BytesMut>, SqlError> {
        if self.has_ended || self.unread.is_empty() {
            return Ok(None);
        }
        let (mut at, mut is_quoted) = self.scanned;
        while let Some(&byte) = self.unread.get(at) {
            at += 1;
            match byte {
                b'"' if self.format.csv => is_quoted = !is_quoted,
                b'\\' if !self.format.csv => at += 1,
                b'\r' if !is_quoted => match self.unread.get(at) {
                    Some(b'\n') => {}
                    Some(_) => {
                        let what = "in COPY, a carriage return without a newline, unless it is quoted or escaped,";
                        return Err(SqlError::unsupported(what));
                    }
                    None => {
                        at -= 1;
                        break;
                    }
                },
                b'\n' if !is_quoted => {
                    self.scanned = (0, false);
                    return Ok(Some(self.unread.split_to(at)));
                }
                _ => {}
            }
        }
        self.scanned = (at, is_quoted);
        match self.is_closed {
            true if is_quoted => Err(malformed("unterminated CSV quoted field")),
            true => Ok(Some(self.unread.split())),
            false => Ok(None),
        }
    }

    fn next_binary_row(&mut self) -> Result<Option<Vec<Field>>, SqlError> {
        let mut rest = &self.unread[..];
        if rest.is_empty() && !self.awaits_header {
            return Ok(None);
        }
        if self.has_ended {
            return Err(malformed("received copy data after EOF marker"));
        }
        if self.awaits_header && !rest.iter().zip(BINARY_SIGNATURE).all(|(a, b)| a == b) {
            return Err(malformed("COPY file signature not recognized"));
        }
        let Some(row) = binary_row(&mut rest, self.awaits_header) else {
            return match self.is_closed {
                true => Err(malformed("unexpected EOF in COPY data")),
                false => Ok(None),
            };
        };
        let copy = |field: Option<&[u8]>| field.map(Vec::from);
        let row = row.map(|fields| fields.into_iter().map(copy).collect());
        let left = rest.len();
        self.unread.advance(self.unread.len() - left);
        (self.awaits_header, self.has_ended) = (false, row.is_none());
        match row {
            None => self.next_binary_row(),
            row => Ok(row),
        }
    }
}

/// `None` if the row is incomplete, and `Some(None)` for the marker that ends the data.
fn binary_row<'a>(rest: &mut &'a [u8], has_header: bool) -> Option<Option<Vec<Option<&'a [u8]>>>> {
    if has_header {
        rest.split_off(..BINARY_SIGNATURE.len() + size_of::<u32>())?;
        let extension = rest.try_get_u32().ok()?;
        rest.split_off(..extension as usize)?;
    }
    let Ok(count) = usize::try_from(rest.try_get_i16().ok()?) else {
        return Some(None);
    };
    let field = |_| match usize::try_from(rest.try_get_i32().ok()?) {
        Ok(length) => rest.split_off(..length).map(Some),
        Err(_) => Some(None),
    };
    (0..count).map(field).collect::<Option<_>>().map(Some)
}

fn text_fields(line: &[u8], format: &CopyFormat) -> Vec<Field> {
    let delimiter = format.delimiter.map_or(b'\t', |it| it as u8);
    let null = format.null.as_deref().unwrap_or("\\N").as_bytes();
    let (mut fields, mut rest) = (Vec::new(), line);
    loop {
        let (start, mut value) = (rest, Vec::new());
        while let Some(&byte) = rest.first().filter(|byte| **byte != delimiter) {
            rest.advance(1);
            value.extend(if byte == b'\\' {
                unescape(&mut rest)
            } else {
                Some(byte)
            });
        }
        fields.push((start[..start.len() - rest.len()] != *null).then_some(value));
        if rest.split_off_first().is_none() || fields.len() > MAX_FIELDS {
            return fields;
        }
    }
}

/// Takes what follows a backslash.
fn unescape(rest: &mut &[u8]) -> Option<u8> {
    let digit = |rest: &[u8], radix| char::from(*rest.first()?).to_digit(radix);
    let number = |rest: &mut &[u8], radix, most| {
        let digits = std::iter::from_fn(|| digit(rest, radix).inspect(|_| rest.advance(1)));
        digits.take(most).fold(0, |sum, digit| sum * radix + digit) as u8
    };
    if digit(rest, 8).is_some() {
        return Some(number(rest, 8, 3));
    }
    Some(match *rest.split_off_first()? {
        b'x' if digit(rest, 16).is_some() => number(rest, 16, 2),
        b'b' => 8,
        b't' => b'\t',
        b'n' => b'\n',
        b'v' => 11,
        b'f' => 12,
        b'r' => b'\r',
        other => other,
    })
}

fn csv_fields(line: &[u8], format: &CopyFormat) -> Vec<Field> {
    let delimiter = format.delimiter.map_or(b',', |it| it as u8);
    let null = format.null.as_deref().unwrap_or_default().as_bytes();
    let (mut fields, mut rest) = (Vec::new(), line);
    loop {
        let (mut value, mut is_quoted, mut had_quotes) = (Vec::new(), false, false);
        while let Some(&byte) = rest.first().filter(|byte| is_quoted || **byte != delimiter) {
            rest.advance(1);
            match byte {
                b'"' if is_quoted && rest.first() == Some(&b'"') => value.push(rest.get_u8()),
                b'"' => (is_quoted, had_quotes) = (!is_quoted, true),
                _ => value.push(byte),
            }
        }
        fields.push((had_quotes || value != null).then_some(value));
        if rest.split_off_first().is_none() || fields.len() > MAX_FIELDS {
            return fields;
        }
    }
}

fn malformed(message: &str) -> SqlError {
    SqlError::new("22P04", message)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn rows(
        csv: bool,
        binary: bool,
        data: &[u8],
        piece: usize,
    ) -> Result<Vec<Vec<Field>>, SqlError> {
        let mut reader = RowReader::new(CopyFormat {
            csv,
            binary,
            ..CopyFormat::default()
        });
        let mut rows = Vec::new();
        for piece in data.chunks(piece).map(Some).chain([None]) {
            match piece {
                Some(piece) => reader.feed(piece)?,
                None => reader.close(),
            }
            while let Some(row) = reader.next_row()? {
                rows.push(row);
            }
        }
        Ok(rows)
    }

    #[test]
    fn every_format_gives_the_same_rows_wherever_its_pieces_end() {
        let field = |text: &str| Some(text.as_bytes().to_vec());
        let expected = [[field("a\t\"b\",\n"), None], [field(""), field("A\\")]];
        let text = b"a\\t\"b\",\\\n\t\\N\r\n\t\\101\\x5c\n\\.\nignored";
        let csv = b"\"a\t\"\"b\"\",\n\",\n\"\",A\\";
        let binary = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\
            \0\x02\0\0\0\x07a\t\"b\",\n\xff\xff\xff\xff\0\x02\0\0\0\0\0\0\0\x02A\\\xff\xff";
        for piece in 1..70 {
            assert_eq!(rows(false, false, text, piece).unwrap(), expected);
            assert_eq!(rows(true, false, csv, piece).unwrap(), expected);
            assert_eq!(rows(false, true, binary, piece).unwrap(), expected);
        }
    }

    proptest! {
        #[test]
        fn no_bytes_cause_a_panic(
            format in 0..3,
            data in prop::collection::vec(prop::sample::select(b"\\\"\n\r\t,x7\0\x01\xff".to_vec()), 0..40),
            piece in 1..9_usize,
        ) {
            let signature = if format == 2 { BINARY_SIGNATURE } else { &[] };
            let _ = rows(format == 1, format == 2, &[signature, &data].concat(), piece);
        }
    }
}
