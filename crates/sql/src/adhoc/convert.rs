//! Between DataFusion's world and ours: types, rows and errors.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::error::ArrowError;
use datafusion::common::{ScalarValue, SchemaError};
use datafusion::error::DataFusionError;
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use skewproof_query::{Column, MAX_PRECISION, Row, SqlError, Type, Value, to_array};

use crate::Table;

/// The type of ours in which clients get values of `ty`. What has no like is sent as text.
pub(super) fn nearest_type(ty: &DataType) -> Type {
    use DataType::*;
    match *ty {
        Boolean => Type::Boolean,
        Int8 | Int16 | Int32 | UInt8 | UInt16 => Type::Int,
        Int64 | UInt32 | UInt64 => Type::BigInt,
        Float16 | Float32 | Float64 => Type::Double,
        Decimal32(precision, scale)
        | Decimal64(precision, scale)
        | Decimal128(precision, scale)
        | Decimal256(precision, scale) => match u8::try_from(scale) {
            Ok(scale) => Type::Decimal {
                precision: precision.min(MAX_PRECISION),
                scale: scale.min(MAX_PRECISION),
            },
            Err(_) => Type::Decimal {
                precision: MAX_PRECISION,
                scale: 0,
            },
        },
        Date32 | Date64 => Type::Date,
        Timestamp(..) => Type::Timestamp,
        Dictionary(_, ref values) => nearest_type(values),
        _ => Type::Text,
    }
}

/// `array` as `ty`. A value that does not fit is an error.
pub(super) fn cast(array: &ArrayRef, ty: Type) -> Result<ArrayRef, ArrowError> {
    cast_with_options(
        array,
        &ty.arrow(),
        &CastOptions {
            safe: false,
            ..CastOptions::default()
        },
    )
}

pub(super) fn values(array: &ArrayRef, ty: Type) -> Result<Vec<Value>, DataFusionError> {
    if let Some(lists) = array.as_list_opt::<i32>() {
        return lists
            .iter()
            .map(|list| list.as_ref().map_or(Ok(Value::Null), list_text))
            .collect();
    }
    let array = cast(array, ty)?;
    Ok((0..array.len())
        .map(|row| Value::from_array(&array, row))
        .collect())
}

/// PostgreSQL's text for an array.
fn list_text(list: &ArrayRef) -> Result<Value, DataFusionError> {
    let needs_quotes = |text: &str| {
        text.is_empty()
            || text.eq_ignore_ascii_case("null")
            || text.contains(|c: char| c.is_whitespace() || "{},\"\\".contains(c))
    };
    let items = values(list, nearest_type(list.data_type()))?
        .into_iter()
        .map(|item| match item {
            Value::Text(text) if !list.data_type().is_nested() && needs_quotes(&text) => {
                format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
            }
            other => other.to_string(),
        });
    Ok(Value::Text(
        format!("{{{}}}", items.collect::<Vec<_>>().join(",")).into(),
    ))
}

pub(super) fn scalar(value: &Value, ty: Type) -> Result<ScalarValue, DataFusionError> {
    ScalarValue::try_from_array(&to_array(ty, [value]).map_err(external)?, 0)
}

pub(super) fn schema(columns: &[Column]) -> SchemaRef {
    Arc::new(Schema::new(
        columns.iter().map(Column::field).collect::<Vec<_>>(),
    ))
}

pub(super) fn batch(columns: &[Column], rows: &[Row]) -> Result<RecordBatch, DataFusionError> {
    let arrays = columns.iter().enumerate().map(|(position, column)| {
        to_array(column.ty, rows.iter().filter_map(|row| row.get(position))).map_err(external)
    });
    let arrays = arrays.collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(
        schema(columns),
        arrays,
        &options,
    )?)
}

/// Gathers a result, which counts against the memory pool while it grows.
pub(super) struct Collector {
    table: Table,
    memory: MemoryReservation,
}

impl Collector {
    pub fn new(columns: Vec<Column>, state: &SessionState) -> Self {
        let memory = MemoryConsumer::new("the result").register(&state.runtime_env().memory_pool);
        Self {
            table: Table {
                columns,
                rows: Vec::new(),
            },
            memory,
        }
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<(), SqlError> {
        let Table { columns, rows } = &mut self.table;
        let start = rows.len();
        rows.resize_with(start + batch.num_rows(), || {
            Vec::with_capacity(columns.len())
        });
        let mut bytes = batch.num_rows() * (size_of::<Row>() + columns.len() * size_of::<Value>());
        for (array, column) in batch.columns().iter().zip(columns.iter()) {
            let values = values(array, column.ty).map_err(sql_error)?;
            for (row, value) in rows[start..].iter_mut().zip(values) {
                if let Value::Text(text) = &value {
                    bytes += text.len();
                }
                row.push(value);
            }
        }
        self.memory.try_grow(bytes).map_err(sql_error)
    }

    pub fn finish(self) -> Table {
        self.table
    }
}

/// Carries one of our errors through DataFusion, for [`sql_error`] to find.
pub(super) fn external(error: SqlError) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub(super) fn sql_error(error: DataFusionError) -> SqlError {
    let mut cause: Option<&(dyn std::error::Error + 'static)> = Some(&error);
    while let Some(link) = cause {
        if let Some(ours) = link.downcast_ref::<SqlError>() {
            return ours.clone();
        }
        cause = link.source();
    }
    let root = error.find_root();
    let message = root.message();
    let code = match root {
        DataFusionError::ResourcesExhausted(_) => {
            return SqlError::new(
                "53200",
                "the query needs more memory than ad hoc queries may use",
            );
        }
        DataFusionError::ArrowError(arrow, _) => match **arrow {
            ArrowError::DivideByZero => return SqlError::new("22012", "division by zero"),
            ArrowError::ArithmeticOverflow(_) => "22003",
            ArrowError::CastError(_) | ArrowError::ParseError(_) => "22P02",
            _ => "22000",
        },
        DataFusionError::SchemaError(schema, _) => match **schema {
            SchemaError::FieldNotFound { .. } => "42703",
            _ => "42702",
        },
        DataFusionError::Plan(_) if message.starts_with("Invalid function") => "42883",
        DataFusionError::Plan(_) if message.ends_with("not found") => "42P01",
        DataFusionError::Plan(_) | DataFusionError::SQL(..) => "42601",
        DataFusionError::NotImplemented(_) => "0A000",
        DataFusionError::Execution(_) => "22000",
        _ => "XX000",
    };
    SqlError::new(code, message)
}
