//! COPY TO STDOUT: a result, or a subscription's changes, as lines of text or CSV, or in binary.

use std::borrow::{Borrow, Cow};
use std::fmt::Write;
use std::sync::{Arc, Once};

use bytes::{BufMut, BytesMut};
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use skewproof_query::{Column, Row, SessionZone, Value};
use skewproof_serve::{Cursor, Subscription};

use super::Failure;
use super::copy_rows::BINARY_SIGNATURE;
use super::frontend::Formats;
use super::socket::{Socket, put_message};
use super::values::write_row;
use crate::ResultSet;
use crate::command::CopyFormat;

/// A longer update is written out by each of its readers, a little at a time.
const MAX_SHARED_LINES: u64 = 1024;
const MAX_SHARED_BYTES: usize = 1 << 20;

pub(super) async fn table(
    socket: &mut Socket,
    mut table: ResultSet,
    format: &CopyFormat,
    zone: &SessionZone,
) -> Result<usize, Failure> {
    if format.binary {
        return binary_table(socket, table, zone).await;
    }
    begin(socket, table.columns.len());
    if format.header {
        let names: Vec<Value> = table
            .columns
            .iter()
            .map(|c| c.name.as_str().into())
            .collect();
        socket.send_with(b'd', |out| write_line(&names, format, out));
    }
    let sending = socket.send_rows(b'd', &mut table, 0..usize::MAX, |row, columns, out| {
        write_line(printed(row, columns, zone), format, out)
    });
    let (count, _) = sending.await?;
    socket.send(CopyDone::new());
    Ok(count)
}

/// As in PostgreSQL, the header shares a message with whatever follows it. Drivers rely on that.
async fn binary_table(
    socket: &mut Socket,
    mut table: ResultSet,
    zone: &SessionZone,
) -> Result<usize, Failure> {
    let (width, formats) = (table.columns.len(), Formats::all_binary());
    socket.send(CopyOutResponse::new(1, width as i16, vec![1; width]));
    let first = Once::new();
    let write_header = |out: &mut BytesMut| {
        first.call_once(|| {
            out.put_slice(BINARY_SIGNATURE);
            // There are no flags, and there is no extension.
            out.put_u64(0);
        });
    };
    let sending = socket.send_rows(b'd', &mut table, 0..usize::MAX, |row, columns, out| {
        write_header(out);
        write_row(row, columns, &formats, zone, out);
    });
    let (count, _) = sending.await?;
    socket.send_with(b'd', |out| {
        write_header(out);
        out.put_i16(-1);
    });
    socket.send(CopyDone::new());
    Ok(count)
}

/// Sends each version with one write, until something fails. While a write waits for the client,
/// the subscription merges the versions that it misses.
pub(super) async fn changes(
    socket: &mut Socket,
    columns: &[Column],
    mut subscription: Subscription,
    zone: &SessionZone,
) -> Result<(), Failure> {
    let width = columns.len();
    begin(socket, width + 2);
    let shares_text = !columns.iter().any(|column| zone.affects(column.ty));
    let blank = (vec![Value::Null; width], 0);
    loop {
        socket.flush().await?;
        let mut shared = subscription.next_shared().await?;
        let version = shared.version();
        let mut cursor = Cursor::default();
        if shares_text
            && (Arc::strong_count(&shared) > 1 || shared.text.get().is_some())
            && shared.bytes() <= MAX_SHARED_BYTES
            && shared.copies() < MAX_SHARED_LINES
        {
            socket.send_messages(shared.text.get_or_init(|| {
                let mut text = BytesMut::new();
                let mut write = |change: &(Row, i64)| {
                    put_message(b'd', &mut text, |out| {
                        write_change(version, change, columns, zone, out)
                    });
                };
                while let Some(change) = cursor.next(&shared) {
                    write(change);
                }
                write(&blank);
                text.into()
            }));
            continue;
        }
        while let Some(change) = cursor.next(&shared) {
            socket.send_with(b'd', |out| {
                write_change(version, change, columns, zone, out)
            });
            if socket.is_full() {
                subscription.set_aside(shared);
                socket.flush().await?;
                shared = subscription.take_back()?;
            }
        }
        socket.send_with(b'd', |out| {
            write_change(version, &blank, columns, zone, out)
        });
    }
}

