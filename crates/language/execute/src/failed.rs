//! Keeps the error of a subquery's column until something reads that column.
//!
//! A subquery's select list is computed before the conditions and joins around it. PostgreSQL would never
//! compute it for a row that those drop. So a column that fails gets a *stand-in* for its value, which
//! operators may hold and copy like any other. An expression that reads one fails with its error.

use std::sync::{Arc, LazyLock};

use skewproof_query::{SqlError, Value};

/// A stand-in is an array that starts with this very allocation, which no expression can get hold of.
static MARK: LazyLock<Arc<str>> = LazyLock::new(|| "\0".into());

/// The SQLSTATE class of errors that a row's values cause.
const DATA_EXCEPTION: &str = "22";

/// A stand-in for the value that could not be computed. Any error but a row's own ends the query at once.
pub(crate) fn stand_in(error: SqlError) -> Result<Value, SqlError> {
    if !error.code.starts_with(DATA_EXCEPTION) {
        return Err(error);
    }
    let items = [MARK.clone(), error.code.into(), error.message.into()];
    Ok(Value::Array(items.map(Value::Text).into()))
}

/// A copy of a register's value, or the error that it stands for.
#[inline]
pub(crate) fn read(value: &Value) -> Result<Value, SqlError> {
    if let Value::Array(items) = value
        && let [Value::Text(mark), Value::Text(code), Value::Text(message)] = &items[..]
        && Arc::ptr_eq(mark, &MARK)
    {
        return Err(SqlError::new(&**code, &**message));
    }
    Ok(value.clone())
}
