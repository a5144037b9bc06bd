//! Values as they travel: PostgreSQL's type numbers, and its text and binary formats.

use std::fmt::Write;

use bytes::{Buf, BufMut, BytesMut};
use pgwire::messages::data::{FieldDescription, RowDescription};
use skewproof_query::{Column, Declared, Element, Interval, SessionZone, SqlError, Type, Value};

use super::frontend::{Formats, utf8};
use super::numeric;
use crate::parameter::Parameter;
use crate::string_parameters::StringType;

/// PostgreSQL counts from 2000, and we from 1970.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

/// The first byte of a JSONB in the binary format. Its text follows.
const JSONB_VERSION: u8 = 1;

pub(super) mod oid {
    pub const UNSPECIFIED: u32 = 0;
    pub const BOOL: u32 = 16;
    pub const NAME: u32 = 19;
    pub const INT8: u32 = 20;
    pub const INT2: u32 = 21;
    pub const INT2_VECTOR: u32 = 22;
    pub const INT4: u32 = 23;
    pub const TEXT: u32 = 25;
    pub const OID: u32 = 26;
    pub const FLOAT4: u32 = 700;
    pub const FLOAT8: u32 = 701;
    pub const UNKNOWN: u32 = 705;
    pub const NAME_ARRAY: u32 = 1003;
    pub const VARCHAR_ARRAY: u32 = 1015;
    pub const OID_ARRAY: u32 = 1028;
    pub const BPCHAR: u32 = 1042;
    pub const VARCHAR: u32 = 1043;
    pub const DATE: u32 = 1082;
    pub const TIMESTAMP: u32 = 1114;
    pub const TIMESTAMPTZ: u32 = 1184;
    pub const INTERVAL: u32 = 1186;
    pub const NUMERIC: u32 = 1700;
    pub const UUID: u32 = 2950;
    pub const JSONB: u32 = 3802;

    /// The types that mean what a quoted constant does. The numbers are `"char"`, `regproc`, `json`,
    /// `"char"[]`, `bpchar[]`, `regclass`, `regtype` and `regnamespace`.
    pub const READ_AS_WRITTEN: [u32; 14] = [
        UNSPECIFIED,
        UNKNOWN,
        TEXT,
        VARCHAR,
        BPCHAR,
        NAME,
        18,
        24,
        114,
        1002,
        1014,
        2205,
        2206,
        4089,
    ];
}

/// A type's number, and the size of its values or -1.
pub(crate) fn type_layout(ty: Type) -> (u32, i16) {
    match ty {
        Type::Boolean => (oid::BOOL, 1),
        Type::SmallInt => (oid::INT2, 2),
        Type::Int => (oid::INT4, 4),
        Type::BigInt => (oid::INT8, 8),
        Type::Double => (oid::FLOAT8, 8),
        Type::Decimal { .. } | Type::Numeric => (oid::NUMERIC, -1),
        Type::Text => (oid::TEXT, -1),
        Type::Date => (oid::DATE, 4),
        Type::Timestamp => (oid::TIMESTAMP, 8),
        Type::TimestampTz => (oid::TIMESTAMPTZ, 8),
        Type::Interval => (oid::INTERVAL, 16),
        Type::Real => (oid::FLOAT4, 4),
        Type::Char(_) => (oid::BPCHAR, -1),
        Type::Uuid => (oid::UUID, 16),
        Type::Jsonb => (oid::JSONB, -1),
        Type::Array(element) => (array_oid(element), -1),
    }
}

fn array_oid(element: Element) -> u32 {
    match element {
        Element::Boolean => 1000,
        Element::SmallInt => 1005,
        Element::Int => 1007,
        Element::BigInt => 1016,
        Element::Double => 1022,
        Element::Numeric => 1231,
        Element::Text => 1009,
        Element::Date => 1182,
        Element::Timestamp => 1115,
        Element::TimestampTz => 1185,
        Element::Interval => 1187,
        Element::Uuid => 2951,
    }
}

/// The type that a client declares with this number. Text has none, so that a string parameter
/// takes the type that its place needs, as a quoted literal does.
fn declared_type(oid: u32) -> Option<Type> {
    let mut with_arrays = Element::ALL
        .into_iter()
        .flat_map(|element| [element.ty(), Type::Array(element)]);
    match oid {
        oid::TEXT => None,
        oid::OID => Some(Type::BigInt),
        oid::FLOAT4 => Some(Type::Real),
        oid::JSONB => Some(Type::Jsonb),
        oid::OID_ARRAY => Some(Type::Array(Element::BigInt)),
        oid::NAME_ARRAY | oid::VARCHAR_ARRAY => Some(Type::Array(Element::Text)),
        _ => with_arrays.find(|&ty| oid_of(ty) == oid),
    }
}

