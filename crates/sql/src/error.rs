//! The errors that several modules raise.

use skewproof_query::SqlError;

pub(crate) fn protocol_violation(message: impl Into<String>) -> SqlError {
    SqlError::new("08P01", message)
}

pub(crate) fn timed_out() -> SqlError {
    SqlError::new("57014", "canceling statement due to statement timeout")
}
