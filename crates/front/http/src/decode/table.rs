//! Builds a stream's columns from values written as text, one record at a time.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanBuilder, Date32Builder, Decimal128Builder, Float64Builder, Int32Builder,
    Int64Builder, StringBuilder, TimestampMicrosecondBuilder,
};
use skewproof_input::MAX_RECORDS_BYTES;
use skewproof_query::{Column, EpochUnit, Stream, Type, Value};

use super::exact::Exact;
use super::parsed::Parsed;
use super::{max_rows, repeated, times, too_many_records};
use crate::Rejection;

/// Room that each column starts with. Many requests are tiny.
const INITIAL_ROWS: usize = 16;

/// The records so far. After an error it must be dropped.
pub struct BatchBuilder<'a> {
    stream: &'a Stream,
    builders: Vec<Builder>,
    /// Which columns the current record has set.
    filled: Vec<bool>,
    rows: usize,
    max_rows: usize,
    text_bytes: usize,
}

impl<'a> BatchBuilder<'a> {
    pub fn new(stream: &'a Stream) -> Self {
        let builders = stream
            .columns
            .iter()
            .map(|column| Builder::new(stream, column))
            .collect();
        Self {
            stream,
            builders,
            filled: vec![false; stream.columns.len()],
            rows: 0,
            text_bytes: 0,
            max_rows: max_rows(stream),
        }
    }

    /// How many records have been ended.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Whether no column of the current record has been set, not even to NULL.
    pub fn is_row_untouched(&self) -> bool {
        !self.filled.contains(&true)
    }

    /// Which columns the current record has set.
    pub fn filled(&self) -> &[bool] {
        &self.filled
    }

    /// Sets a column of the current record. `None` is NULL.
    pub fn set(&mut self, index: usize, text: Option<&str>) -> Result<(), Rejection> {
        let column = &self.stream.columns[index];
        if std::mem::replace(&mut self.filled[index], true) {
            return Err(repeated(&column.name));
        }
        match text {
            None => self.builders[index].push_null(),
            Some(text) => {
                // One field can fill many columns.
                self.text_bytes += text.len();
                if self.text_bytes > 4 * MAX_RECORDS_BYTES {
                    return Err(too_many_records());
                }
                let builder = &mut self.builders[index];
                let before = builder.parsed_bytes();
                builder.push(text).ok_or_else(|| unreadable(column, text))?;
                self.text_bytes += builder.parsed_bytes() - before;
            }
        }
        Ok(())
    }

    /// Ends the current record. Columns that it did not set are NULL.
    pub fn end_row(&mut self) -> Result<(), Rejection> {
        for (builder, filled) in self.builders.iter_mut().zip(&mut self.filled) {
            if !std::mem::take(filled) {
                builder.push_null();
            }
        }
        self.rows += 1;
        if self.rows > self.max_rows {
            Err(too_many_records())
        } else {
            Ok(())
        }
    }

    pub fn finish(self) -> Result<Vec<ArrayRef>, Rejection> {
        self.builders.into_iter().map(Builder::finish).collect()
    }
}

/// One column, from its values as texts.
pub fn parse_column<'a>(
    stream: &Stream,
    column: &Column,
    texts: impl Iterator<Item = Option<&'a str>>,
) -> Result<ArrayRef, Rejection> {
    let mut builder = Builder::new(stream, column);
    for (row, text) in texts.enumerate() {
        match text {
            None => builder.push_null(),
            Some(text) => builder
                .push(text)
                .ok_or_else(|| unreadable(column, text).at_row(row))?,
        }
    }
    builder.finish()
}

/// Says that a column cannot take a text and, if that could mean several things, how to say which.
#[cold]
fn unreadable(column: &Column, text: &str) -> Rejection {
    let mismatch = Rejection::mismatch(column, format!("{text:?}"));
    let is_missing = ["", "-", "na", "n/a", "#n/a", "null", "none", "\\n"]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(text.trim()));
    mismatch.clone().with_remedy(match column.ty {
        _ if is_missing => "for NULL, leave the field empty or write JSON's null",
        Type::Timestamp | Type::TimestampTz if text.trim().parse::<f64>().is_ok() => {
            "a number needs its right unit, so in the definition say epoch = 's', 'ms', 'us' or 'ns'"
        }
        Type::Timestamp | Type::TimestampTz => "write it as 2027-01-31 23:59:00, with an offset unless it is in UTC",
        Type::Date => "write it as 2027-01-31",
        ty if ty.is_number() && text.contains(|it: char| it.is_ascii_digit()) && text.trim().parse::<f64>().is_err() => {
            "write it with a decimal point, and with no unit or separator of thousands"
        }
        _ => return mismatch,
    })
}