pub(super) fn oid_of(ty: Type) -> u32 {
    type_layout(ty).0
}

/// How PostgreSQL encodes a decimal's precision and scale, and a CHAR's length. Other types have -1.
pub(crate) fn modifier_of(ty: Type) -> i32 {
    match ty {
        Type::Decimal { precision, scale } => (i32::from(precision) << 16) + i32::from(scale) + 4,
        Type::Char(length) => i32::from(length) + 4,
        _ => -1,
    }
}

pub(super) fn describe(columns: &[Column], formats: &Formats) -> RowDescription {
    let fields = columns.iter().enumerate().map(|(position, column)| {
        let (oid, size) = type_layout(column.ty);
        // Some drivers parse these from their text, and fail if they get a list.
        let oid = match (column.declared, column.ty) {
            (Declared::Name, Type::Array(Element::Text)) => oid::NAME_ARRAY,
            (Declared::Vector, Type::Array(Element::SmallInt)) => oid::INT2_VECTOR,
            _ => oid,
        };
        let modifier = modifier_of(column.ty);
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
pub(super) fn write_row(
    row: &[Value],
    columns: &[Column],
    formats: &Formats,
    zone: &SessionZone,
    out: &mut BytesMut,
) {
    out.put_u16(row.len() as u16);
    for (position, (value, column)) in row.iter().zip(columns).enumerate() {
        match formats.is_binary(position) {
            true => write_field(value, column.ty, true, out),
            false if let (Declared::Vector, Value::Array(items)) = (column.declared, value) => {
                let text = Vec::from_iter(items.iter().map(Value::to_string)).join(" ");
                write_field(&text.as_str().into(), Type::Text, false, out);
            }
            false => write_field(&zone.printed(value, column.ty), column.ty, false, out),
        }
    }
}

/// Writes the value's length, which is -1 for NULL, and then the value.
fn write_field(value: &Value, ty: Type, binary: bool, out: &mut BytesMut) {
    out.put_i32(-1);
    if value.is_null() {
        return;
    }
    let start = out.len();
    if binary {
        write_binary(value, ty, out);
    } else {
        // Writing to memory does not fail.
        let _ = write!(out, "{value}");
    }
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_be_bytes());
}

fn write_binary(value: &Value, ty: Type, out: &mut BytesMut) {
    match value {
        Value::Null => {}
        Value::Boolean(value) => out.put_u8((*value).into()),
        Value::Int(value) if ty == Type::SmallInt => out.put_i16(*value as i16),
        Value::Int(value) if ty == Type::Int => out.put_i32(*value as i32),
        Value::Int(value) => out.put_i64(*value),
        Value::Double(value) if ty == Type::Real => out.put_f32(*value as f32),
        Value::Double(value) => out.put_f64(*value),
        Value::Decimal { .. } | Value::LongDecimal(_) => numeric::write(&value.to_string(), out),
        Value::Text(text) if ty == Type::Uuid => {
            out.put_u128(u128::from_str_radix(&text.replace('-', ""), 16).unwrap_or_default());
        }
        Value::Text(text) if ty == Type::Jsonb => {
            out.put_u8(JSONB_VERSION);
            out.put_slice(text.as_bytes());
        }
        Value::Text(text) => out.put_slice(text.as_bytes()),
        Value::Date(days) => out.put_i32(days.saturating_sub(EPOCH_DAYS)),
        Value::Timestamp(micros) | Value::TimestampTz(micros) => {
            out.put_i64(micros.saturating_sub(EPOCH_MICROS));
        }
        Value::Interval(interval) => {
            out.put_i64(interval.micros);
            out.put_i32(interval.days);
            out.put_i32(interval.months);
        }
        Value::Array(items) => {
            // The dimensions, whether any item is NULL, the items' type, and each dimension's bounds.
            let element = ty.element().unwrap_or(Type::Text);
            out.put_u32((!items.is_empty()).into());
            out.put_u32(items.iter().any(Value::is_null).into());
            out.put_u32(oid_of(element));
            if !items.is_empty() {
                out.put_u32(items.len() as u32);
                out.put_u32(1);
            }
            items
                .iter()
                .for_each(|item| write_field(item, element, true, out));
        }
    }
}

/// Decodes one argument of a Bind. `None` is NULL.
pub(super) fn read_parameter(
    oid: u32,
    bytes: Option<&[u8]>,
    binary: bool,
    is_repeated: bool,
) -> Result<Parameter, SqlError> {
    if bytes.is_some() && declared_type(oid).is_none() && !oid::READ_AS_WRITTEN.contains(&oid) {
        let what = format_args!("a parameter of the type with OID {oid}");
        return Err(SqlError::unsupported(what));
    }
    let text = match bytes {
        Some(bytes) if binary => Some(binary_to_text(oid, bytes)?),
        Some(bytes) => Some(utf8(bytes)?),
        None => None,
    };
    let ty = declared_type(oid).or_else(|| string_type(oid, text.as_deref()?, is_repeated));
    let string = match oid {
        oid::TEXT | oid::NAME => Some(StringType::Text),
        oid::VARCHAR | oid::VARCHAR_ARRAY => Some(StringType::Varchar),
        _ => None,
    };
    Ok(Parameter { ty, text, string })
}

/// The type of a string parameter, if it could mean something else without one. A TEXT's trailing
/// spaces count beside a CHAR. A CHAR's never count, and nor do those of a constant beside it.
fn string_type(oid: u32, text: &str, is_repeated: bool) -> Option<Type> {
    let is_padded = text.ends_with(' ');
    match oid {
        oid::TEXT if is_padded => Some(Type::Text),
        oid::BPCHAR if is_padded || (is_repeated && !text.contains(char::is_control)) => {
            let length = u16::try_from(text.chars().count()).ok();
            length.filter(|length| *length > 0).map(Type::Char)
        }
        _ => None,
    }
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
        (oid::TIMESTAMP, 8) => Value::Timestamp(bytes.get_i64().saturating_add(EPOCH_MICROS)),
        (oid::TIMESTAMPTZ, 8) => Value::TimestampTz(bytes.get_i64().saturating_add(EPOCH_MICROS)),
        (oid::INTERVAL, 16) => Value::Interval(Interval {
            micros: bytes.get_i64(),
            days: bytes.get_i32(),
            months: bytes.get_i32(),
        }),
        (oid::UUID, 16) => return Ok(format!("{:032x}", bytes.get_u128())),
        (oid::JSONB, 1..) if bytes.get_u8() == JSONB_VERSION => return utf8(bytes),
        (oid::NUMERIC, _) => return numeric::read(bytes),
        (oid::TEXT | oid::VARCHAR | oid::BPCHAR | oid::NAME | oid::UNKNOWN, _) => {
            return utf8(bytes);
        }
        _ if is_array(oid) => read_array(bytes).ok_or_else(|| unreadable(oid))??,
        _ => return Err(unreadable(oid)),
    };
    Ok(value.to_string())
}

/// Refuses parameters whose texts have grown to `bytes`. Ten bytes of a binary NUMERIC can be 160 KB of digits.
pub(super) fn check_decoded(bytes: usize) -> Result<(), SqlError> {
    const MAX_MIB: usize = 32;
    if bytes > MAX_MIB << 20 {
        let message = format!("a statement's parameters may take {MAX_MIB} MiB as text");
        return Err(SqlError::new("54000", message));
    }
    Ok(())
}

fn is_array(oid: u32) -> bool {
    matches!(declared_type(oid), Some(Type::Array(_)))
}

/// A one-dimensional array, with each item as its text. `None` if it is malformed.
fn read_array(mut bytes: &[u8]) -> Option<Result<Value, SqlError>> {
    let mut field = || bytes.try_get_u32().ok();
    let (dimensions, _, element) = (field()?, field()?, field().filter(|&oid| !is_array(oid))?);
    let (length, 1) = (match dimensions {
        0 => (0, 1),
        1 => (field()?, field()?),
        _ => return None,
    }) else {
        return None;
    };
    let (mut items, mut text_bytes) = (Vec::new(), 0);
    for _ in 0..length {
        let Ok(size) = usize::try_from(bytes.try_get_i32().ok()?) else {
            items.push(Value::Null);
            continue;
        };
        let text = binary_to_text(element, bytes.split_off(..size)?).ok()?;
        text_bytes += text.len();
        if let Err(error) = check_decoded(text_bytes) {
            return Some(Err(error));
        }
        items.push(text.as_str().into());
    }
    Some(Ok(Value::Array(items.into_iter().collect())))
}

fn unreadable(oid: u32) -> SqlError {
    SqlError::new(
        "22P03",
        format!("cannot read a binary parameter of type {oid}"),
    )
}
