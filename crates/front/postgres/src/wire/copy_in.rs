//! COPY FROM STDIN: reads the client's rows, and makes records of them.
//!
//! Rows are kept until the client has sent them all, so that a bad one saves nothing, as in
//! PostgreSQL. A COPY is refused as soon as it proves too large to be saved at once.

use pgwire::messages::copy::CopyInResponse;
use skewproof_query::{Column, SessionZone, SqlError, Value};
use skewproof_sql::Batches;

use super::Failure;
use super::copy_rows::{Field, RowReader};
use super::frontend::utf8;
use super::socket::Socket;
use super::values::{oid_of, read_parameter};
use crate::error::protocol_violation;
use crate::write::CopyIn;

/// Returns how many rows were copied.
pub(super) async fn receive(
    socket: &mut Socket,
    copy: CopyIn,
    zone: &SessionZone,
) -> Result<usize, Failure> {
    tokio::select! {
        biased;
        error = copy.writer.evicted() => Err(error.into()),
        rows = read_rows(socket, &copy, zone) => rows,
    }
}

async fn read_rows(
    socket: &mut Socket,
    copy: &CopyIn,
    zone: &SessionZone,
) -> Result<usize, Failure> {
    let (stream, is_binary) = (copy.stream.clone(), copy.format.binary);
    let columns = Vec::from_iter(copy.targets.iter().map(|&at| &stream.columns[at]));
    let formats = vec![i16::from(is_binary); columns.len()];
    socket.send(CopyInResponse::new(
        is_binary.into(),
        columns.len() as i16,
        formats,
    ));
    socket.flush().await?;
    let mut reader = RowReader::new(copy.format.clone());
    let (mut batches, mut rows) = (Batches::new(stream.clone()), 0);
    while !reader.is_closed() {
        match socket.message().await? {
            (b'd', data) => reader.feed(&data)?,
            (b'c', _) => reader.close(),
            (b'f', reason) => {
                let reason = String::from_utf8_lossy(&reason);
                let message = format!("COPY from stdin failed: {}", reason.trim_end_matches('\0'));
                return Err(SqlError::new("57014", message).into());
            }
            // A client in the extended protocol has sent these before it knew that this is a COPY.
            (b'H' | b'S', _) => {}
            (tag, _) => {
                return Err(protocol_violation(format!("message type {tag} during COPY")).into());
            }
        }
        let mut next = |batches: &mut Batches| -> Result<bool, SqlError> {
            let Some(fields) = reader.next_row()? else {
                return Ok(false);
            };
            batches.put(&copy.targets, values(&columns, fields, is_binary, zone)?)?;
            Ok(true)
        };
        while next(&mut batches).map_err(|mut error| {
            error.message += &format!(", in row {} of COPY", rows + 1);
            error
        })? {
            rows += 1;
            // One message can hold gigabytes of records, if they leave out most of their columns.
            if batches.full() > 0 {
                copy.writer.add(&batches.take()?)?;
                tokio::task::yield_now().await;
            }
        }
        if reader.is_closed() {
            copy.writer.add(&batches.take()?)?;
        }
        copy.writer
            .hold(batches.open_bytes() + reader.unread_bytes())?;
        tokio::task::consume_budget().await;
    }
    Ok(rows)
}

fn values(
    columns: &[&Column],
    fields: Vec<Field>,
    is_binary: bool,
    zone: &SessionZone,
) -> Result<Vec<Value>, SqlError> {
    if fields.len() != columns.len() {
        let message = match columns.get(fields.len()) {
            Some(column) => format!("missing data for column \"{}\"", column.name),
            None => "extra data after last expected column".to_owned(),
        };
        return Err(SqlError::new("22P04", message));
    }
    let value = |(column, field): (&&Column, Field)| {
        let text = match field {
            Some(bytes) if is_binary => {
                read_parameter(oid_of(column.ty), Some(&bytes), true, false)?.text
            }
            field => field.as_deref().map(utf8).transpose()?,
        };
        text.map_or(Ok(Value::Null), |text| zone.parse(&text, column.ty))
    };
    columns.iter().zip(fields).map(value).collect()
}
