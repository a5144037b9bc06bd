//! The Arrow types that a producer may send.

use arrow::datatypes::{DataType, TimeUnit};
use arrow::ipc::{self, DateUnit, Precision};

/// How one field of a stream is laid out.
#[derive(Clone)]
pub struct SourceColumn {
    pub values: DataType,
    /// If the values come from a dictionary: its id, and the type of its keys.
    pub keys: Option<(i64, DataType)>,
}

impl SourceColumn {
    /// `None` if no column could hold the field's type.
    pub fn of(field: ipc::Field) -> Option<Self> {
        let keys = match field.dictionary() {
            Some(dictionary) => Some((dictionary.id(), integer(dictionary.indexType()?)?)),
            None => None,
        };
        Some(Self {
            values: values(field)?,
            keys,
        })
    }

    /// The type of the arrays that are read from it. Every kind of string becomes `Utf8`.
    pub fn decoded(&self) -> DataType {
        match &self.values {
            DataType::LargeUtf8 | DataType::Utf8View => DataType::Utf8,
            other => other.clone(),
        }
    }
}

fn values(field: ipc::Field) -> Option<DataType> {
    match field.type_type() {
        ipc::Type::Null => Some(DataType::Null),
        ipc::Type::Bool => Some(DataType::Boolean),
        ipc::Type::Utf8 => Some(DataType::Utf8),
        ipc::Type::LargeUtf8 => Some(DataType::LargeUtf8),
        ipc::Type::Utf8View => Some(DataType::Utf8View),
        ipc::Type::Int => integer(field.type_as_int()?),
        ipc::Type::Decimal => decimal(field.type_as_decimal()?),
        ipc::Type::FloatingPoint => match field.type_as_floating_point()?.precision() {
            Precision::SINGLE => Some(DataType::Float32),
            Precision::DOUBLE => Some(DataType::Float64),
            _ => None,
        },
        ipc::Type::Date => match field.type_as_date()?.unit() {
            DateUnit::DAY => Some(DataType::Date32),
            DateUnit::MILLISECOND => Some(DataType::Date64),
            _ => None,
        },
        ipc::Type::Timestamp => {
            let unit = match field.type_as_timestamp()?.unit() {
                ipc::TimeUnit::SECOND => TimeUnit::Second,
                ipc::TimeUnit::MILLISECOND => TimeUnit::Millisecond,
                ipc::TimeUnit::MICROSECOND => TimeUnit::Microsecond,
                ipc::TimeUnit::NANOSECOND => TimeUnit::Nanosecond,
                _ => return None,
            };
            Some(DataType::Timestamp(unit, None))
        }
        _ => None,
    }
}

fn integer(int: ipc::Int) -> Option<DataType> {
    match (int.bitWidth(), int.is_signed()) {
        (8, true) => Some(DataType::Int8),
        (16, true) => Some(DataType::Int16),
        (32, true) => Some(DataType::Int32),
        (64, true) => Some(DataType::Int64),
        (8, false) => Some(DataType::UInt8),
        (16, false) => Some(DataType::UInt16),
        (32, false) => Some(DataType::UInt32),
        (64, false) => Some(DataType::UInt64),
        _ => None,
    }
}

fn decimal(decimal: ipc::Decimal) -> Option<DataType> {
    let (precision, scale) = (
        decimal.precision().try_into().ok()?,
        decimal.scale().try_into().ok()?,
    );
    match decimal.bitWidth() {
        32 => Some(DataType::Decimal32(precision, scale)),
        64 => Some(DataType::Decimal64(precision, scale)),
        128 => Some(DataType::Decimal128(precision, scale)),
        _ => None,
    }
}
