//! The errors that several modules raise.

use skewproof_query::SqlError;
use skewproof_security::Forbidden;

pub(crate) fn forbidden(reason: Forbidden) -> SqlError {
    SqlError::new("42501", reason.to_string())
}

pub(crate) fn protocol_violation(message: impl Into<String>) -> SqlError {
    SqlError::new("08P01", message)
}

pub(crate) fn timed_out() -> SqlError {
    SqlError::new("57014", "canceling statement due to statement timeout")
}