enum Builder {
    Boolean(BooleanBuilder),
    Int(Int32Builder),
    BigInt(Int64Builder),
    Double(Float64Builder),
    Decimal {
        values: Decimal128Builder,
        precision: u8,
        scale: u8,
    },
    Text(StringBuilder),
    Date(Date32Builder),
    Timestamp(TimestampMicrosecondBuilder, Option<EpochUnit>),
    Parsed(Parsed),
}

impl Builder {
    fn new(stream: &Stream, column: &Column) -> Self {
        let ty = column.ty;
        match ty {
            Type::Boolean => Self::Boolean(BooleanBuilder::with_capacity(INITIAL_ROWS)),
            Type::Int => Self::Int(Int32Builder::with_capacity(INITIAL_ROWS)),
            Type::BigInt => Self::BigInt(Int64Builder::with_capacity(INITIAL_ROWS)),
            Type::Double => Self::Double(Float64Builder::with_capacity(INITIAL_ROWS)),
            Type::Decimal { precision, scale } => {
                let values =
                    Decimal128Builder::with_capacity(INITIAL_ROWS).with_data_type(ty.arrow());
                Self::Decimal {
                    values,
                    precision,
                    scale,
                }
            }
            Type::Date => Self::Date(Date32Builder::with_capacity(INITIAL_ROWS)),
            Type::Timestamp | Type::TimestampTz => Self::Timestamp(
                TimestampMicrosecondBuilder::with_capacity(INITIAL_ROWS).with_data_type(ty.arrow()),
                stream.mapping.unit_of(&column.name),
            ),
            Type::Text => Self::Text(StringBuilder::with_capacity(INITIAL_ROWS, 0)),
            _ => Self::Parsed(Parsed::new(ty)),
        }
    }

    /// The size of its values, if they can be far longer than their texts.
    fn parsed_bytes(&self) -> usize {
        match self {
            Self::Parsed(values) => values.bytes(),
            _ => 0,
        }
    }

    /// `None` if `text` is not a value of this type.
    fn push(&mut self, text: &str) -> Option<()> {
        let trimmed = text.trim_ascii();
        match self {
            Self::Int(values) => values.append_value(integer(trimmed)?),
            Self::BigInt(values) => values.append_value(integer(trimmed)?),
            Self::Double(values) => values.append_value(double(trimmed)?),
            Self::Decimal {
                values,
                precision,
                scale,
            } => {
                values.append_value(Exact::parse(trimmed)?.to_decimal(*precision, *scale)?);
            }
            Self::Text(_) | Self::Parsed(_) if text.contains('\0') => return None,
            Self::Parsed(values) => values.push(Some(text))?,
            Self::Text(values) => values.append_value(text),
            Self::Boolean(values) => {
                values.append_value(Value::parse(text, Type::Boolean).ok()?.is_true())
            }
            Self::Date(values) => values.append_value(times::date(trimmed)?),
            Self::Timestamp(values, unit) => values.append_value(times::instant(trimmed, *unit)?),
        }
        Some(())
    }

    fn push_null(&mut self) {
        match self {
            Self::Boolean(values) => values.append_null(),
            Self::Int(values) => values.append_null(),
            Self::BigInt(values) => values.append_null(),
            Self::Double(values) => values.append_null(),
            Self::Decimal { values, .. } => values.append_null(),
            Self::Text(values) => values.append_null(),
            Self::Date(values) => values.append_null(),
            Self::Timestamp(values, _) => values.append_null(),
            Self::Parsed(values) => drop(values.push(None)),
        }
    }

    fn finish(self) -> Result<ArrayRef, Rejection> {
        Ok(match self {
            Self::Boolean(mut values) => Arc::new(values.finish()),
            Self::Int(mut values) => Arc::new(values.finish()),
            Self::BigInt(mut values) => Arc::new(values.finish()),
            Self::Double(mut values) => Arc::new(values.finish()),
            Self::Decimal { mut values, .. } => Arc::new(values.finish()),
            Self::Text(mut values) => Arc::new(values.finish()),
            Self::Date(mut values) => Arc::new(values.finish()),
            Self::Timestamp(mut values, _) => Arc::new(values.finish()),
            Self::Parsed(values) => values.finish()?,
        })
    }
}

/// Also takes `3.0` and `1e6`, as JSON writers produce.
pub(super) fn integer<T: std::str::FromStr + TryFrom<i128>>(text: &str) -> Option<T> {
    text.parse()
        .ok()
        .or_else(|| Exact::parse(text)?.to_integer())
}

/// Infinity must be spelled out: digits that overflow to it are refused.
fn double(text: &str) -> Option<f64> {
    let value: f64 = text.parse().ok()?;
    let mut mantissa = text
        .bytes()
        .take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let is_too_small = value == 0.0 && mantissa.any(|byte| matches!(byte, b'1'..=b'9'));
    let is_too_large = !value.is_finite() && text.contains(|c: char| c.is_ascii_digit());
    (!is_too_small && !is_too_large).then_some(value)
}
