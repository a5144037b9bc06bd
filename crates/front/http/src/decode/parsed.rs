//! Columns whose values are checked and brought to one form by SQL's own rules, a value at a time.

use arrow::array::ArrayRef;
use skewproof_input::MAX_RECORDS_BYTES;
use skewproof_query::{Type, Value, to_array};

use super::table::integer;
use super::too_many_records;
use crate::Rejection;

/// The values of one column so far.
pub struct Parsed {
    ty: Type,
    values: Vec<Value>,
    /// A short text can stand for a long value, as `1e999` does.
    bytes: usize,
}

impl Parsed {
    pub fn new(ty: Type) -> Self {
        let (values, bytes) = (Vec::new(), 0);
        Self { ty, values, bytes }
    }

    /// `None` if `text` is not a value of this type.
    pub fn push(&mut self, text: Option<&str>) -> Option<()> {
        if self.bytes > MAX_RECORDS_BYTES {
            return Some(());
        }
        let value = match (text, self.ty) {
            (None, _) => Value::Null,
            (Some(text), Type::SmallInt) => Value::Int(integer::<i16>(text.trim_ascii())?.into()),
            (Some(text), ty) => Value::parse(text, ty).ok()?,
        };
        self.bytes += match &value {
            Value::Text(text) => text.len(),
            Value::LongDecimal(_) => value.to_string().len(),
            _ => size_of::<i32>(),
        };
        self.values.push(value);
        Some(())
    }

    /// The size of the values.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn finish(self) -> Result<ArrayRef, Rejection> {
        if self.bytes > MAX_RECORDS_BYTES {
            return Err(too_many_records());
        }
        to_array(self.ty, self.values).map_err(|error| Rejection::invalid(error.message))
    }
}