fn write_change(
    version: u64,
    (row, diff): &(Row, i64),
    columns: &[Column],
    zone: &SessionZone,
    out: &mut BytesMut,
) {
    let head = [version.cast_signed(), diff.signum()].map(Value::Int);
    let values = head
        .iter()
        .map(Cow::Borrowed)
        .chain(printed(row, columns, zone));
    write_line(values, &CopyFormat::default(), out);
}

fn printed<'a>(
    row: &'a [Value],
    columns: &[Column],
    zone: &SessionZone,
) -> impl Iterator<Item = Cow<'a, Value>> {
    (row.iter().zip(columns)).map(|(value, column)| zone.printed(value, column.ty))
}

fn begin(socket: &mut Socket, width: usize) {
    socket.send(CopyOutResponse::new(0, width as i16, vec![0; width]));
}

fn write_line(
    row: impl IntoIterator<Item = impl Borrow<Value>>,
    format: &CopyFormat,
    out: &mut BytesMut,
) {
    let delimiter = format
        .delimiter
        .unwrap_or(if format.csv { ',' } else { '\t' });
    let null = format
        .null
        .as_deref()
        .unwrap_or(if format.csv { "" } else { "\\N" });
    let write_text = if format.csv {
        write_quoted
    } else {
        write_escaped
    };
    for (position, value) in row.into_iter().enumerate() {
        if position > 0 {
            put_char(delimiter, out);
        }
        match value.borrow() {
            Value::Null => out.put_slice(null.as_bytes()),
            Value::Text(text) => write_text(text, delimiter, null, out),
            // Only a text or an array can hold a tab, a comma or a quote. Writing to memory does not fail.
            other
                if format.delimiter.is_none()
                    && format.null.is_none()
                    && !matches!(other, Value::Array(_)) =>
            {
                let _ = write!(out, "{other}");
            }
            other => write_text(&other.to_string(), delimiter, null, out),
        }
    }
    out.put_u8(b'\n');
}

fn write_escaped(text: &str, delimiter: char, _null: &str, out: &mut BytesMut) {
    // Without an early exit, this is compiled to vector instructions.
    let is_special = |byte: u8| (byte < b' ') | (byte == b'\\') | (byte == delimiter as u8);
    if delimiter.is_ascii() && !text.bytes().fold(false, |any, it| any | is_special(it)) {
        return out.extend_from_slice(text.as_bytes());
    }
    for character in text.chars() {
        match character {
            '\\' => out.put_slice(b"\\\\"),
            '\n' => out.put_slice(b"\\n"),
            '\r' => out.put_slice(b"\\r"),
            '\t' => out.put_slice(b"\\t"),
            _ if character == delimiter => {
                ['\\', character].into_iter().for_each(|c| put_char(c, out))
            }
            _ => put_char(character, out),
        }
    }
}

fn write_quoted(text: &str, delimiter: char, null: &str, out: &mut BytesMut) {
    if text == null || text == "\\." || text.contains([delimiter, '"', '\n', '\r']) {
        out.put_u8(b'"');
        out.put_slice(text.replace('"', "\"\"").as_bytes());
        out.put_u8(b'"');
    } else {
        out.put_slice(text.as_bytes());
    }
}

#[inline]
fn put_char(character: char, out: &mut BytesMut) {
    match character.is_ascii() {
        true => out.extend_from_slice(&[character as u8]),
        false => out.put_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(csv: bool) -> BytesMut {
        let row = [
            Value::Null,
            "".into(),
            "a\tb,\"c\"\\\n".into(),
            Value::Int(-1),
        ];
        let mut out = BytesMut::new();
        write_line(
            &row,
            &CopyFormat {
                csv,
                ..CopyFormat::default()
            },
            &mut out,
        );
        out
    }

    #[test]
    fn null_and_special_characters_survive_both_formats() {
        assert_eq!(line(false), "\\N\t\ta\\tb,\"c\"\\\\\\n\t-1\n");
        assert_eq!(line(true), ",\"\",\"a\tb,\"\"c\"\"\\\n\",-1\n");
    }
}
