//! Values as they travel: PostgreSQL's type numbers, and its text and binary formats.

use std::fmt::Write;

use bytes::{Buf, BufMut, BytesMut};
use pgwire::messages::data::{FieldDescription, RowDescription};
use skewproof_query::{Column, SqlError, Type, Value};

use super::frontend::{Formats, utf8};
use super::numeric;
use crate::parameter::Parameter;

/// PostgreSQL counts from 2000, and we from 1970.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

pub(super) mod oid {
    pub const UNSPECIFIED: u32 = 0;
    pub const BOOL: u32 = 16;
    pub const NAME: u32 = 19;
    pub const INT8: u32 = 20;
    pub const INT2: u32 = 21;
    pub const INT4: u32 = 23;
    pub const TEXT: u32 = 25;
    pub const OID: u32 = 26;
    pub const FLOAT4: u32 = 700;
    pub const FLOAT8: u32 = 701;
    pub const UNKNOWN: u32 = 705;
    pub const BPCHAR: u32 = 1042;
    pub const VARCHAR: u32 = 1043;
    pub const DATE: u32 = 1082;
    pub const TIMESTAMP: u32 = 1114;
    pub const TIMESTAMPTZ: u32 = 1184;
    pub const NUMERIC: u32 = 1700;
}

/// A type's number, and the size of its values or -1.
fn layout(ty: Type) -> (u32, i16) {
    match ty {
        Type::Boolean => (oid::BOOL, 1),
        Type::Int => (oid::INT4, 4),
        Type::BigInt => (oid::INT8, 8),
        Type::Double => (oid::FLOAT8, 8),
        Type::Decimal { .. } => (oid::NUMERIC, -1),
        Type::Text => (oid::TEXT, -1),
        Type::Date => (oid::DATE, 4),
        Type::Timestamp => (oid::TIMESTAMP, 8),
    }
}

pub(super) fn oid_of(ty: Type) -> u32 {
    layout(ty).0
}

pub(super) fn describe(columns: &[Column], formats: &Formats) -> RowDescription {
    let fields = columns.iter().enumerate().map(|(position, column)| {
        let (oid, size) = layout(column.ty);
        let modifier = match column.ty {
            Type::Decimal { precision, scale } => {
                (i32::from(precision) << 16) + i32::from(scale) + 4
            }
            _ => -1,
        };
        let format = formats.is_binary(position).into();
        FieldDescription::new(
            column.name.replace('\0', " "),
            0,
            0,
            oid,
            size,
            modifier,
            format,
        )
    });
    RowDescription::new(fields.collect())
}

/// Writes the body of a DataRow.
pub(super) fn write_row(row: &[Value], columns: &[Column], formats: &Formats, out: &mut BytesMut) {
    out.put_u16(row.len() as u16);
    for (position, (value, column)) in row.iter().zip(columns).enumerate() {
        out.put_i32(-1);
        if value.is_null() {
            continue;
        }
        let start = out.len();
        if formats.is_binary(position) {
            write_binary(value, column.ty, out);
        } else {
            // Writing to memory does not fail.
            let _ = write!(out, "{value}");
        }
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

fn write_binary(value: &Value, ty: Type, out: &mut BytesMut) {
    match value {
        Value::Null => {}
        Value::Boolean(value) => out.put_u8((*value).into()),
        Value::Int(value) if ty == Type::Int => out.put_i32(*value as i32),
        Value::Int(value) => out.put_i64(*value),
        Value::Double(value) => out.put_f64(*value),
        Value::Decimal { digits, scale } => numeric::write(*digits, *scale, out),
        Value::Text(text) => out.put_slice(text.as_bytes()),
        Value::Date(days) => out.put_i32(days.saturating_sub(EPOCH_DAYS)),
        Value::Timestamp(micros) => out.put_i64(micros.saturating_sub(EPOCH_MICROS)),
    }
}

/// Decodes one argument of a Bind. `None` is NULL.
pub(super) fn read_parameter(
    oid: u32,
    bytes: Option<&[u8]>,
    binary: bool,
) -> Result<Parameter, SqlError> {
    let text = match bytes {
        Some(bytes) if binary => Some(binary_to_text(oid, bytes)?),
        Some(bytes) => Some(utf8(bytes)?),
        None => None,
    };
    let ty = match oid {
        oid::BOOL => Some(Type::Boolean),
        oid::INT2 | oid::INT4 => Some(Type::Int),
        oid::INT8 | oid::OID => Some(Type::BigInt),
        oid::FLOAT4 | oid::FLOAT8 => Some(Type::Double),
        oid::NUMERIC => Some(numeric::type_of(text.as_deref().unwrap_or("0"))?),
        oid::DATE => Some(Type::Date),
        oid::TIMESTAMP | oid::TIMESTAMPTZ => Some(Type::Timestamp),
        _ => None,
    };
    Ok(Parameter { ty, text })
}

fn binary_to_text(oid: u32, mut bytes: &[u8]) -> Result<String, SqlError> {
    let value = match (oid, bytes.len()) {
        (oid::BOOL, 1) => Value::Boolean(bytes.get_u8() != 0),
        (oid::INT2, 2) => Value::Int(bytes.get_i16().into()),
        (oid::INT4, 4) => Value::Int(bytes.get_i32().into()),
        (oid::OID, 4) => Value::Int(bytes.get_u32().into()),
        (oid::INT8, 8) => Value::Int(bytes.get_i64()),
        (oid::FLOAT4, 4) => Value::Double(bytes.get_f32().into()),
        (oid::FLOAT8, 8) => Value::Double(bytes.get_f64()),
        (oid::DATE, 4) => Value::Date(bytes.get_i32().saturating_add(EPOCH_DAYS)),
        (oid::TIMESTAMP | oid::TIMESTAMPTZ, 8) => {
            Value::Timestamp(bytes.get_i64().saturating_add(EPOCH_MICROS))
        }
        (oid::NUMERIC, _) => numeric::read(bytes)?,
        (oid::TEXT | oid::VARCHAR | oid::BPCHAR | oid::NAME | oid::UNKNOWN, _) => {
            return utf8(bytes);
        }
        _ => {
            let message = format!("cannot read a binary parameter of type {oid}");
            return Err(SqlError::new("22P03", message));
        }
    };
    Ok(value.to_string())
}
